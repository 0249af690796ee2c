"""Analyzes sensors' records in the host's background workers (journal/report-throughput.md)."""

import logging
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass

from maskvote.cloud.field.record_analysis import Analysis, AnalysisInputs, analyze_records
from maskvote.cloud.field.update_priorities import LARGE_KINDS, QueueKind
from maskvote.runtime.host import Callback, Host, Timer

JOBS_PER_WORKER = 2  # The second one starts without waiting for the event loop.
WORKER_IDLE_TIMEOUT_S = 60.0
JOB_TIMEOUT_S = 10.0  # A job takes up to 0.2 s. Its cancellation replaces a process that hangs.

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class AnalysisTask:
    """`sensor` has left the queue `kind` at the cluster's `time_s`. A failed task keeps `analysis` None."""

    sensor: int
    kind: QueueKind
    inputs: AnalysisInputs
    time_s: int
    is_time_confirmed: bool
    analysis: Analysis | None = None


class AnalysisPool:
    """Invariant: `task_counts` has each task from its submission until `take_result` returns it."""

    def __init__(self, host: Host, on_results: Callback) -> None:
        self._host, self._on_results = host, on_results
        self.task_counts: Counter[QueueKind] = Counter()
        self.sensors: set[int] = set()  # of those tasks; one with two tasks leaves with the first
        self._job_counts: Counter[int] = Counter()  # by worker
        self._results: deque[list[AnalysisTask]] = deque()  # by job, the next task last
        self._idle_timer: Timer | None = None

    @property
    def has_results(self) -> bool:
        return bool(self._results)

    @property
    def has_capacity(self) -> bool:
        """A job counts until its results are taken, so the workers cannot outrun the event loop."""
        job_count = self._job_counts.total() + len(self._results)
        return job_count < JOBS_PER_WORKER * len(self._host.background_workers)

    def submit_tasks(self, tasks: Sequence[AnalysisTask]) -> None:
        """`tasks` share their `time_s`."""
        workers = self._host.background_workers
        index = min(range(len(workers)), key=self._job_counts.__getitem__)

        def finish_job(analyses: Sequence[Analysis | None]) -> None:
            timeout.cancel()
            for task, analysis in zip(tasks, analyses, strict=True):
                task.analysis = analysis
            self._job_counts[index] -= 1
            # The next large record may await this one, so it overtakes a backlog's results.
            position = 0 if tasks[0].kind in LARGE_KINDS else len(self._results)
            self._results.insert(position, list(reversed(tasks)))
            self._restart_idle_timer()
            self._on_results()

        def handle_error(error: Exception) -> None:
            logger.warning("analyzing %d records on the event loop, after an error: %s", len(tasks), error)
            finish_job([None] * len(tasks))

        def handle_timeout() -> None:
            job.cancel()
            handle_error(TimeoutError(f"no result within {JOB_TIMEOUT_S} s"))

        self._job_counts[index] += 1
        self.sensors.update(task.sensor for task in tasks)
        self.task_counts.update(task.kind for task in tasks)
        arguments = [task.inputs for task in tasks], tasks[0].time_s
        job = workers[index].submit_job(analyze_records, arguments, finish_job, handle_error)
        timeout = self._host.clock.call_later(JOB_TIMEOUT_S, handle_timeout)

    def take_result(self) -> AnalysisTask:
        task = self._results[0].pop()
        if not self._results[0]:
            self._results.popleft()
        self.task_counts[task.kind] -= 1
        self.sensors.discard(task.sensor)
        return task

    def _restart_idle_timer(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        self._idle_timer = self._host.clock.call_later(WORKER_IDLE_TIMEOUT_S, self._stop_workers)

    def _stop_workers(self) -> None:
        for worker in self._host.background_workers:
            worker.stop_process()
