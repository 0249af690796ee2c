"""The admitted reports that await their merge, in segment files (journal/report-segments.md).

The store has each segment's synced size, in the same transaction as the gateways' cursors. So a torn tail is
never read, and an old copy of the state has both its old cursors and its old sizes. Any other difference
between a file and its row is damage.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports import segment_blocks
from maskvote.cloud.reports.segment_blocks import NO_LANE, Block, Lane
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.segment_files import SegmentFiles
from maskvote.runtime.store import scan_intact_rows

SEGMENT_TABLE = "report_segments"
# An entry's ID is its segment's number times SEGMENT_ENTRY_COUNT, plus its index. Numbers start at 1.
SEGMENT_ENTRY_COUNT, SEGMENT_SIZE_BYTES = 2**18, 2**25
MIN_SEGMENT_AGE_S = 60.0  # until the open one is deleted, since a new file costs a sync of the directory
SAVED_SEGMENTS_PER_TICK = 8
# 16 days of 1,400,000 sensors: 2.5 GB on disk, and 0.5 GB of memory. Beyond that, a lane waits unless it
# has less than its share of a quarter as many.
MAX_ENTRY_COUNT = 2**25
MIN_VERIFIED_SIZE_BYTES = 2**20

_SENSOR_ROW = np.dtype([("last_id", "<i8"), ("weight", "<i4"), ("is_suspect", "?")], align=True)


class SegmentRow(msgspec.Struct, frozen=True, array_like=True):
    """`merged_bits` may be outdated, since merging a report again changes nothing."""

    salt: int
    size_bytes: int
    merged_bits: bytes


class _BlockInfo(NamedTuple):
    offset: int
    first_index: int
    lane: Lane
    first_sequence: int


@dataclass
class _Segment:
    """The arrays are by entry. `previous_ids` has that of the sensor's previous pending entry, or 0."""

    number: int
    salt: int
    start_s: float
    size_bytes: int = 0
    entry_count: int = 0
    pending_count: int = 0
    is_open: bool = False
    is_damaged: bool = False
    blocks: list[_BlockInfo] = field(default_factory=list)
    lane_counts: Counter[Lane] = field(default_factory=Counter)
    offsets: NDArray[np.uint32] = field(default_factory=lambda: np.zeros(SEGMENT_ENTRY_COUNT, np.uint32))
    sizes_bytes: NDArray[np.uint16] = field(default_factory=lambda: np.zeros(SEGMENT_ENTRY_COUNT, np.uint16))
    previous_ids: NDArray[np.int64] = field(default_factory=lambda: np.zeros(SEGMENT_ENTRY_COUNT, np.int64))
    is_merged: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(SEGMENT_ENTRY_COUNT, np.bool_))

    def list_pending_blocks(self) -> list[_BlockInfo]:
        if not self.pending_count:
            return []
        starts = [block.first_index for block in self.blocks]
        is_merged = np.logical_and.reduceat(self.is_merged[: self.entry_count], starts)
        return [self.blocks[index] for index in np.flatnonzero(~is_merged).tolist()]


class PendingReports(NamedTuple):
    """One sensor's encoded AdmittedReports up to the entry `last_id`, in the order of their arrival."""

    last_id: int = 0
    weight: int = 0
    reports: tuple[bytes, ...] = ()

    def encode_list(self) -> bytes:
        return msgspec.msgpack.encode(list(map(msgspec.Raw, self.reports)))


NO_REPORTS = PendingReports()


class SegmentLog:
    """Invariant: an appended report is pending until `remove_reports`, or until `on_loss` has named its lane.

    `on_loss(gateways)` follows damage. It gets None if the lost reports may be any gateway's.
    """

    def __init__(self, host: Host, on_loss: Callable[[set[int] | None], object]) -> None:
        self._host, self._on_loss = host, on_loss
        self._segments: dict[int, _Segment] = {}  # by ascending number
        self._sensors = np.zeros(0, _SENSOR_ROW)
        self._lane_counts: Counter[Lane] = Counter()  # of the entries in all files, pending or not
        self._entry_count = self.pending_count = self._next_number = 0
        self._unsynced: dict[int, _Segment] = {}
        self._unsaved: dict[int, _Segment] = {}  # whose `merged_bits` are outdated
        self._verifications: Iterator[int] = iter(())
        self._next_pass_s = 0.0

    @property
    def _files(self) -> SegmentFiles:
        return self._host.segment_files

    def load_segments(self) -> None:
        """Call it once, before any other method."""
        migrate_table(self._host.store, SEGMENT_TABLE)
        rows, damaged_numbers = scan_intact_rows(self._host.store, SEGMENT_TABLE)
        file_numbers, numbers = self._files.list_numbers(), {number for number, _ in rows}
        self._next_number = 1 + max([0, *file_numbers, *numbers, *damaged_numbers])
        is_complete = [self._load_segment(number, value) for number, value in rows]
        for number in damaged_numbers:
            record_damage(self._host, SEGMENT_TABLE, number)
            self._host.store.delete(SEGMENT_TABLE, number, number + 1)
        for number in sorted(set(file_numbers) - numbers):
            self._files.delete(number)
        if damaged_numbers or not all(is_complete):
            self._on_loss(None)

    def append_block(self, block: Block) -> None:
        """It is durable with the store's next sync. `block` has at least one row."""
        segment = next(reversed(self._segments.values()), None)
        if not (
            segment is not None
            and segment.is_open
            and segment.entry_count + len(block.rows) <= SEGMENT_ENTRY_COUNT
            and segment.size_bytes < SEGMENT_SIZE_BYTES
        ):
            if segment is not None:
                segment.is_open = False
            salt, now_s = int.from_bytes(self._host.get_random_bytes(4)), self._host.clock.get_time_s()
            segment = self._segments[self._next_number] = _Segment(
                self._next_number, salt, now_s, is_open=True
            )
            self._next_number += 1
        self._files.append(segment.number, segment_blocks.encode_block(block, segment.salt))
        self._index_block(segment, block)
        self._save_segment(segment)

    def has_reports(self, sensor: int) -> bool:
        return sensor < len(self._sensors) and bool(self._sensors["last_id"][sensor])

    def list_sensors(self, start: int = 0, stop: int | None = None) -> NDArray[np.intp]:
        return start + np.flatnonzero(self._sensors["last_id"][start:stop])

    def get_weights(self, sensors: NDArray[np.integer]) -> NDArray[np.int32]:
        """Return the total weight of each sensor's pending reports."""
        is_known, weights = sensors < len(self._sensors), np.zeros(len(sensors), np.int32)
        weights[is_known] = self._sensors["weight"][sensors[is_known]]
        return weights

    def select_suspect_sensors(self, sensors: NDArray[np.integer]) -> NDArray[np.bool_]:
        """`sensors` have pending reports."""
        return np.asarray(self._sensors["is_suspect"][sensors])

    def is_lane_full(self, lane: Lane) -> bool:
        share = MAX_ENTRY_COUNT // 4 // max(1, len(self._lane_counts))
        return self._entry_count >= MAX_ENTRY_COUNT and self._lane_counts[lane] >= share

    def find_first_sequences(self) -> dict[int, int]:
        """Return, by gateway, a sequence number before which none of its reports is pending."""
        sequences: dict[int, int] = {}
        for segment in self._segments.values():
            for _, _, (gateway, _), sequence in segment.list_pending_blocks():
                sequences[gateway] = min(sequence, sequences.get(gateway, sequence))
        return sequences

    def read_reports(self, sensor: int) -> PendingReports:
        """A damaged report is omitted."""
        if not self.has_reports(sensor):
            return NO_REPORTS
        (last_id, weight, _), reports = self._sensors[sensor].item(), []
        for segment, index in self._iterate_entries(last_id):
            entry = self._files.read(
                segment.number, segment.offsets.item(index), segment.sizes_bytes.item(index)
            )
            if (data := segment_blocks.open_entry(entry, sensor)) is None:
                self._handle_damage(segment)
            else:
                reports.append(data)
        return PendingReports(last_id, weight, tuple(reversed(reports)))

    def is_pending(self, reports: PendingReports) -> bool:
        return next(self._iterate_entries(reports.last_id), None) is not None

    def remove_reports(self, sensor: int, reports: PendingReports) -> None:
        """Later ones stay. `reports` must be the only result of `read_reports` that is removed meanwhile."""
        for segment, index in self._iterate_entries(reports.last_id):
            segment.is_merged[index], self._unsaved[segment.number] = True, segment
            segment.pending_count -= 1
            self.pending_count -= 1
        if self._sensors["last_id"][sensor] == reports.last_id:
            self._sensors[sensor] = 0
        else:
            self._sensors["weight"][sensor] = max(0, self._sensors["weight"][sensor] - reports.weight)

    def discard_reports(self, sensor: int) -> None:
        """Unlike `remove_reports`, no crash undoes it after the next sync."""
        if self.has_reports(sensor):
            self.remove_reports(sensor, PendingReports(self._sensors["last_id"].item(sensor)))
            for segment in list(self._unsaved.values()):
                self._save_segment(segment)

    def repair_row(self, number: int) -> None:
        self._host.store.delete(SEGMENT_TABLE, number, number + 1)
        if number in self._segments:
            self._save_segment(self._segments[number])

    def run_maintenance(self, interval_s: float) -> None:
        """Call it every `interval_s`. It deletes the merged segments, and verifies the others."""
        now_s, is_full = self._host.clock.get_time_s(), self._entry_count >= MAX_ENTRY_COUNT
        for segment in list(self._segments.values()):
            is_kept = segment.is_open and now_s < segment.start_s + MIN_SEGMENT_AGE_S and not is_full
            if not (segment.pending_count or is_kept):
                self._delete_segment(segment)
        for segment in list(islice(self._unsaved.values(), SAVED_SEGMENTS_PER_TICK)):
            self._save_segment(segment)
        pass_duration_s = self._host.scrub_interval_s / 3  # Damage may follow its block's verification.
        total_size_bytes = sum(segment.size_bytes for segment in self._segments.values())
        budget_bytes = max(MIN_VERIFIED_SIZE_BYTES, total_size_bytes * interval_s / pass_duration_s)
        for size_bytes in self._verifications:
            if (budget_bytes := budget_bytes - size_bytes) <= 0:
                return
        if now_s >= self._next_pass_s:
            self._verifications, self._next_pass_s = self._verify_segments(), now_s + pass_duration_s

    def _load_segment(self, number: int, value: bytes) -> bool:
        """Return False if a pending report may be lost. The blocks before the damage stay."""
        row = msgspec.msgpack.decode(value, type=SegmentRow)
        segment = self._segments[number] = _Segment(number, row.salt, 0.0)
        is_merged = np.unpackbits(np.frombuffer(row.merged_bits, np.uint8))
        segment.is_merged[: len(is_merged)] = is_merged
        try:
            for block in segment_blocks.decode_blocks(self._files.read(number, 0, row.size_bytes), row.salt):
                self._index_block(segment, block)
        except ValueError:
            pass
        if segment.size_bytes == row.size_bytes:
            return True
        record_damage(self._host, SEGMENT_TABLE, number)
        self._save_segment(segment)
        return False

    def _index_block(self, segment: _Segment, block: Block) -> None:
        start, row_count = segment.entry_count, len(block.rows)
        segment.blocks.append(_BlockInfo(segment.size_bytes, start, block.lane, block.first_sequence))
        segment.size_bytes += segment_blocks.get_block_size_bytes(block)
        sizes_bytes = segment.sizes_bytes[start : start + row_count] = block.rows["size_bytes"]
        remaining_bytes = sizes_bytes[::-1].cumsum(dtype=np.uint32)[::-1]
        segment.offsets[start : start + row_count] = segment.size_bytes - remaining_bytes
        indexes = np.flatnonzero(~segment.is_merged[start : start + row_count])
        segment.entry_count += row_count
        segment.pending_count += len(indexes)
        self._entry_count += row_count
        self.pending_count += len(indexes)
        for counts in (segment.lane_counts, self._lane_counts):
            counts[block.lane] += row_count
        if len(indexes):
            indexes = indexes[block.rows["sensor"][indexes].argsort(kind="stable")]
            self._link_entries(segment, start + indexes, block.rows.take(indexes))

    def _link_entries(self, segment: _Segment, indexes: NDArray[np.intp], rows: NDArray[np.void]) -> None:
        """The entries with these `indexes` and `rows` ascend by sensor, and then by index."""
        sensors, ids = rows["sensor"].astype(np.intp), segment.number * SEGMENT_ENTRY_COUNT + indexes
        if sensors[-1] >= len(self._sensors):
            added_rows = np.zeros(
                max(sensors[-1] + 1, 2 * len(self._sensors)) - len(self._sensors), _SENSOR_ROW
            )
            self._sensors = np.concatenate([self._sensors, added_rows])
        starts = np.flatnonzero(np.diff(sensors, prepend=-1))
        previous_ids, sensors = np.roll(ids, 1), sensors[starts]
        previous_ids[starts] = self._sensors["last_id"][sensors]
        segment.previous_ids[indexes] = previous_ids
        self._sensors["last_id"][sensors] = np.maximum.reduceat(ids, starts)
        self._sensors["weight"][sensors] += np.add.reduceat(rows["weight"].astype(np.int32), starts)
        self._sensors["is_suspect"][sensors] |= np.logical_or.reduceat(rows["is_suspect"], starts)

    def _iterate_entries(self, entry_id: int) -> Iterator[tuple[_Segment, int]]:
        """Yield a sensor's pending entries back from `entry_id`. All before a merged one are merged."""
        while True:
            number, index = divmod(entry_id, SEGMENT_ENTRY_COUNT)
            if (segment := self._segments.get(number)) is None or segment.is_merged[index]:
                return
            yield segment, index
            entry_id = segment.previous_ids.item(index)

    def _save_segment(self, segment: _Segment) -> None:
        if not self._unsynced:
            self._host.call_before_sync(self._write_rows)
        self._unsynced[segment.number] = segment
        self._unsaved.pop(segment.number, None)

    def _write_rows(self) -> None:
        self._files.sync()
        for number, segment in self._unsynced.items():
            if number in self._segments:
                merged_bits = np.packbits(segment.is_merged[: segment.entry_count]).tobytes().rstrip(b"\0")
                row = SegmentRow(segment.salt, segment.size_bytes, merged_bits)
                self._host.store.put(SEGMENT_TABLE, number, msgspec.msgpack.encode(row))
        self._unsynced = {}

    def _delete_segment(self, segment: _Segment) -> None:
        del self._segments[segment.number]
        self._unsaved.pop(segment.number, None)
        self._entry_count -= segment.entry_count
        self._lane_counts -= segment.lane_counts
        self._host.store.delete(SEGMENT_TABLE, segment.number, segment.number + 1)
        self._host.call_after_sync(lambda: self._files.delete(segment.number))

    def _verify_segments(self) -> Iterator[int]:
        """Read the segments from the medium, and yield the size of each run of blocks."""
        for segment in list(self._segments.values()):
            start = 0
            for stop in [*(block.offset for block in segment.blocks), None]:
                if segment.number not in self._segments or segment.is_damaged:
                    break
                if stop is None or stop - start >= MIN_VERIFIED_SIZE_BYTES:
                    size_bytes = (stop or segment.size_bytes) - start
                    if not _is_intact(
                        self._files.read(segment.number, start, size_bytes, True), size_bytes, segment
                    ):
                        self._handle_damage(segment)
                    start += size_bytes
                    yield size_bytes

    def _handle_damage(self, segment: _Segment) -> None:
        """Its intact reports are still merged. All that were pending are read again, so once suffices."""
        if not segment.is_damaged:
            segment.is_damaged, segment.is_open = True, False
            record_damage(self._host, SEGMENT_TABLE, segment.number)
            if blocks := segment.list_pending_blocks():
                lanes = {block.lane for block in blocks}
                self._on_loss(None if NO_LANE in lanes else {lane.gateway for lane in lanes})


def _is_intact(data: bytes, size_bytes: int, segment: _Segment) -> bool:
    try:
        blocks = segment_blocks.decode_blocks(data, segment.salt)
        return sum(map(segment_blocks.get_block_size_bytes, blocks)) == size_bytes
    except ValueError:
        return False
