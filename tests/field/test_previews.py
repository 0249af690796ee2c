"""A backlog's previewed nights equal those that the records give later, and the night table keeps them."""

import random

import msgspec
import numpy as np
import pytest

from maskvote.cloud.field import update_priorities
from maskvote.cloud.field.stored_nights import NIGHT_TABLE
from maskvote.cloud.reports import upload_lanes
from maskvote.field.night_calendar import DAY_S
from maskvote.runtime.host import InlineWorker
from maskvote.runtime.store import find_damaged_rows
from tests.field import random_histories
from tests.field.alarm_harness import MIDNIGHT_S, AlarmCluster, create_batch, get_time_s
from tests.field.preview_checks import PreviewRecorder
from tests.field.recording_sensor import RecordingSensor
from tests.field.test_update_scheduler import report_at_once
from tests.reports.report_harness import restart_machines

SENSOR_COUNT, TODAY = 12, MIDNIGHT_S // DAY_S
NIGHTS = range(TODAY - 30, TODAY + 2)
COMPARED_FIELDS = ["night", "night_bins", "uncertain_nights", "last_bin", "release", "is_suspect"]


class PreviewingCluster(AlarmCluster):
    """Every upload has a preview, and no background derivation runs before `release_background`."""

    def __init__(self, monkeypatch):
        super().__init__(3, SENSOR_COUNT)
        report_at_once(self, dict.fromkeys(range(SENSOR_COUNT), "?" + " " * 5 + "?Q QQQ"), -3)
        self.scheduler.run_for(5)
        monkeypatch.setattr(upload_lanes, "MAX_INLINE_SIZE_BYTES", -1)
        monkeypatch.setattr(update_priorities.UpdateQueues, "_refill_background_queue", lambda _: None)
        self.release_background = lambda: (monkeypatch.undo(), self._drain_background())

    def _drain_background(self):
        for cloud in self.clouds:
            cloud.node.field.monitor._queues._refill_background_queue()
        self.scheduler.run_for(8)
        assert not any(self.list_previewed_sensors(index) for index in range(3))

    def list_previewed_sensors(self, cloud=0):
        return self.get_node(cloud).reports.records.pending.list_sensors().tolist()

    def read_state(self, cloud=0):
        deriver = self.get_node(cloud).field.deriver
        window = deriver.nights.get_table().read_window(NIGHTS, slice(SENSOR_COUNT))
        columns = [*window[1:], *(deriver.summaries.get_rows()[name] for name in COMPARED_FIELDS)]
        alarms = [
            [event for event in deriver.history.read_events(sensor) if not event.is_silence]
            for sensor in range(SENSOR_COUNT)
        ]
        return [column.tolist() for column in columns], alarms


def create_random_batch(rng, day):
    batch = create_batch(rng.choices("QLF?-", [40, 3, 3, 3, 1])[0], get_time_s(day, rng.choice([1, 3])))
    return (
        batch
        if batch.score_bin != 104
        else msgspec.structs.replace(batch, score_bin=rng.choice([90, 104, 128]))
    )


@pytest.mark.parametrize("seed", range(8))
def test_previews_give_the_nights_summaries_and_alarms_of_the_records(monkeypatch, seed):
    """Nights come late, twice and in parts, and some are loud."""
    cluster, rng = PreviewingCluster(monkeypatch), random.Random(seed)
    for _ in range(3):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(cluster.scheduler, "run_for", lambda _: None)
            for sensor in rng.choices(range(SENSOR_COUNT), k=10):
                days = sorted(rng.choices([*range(-24, 1), *range(-2, 1), 0, 0], k=rng.randint(1, 3)))
                cluster.report_batches(sensor, [create_random_batch(rng, day) for day in days])
                if rng.random() < 0.4:
                    first_number = len(cluster.scripts[sensor].batches) - len(days)
                    cluster.run_fetch(sensor, first_number, (sensor + 1) % 3)
        cluster.scheduler.run_for(3)
    assert cluster.list_previewed_sensors() and cluster.leader.field.monitor.is_idle
    states = [cluster.read_state(cloud) for cloud in range(3)]
    cluster.release_background()
    assert states == [cluster.read_state(cloud) for cloud in range(3)]


@pytest.mark.parametrize("cause", ["loud", "alarm", "labels", "release", "rule"])
def test_a_report_that_may_change_more_than_nights_waits_for_no_background_turn(monkeypatch, cause):
    cluster = PreviewingCluster(monkeypatch)
    if cause == "alarm":
        cluster.report_nights(0, "L" * 7, -1, clip_count=9)
    elif cause == "labels":
        cluster.import_labels((0, -9, 0, 1))
    elif cause == "release":
        cluster.scripts[0].release = 9
    elif cause == "rule":
        deriver = cluster.get_node(0).field.deriver
        policy = msgspec.structs.replace(deriver.get_policy(), offsets={0: -25})
        monkeypatch.setattr(deriver, "get_policy", lambda: policy)
    report_at_once(cluster, {0: "LLL" if cause == "loud" else "Q" if cause == "alarm" else "QQQ", 1: "LQ?"})
    cluster.scheduler.run_for(1.2)
    assert cluster.list_previewed_sensors() == [1]
    score_bins = cluster.read_state()[0][0]
    assert score_bins[0][-2] and score_bins[1][-4:-1] == [152, 104, 152]


def test_a_leak_after_previewed_nights_is_listed_with_all_nights(monkeypatch):
    cluster = PreviewingCluster(monkeypatch)
    cluster.report_nights(0, "Q", -6)
    assert cluster.list_previewed_sensors() == [0]
    cluster.report_nights(0, "LLL")
    assert cluster.list_history() == ["1 leak"] and not cluster.list_previewed_sensors()
    assert cluster.read_state()[0][0][0][-10:] == [152, *[104] * 5, 152, 152, 152, 0]


def test_loud_nights_in_separate_uploads_start_their_alarm_with_the_third(monkeypatch):
    cluster = PreviewingCluster(monkeypatch)
    for day in (-2, -1):
        cluster.report_nights(0, "L", day)
        assert cluster.list_previewed_sensors() == [0]
    cluster.report_nights(0, "L")
    assert cluster.list_history() == ["1 leak"]


def test_a_restart_derives_the_previewed_sensors_from_their_records(monkeypatch):
    cluster = PreviewingCluster(monkeypatch)
    cluster.report_nights(0, "QQ")
    expected = cluster.read_state()
    restart_machines(*cluster.clouds)
    cluster.scheduler.run_for(8)
    assert cluster.read_state() == expected and not cluster.list_previewed_sensors()


def read_table(cluster, cloud):
    window = cluster.get_node(cloud).field.deriver.nights.get_table().read_window(NIGHTS, slice(3))
    return np.dstack(window[1:]).tolist()


@pytest.mark.parametrize("fault", ["restart", "damage", "damage_while_stopped", "earlier_release", "wipe"])
def test_every_node_has_the_same_night_table_after_a_fault(fault):
    cluster = AlarmCluster()
    cluster.scripts[1].release = 7
    cluster.report_nights(0, "Q L?", -1)
    cluster.report_nights(1, "F")
    cloud, expected = cluster.clouds[2], read_table(cluster, 0)
    assert expected[0][-6:-2] == [[104, 0, 0], [0, 0, 0], [152, 0, 0], [152, 1, 0]]
    assert expected[1][-2] == [132, 0, 7]
    if fault != "damage":
        cloud.kill()
    if fault.startswith("damage"):
        cloud.damage_row(NIGHT_TABLE, 0)
    elif fault == "earlier_release":
        del cloud.disk.durable[NIGHT_TABLE]
    elif fault == "wipe":
        cloud.restore_disk({})
    cloud.boot()
    assert (read_table(cluster, 2) == expected) == (fault in ("restart", "damage"))
    cluster.scheduler.run_for(10)
    restart_machines(cloud)
    assert read_table(cluster, 2) == expected and not find_damaged_rows(cloud.disk)


@pytest.mark.parametrize("mode", ["generated", "stamps", "stamps_once"])
@pytest.mark.parametrize("seed", range(3))
def test_a_preview_has_the_records_night_in_a_history_of_clock_faults(tmp_path, monkeypatch, mode, seed):
    sensor, recorder = RecordingSensor(tmp_path, monkeypatch), PreviewRecorder(monkeypatch)
    random_histories.run_history(sensor, random_histories.generate_history(seed), mode, random.Random(seed))
    counts = recorder.compare_with_record(sensor.cluster.clouds[0].node)
    assert counts["previewed_reports"] and not counts["wrong_previews"]


def test_a_workers_result_that_replaces_a_preview_delays_no_alarm(monkeypatch):
    """The job has read the record before the first loud night came."""
    cluster = PreviewingCluster(monkeypatch)
    for cloud in cluster.clouds[1:]:
        cloud.kill()
    node = cluster.get_node(0)
    updates = node.field.monitor._updates
    node.host.background_workers = [worker := InlineWorker(node.host.clock, 4.0)]
    updates._submit_small_records(iter([(0, update_priorities.QueueKind.BACKGROUND)]))
    worker.delay_s = 0.0
    for day in (-2, -1, 0):
        report_at_once(cluster, {0: "L"}, day)
        cluster.get_relay(0).queue._sensors[0].suspect_bits = 0  # It sends no urgent upload.
        cluster.scheduler.run_for(4.5 if day == -2 else 2)
    assert cluster.list_history(cloud=0) == ["1 leak"]
