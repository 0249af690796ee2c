"""Rounds kept shares to a mask while keeping the network's logits.

Rounding every share at once costs about 2 points of accuracy. Here the shares nearest to a mask value are
frozen first, and the others are trained to make up for them (Zhou et al., "Incremental Network Quantization",
ICLR 2017). The targets are the unrounded network's logits on unlabelled synthetic features.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.mask import clip_shares, get_lowest_share, get_release_spacing
from maskvote.model.network import (
    Floats,
    MaskedNetwork,
    apply_mask,
    compute_probabilities,
    compute_weight_gradients,
    generate_weights,
    run_backward,
    run_forward,
    split_layers,
)
from maskvote.model.scaling import FeatureScaling
from maskvote.model.settings import TrainingSettings
from maskvote.model.views import FULL_VIEW, flatten_views
from maskvote.training.augmentation import draw_variations, synthesize_features, vary_materials
from maskvote.training.preconditioning import orthogonalize_layers
from maskvote.training.sounds import add_interference

# Per step. The trusted clips may lack the pumps and the traffic about which the votes have taught the
# teacher.
SYNTHETIC_CLIP_COUNT, DISTURBED_CLIP_COUNT = 12, 8
MIN_SAMPLING_WEIGHT = 0.05  # added to a clip's variance p * (1 - p)
LEARNING_RATE, RATE_DECAY, MOMENTUM, WARMUP_STEP_COUNT = 0.006, 0.7, 0.9, 20
ROUNDING_INTERVAL = 10  # in steps
_BLOCK_CLIP_COUNT = 2048  # bounds the temporary arrays


@dataclass(frozen=True)
class Batch:
    """`features` float32[n, FEATURE_COUNT], and the map from their logits [n] to the loss's derivatives."""

    features: Floats
    compute_errors: Callable[[Floats], Floats]


def join_batches(first: Batch, second: Batch) -> Batch:
    def compute_errors(logits: Floats) -> Floats:
        size = len(first.features)
        return np.append(first.compute_errors(logits[:size]), second.compute_errors(logits[size:]))

    return Batch(np.vstack([first.features, second.features]), compute_errors)


def draw_student_inputs(
    scaling: FeatureScaling, clips: LabelledClips, step_count: int, rng: np.random.Generator
) -> Floats:
    """Return unlabelled variations of `clips` for `step_count` steps, as views float32[n, FEATURE_COUNT]."""
    disturbed = draw_variations(scaling, clips, FULL_VIEW, DISTURBED_CLIP_COUNT * step_count, rng)
    synthetic = synthesize_features(scaling, clips, SYNTHETIC_CLIP_COUNT * step_count, rng)
    return np.vstack([add_interference(scaling, disturbed, rng), synthetic])


def draw_material_inputs(
    scaling: FeatureScaling, clips: LabelledClips, count: int, rng: np.random.Generator
) -> Floats:
    """Return `count` views of `clips`, each moved to a random pipe material."""
    views = rng.choice(flatten_views(clips.features), count)
    for start in range(0, count, _BLOCK_CLIP_COUNT):
        block = views[start : start + _BLOCK_CLIP_COUNT]
        block[:] = vary_materials(scaling, block, rng)
    return views


def compute_sampling_weights(margins: Floats) -> NDArray[np.float64]:
    """Return weights [n] that prefer the clips whose logits less the threshold, `margins`, are near 0."""
    probabilities = compute_probabilities(margins).astype(np.float64)
    return MIN_SAMPLING_WEIGHT + probabilities * (1 - probabilities)


def draw_batches(
    features: Floats,
    targets: Floats,
    weights: NDArray[np.float64],
    shape: tuple[int, int],
    rng: np.random.Generator,
) -> Iterator[Batch]:
    """Yield batches that match the logits `targets` [n]. `shape` is (batch count, batch size)."""
    for rows in rng.choice(len(features), shape, p=weights / weights.sum()):
        yield Batch(features[rows], targets[rows].__rsub__)


def _list_rounding_ranges(layer_count: int) -> list[tuple[float, float]]:
    """Return per layer the range of progress in which it is rounded. The convolutions are last, because they
    have the most weights with which to make up for the other layers."""
    convolutions = [(0.3, 0.9), (0.4, 0.95), *[(0.4, 0.98)] * layer_count][: layer_count - 3]
    return [(0.0, 0.4), *convolutions, (0.0, 0.3), (0.0, 0.1)]


def _freeze_nearest_shares(
    settings: TrainingSettings, offsets: Floats, is_free: Floats, layers: Iterable[int], progress: float
) -> None:
    """Clear `is_free` [W] for the shares of `layers` with the smallest `offsets` that are due at
    `progress`."""
    ranges = _list_rounding_ranges(len(settings.layer_shapes))
    for index in layers:
        distances, flags = (split_layers(settings, values)[index].ravel() for values in (offsets, is_free))
        remaining_count = int(len(flags) * np.interp(progress, ranges[index], (1, 0)) ** 2)
        if (count := int(flags.sum()) - remaining_count) > 0:
            flags[np.argpartition(np.where(flags, np.abs(distances), 1), count - 1)[:count]] = 0


def distill_mask(
    settings: TrainingSettings,
    teacher: Floats,
    batches: Iterable[Batch],
    step_count: int,
    rounded_layers: list[int],
    bias: Floats | float = 0.0,
    learning_rate: float = LEARNING_RATE,
    draw_adversarial_batch: Callable[[MaskedNetwork], Batch] | None = None,
) -> Floats:
    """Return shares float32[W] that have a release's values in `rounded_layers`, starting from `teacher`.

    `bias` [W] is added to each step's direction, which has an RMS of 1 in each layer.
    `draw_adversarial_batch` gets each step's student, and its result joins that step's batch.
    """
    spacing, lowest = np.float32(get_release_spacing(settings)), np.float32(get_lowest_share(settings))
    signs = np.sign(generate_weights(settings))
    is_rounded: NDArray[np.bool_] = np.repeat(
        np.isin(np.arange(len(settings.layer_sizes)), rounded_layers), settings.layer_sizes
    )
    student, momentum, is_free = teacher.copy(), np.zeros_like(teacher), np.ones_like(teacher)
    for step, batch in zip(range(step_count), batches, strict=False):
        progress = step / step_count
        offsets = np.rint(student / spacing) - student / spacing  # to the nearest mask value, in spacings
        if step % ROUNDING_INTERVAL == 0:
            _freeze_nearest_shares(settings, offsets, is_free, rounded_layers, progress)
            student += spacing * offsets * (1 - is_free)
        network = apply_mask(settings, student)
        if draw_adversarial_batch:
            batch = join_batches(batch, draw_adversarial_batch(network))
        forward = run_forward(network, batch.features)
        first_layer = 0 if is_free[: settings.layer_sizes[0]].any() else 1  # The patch layer costs the most.
        errors = run_backward(network, forward, batch.compute_errors(forward.logits), first_layer)
        gradient = np.concatenate(compute_weight_gradients(forward, errors), axis=None)
        momentum *= MOMENTUM
        momentum[-len(gradient) :] -= signs[-len(gradient) :] * gradient
        is_feasible = np.where(momentum < 0, student > lowest, student < 1)
        change = orthogonalize_layers(settings, momentum * is_free * is_feasible)
        change += bias + progress * (0.5 * np.sign(offsets) - offsets) * is_rounded
        rate = learning_rate * spacing**0.5 * min(1, (step + 1) / WARMUP_STEP_COUNT)
        student = clip_shares(settings, student + rate * (1 - RATE_DECAY * progress) * change * is_free)
    return np.where(is_rounded, spacing * np.rint(student / spacing), student)
