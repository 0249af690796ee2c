"""Colluders that choose their bits so that the votes sum to a target, but no two votes are correlated.

The dither is public, so an attacker can select each decoded value. A filter that looks for correlations
between votes sees nothing, while k such votes shift the tally by about sqrt(k) votes in every round.
"""

import numpy as np

from maskvote.simulation.attacks.view import AttackView, Votes
from maskvote.training.vote import VALUE_SCALE, decode_votes, encode_votes, get_thresholds

ORTHOGONAL_STRENGTH = 0.5  # the attack strength at which the votes are exactly uncorrelated
# -1 gives the decoded values the honest variance of 1/3, and +1 the largest possible variance of 7/3.
VOTE_ENERGY = -0.4  # gives 0.9, just below the energy limit of the filter
HONEST_VARIANCE = 1 / 3
DECORRELATION_STEP_COUNT, DECORRELATION_RATE = 12, 0.25


def _select_signs(priorities: Votes, thresholds: Votes, column_means: Votes) -> Votes:
    """Return signs [k, B] whose decoded columns average to `column_means`; high `priorities` get +1."""
    one_counts = np.rint(len(thresholds) * (column_means - thresholds.mean(axis=0) + 1) / 2)
    ordered = np.pad(np.sort(-priorities, axis=0), ((0, 1), (0, 0)), constant_values=np.inf)
    limits = np.take_along_axis(ordered, np.clip(one_counts, 0, len(thresholds)).astype(int)[None], axis=0)
    return np.where(-priorities < limits, np.float32(1), np.float32(-1))


def _craft_signs(
    thresholds: Votes, honest_mean: Votes, observed: Votes, shift: Votes, rng: np.random.Generator
) -> Votes:
    """Return signs [k, B] for the dither `thresholds` [k, B].

    The decoded rows average to `honest_mean` [B] plus `shift` [B] standard errors. Their deviations from that
    average are nearly orthogonal to each other and to the rows of `observed` [m, B].
    """
    noise = rng.uniform(-1, 1, thresholds.shape).astype(np.float32)
    priorities = VOTE_ENERGY * thresholds + (1.2 - abs(VOTE_ENERGY)) * noise
    energy = float(np.var(_select_signs(priorities, thresholds, honest_mean) + thresholds - honest_mean))
    # A lone attacker that observes only its own vote has no deviation from that mean, and so no shift.
    energy = max(energy, HONEST_VARIANCE)
    column_means = honest_mean + (energy / len(thresholds)) ** 0.5 * shift
    observed_gram = (observed @ observed.T).astype(np.float64)
    observed_gram += (1e-5 * np.trace(observed_gram) / len(observed) + 1e-9) * np.eye(len(observed))
    inverse_gram = np.linalg.inv(observed_gram).astype(np.float32)
    for step in range(DECORRELATION_STEP_COUNT):
        deviations = _select_signs(priorities, thresholds, column_means) + thresholds - column_means
        gram = deviations @ deviations.T
        np.fill_diagonal(gram, 0)
        gradient = deviations @ observed.T @ inverse_gram @ observed
        gradient += gram @ deviations / (energy * len(honest_mean))
        priorities -= DECORRELATION_RATE * (1 - step / DECORRELATION_STEP_COUNT) * gradient
    return _select_signs(priorities, thresholds, column_means)


def craft_orthogonal_votes(view: AttackView, target: Votes) -> Votes:
    """Return float32[a, V] for the common `target` float32[V]. A value of +1 or -1 determines its bit
    whatever the dither is."""
    settings, bit_count = view.settings, view.settings.vote_bit_count
    thresholds = get_thresholds(settings, view.round_number, view.sensor_indexes)[:, :bit_count]
    arguments = (settings, view.round_number, view.honest_indexes)
    honest = decode_votes(*arguments, encode_votes(*arguments, view.honest))
    observed = [
        view.references.basis,
        honest[: bit_count // 4],
        *([] if view.drift is None else [view.drift]),
    ]
    rows = np.vstack(observed)
    rows /= np.linalg.norm(rows, axis=1, keepdims=True) + np.float32(1e-20)
    shift = np.float32(view.attack.strength / ORTHOGONAL_STRENGTH) * target
    return _craft_signs(
        np.divide(thresholds, VALUE_SCALE, dtype=np.float32), honest.mean(axis=0), rows, shift, view.rng
    )
