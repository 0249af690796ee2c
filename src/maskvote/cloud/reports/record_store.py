"""Defers the reports of a sensor beyond its share of this node's time, and all those in a backlog.

Storing a deferred report costs its own size. Merging costs the record's size, as does the derivation that
follows, so all of a sensor's deferred reports are merged at once, in a backlog by a worker. Costs are
estimated from counts, which keeps the deterministic simulation repeatable (journal/report-shares.md).
"""

from collections import OrderedDict
from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.record_codec import count_facts, decompress_record
from maskvote.cloud.reports.records import (
    AdmittedReport,
    Record,
    append_reports,
    decode_admitted_reports,
    merge_records,
)
from maskvote.cloud.reports.replicated_table import DIGEST_TYPE, ReplicatedTable
from maskvote.cloud.reports.report_merging import MergeResult, merge_reports
from maskvote.errors import DamagedRowError
from maskvote.protocol.report_backhaul import compute_report_weight
from maskvote.protocol.reports import Report, is_suspect
from maskvote.runtime.host import Host, Timer
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.store import MAX_KEY, scan_intact_rows

DEFERRED_TABLE = "deferred_reports"
SECONDS_PER_FACT, BASE_FACT_COUNT = 25e-6, 40  # of one merge and its derivation
# A record of 91 nights has about 400 facts, or 1,911 if each of seven clips a night has its own report.
# The reports for a larger one are always deferred, until the derivation has time for that sensor.
MAX_SMALL_FACT_COUNT = 2048
SENSOR_SHARE = 0.02
BURST_S = 10.0  # A sensor with a small record may use its share of this time in advance.
# At PAUSE_WEIGHT, the gateways leave a sensor's reports with the sensor. MAX_WEIGHT forces the merge, since
# they may hold more already, or lie; the reports' own size then exceeds that of any record.
PAUSE_WEIGHT, MAX_WEIGHT = 4096, 8192
RETRY_DELAY_S = 600.0  # after a merge that has raised an exception
MAX_NEW_AGE_S = 600  # of a report at its arrival, by its gateway
LOADED_KEY_COUNT = 1024
FLUSHED_FACTS_PER_STEP = 8192
ANCESTOR_COUNT = 3  # A morning changes a record up to that often: by each gateway, and by a peer.
DEFERRAL_FACT_COUNT = 40  # Deferring a sensor's reports takes about as long as merging this many facts.

_Reports = list[tuple[AdmittedReport, Report]]  # each with its decoded form


class MergedReports(NamedTuple):
    """Whether a batch is suspect, and the weight of the reports that no backlog has held up."""

    is_suspect: bool
    new_weight: int


class _DeferredRow(msgspec.Struct, frozen=True, array_like=True):
    """`reports` is an encoded list of AdmittedReports. `first_sequences` has their lowest, by gateway."""

    weight: int
    first_sequences: dict[int, int]
    reports: msgspec.Raw
    is_suspect: bool = False
    is_large: bool = False  # A start needs it before it has read the record.


_decode_row = msgspec.msgpack.Decoder(_DeferredRow).decode


class _Backlog(msgspec.Struct, gc=False):
    """It is due, unless `timer` awaits the sensor's share. A backlog can have one for each sensor."""

    weight: int = 0
    first_sequences: dict[int, int] = {}
    is_suspect: bool = False
    has_failed: bool = False  # Its last merge has raised an exception.
    timer: Timer | None = None


class RecordTable(ReplicatedTable):
    """Invariant: an admitted report is in its sensor's record, or in that sensor's row of DEFERRED_TABLE.

    `on_loss(sensor)` follows the deletion of a damaged row of that table. `on_reports(sensor, merged)`
    follows a merge or a deferral, and `on_conflict(sensor, journal_id)` says that the sensor has
    continued that journal from an old disk. While `is_backlogged()`, a report for any record is deferred.
    """

    def __init__(self, host: Host, name: str, sensor_count: int) -> None:
        super().__init__(host, name, merge_records)
        migrate_table(host.store, DEFERRED_TABLE)
        self.on_loss: Callable[[int], object] = lambda sensor: None
        self.on_conflict: Callable[[int, bytes], object] = lambda sensor, journal_id: None
        self.on_reports: Callable[[int, MergedReports], object] = lambda sensor, merged: None
        self.is_backlogged: Callable[[], bool] = lambda: False
        self._on_due: Callable[[int, bool], object] = lambda sensor, is_suspect: None
        self.large_sensors: set[int] = set()  # whose records exceed MAX_SMALL_FACT_COUNT
        self._backlogs: dict[int, _Backlog] = {}  # by sensor
        self._unflushed: OrderedDict[int, None] = OrderedDict()  # a subset of their keys
        self._is_flush_scheduled = False
        self._repaid_times_s: dict[int, float] = {}  # by sensor: when its share has covered its merges
        self._ancestors = np.zeros((0, ANCESTOR_COUNT), DIGEST_TYPE)  # by sensor: earlier digests, or 0
        self._load_backlogs(sensor_count)

    def watch_due_backlogs(self, on_due: Callable[[int, bool], object]) -> None:
        """`on_due(sensor, is_suspect)` asks for a later `merge_due_backlog` or `finish_merge`."""
        self._on_due = on_due
        for sensor, backlog in self._backlogs.items():
            if backlog.timer is None:
                on_due(sensor, backlog.is_suspect)

    def has_due_backlog(self, sensor: int) -> bool:
        return sensor in self._backlogs and self._backlogs[sensor].timer is None

    def merge_due_backlog(self, sensor: int) -> None:
        if self.has_due_backlog(sensor):
            self._merge_backlog(sensor)

    def read_due_reports(self, sensor: int) -> list[AdmittedReport]:
        return self._read_deferred_reports(sensor) if self.has_due_backlog(sensor) else []

    def finish_merge(
        self, sensor: int, held: bytes, reports: list[AdmittedReport], result: MergeResult
    ) -> bool:
        """Store a worker's merge of `read_due_reports` into `held`. Return False if that has changed.

        Later reports stay deferred, so a gateway that repeats a report cannot invalidate every result.
        """
        deferred = self._read_deferred_reports(sensor)
        if self.get_row(sensor) != held or deferred[: len(reports)] != reports:
            return False
        backlog, later = self._backlogs[sensor], deferred[len(reports) :]
        with self._host.row_errors.isolate_sensor("reports", sensor):  # It ends an earlier failure.
            self._store_record(sensor, held, result)
        is_unflushed = sensor in self._unflushed
        self._delete_deferred_reports(sensor)
        if later:
            self._extend_backlog(sensor, backlog.first_sequences, _decode_reports(later))
            self._write_backlog(sensor, later)
            if is_unflushed:
                self._unflushed[sensor] = None
        return True

    def flush_backlogs(self) -> None:
        """Merge all reports that are deferred now, ahead of their sensors' shares: one merge per sensor."""
        self._unflushed.update(dict.fromkeys(self._backlogs))
        self._schedule_flush()

    def count_unflushed_sensors(self) -> int:
        return len(self._unflushed)

    def list_failed_sensors(self) -> list[int]:
        """Return those whose deferred reports the last flush could not merge."""
        return [sensor for sensor, backlog in self._backlogs.items() if backlog.has_failed]

    def is_paused(self, sensor: int) -> bool:
        return sensor in self._backlogs and self._backlogs[sensor].weight >= PAUSE_WEIGHT

    def find_first_deferred_sequences(self) -> dict[int, int]:
        """Return, by gateway, the sequence number of its first report that the replicated rows lack."""
        sequences: dict[int, int] = {}
        for backlog in self._backlogs.values():
            _lower_sequences(sequences, backlog.first_sequences)
        return sequences

    def add_reports(self, sensor: int, gateway: int, reports: _Reports) -> int:
        """Merge or defer `reports`. Return the number of facts that this has handled."""
        weight = sum(compute_report_weight(len(report.batches)) for _, report in reports)
        admitted_reports, fact_count = [admitted for admitted, _ in reports], None
        if sensor not in self._backlogs and not (self.is_backlogged() and self.has_row(sensor)):
            held = self.get_row(sensor)
            if self._classify_record(sensor, held) and self._is_within_burst(sensor):
                fact_count = self._merge_reports(sensor, held, admitted_reports)
        if fact_count is None:
            first_sequence = min(admitted.forwarded.sequence for admitted in admitted_reports)
            deferred = self._read_deferred_reports(sensor) + admitted_reports
            backlog = self._extend_backlog(sensor, {gateway: first_sequence}, reports)
            self._write_backlog(sensor, deferred)
            self._host.counters["deferred_reports"] += len(reports)
            fact_count = self._merge_backlog(sensor) if backlog.weight >= MAX_WEIGHT else DEFERRAL_FACT_COUNT
        new_weight = sum(
            compute_report_weight(len(report.batches))
            for admitted, report in reports
            if admitted.arrival_s - admitted.forwarded.received_s < MAX_NEW_AGE_S
        )
        self.on_reports(sensor, MergedReports(_has_suspect_batch(reports), new_weight))
        return weight + fact_count

    def is_ancestor(self, key: int, digest: int) -> bool:
        return bool(digest) and key < len(self._ancestors) and digest in self._ancestors[key].tolist()

    def list_exported_keys(self) -> NDArray[np.intp]:
        """A sensor whose first merge has failed has only deferred reports."""
        keys, deferring = self.list_keys(), np.fromiter(self._backlogs, np.intp)
        return np.append(keys, deferring[~np.isin(deferring, keys, kind="table")])

    def export_row(self, key: int) -> bytes:
        if key not in self._backlogs or not (deferred := self._read_deferred_reports(key)):
            return self.get_row(key)
        return append_reports(self.get_row(key), deferred)

    def import_row(self, key: int, value: bytes) -> bool:
        """Its deferred reports stay in the row, which the peers copy. Those that fail are deferred here."""
        is_decoded = self.has_row(key)
        with self._host.row_errors.isolate_sensor("deferred reports", key):
            suffix = decompress_record(value)[1]
            is_decoded |= bool(suffix)
            if not suffix or (not self.has_row(key) and _is_decodable(value)):
                self.merge_foreign_row(key, value)
                return is_decoded
            self.merge_foreign_row(key, value[: -len(suffix)])
            held = dict.fromkeys(self._read_deferred_reports(key))
            added = [admitted for admitted in decode_admitted_reports(suffix) if admitted not in held]
            self._extend_backlog(key, {}, _decode_reports(added))
            self._write_backlog(key, [*held, *added])
            self._merge_backlog(key)
        return is_decoded

    def delete_row(self, key: int) -> None:
        """After a restore the index may be another sensor's. After damage the gateways resend the reports."""
        self._delete_deferred_reports(key)
        super().delete_row(key)

    def repair_deferred_row(self, sensor: int) -> None:
        self._delete_deferred_reports(sensor)
        self.deletion_count += 1  # A running backup must fail.
        self.on_loss(sensor)

    def forget_repaid_sensors(self) -> None:
        now_s = self._host.clock.get_time_s()
        self._repaid_times_s = {key: time_s for key, time_s in self._repaid_times_s.items() if time_s > now_s}

    def _classify_record(self, sensor: int, value: bytes) -> bool:
        """Update `large_sensors`, and return whether the record is small."""
        if is_small := count_facts(value) <= MAX_SMALL_FACT_COUNT:
            self.large_sensors.discard(sensor)
        else:
            self.large_sensors.add(sensor)
        return is_small

    def _is_within_burst(self, sensor: int) -> bool:
        return self._repaid_times_s.get(sensor, 0.0) < self._host.clock.get_time_s() + BURST_S

    def _extend_backlog(self, sensor: int, first_sequences: dict[int, int], reports: _Reports) -> _Backlog:
        """Call `_write_backlog` next."""
        if (backlog := self._backlogs.get(sensor)) is None:
            backlog = self._backlogs[sensor] = _Backlog()
            self._await_share(sensor)
        backlog.weight += sum(compute_report_weight(len(report.batches)) for _, report in reports)
        backlog.is_suspect |= _has_suspect_batch(reports)
        _lower_sequences(backlog.first_sequences, first_sequences)
        return backlog

    def _write_backlog(self, sensor: int, reports: list[AdmittedReport]) -> None:
        backlog, encoded = self._backlogs[sensor], msgspec.Raw(msgspec.msgpack.encode(reports))
        row = _DeferredRow(
            backlog.weight, backlog.first_sequences, encoded, backlog.is_suspect, sensor in self.large_sensors
        )
        self._host.store.put(DEFERRED_TABLE, sensor, msgspec.msgpack.encode(row))
        if backlog.timer is None:
            self._on_due(sensor, backlog.is_suspect)

    def _merge_reports(self, sensor: int, held: bytes, reports: list[AdmittedReport]) -> int | None:
        """Return the number of facts that this has handled, or None if it has failed, and changed nothing."""
        result = None
        with self._host.row_errors.isolate_sensor("reports", sensor):
            try:
                record = Record(held)
            except ValueError:
                record_damage(self._host, self.name, sensor)
                self.delete_row(sensor)
                held, record = b"", Record()
            result = merge_reports(record, reports)
        if result is None:
            self._repaid_times_s[sensor] = self._host.clock.get_time_s() + RETRY_DELAY_S
            return None
        return self._store_record(sensor, held, result)

    def _store_record(self, sensor: int, held: bytes, result: MergeResult) -> int:
        """Return the number of facts that the merge has handled."""
        fact_count = BASE_FACT_COUNT + count_facts(result.record)
        if result.record != held or fact_count > MAX_SMALL_FACT_COUNT:
            start_s = max(self._host.clock.get_time_s(), self._repaid_times_s.get(sensor, 0.0))
            self._repaid_times_s[sensor] = start_s + fact_count * SECONDS_PER_FACT / SENSOR_SHARE
        if result.rejected_count:
            self._host.counters["rejected_report"] += result.rejected_count
        if result.conflicting_journal:
            self.on_conflict(sensor, result.conflicting_journal)
        self.replace_row(sensor, held, result.record)
        return fact_count

    def _merge_backlog(self, sensor: int) -> int:
        """Return the number of facts that this has handled. A failed backlog is due again later."""
        held, deferred = self.get_row(sensor), self._read_deferred_reports(sensor)
        has_suspect_batch = sensor in self._backlogs and self._backlogs[sensor].is_suspect
        fact_count = self._merge_reports(sensor, held, deferred) if deferred else 0
        if fact_count is not None:
            self._delete_deferred_reports(sensor)
            self.on_reports(sensor, MergedReports(has_suspect_batch, 0))
        elif sensor in self._backlogs:
            self._backlogs[sensor].has_failed = True
            self._await_share(sensor)
        return fact_count or 0

    def _schedule_flush(self) -> None:
        if self._unflushed and not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._host.background.call_later(0, self._flush_next_backlogs)

    def _flush_next_backlogs(self) -> None:
        self._is_flush_scheduled, fact_count = False, 0
        while self._unflushed and fact_count < FLUSHED_FACTS_PER_STEP:
            fact_count += self._merge_backlog(self._unflushed.popitem(last=False)[0]) or MAX_SMALL_FACT_COUNT
        self._schedule_flush()

    def _await_share(self, sensor: int) -> None:
        backlog = self._backlogs[sensor]

        def mark_due() -> None:
            backlog.timer = None
            self._on_due(sensor, backlog.is_suspect)

        if backlog.timer is not None:
            backlog.timer.cancel()
        delay_s = self._repaid_times_s.get(sensor, 0.0) - self._host.clock.get_time_s()
        is_due = delay_s <= 0 or (
            delay_s < BURST_S and not backlog.has_failed and sensor not in self.large_sensors
        )
        backlog.timer = None if is_due else self._host.background.call_later(delay_s, mark_due)

    def _delete_deferred_reports(self, sensor: int) -> None:
        self._host.store.delete(DEFERRED_TABLE, sensor, sensor + 1)
        self._host.call_after_sync(lambda: None)
        self._unflushed.pop(sensor, None)
        if (backlog := self._backlogs.pop(sensor, None)) is not None and backlog.timer is not None:
            backlog.timer.cancel()

    def _read_deferred_reports(self, sensor: int) -> list[AdmittedReport]:
        try:
            value = self._host.store.get(DEFERRED_TABLE, sensor)
            return decode_admitted_reports(_decode_row(value).reports) if value else []
        except (DamagedRowError, msgspec.DecodeError):
            record_damage(self._host, DEFERRED_TABLE, sensor)
            self.repair_deferred_row(sensor)
            return []

    def _load_backlogs(self, sensor_count: int) -> None:
        """Read a range of keys at a time, since all rows together could exceed the memory.

        A damaged row is left to the scrubbing.
        """
        starts = range(0, max(sensor_count, 1), LOADED_KEY_COUNT)
        for start, stop in pairwise([*starts, MAX_KEY]):
            for sensor, value in scan_intact_rows(self._host.store, DEFERRED_TABLE, start, stop)[0]:
                row = _decode_row(value)
                self._backlogs[sensor] = _Backlog(row.weight, row.first_sequences, row.is_suspect)
                if row.is_large:
                    self.large_sensors.add(sensor)

    def _set_digest(self, key: int, value: bytes) -> None:
        previous = int(self._digests[key]) if self.has_row(key) else 0
        super()._set_digest(key, value)
        if previous:
            if (missing_count := len(self._digests) - len(self._ancestors)) > 0:
                self._ancestors = np.pad(self._ancestors, ((0, missing_count), (0, 0)))
            self._ancestors[key] = [previous, *self._ancestors[key, :-1].tolist()] if value else 0
        self._classify_record(key, value)


def _has_suspect_batch(reports: _Reports) -> bool:
    return any(is_suspect(batch) for _, report in reports for batch in report.batches)


def _decode_reports(reports: list[AdmittedReport]) -> _Reports:
    return [(admitted, admitted.decode_report()) for admitted in reports]


def _lower_sequences(sequences: dict[int, int], others: dict[int, int]) -> None:
    for gateway, sequence in others.items():
        sequences[gateway] = min(sequence, sequences.get(gateway, sequence))


def _is_decodable(row: bytes) -> bool:
    try:
        Record(row)
    except Exception:  # A merge of its deferred reports then repeats the error, and reports it.
        return False
    return True
