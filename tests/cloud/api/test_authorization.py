"""Who a running cluster refuses: sensors, gateways and operators."""

import json
import shutil
from functools import partial

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.cloud.api.client import ApiClient, Request
from maskvote.cloud.state import commands
from maskvote.errors import InputError, StalledError
from maskvote.gateway.main import run_gateway
from maskvote.protocol.backhaul_messages import SummaryReport, TallyReport
from maskvote.protocol.config import GatewayConfig, load_config
from maskvote.runtime.shell import ShellHooks
from tests.provisioning.running_cluster import RunningCluster, provision, run_cli, wait_until

JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.text(max_size=8) | st.sampled_from(["s0-0", "gateway-9"]),
    lambda children: (
        st.lists(children, max_size=3) | st.dictionaries(st.text(max_size=8), children, max_size=2)
    ),
    max_leaves=4,
)


@pytest.fixture
def cluster(tmp_path):
    with RunningCluster(tmp_path / "cluster") as running:
        yield running


def count_rejections(cluster, reason, names=("cloud-0", "cloud-1", "cloud-2")):
    return sum(cluster.get_metrics(name).get(reason, 0) for name in names)


def get_gateway_states(cluster):
    return [row.state for row in cluster.client.get_status().gateways]


def test_revoked_sensor_and_foreign_or_rotated_key_are_refused(cluster, tmp_path):
    bundle = cluster.directory / "sensors/s0-0.toml"
    assert cluster.is_sensor_served(bundle)
    assert not cluster.is_sensor_served(bundle, sensor_index=1)

    cluster.run("sensors", "revoke", "s0-0", "--now")
    wait_until(lambda: not cluster.is_sensor_served(bundle), "the refusal of the revoked sensor")
    assert cluster.is_sensor_served(bundle.with_stem("s0-1"))
    cluster.run("sensors", "reinstate", "s0-0", "--now")
    wait_until(lambda: cluster.is_sensor_served(bundle), "the reinstated sensor")

    cluster.run("sensors", "rotate", "s0-0", "-o", tmp_path / "rotated", "--now")
    wait_until(lambda: cluster.is_sensor_served(tmp_path / "rotated/s0-0.toml"), "the new key")
    assert not cluster.is_sensor_served(bundle)
    cluster.run("sensors", "bundle", "s0-0", "-o", tmp_path / "again")
    assert (tmp_path / "again/s0-0.toml").read_text() == (tmp_path / "rotated/s0-0.toml").read_text()


def test_revoked_gateway_and_foreign_or_replaced_key_are_refused(cluster):
    cluster.start_sensors()
    cluster.run("nodes", "revoke", "gateway-1")
    wait_until(lambda: count_rejections(cluster, "unauthorized_peer"), "the refusal of the revoked gateway")
    assert get_gateway_states(cluster)[1] == "revoked"
    cluster.wait_for_round(reporting_gateways=2, counted_votes=6)

    cluster.run("nodes", "replace", "gateway-1")
    rejection_count = count_rejections(cluster, "unauthorized_peer")
    wait_until(lambda: count_rejections(cluster, "unauthorized_peer") > rejection_count + 3, "more refusals")
    assert get_gateway_states(cluster)[1] == "down"

    cluster.stop_nodes("gateway-1")
    config = load_config(cluster.get_config_file("gateway-1.1"), GatewayConfig)
    foreign_key = cluster.get_config_file("gateway-2").with_name("node.key")
    with pytest.raises(InputError, match="the private key does not belong to the certificate"):
        run_gateway(msgspec.structs.replace(config, private_key_file=foreign_key))
    cluster.start_node("gateway-1")
    cluster.wait_for_round(reporting_gateways=3, counted_votes=6)


def test_gateway_cannot_report_for_a_foreign_district(cluster):
    def claim_district(_, message):  # gateway-0 serves districts 0 and 2.
        is_report = isinstance(message, SummaryReport | TallyReport)
        return msgspec.structs.replace(message, district=1) if is_report else message

    cluster.stop_nodes("gateway-0")
    config = load_config(cluster.get_config_file("gateway-0"), GatewayConfig)
    cluster.start_node("gateway-0", partial(run_gateway, config, ShellHooks(filter_message=claim_district)))
    cluster.start_sensors()
    wait_until(lambda: count_rejections(cluster, "foreign_district"), "the refusal of the report")
    cluster.wait_for_round(counted_votes=6)
    assert {row["reporting_gateways"] for row in cluster.list_versions()[1:]} == {2}


def test_operator_roles_and_revocation(cluster, tmp_path):
    viewer, second = tmp_path / "viewer", tmp_path / "second"
    cluster.run("operators", "issue", "viewer", "-o", viewer)
    cluster.run("operators", "issue", "second", "-o", second, "--role", "administrator")
    assert cluster.run_json("rounds", credentials=viewer)[0]["source"] == "genesis"
    for arguments in (["pause"], ["sensors", "revoke", "s0-0"], ["backup", tmp_path / "backup"]):
        with pytest.raises(InputError, match="'viewer' is read-only"):
            cluster.run(*arguments, credentials=viewer)
    for path in ("/v1/override", "/v1/recovery"):
        with pytest.raises(InputError, match="'viewer' is read-only"):
            ApiClient(viewer / "operator.toml").send_request(Request("POST", path, body=b"{}"))
    with pytest.raises(InputError, match="needs the root key"):
        cluster.run("nodes", "replace", "gateway-0", credentials=second)
    with pytest.raises(InputError, match="cannot revoke or demote itself"):
        cluster.run("operators", "issue", "admin", "-o", tmp_path / "demoted")
    assert not (tmp_path / "demoted").exists()

    cluster.run("operators", "issue", "viewer", "-o", tmp_path / "renewed")
    cluster.run("operators", "revoke", "admin", credentials=second)
    for bundle in (viewer, cluster.directory / "operators/admin"):
        client = ApiClient(bundle / "operator.toml")
        for address in client.addresses:
            wait_until(partial(is_refused, client, address, "is revoked"), f"the refusal at {address}")
    audit = cluster.run_json("audit", credentials=tmp_path / "renewed")
    assert [row["operator"] for row in audit] == ["admin", "admin", "admin", "second"]

    authority = ("--authority", cluster.directory / "authority")
    run_cli("operators", "recover", "admin", "-o", tmp_path / "recovered", *authority)
    cluster.run("operators", "revoke", "second", credentials=tmp_path / "recovered")


def is_refused(client, address, message):
    try:
        client.get_node_status(address)
    except InputError as error:
        return message in str(error)
    return False


def test_node_certificates_and_other_clusters_are_not_operators(cluster, tmp_path):
    bundle = shutil.copytree(cluster.directory / "operators/admin", tmp_path / "bundle")

    def use_identity(directory, stem):
        for suffix in (".key", ".crt"):
            shutil.copy(directory / f"{stem}{suffix}", bundle / f"operator{suffix}")

    for name in ("gateway-0", "cloud-1"):
        use_identity(cluster.directory / "nodes" / name, "node")
        with pytest.raises(InputError, match=f"{name} is not an operator's credential"):
            cluster.run("pause", credentials=bundle)
    other = provision(tmp_path / "other", ["d0"])
    use_identity(other.operator_config_file.parent, "operator")
    with pytest.raises(StalledError, match="no cloud node answers"):
        cluster.run("status", credentials=bundle, timeout_s=1)
    with pytest.raises(InputError, match="cluster_id is"):
        cluster.run("nodes", "replace", "cloud-0", "--authority", tmp_path / "other/authority")
    assert cluster.run_json("audit") == []


def test_malformed_requests_are_refused_and_stop_no_node(cluster):
    command_types = [
        command for command in commands.BaseCommand.__subclasses__() if command.__struct_fields__
    ]

    @st.composite
    def draw_request(draw):
        command_type = draw(st.sampled_from(command_types))
        fields = {name: draw(JSON_VALUES) for name in command_type.__struct_fields__}
        command = {"action": command_type.__struct_config__.tag, **fields}
        return json.dumps({"command_id": draw(st.uuids()).hex, "command": command}).encode()

    @settings(max_examples=150, derandomize=True, deadline=None, database=None)
    @given(draw_request() | st.binary(max_size=40))
    def send_command(body):
        try:
            assert b"entry_index" in cluster.client.send_request(Request("POST", "/v1/commands", body=body))
        except InputError as error:
            assert not str(error).startswith("HTTP")

    send_command()
    for path, query in (
        ("rounds", {"limit": "-1"}),
        ("model", {"version": "9" * 30}),
        ("votes", {"sensor": "&"}),
    ):
        with pytest.raises(InputError, match=str(next(iter(query.values())))):
            cluster.client.get_json(path, query)
    with pytest.raises(InputError, match="no restore is needed"):
        cluster.client.send_request(Request("POST", "/v1/recovery", body=b"text"))
    assert all(process.is_alive() for process in cluster.processes.values())


def test_root_key_is_accepted_only_for_recovery(cluster):
    client, authority = ApiClient(cluster.client.config_file), cluster.directory / "authority"
    client.load_credential(authority / "root.crt", authority / "root.key")
    for path in ("backup", "sensors", "alarms", "overview", "pair-keys"):
        with pytest.raises(InputError, match="accepted only for recovery"):
            client.get_json(path)
    with pytest.raises(InputError, match="accepted only for recovery"):
        client.run_command(commands.Pause())
