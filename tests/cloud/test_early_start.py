"""After `retrain`, a large fleet waits only for the sensors that the schedule invites."""

import math
import re

import pytest

from maskvote.cloud.state import commands
from maskvote.gateway.wakes import WakePlanner
from maskvote.protocol.next_cohort import KEY_LIFETIME_S, MAX_POLL_COUNT
from maskvote.simulation.deterministic.deployment import get_sensor_name
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import wait_until

SENSOR_COUNT, COHORT_SIZE, ROUND_COUNT = 360, 6, 3
SENSOR_NAMES = [get_sensor_name(index) for index in range(SENSOR_COUNT)]


def create_idle_cluster(idle_sleep_count=1.05, seconds_to_midnight=None):
    """The schedule has ended `idle_sleep_count` longest sleeps ago."""
    cluster = Cluster(3, SENSOR_COUNT, round_count=1)
    if seconds_to_midnight is not None:
        time_s = cluster.leader.host.schedule_clock.get_time_s()
        step_clocks(cluster, -(time_s + seconds_to_midnight) % KEY_LIFETIME_S)
    cluster.run_command(commands.Configure(poll_interval_s=44.0), is_immediate=True)
    cluster.run_command(commands.Configure(rounds=ROUND_COUNT, cohort_size=COHORT_SIZE), is_immediate=True)
    finish_schedule(cluster)
    cluster.scheduler.run_for(idle_sleep_count * cluster.state.cohort.plan.max_sleep_s)
    return cluster


def step_clocks(cluster, offset_s):
    for cloud in cluster.clouds:
        cloud.set_clock_offset(cloud.clock_offset_s + offset_s)


def finish_schedule(cluster):
    """Return the records of the rounds that this has closed."""
    count, state = len(cluster.list_rounds()), cluster.state
    assert cluster.scheduler.run_for(300, lambda: not state.version.is_training)
    cluster.scheduler.run_for(0.1)
    return cluster.list_rounds()[count:]


def assert_early_schedule(cluster):
    cluster.run_command(commands.Retrain())
    state = cluster.state
    assert state.open_round.wait_s == pytest.approx(state.cohort.plan.max_sleep_s / MAX_POLL_COUNT)
    rounds = finish_schedule(cluster)
    assert len(rounds) == ROUND_COUNT and sum(record.invited_count for record in rounds) > ROUND_COUNT
    for record in rounds:
        assert int.from_bytes(record.counted).bit_count() == record.invited_count
        assert not record.was_delayed


def test_every_invited_sensor_votes_although_most_others_still_sleep():
    assert_early_schedule(create_idle_cluster())


def test_all_nodes_agree_on_the_candidates_after_they_restart_days_later():
    cluster = create_idle_cluster(0)
    for machine in cluster.servers:
        machine.kill()
        machine.set_clock_offset(3 * KEY_LIFETIME_S)
    cluster.boot_machines()
    wait_until(cluster, cluster.find_leader, "a leader")
    cluster.scheduler.run_for(1.1 * cluster.state.cohort.plan.max_sleep_s)
    assert_early_schedule(cluster)


def test_a_step_of_the_leaders_clock_alone_keeps_the_candidates():
    cluster = create_idle_cluster()
    cluster.find_leader().set_clock_offset(3 * KEY_LIFETIME_S)
    assert_early_schedule(cluster)


def test_schedule_that_starts_just_after_midnight_has_the_new_candidates():
    cluster = create_idle_cluster(seconds_to_midnight=150)
    time_s = cluster.leader.host.schedule_clock.get_time_s()
    assert 0 < -time_s % KEY_LIFETIME_S < 150
    key_index = cluster.state.next_cohort.get_key_index(time_s)
    cluster.scheduler.run_for(-time_s % KEY_LIFETIME_S + 0.1)
    assert cluster.state.next_cohort.get_key_index(time_s + 150) != key_index
    assert_early_schedule(cluster)


def test_sleeps_from_the_previous_schedule_are_awaited():
    cluster = create_idle_cluster(0.25)
    cluster.run_command(commands.Retrain())
    assert cluster.state.open_round.wait_s >= 0.75 * cluster.state.cohort.plan.max_sleep_s


def test_changes_wait_for_all_sensors_only_if_they_add_many_candidates():
    cluster = create_idle_cluster()
    max_sleep_s = cluster.state.cohort.plan.max_sleep_s
    cluster.run_command(commands.RevokeSensors(SENSOR_NAMES[:2]))
    assert cluster.state.open_round.wait_s < max_sleep_s / 2 and cluster.state.next_cohort.missed_share > 0
    cluster.run_command(
        commands.ImportLabels(SENSOR_NAMES[2:4], commands.LabelRanges([0, 0], [9, 9], [1, 1]))
    )
    cluster.run_command(commands.Retrain())
    assert cluster.state.open_round.wait_s == max_sleep_s and not cluster.state.open_round.unwoken_s


def test_restore_waits_for_all_sensors():
    cluster = create_idle_cluster()
    cluster.restore_after_disk_loss(cluster.take_backup())
    cluster.run_command(commands.Retrain())
    assert cluster.state.open_round.wait_s > 0.9 * cluster.state.cohort.plan.max_sleep_s


def test_round_needs_half_of_its_sensors_while_a_step_of_all_clocks_leaves_them_asleep():
    cluster = create_idle_cluster()
    clock = cluster.leader.reports.clock
    stepped_s = clock.get_time_s() + 3 * KEY_LIFETIME_S
    step_clocks(cluster, 3 * KEY_LIFETIME_S)
    wait_until(cluster, lambda: clock.get_time_s() >= stepped_s, "a step of the cluster's time")
    cluster.run_command(commands.Retrain())
    rounds = finish_schedule(cluster)
    assert any(record.was_delayed for record in rounds)
    assert all(2 * int.from_bytes(record.counted).bit_count() >= record.invited_count for record in rounds)


def test_a_third_of_the_sensors_suffices_once_all_have_woken():
    cluster = create_idle_cluster()
    cluster.run_command(commands.Retrain())
    early_attempt_count = cluster.state.open_round.unwoken_s / cluster.state.parameters.round_period_s
    cluster.stop_sensors(index for index in range(SENSOR_COUNT) if index % 5)
    cluster.events.clear()
    cluster.scheduler.run_for(1.5 * cluster.state.cohort.plan.max_sleep_s)
    divisors = set()
    for delay in cluster.events["round_delayed"]:
        if match := re.search(r"of (\d+) invited sensors answered .*; (\d+) are required", delay["reason"]):
            divisors.add(divisor := 2 if delay["attempt"] <= early_attempt_count else 3)
            assert int(match[2]) == math.ceil(int(match[1]) / divisor)
    assert divisors == {2, 3}


def test_a_deferred_download_does_not_lengthen_a_candidates_sleep(monkeypatch):
    intake = create_idle_cluster(0).gateways[0].node.intake
    monkeypatch.setattr(intake.admission, "admit_download", lambda *_: False)
    monkeypatch.setattr(intake.admission, "queue_download", lambda *_: math.inf)
    planner, time_s, sleeps_s = WakePlanner(intake), intake.reports.contacts.get_time_s(), []
    for index, district in intake.districts.sensor_districts.items():
        if district.is_candidate(district.positions[index], intake.parameters.cohort_seed, time_s):
            sleeps_s.append(planner.plan_wake(index, False, True).sleep_s)
    assert sleeps_s and max(sleeps_s) <= district.next_cohort.max_sleep_s
