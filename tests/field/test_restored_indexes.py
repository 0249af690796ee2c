"""After a restore, another sensor may take the index of one that the backup lacks."""

import pytest

from maskvote.cloud.field.tables import ALARMS
from maskvote.cloud.state import commands
from maskvote.cloud.state.pair_keys import add_keys, get_missing_keys
from maskvote.gateway.field_service import _PendingAlarm
from maskvote.protocol.field_messages import AlarmMark, AlarmState
from maskvote.simulation.deterministic.deployment import seal_gateway_keys
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_restored_revocations import wait_for_receipts


def change_sensors(cluster, command):
    cluster.run_command(command, is_immediate=True)
    keys = list(map(seal_gateway_keys, get_missing_keys(cluster.state)))
    cluster.leader.submit_change(lambda state: add_keys(state, keys), lambda _: None)
    cluster.scheduler.run_for(2)
    wait_for_receipts(cluster)


@pytest.mark.parametrize("change", ["other_sensor", "same_sensor", "rotation"])
def test_alarm_of_a_gateway_that_was_down_is_logged_only_for_its_own_sensor(change):
    cluster = Cluster()
    backup, gateway = cluster.take_backup(), cluster.gateways[0]
    change_sensors(cluster, commands.EnrollSensors(["first"], ["district-0"]))
    gateway.node.intake.field._store_alarms(3, [_PendingAlarm(AlarmMark(1, AlarmState.LEAK), 0, 1)])
    gateway.node.host.call_after_sync(lambda: cluster.scheduler.call_later(0, gateway.kill))
    cluster.scheduler.run_for(1)
    if change == "rotation":
        change_sensors(cluster, commands.RotateSensorKeys(["first"]))
    else:
        gateway.boot, boot = lambda: None, gateway.boot
        cluster.restore_after_disk_loss(backup)
        gateway.boot = boot
        change_sensors(
            cluster,
            commands.EnrollSensors(["first" if change == "same_sensor" else "second"], ["district-0"]),
        )
    gateway.boot()
    cluster.scheduler.run_for(20)
    assert ALARMS.read_rows(cluster.state)["sensor"].tolist() == ([] if change == "other_sensor" else [3])
