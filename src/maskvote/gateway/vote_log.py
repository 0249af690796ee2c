"""The durable votes and abstentions of the open round."""

from collections.abc import Iterable
from functools import partial

from maskvote.gateway.storage import ABSTENTION_TABLE, load_rows, save_row
from maskvote.gateway.storage import VOTE_TABLE as VOTE_TABLE
from maskvote.runtime.host import Host

SENSOR_INDEX_BITS = 32

Payloads = dict[int, bytes]  # by sensor index


def get_vote_key(round_number: int, index: int) -> int:
    return round_number << SENSOR_INDEX_BITS | index


class VoteLog:
    """A sensor's first vote in a round wins.

    The votes of one group commit are appended as one row, keyed by (round, batch number). A row per sensor
    would rewrite a page for nearly every vote of a large district (journal/gateway-cpu.md).
    """

    def __init__(self, host: Host, round_number: int) -> None:
        """`round_number` is 0 if the held version is lost. The round of the stored votes is then open."""
        self._host, batches = host, load_rows(host, VOTE_TABLE, Payloads)[0]
        self.round_number = round_number or max(batches, default=0) >> SENSOR_INDEX_BITS
        keys = [key for key in batches if key >> SENSOR_INDEX_BITS == self.round_number]
        self.payloads = {index: payload for key in keys for index, payload in batches[key].items()}
        self._batch_count = max(keys) + 1 - get_vote_key(self.round_number, 0) if keys else 0
        self._unwritten: dict[bool, Payloads] = {}  # by is_copy
        self._conflicting_sensors: set[int] = set()
        rows = load_rows(host, ABSTENTION_TABLE, list[int])[0]
        self.abstainers = {
            index for key in rows if key >> SENSOR_INDEX_BITS == self.round_number for index in rows[key]
        }

    def add_vote(self, sensor_index: int, payload: bytes, is_copy: bool) -> bool:
        """Store the vote unless the sensor has one. Return False, and record it, if that one differs."""
        stored = self.payloads.get(sensor_index)
        if stored is None:
            if is_copy not in self._unwritten:
                self._unwritten[is_copy] = {}
                self._host.call_before_sync(self._write_batches)
            self.payloads[sensor_index] = self._unwritten[is_copy][sensor_index] = payload
        elif stored != payload:
            self._host.counters["rejected_conflicting_vote"] += 1
            if sensor_index not in self._conflicting_sensors:
                self._conflicting_sensors.add(sensor_index)
                self._host.record_event(
                    "vote_conflict", round_number=self.round_number, sensor_index=sensor_index
                )
            return False
        return True

    def add_abstentions(self, sensor_indexes: Iterable[int]) -> bool:
        """Store the new ones as one row, keyed by (round, lowest index). Return whether there are any."""
        if added := sorted(set(sensor_indexes) - self.abstainers):
            if not self.abstainers:
                self._host.store.delete(ABSTENTION_TABLE, 0, get_vote_key(self.round_number, 0))
            self.abstainers.update(added)
            key = get_vote_key(self.round_number, added[0])
            self._host.call_before_sync(partial(save_row, self._host, ABSTENTION_TABLE, added, key))
        return bool(added)

    def rewrite_abstentions(self) -> None:
        abstainers, self.abstainers = self.abstainers, set()
        self.add_abstentions(abstainers)

    def open_round(self, round_number: int) -> None:
        """The rows of earlier rounds are deleted with this round's first, after the version's fan-out."""
        self._write_batches()
        self.round_number, self.payloads, self._batch_count = round_number, {}, 0
        self._conflicting_sensors.clear()
        self.abstainers.clear()

    def delete_ended_rounds(self) -> None:
        self._host.store.delete(VOTE_TABLE, 0, get_vote_key(self.round_number, 0))

    def rewrite_votes(self) -> None:
        """Store all of the round's votes again, after one of their rows was found damaged."""
        self._write_batches()
        if self.payloads:
            save_row(
                self._host, VOTE_TABLE, self.payloads, get_vote_key(self.round_number, self._batch_count)
            )
            self._batch_count += 1

    def _write_batches(self) -> None:
        for is_copy, payloads in self._unwritten.items():
            key = get_vote_key(self.round_number, self._batch_count)
            if not self._batch_count:
                self.delete_ended_rounds()
            save_row(self._host, VOTE_TABLE, payloads, key)
            self._batch_count += 1
            self._host.counters["votes_stored"] += len(payloads)
            self._host.record_event(
                "votes_stored", round_number=self.round_number, payloads=payloads, is_copy=is_copy
            )
        self._unwritten = {}
