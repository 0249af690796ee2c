"""Checks each district's tally against the votes that its gateway revealed.

A tally is split into its revealed votes, which the cloud weighs itself, and the rest. The mean of the rest
differs from that of the revealed votes only by sampling error, however unusual the district is. A larger
difference is clipped, so a gateway can move the result only as far as its revealed votes go.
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
    hidden_masses, revealed_masses, hidden_squares, revealed_squares = _sum_by_row(
        voters.rows, [verified**power * flags for power in (1, 2) for flags in (~revealed, revealed)], count
    )
    claimed_masses, claimed_hidden = _sum_by_row(voters.rows, [claimed, claimed * ~revealed], count)
    units = np.divide(hidden_masses, claimed_hidden, out=np.ones(count, np.float32), where=hidden_masses > 0)
    claimed, claimed_masses = claimed * units[voters.rows], claimed_masses * units
    # The fleet's mean vote fills up a sample that is too small. It counts with the variance of one vote.
    vote_weights = hidden_squares / np.maximum(hidden_masses, 1e-9)
    expected_masses = hidden_masses * (sample_share / max(1 - sample_share, 1e-9))
    least_masses = np.maximum(vote_weights, expected_masses / TOLERANCE_FACTOR)
    fill_masses = np.maximum(least_masses - revealed_masses, 0)
    ratios = hidden_masses / np.maximum(revealed_masses + fill_masses, 1e-9)
    limits = MAX_VARIANCE * (hidden_squares + ratios**2 * (revealed_squares + fill_masses * vote_weights))
    masses = hidden_masses + revealed_masses
    fleet_mean = count_votes(votes, verified[revealed]).compute_mean_vote()
    coefficients = np.array([claimed[revealed], verified[revealed]])
    bounds = np.searchsorted(voters.rows[revealed], np.arange(count + 1)).tolist()
    mean_votes, errors = np.empty((count, votes.shape[1]), np.float32), np.empty(count, np.float32)
    for row, (start, stop) in enumerate(pairwise(bounds)):
        claimed_sum, total = coefficients[:, start:stop] @ votes[start:stop]
        excess = dequantize_vector(tallies[row].mean_vote, claimed_masses[row]) - claimed_sum
        claimed_error = np.inf
        if hidden_masses[row]:
            # A refit after late votes can change a whole group's trust, which the gateway could not know.
            ratio = hidden_masses[row] / max(claimed_masses[row] - hidden_masses[row], least_masses[row])
            claimed_error = float(np.mean(np.square(excess - ratio * claimed_sum)))
            expected = ratios[row] * (total + fill_masses[row] * fleet_mean)
            excess -= expected
            total += expected
        errors[row] = excess @ excess / len(excess)
        if hidden_masses[row]:
            total += excess * min(np.float32(1), np.sqrt(limits[row] / (errors[row] + np.float32(1e-20))))
        errors[row] = min(errors[row], claimed_error)
        np.divide(total, max(masses[row], np.float32(1e-9)), out=mean_votes[row])
    has_failed = errors > TOLERANCE_FACTOR * (limits + ROUNDING_VARIANCE * claimed_masses**2)

    shares = verified / np.maximum(masses, 1e-9)[voters.rows]
    is_in_stratum = voters.strata == np.arange(STRATUM_COUNT)[:, None]
    stratum_shares = _sum_by_row(voters.rows, shares * is_in_stratum, count)
    self_terms = _sum_by_row(voters.rows[revealed], shares[revealed] * fit.priors.self_terms.T, count)
    priors = RowPriors(stratum_shares.T, self_terms.T, reputations)
    return AuditedReports(mean_votes, priors, masses, has_failed, trust)
