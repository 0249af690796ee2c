"""The derivatives of a view's logit by its features."""

from functools import lru_cache

import numpy as np

from maskvote.model.network import Floats, MaskedNetwork, run_backward, run_forward
from maskvote.model.scaling import INPUT_LIMIT, FeatureScaling, scale_features

_FEATURE_STEP = 0.01  # keeps every input within INPUT_LIMIT


def _join_positions(values: Floats) -> Floats:
    """Map [positions, n, INPUT_COUNT] to [n, positions * INPUT_COUNT]."""
    return values.transpose(1, 0, 2).reshape(values.shape[1], -1)


@lru_cache(maxsize=2)
def _build_input_jacobian(scaling: FeatureScaling) -> Floats:
    """Return float32[positions * INPUT_COUNT, FEATURE_COUNT]. scale_features is affine until it clips."""
    offsets = np.frombuffer(scaling.offsets, "<f4")
    steps = np.float32(_FEATURE_STEP) * np.eye(len(offsets) + 1, len(offsets), dtype=np.float32)
    inputs = _join_positions(scale_features(scaling, offsets + steps))
    return np.ascontiguousarray((inputs[:-1] - inputs[-1]).T / np.float32(_FEATURE_STEP))


def compute_feature_gradients(network: MaskedNetwork, features: Floats) -> tuple[Floats, Floats]:
    """Return (logits [n], their derivatives [n, FEATURE_COUNT]) of single views that cover all used bands."""
    forward = run_forward(network, features)
    errors, inputs = run_backward(network, forward, np.ones(len(features), np.float32))[0], forward.inputs[0]
    input_errors = (errors.reshape(-1, errors.shape[2]) @ network.matrices[0].T).reshape(inputs.shape)
    input_errors *= np.abs(inputs) < INPUT_LIMIT
    return forward.logits, _join_positions(input_errors) @ _build_input_jacobian(network.settings.scaling)
