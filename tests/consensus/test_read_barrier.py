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
