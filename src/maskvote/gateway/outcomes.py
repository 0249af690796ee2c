"""Finds acknowledged votes that no round counted, and keeps them until the cloud has committed that.

A gateway knows the voters of recent rounds, and asks the leader about any other vote. If that round's entry
is damaged on the reachable cloud nodes, the vote stays pending until the third one returns; the gateway logs
its other outcomes meanwhile. The leader logs outcomes only for sensors that the gateway serves or has served.
"""

import itertools
from collections.abc import Iterable

import numpy as np

from maskvote.gateway.storage import PENDING_TABLE as PENDING_TABLE
from maskvote.gateway.storage import RECENT_TABLE, load_rows, save_row
from maskvote.gateway.vote_log import get_vote_key
from maskvote.protocol.backhaul_messages import MAX_UNCOUNTED_BATCH_SIZE, UncountedVotes
from maskvote.protocol.sensor_messages import MAX_UNLOGGED_VOTE_COUNT
from maskvote.protocol.votes import Outcome, UncountedVote
from maskvote.runtime.host import Host, Timer

DEFERRED_RETRY_INTERVAL_S = 5.0


class OutcomeLedger:
    def __init__(self, host: Host) -> None:
        self._host = host
        # By sensor, the outcomes of its MAX_UNLOGGED_VOTE_COUNT latest uncounted rounds.
        self._recent = load_rows(host, RECENT_TABLE, dict[int, Outcome])[0]
        self._pending, has_lost_rows = load_rows(host, PENDING_TABLE, UncountedVote)
        self._counted_rounds: dict[int, int] = {}  # by sensor, the latest that the cloud has listed
        self._leader: str | None = None
        self._sent_rounds: set[int] = set()  # of the batch that awaits its receipt
        # Those that a receipt omitted, since only an unreachable cloud node may have their entries.
        self._deferred_rounds: set[int] = set()
        self._retry_timer: Timer | None = None
        if has_lost_rows:  # Any recent outcome may be one that the log lacks.
            for index, outcomes in self._recent.items():
                for number, outcome in outcomes.items():
                    self._add_pending_vote(UncountedVote(number, index, outcome))

    def rewrite_rows(self) -> None:
        """Store everything again, since damage may also have changed a row's key."""
        for index, outcomes in self._recent.items():
            save_row(self._host, RECENT_TABLE, outcomes, index)
        for key, vote in self._pending.items():
            save_row(self._host, PENDING_TABLE, vote, key)

    def record_counted_votes(self, counted_votes: dict[int, bytes]) -> None:
        """`counted_votes` has uint32[n] sensor indexes by round."""
        for round_number, sensors in sorted(counted_votes.items()):
            self._counted_rounds |= dict.fromkeys(np.frombuffer(sensors, "<u4").tolist(), round_number)

    def record_late_votes(self, round_number: int, stored_sensors: Iterable[int]) -> None:
        """The cloud discards any that were counted, which a gateway that skipped versions cannot tell."""
        late = sorted(index for index in stored_sensors if self._counted_rounds.get(index) != round_number)
        self._record_votes([UncountedVote(round_number, index, Outcome.LATE) for index in late])

    def resolve_outcome(self, sensor_index: int, round_number: int) -> Outcome:
        """Return the outcome of a vote that the sensor says was acknowledged, in a round that has ended."""
        if self._counted_rounds.get(sensor_index) == round_number:
            return Outcome.COUNTED
        return self.resolve_uncounted_vote(sensor_index, round_number)

    def resolve_uncounted_vote(self, sensor_index: int, round_number: int) -> Outcome:
        """Return PENDING until the log has the outcome, so that the sensor keeps declaring the vote."""
        recent = self._recent.get(sensor_index, {})
        if get_vote_key(round_number, sensor_index) in self._pending:
            return Outcome.PENDING
        if round_number in recent:
            return recent[round_number]
        # No round is recorded twice, so a sensor cannot fill the log by repeating its declarations.
        if len(recent) == MAX_UNLOGGED_VOTE_COUNT and round_number < min(recent):
            return Outcome.UNKNOWN
        self._record_votes([UncountedVote(round_number, sensor_index, Outcome.LOST)])
        return Outcome.PENDING

    def set_leader(self, leader: str | None) -> None:
        self._leader, self._sent_rounds = leader, set()
        self._send_pending()

    def handle_receipt(self, votes: list[UncountedVote]) -> None:
        for vote in votes:
            key = get_vote_key(vote.round_number, vote.sensor_index)
            if self._pending.pop(key, None) is not None:
                self._host.store.delete(PENDING_TABLE, key, key + 1)
                recent = self._recent.get(vote.sensor_index, {})
                is_corrected = recent.get(vote.round_number, vote.outcome) is not vote.outcome
                if is_corrected and vote.outcome is not Outcome.LOST:
                    recent[vote.round_number] = vote.outcome
                    save_row(self._host, RECENT_TABLE, recent, vote.sensor_index)
        self._deferred_rounds |= self._sent_rounds
        self._deferred_rounds -= {vote.round_number for vote in votes}
        self._sent_rounds = set()
        self._send_pending()

    def _record_votes(self, votes: list[UncountedVote]) -> None:
        for vote in votes:
            recent = self._recent.setdefault(vote.sensor_index, {})
            recent[vote.round_number] = vote.outcome
            if len(recent) > MAX_UNLOGGED_VOTE_COUNT:
                del recent[min(recent)]
            save_row(self._host, RECENT_TABLE, recent, vote.sensor_index)
            self._add_pending_vote(vote)
        if votes:
            self._host.counters["votes_uncounted"] += len(votes)
            self._host.record_event("votes_uncounted", votes=votes)
            self._send_pending()

    def _add_pending_vote(self, vote: UncountedVote) -> None:
        key = get_vote_key(vote.round_number, vote.sensor_index)
        self._pending[key] = vote
        save_row(self._host, PENDING_TABLE, vote, key)

    def _retry_deferred_rounds(self) -> None:
        self._retry_timer = None
        self._send_pending(is_retry=True)

    def _send_pending(self, is_retry: bool = False) -> None:
        """A batch ends with one vote of each deferred round. Only a retry sends those without other votes."""
        if not self._pending or self._leader is None or self._sent_rounds:
            return
        pending, deferred = self._pending.values(), self._deferred_rounds
        decidable = (vote for vote in pending if vote.round_number not in deferred)
        batch = list(itertools.islice(decidable, MAX_UNCOUNTED_BATCH_SIZE))
        if deferred and (batch or is_retry):
            probes = {vote.round_number: vote for vote in pending if vote.round_number in deferred}
            batch += itertools.islice(probes.values(), MAX_UNCOUNTED_BATCH_SIZE - len(batch))
        if batch:
            self._sent_rounds = {vote.round_number for vote in batch}
            self._host.send(self._leader, UncountedVotes(batch))
        elif self._retry_timer is None:
            self._retry_timer = self._host.clock.call_later(
                DEFERRED_RETRY_INTERVAL_S, self._retry_deferred_rounds
            )
