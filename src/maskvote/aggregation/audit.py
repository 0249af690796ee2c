"""Checks each district's tally against the votes that its gateway revealed.

A tally is split into its revealed votes, which the cloud weighs itself, and the rest. The mean of the rest
differs from that of the revealed votes only by sampling error, however unusual the district is. A larger
difference is clipped, so a gateway can move the result only as far as its revealed votes go.

The cloud's trust uses secret clips and reputations, which gateways lack. What it changes in the revealed
votes is extrapolated to the rest: the difference estimator of survey sampling.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.probe_fitting import ProbeFit
from maskvote.aggregation.probes import RowPriors
from maskvote.aggregation.pseudo_counts import count_votes
from maskvote.aggregation.quantization import dequantize_vector
from maskvote.aggregation.tally import FULL_TRUST, DistrictTally
from maskvote.model.network import Floats
from maskvote.training.cohort import STRATUM_COUNT, Indexes
from maskvote.training.vote import MAX_VALUE, NOISE_VARIANCE

MAX_VARIANCE = 1 + NOISE_VARIANCE  # per bit, of any sampled votes
ROUNDING_VARIANCE = (MAX_VALUE / 254) ** 2  # bounds the error of a tally's int8 values
# A report fails if its error exceeds the limit by this factor. Revealed votes are also assumed to have at
# least their expected weight divided by it, so that a gateway gains little by withholding them.
TOLERANCE_FACTOR = 3.0


@dataclass(frozen=True)
class AuditedVoters:
    """The n voters of m reports, report by report: their report's position, their stratum, their weight, the
    weight that the first pass told the gateway, and whether their vote is revealed."""

    rows: Indexes
    strata: Indexes
    weights: Floats
    gateway_weights: Floats
    is_revealed: NDArray[np.bool_]


@dataclass(frozen=True)
class AuditedReports:
    """`mean_votes` is float32[m, V], `masses` [m] the weight that the gateway tier kept, and `trust` [n]."""

    mean_votes: Floats
    priors: RowPriors
    masses: Floats
    has_failed: NDArray[np.bool_]
    trust: Floats


def _sum_by_row(rows: Indexes, columns: Sequence[Floats] | Floats, row_count: int) -> Floats:
    """Return float32[len(columns), row_count]."""
    return np.array([np.bincount(rows, column, row_count) for column in columns], np.float32)


def audit_tallies(
    tallies: Sequence[DistrictTally],
    voters: AuditedVoters,
    fit: ProbeFit,
    sample_share: float,
    reputations: Floats,
) -> AuditedReports:
    """`fit.sample` has the revealed votes in the order of `voters`; `reputations` [m] are the districts'."""
    votes, revealed, count = fit.sample.votes, voters.is_revealed, len(tallies)
    trust = np.frombuffer(b"".join(tally.trust for tally in tallies), np.uint8).astype(np.float32)
    trust /= FULL_TRUST
    claimed = voters.gateway_weights * trust
    trust[revealed] = fit.assessment.trust
    verified = voters.weights * trust
    hidden_weights, revealed_weights, hidden_squares, revealed_squares = _sum_by_row(
        voters.rows,
        [voters.weights**power * flags for power in (1, 2) for flags in (~revealed, revealed)],
        count,
    )
    masses, hidden_masses, claimed_masses, claimed_hidden = _sum_by_row(
        voters.rows, [verified, verified * ~revealed, claimed, claimed * ~revealed], count
    )
    units = np.divide(hidden_masses, claimed_hidden, out=np.ones(count, np.float32), where=hidden_masses > 0)
    claimed, claimed_masses = claimed * units[voters.rows], claimed_masses * units
    # The fleet's mean vote fills up a sample that is too small. It counts with the variance of one vote.
    vote_weights = hidden_squares / np.maximum(hidden_weights, 1e-9)
    expected_weights = hidden_weights * (sample_share / max(1 - sample_share, 1e-9))
    sample_weights = np.max([revealed_weights, vote_weights, expected_weights / TOLERANCE_FACTOR], axis=0)
    fill_weights, ratios = (
        sample_weights - revealed_weights,
        hidden_weights / np.maximum(sample_weights, 1e-9),
    )
    limits = MAX_VARIANCE * (hidden_squares + ratios**2 * (revealed_squares + fill_weights * vote_weights))
    fleet_mean = count_votes(votes, verified[revealed]).compute_mean_vote()
    coefficients = np.array([claimed[revealed], verified[revealed]]) * (1 + ratios[voters.rows[revealed]])
    bounds = np.searchsorted(voters.rows[revealed], np.arange(count + 1)).tolist()
    mean_votes, errors = np.empty((count, votes.shape[1]), np.float32), np.empty(count, np.float32)
    for row, (start, stop) in enumerate(pairwise(bounds)):
        expected, total = (
            coefficients[:, start:stop] @ votes[start:stop] + ratios[row] * fill_weights[row] * fleet_mean
        )
        excess = dequantize_vector(tallies[row].mean_vote, claimed_masses[row]) - expected
        errors[row] = excess @ excess / len(excess)
        if hidden_weights[row]:
            total += excess * min(np.float32(1), np.sqrt(limits[row] / (errors[row] + np.float32(1e-20))))
        np.divide(total, max(masses[row], np.float32(1e-9)), out=mean_votes[row])
    has_failed = errors > TOLERANCE_FACTOR * (limits + ROUNDING_VARIANCE * claimed_masses**2)

    shares, changes = np.array([verified, verified - claimed]) / np.maximum(masses, 1e-9)[voters.rows]
    is_in_stratum = voters.strata == np.arange(STRATUM_COUNT)[:, None]
    stratum_shares = _sum_by_row(voters.rows, shares * is_in_stratum, count)
    self_terms = _sum_by_row(
        voters.rows[revealed],
        (shares + ratios[voters.rows] * changes)[revealed] * fit.priors.self_terms.T,
        count,
    )
    priors = RowPriors(stratum_shares.T, self_terms.T, reputations)
    return AuditedReports(mean_votes, priors, masses, has_failed, trust)
