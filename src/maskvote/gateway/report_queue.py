"""The durable queue of the sensors' reports, which each cloud node reads from a cursor of its own."""

from array import array
from bisect import bisect_left
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from maskvote.gateway.receipt_clock import ClockState, ReceiptClock
from maskvote.gateway.report_shares import ReportShares
from maskvote.protocol.label_pages import compute_batch_checksum
from maskvote.protocol.report_backhaul import (
    BASE_UPLOAD_REPORT_COUNT,
    ForwardedReport,
    QueueCursor,
    limit_time_s,
)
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
HEADER_KEY, STORED_SEQUENCES_KEY, CLOCK_KEY = range(3)  # in HEADER_TABLE
SEQUENCE_WRITE_DELAY_S = 1.0
SUSPECT_BIT_COUNT = 2 * URGENT_BATCH_COUNT  # so that the quiet batches which end an alarm are urgent too

RowT = TypeVar("RowT")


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
    checksums: list[bytes] = []  # of the batches; empty in a row of release 0.4.0

    def list_checksums(self) -> list[bytes]:
        if self.checksums or self.first_number == self.end_number:
            return self.checksums
        return _compute_checksums(decode_report(self.report.data, self.report.held_release))


_decode_row = msgspec.msgpack.Decoder(_Row).decode


def _decode_header_row(rows: dict[int, bytes], key: int, row_type: type[RowT]) -> RowT:
    return msgspec.msgpack.decode(rows[key], type=row_type) if key in rows else row_type()


def _is_repetition(held: ForwardedReport, other: ForwardedReport) -> bool:
    is_same_key = held.key_generation == other.key_generation
    return is_same_key and held.held_release == other.held_release and held.data == other.data


def _compute_checksums(report: Report) -> list[bytes]:
    return list(map(compute_batch_checksum, report.batches))


def _encode_row(row: _Row) -> bytes:
    """Raise ValueError unless the row can be read again. msgspec checks limits only when it decodes."""
    value = msgspec.msgpack.encode(row)
    try:
        _decode_row(value)
    except msgspec.ValidationError as error:
        raise ValueError(f"the report of {len(row.report.data)} bytes is invalid: {error}") from error
    return value


@dataclass(slots=True)
class _SensorState:
    """The sensor's latest journal. Receipts name the `gap` until the sensor has gone back to it.

    Bit i of `suspect_bits` says whether the i-th latest batch is suspect. The three arrays have one item
    for each queued row. The rows from `journal_sequence` on are all of `journal_id`.
    """

    sequences: "array[int]" = field(default_factory=lambda: array("q"))
    first_numbers: "array[int]" = field(default_factory=lambda: array("i"))
    end_numbers: "array[int]" = field(default_factory=lambda: array("i"))
    journal_sequence: int = 0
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
        self.first_numbers.append(row.first_number)
        self.end_numbers.append(row.end_number)
        if row.journal_id != self.journal_id:
            self.journal_sequence = sequence
            self.journal_id, self.next_number, self.boot, self.gap = row.journal_id, 0, 0, range(0)
        if row.first_number > self.next_number:
            self.gap = range(self.gap.start if self.gap else self.next_number, row.first_number)
        elif row.first_number < self.last_first_number:
            self.gap = range(0)
        self.last_first_number, self.suspect_bits = row.first_number, row.suspect_bits
        self.next_number, self.boot = max(self.next_number, row.end_number), max(self.boot, row.boot)

    def remove_row(self, sequence: int) -> None:
        index = self.sequences.index(sequence)
        del self.sequences[index], self.first_numbers[index], self.end_numbers[index]

    def find_first_rows(self, numbers: range) -> list[int]:
        """Return the sequence number of the journal's earliest row with each of `numbers`, once each."""
        missing, sequences = set(numbers), list[int]()
        for sequence, first, end in zip(self.sequences, self.first_numbers, self.end_numbers, strict=True):
            if first < numbers.stop and end > numbers.start and sequence >= self.journal_sequence:
                if not missing.isdisjoint(range(first, end)):
                    missing.difference_update(range(first, end))
                    sequences.append(sequence)
                if not missing:
                    break
        return sequences


class ReportQueue:
    def __init__(self, host: Host) -> None:
        self._host, self._store = host, host.store
        for table in (REPORT_TABLE, HEADER_TABLE):
            migrate_table(host.store, table)
        headers = dict(scan_intact_rows(host.store, HEADER_TABLE)[0])
        header = _decode_header_row(headers, HEADER_KEY, _Header)
        self._first_sequence = header.first_sequence
        self.end_sequence = max([header.first_sequence, *(boot.sequence for boot in header.boots)])
        self._sensors: dict[int, _SensorState] = {}
        # By cloud node: it has all earlier reports.
        self._stored_sequences = _decode_header_row(headers, STORED_SEQUENCES_KEY, dict[str, int])
        self._is_write_scheduled = False
        self._conflicting_journals: dict[int, bytes] = {}  # by sensor, as a cloud node has found
        self.shares = ReportShares(host.clock)
        self._load_rows()
        self._clock = ReceiptClock(
            host, _decode_header_row(headers, CLOCK_KEY, ClockState), self.end_sequence
        )
        self.boot_id = host.get_random_bytes(BOOT_ID_SIZE_BYTES)
        self._boots = [*header.boots, QueueCursor(self.boot_id, self.end_sequence)][-MAX_BOOT_COUNT:]
        self.write_header()

    def get_confirmed_sequence(self, cloud: str) -> int:
        """Return the sequence number before which that cloud node has last claimed to have every report."""
        return self._stored_sequences.get(cloud, 0)

    def set_stored_sequence(self, cloud: str, sequence: int) -> None:
        """An increase is written with a delay, since a lower value only keeps reports for longer."""
        previous, self._stored_sequences[cloud] = self._stored_sequences.get(cloud, 0), sequence
        if sequence < previous:
            self._write_stored_sequences()
        elif sequence > previous and not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._host.clock.call_later(SEQUENCE_WRITE_DELAY_S, self._write_stored_sequences)

    def get_journal_id(self, sensor: int) -> bytes:
        """Return that of the sensor's latest report, or nothing."""
        return self._sensors[sensor].journal_id if sensor in self._sensors else b""

    def is_urgent(self, sensor: int) -> bool:
        """Whether the sensor's latest batches can start an alarm, or end one."""
        return (
            sensor in self._sensors and self._sensors[sensor].suspect_bits.bit_count() >= URGENT_BATCH_COUNT
        )

    def list_urgent_sensors(self) -> list[int]:
        """Return them by their latest queued report, the most recent first."""
        sensors = [
            sensor for sensor, state in self._sensors.items() if state.sequences and self.is_urgent(sensor)
        ]
        return sorted(sensors, key=lambda sensor: -self._sensors[sensor].sequences[-1])

    def add_report(
        self, forwarded: ForwardedReport, report: Report, now_s: int, is_query: bool = False
    ) -> Receipt | None:
        """Return None if the sensor has filled its quota with reports that the cloud lacks, or its share.

        A report that only one cloud node has must stay. It counts only for a sensor beyond its share, so
        that a lone cloud node gets every leak, and the queue grows by at most the sensors' shares.

        Raises ValueError, and changes nothing, if the report exceeds a limit of ForwardedReport.
        """
        state = self._sensors.setdefault(forwarded.sensor, _SensorState())
        row = _Row(
            replace(forwarded, received_s=self._clock.get_time_s()),
            now_s,
            report.journal_id,
            report.first_number,
            report.first_number + len(report.batches),
            report.stamp.boot,
            state.compute_suspect_bits(report),
            _compute_checksums(report),
        )
        value = _encode_row(row)
        # A conflicting report is stored too, since the sensor may doubt the receipt.
        is_conflict = self._is_conflict(state, report, row.checksums, is_query)
        is_conflict |= self._conflicting_journals.get(forwarded.sensor) == report.journal_id
        latest = self._read_rows(state.sequences[-1], state.sequences[-1] + 1) if state.sequences else []
        if not (latest and _is_repetition(latest[0][1].report, forwarded)):
            if self.shares.is_refused(forwarded.sensor):
                return None
            if len(state.sequences) >= MAX_SENSOR_REPORT_COUNT:
                is_unread = state.sequences[-MAX_SENSOR_REPORT_COUNT] >= self._get_stored_sequence(1)
                if state.sequences[0] < self._get_stored_sequence(2):
                    self._delete_row(state.sequences[0], forwarded.sensor)
                elif is_unread or self.shares.is_exceeded(forwarded.sensor):
                    return None
            self._append_row(row, value)
            self.shares.charge_report(forwarded.sensor, len(report.batches))
        is_forwarded = len(state.sequences) == 1 or state.sequences[-2] < self._get_stored_sequence(1)
        gap = report.first_number - state.gap.start if state.gap else 0
        return Receipt(gap, is_forwarded and not gap, is_conflict)

    def add_migrated_state(self, sensor: int, data: bytes, now_s: int) -> None:
        row = _Row(ForwardedReport(sensor, 0, 0, data, is_migrated=True), now_s)
        self._append_row(row, _encode_row(row))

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
        self, start: int, size_bytes: int, max_count: int = BASE_UPLOAD_REPORT_COUNT
    ) -> tuple[list[ForwardedReport], int]:
        """Return about `size_bytes` of reports from `start` on, and the sequence number after them."""
        start, reports = max(start, self._first_sequence), list[ForwardedReport]()
        stop = min(start + max_count, self.end_sequence)
        for sequence, row in self._read_rows(start, stop):
            if size_bytes <= 0:
                return reports, sequence
            reports.append(self._build_forwarded_report(sequence, row))
            size_bytes -= len(row.report.data)
        return reports, stop

    def read_sensor_reports(
        self, sensor: int, start: int, size_bytes: int, max_count: int
    ) -> tuple[list[ForwardedReport], int]:
        """Like `read_reports`, for one sensor. The sequence number is `end_sequence` if none remains."""
        sequences = self._sensors[sensor].sequences if sensor in self._sensors else array("q")
        reports = list[ForwardedReport]()
        for sequence in sequences[bisect_left(sequences, start) :]:
            if size_bytes <= 0 or len(reports) == max_count:
                return reports, sequence
            for _, row in self._read_rows(sequence, sequence + 1):
                reports.append(self._build_forwarded_report(sequence, row))
                size_bytes -= len(row.report.data)
        return reports, self.end_sequence

    def add_arrival_proofs(self, arrival_s: int, proofs: Mapping[int, bytes]) -> None:
        """Keep each report's first proof, so that a cloud node which has lost it dates it as before."""
        for sequence, proof in proofs.items():
            for _, row in self._read_rows(sequence, sequence + 1):
                if not row.report.arrival_proof:
                    report = replace(row.report, arrival_s=arrival_s, arrival_proof=proof)
                    self._store.put(
                        REPORT_TABLE, sequence, msgspec.msgpack.encode(replace(row, report=report))
                    )

    def add_conflict(self, sensor: int, journal_id: bytes) -> None:
        """The receipts of that journal then name a conflict. The cloud repeats this with each report."""
        self._conflicting_journals[sensor] = journal_id

    def delete_expired_reports(self, now_s: int) -> None:
        """Delete the oldest reports that two cloud nodes have, and that are RETENTION_S old.

        `now_s` is the time of a cloud node's token, which also sets the clock of the receipts.
        """
        start = self._first_sequence
        if self._clock.set_time(now_s, start, self.end_sequence):
            self.write_header()
        stop = min(start + SCAN_KEY_COUNT, self._get_stored_sequence(2))
        for sequence, row in self._read_rows(start, stop):
            times_s = [row.received_s, row.report.received_s or row.received_s]
            if correction := self._clock.find_correction(sequence):
                times_s = [
                    correction.token_s if correction.step_s is None else row.received_s + correction.step_s
                ]
            if any(abs(now_s - time_s) < RETENTION_S for time_s in times_s):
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
                state.remove_row(sequence)
                state.next_number *= sequence < self._get_stored_sequence(1)

    def write_header(self) -> None:
        header = _Header(self._first_sequence, self._boots)
        self._store.put(HEADER_TABLE, HEADER_KEY, msgspec.msgpack.encode(header))
        self._store.put(HEADER_TABLE, CLOCK_KEY, msgspec.msgpack.encode(self._clock.state))
        self._write_stored_sequences()

    def _write_stored_sequences(self) -> None:
        self._store.put(HEADER_TABLE, STORED_SEQUENCES_KEY, msgspec.msgpack.encode(self._stored_sequences))
        self._is_write_scheduled = False
        self._host.call_after_sync(lambda: None)

    def _build_forwarded_report(self, sequence: int, row: _Row) -> ForwardedReport:
        received_s = row.report.received_s
        if not received_s and (correction := self._clock.find_correction(sequence)):
            received_s = 0 if correction.step_s is None else limit_time_s(row.received_s + correction.step_s)
        return replace(row.report, received_s=received_s, sequence=sequence)

    def _is_conflict(
        self, state: _SensorState, report: Report, checksums: list[bytes], is_query: bool
    ) -> bool:
        """Whether the sensor has continued its journal from an old disk, and so reuses boots or numbers.

        It reads at most one row for each of the report's batches, whose `checksums` these are.
        """
        if report.journal_id != state.journal_id:
            return False
        # Only a query with one batch and no token can carry that batch's stamp instead of the current one.
        is_shortest = is_query and len(report.batches) == 1 and report.token is None
        has_own_stamp = not is_shortest or report.stamp != report.batches[0].end
        if has_own_stamp and report.stamp.boot < state.boot:
            return True
        expected = dict(enumerate(checksums, report.first_number))
        numbers = range(report.first_number, min(report.first_number + len(checksums), state.next_number))
        return any(
            expected.get(number, checksum) != checksum
            for sequence in (state.find_first_rows(numbers) if numbers else ())
            for _, row in self._read_rows(sequence, sequence + 1)
            for number, checksum in enumerate(row.list_checksums(), row.first_number)
        )

    def _get_stored_sequence(self, cloud_count: int) -> int:
        """Return the sequence number before which `cloud_count` cloud nodes have every report."""
        return sorted([0] * cloud_count + list(self._stored_sequences.values()))[-cloud_count]

    def _load_rows(self) -> None:
        """Read a range of keys at a time, since all rows together could exceed a gateway's memory."""
        start, is_last = self._first_sequence, False
        while start < MAX_KEY:
            stop = MAX_KEY if is_last else start + SCAN_KEY_COUNT
            rows, damaged_keys = self._scan_rows(start, stop)
            for sequence, row in rows:
                self._sensors.setdefault(row.report.sensor, _SensorState()).add_row(sequence, row)
            last_key = max([-1, *damaged_keys, *(key for key, _ in rows[-1:])])
            self.end_sequence = max(self.end_sequence, last_key + 1)
            start, is_last = stop, not rows

    def _read_rows(self, start: int, stop: int) -> list[tuple[int, _Row]]:
        rows, damaged_keys = self._scan_rows(start, stop)
        for sequence in damaged_keys:
            record_damage(self._host, REPORT_TABLE, sequence)
            self.delete_damaged_row(sequence)
        return rows

    def _scan_rows(self, start: int, stop: int) -> tuple[list[tuple[int, _Row]], list[int]]:
        """Return the rows, and the keys of those that are damaged or cannot be decoded."""
        (values, damaged_keys), rows = scan_intact_rows(self._store, REPORT_TABLE, start, stop), []
        for sequence, value in values:
            try:
                rows.append((sequence, _decode_row(value)))
            except msgspec.DecodeError:
                damaged_keys.append(sequence)
        return rows, damaged_keys

    def _append_row(self, row: _Row, value: bytes) -> None:
        self._store.put(REPORT_TABLE, self.end_sequence, value)
        self._sensors.setdefault(row.report.sensor, _SensorState()).add_row(self.end_sequence, row)
        self.end_sequence += 1

    def _delete_row(self, sequence: int, sensor: int) -> None:
        self._store.delete(REPORT_TABLE, sequence, sequence + 1)
        self._sensors[sensor].remove_row(sequence)
