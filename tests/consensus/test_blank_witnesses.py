"""A witness with an empty disk catches up before its answers decide anything."""

import pytest

from maskvote.consensus.witness import Witness
from tests.consensus.log_harness import LogCluster


def commit_on_a_bare_quorum(cluster):
    """Only cloud nodes 0 and 1 and gateways 0 to 2 get entry 2. Return the disk of cloud-1 before that."""
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    cluster.run_for(1)
    snapshot = cluster.clouds[1].disk.take_snapshot()
    for machine in (cluster.clouds[2], *cluster.gateways[3:]):
        machine.kill()
    cluster.commit(b"second")
    cluster.run_for(1)
    return snapshot


def lose_entry_2(cluster, snapshot, gateway_snapshot=None):
    """Leave no running node that knows entry 2, with one old cloud disk and one wiped gateway."""
    for machine in (cluster.clouds[0], *cluster.gateways[:2]):
        machine.kill()
    cluster.clouds[1].restore_disk(snapshot)
    cluster.gateways[2].restore_disk(gateway_snapshot or {})
    for machine in (*cluster.clouds[1:], *cluster.gateways[2:]):
        machine.boot()
    cluster.run_for(5)


@pytest.mark.parametrize("returning", ["cloud-0", "gateway-0"])
def test_old_cloud_disk_and_wiped_gateway_wait_for_the_lost_entry(returning):
    cluster = LogCluster()
    lose_entry_2(cluster, commit_on_a_bare_quorum(cluster))
    cluster.gateways[2].kill()  # A restart does not end the wait.
    cluster.gateways[2].boot()
    cluster.run_for(5)
    assert cluster.find_leader() is None
    assert all("all three cloud nodes" in cloud.node.get_wait_reason() for cloud in cluster.clouds[1:])
    next(machine for machine in cluster.machines if machine.name == returning).boot()
    cluster.run_for(5)
    assert returning == "cloud-0" or "witnesses name entry 2" in cluster.clouds[1].node.get_wait_reason()
    cluster.clouds[0].boot()
    cluster.commit(b"third")
    assert cluster.wait_for_agreement() == [b"first", b"second", b"third"]


def test_log_forks_if_a_wiped_gateway_counts_at_once(monkeypatch):
    monkeypatch.setattr(Witness, "_is_blank", lambda witness: False)
    cluster = LogCluster()
    lose_entry_2(cluster, commit_on_a_bare_quorum(cluster))
    with pytest.raises(AssertionError, match="fork at entry 2"):
        cluster.wait_for_leader().node.propose(b"other", {})
        cluster.run_for(1)


@pytest.mark.xfail(strict=True, reason="a gateway with an old disk looks like one that was down")
def test_old_cloud_disk_and_old_gateway_disk_wait_for_the_lost_entry():
    cluster = LogCluster()
    cluster.commit(b"earlier")
    cluster.run_for(1)
    gateway_snapshot = cluster.gateways[2].disk.take_snapshot()
    lose_entry_2(cluster, commit_on_a_bare_quorum(cluster), gateway_snapshot)
    assert cluster.find_leader() is None


def wipe_gateways(cluster, gateways):
    for gateway in gateways:
        gateway.restore_disk({})
    for gateway in gateways:
        gateway.boot()
    cluster.run_for(2)


def test_gateways_that_are_wiped_one_after_another_need_no_third_cloud_node():
    cluster = LogCluster()
    cluster.clouds[2].kill()
    cluster.commit(b"first")
    for start in (0, 2, 3):
        wipe_gateways(cluster, cluster.gateways[start : start + 2])
    cluster.clouds[0].kill()
    cluster.clouds[0].boot()
    assert cluster.commit(b"second") == 2


@pytest.mark.parametrize("is_chain", [False, True])
def test_three_cloud_nodes_admit_gateways_that_were_all_wiped(is_chain):
    cluster = LogCluster()
    cluster.commit(b"first")
    if is_chain:
        cluster.partition(cluster.clouds[:1], cluster.clouds[2:])
        cluster.run_for(2)
    wipe_gateways(cluster, cluster.gateways)
    cluster.run_for(2)
    cluster.clouds[2].kill()
    assert cluster.commit(b"second") == 2


def test_admitted_gateway_gets_the_last_entry_from_a_leader_that_had_to_copy_it():
    cluster = LogCluster()
    commit_on_a_bare_quorum(cluster)
    for cloud in cluster.clouds:
        cloud.kill()
    cluster.gateways[3].restore_disk({})
    for machine in cluster.machines[1:]:
        machine.boot()
    cluster.clouds[2].node._election.should_campaign = cluster.clouds[2].node._can_campaign = lambda: True
    cluster.clouds[1].node._can_campaign = lambda: False
    cluster.clouds[2].node._election.should_resign = lambda: False
    cluster.run_for(3)
    state = cluster.gateways[3].node._state
    assert cluster.find_leader() is cluster.clouds[2] and (state.is_blank, state.highest.header.index) == (
        False,
        2,
    )
