"""All durations are simulated seconds."""

import itertools

import pytest

from tests.consensus import log_harness
from tests.consensus.log_harness import ELECTION_TIMEOUT_S, LINK_TIMEOUT_S, LogCluster

SEEDS = range(10)


def start_cluster(**options):
    cluster = LogCluster(**options)
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    cluster.run_for(0.5 + cluster.scheduler.random.random())
    return cluster


@pytest.mark.parametrize("seed", SEEDS)
def test_lowest_index_leads_a_cold_start_with_one_ballot(seed):
    cluster = start_cluster(seed=seed)
    assert [cloud.node.leader_index for cloud in cluster.clouds] == [0, 0, 0]
    assert [cloud.node.get_wait_reason() for cloud in cluster.clouds] == [None] * 3
    assert cluster.count_ballots() == 1


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("action", "limit_s"), [("kill", 0.2), ("pause", 1.15), ("cut_power", 1.15)])
def test_failover_time_with_50_ms_round_trips(seed, action, limit_s):
    cluster = start_cluster(seed=seed, delay_s=(0.024, 0.026))
    getattr(cluster.clouds[0], action)()
    assert cluster.wait_until(cluster.find_leader) < limit_s
    assert cluster.commit(b"second") == 2


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("stop", "start"), [("kill", "boot"), ("pause", "resume")])
def test_returning_node_does_not_disrupt_the_leader(seed, stop, start):
    cluster = start_cluster(seed=seed)
    getattr(cluster.clouds[0], stop)()
    cluster.commit(b"second")
    ballot_count = cluster.count_ballots()
    cluster.run_for(3)
    getattr(cluster.clouds[0], start)()
    cluster.run_for(5)
    assert cluster.wait_for_agreement() == [b"first", b"second"]
    assert cluster.count_ballots() == ballot_count


def test_follower_cut_off_from_the_leader_catches_up_without_an_election():
    cluster = start_cluster()
    cluster.partition(cluster.clouds[:1], cluster.clouds[1:2])
    cluster.run_for(5)
    cluster.commit(b"second")
    assert cluster.wait_for_agreement() == [b"first", b"second"]
    assert cluster.count_ballots() == 1


@pytest.mark.parametrize("direction", ["both", "outgoing", "incoming"])
@pytest.mark.parametrize("target", ["clouds", "gateways"])
def test_leader_that_is_cut_off_gives_way(target, direction):
    cluster = start_cluster()
    sides = [cluster.clouds[:1], cluster.clouds[1:] if target == "clouds" else cluster.gateways]
    cluster.partition(*(sides[::-1] if direction == "incoming" else sides), is_one_way=direction != "both")
    limit_s = 3 * ELECTION_TIMEOUT_S + (0 if target == "clouds" else 2 * LINK_TIMEOUT_S)
    cluster.wait_until(lambda: cluster.find_leader() not in (None, cluster.clouds[0]), limit_s)
    cluster.wait_until(lambda: not cluster.clouds[0].node.is_leader, limit_s)
    assert cluster.commit(b"second") == 2


def has_connected_quorum(cuts):
    """Groups 0 to 2 are the cloud nodes, and group 3 is all gateways."""
    pairs = set(map(frozenset, cuts))
    return any(
        {node, 3} not in pairs and {node, peer} not in pairs
        for node, peer in itertools.permutations(range(3), 2)
    )


PARTITIONS = [
    cuts
    for cut_count in range(1, 5)
    for cuts in itertools.combinations(itertools.combinations(range(4), 2), cut_count)
    if has_connected_quorum(cuts)
]


@pytest.mark.parametrize("is_one_way", [False, True])
@pytest.mark.parametrize("cuts", PARTITIONS, ids=str)
def test_commits_resume_in_every_partition_that_leaves_a_connected_quorum(cuts, is_one_way):
    cluster = start_cluster(seed=PARTITIONS.index(cuts))
    groups = [*([cloud] for cloud in cluster.clouds), cluster.gateways]
    for pair in cuts:
        sender, receiver = cluster.scheduler.random.sample(pair, 2)
        cluster.partition(groups[sender], groups[receiver], is_one_way)
    cluster.run_for(2 * LINK_TIMEOUT_S + 4)
    ballot_count = cluster.count_ballots()
    cluster.run_for(15)
    assert cluster.commit(b"second") == 2
    assert cluster.count_ballots() == ballot_count


@pytest.mark.parametrize("cut_cloud_count", [1, 2])
def test_leadership_moves_to_the_node_that_reaches_more_gateways(cut_cloud_count):
    cluster = start_cluster()
    cluster.partition(cluster.clouds[:cut_cloud_count], cluster.gateways[3:])
    cluster.run_for(LINK_TIMEOUT_S + 7)
    assert cluster.find_leader() in cluster.clouds[cut_cloud_count:]
    ballot_count = cluster.count_ballots()
    cluster.run_for(60)
    assert cluster.count_ballots() == ballot_count
    cluster.find_leader().kill()
    assert cluster.wait_until(cluster.find_leader) < 2 * ELECTION_TIMEOUT_S


def test_gateways_that_fail_for_all_nodes_cause_no_election():
    cluster = start_cluster()
    cluster.gateways[0].cut_power()
    cluster.gateways[1].kill()
    cluster.run_for(60)
    assert cluster.count_ballots() == 1


def test_witnesses_that_answer_after_many_timeouts_need_one_ballot():
    cluster = LogCluster()
    cluster.backhaul.extra_delays_s = {gateway.name: 4.0 for gateway in cluster.gateways}
    assert cluster.commit(b"first") == 1
    assert cluster.count_ballots() == 1


def test_timeout_backs_off_until_a_stalling_leader_can_commit():
    cluster = start_cluster()
    for _ in range(8):
        leader = cluster.wait_for_leader()
        leader.pause()
        cluster.run_for(4 * ELECTION_TIMEOUT_S)
        leader.resume()
        cluster.run_for(0.1)
        if cluster.find_leader() is leader:
            break
    else:
        pytest.fail("every stall of 4 election timeouts still ends the leadership")
    cluster.commit(b"second")
    cluster.run_for(0.1)
    leader.pause()
    assert cluster.wait_until(cluster.find_leader) < 2 * ELECTION_TIMEOUT_S


def test_idle_log_sends_nothing_to_gateways():
    cluster = start_cluster()
    sent = []
    cluster.backhaul.on_send = lambda sender, message: sent.append(type(message).__name__)
    cluster.run_for(30)
    assert set(sent) <= {"Status"}


def test_wait_reason_names_the_missing_cloud_nodes():
    cluster = start_cluster()
    cluster.clouds[1].kill()
    cluster.clouds[2].kill()
    cluster.run_for(1)
    assert not cluster.clouds[0].node.is_leader
    assert cluster.clouds[0].node.get_wait_reason() == "1 of 3 cloud nodes answered; 2 are required"


@pytest.mark.parametrize("slow_index", range(3))
def test_node_with_a_longer_election_timeout_stays_live_for_its_peers(slow_index, monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr(log_harness, "ELECTION_TIMEOUT_S", 10.0)
    cluster.clouds[slow_index].kill()
    cluster.clouds[slow_index].boot()
    cluster.clouds[slow_index - 1].kill()
    cluster.run_for(30)
    cluster.commit(b"second")  # It ends the backoff of the timeout.
    leader = cluster.wait_for_leader().node
    assert not cluster.scheduler.run_for(30, lambda: not leader.is_leader)


def test_follower_that_lacks_a_gateway_takes_over_on_request_for_some_seconds():
    cluster = start_cluster()
    cluster.partition(cluster.clouds[1:], cluster.gateways[:1])
    cluster.run_for(40)
    cluster.clouds[1].node.request_leadership()
    cluster.run_for(3)
    assert cluster.find_leader() is cluster.clouds[1]
    cluster.wait_until(lambda: cluster.find_leader() is cluster.clouds[0])


def delay_syncs(machine, get_duration_s):
    """Block `machine` for `get_duration_s()` in each sync that has writes, until its next boot."""
    host, flush = machine.host, machine.host.flush

    def finish_sync():
        machine.resume()
        flush()

    def start_sync():
        if not machine.disk._unsynced:
            return flush()
        while host._writes:
            host._writes.pop(0)()
        machine.pause()
        return machine.scheduler.call_later(get_duration_s(), finish_sync)

    host.flush = start_sync


def propose_entries(cluster, duration_s):
    """Propose one entry after another, and return how many have committed."""
    end_s, entry_count = cluster.scheduler.now_s + duration_s, len(cluster.committed)
    while cluster.scheduler.now_s < end_s:
        if (leader := cluster.find_leader()) is not None:
            leader.node.propose(b"entry", {"value": b"entry"})
        cluster.run_for(0.25)
    return len(cluster.committed) - entry_count


@pytest.mark.parametrize("seed", range(4))
def test_cluster_with_slow_disks_settles_and_recovers_its_timeout(seed):
    cluster, max_duration_s = start_cluster(seed=seed), 2 * ELECTION_TIMEOUT_S
    for cloud in cluster.clouds:
        delay_syncs(cloud, lambda: cluster.scheduler.random.uniform(0, max_duration_s))
    propose_entries(cluster, 60)
    ballot_count = cluster.count_ballots()
    assert propose_entries(cluster, 120) > 30
    assert cluster.count_ballots() == ballot_count
    max_duration_s = 0.001
    propose_entries(cluster, 15)
    cluster.run_for(50)  # The syncs have also delayed the ticks.
    cluster.wait_for_leader().pause()
    assert cluster.wait_until(cluster.find_leader) < 2 * ELECTION_TIMEOUT_S


def test_one_long_sync_does_not_delay_a_failover():
    cluster, durations_s = start_cluster(), [20.0]
    for cloud in cluster.clouds:
        delay_syncs(cloud, lambda: durations_s.pop() if durations_s else 0.001)
    slow_node = cluster.wait_for_leader()
    propose_entries(cluster, 1)
    cluster.run_for(30)
    slow_node.node.request_leadership()
    cluster.wait_until(lambda: cluster.find_leader() is slow_node)
    cluster.commit(b"second")
    cluster.run_for(0.1)
    slow_node.pause()
    assert cluster.wait_until(cluster.find_leader) < 2 * ELECTION_TIMEOUT_S


@pytest.mark.parametrize("seed", range(4))
def test_cluster_whose_nodes_often_stall_settles_and_recovers_its_timeout(seed):
    cluster = start_cluster(seed=seed)
    scheduler, end_s = cluster.scheduler, cluster.scheduler.now_s + 150

    def start_stall(cloud):
        if scheduler.now_s < end_s:
            duration_s = scheduler.random.uniform(0, 2 * ELECTION_TIMEOUT_S)
            cloud.pause()
            scheduler.call_later(duration_s, cloud.resume)
            scheduler.call_later(duration_s + scheduler.random.uniform(0.1, 2), lambda: start_stall(cloud))

    for cloud in cluster.clouds:
        start_stall(cloud)
    propose_entries(cluster, 50)
    ballot_count = cluster.count_ballots()
    assert propose_entries(cluster, 100) > 30
    assert cluster.count_ballots() == ballot_count
    cluster.run_for(65)
    cluster.wait_for_leader().pause()
    assert cluster.wait_until(cluster.find_leader) < 2 * ELECTION_TIMEOUT_S


@pytest.mark.parametrize("pause_count", [4, 7])
def test_failover_takes_3_s_after_a_few_long_pauses(pause_count):
    cluster = start_cluster()
    for _ in range(pause_count):
        for cloud in cluster.clouds:
            cloud.pause()
        cluster.run_for(4)
        for cloud in cluster.clouds:
            cloud.resume()
        cluster.run_for(1)
    cluster.wait_for_leader().pause()
    assert cluster.wait_until(cluster.find_leader) < 4 * ELECTION_TIMEOUT_S


def test_failover_takes_3_s_after_one_entry_with_long_syncs():
    cluster, duration_s = start_cluster(), 4.0
    for cloud in cluster.clouds:
        delay_syncs(cloud, lambda: duration_s)
    propose_entries(cluster, 0.1)
    cluster.run_for(12)
    duration_s = 0.001
    cluster.run_for(120)
    cluster.commit(b"second")  # It ends the back-off.
    cluster.run_for(0.1)
    cluster.wait_for_leader().pause()
    assert cluster.wait_until(cluster.find_leader) < 4 * ELECTION_TIMEOUT_S


@pytest.mark.parametrize("seed", range(2))
def test_cluster_whose_syncs_persistently_take_seconds_settles(seed):
    cluster = start_cluster(seed=seed)
    for cloud in cluster.clouds:
        delay_syncs(cloud, lambda: cluster.scheduler.random.uniform(0, 6 * ELECTION_TIMEOUT_S))
    propose_entries(cluster, 200)
    ballot_count = cluster.count_ballots()
    assert propose_entries(cluster, 300) > 20
    assert cluster.count_ballots() == ballot_count


def test_back_off_of_the_peers_does_not_multiply_the_timeout_of_a_slow_leader():
    cluster = start_cluster()
    leader = cluster.wait_for_leader()
    for _ in range(2):
        leader.node._election.syncs.add_sample(1.1)
    for cloud in cluster.clouds:
        cloud.node._election._ballots_since_commit = 0 if cloud is leader else 2
    cluster.run_for(1)
    leader.pause()
    assert cluster.wait_until(cluster.find_leader) < 4 * ELECTION_TIMEOUT_S


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/transient-stalls-delay-failover.md"
)
def test_failover_takes_3_s_after_nine_long_pauses():
    cluster = start_cluster()
    for _ in range(9):
        for cloud in cluster.clouds:
            cloud.pause()
        cluster.run_for(4)
        for cloud in cluster.clouds:
            cloud.resume()
        cluster.run_for(1)
    cluster.wait_for_leader().pause()
    assert cluster.wait_until(cluster.find_leader) < 4 * ELECTION_TIMEOUT_S
