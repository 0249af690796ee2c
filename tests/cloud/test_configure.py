"""`configure` on a running cluster."""

from itertools import pairwise

import msgspec
import pytest
from msgspec.structs import replace

from maskvote.cloud.api.configuration import describe_configuration
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.review_state import REVIEW_PART, ReviewState
from maskvote.errors import InputError
from maskvote.training.plan_radio import RadioSettings
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


def test_new_period_starts_with_the_next_version_and_keeps_the_open_round():
    cluster = Cluster()
    cluster.run_command(commands.Configure(round_period_s=5.0))
    assert (cluster.state.version.number, cluster.state.parameters.round_period_s) == (2, 2.0)
    commit_rounds(cluster, 4)
    deadlines_s = [record.version.deadline_s for record in cluster.log.records.values() if record.round]
    assert [later - earlier for earlier, later in pairwise(deadlines_s[-4:])] == [5, 5, 5]
    assert {(record.counted, record.was_delayed) for record in cluster.list_rounds()[-4:]} == {
        (b"\x07", False)
    }
    assert {gateway.node.intake.parameters.round_period_s for gateway in cluster.gateways} == {5.0}


def test_shorter_period_waits_for_the_sensors_that_sleep_by_the_old_one():
    cluster = Cluster(sensor_count=6, round_period_s=20.0, round_count=1)
    cluster.run_command(commands.Configure(round_period_s=2.0))
    commit_rounds(cluster, 4)
    assert {(record.counted, record.was_delayed) for record in cluster.list_rounds()[-4:]} == {
        (b"\x3f", False)
    }


def test_smaller_cohort_limits_the_invitations():
    cluster = Cluster(sensor_count=24)
    cluster.run_command(commands.Configure(cohort_size=8), is_immediate=True)
    commit_rounds(cluster, 6)
    assert cluster.list_rounds()[0].invited_count == 24
    assert sum(record.invited_count for record in cluster.list_rounds()[-6:]) <= 6 * 13


def test_schedule_that_is_shortened_below_its_step_ends_with_a_release_verdict():
    cluster = Cluster()
    cluster.run_command(commands.Configure(rounds=1), is_immediate=True)
    cluster.scheduler.run_for(2)
    assert not cluster.state.version.is_training
    assert [record.gate.version_number for record in cluster.log.records.values() if record.gate] == [3]


def test_enrollment_beyond_a_gateways_rollout_capacity_is_refused():
    cluster = Cluster()
    parameters = replace(cluster.state.next_parameters, radio=RadioSettings(bits_per_second=100))
    cluster.leader.submit_change(lambda _: Change({"next_parameters": parameters}), lambda _: None)
    names, district = [f"new-{index}" for index in range(2000)], cluster.state.topology.districts[0].name
    with pytest.raises(InputError, match=r"2,002 sensors of gateway 1 \(2,001 of them after a failover"):
        cluster.run_command(commands.EnrollSensors(names, [district] * len(names)))
    assert cluster.state.next_fleet.sensor_count == 3


def test_cluster_without_a_duty_cycle_gets_one_only_from_configure():
    cluster = Cluster()
    cluster.run_command(commands.Configure(rounds=900), is_immediate=True)
    radio = cluster.state.parameters.radio
    assert radio.gateway_duty_cycle == 1
    cluster.run_command(commands.Configure(gateway_duty_cycle=0.05, poll_interval_s=550))
    commit_rounds(cluster, 3)
    assert {gateway.node.get_gauges()["duty_cycle_limit"] for gateway in cluster.gateways} == {0.05}
    assert cluster.state.cohort.plan.poll_interval_s == 550
    cluster.run_command(commands.Configure(poll_interval_s=0), is_immediate=True)
    assert cluster.state.cohort.plan.poll_interval_s == 88


def test_radio_settings_reach_the_gateways_of_an_idle_cluster():
    cluster = Cluster()
    cluster.run_command(commands.Configure(rounds=1), is_immediate=True)
    cluster.scheduler.run_for(2)
    cluster.run_command(commands.Configure(gateway_duty_cycle=0.05, poll_interval_s=550))
    cluster.scheduler.run_for(5)
    assert {gateway.node.get_gauges()["duty_cycle_limit"] for gateway in cluster.gateways} == {0.05}
    assert (cluster.state.version.is_training, cluster.state.version.max_sleep_s) == (False, 600)


def test_version_can_adopt_a_district_of_its_own_entry():
    cluster = Cluster()
    cluster.run_command(
        commands.EnrollSensors(["new"], ["east"], (commands.DistrictAssignment("east", 0, 1),)),
        is_immediate=True,
    )
    assert cluster.state.fleet.sensor_count == 4 and cluster.state.version.max_sleep_s > 0


def test_new_district_that_respells_another_is_refused():
    cluster = Cluster()
    name = cluster.state.topology.districts[0].name
    with pytest.raises(InputError, match=f"differs from district '{name}' only in punctuation"):
        cluster.run_command(commands.AssignDistrict(commands.DistrictAssignment(f"{name}.", 0, 1)))


@pytest.mark.parametrize("sensor_count", [300, 1000, 3000, 9000])
@pytest.mark.parametrize("round_count", [None, 40])
@pytest.mark.parametrize("local_label_share", [0.0, 0.4, 1.0])
def test_fit_accepts_its_own_plan(sensor_count, round_count, local_label_share):
    cluster = Cluster()
    names, district = (
        [f"new-{index}" for index in range(sensor_count)],
        cluster.state.topology.districts[0].name,
    )
    cluster.run_command(commands.EnrollSensors(names, [district] * sensor_count))
    radio = RadioSettings(gateway_duty_cycle=0.1, broadcast_address="127.255.255.255:5684")
    parts = {
        "next_parameters": replace(cluster.state.next_parameters, radio=radio),
        REVIEW_PART: ReviewState(local_label_share=local_label_share),
    }
    cluster.leader.submit_change(lambda _: Change(parts), lambda _: None)
    cluster.run_command(commands.Configure(rounds=round_count, is_fitted=True))
    settings = cluster.state.next_parameters.settings
    assert bool(settings.review_round_count) and round_count in (None, settings.round_count)


@pytest.mark.parametrize(("idle_s", "expected_wait_s"), [(5, 600), (300, 305), (900, 120)])
def test_retrain_waits_only_for_the_rest_of_an_earlier_poll_interval(idle_s, expected_wait_s):
    cluster = Cluster()
    cluster.run_command(commands.Configure(rounds=1, poll_interval_s=550), is_immediate=True)
    cluster.scheduler.run_for(2)
    cluster.run_command(commands.Configure(poll_interval_s=110))
    cluster.scheduler.run_for(idle_s)
    cluster.run_command(commands.Retrain())
    assert cluster.state.open_round.wait_s == pytest.approx(expected_wait_s, abs=5)


def test_the_common_channel_is_stored_only_once_it_is_configured():
    """A gateway of 0.5.0 hashes its own encoding of the radio settings."""
    cluster = Cluster()
    cluster.run_command(commands.Configure(broadcast_address="127.255.255.255:5684"))
    assert b"has_common_channel" not in msgspec.msgpack.encode(cluster.state.next_parameters.radio)
    cluster.run_command(commands.Configure(has_common_channel=True))
    assert replace(cluster.state.next_parameters.radio, channel_count=5).broadcast_copy_count == 1


def test_check_interval_reaches_the_gateways_and_is_refused_where_it_gives_no_signal():
    cluster = Cluster()
    with pytest.raises(InputError, match="--check-interval-s 3600 gives no wake-up signal"):
        cluster.run_command(commands.Configure(check_interval_s=3600))
    command = commands.Configure(
        broadcast_address="239.0.0.1:5683", poll_interval_s=20000.0, check_interval_s=3600
    )
    cluster.run_command(command, is_immediate=True)
    cluster.scheduler.run_for(1)
    assert {gateway.node.intake.parameters.radio.check_interval_s for gateway in cluster.gateways} == {3600}
    configuration = describe_configuration(cluster.state)
    assert configuration.check_interval_s == 3600 and "if 98% listen for the signal" in configuration.plan
    cluster.run_command(commands.Configure(check_interval_s=0), is_immediate=True)
    assert describe_configuration(cluster.state).check_interval_s is None
