import pytest

from maskvote.errors import InputError, StalledError
from tests.consensus.log_harness import LogCluster, encode_topology
from tests.simulation.deterministic import mutants


def start_cluster(gateway_count=5):
    cluster = LogCluster(gateway_count)
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    cluster.run_for(1)
    return cluster


@pytest.mark.parametrize("node_index", range(3))
def test_override_commits_the_unfinished_slot_first(node_index):
    cluster = start_cluster()
    cluster.run_only_gateways({0, 1})
    cluster.find_leader().node.propose(b"unfinished", {})
    cluster.run_for(3)
    assert cluster.run_recovery(cluster.clouds[node_index], b"override", lost={2, 3, 4}) == 3
    cluster.commit(b"after")
    assert cluster.wait_for_agreement() == [b"first", b"unfinished", b"override", b"after"]


def test_override_stops_after_an_unfinished_change_of_the_topology():
    cluster = start_cluster()
    cluster.run_only_gateways({0, 1})
    cluster.find_leader().node.propose(b"change", {"topology": encode_topology({1, 2, 3, 4}, 5)})
    cluster.run_for(3)
    assert "has just changed the nodes" in str(
        cluster.run_recovery(cluster.clouds[1], b"override", lost={2, 3, 4})
    )
    assert max(cluster.committed) == 2


@pytest.mark.parametrize(
    ("running", "lost", "message"),
    [
        ({0, 1}, {0, 1, 2, 3, 4}, "at least one enrolled gateway must remain"),
        ({0, 1}, {2, 3, 7}, "gateway-7 is not enrolled"),
        ({0, 1}, {1, 2, 3}, "gateways [1] are connected"),
        ({0, 1, 2}, {3, 4}, "3 of 5 gateways are connected, which is a quorum"),
        ({0}, {3, 4}, "2 of 3 are required, but only 1 are connected"),
    ],
)
def test_refusal_changes_no_disk(running, lost, message):
    cluster = start_cluster()
    cluster.run_only_gateways(running)
    disks = [machine.disk.take_snapshot() for machine in cluster.machines]
    result = cluster.run_recovery(cluster.clouds[1], b"override", lost=lost)
    cluster.run_for(10)
    assert isinstance(result, InputError) and message in str(result)
    assert disks == [machine.disk.take_snapshot() for machine in cluster.machines]


def test_override_is_refused_if_only_the_asked_node_lacks_the_gateways():
    cluster = start_cluster()
    cluster.partition(cluster.clouds[:1], cluster.gateways[2:])
    cluster.run_for(15)
    assert "[2, 3, 4] are connected" in str(
        cluster.run_recovery(cluster.clouds[0], b"override", lost={2, 3, 4})
    )


def test_proposed_override_is_not_refused_when_the_lost_gateways_return():
    cluster = start_cluster()
    cluster.run_only_gateways({0, 1})
    results = cluster.start_recovery(cluster.clouds[0], b"override", lost={2, 3, 4}, timeout_s=30.0)
    attempt = cluster.clouds[0].node._attempt
    build_content = attempt._last_proposer._build_content

    def build_and_lose_the_survivors(*arguments):
        for gateway in cluster.gateways[:2]:
            gateway.kill()
        return build_content(*arguments)

    attempt._last_proposer._build_content = build_and_lose_the_survivors
    cluster.run_for(1)
    cluster.gateways[2].boot()
    cluster.run_for(2)
    cluster.clouds[0].node._proposer = None  # as if a higher ballot had preempted it
    cluster.wait_until(lambda: results)
    assert isinstance(results[0], StalledError) and "may still commit" in str(results[0])
    cluster.run_only_gateways(range(5))
    assert cluster.wait_for_agreement() == [b"first", b"override"]


def test_expired_override_leaves_the_quorum_as_it_was():
    cluster = start_cluster()
    cluster.clouds[2].kill()
    cluster.run_only_gateways({0, 1})
    result = cluster.run_recovery(cluster.clouds[0], b"override", lost={2, 3, 4})
    assert isinstance(result, StalledError) and "requires all three cloud nodes" in str(result)
    cluster.clouds[2].boot()
    cluster.run_for(20)
    assert max(cluster.committed) == 1
    assert cluster.clouds[0].node.get_wait_reason() == "2 of 5 gateways answered; 3 are required"


@pytest.mark.parametrize(("survivors", "can_commit"), [({0, 2, 4}, True), ({1, 3, 5}, False)])
def test_two_cloud_nodes_override_half_of_the_gateways_only_with_the_lowest_index(survivors, can_commit):
    cluster = start_cluster(6)
    cluster.clouds[0].kill()
    cluster.run_only_gateways(survivors)
    assert (
        cluster.run_recovery(cluster.clouds[1], b"override", lost=set(range(6)) - survivors) == 2
    ) == can_commit


def run_override_on_old_disks():
    """Neither the two cloud nodes nor the two surviving gateways know of entry 2."""
    cluster = start_cluster()
    old_disk = cluster.clouds[1].disk.take_snapshot()
    cluster.clouds[2].kill()
    cluster.run_only_gateways({2, 3, 4})
    cluster.commit(b"second")
    cluster.run_for(0.1)
    cluster.clouds[0].kill()
    cluster.clouds[1].restore_disk(old_disk)
    for cloud in cluster.clouds[1:]:
        cloud.boot()
    cluster.run_only_gateways({0, 1})
    results = cluster.start_recovery(cluster.clouds[1], b"override", lost={2, 3, 4})
    cluster.run_for(2)
    cluster.clouds[0].boot()
    assert cluster.wait_for_agreement() == [b"first", b"second", b"override"] and results == [3]


def test_override_waits_for_the_third_cloud_node_and_would_fork_otherwise(monkeypatch):
    run_override_on_old_disks()
    mutants.remove_third_cloud_node(monkeypatch)
    with pytest.raises(AssertionError, match="fork at entry 2"):
        run_override_on_old_disks()
