"""Maps a function over jobs in forked processes, which never outlive their parent."""

import multiprocessing
import os
import signal
import threading
import traceback
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from typing import TypeVar, cast

from threadpoolctl import threadpool_limits

from maskvote.errors import InputError, StalledError
from maskvote.runtime.allocator import retain_freed_memory

JobT = TypeVar("JobT")
ResultT = TypeVar("ResultT")


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def map_in_processes(
    function: Callable[[JobT], ResultT], jobs: Sequence[JobT], max_worker_count: int, chunk_size: int = 1
) -> list[ResultT]:
    with start_jobs(function, jobs, max_worker_count, chunk_size) as results:
        return list(results)


@contextmanager
def start_jobs(
    function: Callable[[JobT], ResultT], jobs: Sequence[JobT], max_worker_count: int, chunk_size: int = 1
) -> Iterator[Iterator[ResultT]]:
    """Give the results in order, while the later jobs still run.

    Jobs use one BLAS thread, as the nodes do: threaded sums could differ in their last bits.
    """
    worker_count = min(max_worker_count, count_usable_cores(), len(jobs))
    retain_freed_memory()
    with threadpool_limits(1):
        if worker_count <= 1 or not _can_open_pool():
            yield map(function, jobs)
            return
        with open_pool(worker_count) as pool:
            chunks = (jobs[start : start + chunk_size] for start in range(0, len(jobs), chunk_size))
            yield _iterate_results(deque(pool.submit(_run_chunk, function, chunk) for chunk in chunks))


def _can_open_pool() -> bool:
    """A daemon cannot have children, and a pool's POSIX semaphores need a writable /dev/shm."""
    try:
        multiprocessing.get_context("fork").Lock()
    except OSError:
        return False
    return not multiprocessing.current_process().daemon


def _run_chunk(function: Callable[[JobT], ResultT], jobs: Sequence[JobT]) -> list[ResultT]:
    return [function(job) for job in jobs]


def _iterate_results(futures: deque[Future[list[ResultT]]]) -> Iterator[ResultT]:
    """Unlike `Executor.map`, cancel nothing after an error; the pool's shutdown does that.

    Python 3.11's pool raises if it finds a cancelled future while it breaks, and then ends no worker.
    """
    while futures:
        yield from futures.popleft().result()


@contextmanager
def open_pool(worker_count: int, start_method: str = "fork") -> Iterator[ProcessPoolExecutor]:
    """Raise StalledError if a worker is killed."""
    pool = ProcessPoolExecutor(worker_count, multiprocessing.get_context(start_method), _exit_with_parent)
    try:
        yield pool
    except BrokenProcessPool as error:
        if error.__cause__ is not None:  # A result could not be unpickled, which is a bug.
            raise
        raise StalledError(
            f"one of {worker_count} worker processes was killed, as by a memory limit; "
            "repeat the command with more memory, or on fewer cores"
        ) from None
    finally:
        pool.shutdown(cancel_futures=True)


@contextmanager
def start_call(function: Callable[[], ResultT]) -> Iterator[Callable[[], ResultT]]:
    """Run `function` in a forked process, and give a function that waits for its result or raises its error.

    Unlike an executor it starts no thread, so the caller can still fork.
    """
    if multiprocessing.current_process().daemon:
        yield function
        return
    receiver, sender = multiprocessing.Pipe(duplex=False)

    def send_result() -> None:
        _exit_with_parent()
        try:
            sender.send((function(), None))
        except Exception as error:
            if not isinstance(error, InputError):
                traceback.print_exc()  # Pickling drops it.
            sender.send((None, error))

    def receive_result() -> ResultT:
        try:
            result, error = receiver.recv()
        except (EOFError, OSError):
            process.join()
            raise StalledError(f"process {process.pid} ended with exit code {process.exitcode}") from None
        process.join()
        if error is not None:
            raise error
        return cast(ResultT, result)

    process = multiprocessing.get_context("fork").Process(target=send_result)
    with receiver:
        with sender:
            process.start()
        try:
            yield receive_result
        finally:
            process.kill()
            process.join()


def _exit_with_parent() -> None:
    """ProcessPoolExecutor would leave a worker blocked on its queue when the parent is killed."""

    def wait_and_exit() -> None:
        if (parent := multiprocessing.parent_process()) is not None:
            parent.join()
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=wait_and_exit, daemon=True).start()
