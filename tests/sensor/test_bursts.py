"""Transfers above the datagram limit, under every pattern of loss in their first burst."""

import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.protocol import coap, oscore
from maskvote.protocol.coap import LISTENING_BYTES
from maskvote.protocol.sensor_messages import is_leading_datagram
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.download import DownloadBuffer
from maskvote.sensor.ledger import Ledger
from maskvote.sensor.state import LEDGER_TABLE, decode_row
from tests.sensor.radio_harness import LATENCY_S, SETTINGS, RadioNetwork
from tests.sensor.test_agent import list_stored_votes

LOSS_PATTERNS = list(itertools.product([False, True], repeat=4))
WIDE_SETTINGS = replace(SETTINGS, channel_counts=(24, 16, 16, 16), hidden_count=16)  # for longer downloads


def create_network(is_download):
    """Return a network and an agent with a session, whose next download or vote takes 4 datagrams."""
    for size_bytes in range(64, 257, 4) if not is_download else [222]:
        network = RadioNetwork(
            max_datagram_bytes=size_bytes, settings=WIDE_SETTINGS if is_download else SETTINGS
        )
        if is_download or network.parameters.settings.vote_size_bytes <= 4 * (size_bytes - 36):
            break
    agent = network.boot_sensor(seconds_per_hour=300)
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED
    network.run_rounds(1, changed_share=1200 / network.parameters.settings.weight_count)
    network.transmissions.clear()
    return network, agent


def drop_first_burst(network, is_uplink, losses):
    remaining = iter(losses)
    network.get_delays = lambda item: (
        [] if item.is_uplink == is_uplink and next(remaining, False) else [LATENCY_S]
    )


def count_datagrams(network, is_uplink):
    return sum(item.is_uplink == is_uplink for item in network.transmissions)


@pytest.mark.parametrize("losses", LOSS_PATTERNS)
def test_a_download_repeats_only_its_lost_blocks(losses):
    network, agent = create_network(is_download=True)
    drop_first_burst(network, False, losses)
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED and agent.version == network.version
    assert count_datagrams(network, is_uplink=False) == 4 + sum(losses)
    assert count_datagrams(network, is_uplink=True) <= 1 + sum(losses)
    assert [is_leading_datagram(item.data) for item in network.transmissions[:5]] == [0, 1, 1, 1, 0]


@pytest.mark.parametrize("losses", LOSS_PATTERNS)
def test_a_vote_arrives_intact_although_the_gateway_holds_blocks_of_the_previous_one(losses):
    network, agent = create_network(is_download=False)
    network.run_operation(agent.fetch)
    network.transmissions.clear()
    drop_first_burst(network, True, losses)
    assert (
        network.run_operation(agent.submit_vote, payload := network.create_payload()) is WakeResult.VOTE_SAVED
    )
    assert list_stored_votes(network)[1:] == [(2, payload)]
    assert [is_leading_datagram(item.data) for item in network.transmissions[:4]] == [1, 1, 1, 0]
    assert count_datagrams(network, is_uplink=False) == 1 or any(losses[:3])


def test_blocks_of_two_versions_are_never_joined():
    network, agent = create_network(is_download=True)
    drop_first_burst(network, False, [True, False, False, True])
    network.clock.call_later(1, lambda: network.commit_round(changed_share=0.01))
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED and agent.version == network.version
    assert agent.version.number == 2 and not agent.host.counters["failovers"]


@pytest.mark.parametrize("max_datagram_bytes", [64, 222, 400])
@pytest.mark.parametrize("duplicate_rate", [0, 0.3])
def test_the_durable_ledger_covers_every_datagram_and_no_nonce_repeats(max_datagram_bytes, duplicate_rate):
    network = RadioNetwork(
        max_datagram_bytes=max_datagram_bytes,
        period_s=100,
        settings=WIDE_SETTINGS if max_datagram_bytes > 64 else SETTINGS,
    )
    network.set_impairments(0.2, duplicate_rate, max_delay_s=1.5)
    agent = network.boot_sensor(seconds_per_hour=3000, max_duplicates=int(duplicate_rate > 0))
    draw_delays, ciphertexts = network.get_delays, {}

    def get_delays(item):
        ledger = decode_row(agent.host.store.drop_unsynced_writes().get(LEDGER_TABLE), Ledger)
        charged_bytes = sum(sum(sizes.values()) for sizes in ledger.charges.values())
        assert charged_bytes >= network.get_total_bytes() + len(item.data) + 48
        message = coap.decode_datagram(item.data).message
        if not item.is_uplink and (option := message.options.get(coap.OSCORE)):
            session = network.gateways[item.gateway_index].service._sessions[0]
            assert option == oscore.encode_reply_option(option[1:])
            assert ciphertexts.setdefault((session.id_context, option), message.payload) == message.payload
        return draw_delays(item)

    network.get_delays = get_delays
    network.start_scheduler(agent)
    network.run_rounds(20, changed_share=0.2)
    assert len(ciphertexts) >= 10 and len(network.events["vote_acknowledged"]) >= 5


def test_a_complete_burst_releases_its_whole_reservation():
    network = RadioNetwork(max_datagram_bytes=222)
    agent = network.boot_sensor(max_duplicates=0)
    network.run_wake(agent)
    before_bytes = agent._link.budget.get_available_bytes() + network.get_total_bytes()
    network.run_rounds(1, changed_share=0.02)
    network.run_wake(agent)
    assert (
        agent._link.budget.get_available_bytes() + network.get_total_bytes()
        == before_bytes - 2 * LISTENING_BYTES
    )


@settings(derandomize=True, deadline=None)
@given(st.permutations(range(5)), st.integers(0, 10))
def test_blocks_assemble_in_any_order_and_may_overlap(order, overlap_bytes):
    data, buffer = bytes(range(100)), DownloadBuffer()
    results = [
        buffer.add_block(
            b"etag",
            coap.Block(20 * index, coap.BYTE_RANGE, index < 4),
            data[20 * index :][: 20 + overlap_bytes],
        )
        for index in order
    ]
    assert results == [None] * 4 + [data]


def test_the_ledger_and_the_vote_are_durable_before_each_datagram_leaves():
    network = RadioNetwork(max_datagram_bytes=100)
    store, ledgers = network.boot_sensor(max_burst_length=1).host.store, []

    def get_delays(transmission):
        if transmission.is_uplink:
            assert store.drop_unsynced_writes().rows == store.rows
            ledgers.append(store.get("ledger"))
        return [LATENCY_S]

    network.get_delays = get_delays
    assert network.run_wake(network.agents[0]) is WakeResult.VOTE_SAVED
    assert len(set(ledgers)) == len(ledgers) >= 4
