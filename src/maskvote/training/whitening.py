"""The linear map from a gradient to a vote's direction.

Each voted layer's gradient is whitened with Kronecker factors (Martens and Grosse, K-FAC, ICML 2015) of the
calibration clips at version 0. All sensors apply the same map, so the mean vote stays close to that map
applied to the fleet's gradient, and firmware can store the matrices instead of computing them.

A self-trained model votes on all convolutions. Their full matrices would take 52 kB more flash, so each
whitens its three taps with one block: that of the center tap.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from maskvote.model.features import FEATURE_COUNT
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import (
    Floats,
    apply_mask,
    compute_probabilities,
    generate_weights,
    run_backward,
    run_forward,
    split_layers,
)
from maskvote.model.scaling import compute_inverse_root
from maskvote.model.settings import BIAS_ROW_COUNT, KERNEL_SIZE, TrainingSettings

# In mean eigenvalues. A covariance is singular, since its bias rows are equal; the damped one never is.
WHITENING_DAMPING = 0.3
BLOCK_BIAS_FACTOR = 0.3  # of the bias rows of a convolution that is whitened by tap


@dataclass(frozen=True)
class LayerWhitener:
    """`left` is float32[rows, rows], `right` [columns, columns], and `descent_signs` [rows, columns]."""

    layer_index: int
    left: Floats
    right: Floats
    descent_signs: Floats

    def whiten_gradients(self, gradients: Floats) -> Floats:
        """Map gradients by masked weight [n, rows, columns] to descent directions of the shares [n, size]."""
        directions = self.left @ gradients @ self.right
        directions *= self.descent_signs
        return directions.reshape(-1, self.descent_signs.size)


def append_bias_inputs(inputs: Floats) -> Floats:
    """Extend a layer's inputs [positions, n, rows - BIAS_ROW_COUNT] by the constant inputs of its bias."""
    return np.concatenate([inputs, np.ones((*inputs.shape[:2], BIAS_ROW_COUNT), np.float32)], axis=2)


def _compute_whitening_matrix(values: Floats) -> Floats:
    rows = values.reshape(-1, values.shape[2])
    return compute_inverse_root(rows.T @ rows, WHITENING_DAMPING)


def is_whitened_by_tap(settings: TrainingSettings, layer_index: int) -> bool:
    """Whether the layer's `left` matrix is block diagonal, with the same block for each tap."""
    return settings.is_self_trained and 0 < layer_index < len(settings.channel_counts)


def _compute_input_matrix(settings: TrainingSettings, layer_index: int, inputs: Floats) -> Floats:
    if not is_whitened_by_tap(settings, layer_index):
        return _compute_whitening_matrix(append_bias_inputs(inputs))
    block = _compute_whitening_matrix(np.split(inputs, KERNEL_SIZE, axis=2)[KERNEL_SIZE // 2])
    matrix = BLOCK_BIAS_FACTOR * np.eye(inputs.shape[2] + BIAS_ROW_COUNT, dtype=np.float32)
    matrix[:-BIAS_ROW_COUNT, :-BIAS_ROW_COUNT] = np.kron(np.eye(KERNEL_SIZE), block)
    return matrix


@lru_cache(maxsize=4)
def _build_whiteners(settings: TrainingSettings, levels: bytes) -> list[LayerWhitener]:
    network = apply_mask(settings, get_kept_shares(settings, levels))
    features = np.frombuffer(settings.calibration_features, "<f2").reshape(-1, FEATURE_COUNT)
    forward = run_forward(network, features.astype(np.float32))
    probabilities = compute_probabilities(forward.logits)
    errors = run_backward(network, forward, np.sqrt(probabilities * (1 - probabilities)))
    signs = split_layers(settings, -np.sign(generate_weights(settings)))
    return [
        LayerWhitener(
            index,
            _compute_input_matrix(settings, index, forward.inputs[index]),
            _compute_whitening_matrix(errors[index]),
            signs[index],
        )
        for index in settings.voted_layer_indexes
    ]


def get_whiteners(settings: TrainingSettings, levels: bytes) -> list[LayerWhitener]:
    """Return one whitener per voted layer. The current `levels` matter only without `initial_levels`."""
    return _build_whiteners(settings, settings.initial_levels or levels)
