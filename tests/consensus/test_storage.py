import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.consensus.chain import compute_hash
from maskvote.consensus.genesis import read_genesis
from maskvote.consensus.storage import PART_TABLE, _get_part_key
from maskvote.errors import InputError
from maskvote.protocol.keys import TrustAnchor
from tests.consensus.log_harness import ANCHOR, LogCluster, create_test_genesis

GENESIS = create_test_genesis(range(5), 5)


def test_genesis_of_another_cluster_is_refused():
    with pytest.raises(InputError, match="not signed by the root key"):
        read_genesis(TrustAnchor(bytes(16), ANCHOR.root_public_key), GENESIS)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(0, len(GENESIS) - 1), st.integers(1, 255))
def test_any_changed_genesis_byte_is_refused(position, mask):
    with pytest.raises(InputError, match="genesis_file"):
        read_genesis(ANCHOR, GENESIS[:position] + bytes([GENESIS[position] ^ mask]) + GENESIS[position + 1 :])


def stop_after_commit():
    cluster = LogCluster()
    cluster.commit(b"first")
    cluster.run_for(1)
    cluster.clouds[0].kill()
    return cluster, cluster.clouds[0]


def test_state_directory_of_another_genesis_is_refused():
    cluster, cloud = stop_after_commit()
    cluster.genesis = create_test_genesis(range(4), 4)
    with pytest.raises(InputError, match="does not start with the entry in genesis_file"):
        cloud.boot()


def test_accepted_entry_survives_a_damaged_part_that_a_peer_supplies():
    cluster = LogCluster()
    cluster.commit(b"first", shared=b"shared part")
    cluster.run_for(1)
    leader, follower, other = cluster.clouds
    other.kill()
    for gateway in cluster.gateways[1:4]:
        gateway.kill()
    leader.node.propose(b"second", {"own": b"own part"})
    cluster.run_for(0.1)  # Two cloud nodes and two witnesses accept it.
    leader.kill()
    follower.restore_disk({})
    follower.kill()
    leader.damage_row(PART_TABLE, _get_part_key(compute_hash(b"shared part")))
    for machine in (*cluster.clouds, cluster.gateways[1]):
        machine.boot()
    assert cluster.wait_for_leader().node.get_record(2) == b"second"
