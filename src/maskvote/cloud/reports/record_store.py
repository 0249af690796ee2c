"""Limits each sensor's share of this node's time, by deferring its reports (journal/report-shares.md).

Storing a deferred report costs its own size. Merging costs the record's size, as does the derivation that
follows, so all of a sensor's deferred reports are merged at once. Costs are estimated from counts, which
keeps the deterministic simulation repeatable.
"""

from collections import OrderedDict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import msgspec

from maskvote.cloud.reports.record_codec import count_facts
from maskvote.cloud.reports.records import (
    AdmittedReport,
    Record,
    append_reports,
    decode_admitted_reports,
    merge_records,
)
from maskvote.cloud.reports.replicated_table import ReplicatedTable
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

_Report = tuple[AdmittedReport, Report | None]  # The second saves decoding the first again.


class MergedReports(NamedTuple):
    """Whether a batch is suspect, and the weight of the reports that no backlog has held up."""

    is_suspect: bool
    new_weight: int


class _DeferredRow(msgspec.Struct, frozen=True, array_like=True):
    """`reports` is an encoded list of AdmittedReports, which `gateways` have forwarded."""

    weight: int
    gateways: set[int]
    reports: msgspec.Raw
    is_suspect: bool = False


_decode_row = msgspec.msgpack.Decoder(_DeferredRow).decode


@dataclass(slots=True)
class _Backlog:
    """It is due, unless `timer` awaits the sensor's share."""

    weight: int = 0
    gateways: set[int] = field(default_factory=set)
    is_suspect: bool = False
    timer: Timer | None = None


class RecordTable(ReplicatedTable):
    """Invariant: an admitted report is in its sensor's record, or in that sensor's row of DEFERRED_TABLE.

    `on_loss(sensor)` follows the deletion of a damaged row of that table. After a merge of reports,
    `on_reports(sensor, merged)` follows the listeners, and `on_conflict(sensor, journal_id)` says
    that the sensor has continued that journal from an old disk.
    """

    def __init__(self, host: Host, name: str, sensor_count: int) -> None:
        super().__init__(host, name, merge_records)
        migrate_table(host.store, DEFERRED_TABLE)
        self.on_loss: Callable[[int], object] = lambda sensor: None
        self.on_conflict: Callable[[int, bytes], object] = lambda sensor, journal_id: None
        self.on_reports: Callable[[int, MergedReports], object] = lambda sensor, merged: None
        self._on_due: Callable[[int, bool], object] = lambda sensor, is_suspect: None
        self.large_sensors: set[int] = set()  # whose records exceed MAX_SMALL_FACT_COUNT
        self._backlogs: dict[int, _Backlog] = {}  # by sensor
        self._unflushed: OrderedDict[int, None] = OrderedDict()  # a subset of their keys
        self._is_flush_scheduled = False
        self._repaid_times_s: dict[int, float] = {}  # by sensor: when its share has covered its merges
        self._load_backlogs(sensor_count)

    def watch_due_backlogs(self, on_due: Callable[[int, bool], object]) -> None:
        """`on_due(sensor, is_suspect)` asks for a later `merge_due_backlog`. Call it before any report."""
        self._on_due = on_due
        for sensor, backlog in self._backlogs.items():
            on_due(sensor, backlog.is_suspect)

    def merge_due_backlog(self, sensor: int) -> None:
        if sensor in self._backlogs and self._backlogs[sensor].timer is None:
            self._merge_backlog(sensor)

    def flush_backlogs(self) -> None:
        """Merge all reports that are deferred now, ahead of their sensors' shares: one merge per sensor."""
        self._unflushed.update(dict.fromkeys(self._backlogs))
        self._schedule_flush()

    def count_unflushed_sensors(self) -> int:
        return len(self._unflushed)

    def is_paused(self, sensor: int) -> bool:
        return sensor in self._backlogs and self._backlogs[sensor].weight >= PAUSE_WEIGHT

    def list_deferring_gateways(self) -> set[int]:
        """Return the gateways that have forwarded a report which the replicated rows lack."""
        return {gateway for backlog in self._backlogs.values() for gateway in backlog.gateways}

    def add_reports(self, sensor: int, gateway: int, reports: list[tuple[AdmittedReport, Report]]) -> int:
        """Merge or defer `reports`. Return the number of facts that this has handled."""
        weight = sum(compute_report_weight(len(report.batches)) for _, report in reports)
        if sensor not in self._backlogs:
            held, now_s = self.get_row(sensor), self._host.clock.get_time_s()
            is_small = count_facts(held) <= MAX_SMALL_FACT_COUNT
            is_due = is_small and self._repaid_times_s.get(sensor, 0.0) < now_s + BURST_S
            if is_due and (fact_count := self._merge_reports(sensor, held, reports)) is not None:
                return weight + fact_count
        deferred = self._read_deferred_reports(sensor) + [admitted for admitted, _ in reports]
        if (backlog := self._backlogs.get(sensor)) is None:
            backlog = self._backlogs[sensor] = _Backlog()
            self._await_share(sensor)
        backlog.weight += weight
        backlog.gateways.add(gateway)
        backlog.is_suspect |= any(is_suspect(batch) for _, report in reports for batch in report.batches)
        if backlog.timer is None:
            self._on_due(sensor, backlog.is_suspect)
        encoded = msgspec.Raw(msgspec.msgpack.encode(deferred))
        row = _DeferredRow(backlog.weight, backlog.gateways, encoded, backlog.is_suspect)
        self._host.store.put(DEFERRED_TABLE, sensor, msgspec.msgpack.encode(row))
        self._host.counters["deferred_reports"] += len(reports)
        return weight + (self._merge_backlog(sensor) if backlog.weight >= MAX_WEIGHT else 0)

    def export_row(self, key: int) -> bytes:
        if key not in self._backlogs or not (deferred := self._read_deferred_reports(key)):
            return self.get_row(key)
        return append_reports(self.get_row(key), deferred)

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

    def _merge_reports(self, sensor: int, held: bytes, reports: Sequence[_Report]) -> int | None:
        """Return the number of facts that this has handled, or None if it has failed, and changed nothing."""
        now_s, value = self._host.clock.get_time_s(), None
        with self._host.row_errors.isolate_sensor("reports", sensor):
            try:
                record = Record(held)
            except ValueError:
                record_damage(self._host, self.name, sensor)
                self.delete_row(sensor)
                held, record = b"", Record()
            decoded = [(admitted, report or admitted.decode_report()) for admitted, report in reports]
            for admitted, report in decoded:
                if not record.add_admitted_report(admitted, report):
                    self._host.counters["rejected_report"] += 1
            latest, latest_report = decoded[-1]
            if record.has_conflict(latest_report, latest.token_s):
                self.on_conflict(sensor, latest_report.journal_id)
            value = record.encode()
        if value is None:
            self._repaid_times_s[sensor] = now_s + RETRY_DELAY_S
            return None
        fact_count = BASE_FACT_COUNT + count_facts(value)
        if value != held or fact_count > MAX_SMALL_FACT_COUNT:
            start_s = max(now_s, self._repaid_times_s.get(sensor, 0.0))
            self._repaid_times_s[sensor] = start_s + fact_count * SECONDS_PER_FACT / SENSOR_SHARE
        self.replace_row(sensor, held, value)
        has_suspect_batch = any(is_suspect(batch) for _, report in decoded for batch in report.batches)
        new_weight = sum(
            compute_report_weight(len(report.batches))
            for admitted, report in decoded
            if admitted.arrival_s - admitted.forwarded.received_s < MAX_NEW_AGE_S
        )
        self.on_reports(sensor, MergedReports(has_suspect_batch, new_weight))
        return fact_count

    def _merge_backlog(self, sensor: int) -> int:
        """Return the number of facts that this has handled. A failed backlog is due again later."""
        held, deferred = self.get_row(sensor), self._read_deferred_reports(sensor)
        fact_count = self._merge_reports(sensor, held, [(item, None) for item in deferred]) if deferred else 0
        if fact_count is not None:
            self._delete_deferred_reports(sensor)
        elif sensor in self._backlogs:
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
        backlog.timer = self._host.background.call_later(delay_s, mark_due) if delay_s > 0 else None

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
                self._backlogs[sensor] = _Backlog(row.weight, row.gateways, row.is_suspect)

    def _set_digest(self, key: int, value: bytes) -> None:
        super()._set_digest(key, value)
        if count_facts(value) > MAX_SMALL_FACT_COUNT:
            self.large_sensors.add(key)
        else:
            self.large_sensors.discard(key)
