"""A new leak and new labels overtake the sensors that await their derivation, as after an outage."""

import pytest

from maskvote.cloud.field import update_priorities, update_scheduler
from tests.field.alarm_harness import AlarmCluster

SENSOR_COUNT, STEP_DELAY_S = 12, 5.0
LAST_SENSOR = SENSOR_COUNT - 1


@pytest.fixture
def cluster(monkeypatch):
    """All sensors are queued, and need a minute."""
    cluster = AlarmCluster(sensor_count=SENSOR_COUNT)
    cluster.report_nights(LAST_SENSOR, "Q", last_day=-3)
    monkeypatch.setattr(update_scheduler, "UPDATES_PER_STEP", 1)
    monkeypatch.setattr(update_scheduler, "STEP_DELAY_S", STEP_DELAY_S)
    for cloud in cluster.clouds:
        for sensor in range(SENSOR_COUNT):
            cloud.node.field.monitor._queue_sensor(sensor)
    return cluster


@pytest.mark.parametrize("max_weight", [11, 10], ids=["within_its_limit", "flooding"])
def test_a_new_leak_is_derived_first_unless_its_sensor_floods(cluster, monkeypatch, max_weight):
    monkeypatch.setattr(update_priorities, "MAX_LIGHT_WEIGHT", max_weight)
    cluster.report_nights(LAST_SENSOR, "LLL")
    cluster.scheduler.run_for(STEP_DELAY_S)
    assert (cluster.get_alarm(LAST_SENSOR) is not None) == (max_weight >= 11)


def test_new_labels_take_turns_with_the_other_sensors(cluster):
    cluster.import_labels((LAST_SENSOR, -9, 0, 1))
    cluster.scheduler.run_for(3 * STEP_DELAY_S)
    assert cluster.get_label_section(LAST_SENSOR) is not None
