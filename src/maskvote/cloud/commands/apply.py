"""Turns an operator's command into the content of one log entry."""

import hashlib
from collections.abc import Callable
from typing import Any, NamedTuple, assert_never

import msgspec
import numpy as np

from maskvote.aggregation.rounds import LearningState
from maskvote.cloud.commands import fleet as fleet_commands
from maskvote.cloud.commands import nodes as nodes_commands
from maskvote.cloud.commands import training as training_commands
from maskvote.cloud.commands.label_import import import_labels
from maskvote.cloud.commands.restore import restore_training
from maskvote.cloud.commands.retraining import build_start_parts
from maskvote.cloud.commands.upgrade import finalize_upgrade
from maskvote.cloud.field.tables import configure_alarms
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.command_index import build_index_parts, find_command_index
from maskvote.cloud.state.former_assignments import record_former_assignments, removes_vote_holders
from maskvote.cloud.state.operators import OPERATIONS_PART, CloudRegistry, Operations, Operator
from maskvote.cloud.state.pair_keys import replace_gateway_keys
from maskvote.cloud.state.release_policy import configure_release_policy
from maskvote.cloud.state.sites import get_sites, record_moves
from maskvote.cloud.state.trusted_clips import change_trusted_clips
from maskvote.cloud.state.version_change import build_version_change
from maskvote.cloud.state.waits import WakeEvidence
from maskvote.errors import InputError
from maskvote.protocol.entries import CommandRecord
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.registry import Topology

MAX_AUDITED_NAMES = 10_000
MAX_AUDITED_IMPORT_NAMES = 10  # An export may be imported hourly, and every command's record is permanent.

Parts = dict[str, object]


class RepeatedCommandError(InputError):
    """The command's ID is already committed, at `entry_index`."""

    def __init__(self, command_id: str, entry_index: int) -> None:
        super().__init__(f"command_id {command_id!r} was already used, in entry {entry_index}")
        self.entry_index = entry_index


class PreparedCommand(NamedTuple):
    """The result of build_command_record, and an equivalent of build_command_parts."""

    record: CommandRecord
    build_parts: Callable[[ClusterState], Parts]


def get_operations(state: ClusterState) -> Operations:
    return state.read_part(OPERATIONS_PART, Operations)


def build_command_change(
    state: ClusterState,
    anchor: TrustAnchor,
    operator: Operator,
    request: commands.CommandRequest,
    now_s: float,
    is_restore: bool = False,
    prepared: PreparedCommand | None = None,
    evidence: WakeEvidence | None = None,
) -> Change:
    """Raise InputError if the command is invalid in `state`; nothing has changed then."""
    operations = get_operations(state)
    if (index := find_command_index(state, request.command_id)) is not None:
        raise RepeatedCommandError(request.command_id, index)
    if is_restore and not (operations.is_authorized(operator) or operations.is_revoked(operator)):
        # The caller's credential is newer than the backup, and must be able to repeat the later commands.
        operations = msgspec.structs.replace(
            operations, operators=operations.operators | {operator.name: operator}
        )
    if not operations.is_authorized(operator):
        raise InputError(f"the credential of operator {operator.name!r} is revoked")
    parts = prepared.build_parts(state) if prepared else build_command_parts(state, anchor, request.command)
    # A dispatcher's labels change only the strata, which can wait for the next version.
    is_dispatch = isinstance(request.command, commands.DispatchCommand)
    if not is_dispatch:
        fleet_commands.validate_rollout(state, parts)
    parts = parts | record_former_assignments(state, parts) | record_moves(state, parts, now_s)
    learning, next_fleet = parts.get("learning"), None if is_dispatch else parts.get("next_fleet")
    next_parameters = parts.get("next_parameters")
    has_pending_strata = (
        isinstance(request.command, commands.ImportLabels) and state.next_fleet.strata != state.fleet.strata
    )
    # After a schedule, and until `upgrade finalize`, no version would follow to adopt the change.
    if (next_fleet or next_parameters or has_pending_strata) and (
        request.is_immediate or not state.version.is_training or state.awaits_upgrade
    ):
        learning = state.learning
    # A partner may not hear of a revocation in time, and go on accepting the revoked gateway's votes.
    if state.version.is_training and _revokes_gateway_key(state, parts.get("topology")):
        learning = state.learning
    if state.version.is_training and removes_vote_holders(state, parts.get("topology")):
        learning = state.learning
    if isinstance(learning, LearningState):
        has_release = is_restore or isinstance(request.command, commands.Restore | commands.ApproveRelease)
        change = Change(parts | {"learning": learning})
        parts = dict(build_version_change(state, now_s, change, has_release, evidence).parts)
    parts |= build_start_parts(state, request.command, now_s)
    operations = Operations(
        _update_operators(operations.operators, operator, request.command),
        operations.command_indexes,
        operations.radio_budget,
        state.log.next_index
        if _may_change_revocations(request.command)
        else operations.get_revocation_index(),
    )
    parts |= build_index_parts(state, operations, request.command_id)
    return Change(parts, command=prepared.record if prepared else build_command_record(operator, request))


def _may_change_revocations(command: commands.Command) -> bool:
    """Otherwise the gateways need no new copy of the revocation list."""
    if isinstance(command, commands.Retrain):
        return command.trusted is not None
    return not isinstance(
        command,
        commands.Pause
        | commands.Resume
        | commands.RollBack
        | commands.ApproveRelease
        | commands.Configure
        | commands.FinalizeUpgrade
        | commands.ImportLabels
        | commands.DispatchCommand
        | commands.UpdateSensors
        | commands.MoveSensors
        | commands.AssignDistrict,
    )


def _revokes_gateway_key(state: ClusterState, topology: object) -> bool:
    return isinstance(topology, Topology) and any(
        old.is_enrolled and (not new.is_enrolled or new.generation != old.generation)
        for old, new in zip(state.topology.gateways, topology.gateways, strict=False)
    )


def build_command_record(operator: Operator, request: commands.CommandRequest) -> CommandRecord:
    command = request.command
    if isinstance(command, commands.EnrollNode):  # A retry seals the keys of the districts at that time.
        command = msgspec.structs.replace(command, pair_keys=b"")
    arguments: dict[str, Any] = {"reason": request.reason} if request.reason else {}
    for name, value in msgspec.structs.asdict(command).items():
        if isinstance(value, commands.DistrictAssignment):
            arguments |= msgspec.structs.asdict(value)
        elif isinstance(value, commands.SiteColumns):
            arguments |= _describe_sites(value)
        elif isinstance(value, CloudRegistry):
            arguments["key_set_generation"] = value.key_set.generation
        elif name == "public_key":
            arguments[name] = value.hex()
        elif isinstance(value, bytes) and value:
            arguments[f"{name}_size_bytes"] = len(value)
        elif isinstance(command, commands.ImportLabels | commands.UpdateSensors) and name == "sensors":
            names = list(dict.fromkeys(value))
            arguments |= {"row_count": len(value), "sensor_count": len(names)}
            arguments[name] = names[:MAX_AUDITED_IMPORT_NAMES]
        elif name == "sensors":
            arguments |= {"sensor_count": len(value), name: value[:MAX_AUDITED_NAMES]}
        elif isinstance(value, list | tuple):
            arguments[name] = list(dict.fromkeys(str(getattr(item, "name", item)) for item in value))
        elif isinstance(value, str | int | float):
            arguments[name] = value
    action, digest = (
        str(command.__struct_config__.tag),
        hashlib.sha256(msgspec.msgpack.encode(command)).digest(),
    )
    return CommandRecord(request.command_id, operator.name, action, arguments, digest)


def _describe_sites(sites: commands.SiteColumns) -> dict[str, list[str]]:
    columns = msgspec.structs.asdict(sites).items()
    return {name: list(map(str, values[:MAX_AUDITED_IMPORT_NAMES])) for name, values in columns if values}


def build_command_parts(state: ClusterState, anchor: TrustAnchor, command: commands.Command) -> Parts:
    """Return the changed parts. A "learning" part is published as a new version."""
    match command:
        case commands.Pause() | commands.Resume():
            is_paused = isinstance(command, commands.Pause)
            return {"control": msgspec.structs.replace(state.control, is_paused=is_paused)}
        case commands.RollBack():
            return training_commands.roll_back(state, command.version)
        case commands.ApproveRelease():
            return training_commands.approve_release(state, command.version)
        case commands.Retrain():
            return _start_schedule(state, command)
        case commands.AddTrusted():
            return change_trusted_clips(state, command.trusted, True, command.are_labels_confirmed)[1]
        case commands.Configure():
            return (
                training_commands.configure_cluster(state, command)
                | configure_alarms(state, command.false_alarms_per_1000, command.time_zone)
                | configure_release_policy(state, command)
            )
        case commands.Restore():
            return restore_training(state, command)
        case commands.FinalizeUpgrade():
            return finalize_upgrade(state, command.cluster_version)
        case commands.EnrollSensors():
            return fleet_commands.enroll_sensors(state, command) | _add_sites(state, command)
        case commands.UpdateSensors():
            sensors = fleet_commands.find_sensors(state, command.sensors)
            fleet_commands.refuse_ambiguous_sensors(state, sensors)
            return {**get_sites(state).build_parts(sensors, command.sites)}
        case commands.DispatchCommand():
            raise TypeError("the log lacks the alarms, so a DispatchCommand needs a PreparedCommand")
        case commands.RevokeSensors() | commands.ReinstateSensors():
            return fleet_commands.set_revoked(
                state, command.sensors, isinstance(command, commands.RevokeSensors)
            )
        case commands.RotateSensorKeys():
            return fleet_commands.rotate_sensor_keys(state, command.sensors)
        case commands.ImportLabels():
            return import_labels(state, command)
        case commands.MoveSensors():
            return fleet_commands.move_sensors(state, command)
        case commands.AssignDistrict():
            topology = nodes_commands.assign_districts(state.topology, [command.district], may_reassign=True)
            return {"topology": topology}
        case commands.EnrollNode():
            topology = nodes_commands.enroll_node(state.topology, anchor, command)
            return {"topology": topology, **replace_gateway_keys(state, command)}
        case commands.RevokeGateways():
            return {"topology": nodes_commands.revoke_gateways(state.topology, command.gateways)}
        case commands.RecordRecovery():
            return {"topology": nodes_commands.adopt_cloud_registry(state.topology, anchor, command.clouds)}
        case commands.EnrollOperator() | commands.RevokeOperator():
            return {}
        case _:
            assert_never(command)


def _add_sites(state: ClusterState, command: commands.EnrollSensors) -> Parts:
    if command.sites is msgspec.UNSET:
        return {}
    sensors = state.next_fleet.sensor_count + np.arange(len(command.sensors))
    return {**get_sites(state).build_parts(sensors, command.sites)}


def _start_schedule(state: ClusterState, command: commands.Retrain) -> Parts:
    trusted, parts = state.trusted, Parts()
    if command.trusted is not None:
        trusted, parts = change_trusted_clips(state, command.trusted, False, command.are_labels_confirmed)
    return parts | {"learning": training_commands.start_schedule(state, trusted)}


def _update_operators(
    operators: dict[str, Operator], caller: Operator, command: commands.Command
) -> dict[str, Operator]:
    """No operator can remove their own authority, so one administrator always remains."""
    if isinstance(command, commands.EnrollOperator):
        expected_generation = operators[command.name].generation + 1 if command.name in operators else 0
        if command.generation != expected_generation:
            raise InputError(
                f"{command.name}: generation is {command.generation}, expected {expected_generation}"
            )
        updated = Operator(command.name, command.role, command.generation, public_key=command.public_key)
    elif isinstance(command, commands.RevokeOperator):
        if command.name not in operators:
            raise InputError(f"operator {command.name!r} is not in the registry")
        updated = msgspec.structs.replace(operators[command.name], is_enrolled=False)
    else:
        return operators
    if updated.name == caller.name and not (updated.is_enrolled and updated.role == "administrator"):
        raise InputError(
            f"operator {caller.name!r} cannot revoke or demote itself; another administrator can"
        )
    return operators | {updated.name: updated}
