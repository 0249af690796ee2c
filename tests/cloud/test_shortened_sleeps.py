"""After a change shortens the longest sleep, rounds still wait for the sleeps of the earlier plan."""

import pytest

from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_waits import (
    COHORT_SIZE,
    SENSOR_COUNT,
    SENSOR_NAMES,
    assert_complete_schedule,
    create_idle_cluster,
    finish_schedule,
)
from tests.simulation.deterministic.scenarios import commit_rounds

LABELS = commands.ImportLabels(SENSOR_NAMES[:90], commands.LabelRanges([0] * 90, [9] * 90, [2] * 90))


def shorten_sleep(cluster, command):
    """Return the time by which all sleeps from before `command` have ended."""
    state = cluster.state
    max_sleep_s = state.cohort.plan.max_sleep_s
    end_s = cluster.leader.host.schedule_clock.get_time_s() + max_sleep_s
    cluster.run_command(command, is_immediate=True)
    assert state.cohort.plan.max_sleep_s < max_sleep_s
    return end_s


def create_training_cluster(**options):
    cluster = Cluster(3, SENSOR_COUNT, round_count=1)
    cluster.run_command(commands.Configure(cohort_size=COHORT_SIZE, **options), is_immediate=True)
    commit_rounds(cluster, 2)
    return cluster


@pytest.mark.parametrize("has_new_labels", [False, True])
@pytest.mark.parametrize("intervals_s", [(10.0,), (22.0,), (33.0, 22.0)])
def test_retrain_waits_for_the_sleeps_from_before_a_shorter_interval(intervals_s, has_new_labels):
    cluster = create_idle_cluster()
    end_s = max([shorten_sleep(cluster, commands.Configure(poll_interval_s=s)) for s in intervals_s])
    cluster.scheduler.run_for(5)
    if has_new_labels:
        cluster.run_command(LABELS)
    cluster.run_command(commands.Retrain())
    assert cluster.state.version.deadline_s >= end_s
    for record in finish_schedule(cluster):
        assert int.from_bytes(record.counted).bit_count() == record.invited_count


def test_retrain_waits_for_the_shorter_sleep_once_the_earlier_sleeps_have_ended():
    cluster = create_idle_cluster()
    shorten_sleep(cluster, commands.Configure(poll_interval_s=33.0))
    cluster.scheduler.run_for(50)
    assert_complete_schedule(cluster)


@pytest.mark.parametrize("event", ["import", "retrain", "restore"])
def test_interval_that_is_shortened_during_a_schedule_is_remembered_in_later_rounds(event):
    cluster = create_training_cluster(poll_interval_s=88.0)
    cluster.scheduler.run_for(20)
    end_s = shorten_sleep(cluster, commands.Configure(poll_interval_s=22.0))
    commit_rounds(cluster, 2)
    if event == "import":
        cluster.run_command(LABELS, is_immediate=True)
    else:
        round_count = cluster.state.version.publication.step
        cluster.run_command(commands.Configure(rounds=round_count), is_immediate=True)
        finish_schedule(cluster)
        if event == "restore":
            cluster.restore_after_disk_loss(cluster.take_backup())
        cluster.run_command(commands.Retrain())
    assert end_s <= cluster.state.version.deadline_s <= end_s + 10


@pytest.mark.parametrize("is_reverted", [False, True])
def test_retrain_after_a_restore_waits_for_the_sleeps_of_a_lost_longer_interval(is_reverted):
    cluster = create_idle_cluster()
    backup = cluster.take_backup()
    cluster.run_command(commands.Configure(poll_interval_s=132.0))
    max_sleep_s = cluster.state.cohort.plan.max_sleep_s
    cluster.scheduler.run_for(50)
    if is_reverted:
        shorten_sleep(cluster, commands.Configure(poll_interval_s=44.0))
    cluster.restore_after_disk_loss(backup)
    assert cluster.state.cohort.plan.max_sleep_s < max_sleep_s / 2
    cluster.run_command(commands.Retrain())
    assert cluster.state.open_round.wait_s == pytest.approx(max_sleep_s, abs=5)
