"""Every queue of the update scheduler is served within a bounded number of steps, whatever others hold."""

import random
from types import SimpleNamespace

import pytest

from maskvote.cloud.field import analysis_pool, update_priorities, update_scheduler
from maskvote.cloud.field.analysis_pool import AnalysisTask
from maskvote.cloud.field.update_priorities import LARGE_KINDS, QueueKind
from maskvote.cloud.field.update_scheduler import BATCHES_PER_STEP, UpdateScheduler
from maskvote.cloud.reports.segment_log import NO_REPORTS
from maskvote.runtime.host import InlineWorker
from maskvote.runtime.worker_pool import WorkerPool
from tests.field.alarm_harness import AlarmCluster

QUEUE_NAMES = ["new", "suspect", "labelled", *QueueKind.__members__]
SENSORS_PER_QUEUE, STEP_DELAY_S = 40, 0.05
STEP_COUNT, MAX_WAIT_STEP_COUNT = 1000, 200


class FloodedScheduler:
    """The real scheduler and pool. Each queue in `batch_counts` has its own sensors, with that many batches.

    A derived sensor is queued again after the step, so no queue runs empty.
    """

    def __init__(self, monkeypatch, batch_counts, rng, stale_probability=0.0, has_queued_uploads=False):
        monkeypatch.setattr(update_scheduler, "STEP_DELAY_S", STEP_DELAY_S)
        monkeypatch.setattr(update_scheduler, "count_facts", lambda batch_count: batch_count)
        monkeypatch.setattr(update_priorities, "MAX_LIGHT_WEIGHT", STEP_COUNT * SENSORS_PER_QUEUE)
        monkeypatch.setattr(analysis_pool, "analyze_records", lambda inputs, _: [True] * len(inputs))
        self.cluster = AlarmCluster(1, 1)
        host = self.cluster.leader.host
        host.background_workers = [InlineWorker(host.clock, 0.1) for _ in range(rng.choice([1, 4]))]
        self.names = [name for name in batch_counts for _ in range(SENSORS_PER_QUEUE)]  # by sensor
        self.steps_by_queue, self.step_count = {name: [] for name in batch_counts}, 0
        large_sensors = {sensor for sensor, name in enumerate(self.names) if name.startswith("LARGE")}
        reports = SimpleNamespace(
            can_derive_alarms=True,
            workers=WorkerPool(host),
            has_queued_uploads=has_queued_uploads,
            clock=host.clock,
            records=SimpleNamespace(
                has_large_record=large_sensors.__contains__,
                merge_due_reports=lambda _: None,
                has_due_reports=lambda _: False,
                read_due_reports=lambda _: NO_REPORTS,
            ),
        )
        deriver = SimpleNamespace(
            create_task=lambda sensor, kind, time_s: AnalysisTask(
                sensor, kind, SimpleNamespace(record=batch_counts[self.names[sensor]]), time_s, True
            ),
            is_task_current=lambda task: task.kind in LARGE_KINDS or rng.random() >= stale_probability,
            update_sensor=lambda sensor, _: batch_counts[self.names[sensor]],
        )
        state = SimpleNamespace(fleet=SimpleNamespace(sensor_count=len(self.names)))
        self.scheduler = UpdateScheduler(host, state, reports, deriver, self.finish_step)
        self.queue_sensors(rng.sample(range(len(self.names)), len(self.names)))
        self.scheduler.schedule_step()

    def queue_sensors(self, sensors):
        queues = self.scheduler.queues
        for sensor in sensors:
            name = self.names[sensor]
            queues.add_sensors(QueueKind.__members__.get(name, QueueKind.URGENT), [sensor])
            if name == "labelled":
                queues.add_labelled_sensors([sensor])
            elif name in ("new", "suspect"):
                queues.add_suspect_sensor(sensor, int(name == "new"))

    def finish_step(self, sensors):
        self.step_count += 1
        for sensor in sensors:
            self.steps_by_queue[self.names[sensor]].append(self.step_count)
        self.queue_sensors(sensors.tolist())

    def run_steps(self, step_count):
        for _ in range(step_count):
            if self.step_count < step_count:
                self.cluster.scheduler.run_for(0.5)
        assert self.step_count >= step_count


@pytest.mark.parametrize("seed", range(24))
def test_no_queue_starves_another(monkeypatch, seed):
    rng = random.Random(seed)
    monkeypatch.setattr(update_scheduler, "MAX_INLINE_SENSOR_COUNT", rng.choice([0, 60, 256]))
    names = rng.sample(QUEUE_NAMES, rng.randint(2, len(QUEUE_NAMES)))
    batch_counts = {name: rng.choice([30, 400, 1600]) for name in names}
    flooded = FloodedScheduler(monkeypatch, batch_counts, rng, rng.choice([0, 0.5, 1]))
    flooded.run_steps(STEP_COUNT)
    for name, steps in flooded.steps_by_queue.items():
        waits = [stop - start for start, stop in zip([0, *steps], [*steps, flooded.step_count], strict=True)]
        assert max(waits) <= (1 if name == "new" else MAX_WAIT_STEP_COUNT), (name, batch_counts)


def test_turns_divide_the_cost_and_not_the_sensor_count(monkeypatch):
    """A turn derives 8 labelled sensors, or one of the others."""
    batch_counts = {"labelled": BATCHES_PER_STEP // 8, "suspect": 1600, "URGENT": 1600}
    flooded = FloodedScheduler(monkeypatch, batch_counts, random.Random(0))
    flooded.run_steps(90)
    assert len(flooded.steps_by_queue["labelled"]) >= 8 * (flooded.step_count // 3)


@pytest.mark.parametrize(("name", "is_paused"), [("new", False), ("suspect", True)])
def test_new_suspect_reports_suspend_the_upload_pause(monkeypatch, name, is_paused):
    """Each step derives one sensor, in which the node's clock advances by 50 ms."""
    flooded = FloodedScheduler(monkeypatch, {name: 1600}, random.Random(0), has_queued_uploads=True)

    def update_sensor(*_):
        flooded.cluster.leader.host.clock.offset_s += 0.05
        return BATCHES_PER_STEP

    flooded.scheduler._deriver.update_sensor = update_sensor
    flooded.cluster.scheduler.run_for(1)
    assert (flooded.step_count <= 3) == is_paused
