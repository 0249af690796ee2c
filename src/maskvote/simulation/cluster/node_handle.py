"""The controller's handle on one gateway or cloud node, across the node's restarts."""

import asyncio
import contextlib
import signal
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from pathlib import Path

from maskvote.protocol.keys import parse_node_name
from maskvote.simulation.cluster import messages
from maskvote.simulation.cluster.fork_server import ChildProcess, ForkServer, ProcessExit, watch_channel
from maskvote.simulation.cluster.node_process import NodeLaunch, run_node_process


def describe_crash(name: str, result: ProcessExit, log_file: Path) -> str:
    lines = log_file.read_text(errors="replace").splitlines() if log_file.exists() else []
    if result.status < 0:
        return f"{name} was ended by {signal.Signals(-result.status).name}; its log is {log_file}"
    return f"{name} exited with status {result.status}: {lines[-1] if lines else ''}; its log is {log_file}"


class NodeHandle:
    """`on_message` gets each message of the process. `on_crash` gets a description if it ends by itself."""

    def __init__(
        self,
        launch: NodeLaunch,
        fork_server: ForkServer,
        log_directory: Path,
        on_message: Callable[["NodeHandle", object], None],
        on_crash: Callable[[str], None],
    ) -> None:
        self.name, self.launch = launch.name, launch
        self.role, self.index = parse_node_name(launch.name)
        self._fork_server, self._on_message, self._on_crash = fork_server, on_message, on_crash
        self._log_file = log_directory / f"{launch.name}.log"
        self._process: ChildProcess | None = None
        self._status_waiters: deque[asyncio.Future[messages.NodeStatus | None]] = deque()
        self.is_paused = self.is_partitioned = False
        self.exits: list[ProcessExit] = []
        self.counters: Counter[str] = Counter()  # of the running process, at its last status

    @property
    def is_running(self) -> bool:
        return self._process is not None

    @property
    def process_id(self) -> int | None:
        return None if self._process is None else self._process.pid

    @property
    def is_reachable(self) -> bool:
        return self.is_running and not self.is_paused and not self.is_partitioned

    def start(self) -> None:
        self._process = self._fork_server.start_process(
            partial(run_node_process, self.launch), self._log_file
        )
        watch_channel(self._process.channel, self._read_message)

    def send_signal(self, signal_number: int) -> None:
        if self._process is not None:
            self._process.send_signal(signal_number)

    def kill(self) -> None:
        if self._process is not None:
            self._collect_exit(self._process)

    def set_paused(self, is_paused: bool) -> None:
        if is_paused != self.is_paused:
            self.is_paused = is_paused
            self.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def send(self, request: object) -> None:
        if self._process is not None:
            with contextlib.suppress(ConnectionError):  # `_read_message` reports the crash.
                self._process.channel.send(request)

    def request_status(self, includes_learning: bool = False) -> asyncio.Future[messages.NodeStatus | None]:
        """The result, None for a stopped node, follows all of the node's earlier messages."""
        waiter: asyncio.Future[messages.NodeStatus | None] = asyncio.get_running_loop().create_future()
        if self.is_running and not self.is_paused:
            self._status_waiters.append(waiter)
            self.send(messages.StatusRequest(includes_learning))
        else:
            waiter.set_result(None)
        return waiter

    def _read_message(self) -> None:
        assert self._process is not None
        try:
            message = self._process.channel.recv()
        except (EOFError, OSError):
            self._on_crash(describe_crash(self.name, self._collect_exit(self._process), self._log_file))
            return
        if isinstance(message, messages.NodeStatus):
            self.counters = Counter(message.counters)
            if not (waiter := self._status_waiters.popleft()).done():
                waiter.set_result(message)
        else:
            self._on_message(self, message)

    def _collect_exit(self, process: ChildProcess) -> ProcessExit:
        asyncio.get_running_loop().remove_reader(process.channel.fileno())
        self._process, self.is_paused = None, False
        while self._status_waiters:
            if not (waiter := self._status_waiters.popleft()).done():
                waiter.set_result(None)
        self.exits.append(self._fork_server.end_process(process))
        return self.exits[-1]
