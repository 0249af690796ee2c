"""The operator's network reaches both followers, but not the leader's API."""

import socket

import pytest

from maskvote.cloud.api import client
from maskvote.errors import StalledError
from maskvote.protocol.config import split_address
from tests.provisioning.running_cluster import RunningCluster


def test_command_moves_the_leadership_to_a_node_that_the_operator_reaches(tmp_path, monkeypatch):
    with RunningCluster(tmp_path / "cluster") as cluster:
        leader = next(row for row in cluster.client.get_status().clouds if row.state == "leader")
        create_connection = socket.create_connection

        def refuse_leader(address, *arguments, **options):
            if address == split_address(leader.client_address):
                raise ConnectionRefusedError
            return create_connection(address, *arguments, **options)

        monkeypatch.setattr(socket, "create_connection", refuse_leader)
        cluster.run("pause")
        status = cluster.wait_for_status(lambda status: status.health == "paused")
        assert status.leader != leader.node


@pytest.mark.parametrize(
    ("leader_error", "takes_over"),
    [
        (client.UnreachableError("unreachable"), True),
        (client.UnavailableError("unreachable: timed out"), False),
        (client.UnavailableError("the release is being computed"), False),
    ],
)
def test_leader_that_accepts_the_connection_is_not_replaced(leader_error, takes_over):
    queries = []

    def send_to_node(address, request, timeout_s):
        queries.append(request.query)
        if len(queries) > 20:
            raise StalledError("enough attempts")
        errors = {"tunnel:1": leader_error, "internal:1": client.UnreachableError("unreachable")}
        raise errors.get(address, client.UnavailableError("not the leader", "internal:1"))

    api_client = client.ApiClient.__new__(client.ApiClient)
    api_client.addresses, api_client.timeout_s, api_client.send_to_node = (
        ["tunnel:1", "tunnel:2"],
        600.0,
        send_to_node,
    )
    with pytest.raises(StalledError):
        api_client.send_request(client.Request("POST", "/v1/commands"))
    assert not any(queries[:6]) and any(queries) == takes_over
