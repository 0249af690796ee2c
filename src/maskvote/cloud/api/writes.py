"""The API's POST handlers: commands, and the two recovery actions that cannot go through the log."""

import asyncio
from typing import TypeVar

import msgspec
from aiohttp import web

from maskvote.cloud.api.backup import BACKUP_FORMAT
from maskvote.cloud.commands import CommandRequest, CommandResult, OverrideRequest
from maskvote.cloud.commands_apply import RepeatedCommandError, build_command_change, build_command_record
from maskvote.cloud.commands_nodes import revoke_gateways
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.operators import Operator
from maskvote.cloud.state import Change, ClusterState
from maskvote.errors import InputError
from maskvote.protocol.entries import CommandRecord
from maskvote.protocol.registry import get_quorum_size

MAX_COMMAND_SIZE_BYTES = 128 * 2**20
MAX_OVERRIDE_SIZE_BYTES = 2**20
COMMIT_TIMEOUT_S = 8.0

BodyT = TypeVar("BodyT")


async def read_body(request: web.Request, max_size_bytes: int) -> bytes:
    if request.content_length is None or request.content_length > max_size_bytes:
        raise InputError(f"Content-Length is {request.content_length}; expected at most {max_size_bytes}")
    return await request.content.read()


async def decode_body(request: web.Request, body_type: type[BodyT], max_size_bytes: int) -> BodyT:
    try:
        return msgspec.json.decode(await read_body(request, max_size_bytes), type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"invalid request: {error}") from error


async def run_command(node: CloudNode, request: web.Request, operator: Operator) -> CommandResult:
    if not node.log.is_leader or node.log.get_wait_reason() is not None:
        await request.release()
        raise NotLeaderError("this cloud node is not the leader")
    body = await decode_body(request, CommandRequest, MAX_COMMAND_SIZE_BYTES)
    outcome: asyncio.Future[int | Exception] = asyncio.get_running_loop().create_future()

    is_abandoned = False

    def build_change(state: ClusterState) -> Change:
        if is_abandoned:
            raise NotLeaderError("the command timed out in the queue")
        return build_command_change(state, node.anchor, operator, body, node.host.schedule_clock.get_time_s())

    node.submit_change(build_change, outcome.set_result)
    await asyncio.wait([outcome], timeout=COMMIT_TIMEOUT_S)
    if is_abandoned := not outcome.done():
        raise NotLeaderError(f"the command did not commit within {COMMIT_TIMEOUT_S:g} s")
    result = outcome.result()
    index = result.entry_index if isinstance(result, RepeatedCommandError) else result
    if isinstance(index, Exception):
        raise index
    record, expected = node.state.get_record(index), build_command_record(operator, body)
    if record is None or record.command is None or not _is_same_command(record.command, expected):
        raise InputError(f"command_id {body.command_id!r} belongs to another command, in entry {index}")
    return CommandResult(body.command_id, index, record.version_number)


def _is_same_command(first: CommandRecord, second: CommandRecord) -> bool:
    """A retry may give another reason. Other arguments would be reported as applied, and not be."""
    if first.digest:
        return first.digest == second.digest
    no_reason = {"reason": ""}
    return first.action == second.action and first.arguments | no_reason == second.arguments | no_reason


async def override_witnesses(node: CloudNode, request: web.Request, operator: Operator) -> None:
    """Allowed only while the quorum is lost, and only for gateways that this node cannot reach."""
    lost = (await decode_body(request, OverrideRequest, MAX_OVERRIDE_SIZE_BYTES)).gateways
    remaining = revoke_gateways(node.state.topology, lost).list_enrolled_gateways()
    connected, enrolled = (
        set(node.get_status().connected_gateways),
        node.state.topology.list_enrolled_gateways(),
    )
    if reachable := sorted(connected.intersection(lost)):
        raise InputError(f"gateways {reachable} are connected; an override is only for lost gateways")
    if len(connected) >= get_quorum_size(len(enrolled)):
        raise InputError(
            f"{len(connected)} of {len(enrolled)} gateways are connected, which is a quorum; "
            "use `maskvote nodes revoke`"
        )
    if len(connected) < (quorum_size := get_quorum_size(len(remaining))):
        raise InputError(
            f"without gateways {sorted(lost)}, {quorum_size} of {len(remaining)} are required, "
            f"but only {len(connected)} are connected"
        )
    node.log.override_witnesses(frozenset(lost))
    node.host.record_event("quorum_overridden", operator=operator.name, gateways=sorted(lost))


async def import_backup(node: CloudNode, request: web.Request, operator: Operator) -> None:
    body = await read_body(request, BACKUP_FORMAT.max_size_bytes)
    backup = BACKUP_FORMAT.decode_body(body, "the request body")
    if backup.cluster_id != node.anchor.cluster_id:
        raise InputError(
            f"the backup is of cluster {backup.cluster_id.hex()}, not {node.anchor.cluster_id.hex()}"
        )
    node.log.import_backup(backup.log)
    node.host.record_event("backup_imported", operator=operator.name, version_number=backup.version)
