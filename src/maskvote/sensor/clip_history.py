"""What a sensor remembers of each clip: when it was first scanned, and the features of recent deleted ones.

A recorder may delete a clip at any time. Its night, and what the sensor usually hears, must not change then,
also when a later release scores them again.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from itertools import groupby
from zlib import crc32

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.field.clip_order import (
    MIN_STEP_DURATION_S,
    ClipPosition,
    Order,
    add_positions,
    assign_nights,
    is_clock_stalled,
    is_date_repeated,
    is_night_restarted,
    rebase_positions,
    select_counted_clips,
)
from maskvote.field.clock_offsets import (
    CLOCK_TOLERANCE_S,
    compute_ambiguous_steps,
    select_nearby_samples,
    select_offsets,
    select_outvoted_clips,
)
from maskvote.field.clock_steps import MAX_SCAN_DELAY_S, align_positions
from maskvote.field.nights import NO_NIGHT
from maskvote.model.sound_history import HISTORY_LENGTH
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, STATUS_NIGHT_COUNT, LabelValue
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows
from maskvote.sensor.clip_files import has_only_date
from maskvote.sensor.cloud_time import CloudTime
from maskvote.sensor.local_clips import ClipFile, ListedClip, build_clip_set, compute_row_key

HISTORY_TABLE = "clip_history"
# Deleted clips are kept by whole nights, until there are enough nights and enough clips, or too many clips.
KEPT_NIGHT_COUNT, KEPT_CLIP_COUNT = STATUS_NIGHT_COUNT + 2, 8 * HISTORY_LENGTH
MIN_KEPT_NIGHT_COUNT, MAX_DELETED_CLIP_COUNT = 3, 32768
MAX_WRITE_PAUSE_S = 600  # A file that grows within this time is still the same recording.
MIGRATED_NIGHT_KEY = -1  # No record has a negative key.


class _ClipRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The clip was first scanned after `sample_count` time samples. `offset_s` is None until settled.

    The clip may also be from before its clock stepped by `ambiguous_step_s`.
    """

    file: ClipFile
    position: ClipPosition
    sample_count: int
    offset_s: int | None = None
    ambiguous_step_s: int = 0


class ClipHistory:
    """`clips` has the listed and the kept deleted clips, and the other arrays follow its order.

    `night_times_s` puts each clip in its night. That is NO_NIGHT if the clip has a wrong date, or its night
    has been recorded again in `epoch`. `time_corrections_s` has each ClipPosition.correction_s by that time.
    """

    def __init__(self, host: Host, cloud_time: CloudTime, feature_version: int) -> None:
        self._host, self._cloud_time, self._feature_version = host, cloud_time, feature_version
        migrate_table(host.store, HISTORY_TABLE)
        decode = msgspec.msgpack.Decoder(_ClipRecord).decode
        self._records = {key: decode(value) for key, value in scan_intact_rows(host.store, HISTORY_TABLE)[0]}
        self._listing: list[ListedClip] | None = None
        self._aligned_state: object = None
        self._build_arrays([], {})

    def apply_listing(self, listing: list[ListedClip]) -> Iterator[None]:
        """Record the result of a scan. It yields only before its first change."""
        if listing is self._listing:
            return
        listed = {}
        for file, value in listing:
            listed[compute_row_key(f"{file.name}/{file.time_s}/{file.stamp}/{crc32(file.clip.features)}")] = (
                file,
                value,
            )
            yield
        self._listing, self._aligned_state = listing, None
        self._add_records(listed)
        self._prune_records(listed)
        keys = sorted(
            self._records, key=lambda key: (self._records[key].file.time_s, self._records[key].file.name)
        )
        self._build_arrays(keys, listed)

    def align_nights(self) -> None:
        """Move the earlier nights by each step of the clips' clock that the samples have measured."""
        cloud_time = self._cloud_time
        samples, agreed_offsets_s = cloud_time.list_verified_samples(), cloud_time.list_agreed_offsets()
        if self._aligned_state == (state := (samples, agreed_offsets_s)):
            return
        self._aligned_state = state
        clips = {
            key: (_estimate_recording_time_s(record.file), record.position)
            for key, record in self._records.items()
            if record.position.sample_count >= cloud_time.cloud_step_number
        }
        has_first_scan = any(position.scan_number == 1 for _, position in clips.values())
        if has_first_scan and not cloud_time.cloud_step_number and (night := cloud_time.get_migrated_night()):
            time_s, offset_s = (
                night  # maskvote 0.2 kept no history, so its last night precedes the first scan.
            )
            position = ClipPosition(time_s // NIGHT_LENGTH_S, scanned_s=time_s, offset_s=offset_s)
            clips[MIGRATED_NIGHT_KEY] = time_s, position
        positions = align_positions(clips, cloud_time.extend_samples(samples), agreed_offsets_s)
        for key, position in positions.items():
            self._save_record(key, replace(self._records[key], position=position))
        if positions:
            self._build_nights()

    def resolve_offsets(self) -> NDArray[np.int64]:
        """Return how far each clip's time is ahead of the cloud's clock, and store the settled offsets.

        The result is [2, clip]. Its rows differ where the samples allow two offsets.
        """
        cloud_time, unsettled = self._cloud_time, defaultdict[int, list[int]](list)
        for key in self._keys:
            record = self._records[key]
            is_untrusted = record.sample_count < cloud_time.untrusted_count and not cloud_time.is_trusted(
                record.offset_s
            )
            # The second condition holds if the samples were lost with a damaged row.
            if is_untrusted or (record.offset_s is None and record.sample_count > cloud_time.sample_count):
                record = _ClipRecord(record.file, record.position, cloud_time.untrusted_count)
                self._save_record(key, record)
            if record.offset_s is None:
                unsettled[record.sample_count].append(key)
        estimates: dict[int, _ClipRecord] = {}
        for sample_count, keys in sorted(unsettled.items()):
            estimates |= self._estimate_offsets(sample_count, keys)
        records = (estimates.get(key) or self._records[key] for key in self._keys)
        rows = [(record.offset_s or 0, record.ambiguous_step_s) for record in records]
        offsets_s, steps_s = np.array(rows, np.int64).reshape(-1, 2).T
        return cloud_time.correct_offsets(np.stack([offsets_s, offsets_s - steps_s]))

    def compute_label_times(self, offsets_s: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the times from which to subtract `offsets_s`, the result of resolve_offsets.

        A name with only a date stands for noon. If the file was written on that day, the result is such that
        the subtraction gives noon of the day on which it was written, on the cloud's clock.
        """
        times_s = np.tile(self.clips.times_s, (len(offsets_s), 1))
        for index in np.flatnonzero(offsets_s.any(axis=0)).tolist():
            file = self._records[self._keys[index]].file
            time_of_day_s = file.clip.modification_time_ns // 10**9 - file.time_s + NIGHT_LENGTH_S // 2
            if 0 <= time_of_day_s < NIGHT_LENGTH_S and has_only_date(file.name):
                step_days = (time_of_day_s - offsets_s[:, index]) // NIGHT_LENGTH_S
                times_s[:, index] += offsets_s[:, index] + step_days * NIGHT_LENGTH_S
        return times_s

    def repair_row(self, key: int) -> None:
        self._save_record(key, self._records.get(key))

    def _estimate_offsets(self, sample_count: int, keys: list[int]) -> dict[int, _ClipRecord]:
        """Return the records with an offset, by key, or store them if enough samples have settled it."""
        samples, records = self._cloud_time.samples, [self._records[key] for key in keys]
        times_s = np.array([_estimate_recording_time_s(record.file) for record in records], np.int64)
        is_first_scan = any(record.position.scan_number == 1 for record in records)
        earlier_offset_s = self._cloud_time.migrated_offset_s if is_first_scan else None
        offsets_s = select_offsets(times_s, sample_count, samples, earlier_offset_s)
        steps_s = compute_ambiguous_steps(times_s, sample_count, samples)
        nearby = [sample.offset_s for sample in samples if sample.number >= sample_count]
        if steps_s.any():
            offsets_s[steps_s != 0] = nearby[1]
        for sample in self._cloud_time.list_unverified_samples():
            rows, offset_s = select_outvoted_clips(times_s, sample_count, samples, sample)
            rows &= (offsets_s == sample.offset_s) | (offsets_s - steps_s == sample.offset_s)
            offsets_s[rows], steps_s[rows] = offset_s, 0
        estimates = {
            key: replace(record, offset_s=offset_s, ambiguous_step_s=step_s)
            for key, record, offset_s, step_s in zip(
                keys, records, offsets_s.tolist(), steps_s.tolist(), strict=True
            )
        }
        if not select_nearby_samples(sample_count, samples)[1]:
            return estimates
        if nearby[0] == nearby[1] != 0 and not offsets_s.any():
            estimates |= self._revise_first_scan(records[0].position, nearby[0])
        for key, record in estimates.items():
            self._save_record(key, record)
        return {}

    def _revise_first_scan(self, position: ClipPosition, offset_s: int) -> dict[int, _ClipRecord]:
        """The clip at `position` has the right time, although the sensor's clock is `offset_s` ahead.

        If it continues the first scan, which had no earlier sample to show that, return that scan's records
        with an offset of 0, unless they would then have been scanned before they were recorded.
        """
        first = {
            key: item
            for key, item in self._records.items()
            if (item.position.scan_number, item.offset_s) == (1, offset_s)
        }
        is_future = any(
            _estimate_recording_time_s(item.file) > item.position.scanned_s - offset_s + CLOCK_TOLERANCE_S
            for item in first.values()
        )
        if is_future or (position.scan_number, position.order) != (2, Order.IN_SERIES):
            return {}
        return {key: replace(item, offset_s=0) for key, item in first.items()}

    def _add_records(self, listed: dict[int, ListedClip]) -> None:
        added = {key: file for key, (file, _) in listed.items() if key not in self._records}
        if not added:
            return
        now_s, cloud_time = int(self._host.schedule_clock.get_time_s()), self._cloud_time
        deleted = {  # A reused name stands for its latest clip.
            identity: key
            for key, record in sorted(self._records.items(), key=lambda item: item[1].file.stamp)
            if key not in listed
            for identity in _list_identities(record.file)
        }
        originals = {(item.file.time_s, item.file.clip.features): item for item in self._records.values()}
        known = [(self._records[key].file.time_s, item) for key, item in self._get_positions().items()]
        records = {}
        is_stalled = cloud_time.is_wall_clock_behind and is_clock_stalled(known, now_s, cloud_time.offset_s)
        is_repeated = is_date_repeated(
            known, [file.time_s for file in added.values()], now_s, cloud_time.offset_s
        )
        for key, file in added.items():
            record = _ClipRecord(file, ClipPosition(file.time_s // NIGHT_LENGTH_S), cloud_time.sample_count)
            if cloud_time.is_confirmed and -CLOCK_TOLERANCE_S <= now_s - file.time_s <= MAX_SCAN_DELAY_S:
                record = replace(record, sample_count=record.sample_count - 1, offset_s=cloud_time.offset_s)
            records[key] = record
            for earlier_key in {deleted[item] for item in _list_identities(file) if item in deleted}:
                if (earlier := self._records.get(earlier_key)) and _is_same_recording(earlier.file, file):
                    is_old = now_s - earlier.position.scanned_s >= MIN_STEP_DURATION_S
                    if (earlier.file.time_s, earlier.file.clip.features) == (file.time_s, file.clip.features):
                        self._save_record(earlier_key, None)
                        self._save_record(key, replace(earlier, file=file))
                    elif not (
                        is_stalled or (is_repeated and is_old)
                    ):  # Or a later night has its name and time.
                        self._save_record(earlier_key, None)
            # A copy of a known clip is no evidence of a step of the recorder's date.
            original = originals.get((file.time_s, file.clip.features))
            if key not in self._records and original and _is_copy(original.file, file, now_s):
                self._save_record(key, replace(original, file=file))
        times_s = {key: file.time_s for key, file in added.items() if key not in self._records}
        # align_nights has already begun a night for the time that was lost before a measured clip.
        agreed_s = cloud_time.list_agreed_offsets()
        known = [
            (
                time_s,
                replace(item, clock_offset_s=item.offset_s)
                if item.step_s and item.offset_s in agreed_s
                else item,
            )
            for time_s, item in known
        ]
        is_stalled = is_stalled and is_clock_stalled(known, now_s, cloud_time.offset_s)
        nights = assign_nights(known, times_s, now_s, is_stalled)
        if is_repeated and is_night_restarted(known, times_s.values(), now_s):
            nights = {key: night + 1 for key, night in nights.items()}
        positions = add_positions(
            self._get_positions(),
            nights,
            now_s,
            cloud_time.latest_time_s,
            cloud_time.offset_s,
            cloud_time.sample_count,
        )
        for key, position in positions.items():
            self._save_record(key, replace(self._records.get(key) or records[key], position=position))

    def _get_positions(self) -> dict[int, ClipPosition]:
        return rebase_positions({key: record.position for key, record in self._records.items()})

    def _prune_records(self, listed: dict[int, ListedClip]) -> None:
        def get_night(key: int) -> tuple[int, int]:
            return self._records[key].position.epoch, self._records[key].position.night

        clip_count = deleted_count = 0
        nights = [list(keys) for _, keys in groupby(sorted(self._records, key=get_night), get_night)]
        for night_count, keys in enumerate(reversed(nights)):
            deleted_keys = [key for key in keys if key not in listed]
            has_enough = night_count >= KEPT_NIGHT_COUNT and clip_count >= KEPT_CLIP_COUNT
            clip_count, deleted_count = clip_count + len(keys), deleted_count + len(deleted_keys)
            if has_enough or (night_count >= MIN_KEPT_NIGHT_COUNT and deleted_count > MAX_DELETED_CLIP_COUNT):
                for key in deleted_keys:
                    self._save_record(key, None)

    def _build_arrays(self, keys: list[int], listed: dict[int, ListedClip]) -> None:
        self._keys = keys
        clips = [listed.get(key) or (self._records[key].file, LabelValue.UNKNOWN) for key in keys]
        self.clips = build_clip_set(clips, self._feature_version)
        self.is_listed = np.array([key in listed for key in keys], np.bool_)
        self._build_nights()

    def _build_nights(self) -> None:
        keys, positions = self._keys, self._get_positions()
        counted_nights, self.epoch = select_counted_clips(positions)
        nights = np.array([counted_nights.get(key, NO_NIGHT) for key in keys], np.int64)
        self.night_times_s = nights * NIGHT_LENGTH_S + self.clips.times_s % NIGHT_LENGTH_S
        self.time_corrections_s = {
            time_s: positions[key].correction_s
            for key, time_s in zip(keys, self.night_times_s.tolist(), strict=True)
            if positions[key].correction_s
        }

    def _save_record(self, key: int, record: _ClipRecord | None) -> None:
        if record is None:
            self._records.pop(key, None)
            self._host.store.delete(HISTORY_TABLE, key, key + 1)
        else:
            self._records[key] = record
            self._host.store.put(HISTORY_TABLE, key, msgspec.msgpack.encode(record))


def _get_base_name(file: ClipFile) -> str:
    return file.name.rpartition("/")[2]


def _estimate_recording_time_s(file: ClipFile) -> int:
    """A name with only a date stands for noon, which can be after the file was written."""
    written_s = file.clip.modification_time_ns // 10**9
    return written_s if 0 < file.time_s - written_s <= NIGHT_LENGTH_S // 2 else file.time_s


def _list_identities(file: ClipFile) -> list[Hashable]:
    """Two files can be the same recording only if they share one of these."""
    return [file.name, (_get_base_name(file), file.time_s), (file.time_s, file.stamp)]


def _is_copy(original: ClipFile, file: ClipFile, now_s: int) -> bool:
    """Both have one time and sound. Only with today's time and another name can `file` be a new clip."""
    return abs(now_s - file.time_s) > NIGHT_LENGTH_S or _get_base_name(file) == _get_base_name(original)


def _is_same_recording(earlier: ClipFile, file: ClipFile) -> bool:
    """A file may be moved, rewritten or completed, but a ring buffer also reuses a name for a new clip."""
    if earlier.name != file.name:
        return earlier.clip.features == file.clip.features
    pause_s = (file.clip.modification_time_ns - earlier.clip.modification_time_ns) / 10**9
    has_grown = file.clip.size_bytes > earlier.clip.size_bytes and 0 <= pause_s <= MAX_WRITE_PAUSE_S
    return earlier.time_s == file.time_s or earlier.stamp == file.stamp or has_grown
