"""The API's handlers for a bootstrap, an override, and a restore after disk loss."""

import asyncio
import uuid
from functools import partial

import msgspec
from aiohttp import web

from maskvote.cloud.api.authorization import authorize_request
from maskvote.cloud.api.backup_reader import MAX_PAGE_SIZE_BYTES
from maskvote.cloud.api.backup_writer import POLL_INTERVAL_S
from maskvote.cloud.api.page_uploads import PageReceiver
from maskvote.cloud.api.parameters import parse_integer
from maskvote.cloud.api.recovery_client import (
    BootstrapRequest,
    BootstrapResult,
    OverrideRequest,
    RecoveryOptions,
    RecoveryResult,
    RestoreOptions,
)
from maskvote.cloud.api.restore_client import BATCH_PAGE_COUNT, BATCH_SIZE_BYTES
from maskvote.cloud.api.writes import decode_body, read_body, wait_for_revocations
from maskvote.cloud.commands.apply import build_command_record
from maskvote.cloud.commands.nodes import adopt_cloud_registry
from maskvote.cloud.node import CloudNode
from maskvote.cloud.reports.pending_reports import get_pending_reports
from maskvote.cloud.restore.recovery import (
    PARTIAL_QUORUM_ARGUMENT,
    RESTORED_VERSION_ARGUMENT,
    REVOCATION_INDEX_ARGUMENT,
)
from maskvote.cloud.restore.report_restorer import RestoreProgress
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import Operator
from maskvote.consensus.backup import VerifiedBackup, decode_snapshot, read_genesis_backup
from maskvote.consensus.restore import LogIntactError
from maskvote.errors import InputError, StalledError
from maskvote.protocol.entries import decode_record
from maskvote.runtime.host import Callback

MAX_REQUEST_SIZE_BYTES = 2**20
MAX_BATCH_SIZE_BYTES = BATCH_SIZE_BYTES + MAX_PAGE_SIZE_BYTES + MAX_REQUEST_SIZE_BYTES


async def bootstrap_log(node: CloudNode, request: web.Request, _: Operator) -> BootstrapResult:
    parse_integer(request, "take_over", 0, 0, 1)  # Clients add it to any POST. It has no effect here.
    body = await decode_body(request, BootstrapRequest, MAX_REQUEST_SIZE_BYTES)
    if is_new := node.log.bootstrap(body.incarnation):
        node.reports.catch_up.mark_new()
    return BootstrapResult(is_new)


async def override_quorum(node: CloudNode, request: web.Request, operator: Operator) -> RecoveryResult:
    body = await decode_body(request, OverrideRequest, MAX_REQUEST_SIZE_BYTES)
    command = commands.RevokeGateways(tuple(sorted(set(body.gateways))), is_override=True)
    if body.cloud is not None:
        command = commands.OverrideCloudNode(command.gateways, is_override=True, cloud=body.cloud)
    await authorize_request(node, request, "administrator", False)  # The body may follow hours later.
    result = await _commit_command(node, operator, command, body)
    return msgspec.structs.replace(result, are_reports_pending=_are_reports_pending(node, result))


class RestoreHandler:
    """Until the restore's entry commits, a request changes only the staged pages, which nothing reads."""

    def __init__(self, node: CloudNode) -> None:
        self._node, self._receiver = node, PageReceiver(node)

    async def get_progress(self, _: web.Request) -> RestoreProgress:
        return self._node.report_restorer.get_progress()

    async def add_pages(self, request: web.Request, _: Operator) -> RestoreProgress:
        await self._require_lost_data(request, _parse_options(request))
        body = await read_body(request, MAX_BATCH_SIZE_BYTES)
        try:
            previous_hash = bytes.fromhex(request.query.get("previous_hash", ""))
            pages = msgspec.msgpack.decode(body, type=list[bytes])
        except (ValueError, RecursionError) as error:
            raise InputError(f"invalid previous_hash or array of pages: {error}") from error
        if len(pages) > BATCH_PAGE_COUNT:
            raise InputError(f"the request has {len(pages)} pages; the limit is {BATCH_PAGE_COUNT}")
        await self._receiver.stage_pages(request, previous_hash, pages)
        return self._node.report_restorer.get_progress()

    async def restore_log(self, request: web.Request, operator: Operator) -> RecoveryResult:
        node, options = self._node, _parse_options(request)
        deadline_s = node.host.clock.get_time_s() + options.timeout_s
        if options.joined_index and options.joined_index == node.log.incarnation_counter:
            result = await _build_result(node, options.joined_index)
        else:
            result = await self._commit_restore(request, operator, options)
        while options.pages_hash is None and _are_reports_pending(node, result):
            if node.host.clock.get_time_s() >= deadline_s:
                raise StalledError(
                    f"entry {result.entry_index} is committed, but its reports are not on two nodes yet"
                )
            await asyncio.sleep(POLL_INTERVAL_S)
        return msgspec.structs.replace(result, are_reports_pending=_are_reports_pending(node, result))

    async def _commit_restore(
        self, request: web.Request, operator: Operator, options: RestoreOptions
    ) -> RecoveryResult:
        node = self._node
        await self._require_lost_data(request, options)
        backup, pages_hash = await self._read_backup(request, options)
        await authorize_request(node, request, "administrator", False)  # The body may follow hours later.
        topology = adopt_cloud_registry(backup.read_topology(), node.anchor, options.clouds)
        version_number = decode_record(backup.snapshot.head.record).version_number
        command = commands.RecordRecovery(version_number, options.clouds, options.key_set)
        on_start = partial(node.learn_cloud_addresses, topology.clouds)
        return await _commit_command(node, operator, command, options, backup, pages_hash, on_start)

    async def _require_lost_data(self, request: web.Request, options: RestoreOptions) -> None:
        """Refuse before the body, since decoding a large backup would delay a working node's heartbeats."""
        node, log = self._node, self._node.log
        is_repeated = node.recoverer.find_entry_index(options.command_id or "") is not None
        pending = get_pending_reports(node.state)
        are_pages_awaited = pending is not None and options.pages_hash == pending.pages_hash
        is_held = options.head_hash is None or (log.commit_index > 0 and log.has_entry(options.head_hash))
        is_healthy = log.get_wait_reason() is None and not log.list_forked_pairs()
        if is_held and is_healthy and not (is_repeated or are_pages_awaited):
            await request.release()
            raise LogIntactError(log.commit_index)

    async def _read_backup(
        self, request: web.Request, options: RestoreOptions
    ) -> tuple[VerifiedBackup, bytes]:
        """Return the backup's log, and the hash of its pages."""
        node, head_hash, named_hash = self._node, options.head_hash, options.pages_hash
        if not request.content_length and head_hash is not None:
            if (retained := node.recoverer.find_unused_backup()) and retained.snapshot.head.hash == head_hash:
                return retained, node.recoverer.unused_pages_hash if named_hash is None else named_hash
            if head_hash == node.log.genesis_hash:
                return read_genesis_backup(node.anchor, node.genesis), named_hash or b""
            raise StalledError("this cloud node has not retained the backup with that head_hash")
        backup, pages_hash = await self._receiver.receive_backup(request)
        if backup.cluster_id != node.anchor.cluster_id:
            raise InputError(
                f"the backup is of cluster {backup.cluster_id.hex()}, not {node.anchor.cluster_id.hex()}"
            )
        return await asyncio.to_thread(decode_snapshot, backup.log), pages_hash or named_hash or b""


def _parse_options(request: web.Request) -> RestoreOptions:
    try:
        return msgspec.json.decode(request.query.get("options", "{}"), type=RestoreOptions)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InputError(f"invalid options: {error}") from error


def _are_reports_pending(node: CloudNode, result: RecoveryResult) -> bool:
    is_last_restore = result.entry_index == node.log.incarnation_counter
    return is_last_restore and get_pending_reports(node.state) is not None


async def _commit_command(
    node: CloudNode,
    operator: Operator,
    command: commands.Command,
    options: RecoveryOptions,
    backup: VerifiedBackup | None = None,
    pages_hash: bytes = b"",
    on_start: Callback | None = None,
) -> RecoveryResult:
    request = commands.CommandRequest(options.command_id or uuid.uuid4().hex, command, options.reason)
    outcome: asyncio.Future[int | Exception] = asyncio.get_running_loop().create_future()
    node.recoverer.submit_request(
        operator,
        request,
        backup,
        options.timeout_s,
        outcome.set_result,
        options.incarnation,
        pages_hash,
        on_start,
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
    return await _build_result(node, index)


async def _build_result(node: CloudNode, index: int) -> RecoveryResult:
    await wait_for_revocations(node, index)
    record = node.state.get_record(index)
    assert record is not None and record.command is not None
    arguments = record.command.arguments
    restored, is_partial = arguments.get(RESTORED_VERSION_ARGUMENT), PARTIAL_QUORUM_ARGUMENT in arguments
    return RecoveryResult(
        record.command.command_id,
        index,
        record.version_number,
        restored if isinstance(restored, int) else None,
        bool(arguments.get(REVOCATION_INDEX_ARGUMENT)) and not is_partial,
        is_partial,
    )
