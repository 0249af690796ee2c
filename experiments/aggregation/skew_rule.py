"""A rule without trusted clips or histories: it bounds the votes on the most skewed directions among the
votes' principal components (journal/aggregation-rule.md).

    python -m benchmarks.attacks.sweep --results F --rules experiments.aggregation.skew_rule
"""

import numpy as np

from benchmarks.attacks.central_rule import CentralRound

MAX_COMPONENT_COUNT, COVARIANCE_MEMORY, ENERGY_RATIO = 128, 0.9, 1.5
WINDOW_ROUND_COUNTS, RANDOM_START_COUNT, SEARCH_STEP_COUNT, TAIL_SCORE = (1, 8), 24, 5, 1.5
KEPT_START_COUNT, MAX_OVERLAP, PROBE_COUNT = 8, 0.6, 2
BOUNDED_SCORE, REJECTED_SCORE = 4.0, 12.0


def scale_to_unit_length(rows):
    return rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), np.float32(1e-20))


def standardize_columns(values):
    """Return (robust scores [n, k], scales [k])."""
    offsets = values - np.median(values, axis=0)
    scales = 1.4826 * np.median(np.abs(offsets), axis=0) + np.float32(1e-9)
    return offsets / scales, scales


def limit_energies(scores):
    energies = np.square(scores).sum(axis=1) + np.float32(1e-9)
    return np.minimum(1, ENERGY_RATIO * np.median(energies) / energies)


def track_components(memory, rows, step):
    """Advance the decaying covariance by one subspace iteration; return the change of basis [k, k]."""
    if "basis" not in memory:
        count = min(MAX_COMPONENT_COUNT, 2 * len(rows) // 3)
        basis = scale_to_unit_length(np.linalg.eigh(rows @ rows.T)[1][:, -count:].T @ rows)
        memory |= {"basis": basis, "variances": np.zeros(count, np.float32), "window": []}
        memory["starts"] = np.zeros((0, count), np.float32)
    previous, share = memory["basis"], min(COVARIANCE_MEMORY, step / (step + 1))
    coordinates = rows @ previous.T
    weights = limit_energies(standardize_columns(coordinates)[0])
    image = share * memory["variances"][:, None] * previous
    image += (1 - share) * (coordinates.T * (weights / weights.sum())) @ rows
    squares, vectors = np.linalg.eigh((image @ image.T).astype(np.float64))
    memory["variances"] = np.sqrt(np.maximum(squares, 1e-12)).astype(np.float32)
    memory["basis"] = (vectors / memory["variances"]).T.astype(np.float32) @ image
    return previous @ memory["basis"].T


def search_skewed_directions(points, weights, starts):
    """Return (directions, cluster positions), both [c, k], by how far the mean exceeds the median."""
    shares = weights / weights.sum()
    centered = points - shares @ points
    covariance = (centered.T * shares) @ centered + 1e-5 * np.eye(points.shape[1], dtype=np.float32)
    root = np.linalg.cholesky(covariance)
    inverse = np.linalg.inv(root)
    whitened, directions = centered @ inverse.T, scale_to_unit_length(starts @ inverse.T)
    for _ in range(SEARCH_STEP_COUNT):
        tails = np.clip(standardize_columns(whitened @ directions.T)[0] / TAIL_SCORE - 1, 0, 1)
        directions = scale_to_unit_length((tails.T * shares) @ whitened)
    selected = []
    for direction in directions[np.argsort(-shares @ standardize_columns(whitened @ directions.T)[0])]:
        if all(direction @ other < MAX_OVERLAP for other in selected):
            selected.append(direction)
    kept = np.array(selected[:KEPT_START_COUNT])
    return kept @ inverse, kept @ root.T


def filter_votes(central: CentralRound) -> None:
    memory, rows = central.memory, central.votes - central.votes.mean(axis=0)
    change = track_components(memory, rows, central.context.publication.step)
    current, scales = standardize_columns(rows @ memory["basis"].T)
    energy_weights, points = limit_energies(current), scale_to_unit_length(current)
    window = [(values @ change, weights) for values, weights in memory["window"]]
    memory["window"] = window = [*window, (current * scales, energy_weights)][-max(WINDOW_ROUND_COUNTS) :]
    rng, probes, positions = np.random.default_rng(central.context.secret), [], []
    for round_count in WINDOW_ROUND_COUNTS:
        values, weights = (np.concatenate(parts) for parts in zip(*window[-round_count:], strict=True))
        starts = [memory["starts"] @ change / scales, rng.choice(points, RANDOM_START_COUNT) - points.mean(0)]
        found, clusters = search_skewed_directions(
            scale_to_unit_length(values / scales), weights, np.vstack(starts)
        )
        probes.append(found[:PROBE_COUNT])
        positions.append(clusters * scales)
    memory["starts"] = np.vstack(positions)
    scores = np.abs(standardize_columns(points @ np.vstack(probes).T)[0]).max(axis=1) / np.sqrt(
        energy_weights
    )
    central.trust = energy_weights**2 * BOUNDED_SCORE / np.maximum(scores, BOUNDED_SCORE)
    central.trust *= np.clip(2 * (1 - scores / REJECTED_SCORE), 0, 1)
