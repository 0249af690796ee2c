from maskvote.protocol.log_messages import Accept, FetchPart
from tests.consensus.log_harness import LogCluster

STAGED = b"staged" * 100


def start_cluster():
    cluster, sent = LogCluster(), []
    cluster.commit(b"first")
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    cluster.wait_for_leader().node.stage_part(STAGED)
    cluster.run_for(2)  # Unused parts are deleted at each tick.
    return cluster, sent


def test_entry_does_not_carry_a_staged_part():
    cluster, sent = start_cluster()
    cluster.commit(b"second", table=STAGED)
    cluster.wait_for_agreement()
    assert [list(message.parts.values()) for message in sent if isinstance(message, Accept)] == [[b"second"]]
    assert not any(isinstance(message, FetchPart) for message in sent)
    cluster.run_for(1)
    for cloud in cluster.clouds:
        cloud.cut_power()
        cloud.boot()
        assert cloud.node.get_part("table") == STAGED


def test_follower_without_the_staged_part_fetches_it_before_it_accepts():
    cluster, sent = start_cluster()
    cluster.clouds[2].kill()
    cluster.clouds[1].node._storage.stage_part(bytes(32), b"from a former leader")
    cluster.run_for(2)
    cluster.commit(b"second", table=STAGED)
    assert any(isinstance(message, FetchPart) for message in sent)
    cluster.wait_for_agreement()
    assert cluster.clouds[1].node.get_part("table") == STAGED


def test_entry_with_another_value_ignores_the_staged_part():
    cluster, _ = start_cluster()
    cluster.commit(b"second", table=b"other")
    cluster.wait_for_agreement()
    assert {cloud.node.get_part("table") for cloud in cluster.clouds} == {b"other"}
