"""Linear algebra that turns a gradient or a tally float32[W] into a better step direction."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.mask import Publication
from maskvote.model.network import compute_probabilities, generate_weights, split_layers
from maskvote.model.settings import TrainingSettings
from maskvote.training.local_training import compute_clip_gradients

Floats = NDArray[np.float32]
# Per voted layer, (J [k, layer size], inverse(J J^T + damping) [k, k]). J^T J is the layer's Gauss-Newton
# matrix on k clips, in the coordinates of a vote.
CurvatureFactors = list[tuple[Floats, Floats]]

NEWTON_SCHULZ_STEP_COUNT = 3
CURVATURE_CLIP_COUNT = 100
CURVATURE_DAMPING = 12.0  # in mean eigenvalues; a direction of that curvature is halved


def orthogonalize_layers(settings: TrainingSettings, direction: Floats) -> Floats:
    """Return `direction` with each layer's singular values equalized and its RMS set to 1.

    The Newton-Schulz iteration is that of Muon (Jordan et al., 2024).
    """
    signs = np.sign(generate_weights(settings))
    result = direction * signs
    for layer in split_layers(settings, result):
        if not (norm := np.linalg.norm(layer)):
            continue
        matrix = layer / (norm + 1e-12)
        for _ in range(NEWTON_SCHULZ_STEP_COUNT):
            gram = matrix.T @ matrix
            matrix = 3.4445 * matrix + matrix @ (2.0315 * gram @ gram - 4.775 * gram)
        layer[:] = matrix * (matrix.size**0.5 / (np.linalg.norm(matrix) + 1e-12))
    return result * signs


@lru_cache(maxsize=2)
def _build_curvature_factors(
    settings: TrainingSettings, levels: bytes, step: int, feature_bytes: bytes, shape: tuple[int, ...]
) -> CurvatureFactors:
    features = np.frombuffer(feature_bytes, np.float32).reshape(shape)
    logits, layers = compute_clip_gradients(settings, Publication(levels, step, 0.0), features)
    probabilities = compute_probabilities(logits)
    deviations = np.sqrt(probabilities * (1 - probabilities))[:, None]
    factors = []
    for rows in layers:
        rows *= deviations
        rows *= rows.shape[1] ** 0.5 / (float(np.linalg.norm(rows)) + 1e-12)
        gram = rows @ rows.T + CURVATURE_DAMPING * np.eye(len(rows), dtype=np.float32)
        factors.append((rows, np.linalg.inv(gram).astype(np.float32)))
    return factors


def get_curvature_factors(
    settings: TrainingSettings, levels: bytes, step: int, features: Floats
) -> CurvatureFactors:
    """Return the curvature of the loss on up to CURVATURE_CLIP_COUNT of `features`; `step` selects them.

    The result does not depend on the round's votes and is cached, so a caller can compute it in advance.
    """
    stride = -(-len(features) // CURVATURE_CLIP_COUNT)
    selected = features[step % stride :: stride]
    return _build_curvature_factors(
        settings, levels, step, selected.astype(np.float32).tobytes(), selected.shape
    )


def damp_high_curvature(settings: TrainingSettings, factors: CurvatureFactors, direction: Floats) -> Floats:
    """Return each layer of `direction` times the inverse of (I + J^T J / damping), by the Woodbury identity.

    A few directions, such as the one that moves all scores together, dominate a tally and overshoot at any
    useful step size. No direction is amplified. One matrix for all layers can turn the output layer uphill,
    which diverges once each layer is normalized (journal/curvature-and-rotation.md).
    """
    result = direction.copy()
    layers = split_layers(settings, result)
    for index, (rows, inverse_gram) in zip(settings.voted_layer_indexes, factors, strict=True):
        layer = layers[index]
        with np.errstate(
            invalid="ignore"
        ):  # OpenBLAS can set this flag spuriously for a matrix of 5 columns.
            layer -= ((inverse_gram @ (rows @ layer.ravel())) @ rows).reshape(layer.shape)
    return result
