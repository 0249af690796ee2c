"""Which secret trusted clips train version 0, and which are held out from all training.

Every version and release descends from version 0, so only held-out clips measure its accuracy
(journal/version-0.md).
"""

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clip_copies import compute_fingerprints, mark_known
from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.settings import TrainingSettings

# Per label. With fewer held-out clips an accuracy has a standard error of over 5 points, so none is reported.
MIN_HELD_OUT_COUNT = 20
MAX_PRETRAINED_SECRET_COUNT = 100  # per label; it bounds the size of the settings
TAG_SIZE = 8


def _compute_tags(clips: LabelledClips) -> NDArray[np.float32]:
    """Return float32[n, TAG_SIZE]: halved level differences of adjacent bands.

    They identify a clip as its fingerprint does. Sensors receive them, but they omit the spectrum's shape.
    """
    fingerprints = compute_fingerprints(clips)[:, -2 * TAG_SIZE :]
    return np.asarray((fingerprints[:, ::2] - fingerprints[:, 1::2]) / 2)


def _mark_secret(trusted: LabelledClips) -> NDArray[np.bool_]:
    return ~np.isin(np.arange(len(trusted)), list_training_rows(trusted))


def select_pretrained_secret_clips(trusted: LabelledClips) -> bytes:
    """Return TrainingSettings.pretrained_clip_tags for every second secret clip of each label, or for all if
    fewer than MIN_HELD_OUT_COUNT of a label would be left."""
    classes = [np.flatnonzero(_mark_secret(trusted) & (trusted.labels == label)) for label in (False, True)]
    if min(map(len, classes)) >= 2 * MIN_HELD_OUT_COUNT:
        classes = [rows[1::2] for rows in classes]
    selected = [
        rows[np.linspace(0, len(rows) - 1, min(len(rows), MAX_PRETRAINED_SECRET_COUNT), dtype=np.intp)]
        for rows in classes
    ]
    return encode_tags(trusted.select_rows(np.concatenate(selected)))


def encode_tags(clips: LabelledClips) -> bytes:
    tags = _compute_tags(clips).astype("<f2")
    return b"".join(sorted(tag.tobytes() for tag in tags))  # The order must not reveal the labels.


def mark_held_out(settings: TrainingSettings, trusted: LabelledClips) -> NDArray[np.bool_]:
    """Return bool[len(trusted)]: the clips that neither a sensor nor version 0 has trained on."""
    tags = np.frombuffer(settings.pretrained_clip_tags, "<f2").astype(np.float32).reshape(-1, TAG_SIZE)
    return _mark_secret(trusted) & ~mark_known(_compute_tags(trusted), tags)


def select_held_out_clips(settings: TrainingSettings, trusted: LabelledClips) -> LabelledClips | None:
    """Return the clips on which accuracies are reported, or None if version 0 has left too few of a label."""
    is_held_out = mark_held_out(settings, trusted)
    held_out_counts, secret_counts = (
        np.bincount(trusted.labels[flags], minlength=2) for flags in (is_held_out, _mark_secret(trusted))
    )
    is_enough = held_out_counts >= secret_counts.clip(1, MIN_HELD_OUT_COUNT)
    return trusted.select_rows(is_held_out) if is_enough.all() else None
