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
