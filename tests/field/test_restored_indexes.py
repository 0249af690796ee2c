"""After a restore, another sensor may take the index of one that the backup lacks."""

import pytest
from msgspec.structs import replace

from maskvote.cloud.state import commands
from maskvote.protocol.reports import derive_report_key
from maskvote.simulation.deterministic.authority import upload_missing_keys
from tests.cloud.test_restored_revocations import wait_for_receipts
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.reports.report_harness import ReportCluster, create_report, restart_machines


def change_sensors(cluster, command):
    cluster.run_command(command, is_immediate=True)
    upload_missing_keys(cluster.find_leader())
    cluster.scheduler.run_for(2)
    wait_for_receipts(cluster)


@pytest.mark.parametrize("change", ["other_sensor", "same_sensor", "rotation"])
def test_report_of_a_gateway_that_was_down_is_stored_only_for_its_own_sensor(change):
    cluster = ReportCluster()
    backup, gateway = cluster.take_backup(), cluster.gateways[0]
    change_sensors(cluster, commands.EnrollSensors(["first"], ["district-0"]))
    sensor = cluster.add_sensor(3, "first")
    key = derive_report_key(bytes.fromhex(cluster._build_sensor_config(sensor.name).secret))
    cluster.submit_report(create_report(0), 3, key=key)
    gateway.kill()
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
    assert cluster.leader.reports.records.list_keys().tolist() == ([] if change == "other_sensor" else [3])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_repeated_enrollment_brings_back_the_alarm_that_a_restore_has_discarded(is_restarted):
    cluster, enrollment = AlarmCluster(), commands.EnrollSensors(["first"], ["district-0"])
    backup = cluster.take_backup()
    change_sensors(cluster, enrollment)
    key = derive_report_key(
        bytes.fromhex(cluster._build_sensor_config(cluster.add_sensor(3, "first").name).secret)
    )
    batches = tuple(create_batch("L", get_time_s(day)) for day in (-2, -1, 0))
    cluster.submit_report(replace(create_report(0), batches=batches), 3, key=key)
    cluster.wait_for(lambda: cluster.get_alarm(3))
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(20)
    assert all(cloud.host.counters["rejected_report"] for cloud in cluster.clouds)
    restart_machines(*cluster.clouds * is_restarted)
    change_sensors(cluster, enrollment)
    cluster.scheduler.run_for(10)
    assert [cluster.list_history(3, cloud) for cloud in range(3)] == [["1r1000000 leak"]] * 3
