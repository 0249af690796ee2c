"""Spreads short jobs over the host's background workers, and ends those once they are idle."""

import logging
from collections import Counter
from collections.abc import Callable
from typing import Any, TypeVar

from maskvote.runtime.host import Host, Timer

WORKER_IDLE_TIMEOUT_S = 60.0

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class WorkerPool:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._job_counts: Counter[int] = Counter()  # by worker
        self._idle_timer: Timer | None = None

    @property
    def worker_count(self) -> int:
        return len(self._host.background_workers)

    def submit_job(
        self,
        function: Callable[..., ResultT],
        arguments: tuple[Any, ...],
        timeout_s: float,
        on_done: Callable[[ResultT | None], object],
    ) -> None:
        """`on_done` gets None after an error, or after `timeout_s`, which also replaces the process."""
        index = min(range(self.worker_count), key=self._job_counts.__getitem__)

        def finish_job(result: ResultT | None) -> None:
            timeout.cancel()
            self._job_counts[index] -= 1
            self._restart_idle_timer()
            on_done(result)

        def handle_error(error: Exception) -> None:
            logger.warning("running %s on the event loop, after an error: %s", function.__name__, error)
            finish_job(None)

        def handle_timeout() -> None:
            job.cancel()
            handle_error(TimeoutError(f"no result within {timeout_s} s"))

        self._job_counts[index] += 1
        job = self._host.background_workers[index].submit_job(function, arguments, finish_job, handle_error)
        timeout = self._host.clock.call_later(timeout_s, handle_timeout)

    def _restart_idle_timer(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        self._idle_timer = self._host.clock.call_later(WORKER_IDLE_TIMEOUT_S, self._stop_workers)

    def _stop_workers(self) -> None:
        for worker in self._host.background_workers:
            worker.stop_process()
