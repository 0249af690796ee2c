"""The invitations after a restore from disk loss."""

import pytest

from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.cloud.review_harness import ReviewCluster
from tests.cloud.test_restored_releases import restore_after_disk_loss
from tests.simulation.deterministic.scenarios import commit_rounds

PERIOD_S, GATEWAY_COUNT = 2.0, 5


def create_cohort_cluster():
    cluster = Cluster(GATEWAY_COUNT, 400, PERIOD_S, round_count=1)
    cluster.run_command(commands.Configure(cohort_size=40))
    commit_rounds(cluster, 3)
    return cluster


def require_full_turnout(cluster):
    cluster.scheduler.run_for(cluster.state.open_round.wait_s)
    commit_rounds(cluster, 3)
    for record in cluster.list_rounds()[-3:]:
        assert int.from_bytes(record.counted).bit_count() == record.invited_count


@pytest.mark.parametrize("event", [None, "lost_configuration", "restarted_gateways"])
def test_a_restored_schedule_waits_for_the_sensors_that_voted_in_the_lost_rounds(event):
    cluster = create_cohort_cluster()
    backup = cluster.take_backup()
    if event == "lost_configuration":
        cluster.run_command(commands.Configure(cohort_size=30))
    commit_rounds(cluster, 8)
    cluster.scheduler.run_for(0.8 * PERIOD_S)
    for machine in cluster.servers if event == "restarted_gateways" else cluster.clouds:
        machine.kill()
    cluster.scheduler.run_for(2 * PERIOD_S)
    restore_after_disk_loss(cluster, backup)
    assert cluster.state.open_round.wait_s == cluster.state.cohort.plan.max_sleep_s
    require_full_turnout(cluster)


@pytest.mark.parametrize("lost_round_count", [10, 11], ids=["last_round", "finished"])
def test_a_restored_schedule_waits_for_the_sensors_that_had_no_further_invitation(lost_round_count):
    cluster = create_cohort_cluster()
    step = cluster.state.version.publication.step
    cluster.run_command(commands.Configure(rounds=step + 11), is_immediate=True)
    backup = cluster.take_backup()
    cluster.scheduler.run_for(cluster.state.open_round.wait_s)
    commit_rounds(cluster, step + lost_round_count - cluster.state.version.publication.step)
    assert cluster.state.version.is_training == (lost_round_count == 10)
    restore_after_disk_loss(cluster, backup)
    assert cluster.state.open_round.wait_s >= cluster.state.cohort.plan.max_sleep_s
    require_full_turnout(cluster)


def test_a_restored_schedule_waits_although_the_gateways_are_wiped_too():
    cluster = create_cohort_cluster()
    backup = cluster.take_backup()
    cluster.run_command(commands.Configure(rounds=1), is_immediate=True)
    for gateway in cluster.gateways:
        gateway.restore_disk({})
    restore_after_disk_loss(cluster, backup)
    assert cluster.state.open_round.wait_s >= cluster.state.cohort.plan.max_sleep_s


@pytest.mark.parametrize("fault", [None, "restarted_gateways", "outdated_gateways", "late_restore"])
def test_a_restored_schedule_keeps_the_wait_of_a_lost_retrain(fault):
    cluster = create_cohort_cluster()
    backup = cluster.take_backup()
    for gateway in cluster.gateways[:2] * (fault == "outdated_gateways"):
        gateway.kill()
    cluster.run_command(commands.Configure(rounds=1), is_immediate=True)
    cluster.wait_until(lambda: "the release is pending" if cluster.state.release_jobs else None, 60)
    cluster.run_command(commands.Configure(rounds=1000), is_immediate=True)
    cluster.run_command(commands.Retrain())
    cluster.scheduler.run_for(1)
    if cluster.state.open_round.wait_s < 10 * PERIOD_S:
        pytest.fail("retrain does not wait")
    lost_deadline_s, lost_wait_s = cluster.state.version.deadline_s, cluster.state.open_round.wait_s
    for gateway in cluster.gateways * (fault == "restarted_gateways"):
        gateway.kill()
    if fault == "outdated_gateways":
        cluster.gateways[2].restore_disk({})
    restore_after_disk_loss(cluster, backup, delay_s=40 * (fault == "late_restore"))
    assert 0 < cluster.state.open_round.wait_s <= lost_wait_s
    assert cluster.state.version.deadline_s >= lost_deadline_s
    require_full_turnout(cluster)


def test_a_restored_schedule_waits_for_the_sensors_that_the_lost_review_sent_to_sleep():
    """The review outlasts the longest sleep, so the fleet is not near the schedule's end."""
    cluster = ReviewCluster(labelled=range(60), rounds=140, sensor_count=120, cohort_size=12)
    cluster.import_labels(range(60), is_immediate=True)
    cluster.scheduler.run_for(cluster.state.open_round.wait_s)
    commit_rounds(cluster, 1)
    backup = cluster.take_backup()
    cluster.wait_until(lambda: None if cluster.list_kinds().count("review") > 1 else "no review rounds", 400)
    restore_after_disk_loss(cluster, backup)
    cluster.scheduler.run_for(cluster.state.open_round.wait_s)
    commit_rounds(cluster, 3)
    records = cluster.list_rounds()[-3:]
    counted_count = sum(int.from_bytes(record.counted).bit_count() for record in records)
    assert counted_count >= 0.75 * sum(record.invited_count for record in records)


@pytest.mark.parametrize("is_gateway", [False, True])
def test_a_node_whose_clock_is_behind_does_not_extend_the_wait(is_gateway):
    cluster = create_cohort_cluster()
    backup = cluster.take_backup()
    for machine in cluster.gateways[:1] if is_gateway else cluster.clouds:
        machine.set_clock_offset(-3600.0)
        machine.kill()
    restore_after_disk_loss(cluster, backup)
    assert cluster.state.open_round.wait_s == cluster.state.cohort.plan.max_sleep_s


@pytest.mark.parametrize("claimed_sleep_s", [0.0, 86400.0])
def test_a_lying_gateway_does_not_change_the_wait(claimed_sleep_s, monkeypatch):
    """A schedule that invites everyone needs no wait, since all sensors wake in every round."""
    cluster = Cluster(GATEWAY_COUNT, 10, PERIOD_S)
    backup = cluster.take_backup()
    commit_rounds(cluster, 3)
    monkeypatch.setattr(cluster.gateways[0].node._held, "get_max_sleep_s", lambda: claimed_sleep_s)
    restore_after_disk_loss(cluster, backup)
    assert cluster.state.open_round.wait_s == 0


@pytest.mark.parametrize("claimed_sleep_s", [0.0, 1.0, 86400.0])
def test_a_lying_gateway_does_not_change_the_wait_of_a_cohort(claimed_sleep_s, monkeypatch):
    cluster = create_cohort_cluster()
    backup = cluster.take_backup()
    commit_rounds(cluster, 8)
    monkeypatch.setattr(cluster.gateways[0].node._held, "get_max_sleep_s", lambda: claimed_sleep_s)
    restore_after_disk_loss(cluster, backup)
    assert cluster.state.open_round.wait_s == cluster.state.cohort.plan.max_sleep_s
    require_full_turnout(cluster)
