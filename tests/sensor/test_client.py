"""A sensor against forged datagrams, and against a gateway that holds its key but breaks the protocol."""

import random

from maskvote.protocol import coap, oscore
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.keys import derive_pair_key
from maskvote.protocol.votes import VoteStatus
from maskvote.sensor import client as client_module
from maskvote.sensor import download
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.client import GatewayClient, Progress
from tests.gateway.test_sensor_service import mutate_bytes
from tests.sensor.radio_harness import LATENCY_S, RadioNetwork, get_secret


def send_challenge(client):
    client.build_datagram()
    challenge = messages.encode_challenge(messages.Challenge(bytes(8), 1024, 0))
    return client.handle_datagram(
        coap.encode_datagram(1, client.message_id, b"", coap.Message(coap.UNAUTHORIZED, {}, challenge))
    )


def send_plaintext(client, plaintext):
    client.build_datagram()
    context = messages.derive_context(derive_pair_key(get_secret(0), 0, 0), client.id_context, 0, False)
    ciphertext = context.encrypt(oscore.encode_integer(client.sequence_number), plaintext)
    outer = coap.Message(coap.CHANGED, {coap.OSCORE: b""}, ciphertext)
    return client.handle_datagram(coap.encode_datagram(1, client.message_id, b"", outer))


def create_client():
    client = GatewayClient(0, get_secret(0), 0)
    client.start_vote(messages.Vote(1, b"ab", 0, b"vote"))
    send_challenge(client)
    return client


def test_an_unprotected_success_is_no_acknowledgment():
    client = create_client()
    client.build_datagram()
    forged = coap.encode_datagram(1, client.message_id, b"", coap.Message(coap.CREATED))
    assert client.handle_datagram(forged) is Progress.IGNORED
    assert send_plaintext(client, bytes([coap.CREATED])) is VoteStatus.SAVED


def test_a_reply_with_an_unknown_critical_option_is_not_acted_on():
    client = create_client()
    client.build_datagram()
    refusal = coap.encode_datagram(1, client.message_id, b"", coap.Message(coap.FORBIDDEN, {15: b""}))
    assert client.handle_datagram(refusal) is Progress.IGNORED
    plaintext = coap.encode_message(coap.Message(coap.CREATED, {15: b""}))
    assert send_plaintext(client, plaintext) is Progress.UNAVAILABLE


def test_a_reply_of_another_type_token_or_oscore_option_is_ignored():
    client = create_client()
    client.build_datagram()
    context = messages.derive_context(derive_pair_key(get_secret(0), 0, 0), client.id_context, 0, False)
    ciphertext = context.encrypt(b"\1", bytes([coap.CREATED]))
    results = [
        client.handle_datagram(
            coap.encode_datagram(
                message_type,
                client.message_id,
                token,
                coap.Message(coap.CHANGED, {coap.OSCORE: option}, ciphertext),
            )
        )
        for message_type, token, option in ((0, b"", b""), (1, b"t", b""), (1, b"", b"\1"), (1, b"", b""))
    ]
    assert results == [Progress.IGNORED] * 3 + [VoteStatus.SAVED]


def test_endless_challenges_end_the_operation_and_never_repeat_a_key():
    client, results, contexts = create_client(), [], set()
    for _ in range(client_module.MAX_RESTART_COUNT):
        results.append(send_challenge(client))
        contexts.add(client.id_context)
    assert results[-2:] == [Progress.CONTINUE, Progress.UNAVAILABLE] and len(contexts) == len(results)


def test_an_endless_download_is_abandoned(monkeypatch):
    monkeypatch.setattr(download, "MAX_DOWNLOAD_BYTES", 2048)
    client, results = create_client(), []
    client.start_fetch(messages.FetchRequest(0))
    for offset in range(0, 2560, 512):
        options = {
            coap.ETAG: b"etag",
            coap.BLOCK2: coap.encode_block(coap.Block(offset, coap.BYTE_RANGE, True)),
        }
        results.append(
            send_plaintext(client, coap.encode_message(coap.Message(coap.CONTENT, options, bytes(512))))
        )
    assert results == [Progress.CONTINUE] * 4 + [Progress.UNAVAILABLE] and client.download is None


def test_the_session_ends_before_its_sequence_numbers_do():
    client = create_client()
    client.sequence_number = client_module.MAX_SEQUENCE_NUMBER
    assert coap.decode_datagram(client.build_datagram()).message.options == {coap.URI_PATH: b"v2"}


def test_any_authentic_reply_gives_a_result():
    generator, client = random.Random(3), create_client()
    seeds = [
        coap.Message(coap.CONTENT, {}, bytes.fromhex("00003c0001000080")),
        coap.Message(coap.CONTENT, {coap.ETAG: b"etag", coap.BLOCK2: b"\x08"}, bytes(16)),
        coap.Message(coap.CONTENT, {coap.ETAG: b"etag", coap.BLOCK2: b"\x10"}, bytes(3)),
        coap.Message(coap.CONTINUE, {coap.BLOCK1: b"\x08"}),
        coap.Message(coap.PRECONDITION_FAILED),
    ]
    for step in range(2000):
        expected_type = VoteStatus if step % 2 else messages.FetchReply
        client.start_vote(messages.Vote(1, b"ab", 0, bytes(40))) if step % 2 else client.start_fetch(
            messages.FetchRequest(0)
        )
        result = Progress.CONTINUE
        while result is Progress.CONTINUE:
            result = send_plaintext(
                client, mutate_bytes(coap.encode_message(generator.choice(seeds)), generator)
            )
        assert isinstance(result, Progress | expected_type)


def test_mutated_replies_never_stop_a_sensor_or_change_its_versions():
    network, generator = RadioNetwork(max_datagram_bytes=222), random.Random(4)
    agent = network.boot_sensor(seconds_per_hour=3600)

    def get_delays(transmission):
        if not transmission.is_uplink and len(transmission.data) > 20:
            for _ in range(20):
                data = transmission.data[:6] + mutate_bytes(transmission.data[6:], generator)
                if data != transmission.data:
                    agent.handle_datagram(transmission.gateway_index, data)
        return [LATENCY_S]

    network.get_delays = get_delays
    for _ in range(10):
        network.run_rounds(1)
        assert network.run_wake(agent) is WakeResult.VOTE_SAVED and agent.version == network.version
    assert agent.host.counters["rejected_reply"] > 300
