"""A sensor's stored record of one clip file, and when two files hold the same recording."""

from collections.abc import Hashable
from zlib import crc32

import msgspec

from maskvote.sensor.batching import Arrival
from maskvote.sensor.local_clips import ClipFile, compute_row_key
from maskvote.sensor.stamp_files import is_capture_stamp, parse_import_stamp

MAX_WRITE_PAUSE_S = 600  # A file that changes within this time is still the same recording.
MAX_RECORDING_DURATION_S = 12 * 3600  # So is one that has only been appended to within this time.
MAX_COPY_DURATION_S, MIN_COPIED_SPAN_S = 3 * 3600, 12 * 3600  # of the file times of a directory's copy


class RecordingId(msgspec.Struct, frozen=True, gc=False):
    journal_id: bytes
    batch_number: int | None
    arrival: Arrival
    stamp: bytes
    features: bytes


class ClipRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`stamp` is the content of its stamp file. `batch_number` is None while its batch is open.

    `offset_s` is its position in that batch. `migrated_label` applies until a label page covers it.
    `needs_rescoring`: the file was completed after its batch had been scored.
    `deleted_minutes` is the journal's counter when a scan first missed all of the recording's files.
    The records of a recording's copies and links have one `recording_id`.
    """

    file: ClipFile
    arrival: Arrival
    stamp: bytes = b""
    journal_id: bytes = b""
    batch_number: int | None = None
    offset_s: int = 0
    migrated_label: int = 0
    unused_number: int | None = None  # Release 0.5.0 stored a second batch at this index.
    needs_rescoring: bool = False
    deleted_minutes: int | None = None

    @property
    def recording_id(self) -> RecordingId:
        return RecordingId(
            self.journal_id, self.batch_number, self.arrival, self.stamp, self.file.clip.features
        )


def compute_record_key(file: ClipFile) -> int:
    return compute_row_key(f"{file.name}/{file.time_s}/{file.time_and_size}/{crc32(file.clip.features)}")


def list_lookup_keys(file: ClipFile, stamp: bytes) -> list[Hashable]:
    """Two files can be the same recording only if they share one of these."""
    features = file.clip.features
    keys: list[Hashable] = [file.encoded_name, (file.time_s, features), (file.time_and_size, features)]
    return keys + [(stamp, features)] * bool(stamp)


def is_same_recording(
    earlier: ClipRecord, file: ClipFile, stamp: bytes, is_earlier_listed: bool, is_scan_recent: bool
) -> bool:
    """A file may be copied, moved or completed, but a recorder may also reuse a name and a time.

    The features stand for the audio, since all files of one hash have those of the first.
    A capture stamp decides before either.
    `is_scan_recent`: the last scan was in this boot, and at most MAX_WRITE_PAUSE_S ago.
    """
    held = earlier.file
    if held.clip.features != file.clip.features:
        return (held.name, earlier.stamp) == (file.name, stamp) and _is_continued(held, file, is_scan_recent)
    if is_capture_stamp(earlier.stamp) and is_capture_stamp(stamp):
        return earlier.stamp == stamp
    if stamp and earlier.stamp == stamp and _get_content_key(held) == _get_content_key(file):
        return True  # a copied import
    if corrects_date(stamp):
        return True
    # Two listed files whose names state different times are two clips, even with one content.
    is_undated = _is_undated(held) or _is_undated(file)
    return held.time_s == file.time_s or (
        held.time_and_size == file.time_and_size and (is_undated or not is_earlier_listed)
    )


def corrects_date(stamp: bytes) -> bool:
    """Such a stamp applies to the clip of that audio, whatever its name and times are."""
    return (imported := parse_import_stamp(stamp)) is not None and imported.corrected_time_s is not None


def match_directory_copy(records: dict[int, ClipRecord], files: dict[int, ClipFile]) -> dict[int, int]:
    """Return the key of the original in `records` for each of the new `files` that a plain `cp -r` has made.

    A stuck recorder also repeats a name and its audio, but it does not rewrite several nights at once.
    """
    if len(files) < 2:
        return {}
    keys = {_get_content_key(record.file): key for key, record in records.items()}
    originals = {key: keys[item] for key, file in files.items() if (item := _get_content_key(file)) in keys}
    originals = {
        key: old
        for key, old in originals.items()
        if files[key].time_and_size != records[old].file.time_and_size
    }
    old_times_s = [records[key].arrival.time_s for key in originals.values()]
    new_times_s = [files[key].clip.modification_time_ns // 10**9 for key in originals]
    old_span_s, new_span_s = (
        max(item, default=0) - min(item, default=0) for item in (old_times_s, new_times_s)
    )
    return originals if new_span_s <= MAX_COPY_DURATION_S and old_span_s >= MIN_COPIED_SPAN_S else {}


def is_stamp_stale(earlier: ClipRecord, file: ClipFile, stamp: bytes) -> bool:
    """Whether `stamp` was written for `earlier`, another recording, whose file `file` has replaced."""
    has_other_audio = earlier.file.clip.features != file.clip.features
    return (earlier.file.name, earlier.stamp) == (file.name, stamp) and has_other_audio


def _is_undated(file: ClipFile) -> bool:
    return file.time_s == file.clip.modification_time_ns // 10**9


def _get_content_key(file: ClipFile) -> tuple[str, bytes]:
    return file.name.rpartition("/")[2], file.clip.features


def _is_continued(held: ClipFile, file: ClipFile, is_scan_recent: bool) -> bool:
    """A device without a real-time clock repeats a clip's size and time at each boot, after a long pause."""
    pause_s = (file.clip.modification_time_ns - held.clip.modification_time_ns) / 10**9
    if file.clip.extended_size_bytes == held.clip.size_bytes and abs(pause_s) <= MAX_RECORDING_DURATION_S:
        return True
    is_filled_in_place = is_scan_recent and pause_s > 0 and file.time_s == held.time_s
    is_longer = file.clip.size_bytes > held.clip.size_bytes
    return (is_longer or is_filled_in_place) and 0 <= pause_s <= MAX_WRITE_PAUSE_S
