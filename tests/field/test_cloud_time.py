"""One wrong clock or old registry among the servers changes no contact, alarm or rule."""

import pytest

from maskvote.cloud.field import calibration
from maskvote.cloud.state import commands
from maskvote.field import operating_point
from maskvote.field.night_calendar import DAY_S
from maskvote.protocol.report_backhaul import ReportUpload
from maskvote.protocol.reports import Batch, BatchSource, Report, Stamp
from maskvote.protocol.sensor_messages import FetchRequest
from tests.field.alarm_harness import AlarmCluster, get_time_s
from tests.reports.report_harness import create_report, restart_machines
from tests.simulation.deterministic.scenarios import cut_links


def find_follower(cluster):
    return next(cloud for cloud in cluster.clouds if cloud is not cluster.find_leader())


def step_clocks(machines, day_count):
    for machine in machines:
        machine.set_clock_offset(machine.clock_offset_s + day_count * DAY_S)


@pytest.mark.parametrize("error_days", [-3, 3])
def test_a_node_that_starts_with_a_wrong_clock_lists_no_sensor_as_silent(error_days):
    cluster = AlarmCluster()
    (cloud := find_follower(cluster)).restore_disk({})
    for day_count in (error_days, -error_days):
        step_clocks([cloud], day_count)
        cloud.boot()
        cluster.scheduler.run_for(15)
        snapshot = cloud.node.field.take_snapshot()
        assert snapshot.contacts["contact_s"].all() and not snapshot.encoded_events


def test_a_leader_whose_clock_is_behind_does_not_backdate_an_alarm():
    cluster = AlarmCluster()
    step_clocks([cluster.find_leader()], -10)
    cluster.report_nights(0, "LLL")
    (event,) = cluster.leader.field.monitor.read_events(0)
    assert event.start_s == get_time_s(-2) and event.logged_s >= get_time_s(0, 8)


@pytest.mark.parametrize("stepped", ["leader", "all", "all, and the leader fails"])
def test_a_step_of_clocks_does_not_end_the_wait_after_a_release(monkeypatch, stepped):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.002)
    monkeypatch.setattr(
        calibration, "ROLLOUT_SLEEP_COUNT", 3000
    )  # This cluster's longest sleep is only 96 s.
    cluster = AlarmCluster()
    cluster.deploy_release()
    cluster.scheduler.run_for(100)
    step_clocks([cluster.find_leader()] if stepped == "leader" else cluster.servers, 4)
    for sensor in range(3):
        cluster.scheduler.run_for(2)
        cluster.fetch_token(sensor, sensor)
    if stepped.endswith("fails"):
        cluster.find_leader().kill()
    cluster.scheduler.run_for(70)
    cluster.report_nights(0, "Q")
    cluster.rescore_nights(0, "Q")
    cluster.scheduler.run_for(20)
    assert cluster.take_snapshot().policy.rule.is_provisional


@pytest.mark.parametrize("error_days", [-3, 10, 30])
def test_a_contact_while_the_cloud_clocks_were_wrong_gets_its_true_time(error_days):
    cluster = AlarmCluster()
    contact_s = cluster.take_snapshot().time_s + 35
    for release, day_count in ((7, error_days), (None, -error_days), (8, 0)):
        step_clocks(cluster.clouds, day_count)
        cluster.scheduler.run_for(35)
        if release is None:
            assert cluster.take_snapshot().contacts["contact_s"][0] == pytest.approx(contact_s, abs=3)
            continue
        cluster.get_relay(0).handle_fetch(0, FetchRequest(0, held_release=release))
        cluster.scheduler.run_for(3)
        assert cluster.take_snapshot().contacts["release"][0] == release


def test_a_node_that_lags_during_an_enrollment_gets_the_new_sensors_report():
    cluster = AlarmCluster()
    follower = find_follower(cluster)
    cut_links(cluster, follower, [cloud for cloud in cluster.clouds if cloud is not follower])
    cluster.run_command(commands.EnrollSensors(["sensor-new"], ["district-0"]), is_immediate=True)
    cluster.reconfigure_sensors()
    (sensor := cluster.add_sensor(3, "sensor-new")).boot()
    sensor.node.journal.add_batch(create_report(0).batches[0], 0)
    cluster.wait_for(lambda: cluster.leader.reports.read_journals(3))
    sensor.kill()
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    cluster.wait_for_numbers([0], 3)
    cluster.wait_for(lambda: follower.node.reports.contacts.get_rows()["contact_s"][3:].any())


def test_the_report_of_a_revoked_sensor_is_not_repeated():
    cluster, sent = AlarmCluster(), []
    (cloud := find_follower(cluster)).kill()
    cluster.report_nights(2, "Q")
    cluster.run_command(commands.RevokeSensors([cluster.sensors[2].name]), is_immediate=True)
    cloud.boot()
    cluster.scheduler.run_for(15)
    observe_message = cluster.backhaul.on_send
    cluster.backhaul.on_send = lambda name, message: (observe_message(name, message), sent.append(message))
    cluster.scheduler.run_for(10)
    assert sent and not [message for message in sent if isinstance(message, ReportUpload)]
    assert cloud.node.reports.list_reported_districts().all()


@pytest.mark.parametrize(
    ("is_leader_wrong", "error_days", "is_cut_from_followers"),
    [(True, -10, False), (True, 10, False), (False, -10, False), (False, 10, False), (True, -10, True)],
)
def test_one_wrong_clock_does_not_misdate_an_alarm_at_a_restarted_gateway(
    is_leader_wrong, error_days, is_cut_from_followers
):
    cluster = AlarmCluster()
    leader, start_s = cluster.find_leader(), cluster.take_snapshot().time_s - 2 * DAY_S
    step_clocks([leader if is_leader_wrong else cluster.gateways[0]], error_days)
    for gateway in cluster.gateways if is_cut_from_followers else ():
        cut_links(cluster, gateway, [cloud for cloud in cluster.clouds if cloud is not leader])
    restart_machines(*cluster.gateways)
    stamps = [Stamp(1, 1440 * day) for day in range(3)]
    batches = tuple(Batch(BatchSource.STAMPS, stamp, stamp, 1, 0, 0, 150, 1) for stamp in stamps)
    cluster.submit_report(Report(b"one", stamps[-1], 0, 0, batches))
    cluster.scheduler.run_for(10)
    for cloud in range(3):
        assert cluster.get_alarm(cloud=cloud).start_s == pytest.approx(start_s, abs=60)
