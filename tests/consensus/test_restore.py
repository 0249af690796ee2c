import random

import pytest

from maskvote.consensus import restore, transfer
from maskvote.consensus.witness import WitnessState
from maskvote.errors import StalledError
from maskvote.protocol.log_messages import Ballot, Header, SignedHeader, WitnessAccept, get_header_content
from tests.consensus.log_harness import (
    ANCHOR,
    LINK_TIMEOUT_S,
    LogCluster,
    create_key_set,
    encode_topology,
    get_cloud_key,
)
from tests.simulation.deterministic import mutants

SECOND_INDEX, THIRD_INDEX = 2**24, 2 * 2**24  # The first of incarnations 2 and 3.


def create_cluster_with_backup(**options):
    cluster = LogCluster(**options)
    cluster.commit(b"first")
    backup = cluster.create_backup()
    cluster.commit(b"second")
    cluster.commit(b"third")
    cluster.wait_for_agreement()
    cluster.run_for(1)
    return cluster, backup


@pytest.mark.parametrize("node_index", range(3))
def test_restore_continues_above_every_witnessed_index(node_index, monkeypatch):
    monkeypatch.setattr(restore, "STORED_ENTRIES_PER_STEP", 1)
    monkeypatch.setattr(transfer, "CHUNK_SIZE_BYTES", 100)
    cluster, backup = create_cluster_with_backup()
    cluster.wipe_clouds()
    assert cluster.find_leader() is None
    assert cluster.run_recovery(cluster.clouds[node_index], b"restored", backup=backup) == SECOND_INDEX
    assert cluster.wait_for_agreement() == [b"first", b"restored"]
    assert cluster.clouds[0].node.get_part("base") == b"first"


def test_restore_continues_from_an_old_disk_that_is_newer_than_the_backup():
    cluster, backup = create_cluster_with_backup()
    old_disk = cluster.clouds[2].disk.take_snapshot()
    cluster.commit(b"fourth")
    cluster.wipe_clouds()
    cluster.clouds[2].restore_disk(old_disk)
    cluster.clouds[2].boot()
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == SECOND_INDEX
    assert cluster.wait_for_agreement() == [b"first", b"second", b"third", b"restored"]


def test_disk_from_before_a_restore_drops_the_lost_entries():
    cluster, backup = create_cluster_with_backup()
    old_disk = cluster.clouds[0].disk.take_snapshot()
    cluster.wipe_clouds()
    cluster.run_recovery(cluster.clouds[1], b"restored", backup=backup)
    cluster.clouds[0].restore_disk(old_disk)
    cluster.clouds[0].boot()
    assert cluster.wait_for_agreement() == [b"first", b"restored"]


def test_permission_to_skip_entries_ends_with_the_restore():
    cluster, backup = create_cluster_with_backup()
    cluster.wipe_clouds()
    assert cluster.run_recovery(cluster.clouds[2], b"restored", backup=backup) == SECOND_INDEX
    cluster.wait_for_agreement()
    cluster.run_for(1)
    cluster.clouds[2].pause()
    cluster.partition(cluster.clouds[:2], cluster.clouds[2:])
    cluster.commit(b"after")
    cluster.clouds[0].kill()
    cluster.clouds[1].restore_disk({})
    cluster.clouds[1].boot()
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    cluster.clouds[2].resume()
    cluster.run_for(20)
    assert f"the witnesses name entry {SECOND_INDEX + 1}" in cluster.clouds[2].node.get_wait_reason()


def test_restore_that_timed_out_does_not_complete_later():
    cluster, backup = create_cluster_with_backup()
    cluster.wipe_clouds()
    cluster.run_only_gateways({0, 1})
    result = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    assert isinstance(result, StalledError) and str(result) == "2 of 5 gateways answered; 3 are required"
    cluster.run_only_gateways(range(5))
    cluster.run_for(20)
    assert [cloud.node.commit_index for cloud in cluster.clouds] == [0, 0, 0]
    assert cluster.run_recovery(cluster.clouds[1], b"restored", backup=backup) == SECOND_INDEX


def test_restore_waits_for_the_third_cloud_node_and_is_refused_if_that_has_the_log():
    cluster, backup = create_cluster_with_backup()
    disk = cluster.clouds[0].disk.take_snapshot()
    cluster.wipe_clouds()
    cluster.clouds[0].restore_disk(disk)
    results = cluster.start_recovery(cluster.clouds[1], b"restored", backup=backup, timeout_s=30)
    cluster.run_for(10)
    assert "requires all three cloud nodes" in cluster.clouds[2].node.get_wait_reason()
    cluster.clouds[0].boot()
    assert cluster.wait_for_agreement() == [b"first", b"second", b"third"]
    assert "no restore is needed" in str(results[0])


def test_healthy_cluster_refuses_a_restore_without_an_election():
    cluster, backup = create_cluster_with_backup()
    for cloud in cluster.clouds:
        assert "no restore is needed" in str(cluster.run_recovery(cloud, b"restored", backup=backup))
    assert cluster.count_ballots() == 1


def test_backup_of_another_cluster_is_refused():
    cluster, _ = create_cluster_with_backup()
    cluster.wipe_clouds()
    backup = LogCluster(4).create_backup()
    assert "this cluster's genesis" in str(
        cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    )


@pytest.mark.parametrize("node_index", range(3))
def test_restore_learns_the_newest_cloud_keys_from_the_witnesses(node_index):
    cluster, backup = create_cluster_with_backup()
    rotated = encode_topology(range(5), 5, cloud_generations=(0, 1, 0))
    cluster.commit(b"rotate", topology=rotated)
    cluster.run_for(1)
    cluster.clouds[1].generation = 1
    cluster.wipe_clouds()
    assert cluster.run_recovery(cluster.clouds[node_index], b"restored", backup=backup) == SECOND_INDEX
    cluster.wait_for_agreement()
    cluster.clouds[0].kill()
    cluster.partition(cluster.clouds[2:], cluster.gateways)
    cluster.wait_until(lambda: cluster.clouds[1].node.can_propose)


def test_restore_and_override_commit_as_one_entry():
    cluster, backup = create_cluster_with_backup()
    cluster.wipe_clouds()
    cluster.run_only_gateways({0, 1})
    index = SECOND_INDEX
    assert cluster.run_recovery(cluster.clouds[0], b"both", lost={2, 3, 4}, backup=backup) == index
    assert cluster.commit(b"after") == index + 1


def test_restore_and_override_reuse_no_index_that_only_the_lost_gateways_saw():
    cluster, backup = create_cluster_with_backup()
    cluster.run_only_gateways({2, 3, 4})
    last_index = [cluster.commit(b"unseen") for _ in range(3)][-1]
    cluster.run_only_gateways(())
    cluster.wipe_clouds()
    cluster.run_only_gateways({0, 1})
    assert cluster.run_recovery(cluster.clouds[0], b"both", lost={2, 3, 4}, backup=backup) > last_index


def forge_header(is_replaced_before_backup, liar, next_witnesses):
    """Return the cluster after the loss of its disks, its backup and its last index."""
    cluster = LogCluster()
    backup = cluster.create_backup()
    cluster.commit(b"rotate", topology=encode_topology(range(5), 5, cloud_generations=(0, 1, 0)))
    cluster.clouds[1].generation = 1
    cluster.clouds[1].kill()
    backup = cluster.create_backup() if is_replaced_before_backup else backup
    last_index = cluster.commit(b"lost")
    cluster.run_for(1)
    header = Header(2**40, Ballot(1, 1, bytes(8)), bytes(32), next_witnesses=next_witnesses)
    signature = get_cloud_key(1).sign(get_header_content(ANCHOR.cluster_id, header))
    witness = cluster.gateways[liar].node
    witness._state = WitnessState(witness._state.promised, SignedHeader(header, create_key_set(), signature))
    cluster.wipe_clouds()
    return cluster, backup, last_index


def test_header_of_a_key_that_was_replaced_after_the_backup_cannot_block_the_restore():
    cluster, backup, _ = forge_header(False, 0, next_witnesses=b"\x80")
    assert isinstance(cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup), int)


def test_gateway_that_lies_about_the_keys_cannot_hide_the_witnesses_of_a_true_header():
    cluster, backup = create_cluster_with_backup(gateway_count=8, enrolled=range(5))
    signer = cluster.find_leader().node.promised_ballot.node
    cluster.commit(b"growth", topology=encode_topology(range(8), 8))
    cluster.run_for(1)
    ballot, keys = Ballot(0, (signer + 1) % 3, bytes(8)), create_key_set([i == signer for i in range(3)])
    header = Header(3, ballot, bytes(32), next_witnesses=b"\x1f")
    signature = get_cloud_key(ballot.node).sign(get_header_content(ANCHOR.cluster_id, header))
    cluster.run_only_gateways(range(4))
    witness = cluster.gateways[0].node
    witness._state = WitnessState(witness._state.promised, SignedHeader(header, keys, signature))
    cluster.wipe_clouds()
    result = cluster.run_recovery(cluster.clouds[signer], b"restored", backup=backup)
    assert "4 of 8 gateways answered" in str(result)


def lose_all_disks(cluster):
    for machine in cluster.machines:
        machine.restore_disk({})
    for machine in cluster.machines:
        machine.boot()
    cluster.run_for(3)


def start_second_log(cluster, entry_count):
    """The operator bootstraps again, with a copy of the authority from before the first bootstrap."""
    lose_all_disks(cluster)
    cluster.committed.clear()
    cluster.authority.last = None
    cluster.authority.bootstrap_logs([cloud.node for cloud in cluster.clouds])
    for _ in range(entry_count):
        cluster.commit(b"forked")
    cluster.wait_for_agreement()
    cluster.run_for(1)
    cluster.committed.clear()


def read_records(cluster):
    """Return the records on which all cloud nodes agree, once none awaits a repair."""
    leader, logs = cluster.wait_for_leader().node, [cloud.node for cloud in cluster.clouds]
    cluster.wait_until(lambda: all(log.commit_index == leader.commit_index for log in logs))
    cluster.wait_until(lambda: not any(log.list_damaged_entries() for log in logs))
    records = [list(map(log.get_record, log.list_indexes()[1:])) for log in logs]
    assert records[0] == records[1] == records[2]
    return records[0]


def test_restore_after_the_loss_of_all_disks_waits_for_a_gateway_that_may_have_kept_its_disk():
    cluster, backup = create_cluster_with_backup()
    lose_all_disks(cluster)
    cluster.run_only_gateways(range(4))
    result = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    assert "gateways [4] may know later entries" in str(result)
    cluster.run_only_gateways(range(5))
    assert not cluster.scheduler.run_for(20, cluster.find_leader)


@pytest.mark.parametrize("seed", range(12))
def test_restore_after_the_loss_of_all_disks_survives_a_power_cut_at_any_time(seed):
    cluster, backup = create_cluster_with_backup(seed=seed)
    lose_all_disks(cluster)
    cluster.run_for(0.001 * seed)
    cluster.start_recovery(cluster.clouds[1], b"restored", backup=backup)
    cluster.wait_until(lambda: (entry := cluster.clouds[1].node._storage.accepted) and entry.index > 3)
    cluster.run_for(0.002 * seed)
    for cloud in cluster.clouds:
        cloud.cut_power()
        cloud.boot()
    cluster.run_for(2 * LINK_TIMEOUT_S)
    cluster.run_recovery(cluster.clouds[2], b"restored", backup=backup)
    assert read_records(cluster) == [b"first", b"restored"]


@pytest.mark.parametrize("seed", range(20))
def test_repeatedly_interrupted_restore_has_exactly_the_entries_of_its_backup(seed):
    generator = random.Random(seed)
    cluster = LogCluster(seed=seed, retained_count=generator.choice([4, 2048]))
    for index in range(generator.randint(1, 12)):
        cluster.commit(b"permanent %d" % index)
    backup, expected = cluster.create_backup(), read_records(cluster)
    lose_all_disks(cluster)
    for _ in range(generator.randint(0, 3)):
        cluster.start_recovery(generator.choice(cluster.clouds), b"restored", backup=backup)
        cluster.run_for(generator.choice([generator.uniform(0, 3.5), generator.uniform(2.85, 3.05)]))
        victims = generator.sample(cluster.machines, generator.randint(1, 4))
        for machine in victims:
            machine.cut_power()
            machine.boot()
        cluster.run_for(2 * LINK_TIMEOUT_S)
    cluster.run_recovery(generator.choice(cluster.clouds), b"restored", backup=backup)
    assert read_records(cluster) == [*expected, b"restored"]


def test_restore_continues_a_log_whose_witnesses_name_the_entry_of_a_longer_fork():
    cluster, backup = create_cluster_with_backup()
    disk = cluster.clouds[2].disk.take_snapshot()
    start_second_log(cluster, 5)
    cluster.wipe_clouds()
    cluster.clouds[2].restore_disk(disk)
    cluster.clouds[2].boot()
    cluster.run_for(5)
    assert isinstance(cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup), int)
    assert read_records(cluster) == [b"first", b"second", b"third", b"restored"]


def test_restore_waits_for_the_witnesses_of_its_backup_that_the_genesis_lacks():
    cluster = LogCluster(gateway_count=5, enrolled=range(3))
    cluster.commit(b"growth", topology=encode_topology(range(5), 5))
    backup = cluster.create_backup()
    lose_all_disks(cluster)
    cluster.run_only_gateways(range(3))
    result = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    assert "gateways [3, 4] may know later entries" in str(result)


def test_backup_of_the_genesis_restores_after_the_loss_of_all_disks():
    cluster = LogCluster()
    backup, last_index = cluster.create_backup(), cluster.commit(b"lost")
    lose_all_disks(cluster)
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) > last_index


@pytest.mark.parametrize("forked_count", [0, 2])
def test_backup_replaces_old_disks_from_between_its_two_restores(forked_count):
    cluster, backup = create_cluster_with_backup()
    for record in (b"restored", b"again"):
        disks = [machine.disk.take_snapshot() for machine in cluster.machines]
        cluster.wipe_clouds()
        cluster.run_recovery(cluster.clouds[0], record, backup=backup)
        cluster.wait_for_agreement()
        cluster.run_for(1)
        backup = cluster.create_backup()
    for machine, disk in zip(cluster.machines, disks, strict=True):
        machine.restore_disk(disk)
    cluster.committed.clear()
    for machine in cluster.machines:
        machine.boot()
    for _ in range(forked_count):
        cluster.commit(b"forked")
    cluster.run_for(3)
    cluster.committed.clear()
    assert isinstance(cluster.run_recovery(cluster.clouds[0], b"last", backup=backup), int)
    assert read_records(cluster) == [b"first", b"restored", b"again", b"last"]


def test_restore_names_a_fork_between_the_cloud_nodes_also_while_none_serves():
    cluster, backup = create_cluster_with_backup()
    disk = cluster.clouds[2].disk.take_snapshot()
    start_second_log(cluster, 1)
    for machine in cluster.machines:
        machine.kill()
    cluster.clouds[2].restore_disk(disk)
    for cloud in cluster.clouds:
        cloud.boot()
    cluster.run_for(5)
    results = cluster.start_recovery(cluster.clouds[2], b"restored", backup=backup, timeout_s=20)
    cluster.run_only_gateways(range(5))
    cluster.wait_until(lambda: results)
    assert "the log has forked" in str(results[0])


def test_restore_after_the_loss_of_all_disks_continues_above_two_earlier_gaps():
    cluster, backup = create_cluster_with_backup()
    for _ in range(2):
        for gateway in cluster.gateways[:3]:
            gateway.restore_disk({})
            gateway.boot()
        cluster.wipe_clouds()
        last_index = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
        cluster.run_for(1)
    lose_all_disks(cluster)
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) > last_index


@pytest.mark.parametrize("earlier_restore", [None, "in the backup", "in the authority"])
@pytest.mark.parametrize("age_s", [0, 100 * 86400, 20 * 365 * 86400])
def test_restore_with_an_outdated_authority_repeats_no_index(earlier_restore, age_s):
    cluster, backup = create_cluster_with_backup()
    copied_incarnation, last_index = cluster.authority.last, 0
    if earlier_restore:
        lose_all_disks(cluster)
        last_index = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
        if earlier_restore == "in the backup":
            cluster.commit(b"saved")
            backup = cluster.create_backup()
        else:
            copied_incarnation = cluster.authority.last
    for _ in range(2):
        lose_all_disks(cluster)
        cluster.authority.last, cluster.authority_age_s = copied_incarnation, age_s + cluster.scheduler.now_s
        assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) > last_index
        for _ in range(20):
            last_index = cluster.commit(b"later")
            cluster.run_for(0.5)


def test_restored_log_refuses_the_backup_of_an_earlier_incarnation():
    cluster, older = create_cluster_with_backup()
    for _ in range(4):
        cluster.wipe_clouds()
        cluster.run_recovery(cluster.clouds[0], b"restored", backup=older)
    newer = cluster.create_backup()
    lose_all_disks(cluster)
    cluster.run_recovery(cluster.clouds[0], b"again", backup=older)
    for _ in range(2):  # The second request may precede the next leader.
        assert "no restore is needed" in str(cluster.run_recovery(cluster.clouds[1], b"newer", backup=newer))
        cluster.clouds[0].kill()
        cluster.clouds[0].boot()
    assert read_records(cluster) == [b"first", b"again"]


def test_restore_names_a_fork_between_the_cloud_nodes():
    cluster, backup = create_cluster_with_backup()
    disk = cluster.clouds[2].disk.take_snapshot()
    start_second_log(cluster, 1)
    cluster.clouds[2].restore_disk(disk)
    cluster.clouds[2].boot()
    cluster.run_for(5)
    assert "the log has forked" in str(cluster.run_recovery(cluster.clouds[2], b"restored", backup=backup))


def test_restore_after_the_loss_of_all_disks_outranks_the_incarnation_of_its_backup():
    cluster, backup = create_cluster_with_backup()
    for _ in range(4):
        cluster.wipe_clouds()
        cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    backup = cluster.create_backup()
    lose_all_disks(cluster)
    cluster.run_recovery(cluster.clouds[0], b"again", backup=backup)
    assert read_records(cluster) == [b"first", b"restored", b"again"]
    assert "no restore is needed" in str(cluster.run_recovery(cluster.clouds[0], b"again", backup=backup))


@pytest.mark.parametrize("liar", [0, 4])
@pytest.mark.parametrize("is_replaced_before_backup", [True, False])
def test_header_of_a_replaced_key_does_not_count(is_replaced_before_backup, liar):
    cluster, backup, _ = forge_header(is_replaced_before_backup, liar, next_witnesses=b"\x01")
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == SECOND_INDEX


def run_restore_after_growth():
    """The backup's quorum, gateways 0 to 2, has seen the growth to 8 gateways but not the last entry."""
    cluster, backup = create_cluster_with_backup(gateway_count=8, enrolled=range(5))
    cluster.commit(b"growth", topology=encode_topology(range(8), 8))
    cluster.run_only_gateways(range(3, 8))
    assert cluster.commit(b"last") == 5
    cluster.run_for(0.1)
    cluster.run_only_gateways(())
    cluster.wipe_clouds()
    cluster.run_only_gateways(range(3))
    results = cluster.start_recovery(cluster.clouds[0], b"restored", backup=backup, timeout_s=30)
    cluster.run_for(10)
    assert not results, "no witness of the last entry has answered"
    cluster.run_only_gateways({0, 1, 2, 5, 6})
    cluster.wait_until(lambda: results)
    assert results == [SECOND_INDEX]


def test_restore_follows_the_witnesses_in_the_headers_and_would_miss_the_last_entry_otherwise(monkeypatch):
    run_restore_after_growth()
    mutants.remove_header_witnesses(monkeypatch)
    with pytest.raises(AssertionError, match="no witness of the last entry"):
        run_restore_after_growth()


def interrupt_restore(cluster, backup):
    """Let the header of a restore entry reach gateway 0 alone."""

    def stop_gateways(sender, message):
        if isinstance(message, WitnessAccept) and message.signed.header.is_restore:
            for gateway in cluster.gateways[1:]:
                gateway.kill()

    cluster.run_only_gateways(range(5))
    cluster.backhaul.on_send = stop_gateways
    assert isinstance(cluster.run_recovery(cluster.clouds[0], b"interrupted", backup=backup), StalledError)
    cluster.backhaul.on_send = lambda sender, message: None


def test_ordinary_ballot_does_not_finish_an_interrupted_restore():
    cluster, backup = create_cluster_with_backup()
    cluster.wipe_clouds()
    interrupt_restore(cluster, backup)
    cluster.run_only_gateways(range(5))
    cluster.run_for(10)
    assert max(cluster.committed) == 3 and "repeat the restore" in cluster.clouds[1].node.get_wait_reason()
    assert cluster.run_recovery(cluster.clouds[1], b"restored", backup=backup) == SECOND_INDEX
    assert read_records(cluster)[-1] == b"restored" and b"interrupted" not in read_records(cluster)


@pytest.mark.parametrize("restarted_node", [None, 0, 2])
def test_interrupted_restores_use_no_index_range_unless_a_cloud_node_restarts(restarted_node):
    cluster, backup = create_cluster_with_backup()
    cluster.wipe_clouds()
    for _ in range(3):
        interrupt_restore(cluster, backup)
    if restarted_node is not None:
        cluster.clouds[restarted_node].kill()
        cluster.clouds[restarted_node].boot()
    cluster.run_only_gateways(range(5))
    index = cluster.run_recovery(cluster.clouds[1], b"restored", backup=backup)
    assert index == (SECOND_INDEX if restarted_node is None else THIRD_INDEX)
    assert cluster.commit(b"after") == index + 1
    cluster.wait_for_agreement()


def test_outdated_authority_repeats_no_index_of_a_restore_whose_proposer_is_gone():
    cluster, backup = create_cluster_with_backup()
    copied_incarnation = cluster.authority.last
    cluster.wipe_clouds()
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == SECOND_INDEX
    cluster.wipe_clouds()
    cluster.authority.last = copied_incarnation
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == THIRD_INDEX


@pytest.mark.parametrize("are_clouds_wiped", [True, False])
def test_outdated_authority_skips_the_range_of_an_interrupted_restore_whose_proposer_is_gone(
    are_clouds_wiped,
):
    """No running process knows whether that entry was committed, and only its header names the range."""
    cluster, backup = create_cluster_with_backup()
    copied_incarnation = cluster.authority.last
    cluster.wipe_clouds()
    interrupt_restore(cluster, backup)
    if are_clouds_wiped:
        cluster.wipe_clouds()
    else:
        cluster.clouds[0].kill()
        cluster.clouds[0].boot()
    cluster.authority.last = copied_incarnation
    cluster.run_only_gateways(range(5))
    assert cluster.run_recovery(cluster.clouds[1], b"restored", backup=backup) == THIRD_INDEX


def test_incarnation_outranks_the_headers_of_interrupted_restores():
    """Gateway 0 keeps the header of incarnation 3, and the restore that commits does not hear of it."""
    cluster, backup = create_cluster_with_backup()
    for _ in range(2):
        cluster.wipe_clouds()
        interrupt_restore(cluster, backup)
    cluster.wipe_clouds()
    cluster.run_only_gateways(range(1, 5))
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == 3 * 2**24
    cluster.wait_for_agreement()
    cluster.run_only_gateways(range(3))
    cluster.find_leader().kill()
    assert cluster.commit(b"after") == 3 * 2**24 + 1


@pytest.mark.parametrize("are_gateways_wiped", [True, False])
def test_restore_over_an_old_cloud_disk_trusts_only_witnesses_with_their_disks(are_gateways_wiped):
    cluster = LogCluster(retained_count=4)
    for record in (b"round", b"permanent", b"round"):
        cluster.commit(record)
    cluster.run_for(1)
    old_disk = cluster.clouds[0].disk.take_snapshot()
    last_index = [cluster.commit(b"round") for _ in range(10)][-1]
    backup = cluster.create_backup()
    cluster.run_for(1)
    cluster.wipe_clouds()
    for gateway in cluster.gateways[:3] if are_gateways_wiped else ():
        gateway.restore_disk({})
    cluster.run_only_gateways({3})
    cluster.clouds[0].restore_disk(old_disk)
    cluster.clouds[0].boot()
    cluster.run_for(1)
    results = cluster.start_recovery(cluster.clouds[0], b"restored", backup=backup)
    cluster.run_only_gateways(range(4))
    cluster.wait_until(lambda: results)
    assert "gateways [4] may know" in str(results[0]) if are_gateways_wiped else results[0] > last_index
