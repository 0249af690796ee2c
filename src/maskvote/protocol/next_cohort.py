"""The sensors that the next schedule would invite poll more often, so that it waits only for them.

These *candidates* are a secret sample of each cell, like any cohort. Their extra polls identify them to an
eavesdropper, so each day has its own order (journal/early-start.md).
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.model.public_random import derive_key
from maskvote.protocol.cohorts import get_review_key
from maskvote.training.cohort import (
    RING_SIZE,
    STRATUM_COUNT,
    Cohort,
    CohortPlan,
    Indexes,
    compute_invitations,
    count_cell_sensors,
)
from maskvote.training.plan import Planner, Schedule

KEY_LIFETIME_S = 86400
# A candidate polls at most this many times per poll interval, and all of them add at most this share to the
# fleet's polls.
MAX_POLL_COUNT, MAX_EXTRA_POLL_SHARE = 4, 0.15
_KEY_INDEX_BITS = 32


class NextCohort(msgspec.Struct, frozen=True):
    """`plans` and `round_counts` are indexed by `is_review`. The plans' keys are unused.

    A candidate polls `poll_count` times per poll interval. `version_number` makes the keys of two schedules
    on one day differ. `missed_share` is the decayed sum of `estimate_added_share` over recent changes.
    """

    version_number: int
    plans: tuple[CohortPlan, CohortPlan]
    round_counts: tuple[int, int]
    poll_count: int
    missed_share: float = 0.0

    @property
    def max_sleep_s(self) -> float:
        """A candidate wakes within this time of any moment of its day."""
        return self.plans[0].max_sleep_s / self.poll_count

    def get_key_index(self, time_s: float) -> int:
        """Return the argument of `plan_cohort` for a schedule that starts at the cluster's `time_s`."""
        day = int(time_s // KEY_LIFETIME_S) % (1 << _KEY_INDEX_BITS)
        return (self.version_number << _KEY_INDEX_BITS) + day

    def compute_candidate_shares(self) -> NDArray[np.float64]:
        """Return [2, cell count]: the share of a cell's sensors that each kind of round invites."""
        rows = [
            (count > 0) * (count - 1.0 + cells["vote_limit"].astype(float)) * cells["rate"] / RING_SIZE
            for count, cells in zip(self.round_counts, map(CohortPlan.get_cells, self.plans), strict=True)
        ]
        return np.minimum(1, rows)

    def mark_candidates(
        self, cohort_seed: int, key_index: int, sensor_indexes: Indexes, cell_indexes: Indexes
    ) -> NDArray[np.bool_]:
        """Return bool[n]: whether the schedule invites each sensor, if no round is delayed."""
        key, is_candidate = derive_key(cohort_seed, key_index), np.zeros(len(sensor_indexes), np.bool_)
        for plan, count, plan_key in zip(
            self.plans, self.round_counts, (key, get_review_key(key)), strict=True
        ):
            if count:
                cohort = Cohort(msgspec.structs.replace(plan, key=plan_key))
                invitations = compute_invitations(cohort, sensor_indexes, cell_indexes)
                is_candidate |= (invitations.remaining_votes > 0) | (invitations.wait_rounds < count)
        return is_candidate


def plan_next_cohort(planner: Planner, schedule: Schedule, version_number: int) -> NextCohort:
    """`poll_count` is 1 if the schedule invites too much of the fleet for any extra poll."""
    plans = planner.build_cohort(schedule, 0, False).plan, planner.build_cohort(schedule, 0, True).plan
    cohort = NextCohort(version_number, plans, (schedule.count_rounds(False), schedule.count_rounds(True)), 1)
    cell_shares = 1 - (1 - cohort.compute_candidate_shares()).prod(0)
    candidate_count = max(1.0, float(cell_shares @ planner.cell_sizes.ravel()))
    extra_poll_count = int(MAX_EXTRA_POLL_SHARE * planner.sensor_count / candidate_count)
    return msgspec.structs.replace(cohort, poll_count=min(MAX_POLL_COUNT, 1 + extra_poll_count))


def estimate_added_share(
    previous: NextCohort, previous_cells: Indexes, cohort: NextCohort, sensor_cells: Indexes
) -> float:
    """Return the share of the candidates of `cohort` that are none of `previous`.

    It is the maximum over the kinds of round and, in labelled rounds, over the strata. The cells are from
    `get_cell_indexes`. Newly enrolled sensors do not count as added, since they were given no wake.
    """
    old_shares, new_shares = previous.compute_candidate_shares(), cohort.compute_candidate_shares()
    cell_count, known_cells = new_shares.shape[1], sensor_cells[: len(previous_cells)]
    # The last column is for reinstated sensors, and the zeros before it for districts that are new.
    old_shares = np.pad(old_shares, [(0, 0), (0, 1 + max(0, cell_count - old_shares.shape[1]))])
    changed = np.flatnonzero((known_cells != previous_cells) & (known_cells >= 0))
    old_cells, new_cells = np.maximum(-1, previous_cells[changed]), known_cells[changed]
    kept_sizes = count_cell_sensors(known_cells, cell_count) - count_cell_sensors(new_cells, cell_count)
    added_counts = kept_sizes * np.maximum(0, new_shares - old_shares[:, :cell_count])
    for counts, old, new in zip(added_counts, old_shares, new_shares, strict=True):
        counts += np.bincount(new_cells, np.maximum(0, new[new_cells] - old[old_cells]), cell_count)
    added, totals = (
        np.append(labelled.reshape(-1, STRATUM_COUNT).sum(0), review.sum())
        for labelled, review in (added_counts, new_shares * count_cell_sensors(sensor_cells, cell_count))
    )
    return float((added / np.maximum(1, totals)).max())
