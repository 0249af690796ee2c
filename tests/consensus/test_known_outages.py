"""Restores and reads after rare combinations of faults. README.md#known-issues has the open ones."""

import pytest

from maskvote.consensus.witness import WitnessState
from maskvote.protocol.log_messages import Ballot, Header, SignedHeader, get_header_content
from tests.consensus.log_harness import ANCHOR, LogCluster, create_key_set, encode_topology, get_cloud_key
from tests.consensus.test_read_barrier import run_reads, start_cluster
from tests.consensus.test_restore import create_cluster_with_backup, lose_all_disks

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@known_issue
def test_two_restarted_cloud_nodes_do_not_block_reads_while_the_gateways_are_down():
    cluster, _, followers = start_cluster()
    cluster.run_only_gateways([])
    for cloud in followers:
        cloud.kill()
        cloud.boot()
    cluster.run_for(30)
    assert run_reads(cluster, cluster.clouds) == [b"first"] * 3


@pytest.mark.parametrize("fault", ["restarts", "entry_in_flight"])
@pytest.mark.parametrize("running_count", [pytest.param(4, marks=known_issue), 5])
def test_cloud_faults_do_not_block_reads_while_the_gateways_meet_every_quorum(running_count, fault):
    """A quorum is 5 of the 7 gateways, so any 4 include two witnesses of each committed entry."""
    cluster = LogCluster(7)
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    leader = cluster.find_leader()
    followers = [cloud for cloud in cluster.clouds if cloud is not leader]
    cluster.run_only_gateways([])
    if fault == "restarts":
        for cloud in followers:
            cloud.kill()
            cloud.boot()
    else:
        leader.node.propose(b"second", {"other": b"second"})
        cluster.run_for(1)
        leader.kill()
    cluster.run_only_gateways(range(running_count))
    cluster.run_for(30)
    assert run_reads(cluster, followers) == [b"first"] * 2


@pytest.mark.parametrize("entry_count", [1, pytest.param(5, marks=known_issue)])
def test_an_outdated_authority_repeats_no_index_of_a_log_that_outran_its_clock(entry_count):
    """The authority signs 2 s after the last entry. Its clock adds 2 indexes per second."""
    cluster, backup = create_cluster_with_backup()
    copied_incarnation = cluster.authority.last
    lose_all_disks(cluster)
    cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    start_s = cluster.scheduler.now_s
    last_index = [cluster.commit(b"round") for _ in range(entry_count)][-1]
    age_s = cluster.scheduler.now_s - start_s + 2
    lose_all_disks(cluster)
    cluster.authority.last, cluster.authority_age_s = copied_incarnation, age_s
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) > last_index


@known_issue
def test_an_authority_that_lacks_two_restores_repeats_no_index():
    """The first version number of a restored log follows from its index."""
    cluster, backup = create_cluster_with_backup()
    copied_incarnation = cluster.authority.last
    for _ in range(2):
        lose_all_disks(cluster)
        last_index = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    lose_all_disks(cluster)
    cluster.authority.last, cluster.authority_age_s = copied_incarnation, 86400
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) > last_index


def test_a_forged_header_with_invented_witnesses_does_not_block_a_restore():
    """The header names gateways 8 to 15, of 5. Only gateways 1 and 2 know that its key was replaced."""
    cluster, backup = create_cluster_with_backup()
    cluster.run_only_gateways(range(3))
    cluster.commit(b"rotate", topology=encode_topology(range(5), 5, cloud_generations=(0, 1, 0)))
    cluster.clouds[1].generation = 1
    cluster.clouds[1].kill()
    cluster.commit(b"lost")
    cluster.run_for(1)
    header = Header(2**40, Ballot(1, 1, bytes(8)), bytes(32), next_witnesses=b"\x00\xff")
    signature = get_cloud_key(1).sign(get_header_content(ANCHOR.cluster_id, header))
    witness = cluster.gateways[0].node
    witness._state = WitnessState(witness._state.promised, SignedHeader(header, create_key_set(), signature))
    cluster.wipe_clouds()
    cluster.run_only_gateways(range(5))
    result = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    assert isinstance(result, int), result
