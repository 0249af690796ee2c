"""Encodes each gateway's assignment once per change of its inputs, with patches from the earlier ones."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from maskvote.cloud.state.assignments import AssignmentInputs, build_assignment, get_assignment_inputs
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.pair_keys import PAIR_KEYS_PART
from maskvote.protocol.backhaul_messages import Assignment
from maskvote.protocol.byte_patches import Patch, compose_patches, create_patch, measure_patch

ASSIGNMENT_PARTS = (PAIR_KEYS_PART, "parameters", "topology", "fleet")
# A step takes about 15 ms. Encoding an assignment, or finding it unchanged, costs as much as so many sensors.
ASSIGNED_SENSORS_PER_STEP, ENCODING_OVERHEAD_SENSORS, COMPARISON_OVERHEAD_SENSORS = 60_000, 1500, 100
# Nothing is encoded for a disconnected gateway, so these only cover updates that were lost in transit.
MAX_PATCH_BASE_COUNT = 8


@dataclass
class EncodedAssignment:
    """`data` is (generation, Assignment) as MessagePack. `patches` lead to it, by their bases' digests."""

    inputs: AssignmentInputs
    data: bytes
    digest: bytes
    patches: dict[bytes, Patch]

    def decode_assignment(self) -> Assignment:
        return msgspec.msgpack.decode(self.data, type=tuple[int, Assignment])[1]


def get_encoded_assignment(state: ClusterState, gateway: int, generation: int) -> EncodedAssignment:
    if (encoded := _find_current(state, gateway, generation)) is None:
        latest, inputs = _get_latest(state), get_assignment_inputs(state, gateway, generation)
        data = msgspec.msgpack.encode((generation, build_assignment(state, inputs)))
        patches = _extend_patches(latest[gateway], data) if gateway in latest else {}
        encoded = latest[gateway] = EncodedAssignment(inputs, data, hashlib.sha256(data).digest(), patches)
        _get_current(state)[gateway, generation] = encoded
    return encoded


def count_affordable_gateways(state: ClusterState, nodes: Sequence[tuple[int, int]]) -> int:
    """Return how many of `nodes`, each (gateway, generation), can get their assignments in one step."""
    current, sensor_count = _get_current(state), 0
    for count, node in enumerate(nodes):
        if sensor_count > ASSIGNED_SENSORS_PER_STEP:
            return count
        if node not in current:
            sensor_count += COMPARISON_OVERHEAD_SENSORS
            if _find_current(state, *node) is None:
                districts = get_assignment_inputs(state, *node).districts
                sensor_count += ENCODING_OVERHEAD_SENSORS + sum(len(row.sensors.indexes) for row in districts)
    return len(nodes)


def _get_latest(state: ClusterState) -> dict[int, EncodedAssignment]:
    return state.compute_cached("latest_assignments", [], dict)


def _get_current(state: ClusterState) -> dict[tuple[int, int], EncodedAssignment]:
    return state.compute_cached("current_assignments", ASSIGNMENT_PARTS, dict)


def _find_current(state: ClusterState, gateway: int, generation: int) -> EncodedAssignment | None:
    current, latest = _get_current(state), _get_latest(state).get(gateway)
    if (gateway, generation) not in current and latest is not None:
        inputs = get_assignment_inputs(state, gateway, generation)
        if inputs == latest.inputs:
            latest.inputs, current[gateway, generation] = inputs, latest  # This frees the older key table.
    return current.get((gateway, generation))


def _extend_patches(previous: EncodedAssignment, data: bytes) -> dict[bytes, Patch]:
    """A gateway encodes its base again, which it can only do if it has the wrapping key."""
    if not previous.inputs.keys.sealed_secret:
        return {}
    if data == previous.data:
        return previous.patches
    last = create_patch(previous.data, data)
    earlier = list(previous.patches.items())[1 - MAX_PATCH_BASE_COUNT :]
    patches = {digest: compose_patches(patch, last) for digest, patch in earlier} | {previous.digest: last}
    return {digest: patch for digest, patch in patches.items() if 2 * measure_patch(patch) < len(data)}
