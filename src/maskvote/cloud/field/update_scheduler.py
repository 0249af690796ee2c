"""Derives the queued sensors in short steps: a few on the event loop, and a backlog in worker processes.

A sensor's turn first merges its pending reports, so in a backlog the workers do both
(journal/report-storm.md). Large records always go to a worker. They use all idle workers, and one job
beside a backlog of small records or an operator's request (journal/report-shares.md).

Invariant: every non-empty queue is served within a bounded number of steps, whatever the others hold. A step
has separate budgets for new suspect reports, for the backlog and for submitting jobs, and the queues that
share a budget take turns (journal/bugs/deferred-reports-starve-backlog.md).
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import filterfalse, islice

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.analysis_pool import AnalysisPool, AnalysisTask
from maskvote.cloud.field.derivation import SensorDeriver
from maskvote.cloud.field.update_priorities import (
    AWAITED_KINDS,
    LARGE_KINDS,
    SMALL_KINDS,
    QueueKind,
    UpdateQueues,
)
from maskvote.cloud.reports.record_codec import count_facts
from maskvote.cloud.reports.record_store import BASE_FACT_COUNT
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.runtime.host import Host

STEP_DELAY_S = 0.001
UPDATES_PER_STEP, BATCHES_PER_STEP = 32, 256  # Such a budget takes 10 to 20 ms.
MERGE_STEP_DELAY_S, MERGES_PER_STEP = 0.1, 16  # while the node may not derive
MAX_INLINE_SENSOR_COUNT = 256  # Fewer small records are derived about as soon as a process starts.
FACTS_PER_JOB = 8192  # 20 records of 91 nights, or 190 first reports: 50 to 100 ms
FACTS_PER_REPORT = 16  # Merging a pending report takes about as long as that many.
BACKLOG_SENSOR_COUNT = 1000
# Once the workers have begun, they get all small records until none has come for POOLING_HOLD_S. A job waits
# for MIN_JOB_SENSOR_COUNT sensors while another one runs.
POOLING_HOLD_S, MIN_JOB_SENSOR_COUNT = 1.0, 16
NEW_REPORT_SHARE = (
    0.05  # of the event loop's measured time in a backlog; the workers get the other new reports
)
# While uploads are queued, a step is followed by a pause of this many times its duration. The uploads then
# get most of the event loop, and more of each sensor's reports share one derivation. New suspect reports
# suspend the pause.
UPLOAD_PAUSE_FACTOR, MAX_UPLOAD_PAUSE_S = 7, 0.5
# Beside a busy event loop, each turn of a request waits for a step, and its thread 5 ms for the GIL after
# each NumPy call. A command makes several requests, so the slowdown outlasts one by REQUEST_GAP_S.
REQUEST_GAP_S, SLOW_STEP_DELAY_S = 0.3, 0.25


class UpdateScheduler:
    """Call `schedule_step` after adding to `queues`. `on_step(sensors)` follows the update of those."""

    def __init__(
        self,
        host: Host,
        state: ClusterState,
        reports: ReportService,
        deriver: SensorDeriver,
        on_step: Callable[[NDArray[np.intp]], object],
    ) -> None:
        self._host, self._state, self._reports, self._deriver = host, state, reports, deriver
        self.queues, self._on_step = UpdateQueues(host.clock), on_step
        self._pool = AnalysisPool(reports.workers, self.schedule_step)
        self._request_count, self._slow_end_s, self._step_duration_s = 0, 0.0, 0.0
        self._is_scheduled = False
        self._pooling_end_s = self._inline_start_s = 0.0
        # By sensor: it was queued again while a worker had it, and whether for a new suspect report
        self._repeated_sensors: dict[int, bool] = {}
        self._next_merged_sensor = 0

    @property
    def has_running_tasks(self) -> bool:
        return self._pool.task_counts.total() > 0

    @property
    def has_backlog(self) -> bool:
        """Whether the queued sensors take longer than a read would wait."""
        return self.count_sensors(*AWAITED_KINDS) > BACKLOG_SENSOR_COUNT

    def count_sensors(self, *kinds: QueueKind) -> int:
        """Return how many are in these queues, or have left one for a worker."""
        return self.queues.count_sensors(*kinds) + sum(self._pool.task_counts[kind] for kind in kinds)

    def exclude_pending_sensors(self, sensors: list[int]) -> list[int]:
        """Return those of `sensors` that are neither with a worker nor in a queue of large records."""
        unsubmitted = filterfalse(self._pool.sensors.__contains__, sensors)
        return list(self.queues.exclude_sensors(unsubmitted, *LARGE_KINDS))

    @contextmanager
    def slow_routine_updates(self) -> Iterator[None]:
        """Enclose the handling of an operator's request in it."""
        self._request_count += 1
        try:
            yield
        finally:
            self._request_count -= 1
            self._slow_end_s = self._host.clock.get_time_s() + REQUEST_GAP_S

    def schedule_step(self) -> None:
        """Without a step, a worker's result calls it again."""
        if self._is_scheduled:
            return
        if not self._reports.can_derive_alarms:
            if self._reports.records.pending.pending_count:
                self._is_scheduled = True
                self._host.background.call_later(MERGE_STEP_DELAY_S, self._run_step)
            return
        can_submit = self._pool.has_capacity and (self._is_small_turn() or self._is_large_turn())
        if can_submit or self._pool.has_results or self._has_inline_work():
            has_new_reports = self.queues.has_new_reports or self._pool.has_first_results
            is_urgent = self.count_sensors(QueueKind.URGENT) or has_new_reports
            has_backlog = self.count_sensors(*AWAITED_KINDS, QueueKind.BACKGROUND) > BACKLOG_SENSOR_COUNT
            is_slow = self._is_serving() and has_backlog and not is_urgent
            pause_s = is_slow * SLOW_STEP_DELAY_S
            if self._reports.has_queued_uploads and not has_new_reports:
                pause_s = max(pause_s, min(UPLOAD_PAUSE_FACTOR * self._step_duration_s, MAX_UPLOAD_PAUSE_S))
            self._is_scheduled = True
            self._host.background.call_later(STEP_DELAY_S + pause_s, self._run_step)

    def _is_serving(self) -> bool:
        return self._request_count > 0 or self._host.clock.get_time_s() < self._slow_end_s

    def is_pooling(self) -> bool:
        is_held = self._host.clock.get_time_s() < self._pooling_end_s
        return is_held or self.queues.count_sensors(*SMALL_KINDS) > MAX_INLINE_SENSOR_COUNT

    def _is_small_turn(self) -> bool:
        has_small_job = any(self._pool.task_counts[kind] for kind in SMALL_KINDS)
        min_count = min(MIN_JOB_SENSOR_COUNT, MAX_INLINE_SENSOR_COUNT + 1) if has_small_job else 1
        return self.is_pooling() and self.queues.count_sensors(*SMALL_KINDS) >= min_count

    def _has_inline_work(self) -> bool:
        return self.queues.has_new_reports or (
            bool(self.queues.count_sensors(*SMALL_KINDS)) and not self.is_pooling()
        )

    def _is_large_turn(self) -> bool:
        max_job_count = len(self._host.background_workers) // 2 if self.queues.has_light_records else 1
        is_at_limit = sum(self._pool.task_counts[kind] for kind in LARGE_KINDS) >= max(1, max_job_count)
        must_yield = is_at_limit and (self.is_pooling() or self._is_serving())
        return bool(self.queues.count_sensors(*LARGE_KINDS)) and not must_yield

    def _run_step(self) -> None:
        if not self._reports.can_derive_alarms:  # After a pause, it may lack the peers' checkpoints.
            self._merge_next_sensors()
            self._is_scheduled = False
            return self.schedule_step()
        start_s = self._host.clock.get_time_s()
        sensors = self._serve_new_reports()
        sensors += self._update_sensors(self._take_backlog_updates())
        if self._pool.has_capacity and self._is_large_turn():
            self._submit_large_record()
        if self._pool.has_capacity and self._is_small_turn():  # The turn above may have submitted no job.
            self._submit_small_records(self.queues.take_small_records())
        self._is_scheduled, self._step_duration_s = False, self._host.clock.get_time_s() - start_s
        self._on_step(np.array(sensors, np.intp))
        self.schedule_step()

    def _merge_next_sensors(self) -> None:
        """A node that may not derive still merges, for its peers' passes and its disk. They stay queued."""
        records = self._reports.records
        sensors = records.pending.list_sensors()
        start = int(sensors.searchsorted(self._next_merged_sensor))
        for sensor in np.roll(sensors, -start)[:MERGES_PER_STEP].tolist():
            records.merge_due_reports(sensor)
            self._deriver.summaries.mark_outdated(sensor)  # It may have a preview.
            self._next_merged_sensor = sensor + 1
            if records.has_large_record(sensor):
                break

    def _serve_new_reports(self) -> list[int]:
        """Return the sensors that were derived on the event loop."""
        if not self.queues.has_new_reports:
            return []
        start_s = self._host.clock.get_time_s()
        if self.is_pooling() and start_s < self._inline_start_s and self._pool.accepts_first_job:
            self._submit_small_records(self.queues.take_new_records(), is_new=True)
            return []
        sensors = self._update_sensors((sensor, None) for sensor, _ in self.queues.take_new_records())
        self._inline_start_s = start_s + (self._host.clock.get_time_s() - start_s) / NEW_REPORT_SHARE
        return sensors

    def _take_backlog_updates(self) -> Iterator[tuple[int, AnalysisTask | None]]:
        while self._pool.has_results:
            task = self._pool.take_result()
            yield task.sensor, task
        if not self.is_pooling():
            yield from ((sensor, None) for sensor, _ in self.queues.take_small_records())

    def _update_sensors(self, updates: Iterator[tuple[int, AnalysisTask | None]]) -> list[int]:
        """Spend one budget on `updates`. An update without a task is analyzed on the event loop."""
        sensors, batch_count = list[int](), 0
        for sensor, task in islice(updates, UPDATES_PER_STEP):
            if task is None and self._requeue_large_record(sensor):
                continue
            if self._is_enrolled(sensor):
                with self._host.row_errors.isolate_sensor("alarms", sensor):
                    batch_count += self._update_sensor(sensor, task)
                sensors.append(sensor)
            if task is not None and sensor in self._repeated_sensors:
                self.queues.repeat_sensor(sensor, self._repeated_sensors.pop(sensor))
            if batch_count >= BATCHES_PER_STEP:
                break
        return sensors

    def _update_sensor(self, sensor: int, task: AnalysisTask | None) -> int:
        """Return the number of batches that the event loop has analyzed, which determines the cost."""
        records, analysis = self._reports.records, None if task is None else task.analysis
        if task is not None and analysis is not None and not self._finish_task(task):
            if records.has_large_record(sensor):
                self.queues.add_sensors(max(QueueKind.LARGE_REQUIRED, task.kind), [sensor])
                return 0
            analysis = None
        if analysis is None:
            records.merge_due_reports(sensor)
        try:
            batch_count = self._deriver.update_sensor(sensor, analysis)
        finally:  # Its merge and its own events have queued it again.
            if not records.has_due_reports(sensor):
                self.queues.remove_sensor(sensor, *QueueKind)
            elif records.has_large_record(sensor):
                self.queues.remove_sensor(sensor, *SMALL_KINDS, QueueKind.LARGE_REQUIRED)
            else:  # The result has replaced any preview of the later reports, so no further one may apply.
                records.announce_pending_reports(np.array([sensor], np.intp))
        return batch_count if analysis is None else 0

    def _finish_task(self, task: AnalysisTask) -> bool:
        """Store its merge, if that still applies. Return whether its analysis does."""
        if task.merge is not None:
            if not self._reports.records.finish_merge(
                task.sensor, task.inputs.record, task.pending, task.merge
            ):
                return False
            task.inputs = msgspec.structs.replace(task.inputs, record=task.merge.record)
        return self._deriver.is_task_current(task)

    def _requeue_large_record(self, sensor: int) -> bool:
        """Return whether `sensor`, which has left the queues of SMALL_KINDS, has moved to LARGE_REQUIRED."""
        if is_large := self._reports.records.has_large_record(sensor):
            self.queues.add_sensors(QueueKind.LARGE_REQUIRED, [sensor])
        return is_large

    def _create_task(self, sensor: int, kind: QueueKind, time_s: int) -> AnalysisTask:
        reports = self._reports.records.read_due_reports(sensor)
        task = self._deriver.create_task(sensor, kind, time_s)
        task.pending = reports
        return task

    def _submit_small_records(self, sensors: Iterator[tuple[int, QueueKind]], is_new: bool = False) -> None:
        tasks, fact_count, time_s = list[AnalysisTask](), 0, self._reports.clock.get_time_s()
        for sensor, kind in sensors:
            fact_count += BASE_FACT_COUNT
            if sensor in self._pool.sensors:  # The first result would invalidate a second one.
                self._repeated_sensors[sensor] = is_new or self._repeated_sensors.get(sensor, False)
            elif not self._requeue_large_record(sensor) and self._is_enrolled(sensor):
                with self._host.row_errors.isolate_sensor("alarms", sensor):
                    tasks.append(self._create_task(sensor, kind, time_s))
                    fact_count += count_facts(tasks[-1].inputs.record) + FACTS_PER_REPORT * len(
                        tasks[-1].pending.reports
                    )
            if fact_count >= FACTS_PER_JOB:
                break
        if tasks:
            self._pooling_end_s = self._host.clock.get_time_s() + POOLING_HOLD_S
            self._pool.submit_tasks(tasks, is_first=is_new)

    def _submit_large_record(self) -> None:
        sensor, kind = self.queues.select_large_record()
        self.queues.remove_sensor(sensor, *LARGE_KINDS)
        if self._is_enrolled(sensor):
            with self._host.row_errors.isolate_sensor("alarms", sensor):
                self._pool.submit_tasks([self._create_task(sensor, kind, self._reports.clock.get_time_s())])

    def _is_enrolled(self, sensor: int) -> bool:
        """Return False if the enrollment awaits the next version, and then merge its pending reports."""
        if not (is_enrolled := sensor < self._state.fleet.sensor_count):
            self._reports.records.merge_due_reports(sensor)
        return is_enrolled
