"""The rollout's wait under a leader that restarted as a follower before a forward step of all clocks."""

import pytest

from maskvote.cloud.field import tables
from maskvote.cloud.state import commands
from maskvote.field import operating_point
from maskvote.protocol.field_messages import NIGHT_LENGTH_S
from maskvote.protocol.sensor_messages import FetchRequest
from tests.field.test_alarm_lists import report_night
from tests.field.test_clock_errors_with_stored_nights import mark_expected_failure
from tests.field.test_delivery import FieldCluster


@pytest.mark.parametrize(
    "step_days", [0, mark_expected_failure(4, "journal/bug-clock-step-ends-rollout-wait.md")]
)
def test_a_step_before_a_restarted_node_leads_keeps_the_rollout_wait(monkeypatch, step_days):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    field = FieldCluster()
    cluster, release_number = field.cluster, field.sensors[0].node.release.number
    field.run_command(commands.Pause())
    field.run_command(commands.RollBack(0))
    field.wait_until(lambda: field.sensors[0].node.release.number > release_number)
    cluster.scheduler.run_for(100)
    leader = cluster.find_leader()
    for cloud in cluster.clouds:
        if cloud is not leader:
            cloud.kill()
            cloud.boot()
            cluster.scheduler.run_for(100)
    for machine in cluster.servers:
        machine.set_clock_offset(step_days * NIGHT_LENGTH_S)
    cluster.scheduler.run_for(40)
    leader.kill()
    cluster.scheduler.run_for(40)
    for sensor_index in range(1, 4):
        cluster.gateways[0].node.intake.field.handle_fetch(sensor_index, FetchRequest(0))
    report_night(field, 0, 100)
    cluster.scheduler.run_for(20)
    assert field.take_snapshot().policy.note == tables.ROLLOUT_NOTE
