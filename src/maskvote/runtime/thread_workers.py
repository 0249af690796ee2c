"""Lets a thread run a long Python function in a process, so that it leaves the GIL to the event loop."""

import logging
import pickle
import threading
from collections.abc import Callable
from typing import Any, TypeVar

from maskvote.runtime.worker import ProcessWorker, WorkerError, _Job

MAX_WORKER_COUNT, IDLE_TIMEOUT_S = 2, 60.0

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class _BlockingWorker(ProcessWorker):
    """It has no thread of its own."""

    def run_job(self, function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        request = pickle.dumps((function, arguments), pickle.HIGHEST_PROTOCOL)
        result, error = self._run_job(_Job(function.__name__, request, id, id))
        if error is not None:
            raise error
        return result

    def stop_process(self) -> None:
        self._stop_child()


class ThreadWorkers:
    """Invariant: a worker is either in `_idle_timers`, or in use by exactly one thread."""

    def __init__(self) -> None:
        self._slots, self._lock = threading.Semaphore(MAX_WORKER_COUNT), threading.Lock()
        self._idle_timers: dict[_BlockingWorker, threading.Timer] = {}

    def call_function(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        """`function` is as in `Worker.submit_job`. It runs in the calling thread if no process can."""
        with self._slots:
            with self._lock:
                worker, timer = (
                    self._idle_timers.popitem() if self._idle_timers else (_BlockingWorker(), None)
                )
            if timer is not None:
                timer.cancel()
            try:
                result: ResultT = worker.run_job(function, arguments)
            except WorkerError as error:
                logger.warning("computing in a thread, after an error: %s", error)
                result = function(*arguments)
            finally:
                self._release_worker(worker)
        return result

    def _release_worker(self, worker: _BlockingWorker) -> None:
        def stop_worker() -> None:
            with self._lock:
                if self._idle_timers.get(worker) is not timer:
                    return
                del self._idle_timers[worker]
            worker.stop_process()

        timer = threading.Timer(IDLE_TIMEOUT_S, stop_worker)
        timer.daemon = True
        with self._lock:
            self._idle_timers[worker] = timer
        timer.start()
