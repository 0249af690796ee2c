"""A backup that lacks an irreparable entry replaces a fork."""

import pytest

from maskvote.cloud.state import commands
from maskvote.consensus.storage import ENTRY_TABLE
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_restored_revocations import start_fork
from tests.simulation.deterministic.scenarios import wait_until

UNKNOWN_HASH_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-restore-keeps-entry-of-fork.md"
)


def commit_and_damage_entry(cluster, entry_index):
    for _ in range(5):
        cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(1)
    for cloud in cluster.clouds:
        cloud.kill()
        cloud.damage_row(ENTRY_TABLE, entry_index)
        cloud.boot()
    wait_until(cluster, cluster.find_leader, "a leader")
    cluster.scheduler.run_for(2)


@pytest.mark.parametrize(("fork_index", "are_clouds_emptied"), [(1, False), (3, True), (3, False)])
def test_backup_without_an_entry_replaces_a_damaged_fork(fork_index, are_clouds_emptied):
    cluster = Cluster()
    commit_and_damage_entry(cluster, 2)
    backup = cluster.take_backup()
    start_fork(cluster, cluster.gateways)
    wait_until(cluster, cluster.find_leader, "the fork's leader")
    commit_and_damage_entry(cluster, fork_index)
    restore_backup = cluster.restore_after_disk_loss if are_clouds_emptied else cluster.run_recovery
    assert restore_backup(backup) > backup.snapshot.head.index


@pytest.mark.parametrize(
    ("damaged_indexes", "are_clouds_emptied"),
    [
        ((), False),
        ((3,), True),
        ((3,), False),
        pytest.param((2, 3), False, marks=UNKNOWN_HASH_BUG),
    ],
)
def test_restored_log_has_no_entry_of_the_fork(damaged_indexes, are_clouds_emptied):
    cluster = Cluster()
    for _ in range(5):
        cluster.run_command(commands.Pause())
    for entry_index in damaged_indexes:
        commit_and_damage_entry(cluster, entry_index)
    backup = cluster.take_backup()
    start_fork(cluster, cluster.gateways)
    indexes = [cluster.run_command(commands.Pause()) for _ in range(5)]
    fork_records = set(map(cluster.leader.log.get_intact_record, indexes))
    (cluster.restore_after_disk_loss if are_clouds_emptied else cluster.run_recovery)(backup)
    cluster.scheduler.run_for(5)
    for cloud in cluster.clouds:
        assert fork_records.isdisjoint(map(cloud.node.log.get_intact_record, indexes))
