"""The order of a remedy's backup (journal/bug-genesis-remedy-stops-nodes-before-backup.md)."""

import shutil

import pytest

from maskvote.errors import InputError
from tests.cli.test_cloud_replacement import lose_cloud_disks
from tests.cli.test_disk_loss import lose_all_disks
from tests.provisioning.running_cluster import CLOUDS, RunningCluster


def test_remedy_reuses_no_version_in_its_stated_order(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("backup", tmp_path / "genesis")
        cluster.run("resume")
        lose_cloud_disks(cluster)
        last_version = cluster.run_json("restore", tmp_path / "genesis", "--after-disk-loss")["version"]
        lose_all_disks(cluster)
        cluster.run("resume")
        with pytest.raises(InputError, match="stop all nodes") as refusal:
            cluster.run("restore", tmp_path / "genesis", "--after-disk-loss")
        is_backup_first = "after that backup" in str(refusal.value)
        if not is_backup_first:
            names = list(cluster.processes)
            cluster.kill_nodes(*names)
            for name in names:
                if name not in CLOUDS:
                    shutil.rmtree(cluster.directory / "nodes" / name / "state")
                cluster.start_node(name)
            cluster.wait_for_nodes()
        cluster.run("backup", tmp_path / "new")
        (lose_all_disks if is_backup_first else lose_cloud_disks)(cluster)
        assert cluster.run_json("restore", tmp_path / "new", "--after-disk-loss")["version"] > last_version
