"""Computes a function of the committed parts in a thread, and uses the result while those parts are
current."""

import asyncio
from collections.abc import Callable
from typing import TypeVar, cast

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.consensus.log import QuorumLog
from maskvote.errors import InputError

ResultT = TypeVar("ResultT")


class _RecordingLog:
    """The parts of one entry. `read_hashes` has each one that was read, or None if it is absent."""

    def __init__(self, log: QuorumLog) -> None:
        self._view, self.commit_index = log.get_part_view(), log.commit_index
        self.read_hashes: dict[str, bytes | None] = {}

    def has_part(self, name: str) -> bool:
        self.read_hashes[name] = self._view.hashes.get(name)
        return name in self._view.parts

    def get_part(self, name: str) -> bytes:
        self.has_part(name)
        return self._view.parts[name]

    def get_part_hash(self, name: str) -> bytes:
        self.has_part(name)
        return self._view.hashes[name]


async def compute_from_snapshot(state: ClusterState, compute: Callable[[ClusterState], ResultT]) -> ResultT:
    """Run `compute` in a thread, on the parts that are committed now."""
    return await asyncio.to_thread(compute, state.copy_with_log(cast(QuorumLog, _RecordingLog(state.log))))


async def precompute_result(
    state: ClusterState, compute: Callable[[ClusterState], ResultT]
) -> Callable[[ClusterState], ResultT]:
    """Return an equivalent of `compute` that costs nothing unless a part that it read has changed since.

    `compute` may read parts, but neither entries nor the log's indexes.
    """
    log = _RecordingLog(state.log)
    outcome: ResultT | InputError
    try:
        outcome = await asyncio.to_thread(compute, state.copy_with_log(cast(QuorumLog, log)))
    except InputError as error:
        outcome = error

    def get_result(current: ClusterState) -> ResultT:
        hashes = current.log.get_part_view().hashes
        if any(hashes.get(name) != part_hash for name, part_hash in log.read_hashes.items()):
            return compute(current)
        if isinstance(outcome, InputError):
            raise outcome
        return outcome

    return get_result
