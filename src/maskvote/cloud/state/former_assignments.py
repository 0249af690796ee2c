"""The districts and sensors that each gateway has served, for which it may still report uncounted votes."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.assignments import list_gateway_districts
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.registry import Fleet, Topology
from maskvote.protocol.votes import UncountedVote

FORMER_ASSIGNMENTS_PART = "former_assignments"  # absent until the first reassignment


class FormerAssignments(msgspec.Struct, frozen=True):
    """All are by gateway. `last_rounds` and `first_rounds` have, by district, the round in which the gateway
    last left it, and last joined it.

    `moved_sensors` is ascending uint32[n]: those that have left one of its current or former districts.
    """

    last_rounds: dict[int, dict[int, int]] = {}
    moved_sensors: dict[int, bytes] = {}
    first_rounds: dict[int, dict[int, int]] = {}


def get_former_assignments(state: ClusterState) -> FormerAssignments:
    if not state.log.has_part(FORMER_ASSIGNMENTS_PART):
        return FormerAssignments()
    return state.read_part(FORMER_ASSIGNMENTS_PART, FormerAssignments)


def record_former_assignments(state: ClusterState, parts: Mapping[str, object]) -> dict[str, object]:
    """Return the part, if a command's `parts` reassign a district or move a sensor."""
    if parts.keys().isdisjoint(("topology", "next_fleet")):
        return {}
    topology, next_fleet = parts.get("topology", state.topology), parts.get("next_fleet", state.next_fleet)
    assert isinstance(topology, Topology) and isinstance(next_fleet, Fleet)
    former = get_former_assignments(state)
    open_round, moved_sensors = state.version.number + 1, dict(former.moved_sensors)
    last_rounds = _add_round(former.last_rounds, _find_removed_gateways(state.topology, topology), open_round)
    first_rounds = _add_round(
        former.first_rounds, _find_removed_gateways(topology, state.topology), open_round
    )
    # A move applies with the next version, so a gateway that is assigned until then serves them too.
    groups = _group_moved_sensors(state.fleet, next_fleet)
    served = [(gateway, index) for index in groups for gateway in topology.districts[index].get_gateways()]
    served += [
        (gateway, index) for gateway, rounds in last_rounds.items() for index in rounds.keys() & groups
    ]
    for gateway, district in served:
        sensors = np.union1d(np.frombuffer(moved_sensors.get(gateway, b""), "<u4"), groups[district])
        moved_sensors[gateway] = sensors.astype("<u4").tobytes()
    updated = FormerAssignments(last_rounds, dict(sorted(moved_sensors.items())), first_rounds)
    return {} if updated == former else {FORMER_ASSIGNMENTS_PART: updated}


def removes_vote_holders(state: ClusterState, topology: object) -> bool:
    """Return whether `topology` may leave a district with no gateway that has had it for the whole round.

    Only such a gateway is certain to hold each saved vote, and so to refuse another vote of its sensor.
    """
    if not isinstance(topology, Topology):
        return False
    first_rounds, open_round = get_former_assignments(state).first_rounds, state.version.number + 1
    return any(
        all(
            gateway in removed or first_rounds.get(gateway, {}).get(district) == open_round
            for gateway in state.topology.districts[district].get_gateways()
        )
        for district, removed in _find_removed_gateways(state.topology, topology).items()
    )


def select_own_votes(
    state: ClusterState, gateway: int, votes: Sequence[UncountedVote]
) -> list[UncountedVote]:
    """Return the votes whose sensors `gateway` serves, or has served in or after the vote's round."""
    former, districts = get_former_assignments(state), state.next_fleet.get_districts()
    last_rounds = former.last_rounds.get(gateway, {}) | dict.fromkeys(
        list_gateway_districts(state, gateway), state.version.number
    )
    moved = np.frombuffer(former.moved_sensors.get(gateway, b""), "<u4")

    def is_own_vote(vote: UncountedVote) -> bool:
        if not 0 <= vote.sensor_index < len(districts):
            return False
        if 1 <= vote.round_number <= last_rounds.get(districts.item(vote.sensor_index), 0):
            return True
        row = moved.searchsorted(np.uint32(vote.sensor_index))
        return bool(row < len(moved) and moved[row] == vote.sensor_index)

    return list(filter(is_own_vote, votes))


def _add_round(
    rounds: Mapping[int, dict[int, int]], changes: Mapping[int, set[int]], round_number: int
) -> dict[int, dict[int, int]]:
    """Return `rounds`, with `round_number` for each district in `changes` and each of its gateways."""
    updated = dict(rounds)
    for district, gateways in changes.items():
        for gateway in sorted(gateways):
            updated[gateway] = updated.get(gateway, {}) | {district: round_number}
    return updated


def _find_removed_gateways(before: Topology, after: Topology) -> dict[int, set[int]]:
    """Return, by district of both, the gateways that it has only in `before`."""
    pairs = zip(before.districts, after.districts, strict=False)
    return {
        index: removed
        for index, (old, new) in enumerate(pairs)
        if (removed := set(old.get_gateways()).difference(new.get_gateways()))
    }


def _group_moved_sensors(fleet: Fleet, next_fleet: Fleet) -> dict[int, NDArray[np.int64]]:
    """Return, by district, the sensors that `next_fleet` has in another one."""
    districts = fleet.get_districts()
    moved = np.flatnonzero(districts != next_fleet.get_districts()[: len(districts)])
    moved = moved[np.argsort(districts[moved], kind="stable")]
    indexes, starts = np.unique(districts[moved], return_index=True)
    return dict(zip(indexes.tolist(), np.split(moved, starts)[1:], strict=True))
