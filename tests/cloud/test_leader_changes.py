"""Messages of a deposed leader that arrive after those of its successor."""

from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import finish_schedule
from tests.simulation.deterministic.scenarios import cut_links, parametrize_relay_mode, wait_until


@parametrize_relay_mode
def test_idle_gateways_follow_the_successor_after_a_delayed_update_of_the_previous_leader(is_relayed):
    cluster = Cluster(5, 5, is_relayed=is_relayed)
    finish_schedule(cluster)
    cluster.backhaul.link_timeout_s = 60.0
    previous, gateway = cluster.find_leader(), cluster.gateways[4]
    cluster.backhaul.block_links([(previous.name, gateway.name)])
    cluster.run_command(commands.RevokeSensors([cluster.sensors[0].name]))
    cluster.scheduler.run_for(0.1)
    followers = [cloud for cloud in cluster.clouds if cloud is not previous]
    cut_links(cluster, previous, followers)
    wait_until(cluster, lambda: gateway.node.intake.leader not in (None, previous.name), "a successor")
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    cluster.scheduler.run_for(10)
    assert gateway.node.intake.leader == cluster.find_leader().name
    assert not gateway.node.intake.is_stale


def test_a_successor_that_read_the_countdowns_late_does_not_delay_the_round():
    cluster = Cluster(5, 5, round_period_s=60.0, round_count=1)
    cluster.backhaul.link_timeout_s = 60.0
    leader = cluster.find_leader()
    followers = [cloud for cloud in cluster.clouds if cloud is not leader]
    cluster.scheduler.run_for(30)
    cluster.backhaul.block_links(
        [(gateway.name, cloud.name) for gateway in cluster.gateways for cloud in followers]
    )
    version = cluster.state.version
    assert cluster.scheduler.run_for(60, lambda: cluster.state.version != version)
    cluster.scheduler.run_for(20)
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    cluster.scheduler.run_for(1)
    assert cluster.find_leader() is leader
    version = cluster.state.version
    leader.kill()
    assert cluster.scheduler.run_for(45, lambda: followers[0].node.state.version != version)
    assert not cluster.events["round_delayed"]
