"""A stall is known to every cloud node, and survives a change of leader and a restart of all nodes."""

import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.rounds import releaser
from maskvote.cloud.rounds.stalls import STALL_TABLE
from maskvote.cloud.state import commands
from maskvote.cloud.state.invitations import get_invited_sensors
from maskvote.runtime.store import find_damaged_rows
from maskvote.sensor.schedule import WakeScheduler
from maskvote.simulation.deterministic.deployment import get_sensor_name
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until


def start_delayed_cluster():
    """Three of 12 sensors vote in the open round, which is in its second attempt."""
    cluster = Cluster(sensor_count=12, round_period_s=20.0, round_count=1)
    cluster.stop_sensors(range(3, 12))
    cluster.run_command(commands.RollBack(1))
    wait_until(cluster, lambda: cluster.leader.get_status().is_delayed, "a delay")
    cluster.scheduler.run_for(1)
    return cluster


def restart_machines(machines):
    for machine in machines:
        machine.cut_power()
    for machine in machines:
        machine.boot()


def assert_stall_lasts(cluster, expected_reason):
    """The alert takes the minimum over the nodes, so one healthy answer would resolve it."""
    for _ in range(100):
        cluster.scheduler.run_for(0.1)
        statuses = [build_status(cloud.node) for cloud in cluster.clouds]
        assert [status.health for status in statuses] == ["stalled"] * 3
    assert all(expected_reason in status.reason for status in statuses)


@pytest.mark.parametrize("group", ["leader", "clouds", "servers"])
def test_delayed_round_stays_stalled_and_keeps_its_attempt_through_a_restart(group):
    cluster = start_delayed_cluster()
    restart_machines([cluster.find_leader()] if group == "leader" else getattr(cluster, group))
    assert_stall_lasts(cluster, "3 of 12 invited sensors answered")
    assert [gateway.node.intake.attempt for gateway in cluster.gateways] == [1] * 3


def test_gateways_tell_the_new_leader_of_a_delay_that_no_cloud_disk_holds():
    cluster = start_delayed_cluster()
    for cloud in cluster.clouds:
        cloud.kill()
        cloud.disk.damage_row(STALL_TABLE, 0)
    for cloud in cluster.clouds:
        cloud.boot()
    assert_stall_lasts(cluster, "3 of 12 invited sensors answered")
    assert [find_damaged_rows(cloud.disk) for cloud in cluster.clouds] == [[]] * 3


def test_stall_ends_on_every_node_with_its_round():
    cluster = start_delayed_cluster()
    cluster.boot_machines()
    commit_rounds(cluster, 1)
    cluster.scheduler.run_for(1)
    assert [build_status(cloud.node).health for cloud in cluster.clouds] == ["healthy"] * 3


def test_new_leader_retries_a_delayed_round_when_the_gateways_return():
    cluster = Cluster(5, 5, round_period_s=20.0, round_count=1)
    cluster.scheduler.run_for(10)
    for gateway in cluster.gateways[2:]:
        gateway.kill()
    wait_until(cluster, lambda: cluster.leader.get_status().is_delayed, "a delay")
    cluster.scheduler.run_for(1)
    restart_machines([cluster.find_leader()])
    cluster.boot_machines()
    assert cluster.scheduler.run_for(5, lambda: cluster.log.count_rounds() == 2)
    assert cluster.list_rounds()[-1].was_delayed


def test_pending_change_does_not_discard_the_votes_of_a_round_that_only_lacks_gateways():
    cluster = Cluster(5, 10, round_period_s=20.0, round_count=1)
    cluster.run_command(commands.RevokeSensors([get_sensor_name(9)]))
    cluster.scheduler.run_for(10)
    for gateway in cluster.gateways[2:]:
        gateway.cut_power()
    cluster.scheduler.run_for(30)
    cluster.boot_machines()
    commit_rounds(cluster, 1)
    assert cluster.log.version_number == 2 and not cluster.events["round_abandoned"]


def test_failed_release_is_a_stall_on_every_node_until_it_succeeds(monkeypatch):
    cluster = Cluster(round_period_s=20.0, round_count=1)
    with monkeypatch.context() as patch:
        patch.setattr(releaser, "compute_release", lambda inputs: 1 / 0)
        cluster.run_command(commands.RollBack(1))
        cluster.scheduler.run_for(1)
        assert_stall_lasts(cluster, "failed: ZeroDivisionError")
        restart_machines([cluster.find_leader()])
        assert_stall_lasts(cluster, "failed: ZeroDivisionError")
    wait_until(cluster, lambda: cluster.state.release_job is None, "the release")
    cluster.scheduler.run_for(1)
    assert [build_status(cloud.node).health for cloud in cluster.clouds] == ["healthy"] * 3


def test_votes_of_an_extended_cohort_count_after_a_restart_of_all_nodes():
    cluster = Cluster(sensor_count=24, round_count=1)
    cluster.run_command(commands.Configure(cohort_size=6), is_immediate=True)
    commit_rounds(cluster, 1)
    round_number = cluster.log.version_number + 1
    cluster.stop_sensors(range(24))
    wait_until(cluster, lambda: cluster.leader.get_status().attempt >= 8, "several delays")
    cluster.run_command(commands.Pause())
    cluster.boot_machines()
    cluster.scheduler.run_for(6)
    saved = {vote for vote in cluster.checker.acknowledged if vote[0] == round_number}
    assert len(saved) > len(get_invited_sensors(cluster.state, 0).indexes)
    cluster.stop_sensors(range(24))
    restart_machines(cluster.servers)
    cluster.run_command(commands.Resume())
    commit_rounds(cluster, 1)
    assert saved <= cluster.log.counted


def test_pending_change_keeps_the_votes_of_a_round_that_lacks_one_large_district():
    cluster = Cluster(5, 10, round_period_s=20.0, round_count=1)
    moved = [get_sensor_name(index) for index in range(5, 10)]
    cluster.run_command(commands.MoveSensors(moved, "district-0"), is_immediate=True)
    cluster.reconfigure_sensors()
    commit_rounds(cluster, 1)
    cluster.stop_sensors([1])
    commit_rounds(cluster, 1)
    cluster.run_command(commands.Configure(rounds=500))
    cluster.scheduler.run_for(15)
    for gateway in cluster.gateways[:2]:
        gateway.kill()
    cluster.scheduler.run_for(70)
    assert "3 of 10 invited" in cluster.leader.get_status().wait_reason
    cluster.boot_machines()
    commit_rounds(cluster, 1)
    assert not cluster.events["round_abandoned"]


def test_unrelated_pending_change_ends_a_round_only_after_its_second_deadline():
    cluster = start_delayed_cluster()
    cluster.run_command(commands.RollBack(1))
    cluster.run_command(commands.Configure(rounds=500))
    cluster.scheduler.run_for(30)
    assert cluster.leader.get_status().is_delayed and not cluster.events["round_abandoned"]
    cluster.scheduler.run_for(15)
    assert cluster.state.parameters.settings.round_count == 500


def run_outage_of_largest_district(command):
    """Every vote is saved, `command` is pending, and 4 of 14 invited sensors are reported at the deadline."""
    cluster = Cluster(5, 14, round_period_s=20.0, round_count=1)
    moved = [get_sensor_name(index) for index in range(5, 14) if index % 5]
    cluster.run_command(commands.MoveSensors(moved, "district-0"), is_immediate=True)
    cluster.reconfigure_sensors()
    commit_rounds(cluster, 2)
    cluster.scheduler.run_for(15)
    cluster.run_command(command)
    for gateway in cluster.gateways[:2]:
        gateway.kill()
    wait_until(
        cluster,
        lambda: cluster.events["round_abandoned"] or cluster.leader.get_status().is_delayed,
        "a delay",
    )
    cluster.scheduler.run_for(5)
    return cluster


@pytest.mark.parametrize("indexes", [(2, 3, 4), range(5, 14)], ids=["reported", "omitted"])
def test_pending_change_of_sensors_that_have_voted_keeps_the_votes_during_an_outage(indexes):
    cluster = run_outage_of_largest_district(commands.RotateSensorKeys(list(map(get_sensor_name, indexes))))
    cluster.boot_machines()
    commit_rounds(cluster, 1)
    assert not cluster.events["round_abandoned"] and cluster.list_rounds()[-1].diagnostics.vote_count == 14


def test_pending_revocation_of_a_district_without_gateways_ends_the_round_after_its_second_deadline():
    cluster = run_outage_of_largest_district(commands.RevokeSensors(list(map(get_sensor_name, range(5, 14)))))
    assert cluster.scheduler.run_for(25, lambda: cluster.events["round_abandoned"])


@pytest.mark.parametrize("has_votes", [True, False])
def test_imported_labels_end_a_delayed_round_only_if_it_has_no_vote(has_votes):
    cluster = start_delayed_cluster()
    if not has_votes:
        cluster.stop_sensors(range(3))
        cluster.run_command(commands.RollBack(1))
    cluster.run_command(commands.ImportLabels([get_sensor_name(0)], commands.LabelRanges([0], [86400], [2])))
    assert cluster.state.next_fleet != cluster.state.fleet
    cluster.scheduler.run_for(70)
    assert bool(cluster.events["round_abandoned"]) != has_votes


def test_imported_labels_end_a_round_without_votes_although_a_district_is_down(monkeypatch):
    cluster = Cluster(5, 10, round_period_s=20.0, round_count=1)
    for gateway in cluster.gateways[:2]:
        gateway.kill()
    for sensor in cluster.sensors:
        sensor.kill()
    initialize = WakeScheduler.__init__
    monkeypatch.setattr(
        WakeScheduler, "__init__", lambda wakes, agent, *_: initialize(wakes, agent, lambda _: None)
    )
    cluster.run_command(commands.RollBack(1))
    for sensor in cluster.sensors:
        sensor.boot()
    cluster.run_command(commands.ImportLabels([get_sensor_name(2)], commands.LabelRanges([0], [86400], [2])))
    cluster.scheduler.run_for(30)
    assert "no sensor voted" in cluster.leader.get_status().wait_reason
    assert cluster.scheduler.run_for(20, lambda: cluster.events["round_abandoned"])
