"""Rounds with relaying followers, on the simulated cluster. Its checker verifies every committed round."""

import pytest

from maskvote.cloud.gateways import relay
from maskvote.cloud.rounds import collection, coordinator
from maskvote.protocol.backhaul_messages import (
    RelayReplies,
    RelayRequests,
    RoundKey,
    TallyReport,
    TallyRequest,
)
from tests.simulation.deterministic.scenarios import (
    commit_rounds,
    cut_links,
    heal_and_check_agreement,
    start_cluster,
)

GATEWAY_COUNT = 10


@pytest.fixture(autouse=True)
def disable_early_pass(monkeypatch):
    """The second pass is relayed only if both passes follow the deadline, as they do after a failover."""
    monkeypatch.setattr(coordinator, "EARLY_PASS_LEAD_S", 0.0)


def start_relaying_cluster():
    """Return the cluster, its leader, and the list of all later (sender, message)."""
    cluster, sent = start_cluster(GATEWAY_COUNT, is_relayed=True), []
    observe_message = cluster.backhaul.on_send

    def record_message(sender, message):
        observe_message(sender, message)
        sent.append((sender, message))

    cluster.backhaul.on_send = record_message
    return cluster, cluster.find_leader(), sent


def run_until_relayed(cluster, sent, request_type):
    def is_relayed():
        batches = (message for _, message in sent if isinstance(message, RelayRequests))
        return any(
            type(request).__name__ == request_type for batch in batches for _, request in batch.requests
        )

    assert cluster.scheduler.run_for(10, is_relayed)


def check_full_round(cluster, number, timeout_s):
    """Every gateway gets version `number` in time, and its round used each district's primary."""
    assert cluster.scheduler.run_for(
        timeout_s, lambda: all(gateway.node.get_gauges()["version"] == number for gateway in cluster.gateways)
    )
    (record,) = [
        entry.round
        for entry in cluster.log.records.values()
        if entry.round and entry.version_number == number
    ]
    assert record.reporters == {index: index for index in range(GATEWAY_COUNT)} and not record.was_delayed


def test_followers_relay_the_second_pass_and_four_fifths_of_the_other_exchanges():
    cluster, leader, sent = start_relaying_cluster()
    check_full_round(cluster, cluster.log.version_number + 1, 5)
    relayed = {
        (gateway, type(request).__name__)
        for _, message in sent
        if isinstance(message, RelayRequests)
        for gateway, request in message.requests
    }
    assert len(relayed) == GATEWAY_COUNT + 3 * 8
    assert leader.host.counters["relay_fallbacks"] == 0


def test_large_fleets_batches_are_compressed(monkeypatch):
    monkeypatch.setattr("maskvote.cloud.gateways.fan_out.MIN_COMPRESSED_GATEWAY_COUNT", GATEWAY_COUNT)
    cluster, leader, sent = start_relaying_cluster()
    check_full_round(cluster, cluster.log.version_number + 1, 5)
    batches = [message for _, message in sent if isinstance(message, RelayRequests)]
    assert batches and all(batch.compressed and not batch.requests for batch in batches)
    assert leader.host.counters["relay_fallbacks"] == 0


@pytest.mark.parametrize("request_type", ["SummaryRequest", "TallyRequest", "WitnessAccept", "RoundUpdate"])
@pytest.mark.parametrize("fault", ["kill", "cut_from_leader", "cut_from_gateways"])
def test_failed_follower_costs_less_than_the_hedge_delay_per_exchange(request_type, fault):
    cluster, leader, sent = start_relaying_cluster()
    number, follower = cluster.log.version_number + 1, cluster.clouds[2]
    run_until_relayed(cluster, sent, request_type)
    if fault == "kill":
        follower.kill()
    else:
        cut_links(cluster, follower, [leader] if fault == "cut_from_leader" else cluster.gateways)
    check_full_round(cluster, number, 0.5)
    if (request_type, fault) != ("RoundUpdate", "cut_from_leader"):  # That batch is already in transit.
        assert leader.host.counters["relay_fallbacks"] > 0
    commit_rounds(cluster, 1)
    heal_and_check_agreement(cluster)


def test_batch_carries_the_probe_directions_once_and_only_if_they_are_equal():
    def build_requests(*directions):
        key = RoundKey(1, b"", 0)
        return [("gateway-0", TallyRequest(key, 0, 0, 0, b"", value, b"")) for value in directions]

    assert relay.pack_requests(build_requests(b"a", b"a")) == RelayRequests(build_requests(b"", b""), b"a")
    for mixed in (build_requests(b"a", b"b"), build_requests(b"a", b"")):
        assert relay.pack_requests(mixed) == RelayRequests(mixed, b"")


def test_oversized_reply_is_not_relayed(monkeypatch):
    cluster, _, sent = start_relaying_cluster()
    monkeypatch.setattr(relay, "MAX_REPLY_SIZE_BYTES", 0)
    check_full_round(cluster, cluster.log.version_number + 1, 5)
    batches = [message for _, message in sent if isinstance(message, RelayReplies)]
    assert batches and not any(batch.replies for batch in batches)


def test_follower_relays_no_unrequested_report():
    cluster, _, sent = start_relaying_cluster()
    report = TallyReport(cluster.clouds[0].node.state.round_key, 0, 0, b"", True, None)
    cluster.gateways[0].host.send("cloud-1", report)
    cluster.scheduler.run_for(0.1)
    assert cluster.clouds[1].host.counters["stale_reports"] == 1
    assert not any(isinstance(message, RelayReplies) for _, message in sent)


def test_reply_under_another_key_generation_is_asked_for_directly():
    cluster, leader, _ = start_relaying_cluster()
    peers = cluster.clouds[1].node._peers
    peers["gateway-0"] = type(peers["gateway-0"])("gateway-0", 1)
    check_full_round(cluster, cluster.log.version_number + 1, 5)
    assert leader.host.counters["relay_fallbacks"] >= 3


def test_relayed_report_that_raises_an_error_ends_only_its_gateways_session(monkeypatch):
    cluster, leader, _ = start_relaying_cluster()
    handle_report = collection.Collection.handle_report

    def fail_for_gateway_0(self, gateway, message):
        if gateway == 0 and not leader.host.counters["rejected_failed_message"]:
            raise IndexError("injected")
        handle_report(self, gateway, message)

    monkeypatch.setattr(collection.Collection, "handle_report", fail_for_gateway_0)
    commit_rounds(cluster, 2)
    assert leader.host.counters["rejected_failed_message"] == 1 and cluster.find_leader() is leader
