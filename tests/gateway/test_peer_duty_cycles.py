"""A gateway without a leader follows a lower duty cycle, which a partner cannot always dictate."""

import pytest

from maskvote.cloud.state import commands
from maskvote.protocol.backhaul_messages import DutyCycleLimit
from tests.cloud.cluster_harness import Cluster
from tests.reports.report_harness import restart_machines
from tests.simulation.deterministic.scenarios import cut_links


def isolate_gateway(cluster, machines, index=0):
    """Block the links between that gateway and `machines`."""
    links = [(cluster.gateways[index].name, machine.name) for machine in machines]
    cluster.backhaul.block_links(links + [link[::-1] for link in links])


def configure_duty_cycle(cluster, duty_cycle):
    cluster.run_command(commands.Configure(gateway_duty_cycle=duty_cycle), is_immediate=True)
    cluster.scheduler.run_for(30)


def list_limits(cluster):
    return [machine.node.get_gauges()["duty_cycle_limit"] for machine in cluster.gateways]


def test_a_gateway_that_reaches_only_its_partners_adopts_a_lower_duty_cycle():
    cluster = Cluster()
    isolate_gateway(cluster, cluster.clouds)
    configure_duty_cycle(cluster, 0.05)
    assert list_limits(cluster) == [0.05] * 3
    configure_duty_cycle(cluster, 0.2)
    assert list_limits(cluster) == [0.2] * 3
    isolate_gateway(cluster, cluster.gateways[1:])
    restart_machines(cluster.gateways[0])
    configure_duty_cycle(cluster, 0.5)
    assert list_limits(cluster) == [0.2, 0.5, 0.5]
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    cluster.scheduler.run_for(30)
    assert list_limits(cluster) == [0.5] * 3


def test_a_gateway_that_reaches_only_a_follower_adopts_its_duty_cycle_and_not_a_partners():
    cluster = Cluster()
    follower = next(cloud for cloud in cluster.clouds if cloud.node is not cluster.leader)
    isolate_gateway(cluster, [cloud for cloud in cluster.clouds if cloud is not follower])
    for index in (1, 2):  # so that it cannot lead
        isolate_gateway(cluster, [follower], index)
    configure_duty_cycle(cluster, 0.05)
    gateway = cluster.gateways[0].node
    assert gateway.intake.leader is None
    gateway.handle_message(cluster.gateways[1].name, DutyCycleLimit(0.001))
    assert list_limits(cluster) == [0.05] * 3


def test_a_cloud_node_that_has_not_caught_up_does_not_raise_the_limit_again():
    cluster = Cluster()
    configure_duty_cycle(cluster, 0.5)
    outdated = next(cloud for cloud in cluster.clouds if cloud.node is not cluster.leader)
    for machine in (outdated, cluster.gateways[0]):
        machine.kill()
    configure_duty_cycle(cluster, 0.05)
    for cloud in cluster.clouds:
        cloud.kill()
    for machine in (cluster.gateways[0], outdated):
        machine.boot()
        cluster.scheduler.run_for(30)
        assert list_limits(cluster) == [0.05] * 3


def test_a_follower_without_a_limit_overrules_a_lying_partner():
    cluster = Cluster()
    follower = next(cloud for cloud in cluster.clouds if cloud.node is not cluster.leader)
    isolate_gateway(cluster, [cloud for cloud in cluster.clouds if cloud is not follower])
    for index in (1, 2):  # so that it cannot lead
        isolate_gateway(cluster, [follower], index)
    cluster.scheduler.run_for(30)
    cluster.gateways[0].node.handle_message(cluster.gateways[1].name, DutyCycleLimit(0.001))
    assert list_limits(cluster)[0] == 1


def isolate_follower_with_gateway(cluster):
    """Leave a follower only gateway 0, and that gateway no other cloud node."""
    follower = next(cloud for cloud in cluster.clouds if cloud.node is not cluster.leader)
    others = [cloud for cloud in cluster.clouds if cloud is not follower]
    cut_links(cluster, follower, [*others, *cluster.gateways[1:]])
    cut_links(cluster, cluster.gateways[0], others)
    cluster.scheduler.run_for(30)


def test_a_cloud_node_that_has_missed_the_first_limit_overrules_no_partner():
    isolate_follower_with_gateway(cluster := Cluster())
    configure_duty_cycle(cluster, 0.05)
    assert list_limits(cluster) == [0.05] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_a_cloud_node_without_a_limit_or_a_leader_overrules_a_lying_partner():
    isolate_follower_with_gateway(cluster := Cluster())
    cluster.gateways[0].node.handle_message(cluster.gateways[1].name, DutyCycleLimit(0.001))
    assert list_limits(cluster)[0] == 1
