"""Each cloud node announces its tables' changed digests, and pulls the buckets in which a peer differs."""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.replicated_table import BUCKET_KEY_COUNT, DIGEST_TYPE, Digests, ReplicatedTable
from maskvote.protocol.report_backhaul import (
    BucketDigests,
    BucketRequest,
    BucketRows,
    DigestReceipt,
    ReplicationMessage,
)
from maskvote.runtime.host import Host

# The log shares the link. Per peer and table, a window counts the open requests, and the units of 3 kB in the
# one unacknowledged announcement. It grows only while the replies queue for less than MAX_QUEUE_DELAY_S.
ANNOUNCED_BUCKETS_PER_UNIT = 256
MIN_WINDOW_SIZE, MAX_WINDOW_SIZE, MAX_QUEUE_DELAY_S = 2, 32, 0.1
# A node that works through a backlog gets most of its peers' rows from the gateways too, and merges them in
# its workers. Outside a pass, it then requests only this many buckets per tick, peer and table.
BUSY_BUCKET_COUNT = 1
# A busy node's own queue also delays the replies. The alarm tables' rows are small, and must keep up.
MIN_PRIORITY_WINDOW_SIZE = 24
BUCKET_INDEX_TYPE = np.dtype("<u4")


class _Epoch(NamedTuple):
    """Rows that were pulled in one epoch may be missing in the next."""

    deletion_count: int
    key_count: int


class _OpenRequest(NamedTuple):
    epoch: _Epoch | None
    sent_s: float


def _create_digests() -> Digests:
    return np.zeros(0, DIGEST_TYPE)


@dataclass
class _Exchange:
    """One table in one session. The arrays are by bucket, and a missing element is 0.

    Once all messages have arrived, `announced` equals the peer's `peer_digests`.
    """

    announced: Digests = field(default_factory=_create_digests)
    unannounced: NDArray[np.intp] = field(default_factory=lambda: np.zeros(0, np.intp))  # bucket indexes
    announcement_s: float | None = None  # of the one that awaits its receipt
    peer_digests: Digests = field(default_factory=_create_digests)
    merged: Digests = field(default_factory=_create_digests)  # the peer's digest at the last pull in `epoch`
    epoch: _Epoch | None = None
    queued: list[int] = field(default_factory=list)  # the next bucket is last
    requested: dict[int, _OpenRequest] = field(default_factory=dict)  # by bucket
    required: set[int] = field(default_factory=set)  # the buckets that the current pass still awaits
    window_size: int = MIN_WINDOW_SIZE
    min_latency_s: float = math.inf
    request_count: int = 0  # since the last tick

    def update_window(self, latency_s: float) -> None:
        self.min_latency_s = min(self.min_latency_s, latency_s)
        step = 1 if latency_s < self.min_latency_s + MAX_QUEUE_DELAY_S else -1
        self.window_size = min(max(self.window_size + step, MIN_WINDOW_SIZE), MAX_WINDOW_SIZE)


def _resize_digests(digests: Digests, length: int) -> Digests:
    return digests[:length] if length <= len(digests) else np.pad(digests, (0, length - len(digests)))


def _extend_digests(digests: Digests, last_bucket: int) -> Digests:
    return _resize_digests(digests, max(len(digests), last_bucket + 1))


class AntiEntropy:
    """Only rows of the first `sensor_count` sensors are pulled: a restore may have dropped others."""

    def __init__(self, host: Host, tables: Mapping[str, ReplicatedTable]) -> None:
        self._host, self._tables, self.sensor_count = host, tables, 0
        self.is_busy: Callable[[], bool] = lambda: False
        self.alarm_tables: set[str] = set()
        self._exchanges: dict[str, dict[str, _Exchange]] = {}  # by peer and table

    def handle_connect(self, peer: str) -> None:
        self._exchanges[peer] = {name: _Exchange() for name in self._tables}
        self.announce_changes(peer)

    def handle_disconnect(self, peer: str) -> None:
        self._exchanges.pop(peer, None)

    def update_exchanges(self) -> None:
        """Announce changed digests, and pull again after a deletion or a change of `sensor_count`."""
        for peer in self._exchanges:
            if self.is_announced(peer):
                self.announce_changes(peer)
            self._check_epochs(peer)
            for name, exchange in self._exchanges[peer].items():
                exchange.request_count = 0
                self._request_buckets(peer, self._tables[name], exchange)

    def announce_changes(self, peer: str) -> None:
        """Once `is_announced`, the peer's session has the digests of all rows that this node has now."""
        for name, exchange in self._exchanges[peer].items():
            if (table := self._tables[name]).is_loaded:
                digests = _extend_digests(table.compute_bucket_digests(), len(exchange.announced) - 1)
                exchange.announced = _resize_digests(exchange.announced, len(digests))
                exchange.unannounced = np.flatnonzero(digests != exchange.announced)
                self._send_digests(peer, table, exchange)

    def is_announced(self, peer: str) -> bool:
        return not any(len(exchange.unannounced) for exchange in self._exchanges[peer].values())

    def start_pass(self, peer: str) -> None:
        """Once `is_pass_complete`, this node has all rows that the peer has announced so far.

        Later changes do not count, since under a steady load some bucket always differs.
        """
        for name, exchange in self._exchanges[peer].items():
            self._queue_buckets(peer, self._tables[name], exchange)
            exchange.required = {*exchange.queued, *exchange.requested}
            self._request_buckets(peer, self._tables[name], exchange)

    def is_pass_complete(self, peer: str) -> bool:
        self._check_epochs(peer)
        return not self.count_required_buckets(peer)

    def has_alarm_rows(self, peer: str) -> bool:
        """Whether the pass is complete for the `alarm_tables`."""
        self._check_epochs(peer)
        return not any(self._exchanges[peer][name].required for name in self.alarm_tables)

    def count_required_buckets(self, peer: str) -> int:
        return sum(len(exchange.required) for exchange in self._exchanges[peer].values())

    def handle_message(self, peer: str, message: ReplicationMessage) -> None:
        table, exchange = self._tables[message.table], self._exchanges[peer][message.table]
        match message:
            case BucketDigests():
                buckets = np.frombuffer(message.buckets, BUCKET_INDEX_TYPE)
                exchange.peer_digests = _extend_digests(exchange.peer_digests, int(buckets.max()))
                exchange.peer_digests[buckets] = np.frombuffer(message.digests, DIGEST_TYPE)
                self._host.send(peer, DigestReceipt(table.name))
                self._queue_buckets(peer, table, exchange)
            case DigestReceipt() if exchange.announcement_s is not None:
                if len(exchange.unannounced):
                    exchange.update_window(self._host.clock.get_time_s() - exchange.announcement_s)
                exchange.announcement_s = None
                self._send_digests(peer, table, exchange)
            case BucketRequest():
                self._send_rows(peer, table, exchange, message)
            case BucketRows():
                self._merge_rows(peer, table, exchange, message)

    def _send_digests(self, peer: str, table: ReplicatedTable, exchange: _Exchange) -> None:
        if exchange.announcement_s is not None or not len(exchange.unannounced):
            return
        bucket_count = ANNOUNCED_BUCKETS_PER_UNIT * exchange.window_size
        buckets, exchange.unannounced = np.split(exchange.unannounced, [bucket_count])
        digests = _resize_digests(table.compute_bucket_digests(), len(exchange.announced))[buckets]
        exchange.announced[buckets], exchange.announcement_s = digests, self._host.clock.get_time_s()
        indexes = buckets.astype(BUCKET_INDEX_TYPE).tobytes()
        self._host.send(peer, BucketDigests(table.name, indexes, digests.tobytes()))

    def _send_rows(
        self, peer: str, table: ReplicatedTable, exchange: _Exchange, request: BucketRequest
    ) -> None:
        digests, held = table.get_row_digests(request.bucket), np.frombuffer(request.row_digests, DIGEST_TYPE)
        offsets = np.flatnonzero((digests != 0) & (digests != held))
        keys = (offsets + request.bucket * BUCKET_KEY_COUNT).tolist()
        rows = {key: value for key in keys if (value := table.get_row(key))}
        digest = exchange.announced[request.bucket] = table.compute_bucket_digest(request.bucket)
        held_digests = dict(zip(keys, held[offsets].tolist(), strict=True))
        ancestors = {key: held_digests[key] for key in rows if table.is_ancestor(key, held_digests[key])}
        self._host.send(peer, BucketRows(table.name, request.bucket, digest, rows, ancestors))

    def _merge_rows(self, peer: str, table: ReplicatedTable, exchange: _Exchange, reply: BucketRows) -> None:
        request, key_count = exchange.requested.pop(reply.bucket), table.get_key_count(self.sensor_count)
        for key, value in reply.rows.items():
            if key < key_count:
                table.merge_foreign_row(key, value, reply.ancestors.get(key))
        self._host.counters["pulled_report_rows"] += len(reply.rows)
        exchange.update_window(self._host.clock.get_time_s() - request.sent_s)
        exchange.peer_digests[reply.bucket] = reply.digest
        if request.epoch == exchange.epoch:
            exchange.merged[reply.bucket] = reply.digest
            exchange.required.discard(reply.bucket)
            self._request_buckets(peer, table, exchange)
        else:
            self._queue_buckets(peer, table, exchange)

    def _get_epoch(self, table: ReplicatedTable) -> _Epoch:
        return _Epoch(table.deletion_count, table.get_key_count(self.sensor_count))

    def _check_epochs(self, peer: str) -> None:
        for name, exchange in self._exchanges[peer].items():
            if exchange.epoch != self._get_epoch(table := self._tables[name]):
                self._queue_buckets(peer, table, exchange)

    def _queue_buckets(self, peer: str, table: ReplicatedTable, exchange: _Exchange) -> None:
        if not table.is_loaded:  # `epoch` stays unequal, so that `_check_epochs` repeats the call.
            return
        if is_new_epoch := exchange.epoch != (epoch := self._get_epoch(table)):
            exchange.epoch, exchange.merged = epoch, _create_digests()
        digests = exchange.peer_digests
        own = _resize_digests(table.compute_bucket_digests(), len(digests))
        exchange.merged = _resize_digests(exchange.merged, len(digests))
        buckets = np.flatnonzero((digests != 0) & (digests != own) & (digests != exchange.merged))
        # The pass continues where it was, so that buckets which change often cannot starve the others.
        position = np.searchsorted(buckets, exchange.queued[-1]) if exchange.queued else 0
        exchange.queued = np.roll(buckets, -position)[::-1].tolist()
        if is_new_epoch or exchange.required:
            pending = {*exchange.queued, *exchange.requested}
            exchange.required = pending if is_new_epoch else exchange.required & pending
        self._request_buckets(peer, table, exchange)

    def _request_buckets(self, peer: str, table: ReplicatedTable, exchange: _Exchange) -> None:
        others = [tables[table.name] for name, tables in self._exchanges.items() if name != peer]
        has_priority, is_awaited = table.name in self.alarm_tables, bool(exchange.required)
        is_busy = self.is_busy() or (has_priority and is_awaited)
        is_throttled = is_busy and not (is_awaited or has_priority)
        window_size = max(exchange.window_size, MIN_PRIORITY_WINDOW_SIZE * (is_busy and has_priority))
        while exchange.queued and len(exchange.requested) < window_size:
            if is_throttled and exchange.request_count >= BUSY_BUCKET_COUNT:
                break
            if (bucket := exchange.queued.pop()) in exchange.requested:
                continue
            if table.compute_bucket_digest(bucket) == exchange.peer_digests[bucket]:
                exchange.required.discard(bucket)
            elif len(exchange.queued) > MAX_WINDOW_SIZE and any(bucket in item.requested for item in others):
                exchange.queued.insert(0, bucket)  # The other peer's reply probably has the same rows.
            else:
                exchange.requested[bucket] = _OpenRequest(exchange.epoch, self._host.clock.get_time_s())
                exchange.request_count += 1
                digests = table.get_row_digests(bucket).tobytes()
                self._host.send(peer, BucketRequest(table.name, bucket, digests))
