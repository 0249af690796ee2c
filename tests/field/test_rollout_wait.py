"""The alarm rule across releases, settings, restarts, wrong clocks and outages."""

import pytest

from maskvote.cloud.field import calibration, tables
from maskvote.cloud.state import commands
from maskvote.field import nights, operating_point
from maskvote.field.night_calendar import DAY_S
from maskvote.field.nights import AlarmState
from tests.field.alarm_harness import AlarmCluster, get_time_s
from tests.reports.report_harness import restart_machines


@pytest.fixture(autouse=True)
def resolve_rates_of_small_fleets(monkeypatch):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    monkeypatch.setattr(
        calibration, "ROLLOUT_SLEEP_COUNT", 3000
    )  # This cluster's longest sleep is only 96 s.


def list_deferrals(cluster, day=0):
    """Let all sensors make contact, and only the first report a night. Return whether each node defers."""
    cluster.scripts[0].release = cluster.take_snapshot().release_number or 0
    for sensor in range(len(cluster.sensors)):
        cluster.run_fetch(sensor)
    cluster.report_nights(0, "Q", day)
    cluster.scheduler.run_for(20)
    running = [index for index, cloud in enumerate(cluster.clouds) if cloud.is_running]
    return {cluster.take_snapshot(index).policy.rule.is_provisional for index in running}


@pytest.mark.parametrize("state", [AlarmState.LEAK, AlarmState.UNCERTAIN])
def test_no_alarm_ends_while_a_release_has_no_rule(state):
    history = [nights.Night(DAY_S * index, 160, index == 0) for index in range(3)]
    assert nights.find_alarm_change(state, history, nights.DEFERRING_RULE) is None


@pytest.mark.parametrize("outage", ["none", "gateways", "clouds"])
def test_alarm_ends_wait_for_most_reachable_sensors_and_for_no_commit(outage):
    cluster = AlarmCluster(7, 7)
    cluster.deploy_release()
    for sensor in range(7):
        cluster.run_fetch(sensor)
        cluster.scripts[sensor].release = cluster.take_snapshot().release_number
    for machine in {"none": [], "gateways": cluster.gateways[4:], "clouds": cluster.clouds[1:]}[outage]:
        machine.kill()
    for sensor in range(4 if outage == "gateways" else 6):
        cluster.scheduler.run_for(20)
        assert cluster.list_history(cloud=0) == ["1 leak"] * bool(sensor)
        cluster.report_nights(sensor, "Q" if sensor else "LLLQQLLL")
    cluster.scheduler.run_for(10)
    assert cluster.list_history(cloud=0) == ["1 leak", "1 clear", "2 leak"]


def test_the_wait_covers_the_sleeps_of_a_longer_interval(monkeypatch):
    monkeypatch.setattr(calibration, "ROLLOUT_SLEEP_COUNT", 1.75)
    cluster = AlarmCluster(3, 4)
    cluster.run_command(commands.Configure(poll_interval_s=400.0), is_immediate=True)
    cluster.run_command(commands.Configure(rounds=1), is_immediate=True)  # Voters sleep only for a round.
    cluster.wait_for(lambda: not cluster.state.version.is_training)
    cluster.deploy_release()
    cluster.run_command(commands.Configure(poll_interval_s=20.0), is_immediate=True)
    cluster.scheduler.run_for(2 * cluster.state.cohort.plan.max_sleep_s)
    assert list_deferrals(cluster) == {True}
    cluster.scheduler.run_for(2 * 450)
    assert list_deferrals(cluster, 1) == {False}


def test_a_small_fleet_returns_to_the_default_threshold_with_the_setting(monkeypatch):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.5)
    cluster = AlarmCluster()
    for sensor in range(3):
        cluster.report_nights(sensor, "Q" * 8)
    cluster.run_command(commands.Configure(false_alarms_per_1000=100))
    cluster.wait_for(lambda: cluster.take_snapshot().policy.rule.threshold_bin < nights.THRESHOLD_BIN)
    cluster.run_command(commands.Configure(false_alarms_per_1000=0.1))
    cluster.scheduler.run_for(10)
    for index, cloud in enumerate(cluster.clouds):
        policy = cluster.take_snapshot(index).policy
        assert policy == tables.get_alarm_policy(cloud.node.state) and policy.rule == nights.DEFAULT_RULE
        assert (policy.estimated_per_1000, policy.note) == (None, tables.SMALL_SAMPLE_NOTE)


@pytest.mark.parametrize(("age_s", "is_deferred"), [(100, True), (290, False)])
def test_a_restart_does_not_repeat_the_wait_for_first_reports(monkeypatch, age_s, is_deferred):
    monkeypatch.setattr(calibration, "FIRST_REPORT_TIMEOUT_S", 300)
    monkeypatch.setattr(calibration, "ROLLOUT_WRITE_INTERVAL_S", 5)
    cluster = AlarmCluster(3, 4)
    cluster.deploy_release()
    cluster.scheduler.run_for(age_s)
    restart_machines(*cluster.servers)
    cluster.scheduler.run_for(30)
    assert list_deferrals(cluster) == {is_deferred}


@pytest.mark.parametrize("fault", ["none", "failover", "restart"])
def test_a_release_by_a_leader_whose_clock_is_behind_waits_for_first_reports(fault):
    cluster = AlarmCluster(3, 4)
    leader = cluster.find_leader()
    leader.set_clock_offset(get_time_s(-4) - cluster.now_s)
    cluster.deploy_release()
    restart_machines(*{"none": [], "failover": [leader], "restart": cluster.clouds}[fault])
    cluster.scheduler.run_for(60)
    assert list_deferrals(cluster) == {True}


@pytest.mark.parametrize(("restart_day", "final_day"), [(0, 0), (0, 4), (4, 0)])
def test_a_step_before_a_restarted_node_leads_keeps_the_rollout_wait(restart_day, final_day):
    cluster = AlarmCluster(3, 4)
    cluster.deploy_release()
    cluster.set_time(restart_day, 9)
    leader = cluster.find_leader()
    for cloud in cluster.clouds:
        if cloud is not leader:
            restart_machines(cloud)
            cluster.scheduler.run_for(100)
    cluster.set_time(final_day, 10)
    leader.kill()
    cluster.scheduler.run_for(40)
    assert list_deferrals(cluster, final_day) == {True}


@pytest.mark.parametrize("fault", ["none", "pause", "empty disk"])
@pytest.mark.parametrize(("age_s", "is_deferred"), [(100, True), (280, False), (310, False)])
def test_a_node_that_learns_of_a_release_late_does_not_repeat_the_wait(
    monkeypatch, fault, age_s, is_deferred
):
    monkeypatch.setattr(calibration, "FIRST_REPORT_TIMEOUT_S", 300)
    cluster = AlarmCluster(3, 4)
    follower = next(cloud for cloud in cluster.clouds if cloud is not cluster.find_leader())
    if fault == "pause":
        follower.pause()
    cluster.deploy_release()
    cluster.scheduler.run_for(age_s)
    if fault == "empty disk":
        follower.restore_disk({})
        follower.boot()
    follower.resume()
    cluster.scheduler.run_for(30)
    for _ in range(6):
        if (leader := cluster.find_leader()) is not follower:
            leader.pause()
            cluster.scheduler.run_for(5)
            leader.resume()
            cluster.scheduler.run_for(5)
    assert cluster.find_leader() is follower
    assert list_deferrals(cluster) == {is_deferred}
