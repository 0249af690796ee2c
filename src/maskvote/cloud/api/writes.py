"""The API's handler for commands."""

import asyncio
from typing import TypeVar

import msgspec
import numpy as np
from aiohttp import web

from maskvote.cloud.api.authorization import DISPATCHER_REFUSAL, ROOT_KEY_REFUSAL, ForbiddenError
from maskvote.cloud.api.parameters import parse_integer
from maskvote.cloud.api.preparation import CommandPreparer, decode_json
from maskvote.cloud.api.reads import ReleasePendingError
from maskvote.cloud.api.upgrade import wait_for_redials
from maskvote.cloud.commands.apply import (
    PreparedCommand,
    RepeatedCommandError,
    build_command_change,
    get_operations,
)
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.rounds.proposer import ChangeBuilder
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.command_index import find_command_index
from maskvote.cloud.state.commands import (
    CommandRequest,
    CommandResult,
    DispatchCommand,
    EnrollOperator,
    FinalizeUpgrade,
    ImportLabels,
    RecordRecovery,
    Retrain,
)
from maskvote.cloud.state.operators import ROOT_OPERATOR, Operator
from maskvote.cloud.state.pair_keys import add_keys
from maskvote.cloud.state.precomputation import precompute_result
from maskvote.errors import InputError
from maskvote.protocol.entries import CommandRecord
from maskvote.protocol.sealed_keys import SealedKeys

MAX_COMMAND_SIZE_BYTES, MAX_DISPATCH_SIZE_BYTES = 128 * 2**20, 2**20
COMMIT_TIMEOUT_S, RECEIPT_POLL_INTERVAL_S = 8.0, 0.01
TAKEOVER_TIMEOUT_S = 2.0
# Around a large fleet's deadline the followers expect frequent heartbeats (cloud/rounds/heartbeats.py),
# which a command's entry and the assignments that follow it would delay.
DEADLINE_MARGIN_S, DEADLINE_POLL_INTERVAL_S, MAX_DEADLINE_POLL_COUNT = 2.0, 0.1, 30
MIN_DEFERRING_GATEWAY_COUNT = 32
MAX_EARLY_CONTACT_SHARE = 0.05  # of the sensors; until then, a long first contact may start again

BodyT = TypeVar("BodyT")


def require_content_length(request: web.Request, max_size_bytes: int) -> None:
    if request.content_length is None or request.content_length > max_size_bytes:
        raise InputError(f"Content-Length is {request.content_length}; expected at most {max_size_bytes}")


async def read_body(request: web.Request, max_size_bytes: int) -> bytes:
    require_content_length(request, max_size_bytes)
    return await request.content.read()


async def decode_body(request: web.Request, body_type: type[BodyT], max_size_bytes: int) -> BodyT:
    return decode_json(await read_body(request, max_size_bytes), body_type)


async def _take_over_leadership(node: CloudNode) -> None:
    """The operator cannot reach the leader's API, and only a leader can commit."""
    node.log.request_leadership()
    deadline_s = node.host.clock.get_time_s() + TAKEOVER_TIMEOUT_S
    while (
        node.log.leader_index == node.index
        and not node.log.is_leader
        and node.host.clock.get_time_s() < deadline_s
    ):
        await asyncio.sleep(RECEIPT_POLL_INTERVAL_S)


async def require_leadership(node: CloudNode, request: web.Request) -> None:
    if parse_integer(request, "take_over", 0, 0, 1):
        await _take_over_leadership(node)
    if not node.log.is_leader or node.log.get_wait_reason() is not None:
        await request.release()
        raise NotLeaderError("this cloud node is not the leader")


async def wait_past_deadline(node: CloudNode) -> None:
    """Let a round that is about to close do so first."""
    first = node.get_status()
    if len(first.connected_gateways) < MIN_DEFERRING_GATEWAY_COUNT:
        return
    for _ in range(MAX_DEADLINE_POLL_COUNT):
        status = node.get_status()
        is_near = status.deadline_s - node.host.schedule_clock.get_time_s() < DEADLINE_MARGIN_S
        if not (
            is_near and status.phase in ("collect", "report") and status.round_number == first.round_number
        ):
            return
        await asyncio.sleep(DEADLINE_POLL_INTERVAL_S)


async def commit_change(node: CloudNode, build: ChangeBuilder) -> int | Exception:
    """Return the entry's index, or the reason why there is none."""
    outcome: asyncio.Future[int | Exception] = asyncio.get_running_loop().create_future()
    is_abandoned = False

    def build_change(state: ClusterState) -> Change:
        if is_abandoned:
            raise NotLeaderError("the command timed out in the queue")
        return build(state)

    await wait_past_deadline(node)
    node.submit_change(build_change, outcome.set_result)
    await asyncio.wait([outcome], timeout=COMMIT_TIMEOUT_S)
    if is_abandoned := not outcome.done():
        raise NotLeaderError(f"the command did not commit within {COMMIT_TIMEOUT_S:g} s")
    return outcome.result()


async def wait_for_revocations(node: CloudNode, index: int) -> None:
    """Acknowledge entry `index` only once its revocations would survive the loss of all cloud disks."""
    deadline_s = node.host.clock.get_time_s() + COMMIT_TIMEOUT_S
    while (
        get_operations(node.state).get_revocation_index() >= index and not node.revocations.is_list_stored()
    ):
        if node.host.clock.get_time_s() >= deadline_s:
            raise NotLeaderError(
                f"entry {index} is committed, but too few gateways have stored its revocations"
            )
        await asyncio.sleep(RECEIPT_POLL_INTERVAL_S)


async def add_pair_keys(node: CloudNode, request: web.Request, operator: Operator) -> None:
    await require_leadership(node, request)
    additions = await decode_body(request, list[SealedKeys], MAX_COMMAND_SIZE_BYTES)
    build = await precompute_result(node.state, lambda state: add_keys(state, additions))

    def build_change(state: ClusterState) -> Change:
        if not get_operations(state).is_authorized(operator):  # The body may follow the headers by hours.
            raise ForbiddenError(f"the credential of operator {operator.name!r} is revoked")
        return build(state)

    if isinstance(result := await commit_change(node, build_change), Exception):
        raise result


async def run_command(
    node: CloudNode, preparer: CommandPreparer, request: web.Request, operator: Operator
) -> CommandResult:
    await require_leadership(node, request)
    is_dispatcher = operator.role == "dispatcher"
    content = await read_body(request, MAX_DISPATCH_SIZE_BYTES if is_dispatcher else MAX_COMMAND_SIZE_BYTES)
    if is_dispatcher and not isinstance(decode_json(content, CommandRequest).command, DispatchCommand):
        raise ForbiddenError(f"operator {operator.name!r} {DISPATCHER_REFUSAL}")
    now_s = node.reports.clock.get_time_s()
    async with preparer.prepare_command(content, operator, now_s) as (body, prepared):
        result = await _commit_command(node, body, prepared, operator)
    await wait_for_revocations(node, result.entry_index)
    return result


async def _commit_command(
    node: CloudNode, body: CommandRequest, prepared: PreparedCommand, operator: Operator
) -> CommandResult:
    if operator == ROOT_OPERATOR and not isinstance(body.command, EnrollOperator):
        raise ForbiddenError(ROOT_KEY_REFUSAL)
    if isinstance(body.command, RecordRecovery) or getattr(body.command, "is_override", False):
        raise InputError("only /v1/recovery and /v1/override record a recovery in the audit trail")
    if isinstance(body.command, FinalizeUpgrade):
        await wait_for_redials(node)

    def build_change(state: ClusterState) -> Change:
        if isinstance(body.command, Retrain) and find_command_index(state, body.command_id) is None:
            _require_release_verdict(node)
        node.check_command(body.command)
        # A delayed round may never close without the change, as when its invited sensors do not exist.
        # Labels only choose who is invited, so they are no reason to discard votes.
        is_import = isinstance(body.command, ImportLabels)
        may_end_delay = node.is_delayed_without_votes() if is_import else node.get_status().is_delayed
        precedes_contacts = _precedes_contacts(node)
        is_immediate = body.is_immediate or may_end_delay or (is_import and precedes_contacts)
        effective = msgspec.structs.replace(body, is_immediate=is_immediate)
        now_s = node.host.schedule_clock.get_time_s()
        change = build_command_change(
            state,
            node.anchor,
            operator,
            effective,
            now_s,
            prepared=prepared,
            evidence=node.get_wake_evidence(precedes_contacts),
        )
        return node.field.stages.add_comparison(change)

    result = await commit_change(node, build_change)
    index = result.entry_index if isinstance(result, RepeatedCommandError) else result
    if isinstance(index, Exception):
        raise index
    record, expected = node.state.get_record(index), prepared.record
    if record is None or record.command is None or not _is_same_command(record.command, expected):
        message = f"command_id {body.command_id!r} belongs to another command, in entry {index}"
        if record is not None and record.command is not None and record.command.action == expected.action:
            message += f". That {expected.action} has committed with other arguments; these need a new ID"
        raise InputError(message)
    is_dispatch = isinstance(body.command, DispatchCommand)
    alarm_ids = node.dispatch.list_changed_alarms(index) if is_dispatch else msgspec.UNSET
    return CommandResult(body.command_id, index, record.version_number, alarm_ids=alarm_ids)


def _precedes_contacts(node: CloudNode) -> bool:
    """Return whether the open round awaits a long first contact that has hardly begun."""
    if not (node.state.open_round.is_first_contact and node.reports.is_current):
        return False
    times_s = node.reports.contacts.get_rows()["contact_s"]
    return int(np.count_nonzero(times_s)) <= MAX_EARLY_CONTACT_SHARE * len(times_s)


def _require_release_verdict(node: CloudNode) -> None:
    """A new schedule starts from the latest release, which the gate or an approval may be about to change."""
    job = next((job for job in node.state.release_jobs if not job.is_forced), None)
    if job is not None and node.state.release_job is not None and node.releaser.failure is None:
        raise ReleasePendingError(f"the release of version {job.version_number} is being computed")


def _is_same_command(first: CommandRecord, second: CommandRecord) -> bool:
    """A retry may give another reason. Other arguments would be reported as applied, and not be."""
    # The arguments identify a node's enrollment, whose retry carries the key set of that later time.
    is_enrollment = first.action == "enroll_node" and first.arguments.get("public_key")
    # They also have all of `configure`, whose digest changes with each option that a release adds.
    if first.digest and not (is_enrollment or first.action == "configure"):
        return first.digest == second.digest
    no_reason = {"reason": ""}
    return first.action == second.action and first.arguments | no_reason == second.arguments | no_reason
