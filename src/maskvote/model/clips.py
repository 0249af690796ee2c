"""Labelled feature vectors and their storage format."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.features import FEATURE_COUNT

_MAGIC = b"MVCL"
_FORMAT_VERSION = 1
_HEADER = struct.Struct("<4sHHI")  # magic, format version, feature count, clip count


@dataclass(frozen=True)
class LabelledClips:
    """`features` is float32[n, FEATURE_COUNT]; `labels` is bool[n], True for a leak."""

    features: NDArray[np.float32]
    labels: NDArray[np.bool_]

    def __len__(self) -> int:
        return len(self.labels)

    def select_rows(self, rows: NDArray[np.integer] | NDArray[np.bool_] | slice) -> "LabelledClips":
        return LabelledClips(self.features[rows], self.labels[rows])


def concatenate_clips(parts: Sequence[LabelledClips]) -> LabelledClips:
    return LabelledClips(
        np.concatenate([np.empty((0, FEATURE_COUNT), np.float32), *(part.features for part in parts)]),
        np.concatenate([np.empty(0, np.bool_), *(part.labels for part in parts)]),
    )


def list_training_rows(trusted: LabelledClips) -> NDArray[np.intp]:
    """Return every second clip of each class, ascending. The others are kept for the release gate."""
    return np.sort(np.concatenate([np.flatnonzero(trusted.labels == label)[::2] for label in (True, False)]))


def encode_clips(clips: LabelledClips) -> bytes:
    header = _HEADER.pack(_MAGIC, _FORMAT_VERSION, clips.features.shape[1], len(clips))
    return header + clips.features.astype("<f4").tobytes() + clips.labels.astype(np.uint8).tobytes()


def decode_clips(data: bytes) -> LabelledClips:
    """Invert encode_clips; raise InputError if `data` is malformed."""
    if len(data) < _HEADER.size:
        raise InputError(f"clip data has {len(data)} bytes, expected at least {_HEADER.size}")
    magic, version, feature_count, clip_count = _HEADER.unpack_from(data)
    if (magic, version, feature_count) != (_MAGIC, _FORMAT_VERSION, FEATURE_COUNT):
        raise InputError(
            f"clip data has magic={magic!r}, format_version={version}, feature_count={feature_count}; "
            f"expected {_MAGIC!r}, {_FORMAT_VERSION}, {FEATURE_COUNT}"
        )
    label_offset = _HEADER.size + 4 * FEATURE_COUNT * clip_count
    if len(data) != label_offset + clip_count:
        raise InputError(
            f"clip data has {len(data)} bytes, expected {label_offset + clip_count} for {clip_count} clips"
        )
    features = np.frombuffer(data[_HEADER.size : label_offset], "<f4").astype(np.float32)
    labels = np.frombuffer(data[label_offset:], np.uint8)
    if not np.isfinite(features).all() or (labels > 1).any():
        raise InputError("clip data contains a non-finite feature or a label other than 0 and 1")
    return LabelledClips(features.reshape(clip_count, FEATURE_COUNT), labels.astype(np.bool_))
