"""Credentials whose command times out, loses its reply or is repeated; expiry; and the fleet secret's
custody."""

import datetime
import json
import shutil
from contextlib import contextmanager
from functools import partial

import pytest

from maskvote.cloud.api.client import ApiClient, Request
from maskvote.errors import InputError, StalledError
from maskvote.protocol.config import read_toml
from maskvote.protocol.keys import Identity, derive_pair_key
from maskvote.provisioning import authority
from maskvote.provisioning.addresses import allocate_local_addresses
from maskvote.provisioning.bundles import write_operator_bundle
from tests.provisioning.running_cluster import CLOUDS, RunningCluster, run_cli, wait_until

ADMINISTRATOR = ("--role", "administrator")


@pytest.fixture
def cluster(tmp_path):
    with RunningCluster(tmp_path / "cluster") as running:
        yield running


@contextmanager
def expect_timeout(is_committed):
    """Make the block's command time out, after or without its commit."""
    run_command = ApiClient.run_command

    def time_out(*arguments):
        if is_committed:
            run_command(*arguments)
        raise StalledError("injected timeout")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(StalledError, match="injected"):
        patch.setattr(ApiClient, "run_command", time_out)
        yield


def is_accepted(cluster, bundle):
    try:
        return bool(cluster.run("rounds", credentials=bundle))
    except InputError as error:
        assert "credential" in str(error)
        return False


def wait_for_refusal(cluster, gateway):
    def count_refusals():
        return sum(cluster.get_metrics(name).get("unauthorized_peer", 0) for name in CLOUDS)

    refusal_count = count_refusals()
    wait_until(lambda: count_refusals() > refusal_count + 2 * len(CLOUDS), "refused sessions")
    assert cluster.client.get_status().gateways[gateway].state in ("down", "revoked")


def test_operator_credential_works_only_if_its_command_committed(cluster, tmp_path):
    for name, is_committed in (("uncommitted", False), ("committed", True)):
        with expect_timeout(is_committed):
            cluster.run("operators", "issue", "second", "-o", tmp_path / name, *ADMINISTRATOR)
        assert is_accepted(cluster, tmp_path / name) == is_committed
    assert not is_accepted(cluster, tmp_path / "uncommitted")
    cluster.run("operators", "issue", "second", "-o", tmp_path / "committed", *ADMINISTRATOR)
    assert len(cluster.run_json("audit")) == 1

    issuer = authority.load_authority(cluster.directory / "authority")
    write_operator_bundle(
        issuer, Identity("administrator:unlisted", 0), cluster.client.addresses, tmp_path / "unlisted"
    )
    for command in ("rounds", "status"):
        with pytest.raises(InputError, match="'unlisted' is not enrolled"):
            cluster.run(command, credentials=tmp_path / "unlisted")

    cluster.kill_nodes(*CLOUDS)
    shutil.rmtree(cluster.directory / "nodes/cloud-0/state")
    cluster.start_node("cloud-0")
    assert (
        wait_until(ApiClient(tmp_path / "committed/operator.toml").get_status, "a status").health == "stalled"
    )
    with pytest.raises(StalledError, match="no cloud node answers"):
        ApiClient(tmp_path / "uncommitted/operator.toml").get_status()


def test_renewing_the_callers_credential_always_leaves_one_valid(cluster, tmp_path, monkeypatch):
    bundles = [cluster.directory / "operators/admin", tmp_path / "first", tmp_path / "second"]
    arguments = (
        "operators",
        "issue",
        "admin",
        *ADMINISTRATOR,
        "--authority",
        cluster.directory / "authority",
    )
    for is_committed in (False, True):
        with expect_timeout(is_committed):
            cluster.run(*arguments, "-o", bundles[1])
        assert [is_accepted(cluster, bundle) for bundle in bundles[:2]] == [not is_committed, is_committed]
    cluster.run(*arguments, "-o", bundles[1])

    run_command = ApiClient.run_command  # The reply is lost, and the retry is refused.
    monkeypatch.setattr(
        ApiClient, "run_command", lambda *values: run_command(*values) and run_command(*values)
    )
    cluster.run(*arguments, "-o", bundles[2], credentials=bundles[1])
    assert [is_accepted(cluster, bundle) for bundle in bundles] == [False, False, True]
    assert len(cluster.run_json("audit", credentials=bundles[2])) == 2


def test_node_key_works_only_if_its_command_committed(cluster, tmp_path):
    with expect_timeout(is_committed=False):
        cluster.run("nodes", "replace", "gateway-1")
    cluster.stop_nodes("gateway-1")
    cluster.start_node("gateway-1")
    wait_for_refusal(cluster, 1)
    cluster.run("nodes", "replace", "gateway-1", "-o", tmp_path / "same-generation")
    wait_for_refusal(cluster, 1)

    with expect_timeout(is_committed=True):
        cluster.run("nodes", "replace", "gateway-1", "--command-id", "second-key")
    cluster.stop_nodes("gateway-1")
    cluster.start_node("gateway-1")
    wait_until(lambda: cluster.is_sensor_served(cluster.directory / "sensors/s1-0.toml"), "the new keys")
    cluster.run("nodes", "replace", "gateway-1", "--command-id", "second-key")
    assert [row["arguments"]["generation"] for row in cluster.run_json("audit")] == [1, 2]


def test_repeated_command_id_returns_the_first_result(cluster, tmp_path):
    (addresses,) = allocate_local_addresses(1)
    for index, arguments in enumerate(
        [
            ("nodes", "add", "--address", addresses.address, "--client-address", addresses.client_address),
            ("nodes", "replace", "gateway-3"),
            ("nodes", "replace", "cloud-2"),
            ("operators", "issue", "viewer", "-o", tmp_path / "viewer"),
        ]
    ):
        first, second = (cluster.run_json(*arguments, "--command-id", f"command-{index}") for _ in range(2))
        assert first == second
    assert sorted(path.name for path in cluster.directory.glob("nodes/*.*")) == [
        "cloud-2.1",
        "gateway-3.0",
        "gateway-3.1",
    ]


def test_expired_certificates_are_renewed_with_the_root_key_alone(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "CERTIFICATE_VALIDITY_DAYS", -1)
        patch.setattr(authority, "CLOCK_SKEW", datetime.timedelta(days=2))
        cluster = RunningCluster(tmp_path / "cluster")
    with pytest.raises((InputError, StalledError), match="maskvote renew"):
        cluster.run("status")
    output = run_cli("renew", cluster.directory, "--authority", cluster.directory / "authority")
    assert "Certificates renewed: 7." in output
    with cluster:
        assert json.loads(cluster.run("pause", "--json"))["entry_index"] == 1


def test_no_file_of_a_cloud_node_or_backup_holds_a_sensors_key(cluster, tmp_path):
    cluster.run("nodes", "replace", "cloud-2")
    cluster.run("districts", "assign", "d0", "--primary", 2, "--standby", 0)
    assert "lack sensor keys" in cluster.client.get_status().reason
    cluster.run("sensors", "bundle", "--district", "d0", "-o", tmp_path / "moved")
    wait_until(lambda: cluster.is_sensor_served(tmp_path / "moved/s0-0.toml"), "the new primary")
    assert "lack sensor keys" not in cluster.client.get_status().reason
    cluster.run("backup", tmp_path / "backup")

    secret = bytes.fromhex(read_toml(tmp_path / "moved/s0-0.toml")["secret"])
    secrets = [
        (cluster.directory / "authority/fleet.secret").read_bytes(),
        secret,
        derive_pair_key(secret, 2, 0),
    ]

    def find_secrets(paths):
        content = b"".join(path.read_bytes() for path in paths if path.is_file())
        return [value in content for value in secrets]

    assert find_secrets([tmp_path / "backup", *cluster.directory.glob("nodes/cloud-*/**/*")]) == [False] * 3
    assert find_secrets(cluster.directory.glob("nodes/gateway-2/**/*")) == [False, False, True]


def test_restore_needs_a_listed_credential_or_the_root_key_and_names_a_newer_gateway(cluster, tmp_path):
    revoked, later = tmp_path / "revoked", tmp_path / "later"
    cluster.run("operators", "issue", "revoked", "-o", revoked, *ADMINISTRATOR)
    cluster.run("operators", "revoke", "revoked")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("operators", "issue", "later", "-o", later, *ADMINISTRATOR)
    cluster.run("nodes", "replace", "gateway-1")
    cluster.stop_nodes("gateway-1")
    cluster.start_node("gateway-1")
    cluster.wait_for_nodes()
    cluster.kill_nodes(*CLOUDS)
    for name in CLOUDS:
        shutil.rmtree(cluster.directory / "nodes" / name / "state")
        cluster.start_node(name)
    arguments = ("restore", tmp_path / "backup", "--after-disk-loss")
    for bundle in (revoked, later):
        with pytest.raises(InputError, match="this command needs the root key"):
            wait_until(partial(cluster.run, *arguments, credentials=bundle), "a refusal")
        with pytest.raises(StalledError):
            request = Request("POST", "/v1/recovery", body=(tmp_path / "backup").read_bytes())
            ApiClient(bundle / "operator.toml", timeout_s=0).send_request(request)
    authority = ("--authority", cluster.directory / "authority")
    wait_until(lambda: cluster.run(*arguments, *authority, credentials=later), "a restore")
    assert cluster.run_json("audit")[-1]["operator"] == "root key"
    assert not is_accepted(cluster, later) and not is_accepted(cluster, revoked)
    cluster.wait_for_nodes()
    cluster.wait_for_status(lambda status: "`nodes replace`): gateway-1" in status.reason)
    wait_until(lambda: cluster.is_sensor_served(cluster.directory / "sensors/s1-0.toml"), "the held keys")
    cluster.run("nodes", "replace", "gateway-1")
    assert "lack sensor keys" not in cluster.client.get_status().reason


def test_restore_refuses_a_listed_caller_that_the_backup_revokes(cluster, tmp_path):
    """A cloud node with an empty disk lists the administrator of entry 0 again."""
    successor, backup = tmp_path / "successor", tmp_path / "backup"
    cluster.run("operators", "issue", "successor", "-o", successor, *ADMINISTRATOR)
    cluster.run("operators", "revoke", "admin", credentials=successor)
    cluster.run("backup", backup, credentials=successor)
    cluster.kill_nodes(*CLOUDS)
    for name in CLOUDS:
        shutil.rmtree(cluster.directory / "nodes" / name / "state")
        cluster.start_node(name)
    restore_log = partial(cluster.run, "restore", backup, "--after-disk-loss")
    with pytest.raises(InputError, match=r"(?m)'admin' is revoked$"):
        wait_until(restore_log, "a refusal")
    root_key_option = ("--authority", cluster.directory / "authority")
    wait_until(partial(restore_log, *root_key_option, credentials=successor), "a restore")
    assert wait_until(partial(is_accepted, cluster, successor), "a leader")
    with pytest.raises(InputError, match="'admin' is revoked"):
        cluster.run("rounds")


def test_damaged_fleet_secret_issues_no_keys(tmp_path):
    authority.create_authority(tmp_path, {}, {})
    (tmp_path / "fleet.secret").write_bytes(bytes(32))
    with pytest.raises(InputError, match="does not match fleet_secret_sha256"):
        authority.load_authority(tmp_path)


def test_gateway_with_an_empty_disk_learns_a_cloud_nodes_new_address_without_a_leader(cluster):
    (addresses,) = allocate_local_addresses(1)
    cluster.kill_nodes("cloud-0", "gateway-2")
    cluster.run("nodes", "replace", "cloud-0", "--address", addresses.address)
    cluster.start_node("cloud-0")
    cluster.wait_for_status(lambda status: status.clouds[0].state != "down")
    cluster.kill_nodes("gateway-0", "gateway-1")
    shutil.rmtree(cluster.directory / "nodes/gateway-2/state")
    cluster.start_node("gateway-2")
    wait_until(lambda: cluster.get_metrics("gateway-2")["maskvote_connected_clouds"] == 3, "three sessions")
