"""The filter over sensors: the cloud fits probes on the fleet's sample, and each gateway scores its own
votes."""

import math

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.drift import add_followers, decode_drift, encode_drift
from maskvote.aggregation.history import (
    FIXED_PROBE_COUNT,
    PROBE_COUNT,
    REPUTATION_PROBE,
    SCORE_UNIT,
    compute_participation_weights,
    decode_history,
    quantize_scores,
    select_rows,
)
from maskvote.aggregation.outlier_filter import (
    ProbeSet,
    compute_strictness,
    filter_rows,
    limit_largest_districts,
)
from maskvote.aggregation.probe_fitting import compute_weighted_median, fit_probes
from maskvote.aggregation.pseudo_counts import Floats, SensorRows
from maskvote.aggregation.quantization import (
    decode_directions,
    encode_directions,
    quantize_vector,
    round_directions,
)
from maskvote.aggregation.reputation import calibrate_reputation
from maskvote.aggregation.round_messages import (
    DistrictSummary,
    DistrictTally,
    DistrictVotes,
    Probes,
    RoundPlan,
)
from maskvote.aggregation.round_state import LearningState
from maskvote.aggregation.sampling import compute_sample_rate, merge_samples
from maskvote.aggregation.vote_matrix import VoteMatrix, decode_votes
from maskvote.aggregation.whitening import whiten_rows
from maskvote.model.settings import TrainingSettings
from maskvote.training.vote import NOISE_VARIANCE, VALUE_SCALE

# Below this many sampled votes in a weight group, a median says too little to remove anyone.
MIN_FIT_ROW_COUNT = 10
# A scale from few rows is uncertain; with this many, the variance is taken as twice its estimate.
PRIOR_ROW_COUNT = 20
# A decoded honest vote has a mean square of at most 0.85, give or take 1 / sqrt(bit count). Bits chosen to
# match their dither reach 2.3 and push harder. The limit rises if the whole fleet's votes are larger.
MAX_MEAN_SQUARE, MEAN_SQUARE_MARGIN, MEDIAN_ENERGY_FACTOR = 0.88, 4.0, 1.15

Indexes = NDArray[np.int64]


def _compute_energy_limit(sample: VoteMatrix, weights: Floats) -> float:
    bit_count = len(sample.blocks[0].columns)
    honest_limit = MAX_MEAN_SQUARE * bit_count + MEAN_SQUARE_MARGIN * math.sqrt(bit_count)
    energies = sample.compute_row_energies().astype(np.float32)[:, None]
    return max(honest_limit, MEDIAN_ENERGY_FACTOR * float(compute_weighted_median(energies, weights)[0]))


def _limit_district_shares(
    sampled: Indexes, voters: dict[int, Indexes], strictness: float, coverage: float
) -> Floats:
    """Return the factor of limit_largest_districts for each `sampled` sensor."""
    counts = np.array([len(indexes) for indexes in voters.values()], np.int64)
    indexes = np.concatenate([np.empty(0, np.int64), *voters.values()])
    factors = np.empty(indexes.max(initial=0) + 1, np.float32)
    factors[indexes] = np.repeat(limit_largest_districts(counts, strictness, coverage), counts)
    return factors[sampled]


def build_probes(
    settings: TrainingSettings,
    state: LearningState,
    plan: RoundPlan,
    summaries: dict[int, DistrictSummary],
    voters: dict[int, Indexes],
) -> Probes:
    """Fit the probes on the validated `summaries`; votes of different weight groups share no bit, so each
    group has its own fit."""
    if settings.rule == "mean":
        return Probes()
    sensor_indexes, payloads = merge_samples(settings, plan, summaries, voters)
    history = select_rows(decode_history(state.sensor_history), sensor_indexes)
    # Attackers that return from a silence must not gain weight in the medians.
    weights = np.minimum(compute_participation_weights(history, plan.mean_participation_rate), 1)
    strictness = compute_strictness(state.coverage)
    if strictness:
        weights *= _limit_district_shares(sensor_indexes, voters, strictness, state.coverage)
    anchors = plan.guidance.decode_anchors(settings.vote_bit_count)
    trusted_vote = np.frombuffer(plan.guidance.trusted_vote, "<f4")
    matrix = decode_votes(settings, plan.round_number, sensor_indexes, payloads)
    blocks = matrix.blocks
    directions = round_directions(np.zeros((PROBE_COUNT, settings.vote_bit_count), np.float32))
    centers, gains = np.zeros((2, len(blocks), PROBE_COUNT), np.float32)
    self_terms = np.zeros((len(sensor_indexes), PROBE_COUNT), np.int8)
    residual_variances, drift = [], decode_drift(state.drift, settings.vote_bit_count)
    for group, block in enumerate(blocks):
        if len(block.rows) < MIN_FIT_ROW_COUNT or not len(block.columns):
            continue
        rows = np.multiply(block.values, 1 / VALUE_SCALE, dtype=np.float32)
        whitened = whiten_rows(rows, weights[block.rows], anchors.take(block.columns, axis=1), None)
        fit = fit_probes(whitened, history[block.rows], trusted_vote[block.columns], drift[block.columns])
        directions[:, block.columns], centers[group] = fit.directions, fit.centers
        confidence = math.sqrt(len(rows) / (len(rows) + PRIOR_ROW_COUNT))
        gains[group] = confidence * fit.compute_gains(math.sqrt(NOISE_VARIANCE))
        self_terms[block.rows] = quantize_scores(fit.self_terms * np.abs(gains[group]))
        scores = fit.deviations * gains[group]
        offset, factor = calibrate_reputation(history[block.rows], scores, whitened.shares, trusted_vote)
        centers[group, REPUTATION_PROBE] += offset / gains[group, REPUTATION_PROBE]
        gains[group, REPUTATION_PROBE] *= factor
        scores[:, REPUTATION_PROBE] = (scores[:, REPUTATION_PROBE] - offset) * factor
        drift[block.columns] = add_followers(
            drift[block.columns], whitened, history[block.rows], quantize_scores(scores), strictness
        )
        residual_variances.append(whitened.residual_variance)
    if not residual_variances:
        return Probes(
            sampled_sensors=sensor_indexes.astype("<u4").tobytes(),
            sample_payloads=payloads.tobytes(),
            sample_rate=compute_sample_rate(plan, voters),
        )
    return Probes(
        encode_directions(directions),
        centers.astype("<f4").tobytes(),
        gains.astype("<f4").tobytes(),
        sensor_indexes.astype("<u4").tobytes(),
        self_terms[:, FIXED_PROBE_COUNT:].tobytes(),
        strictness,
        max(residual_variances),
        payloads.tobytes(),
        compute_sample_rate(plan, voters),
        encode_drift(drift),
        _compute_energy_limit(matrix, weights),
    )


def expand_probes(probes: Probes, matrix: VoteMatrix, sensor_indexes: Indexes) -> ProbeSet:
    """Return the probes with the offsets and gains of each row of `matrix`."""
    offsets, gains = np.zeros((2, matrix.row_count, PROBE_COUNT), np.float32)
    if not probes.directions:
        return ProbeSet(np.zeros((PROBE_COUNT, matrix.weight_count), np.float32), offsets, gains)
    group_centers = np.frombuffer(probes.centers, "<f4").reshape(-1, PROBE_COUNT)
    group_gains = np.frombuffer(probes.gains, "<f4").reshape(-1, PROBE_COUNT)
    for group, block in enumerate(matrix.blocks):
        offsets[block.rows], gains[block.rows] = group_centers[group], group_gains[group]
    sampled = np.frombuffer(probes.sampled_sensors, "<u4")
    sample_rows = sampled.searchsorted(sensor_indexes)
    (rows,) = (sampled.searchsorted(sensor_indexes, "right") > sample_rows).nonzero()
    self_terms = np.frombuffer(probes.self_terms, np.int8).reshape(-1, PROBE_COUNT - FIXED_PROBE_COUNT)
    units = np.float32(SCORE_UNIT) / np.maximum(np.abs(gains[rows, FIXED_PROBE_COUNT:]), 1e-20)
    offsets[rows, FIXED_PROBE_COUNT:] += self_terms[sample_rows[rows]] * units
    directions = decode_directions(probes.directions, matrix.weight_count)
    return ProbeSet(directions, offsets, gains, probes.strictness, probes.energy_limit)


def filter_district(
    settings: TrainingSettings, plan: RoundPlan, history: bytes, probes: Probes, votes: DistrictVotes
) -> DistrictTally:
    """Second pass, at a gateway: score every vote against the fleet and count the trusted weight."""
    rows = select_rows(decode_history(history), votes.positions)
    matrix = decode_votes(settings, votes.round_number, votes.sensor_indexes, votes.payloads)
    weights = compute_participation_weights(rows, plan.mean_participation_rate)
    result = filter_rows(
        SensorRows(matrix), weights, rows, expand_probes(probes, matrix, votes.sensor_indexes)
    )
    return DistrictTally(quantize_vector(result.pseudo_counts.compute_mean_vote()), result.scores.tobytes())
