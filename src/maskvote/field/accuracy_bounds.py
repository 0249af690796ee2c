"""The change of balanced accuracy between two releases, with every loss that a sensor reports left in.

Liars can be a tenth of the fleet, all among the sensors with one kind of label. Without as many of the most
favorable sensors, the estimate is no higher than that of the honest ones (journal/staged-releases.md).
"""

import math

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.stages import RobustChange

LIAR_SHARE = 0.1  # of the fleet
DEVIATION_COUNT = 2  # by which a sample's liars, or its estimate, may exceed their expectation
LIAR_SPLIT_COUNT = 6  # ways to divide the liars between the sensors with and without leak clips
MIN_SENSOR_COUNT_PER_LABEL = 4
# A small sample may miss the few sites with a loss. So each label's variance includes one more sensor, whose
# rate has changed by this many points.
UNSEEN_CHANGE_POINTS = 50.0


def compute_rates(counts: NDArray[np.int64]) -> NDArray[np.float64]:
    """From int[..., 3], return the percentages of positives [..., 2], which are 0 without clips."""
    return np.asarray(100 * counts[..., 1:] / np.maximum(counts[..., :1], 1))


def _compute_gains(counts: NDArray[np.int64]) -> NDArray[np.float64]:
    """From int[n, 2, 3], return the points of balanced accuracy [n, 2] if all sensors were like this one."""
    return np.asarray(np.diff(compute_rates(counts))[:, :, 0] * [-0.5, 0.5])


def estimate_accuracy_change(counts: NDArray[np.int64]) -> RobustChange | None:
    """`counts` int[n, 2, 3] has, by label, the clips and each release's positives.

    Return None if either label has too few sensors.
    """
    has_clips, gains = counts[:, :, 0] > 0, _compute_gains(counts)
    if (sensor_counts := has_clips.sum(axis=0)).min() < MIN_SENSOR_COUNT_PER_LABEL:
        return None
    means = gains.sum(axis=0) / sensor_counts
    influences = (has_clips * (gains - means) / (sensor_counts - 1)).sum(axis=1)
    variance = np.square(influences).sum() + np.square(UNSEEN_CHANGE_POINTS / 2 / sensor_counts).sum()
    sensor_count = int(np.count_nonzero(has_clips.any(axis=1)))
    return RobustChange(round(float(means.sum()), 2), round(math.sqrt(variance), 2), sensor_count)


def compute_possible_loss(change: RobustChange) -> float:
    return DEVIATION_COUNT * change.standard_error - change.points


def _count_sampled_liars(sensor_count: int, liar_share: float, deviation_count: float) -> int:
    share = min(1.0, liar_share)
    return math.ceil(sensor_count * share + deviation_count * math.sqrt(sensor_count * share * (1 - share)))


def list_liar_masks(
    counts: NDArray[np.int64], is_uniform: NDArray[np.bool_], is_vouching: bool, deviation_count: float = 0
) -> list[NDArray[np.bool_]]:
    """Return bool[n] for each placement of the liars: the most favorable sensors, or else the least.

    The sensors `is_uniform` are a uniform sample, whether or not they have reported. The pools follow the
    reports, since a liar could also dilute a loss with invented leak clips whose scores do not change.
    """
    has_clips = counts[:, :, 0] > 0
    gains = _compute_gains(counts) @ (1 / np.maximum(has_clips.sum(axis=0), 1))
    order = np.argsort(gains if is_vouching else -gains, kind="stable")
    pools = [order[is_member[order]] for is_member in (has_clips[:, 1], has_clips[:, 0] & ~has_clips[:, 1])]
    fleet_shares = [max(1e-9, is_uniform[rows].sum() / max(1, is_uniform.sum())) for rows in pools]
    masks = []
    for liar_shares in np.linspace((LIAR_SHARE, 0), (0, LIAR_SHARE), LIAR_SPLIT_COUNT):
        masks.append(is_liar := np.zeros(len(counts), np.bool_))
        for rows, share in zip(pools, liar_shares / fleet_shares, strict=True):
            is_liar[rows[::-1][: _count_sampled_liars(len(rows), share, deviation_count)]] = True
    return masks


def bound_accuracy_change(counts: NDArray[np.int64], is_uniform: NDArray[np.bool_]) -> RobustChange | None:
    """Return the lowest estimate over the liars' placements, or None if one leaves too few sensors."""
    changes = []
    for is_liar in list_liar_masks(counts, is_uniform, True, DEVIATION_COUNT):
        if (change := estimate_accuracy_change(counts[~is_liar])) is None:
            return None
        changes.append(change)
    return max(changes, key=compute_possible_loss)
