"""The clips in a sensor's own directory: it trains on the labelled ones and scores all of them."""

import os
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.views import FEATURE_VERSION, VIEW_COUNTS
from maskvote.recordings.audio import load_clip_features
from maskvote.recordings.manifests import LABEL_NAMES, parse_labels, read_manifest
from maskvote.recordings.tables import write_table
from maskvote.runtime.logs import logger

LABELS_FILE_NAME = "labels.csv"
CLIP_SUFFIXES = frozenset({".wav", ".flac"})

FileStamp = tuple[int, int]
_UNREAD_STAMP = (0, -1)


def get_file_stamp(path: Path) -> FileStamp | None:
    """Return (modification time, size), or None for a missing file."""
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_mtime_ns, status.st_size


def _resolve_path(path: Path) -> Path:
    """Unlike Path.resolve, this does not raise for a loop of symbolic links."""
    return Path(os.path.realpath(path))


class LocalClips:
    """An unattended sensor must not stop for a bad file, so each one is logged once and skipped."""

    def __init__(self, directory: Path, feature_version: int = FEATURE_VERSION) -> None:
        self._feature_version = feature_version
        self._directory = _resolve_path(directory)
        self._labels: dict[Path, bool] = {}
        self._labels_stamp: FileStamp | None = _UNREAD_STAMP
        self._stamps: dict[Path, FileStamp | None] = {}
        self._features: dict[Path, NDArray[np.float32]] = {}

    def scan_directory(self) -> bool:
        """Read the files that have changed, and return whether any clip has."""
        self._read_labels()
        try:
            paths = {
                _resolve_path(path)
                for path in self._directory.rglob("*")
                if path.suffix.lower() in CLIP_SUFFIXES
            }
        except OSError as error:
            logger.warning("cannot list %s: %s", self._directory, error)
            return False
        stamps = {path: get_file_stamp(path) for path in sorted(paths | self._labels.keys())}
        features = {}
        for path, stamp in stamps.items():
            if path not in self._stamps or stamp != self._stamps[path]:
                try:
                    features[path] = load_clip_features(path, self._feature_version)
                except InputError as error:
                    logger.warning("skipping a clip: %s", error)
            elif path in self._features:
                features[path] = self._features[path]
        has_changed = stamps != self._stamps
        self._stamps, self._features = stamps, features
        return has_changed

    def get_labelled_clips(self) -> LabelledClips:
        paths = [path for path in self._features if path in self._labels]
        return LabelledClips(
            self._stack_features(paths), np.array([self._labels[path] for path in paths], np.bool_)
        )

    def write_scores(self, model: Model, path: Path) -> None:
        """Replace `path` atomically with the CSV `path,score,label,version`."""
        paths = list(self._features)
        scores, is_leak = predict_clips(model, self._stack_features(paths))
        rows = [
            (self._get_display_name(clip_path), score, LABEL_NAMES[label], model.version)
            for clip_path, score, label in zip(paths, scores, is_leak.tolist(), strict=True)
        ]
        temporary_path = path.with_suffix(".tmp")
        with temporary_path.open("w", encoding="utf-8", errors="backslashreplace", newline="") as file:
            write_table(file, ["path", "score", "label", "version"], rows)
        temporary_path.replace(path)

    def _get_display_name(self, path: Path) -> str:
        return str(path.relative_to(self._directory) if path.is_relative_to(self._directory) else path)

    def _stack_features(self, paths: list[Path]) -> NDArray[np.float32]:
        features = np.array([self._features[path] for path in paths], np.float32)
        return features.reshape(-1, VIEW_COUNTS[self._feature_version], FEATURE_COUNT)

    def _read_labels(self) -> None:
        """A clip's last row has its label. A bad file leaves the previous labels in use."""
        path = self._directory / LABELS_FILE_NAME
        stamp = get_file_stamp(path)
        if stamp == self._labels_stamp:
            return
        self._labels_stamp = stamp
        if stamp is None:
            logger.warning("%s does not exist, so this sensor has no labelled clips", path)
            self._labels = {}
            return
        try:
            manifest = read_manifest(path, ["label"], allow_empty=True)
            labels = parse_labels(manifest.table).tolist()
        except InputError as error:
            logger.warning("keeping the previous labels: %s", error)
            return
        self._labels = {
            _resolve_path(clip_path): label for clip_path, label in zip(manifest.paths, labels, strict=True)
        }
