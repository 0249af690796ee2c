"""What `alarms` and `evaluate` list, and the alarm rule, across restarts, releases and settings."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.field import calibration, queries, status_cache, tables
from maskvote.cloud.state import commands
from maskvote.field import nights, operating_point
from maskvote.gateway.field_clock import CloudClock
from maskvote.gateway.field_service import FieldService
from maskvote.gateway.rollout import AdmissionControl
from maskvote.protocol.field_messages import (
    NIGHT_LENGTH_S,
    AlarmMark,
    AlarmRule,
    AlarmState,
    LabelValue,
    Status,
)
from maskvote.protocol.sensor_messages import FetchRequest, Section
from maskvote.runtime.store import find_damaged_rows
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.process import SensorProcess
from maskvote.sensor.schedule import WakeScheduler
from maskvote.sensor.state import ALARM_TABLE
from tests.field.test_delivery import CLIP_TIMES_S, FieldCluster
from tests.field.test_sensor_labels import LabelledSensor


def list_silent_sensors(field, delay_s=0):
    alarms = queries.list_alarms(field.take_snapshot(delay_s), 9).alarms
    return [row.sensor_id for row in alarms if row.note == "no recent recordings"]


def report_night(field, gateway_index, score_bin):
    """Pass a status with today's night from sensor 0 to one gateway."""
    status = Status(nights.DEFAULT_RULE, AlarmMark(), 0, bytes([score_bin]), 0, (0, 0, 0, 0))
    request = FetchRequest(0, held_release=field.sensors[0].node.release.number, status=status)
    field.cluster.gateways[gateway_index].node.intake.field.handle_fetch(0, request)


@pytest.mark.parametrize("downtime_s", [0, 2 * status_cache.MAX_CACHE_AGE_S])
def test_a_restarted_cloud_lists_the_silent_sensors_of_an_unreported_district(downtime_s):
    field = FieldCluster()
    field.hear_margins(0, [-2])
    field.wait_until(lambda: list_silent_sensors(field))
    field.cluster.scheduler.run_for(5)
    for gateway in field.cluster.gateways:
        gateway.node.intake.field.statuses._schedule_report = lambda *_: None
    for cloud in field.cluster.clouds:
        cloud.cut_power()
        cloud.set_clock_offset(downtime_s)
        cloud.boot()
    field.wait_until(lambda: True)
    assert list_silent_sensors(field) == ([] if downtime_s else [field.sensors[0].name])
    snapshot = field.take_snapshot()
    assert queries.list_alarms(snapshot, 9).unreported_districts == snapshot.district_names


def test_a_sensor_without_a_clip_is_silent_only_after_three_nights():
    field = FieldCluster()
    field.hear_margins(0, [])
    field.wait_until(lambda: field.take_snapshot().statuses["status_s"][0])
    for night_count in range(5):
        snapshot = field.take_snapshot(night_count * NIGHT_LENGTH_S)
        snapshot.statuses["contact_s"] = snapshot.time_s
        assert snapshot.is_silent[0] == (night_count > 3)


@pytest.mark.parametrize("state", [AlarmState.LEAK, AlarmState.UNCERTAIN])
def test_no_alarm_ends_while_a_release_has_no_rule(state):
    heard = [nights.Night(NIGHT_LENGTH_S * index, 160, index == 0) for index in range(3)]
    assert nights.find_alarm_change(state, heard, nights.DEFERRING_RULE) is None


def test_the_alarms_of_the_first_release_wait_for_most_sensors(monkeypatch):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    field = FieldCluster()
    for sensor in range(4):
        field.cluster.scheduler.run_for(20)
        assert field.take_snapshot().policy.note == tables.ROLLOUT_NOTE
        field.hear_nights(sensor, sensor == 0)
    field.wait_until(lambda: field.list_alarm_states() == [1, 0, 0, 0])


def test_a_small_fleet_returns_to_the_default_threshold_with_the_setting(monkeypatch):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.5)
    field = FieldCluster()
    for sensor in range(4):
        field.hear_margins(sensor, [-5] * 8)
    field.run_command(commands.Configure(false_alarms_per_1000=100))
    field.wait_until(lambda: field.take_snapshot().policy.rule.threshold_bin < nights.THRESHOLD_BIN)
    field.run_command(commands.Configure(false_alarms_per_1000=0.1))
    field.wait_until(lambda: field.take_snapshot().policy.rule == nights.DEFAULT_RULE)
    policy = field.take_snapshot().policy
    assert (policy.estimated_per_1000, policy.note) == (None, tables.SMALL_SAMPLE_NOTE)


def test_an_import_for_another_sensor_keeps_locally_labelled_clips_in_the_evaluation():
    field = FieldCluster()
    agent, values = field.sensors[0].node, np.uint8([1, 2] * 4)
    agent.field.record_scores(agent.release, CLIP_TIMES_S, np.zeros(8, np.float32), values < 0, values)
    field.import_labels((1, 0, 1, 2))
    field.wait_until(lambda: field.take_snapshot().statuses["night"][0])
    assert queries.evaluate_release(field.take_snapshot()).fleet.clip_count == 8


def test_the_clips_of_a_dead_sensor_leave_the_evaluation():
    field = FieldCluster()
    agent, values = field.sensors[0].node, np.uint8([1, 2] * 4)
    agent.field.record_scores(agent.release, CLIP_TIMES_S, np.zeros(8, np.float32), values < 0, values)
    field.wait_until(lambda: field.take_snapshot().statuses["night"][0])
    rows = [queries.evaluate_release(field.take_snapshot(days * NIGHT_LENGTH_S)).fleet for days in (1, 91)]
    assert [(row.clip_count, row.balanced_accuracy) for row in rows] == [(8, 50), (0, None)]


def create_field_with_dead_sensor():
    """Sensor 0 has reported 8 labelled clips of the last days."""
    field = FieldCluster()
    agent, values = field.sensors[0].node, np.uint8([1, 2] * 4)
    agent.field.record_scores(agent.release, CLIP_TIMES_S, np.zeros(8, np.float32), values < 0, values)
    field.wait_until(lambda: field.take_snapshot().statuses["night"][0])
    field.sensors[0].kill()
    return field


def count_evaluated_clips(field, delay_days):
    return queries.evaluate_release(field.take_snapshot(delay_days * NIGHT_LENGTH_S)).fleet.clip_count


def test_the_recent_clips_of_a_sensor_without_contact_count_until_its_labels_change():
    field = create_field_with_dead_sensor()
    field.import_labels((1, 0, 1, 2))
    assert [count_evaluated_clips(field, days) for days in (1, 3, 80)] == [8, 8, 8]
    field.import_labels((0, 0, 1, 2))
    assert [count_evaluated_clips(field, days) for days in (1, 3)] == [8, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a status has no dates of its clips")
def test_each_clip_of_a_dead_sensor_expires_after_90_days():
    assert count_evaluated_clips(create_field_with_dead_sensor(), 89) < 8


def test_the_clips_of_a_dead_sensor_expire_with_its_latest_night():
    field = FieldCluster()
    agent, values = field.sensors[0].node, np.uint8([1, 2] * 4)
    times_s = CLIP_TIMES_S - 60 * NIGHT_LENGTH_S
    agent.field.record_scores(agent.release, times_s, np.zeros(8, np.float32), values < 0, values)
    field.wait_until(lambda: field.take_snapshot().statuses["night"][0])
    assert [count_evaluated_clips(field, days) for days in (1, 22, 31)] == [8, 8, 0]


@pytest.mark.parametrize("max_datagram_bytes", [1024, 64])
def test_labels_withdrawn_in_the_last_wake_leave_the_evaluation(tmp_path, monkeypatch, max_datagram_bytes):
    """With 64 bytes, a wake has a second fetch, which confirms the labels before the next scan."""
    sensor = LabelledSensor(tmp_path, monkeypatch, max_datagram_bytes=max_datagram_bytes)
    for _ in range(5):
        sensor.record_night()
    clip_counts = []
    for value, wake_hours in ((LabelValue.LEAK, (6, 7, 8)), (LabelValue.UNKNOWN, (9,))):
        sensor.import_labels((0, 2, value))
        for hour in wake_hours:
            sensor.wake_at(hour)
        sensor.cluster.scheduler.run_for(5)
        clip_counts.append(count_evaluated_clips(sensor.field, 3))
    assert clip_counts == [3, 0]


@pytest.mark.parametrize("is_single", [False, True])
@pytest.mark.parametrize(
    ("label_row", "expected_evaluation"),
    [
        ((0, 0, LabelValue.UNKNOWN), (0, 2, 0, 0)),
        ((2, 4, LabelValue.NO_LEAK), (3, 2, 0, 0)),
        ((20, 21, LabelValue.LEAK), None),
    ],
)
def test_a_fetch_before_the_next_scan_has_a_status_only_if_new_labels_change_the_counts(
    tmp_path, monkeypatch, is_single, label_row, expected_evaluation
):
    sensor = LabelledSensor(tmp_path, monkeypatch)
    for _ in range(5):
        sensor.record_night()
    sensor.import_labels((0, 2, LabelValue.LEAK))
    for hour in (6, 7, 8):
        sensor.wake_at(hour)
    requests, handle_fetch, handle_result = [], FieldService.handle_fetch, WakeScheduler._handle_result

    def record_request(service, sensor_index, request, *arguments):
        requests.append(request)
        return handle_fetch(service, sensor_index, request, *arguments)

    # An invitation makes the sensor abstain, which takes a second fetch.
    monkeypatch.setattr(SensorProcess, "_compute_vote", lambda *_: None)
    monkeypatch.setattr(
        WakeScheduler, "_handle_result", lambda self, _: handle_result(self, WakeResult.VOTE_NEEDED)
    )
    monkeypatch.setattr(FieldService, "handle_fetch", record_request)
    sensor.run_wake(is_single)
    previous_cursor = requests[-1].label_cursor
    sensor.import_labels(label_row)
    sensor.run_wake(is_single)
    sensor.field.wait_until(lambda: requests[-1].label_cursor > previous_cursor)
    status = next(request.status for request in requests if request.label_cursor > previous_cursor)
    assert (status and status.evaluation) == expected_evaluation


def test_a_sensor_that_has_lost_its_state_gets_the_rule_with_the_release():
    field, rule = FieldCluster(), AlarmRule(140, 3)
    agent, service = field.sensors[0].node, field.cluster.gateways[0].node.intake.field
    field.hear_nights(0, is_leak=False)
    status = replace(agent.field.build_status(0, b"", agent.release.number), rule=rule)
    service._position = replace(service._position, rule=rule)
    assert not service.handle_fetch(0, FetchRequest(0, held_release=agent.release.number, status=status))
    assert Section.ALARM_RULE in service.handle_fetch(0, FetchRequest(0))


def test_a_sensor_whose_download_is_deferred_keeps_the_rule_of_its_release(monkeypatch):
    field = FieldCluster()
    field.hear_nights(0, is_leak=False)
    field.cluster.scheduler.run_for(10)
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    monkeypatch.setattr(AdmissionControl, "admit_download", lambda *_: False)
    field.run_command(commands.RollBack(1))
    field.cluster.scheduler.run_for(20)
    assert field.take_snapshot().policy.rule == nights.DEFERRING_RULE
    assert field.sensors[0].node.field._alarms.rule == nights.DEFAULT_RULE


def test_a_gateway_gives_no_receipt_until_its_new_leader_has_answered():
    field = FieldCluster()
    field.hear_nights(0, is_leak=True)
    field.wait_until(lambda: field.list_events("alarm_acknowledged"))
    agent, service = field.sensors[0].node, field.cluster.gateways[0].node.intake.field
    status = replace(agent.field.build_status(0, b"", agent.release.number), mark=AlarmMark(), events=())
    request, leader = FetchRequest(0, held_release=agent.release.number, status=status), service._leader
    service.set_leader(None)
    service.set_leader(leader)
    assert Section.ALARM_RECEIPT not in service.handle_fetch(0, request)
    field.wait_until(lambda: Section.ALARM_RECEIPT in service.handle_fetch(0, request))


def test_a_damaged_row_of_the_status_cache_is_written_again():
    field = FieldCluster()
    field.cluster.scheduler.run_for(5)
    cloud = field.cluster.find_leader()
    for key in (status_cache.TIME_KEY, status_cache.FIRST_CHUNK_KEY):
        cloud.damage_row(status_cache.STATUS_CACHE_TABLE, key)
        assert find_damaged_rows(cloud.disk)
        field.wait_until(lambda: not find_damaged_rows(cloud.disk))


def test_a_sensor_whose_alarm_row_is_damaged_starts_no_alarm_before_it_has_the_rule():
    field = FieldCluster()
    field.hear_nights(0, is_leak=False)
    sensor = field.sensors[0]
    sensor.host.flush()
    sensor.kill()
    sensor.damage_row(ALARM_TABLE, 0)
    sensor.boot()
    field.hear_nights(0, is_leak=True)
    assert sensor.node.field.alarm_state is AlarmState.CLEAR
    field.wait_until(lambda: field.list_alarm_states()[0])


@pytest.mark.parametrize(("ages", "expected_count"), [([5, 4, -3650], 2), ([201, 200, 199], 0)])
def test_the_evaluation_covers_the_90_days_before_the_present(ages, expected_count):
    agent = FieldCluster().sensors[0].node
    times_s, values = CLIP_TIMES_S[-1] - NIGHT_LENGTH_S * np.array(ages), np.uint8([2, 2, 0])
    agent.field.record_scores(agent.release, times_s, np.zeros(3, np.float32), values < 0, values)
    assert sum(agent.field.build_status(0, b"", agent.release.number).evaluation) == expected_count


@pytest.mark.parametrize(("age_days", "is_deferred"), [(2, True), (4, False)])
def test_a_cloud_restart_does_not_repeat_the_wait_for_first_statuses(monkeypatch, age_days, is_deferred):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    field, age_s = FieldCluster(), age_days * NIGHT_LENGTH_S
    for machine in (*field.cluster.clouds, *field.cluster.gateways):
        machine.kill()
    for machine in (*field.cluster.clouds, *field.cluster.gateways):
        machine.set_clock_offset(age_s)
        machine.boot()
    field.cluster.scheduler.run_for(60)
    report_night(field, 0, 100)
    field.cluster.scheduler.run_for(20)
    assert (field.take_snapshot().policy.note == tables.ROLLOUT_NOTE) == is_deferred


@pytest.mark.parametrize("fault", ["none", "failover", "restart"])
def test_a_release_by_a_leader_whose_clock_is_behind_waits_for_first_statuses(monkeypatch, fault):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    field = FieldCluster()
    leader = field.cluster.find_leader()
    leader.set_clock_offset(-4 * NIGHT_LENGTH_S)
    number = field.sensors[0].node.release.number
    field.run_command(commands.RollBack(0))
    field.wait_until(lambda: field.sensors[0].node.release.number > number)
    for machine in {"none": [], "failover": [leader], "restart": field.cluster.clouds}[fault]:
        machine.kill()
        machine.boot()
    field.cluster.scheduler.run_for(60)
    report_night(field, 0, 100)
    field.cluster.scheduler.run_for(20)
    assert field.take_snapshot().policy.note == tables.ROLLOUT_NOTE


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_node_that_learns_of_a_release_late_does_not_repeat_the_wait(monkeypatch, is_paused):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    monkeypatch.setattr(calibration, "NIGHT_LENGTH_S", 100)
    field = FieldCluster()
    cluster, number = field.cluster, field.sensors[0].node.release.number
    follower = next(machine for machine in cluster.clouds if machine is not cluster.find_leader())
    if is_paused:
        follower.pause()
    field.run_command(commands.RollBack(0))
    field.wait_until(lambda: field.sensors[0].node.release.number > number)
    cluster.scheduler.run_for(310)
    if is_paused:
        follower.resume()
    cluster.scheduler.run_for(10)
    for _ in range(6):
        if (leader := cluster.find_leader()) is not follower:
            leader.kill()
            cluster.scheduler.run_for(5)
            leader.boot()
            cluster.scheduler.run_for(5)
    assert cluster.find_leader() is follower
    for sensor in range(1, 4):
        cluster.gateways[0].node.intake.field.handle_fetch(sensor, FetchRequest(0, held_release=99))
    report_night(field, 0, 100)
    cluster.scheduler.run_for(20)
    assert field.take_snapshot().policy.note != tables.ROLLOUT_NOTE


@pytest.mark.parametrize("clock_error_days", [-4, 0, 4])
def test_the_rollout_start_is_committed_once_on_the_median_clock(monkeypatch, clock_error_days):
    field = FieldCluster()
    field.run_command(commands.Pause())
    for sensor in field.sensors:
        sensor.kill()
    field.cluster.scheduler.run_for(10)
    leader, expected_start_s = field.cluster.find_leader(), field.take_snapshot().time_s
    state = leader.node.state
    assert tables.get_alarm_policy(state).rollout_release_number is None  # A small fleet defers no alarm.
    leader.set_clock_offset(clock_error_days * NIGHT_LENGTH_S)
    field.run_command(commands.RollBack(0))
    field.cluster.scheduler.run_for(40)
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    expected_index = state.log.commit_index + 1
    field.cluster.scheduler.run_for(70)
    policy = tables.get_alarm_policy(state)
    assert (policy.rollout_release_number, state.log.commit_index) == (state.release.number, expected_index)
    assert policy.rollout_start_s == pytest.approx(expected_start_s, abs=10)


@pytest.mark.parametrize("clock_error_s", [300, 10 * NIGHT_LENGTH_S])
@pytest.mark.parametrize("has_newer_status", [False, True])
def test_a_corrected_status_replaces_only_its_wrong_copy(monkeypatch, clock_error_s, has_newer_status):
    field = FieldCluster()
    clock = field.cluster.gateways[0].node.intake.field._cloud_clock
    with monkeypatch.context() as patch:
        patch.setattr(CloudClock, "has_majority", property(lambda self: self is not clock))
        patch.setattr(clock, "get_time_s", lambda: CloudClock.get_time_s(clock) + clock_error_s)
        report_night(field, 0, 100)
        field.cluster.scheduler.run_for(70)
        if has_newer_status:
            report_night(field, 1, 110)
        field.cluster.scheduler.run_for(5)
    field.cluster.scheduler.run_for(40)
    snapshot = field.take_snapshot()
    assert snapshot.statuses["night_bins"][0, 0] == (110 if has_newer_status else 100)
    assert snapshot.statuses["night"][0] == snapshot.time_s // NIGHT_LENGTH_S
