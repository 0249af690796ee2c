"""After a restore from disk loss, continues the invitations from the fleet's position, not the backup's.

The sensors that the backup would invite voted in the lost rounds, and sleep (journal/recovery-ballot.md).
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from statistics import median_low
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.state.cluster_state import ClusterState, LostPlan
from maskvote.cloud.state.cohort_parts import PLAN_PART, PROGRESS_PART, StoredPlan
from maskvote.protocol.backhaul_messages import CohortPosition
from maskvote.training.cohort import (
    MAX_VOTES_PER_INVITATION,
    STRATUM_COUNT,
    Cohort,
    CohortProgress,
    Indexes,
    advance_cohort,
    compute_cursors,
    replace_cursors,
)


class _FleetRound(NamedTuple):
    key: int
    round_index: int


def _find_fleet_round(positions: Mapping[int, CohortPosition | None]) -> _FleetRound | None:
    """Return None unless most gateways are in a round of the same cohort."""
    known = [position for position in positions.values() if position is not None]
    for key, count in Counter(position.key for position in known).most_common(1):
        if 2 * count > len(positions):
            return _FleetRound(key, median_low(item.round_index for item in known if item.key == key))
    return None


def describe_lost_plan(
    state: ClusterState, positions: Mapping[int, CohortPosition | None], max_sleeps_s: Iterable[float]
) -> LostPlan:
    """`state` is the backup's. `max_sleeps_s` has each GatewayState.max_sleep_s."""
    max_sleep_s = median_low([sleep_s for sleep_s in max_sleeps_s if sleep_s] or [0.0])
    if (fleet_round := _find_fleet_round(positions)) is None:
        return LostPlan(max_sleep_s, is_idle=True)
    round_count = state.parameters.settings.round_count  # Another cohort may be at any step.
    if fleet_round.key == state.cohort.plan.key:
        round_count = max(0, fleet_round.round_index - state.cohort.progress.round_index)
    return LostPlan(max_sleep_s, round_count=round_count)


def build_resumed_cohort_parts(
    state: ClusterState, positions: Mapping[int, CohortPosition | None]
) -> dict[str, object]:
    """Return the cohort's parts for the round after the fleet's open one, whose votes the restore discards.

    `positions` has every connected gateway. A majority decides the key and the round, and a single gateway
    only the cursors and used votes of its own districts. Without a majority the backup's cohort stays.
    """
    if (fleet_round := _find_fleet_round(positions)) is None or not state.version.is_training:
        return {}
    known = {gateway: position for gateway, position in positions.items() if position is not None}
    key, round_index = fleet_round.key, fleet_round.round_index
    if key == state.cohort.plan.key and round_index < state.cohort.progress.round_index:
        return {}
    cohort = Cohort(replace(state.cohort.plan, key=key), CohortProgress(round_index))
    cursors, used_votes = compute_cursors(cohort).reshape(-1, STRATUM_COUNT), [np.zeros(0, np.int64)]
    for district, entry in enumerate(state.topology.districts[: len(cursors)]):
        for position in filter(None, map(known.get, entry.get_gateways())):
            if (position.key, position.round_index) == (key, round_index) and district in position.cursors:
                cursors[district], voters = position.cursors[district], np.array(position.voters, np.int64)
                used_votes.append(voters[np.isin(voters, state.rosters[district])])
                break
    cohort = replace_cursors(cohort, cursors.ravel())
    cohort = advance_cohort(cohort, state.sensor_cells, _limit_repeats(np.concatenate(used_votes)))
    stored = replace(state.read_part(PLAN_PART, StoredPlan), plan=cohort.plan)
    return {PLAN_PART: stored, PROGRESS_PART: cohort.progress}


def _limit_repeats(voters: Indexes) -> Indexes:
    """A lying gateway could otherwise enlarge the log by repeating a sensor."""
    indexes, counts = np.unique(voters, return_counts=True)
    return np.repeat(indexes, np.minimum(counts, MAX_VOTES_PER_INVITATION))
