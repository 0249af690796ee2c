"""What operators and gateways accept after a cloud node's key has been replaced."""

import shutil

import pytest

from maskvote.cloud.api.client import ApiClient, Request, UnavailableError
from maskvote.provisioning.addresses import allocate_local_addresses
from tests.provisioning.running_cluster import CLOUDS, wait_until


def replace_node(cluster, name):
    """Move the node to a new address. The old process keeps running, as `old-NAME`."""
    (addresses,) = allocate_local_addresses(1)
    options = ("--address", addresses.address, "--client-address", addresses.client_address)
    cluster.run("nodes", "replace", name, *options)
    cluster.processes[f"old-{name}"] = cluster.processes.pop(name)
    cluster.start_node(name)
    cluster.wait_for_nodes()


def lose_cloud_disks(cluster):
    cluster.kill_nodes(*[name for name in cluster.processes if "cloud-" in name])
    for state_directory in cluster.directory.glob("nodes/cloud-*/state"):
        shutil.rmtree(state_directory)
    for name in CLOUDS:
        cluster.start_node(name)


def test_client_refuses_a_replaced_certificate_and_learns_the_new_address(cluster, tmp_path):
    bundle = shutil.copytree(cluster.directory / "operators/admin", tmp_path / "uninformed")
    old_address = ApiClient(bundle / "operator.toml").addresses[0]
    replace_node(cluster, "cloud-0")

    client = ApiClient(bundle / "operator.toml")
    assert client.get_node_status(old_address).node == "cloud-0"
    client.get_status()
    for informed in (client, ApiClient(bundle / "operator.toml")):
        with pytest.raises(UnavailableError, match="generation 0 of cloud-0, was replaced"):
            informed.send_to_node(old_address, Request("GET", "/v1/status"), 30)

    cluster.kill_nodes("cloud-1", "cloud-2")
    status = ApiClient(bundle / "operator.toml").get_status()
    assert (status.node, status.clouds[0].generation) == ("cloud-0", 1)


def test_backup_from_before_a_replacement_restores_training(cluster, tmp_path):
    cluster.run("backup", tmp_path / "backup")
    replace_node(
        cluster, "cloud-2"
    )  # It dials no other node, so the restore must tell the others its address.
    cluster.run("sensors", "revoke", "s0-0")
    cluster.wait_for_round(counted_votes=5)
    lose_cloud_disks(cluster)
    wait_until(lambda: cluster.run("restore", tmp_path / "backup", "--after-disk-loss"), "a restore")
    cluster.wait_for_nodes()
    assert [row["generation"] for row in cluster.run_json("nodes", "list")[:3]] == [0, 0, 1]
    cluster.kill_nodes("cloud-0")  # From here on, every certificate needs the new key.
    cluster.wait_for_round(counted_votes=5)


def test_restore_learns_newer_cloud_keys_from_the_gateways(cluster, tmp_path):
    cluster.run("backup", tmp_path / "backup")
    cluster.run("nodes", "replace", "cloud-1")
    cluster.stop_nodes("cloud-1")
    cluster.start_node("cloud-1")
    cluster.wait_for_round()
    cluster.wait_for_round()
    lose_cloud_disks(cluster)
    (cluster.directory / "operators/admin/known-clouds.json").unlink()
    wait_until(lambda: cluster.run("restore", tmp_path / "backup", "--after-disk-loss"), "a restore")
    cluster.wait_for_nodes()
    assert [row["generation"] for row in cluster.run_json("nodes", "list")[:3]] == [0, 1, 0]
    cluster.kill_nodes("cloud-0")  # From here on, every certificate needs the new key.
    cluster.wait_for_round(counted_votes=6)
