"""Which sensors a round invites, and how many rounds each of the others may sleep (cohorts.md).

A cell is the sensors of one stratum in one district. Each sensor has a keyed pseudorandom phase on a ring,
and each cell has a cursor that advances by the cell's rate per round. When the cursor passes a sensor's
phase, the sensor has an invitation for `length` rounds and at most `vote_limit` counted votes. Phases do not
depend on the other sensors, so a change of the fleet does not move the invitations of sleeping sensors.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.model.public_random import generate_words

UNCONFIRMED_STRATUM, NO_LEAK_STRATUM, LEAK_STRATUM, STRATUM_COUNT = range(4)
RING_BITS = 31
RING_SIZE = 2**RING_BITS
EXPECTED_TURNOUT = 0.6
MAX_VOTES_PER_INVITATION = 3
MIN_EXTENSION_SENSOR_COUNT = 16
MAX_SLEEP_FACTOR = 12 / 11

CELL_DTYPE = np.dtype(
    [
        ("cursor", "<u4"),  # at round_index 0
        ("rate", "<u4"),
        ("weight", "<f4"),  # inverse invitation rate; its mean over a stratum's invitations is 1
        ("length", "u1"),
        ("vote_limit", "u1"),
    ]
)

Indexes = NDArray[np.int64]
Sizes = Indexes | NDArray[np.float64]


class CohortPlan(msgspec.Struct, frozen=True):
    """`cells` is CELL_DTYPE[district count * STRATUM_COUNT]. Every sensor polls once per
    `poll_interval_s`."""

    key: int
    cells: bytes
    poll_interval_s: float
    extension_step: int = 1  # see count_extension_rounds

    @property
    def max_sleep_s(self) -> float:
        """A poll is skipped if it would follow another wake too closely."""
        return self.poll_interval_s * MAX_SLEEP_FACTOR

    def get_cells(self) -> NDArray[np.void]:
        return np.frombuffer(self.cells, CELL_DTYPE)

    def compute_shares(self) -> NDArray[np.float64]:
        """Return, by cell, the votes per round that are invited from each sensor."""
        cells = self.get_cells()
        return np.asarray(cells["rate"] / RING_SIZE * cells["vote_limit"])

    def mark_equal_cells(self, first: Indexes, second: Indexes) -> NDArray[np.bool_]:
        """Return whether each pair of cells exists, and would give a sensor the same invitations."""
        cells = self.get_cells()[["cursor", "rate", "length"]]
        exists = (np.minimum(first, second) >= 0) & (np.maximum(first, second) < len(cells))
        return np.asarray(exists & (cells[first * exists] == cells[second * exists]))

    def has_spare_rounds(self) -> bool:
        """Return whether an invitation can outlast its votes, so that used votes must be tracked."""
        cells = self.get_cells()
        return bool((cells["vote_limit"] < cells["length"]).any())


class CohortProgress(msgspec.Struct, frozen=True):
    """`round_index` counts the closed rounds of the schedule.

    `used_votes` is ascending uint32: a sensor's index once for each counted vote of its current invitation.
    """

    round_index: int = 0
    used_votes: bytes = b""

    def get_used_votes(self) -> Indexes:
        return np.frombuffer(self.used_votes, "<u4").astype(np.int64)


class Cohort(msgspec.Struct, frozen=True):
    plan: CohortPlan
    progress: CohortProgress = CohortProgress()


class Invitations(NamedTuple):
    """int64[n] each. The remaining rounds include the open one, and both counts are 0 without an invitation.

    `wait_rounds` is the number of rounds until the next invitation starts, at least 1.
    """

    remaining_rounds: Indexes
    remaining_votes: Indexes
    wait_rounds: Indexes
    extension_step: int

    def mark_invited(self, attempt: int) -> NDArray[np.bool_]:
        return (self.remaining_votes > 0) | (
            self.wait_rounds <= count_extension_rounds(attempt, self.extension_step)
        )

    def count_sleep_periods(self, attempt: int, is_voting: bool = True) -> Indexes:
        """Return the whole periods after the current deadline in which a sensor cannot be invited.

        `is_voting`: the sensors that are invited now also vote now. The result holds for any pattern of later
        delays.
        """
        is_invited_again = (self.remaining_votes > is_voting) & (self.remaining_rounds > 1)
        doubling_counts = np.minimum(self.wait_rounds // self.extension_step, RING_BITS)
        extension_periods = np.maximum(self.wait_rounds, 2**doubling_counts) - attempt
        periods = np.minimum(self.wait_rounds, np.where(extension_periods > 0, extension_periods, RING_SIZE))
        return np.where(is_invited_again, 0, periods - 1)


def count_extension_rounds(attempt: int, step: int) -> int:
    """A delayed round also invites the sensors of `step` more future rounds whenever its delay doubles.

    A round thus ends even if it has no sensors, or all of them have failed. `step` is 1 unless that would add
    fewer than MIN_EXTENSION_SENSOR_COUNT sensors. The result is at most `attempt`, so that no sensor is
    invited sooner than without the delay. The extension uses up no invitation.
    """
    return max(0, min(attempt, step * attempt.bit_length() - 1))


def get_cell_indexes(districts: NDArray[np.integer], strata: NDArray[np.uint8]) -> Indexes:
    """A sensor whose district is -1 gets a negative index."""
    cells: Indexes = np.multiply(districts, STRATUM_COUNT, dtype=np.int64)
    cells += strata
    return cells


def count_cell_sensors(sensor_cells: Indexes, cell_count: int = 0) -> Indexes:
    """Return the number of active sensors in each of at least `cell_count` cells."""
    return np.bincount(sensor_cells + STRATUM_COUNT, minlength=STRATUM_COUNT + cell_count)[STRATUM_COUNT:]


def compute_phases(key: int, sensor_indexes: Indexes) -> Indexes:
    return (generate_words(key, sensor_indexes) >> np.uint64(64 - RING_BITS)).astype(np.int64)


def compute_cursors(cohort: Cohort) -> Indexes:
    cells = cohort.plan.get_cells()
    advances = cells["rate"].astype(np.int64) * cohort.progress.round_index
    return np.asarray((cells["cursor"] + advances) % RING_SIZE, np.int64)


def compute_invitations(cohort: Cohort, sensor_indexes: Indexes, cell_indexes: Indexes) -> Invitations:
    cells, used = cohort.plan.get_cells(), cohort.progress.get_used_votes()
    rates, lengths, vote_limits = (
        cells[name].astype(np.int64)[cell_indexes] for name in ("rate", "length", "vote_limit")
    )
    phases = compute_phases(cohort.plan.key, sensor_indexes)
    offsets = (compute_cursors(cohort)[cell_indexes] - phases) & (RING_SIZE - 1)
    ages = offsets // rates
    used_counts = used.searchsorted(sensor_indexes, "right") - used.searchsorted(sensor_indexes)
    # Rounds before the schedule count as used, so that the first rounds invite no more votes than later ones.
    used_counts += np.maximum(0, ages - cohort.progress.round_index)
    remaining_rounds = np.maximum(0, lengths - ages)
    remaining_votes = np.clip(vote_limits - used_counts, 0, remaining_rounds)
    wait_rounds = (RING_SIZE - 1 - offsets) // rates + 1
    return Invitations(remaining_rounds, remaining_votes, wait_rounds, cohort.plan.extension_step)


def choose_vote_limits(shares: NDArray[np.float64], round_count: int) -> NDArray[np.float64]:
    """Return the votes per invitation. Consecutive votes need only a short delta."""
    return np.where(shares < 1, np.clip(np.floor(shares * round_count), 1, MAX_VOTES_PER_INVITATION), 1)


def build_cohort(
    key: int,
    shares: NDArray[np.float64],
    cell_sizes: Sizes,
    round_count: int,
    poll_interval_s: float,
    extra_round_count: int = 0,
) -> Cohort:
    """Return the cohort of a schedule's first round.

    `shares` float[D, STRATUM_COUNT] is the votes per round to invite from each sensor, at most 1.
    Each invitation lasts `extra_round_count` rounds longer than EXPECTED_TURNOUT needs.
    """
    shares = np.clip(shares, 1 / RING_SIZE, 1)
    vote_limits = choose_vote_limits(shares, round_count)
    return Cohort(_build_plan(key, shares, vote_limits, cell_sizes, poll_interval_s, extra_round_count))


def _build_plan(
    key: int,
    shares: NDArray[np.float64],
    vote_limits: Sizes,
    cell_sizes: Sizes,
    poll_interval_s: float,
    extra_round_count: int,
) -> CohortPlan:
    rates = np.maximum(1, np.floor(RING_SIZE * shares / vote_limits))
    mean_shares = (shares * cell_sizes).sum(0) / np.maximum(1, cell_sizes.sum(0))
    cells = np.zeros(shares.shape, CELL_DTYPE)
    cells["rate"], cells["vote_limit"], cells["weight"] = rates, vote_limits, mean_shares / shares
    # The spare rounds let a sensor make up for missed deadlines.
    cells["length"] = np.minimum(
        np.ceil(vote_limits / EXPECTED_TURNOUT) + extra_round_count, RING_SIZE // rates
    )
    extension_step = -(-MIN_EXTENSION_SENSOR_COUNT * RING_SIZE // max(1, int((rates * cell_sizes).sum())))
    return CohortPlan(key, cells.tobytes(), poll_interval_s, extension_step)


def limit_plan(plan: CohortPlan, announced: CohortPlan, cell_sizes: Sizes) -> CohortPlan:
    """Return `plan`, in which no cell has a higher rate or vote limit than in `announced`.

    Invariant: from the same cursors, no invitation then starts sooner, so no sensor sleeps past its start.
    A cell that `announced` invites to every round, or lacks, has no sleeping sensor and is not limited.
    """
    old = announced.get_cells()[: len(plan.get_cells())]
    new = plan.get_cells()[: len(old)]
    is_sooner = (new["rate"] > old["rate"]) | (new["vote_limit"] > old["vote_limit"])
    if not len(limited := np.flatnonzero(is_sooner & (old["rate"] < RING_SIZE))):
        return plan
    shares, vote_limits = plan.compute_shares(), plan.get_cells()["vote_limit"].astype(np.int64)
    shares[limited] = np.clip(
        shares[limited], old["vote_limit"][limited] / RING_SIZE, announced.compute_shares()[limited]
    )
    vote_limits[limited] = old["vote_limit"][limited]
    shape, cells = cell_sizes.shape, plan.get_cells()
    extra_round_count = max(0, int((cells["length"] - np.ceil(cells["vote_limit"] / EXPECTED_TURNOUT)).max()))
    return _build_plan(
        plan.key,
        shares.reshape(shape),
        vote_limits.reshape(shape),
        cell_sizes,
        plan.poll_interval_s,
        extra_round_count,
    )


def continue_cohort(previous: Cohort, plan: CohortPlan) -> Cohort:
    """Adopt the rates of `plan` in mid-schedule. The key and the cursors carry over.

    So do the used votes, if `plan` has spare rounds. Otherwise it tracks none, as in `advance_cohort`.
    """
    progress = previous.progress if plan.has_spare_rounds() else CohortProgress(previous.progress.round_index)
    cohort = Cohort(replace(plan, key=previous.plan.key), progress)
    return replace_cursors(cohort, compute_cursors(previous))


def replace_cursors(cohort: Cohort, cursors: Indexes) -> Cohort:
    """Return `cohort` with `cursors` in its open round, for as many cells as both have."""
    cells = cohort.plan.get_cells().copy()
    shared = cells[: len(cursors)]
    advances = shared["rate"].astype(np.int64) * cohort.progress.round_index
    shared["cursor"] = (cursors[: len(shared)] - advances) % RING_SIZE
    return Cohort(replace(cohort.plan, cells=cells.tobytes()), cohort.progress)


def advance_cohort(cohort: Cohort, sensor_cells: Indexes, voters: Indexes) -> Cohort:
    """Close a round that counted `voters`. `sensor_cells` int64[N] is from `get_cell_indexes`."""
    used = np.zeros(0, np.int64)
    if cohort.plan.has_spare_rounds():
        used = np.concatenate([cohort.progress.get_used_votes(), voters])
        used = used[used < len(sensor_cells)]
        used = used[sensor_cells[used] >= 0]
        used = np.sort(used[compute_invitations(cohort, used, sensor_cells[used]).remaining_rounds > 1])
    return Cohort(cohort.plan, CohortProgress(cohort.progress.round_index + 1, used.astype("<u4").tobytes()))


def split_cohort(cohort: Cohort, sensor_cells: Indexes) -> list[Cohort]:
    """Return each district's part, in which a sensor's cell index is its stratum."""
    plan, size_bytes = cohort.plan, STRATUM_COUNT * CELL_DTYPE.itemsize
    used = np.frombuffer(cohort.progress.used_votes, "<u4")
    used = used[used < len(sensor_cells)]
    districts = sensor_cells[used] // STRATUM_COUNT
    order = np.argsort(districts, kind="stable")
    bounds = (4 * districts[order].searchsorted(np.arange(len(plan.cells) // size_bytes + 1))).tolist()
    data = used[order].tobytes()
    return [
        Cohort(
            replace(plan, cells=plan.cells[start : start + size_bytes]),
            CohortProgress(cohort.progress.round_index, data[bounds[district] : bounds[district + 1]]),
        )
        for district, start in enumerate(range(0, len(plan.cells), size_bytes))
    ]


class CohortIndex:
    """The fleet sorted by cell and phase, to list a round's invited sensors without visiting the others."""

    def __init__(self, key: int, sensor_cells: Indexes, previous: "CohortIndex | None" = None) -> None:
        """Only the sensors that differ from those of `previous` are sorted."""
        self._key, self._sensor_cells = key, sensor_cells
        if previous is None or previous._key != key or len(previous._sensor_cells) > len(sensor_cells):
            positions = sensor_cells * RING_SIZE + compute_phases(key, np.arange(len(sensor_cells)))
            self._order: Indexes = np.argsort(positions)
            self._positions: Indexes = positions[self._order]
            return
        order, positions, count = previous._order, previous._positions, len(previous._sensor_cells)
        is_changed = previous._sensor_cells != sensor_cells[:count]
        if is_changed.any():
            is_kept = ~is_changed[order]
            order, positions = order[is_kept], positions[is_kept]
        added = np.concatenate([np.flatnonzero(is_changed), np.arange(count, len(sensor_cells))])
        added_positions = sensor_cells[added] * RING_SIZE + compute_phases(key, added)
        ranks = np.argsort(added_positions)
        rows = positions.searchsorted(added_positions[ranks])
        self._order = np.insert(order, rows, added[ranks])
        self._positions = np.insert(positions, rows, added_positions[ranks])

    def list_invited(self, cohort: Cohort, attempt: int) -> Indexes:
        """Return the ascending indexes of the sensors that may vote in the open round."""
        cells = cohort.plan.get_cells()
        if (cells["rate"] == RING_SIZE).all() and not cohort.progress.used_votes:
            return np.flatnonzero(self._sensor_cells >= 0)
        candidates = self.list_candidates(cohort, count_extension_rounds(attempt, cohort.plan.extension_step))
        invitations = compute_invitations(cohort, candidates, self._sensor_cells[candidates])
        return candidates[invitations.mark_invited(attempt)]

    def list_candidates(self, cohort: Cohort, extension: int) -> Indexes:
        """Return the ascending sensors whose invitation is open, or starts within `extension` rounds."""
        cells = cohort.plan.get_cells()
        rates = cells["rate"].astype(np.int64)
        widths = np.minimum(rates * cells["length"] + rates * extension, RING_SIZE)
        ends = (compute_cursors(cohort) + rates * extension) % RING_SIZE + 1
        # An arc that crosses phase 0 is two ranges; otherwise the second one is empty.
        ranges = np.clip([ends - widths, ends, ends - widths + RING_SIZE, ends + RING_SIZE], 0, RING_SIZE)
        rows = self._positions.searchsorted(ranges + np.arange(len(cells)) * RING_SIZE)
        starts, counts = rows[::2].ravel(), (rows[1::2] - rows[::2]).ravel()
        selected = np.repeat(starts - np.cumsum(counts) + counts, counts) + np.arange(counts.sum())
        return np.sort(self._order[selected])
