"""The frozen signed-constant network, its forward pass and its gradient.

Layers, on inputs [positions, INPUT_COUNT]. f(z) = max(z, 0) - ACTIVATION_OFFSET follows all but the last.

    patch layer    a matrix applied at each position; then the maximum of positions 2q and 2q + 1,
                   minus PAIR_OFFSET
    convolutions   output q reads positions 2q - 1, 2q and 2q + 1 (0 outside), rows ordered (tap, channel)
    global pool    the maximum of each channel over all positions, minus POOL_OFFSET
    hidden layer, output layer

The offsets keep activations near zero mean, which a mask could achieve only coarsely with its bias rows.

At width 32 the layers are:

- At each window of bands: 23 x 64, followed by ReLU, maximum of each pair.
- Convolution, kernel 3, stride 2: 194 x 32, followed by ReLU.
- Convolution: 98 x 32, followed by ReLU.
- Convolution: 98 x 32, followed by ReLU, maximum over positions.
- Hidden: 34 x 32, followed by ReLU.
- Output: 34 x 1, followed by the comparison with the threshold.

The last two rows of a layer are biases. A weight's magnitude is 1.8 / sqrt(rows), or 2.3 / sqrt(rows) in the
output layer. Layers without votes stay as in version 0 until the distillation.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.public_random import WEIGHT_STREAM, derive_key, generate_words
from maskvote.model.scaling import scale_features
from maskvote.model.settings import BIAS_ROW_COUNT, KERNEL_SIZE, TrainingSettings
from maskvote.model.views import as_views, combine_view_scores, flatten_views

Floats = NDArray[np.float32]

ACTIVATION_OFFSET, PAIR_OFFSET, POOL_OFFSET = 0.4, 0.2, 0.5
HIDDEN_GAIN, OUTPUT_GAIN = 1.8, 2.3  # a layer's weight magnitude is its gain / sqrt(row count)
_BLOCK_CLIP_COUNT = 64  # keeps the activations in the L2 cache


def get_weight_magnitudes(settings: TrainingSettings) -> list[float]:
    """Return the magnitude of the frozen weights of each layer."""
    gains = [HIDDEN_GAIN] * (len(settings.layer_shapes) - 1) + [OUTPUT_GAIN]
    return [gain / rows**0.5 for gain, (rows, _) in zip(gains, settings.layer_shapes, strict=True)]


@lru_cache(maxsize=16)
def generate_weights(settings: TrainingSettings) -> Floats:
    """Return the frozen weights float32[W], layer by layer in row-major order."""
    words = generate_words(derive_key(settings.seed, WEIGHT_STREAM), np.arange(settings.weight_count))
    magnitudes = np.repeat(get_weight_magnitudes(settings), settings.layer_sizes)
    weights = np.where(words >> np.uint64(63), magnitudes, -magnitudes).astype(np.float32)
    weights.flags.writeable = False
    return weights


def split_layers(settings: TrainingSettings, values: Floats) -> list[Floats]:
    """Return views of `values` float32[W] with the shapes settings.layer_shapes."""
    layers, start = [], 0
    for rows, columns in settings.layer_shapes:
        layers.append(values[start : start + rows * columns].reshape(rows, columns))
        start += rows * columns
    return layers


@dataclass(frozen=True)
class MaskedNetwork:
    settings: TrainingSettings
    matrices: list[Floats]  # per layer, without the bias rows
    biases: list[Floats]  # per layer, the sum of the bias rows


def apply_mask(settings: TrainingSettings, mask: NDArray[np.floating]) -> MaskedNetwork:
    """`mask` float[W] is the kept share of each frozen weight."""
    layers = split_layers(settings, generate_weights(settings) * mask.astype(np.float32))
    matrices = [layer[:-BIAS_ROW_COUNT] for layer in layers]
    return MaskedNetwork(settings, matrices, [layer[-BIAS_ROW_COUNT:].sum(0) for layer in layers])


@dataclass(frozen=True)
class ForwardPass:
    """Per layer, float32[positions, n, ...]: positions come first so that their slices are contiguous."""

    inputs: list[Floats]
    outputs: list[Floats]  # before the activation function

    @property
    def logits(self) -> Floats:
        return self.outputs[-1][0, :, 0]


def _multiply(values: Floats, matrix: Floats) -> Floats:
    return (values.reshape(-1, len(matrix)) @ matrix).reshape(*values.shape[:2], matrix.shape[1])


def add_bias(values: Floats, bias: Floats) -> None:
    """Add bias[C] to values[P, n, C] in place. NumPy's inner loop then covers n * C elements, not C."""
    values += bias[None].repeat(values.shape[1], axis=0)


def _unfold(values: Floats) -> Floats:
    """Map [P, n, C] to the convolution's rows [ceil(P / 2), n, KERNEL_SIZE * C]."""
    position_count, clip_count, channel_count = values.shape
    rows = np.zeros(((position_count + 1) // 2, clip_count, KERNEL_SIZE, channel_count), np.float32)
    rows[1:, :, 0] = values[1:-1:2]
    rows[:, :, 1] = values[::2]
    rows[: position_count // 2, :, 2] = values[1::2]
    return rows.reshape(len(rows), clip_count, KERNEL_SIZE * channel_count)


def _fold(errors: Floats, position_count: int) -> Floats:
    """Apply the transpose of _unfold."""
    rows = errors.reshape(*errors.shape[:2], KERNEL_SIZE, errors.shape[2] // KERNEL_SIZE)
    values = np.empty((position_count, rows.shape[1], rows.shape[3]), np.float32)
    values[::2] = rows[:, :, 1]
    values[1::2] = rows[: position_count // 2, :, 2]
    values[1:-1:2] += rows[1:, :, 0]
    return values


def run_forward(network: MaskedNetwork, features: Floats) -> ForwardPass:
    hidden_index = len(network.matrices) - 2
    values = scale_features(network.settings.scaling, features)
    result = ForwardPass([], [])
    for index, (matrix, bias) in enumerate(zip(network.matrices, network.biases, strict=True)):
        offset = ACTIVATION_OFFSET
        if index == 1:
            values, offset = np.maximum(values[::2], values[1::2]), offset + PAIR_OFFSET
        if index == hidden_index:
            values, offset = values.max(0, keepdims=True), offset + POOL_OFFSET
        if index > 0:
            activations = np.zeros(values.shape, np.float32)  # A scalar 0 would take four times as long.
            values = np.maximum(values, activations, out=activations)
            values -= offset
        result.inputs.append(_unfold(values) if 0 < index < hidden_index else values)
        values = _multiply(result.inputs[-1], matrix)
        add_bias(values, bias)
        result.outputs.append(values)
    return result


def run_highest_view(network: MaskedNetwork, features: Floats) -> ForwardPass:
    """Return the forward pass of each clip's view with the highest logit, which is the clip's score."""
    views = as_views(features)
    forward = run_forward(network, flatten_views(views))
    rows = views.shape[1] * np.arange(len(views)) + forward.logits.reshape(views.shape[:2]).argmax(axis=1)
    return ForwardPass(
        *([layer.take(rows, axis=1) for layer in part] for part in (forward.inputs, forward.outputs))
    )


def run_backward(
    network: MaskedNetwork, forward: ForwardPass, logit_errors: Floats, first_layer: int = 0
) -> list[Floats]:
    """Return the derivatives of logit_errors[n] @ logits with respect to forward.outputs[first_layer:]."""
    hidden_index = len(network.matrices) - 2
    errors = [logit_errors.astype(np.float32).reshape(1, -1, 1)]
    for index in range(len(network.matrices) - 1, first_layer, -1):
        outputs = forward.outputs[index - 1]
        values = _multiply(errors[-1], network.matrices[index].T)
        is_active = outputs > 0
        if index == hidden_index:
            is_active &= outputs == outputs.max(0)
        elif index == 1:
            values = _fold(values, len(outputs) // 2).repeat(2, axis=0)
            is_even_larger = outputs[::2] >= outputs[1::2]
            is_active[::2] &= is_even_larger
            is_active[1::2] &= ~is_even_larger
        elif index < hidden_index:
            values = _fold(values, len(outputs))
        errors.append(values * is_active)
    return errors[::-1]


def compute_weight_gradients(forward: ForwardPass, errors: list[Floats]) -> list[Floats]:
    """Return the gradients by the masked weights of the last len(errors) layers, in settings.layer_shapes."""
    gradients, ones = [], np.ones(errors[0].shape[0] * errors[0].shape[1], np.float32)
    for inputs, layer_errors in zip(forward.inputs[-len(errors) :], errors, strict=True):
        rows = layer_errors.reshape(-1, layer_errors.shape[2])
        gradient = np.empty((inputs.shape[2] + BIAS_ROW_COUNT, rows.shape[1]), np.float32)
        np.matmul(inputs.reshape(-1, inputs.shape[2]).T, rows, out=gradient[:-BIAS_ROW_COUNT])
        gradient[-BIAS_ROW_COUNT:] = ones[: len(rows)] @ rows
        gradients.append(gradient)
    return gradients


def compute_probabilities(logits: Floats) -> Floats:
    return np.asarray(0.5 + 0.5 * np.tanh(0.5 * logits), np.float32)


def _list_blocks(clip_count: int) -> list[slice]:
    return [slice(start, start + _BLOCK_CLIP_COUNT) for start in range(0, clip_count, _BLOCK_CLIP_COUNT)]


def compute_logits(network: MaskedNetwork, features: Floats) -> Floats:
    """Map single views float32[n, FEATURE_COUNT] to float32[n]."""
    logits = np.empty(len(features), np.float32)
    for block in _list_blocks(len(features)):
        logits[block] = run_forward(network, features[block]).logits
    return logits


def compute_scores(settings: TrainingSettings, mask: NDArray[np.floating], features: Floats) -> Floats:
    """Return the clips' scores float32[n]; `mask` float[W] is the kept share of each frozen weight."""
    views = as_views(features)
    logits = compute_logits(apply_mask(settings, mask), flatten_views(views))
    return combine_view_scores(logits.reshape(views.shape[:2]))


def compute_cross_entropy_gradient(
    network: MaskedNetwork, features: Floats, labels: NDArray[np.bool_], clip_weights: Floats
) -> tuple[Floats, Floats]:
    """Return the derivatives of sum(clip_weights * cross-entropy): (by masked weight [W], by logit [n])."""
    gradient = np.zeros(network.settings.weight_count, np.float32)
    logit_errors = np.empty(len(labels), np.float32)
    for block in _list_blocks(len(labels)):
        forward = run_highest_view(network, features[block])
        logit_errors[block] = (compute_probabilities(forward.logits) - labels[block]) * clip_weights[block]
        layers = compute_weight_gradients(forward, run_backward(network, forward, logit_errors[block]))
        gradient += np.concatenate([layer.ravel() for layer in layers])
    return gradient, logit_errors


def compute_mask_gradient(
    settings: TrainingSettings,
    mask: Floats,
    features: Floats,
    labels: NDArray[np.bool_],
    clip_weights: Floats,
) -> Floats:
    """Return the gradient float32[W] of sum(clip_weights * cross-entropy) with respect to `mask`."""
    gradient, _ = compute_cross_entropy_gradient(apply_mask(settings, mask), features, labels, clip_weights)
    return gradient * generate_weights(settings)
