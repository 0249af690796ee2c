"""`nodes replace` refuses the enrolled key, whatever bundles earlier commands have left."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple

import msgspec
import pytest

from maskvote.cli.membership import run_add_command
from maskvote.cli.operator_options import ChangeSession
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.state import commands
from maskvote.errors import InputError, StalledError
from maskvote.protocol.config import read_toml
from maskvote.protocol.keys import Identity
from maskvote.protocol.registry import NodeRecord
from maskvote.provisioning.addresses import NodeAddresses, allocate_local_addresses
from maskvote.provisioning.authority import (
    create_authority,
    issue_certificate,
    load_authority,
    read_issued_identity,
)
from maskvote.provisioning.bundles import get_addresses_file
from maskvote.provisioning.local_cluster import (
    list_committed_replacements,
    list_node_jobs,
    list_unconfirmed_replacements,
)
from maskvote.provisioning.replacement import issue_node, resolve_addresses
from tests.cli.test_credentials import expect_timeout
from tests.provisioning.running_cluster import WAIT_TIMEOUT_S, RunningCluster, run_cli, wait_until


@pytest.fixture
def cluster(tmp_path):
    with RunningCluster(tmp_path / "cluster") as running:
        yield running


def get_generation(cluster, name):
    return next(row["generation"] for row in cluster.run_json("nodes", "list") if row["node"] == name)


@pytest.mark.parametrize("name", ["gateway-1", "cloud-2"])
def test_output_directory_with_the_enrolled_bundle_is_refused(cluster, tmp_path, name):
    cluster.run("nodes", "replace", name, "-o", tmp_path / "confirmed")
    with expect_timeout(is_committed=True):
        cluster.run("nodes", "replace", name, "-o", tmp_path / "provisional")
    for directory in ("confirmed", "provisional"):
        with pytest.raises(InputError, match=f"holds generation . of {name}, from an earlier command"):
            cluster.run("nodes", "replace", name, "-o", tmp_path / directory)
    assert get_generation(cluster, name) == 2


def test_replacement_after_an_unanswered_one_issues_another_key(cluster):
    with expect_timeout(is_committed=True):
        cluster.run("nodes", "replace", "gateway-1")
    cluster.run("nodes", "replace", "gateway-1")
    assert get_generation(cluster, "gateway-1") == 2


def test_replacement_skips_a_confirmed_generation_that_the_log_lacks(cluster):
    directory = cluster.directory / "nodes/gateway-1.2"
    directory.mkdir()
    authority = load_authority(cluster.directory / "authority")
    identity = Identity("gateway-1", 2, authority.anchor.root_public_key)
    (directory / "node.crt").write_bytes(issue_certificate(authority, identity))
    cluster.run("nodes", "replace", "gateway-1")
    assert get_generation(cluster, "gateway-1") == 3


def test_replacement_is_repeatable_after_that_of_another_cloud_node(cluster):
    arguments = ("nodes", "replace", "cloud-1", "--command-id", "ticket-4711")
    first = cluster.run_json(*arguments)
    cluster.stop_nodes("cloud-1")
    cluster.start_node("cloud-1")
    cluster.wait_for_nodes()
    cluster.run("nodes", "replace", "cloud-2")
    assert cluster.run_json(*arguments) == first


def test_concurrent_additions_get_their_own_bundles(cluster):
    session, nodes = ChangeSession(cluster.directory, WAIT_TIMEOUT_S), allocate_local_addresses(2)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: run_add_command(session, node.address, node.client_address), nodes))
    rows = cluster.run_json("nodes", "list")[-2:]
    bound = [read_toml(cluster.get_config_file(f"{row['node']}.0"))["bind_address"] for row in rows]
    assert bound == [row["address"] for row in rows]
    assert set(bound) == {node.address for node in nodes}


def test_node_list_needs_a_quorum(cluster):
    cluster.kill_nodes("cloud-0", "cloud-1")
    with pytest.raises(StalledError):
        cluster.run("nodes", "list", timeout_s=0)


def test_log_line_of_a_command_has_its_id_and_arguments(cluster):
    cluster.run("sensors", "revoke", "s0-1", "--reason", "stolen", "--command-id", "ticket-4711")

    def find_line():
        lines = (cluster.directory / "run/cloud-0.log").read_text().split("\n")[:-1]
        return next((json.loads(line) for line in lines if "command_committed" in line), None)

    line = wait_until(find_line, "the log line")
    assert (line["command_id"], line["arguments"]["sensors"]) == ("ticket-4711", ["s0-1"])


def test_explicit_id_finds_the_bundle_of_an_earlier_attempt_without_it(cluster):
    arguments = ("nodes", "replace", "gateway-1")
    with expect_timeout(is_committed=False):
        cluster.run(*arguments)
    unconfirmed = list_unconfirmed_replacements(cluster.directory)
    assert list(unconfirmed) == [cluster.directory / "nodes/gateway-1.1"]
    assert list_committed_replacements(cluster.directory, unconfirmed) == []
    job = list_node_jobs(cluster.directory, list_unconfirmed_replacements(cluster.directory))["gateway-1"]
    assert job.args[0].certificate_file.parent.name == "gateway-1"
    with expect_timeout(is_committed=True):
        cluster.run(*arguments, "--command-id", "ticket-4711")
    wait_until(lambda: list_committed_replacements(cluster.directory, unconfirmed), "the new generation")
    cluster.run(*arguments, "--command-id", "ticket-4711")
    assert get_generation(cluster, "gateway-1") == 1
    assert list_unconfirmed_replacements(cluster.directory) == {}


def test_unanswered_credential_that_was_revoked_is_not_reported_as_issued(cluster, tmp_path):
    arguments = ("operators", "issue", "viewer", "-o", tmp_path / "viewer")
    with expect_timeout(is_committed=True):
        cluster.run(*arguments)
    cluster.run("operators", "revoke", "viewer")
    with pytest.raises(InputError, match="not empty"):
        cluster.run(*arguments)


def test_recovery_of_an_operator_is_repeatable_with_its_id(cluster, tmp_path):
    options = ("--authority", cluster.directory / "authority", "--timeout-s", WAIT_TIMEOUT_S)
    arguments = ("operators", "recover", "second", "-o", tmp_path / "second", "--command-id", "ticket-4711")
    assert run_cli(*arguments, *options) == run_cli(*arguments, *options)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (("new:1", None), (None, "0.0.0.0:2", "10.0.0.1:3")),
        ((None, "new:9"), ("10.0.0.1:1", None, "10.0.0.1:3")),
        (("new:1", "new:2"), (None, "0.0.0.0:2", None)),
    ],
)
def test_bind_address_stays_unless_its_advertised_address_changes(tmp_path, options, expected):
    authority = create_authority(tmp_path, {}, {})
    (file := get_addresses_file(authority, "cloud-0")).parent.mkdir()
    file.write_bytes(
        msgspec.json.encode(NodeAddresses("old:1", "old:2", "10.0.0.1:1", "0.0.0.0:2", "10.0.0.1:3"))
    )
    addresses = resolve_addresses(authority, "cloud-0", NodeRecord("old:1", "old:2"), (*options, *[None] * 3))
    assert astuple(addresses)[2:] == expected


def test_commands_route_refuses_recoveries_and_invalid_ports(cluster):
    for command, message in (
        (commands.RecordRecovery(1), "only /v1/recovery"),
        (commands.RecordRecovery(2**70), "invalid request"),
        (commands.RevokeGateways((1,), is_override=True), "only /v1/recovery"),
        (commands.EnrollNode("gateway-3", 0, "host:74000", "host:1"), "port 74000"),
        (commands.EnrollNode("gateway-3", 0, "host:1", "host:0"), "port 0"),
    ):
        with pytest.raises(InputError, match=message):
            cluster.client.run_command(command)


def test_addition_refuses_a_confirmed_bundle_with_other_addresses(cluster):
    topology, authority = cluster.provisioned.topology, load_authority(cluster.directory / "authority")
    first, second = (astuple(node)[:2] + (None,) * 3 for node in allocate_local_addresses(2))
    cluster.run("nodes", "add", "--address", first[0], "--client-address", first[1])
    assert not issue_node(authority, topology, None, first, None, None)[0].is_new
    with pytest.raises(InputError, match="an earlier gateway-3, with other addresses"):
        issue_node(authority, topology, None, second, None, None)


@pytest.mark.parametrize("is_addition", [False, True], ids=["uncommitted_replacement", "committed_addition"])
def test_plain_repetition_after_a_timeout_confirms_the_first_bundle(cluster, is_addition):
    (node,) = allocate_local_addresses(1)
    arguments, name = ("replace", "gateway-1"), "gateway-1.1"
    if is_addition:
        arguments, name = (
            ("add", "--address", node.address, "--client-address", node.client_address),
            "gateway-3.0",
        )
    with expect_timeout(is_committed=is_addition):
        cluster.run("nodes", *arguments)
    key = (cluster.directory / "nodes" / name / "node.key").read_bytes()
    cluster.run("nodes", *arguments)
    (bundle,) = cluster.directory.glob("nodes/*.*")
    assert (bundle.name, (bundle / "node.key").read_bytes()) == (name, key)
    assert not read_issued_identity(
        load_authority(cluster.directory / "authority"), bundle / "node.crt"
    ).is_provisional
    assert len(cluster.run_json("audit")) == 1


def test_unanswered_replacement_names_its_bundle(cluster, tmp_path, monkeypatch):
    def time_out(*_):
        raise StalledError("injected timeout")

    monkeypatch.setattr(ApiClient, "run_command", time_out)
    with pytest.raises(StalledError, match=f"gateway-1 needs the bundle {tmp_path / 'bundle'}"):
        cluster.run("nodes", "replace", "gateway-1", "-o", tmp_path / "bundle")


def test_committed_replacement_succeeds_if_its_addresses_cannot_be_saved(cluster, tmp_path):
    addresses_file = get_addresses_file(load_authority(cluster.directory / "authority"), "gateway-1")
    run_command = ApiClient.run_command

    def commit_and_block_file(*arguments):
        addresses_file.unlink(missing_ok=True)
        addresses_file.mkdir(parents=True)
        return run_command(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ApiClient, "run_command", commit_and_block_file)
        cluster.run("nodes", "replace", "gateway-1", "-o", tmp_path / "bundle")
    assert addresses_file.is_dir() and get_generation(cluster, "gateway-1") == 1


def test_interrupted_rotation_says_that_it_is_committed(cluster, tmp_path, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr("maskvote.cli.fleet._write_bundles", interrupt)
    name = cluster.run_json("sensors", "list")[0]["sensor_id"]
    with pytest.raises(StalledError, match=r"interrupted\nThe command is committed.*sensors bundle"):
        cluster.run("sensors", "rotate", name, "-o", tmp_path / "bundles")


def test_status_waits_for_the_link_between_the_followers(cluster, monkeypatch):
    cluster.run("status", "--wait")
    get_node_status, replace = ApiClient.get_node_status, msgspec.structs.replace

    def hide_followers(client, address):
        status = get_node_status(client, address)
        clouds = [
            row if row.node in (status.node, status.leader) else replace(row, state="down")
            for row in status.clouds
        ]
        return replace(status, clouds=clouds)

    monkeypatch.setattr(ApiClient, "get_node_status", hide_followers)
    with pytest.raises(StalledError, match=r"the link from cloud-. to cloud-."):
        cluster.run("status", "--wait", timeout_s=0)
