"""Moves a release's threshold toward the scores of the fleet's background noise (journal/threshold.md).

Crews record loud leaks, so the threshold that fits the trusted clips misses faint ones. Those clips
also lack most interfering sounds, and the model has memorized them, so in a noisy fleet it is too low.
"""

import numpy as np

from maskvote.model.evaluation import Flags, Scores, select_threshold
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.network import Floats, compute_scores
from maskvote.model.settings import TrainingSettings

MAX_CLIP_COUNT, MIN_CLIP_COUNT, SITE_QUANTILE = 32, 4, 0.9
MAX_STATISTIC = 64.0  # in logits
GAP_SHARE = 0.6  # The offset in logits is GAP_SHARE * the median statistic + a clearance.
# The clearance is interpolated between these trusted clip counts. A model from few clips separates the
# classes less, so its faint leaks score just above the background.
CLEARANCE_CLIP_COUNTS, CLEARANCES = (60, 240), (0.1, 0.55)
# Wrong labels shrink all logits. The clearance shrinks with them, from this share of version 0's separation.
FULL_CLEARANCE_SEPARATION = 0.85
UPDATE_RATE = 0.5
MAX_OFFSET = 3.0  # in logits, so that a schedule's last rounds undo any earlier offset
LAST_ROUND_COUNT, ROUND_INTERVAL = 5, 20
MAX_TRUSTED_FALSE_POSITIVE_RATE = 0.05  # No statistics can lower the threshold beyond it.
# Unlabelled leaks can raise the statistics without bound, so the threshold rises by at most MAX_RISE logits,
# and by at most MAX_RISE_SCALE divided by the square root of the trusted clip count.
MAX_RISE, MAX_RISE_SCALE = 0.35, 5.0


def is_statistic_requested(settings: TrainingSettings, step: int) -> bool:
    """Return whether the votes on the version with `step` carry a statistic.

    They do in a schedule's last rounds, and at intervals for the earlier releases of a long schedule.
    """
    return settings.round_count - step <= LAST_ROUND_COUNT or (step + 1) % ROUND_INTERVAL == 0


def compute_threshold_statistic(
    settings: TrainingSettings, publication: Publication, features: Floats, has_leak_label: Flags
) -> float:
    """Return a sensor's number, exact in float16: a high score of its background, less the threshold.

    `features` are all its clips, oldest first. The result is NaN if too few of the latest lack a leak label.
    """
    background = features[-MAX_CLIP_COUNT:][~has_leak_label[-MAX_CLIP_COUNT:]]
    if len(background) < MIN_CLIP_COUNT:
        return np.nan
    scores = np.sort(compute_scores(settings, get_kept_shares(settings, publication.levels), background))
    margin = scores[int(SITE_QUANTILE * len(scores))] - publication.threshold
    return float(np.float16(np.clip(margin, -MAX_STATISTIC, MAX_STATISTIC)))


def _get_clearance(trusted_count: int) -> float:
    return float(np.interp(trusted_count, CLEARANCE_CLIP_COUNTS, CLEARANCES))


def update_threshold_offset(offset: float, median: float, risk: float, trusted_count: int) -> float:
    """Return the offset after a round with this `median` statistic. A round with a `risk` of 1 leaves it."""
    clearance = _get_clearance(trusted_count)
    offset, target = np.clip([offset, GAP_SHARE * median + clearance], -MAX_OFFSET, MAX_OFFSET).tolist()
    return float(offset + UPDATE_RATE * (1 - risk) * (target - offset))


def scale_clearance(offset: float, scores: Scores, initial_scores: Scores, labels: Flags) -> float:
    """Return `offset` for a release with `scores` on the trusted clips, where version 0 has `initial_scores`.

    It is unchanged unless the release separates the classes' median scores clearly less than version 0 does.
    """
    separation, initial_separation = (
        float(np.median(values[labels]) - np.median(values[~labels])) for values in (scores, initial_scores)
    )
    if initial_separation <= 0:
        return offset
    kept_share = float(np.clip(separation / initial_separation / FULL_CLEARANCE_SEPARATION, 0, 1))
    return offset - (1 - kept_share) * _get_clearance(len(labels))


def select_fleet_threshold(scores: Scores, labels: Flags, offset: float) -> float:
    """Return the threshold, exact in float16, of a release with these `scores` on the trusted clips."""
    fitted = select_threshold(scores, labels)
    lowest = np.quantile(scores[~labels], 1 - MAX_TRUSTED_FALSE_POSITIVE_RATE, method="higher")
    highest = fitted + min(MAX_RISE, MAX_RISE_SCALE / np.sqrt(len(labels)))
    return float(np.float16(np.clip(fitted + offset, min(fitted, float(lowest)), highest)))
