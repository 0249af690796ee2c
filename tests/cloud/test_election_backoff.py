"""The election timeout doubles while ballots commit nothing, unless there is nothing to commit."""

import pytest

from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster

MAX_FAILOVER_S, QUIET_DURATION_S = 1.2, 65.0


def measure_failover_s(cluster):
    """Pause the leader until another node leads."""
    leader, start_s = cluster.find_leader(), cluster.scheduler.now_s
    leader.pause()
    assert cluster.scheduler.run_for(20, lambda: cluster.find_leader() not in (None, leader))
    duration_s = cluster.scheduler.now_s - start_s
    leader.resume()
    cluster.scheduler.run_for(3)
    return duration_s


def raise_timeout(cluster):
    assert [measure_failover_s(cluster) for _ in range(4)][-1] > MAX_FAILOVER_S


@pytest.mark.parametrize("is_paused", [False, True])
def test_idle_cluster_returns_to_its_election_timeout(is_paused):
    cluster = Cluster(round_period_s=2.0 if is_paused else 600.0, round_count=0)
    cluster.run_command(commands.Pause() if is_paused else commands.Resume())
    raise_timeout(cluster)
    cluster.scheduler.run_for(QUIET_DURATION_S)
    assert measure_failover_s(cluster) < MAX_FAILOVER_S


def test_delayed_round_keeps_the_longer_election_timeout():
    cluster = Cluster()
    cluster.stop_sensors(range(3))
    cluster.scheduler.run_for(10)
    raise_timeout(cluster)
    cluster.scheduler.run_for(QUIET_DURATION_S)
    assert measure_failover_s(cluster) > MAX_FAILOVER_S
