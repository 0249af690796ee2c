"""Each sensor's record, and the reports that await their merge into it.

Appending a report costs its own size. Merging costs the record's size, as does the derivation that follows,
so all of a sensor's pending reports are merged at once, and only within its share of this node's time. Costs
are estimated from counts, which keeps the deterministic simulation repeatable (journal/report-shares.md).
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.deferred_migration import migrate_deferred_reports
from maskvote.cloud.reports.night_previews import NightPreview, join_previews
from maskvote.cloud.reports.record_codec import compute_content_digest, count_facts, decompress_record
from maskvote.cloud.reports.records import (
    AdmittedReport,
    Record,
    append_reports,
    decode_admitted_reports,
    merge_records,
)
from maskvote.cloud.reports.replicated_table import DIGEST_TYPE, ReplicatedTable
from maskvote.cloud.reports.report_merging import MergeResult, merge_reports
from maskvote.cloud.reports.segment_blocks import ENTRY_ROW, Block, build_blocks
from maskvote.cloud.reports.segment_log import NO_REPORTS, PendingReports, SegmentLog
from maskvote.runtime.host import Host, Timer
from maskvote.runtime.scrubbing import record_damage

SECONDS_PER_FACT, BASE_FACT_COUNT = 25e-6, 40  # of one merge and its derivation
# A record of 91 nights has about 400 facts, or 1,911 if each of seven clips a night has its own report.
MAX_SMALL_FACT_COUNT = 2048
SENSOR_SHARE = 0.02
BURST_S = 10.0  # A sensor with a small record may use its share of this time in advance.
# At PAUSE_WEIGHT, the gateways leave a sensor's reports with the sensor. MAX_WEIGHT forces the merge, since
# they may hold more already, or lie; the reports' own size then exceeds that of any record.
PAUSE_WEIGHT, MAX_WEIGHT = 4096, 8192
RETRY_DELAY_S = 600.0  # after a merge that has raised an exception
ANCESTOR_COUNT = 3  # A morning changes a record up to that often: by each gateway, and by a peer.


class ReportingSensors(NamedTuple):
    """Distinct sensors with pending reports. With `is_due`, its share allows their merge.

    `is_suspect`: one of their batches is. `new_weights` are of those that have just come, without a backlog.
    """

    sensors: NDArray[np.intp]
    is_due: NDArray[np.bool_]
    is_suspect: NDArray[np.bool_]
    new_weights: NDArray[np.int64]
    preview: NightPreview | None  # of the reports that have just come


class RecordTable(ReplicatedTable):
    """Invariant: an admitted report is in its sensor's record, or in `pending`.

    `on_reports` asks for a later `merge_due_reports` or `finish_merge`. `on_loss` is that of SegmentLog, and
    `on_conflict(sensor, journal_id)` says that the sensor has continued that journal from an old disk.
    """

    def __init__(self, host: Host, name: str, sensor_count: int) -> None:
        super().__init__(host, name, merge_records)
        self.on_loss: Callable[[set[int] | None], object] = lambda gateways: None
        self.on_conflict: Callable[[int, bytes], object] = lambda sensor, journal_id: None
        self.on_reports: Callable[[ReportingSensors], object] = lambda reporting: None
        self.pending, self._sensor_count = SegmentLog(host, self._handle_loss), sensor_count
        self._fact_counts = np.zeros(0, np.uint16)  # by sensor, of its record
        self._added_blocks: list[tuple[NDArray[np.void], NightPreview | None]] = []  # with their rows
        self._failed_sensors: set[int] = set()  # whose last merge has raised an exception
        self._repaid_times_s: dict[int, float] = {}  # by sensor: when its share has covered its merges
        self._share_timers: dict[int, Timer] = {}  # of the sensors whose reports are not due
        self._ancestors = np.zeros((0, ANCESTOR_COUNT), DIGEST_TYPE)  # by sensor: earlier digests, or 0

    def load_pending_reports(self) -> None:
        self.pending.load_segments()
        if not migrate_deferred_reports(self._host, self.pending, self._sensor_count):
            self._handle_loss(None)

    def load_digests(self, sensor_count: int) -> None:
        """It also announces the pending reports of those sensors, whose records' sizes it now knows."""
        start = self._next_loaded_key
        super().load_digests(sensor_count)
        if len(sensors := self.pending.list_sensors(start, self._next_loaded_key)):
            self.announce_pending_reports(sensors)

    def announce_pending_reports(self, sensors: NDArray[np.intp]) -> None:
        self._announce_reports(sensors, np.zeros(len(sensors), np.int64))

    def add_block(self, block: Block, preview: NightPreview | None = None) -> None:
        """Call `announce_added_blocks` before the event ends. Each call of that costs a millisecond."""
        if len(block.rows):
            self.pending.append_block(block)
            self._added_blocks.append((block.rows, preview))

    def announce_added_blocks(self) -> None:
        if added := self._added_blocks:
            self._added_blocks = []
            rows = np.concatenate([rows.view(np.uint8) for rows, _ in added]).view(ENTRY_ROW)
            sensors, indexes = np.unique(rows["sensor"].astype(np.intp), return_inverse=True)
            new_weights = np.bincount(indexes, rows["weight"] * rows["is_new"]).astype(np.int64)
            previews = [(rows["sensor"], preview) for rows, preview in added]
            self._announce_reports(sensors, new_weights, join_previews(previews))

    def add_foreign_reports(self, reports: Iterable[AdmittedReport]) -> None:
        """Add those of a peer or a backup. Each backup brings a report that no node can merge once more."""
        reports = dict.fromkeys(reports)
        for sensor in self._failed_sensors.intersection(admitted.forwarded.sensor for admitted in reports):
            for held in _decode_reports(self.pending.read_reports(sensor)):
                reports.pop(held, None)
        for block in build_blocks(reports):
            self.add_block(block)
        self.announce_added_blocks()

    def has_large_record(self, sensor: int) -> bool:
        return sensor < len(self._fact_counts) and bool(self._fact_counts[sensor] > MAX_SMALL_FACT_COUNT)

    def select_large_records(self, sensors: NDArray[np.intp]) -> NDArray[np.bool_]:
        is_large = sensors < len(self._fact_counts)
        is_large[is_large] = self._fact_counts[sensors[is_large]] > MAX_SMALL_FACT_COUNT
        return is_large

    def has_due_reports(self, sensor: int) -> bool:
        return self.pending.has_reports(sensor) and sensor not in self._share_timers

    def read_due_reports(self, sensor: int) -> PendingReports:
        return self.pending.read_reports(sensor) if self.has_due_reports(sensor) else NO_REPORTS

    def merge_due_reports(self, sensor: int) -> None:
        if self.has_due_reports(sensor):
            self._merge_reports(sensor)

    def merge_oversized_backlog(self, sensors: NDArray[np.integer]) -> bool:
        """Merge the reports of one of `sensors` that has reached MAX_WEIGHT. Return False if none has."""
        oversized = sensors[self.pending.get_weights(sensors) >= MAX_WEIGHT].tolist()
        if (sensor := next((key for key in oversized if key not in self._failed_sensors), None)) is not None:
            self._merge_reports(sensor)
        return sensor is not None

    def finish_merge(self, sensor: int, held: bytes, reports: PendingReports, result: MergeResult) -> bool:
        """Store a worker's merge of `read_due_reports` into `held`. Return False if either has changed.

        Later reports stay pending, so a gateway that repeats a report cannot invalidate every result.
        """
        if is_current := self.get_row(sensor) == held and self.pending.is_pending(reports):
            with self._host.row_errors.isolate_sensor("reports", sensor):  # It ends an earlier failure.
                self._store_merge(sensor, held, reports, result)
        return is_current

    def select_paused_sensors(self, sensors: NDArray[np.integer]) -> set[int]:
        return set(sensors[self.pending.get_weights(sensors) >= PAUSE_WEIGHT].tolist())

    def is_ancestor(self, key: int, digest: int) -> bool:
        return bool(digest) and key < len(self._ancestors) and digest in self._ancestors[key].tolist()

    def list_exported_keys(self) -> NDArray[np.intp]:
        keys, reporting = self.list_keys(), self.pending.list_sensors()
        return np.append(keys, reporting[~np.isin(reporting, keys, kind="table")])

    def export_row(self, key: int) -> bytes:
        if (
            reports := _decode_reports(self.pending.read_reports(key))
            if self.pending.has_reports(key)
            else []
        ):
            return append_reports(self.get_row(key), reports)
        return self.get_row(key)

    def import_row(self, key: int, value: bytes) -> bool:
        """Its pending reports stay in the row, which the peers copy. Those that fail are pending here."""
        is_decoded = self.has_row(key)
        with self._host.row_errors.isolate_sensor("pending reports", key):
            suffix = decompress_record(value)[1]
            is_decoded |= bool(suffix)
            if not suffix or (not self.has_row(key) and _is_decodable(value)):
                self.merge_foreign_row(key, value)
                return is_decoded
            self.merge_foreign_row(key, value[: -len(suffix)])
            reports = decode_admitted_reports(suffix)
            self.add_foreign_reports(admitted for admitted in reports if admitted.forwarded.sensor == key)
            if self.pending.has_reports(key):
                self._merge_reports(key)
        return is_decoded

    def forget_repaid_sensors(self) -> None:
        now_s = self._host.clock.get_time_s()
        self._repaid_times_s = {key: time_s for key, time_s in self._repaid_times_s.items() if time_s > now_s}

    def _handle_loss(self, gateways: set[int] | None) -> None:
        self.loss_count += 1
        self.on_loss(gateways)

    def _announce_reports(
        self, sensors: NDArray[np.intp], new_weights: NDArray[np.int64], preview: NightPreview | None = None
    ) -> None:
        indebted = self._repaid_times_s.keys() & sensors.tolist() if self._repaid_times_s else ()
        is_due = ~np.isin(sensors, [sensor for sensor in sorted(indebted) if self._await_share(sensor)])
        self._host.counters["deferred_reports"] += len(sensors) - int(is_due.sum())
        self.on_reports(
            ReportingSensors(
                sensors, is_due, self.pending.select_suspect_sensors(sensors), new_weights, preview
            )
        )

    def _await_share(self, sensor: int) -> bool:
        """Return False if the sensor's reports are due now."""

        def mark_due() -> None:
            del self._share_timers[sensor]
            self._repaid_times_s.pop(sensor, None)
            if self.pending.has_reports(sensor):
                self.announce_pending_reports(np.array([sensor], np.intp))

        if sensor not in self._share_timers:
            delay_s = self._repaid_times_s[sensor] - self._host.clock.get_time_s()
            has_burst = sensor not in self._failed_sensors and not self.has_large_record(sensor)
            if delay_s > BURST_S * has_burst:
                self._share_timers[sensor] = self._host.background.call_later(delay_s, mark_due)
        return sensor in self._share_timers

    def _merge_reports(self, sensor: int) -> None:
        """After a failure they are appended again, so that they keep no old segment on the disk."""
        held, reports, result = self.get_row(sensor), self.pending.read_reports(sensor), None
        if not reports.reports:  # All are damaged.
            return self.pending.remove_reports(sensor, reports)
        with self._host.row_errors.isolate_sensor("reports", sensor):
            try:
                record = Record(held)
            except ValueError:
                record_damage(self._host, self.name, sensor)
                self.delete_row(sensor)
                held, record = b"", Record()
            result = merge_reports(record, _decode_reports(reports))
        if result is not None:
            return self._store_merge(sensor, held, reports, result)
        self._failed_sensors.add(sensor)
        self._set_repaid_time(sensor, self._host.clock.get_time_s() + RETRY_DELAY_S)
        with self._host.row_errors.isolate_sensor("pending reports", sensor):
            for block in list(build_blocks(dict.fromkeys(_decode_reports(reports)))):
                self.pending.append_block(block)
            self.pending.remove_reports(sensor, reports)
        self._await_share(sensor)

    def _store_merge(self, sensor: int, held: bytes, reports: PendingReports, result: MergeResult) -> None:
        self.pending.remove_reports(sensor, reports)
        self._failed_sensors.discard(sensor)
        fact_count = BASE_FACT_COUNT + count_facts(result.record)
        if result.record != held or fact_count > MAX_SMALL_FACT_COUNT:
            start_s = max(self._host.clock.get_time_s(), self._repaid_times_s.get(sensor, 0.0))
            self._set_repaid_time(sensor, start_s + fact_count * SECONDS_PER_FACT / SENSOR_SHARE)
        if result.rejected_count:
            self._host.counters["rejected_report"] += result.rejected_count
        if result.conflicting_journal:
            self.on_conflict(sensor, result.conflicting_journal)
        self.replace_row(sensor, held, result.record)
        if self.pending.has_reports(sensor):
            self.announce_pending_reports(np.array([sensor], np.intp))

    def _set_repaid_time(self, sensor: int, time_s: float) -> None:
        self._repaid_times_s[sensor] = time_s
        if sensor in self._share_timers:
            self._share_timers.pop(sensor).cancel()

    def _identify_content(self, value: bytes) -> bytes:
        return compute_content_digest(value)

    def _set_digest(self, key: int, value: bytes) -> None:
        previous = int(self._digests[key]) if self.has_row(key) else 0
        super()._set_digest(key, value)
        if previous:
            if (missing_count := len(self._digests) - len(self._ancestors)) > 0:
                self._ancestors = np.pad(self._ancestors, ((0, missing_count), (0, 0)))
            self._ancestors[key] = [previous, *self._ancestors[key, :-1].tolist()] if value else 0
        if (missing_count := len(self._digests) - len(self._fact_counts)) > 0:
            self._fact_counts = np.pad(self._fact_counts, (0, missing_count))
        self._fact_counts[key] = min(count_facts(value), 2**16 - 1)


def _decode_reports(reports: PendingReports) -> list[AdmittedReport]:
    return decode_admitted_reports(reports.encode_list())


def _is_decodable(row: bytes) -> bool:
    try:
        Record(row)
    except Exception:  # A merge of its pending reports then repeats the error, and reports it.
        return False
    return True
