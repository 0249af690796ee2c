import pytest
from msgspec.structs import replace

from maskvote.errors import InputError
from maskvote.protocol import coap, oscore
from maskvote.protocol.mask_codec import encode_levels
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.sensor.agent import WakeResult
from tests.sensor.radio_harness import (
    CLOUD_KEYS,
    LATENCY_S,
    MemoryStore,
    RadioNetwork,
    certify_version,
    create_key_set,
    get_secret,
)


def list_stored_votes(network):
    return [
        (vote["round_number"], vote["payload"])
        for vote in network.events["vote_stored"]
        if not vote["is_copy"]
    ]


def drop_datagrams(network, is_dropped):
    network.get_delays = lambda transmission: [] if is_dropped(transmission) else [LATENCY_S]


@pytest.mark.parametrize("max_datagram_bytes", [64, 65, 100, 222, 1024])
def test_rounds_deliver_versions_votes_and_outcomes(max_datagram_bytes):
    network = RadioNetwork(max_datagram_bytes=max_datagram_bytes)
    agent = network.boot_sensor(seconds_per_hour=300)
    for _ in range(3):
        assert network.run_wake(agent) is WakeResult.VOTE_SAVED
        assert agent.version == network.version
        network.run_rounds(1)
    assert list_stored_votes(network) == [
        (vote["round_number"], vote["payload"]) for vote in network.events["vote_sent"]
    ]
    assert network.list_event_values("vote_outcome", "outcome") == [Outcome.COUNTED] * 2
    assert max(len(item.data) for item in network.transmissions) <= max_datagram_bytes


def test_a_round_takes_two_exchanges_with_fixed_overhead():
    network = RadioNetwork()
    agent = network.boot_sensor()
    network.run_wake(agent)
    network.run_rounds(1, changed_share=0)
    network.transmissions.clear()
    network.run_wake(agent)
    vote_size_bytes = network.parameters.settings.vote_size_bytes
    delta_size_bytes = len(encode_levels(*[network.version.publication.levels] * 2))
    expected = [21, 164 + delta_size_bytes, 23 + vote_size_bytes, 15]
    assert [len(item.data) for item in network.transmissions] == expected


def test_the_smaller_datagram_limit_applies_in_both_directions():
    for gateway_limit, sensor_limit in ((222, 1024), (1024, 222)):
        network = RadioNetwork(
            max_datagram_bytes=gateway_limit,
        )
        network.run_rounds(5)
        assert network.run_wake(network.boot_sensor(max_datagram_bytes=sensor_limit)) is WakeResult.VOTE_SAVED
        assert max(len(item.data) for item in network.transmissions) <= 222


def test_a_lost_acknowledgment_is_retried_and_counts_once():
    network = RadioNetwork()
    agent = network.boot_sensor()
    network.run_operation(agent.fetch)
    losses = iter([True])
    drop_datagrams(network, lambda item: not item.is_uplink and next(losses, False))
    assert network.run_operation(agent.submit_vote, network.create_payload()) is WakeResult.VOTE_SAVED
    assert agent.host.counters["retries"] == 1
    assert len(list_stored_votes(network)) == len(network.events["vote_acknowledged"]) == 1


def test_a_vote_whose_every_acknowledgment_was_lost_is_confirmed_by_the_next_fetch():
    network = RadioNetwork()
    agent = network.boot_sensor()
    network.run_operation(agent.fetch)
    drop_datagrams(network, lambda item: not item.is_uplink)
    assert network.run_operation(agent.submit_vote, network.create_payload()) is WakeResult.UNREACHABLE
    network.set_impairments()
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_SAVED
    assert len(list_stored_votes(network)) == len(network.events["vote_acknowledged"]) == 1


def test_a_reply_after_the_timeout_is_accepted():
    network = RadioNetwork()
    network.get_delays = lambda _: [2.0]
    agent = network.boot_sensor()
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED
    assert agent.host.counters["retries"] > 0 and agent.host.counters["failovers"] == 0


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replaying_all_traffic_after_the_round_changes_nothing(is_restarted):
    network = RadioNetwork()
    for _ in range(2):  # Two sessions, so that the first one's set-up is replayed too.
        network.run_wake(network.boot_sensor())
        network.run_rounds(1)
    if is_restarted:
        network.start_gateway(0, network.kill_gateway(0))
    recorded, network.transmissions = network.transmissions, []
    rows = [dict(store.rows) for store in (network.gateways[0].store, network.agents[0].host.store)]
    for transmission in recorded:
        network.deliver_datagram(transmission)
    network.clock.advance_time(5)
    assert rows == [network.gateways[0].store.rows, network.agents[0].host.store.rows]
    assert all(
        coap.OSCORE not in coap.decode_datagram(item.data).message.options for item in network.transmissions
    )
    assert network.run_wake(network.agents[0]) is WakeResult.VOTE_SAVED


def test_a_rebooted_sensor_gets_work_and_resends_the_same_vote():
    network = RadioNetwork()
    network.run_rounds(2)
    agent = network.boot_sensor()
    network.run_operation(agent.fetch)
    drop_datagrams(network, lambda _: True)
    agent.submit_vote(payload := network.create_payload(), print)
    network.clock.advance_time(1)
    network.set_impairments()
    agent = network.boot_sensor()
    assert agent.version == network.version
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_SAVED
    assert list_stored_votes(network) == [(3, payload)]
    network.run_rounds(1)
    assert network.run_wake(network.boot_sensor()) is WakeResult.VOTE_SAVED
    assert network.list_event_values("vote_outcome", "outcome") == [Outcome.COUNTED]


def test_a_wiped_sensor_does_not_vote_twice():
    network = RadioNetwork()
    network.run_wake(network.boot_sensor())
    assert network.run_operation(network.boot_sensor(store=MemoryStore()).fetch) is WakeResult.VOTE_SAVED


def test_no_nonce_repeats_when_both_ends_restore_old_disks():
    network = RadioNetwork()
    network.set_impairments(loss_rate=0.1, duplicate_rate=0.5)
    network.run_wake(network.boot_sensor())
    sensor_rows, gateway_rows = dict(network.agents[0].host.store.rows), dict(network.gateways[0].store.rows)
    for step in range(9):
        network.run_rounds(1)
        if step % 3 != 0:
            network.boot_sensor(store=MemoryStore(sensor_rows))
        if step % 3 != 1:
            network.kill_gateway(0)
            network.start_gateway(0, MemoryStore(gateway_rows))
        network.run_wake(network.agents[0])
    ciphertexts, nonces, contexts = {}, {}, {}
    for item in network.transmissions:
        datagram = coap.decode_datagram(item.data)
        if coap.OSCORE in datagram.message.options:
            if item.is_uplink:
                option = oscore.decode_option(datagram.message.options[coap.OSCORE])
                contexts[item.gateway_index] = option.kid_context or contexts[item.gateway_index]
                nonces[item.gateway_index, datagram.message_id] = (
                    contexts[item.gateway_index],
                    option.partial_iv,
                )
            key = (item.is_uplink, nonces[item.gateway_index, datagram.message_id])
            assert ciphertexts.setdefault(key, datagram.message.payload) == datagram.message.payload
    assert len({context for context, _ in nonces.values()}) >= 10


def test_failover_to_the_standby_and_back():
    network = RadioNetwork()
    agent = network.boot_sensor()
    network.run_wake(agent)
    network.run_rounds(1)
    store = network.kill_gateway(0)
    assert network.run_wake(agent) is WakeResult.VOTE_RECEIVED
    network.start_gateway(0, store)
    for _ in range(4):
        network.run_rounds(1)
        assert network.run_wake(agent) is WakeResult.VOTE_SAVED
    assert network.list_event_values("vote_acknowledged", "gateway_index") == [0, 1, 1, 1, 1, 0]
    assert network.list_event_values("vote_outcome", "outcome") == [Outcome.COUNTED] * 5


@pytest.mark.parametrize("max_burst_length", [1, 2])
def test_a_gateway_that_dies_between_blocks_gets_replaced_by_the_standby(max_burst_length):
    network = RadioNetwork(max_datagram_bytes=100)
    agent = network.boot_sensor(max_burst_length=max_burst_length)
    network.run_operation(agent.fetch)
    network.clock.call_later(2.5 * LATENCY_S, lambda: network.kill_gateway(0))
    assert (
        network.run_operation(agent.submit_vote, payload := network.create_payload())
        is WakeResult.VOTE_RECEIVED
    )
    assert list_stored_votes(network) == [(1, payload)]


def test_a_gateway_without_cloud_contact_sends_the_sensor_to_the_other():
    network = RadioNetwork()
    isolated = network.gateways.pop(0)
    isolated.node.handle_disconnect("cloud-0")
    network.run_rounds(1)
    network.gateways[0] = isolated
    network.clock.advance_time(1)
    agent = network.boot_sensor()
    assert network.run_wake(agent) is WakeResult.VOTE_RECEIVED
    assert agent.version.number == 1 and isolated.host.counters["rejected_stale_gateway"] == 1


def test_a_vote_with_one_copy_is_sent_to_the_other_gateway():
    network = RadioNetwork()
    network.disconnect_partners()
    agent = network.boot_sensor()
    assert network.run_wake(agent) is network.run_operation(agent.fetch) is WakeResult.VOTE_RECEIVED
    assert [gateway.node.intake.get_vote_status(0) for gateway in network.gateways.values()] == [
        VoteStatus.RECEIVED
    ] * 2


@pytest.mark.parametrize("is_round_open", [True, False])
def test_a_vote_whose_only_holder_was_wiped_is_resent_or_reported_lost(is_round_open):
    network = RadioNetwork()
    network.kill_gateway(1)
    agent = network.boot_sensor()
    assert network.run_wake(agent) is WakeResult.VOTE_RECEIVED
    network.kill_gateway(0)
    network.start_gateway(0)
    if is_round_open:
        network.run_operation(agent.fetch)
    network.run_rounds(1)
    for _ in range(2):  # The first fetch declares a lost vote, and the second finds it in the log.
        network.run_operation(network.boot_sensor().fetch)
    assert network.list_event_values("vote_outcome", "outcome") == [
        Outcome.COUNTED if is_round_open else Outcome.LOST
    ]


def test_an_uncounted_vote_is_reported_late():
    network = RadioNetwork()
    network.run_wake(agent := network.boot_sensor())
    network.commit_round(counted=[])
    network.run_operation(agent.fetch)
    assert network.list_event_values("vote_outcome", "outcome") == [Outcome.LATE]


def test_a_vote_for_an_ended_round_is_refused():
    network = RadioNetwork()
    network.run_operation((agent := network.boot_sensor()).fetch)
    network.commit_round()
    assert network.run_operation(agent.submit_vote, network.create_payload()) is WakeResult.VOTE_REFUSED
    assert network.list_event_values("vote_refused", "status") == [VoteStatus.WRONG_ROUND]
    assert not list_stored_votes(network)
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED


def test_another_sensors_key_is_refused():
    network = RadioNetwork()
    network.run_operation((agent := network.boot_sensor(0)).fetch)
    network.agents.pop(0)
    assert network.run_wake(network.boot_sensor(0, secret=get_secret(1).hex())) is WakeResult.UNREACHABLE
    assert network.gateways[0].host.counters["rejected_unauthenticated"] == 1
    network.agents[0] = agent  # The real sensor's session is intact.
    network.transmissions.clear()
    assert network.run_operation(agent.submit_vote, network.create_payload()) is WakeResult.VOTE_SAVED
    assert len(network.transmissions) == 2


def test_a_revoked_sensor_is_refused_until_it_is_reinstated():
    network = RadioNetwork()
    network.run_wake(agent := network.boot_sensor(2))
    network.roster.remove(2)
    network.commit_round(epoch=1)
    assert network.run_wake(agent) is WakeResult.UNREACHABLE
    assert agent.version.number == 0 and network.gateways[0].host.counters["rejected_unknown_sensor"] == 1
    network.roster.append(2)
    network.commit_round(epoch=2)
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED


def test_a_replaced_gateway_is_followed_and_its_predecessor_refused():
    network = RadioNetwork()
    network.kill_gateway(1)
    network.run_wake(network.boot_sensor())
    for generation, expected in ((1, WakeResult.VOTE_RECEIVED), (0, WakeResult.UNREACHABLE)):
        network.kill_gateway(0)
        network.generations[0] = generation
        network.start_gateway(0)
        network.run_rounds(1)
        assert network.run_wake(network.agents[0]) is expected
        network.boot_sensor()


def test_a_rotated_key_set_is_downloaded_once():
    network = RadioNetwork()
    network.run_wake(network.boot_sensor())
    network.key_set, sizes = create_key_set(1), []
    for _ in range(2):
        network.run_rounds(1, changed_share=0)
        assert network.run_operation(network.boot_sensor().fetch) is WakeResult.VOTE_NEEDED
        sizes.append(len(network.transmissions[-1].data))
    assert sizes[0] - sizes[1] == 2 + 1 + 96 + 64


@pytest.mark.parametrize(
    ("forgery", "counter"),
    [
        ("levels", "certificate"),
        ("root", "certificate"),
        ("retired_keys", "old_version"),
        ("number", "old_version"),
    ],
)
def test_a_lying_gateway_cannot_make_a_sensor_accept_a_version(forgery, counter, monkeypatch):
    network = RadioNetwork()
    network.key_set = create_key_set(1)
    network.run_rounds(1)
    network.run_wake(agent := network.boot_sensor())
    old_version = network.version
    network.run_rounds(1)
    other_version = replace(network.version, publication=old_version.publication)
    forged = {
        "levels": replace(certify_version(network.version, network.key_set), version=other_version),
        "root": certify_version(other_version, create_key_set(2, root_key=CLOUD_KEYS[0])),
        "retired_keys": certify_version(other_version, create_key_set(0)),
        "number": certify_version(old_version, network.key_set),
    }[forgery]
    cache = network.gateways[0].service._updates
    build_sections = cache.build_model_sections
    network.gateways[0].node.intake.certified = forged
    if forgery == "number":
        monkeypatch.setattr(network.gateways[0].node.intake, "get_levels", lambda _: None)
        monkeypatch.setattr(
            cache,
            "build_model_sections",
            lambda request, *_: build_sections(replace(request, held_version=0), True, False),
        )
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED
    assert agent.host.counters[f"rejected_{counter}"] == 1
    assert agent.version == network.version
    assert network.list_event_values("version_accepted", "version_number") == [1, 2]


def test_a_sensor_that_missed_more_versions_than_a_gateway_keeps_catches_up():
    network = RadioNetwork()
    network.run_rounds(40, changed_share=0.001)
    assert network.run_wake(agent := network.boot_sensor()) is WakeResult.VOTE_SAVED
    assert agent.version == network.version


def test_state_of_another_cluster_is_an_input_error():
    network = RadioNetwork()
    network.commit_round()
    network.run_operation(network.boot_sensor().fetch)
    network.enrollment = replace(network.enrollment, cluster_id=b"d" * 16)
    with pytest.raises(InputError, match="state_directory = 'state' belongs to cluster 6363"):
        network.boot_sensor()


def test_rotating_a_sensors_key_ends_its_open_session():
    network = RadioNetwork()
    network.run_wake(agent := network.boot_sensor())
    network.key_generation = 1
    network.commit_round(epoch=1)
    assert network.run_wake(agent) is WakeResult.UNREACHABLE
    assert network.run_wake(network.boot_sensor(secret=get_secret(0, 1).hex())) is WakeResult.VOTE_SAVED


def test_a_failed_primary_is_probed_with_one_datagram():
    network = RadioNetwork()
    network.kill_gateway(0)
    network.start_scheduler(network.boot_sensor())
    network.run_rounds(9)
    assert sum(item.gateway_index == 0 for item in network.transmissions if item.time_s > 600) <= 9 + 2
