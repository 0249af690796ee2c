"""Writes a gateway's or cloud node's events to the history."""

import time
from functools import partial
from pathlib import Path
from typing import Any, get_args

import msgspec

from maskvote.cloud.node import CloudNode
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.cohort_parts import COHORT_PARTS
from maskvote.gateway.node import GatewayNode
from maskvote.gateway.outcomes import PENDING_TABLE
from maskvote.protocol.votes import UncountedVote
from maskvote.runtime.logs import log_event
from maskvote.simulation.history.arithmetic import compute_arithmetic_fingerprint
from maskvote.simulation.history.files import HistoryWriter
from maskvote.simulation.history.records import (
    DiskContents,
    LearningCheckpoint,
    NodeEvent,
    StateCheckpoint,
    VotesUncounted,
)

RECORDED_KINDS = frozenset(record_type.__struct_config__.tag for record_type in get_args(NodeEvent))
# A checkpoint is written after these delays, so that it does not slow the version's publication.
CHECKPOINT_DELAY_PER_GATEWAY_S = 0.001
LEADER_CHECKPOINT_EXTRA_DELAY_S = 1.0
CHECKPOINT_PARTS = ("parameters", "trusted", "topology", "fleet", "next_fleet", "learning", *COHORT_PARTS)


def _get_plan_key(state: ClusterState) -> tuple[bytes, int]:
    return state.log.get_part_hash("parameters"), state.open_round.replanned_number


class NodeRecorder:
    """Use `record_event` as ShellHooks.observer and `attach_node` as ShellHooks.on_start."""

    def __init__(self, history_directory: Path, node_name: str) -> None:
        self.writer = HistoryWriter(history_directory, node_name)
        self._cloud: CloudNode | None = None
        self._start_index = 0  # A kill may have preceded the checkpoint of the last round before it.
        self._unwritten_parts: dict[int, bytes] = {}  # by entry index
        self._plan_key = b"", 0  # as of the last StateCheckpoint, or of the node's start

    def attach_node(self, node: CloudNode | GatewayNode) -> None:
        """Record what the disk holds: a kill between a sync and its events loses those events."""
        if isinstance(node, GatewayNode):
            vote_log = node.intake.vote_log
            self.writer.append_stored_votes(vote_log.round_number, vote_log.payloads)
            self.writer.append_record(
                DiskContents(
                    time.time(),
                    vote_log.round_number - 1,
                    list(vote_log.payloads),
                    compute_arithmetic_fingerprint(),
                )
            )
            if rows := node.host.store.scan(PENDING_TABLE):
                votes = [msgspec.msgpack.decode(row, type=UncountedVote) for _, row in rows]
                self.writer.append_record(VotesUncounted(time.time(), votes))
            return
        self._cloud = node
        self._plan_key = _get_plan_key(node.state) if node.log.has_part("parameters") else (b"", 0)
        self._start_index = index = node.log.commit_index
        self.writer.append_record(DiskContents(time.time(), index, [], compute_arithmetic_fingerprint()))
        node.host.record_event("entry_committed", index=index, record=node.log.get_record(index))

    def record_event(self, kind: str, fields: dict[str, Any]) -> None:
        if kind == "votes_stored":
            self.writer.append_stored_votes(fields["round_number"], fields["payloads"])
            return
        if kind in RECORDED_KINDS:
            self.writer.append_record({"kind": kind, "time_s": time.time(), **fields})
        if kind == "entry_committed":
            self._record_checkpoint(fields["index"])
        log_event(kind, fields)

    def flush_checkpoints(self) -> None:
        """Write the delayed learning checkpoints now. Call this only while no version is being published."""
        for index in list(self._unwritten_parts):
            self._write_checkpoint(index)

    def _record_checkpoint(self, index: int) -> None:
        """The log holds only the latest parts, so a node that is already past `index` records nothing."""
        if self._cloud is None or self._cloud.log.commit_index != index:
            return
        log, entry = self._cloud.log, self._cloud.state.get_record(index)
        if entry is None:
            return
        is_command = entry.round is None and bool(entry.version or entry.command)
        # A round's entry adopts the parameters that an earlier command has configured, and may replan.
        if is_command or (entry.round and _get_plan_key(self._cloud.state) != self._plan_key):
            self._plan_key = _get_plan_key(self._cloud.state)
            parts = {name: log.get_part(name) for name in CHECKPOINT_PARTS}
            self.writer.append_record(
                StateCheckpoint(time.time(), index, log.get_record(index) or b"", parts)
            )
        if not is_command and (entry.round is not None or self._start_index == index):
            self._unwritten_parts[index] = log.get_part("learning")
            delay_s = CHECKPOINT_DELAY_PER_GATEWAY_S * len(self._cloud.state.topology.gateways)
            delay_s += LEADER_CHECKPOINT_EXTRA_DELAY_S * log.is_leader
            self._cloud.host.clock.call_later(delay_s, partial(self._write_checkpoint, index))

    def _write_checkpoint(self, index: int) -> None:
        if (learning := self._unwritten_parts.pop(index, None)) is not None:
            self.writer.append_record(LearningCheckpoint(time.time(), index, learning))
