"""A sensor's first fetch needs no challenge, and a replay of it is harmless."""

import random

import pytest
from msgspec.structs import replace

from maskvote.gateway.contacts import ContactLog
from maskvote.protocol import coap, oscore
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.keys import derive_pair_key
from maskvote.protocol.report_backhaul import EARLY_FETCH_CURSOR
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.client import GatewayClient
from tests.sensor.radio_harness import LATENCY_S, MemoryStore, RadioNetwork, get_secret

# With all headers: both directions, and the gateway's part.
EARLY_FETCH_BYTES, EARLY_REPLY_BYTES = 180, 89


def create_network(**options):
    """Return a network, and a sensor that its first round does not invite."""
    network = RadioNetwork(400, cohort_size=4, **options)
    intake = network.gateways[0].node.intake
    return network, next(index for index in network.roster[::-1] if not intake.is_invited(index))


def send_request(network, sensor_index, data):
    """Return the replies of gateway 0, which no sensor receives."""
    agents, network.agents, count = network.agents, {}, len(network.transmissions)
    network.gateways[0].service.handle_datagram(data, sensor_index)
    network.clock.advance_time(0.1)
    network.agents = agents
    return [item.data for item in network.transmissions[count:]]


def list_codes(replies):
    return [data[1] for data in replies]


def read_contact_cursor(network, sensor_index):
    return int.from_bytes(network.gateways[0].node.intake.reports.contacts.rows[sensor_index][-4:], "little")


def start_client(sensor_index, request):
    client = GatewayClient(
        sensor_index, get_secret(sensor_index), 0, get_random_bytes=random.Random(1).randbytes
    )
    client.start_early_session()
    client.start_fetch(request)
    return client


def test_a_first_contact_takes_one_exchange_and_opens_the_session():
    network, index = create_network()
    agent = network.boot_sensor(index)
    assert network.run_wake(agent) is WakeResult.NOT_INVITED
    _, reply = network.transmissions
    assert network.get_total_bytes() <= EARLY_FETCH_BYTES and len(reply.data) + 48 <= EARLY_REPLY_BYTES
    assert read_contact_cursor(network, index) == EARLY_FETCH_CURSOR
    assert network.run_wake(agent) is WakeResult.NOT_INVITED
    assert len(network.transmissions) == 4 and read_contact_cursor(network, index) == 0


def test_only_the_first_boot_omits_the_hello():
    network, index = create_network()
    network.run_wake(network.boot_sensor(index))
    network.run_wake(network.boot_sensor(index))
    assert coap.decode_datagram(network.transmissions[2].data).message.options == {coap.URI_PATH: b"v2"}


def test_the_device_status_waits_for_the_session():
    network, index = create_network()
    agent, contacts = network.boot_sensor(index), network.gateways[0].node.intake.reports.contacts
    agent.device.read_section = lambda: b"\x641"
    network.run_wake(agent)
    assert len(network.transmissions) == 2 and not contacts.devices
    network.run_wake(agent)
    assert list(contacts.devices) == [index]


def test_a_retry_after_a_lost_reply_needs_no_challenge():
    network, index = create_network()
    network.get_delays = lambda _: [] if len(network.transmissions) == 1 else [LATENCY_S]
    assert network.run_wake(network.boot_sensor(index)) is WakeResult.NOT_INVITED
    assert list_codes(item.data for item in network.transmissions) == [coap.POST, coap.CHANGED] * 2


@pytest.mark.parametrize(
    "changes",
    [
        {"acknowledged_round": 1},
        {"unlogged_round": 1},
        {"label_cursor": 1},
        {"is_query": True},
        *({"sections": {kind: b"\1\1\1"}} for kind in (RequestSection.REPORT, RequestSection.DEVICE)),
        *(
            {"sections": {kind: b"\1\1\1"}}
            for kind in (RequestSection.UNANSWERED, RequestSection.CLOCK_NONCE)
        ),
    ],
)
def test_a_fetch_that_stores_more_than_its_contact_gets_a_challenge(changes):
    network, index = create_network()
    network.clock.advance_time(2)
    rows, request = dict(network.gateways[0].store.rows), replace(FetchRequest(0), **changes)
    replies = send_request(network, index, start_client(index, request).build_datagram())
    network.clock.advance_time(2)
    assert list_codes(replies) == [coap.UNAUTHORIZED] and network.gateways[0].store.rows == rows


def test_a_gateway_that_lacks_the_clouds_time_sends_a_challenge():
    network, index = create_network()
    gateway = network.gateways[0]
    gateway.node.intake.reports.contacts = ContactLog(gateway.host, lambda *_: None)
    data = start_client(index, FetchRequest(0)).build_datagram()
    assert list_codes(send_request(network, index, data)) == [coap.UNAUTHORIZED]


def test_a_vote_gets_a_challenge():
    network, index = create_network()
    client = start_client(index, FetchRequest(0))
    client.start_vote(messages.Vote(1, b"ab", 0, b"c"))
    assert list_codes(send_request(network, index, client.build_datagram())) == [coap.UNAUTHORIZED]


def test_an_invited_sensor_cannot_abstain_without_a_challenge():
    network = RadioNetwork()
    data = start_client(0, FetchRequest(0, is_abstaining=True)).build_datagram()
    assert list_codes(send_request(network, 0, data)) == [coap.UNAUTHORIZED]
    assert not network.gateways[0].node.intake.vote_log.abstainers


@pytest.mark.parametrize("max_datagram_bytes", [64, 255, 1024])
def test_a_download_starts_with_one_short_block(max_datagram_bytes):
    network, index = create_network(max_datagram_bytes=max_datagram_bytes)
    network.commit_round()
    network.publish_release()
    network.run_wake(network.boot_sensor(0))  # The gateway learns the release's deadline from any fetch.
    network.transmissions.clear()
    network.run_wake(agent := network.boot_sensor(index))
    first, *others = (item.data for item in network.transmissions if not item.is_uplink)
    assert first[1] == coap.CHANGED and len(first) <= min(max_datagram_bytes, messages.MAX_EARLY_REPLY_BYTES)
    assert network.transmissions[2].is_uplink and max(map(len, others)) <= max_datagram_bytes
    assert agent.release.number == 1


def test_a_replay_starts_no_download_at_a_gateway_that_has_booted_since_the_release():
    network, index = create_network()
    network.run_wake(network.boot_sensor(index))
    network.commit_round()
    network.publish_release()
    network.kill_gateway(0)
    network.start_gateway(0)
    network.run_wake(network.boot_sensor(0))
    assert list_codes(send_request(network, index, network.transmissions[0].data)) == [coap.UNAUTHORIZED]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("wake_count", [1, 2])
def test_a_replay_stores_nothing_and_ends_no_session(wake_count, is_restarted):
    network, index = create_network()
    agent = network.boot_sensor(index)
    for _ in range(wake_count):
        network.run_wake(agent)
    network.clock.advance_time(2)
    if is_restarted:
        network.start_gateway(0, network.kill_gateway(0))
        network.run_wake(agent)
    network.clock.advance_time(30)
    rows = dict(network.gateways[0].store.rows)
    for _ in range(3):
        assert set(list_codes(send_request(network, index, network.transmissions[0].data))) <= {
            coap.UNAUTHORIZED
        }
    network.clock.advance_time(2)
    assert network.gateways[0].store.rows == rows
    network.transmissions.clear()
    assert network.run_wake(agent) is WakeResult.NOT_INVITED and len(network.transmissions) == 2


@pytest.mark.parametrize("wake_count", [1, 3])
def test_a_wiped_gateway_serves_one_replay_with_new_keys_and_keeps_the_sensor(wake_count):
    network, index = create_network()
    agent = network.boot_sensor(index)
    for _ in range(wake_count):
        network.run_wake(agent)
    request, reply = (item.data for item in network.transmissions[:2])
    replies = [reply]
    for _ in range(3):
        network.kill_gateway(0)
        network.start_gateway(0, MemoryStore())
        replies += send_request(network, index, request) + send_request(network, index, request)
    options = {coap.decode_datagram(data).message.options[coap.OSCORE] for data in replies}
    assert len(options) == len(replies) == 4 and read_contact_cursor(network, index) == EARLY_FETCH_CURSOR
    network.transmissions.clear()
    assert network.run_wake(agent) is WakeResult.NOT_INVITED
    assert {item.gateway_index for item in network.transmissions} == {0} and len(network.transmissions) == 4


def test_the_stored_contact_refuses_a_replay_after_a_restart():
    network, index = create_network()
    network.run_wake(network.boot_sensor(index))
    network.clock.advance_time(2)
    network.start_gateway(0, network.kill_gateway(0))
    assert list_codes(send_request(network, index, network.transmissions[0].data)) == [coap.UNAUTHORIZED]


def test_a_replay_invalidates_no_challenge():
    network, index = create_network()
    network.run_wake(network.boot_sensor(index))
    network.kill_gateway(0)
    network.start_gateway(0)
    client = GatewayClient(index, get_secret(index), 0)
    client.start_fetch(FetchRequest(0))
    client.handle_datagram(*send_request(network, index, client.build_datagram()))
    assert list_codes(send_request(network, index, network.transmissions[0].data)) == [coap.CHANGED]
    assert list_codes(send_request(network, index, client.build_datagram())) == [coap.CHANGED]


def test_a_corrupted_reply_leaves_the_sensor_waiting_for_the_authentic_one():
    network, index = create_network()
    client = start_client(index, FetchRequest(0))
    (reply,) = send_request(network, index, client.build_datagram())
    limit_offset = reply.index(b"\x10\x0a", 5) + 10  # As in a challenge, the limit is not authenticated.
    for offset in {*range(4, len(reply))} - {limit_offset, limit_offset + 1}:
        client.handle_datagram(reply[:offset] + bytes([reply[offset] ^ 0x10]) + reply[offset + 1 :])
        assert client.is_early and client.authenticated_id is None
    assert isinstance(client.handle_datagram(reply), messages.FetchReply) and client.has_session


@pytest.mark.parametrize("seed", range(20))
def test_no_key_and_nonce_encrypt_two_plaintexts_under_replays_and_restores(seed, monkeypatch):
    network, index = create_network(seed=seed)
    rng, plaintexts, disks = random.Random(seed), {}, [MemoryStore()]
    derive_context, encrypt = messages.derive_context, oscore.SecurityContext.encrypt
    roles = {}  # by context, which it keeps alive

    def record_context(pair_key, id_context, sensor_index, is_sensor):
        context = derive_context(pair_key, id_context, sensor_index, is_sensor)
        roles[context] = pair_key, id_context, is_sensor
        return context

    def record_encryption(context, partial_iv, plaintext, reply_iv=b""):
        key = *roles[context], reply_iv or partial_iv, bool(reply_iv)
        assert key not in plaintexts
        plaintexts[key] = plaintext
        return encrypt(context, partial_iv, plaintext, reply_iv)

    monkeypatch.setattr(messages, "derive_context", record_context)
    monkeypatch.setattr(oscore.SecurityContext, "encrypt", record_encryption)
    network.set_impairments(0.2, 0.2)
    network.run_wake(agent := network.boot_sensor(index))
    for _ in range(30):
        action = rng.choice(["wake", "reboot", "wipe", "restore", "replay", "replay"])
        if action == "restore":
            disks.append(network.kill_gateway(0))
            network.start_gateway(0, MemoryStore(rng.choice(disks).rows))
        elif action == "replay":
            requests = [item.data for item in network.transmissions if item.is_uplink]
            for data in rng.sample(requests, min(5, len(requests))) + requests[:1]:
                send_request(network, index, data)
        else:
            if action != "wake":
                agent = network.boot_sensor(index, MemoryStore() if action == "wipe" else None)
            network.run_wake(agent)
    pair_key = derive_pair_key(get_secret(index), 0, 0)
    early_roles = {
        is_sensor for key, context, is_sensor, *_ in plaintexts if key == pair_key and len(context) < 18
    }
    assert early_roles == {True}
