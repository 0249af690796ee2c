"""Labelled feature vectors and their storage format."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.views import FEATURE_VERSION, VIEW_COUNTS, as_views, get_feature_version

_MAGIC = b"MVCL"
_HEADER = struct.Struct("<4sHHI")  # magic, version of the feature specification, feature count, clip count
# Bit 0 of a clip's last byte is its label. The bits above it are 0, or one of these for every clip.
_SECRET_ROLE, _SHARED_ROLE = 1, 2


@dataclass(frozen=True)
class LabelledClips:
    """`features` is float32[n, view count, FEATURE_COUNT]; `labels` is bool[n], True for a leak.

    `is_shared` bool[n] marks the trusted clips that sensors may receive.
    """

    features: NDArray[np.float32]
    labels: NDArray[np.bool_]
    is_shared: NDArray[np.bool_] | None = None

    def __len__(self) -> int:
        return len(self.labels)

    def select_rows(self, rows: NDArray[np.integer] | NDArray[np.bool_] | slice) -> "LabelledClips":
        is_shared = None if self.is_shared is None else self.is_shared[rows]
        return LabelledClips(self.features[rows], self.labels[rows], is_shared)


def create_empty_features(feature_version: int = FEATURE_VERSION) -> NDArray[np.float32]:
    return np.empty((0, VIEW_COUNTS[feature_version], FEATURE_COUNT), np.float32)


def concatenate_clips(parts: Sequence[LabelledClips]) -> LabelledClips:
    """The result has `is_shared` only if every part with clips has."""
    parts = list(filter(len, parts)) or parts[:1]
    if not parts:
        return LabelledClips(create_empty_features(), np.empty(0, np.bool_))
    flags = [part.is_shared for part in parts if part.is_shared is not None]
    return LabelledClips(
        np.concatenate([as_views(part.features) for part in parts]),
        np.concatenate([part.labels for part in parts]),
        np.concatenate(flags) if len(flags) == len(parts) else None,
    )


def list_training_rows(trusted: LabelledClips) -> NDArray[np.intp]:
    """Return the shared clips, by default every second of each class. The others serve the release gate."""
    if trusted.is_shared is not None:
        return np.flatnonzero(trusted.is_shared)
    return np.sort(np.concatenate([np.flatnonzero(trusted.labels == label)[::2] for label in (True, False)]))


def subsample_clips(trusted: LabelledClips, max_count: int) -> LabelledClips:
    """Return at most `max_count` clips, evenly spaced within each label and role. They keep their roles."""
    if len(trusted) <= max_count:
        return trusted
    is_shared = np.zeros(len(trusted), np.bool_)
    is_shared[list_training_rows(trusted)] = True
    groups = [np.flatnonzero(2 * is_shared + trusted.labels == group) for group in range(4)]
    selected = [
        rows[np.linspace(0, len(rows), min(len(rows), max_count // 4), endpoint=False, dtype=np.intp)]
        for rows in groups
    ]
    return LabelledClips(trusted.features, trusted.labels, is_shared).select_rows(
        np.sort(np.concatenate(selected))
    )


def encode_clips(clips: LabelledClips) -> bytes:
    header = _HEADER.pack(_MAGIC, get_feature_version(clips.features), clips.features.shape[-1], len(clips))
    roles = 0 if clips.is_shared is None else np.where(clips.is_shared, _SHARED_ROLE, _SECRET_ROLE)
    flags = np.asarray(clips.labels + 2 * roles, np.uint8)
    return header + clips.features.astype("<f4").tobytes() + flags.tobytes()


def decode_clips(data: bytes, feature_version: int | None = None) -> LabelledClips:
    """Invert encode_clips; raise InputError if `data` is malformed or not of the given `feature_version`."""
    if len(data) < _HEADER.size:
        raise InputError(f"clip data has {len(data)} bytes, expected at least {_HEADER.size}")
    magic, version, feature_count, clip_count = _HEADER.unpack_from(data)
    versions = list(VIEW_COUNTS) if feature_version is None else [feature_version]
    if (magic, feature_count) != (_MAGIC, FEATURE_COUNT) or version not in versions:
        raise InputError(
            f"clip data has magic={magic!r}, feature_version={version}, feature_count={feature_count}; "
            f"expected {_MAGIC!r}, {' or '.join(map(str, versions))}, {FEATURE_COUNT}"
        )
    label_offset = _HEADER.size + 4 * FEATURE_COUNT * VIEW_COUNTS[version] * clip_count
    if len(data) != label_offset + clip_count:
        raise InputError(
            f"clip data has {len(data)} bytes, expected {label_offset + clip_count} for {clip_count} clips"
        )
    features = np.frombuffer(data[_HEADER.size : label_offset], "<f4").astype(np.float32)
    roles, labels = np.divmod(np.frombuffer(data[label_offset:], np.uint8), 2)
    if not np.isfinite(features).all() or (roles > _SHARED_ROLE).any() or roles.any() > roles.all():
        raise InputError("clip data contains a non-finite feature or an invalid label byte")
    return LabelledClips(
        features.reshape(clip_count, VIEW_COUNTS[version], FEATURE_COUNT),
        labels.astype(np.bool_),
        roles == _SHARED_ROLE if roles.any() else None,
    )
