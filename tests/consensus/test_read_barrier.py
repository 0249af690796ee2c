import pytest

from tests.consensus.log_harness import LogCluster


def start_read(cloud, timeout_s=5.0):
    """Return a list that receives the value that the read sees, or None if the barrier fails."""
    log, results = cloud.node, []
    log.request_read_barrier(
        timeout_s, lambda is_current: results.append(log.get_part("value") if is_current else None)
    )
    return results


def test_read_on_each_node_sees_the_entry_that_was_just_committed():
    cluster = LogCluster()
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    cluster.commit(b"second")
    assert cluster.clouds[1].node.get_part("value") == b"first"
    reads = [start_read(cloud) for cloud in cluster.clouds]
    cluster.run_for(0.1)
    assert reads == [[b"second"]] * 3


@pytest.mark.parametrize("isolated_index", range(3))
def test_read_on_an_isolated_node_fails(isolated_index):
    cluster = LogCluster()
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    isolated = cluster.clouds[isolated_index]
    heal = cluster.partition([isolated], [cloud for cloud in cluster.clouds if cloud is not isolated])
    failed, delayed = start_read(isolated), start_read(isolated, timeout_s=60)
    cluster.run_for(6)
    cluster.commit(b"second")
    assert (failed, delayed) == ([None], [])
    heal()
    cluster.run_for(15)
    assert (failed, delayed) == ([None], [b"second"])


def start_cluster():
    """Return a cluster whose nodes have caught up with the value b"first", its leader and the followers."""
    cluster = LogCluster()
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    leader = cluster.find_leader()
    return cluster, leader, [cloud for cloud in cluster.clouds if cloud is not leader]


def run_reads(cluster, clouds):
    reads = [start_read(cloud) for cloud in clouds]
    cluster.run_for(6)
    return [value for (value,) in reads]


@pytest.mark.parametrize("killed_index", [None, 0, 1, 2])
def test_two_caught_up_nodes_read_without_any_gateway(killed_index):
    cluster, _, _ = start_cluster()
    cluster.run_only_gateways([])
    if killed_index is not None:
        cluster.clouds[killed_index].kill()
    running = [cloud for cloud in cluster.clouds if cloud.is_running]
    assert run_reads(cluster, running) == [b"first"] * len(running)


def test_restarted_node_confirms_no_read_without_the_gateways():
    cluster, leader, (restarted, isolated) = start_cluster()
    heal = cluster.partition([isolated], [leader, restarted])
    cluster.commit(b"second")
    leader.kill()
    restarted.kill()
    restarted.restore_disk({})
    cluster.run_only_gateways([])
    cluster.run_for(30)  # The blocked messages expire with their sessions.
    heal()
    restarted.boot()
    cluster.run_for(15)
    assert isolated.node.get_part("value") == b"first"
    assert run_reads(cluster, [restarted, isolated]) == [None, None]


def test_entry_in_flight_blocks_reads_only_without_its_proposer():
    cluster, leader, followers = start_cluster()
    cluster.run_only_gateways([])
    leader.node.propose(b"second", {"value": b"second"})
    cluster.run_for(1)
    assert run_reads(cluster, cluster.clouds) == [b"first"] * 3
    leader.kill()  # The followers cannot tell whether it has committed the entry.
    assert run_reads(cluster, followers) == [None, None]
