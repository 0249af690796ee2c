import msgspec
import pytest

from maskvote.protocol.log_messages import (
    Ballot,
    Header,
    SignedHeader,
    WitnessAccept,
    WitnessAccepted,
    WitnessConfirm,
    WitnessConfirmed,
    WitnessRefused,
    get_header_content,
)
from tests.consensus.log_harness import CLUSTER_ID, LogCluster, create_key_set, get_cloud_key


def sign_header(counter, index, generation=0, node=0):
    header = Header(index, Ballot(counter, node, bytes(8)), bytes([index]) * 32)
    signature = get_cloud_key(node, generation if node == 0 else 0).sign(
        get_header_content(CLUSTER_ID, header)
    )
    return SignedHeader(header, create_key_set((generation, 0, 0)), signature)


class WitnessUnderTest:
    """A witness that loses power after each reply, so only what it synced before the reply survives."""

    def __init__(self):
        self._cluster = LogCluster(1)
        self.machine = self._cluster.gateways[0]
        for cloud in self._cluster.clouds:
            cloud.kill()

    def send_request(self, message, peer="cloud-0"):
        replies = []
        self._cluster.backhaul.on_send = lambda sender, reply: replies.append(reply)
        self.machine.node.handle_message(peer, message)
        self._cluster.scheduler.run_for(0.1, lambda: bool(replies))
        self.counters = self.machine.host.counters
        self.machine.cut_power()
        self.machine.boot()
        return replies[0] if replies else None


def test_promise_is_durable_and_refuses_lower_ballots():
    witness, high, low = WitnessUnderTest(), sign_header(5, 1), sign_header(4, 2)
    assert witness.send_request(WitnessAccept(high)) == WitnessAccepted(high.header.ballot, 1, None, True)
    assert witness.send_request(WitnessAccept(high, True)) == WitnessAccepted(high.header.ballot, 1, None)
    assert witness.send_request(WitnessAccept(low)) == WitnessRefused(high)
    assert witness.send_request(WitnessConfirm(low.header.ballot, 1)) == WitnessRefused(high)
    assert witness.send_request(WitnessConfirm(high.header.ballot, 7)) == WitnessConfirmed(
        high.header.ballot, 7
    )


def test_stale_candidate_learns_the_highest_header_and_does_not_erase_it():
    witness, latest = WitnessUnderTest(), sign_header(1, 9)
    witness.send_request(WitnessAccept(latest))
    assert witness.send_request(WitnessAccept(sign_header(2, 3))).later == latest
    assert witness.send_request(WitnessAccept(sign_header(3, 3))).later == latest


def test_rotated_out_key_is_refused_and_other_keys_work_under_an_old_key_set():
    witness = WitnessUnderTest()
    witness.send_request(WitnessAccept(sign_header(1, 1, generation=1)))
    assert witness.send_request(WitnessAccept(sign_header(2, 1, generation=0))) is None
    assert witness.counters["rejected_header_signature"] == 1
    reply = witness.send_request(WitnessAccept(sign_header(2, 1, generation=0, node=1)), "cloud-1")
    assert isinstance(reply, WitnessAccepted)


def forge_headers():
    signed, replace = sign_header(9, 9), msgspec.structs.replace
    yield replace(signed, signature=bytes(64))
    yield replace(signed, header=replace(signed.header, index=10))
    yield replace(signed, key_set=replace(signed.key_set, root_signature=bytes(64)))
    yield replace(signed, key_set=replace(signed.key_set, generation=2**40))


@pytest.mark.parametrize("forged", list(forge_headers()))
def test_witness_stores_no_forged_header(forged):
    witness = WitnessUnderTest()
    assert witness.send_request(WitnessAccept(forged)) is None
    assert witness.machine.disk.durable == {}


def test_ballot_of_another_node_is_rejected():
    witness = WitnessUnderTest()
    assert witness.send_request(WitnessAccept(sign_header(1, 1)), "cloud-1") is None
    assert witness.counters["rejected_foreign_ballot"] == 1


@pytest.mark.parametrize("forged", list(forge_headers()))
@pytest.mark.parametrize("lie", ["ballot", "entry"])
def test_lying_witness_can_invent_neither_a_ballot_nor_an_entry(forged, lie):
    cluster = LogCluster(5)
    liar = cluster.gateways[0]

    def send_lie(peer, request):
        if isinstance(request, WitnessAccept):
            header = request.signed.header
            reply = (
                WitnessRefused(forged)
                if lie == "ballot"
                else WitnessAccepted(header.ballot, header.index, forged)
            )
            liar.host.send(peer, reply)

    liar.node.handle_message = send_lie
    cluster.backhaul.extra_delays_s = {gateway.name: 0.02 for gateway in cluster.gateways[1:]}
    assert cluster.commit(b"first") == 1
    assert cluster.count_ballots() == 1
    assert (
        cluster.clouds[0].host.counters["rejected_witness_" + ("ballot" if lie == "ballot" else "header")] > 0
    )
