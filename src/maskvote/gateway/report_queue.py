"""The durable queue of the sensors' reports, which each cloud node reads from a cursor of its own."""

from array import array
from dataclasses import dataclass, field

import msgspec

from maskvote.protocol.label_pages import compute_batch_checksum
from maskvote.protocol.report_backhaul import MAX_UPLOAD_REPORT_COUNT, ForwardedReport, QueueCursor
from maskvote.protocol.reports import Receipt, Report, decode_report
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.store import MAX_KEY, scan_intact_rows

REPORT_TABLE, HEADER_TABLE = "reports", "report_queue"
RETENTION_S = 16 * 86400
MAX_SENSOR_REPORT_COUNT = 512  # 16 days of a sensor that reports at each of 32 daily wakes
MAX_BOOT_COUNT, BOOT_ID_SIZE_BYTES = 32, 8
SCAN_KEY_COUNT = 1024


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


_decode_row = msgspec.msgpack.Decoder(_Row).decode


@dataclass(slots=True)
class _SensorState:
    """The sensor's latest journal. Receipts name the `gap` until the sensor has gone back to it."""

    sequences: "array[int]" = field(default_factory=lambda: array("q"))
    journal_id: bytes = b""
    next_number: int = 0
    boot: int = 0
    last_first_number: int = 0
    gap: range = range(0)

    def add_row(self, sequence: int, row: _Row) -> None:
        self.sequences.append(sequence)
        if row.journal_id != self.journal_id:
            self.journal_id, self.next_number, self.boot, self.gap = row.journal_id, 0, 0, range(0)
        if row.first_number > self.next_number:
            self.gap = range(self.gap.start if self.gap else self.next_number, row.first_number)
        elif row.first_number < self.last_first_number:
            self.gap = range(0)
        self.last_first_number = row.first_number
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
            end_number = report.first_number + len(report.batches)
            self._append_row(
                _Row(forwarded, now_s, report.journal_id, report.first_number, end_number, report.stamp.boot)
            )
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

    def read_reports(self, start: int, size_bytes: int) -> tuple[list[ForwardedReport], int]:
        """Return about `size_bytes` of reports from `start` on, and the sequence number after them."""
        start, reports = max(start, self._first_sequence), list[ForwardedReport]()
        stop = min(start + MAX_UPLOAD_REPORT_COUNT, self.end_sequence)
        for sequence, row in self._read_rows(start, stop):
            if size_bytes <= 0:
                return reports, sequence
            reports.append(row.report)
            size_bytes -= len(row.report.data)
        return reports, stop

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
