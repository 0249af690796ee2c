"""Checks each district's tally against the votes that its gateway revealed in the first pass.

The tally of an honest gateway differs from the mean of its sample only by sampling error, however unusual its
district is. A larger difference is clipped, so a gateway can move the result only as far as its sample goes,
and the sample has been through the sensor filter.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.pseudo_counts import Floats
from maskvote.aggregation.vote_matrix import VoteBlock, VoteMatrix
from maskvote.training.vote import NOISE_VARIANCE, VALUE_SCALE

# No set of valid votes has a larger variance per bit.
MAX_VARIANCE = 1 + NOISE_VARIANCE
# Covers the int8 rounding of a tally, and a score that rounds differently on another processor.
ROUNDING_VARIANCE = 0.01**2
# A report fails the audit if its squared difference exceeds the limit by this factor.
FAILURE_FACTOR = 4.0
# Slack for an honest sample that is small by chance: a factor, and a weight in votes.
SAMPLE_SLACK = 3.0
CHUNK_ROW_COUNT = 16


@dataclass(frozen=True)
class GroupWeights:
    """Per district and weight group, the `sums` and the `squares` of the voters' weights, both float32[D,
    G]."""

    sums: Floats
    squares: Floats


@dataclass(frozen=True)
class SampleMeans:
    """One weight group's sample. `sums` and `squares` float64[D] are those of each district's weights, and
    `means` float32[len(audited), len(columns)] the mean votes of the `audited` districts."""

    columns: NDArray[np.intp]
    sums: NDArray[np.number]
    squares: NDArray[np.number]
    audited: NDArray[np.int64]
    means: Floats


def sum_group_weights(cells: NDArray[np.int64], weights: Floats, shape: tuple[int, int]) -> GroupWeights:
    """Sum `weights` float32[n] into their `cells`, which are flat indexes into `shape` = (D, G)."""
    sums, squares = (
        np.bincount(cells, values, shape[0] * shape[1]).reshape(shape).astype(np.float32)
        for values in (weights, np.square(weights))
    )
    return GroupWeights(sums, squares)


def _sum_segments(
    block: VoteBlock, order: NDArray[np.intp], segments: NDArray[np.intp], shares: Floats
) -> Floats:
    """Return the sum of shares * values[order] in each of the ascending `segments`, which start at 0."""
    sums = np.zeros((segments.max(initial=-1) + 1, len(block.columns)), np.float32)
    for chunk, values in block.iterate_chunks(order):
        first, stop = segments[chunk][0], segments[chunk][-1] + 1
        sums[first:stop] += (shares[chunk] * (segments[chunk] == np.arange(first, stop)[:, None])) @ values
    return sums


def _compute_mean_squared_errors(
    mean_votes: Floats, rows: NDArray[np.int64], columns: NDArray[np.intp], expected: Floats
) -> Floats:
    """Compare mean_votes[rows, columns] with `expected`, row by row, in chunks that stay in the cache."""
    errors = np.empty(len(rows), np.float32)
    for start in range(0, len(rows), CHUNK_ROW_COUNT):
        chunk = slice(start, start + CHUNK_ROW_COUNT)
        differences = mean_votes[rows[chunk]].take(columns, axis=1, mode="wrap")
        differences -= expected[chunk]
        errors[chunk] = np.vecdot(differences, differences)
    return errors / np.float32(max(1, len(columns)))


def compute_sample_means(
    sample: VoteMatrix, sample_districts: NDArray[np.int64], sample_weights: Floats, district_count: int
) -> list[SampleMeans]:
    """`sample_districts` int[k] is the row, below `district_count`, that each sampled vote belongs to."""
    groups = []
    for block in sample.blocks:
        districts, weights = sample_districts[block.rows], sample_weights[block.rows].astype(np.float64)
        sums, squares = (np.bincount(districts, values, district_count) for values in (weights, weights**2))
        order = np.flatnonzero(weights > 0)
        order = order[np.argsort(districts[order], kind="stable")]
        audited, segments = np.unique(districts[order], return_inverse=True)
        shares = (weights[order] / sums[districts[order]] / VALUE_SCALE).astype(np.float32)
        means = _sum_segments(block, order, segments, shares)
        groups.append(SampleMeans(block.columns, sums, squares, audited, means))
    return groups


def clip_tallies(
    mean_votes: Floats, voters: GroupWeights, samples: list[SampleMeans], sample_rate: float
) -> NDArray[np.bool_]:
    """Clip mean_votes[D, W] in place toward each district's sample, and return bool[D], True for a failed
    audit.

    A gateway gains nothing by revealing less than `sample_rate` of its votes: the limit stays that of a full
    sample, and `voters` is cut, in place, to the weight that its sample supports.
    """
    has_failed = np.zeros(len(mean_votes), np.bool_)
    for group, sample in enumerate(samples if sample_rate > 0 else ()):
        slack = SAMPLE_SLACK * (1 - sample_rate)
        supported = (sample.sums + slack) * (1 + slack) / sample_rate
        audited, sample_means = sample.audited, sample.means
        errors = _compute_mean_squared_errors(mean_votes, audited, sample.columns, sample_means)

        totals, sums, squares = voters.sums[audited, group], sample.sums[audited], sample.squares[audited]
        unsampled_squares = np.maximum(voters.squares[audited, group] - squares, 0)
        coefficient_squares = squares * (1 / sums - 1 / totals) ** 2 + unsampled_squares / totals**2
        full_sample_squares = (
            SAMPLE_SLACK * (1 / sample_rate - 1) * voters.squares[audited, group] / totals**2
        )
        limits = MAX_VARIANCE * np.minimum(coefficient_squares, full_sample_squares) + ROUNDING_VARIANCE
        has_failed[audited] |= errors > FAILURE_FACTOR * limits
        rows = np.flatnonzero(errors > limits)
        factors = np.sqrt(limits[rows] / errors[rows])[:, None]
        cells = np.ix_(audited[rows], sample.columns)
        mean_votes[cells] = sample_means[rows] + factors * (mean_votes[cells] - sample_means[rows])
        unsupported = np.flatnonzero(voters.sums[:, group] > 1.001 * supported)
        has_failed[unsupported] = True
        cuts = supported[unsupported] / voters.sums[unsupported, group]
        voters.sums[unsupported, group] *= cuts
        voters.squares[unsupported, group] *= np.square(cuts)
    return has_failed
