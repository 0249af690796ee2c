"""The commands that change the sensors. Each returns the next fleet, and any other parts that it changes."""

import asyncio
import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.commands.nodes import assign_districts
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.enrollments import ENROLLMENTS_PART, MAX_ENROLLMENT_COUNT, build_enrollment
from maskvote.cloud.state.revocation_list import INHERITED_PART, get_enrollments, get_inherited_revocations
from maskvote.cloud.state.sensor_names import SENSOR_NAMES_PART
from maskvote.errors import InputError
from maskvote.protocol.cohorts import create_planner
from maskvote.protocol.registry import Fleet, Topology
from maskvote.recordings.sensor_ids import find_respelled_sensor
from maskvote.recordings.tables import normalize_identifier

MAX_KEY_GENERATION = 2**16 - 1
NAMES_PER_STEP = 20_000


def get_sensor_indexes(state: ClusterState) -> dict[str, int]:
    """Return the index of each sensor by its case-folded name. Later enrollments extend the result."""
    index = state.name_table.index
    index.add_names()
    return index.indexes


async def prepare_sensor_indexes(state: ClusterState) -> None:
    """Build the indexes in steps: 2,000,000 names at once block the event loop beyond an election timeout."""
    while state.name_table.index.add_names(NAMES_PER_STEP):
        await asyncio.sleep(0)


def find_sensors(state: ClusterState, names: Sequence[str]) -> NDArray[np.int64]:
    """A name as it is stored precedes its normalized spelling, which may be another sensor's."""
    indexes = get_sensor_indexes(state)
    names = [name if name.casefold() in indexes else normalize_identifier(name) for name in names]
    return find_indexes(indexes, names, "sensor", len(state.sensor_names))


def refuse_ambiguous_sensors(state: ClusterState, sensors: NDArray[np.integer]) -> None:
    """A file's IDs arrive normalized, so a row may mean another active sensor than the one that it names."""
    indexes, is_revoked = get_sensor_indexes(state), state.next_fleet.get_revoked()
    for key, variants in state.name_table.index.variants.items():
        others = [index for index in sorted(variants) if index != indexes.get(key) and not is_revoked[index]]
        if others and key in indexes and indexes[key] in sensors:
            raise InputError(
                f"sensor {key!r} could also be {state.sensor_names[others[0]]!a}, which an earlier release "
                "has enrolled too; revoke that spelling with `maskvote sensors revoke`, or omit these rows"
            )


def enroll_sensors(state: ClusterState, command: commands.EnrollSensors) -> dict[str, object]:
    fleet, known, added = state.next_fleet, get_sensor_indexes(state), set()
    added_count = len(command.sensors)
    if added_count != len(command.districts):
        raise InputError(f"sensors has {added_count} names, but districts has {len(command.districts)}")
    if fleet.sensor_count + added_count > commands.MAX_SENSOR_COUNT:
        raise InputError(f"{added_count} more sensors would exceed the limit of {commands.MAX_SENSOR_COUNT}")
    commands.validate_names(command.sensors)
    for name in command.sensors:
        if (key := name.casefold()) in known or key in added:
            raise InputError(f"sensor {name!r} is already enrolled")
        added.add(key)
    inherited = get_inherited_revocations(state)
    enrollment = build_enrollment(fleet.sensor_count, command.sensors)
    # A restore applies `nodes revoke` before the enrollments that preceded it are repeated.
    is_repeated, lengths = enrollment in inherited.enrollments, state.name_table.index.lengths
    if not is_repeated and (respelled := find_respelled_sensor(known, command.sensors, lengths)):
        raise InputError(f"sensor {respelled[0]!r} {respelled[1]}")
    topology = assign_districts(
        state.topology, command.new_districts, may_reassign=False, may_name_revoked=is_repeated
    )
    districts = find_districts(topology, command.districts).astype("<i4")
    revoked, generations = inherited.build_sensor_keys(fleet.sensor_count, command.sensors)
    first_enrollment, *later_enrollments = *get_enrollments(state), enrollment
    next_fleet = Fleet(
        fleet.epoch + 1,
        fleet.districts + districts.tobytes(),
        fleet.revoked + revoked.tobytes(),
        fleet.key_generations + generations.tobytes(),
        fleet.strata,
    )
    parts: dict[str, object] = {
        "next_fleet": next_fleet,
        SENSOR_NAMES_PART: state.name_table.encode_extension(command.sensors),
        # The first one marks where the sensors of `init` end.
        ENROLLMENTS_PART: [first_enrollment, *later_enrollments[-MAX_ENROLLMENT_COUNT:]],
    }
    updated, _ = inherited.remove_names(command.sensors).move_rotations(fleet.sensor_count, command.sensors)
    if (updated := updated.start_named_secrets(fleet.sensor_count)) != inherited:
        parts[INHERITED_PART] = updated
    return parts if topology == state.topology else parts | {"topology": topology}


def set_revoked(state: ClusterState, names: Sequence[str], is_revoked: bool) -> dict[str, object]:
    revoked, indexes = state.next_fleet.get_revoked().copy(), find_sensors(state, names)
    revoked[indexes] = is_revoked
    if revoked.all():
        raise InputError(f"revoking these {len(names)} sensors would leave no active sensor")
    inherited, later_rows = get_inherited_revocations(state), _find_added_rows(state, indexes)
    updated = inherited.update_reinstated_names([names[row] for row in later_rows], is_revoked)
    parts = _replace_fields(state.next_fleet, revoked=revoked.tobytes())
    return parts if updated == inherited else parts | {INHERITED_PART: updated}


def move_sensors(state: ClusterState, command: commands.MoveSensors) -> dict[str, object]:
    districts = state.next_fleet.get_districts().copy()
    districts[find_sensors(state, command.sensors)] = find_districts(state.topology, [command.district])[0]
    return _replace_fields(state.next_fleet, districts=districts.tobytes())


def rotate_sensor_keys(state: ClusterState, names: Sequence[str]) -> dict[str, object]:
    generations, indexes = state.next_fleet.get_key_generations().copy(), find_sensors(state, names)
    if (generations[indexes] == MAX_KEY_GENERATION).any():
        name = names[int(generations[indexes].argmax())]
        raise InputError(f"sensor {name!r} has reached the last key generation, {MAX_KEY_GENERATION}")
    generations[indexes] += 1
    parts = _replace_fields(state.next_fleet, key_generations=generations.tobytes())
    if rows := _find_added_rows(state, indexes):
        inherited = get_inherited_revocations(state)
        parts[INHERITED_PART] = inherited.add_rotations([names[row] for row in rows], indexes[rows].tolist())
    return parts


def _find_added_rows(state: ClusterState, indexes: NDArray[np.int64]) -> list[int]:
    """Omit the sensors of `init`, which have the same indexes in every backup."""
    first_index = min((entry.start for entry in get_enrollments(state)), default=math.inf)
    return list(map(int, np.flatnonzero(indexes >= first_index)))


def validate_rollout(state: ClusterState, parts: dict[str, object]) -> None:
    """Refuse `parts` that slow the rollout beyond its limit. An overloaded cluster may still improve."""
    fleet, topology = parts.get("next_fleet", state.next_fleet), parts.get("topology", state.topology)
    assert isinstance(fleet, Fleet) and isinstance(topology, Topology)
    if fleet is not state.next_fleet or topology is not state.topology:
        settings, radio = state.next_parameters.settings, state.next_parameters.radio
        planner = create_planner(settings, radio, fleet, topology.districts).rollout
        previous = create_planner(settings, radio, state.next_fleet, state.topology.districts).rollout
        if planner.min_rollout_s > previous.min_rollout_s:
            planner.validate_rollout()


def _replace_fields(fleet: Fleet, **fields: bytes) -> dict[str, object]:
    return {"next_fleet": msgspec.structs.replace(fleet, epoch=fleet.epoch + 1, **fields)}


def find_districts(topology: Topology, names: Sequence[str]) -> NDArray[np.int64]:
    """An earlier release may have stored a name that is no longer normalized."""
    stored = [district.name for district in topology.districts]
    indexes = {normalize_identifier(name).casefold(): index for index, name in enumerate(stored)}
    indexes |= {name.casefold(): index for index, name in enumerate(stored)}
    return find_indexes(indexes, names, "district")


def find_indexes(
    indexes: dict[str, int], names: Sequence[str], noun: str, count: float = math.inf
) -> NDArray[np.int64]:
    """An index from `count` on is that of a later enrollment."""
    found = np.array([indexes.get(name.casefold(), -1) for name in names], np.int64)
    if len(missing := np.flatnonzero((found < 0) | (found >= count))):
        others = f" (nor are {len(missing) - 1} more names)" if len(missing) > 1 else ""
        raise InputError(f"{noun} {names[missing[0]]!r} is not in the registry{others}")
    return found
