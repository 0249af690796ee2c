import functools

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.protocol.log_messages import Accept, WitnessReply, WitnessRequest
from tests.consensus.log_harness import LogCluster


@functools.cache
def record_witness_traffic():
    """Return encoded requests and replies of a run with a failover and a waking leader."""
    cluster, sent = LogCluster(), []
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    cluster.commit(b"first")
    cluster.clouds[0].pause()
    cluster.partition(cluster.clouds[:1], cluster.clouds[1:])
    cluster.commit(b"second")
    cluster.clouds[0].resume()
    cluster.clouds[0].node.confirm_leadership(lambda: None)
    cluster.run_for(1)
    return [msgspec.msgpack.encode(item) for item in sent if isinstance(item, WitnessRequest | WitnessReply)]


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.integers(0, 1000), st.integers(0, 1000), st.integers(0, 255)), min_size=30))
def test_corrupted_and_replayed_witness_messages_stop_no_node(corruptions):
    traffic, cluster = record_witness_traffic(), LogCluster()
    cluster.commit(b"first")
    for selector, position, value in corruptions:
        data = bytearray(traffic[selector % len(traffic)])
        data[position % len(data)] = value
        try:
            message = msgspec.msgpack.decode(data, type=WitnessRequest | WitnessReply)
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue
        if isinstance(message, WitnessReply):
            cluster.clouds[0].node.handle_message("gateway-0", message)
        else:
            cluster.gateways[0].node.handle_message("cloud-0", message)
    cluster.run_for(1)
    cluster.commit(b"third")
    assert cluster.wait_for_agreement() == [b"first", b"third"]


def test_accept_whose_entry_does_not_match_its_hash_is_rejected():
    cluster, sent = LogCluster(), []
    log = cluster.wait_for_leader().node
    cluster.run_for(1)
    cluster.backhaul.on_send = lambda sender, message: sent.append(message)
    log.propose(b"first", {"value": b"first"})
    (accept,) = sent
    altered = Accept(accept.ballot, msgspec.structs.replace(accept.entry, record=b"altered"), accept.parts)
    cluster.clouds[1].node.handle_message("cloud-0", altered)
    assert cluster.clouds[1].host.counters["rejected_log_entry"] == 1
    assert cluster.wait_for_agreement() == [b"first"]
