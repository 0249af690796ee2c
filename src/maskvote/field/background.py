"""The offset that a night adds to the scores of a whole district, such as a change of season.

A leak raises the scores of a few sensors, so quantiles over the sensors measure only what they share.
"""

import numpy as np
from numpy.typing import NDArray

from maskvote.field.nights import BINS_PER_SCORE_UNIT

# Lying sensors may be concentrated in a district. They control its lower quartile only above 75%.
DISTRICT_QUANTILE = 0.25
MIN_SENSOR_COUNT = 30  # A smaller fleet has no offset, and a smaller district has the fleet's.
MAX_DISTRICT_DEVIATION = 2 * BINS_PER_SCORE_UNIT  # from the fleet's offset
# A deviation is reduced by this many interquartile ranges / sqrt(sensor count), about its standard error.
STANDARD_ERROR_COUNT = 3


def compute_offsets(
    bins: NDArray[np.uint8], districts: NDArray[np.int64], district_count: int, reference_bin: float
) -> NDArray[np.int16]:
    """Return how far the scores lie above `reference_bin`, as bins [night, district].

    `bins` is [night, sensor], oldest night first, with 0 before a sensor's first night. A night that half
    of a group's sensors lack takes the next night's value.
    """
    offsets = np.zeros((len(bins), district_count))
    if np.count_nonzero(bins[-1]) >= MIN_SENSOR_COUNT:
        lower, median, upper = _compute_quantiles(bins, (DISTRICT_QUANTILE, 0.5, 1 - DISTRICT_QUANTILE))
        order = np.argsort(districts, kind="stable")
        groups = np.split(order, np.searchsorted(districts[order], range(1, district_count)))
        for district, sensors in enumerate(groups):
            if (count := np.count_nonzero(bins[-1, sensors])) >= MIN_SENSOR_COUNT:
                deviations = _compute_quantiles(bins[:, sensors], (DISTRICT_QUANTILE,))[0] - lower
                sizes = np.abs(deviations) - STANDARD_ERROR_COUNT * (upper - lower) / np.sqrt(count)
                offsets[:, district] = np.sign(deviations) * sizes.clip(0, MAX_DISTRICT_DEVIATION)
        offsets += median[:, None] - reference_bin
    return np.asarray(np.rint(offsets), np.int16)


def _compute_quantiles(bins: NDArray[np.uint8], quantiles: tuple[float, ...]) -> NDArray[np.float64]:
    """Return [quantile, night] of the bins above 0."""
    counts = np.count_nonzero(bins, axis=1)
    nights = np.maximum(np.arange(len(bins)), np.argmax(2 * counts >= counts[-1]))
    ranks = bins.shape[1] - counts[nights] + np.outer(quantiles, counts[nights]).astype(np.intp)
    return np.asarray(np.sort(bins, axis=1, kind="stable")[nights, ranks], np.float64)
