"""A witness with an empty disk catches up before its answers decide anything."""

import pytest

from maskvote.consensus.proposer import Proposer
from maskvote.consensus.witness import Witness
from maskvote.errors import InputError, StalledError
from tests.consensus.log_harness import LogCluster
from tests.consensus.test_override import start_cluster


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


def test_old_cloud_disk_and_old_gateway_disk_look_like_a_restart():
    """The limit of fault-model.md: the running nodes' disks are the same with and without entry 2."""

    def run_history(has_entry_2):
        cluster = LogCluster()
        cluster.commit(b"first")
        cluster.run_for(1)
        returning = [cluster.clouds[1], cluster.gateways[2]]
        disks = [machine.disk.take_snapshot() for machine in returning]
        for machine in (cluster.clouds[2], *cluster.gateways[3:]):
            machine.kill()
        if has_entry_2:
            cluster.commit(b"second")
            for machine, disk in zip(returning, disks, strict=True):
                machine.restore_disk(disk)
        for machine in cluster.machines:
            machine.kill()
        running = [*cluster.clouds[1:], *cluster.gateways[2:]]
        return cluster, running, [machine.disk.take_snapshot() for machine in running]

    cluster, running, disks = run_history(has_entry_2=False)
    assert disks == run_history(has_entry_2=True)[2]
    for machine in running:
        machine.boot()
    assert cluster.commit(b"second") == 2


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


@pytest.mark.parametrize("has_unfinished_entry", [False, True])
@pytest.mark.parametrize("lost_index", range(3))
def test_two_running_cloud_nodes_admit_gateways_that_were_all_wiped(lost_index, has_unfinished_entry):
    cluster = start_cluster()
    for gateway in cluster.gateways:
        gateway.restore_disk({})
    if has_unfinished_entry:
        cluster.clouds[0].node.propose(b"unfinished", {"value": b"unfinished"})
        cluster.run_for(0.1)
    cluster.clouds[lost_index].kill()
    wipe_gateways(cluster, cluster.gateways)
    assert cluster.commit(b"second") == 2 + has_unfinished_entry
    for cloud in cluster.clouds[:lost_index] + cluster.clouds[lost_index + 1 :]:
        cloud.kill()
        cloud.boot()
    assert cluster.commit(b"third") == 3 + has_unfinished_entry


def test_running_cloud_node_does_not_trust_a_restarted_peer_with_blank_witnesses():
    cluster = start_cluster()
    snapshot = cluster.clouds[1].disk.take_snapshot()
    heal = cluster.partition(cluster.clouds[2:], cluster.clouds[:2])
    cluster.commit(b"second")
    cluster.clouds[0].kill()
    cluster.clouds[1].restore_disk(snapshot)
    wipe_gateways(cluster, cluster.gateways)
    cluster.clouds[1].boot()
    heal()
    cluster.run_for(15)
    assert cluster.clouds[2].node.is_caught_up and cluster.find_leader() is None
    cluster.clouds[0].boot()
    assert cluster.wait_for_agreement() == [b"first", b"second"]


def test_lost_copy_of_the_entry_in_flight_stops_counting():
    cluster = start_cluster()
    cluster.clouds[2].kill()
    cluster.run_only_gateways({0, 1})
    leader = cluster.clouds[0].node
    leader.propose(b"second", {"value": b"second"})
    cluster.run_for(0.1)
    cluster.clouds[1].restore_disk({})
    cluster.clouds[1].boot()
    cluster.clouds[1].node._acceptor._accept_offer = lambda: False  # as on a slow link
    cluster.clouds[0].node._election.should_resign = lambda: False
    cluster.run_for(1)
    cluster.run_only_gateways(range(5))
    assert leader.commit_index == 1 and "no second cloud node has stored entry 2" in leader.get_wait_reason()


def block_log(cluster):
    """Lose cloud-2, wipe every gateway, and restart the other cloud nodes."""
    for cloud in cluster.clouds:
        cloud.kill()
    wipe_gateways(cluster, cluster.gateways)
    for cloud in cluster.clouds[:2]:
        cloud.boot()
    cluster.run_for(5)


@pytest.mark.parametrize("lost_gateways", [set(), {2, 3, 4}])
@pytest.mark.parametrize("node_index", range(2))
def test_override_of_a_lost_cloud_node_ends_the_wait(node_index, lost_gateways):
    cluster = start_cluster()
    cluster.run_only_gateways({0, 1})
    cluster.clouds[0].node.propose(b"unfinished", {"value": b"unfinished"})
    cluster.run_for(0.1)
    block_log(cluster)
    assert "all three cloud nodes" in cluster.clouds[node_index].node.get_wait_reason()
    cluster.run_only_gateways(set(range(5)) - lost_gateways)
    assert cluster.run_recovery(cluster.clouds[node_index], b"override", lost_gateways, lost_cloud=2) == 3
    cluster.commit(b"after")
    cluster.clouds[2].boot()
    assert cluster.wait_for_agreement() == [b"first", b"unfinished", b"override", b"after"]


def test_override_of_a_cloud_node_is_refused_unless_the_log_waits_for_it():
    cluster = start_cluster()
    for node_index, is_stopped, message in [
        (0, False, "is connected"),
        (2, False, "is connected"),
        (0, True, "commits without"),
    ]:
        if is_stopped:
            cluster.clouds[2].kill()
            cluster.run_for(1)
        result = cluster.run_recovery(cluster.clouds[node_index], b"override", lost_cloud=2)
        assert isinstance(result, InputError) and message in str(result)
    assert cluster.count_ballots() == 1


def test_override_of_a_cloud_node_discards_no_entry_that_a_witness_names():
    cluster = LogCluster()
    lose_entry_2(cluster, commit_on_a_bare_quorum(cluster))
    cluster.run_only_gateways({0, 2, 3})
    result = cluster.run_recovery(cluster.clouds[1], b"override", lost_cloud=0)
    assert isinstance(result, StalledError) and "witnesses name entry 2" in str(result)


def test_override_by_two_cloud_nodes_does_not_count_a_blank_witness_toward_its_half():
    cluster = LogCluster(4)
    lose_entry_2(cluster, commit_on_a_bare_quorum(cluster))
    cluster.gateways[0].restore_disk({})
    cluster.run_only_gateways({0, 3})
    result = cluster.run_recovery(cluster.clouds[1], b"override", lost={1, 2})
    assert isinstance(result, StalledError) and "requires all three cloud nodes" in str(result)


@pytest.mark.parametrize("is_overridden", [False, True])
def test_restore_reuses_no_index_that_only_wiped_and_stopped_gateways_saw(is_overridden):
    cluster = start_cluster()
    backup = cluster.create_backup()
    cluster.run_only_gateways({0, 1, 2})
    cluster.commit(b"second")
    cluster.commit(b"third")
    for machine in (*cluster.clouds, cluster.gateways[2]):
        machine.restore_disk({})
    cluster.run_only_gateways({2, 3, 4})
    cluster.wipe_clouds()
    result = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    assert isinstance(result, StalledError) and "gateways [0, 1] may know later entries" in str(result)
    if is_overridden:
        assert cluster.run_recovery(cluster.clouds[0], b"restored", {0, 1}, backup) == 2**24
    else:
        cluster.run_only_gateways(range(1, 5))
        assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == 2**24


def test_override_of_a_lost_cloud_node_completes_a_restore():
    cluster = start_cluster()
    backup = cluster.create_backup()
    cluster.commit(b"second")
    cluster.wipe_clouds()
    cluster.clouds[2].kill()
    assert isinstance(cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup), StalledError)
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup, lost_cloud=2) == 2**24
    cluster.commit(b"after")
    assert cluster.wait_for_agreement() == [b"first", b"restored", b"after"]


def run_slow_candidate():
    """cloud-1 keeps the promise of gateway-0, which is then wiped and witnesses entry 2 of a lower ballot."""
    cluster = start_cluster(3)
    (leader, candidate, peer), gateways = cluster.clouds, cluster.gateways
    snapshot = peer.disk.take_snapshot()
    heal_quorum = cluster.partition([candidate], [leader, peer, gateways[1]])
    cluster.partition([candidate], gateways[2:])
    candidate.node._election.should_resign = lambda: False  # A paused node counts no ticks.
    candidate.node._start_ballot(Proposer)
    candidate.node._advance()
    cluster.run_for(0.1)
    heal_wiped = cluster.partition([candidate], gateways[:1])
    wipe_gateways(cluster, gateways[:1])
    cluster.partition([leader], gateways[1:2])
    assert cluster.commit(b"second") == 2
    cluster.run_for(0.1)
    leader.kill()
    peer.restore_disk(snapshot)
    peer.boot()
    peer.node._can_campaign = lambda: False
    heal_quorum()
    cluster.run_for(3)
    if candidate.node.can_propose:
        candidate.node.propose(b"other", {})
        cluster.run_for(0.1)
    heal_wiped()
    cluster.run_for(3)
    assert "witnesses name entry 2" in candidate.node.get_wait_reason()


def test_promise_that_a_witness_has_lost_since_does_not_count(monkeypatch):
    run_slow_candidate()

    def accept_first_answers(proposer, acceptors):
        answers = proposer._acceptors, proposer._admitted_acceptors
        return answers[1] if proposer._is_quorum(1 + len(acceptors), *answers) else None

    monkeypatch.setattr(Proposer, "_check_promises", accept_first_answers)
    with pytest.raises(AssertionError, match="fork at entry 2"):
        run_slow_candidate()


def test_phase_1_ends_although_a_witness_fails_silently_between_its_two_answers():
    cluster = start_cluster()
    cluster.clouds[0].kill()
    log = cluster.clouds[1].node
    cluster.wait_until(lambda: log._proposer is not None and log._proposer.confirm_sequence > 0)
    next(gateway for gateway in cluster.gateways if gateway.name in log._proposer._promisers).cut_power()
    assert cluster.wait_until(cluster.find_leader) < 0.5


@pytest.mark.parametrize("is_restarted", [True, False])
def test_cloud_node_that_has_missed_the_first_entry_does_not_start_a_new_cluster(is_restarted):
    cluster = LogCluster()
    cluster.run_for(1)
    heal = cluster.partition(cluster.clouds[2:], cluster.clouds[:2] + cluster.gateways)
    cluster.run_for(15)
    if is_restarted:
        cluster.clouds[2].kill()
    cluster.commit(b"first")
    cluster.run_for(1)
    cluster.clouds[0].kill()
    cluster.clouds[1].restore_disk({})
    wipe_gateways(cluster, cluster.gateways)
    for cloud in cluster.clouds[1:]:
        cloud.boot()
    heal()
    cluster.run_for(10)
    assert cluster.find_leader() is None
    cluster.clouds[0].boot()
    assert cluster.wait_for_agreement() == [b"first"]


def test_two_cloud_nodes_of_a_new_cluster_may_restart_before_the_first_entry():
    cluster = LogCluster()
    cluster.clouds[2].kill()
    cluster.run_for(1)
    for machine in (*cluster.clouds[:2], *cluster.gateways):
        machine.cut_power()
        machine.boot()
    assert cluster.commit(b"first") == 1


@pytest.mark.parametrize("is_late", [False, True])
def test_one_gateway_with_its_disk_shows_that_the_cluster_is_not_new(is_late):
    cluster = start_cluster()
    backup = cluster.create_backup()
    cluster.commit(b"second")
    cluster.run_for(1)
    for machine in cluster.machines[:-1]:
        machine.restore_disk({})
    if is_late:
        cluster.gateways[-1].kill()
    for machine in cluster.machines[:-1]:
        machine.boot()
    cluster.run_for(3)
    cluster.gateways[-1].boot()
    cluster.run_for(5)
    assert all("witnesses name entry 2" in cloud.node.get_wait_reason() for cloud in cluster.clouds)
    assert cluster.run_recovery(cluster.clouds[1], b"restored", backup=backup) == 2**24


@pytest.mark.parametrize("lost_count", [1, 2])
def test_fork_beyond_the_tolerance_is_reported_and_its_minority_refuses_reads(lost_count):
    cluster = LogCluster()
    cluster.commit(b"earlier")
    cluster.run_for(1)
    gateway_snapshot = cluster.gateways[2].disk.take_snapshot()
    snapshot = commit_on_a_bare_quorum(cluster)
    for _ in range(1, lost_count):
        cluster.commit(b"lost")
    cluster.run_for(1)
    lose_entry_2(cluster, snapshot, gateway_snapshot)
    cluster.committed.clear()
    cluster.commit(b"other")
    assert not cluster.clouds[1].node.list_forked_pairs()
    cluster.clouds[0].boot()
    cluster.run_for(5)
    assert all(cloud.node.list_forked_pairs() == [(0, 1), (0, 2)] for cloud in cluster.clouds)
    assert "the log has forked" in cluster.clouds[0].node.get_wait_reason()
