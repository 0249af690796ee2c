"""After a restore from disk loss, continues the invitations from the fleet's position, not the backup's.

The sensors that the backup would invite voted in the lost rounds, and sleep (journal/recovery-ballot.md).
"""

from collections import Counter
from collections.abc import Mapping
from statistics import median_low

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.state.cluster_state import ClusterState, LostPlan
from maskvote.cloud.state.cohort_parts import PLAN_PART, PROGRESS_PART, CohortInputs, StoredPlan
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


def describe_lost_plan(
    state: ClusterState,
    positions: Mapping[int, CohortPosition | None],
    max_sleeps_s: Mapping[int, float],
    remaining_s: Mapping[int, float],
) -> LostPlan:
    """`state` is the backup's. A gateway with an empty disk has 0 in `max_sleeps_s`, and knows nothing.

    `remaining_s` has the time to each gateway's deadline. The latest counts, since a quorum may have only one
    current gateway. A liar can thus delay a restored schedule, by at most one longest sleep.
    """
    sleeps_s = {gateway: sleep_s for gateway, sleep_s in max_sleeps_s.items() if sleep_s}
    if not sleeps_s:
        return LostPlan(is_idle=True)  # Nothing shows that the sensors are awake.
    max_sleep_s, known = median_low(sleeps_s.values()), list(filter(None, map(positions.get, sleeps_s)))
    if 2 * len(known) <= len(sleeps_s):
        return LostPlan(max_sleep_s, is_idle=True)
    step = median_low(position.step for position in known)
    inputs = CohortInputs(state.parameters, state.fleet, state.topology, state.version.publication.step)
    # A restarted gateway dates its deadline by wall clocks, and no round waits for longer than this.
    max_remaining_s = 2 * max_sleep_s + state.parameters.round_period_s
    plausible_s = [remaining_s[gateway] for gateway in sleeps_s if remaining_s[gateway] <= max_remaining_s]
    return LostPlan(
        max_sleep_s,
        round_count=max(0, step - inputs.step),
        has_other_cohort=inputs._replace(step=step).is_review != inputs.is_review,
        remaining_s=max(plausible_s, default=0.0),
    )


def build_resumed_cohort_parts(
    state: ClusterState, positions: Mapping[int, CohortPosition | None]
) -> dict[str, object]:
    """Return the cohort's parts for the round after the fleet's open one, whose votes the restore discards.

    `positions` has every connected gateway. A majority decides the key and the round, and a single gateway
    only the cursors and used votes of its own districts. Without a majority the backup's cohort stays.
    """
    known = {gateway: position for gateway, position in positions.items() if position is not None}
    if not known or not state.version.is_training:
        return {}
    key, count = Counter(position.key for position in known.values()).most_common(1)[0]
    if 2 * count <= len(positions):
        return {}
    round_index = median_low(position.round_index for position in known.values() if position.key == key)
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
