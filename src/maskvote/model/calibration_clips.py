"""A model file of 0.1.0 or 0.2.0 identifies its training clips only by its calibration clips."""

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clip_copies import Fingerprints, compute_fingerprints, mark_known
from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.settings import TrainingSettings
from maskvote.model.views import flatten_views


def compute_stored_fingerprints(data: bytes, dtype: str) -> Fingerprints:
    """`data` is `dtype`[n, FEATURE_COUNT]."""
    return _compute_view_fingerprints(
        np.frombuffer(data, dtype).astype(np.float32).reshape(-1, FEATURE_COUNT)
    )


def _compute_view_fingerprints(views: NDArray[np.float32]) -> Fingerprints:
    return compute_fingerprints(LabelledClips(views, np.zeros(len(views), np.bool_)))


def are_training_clips_listed(settings: TrainingSettings, listed: Fingerprints) -> bool:
    """Return whether `listed` has a calibration clip, as every list of the training clips has."""
    return bool(mark_known(compute_stored_fingerprints(settings.calibration_features, "<f2"), listed).any())


def count_calibration_clips(settings: TrainingSettings, clips: LabelledClips) -> int:
    """Return how many of the calibration clips of `settings` are among `clips`."""
    calibration = compute_stored_fingerprints(settings.calibration_features, "<f2")
    return int(mark_known(calibration, _compute_view_fingerprints(flatten_views(clips.features))).sum())
