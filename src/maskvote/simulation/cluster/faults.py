"""Starts and ends a scenario's faults at exact points of a round."""

import asyncio
import contextlib
import shutil
import sqlite3
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from maskvote.protocol.keys import CLOUD_NODE_COUNT
from maskvote.runtime.segment_files import SEGMENT_DIRECTORY_NAME
from maskvote.runtime.store import STORE_FILE_NAME
from maskvote.simulation.cluster.local_cluster import LocalCluster
from maskvote.simulation.cluster.messages import Breakpoint, Resume, SetBreakpoints
from maskvote.simulation.cluster.node_handle import NodeHandle
from maskvote.simulation.history.files import HistoryWriter
from maskvote.simulation.history.records import FaultChanged
from maskvote.simulation.scenario import DISK_LOSS_ACTIONS, Fault, Phase

KILLING_ACTIONS = ("kill", *DISK_LOSS_ACTIONS)
OLD_DISK_AGE_ROUNDS = 2
REQUIRED_CLOUD_COUNT = 2
PHASE_ORDER: tuple[Phase, ...] = ("collect", "report", "commit")


@dataclass(eq=False)
class ActiveFault:
    """`timer` is set if the fault has a `duration_s`."""

    fault: Fault
    node: NodeHandle
    timer: asyncio.TimerHandle | None = None


class FaultInjector:
    def __init__(
        self,
        faults: tuple[Fault, ...],
        cluster: LocalCluster,
        backup_directory: Path,
        history: HistoryWriter,
        print_message: Callable[[str], None],
    ) -> None:
        self._faults, self._cluster, self._backup_directory = faults, cluster, backup_directory
        self._history, self._print_message = history, print_message
        self._armed: list[tuple[Fault, Breakpoint | None]] = []
        self._active: list[ActiveFault] = []
        self.last_change_s = 0.0
        cluster.on_breakpoint = self._handle_breakpoint
        cluster.needs_real_time = lambda: self.is_healing  # `duration_s` counts wall-clock seconds.

    @property
    def is_healing(self) -> bool:
        return any(active.timer for active in self._active)

    def count_available_nodes(self, role: str, includes_healing: bool) -> int:
        """Return how many nodes have no fault now, or will have none once the temporary faults have ended."""
        faults = (active for active in self._active if not (includes_healing and active.timer))
        node_count = CLOUD_NODE_COUNT if role == "cloud" else len(self._cluster.gateways)
        return node_count - len({active.node for active in faults if active.node.role == role})

    def has_quorum(self, includes_healing: bool) -> bool:
        return (
            self.count_available_nodes("cloud", includes_healing) >= REQUIRED_CLOUD_COUNT
            and self.count_available_nodes("gateway", includes_healing) >= self._cluster.quorum_size
        )

    async def arm_round(self, round_number: int, voter_counts: Mapping[int, int]) -> None:
        """Call before the round's first vote. `voter_counts` has each district's online sensors."""
        for fault in self._faults:
            if (
                fault.action == "restore_old_disk"
                and max(1, fault.round - OLD_DISK_AGE_ROUNDS) == round_number
            ):
                for node in self._list_candidates(fault):
                    self._back_up_disk(fault, node)
        faults = [fault for fault in self._faults if fault.round == round_number and fault.phase != "rollout"]
        self._armed = [(fault, self._select_breakpoint(fault, voter_counts)) for fault in faults]
        nodes = [node for node in self._cluster.nodes if self._send_breakpoints(node)] if faults else []
        await self._cluster.fetch_statuses(nodes)  # The breakpoints are set once the nodes have answered.
        self._start_faults(lambda fault, point: point is None, None)
        for active in [active for active in self._active if active.fault.end_round == round_number]:
            self._end_fault(active)

    def end_phase(self, phase: Phase) -> None:
        """Start the faults up to `phase` whose breakpoint was not hit, as on a gateway that got no vote."""
        phases = PHASE_ORDER[: PHASE_ORDER.index(phase) + 1]
        self._start_faults(lambda fault, point: fault.phase in phases, None)

    def start_rollout_faults(self) -> bool:
        """Return whether there are any."""
        self._armed = [(fault, None) for fault in self._faults if fault.phase == "rollout"]
        has_faults = bool(self._armed)
        self._start_faults(lambda fault, point: True, None)
        return has_faults

    def heal_faults(self) -> None:
        """End the temporary faults now."""
        for active in [active for active in self._active if active.timer]:
            self._end_fault(active)

    def cancel_timers(self) -> None:
        for active in self._active:
            if active.timer is not None:
                active.timer.cancel()

    def _list_candidates(self, fault: Fault) -> list[NodeHandle]:
        role, index = fault.parse_target()
        nodes = self._cluster.clouds if role == "cloud" else self._cluster.gateways
        return nodes if index is None else [nodes[index]]

    def _select_breakpoint(self, fault: Fault, voter_counts: Mapping[int, int]) -> Breakpoint | None:
        """Return None for a fault that starts as the sensors wake."""
        role, index = fault.parse_target()
        if fault.phase == "commit":
            return Breakpoint(fault.round, "round_proposed")
        if role == "cloud":
            return None if fault.phase == "collect" else Breakpoint(fault.round, "collection_started")
        if fault.phase == "report":
            return Breakpoint(fault.round, "report_requested", pass_number=fault.report_pass)
        assert index is not None
        # The first `after_votes` are acknowledged, or about to be, when the next one is stored.
        return Breakpoint(fault.round, "votes_stored", (fault.after_votes or voter_counts[index] // 2) + 1)

    def _is_watched_by(self, fault: Fault, node: NodeHandle) -> bool:
        """Every cloud node watches for the leader's events, since any of them may be the leader by then."""
        role, index = fault.parse_target()
        if role == "gateway" and fault.phase != "commit":
            return (node.role, node.index) == (role, index)
        return node.role == "cloud"

    def _send_breakpoints(self, node: NodeHandle) -> bool:
        points = {point for fault, point in self._armed if point and self._is_watched_by(fault, node)}
        if points:
            node.send(SetBreakpoints(tuple(points)))
        return bool(points)

    def _handle_breakpoint(self, node: NodeHandle, hit: Breakpoint) -> None:
        start_count = len(node.exits)
        if hit.kind == "round_proposed":
            self.end_phase("report")
        self._start_faults(lambda fault, point: point == hit and self._is_watched_by(fault, node), node)
        if len(node.exits) == start_count:
            node.send(Resume())

    def _start_faults(
        self, is_due: Callable[[Fault, Breakpoint | None], bool], blocked_node: NodeHandle | None
    ) -> None:
        due = [fault for fault, point in self._armed if is_due(fault, point)]
        self._armed = [(fault, point) for fault, point in self._armed if not is_due(fault, point)]
        is_leader_blocked = blocked_node is not None and blocked_node.role == "cloud"
        leader_index = (
            blocked_node.index if blocked_node and is_leader_blocked else self._cluster.observed.leader_index
        )
        for fault in due:
            candidates = self._list_candidates(fault)
            self._start_fault(fault, candidates[leader_index if len(candidates) > 1 else 0])

    def _start_fault(self, fault: Fault, node: NodeHandle) -> None:
        active = ActiveFault(fault, node)
        self._active.append(active)
        if fault.action in KILLING_ACTIONS:
            self._cluster.kill_node(node, has_lost_disk=fault.action in DISK_LOSS_ACTIONS)
        state_directory, backup_directory = (
            node.launch.config.state_directory,
            self._get_backup_path(fault, node),
        )
        if fault.action in DISK_LOSS_ACTIONS and state_directory.exists():
            shutil.rmtree(state_directory)
        if fault.action == "restore_old_disk" and backup_directory.exists():
            shutil.copytree(backup_directory, state_directory)
        if fault.duration_s is not None:
            active.timer = asyncio.get_running_loop().call_later(fault.duration_s, self._end_fault, active)
        self._apply_faults(node)
        self._history.append_record(
            FaultChanged(time.time(), node.name, fault.action, "started", fault.round)
        )
        duration = "permanently" if fault.end_round is None else f"until round {fault.end_round}"
        duration = duration if fault.duration_s is None else f"for {fault.duration_s:g} s"
        self._print_message(f"round {fault.round}, {fault.phase}: {fault.action} {node.name} {duration}")

    def _end_fault(self, active: ActiveFault) -> None:
        if active.timer is not None:
            active.timer.cancel()
        self._active.remove(active)
        self._apply_faults(active.node)
        round_number = self._cluster.observed.version.number + 1
        self._history.append_record(
            FaultChanged(time.time(), active.node.name, active.fault.action, "ended", round_number)
        )
        self._print_message(f"{active.fault.action} of {active.node.name} has ended")

    def _apply_faults(self, node: NodeHandle) -> None:
        """Put the node into the state that all of its overlapping faults call for."""
        actions = {active.fault.action for active in self._active if active.node is node}
        if not node.is_running and actions.isdisjoint(KILLING_ACTIONS):
            node.start()
            self._send_breakpoints(node)
        self._cluster.set_conditions(node, "pause" in actions, "partition" in actions)
        self.last_change_s = time.monotonic()

    def _get_backup_path(self, fault: Fault, node: NodeHandle) -> Path:
        return self._backup_directory / f"{node.name}-for-round-{fault.round}"

    def _back_up_disk(self, fault: Fault, node: NodeHandle) -> None:
        """Copy the node's last synced state. Without one, as after a wipe, the old disk is empty."""
        store_file, directory = (
            node.launch.config.state_directory / STORE_FILE_NAME,
            self._get_backup_path(fault, node),
        )
        if not store_file.exists() or directory.exists():
            return
        directory.mkdir(parents=True, mode=0o700)
        with (
            contextlib.closing(sqlite3.connect(store_file)) as source,
            contextlib.closing(sqlite3.connect(directory / STORE_FILE_NAME)) as copy,
        ):
            source.backup(copy)
        with contextlib.suppress(FileNotFoundError, shutil.Error):  # The node may delete a segment meanwhile.
            shutil.copytree(store_file.with_name(SEGMENT_DIRECTORY_NAME), directory / SEGMENT_DIRECTORY_NAME)
