"""The warning for clips whose sample rate is below that of a model's training clips."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from maskvote.model.features import FINE_BAND_COUNT, get_band_edges
from maskvote.model.model_file import Model
from maskvote.model.scaling import count_covered_bands


def describe_missing_bands(
    model: Model, features: NDArray[np.float32], paths: Sequence[Path | None]
) -> str | None:
    """Return a warning if any row of `features` float32[n, FEATURE_COUNT] lacks bands that `model` uses."""
    band_count = model.settings.scaling.band_count
    rows = np.flatnonzero(count_covered_bands(features) < band_count)
    if not len(rows):
        return None
    required_rate_hz = 2 * get_band_edges(FINE_BAND_COUNT)[band_count]
    return (
        f"{len(rows)} of {len(features)} clips (first: {paths[rows[0]] or 'samples'}) have a sample rate "
        f"below the model's {required_rate_hz:.0f} Hz; their missing bands are extrapolated, which lowers "
        "accuracy"
    )
