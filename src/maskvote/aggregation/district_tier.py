"""The filter over districts: the same function as at a gateway, with the districts' tallies as rows."""

import numpy as np

from maskvote.aggregation.history import FIXED_PROBE_COUNT, PROBE_COUNT, History, decode_history, select_rows
from maskvote.aggregation.outlier_filter import FilterResult, ProbeSet, filter_rows
from maskvote.aggregation.probe_fitting import fit_probes
from maskvote.aggregation.reports import Reports
from maskvote.aggregation.round_messages import Guidance, Probes, RoundPlan
from maskvote.aggregation.round_state import LearningState
from maskvote.aggregation.whitening import whiten_rows

# With fewer districts, an honest one cannot be told from a deviating one; the audit still applies.
MIN_DISTRICT_COUNT = 6
FIT_DISTRICT_COUNT = 128
# Floors on the scale, relative to one vote's spread and to the median district's distance from the mean.
SENSOR_SCALE_FLOOR, DISTANCE_SCALE_FLOOR = 1.5, 1.0
# A mean of few votes varies more; with this many, its variance is taken as twice that of a large district.
PRIOR_VOTE_COUNT = 6.0


def _fit_district_probes(
    reports: Reports, history: History, guidance: Guidance, vote_variance: float
) -> ProbeSet:
    mean_votes, weights = reports.rows.mean_votes, reports.weights
    masses = reports.masses
    fitted = np.argsort(-masses, kind="stable")[: min(FIT_DISTRICT_COUNT, np.count_nonzero(masses))]
    noise_variances = vote_variance * (weights.squares / (np.square(weights.sums) + 1e-20)).mean(axis=1)
    noise_energies = mean_votes.shape[1] * noise_variances[fitted]
    anchors = guidance.decode_anchors(mean_votes.shape[1])
    whitened = whiten_rows(mean_votes[fitted], masses[fitted], anchors, noise_energies)
    fit = fit_probes(whitened, history[fitted], *np.zeros((2, mean_votes.shape[1]), np.float32))
    median_distance = float(np.sqrt(np.median(whitened.energies - whitened.noise_energies)))
    gains = fit.compute_gains(
        max(SENSOR_SCALE_FLOOR * vote_variance**0.5, DISTANCE_SCALE_FLOOR * median_distance)
    )
    vote_counts = np.square(weights.sums.sum(axis=1)) / (weights.squares.sum(axis=1) + 1e-20)
    confidences = np.sqrt(vote_counts / (vote_counts + PRIOR_VOTE_COUNT))
    offsets = np.tile(fit.centers, (len(masses), 1))
    offsets[fitted] += fit.self_terms
    # A district's weight already reflects its sensors' reputation and drift, which must not count twice.
    gains[:FIXED_PROBE_COUNT] = 0
    return ProbeSet(fit.directions, offsets, confidences[:, None] * gains)


def filter_districts(state: LearningState, plan: RoundPlan, probes: Probes, reports: Reports) -> FilterResult:
    """Filter and aggregate the districts. Every score is 0 if the sensor tier had no fit, as with rule
    "mean"."""
    district_count, weight_count = reports.rows.mean_votes.shape
    masses = reports.masses
    history = select_rows(decode_history(state.district_history), reports.districts)
    if np.count_nonzero(masses) >= MIN_DISTRICT_COUNT and probes.residual_variance:
        probe_set = _fit_district_probes(reports, history, plan.guidance, probes.residual_variance)
    else:
        zeros = np.zeros((district_count, PROBE_COUNT), np.float32)
        directions = np.zeros((PROBE_COUNT, weight_count), np.float32)
        probe_set = ProbeSet(directions, zeros, zeros)
    return filter_rows(reports.rows, masses, history, probe_set)
