"""One cloud node's wrong clock or old registry changes no status, alarm or rule."""

import pytest

from maskvote.cloud.api.field_reads import FieldReader
from maskvote.cloud.field import queries, tables
from maskvote.cloud.state import commands
from maskvote.field import operating_point
from maskvote.field.nights import DEFAULT_RULE
from maskvote.protocol.field_backhaul import StatusReport
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, AlarmEvent, AlarmMark, AlarmState, Status
from maskvote.protocol.sensor_messages import FetchRequest
from tests.field.test_delivery import CLIP_TIMES_S, FieldCluster
from tests.simulation.deterministic.scenarios import cut_links


def find_follower(field):
    return next(cloud for cloud in field.cluster.clouds if cloud is not field.cluster.find_leader())


@pytest.mark.parametrize("error_days", [-3, 3])
def test_a_node_that_starts_with_a_wrong_clock_lists_no_sensor_as_silent(error_days):
    field = FieldCluster()
    cloud = find_follower(field)
    cloud.restore_disk({})
    for offset_s in (error_days * NIGHT_LENGTH_S, 0):
        cloud.set_clock_offset(offset_s)
        cloud.boot()
        field.cluster.scheduler.run_for(15)
        snapshot = FieldReader(cloud.node).take_snapshot()
        assert snapshot.statuses["contact_s"].all() and not snapshot.is_silent.any()


def test_a_leader_whose_clock_is_behind_does_not_backdate_an_alarm():
    field = FieldCluster()
    field.cluster.find_leader().set_clock_offset(-10 * NIGHT_LENGTH_S)
    field.hear_nights(0, is_leak=True)
    field.wait_until(lambda: field.list_alarm_states()[0])
    (event,) = field.take_snapshot().alarms
    assert event["start_s"] == pytest.approx(CLIP_TIMES_S[4], abs=3) and event["logged_s"] >= CLIP_TIMES_S[7]


def test_a_leader_whose_clock_is_ahead_does_not_end_the_wait_after_a_release(monkeypatch):
    field = FieldCluster()
    for sensor in range(4):
        field.hear_nights(sensor, is_leak=False)
    field.cluster.scheduler.run_for(10)
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    field.run_command(commands.RollBack(1))
    field.cluster.find_leader().set_clock_offset(5 * NIGHT_LENGTH_S)
    field.cluster.scheduler.run_for(20)
    assert field.take_snapshot().policy.note == tables.ROLLOUT_NOTE


def test_the_agreed_time_follows_a_step_of_all_cloud_clocks():
    field = FieldCluster()
    field.cluster.scheduler.run_for(10)
    for cloud in field.cluster.clouds:
        cloud.set_clock_offset(NIGHT_LENGTH_S)
    reader = FieldReader(field.cluster.clouds[0].node)
    field.wait_until(lambda: reader.take_snapshot().time_s >= CLIP_TIMES_S[-1] + NIGHT_LENGTH_S)


def step_cloud_clocks(field, error_days):
    for cloud in field.cluster.clouds:
        cloud.set_clock_offset(error_days * NIGHT_LENGTH_S)
    field.cluster.scheduler.run_for(35)


def report_fetch(field, request):
    """Return the cloud's row of sensor 0."""
    field.cluster.gateways[0].node.intake.field.handle_fetch(0, request)
    field.cluster.scheduler.run_for(3)
    return field.take_snapshot().statuses[0]


def test_a_status_replaces_one_that_was_dated_while_the_cloud_clocks_were_ahead():
    field, status = FieldCluster(), Status(DEFAULT_RULE, AlarmMark(), 1, b"\x70", 0, (0, 0, 0, 0), ())
    for sensor in field.sensors:
        sensor.kill()
    for release_number, error_days in ((7, 10), (8, 0)):
        step_cloud_clocks(field, error_days)
        row = report_fetch(field, FetchRequest(0, held_release=release_number, status=status))
        assert row["release"] == row["status_release"] == release_number
        assert row["night"] == field.take_snapshot().time_s // NIGHT_LENGTH_S - 1


def test_a_contact_while_the_cloud_clocks_were_behind_does_not_make_the_sensor_silent():
    field = FieldCluster()
    for sensor in field.sensors:
        sensor.kill()
    report_fetch(field, FetchRequest(0, held_release=7))
    step_cloud_clocks(field, -3)
    assert report_fetch(field, FetchRequest(0, held_release=8))["release"] == 8
    step_cloud_clocks(field, 0)
    assert not field.take_snapshot().is_silent[0]


def test_a_contact_while_the_cloud_clocks_were_ahead_does_not_delay_silent(monkeypatch):
    monkeypatch.setattr(queries, "SILENCE_TIMEOUT_S", 120)
    field = FieldCluster()
    for sensor in field.sensors:
        sensor.kill()
    step_cloud_clocks(field, 30)
    report_fetch(field, FetchRequest(0, held_release=7))
    step_cloud_clocks(field, 0)
    field.cluster.scheduler.run_for(40)
    report_fetch(field, FetchRequest(0, held_release=8))
    field.cluster.scheduler.run_for(100)
    assert not field.take_snapshot().is_unreachable[0]
    field.cluster.scheduler.run_for(25)
    snapshot = field.take_snapshot()
    assert snapshot.is_unreachable[0]
    assert snapshot.time_s - snapshot.statuses["contact_s"][0] == pytest.approx(128, abs=3)


def test_a_node_that_lags_during_an_enrollment_gets_the_new_sensors_status():
    field = FieldCluster()
    cluster, follower = field.cluster, find_follower(field)
    cluster.scheduler.run_for(5)
    cut_links(cluster, follower, [cloud for cloud in cluster.clouds if cloud is not follower])
    field.operator.submit_command(commands.EnrollSensors(["sensor-new"], ["district-0"]), is_immediate=True)
    field.wait_until(lambda: not field.operator.pending)
    cluster.reconfigure_sensors()
    cluster.add_sensor(4, "sensor-new").boot()
    field.wait_until(lambda: field.take_snapshot().statuses["contact_s"][4])
    cluster.scheduler.run_for(3)
    cluster.sensors[4].kill()
    cluster.scheduler.run_for(3)
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    field.wait_until(lambda: follower.node.field.statuses.get_rows()["contact_s"][4:].any())


def test_the_status_of_a_revoked_sensor_is_not_repeated():
    field, sent = FieldCluster(), []
    field.operator.submit_command(commands.RevokeSensors([field.sensors[3].name]), is_immediate=True)
    field.cluster.scheduler.run_for(5)
    (cloud := find_follower(field)).kill()
    cloud.boot()
    field.cluster.scheduler.run_for(15)
    observe_message = field.cluster.backhaul.on_send
    field.cluster.backhaul.on_send = lambda name, message: (
        observe_message(name, message),
        sent.append(message),
    )
    field.cluster.scheduler.run_for(10)
    assert not [message for message in sent if isinstance(message, StatusReport) and message.statuses]
    assert cloud.node.field.statuses.list_reported_districts().all()


@pytest.mark.parametrize(
    ("is_leader_wrong", "error_days", "is_cut_from_followers"),
    [(True, -10, False), (True, 10, False), (False, -10, False), (False, 10, False), (True, -10, True)],
)
def test_one_wrong_clock_does_not_misdate_an_alarm_at_a_restarted_gateway(
    is_leader_wrong, error_days, is_cut_from_followers
):
    field = FieldCluster()
    cluster, mark = field.cluster, AlarmMark(1, AlarmState.LEAK)
    leader, gateway = cluster.find_leader(), cluster.gateways[0]
    start_s = leader.host.schedule_clock.get_time_s() - 2 * NIGHT_LENGTH_S
    for machine in [*field.sensors, *cluster.gateways]:
        machine.kill()
    (leader if is_leader_wrong else gateway).set_clock_offset(error_days * NIGHT_LENGTH_S)
    for machine in cluster.gateways:
        cut_links(
            cluster,
            machine,
            [cloud for cloud in cluster.clouds if is_cut_from_followers and cloud is not leader],
        )
        machine.boot()
    service = gateway.node.intake.field
    while not service._cloud_clock.reading_count:
        cluster.scheduler.run_for(0.01)
    assert service._cloud_clock.reading_count == 1
    status = Status(DEFAULT_RULE, mark, 0, b"", 0, (0, 0, 0, 0), (AlarmEvent(mark, 2 * NIGHT_LENGTH_S, 150),))
    service.handle_fetch(0, FetchRequest(0, status=status))
    field.wait_until(lambda: field.list_alarm_states()[0])
    assert field.take_snapshot().alarms[0]["start_s"] == pytest.approx(start_s, abs=60)
