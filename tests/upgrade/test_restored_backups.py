"""A restore deploys the backup's release, also if an earlier release of maskvote deployed or saved it."""

from maskvote.api import load_model
from maskvote.cloud.api.backup import BACKUP_FORMAT
from maskvote.consensus.backup import decode_snapshot
from maskvote.protocol.entries import decode_record
from maskvote.provisioning import local_cluster
from tests.cli.test_cloud_replacement import lose_cloud_disks
from tests.provisioning.running_cluster import wait_until
from tests.upgrade.test_cluster import cluster  # noqa: F401


def read_last_release(backup_file):
    entries = decode_snapshot(BACKUP_FORMAT.load_body(backup_file).log).entries
    return next(filter(None, (decode_record(entry.record).release for entry in reversed(entries))))


def test_restore_undoes_a_rollback(cluster, fixture_directory):  # noqa: F811
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.run("pause")
    cluster.run("sensors", "revoke", "S0", "--now")
    cluster.run("backup", fixture_directory / "upgraded.backup")
    cluster.run("rollback", 0)
    for name in ("upgraded", "cluster"):
        backup_file, model_file = (fixture_directory / f"{name}.{suffix}" for suffix in ("backup", "model"))
        cluster.run("restore", backup_file)
        cluster.run("download", model_file)
        assert load_model(model_file).publication == read_last_release(backup_file).publication


def test_backup_of_an_earlier_release_revives_no_key_after_disk_loss(cluster, fixture_directory):  # noqa: F811
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.run("pause")
    cluster.run("sensors", "revoke", "S0")
    cluster.run("operators", "revoke", "viewer")
    last_number = cluster.run_json("rollback", 0)["version"]
    expected = cluster.run_json("sensors", "list"), cluster.run_json("operators", "list")
    lose_cloud_disks(cluster)
    arguments = ("restore", fixture_directory / "cluster.backup", "--after-disk-loss")
    assert wait_until(lambda: cluster.run_json(*arguments), "a restore")["version"] > last_number
    assert (cluster.run_json("sensors", "list"), cluster.run_json("operators", "list")) == expected
    cluster.run("download", fixture_directory / "restored.model")
    release = read_last_release(fixture_directory / "cluster.backup")
    assert load_model(fixture_directory / "restored.model").publication == release.publication
