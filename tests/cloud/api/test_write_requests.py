"""Requests that change the log: late bodies, interrupts, and the spelling of names."""

import asyncio
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.cli.fleet import _collect_names
from maskvote.cloud import commands
from maskvote.cloud.api import writes
from maskvote.cloud.api.authorization import ForbiddenError
from maskvote.cloud.api.recovery_client import OverrideRequest, run_recovery
from maskvote.cloud.operators import Operator
from maskvote.errors import InputError, StalledError
from maskvote.recordings.tables import normalize_identifier
from tests.cloud.cluster_harness import Cluster


def test_pair_keys_of_an_operator_who_is_revoked_during_the_request_are_refused(monkeypatch):
    cluster, operator = Cluster(round_count=0), Operator("second", "administrator")
    cluster.run_command(commands.EnrollOperator(operator.name, operator.role, 0))

    async def read_late_body():
        cluster.run_command(commands.RevokeOperator(operator.name))
        return b"[]"

    async def build_change(node, build):
        return build(node.state)

    monkeypatch.setattr(writes, "commit_change", build_change)
    request = SimpleNamespace(content_length=2, content=SimpleNamespace(read=read_late_body))
    with pytest.raises(ForbiddenError, match="'second' is revoked"):
        asyncio.run(writes.add_pair_keys(cluster.leader, request, operator))


def test_interrupted_recovery_names_its_command_id():
    def interrupt(*_):
        raise KeyboardInterrupt

    client = SimpleNamespace(select_node=lambda: None, timeout_s=1, addresses=["a"], send_to_node=interrupt)
    with pytest.raises(StalledError, match="may still commit; repeat it with --command-id ticket-4711"):
        run_recovery(client, OverrideRequest(gateways=(1,), command_id="ticket-4711"))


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


def test_argument_selects_the_spelling_that_an_earlier_release_stored(monkeypatch):
    monkeypatch.setattr("maskvote.cli.fleet._list_sensors", lambda *_: [("S1",), ("S1 ",), ("7.0",), ("8",)])
    assert _collect_names(None, ["s1 ", "7.0", "8.0"], None) == ["s1 ", "7.0", "8"]
