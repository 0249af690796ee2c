"""A sensor's stored record of one clip file, and when two files hold the same recording."""

from collections import defaultdict
from collections.abc import Hashable, Iterable
from zlib import crc32

import msgspec
import numpy as np
from msgspec.structs import replace

from maskvote.sensor.batching import Arrival
from maskvote.sensor.local_clips import ClipFile, compute_row_key
from maskvote.sensor.stamp_files import is_capture_stamp

MAX_WRITE_PAUSE_S = 600  # A file that changes within this time is still the same recording.
MAX_RECORDING_DURATION_S = 12 * 3600  # So is one that has only been appended to within this time.
MAX_COPY_DURATION_S, MIN_COPIED_SPAN_S = 3 * 3600, 12 * 3600  # of the file times of a directory's copy
MAX_FEATURE_ROUNDING_ERROR = 1e-4  # 50 times the largest difference that was measured between two machines


class RecordingId(msgspec.Struct, frozen=True, gc=False):
    journal_id: bytes
    batch_number: int | None
    arrival: Arrival
    stamp: bytes
    features: bytes


class ClipRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`stamp` is the content of its stamp file. `batch_number` is None while its batch is open.

    `offset_s` is its position in that batch. `migrated_label` applies until a label page covers it.
    `earlier_batch_number` is the recorded batch of this journal that had the clip before its import.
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
    earlier_batch_number: int | None = None
    needs_rescoring: bool = False
    deleted_minutes: int | None = None

    @property
    def recording_id(self) -> RecordingId:
        return RecordingId(
            self.journal_id, self.batch_number, self.arrival, self.stamp, self.file.clip.features
        )


class HeldFeatures:
    """Another processor or NumPy release rounds differently, and even `chmod` decodes a file again.

    Invariant: a recording keeps its first features, so that every comparison of them can be exact.
    """

    def __init__(self, records: Iterable[ClipRecord]) -> None:
        self._features = defaultdict[Hashable, list[bytes]](list)
        for record in records:
            for key in self._list_keys(record.file):
                self._features[key].append(record.file.clip.features)

    def replace_features(self, file: ClipFile) -> ClipFile:
        """Return `file` with the features of a record that differ from its own only by rounding."""
        features = np.frombuffer(file.clip.features, "<f4")
        for key in self._list_keys(file):
            if file.clip.features in (candidates := self._features.get(key, ())):
                break
            for held in candidates:
                if np.abs(np.frombuffer(held, "<f4") - features).max() <= MAX_FEATURE_ROUNDING_ERROR:
                    return replace(file, clip=replace(file.clip, features=held))
        return file

    @staticmethod
    def _list_keys(file: ClipFile) -> list[Hashable]:
        """The second key finds a file whose directory has moved."""
        sizes = file.clip.size_bytes, len(file.clip.features)
        return [(file.encoded_name, sizes), (file.encoded_name.rpartition(b"/")[2], file.time_s, sizes)]


def compute_record_key(file: ClipFile) -> int:
    return compute_row_key(f"{file.name}/{file.time_s}/{file.stamp}/{crc32(file.clip.features)}")


def list_lookup_keys(file: ClipFile, stamp: bytes) -> list[Hashable]:
    """Two files can be the same recording only if they share one of these."""
    features = file.clip.features
    keys: list[Hashable] = [file.encoded_name, (file.time_s, features), (file.stamp, features)]
    return [*keys, (stamp, features)] if stamp else keys


def is_same_recording(
    earlier: ClipRecord, file: ClipFile, stamp: bytes, is_earlier_listed: bool, is_scan_recent: bool
) -> bool:
    """A file may be copied, moved or completed, but a recorder may also reuse a name and a time.

    A capture stamp decides before either.
    `is_scan_recent`: the last scan was in this boot, and at most MAX_WRITE_PAUSE_S ago.
    """
    held = earlier.file
    if held.clip.features != file.clip.features:
        return (held.name, earlier.stamp) == (file.name, stamp) and _is_continued(held, file, is_scan_recent)
    if is_capture_stamp(earlier.stamp) and is_capture_stamp(stamp):
        return earlier.stamp == stamp
    if stamp and (_get_content_key(held), earlier.stamp) == (
        _get_content_key(file),
        stamp,
    ):  # a copied import
        return True
    # Two listed files whose names state different times are two clips, even with one content.
    is_undated = _is_undated(held) or _is_undated(file)
    return held.time_s == file.time_s or (held.stamp == file.stamp and (is_undated or not is_earlier_listed))


def match_directory_copy(records: dict[int, ClipRecord], files: dict[int, ClipFile]) -> dict[int, int]:
    """Return the key of the original in `records` for each of the new `files` that a plain `cp -r` has made.

    A stuck recorder also repeats a name and its audio, but it does not rewrite several nights at once.
    """
    if len(files) < 2:
        return {}
    keys = {_get_content_key(record.file): key for key, record in records.items()}
    originals = {key: keys[item] for key, file in files.items() if (item := _get_content_key(file)) in keys}
    originals = {key: old for key, old in originals.items() if files[key].stamp != records[old].file.stamp}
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
