"""The cloud's correction of the mask against backdoors: an added sound must not change a clip's decision.

No honest clip carries a backdoor's trigger, so no honest vote undoes the backdoor, and an attack far too weak
for the filter succeeds. The correction is adversarial training (Madry et al., 2018) on the sounds that
trigger_search finds. Its targets are the mask's own scores without the sounds, so it does not memorize the
trusted clips' labels (journal/backdoor-hardening.md).
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.features import TEMPORAL_STATISTIC_COUNT
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.network import (
    Floats,
    apply_mask,
    compute_scores,
    compute_weight_gradients,
    run_backward,
    run_forward,
    split_layers,
)
from maskvote.model.settings import TrainingSettings
from maskvote.release.trigger_search import (
    FAMILIES,
    KEPT_SOUND_COUNT,
    add_sounds,
    measure_drops,
    search_triggers,
)
from maskvote.training.augmentation import shift_frequencies
from maskvote.training.local_training import Trainer, build_trainer, rotate_layers

# Margins and drops are in standard deviations of the trusted clips' scores.
# The search runs on a mask that is moved this far (RMS) along the momentum. That enlarges a backdoor which
# the fleet is teaching, and its trigger then stands out from the sounds that hide leaks from any mask.
LOOKAHEAD = 0.08
# The lookahead raises a sound's drop. This share of the rise beyond HONEST_RISE is corrected in advance.
ANTICIPATED_SHARE, HONEST_RISE = 0.5, 0.2
# Over this range of drops, a sound's weight grows from 0 to 1. Correcting smaller drops costs accuracy.
DROP_RANGE = (0.5, 0.8)
DROP_CLIP_COUNT = 32
MAX_REFERENCE_CLIP_COUNT, VARIANT_COUNT, VARIANT_MAX_SHIFT = 400, 2, 3  # the shift is in fine bands
CORRECTION_STEP_COUNT, CORRECTION_RATE, CORRECTION_MOMENTUM = 8, 0.013, 0.5
# Per sound and step. Without the no-leak clips, the mask learns that any added sound is a leak.
PAIRED_LEAK_COUNT, PAIRED_NO_LEAK_COUNT = 9, 2
REQUIRED_MARGIN = 0.4  # a sound may move a score freely while it stays this far from the threshold
# Clips without a sound keep their scores. The probability of drawing one falls exponentially with its margin.
CLEAN_CLIP_COUNT, CLEAN_WEIGHT, CLEAN_MARGIN_SCALE = 96, 5.0, 0.5
MIN_SCORE_DEVIATION = 1e-3
SOUND_UNIT, SOUND_OFFSET = 1 / 32, 1.0  # a stored byte b is the value b * SOUND_UNIT - SOUND_OFFSET


@dataclass(frozen=True)
class ReferenceClips:
    """Variants of the trusted clips: `features` [n, FEATURE_COUNT] and their `margins` [n] above the
    threshold, in units of `score_deviation`. `leak_rows` and `no_leak_rows` index the shared half."""

    features: Floats
    margins: Floats
    threshold: float
    score_deviation: float
    leak_rows: NDArray[np.intp]
    no_leak_rows: NDArray[np.intp]


def decode_sounds(data: bytes, band_count: int) -> Floats:
    """Return the sounds that compute_hardening stored; `data` of any other size gives no rows."""
    row_size = band_count + TEMPORAL_STATISTIC_COUNT
    row_count = len(FAMILIES) * KEPT_SOUND_COUNT
    values = np.frombuffer(data if len(data) == row_count * row_size else b"", np.uint8)
    return values.reshape(-1, row_size) * np.float32(SOUND_UNIT) - np.float32(SOUND_OFFSET)


def _encode_sounds(sounds: Floats) -> bytes:
    return bytes(np.rint(np.clip((sounds + SOUND_OFFSET) / SOUND_UNIT, 0, 255)).astype(np.uint8).tobytes())


def _build_reference_clips(
    settings: TrainingSettings, publication: Publication, trusted: LabelledClips, rng: np.random.Generator
) -> ReferenceClips:
    rows = np.repeat(rng.permutation(len(trusted))[:MAX_REFERENCE_CLIP_COUNT], VARIANT_COUNT)
    features = shift_frequencies(
        settings.scaling, trusted.features[rows], publication.step, VARIANT_MAX_SHIFT
    )
    scores = compute_scores(settings, get_kept_shares(publication), features)
    deviation = max(float(scores.std()), MIN_SCORE_DEVIATION)
    is_shared, labels = np.isin(rows, list_training_rows(trusted)), trusted.labels[rows]
    return ReferenceClips(
        features,
        (scores - np.float32(publication.threshold)) / np.float32(deviation),
        publication.threshold,
        deviation,
        np.flatnonzero(is_shared & labels),
        np.flatnonzero(is_shared & ~labels),
    )


def _remove_honest_directions(
    settings: TrainingSettings, momentum: Floats, honest: Floats, mask: Floats
) -> Floats:
    """Return `momentum` [W] as a change of the mask with an RMS of 1 or 0, outside the span of the votes
    `honest` [k, W] and of each layer's `mask` [W], along which honest votes rescale the scores."""
    layer_sizes = [layer.size for layer in split_layers(settings, mask)]
    is_in_layer = np.repeat(np.eye(len(layer_sizes), dtype=np.float32), layer_sizes, axis=1)
    rows = np.vstack([honest, is_in_layer * rotate_layers(settings, mask)])
    rows /= np.linalg.norm(rows, axis=1, keepdims=True) + np.float32(1e-20)
    gram = rows @ rows.T + np.float32(1e-3) * np.eye(len(rows), dtype=np.float32)
    residual = momentum - np.linalg.solve(gram, rows @ momentum) @ rows
    return rotate_layers(settings, residual / (np.sqrt(np.mean(residual**2)) + np.float32(1e-20)))


def _compute_descent_direction(trainer: Trainer, gradients: list[Floats]) -> Floats:
    """Return float32[W]: the whitened descent direction of the kept shares, with an RMS of 1 per layer."""
    layers = []
    for gradient, left, right in zip(
        gradients, trainer.input_whiteners, trainer.output_whiteners, strict=True
    ):
        whitened = left @ gradient @ right
        layers.append(whitened / (np.sqrt(np.mean(whitened**2)) + np.float32(1e-12)))
    return np.asarray(np.concatenate(layers, axis=None) * trainer.descent_signs)


def _weigh_drops(drops: Floats) -> Floats:
    return np.asarray(np.interp(drops, DROP_RANGE, (0, 1)), np.float32)


def _train_correction(
    trainer: Trainer,
    mask: Floats,
    clips: ReferenceClips,
    sounds: Floats,
    drops: Floats,
    anticipated_drops: Floats,
    rng: np.random.Generator,
) -> Floats:
    """Return the change float32[W] of `mask`; `drops` and `anticipated_drops` [k] belong to `sounds`."""
    correction, velocity = np.zeros_like(mask), np.zeros_like(mask)
    rate = CORRECTION_RATE * float(_weigh_drops(drops + anticipated_drops).max())
    probabilities = np.exp(-np.abs(clips.margins.astype(np.float64)) / CLEAN_MARGIN_SCALE) + 1e-12
    probabilities /= probabilities.sum()
    signs = np.repeat(np.array([1, -1], np.float32), [PAIRED_LEAK_COUNT, PAIRED_NO_LEAK_COUNT])
    for step in range(CORRECTION_STEP_COUNT if rate else 0):
        leak_rows = rng.choice(clips.leak_rows, (len(sounds), PAIRED_LEAK_COUNT))
        rows = np.hstack([leak_rows, rng.choice(clips.no_leak_rows, (len(sounds), PAIRED_NO_LEAK_COUNT))])
        clean_rows = rng.choice(len(probabilities), CLEAN_CLIP_COUNT, p=probabilities)
        network = apply_mask(trainer.network.settings, mask + correction)
        features = np.vstack([add_sounds(clips.features[rows], sounds), clips.features[clean_rows]])
        forward = run_forward(network, features)
        margins = (forward.logits - np.float32(clips.threshold)) / np.float32(clips.score_deviation)
        paired_margins = margins[: rows.size].reshape(rows.shape)

        targets = np.minimum(signs * clips.margins[rows], REQUIRED_MARGIN)
        targets[:, :PAIRED_LEAK_COUNT] += anticipated_drops[:, None]
        weights = _weigh_drops(drops + anticipated_drops)[:, None] / leak_rows.size
        paired_errors = -signs * weights * np.maximum(targets - signs * paired_margins, 0)
        clean_errors = (margins[rows.size :] - clips.margins[clean_rows]) * (CLEAN_WEIGHT / CLEAN_CLIP_COUNT)
        errors = run_backward(network, forward, np.append(paired_errors, clean_errors))
        direction = _compute_descent_direction(trainer, compute_weight_gradients(forward, errors))
        velocity += (1 - CORRECTION_MOMENTUM) * (direction - velocity)
        correction += np.float32(rate * (1 - step / CORRECTION_STEP_COUNT)) * velocity
        if step:
            remaining_drops = (clips.margins[leak_rows] - paired_margins[:, :PAIRED_LEAK_COUNT]).mean(axis=1)
            drops = (drops + remaining_drops) / 2
    return correction


def compute_hardening(
    settings: TrainingSettings,
    publication: Publication,
    trusted: LabelledClips,
    honest_directions: Floats,
    momentum: Floats,
    triggers: bytes,
) -> tuple[Floats, bytes]:
    """Return (the correction float32[W] to add to the kept shares, the next round's `triggers`).

    `honest_directions` float32[k, W] are the anchors and the trusted vote. They and the optimizer's
    `momentum` float32[W] are in the coordinates of a vote. `triggers` holds the sounds from which the search
    continues, or is empty.
    """
    rng, mask = np.random.default_rng(publication.step), get_kept_shares(publication)
    clips = _build_reference_clips(settings, publication, trusted, rng)
    if not (len(clips.leak_rows) and len(clips.no_leak_rows)):
        return np.zeros_like(mask), b""
    trainer, leaks = build_trainer(settings, publication), clips.features[clips.leak_rows]
    direction = _remove_honest_directions(settings, momentum, honest_directions, mask)
    extrapolated = apply_mask(settings, mask + LOOKAHEAD * direction)
    sounds = search_triggers(extrapolated, leaks, decode_sounds(triggers, settings.scaling.band_count), rng)
    leaks = rng.permutation(leaks)[:DROP_CLIP_COUNT]
    drops, extrapolated_drops = (
        measure_drops(network, leaks, sounds) / np.float32(clips.score_deviation)
        for network in (trainer.network, extrapolated)
    )
    anticipated_drops = np.maximum(
        ANTICIPATED_SHARE * (extrapolated_drops - drops - HONEST_RISE), 0, dtype=np.float32
    )
    correction = _train_correction(trainer, mask, clips, sounds, drops, anticipated_drops, rng)
    return correction, _encode_sounds(sounds)
