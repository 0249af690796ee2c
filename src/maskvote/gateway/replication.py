"""Copies one district's votes between its primary and its standby.

At each new session, and at each round's preparation or first vote, the two exchange inventories and send each
other the missing votes. Then every new vote is copied as it arrives. Sessions are ordered and reliable, so
nothing is retransmitted. A vote is saved only if both gateways hold the same payload, since a sensor may send
each of them a different one. Abstentions are shared in the same exchange, since the leader usually asks only
one of the two gateways.

On a slow backhaul the copies form a backlog, whose checksums are announced ahead of them. A sensor
resends an unsaved vote to the other gateway; that saves the vote, and cancels its copy.
"""

import hashlib
from collections import deque
from collections.abc import Callable
from functools import partial

import msgspec

from maskvote.gateway.copy_queue import CopyQueue
from maskvote.gateway.districts import ServedDistrict
from maskvote.gateway.vote_log import VoteLog
from maskvote.protocol.backhaul_messages import (
    HeldVotes,
    ReplicationMessage,
    VoteCopies,
    VoteCopiesReceipt,
    VoteInventory,
)
from maskvote.protocol.votes import VoteStatus, is_payload_size_valid
from maskvote.runtime.host import Host, Timer

StatusCallback = Callable[[VoteStatus], None]

# Multiples of replication_timeout_s: the line time of the copies in flight, and the announcements' interval.
MAX_DELAY_FACTOR, ANNOUNCEMENT_DELAY_FACTOR = 2.0, 0.5
SALT_SIZE_BYTES, CHECKSUM_SIZE_BYTES = 8, 4


def compute_vote_checksum(salt: bytes, payload: bytes) -> int:
    """A sensor does not know `salt`, so it cannot make two votes with one checksum, as it could with a
    CRC."""
    return int.from_bytes(hashlib.blake2b(payload, digest_size=CHECKSUM_SIZE_BYTES, key=salt).digest())


def _report_status(callbacks: list[StatusCallback], status: VoteStatus) -> None:
    for on_status in callbacks:
        on_status(status)


class Replicator:
    """It calls `on_backlog` with its district's index whenever it may have come to have a backlog."""

    def __init__(
        self,
        host: Host,
        district: ServedDistrict,
        vote_log: VoteLog,
        vote_size_bytes: int,
        timeout_s: float,
        on_backlog: Callable[[int], None] = lambda district_index: None,
    ) -> None:
        self._on_backlog = on_backlog
        self._host, self._district, self._vote_log = host, district, vote_log
        self._vote_size_bytes, self._timeout_s = vote_size_bytes, timeout_s
        self._partner: str | None = None
        self._partner_round_number = 0  # of its last inventory
        self._salt, self._partner_salt = host.get_random_bytes(SALT_SIZE_BYTES), b""
        self._saved: set[int] = set()
        self._waiters: dict[int, list[StatusCallback]] = {}
        self._expiries: deque[tuple[float, int]] = deque()
        self._timer: Timer | None = None
        self._queue = CopyQueue(MAX_DELAY_FACTOR * timeout_s, vote_size_bytes)
        self._is_batch_scheduled = False
        self._announcement_timer: Timer | None = None
        self._resume_timer: Timer | None = None
        self._resume_s = 0.0
        self._reset_exchange()

    @property
    def is_merged(self) -> bool:
        """Whether this gateway holds every vote and abstention that its partner is known to hold."""
        return self._has_inventory and not self._missing

    @property
    def can_partner_be_ahead(self) -> bool:
        """False if there is no partner, or its inventory in this session is not of a later round."""
        return self._district.partner is not None and not (self.is_connected and self._has_inventory)

    @property
    def is_connected(self) -> bool:
        return self._partner is not None

    @property
    def has_backlog(self) -> bool:
        return len(self._queue.queued) > self._queue.window_size

    def start_exchange(self, partner: str, is_initiator: bool = True) -> None:
        """Unless `is_initiator`, this gateway only answers the partner's inventory."""
        self._reset_exchange()
        self._partner = partner
        if is_initiator:
            self._send_inventory(partner, is_reply=False)

    def start_deferred_exchange(self) -> None:
        if self._is_exchange_deferred and self._partner is not None:
            self.start_exchange(self._partner)

    def stop_exchange(self) -> None:
        self._partner = None
        self._reset_exchange()
        self._release_waiters()

    def handle_new_round(self) -> None:
        """The exchange waits until it is needed, so that it does not compete with the version's fan-out."""
        self._release_waiters()
        self._saved.clear()
        self._reset_exchange()
        self._is_exchange_deferred = True
        if self._partner_round_number >= self._vote_log.round_number:
            self.start_deferred_exchange()

    def get_status(self, sensor_index: int) -> VoteStatus:
        return VoteStatus.SAVED if sensor_index in self._saved else VoteStatus.RECEIVED

    def replicate_vote(self, sensor_index: int, is_new: bool, on_status: StatusCallback) -> None:
        """Copy a stored vote, and call `on_status` once the partner has it or cannot be waited for."""
        if self._is_exchange_deferred:
            self.start_deferred_exchange()
        checksum = self._missing.pop(sensor_index, None)
        if checksum is not None and not self._matches_checksum(sensor_index, checksum):
            self._conflicts.add(sensor_index)
        if checksum is not None and sensor_index not in self._conflicts:
            self._saved.add(sensor_index)
            self._add_duplicate(sensor_index)
        elif is_new and self._is_streaming:
            self._queue.queued[sensor_index] = None
            self._schedule_batch()
        is_settled = sensor_index in self._saved or sensor_index in self._conflicts
        if self._partner is None or self._is_lagging or is_settled:
            self._host.call_after_sync(partial(on_status, self.get_status(sensor_index)))
            return
        self._waiters.setdefault(sensor_index, []).append(on_status)
        self._expiries.append((self._host.clock.get_time_s() + self._timeout_s, sensor_index))
        if self._timer is None:
            self._timer = self._host.clock.call_later(self._timeout_s, self._check_timeout)

    def replicate_abstention(self, sensor_index: int) -> None:
        """Tell the partner of a new abstention, unless a later inventory will."""
        self.start_deferred_exchange()
        if self._is_streaming:
            self._announce_abstentions([sensor_index])

    def suspend_backlog(self, message: object) -> None:
        """Leave the line to `message`, which was just sent, for as long as it needs at the copies' rate."""
        if not self.has_backlog:
            return
        start_s = self._resume_s if self._resume_timer is not None else self._host.clock.get_time_s()
        vote_count = len(msgspec.msgpack.encode(message)) / self._vote_size_bytes
        self._resume_s = start_s + self._queue.estimate_transfer_s(vote_count)
        if self._resume_timer is not None:
            self._resume_timer.cancel()
        delay_s = self._resume_s - self._host.clock.get_time_s()
        self._resume_timer = self._host.clock.call_later(delay_s, self._resume_backlog)

    def handle_message(self, partner: str, message: ReplicationMessage) -> None:
        if isinstance(message, VoteInventory):
            self._handle_inventory(partner, message)
        elif message.round_number != self._vote_log.round_number:
            self._host.counters["rejected_wrong_round_copy"] += 1
        elif isinstance(message, VoteCopies):
            self._handle_copies(partner, message)
        elif isinstance(message, VoteCopiesReceipt):
            self._queue.acknowledge_batch(message.batch_number, self._host.clock.get_time_s())
            self._mark_saved(message.sensor_indexes)
        else:
            self._add_abstentions(message.abstainers)
            self._handle_announcement(message.checksums)

    def _reset_exchange(self) -> None:
        self._has_inventory = self._district.partner is None
        self._is_streaming = self._is_lagging = self._is_exchange_deferred = False
        self._missing: dict[int, int] = {}  # the checksums of the votes that only the partner holds
        self._conflicts: set[int] = set()  # The partner holds another vote of these sensors.
        self._announced: set[int] = set()
        self._duplicates: set[int] = set()  # held by both, and not announced yet
        self._queue.reset([])
        if self._resume_timer is not None:
            self._resume_timer.cancel()
            self._resume_timer = None

    def _list_voters(self) -> list[int]:
        return sorted(self._vote_log.payloads.keys() & self._district.positions.keys())

    def _list_abstainers(self) -> list[int]:
        return sorted(self._vote_log.abstainers & self._district.positions.keys())

    def _add_abstentions(self, sensor_indexes: list[int]) -> None:
        self._vote_log.add_abstentions(filter(self._district.positions.__contains__, sensor_indexes))

    def _announce_abstentions(self, sensor_indexes: list[int]) -> None:
        if sensor_indexes and self._partner is not None:
            held = HeldVotes(self._vote_log.round_number, self._district.index, {}, sensor_indexes)
            self._host.send(self._partner, held)

    def _compute_checksums(self, sensor_indexes: list[int]) -> dict[int, int]:
        payloads = self._vote_log.payloads
        return {index: compute_vote_checksum(self._salt, payloads[index]) for index in sensor_indexes}

    def _send_inventory(self, partner: str, is_reply: bool) -> None:
        round_number, checksums = self._vote_log.round_number, self._compute_checksums(self._list_voters())
        inventory = VoteInventory(
            round_number, self._district.index, self._salt, checksums, is_reply, self._list_abstainers()
        )
        self._host.send(partner, inventory)

    def _handle_inventory(self, partner: str, inventory: VoteInventory) -> None:
        if not inventory.is_reply:
            self._send_inventory(partner, is_reply=True)
        round_number, self._partner_round_number = self._vote_log.round_number, inventory.round_number
        # A partner that is behind holds no vote for this round, and starts an exchange when it opens it.
        self._has_inventory = inventory.round_number <= round_number
        self._is_streaming = inventory.round_number == round_number
        self._missing.clear()
        self._conflicts.clear()
        if not self._is_streaming:
            self._queue.reset([])
            return
        if not inventory.is_reply:
            self._is_exchange_deferred = False
        else:  # Those since this gateway's inventory.
            self._announce_abstentions(sorted(set(self._list_abstainers()).difference(inventory.abstainers)))
        self._add_abstentions(inventory.abstainers)
        self._queue.reset([index for index in self._list_voters() if index not in inventory.checksums])
        self._partner_salt = inventory.salt
        self._saved.clear()
        self._handle_announcement(inventory.checksums)

    def _handle_announcement(self, checksums: dict[int, int]) -> None:
        """A vote that differs from the partner's stays unsaved, and its copy reveals the conflict."""
        matching = []
        for index, checksum in checksums.items():
            if self._matches_checksum(index, checksum):
                matching.append(index)
            elif index in self._vote_log.payloads:
                self._mark_conflicting(index)
            elif index in self._district.positions:
                self._missing[index] = checksum
        self._mark_saved(matching)

    def _mark_conflicting(self, sensor_index: int) -> None:
        """The partner never confirms this vote, and a timeout would mark it as lagging for all sensors."""
        self._conflicts.add(sensor_index)
        if callbacks := self._waiters.pop(sensor_index, None):
            self._host.call_after_sync(partial(_report_status, callbacks, VoteStatus.RECEIVED))

    def _matches_checksum(self, sensor_index: int, checksum: int | None) -> bool:
        payload = self._vote_log.payloads.get(sensor_index)
        return payload is not None and compute_vote_checksum(self._partner_salt, payload) == checksum

    def _handle_copies(self, partner: str, copies: VoteCopies) -> None:
        stored = []
        for sensor_index, payload in copies.payloads.items():
            if sensor_index not in self._district.positions or not is_payload_size_valid(
                len(payload), self._vote_size_bytes
            ):
                self._host.counters["rejected_malformed_copy"] += 1
            elif self._vote_log.add_vote(sensor_index, payload, is_copy=True):
                stored.append(sensor_index)
                self._missing.pop(sensor_index, None)
            else:
                self._mark_conflicting(sensor_index)
        receipt = VoteCopiesReceipt(copies.round_number, copies.district, stored, copies.batch_number)
        self._host.send(partner, receipt)
        self._mark_saved(stored)

    def _schedule_batch(self) -> None:
        if self.has_backlog:
            self._on_backlog(self._district.index)
        if self._queue.queued and not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            self._host.call_after_sync(self._send_batch)

    def _send_batch(self) -> None:
        """Runs after a sync, so that the votes of one group commit travel as one message."""
        self._is_batch_scheduled = False
        queue, stored = self._queue, self._vote_log.payloads
        if self._partner is None:
            return
        if self._resume_timer is None and (batch := queue.take_batch(self._host.clock.get_time_s())):
            payloads = {index: stored[index] for index in batch}
            copies = VoteCopies(
                self._vote_log.round_number, self._district.index, payloads, queue.batch_number
            )
            self._host.transport.send((self._partner,), copies)
        if queue.queued:
            self._schedule_announcement()

    def _resume_backlog(self) -> None:
        self._resume_timer = None
        self._schedule_batch()

    def _schedule_announcement(self) -> None:
        if self._announcement_timer is None:
            delay_s = ANNOUNCEMENT_DELAY_FACTOR * self._timeout_s
            self._announcement_timer = self._host.clock.call_later(delay_s, self._announce_votes)

    def _announce_votes(self) -> None:
        """A vote takes about 8 bytes, so the partner learns of a backlog long before its copies arrive."""
        self._announcement_timer = None
        indexes = sorted(self._duplicates | (self._queue.queued.keys() - self._announced))
        self._announced.update(indexes)
        self._duplicates.clear()
        if indexes and self._partner is not None:
            held = HeldVotes(
                self._vote_log.round_number, self._district.index, self._compute_checksums(indexes)
            )
            self._host.send(self._partner, held)

    def _mark_saved(self, sensor_indexes: list[int]) -> None:
        """The partner holds these votes. Those that this gateway holds too are saved, and need no copy."""
        stored, queued = self._vote_log.payloads, self._queue.queued
        callbacks: list[StatusCallback] = []
        for index in sensor_indexes:
            if index in stored:
                self._saved.add(index)
                callbacks += self._waiters.pop(index, ())
                if index in queued:
                    del queued[index]
                    self._add_duplicate(index)
        if callbacks:
            self._host.call_after_sync(partial(_report_status, callbacks, VoteStatus.SAVED))
        if not queued:
            self._is_lagging = False
        self._schedule_batch()

    def _add_duplicate(self, sensor_index: int) -> None:
        """Both gateways got this vote from its sensor, which the partner learns from an announcement."""
        if sensor_index not in self._announced:
            self._duplicates.add(sensor_index)
            self._schedule_announcement()

    def _check_timeout(self) -> None:
        """After one timeout, votes are acknowledged as received at once, until the partner catches up."""
        self._timer = None
        while self._expiries and self._expiries[0][1] not in self._waiters:
            self._expiries.popleft()
        if not self._expiries:
            return
        remaining_s = self._expiries[0][0] - self._host.clock.get_time_s()
        if remaining_s > 1e-3:
            self._timer = self._host.clock.call_later(remaining_s, self._check_timeout)
        else:
            self._is_lagging = True
            self._release_waiters()

    def _release_waiters(self) -> None:
        if callbacks := [callback for waiters in self._waiters.values() for callback in waiters]:
            self._host.call_after_sync(partial(_report_status, callbacks, VoteStatus.RECEIVED))
        self._waiters.clear()
        self._expiries.clear()
