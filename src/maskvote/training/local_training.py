"""Local training on a sensor: from its clips to the expected value of its vote.

A sensor whitens each layer's gradient with Kronecker factors (Martens and Grosse, K-FAC, ICML 2015) that it
computes from the calibration clips in the settings. All sensors thus apply the same linear map, and the mean
vote stays close to that map applied to the fleet's gradient.

It then rotates each layer. A gradient's entries are heavy-tailed, so clipping them to a vote's range would
bias the mean; the rotated entries are nearly normal, and clipping only scales it.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.network import (
    MaskedNetwork,
    add_bias,
    apply_mask,
    compute_cross_entropy_gradient,
    compute_probabilities,
    generate_weights,
    run_backward,
    run_forward,
    split_layers,
)
from maskvote.model.scaling import compute_inverse_root
from maskvote.model.settings import BIAS_ROW_COUNT, TrainingSettings
from maskvote.training.augmentation import shift_frequencies

Floats = NDArray[np.float32]

LEAK_WEIGHT = 2.0  # loss weight of a leak clip; other clips weigh 1
VOTE_RMS = 1.0  # per layer, before clipping to [-1, 1]
# Below this RMS logit error a vote shrinks in proportion. Otherwise sensors without leak clips would vote at
# full strength for lower scores, however low the scores already are.
FULL_VOTE_ERROR = 0.35
WHITENING_DAMPING = 0.3
MAX_SHIFT = 1  # in fine bands; keeps a small fleet from memorizing its clips
# The FFT takes rows in SIMD groups and any remainder in scalar code, which a compiler may round differently.
_FFT_ROW_MULTIPLE = 16


@dataclass(frozen=True)
class Trainer:
    network: MaskedNetwork
    descent_signs: Floats  # [W]
    input_whiteners: list[Floats]
    output_whiteners: list[Floats]


def _compute_whitener(values: Floats) -> Floats:
    rows = values.reshape(-1, values.shape[2])
    return compute_inverse_root(rows.T @ rows, WHITENING_DAMPING)


def build_trainer(settings: TrainingSettings, publication: Publication) -> Trainer:
    return _build_cached_trainer(settings, publication.levels)


@lru_cache(maxsize=4)
def _build_cached_trainer(settings: TrainingSettings, levels: bytes) -> Trainer:
    network = apply_mask(settings, get_kept_shares(Publication(levels, 0, 0.0)))
    features = np.frombuffer(settings.calibration_features, "<f2").reshape(-1, FEATURE_COUNT)
    forward = run_forward(network, features.astype(np.float32))
    probabilities = compute_probabilities(forward.logits)
    errors = run_backward(network, forward, np.sqrt(probabilities * (1 - probabilities)))
    biases = [np.ones((*inputs.shape[:2], BIAS_ROW_COUNT), np.float32) for inputs in forward.inputs]
    return Trainer(
        network,
        -np.sign(generate_weights(settings)),
        [
            _compute_whitener(np.concatenate(parts, axis=2))
            for parts in zip(forward.inputs, biases, strict=True)
        ],
        [_compute_whitener(layer_errors) for layer_errors in errors],
    )


def _apply_hartley_transform(values: Floats) -> Floats:
    """Return the orthonormal discrete Hartley transform along the last axis, which is its own inverse."""
    size = values.shape[-1]
    spectrum, result = np.fft.rfft(values, norm="ortho"), np.empty_like(values)
    np.subtract(spectrum.real, spectrum.imag, out=result[..., : size // 2 + 1])
    mirrored = spectrum[..., (size - 1) // 2 : 0 : -1]
    np.add(mirrored.real, mirrored.imag, out=result[..., size // 2 + 1 :])
    return result


def rotate_layers(settings: TrainingSettings, direction: Floats) -> Floats:
    """Map a change float32[W] of the kept shares to the coordinates of a vote, or back."""
    return np.concatenate(
        [_apply_hartley_transform(layer.ravel()) for layer in split_layers(settings, direction)]
    )


def compute_clip_gradients(
    settings: TrainingSettings, publication: Publication, features: Floats
) -> tuple[Floats, list[Floats]]:
    """Return (logits [n], per layer float32[n, layer size]): the whitened direction that lowers each clip's
    logit, in the coordinates of a vote."""
    trainer = build_trainer(settings, publication)
    features = shift_frequencies(settings.scaling, features, publication.step, MAX_SHIFT)
    forward = run_forward(trainer.network, features)
    errors = run_backward(trainer.network, forward, np.ones(len(features), np.float32))
    layers = []
    for inputs, layer_errors, left, right, signs in zip(
        forward.inputs,
        errors,
        trainer.input_whiteners,
        trainer.output_whiteners,
        split_layers(settings, trainer.descent_signs),
        strict=True,
    ):
        rows = inputs @ left[:-BIAS_ROW_COUNT]
        add_bias(rows, left[-BIAS_ROW_COUNT:].sum(axis=0))
        layer = rows.transpose(1, 2, 0) @ (layer_errors @ right).transpose(1, 0, 2)
        layer *= signs
        layers.append(_apply_hartley_transform(layer.reshape(len(features), -1)))
    return forward.logits, layers


def get_clip_weights(labels: NDArray[np.bool_]) -> Floats:
    return np.where(labels, np.float32(LEAK_WEIGHT), np.float32(1))


def compute_expected_vote(
    settings: TrainingSettings,
    publication: Publication,
    clips: LabelledClips,
    shared_clips: LabelledClips | None = None,
) -> Floats:
    """Return float32[W] in [-1, 1]: the change that the sensor asks for, after rotate_layers.

    `shared_clips` are added only for a class that `clips` lacks. A sensor without clips expects 0.
    """
    return np.asarray(compute_expected_votes(settings, publication, [clips], [shared_clips])[0])


def compute_expected_votes(
    settings: TrainingSettings,
    publication: Publication,
    clips: Sequence[LabelledClips],
    shared_clips: Sequence[LabelledClips | None] | None = None,
) -> Floats:
    """Return float32[len(clips), W]: one compute_expected_vote per row, whatever the other rows are."""
    trainer = build_trainer(settings, publication)
    row_count = -(-len(clips) // _FFT_ROW_MULTIPLE) * _FFT_ROW_MULTIPLE
    votes, vote_rms = np.zeros((row_count, settings.weight_count), np.float32), np.zeros(row_count)
    for row, own in enumerate(clips):
        if len(own):
            shared = None if shared_clips is None else shared_clips[row]
            votes[row], vote_rms[row] = _compute_gradient(trainer, publication.step, own, shared)
    start = 0
    for left, right in zip(trainer.input_whiteners, trainer.output_whiteners, strict=True):
        size = len(left) * len(right)
        columns = slice(start, start + size)
        layers = (left @ votes[:, columns].reshape(-1, len(left), len(right)) @ right).reshape(-1, size)
        norms = np.sqrt(np.vecdot(layers, layers)).astype(np.float64)
        layers *= (vote_rms * size**0.5 / (norms + 1e-12)).astype(np.float32)[:, None]
        layers *= trainer.descent_signs[columns]
        np.clip(_apply_hartley_transform(layers), -1, 1, out=votes[:, columns])
        start += size
    return votes[: len(clips)]


def _compute_gradient(
    trainer: Trainer, step: int, clips: LabelledClips, shared_clips: LabelledClips | None
) -> tuple[Floats, float]:
    """Return one sensor's gradient float32[W] by masked weight, and the RMS that its vote is to have."""
    if shared_clips is not None and clips.labels.all() == clips.labels.any():
        clips = concatenate_clips([clips, shared_clips.select_rows(shared_clips.labels != clips.labels[0])])
    features = shift_frequencies(trainer.network.settings.scaling, clips.features, step, MAX_SHIFT)
    gradient, logit_errors = compute_cross_entropy_gradient(
        trainer.network, features, clips.labels, get_clip_weights(clips.labels)
    )
    return gradient, VOTE_RMS * min(1.0, float(np.sqrt(np.mean(logit_errors**2))) / FULL_VOTE_ERROR)
