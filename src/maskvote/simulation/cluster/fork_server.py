"""Runs the launcher in a preloaded, single-threaded parent, so that the simulator need not fork itself.

multiprocessing's fork server would import the user's `__main__` module again, reports no resource usage, and
leaves stopped children behind when the simulator is killed.
"""

import asyncio
import contextlib
import gc
import importlib
import logging
import os
import signal
import sys
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing import Pipe, reduction
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from threadpoolctl import threadpool_limits

from maskvote.errors import StalledError
from maskvote.runtime.allocator import retain_freed_memory
from maskvote.runtime.launcher import Process, redirect_output, run_and_exit
from maskvote.runtime.launcher import ProcessExit as ProcessExit
from maskvote.runtime.shell import raise_descriptor_limit

START_REQUEST = "start"  # Any other request is the ID of a process to end.
MAX_SPARE_COUNT = 512
DEFAULT_COLLECTION_THRESHOLD = 700  # CPython 3.11's, which the `simulate` command raises for itself
# Each child would otherwise import these on first use, in the middle of its first round.
LAZY_MODULES = ("numpy.ma", "numpy.random", "encodings.idna")

Target = Callable[[Connection], None]


@dataclass(frozen=True)
class ChildProcess:
    pid: int
    channel: Connection

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.pid, signal_number)


def watch_channel(channel: Connection, on_readable: Callable[[], None]) -> None:
    """Call `on_readable` when a message begins. `recv` must block, although uvloop sets O_NONBLOCK."""
    asyncio.get_running_loop().add_reader(channel.fileno(), on_readable)
    os.set_blocking(channel.fileno(), True)


class ForkServer:
    """Create it before any event loop or large array. Children see the memory that existed at that moment."""

    def __init__(self, spare_count: int = 0) -> None:
        """The server forks `spare_count` children at once, while the caller is still preparing its run."""
        raise_descriptor_limit()
        for name in LAZY_MODULES:
            importlib.import_module(name)
        self._requests, server_end = Pipe()
        sys.stdout.flush()
        sys.stderr.flush()
        self._pid = os.fork()
        if self._pid == 0:
            run_and_exit(lambda: _serve_requests(server_end, min(spare_count, MAX_SPARE_COUNT)))
        server_end.close()

    def start_process(self, target: Target, log_file: Path) -> ChildProcess:
        """Run the picklable `target` in a new process whose output is appended to `log_file`."""
        pid, descriptor = self._call(START_REQUEST)
        channel = Connection(descriptor)
        with contextlib.suppress(ConnectionError):  # The reader of `channel` reports the crash.
            channel.send(log_file)
            channel.send(target)
        return ChildProcess(pid, channel)

    def end_process(self, process: ChildProcess) -> ProcessExit:
        """Kill `process` unless it has ended. Its ID is not reused before this call."""
        try:
            result: ProcessExit = self._call(process.pid)
        except StalledError:  # The fork server was killed, and its children with it.
            result = ProcessExit(-signal.SIGKILL, 0.0, 0)
        process.channel.close()
        return result

    def close(self) -> None:
        """Kill all remaining children, and wait until they are gone."""
        with contextlib.suppress(OSError):
            self._requests.send(None)
        self._requests.close()
        os.waitpid(self._pid, 0)

    def _call(self, request: str | int) -> Any:
        try:
            self._requests.send(request)
            reply = self._requests.recv()
            return (reply, reduction.recv_handle(self._requests)) if request == START_REQUEST else reply
        except (OSError, EOFError) as error:
            raise StalledError(f"the fork server (process {self._pid}) has ended") from error


def _release_inherited_files(kept_descriptor: int) -> None:
    """Point the inherited descriptors at /dev/null, so that the simulator's peers see it exit.

    Closing them would free their numbers for reuse, and libuv's fork handler closes its own by number.
    """
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in {int(path.name) for path in Path("/dev/fd").iterdir()} - {1, 2, kept_descriptor}:
        os.dup2(null_descriptor, descriptor)


def _serve_requests(requests: Connection, spare_count: int) -> None:
    os.setpgid(0, 0)  # Ctrl-C reaches only the simulator, which then closes `requests`.
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    gc.freeze()  # A collection would write to the inherited objects, and so unshare their pages.
    gc.set_threshold(DEFAULT_COLLECTION_THRESHOLD)
    _release_inherited_files(requests.fileno())
    sys.stdout = sys.stderr = os.fdopen(2, "w", buffering=1, errors="backslashreplace", closefd=False)
    logging.getLogger().handlers.clear()
    threadpool_limits(1)
    retain_freed_memory()
    children: dict[int, Process] = {}
    spares: list[ChildProcess] = []

    def add_spare() -> None:
        process, channel = _fork_child([requests, *(spare.channel for spare in spares)])
        children[process.pid] = process
        spares.append(ChildProcess(process.pid, channel))

    try:
        while len(spares) < spare_count and not requests.poll():
            add_spare()
        while (request := requests.recv()) is not None:
            if request == START_REQUEST:
                if not spares:
                    add_spare()
                child = spares.pop()
                with child.channel:
                    requests.send(child.pid)
                    reduction.send_handle(requests, child.channel.fileno(), os.getppid())
            else:
                requests.send(children.pop(request).kill())
    except (EOFError, ConnectionError):
        pass
    finally:
        for process in children.values():
            process.send_signal(signal.SIGKILL)
        for process in children.values():
            process.kill()


def _fork_child(server_channels: list[Connection]) -> tuple[Process, Connection]:
    """The child closes `server_channels`, and waits for its log file and its target."""
    parent_end, channel = Pipe()

    def run_child() -> None:
        for inherited in (*server_channels, parent_end):
            inherited.close()
        redirect_output(channel.recv())
        channel.recv()(channel)

    with channel:
        return Process(run_child), parent_end
