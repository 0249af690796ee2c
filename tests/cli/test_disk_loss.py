"""Restores after the loss of disks, on real processes."""

import shutil
from functools import partial

import pytest

from maskvote.cloud.api.client import Request, UnavailableError
from maskvote.cloud.api.recovery_client import RestoreOptions, run_recovery
from maskvote.errors import InputError, StalledError
from maskvote.provisioning import local_cluster
from maskvote.provisioning.authority import load_authority
from maskvote.provisioning.incarnations import issue_incarnation
from tests.cli.test_cloud_replacement import lose_cloud_disks, replace_node
from tests.provisioning.running_cluster import RunningCluster, run_cli, wait_until


def test_new_keys_work_after_the_restore_and_old_ones_do_not(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        bundles, backup = cluster.directory / "sensors", tmp_path / "backup"
        cluster.run("backup", backup)
        cluster.run("sensors", "rotate", "s0-0", "-o", tmp_path / "rotated")
        cluster.run("nodes", "replace", "gateway-1")
        cluster.stop_nodes("gateway-1")
        cluster.run("sensors", "revoke", "s0-1")
        lose_cloud_disks(cluster)
        cluster.start_node("gateway-1")  # Its new bundle has no key on its disk.
        with pytest.raises(InputError, match=r"absent/authority\.toml"):
            cluster.run("restore", backup, "--after-disk-loss", "--authority", tmp_path / "absent")
        output = wait_until(lambda: cluster.run("restore", backup, "--after-disk-loss"), "a restore")
        assert "Revocations and replaced keys are kept" in output
        for bundle in (tmp_path / "rotated/s0-0.toml", bundles / "s1-0.toml"):
            wait_until(lambda bundle=bundle: cluster.is_sensor_served(bundle), "the new keys")
        assert not any(cluster.is_sensor_served(bundles / f"{name}.toml") for name in ("s0-0", "s0-1"))


def lose_all_disks(cluster):
    names = local_cluster.list_node_jobs(cluster.directory)
    cluster.kill_nodes(*names)
    for state_directory in cluster.directory.glob("nodes/*/state"):
        shutil.rmtree(state_directory)
    for name in names:
        cluster.start_node(name)
    cluster.wait_for_status(
        lambda status: "hold no log" in status.reason and "unavailable" not in status.reason
    )


def test_nodes_wait_for_a_restore_after_each_loss_of_all_disks(cluster, tmp_path):
    backup, bundle, authority = tmp_path / "backup", tmp_path / "second", cluster.directory / "authority"
    cluster.run("operators", "issue", "second", "--role", "administrator", "-o", bundle)
    cluster.run("sensors", "revoke", "s0-0")
    cluster.run("backup", backup)
    commands, last_version = cluster.run_json("audit"), cluster.wait_for_round()["version"]
    lose_all_disks(cluster)
    with pytest.raises(StalledError, match="add --after-disk-loss"):
        cluster.run("restore", backup)
    result = cluster.run_json("restore", backup, "--after-disk-loss")
    assert result["version"] > last_version and result["is_quorum_partial"]
    last_version = cluster.wait_for_round(counted_votes=5)["version"]

    lose_all_disks(cluster)
    with pytest.raises(StalledError, match="hold no log"):
        cluster.run("sensors", "revoke", "s1-0", timeout_s=1)
    arguments = ("restore", backup, "--after-disk-loss", "--authority", authority)
    assert cluster.run_json(*arguments, credentials=bundle)["version"] > last_version
    run_cli("operators", "recover", "third", "-o", tmp_path / "third", "--authority", authority)
    assert cluster.run_json("audit", credentials=tmp_path / "third")[: len(commands)] == commands
    revoked = cluster.run_json("sensors", "list", "--revoked", credentials=tmp_path / "third")
    assert [row["sensor_id"] for row in revoked] == ["s0-0"]


def test_second_bootstrap_must_be_declared_and_reuses_no_version(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("backup", tmp_path / "genesis")
        cluster.start_sensors()
        cluster.wait_for_round(counted_votes=6)
        assert cluster.run_json("bootstrap") == {"is_new": False}
        with pytest.raises(InputError, match="no restore is needed"):
            cluster.run("bootstrap", "--after-disk-loss")
        for count, command in enumerate([("bootstrap",), ("restore", tmp_path / "genesis")], start=1):
            lose_all_disks(cluster)
            with pytest.raises(InputError, match=r"incarnation\.json: this cluster's log was started before"):
                cluster.run("bootstrap")
            assert cluster.run_json(*command, "--after-disk-loss")["version"] // 2**24 == count
            cluster.wait_for_round(counted_votes=6)


@pytest.mark.parametrize("is_operator_informed", [True, False])
def test_restore_overrides_a_lost_cloud_node_whose_key_is_newer_than_the_backup(
    cluster, tmp_path, is_operator_informed
):
    cluster.run("backup", tmp_path / "backup")
    uninformed = shutil.copytree(cluster.directory / "operators/admin", tmp_path / "uninformed")
    for _ in range(2):
        replace_node(cluster, "cloud-2")
        cluster.kill_nodes("old-cloud-2")
    expected = cluster.run_json("nodes", "list")[2] | {"state": "down"}
    lose_cloud_disks(cluster)
    cluster.kill_nodes("cloud-2")
    cluster.wait_for_status(lambda status: "witnesses name entry" in status.reason)
    with pytest.raises(StalledError, match="requires all three cloud nodes"):
        cluster.run(
            "restore",
            tmp_path / "backup",
            "--after-disk-loss",
            "--authority",
            cluster.directory / "authority",
            timeout_s=8,
            credentials=None if is_operator_informed else uninformed,
        )
    cluster.run("nodes", "override-quorum", "cloud-2", "--confirm")
    row = cluster.run_json("nodes", "list")[2]
    assert row["generation"] == 2 and (row == expected or not is_operator_informed)


def test_first_override_restores_the_backup_that_only_another_node_was_given(cluster, tmp_path):
    cluster.run("backup", tmp_path / "older")
    cluster.run("sensors", "revoke", "s0-0")
    cluster.run("pause")
    cluster.run("backup", tmp_path / "newer")
    expected = [row["command_id"] for row in cluster.run_json("audit")]
    cluster.kill_nodes("gateway-1", "gateway-2")
    lose_cloud_disks(cluster)
    cluster.wait_for_status(lambda status: "1 of 3 gateways" in status.reason)
    for address, name in zip(sorted(cluster.client.addresses), ("older", "newer"), strict=False):
        request = Request(
            "POST", "/v1/recovery", {"options": '{"timeout_s": 3}'}, (tmp_path / name).read_bytes()
        )
        with pytest.raises(UnavailableError):
            cluster.client.send_to_node(address, request, 60)
    cluster.run("nodes", "override-quorum", "gateway-1", "gateway-2", "--confirm")
    assert [row["command_id"] for row in cluster.run_json("audit")][:-1] == expected


@pytest.mark.parametrize("name", ["cloud-0", "cloud-1"])
def test_restore_enrolls_a_cloud_key_that_only_its_running_node_has(cluster, tmp_path, name):
    uninformed = shutil.copytree(cluster.directory / "operators/admin", tmp_path / "uninformed")
    cluster.run("pause")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("nodes", "replace", name)
    cluster.stop_nodes(name)
    cluster.start_node(name)
    cluster.wait_for_nodes()
    expected = cluster.client.get_status().cloud_registry
    names = local_cluster.list_node_jobs(cluster.directory)
    cluster.kill_nodes(*names)
    for state_directory in cluster.directory.glob("nodes/*/state"):
        shutil.rmtree(state_directory)
    for node in names:
        cluster.start_node(node)
    arguments = ("--after-disk-loss", "--authority", cluster.directory / "authority")
    wait_until(lambda: all(map(cluster.client.get_node_status, cluster.client.addresses)), "the cloud nodes")
    cluster.run("restore", tmp_path / "backup", *arguments, credentials=uninformed)
    assert cluster.client.get_status().cloud_registry == expected


def test_restore_enrolls_no_replaced_cloud_key_that_old_gateway_disks_have(cluster, tmp_path):
    uninformed = shutil.copytree(cluster.directory / "operators/admin", tmp_path / "uninformed")
    names = local_cluster.list_node_jobs(cluster.directory)
    gateways = [name for name in names if name.startswith("gateway-")]

    def replace_cloud_node():
        cluster.run("nodes", "replace", "cloud-1")
        cluster.stop_nodes("cloud-1")
        cluster.start_node("cloud-1")
        cluster.wait_for_nodes()

    cluster.run("pause")
    cluster.run("backup", tmp_path / "backup")
    replace_cloud_node()
    cluster.run("pause")  # Its header brings the new key set to a quorum of gateways.
    for name in gateways:
        cluster.kill_nodes(name)
        shutil.copytree(cluster.directory / "nodes" / name / "state", tmp_path / name)
        cluster.start_node(name)
    cluster.wait_for_nodes()
    replace_cloud_node()
    expected = cluster.client.get_status().cloud_registry
    cluster.kill_nodes(*names)
    for state_directory in cluster.directory.glob("nodes/*/state"):
        shutil.rmtree(state_directory)
    for name in gateways:
        shutil.copytree(tmp_path / name, cluster.directory / "nodes" / name / "state")
    for name in names:
        cluster.start_node(name)
    wait_until(lambda: all(map(cluster.client.get_node_status, cluster.client.addresses)), "the cloud nodes")
    arguments = ("restore", tmp_path / "backup", "--after-disk-loss", "--authority")
    with pytest.raises(InputError, match=r"cloud-1 runs with key generation 2, .* --authority DIR"):
        sign = partial(issue_incarnation, load_authority(cluster.directory / "authority"))
        run_recovery(cluster.client, RestoreOptions(), sign, (tmp_path / "backup").read_bytes())
    cluster.run(*arguments, cluster.directory / "authority", credentials=uninformed)
    assert cluster.client.get_status().cloud_registry == expected


@pytest.mark.parametrize("is_overridden", [False, True])
def test_restore_names_a_refused_gateway_and_remedies_that_work(tmp_path, is_overridden):
    def is_refusal_reported():
        with pytest.raises(StalledError) as raised:
            cluster.run(*arguments, timeout_s=3)
        return "Gateways [1] are refused" in str(raised.value)

    arguments = ("restore", tmp_path / "backup", "--after-disk-loss")
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("backup", tmp_path / "backup")
        cluster.run("nodes", "replace", "gateway-1")  # Its old process keeps running.
        cluster.run("sensors", "revoke", "s0-0")
        cluster.kill_nodes("gateway-2")
        shutil.rmtree(cluster.directory / "nodes/gateway-2/state")
        lose_cloud_disks(cluster)
        cluster.wait_for_status(lambda status: "witnesses name entry" in status.reason)
        cluster.start_node("gateway-2")
        wait_until(is_refusal_reported, "a wait reason that names the refused gateway")
        cluster.stop_nodes("gateway-1")
        if is_overridden:
            assert not is_refusal_reported()
            cluster.run("nodes", "override-quorum", "gateway-1", "--confirm")
        else:
            cluster.start_node("gateway-1")
            cluster.run(*arguments)
        assert [row["sensor_id"] for row in cluster.run_json("sensors", "list", "--revoked")] == ["s0-0"]
        cluster.start_sensors()
        cluster.wait_for_round(counted_votes=5)


def test_repeated_enrollment_after_the_loss_of_all_disks_keeps_only_the_same_sensors_keys(tmp_path):
    def enroll_sensors(names):
        (tmp_path / "fleet.csv").write_text(
            "sensor_id,district_id\n" + "".join(f"{name},d0\n" for name in names)
        )
        cluster.run("sensors", "enroll", tmp_path / "fleet.csv", "-o", tmp_path / names, "--now")

    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("backup", tmp_path / "backup")
        enroll_sensors("abc")
        lose_all_disks(cluster)
        cluster.run("restore", tmp_path / "backup", "--after-disk-loss")
        enroll_sensors("acb")
        cluster.run("nodes", "replace", "gateway-0")
        cluster.stop_nodes("gateway-0")
        cluster.start_node("gateway-0")
        for bundle in ("abc/a.toml", "acb/b.toml", "acb/c.toml"):
            wait_until(partial(cluster.is_sensor_served, tmp_path / bundle), bundle)
        assert not any(cluster.is_sensor_served(tmp_path / f"abc/{name}.toml") for name in "bc")
