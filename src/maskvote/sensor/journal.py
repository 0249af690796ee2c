"""A sensor's numbered batches, their labels, and the counter that stamps them (journal/sensor-reports.md)."""

from bisect import bisect_left

import msgspec

from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.keys import KeySet, is_signature_valid
from maskvote.protocol.label_pages import Boundary, LabelPage, compute_batch_checksum, get_signed_page_content
from maskvote.protocol.reports import (
    JOURNAL_ID_SIZE_BYTES,
    MAX_BATCH_NUMBER,
    UNKNOWN_STAMP,
    Batch,
    BatchSource,
    Stamp,
    discard_excess_outcomes,
)
from maskvote.runtime.store import scan_intact_rows
from maskvote.sensor.persistent_clock import MAX_SHUTDOWN_S
from maskvote.sensor.state import BATCH_TABLE, JOURNAL_TABLE, SensorStore, decode_row, encode_row

BATCH_LABEL_TABLE = "batch_labels"
HOUR_MINUTES, DAY_MINUTES = 60, 1440
MAX_ENTRY_COUNT = 2**16
# A clock has kept running since the last run if it shows this much, and has advanced by this much.
# For the C sensor, which has no kernel ID, these exclude a reset, and a clock that stops without power.
MIN_RUNNING_CLOCK_S, MIN_CLOCK_ADVANCE_S = 300, 60
# A wall clock is ignored if it differs less from the planned sleep, or shows a longer one than this.
MAX_START_ERROR_S, MAX_MEASURED_SLEEP_S = 300, 2 * 86400
FIRST_STAMP = Stamp(1, 7 * DAY_MINUTES)  # A clip may be stamped before the sensor first starts.


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`release` has scored `batch`, which was added at `added_minutes`."""

    batch: Batch
    release: int
    added_minutes: int


class _JournalRow(msgspec.Struct, array_like=True, gc=False):
    """The counter was `elapsed_s` at `clock_s` on the `duration_clock`, before a sleep of `sleep_s`.

    Runs with one nonempty `kernel_id` share that clock.
    """

    journal_id: bytes
    boot: int = 0
    elapsed_s: int = 60 * FIRST_STAMP.minutes
    clock_s: int = 2**62
    sleep_s: int = 0
    last_scan: Stamp = UNKNOWN_STAMP
    kernel_id: bytes = b""
    wall_offset_s: int | None = None  # of the wall clock from that clock
    last_scan_clock_minutes: int = 0


class _LabelRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`page_order` has the last page's log index and first boundary."""

    cursor: int = 0
    page_order: tuple[int, ...] = (0,)
    boundaries: tuple[Boundary, ...] = ()


class Journal:
    """`entries` are the latest MAX_ENTRY_COUNT batches, from `first_number` on. Each instance is a boot."""

    __slots__ = ("_kernel_id", "_labels", "_offset_s", "_row", "_store", "entries", "first_number")

    def __init__(self, store: SensorStore, kernel_id: bytes = b"") -> None:
        self._store, self._kernel_id, first_key = store, kernel_id, _get_key(store, 0)
        row = store.load_row(JOURNAL_TABLE, _JournalRow)
        rows, damaged_keys = scan_intact_rows(
            store.host.store, BATCH_TABLE, first_key, first_key + MAX_BATCH_NUMBER
        )
        self.entries = [decode_row(value, Entry) for _, value in rows]
        self.first_number = rows[0][0] - first_key if rows else 0
        self._labels = store.load_row(BATCH_LABEL_TABLE, _LabelRow) or _LabelRow()
        if row is None or damaged_keys:
            self.reset_journal()
        else:
            self._start_boot(row)
        for number, entry in enumerate(self.entries, self.first_number):
            if (batch := discard_excess_outcomes(entry.batch)) is not entry.batch:
                self.rescore_batch(number, batch, entry.release)

    @property
    def journal_id(self) -> bytes:
        return self._row.journal_id

    @property
    def next_number(self) -> int:
        return self.first_number + len(self.entries)

    @property
    def label_cursor(self) -> int:
        return self._labels.cursor

    @property
    def last_scan(self) -> Stamp:
        """The start of the last complete scan. Any clip that it did not find is later."""
        return self._row.last_scan

    @property
    def last_scan_clock_minutes(self) -> int:
        """The wall clock's Unix minute at `last_scan`, or 0 if it is unknown."""
        return self._row.last_scan_clock_minutes

    def reset_journal(self) -> None:
        """Start an empty journal with a new ID."""
        host, first_key = self._store.host, _get_key(self._store, 0)
        host.store.delete(BATCH_TABLE, first_key, first_key + MAX_BATCH_NUMBER)
        self._store.save_row(BATCH_LABEL_TABLE, None)
        self.entries, self.first_number, self._labels = [], 0, _LabelRow()
        self._start_boot(_JournalRow(host.get_random_bytes(JOURNAL_ID_SIZE_BYTES)))

    def get_stamp(self, age_s: int = 0) -> Stamp:
        """Return the stamp of `age_s` ago. Its minutes may be negative."""
        return Stamp(self._row.boot, (self._read_clock_s() + self._offset_s - age_s) // 60)

    def get_entry(self, number: int) -> Entry | None:
        is_retained = self.first_number <= number < self.next_number
        return self.entries[number - self.first_number] if is_retained else None

    def get_label(self, number: int, offset_s: int = 0, default: int = LabelValue.UNKNOWN) -> int:
        """Return the LabelValue of a clip of the batch `number`, or `default` if no page has covered it."""
        index = bisect_left(boundaries := self._labels.boundaries, (number, offset_s + 1))
        return boundaries[index - 1].value if 0 < index < len(boundaries) else default

    def has_uniform_label(self, number: int) -> bool:
        """Whether one imported label covers the whole batch, so that the cloud can evaluate it."""
        index = bisect_left(boundaries := self._labels.boundaries, (number, 1))
        return bool(self.get_label(number)) and boundaries[index].number > number

    def add_batch(self, batch: Batch, release: int) -> int:
        """Return the batch's number."""
        self.entries.append(Entry(batch, release, self.get_stamp().minutes))
        self._save_entry(self.next_number - 1, self.entries[-1])
        if len(self.entries) > MAX_ENTRY_COUNT:
            key = _get_key(self._store, self.first_number)
            self._store.host.store.delete(BATCH_TABLE, key, key + 1)
            self.entries, self.first_number = self.entries[1:], self.first_number + 1
        self.save_counter()
        return self.next_number - 1

    def rescore_batch(self, number: int, batch: Batch, release: int) -> None:
        """`batch` must differ from the retained one of that number only in its scores and outcomes."""
        entry = self.entries[number - self.first_number]
        self._save_entry(number, msgspec.structs.replace(entry, batch=batch, release=release))

    def record_scan(self, start: Stamp) -> None:
        if start != self._row.last_scan:
            clock_minutes = int(self._store.host.schedule_clock.get_time_s()) // 60
            self._row.last_scan_clock_minutes = clock_minutes - (self.get_stamp().minutes - start.minutes)
            self._row.last_scan = start
            self.save_counter()

    def apply_label_page(self, page: LabelPage, cluster_id: bytes, key_set: KeySet) -> bool:
        """Return whether to fetch the next page. A forged or outdated `page` raises ValueError."""
        held, checked = self._labels, self.get_entry(page.checked_number)
        if page.log_index < held.page_order[0]:
            raise ValueError(f"the labels of entry {page.log_index} precede those of {held.page_order[0]}")
        if checked is None:
            raise ValueError(f"the labels name batch {page.checked_number}, which the journal does not have")
        checksum, sensor_index = compute_batch_checksum(checked.batch), self._store.sensor_index
        content = get_signed_page_content(cluster_id, sensor_index, self.journal_id, checksum, page)
        if not is_signature_valid(key_set.public_keys[page.cloud_index], page.signature, content):
            raise ValueError(f"cloud node {page.cloud_index} has not signed the label page {page.cursor}")
        first, (number, offset_s, _) = page.boundaries[0][:2], page.boundaries[-1]
        boundaries = (
            *held.boundaries[: bisect_left(held.boundaries, first)],
            *page.boundaries[:-1],
            Boundary(number, offset_s, LabelValue(self.get_label(number, offset_s))),
            *held.boundaries[bisect_left(held.boundaries, (number, offset_s + 1)) :],
        )
        self._labels = _LabelRow(page.cursor, (page.log_index, *first), boundaries)
        self._store.save_row(BATCH_LABEL_TABLE, self._labels)
        self._store.record_event("labels_received", cursor=page.cursor, batch_count=number - first[0])
        return page.has_more and self._labels.page_order > held.page_order  # A gateway may replay pages.

    def save_counter(self, sleep_s: int | None = None) -> None:
        """The next boot's counter starts `sleep_s` later. By default, the planned wake stays."""
        row, clock_s = self._row, self._read_clock_s()
        row.sleep_s = max(0, row.sleep_s - (clock_s - row.clock_s) if sleep_s is None else sleep_s)
        row.elapsed_s, row.clock_s = clock_s + self._offset_s, clock_s
        row.wall_offset_s = self._read_wall_offset_s()
        self._store.save_row(JOURNAL_TABLE, row)

    def repair_entry(self, key: int) -> None:
        if (entry := self.get_entry(number := key - _get_key(self._store, 0))) is not None:
            self._save_entry(number, entry)

    def _start_boot(self, row: _JournalRow) -> None:
        """If the clock has advanced, at least that much time has passed, with or without a reset.

        The planned sleep counts only if the clock may have stopped, since a recorder starts runs early.
        """
        clock_s = self._read_clock_s()
        passed_s, is_same_kernel = clock_s - row.clock_s, row.kernel_id == self._kernel_id != b""
        has_advanced = clock_s >= MIN_RUNNING_CLOCK_S and passed_s >= MIN_CLOCK_ADVANCE_S
        if not (is_same_kernel and (has_advanced or (passed_s >= 0 and self._does_wall_clock_agree(row)))):
            sleep_s = row.sleep_s if is_same_kernel else self._measure_sleep_s(row, clock_s)
            passed_s = max(sleep_s, passed_s)
        self._row, self._offset_s = row, row.elapsed_s + passed_s - clock_s
        row.boot, row.kernel_id = row.boot + 1, self._kernel_id
        self.save_counter(0)

    def _measure_sleep_s(self, row: _JournalRow, clock_s: int) -> int:
        """Return the planned sleep, unless a wall clock that has run without power shows another one.

        Only stamped clips need this. Plain files carry the wall clock, which the planned sleeps must check.
        """
        sources = (entry.batch.source for entry in reversed(self.entries) if not entry.batch.is_imported)
        if row.wall_offset_s is None or next(sources, None) != BatchSource.STAMPS:
            return row.sleep_s
        elapsed_s = self._read_wall_offset_s() + clock_s - row.wall_offset_s - row.clock_s
        is_unplanned = abs(elapsed_s - row.sleep_s) > MAX_START_ERROR_S
        is_plausible = clock_s + MAX_SHUTDOWN_S <= elapsed_s <= MAX_MEASURED_SLEEP_S
        return elapsed_s if is_plausible and is_unplanned else row.sleep_s

    def _does_wall_clock_agree(self, row: _JournalRow) -> bool:
        """Whether both clocks have advanced alike since `row` was saved, so that neither has stopped."""
        offset_s = self._read_wall_offset_s()
        return row.wall_offset_s is not None and abs(offset_s - row.wall_offset_s) < MIN_CLOCK_ADVANCE_S

    def _read_wall_offset_s(self) -> int:
        host = self._store.host
        return round(host.schedule_clock.get_time_s() - host.duration_clock.get_time_s())

    def _read_clock_s(self) -> int:
        return int(self._store.host.duration_clock.get_time_s())

    def _save_entry(self, number: int, entry: Entry) -> None:
        self.entries[number - self.first_number] = entry
        self._store.host.store.put(BATCH_TABLE, _get_key(self._store, number), encode_row(entry))


def _get_key(store: SensorStore, number: int) -> int:
    return store.sensor_index * (MAX_BATCH_NUMBER + 1) + number
