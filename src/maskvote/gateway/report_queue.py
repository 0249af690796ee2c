"""The durable queue of the sensors' reports, which each cloud node reads from a cursor of its own."""

from array import array
from bisect import bisect_left
from dataclasses import dataclass, field

import msgspec

from maskvote.protocol.label_pages import compute_batch_checksum
from maskvote.protocol.report_backhaul import MAX_UPLOAD_REPORT_COUNT, ForwardedReport, QueueCursor
from maskvote.protocol.reports import URGENT_BATCH_COUNT, Receipt, Report, decode_report, is_suspect
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.store import MAX_KEY, scan_intact_rows

REPORT_TABLE, HEADER_TABLE = "reports", "report_queue"
RETENTION_S = 16 * 86400
MAX_SENSOR_REPORT_COUNT = 512  # 16 days of a sensor that reports at each of 32 daily wakes
MAX_BOOT_COUNT, BOOT_ID_SIZE_BYTES = 32, 8
SCAN_KEY_COUNT = 1024
SUSPECT_BIT_COUNT = 2 * URGENT_BATCH_COUNT  # so that the quiet batches which end an alarm are urgent too


class _Header(msgspec.Struct, frozen=True, array_like=True):
    """`boots` has the latest boots, each with the sequence number at which it began."""

    first_sequence: int = 0
    boots: list[QueueCursor] = []


class _Row(msgspec.Struct, frozen=True, array_like=True):
    """The report has the batches from `first_number` to before `end_number`."""

    report: ForwardedReport
    received_s: int
    journal_id: bytes = b""
    first_number: int = 0
    end_number: int = 0
    boot: int = 0
    suspect_bits: int = 0  # of _SensorState


_decode_row = msgspec.msgpack.Decoder(_Row).decode


@dataclass(slots=True)
class _SensorState:
    """The sensor's latest journal. Receipts name the `gap` until the sensor has gone back to it.

    Bit i of `suspect_bits` says whether the i-th latest batch is suspect.
    """

    sequences: "array[int]" = field(default_factory=lambda: array("q"))
    journal_id: bytes = b""
    next_number: int = 0
    boot: int = 0
    last_first_number: int = 0
    gap: range = range(0)
    suspect_bits: int = 0

    def compute_suspect_bits(self, report: Report) -> int:
        """Return `suspect_bits` after the new batches of `report`."""
        is_same = report.journal_id == self.journal_id
        bits, next_number = (self.suspect_bits, self.next_number) if is_same else (0, 0)
        for batch in report.batches[max(0, next_number - report.first_number) :]:
            bits = (2 * bits + is_suspect(batch)) % 2**SUSPECT_BIT_COUNT
        return bits

    def add_row(self, sequence: int, row: _Row) -> None:
        self.sequences.append(sequence)
        if row.journal_id != self.journal_id:
            self.journal_id, self.next_number, self.boot, self.gap = row.journal_id, 0, 0, range(0)
        if row.first_number > self.next_number:
            self.gap = range(self.gap.start if self.gap else self.next_number, row.first_number)
        elif row.first_number < self.last_first_number:
            self.gap = range(0)
        self.last_first_number, self.suspect_bits = row.first_number, row.suspect_bits
        self.next_number, self.boot = max(self.next_number, row.end_number), max(self.boot, row.boot)


class ReportQueue:
    def __init__(self, host: Host) -> None:
        self._host, self._store = host, host.store
        for table in (REPORT_TABLE, HEADER_TABLE):
            migrate_table(host.store, table)
        headers = scan_intact_rows(host.store, HEADER_TABLE)[0]
        header = msgspec.msgpack.decode(headers[0][1], type=_Header) if headers else _Header()
        self._first_sequence = header.first_sequence
        self.end_sequence = max([header.first_sequence, *(boot.sequence for boot in header.boots)])
        self._sensors: dict[int, _SensorState] = {}
        self._load_rows()
        self.boot_id = host.get_random_bytes(BOOT_ID_SIZE_BYTES)
        self._boots = [*header.boots, QueueCursor(self.boot_id, self.end_sequence)][-MAX_BOOT_COUNT:]
        self.write_header()
        self.stored_sequences: dict[str, int] = {}  # by cloud node: it has all earlier reports

    def get_journal_id(self, sensor: int) -> bytes:
        """Return that of the sensor's latest report, or nothing."""
        return self._sensors[sensor].journal_id if sensor in self._sensors else b""

    def is_urgent(self, sensor: int) -> bool:
        """Whether the sensor's latest batches can start an alarm, or end one."""
        return (
            sensor in self._sensors and self._sensors[sensor].suspect_bits.bit_count() >= URGENT_BATCH_COUNT
        )

    def list_urgent_sensors(self) -> list[int]:
        return list(filter(self.is_urgent, self._sensors))

    def add_report(self, forwarded: ForwardedReport, report: Report, now_s: int) -> Receipt | None:
        """Return None if the sensor has filled its quota with reports that the cloud lacks."""
        state = self._sensors.setdefault(forwarded.sensor, _SensorState())
        is_conflict = self._is_conflict(state, report)  # It is stored too, since the sensor may doubt that.
        latest = self._read_rows(state.sequences[-1], state.sequences[-1] + 1) if state.sequences else []
        if not latest or latest[0][1].report != forwarded:
            if len(state.sequences) >= MAX_SENSOR_REPORT_COUNT:
                if state.sequences[0] >= self._get_stored_sequence(2):
                    return None
                self._delete_row(state.sequences[0], forwarded.sensor)
            numbers = report.first_number, report.first_number + len(report.batches)
            bits = state.compute_suspect_bits(report)
            self._append_row(_Row(forwarded, now_s, report.journal_id, *numbers, report.stamp.boot, bits))
        is_forwarded = len(state.sequences) == 1 or state.sequences[-2] < self._get_stored_sequence(1)
        gap = report.first_number - state.gap.start if state.gap else 0
        return Receipt(gap, is_forwarded and not gap, is_conflict)

    def add_migrated_state(self, sensor: int, data: bytes, now_s: int) -> None:
        self._append_row(_Row(ForwardedReport(sensor, 0, 0, data, is_migrated=True), now_s))

    def find_sequence(self, cursor: QueueCursor) -> int | None:
        """Return the first sequence number that `cursor` does not cover, or None if its boot is unknown.

        After a start from an old disk, the next boot has used the numbers of the lost reports again.
        """
        for index, boot in enumerate(self._boots):
            if boot.boot_id == cursor.boot_id:
                later = [boot.sequence for boot in self._boots[index + 1 :]]
                return min(cursor.sequence, self.end_sequence, *later)
        return None

    def read_reports(
        self, start: int, size_bytes: int, urgent_cursors: dict[int, int] | None = None
    ) -> tuple[list[ForwardedReport], int]:
        """Return about `size_bytes` of reports from `start` on, and the sequence number after them.

        If a backlog remains, up to half of them are later reports of the sensors in `urgent_cursors`, which
        are read again in their turn. A cursor is that sensor's next sequence number; this advances it.
        """
        reports, stop = self._read_range(start, size_bytes, MAX_UPLOAD_REPORT_COUNT)
        if not urgent_cursors or stop == self.end_sequence:
            return reports, stop
        urgent = self._take_urgent_reports(start, size_bytes // 2, urgent_cursors)
        size_bytes -= min(size_bytes // 2, sum(len(report.data) for report in urgent))
        reports, stop = self._read_range(start, size_bytes, MAX_UPLOAD_REPORT_COUNT - len(urgent))
        return urgent + reports, stop

    def _read_range(self, start: int, size_bytes: int, max_count: int) -> tuple[list[ForwardedReport], int]:
        start, reports = max(start, self._first_sequence), list[ForwardedReport]()
        stop = min(start + max_count, self.end_sequence)
        for sequence, row in self._read_rows(start, stop):
            if size_bytes <= 0:
                return reports, sequence
            reports.append(row.report)
            size_bytes -= len(row.report.data)
        return reports, stop

    def _take_urgent_reports(
        self, start: int, size_bytes: int, cursors: dict[int, int]
    ) -> list[ForwardedReport]:
        """Each sensor's are in order, since an alarm needs the earlier nights. The sensors take turns."""
        reports = list[ForwardedReport]()
        while cursors and size_bytes > 0 and len(reports) < MAX_UPLOAD_REPORT_COUNT // 2:
            sequences = self._sensors[sensor := next(iter(cursors))].sequences
            index = bisect_left(sequences, max(start, cursors.pop(sensor)))
            for sequence in sequences[index : index + 1]:
                cursors[sensor] = sequence + 1
                for _, row in self._read_rows(sequence, sequence + 1):
                    reports.append(row.report)
                    size_bytes -= len(row.report.data)
        return reports

    def delete_expired_reports(self, now_s: int) -> None:
        """Delete the oldest reports that two cloud nodes have, and that are RETENTION_S old."""
        start = self._first_sequence
        stop = min(start + SCAN_KEY_COUNT, self._get_stored_sequence(2))
        for sequence, row in self._read_rows(start, stop):
            if abs(now_s - row.received_s) < RETENTION_S:
                stop = sequence
                break
            self._delete_row(sequence, row.report.sensor)
        if stop > start:
            self._first_sequence = stop
            self.write_header()

    def delete_damaged_row(self, sequence: int) -> None:
        """The sensor's next receipt then has a gap, unless a cloud node has the report."""
        self._store.delete(REPORT_TABLE, sequence, sequence + 1)
        for state in self._sensors.values():
            if sequence in state.sequences:
                state.sequences.remove(sequence)
                state.next_number *= sequence < self._get_stored_sequence(1)

    def write_header(self) -> None:
        self._store.put(HEADER_TABLE, 0, msgspec.msgpack.encode(_Header(self._first_sequence, self._boots)))
        self._host.call_after_sync(lambda: None)

    def _is_conflict(self, state: _SensorState, report: Report) -> bool:
        """Whether the sensor has continued its journal from an old disk, and so reuses boots or numbers."""
        if report.journal_id != state.journal_id:
            return False
        has_own_stamp = not report.batches or report.stamp != report.batches[0].end
        if has_own_stamp and report.stamp.boot < state.boot:
            return True
        checksums = dict(enumerate(map(compute_batch_checksum, report.batches), report.first_number))
        for sequence in state.sequences[::-1] if report.first_number < state.next_number else ():
            for _, row in self._read_rows(sequence, sequence + 1):
                if row.journal_id != report.journal_id or row.end_number <= report.first_number:
                    return False
                held = decode_report(row.report.data, row.report.held_release).batches
                for number, batch in enumerate(held, row.first_number):
                    if number in checksums and checksums[number] != compute_batch_checksum(batch):
                        return True
        return False

    def _get_stored_sequence(self, cloud_count: int) -> int:
        """Return the sequence number before which `cloud_count` cloud nodes have every report."""
        return sorted([0] * cloud_count + list(self.stored_sequences.values()))[-cloud_count]

    def _load_rows(self) -> None:
        """Read a range of keys at a time, since all rows together could exceed a gateway's memory."""
        start, is_last = self._first_sequence, False
        while start < MAX_KEY:
            stop = MAX_KEY if is_last else start + SCAN_KEY_COUNT
            rows, damaged_keys = scan_intact_rows(self._store, REPORT_TABLE, start, stop)
            for sequence, value in rows:
                row = _decode_row(value)
                self._sensors.setdefault(row.report.sensor, _SensorState()).add_row(sequence, row)
            last_key = max([-1, *damaged_keys, *(key for key, _ in rows[-1:])])
            self.end_sequence = max(self.end_sequence, last_key + 1)
            start, is_last = stop, not rows

    def _read_rows(self, start: int, stop: int) -> list[tuple[int, _Row]]:
        rows, damaged_keys = scan_intact_rows(self._store, REPORT_TABLE, start, stop)
        for sequence in damaged_keys:
            record_damage(self._host, REPORT_TABLE, sequence)
            self.delete_damaged_row(sequence)
        return [(sequence, _decode_row(value)) for sequence, value in rows]

    def _append_row(self, row: _Row) -> None:
        self._store.put(REPORT_TABLE, self.end_sequence, msgspec.msgpack.encode(row))
        self._sensors.setdefault(row.report.sensor, _SensorState()).add_row(self.end_sequence, row)
        self.end_sequence += 1

    def _delete_row(self, sequence: int, sensor: int) -> None:
        self._store.delete(REPORT_TABLE, sequence, sequence + 1)
        self._sensors[sensor].sequences.remove(sequence)
