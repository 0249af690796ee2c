"""Each cloud node announces its tables' digests, and pulls the buckets in which a peer differs."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from maskvote.cloud.reports.replicated_table import BUCKET_KEY_COUNT, DIGEST_TYPE, Digests, ReplicatedTable
from maskvote.protocol.report_backhaul import BucketDigests, BucketRequest, BucketRows, ReplicationMessage
from maskvote.runtime.host import Host

MAX_OPEN_REQUEST_COUNT = 2  # per peer and table
DIGEST_BYTES_PER_SECOND = 32_000  # per peer and table: every 8 s at 1,000,000 sensors


@dataclass
class _Exchange:
    """One table in one session. `merged` has the peer's digest of each bucket when it was last pulled."""

    announced: bytes | None = None
    next_announcement_s: float = 0.0
    peer_digests: Digests | None = None
    merged: Digests = field(default_factory=lambda: np.zeros(0, DIGEST_TYPE))
    queued: list[int] = field(default_factory=list)
    requested: dict[int, tuple[int, int]] = field(default_factory=dict)  # the `epoch`, by bucket
    epoch: tuple[int, int] = (0, 0)  # the table's deletion count and key count, for which `merged` holds
    required: set[int] | None = None  # the buckets that `is_complete` still awaits


class AntiEntropy:
    """Only rows of the first `sensor_count` sensors are pulled: a restore may have dropped others."""

    def __init__(self, host: Host, tables: Mapping[str, ReplicatedTable]) -> None:
        self._host, self._tables, self.sensor_count = host, tables, 0
        self._exchanges: dict[tuple[str, str], _Exchange] = {}  # by peer and table

    @property
    def is_complete(self) -> bool:
        """Whether this node has merged all that its connected peers had announced when this was first read.

        Later changes do not count, since under a steady load some bucket always differs.
        """
        for (_, name), exchange in self._exchanges.items():
            pending = {*exchange.queued, *exchange.requested}
            if exchange.peer_digests is None or exchange.epoch != self._get_epoch(self._tables[name]):
                exchange.required = None
            else:
                exchange.required = pending if exchange.required is None else exchange.required & pending
        return all(exchange.required == set() for exchange in self._exchanges.values())

    def handle_connect(self, peer: str) -> None:
        self._exchanges |= {(peer, name): _Exchange() for name in self._tables}
        self.update_exchanges()

    def handle_disconnect(self, peer: str) -> None:
        self._exchanges = {key: exchange for key, exchange in self._exchanges.items() if key[0] != peer}

    def update_exchanges(self, is_urgent: bool = False) -> None:
        """Announce changed digests, and pull again after a deletion or a change of `sensor_count`."""
        now_s = self._host.clock.get_time_s()
        for (peer, name), exchange in self._exchanges.items():
            if not (table := self._tables[name]).is_loaded:
                continue
            if is_urgent or exchange.announced is None or now_s >= exchange.next_announcement_s:
                digests = table.compute_bucket_digests().tobytes()
                exchange.next_announcement_s = now_s + len(digests) / DIGEST_BYTES_PER_SECOND
                if digests != exchange.announced:
                    exchange.announced = digests
                    self._host.send(peer, BucketDigests(name, digests))
            if exchange.epoch != self._get_epoch(table):
                self._queue_buckets(peer, table, exchange)

    def handle_message(self, peer: str, message: ReplicationMessage) -> None:
        table, exchange = self._tables[message.table], self._exchanges[peer, message.table]
        match message:
            case BucketDigests():
                exchange.peer_digests = np.frombuffer(message.digests, DIGEST_TYPE).copy()
                self._queue_buckets(peer, table, exchange)
            case BucketRequest():
                self._send_rows(peer, table, message)
            case BucketRows():
                key_count = table.get_key_count(self.sensor_count)
                for key, value in message.rows.items():
                    if key < key_count:
                        table.merge_row(key, value)
                self._host.counters["pulled_report_rows"] += len(message.rows)
                if exchange.requested.pop(message.bucket) != exchange.epoch:
                    self._queue_buckets(peer, table, exchange)
                elif exchange.peer_digests is not None and message.bucket < len(exchange.merged):
                    exchange.merged[message.bucket] = exchange.peer_digests[message.bucket] = message.digest
                    if exchange.required is not None:
                        exchange.required.discard(message.bucket)
                self._request_buckets(peer, table, exchange)

    def _get_epoch(self, table: ReplicatedTable) -> tuple[int, int]:
        return table.deletion_count, table.get_key_count(self.sensor_count)

    def _queue_buckets(self, peer: str, table: ReplicatedTable, exchange: _Exchange) -> None:
        if (digests := exchange.peer_digests) is None or not table.is_loaded:
            return
        if exchange.epoch != (epoch := self._get_epoch(table)):
            exchange.epoch, exchange.merged, exchange.required = epoch, exchange.merged[:0], None
        own, exchange.merged = (
            np.pad(values[: len(digests)], (0, max(0, len(digests) - len(values))))
            for values in (table.compute_bucket_digests(), exchange.merged)
        )
        buckets = np.flatnonzero((digests != 0) & (digests != own) & (digests != exchange.merged))
        # The pass continues where it was, so that buckets which change often cannot starve the others.
        position = np.searchsorted(buckets, exchange.queued[-1]) if exchange.queued else 0
        exchange.queued = np.roll(buckets, -position)[::-1].tolist()
        self._request_buckets(peer, table, exchange)

    def _request_buckets(self, peer: str, table: ReplicatedTable, exchange: _Exchange) -> None:
        while exchange.queued and len(exchange.requested) < MAX_OPEN_REQUEST_COUNT:
            if (bucket := exchange.queued.pop()) not in exchange.requested:
                exchange.requested[bucket] = exchange.epoch
                digests = table.get_row_digests(bucket).tobytes()
                self._host.send(peer, BucketRequest(table.name, bucket, digests))

    def _send_rows(self, peer: str, table: ReplicatedTable, request: BucketRequest) -> None:
        digests = table.get_row_digests(request.bucket)
        offsets = np.flatnonzero(
            (digests != 0) & (digests != np.frombuffer(request.row_digests, DIGEST_TYPE))
        )
        keys = (offsets + request.bucket * BUCKET_KEY_COUNT).tolist()
        rows = {key: value for key in keys if (value := table.get_row(key))}
        digest = int(table.get_row_digests(request.bucket).sum(dtype=DIGEST_TYPE))
        self._host.send(peer, BucketRows(table.name, request.bucket, digest, rows))
