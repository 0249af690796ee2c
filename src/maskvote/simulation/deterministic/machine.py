"""A simulated computer: a disk and a skewed clock that outlive the processes that boot on it."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

from maskvote.protocol.cluster_versions import CLUSTER_VERSION
from maskvote.runtime.host import Host, InlineWorker, Transport
from maskvote.runtime.peer_versions import LaterClusterVersionError
from maskvote.simulation.deterministic.disk import SimulatedDisk, Tables
from maskvote.simulation.deterministic.scheduler import Process, Scheduler, SimulatedClock

NodeT = TypeVar("NodeT")
EventSink = Callable[[str, str, dict[str, Any]], None]

START_TIME_S = 1_800_000_000.0
SCRUB_INTERVAL_S = 3.0


class Machine(Generic[NodeT]):
    """`node` is the running state machine, or None while the machine is down.

    `create_node(host)` constructs and starts it. `on_event(name, kind, fields)` gets the node's events, and
    this machine's own: booted, start_refused, crashed, disk_restored, disk_damaged.
    `highest_version` is the cluster version of the installed release, and applies from the next boot.
    """

    def __init__(
        self,
        scheduler: Scheduler,
        name: str,
        create_node: Callable[[Host], NodeT],
        create_transport: Callable[["Machine[NodeT]"], Transport],
        on_event: EventSink,
    ) -> None:
        self.scheduler, self.name = scheduler, name
        self._create_node, self._create_transport, self._on_event = create_node, create_transport, on_event
        self.disk = SimulatedDisk()
        self.generation, self.worker_delay_s = 0, 0.0
        self.highest_version = CLUSTER_VERSION
        self.clock_rate, self.clock_offset_s = 1.0, 0.0
        self._wall_clock: SimulatedClock | None = None
        self.node: NodeT | None = None
        self.process = Process(self.kill)
        self.process.is_alive = False
        self.on_state_change: Callable[[bool], None] = lambda is_socket_closed: None

    @property
    def is_running(self) -> bool:
        return self.node is not None and self.process.backlog is None

    def boot(self) -> None:
        if self.node is not None:
            return
        scheduler, process = self.scheduler, Process(self.kill)
        self.process = process
        self._wall_clock = SimulatedClock(
            scheduler, process, START_TIME_S + self.clock_offset_s, self.clock_rate
        )
        clock = SimulatedClock(scheduler, process, scheduler.random.uniform(0, 1000), self.clock_rate)
        self.host = Host(
            self.disk,
            self._create_transport(self),
            clock,
            self._wall_clock,
            self._record_event,
            scheduler.random.randbytes,
        )
        self.host.worker = InlineWorker(clock, self.worker_delay_s)
        self.host.segment_files = self.disk.segment_files
        self.host.scrub_interval_s = SCRUB_INTERVAL_S
        self.host.versions.highest_version = self.highest_version
        try:
            self.node = self._create_node(self.host)
        except LaterClusterVersionError:
            process.is_alive = False
            self.disk.drop_unsynced_writes()
            self._record_event("start_refused", {})
            return
        self._record_event("booted", {})
        self.on_state_change(False)

    def set_clock_offset(self, offset_s: float) -> None:
        """Step the wall clock. Pending timers keep their durations, as those of an event loop do."""
        self.clock_offset_s = offset_s
        if self._wall_clock is not None:
            self._wall_clock.offset_s = START_TIME_S + offset_s

    def kill(self) -> None:
        """End the process; the operating system closes its sockets."""
        self._stop(is_socket_closed=True)

    def cut_power(self) -> None:
        """End the process; its peers notice only by a timeout or after the next boot."""
        self._stop(is_socket_closed=False)

    def pause(self) -> None:
        if self.is_running:
            self.process.backlog = []
            self.on_state_change(False)

    def resume(self) -> None:
        if self.node is not None and not self.is_running:
            self.scheduler.resume_process(self.process)
            self.on_state_change(False)

    def restore_disk(self, snapshot: Tables) -> None:
        """Kill the process and replace the disk's content; an empty snapshot wipes it."""
        self.kill()
        self.disk.restore_snapshot(snapshot)
        self._record_event("disk_restored", {})

    def damage_row(self, table: str, key: int) -> None:
        self.disk.damage_row(table, key)
        self._record_event("disk_damaged", {"table": table, "key": key})

    def _stop(self, is_socket_closed: bool) -> None:
        if self.node is not None:
            self.node, self.process.is_alive, self.process.backlog = None, False, None
            self.disk.drop_unsynced_writes()
            self._record_event("crashed", {})
            self.on_state_change(is_socket_closed)

    def _record_event(self, kind: str, fields: dict[str, Any]) -> None:
        self._on_event(self.name, kind, fields)
