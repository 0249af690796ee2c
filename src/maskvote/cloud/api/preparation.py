"""Does the work that grows with a command's size off the event loop, before the command is proposed."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, nullcontext
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from maskvote.cloud.api.streaming import iterate_in_slices
from maskvote.cloud.commands.apply import (
    Parts,
    PreparedCommand,
    build_command_parts,
    build_command_record,
)
from maskvote.cloud.commands.fleet import get_sensor_indexes, prepare_sensor_indexes, refuse_ambiguous_sensors
from maskvote.cloud.commands.import_rebase import PreparedImport, prepare_import, rebase_import
from maskvote.cloud.commands.label_import import (
    apply_date_limits,
    build_import_parts,
    build_label_rows,
    resolve_import,
)
from maskvote.cloud.dispatch.closures import resolve_relative_time
from maskvote.cloud.dispatch.service import DispatchService
from maskvote.cloud.rounds.proposer import NotLeaderError
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.command_index import find_command_index
from maskvote.cloud.state.operators import Operator
from maskvote.cloud.state.precomputation import compute_from_snapshot, precompute_result
from maskvote.errors import InputError
from maskvote.protocol.entries import CommandRecord
from maskvote.protocol.field_messages import Rows
from maskvote.protocol.keys import TrustAnchor
from maskvote.runtime.worker import ProcessWorker

# Decoding holds the GIL for 6 ms per MB, so a larger body goes to a process (journal/event-loop-stalls.md).
MAX_INLINE_BODY_SIZE_BYTES = 5 * 2**20

BodyT = TypeVar("BodyT")


class DecodedCommand(NamedTuple):
    """`label_rows` is set for an import, and then replaces the lists of `request.command`."""

    request: commands.CommandRequest
    record: CommandRecord
    label_rows: Rows | None = None


def decode_json(body: bytes, body_type: type[BodyT]) -> BodyT:
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"invalid request: {error}") from error


def _convert_request(
    request: commands.CommandRequest, operator: Operator, sensor_indexes: dict[str, int]
) -> DecodedCommand:
    record = build_command_record(operator, request)
    if not isinstance(request.command, commands.ImportLabels):
        return DecodedCommand(request, record)
    emptied = commands.ImportLabels([], commands.LabelRanges([], [], []))
    rows = build_label_rows(request.command, sensor_indexes)
    return DecodedCommand(msgspec.structs.replace(request, command=emptied), record, rows)


def decode_large_command(body: bytes, operator: Operator, names_part: bytes) -> DecodedCommand:
    """Runs in the worker process."""
    indexes = {name.casefold(): index for index, name in enumerate(msgspec.msgpack.decode(names_part))}
    return _convert_request(decode_json(body, commands.CommandRequest), operator, indexes)


def _build_prepared_import(prepared: PreparedImport, state: ClusterState) -> Parts:
    """Resolving all of it again would block the event loop for seconds, so the client repeats the request."""
    if (resolved := rebase_import(state, prepared)) is None:
        raise NotLeaderError(
            "an earlier import, or closures at sensors with many labels, have committed while this import "
            "was prepared"
        )
    return build_import_parts(state, resolved)


class CommandPreparer:
    """It has its own worker, since the node's may be busy with a release for many seconds."""

    def __init__(self, state: ClusterState, anchor: TrustAnchor, dispatch: DispatchService) -> None:
        self._state, self._anchor, self._worker = state, anchor, ProcessWorker()
        self._dispatch, self._import_lock = dispatch, asyncio.Lock()

    @asynccontextmanager
    async def prepare_command(
        self, body: bytes, operator: Operator, now_s: float
    ) -> AsyncIterator[tuple[commands.CommandRequest, PreparedCommand]]:
        """The caller commits inside the context. Imports take turns, since each invalidates the others."""
        decoded = await self._decode_command(body, operator)
        if decoded.label_rows is not None:
            await prepare_sensor_indexes(self._state)
            refuse_ambiguous_sensors(self._state, decoded.label_rows["sensor"])
            apply_date_limits(self._state, decoded.label_rows, now_s)
        async with nullcontext() if decoded.label_rows is None else self._import_lock:
            # A client that timed out during the preparation would do so again on each retry.
            is_new = find_command_index(self._state, decoded.request.command_id) is None
            if is_new and isinstance(command := decoded.request.command, commands.DispatchCommand):
                yield decoded.request, await self._prepare_dispatch(command, decoded.record)
            else:
                yield (
                    decoded.request,
                    PreparedCommand(decoded.record, await self._prepare_parts(decoded, is_new)),
                )

    async def _prepare_dispatch(
        self, command: commands.DispatchCommand, record: CommandRecord
    ) -> PreparedCommand:
        await prepare_sensor_indexes(self._state)
        context, find_keys = self._dispatch.plan_command(command, record.operator)
        keys = iterate_in_slices(await asyncio.to_thread(find_keys))
        facts = {key: self._dispatch.read_facts(context, key) async for key in keys}
        if isinstance(command, commands.CloseAlarms) and command.repaired is not None:
            # After a restore, the operator repeats the command from its log line.
            repaired = resolve_relative_time(command.repaired, context.calendar, context.now_s)
            record = msgspec.structs.replace(record, arguments=record.arguments | {"repaired": repaired})
        return PreparedCommand(record, lambda _: self._dispatch.build_parts(context, facts))

    async def _prepare_parts(self, decoded: DecodedCommand, is_new: bool) -> Callable[[ClusterState], Parts]:
        state, command = self._state, decoded.request.command
        build_parts = partial(build_command_parts, anchor=self._anchor, command=command)
        if decoded.label_rows is not None:
            resolve = partial(resolve_import, rows=decoded.label_rows, names=state.sensor_names)
            if not is_new:
                return lambda current: build_import_parts(current, resolve(current))
            prepare = partial(prepare_import, rows=decoded.label_rows, resolve=resolve)
            return partial(_build_prepared_import, await compute_from_snapshot(state, prepare))
        if is_new and (
            hasattr(command, "sensors") or isinstance(command, commands.AddTrusted | commands.Retrain)
        ):
            return await precompute_result(state, build_parts)
        return build_parts

    async def _decode_command(self, body: bytes, operator: Operator) -> DecodedCommand:
        """A sensor's index never changes, so the rows stay valid whatever commits meanwhile."""
        if len(body) > MAX_INLINE_BODY_SIZE_BYTES:
            await asyncio.sleep(0)  # Both joining and pickling the body copy it.
            outcome: asyncio.Future[DecodedCommand] = asyncio.get_running_loop().create_future()
            arguments = body, operator, self._state.log.get_part("sensor_names")
            self._worker.submit_job(
                decode_large_command, arguments, outcome.set_result, outcome.set_exception
            )
            decoded = await asyncio.shield(outcome)
            await prepare_sensor_indexes(self._state)
            return decoded
        request, indexes = decode_json(body, commands.CommandRequest), {}
        if hasattr(request.command, "sensors"):
            await prepare_sensor_indexes(self._state)
            indexes = get_sensor_indexes(self._state)
        return await asyncio.to_thread(_convert_request, request, operator, indexes)
