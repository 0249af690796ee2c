"""The clips in a sensor's own directory: it trains on the labelled ones and scores all of them.

The long operations are generators that yield after each short step, so that the caller can handle the radio
and signals in between.
"""

import hashlib
import io
import os
import time
import zlib
from collections.abc import Generator, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.atomic_files import write_file
from maskvote.errors import InputError
from maskvote.model.assessment import Assessment, assess_clips, concatenate_assessments
from maskvote.model.features import FEATURE_COUNT, ClipAnalysis
from maskvote.model.model_file import Model
from maskvote.model.sound_history import mark_changed_clips
from maskvote.model.views import VIEW_COUNTS
from maskvote.protocol.field_messages import LabelValue
from maskvote.recordings.audio import analyze_file
from maskvote.recordings.manifests import parse_labels, read_manifest
from maskvote.recordings.prediction import format_columns
from maskvote.recordings.tables import write_table
from maskvote.runtime.logs import logger
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import Store, scan_intact_rows
from maskvote.sensor.clip_files import get_clip_time_s, iterate_clip_files
from maskvote.sensor.stamp_files import STAMP_SUFFIX, compute_file_hash

LABELS_FILE_NAME = "labels.csv"
CLIP_TABLE, LOCAL_LABEL_TABLE = "clips", "local_labels"
SCORING_BATCH_SIZE = 256
TAIL_SIZE_BYTES = 4096
RETRY_INTERVAL_S = 3600.0  # for an unchanged file that could not be read
MAX_FEATURE_ROUNDING_ERROR = 1e-4  # 50 times the largest difference that was measured between two machines

FileStamp = tuple[int, int, int]


class _CachedClip(msgspec.Struct, frozen=True, array_like=True, gc=False):
    modification_time_ns: int
    size_bytes: int
    features: bytes
    usable_share: float
    saturated_share: float
    change_time_ns: int = 0  # A recorder whose clock has stepped back can repeat the name, time and size.
    tail_checksum: int | None = None  # of the file's last bytes
    extended_size_bytes: int = 0  # It still has the last bytes that it had at this earlier size.
    file_hash: bytes = b""  # Releases up to 0.5.0 stored none.


class ClipFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    encoded_name: bytes  # A file's name need not be UTF-8.
    time_s: int
    clip: _CachedClip
    stamp_change_time_ns: int = 0  # of its stamp file, if it has one

    @property
    def name(self) -> str:
        return os.fsdecode(self.encoded_name)

    @property
    def time_and_size(self) -> tuple[int, int]:
        return self.clip.modification_time_ns, self.clip.size_bytes


ListedClip = tuple[ClipFile, LabelValue]


@dataclass(frozen=True)
class ClipSet:
    """The readable clips, oldest first. `label_values` has the LabelValue of each in labels.csv."""

    names: list[str]
    times_s: NDArray[np.int64]
    label_values: NDArray[np.uint8]
    analysis: ClipAnalysis


def build_clip_set(listing: list[ListedClip], feature_version: int) -> ClipSet:
    clips = [file.clip for file, _ in listing]
    features = np.frombuffer(b"".join(clip.features for clip in clips), "<f4")
    return ClipSet(
        [file.name for file, _ in listing],
        np.array([file.time_s for file, _ in listing], np.int64),
        np.array([value for _, value in listing], np.uint8),
        ClipAnalysis(
            features.reshape(-1, VIEW_COUNTS[feature_version], FEATURE_COUNT),
            np.array([clip.usable_share for clip in clips], np.float32),
            np.array([clip.saturated_share for clip in clips], np.float32),
        ),
    )


def compute_row_key(name: str) -> int:
    return int.from_bytes(hashlib.sha256(os.fsencode(name)).digest()[:8]) >> 2


def get_file_stamp(path: str | Path) -> FileStamp | None:
    """Return the modification time, the size and the time of the last change, also of the permissions."""
    try:
        status = os.stat(path)  # noqa: PTH116 (a Path for each clip would double a scan's time)
    except OSError:
        return None
    return status.st_mtime_ns, status.st_size, status.st_ctime_ns


def _compute_tail_checksum(path: str, size_bytes: int) -> int | None:
    """Return the CRC-32 of the last bytes before `size_bytes`. A recorder may rewrite only the header."""
    count = min(TAIL_SIZE_BYTES, size_bytes // 2)
    try:
        with Path(path).open("rb") as file:
            file.seek(size_bytes - count)
            return zlib.crc32(file.read(count))
    except OSError:
        return None


def _read_file_hash(path: str) -> bytes:
    """Return nothing for a file that cannot be read. Opening a pipe would block."""
    with suppress(OSError):
        if Path(path).is_file():
            return compute_file_hash(Path(path))
    return b""


def _differ_only_by_rounding(first: bytes, second: bytes) -> bool:
    arrays = np.frombuffer(first, "<f4"), np.frombuffer(second, "<f4")
    return len(first) == len(second) and np.allclose(*arrays, rtol=0, atol=MAX_FEATURE_ROUNDING_ERROR)


class LocalClips:
    """An unattended sensor must not stop for a bad file, so each one is logged once and skipped."""

    def __init__(self, directory: Path, feature_version: int, store: Store) -> None:
        self._directory, self._feature_version, self._store = directory, feature_version, store
        migrate_table(store, CLIP_TABLE, [lambda _, __: None])  # Format 1 had decoded some files in part.
        decode = msgspec.msgpack.Decoder(_CachedClip).decode
        self._cache = {key: decode(value) for key, value in scan_intact_rows(store, CLIP_TABLE)[0]}
        migrate_table(store, LOCAL_LABEL_TABLE)
        self._labels: list[tuple[bytes, LabelValue]] = []  # the rows of the last valid labels.csv
        for _, value in scan_intact_rows(store, LOCAL_LABEL_TABLE)[0]:
            self._labels = msgspec.msgpack.decode(value, type=list[tuple[bytes, LabelValue]])
        self._labels_stamp: FileStamp | None = None
        self._failures: dict[str, tuple[object, float]] = {}  # by path: its state, and when to retry
        self._scanned: list[tuple[str, LabelValue, _CachedClip, int]] = []
        self.listing: list[ListedClip] = []

    def scan_directory(self) -> Iterator[None]:
        """Read the files that have changed. `listing` is replaced at the end, if anything has."""
        root, names = Path(os.path.realpath(self._directory)), dict[str, str]()
        self._read_labels(root / LABELS_FILE_NAME)
        for path, name in iterate_clip_files(root, self._report_directory):
            names.setdefault(path, name)
            yield
        labels = {}
        for encoded_name, value in self._labels:  # A symbolic link may have changed since the last scan.
            path = f"{root}/{name}" if (name := os.fsdecode(encoded_name))[0] != "/" else name
            labels[path if path in names else os.path.realpath(path)] = value
            yield
        names |= {path: path.removeprefix(f"{root}/") for path in labels if path not in names}
        scanned, keys = [], set()
        for path, name in names.items():
            if (clip := self._load_clip(path, key := compute_row_key(name))) is not None:
                *_, stamp_ns = get_file_stamp(f"{root}/{name}{STAMP_SUFFIX}") or [0]
                scanned.append((name, labels.get(path, LabelValue.UNKNOWN), clip, stamp_ns))
                keys.add(key)
            yield
        for key in self._cache.keys() - keys:
            self.discard_cached_clip(key)
        if scanned != self._scanned:
            listing = []
            for name, value, clip, stamp_ns in scanned:
                time_s = get_clip_time_s(name, clip.modification_time_ns // 10**9)
                listing.append((ClipFile(os.fsencode(name), time_s, clip, stamp_ns), value))
            self._scanned = scanned
            self.listing = sorted(listing, key=lambda row: (row[0].time_s, row[0].name))

    def save_labels(self) -> None:
        self._store.put(LOCAL_LABEL_TABLE, 0, msgspec.msgpack.encode(self._labels))

    def discard_cached_clip(self, key: int) -> None:
        self._cache.pop(key, None)
        self._store.delete(CLIP_TABLE, key, key + 1)

    def _load_clip(self, path: str, key: int) -> _CachedClip | None:
        stamp, clip = get_file_stamp(path), self._cache.get(key)
        if clip is not None and (clip.modification_time_ns, clip.size_bytes, clip.change_time_ns) == stamp:
            if not clip.file_hash and (file_hash := _read_file_hash(path)):
                return self._save_clip(key, replace(clip, file_hash=file_hash))
            return clip
        if self._has_failed(path, stamp):
            return None
        file_hash = _read_file_hash(path)  # If the file grows now, the next scan finds another hash.
        try:
            analysis = analyze_file(Path(path), self._feature_version)
        except InputError as error:
            self._report_failure(path, stamp, f"skipping a clip: {error}")
            return None
        if stamp is None:  # It has appeared just now.
            return None
        self._failures.pop(path, None)
        shares = float(analysis.usable_shares[0]), float(analysis.saturated_shares[0])
        extended_size_bytes = 0
        if clip is not None and clip.tail_checksum is not None and clip.size_bytes < stamp[1]:
            extended_size_bytes = clip.size_bytes * (
                _compute_tail_checksum(path, clip.size_bytes) == clip.tail_checksum
            )
        features = analysis.features.astype("<f4").tobytes()
        if clip is not None and not clip.file_hash and _differ_only_by_rounding(clip.features, features):
            features = clip.features
        clip = _CachedClip(
            *stamp[:2],
            features,
            *shares,
            stamp[2],
            _compute_tail_checksum(path, stamp[1]),
            extended_size_bytes,
            file_hash,
        )
        return self._save_clip(key, clip)

    def _save_clip(self, key: int, clip: _CachedClip) -> _CachedClip:
        self._cache[key] = clip
        self._store.put(CLIP_TABLE, key, msgspec.msgpack.encode(clip))
        return clip

    def _read_labels(self, path: Path) -> None:
        """A clip's last row has its label. A bad file leaves the previous labels in use."""
        stamp = get_file_stamp(path)
        if stamp is None:
            self._set_labels([], None)
            if self._failures.get(str(path)) != (None, 0):
                logger.info("%s does not exist, so only imported labels apply", path)
            self._failures[str(path)] = None, 0
        if stamp == self._labels_stamp or self._has_failed(str(path), stamp):
            return
        try:
            manifest = read_manifest(path, ["label"], allow_empty=True)
            is_leak = parse_labels(manifest.table).tolist()
        except InputError as error:
            self._report_failure(str(path), stamp, f"keeping the previous labels: {error}")
            return
        names = [os.fsencode(str(clip_path).removeprefix(f"{path.parent}/")) for clip_path in manifest.paths]
        values = [LabelValue.LEAK if label else LabelValue.NO_LEAK for label in is_leak]
        self._set_labels(list(zip(names, values, strict=True)), stamp)

    def _set_labels(self, labels: list[tuple[bytes, LabelValue]], stamp: FileStamp | None) -> None:
        self._labels_stamp = stamp
        if labels != self._labels:
            self._labels = labels
            self.save_labels()

    def _has_failed(self, path: str, stamp: object) -> bool:
        return (
            path in self._failures
            and self._failures[path][0] == stamp
            and time.monotonic() < self._failures[path][1]
        )

    def _report_directory(self, path: str, error: OSError) -> None:
        self._report_failure(path, error.errno, f"cannot list {path}: {error.strerror}")

    def _report_failure(self, path: str, stamp: object, message: str) -> None:
        if path not in self._failures or self._failures[path][0] != stamp:
            logger.warning("%s", message)
        self._failures[path] = stamp, time.monotonic() + RETRY_INTERVAL_S


def score_clips(model: Model, clips: ClipSet) -> Generator[None, None, Assessment]:
    """Return the assessment of all `clips`, each of which is also compared with the earlier ones."""
    analysis, parts = clips.analysis, []
    for start in range(0, max(1, len(clips.names)), SCORING_BATCH_SIZE):
        rows = slice(start, start + SCORING_BATCH_SIZE)
        batch = ClipAnalysis(
            analysis.features[rows], analysis.usable_shares[rows], analysis.saturated_shares[rows]
        )
        parts.append(assess_clips(model, batch))
        yield
    return mark_changed_clips(model.settings.scaling, analysis.features, concatenate_assessments(parts))


def write_scores(path: Path, result: Assessment, release_number: int, listed_rows: Mapping[str, int]) -> None:
    """Replace `path` atomically with the CSV `path,score,label,version,uncertain`.

    `listed_rows` has the row in `result` of each file, by name.
    """
    columns, text = format_columns(result), io.StringIO()
    scores, labels, uncertain = columns["score"], columns["label"], columns["uncertain"]
    rows = [
        (name, scores[row], labels[row], release_number, uncertain[row])
        for name, row in sorted(listed_rows.items())
    ]
    write_table(text, ["path", "score", "label", "version", "uncertain"], rows)
    write_file(path, text.getvalue().encode(errors="backslashreplace"))
