"""What one sensor usually hears. Whoever masks a leak must add a sound, which raises some band above that.

The history is a running mean and mean absolute deviation of each coarse band's steady level. It learns only
from clips without a leak or a recorder's fault. A lasting new sound stays uncertain for dozens of clips, then
becomes usual.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from maskvote.model.assessment import Assessment, Cause
from maskvote.model.novelty import compute_profiles
from maskvote.model.scaling import FeatureScaling

MIN_HISTORY_CLIP_COUNT = 12  # no clip is marked before the history has this many
HISTORY_LENGTH = 64  # the time constant, in clips
# A band has risen if it exceeds its mean by RISE_DEVIATIONS deviations plus MIN_RISE (1 is 4.3 dB).
RISE_DEVIATIONS, MIN_RISE = 6.0, 1.8
# A broadband noise masks a leak with a smaller rise, which counts if more than half of the bands have it.
BROAD_RISE_DEVIATIONS, MIN_BROAD_RISE = 3.0, 0.35
MIN_BROAD_CLIP_COUNT = 24  # the narrower limit needs better estimates
# One such clip among the first would widen the limits for about HISTORY_LENGTH clips.
RECORDER_CAUSES = int(Cause.INCOMPLETE | Cause.SATURATED | Cause.BANDWIDTH | Cause.LEVEL)


def mark_changed_clips(
    scaling: FeatureScaling, features: NDArray[np.float32], result: Assessment
) -> Assessment:
    """Return `result` with Cause.CHANGED, for the `features` of one sensor's clips in order of time."""
    levels, causes = compute_profiles(scaling, features)[:, 0], result.causes.copy()
    means, deviations = np.zeros((2, levels.shape[1]), np.float32)
    for count, row in enumerate(np.flatnonzero(~result.is_leak & (causes & RECORDER_CAUSES == 0))):
        residuals, limits = levels[row] - means, RISE_DEVIATIONS * deviations + MIN_RISE
        risen_count = np.count_nonzero(residuals > BROAD_RISE_DEVIATIONS * deviations + MIN_BROAD_RISE)
        has_broad_rise = count >= MIN_BROAD_CLIP_COUNT and 2 * risen_count > len(means)
        if has_broad_rise or (count >= MIN_HISTORY_CLIP_COUNT and (residuals > limits).any()):
            causes[row] |= Cause.CHANGED.value
            residuals = residuals.clip(-limits, limits)
        elif count:
            # A quiet clip must not widen the limits more than a loud one can.
            residuals = np.maximum(residuals, -limits) if count >= MIN_HISTORY_CLIP_COUNT else residuals
            deviations += (np.abs(residuals) - deviations) / min(count, HISTORY_LENGTH)
        means += residuals / min(count + 1, HISTORY_LENGTH)
    return replace(result, causes=causes)
