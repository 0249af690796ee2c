"""The sensor filter and the recovery vote of the first release, on one-bit votes
(journal/aggregation-rule.md).

    python -m benchmarks.attacks.sweep --results F --rules experiments.aggregation.first_rule.rule

Every vote is revealed, so its audit would bind exactly. Its district filter and step veto are not ported.
"""

import numpy as np

from benchmarks.attacks.central_rule import CentralRound
from experiments.aggregation.first_rule import drift, history, outlier_filter
from experiments.aggregation.first_rule.probe_fitting import fit_probes
from experiments.aggregation.first_rule.reference_vectors import compute_reference_vectors
from experiments.aggregation.first_rule.reputation import calibrate_reputation
from experiments.aggregation.first_rule.whitening import whiten_rows
from maskvote.aggregation.pseudo_counts import count_votes
from maskvote.training.cohort import STRATUM_COUNT
from maskvote.training.vote import NOISE_VARIANCE

PRIOR_ROW_COUNT, MAX_MEAN_SQUARE, MEAN_SQUARE_MARGIN, MEDIAN_ENERGY_FACTOR = 20, 0.88, 4.0, 1.15


def filter_votes(central: CentralRound) -> np.ndarray:
    memory, context, votes = central.memory, central.context, central.votes
    (vote_count, bit_count), probe = votes.shape, history.REPUTATION_PROBE
    stored = history.resize_history(memory.get("history", b""), len(context.sensor_cells))
    rows = history.select_rows(history.decode_history(stored), central.sensor_indexes)
    sizes = np.bincount(
        context.sensor_cells[context.sensor_cells >= 0] // STRATUM_COUNT,
        minlength=len(context.cohort.plan.get_cells()),
    )
    # With a cohort most districts have no vote in one round, so coverage counts those that ever had one.
    memory["reporting"] = np.union1d(memory.get("reporting", central.districts), central.districts)
    coverage = sizes[memory["reporting"]].sum() / sizes.sum()
    strictness = outlier_filter.compute_strictness(coverage)
    factors = outlier_filter.limit_largest_districts(np.bincount(central.districts), strictness, coverage)
    central.weights = central.weights * factors[central.districts]

    references = compute_reference_vectors(central.settings, context.publication, context.trusted)
    whitened = whiten_rows(votes.copy(), np.minimum(central.weights, 1), references.anchors, None)
    previous_drift = memory.get("drift", np.zeros(bit_count, np.float32))
    fit = fit_probes(whitened, rows, references.trusted_vote, previous_drift)
    scores = fit.deviations * fit.compute_gains(NOISE_VARIANCE**0.5)
    scores *= (vote_count / (vote_count + PRIOR_ROW_COUNT)) ** 0.5
    offset, factor = calibrate_reputation(rows, scores, whitened.shares, references.trusted_vote)
    scores[:, probe] = (scores[:, probe] - offset) * factor
    next_drift = drift.add_followers(
        previous_drift, whitened, rows, history.quantize_scores(scores), strictness
    )
    energies = np.vecdot(votes, votes)
    limit = MAX_MEAN_SQUARE * bit_count + MEAN_SQUARE_MARGIN * bit_count**0.5
    scores[energies > max(limit, MEDIAN_ENERGY_FACTOR * np.median(energies)), -1] = history.SCORE_LIMIT
    scores = history.quantize_scores(scores)

    central.trust = outlier_filter.compute_trust(rows, scores, strictness)
    central.weights = outlier_filter.prefer_reputable_rows(central.weights, rows, scores, strictness)
    mean_vote = count_votes(votes, central.weights * central.trust).compute_mean_vote()
    memory["history"] = history.record_round(stored, central.sensor_indexes, scores, central.trust)
    memory["drift"] = drift.add_tally(next_drift, mean_vote, references.anchors)
    return mean_vote + references.recovery_vote
