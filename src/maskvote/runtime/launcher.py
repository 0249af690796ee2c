"""Starts the processes of a cluster on one machine, by forking. None outlives its parent."""

import ctypes
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from maskvote.errors import report_error

PR_SET_PDEATHSIG = 1
MAXRSS_UNIT_BYTES = 1 if sys.platform == "darwin" else 1024
STOP_TIMEOUT_S = 5.0
STOP_POLL_INTERVAL_S, PARENT_POLL_INTERVAL_S = 0.005, 0.2

Job = Callable[[], object]


@dataclass(frozen=True)
class ProcessExit:
    """`status` is negative for a signal."""

    status: int
    cpu_s: float
    peak_memory_bytes: int


class Process:
    """A fork of this process that runs `job`. Its output is appended to `log_file`, if that is given."""

    def __init__(self, job: Job, log_file: Path | None = None) -> None:
        self._exit: ProcessExit | None = None
        parent_id = os.getpid()

        def run_child() -> None:
            _exit_with_parent(parent_id)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            if log_file is not None:
                redirect_output(log_file)
            job()

        self.pid = os.fork() or run_and_exit(run_child)

    def get_exit(self) -> ProcessExit | None:
        """Return None while the process runs."""
        return self._exit or self._collect_exit(os.WNOHANG)

    def is_alive(self) -> bool:
        return self.get_exit() is None

    def send_signal(self, signal_number: int) -> None:
        if self._exit is None:  # Until the exit is collected, no other process can have this ID.
            os.kill(self.pid, signal_number)

    def kill(self) -> ProcessExit:
        """Kill the process unless it has ended, and wait for it."""
        self.send_signal(signal.SIGKILL)
        result = self._exit or self._collect_exit(0)
        assert result is not None
        return result

    def _collect_exit(self, options: int) -> ProcessExit | None:
        process_id, status, usage = os.wait4(self.pid, options)
        if process_id:
            cpu_s, memory_bytes = usage.ru_utime + usage.ru_stime, usage.ru_maxrss * MAXRSS_UNIT_BYTES
            self._exit = ProcessExit(os.waitstatus_to_exitcode(status), cpu_s, memory_bytes)
        return self._exit


def stop_processes(processes: Iterable[Process]) -> None:
    """Send SIGTERM, and SIGKILL after STOP_TIMEOUT_S."""
    deadline_s, stopping = time.monotonic() + STOP_TIMEOUT_S, list(processes)
    for process in stopping:
        process.send_signal(signal.SIGTERM)
        process.send_signal(signal.SIGCONT)
    for process in stopping:
        while process.is_alive() and time.monotonic() < deadline_s:
            time.sleep(STOP_POLL_INTERVAL_S)
        process.kill()


def redirect_output(log_file: Path) -> None:
    descriptor = os.open(log_file, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    os.dup2(descriptor, 1)
    os.dup2(descriptor, 2)
    sys.stdout = sys.stderr = os.fdopen(descriptor, "w", buffering=1, errors="backslashreplace")


def run_and_exit(job: Job) -> NoReturn:
    """End a forked process after `job`, with the message and exit status that `maskvote` would give."""
    status = os.EX_SOFTWARE
    try:
        job()
        status = 0
    except BaseException as error:
        status = report_error(error)
    finally:
        os._exit(status)


def _exit_with_parent(parent_id: int) -> None:
    def watch_parent() -> None:
        while os.getppid() == parent_id:
            time.sleep(PARENT_POLL_INTERVAL_S)
        os._exit(1)

    if sys.platform == "linux":  # This also ends a stopped process.
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_id:
            os._exit(1)
    else:
        threading.Thread(target=watch_parent, daemon=True).start()
