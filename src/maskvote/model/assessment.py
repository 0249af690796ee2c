"""A model's result for a clip: its score, its label, and the reasons to distrust that label."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntFlag
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.features import FEATURE_COUNT, ClipAnalysis
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.novelty import (
    LEVEL_INDEX,
    ROLLOFF_INDEX,
    SHAPE_START,
    compute_deviations,
    decode_texture_limits,
    fit_novelty,
)
from maskvote.model.scaling import count_covered_bands
from maskvote.model.settings import TrainingSettings
from maskvote.model.texture import compute_textures
from maskvote.model.views import FULL_VIEW

MIN_USABLE_SHARE = 0.5
MAX_SATURATED_SHARE = 0.02


class Cause(IntFlag):
    """Why a clip is uncertain. An earlier cause explains the later ones."""

    INCOMPLETE = 1
    SATURATED = 2
    BANDWIDTH = 4
    LEVEL = 8
    UNFAMILIAR = 16
    CHANGED = 32  # set only by a sensor, by mark_changed_clips
    MASKED = 64  # a texture exceeds its limit


@dataclass(frozen=True)
class Assessment:
    scores: NDArray[np.float32]  # [n], logits
    is_leak: NDArray[np.bool_]
    causes: NDArray[np.uint8]  # sums of Cause; 0 for a clip that is not uncertain

    @property
    def is_uncertain(self) -> NDArray[np.bool_]:
        return self.causes.astype(np.bool_)


def concatenate_assessments(parts: Sequence[Assessment]) -> Assessment:
    return Assessment(
        np.concatenate([part.scores for part in parts]),
        np.concatenate([part.is_leak for part in parts]),
        np.concatenate([part.causes for part in parts]),
    )


@lru_cache(maxsize=64)
def get_cause_name(causes: int) -> str | None:
    """Return the lower-case name of the first Cause in `causes`, or None for 0."""
    return str(Cause(causes & -causes).name).lower() if causes else None


@lru_cache(maxsize=4)
def _fit_calibration_novelty(settings: TrainingSettings) -> bytes:
    features = np.frombuffer(settings.calibration_features, "<f2").reshape(-1, FEATURE_COUNT)
    return fit_novelty(settings.scaling, features.astype(np.float32))


def get_novelty(model: Model) -> bytes:
    """A model that is no release, or has file format 1, is compared with its few calibration clips."""
    return model.novelty or _fit_calibration_novelty(model.settings)


def assess_clips(model: Model, analysis: ClipAnalysis) -> Assessment:
    scaling, novelty = model.settings.scaling, get_novelty(model)
    scores, is_leak = predict_clips(model, analysis.features)
    deviations = compute_deviations(scaling, novelty, analysis.features)
    is_masked = np.zeros_like(is_leak)
    if (limits := decode_texture_limits(novelty)) is not None:
        is_masked |= (compute_textures(scaling, analysis.features) > limits[is_leak.astype(np.intp)]).any(1)
    has_low_sample_rate = count_covered_bands(analysis.features[:, FULL_VIEW]) < scaling.band_count
    findings = {
        Cause.INCOMPLETE: analysis.usable_shares < MIN_USABLE_SHARE,
        Cause.SATURATED: analysis.saturated_shares > MAX_SATURATED_SHARE,
        Cause.BANDWIDTH: has_low_sample_rate | (deviations[:, ROLLOFF_INDEX] < -1),
        Cause.LEVEL: np.abs(deviations[:, LEVEL_INDEX]) > 1,
        Cause.UNFAMILIAR: np.square(deviations[:, SHAPE_START:]).mean(1) > 1,
        Cause.MASKED: is_masked,
    }
    causes = np.array(list(findings), np.uint8) @ np.array(list(findings.values()), np.uint8)
    return Assessment(scores, is_leak, causes)
