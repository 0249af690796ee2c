"""The API's handlers for a backup, a bootstrap, an override, and a restore after disk loss."""

import asyncio
import uuid

import msgspec
from aiohttp import web

from maskvote.cloud.api.backup import BACKUP_FORMAT, Backup, encode_backup
from maskvote.cloud.api.barrier import QUORUM_CHECK_INTERVAL_S, READ_BARRIER_TIMEOUT_S
from maskvote.cloud.api.parameters import parse_integer
from maskvote.cloud.api.recovery_client import (
    BootstrapRequest,
    BootstrapResult,
    OverrideRequest,
    RecoveryOptions,
    RecoveryResult,
    RestoreOptions,
)
from maskvote.cloud.api.streaming import create_streamed_response, iterate_in_slices
from maskvote.cloud.api.writes import decode_body, read_body, wait_for_revocations
from maskvote.cloud.commands.apply import build_command_record
from maskvote.cloud.commands.nodes import adopt_cloud_registry
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.reports.backup_pages import export_pages, merge_pages
from maskvote.cloud.restore.recovery import (
    PARTIAL_QUORUM_ARGUMENT,
    RESTORED_VERSION_ARGUMENT,
    REVOCATION_INDEX_ARGUMENT,
)
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import Operator
from maskvote.consensus.backup import VerifiedBackup, decode_snapshot, read_genesis_backup
from maskvote.consensus.restore import LogIntactError
from maskvote.errors import InputError, StalledError
from maskvote.protocol.entries import decode_record

MAX_REQUEST_SIZE_BYTES = 2**20


async def get_backup(node: CloudNode, _: web.Request) -> web.Response:
    deadline_s = node.host.clock.get_time_s() + READ_BARRIER_TIMEOUT_S
    while not node.reports.is_synchronized:
        if node.host.clock.get_time_s() > deadline_s:
            raise NotLeaderError("this cloud node is still copying the sensors' reports from the others")
        await asyncio.sleep(QUORUM_CHECK_INTERVAL_S)
    state, time_s = node.state, node.host.schedule_clock.get_time_s()
    learning, trusted = msgspec.msgpack.encode(state.learning), node.log.get_part("trusted")
    backup = Backup(node.anchor.cluster_id, time_s, state.version.number, learning, trusted, b"")
    log_pieces = [piece async for piece in iterate_in_slices(node.log.export_snapshot())]
    pieces = encode_backup(backup, log_pieces, *export_pages(node.reports))
    return create_streamed_response(pieces, None, "application/octet-stream")


async def bootstrap_log(node: CloudNode, request: web.Request, _: Operator) -> BootstrapResult:
    parse_integer(request, "take_over", 0, 0, 1)  # Clients add it to any POST. It has no effect here.
    body = await decode_body(request, BootstrapRequest, MAX_REQUEST_SIZE_BYTES)
    if is_new := node.log.bootstrap(body.incarnation):
        node.reports.catch_up.mark_complete()
    return BootstrapResult(is_new)


async def override_quorum(node: CloudNode, request: web.Request, operator: Operator) -> RecoveryResult:
    body = await decode_body(request, OverrideRequest, MAX_REQUEST_SIZE_BYTES)
    command = commands.RevokeGateways(tuple(sorted(set(body.gateways))), is_override=True)
    if body.cloud is not None:
        command = commands.OverrideCloudNode(command.gateways, is_override=True, cloud=body.cloud)
    return await _commit_command(node, operator, command, body, None)


async def restore_log(node: CloudNode, request: web.Request, operator: Operator) -> RecoveryResult:
    try:
        options = msgspec.json.decode(request.query.get("options", "{}"), type=RestoreOptions)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InputError(f"invalid options: {error}") from error
    is_repeated = node.recoverer.find_entry_index(options.command_id or "") is not None
    is_held = options.head_hash is None or (
        node.log.commit_index > 0 and node.log.has_entry(options.head_hash)
    )
    is_healthy = node.log.get_wait_reason() is None and not node.log.list_forked_pairs()
    if is_held and is_healthy and not is_repeated:
        await request.release()  # Decoding a large backup would delay a working node's heartbeats.
        raise LogIntactError(node.log.commit_index)
    snapshot = await _read_backup(node, request, options.head_hash)
    if not is_repeated:
        topology = adopt_cloud_registry(snapshot.read_topology(), node.anchor, options.clouds)
        node.learn_cloud_addresses(topology.clouds)
    version_number = decode_record(snapshot.snapshot.head.record).version_number
    command = commands.RecordRecovery(version_number, options.clouds, options.key_set)
    return await _commit_command(node, operator, command, options, snapshot)


async def _read_backup(node: CloudNode, request: web.Request, head_hash: bytes | None) -> VerifiedBackup:
    body = await read_body(request, BACKUP_FORMAT.max_size_bytes)
    if not body and head_hash is not None:
        if (retained := node.recoverer.find_unused_backup()) and retained.snapshot.head.hash == head_hash:
            return retained
        if head_hash == node.log.genesis_hash:
            return read_genesis_backup(node.anchor, node.genesis)
        raise StalledError("this cloud node has not retained the backup with that head_hash")
    backup = await asyncio.to_thread(BACKUP_FORMAT.decode_body, body, "the request body")
    if backup.cluster_id != node.anchor.cluster_id:
        raise InputError(
            f"the backup is of cluster {backup.cluster_id.hex()}, not {node.anchor.cluster_id.hex()}"
        )
    snapshot = await asyncio.to_thread(decode_snapshot, backup.log)
    async for _ in iterate_in_slices(merge_pages(node.reports, backup.reports)):
        pass
    return snapshot


async def _commit_command(
    node: CloudNode,
    operator: Operator,
    command: commands.Command,
    options: RecoveryOptions,
    backup: VerifiedBackup | None,
) -> RecoveryResult:
    request = commands.CommandRequest(options.command_id or uuid.uuid4().hex, command, options.reason)
    outcome: asyncio.Future[int | Exception] = asyncio.get_running_loop().create_future()
    node.recoverer.submit_request(
        operator, request, backup, options.timeout_s, outcome.set_result, options.incarnation
    )
    if isinstance(index := await asyncio.shield(outcome), Exception):
        raise index
    record, expected = node.state.get_record(index), build_command_record(operator, request)
    assert record is not None and record.command is not None  # Compaction keeps every command.
    arguments = record.command.arguments
    # A retry may carry newer cloud keys, which the client has learned from the restored cluster.
    if record.command.action != expected.action or any(
        arguments.get(name) != expected.arguments.get(name) for name in ("gateways", "cloud", "version")
    ):
        raise InputError(f"command_id {request.command_id!r} belongs to another command, in entry {index}")
    await wait_for_revocations(node, index)
    restored, is_partial = arguments.get(RESTORED_VERSION_ARGUMENT), PARTIAL_QUORUM_ARGUMENT in arguments
    return RecoveryResult(
        request.command_id,
        index,
        record.version_number,
        restored if isinstance(restored, int) else None,
        bool(arguments.get(REVOCATION_INDEX_ARGUMENT)) and not is_partial,
        is_partial,
    )
