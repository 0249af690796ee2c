"""A gateway's work for one district's message does not grow with its number of districts."""

from unittest.mock import Mock

from maskvote.cloud.state import commands
from maskvote.gateway.node import GatewayNode
from maskvote.gateway.replication import Replicator
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until

DISTRICT_COUNT = 100


def create_cluster():
    cluster, names = Cluster(), [f"added-{index}" for index in range(DISTRICT_COUNT)]
    districts = tuple(commands.DistrictAssignment(name, 0, 1) for name in names)
    cluster.run_command(commands.EnrollSensors(names, names, districts))
    cluster.run_command(commands.RevokeSensors(names[1:]), is_immediate=True)
    return cluster


def test_report_visits_no_district_without_a_backlog(monkeypatch):
    cluster = create_cluster()
    monkeypatch.setattr(Replicator, "suspend_backlog", suspend_backlog := Mock())
    commit_rounds(cluster, 1)
    assert suspend_backlog.call_count < DISTRICT_COUNT


def test_report_suspends_a_backlog(monkeypatch):
    cluster = create_cluster()
    monkeypatch.setattr(Replicator, "has_backlog", True, raising=False)
    monkeypatch.setattr(Replicator, "suspend_backlog", suspend_backlog := Mock())
    commit_rounds(cluster, 1)
    assert suspend_backlog.called


def test_restarted_gateway_examines_each_district_a_few_times(monkeypatch):
    cluster = create_cluster()
    cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(1)
    gateway, is_merged = cluster.gateways[0], Mock(wraps=Replicator.is_merged.fget)
    monkeypatch.setattr(Replicator, "is_merged", property(is_merged))
    handle_message, postponed = GatewayNode._handle_partner_message, []
    monkeypatch.setattr(GatewayNode, "_handle_partner_message", lambda *values: postponed.append(values))
    gateway.kill()
    gateway.boot()
    wait_until(cluster, lambda: gateway.node.intake.leader and postponed, "the leader's update")
    cluster.scheduler.run_for(0.5)
    monkeypatch.setattr(GatewayNode, "_handle_partner_message", handle_message)
    assert not gateway.node.is_serving
    for node, peer, message in sorted(postponed, key=lambda values: values[2].district):
        handle_message(node, peer, message)
    assert cluster.scheduler.run_for(0.5, lambda: gateway.node.is_serving)
    assert is_merged.call_count < 10 * DISTRICT_COUNT
