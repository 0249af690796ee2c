"""Keys that were replaced after the backup, on real processes."""

import pytest

from tests.cli.test_cloud_replacement import lose_cloud_disks
from tests.provisioning.running_cluster import RunningCluster, wait_until


@pytest.mark.parametrize("has_authority", [True, False])
def test_new_keys_work_after_the_restore_and_old_ones_do_not(tmp_path, has_authority):
    with RunningCluster(tmp_path / "cluster") as cluster:
        bundles, backup = cluster.directory / "sensors", tmp_path / "backup"
        cluster.run("backup", backup)
        cluster.run("sensors", "rotate", "s0-0", "-o", tmp_path / "rotated")
        cluster.run("nodes", "replace", "gateway-1")
        cluster.stop_nodes("gateway-1")
        cluster.run("sensors", "revoke", "s0-1")
        lose_cloud_disks(cluster)
        cluster.start_node("gateway-1")  # Its new bundle has no key on its disk.
        options = () if has_authority else ("--authority", tmp_path / "absent")
        output = wait_until(
            lambda: cluster.run("restore", backup, "--after-disk-loss", *options), "a restore"
        )
        assert "Revocations and replaced keys are kept" in output
        if not has_authority:
            cluster.wait_for_status(lambda status: "lack sensor keys" in status.reason)
            cluster.run("sensors", "bundle", "s2-0", "-o", tmp_path / "any")
        for bundle in (tmp_path / "rotated/s0-0.toml", bundles / "s1-0.toml"):
            wait_until(lambda bundle=bundle: cluster.is_sensor_served(bundle), "the new keys")
        assert not any(cluster.is_sensor_served(bundles / f"{name}.toml") for name in ("s0-0", "s0-1"))
