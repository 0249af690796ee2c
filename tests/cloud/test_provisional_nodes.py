"""A cloud node whose `nodes replace` timed out has a provisional certificate, which old logs do not list."""

from dataclasses import replace

import pytest

from maskvote.cloud.state import commands
from maskvote.protocol.backhaul_messages import CloudAddresses
from maskvote.protocol.registry import NodeRecord
from maskvote.simulation.deterministic import backhaul
from maskvote.simulation.deterministic.deployment import create_identity, create_key_set
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds, cut_links, wait_until

IDENTITY = replace(create_identity("cloud-2", 1), is_provisional=True)
RECORD = NodeRecord("cloud-2:1", "cloud-2:2", 1, public_key=IDENTITY.public_key)


def replace_cloud_node(cluster, monkeypatch):
    monkeypatch.setattr(
        backhaul,
        "create_identity",
        lambda *subject: IDENTITY if subject == ("cloud-2", 1) else create_identity(*subject),
    )
    machine = cluster.clouds[2]
    machine.restore_disk({})
    fields = RECORD.address, RECORD.client_address, create_key_set((0, 0, 1))
    cluster.run_command(commands.EnrollNode("cloud-2", 1, *fields, public_key=RECORD.public_key))
    machine.generation = 1
    machine.boot()
    commit_rounds(cluster, 2)


def test_cloud_node_with_an_empty_disk_catches_up_from_a_provisional_peer(monkeypatch):
    cluster = Cluster()
    replace_cloud_node(cluster, monkeypatch)
    cluster.clouds[1].kill()
    cluster.clouds[0].restore_disk({})
    cluster.clouds[0].boot()
    commit_rounds(cluster, 2)


def test_gateway_that_missed_the_replacement_follows_a_provisional_leader(monkeypatch):
    cluster = Cluster(5, 5)
    cluster.gateways[0].kill()
    replace_cloud_node(cluster, monkeypatch)
    cut_links(cluster, cluster.clouds[0], cluster.clouds[1:2])
    for cloud in cluster.clouds[:2]:
        cut_links(cluster, cloud, cluster.gateways[1:])
    wait_until(cluster, lambda: cluster.find_leader() is cluster.clouds[2], "cloud-2 as the leader")
    cluster.gateways[0].boot()
    wait_until(cluster, lambda: cluster.gateways[0].node.intake.leader == "cloud-2", "an update from cloud-2")


@pytest.mark.parametrize(("gateway_count", "is_accepted"), [(2, False), (3, True)])
def test_minority_of_gateways_cannot_admit_a_key(gateway_count, is_accepted):
    cluster = Cluster(5, 5)
    node = cluster.clouds[0].node
    clouds = (*node.state.topology.clouds[:2], NodeRecord("other:1", "", 1, public_key=RECORD.public_key))
    for gateway in 2 * cluster.gateways[:gateway_count]:
        node.handle_message(gateway.name, CloudAddresses(clouds))
    assert node.is_authorized(IDENTITY) == is_accepted
    assert not node.is_authorized(replace(IDENTITY, public_key=bytes(32)))
    commit_rounds(cluster, 1)
