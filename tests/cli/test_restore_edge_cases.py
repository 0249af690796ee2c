"""Restores with a damaged log entry, on real processes."""

import sqlite3
from contextlib import closing

import pytest

from maskvote.errors import InputError, StalledError
from tests.cli.test_cloud_replacement import lose_cloud_disks
from tests.provisioning.running_cluster import CLOUDS, RunningCluster

DAMAGED_INDEXES = [1, 2]


def commit_and_damage_entry(cluster, entry_index):
    """Commit entries 1 to 4, then overwrite `entry_index` on every cloud node."""
    for _ in range(4):
        cluster.run("pause")
    cluster.wait_for_nodes()
    cluster.stop_nodes(*CLOUDS)
    for name in CLOUDS:
        path = cluster.directory / "nodes" / name / "state" / "node.sqlite3"
        with closing(sqlite3.connect(path)) as connection, connection:
            query = "UPDATE log_entries SET value = zeroblob(length(value)) WHERE key = ?"
            assert connection.execute(query, (entry_index,)).rowcount == 1
    for name in CLOUDS:
        cluster.start_node(name)
    cluster.wait_for_nodes()


@pytest.mark.parametrize("entry_index", DAMAGED_INDEXES)
def test_restore_has_a_full_quorum_despite_a_damaged_early_entry(tmp_path, entry_index):
    with RunningCluster(tmp_path / "cluster") as cluster:
        commit_and_damage_entry(cluster, entry_index)
        with pytest.raises(StalledError, match=rf"lacks the old log entries \[{entry_index}\]"):
            cluster.run("backup", tmp_path / "backup")
        lose_cloud_disks(cluster)
        assert not cluster.run_json("restore", tmp_path / "backup", "--after-disk-loss")["is_quorum_partial"]


@pytest.mark.parametrize("entry_index", DAMAGED_INDEXES)
def test_working_log_refuses_a_restore_despite_a_damaged_early_entry(tmp_path, entry_index):
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("backup", tmp_path / "genesis")
        commit_and_damage_entry(cluster, entry_index)
        with pytest.raises(InputError, match="no restore is needed"):
            cluster.run("restore", tmp_path / "genesis", "--after-disk-loss")
