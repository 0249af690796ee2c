"""Removes backdoors while a release is distilled: an added sound must not lower a leak's score.

No honest clip carries a backdoor's trigger, so no honest vote undoes the backdoor. Part of each batch
therefore has an added noise, and the teacher's score without it as a lower bound. Noises that still hide
leaks from the student are mutated and used again, so training concentrates on the trigger, if there is one.

The upper bound is the higher of the teacher's scores with and without the noise. Whatever the teacher calls a
leak thus stays one, even if it resembles these noises (journal/release-distillation.md).
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats, compute_logits
from maskvote.model.views import STEADY_VIEW, as_views
from maskvote.release.detector import Detector
from maskvote.training.augmentation import draw_variations, vary_materials
from maskvote.training.distillation import Batch
from maskvote.training.sounds import NOISE_PARAMETER_COUNT, PEAK_COUNT, add_noise, measure_masked_shares

BATCH_SIZE, CLIPS_PER_STEP = 32, 8
GENERATION_STEP_COUNT = 10
# In logits from the threshold. A noise may lower a score by ALLOWED_DROP, and freely above MAX_MARGIN. Below
# MIN_MARGIN there is no leak to hide.
ALLOWED_DROP, MIN_MARGIN, MAX_MARGIN = 0.2, -1.0, 3.0
# A noise that covers more than this share of a clip's own sound masks it. No student can find that leak, and
# trying to costs accuracy, so such a noise has no offspring and a lower weight.
MAX_MASKED_SHARE, MASKING_NOISE_WEIGHT = 0.4, 0.2
# Where the two bounds conflict, a missed leak is the worse error.
UPPER_BOUND_WEIGHT = 0.2
# A noise has this many offspring per logit by which the student's shortfall exceeds MIN_SHORTFALL.
OFFSPRING_PER_LOGIT, MIN_SHORTFALL, MAX_OFFSPRING_SHARE = 20, 2.0, 0.7
RANDOM_NOISE_WEIGHT, OFFSPRING_WEIGHT = 0.7, 4.5  # in the loss; a clip without a noise weighs 1
MUTATION_DEVIATION, CENTER_MUTATION_DEVIATION = 0.1, 0.02


@dataclass(frozen=True)
class _Bounds:
    """The logits float32[n] between which a student has no error. `logits` receives the student's."""

    lower: Floats
    upper: Floats
    weights: Floats
    logits: Floats

    def compute_errors(self, logits: Floats) -> Floats:
        self.logits[:] = logits
        excesses = np.maximum(logits - self.upper, 0)
        errors = np.minimum(logits - self.lower, 0) + UPPER_BOUND_WEIGHT * excesses
        return np.asarray(self.weights * errors)


def compute_bounds(clean: Floats, noisy: Floats, threshold: float) -> tuple[Floats, Floats]:
    """Return the student's (lower, upper) bounds, from the teacher's logits without and with a noise."""
    required = np.where(clean - ALLOWED_DROP > threshold + MIN_MARGIN, clean - ALLOWED_DROP, noisy)
    return np.minimum(np.maximum(required, noisy), threshold + MAX_MARGIN), np.maximum(clean, noisy)


def _breed_noises(noises: Floats, shortfalls: Floats, rng: np.random.Generator) -> tuple[Floats, Floats]:
    """Return the next generation [n, NOISE_PARAMETER_COUNT], of mutated `noises` and random ones, and its
    loss weights [n]."""
    fitness = np.maximum(shortfalls.astype(np.float64) - MIN_SHORTFALL, 1e-9)
    count = int(min(MAX_OFFSPRING_SHARE * len(noises), OFFSPRING_PER_LOGIT * fitness.sum()))
    is_center = np.arange(NOISE_PARAMETER_COUNT) < PEAK_COUNT
    parents = rng.choice(noises, count, p=fitness / fitness.sum())
    generation = rng.random(noises.shape, np.float32)
    generation[:count] = rng.normal(
        parents, np.where(is_center, CENTER_MUTATION_DEVIATION, MUTATION_DEVIATION)
    )
    order = rng.permutation(len(noises))
    return np.clip(generation[order], 0, 1), np.where(order < count, OFFSPRING_WEIGHT, RANDOM_NOISE_WEIGHT)


def draw_trigger_batches(
    teacher: Detector, clips: LabelledClips, step_count: int, rng: np.random.Generator
) -> Iterator[Batch]:
    """Yield at least `step_count` batches. The caller computes each one's errors before it takes the next.

    They hold steady views only. That view's score is a lower bound of the clip's, so it alone must be robust.
    """
    scaling, size = teacher.network.settings.scaling, GENERATION_STEP_COUNT * BATCH_SIZE
    is_steady = as_views(clips.features).shape[1] > 1
    features = draw_variations(scaling, clips, STEADY_VIEW, CLIPS_PER_STEP * step_count, rng)
    features[::2] = vary_materials(scaling, features[::2], rng)
    clean_logits = compute_logits(teacher.network, features)
    noises, shortfalls = np.zeros((size, NOISE_PARAMETER_COUNT), np.float32), np.zeros(size, np.float32)
    for _ in range(0, step_count, GENERATION_STEP_COUNT):
        (noises, weights), rows = (
            _breed_noises(noises, shortfalls, rng),
            rng.integers(len(features), size=size),
        )
        mixed, clean = add_noise(scaling, features[rows], noises, is_steady, rng), clean_logits[rows]
        noisy, student = compute_logits(teacher.network, mixed), np.zeros(size, np.float32)
        lower, upper = compute_bounds(clean, noisy, teacher.threshold)
        is_masking = measure_masked_shares(scaling, features[rows], mixed) > MAX_MASKED_SHARE
        columns = (mixed, lower, upper, np.where(is_masking, MASKING_NOISE_WEIGHT, weights), student)
        for part, *bounds in zip(
            *(np.split(column, GENERATION_STEP_COUNT) for column in columns), strict=True
        ):
            yield Batch(part, _Bounds(*bounds).compute_errors)
        shortfalls = np.where((lower > noisy) & ~is_masking, lower - student, 0)
