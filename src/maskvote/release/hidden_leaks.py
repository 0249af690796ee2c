"""Restores the leaks that a version misses behind one steady noise (journal/bugs/hiding-backdoors.md).

trigger_search.py judges each clip with its own noise, and spares the noises that mask a leak, since one clip
cannot tell masking from a backdoor. Here a group of clips shares a noise, so the mean of the group shows
which share of its leaks the teacher loses. Only a noise that loses more than MIN_LOST_SHARE is corrected.

No vote on the noise affects the lower bound. It is the teacher's margin without the noise, or version 0's
margin with it if the noise masks the clip.
"""

from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats, compute_probabilities
from maskvote.model.views import FULL_VIEW, STEADY_VIEW
from maskvote.release.detector import Detector
from maskvote.release.trigger_search import MAX_MARGIN, MAX_MASKED_SHARE, MIN_MARGIN
from maskvote.training.augmentation import draw_variations
from maskvote.training.distillation import Batch
from maskvote.training.sounds import add_noise, draw_single_peaks, measure_masked_shares

BATCH_SIZE, BLOCK_STEP_COUNT, GROUP_SIZE = 48, 50, 60
# A group's weight rises from 0 to its maximum over this range of the lost share of its leaks.
MIN_LOST_SHARE, FULL_LOST_SHARE = 0.1, 0.25
# The maximum weights per logit of the teacher's shortfall, for a broad and a narrow noise. A clip without a
# noise weighs 1. Only the part of the shortfall within SHORTFALL_RANGE counts.
BROAD_WEIGHT, NARROW_WEIGHT, SHORTFALL_RANGE = 48.0, 12.0, (0.5, 2.5)
BROAD_RISE_WEIGHT, NARROW_RISE_WEIGHT = 0.3, 2.0  # of a margin above the upper bound
MAX_UNMASKED_MARGIN, MIN_UPPER_BOUND = 1.5, -2.0


class GroupMargins(NamedTuple):
    """float32[group count, GROUP_SIZE] each, without and with the group's noise."""

    clean: Floats
    noisy: Floats


class Bounds(NamedTuple):
    """Per clip, the margins between which a student has no error, and the weights of a drop and a rise."""

    lower: Floats
    upper: Floats
    drop_weights: Floats
    rise_weights: Floats


def compute_group_bounds(
    teacher: GroupMargins, initial: GroupMargins, is_masked: NDArray[np.bool_], is_broad: NDArray[np.bool_]
) -> Bounds:
    """`is_masked` has the shape of the margins, and `is_broad` is [group count, 1]."""
    is_leak, is_masked = teacher.clean > 0, is_masked | is_broad
    references = np.where(is_masked, initial.noisy, teacher.clean)
    losses = compute_probabilities(np.minimum(teacher.clean, references)) - compute_probabilities(
        teacher.noisy
    )
    lost_shares = (losses * is_leak).sum(1, keepdims=True) / np.maximum(1, is_leak.sum(1, keepdims=True))
    # The trusted clips have few faint leaks, so the other clips stand in for them behind a broad noise.
    shifted = initial.noisy + np.minimum(0, teacher.clean - initial.clean)
    has_bound = is_leak | (is_broad & (shifted > MIN_MARGIN))
    limits = np.where(is_masked, MAX_MARGIN, MAX_UNMASKED_MARGIN)
    lower = np.where(has_bound, np.minimum(np.where(is_leak, references, shifted), limits), -np.inf)
    weights = np.interp(lost_shares, (MIN_LOST_SHARE, FULL_LOST_SHARE), (0, 1))
    weights = weights * np.where(is_broad, BROAD_WEIGHT, NARROW_WEIGHT)
    weights = weights * (np.clip(lower - teacher.noisy, *SHORTFALL_RANGE) - SHORTFALL_RANGE[0])
    upper = np.maximum(np.max([teacher.clean, teacher.noisy, lower], axis=0), MIN_UPPER_BOUND)
    rise_weights = np.where(is_broad, BROAD_RISE_WEIGHT, NARROW_RISE_WEIGHT) * np.ones_like(upper)
    return Bounds(*(np.asarray(values, np.float32) for values in (lower, upper, weights, rise_weights)))


def _compute_errors(threshold: float, bounds: Bounds, logits: Floats) -> Floats:
    drops = np.minimum(logits - threshold - bounds.lower, 0)
    rises = np.maximum(logits - threshold - bounds.upper, 0)
    return np.asarray(bounds.drop_weights * drops + bounds.rise_weights * rises)


def draw_hidden_leak_batches(
    teacher: Detector, initial: Detector, clips: LabelledClips, step_count: int, rng: np.random.Generator
) -> Iterator[Batch]:
    """Yield at least `step_count` batches of both views, since a faint leak often shows in only one."""
    scaling, count = teacher.network.settings.scaling, BLOCK_STEP_COUNT * BATCH_SIZE
    is_broad = np.arange(count // GROUP_SIZE)[:, None] % 2 == 0
    for _ in range(0, step_count, BLOCK_STEP_COUNT):
        views = [draw_variations(scaling, clips, view, count // 2, rng) for view in (FULL_VIEW, STEADY_VIEW)]
        features = rng.permutation(np.vstack(views))
        mixed = add_noise(
            scaling, features, draw_single_peaks(is_broad, rng).repeat(GROUP_SIZE, 0), True, rng
        )
        teacher_margins, initial_margins = (
            GroupMargins(
                *(detector.compute_margins(part).reshape(-1, GROUP_SIZE) for part in (features, mixed))
            )
            for detector in (teacher, initial)
        )
        is_masked = measure_masked_shares(scaling, features, mixed).reshape(-1, GROUP_SIZE) > MAX_MASKED_SHARE
        bounds = compute_group_bounds(teacher_margins, initial_margins, is_masked, is_broad)
        for rows in np.split(rng.permutation(count), BLOCK_STEP_COUNT):
            selected = Bounds(*(values.ravel()[rows] for values in bounds))
            yield Batch(mixed[rows], partial(_compute_errors, teacher.threshold, selected))
