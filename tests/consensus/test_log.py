import msgspec
import pytest

from maskvote.consensus import transfer
from maskvote.consensus.snapshot import Manifest
from maskvote.consensus.storage import PART_TABLE
from maskvote.errors import InputError
from maskvote.protocol.log_messages import Accept, PartChunk, WitnessAccept, WitnessConfirm
from tests.consensus.log_harness import LogCluster, encode_topology
from tests.simulation.deterministic import mutants


def test_commit_reaches_all_nodes_and_keeps_only_the_latest_parts():
    cluster = LogCluster()
    records = [f"entry {index}".encode() for index in range(20)]
    assert [cluster.commit(record) for record in records] == list(range(1, 21))
    assert cluster.wait_for_agreement() == records
    cluster.run_for(1)
    assert [len(cloud.disk.durable[PART_TABLE]) for cloud in cluster.clouds] == [3, 3, 3]  # with the manifest
    assert cluster.clouds[1].node.get_record(21) is None


def test_accept_carries_only_the_changed_parts():
    cluster, sent = LogCluster(), []
    cluster.commit(b"first", large=bytes(1000))
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    cluster.commit(b"second", large=bytes(1000))
    assert [list(message.parts.values()) for message in sent if isinstance(message, Accept)] == [[b"second"]]
    assert sum(isinstance(message, WitnessAccept) for message in sent) == 1


def test_11_of_20_gateways_commit_nothing_and_12_commit():
    cluster = LogCluster(20)
    log = cluster.wait_for_leader().node
    for gateway in cluster.gateways[11:]:
        gateway.kill()
    log.propose(b"first", {"value": b"first"})
    cluster.run_for(20)
    assert cluster.committed == {}
    reasons = {cloud.node.get_wait_reason() for cloud in cluster.clouds}
    assert reasons == {"11 of 20 gateways answered; 12 are required"}
    cluster.gateways[19].boot()
    assert cluster.wait_for_agreement() == [b"first"]


def test_witnesses_get_no_header_before_a_second_cloud_node_has_synced():
    cluster, sent = LogCluster(), []
    log = cluster.wait_for_leader().node
    cluster.run_for(1)
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    for cloud in cluster.clouds[1:]:
        cloud.disk.is_full = True
    log.propose(b"first", {})
    cluster.run_for(5)
    assert not any(isinstance(message, WitnessAccept) for message in sent)
    assert cluster.committed == {}


def test_empty_disk_catches_up_in_chunks(monkeypatch):
    monkeypatch.setattr(transfer, "CHUNK_SIZE_BYTES", 2000)
    cluster, sent = LogCluster(), []
    records = [bytes([index]) * 300 for index in range(40)]
    for record in records:
        cluster.commit(record, large=record * 30)
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    cluster.clouds[2].restore_disk({})
    cluster.clouds[2].boot()
    assert not cluster.clouds[2].node.is_caught_up
    assert cluster.wait_for_agreement() == records
    assert cluster.clouds[2].node.get_part("large") == records[-1] * 30
    sizes = [len(message.data) for message in sent if isinstance(message, PartChunk)]
    assert max(sizes) == 2000 and sum(sizes) == 9300 + len(msgspec.msgpack.encode(Manifest()))


@pytest.mark.parametrize("delay_ms", range(0, 30, 2))
def test_leader_killed_in_mid_commit_loses_no_witnessed_entry(delay_ms):
    cluster, sent = LogCluster(seed=delay_ms), []
    leader = cluster.wait_for_leader()
    cluster.run_for(1)
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    leader.node.propose(b"first", {"value": b"first"})
    cluster.run_for(delay_ms / 1000)
    was_witnessed = any(isinstance(message, WitnessAccept) for message in sent)
    leader.kill()
    cluster.commit(b"second")
    leader.boot()
    records = cluster.wait_for_agreement()
    assert records == [b"first", b"second"] or (records == [b"second"] and not was_witnessed)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_old_disk_and_stale_node_wait_for_the_node_that_holds_the_entry(disk):
    cluster = LogCluster()
    node_a, node_b, node_c = cluster.clouds
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    snapshot = node_b.disk.take_snapshot() if disk == "old" else {}
    node_c.kill()
    cluster.commit(b"second")
    node_a.kill()
    node_b.restore_disk(snapshot)
    node_b.boot()
    node_c.boot()
    cluster.run_for(20)
    for node in (node_b, node_c):
        assert not node.node.is_leader and not node.node.is_caught_up
        assert (
            "the witnesses name entry 2, which no reachable cloud node holds" in node.node.get_wait_reason()
        )
    node_a.boot()
    cluster.commit(b"third")
    assert cluster.wait_for_agreement() == [b"first", b"second", b"third"]


def run_waking_leader():
    """A paused leader wakes and proposes, with only a follower whose disk has forgotten the later ballot."""
    cluster, confirmations = LogCluster(), []
    node_a, node_b, node_c = cluster.clouds
    cluster.commit(b"first")
    cluster.wait_for_agreement()
    snapshot = node_b.disk.take_snapshot()
    node_a.pause()
    cluster.partition([node_a], [node_c])
    heal = cluster.partition([node_a], [node_b])
    cluster.commit(b"second")
    cluster.run_for(0.1)
    node_c.kill()
    node_b.restore_disk(snapshot)
    node_b.boot()
    node_a.resume()
    node_a.node.confirm_leadership(lambda: confirmations.append(True))
    node_a.node.propose(b"stale", {"value": b"stale"})
    heal()
    cluster.run_for(20)
    assert node_a.node.commit_index == 1 and not confirmations and not node_b.node.is_caught_up
    node_c.boot()
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    assert cluster.wait_for_agreement() == [b"first", b"second"]


def test_paused_leader_with_a_rolled_back_follower_neither_commits_nor_confirms():
    run_waking_leader()


def test_confirmations_are_batched_and_need_a_fresh_quorum():
    cluster, confirmations, sent = LogCluster(), [], []
    log = cluster.wait_for_leader().node
    cluster.run_for(1)
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    for gateway in cluster.gateways[:3]:
        gateway.pause()
    for index in range(100):
        log.confirm_leadership(lambda index=index: confirmations.append(index))
    cluster.run_for(2)
    assert confirmations == []
    cluster.gateways[0].resume()
    cluster.run_for(0.1)
    assert confirmations == list(range(100))
    assert sum(isinstance(message, WitnessConfirm) for message in sent) == 1


def test_wiped_witness_gets_the_last_header_when_it_reconnects():
    cluster = LogCluster(4)
    node_a, node_b, node_c = cluster.clouds
    node_c.kill()
    cluster.commit(b"first")
    for gateway in cluster.gateways:
        gateway.restore_disk({})
        gateway.boot()
        cluster.run_for(1)
    node_a.kill()
    node_b.restore_disk({})
    node_b.boot()
    node_c.boot()
    cluster.run_for(10)
    assert "the witnesses name entry 1" in node_b.node.get_wait_reason()


def test_new_witnesses_replace_the_old_ones_from_the_next_slot():
    cluster = LogCluster(6, enrolled={0, 1, 2})
    cluster.clouds[2].kill()
    cluster.commit(b"change", topology=encode_topology({3, 4, 5}, 6))
    for gateway in cluster.gateways[:3]:
        gateway.kill()
    cluster.commit(b"after")
    cluster.clouds[0].kill()
    cluster.clouds[2].boot()
    assert cluster.wait_for_agreement() == [b"change", b"after"]


def test_blank_witnesses_replace_the_old_ones_while_a_cloud_node_is_down():
    cluster = LogCluster(6, enrolled={0, 1, 2})
    cluster.clouds[2].kill()
    cluster.commit(b"change", topology=encode_topology({3, 4, 5}, 6))
    for gateway in cluster.gateways[:3]:
        gateway.kill()
    assert cluster.commit(b"after") == 2


def test_leader_whose_key_is_rotated_out_resigns_and_its_replacement_can_lead():
    cluster = LogCluster()
    cluster.commit(b"rotate", topology=encode_topology(range(5), 5, cloud_generations=(1, 0, 0)))
    cluster.commit(b"second")
    assert cluster.find_leader() is not cluster.clouds[0]
    cluster.clouds[0].restore_disk({})
    cluster.clouds[0].generation = 1
    cluster.clouds[0].boot()
    cluster.wait_for_agreement()
    cluster.run_for(1)
    cluster.find_leader().kill()
    assert cluster.wait_for_leader() is cluster.clouds[0]
    assert cluster.commit(b"third") == 3


def test_oversized_entry_is_refused(monkeypatch):
    monkeypatch.setattr("maskvote.consensus.reader.MAX_ENTRY_SIZE_BYTES", 100)
    cluster = LogCluster()
    cluster.commit(b"first")
    log = cluster.wait_for_leader().node
    with pytest.raises(InputError, match="101 bytes; the limit is 100"):
        log.propose(b"x", {"value": bytes(100)})
    assert log.can_propose


def test_waking_leader_forks_the_log_if_witnesses_ignore_their_promise(monkeypatch):
    mutants.remove_witness_promise(monkeypatch)
    with pytest.raises(AssertionError, match="fork at entry 2"):
        run_waking_leader()
