"""Requests that change the log: late bodies, interrupts, names, and what they wait for."""

import asyncio
import itertools
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.cli.fleet import _collect_names
from maskvote.cli.status import _find_unready_nodes
from maskvote.cloud.api import writes
from maskvote.cloud.api.authorization import ForbiddenError
from maskvote.cloud.api.preparation import CommandPreparer
from maskvote.cloud.api.reads import ReleasePendingError
from maskvote.cloud.api.recovery_client import OverrideRequest, RecoveryResult, RestoreOptions, run_recovery
from maskvote.cloud.api.status import build_status
from maskvote.cloud.node import NotLeaderError
from maskvote.cloud.rounds import releaser
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.operators import Operator
from maskvote.cloud.state.release_state import ReleaseJob
from maskvote.cloud.state.sensor_names import NameIndex
from maskvote.errors import InputError, StalledError
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.recordings.tables import normalize_identifier
from maskvote.simulation.deterministic.deployment import ANCHOR
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import ScriptedGate
from tests.cloud.test_stalls import start_delayed_cluster
from tests.simulation.deterministic.scenarios import wait_until


@pytest.fixture(autouse=True)
def build_without_committing(monkeypatch):
    async def build_change(node, build):
        return build(node.state)

    monkeypatch.setattr(writes, "commit_change", build_change)


def create_request(get_body):
    async def read_body():
        return get_body()

    return SimpleNamespace(query={}, content_length=1, content=SimpleNamespace(read=read_body))


def test_pair_keys_of_an_operator_who_is_revoked_during_the_request_are_refused():
    cluster, operator = Cluster(round_count=0), Operator("second", "administrator")
    cluster.run_command(commands.EnrollOperator(operator.name, operator.role, 0))

    def get_late_body():
        cluster.run_command(commands.RevokeOperator(operator.name))
        return b"[]"

    with pytest.raises(ForbiddenError, match="'second' is revoked"):
        asyncio.run(writes.add_pair_keys(cluster.leader, create_request(get_late_body), operator))


def test_interrupted_recovery_names_its_command_id():
    def interrupt(*_):
        raise KeyboardInterrupt

    client = SimpleNamespace(select_node=lambda: None, timeout_s=1, addresses=["a"], send_to_node=interrupt)
    with pytest.raises(StalledError, match="may still commit; repeat it with --command-id ticket-4711"):
        run_recovery(client, OverrideRequest(gateways=(1,), command_id="ticket-4711"), None)


def test_ballot_of_a_restore_has_time_to_replicate_a_large_backup():
    def reply_to_restore(address, request, timeout_s):
        assert 30 < msgspec.json.decode(request.query["options"])["timeout_s"] < timeout_s
        return msgspec.json.encode(RecoveryResult("ticket-4711", 8, 7))

    client = SimpleNamespace(
        select_node=lambda: None, timeout_s=20, addresses=list("abc"), send_to_node=reply_to_restore
    )
    assert run_recovery(client, RestoreOptions(), None, bytes(345_000_000)).version == 7


@pytest.mark.parametrize("name", ["7.0", "S9 ", "A\u030a1", "a  b"])
def test_name_that_no_command_could_look_up_is_refused(name):
    cluster = Cluster(round_count=0)
    for command in (
        commands.EnrollSensors([name], ["district-0"]),
        commands.AssignDistrict(commands.DistrictAssignment(name, 0, None)),
    ):
        with pytest.raises(InputError, match="is not normalized"):
            cluster.run_command(command)


@settings(derandomize=True, deadline=None)
@given(st.text("07.aA \u00a0\u030a", max_size=6))
def test_name_that_the_commands_send_is_accepted(text):
    name = normalize_identifier(text)
    commands.validate_names([name])
    assert normalize_identifier(name) == name


def test_argument_selects_the_spelling_that_an_earlier_release_stored(monkeypatch, tmp_path):
    index = NameIndex(["S1", "S1 ", "7.0", "8"])
    index.add_names()
    monkeypatch.setattr(
        "maskvote.cloud.api.sensor_lookup.fetch_sensor_rows",
        lambda _, names: [(index.names[row],) for row in set(index.find_spellings(names))],
    )
    session = SimpleNamespace(client=None)
    assert _collect_names(session, ["s1 ", "7.0", "8.0"], None) == ["s1 ", "7.0", "8"]
    (file := tmp_path / "sensors.csv").write_text("sensor_id\n7.0\n")
    assert _collect_names(session, None, file) == ["7.0"]
    file.write_text("sensor_id\nS1 \n")
    with pytest.raises(InputError, match="could be any of"):
        _collect_names(session, None, file)


def test_retrain_waits_for_the_verdict_and_never_starts_from_an_unreleased_version(monkeypatch):
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    cluster.run_command(commands.RollBack(0))
    wait_until(cluster, lambda: cluster.state.release, "the release")
    cluster.leader.host.worker.delay_s = 60
    source, learning = cluster.state.releases.deployed.source, cluster.state.learning
    job = ReleaseJob(cluster.state.version.number, replace(source, threshold=9.0), learning.optimizer)
    cluster.leader.submit_change(lambda _: Change({"release_jobs": [job]}), lambda _: None)
    wait_until(cluster, lambda: cluster.state.release_job, "the job")
    request = create_request(
        lambda: msgspec.json.encode(commands.CommandRequest("retrain-1", commands.Retrain()))
    )
    preparer = CommandPreparer(cluster.state, cluster.leader.anchor, cluster.leader.dispatch)
    with pytest.raises(ReleasePendingError, match=f"version {job.version_number}"):
        asyncio.run(writes.run_command(cluster.leader, preparer, request, FIRST_OPERATOR))
    cluster.run_command(commands.Retrain())
    assert cluster.state.version.publication == source


def test_cloud_node_that_lacks_old_entries_is_not_ready():
    cluster = Cluster(round_count=0)
    cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(1)
    leader = cluster.leader
    follower = cluster.clouds[(leader.index + 1) % 3].node
    follower.log._acceptor.advance = follower.log._acceptor.handle_accept = lambda *_: False
    cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(10)
    statuses = {
        row.client_address: build_status(cloud.node)
        for row, cloud in zip(build_status(leader).clouds, cluster.clouds, strict=True)
    }
    client = SimpleNamespace(get_status=lambda: build_status(leader), get_node_status=statuses.get)
    assert build_status(leader).clouds[follower.index].state == "catching_up"
    assert (build_status(follower).is_caught_up, build_status(follower).health) == (False, "stalled")
    assert _find_unready_nodes(client) == f"not ready: cloud-{follower.index}"


def test_wait_needs_each_nodes_own_answer_behind_a_load_balancer():
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(10)
    leader = build_status(cluster.leader)
    followers = [build_status(cloud.node) for cloud in cluster.clouds if cloud.node is not cluster.leader]

    def find_unready_nodes(first, *balanced):
        answers = itertools.cycle(balanced)
        client = SimpleNamespace(get_status=lambda: first, addresses=["balancer:1"])
        client.get_node_status = lambda address: next(answers) if address == "balancer:1" else None
        return _find_unready_nodes(client)

    assert find_unready_nodes(leader, leader, *followers) is None
    assert find_unready_nodes(followers[0], *followers, leader) is None
    assert find_unready_nodes(leader, leader, followers[0]).startswith(
        f"not ready: {followers[1].node} (it does"
    )
    client = SimpleNamespace(get_status=lambda: leader, get_node_status=lambda _: leader, addresses=[])
    assert all(status.node in _find_unready_nodes(client) for status in followers)


def test_revocation_is_acknowledged_only_once_the_gateways_have_stored_it(monkeypatch):
    cluster, body = Cluster(), commands.CommandRequest("revocation-1", commands.RevokeSensors(["sensor-0"]))

    async def commit_change(node, build):
        node.submit_change(build, (results := []).append)
        assert cluster.scheduler.run_for(5, lambda: results)
        return results[0]

    def send_command():
        preparer = CommandPreparer(cluster.state, cluster.leader.anchor, cluster.leader.dispatch)
        request = create_request(lambda: msgspec.json.encode(body))
        return asyncio.run(writes.run_command(cluster.leader, preparer, request, FIRST_OPERATOR))

    monkeypatch.setattr(writes, "commit_change", commit_change)
    monkeypatch.setattr(writes, "COMMIT_TIMEOUT_S", 0)
    with pytest.raises(NotLeaderError, match="too few gateways have stored"):
        send_command()
    cluster.scheduler.run_for(1)
    assert send_command().command_id == body.command_id


@pytest.mark.parametrize(
    ("command", "ends_round"),
    [
        (
            commands.ImportLabels(["sensor-0"], commands.LabelRanges([1_700_000_000], [1_700_086_400], [2])),
            False,
        ),
        (commands.RevokeSensors(["sensor-0"]), True),
    ],
)
def test_only_a_change_of_sensors_or_plan_ends_a_delayed_round(command, ends_round, monkeypatch):
    cluster, changes = start_delayed_cluster(), []

    async def record_change(node, build):
        changes.append(build(node.state))
        return NotLeaderError()

    monkeypatch.setattr(writes, "commit_change", record_change)
    request = create_request(lambda: msgspec.json.encode(commands.CommandRequest("command-1", command)))
    with pytest.raises(NotLeaderError):
        asyncio.run(
            writes.run_command(
                cluster.leader,
                CommandPreparer(cluster.state, ANCHOR, cluster.leader.dispatch),
                request,
                FIRST_OPERATOR,
            )
        )
    assert "next_fleet" in changes[0].parts and ("version" in changes[0].parts) == ends_round
