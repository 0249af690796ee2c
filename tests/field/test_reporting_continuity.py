"""The rollout's wait across a step of all clocks, and the evaluation across a gateway's replacement."""

import pytest

from maskvote.cloud.field import tables
from maskvote.cloud.state import commands
from maskvote.field import operating_point
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, LabelValue
from maskvote.protocol.sensor_messages import FetchRequest
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.schedule import WakeScheduler
from tests.field.test_alarm_lists import count_evaluated_clips, report_night
from tests.field.test_delivery import FieldCluster
from tests.field.test_sensor_labels import LabelledSensor


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("step_days", [0, 4])
def test_a_step_of_all_clocks_keeps_the_wait_for_first_statuses(monkeypatch, step_days, has_failover):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    field = FieldCluster()
    cluster, number = field.cluster, field.sensors[0].node.release.number
    field.run_command(commands.Pause())
    field.run_command(commands.RollBack(0))
    field.wait_until(lambda: field.sensors[0].node.release.number > number)
    cluster.scheduler.run_for(100)
    for machine in cluster.servers:
        machine.set_clock_offset(step_days * NIGHT_LENGTH_S)
    if has_failover:
        cluster.find_leader().kill()
    cluster.scheduler.run_for(70)
    for sensor_index in range(1, 4):
        cluster.gateways[0].node.intake.field.handle_fetch(sensor_index, FetchRequest(0))
    report_night(field, 0, 100)
    cluster.scheduler.run_for(20)
    assert field.take_snapshot().policy.note == tables.ROLLOUT_NOTE


@pytest.mark.parametrize("is_replaced", [False, True])
def test_refetching_unchanged_labels_keeps_the_evaluation(tmp_path, monkeypatch, is_replaced):
    """The sensor keeps its bundle, and has no invitation that would cause a third fetch."""
    sensor, handle_result = LabelledSensor(tmp_path, monkeypatch), WakeScheduler._handle_result
    sensor._options["gateways"] = sensor.cluster._build_sensor_config(sensor.machine.name).gateways
    monkeypatch.setattr(
        WakeScheduler, "_handle_result", lambda self, _: handle_result(self, WakeResult.NOT_INVITED)
    )
    for _ in range(5):
        sensor.record_night()
    sensor.import_labels((0, 2, LabelValue.LEAK))
    for hour in (6, 7, 8):
        sensor.wake_at(hour)
    if is_replaced:
        sensor.replace_gateway(0)
    sensor.wake_at(9)
    sensor.cluster.scheduler.run_for(5)
    assert count_evaluated_clips(sensor.field, 0) == 3
