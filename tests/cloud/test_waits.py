"""A version keeps the announced invitations, or its round waits until every sensor has woken."""

import math
import re

import pytest
from msgspec.structs import replace

from maskvote.cloud.commands.training import start_schedule
from maskvote.cloud.restore.revocation_adoption import amend_state
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.version_change import build_version_change
from maskvote.cloud.state.waits import WakeEvidence
from maskvote.protocol.backhaul_messages import RadioUse
from maskvote.simulation.deterministic.deployment import get_sensor_name
from maskvote.training.plan_radio import RadioSettings
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds

SENSOR_COUNT, COHORT_SIZE, ROUND_COUNT = 360, 6, 3
SENSOR_NAMES = [get_sensor_name(index) for index in range(SENSOR_COUNT)]


def create_idle_cluster(idle_sleep_count=1.05):
    """The schedule has ended `idle_sleep_count` longest sleeps ago."""
    cluster = Cluster(3, SENSOR_COUNT, round_count=1)
    cluster.run_command(commands.Configure(poll_interval_s=44.0), is_immediate=True)
    cluster.run_command(commands.Configure(rounds=ROUND_COUNT, cohort_size=COHORT_SIZE), is_immediate=True)
    finish_schedule(cluster)
    cluster.scheduler.run_for(idle_sleep_count * cluster.state.cohort.plan.max_sleep_s)
    return cluster


def finish_schedule(cluster):
    """Return the records of the rounds that this has closed."""
    count, state = len(cluster.list_rounds()), cluster.state
    assert cluster.scheduler.run_for(300, lambda: not state.version.is_training)
    cluster.scheduler.run_for(0.1)
    return cluster.list_rounds()[count:]


def assert_complete_schedule(cluster):
    """`retrain` waits for the plan's longest sleep, and then every invited sensor votes in time."""
    cluster.run_command(commands.Retrain())
    state = cluster.state
    assert state.open_round.wait_s == pytest.approx(state.cohort.plan.max_sleep_s)
    assert state.open_round.replanned_number == state.version.number
    rounds = finish_schedule(cluster)
    assert len(rounds) == ROUND_COUNT and sum(record.invited_count for record in rounds) > ROUND_COUNT
    for record in rounds:
        assert int.from_bytes(record.counted).bit_count() == record.invited_count
        assert not record.was_delayed


def test_every_invited_sensor_votes_in_a_later_schedule():
    assert_complete_schedule(create_idle_cluster())


def test_a_step_of_all_cloud_clocks_leaves_no_invited_sensor_asleep():
    cluster = create_idle_cluster()
    for cloud in cluster.clouds:
        cloud.set_clock_offset(3 * 86400)
    cluster.scheduler.run_for(5)
    assert_complete_schedule(cluster)


def create_training_cluster(sensor_count=120, cohort_size=20, rounds=1000):
    cluster = Cluster(3, sensor_count, round_count=1)
    cluster.run_command(commands.Configure(rounds=rounds, cohort_size=cohort_size), is_immediate=True)
    commit_rounds(cluster, 3)
    return cluster


@pytest.mark.parametrize(
    ("command", "is_replanned"),
    [
        (commands.Configure(rounds=500), False),
        (commands.Configure(cohort_size=12), False),
        (commands.Configure(round_period_s=3.0), False),
        (commands.RevokeSensors(SENSOR_NAMES[:15]), False),
        (commands.Configure(cohort_size=21), True),
        (commands.Configure(round_period_s=1.5), True),
        (commands.RevokeSensors(SENSOR_NAMES[:40]), True),
    ],
    ids=["fewer_rounds", "smaller", "slower", "few_revoked", "larger", "faster", "many_revoked"],
)
def test_no_invited_sensor_sleeps_after_a_change_and_only_sooner_invitations_wait(command, is_replanned):
    cluster = create_training_cluster()
    sleep_s = cluster.state.cohort.plan.max_sleep_s
    cluster.run_command(command)
    commit_rounds(cluster, 1)
    state = cluster.state
    assert state.open_round.wait_s == is_replanned * sleep_s
    assert (state.open_round.replanned_number == state.version.number) == is_replanned
    count = len(cluster.list_rounds())
    cluster.scheduler.run_for(state.open_round.wait_s)
    commit_rounds(cluster, 14)
    for record in cluster.list_rounds()[count:]:
        assert int.from_bytes(record.counted).bit_count() == record.invited_count > 0


def test_a_third_of_the_sensors_suffices_once_all_have_woken():
    """A long first contact that starts again is shorter than the sleeps of the sensors that are on."""
    cluster = create_training_cluster(SENSOR_COUNT, COHORT_SIZE)
    cluster.run_command(commands.RevokeSensors(SENSOR_NAMES[:1]), is_immediate=True, precedes_contacts=True)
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


def plan_retrain(radio_use, check_interval_s=7200):
    """Return the first round after `retrain`, if sensors check every 7,200 s and sleep for 40,000 s."""
    state = create_idle_cluster(0).state
    radio = RadioSettings(broadcast_address="239.0.0.1:5683", poll_interval_s=36000.0)
    parts = {
        "parameters": replace(state.parameters, radio=radio),
        "next_parameters": replace(
            state.parameters, radio=replace(radio, configured_check_interval_s=check_interval_s)
        ),
        "open_round": replace(state.open_round, earlier_sleep_s=40000.0),
    }
    state, evidence = amend_state(state, parts), WakeEvidence(get_radio_use=lambda: radio_use)
    start, now_s = Change({"learning": start_schedule(state, state.trusted)}), state.version.deadline_s - 2.0
    return build_version_change(state, now_s, start, evidence=evidence).parts["open_round"]


def test_the_version_that_changes_the_check_interval_waits_for_the_polls():
    radio_use = dict.fromkeys(range(3), RadioUse(listener_count=120))
    assert plan_retrain(radio_use, check_interval_s=3600).wait_s == pytest.approx(40000.0)


@pytest.mark.parametrize(
    ("listener_counts", "poller_counts", "is_short"),
    [
        ((120, 120, 120), (0, 0, 0), True),
        ((120, 120, 114), (0, 0, 6), True),
        ((120, 120, 108), (0, 0, 12), False),
        ((120, 10**6, 100), (0, 0, 20), False),
        ((0, 0, 0), (0, 0, 0), False),
    ],
    ids=["all_listen", "few_poll", "mixed_fleet", "lying_gateway", "no_contact"],
)
def test_retrain_waits_only_for_the_signal_if_nearly_all_sensors_listen(
    listener_counts, poller_counts, is_short
):
    radio_use = {
        gateway: RadioUse(listener_count=listener_count, poller_count=poller_count)
        for gateway, (listener_count, poller_count) in enumerate(
            zip(listener_counts, poller_counts, strict=True)
        )
    }
    open_round = plan_retrain(radio_use)
    assert (open_round.wait_s < 1.2 * 7200) == is_short
    assert open_round.wait_s + open_round.unwoken_s == pytest.approx(40000.0)
