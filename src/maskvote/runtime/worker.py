"""The child process that runs a node's long computations, one at a time, off its event loop."""

import asyncio
import contextlib
import logging
import os
import pickle
import queue
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

MAX_ATTEMPT_COUNT = 3
JOB_TIMEOUT_S = 1800.0
# A job only computes, so a process that uses no CPU time for this long is stopped or deadlocked.
IDLE_TIMEOUT_S = 20.0
POLL_INTERVAL_S = 0.1
EXIT_TIMEOUT_S = 5.0  # SIGKILL does not end an uninterruptible wait.
NICENESS = 5  # The node's own process has priority on a shared core.

logger = logging.getLogger(__name__)


class WorkerError(RuntimeError):
    """The worker process died or timed out in every attempt at a job."""


@dataclass
class _Job:
    name: str
    request: bytes
    on_result: Callable[[Any], object]
    on_error: Callable[[Exception], object]
    is_cancelled: bool = False

    def cancel(self) -> None:
        self.is_cancelled = True

    def deliver_outcome(self, result: Any, error: Exception | None) -> None:
        if self.is_cancelled:
            return
        if error is None:
            self.on_result(result)
        else:
            self.on_error(error)


class ProcessWorker:
    """The Worker of a deployed node. The process starts with the first job, and again after it has died.

    It is executed, not forked, so it inherits neither the node's keys nor its sockets and locks.
    """

    def __init__(self) -> None:
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        self._thread: threading.Thread | None = None
        self._child: tuple[subprocess.Popen[bytes], Connection] | None = None

    def submit_job(
        self,
        function: Callable[..., Any],
        arguments: tuple[Any, ...],
        on_result: Callable[[Any], object],
        on_error: Callable[[Exception], object],
    ) -> _Job:
        request = pickle.dumps((function, arguments), pickle.HIGHEST_PROTOCOL)
        job = _Job(getattr(function, "__name__", "a job"), request, on_result, on_error)
        if self._thread is None:
            loop = asyncio.get_running_loop()
            self._thread = threading.Thread(target=self._dispatch_jobs, args=(loop,), daemon=True)
            self._thread.start()
        self._jobs.put(job)
        return job

    def stop_process(self) -> None:
        """End the process after the submitted jobs, to free its memory. A later job starts another."""
        if self._thread is not None:
            self._jobs.put(None)

    def _dispatch_jobs(self, loop: asyncio.AbstractEventLoop) -> None:
        while True:
            if (job := self._jobs.get()) is None:
                self._stop_child()
                continue
            try:
                outcome = self._run_job(job)
            except Exception as error:
                outcome = None, error
            with contextlib.suppress(RuntimeError):  # The node has stopped, and its loop is closed.
                loop.call_soon_threadsafe(job.deliver_outcome, *outcome)

    def _run_job(self, job: _Job) -> tuple[Any, Exception | None]:
        reason = "the job was cancelled"
        for _ in range(MAX_ATTEMPT_COUNT):
            if job.is_cancelled:
                break
            try:
                result, error = pickle.loads(self._exchange_messages(job))
                return result, error
            except (OSError, EOFError) as failure:
                reason = f"{str(failure) or 'the process ended'}; exit status {self._stop_child()}"
            if not job.is_cancelled:
                logger.warning("the worker process failed in %s: %s", job.name, reason)
        raise WorkerError(f"{job.name} failed in {MAX_ATTEMPT_COUNT} worker processes: {reason}")

    def _exchange_messages(self, job: _Job) -> bytes:
        if self._child is None:
            self._child = _start_child()
        process, channel = self._child
        with _limit_exchange(process.pid, channel, job):
            channel.send_bytes(job.request)
            return channel.recv_bytes()

    def _stop_child(self) -> int | None:
        """Return the exit status, if known. It raises nothing, since the dispatch thread must outlive it."""
        if self._child is None:
            return None
        (process, channel), self._child = self._child, None
        try:
            with channel:  # The process also exits when its channel closes.
                process.kill()
            process.wait(EXIT_TIMEOUT_S)
        except Exception as error:
            logger.warning("worker process %d may not have ended: %r", process.pid, error)
        return process.returncode


def _read_cpu_ticks(process_id: int) -> int | None:
    """Return the user and system time of all threads, or None on a system without /proc."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    return int(fields[11]) + int(fields[12])  # utime and stime in proc(5)


def _watch_job(process_id: int, job: _Job, finished: threading.Event) -> str | None:
    """Return the reason to interrupt `job`, or None once `finished` is set.

    Counting intervals, not seconds, lets a job outlast a pause of the whole machine.
    """
    cpu_ticks, idle_interval_count = None, 0
    for _ in range(round(JOB_TIMEOUT_S / POLL_INTERVAL_S)):
        if finished.wait(POLL_INTERVAL_S):
            return None
        if job.is_cancelled:
            return "the job was cancelled"
        previous_ticks, cpu_ticks = cpu_ticks, _read_cpu_ticks(process_id)
        is_idle = cpu_ticks is not None and cpu_ticks == previous_ticks
        idle_interval_count = idle_interval_count + 1 if is_idle else 0
        if idle_interval_count >= IDLE_TIMEOUT_S / POLL_INTERVAL_S:
            return f"the process used no CPU time for {IDLE_TIMEOUT_S} s"
    return f"no result within {JOB_TIMEOUT_S} s"


@contextlib.contextmanager
def _limit_exchange(process_id: int, channel: Connection, job: _Job) -> Iterator[None]:
    """Interrupt any read or write of `channel` with TimeoutError once `_watch_job` returns a reason."""
    finished = threading.Event()
    reason: str | None = None

    def interrupt_exchange() -> None:
        nonlocal reason
        if (reason := _watch_job(process_id, job, finished)) is None:
            return
        with contextlib.suppress(OSError), socket.socket(fileno=os.dup(channel.fileno())) as connection:
            connection.shutdown(socket.SHUT_RDWR)

    watchdog = threading.Thread(target=interrupt_exchange, daemon=True)
    watchdog.start()
    try:
        yield
    finally:
        finished.set()
        watchdog.join()
        if reason is not None:
            raise TimeoutError(reason)


def _start_child() -> tuple[subprocess.Popen[bytes], Connection]:
    channel, child_channel = Pipe()
    with child_channel:
        descriptor = child_channel.fileno()
        process = subprocess.Popen(
            [sys.executable, "-P", "-c", f"from {__name__} import serve_jobs; serve_jobs({descriptor})"],
            stdin=subprocess.DEVNULL,
            pass_fds=[descriptor],
            # One BLAS thread, as in the node: threaded sums would depend on the core count.
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1", "PYTHONPATH": os.pathsep.join(sys.path)},
            process_group=0,  # Ctrl-C reaches the node alone.
        )
    return process, channel


def serve_jobs(descriptor: int) -> None:
    """Run the worker process. It exits when the node does, also in the middle of a job."""
    from maskvote.runtime.allocator import retain_freed_memory

    channel = Connection(descriptor)
    requests: queue.SimpleQueue[bytes] = queue.SimpleQueue()

    def read_requests() -> None:
        with contextlib.suppress(OSError, EOFError):
            while True:
                requests.put(channel.recv_bytes())
        os._exit(0)

    os.nice(NICENESS)
    retain_freed_memory()
    threading.Thread(target=read_requests, daemon=True).start()
    while True:
        channel.send_bytes(_compute_reply(requests.get()))


def _compute_reply(request: bytes) -> bytes:
    try:
        function, arguments = pickle.loads(request)
        return pickle.dumps((function(*arguments), None), pickle.HIGHEST_PROTOCOL)
    except Exception as error:
        error.add_note(f"In the worker process:\n{traceback.format_exc()}")
        return pickle.dumps((None, error))
