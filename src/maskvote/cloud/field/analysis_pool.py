"""Merges the pending reports of sensors' records, and analyzes them, in the host's background workers.

See journal/report-throughput.md and journal/report-storm.md.
"""

from collections import Counter, deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from maskvote.cloud.field.record_analysis import Analysis, AnalysisInputs, analyze_records
from maskvote.cloud.field.update_priorities import LARGE_KINDS, QueueKind
from maskvote.cloud.reports.records import Record, decode_admitted_reports
from maskvote.cloud.reports.report_merging import MergeResult, merge_reports
from maskvote.cloud.reports.segment_log import NO_REPORTS, PendingReports
from maskvote.runtime.host import Callback
from maskvote.runtime.worker_pool import WorkerPool

JOBS_PER_WORKER = 2  # The second one starts without waiting for the event loop.
JOB_TIMEOUT_S = 10.0  # A job takes up to 0.2 s.


@dataclass(slots=True)
class AnalysisTask:
    """`sensor` has left the queue `kind` at the cluster's `time_s`. A failed task keeps `analysis` None.

    With `pending` reports, `merge` adds them to `inputs.record`, and `analysis` is that of the result.
    """

    sensor: int
    kind: QueueKind
    inputs: AnalysisInputs
    time_s: int
    is_time_confirmed: bool
    analysis: Analysis | None = None
    pending: PendingReports = NO_REPORTS
    merge: MergeResult | None = None


class _JobResults(NamedTuple):
    tasks: list[AnalysisTask]  # the next one last
    is_first: bool


class _Outcome(NamedTuple):
    merge: MergeResult | None = None
    analysis: Analysis | None = None


def _run_tasks(
    inputs: Sequence[AnalysisInputs], encoded_reports: Sequence[bytes], now_s: int
) -> list[_Outcome]:
    """A merge that raises gives None, so that the node repeats it, and reports its error."""
    merges = list[MergeResult | None]([None] * len(inputs))
    for index, reports in enumerate(map(decode_admitted_reports, encoded_reports)):
        with suppress(Exception):
            merges[index] = merge_reports(Record(inputs[index].record), reports) if reports else None
    merged_inputs = [
        item if merge is None else msgspec.structs.replace(item, record=merge.record)
        for item, merge in zip(inputs, merges, strict=True)
    ]
    return list(map(_Outcome, merges, analyze_records(merged_inputs, now_s)))


class AnalysisPool:
    """Invariant: `task_counts` has each task from its submission until `take_result` returns it."""

    def __init__(self, workers: WorkerPool, on_results: Callback) -> None:
        self._workers, self._on_results = workers, on_results
        self.task_counts: Counter[QueueKind] = Counter()
        self.sensors: set[int] = set()  # of those tasks; one with two tasks leaves with the first
        self._results: deque[_JobResults] = deque()
        self._job_count = self._first_job_count = 0

    @property
    def has_results(self) -> bool:
        return bool(self._results)

    @property
    def has_capacity(self) -> bool:
        """A job counts until its results are taken, so the workers cannot outrun the event loop."""
        job_count = self._job_count + len(self._results) - self._first_job_count
        return job_count < JOBS_PER_WORKER * self._workers.worker_count

    @property
    def has_first_results(self) -> bool:
        """Whether the next result is of a job with `is_first`."""
        return bool(self._results) and self._results[0].is_first

    @property
    def accepts_first_job(self) -> bool:
        """Such jobs have their own capacity, so that they wait for no backlog's results."""
        return self._first_job_count < self._workers.worker_count

    def submit_tasks(self, tasks: Sequence[AnalysisTask], is_first: bool = False) -> None:
        """`tasks` share their `time_s`. With `is_first`, their results overtake those of other jobs."""

        def finish_job(outcomes: list[_Outcome] | None) -> None:
            for task, outcome in zip(tasks, outcomes or [_Outcome()] * len(tasks), strict=True):
                if outcome.merge is not None or not task.pending.last_id:
                    task.merge, task.analysis = outcome
            self._job_count -= 1
            # The next large record may await this one, so it overtakes a backlog's results.
            is_ahead = is_first or tasks[0].kind in LARGE_KINDS
            position = sum(result.is_first for result in self._results) if is_ahead else len(self._results)
            self._results.insert(position, _JobResults(list(reversed(tasks)), is_first))
            self._on_results()

        self._job_count += 1
        self.sensors.update(task.sensor for task in tasks)
        self.task_counts.update(task.kind for task in tasks)
        self._first_job_count += is_first
        encoded_reports = [task.pending.encode_list() for task in tasks]
        arguments = [task.inputs for task in tasks], encoded_reports, tasks[0].time_s
        self._workers.submit_job(_run_tasks, arguments, JOB_TIMEOUT_S, finish_job)

    def take_result(self) -> AnalysisTask:
        task = self._results[0].tasks.pop()
        if not self._results[0].tasks:
            self._first_job_count -= self._results.popleft().is_first
        self.task_counts[task.kind] -= 1
        self.sensors.discard(task.sensor)
        return task
