import random

import pytest

from maskvote.protocol import coap, model_codec, oscore, updates
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.coap import Block, Message
from maskvote.protocol.keys import derive_pair_key
from maskvote.protocol.varints import encode_varint
from maskvote.protocol.versions import compute_version_hash
from maskvote.sensor.agent import WakeResult
from tests.sensor.radio_harness import RadioNetwork, get_secret

ADDRESS = 99


class RawClient:
    """Sends any message in a valid session of sensor 0 with gateway 0."""

    def __init__(self, network):
        self.network, self.sequence_number = network, 0
        hello = Message(coap.POST, {coap.URI_PATH: b"v2"}, b"\0")
        (reply,) = self.send_datagram(coap.encode_datagram(coap.NON_CONFIRMABLE, 1, b"", hello))
        challenge = messages.decode_challenge(coap.decode_datagram(reply).message.payload)
        self.id_context = messages.build_id_context(challenge.nonce, network.random.randbytes(8), 1024)
        self.context = messages.derive_context(derive_pair_key(get_secret(0), 0, 0), self.id_context, 0, True)

    def send_datagram(self, data, address=ADDRESS):
        self.network.transmissions.clear()
        self.network.gateways[0].service.handle_datagram(data, address)
        self.network.clock.advance_time(0.1)
        return [item.data for item in self.network.transmissions]

    def protect_plaintext(self, plaintext, message_type=coap.NON_CONFIRMABLE):
        self.sequence_number += 1
        partial_iv = oscore.encode_integer(self.sequence_number)
        options = {
            coap.OSCORE: oscore.encode_option(oscore.RequestOption(partial_iv, b"\0", self.id_context))
        }
        outer = Message(coap.POST, options, self.context.encrypt(partial_iv, plaintext))
        return coap.encode_datagram(message_type, self.sequence_number, b"token", outer)

    def send_request(self, message):
        (reply,) = self.send_datagram(self.protect_plaintext(coap.encode_message(message)))
        ciphertext = coap.decode_datagram(reply).message.payload
        plaintext = self.context.decrypt(oscore.encode_integer(self.sequence_number), ciphertext)
        return coap.decode_message(plaintext[0], plaintext, 1)


def build_vote(network, payload=None):
    prefix = compute_version_hash(network.version)[:2]
    vote = messages.Vote(network.version.number + 1, prefix, 0, payload or network.create_payload())
    return messages.encode_vote_request(vote)


def count_rejections(network):
    return sum(
        count for name, count in network.gateways[0].host.counters.items() if name.startswith("rejected_")
    )


def mutate_bytes(data, generator):
    index, insertion = generator.randrange(len(data)), generator.randbytes(generator.randrange(3))
    return data[:index] + insertion + data[index + generator.choice((0, 1, 1, 2, len(data))) :]


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        (Message(1), coap.METHOD_NOT_ALLOWED),
        (Message(coap.FETCH, {coap.URI_PATH: b"other"}), coap.NOT_FOUND),
        (Message(coap.FETCH, {15: b"query"}), coap.BAD_OPTION),
        (Message(coap.FETCH, {coap.BLOCK2: bytes(4)}), coap.BAD_OPTION),
        (Message(coap.FETCH, {coap.BLOCK1: b""}), coap.BAD_OPTION),
        (Message(coap.PUT, {coap.IF_MATCH: b"etag"}), coap.BAD_OPTION),
        (Message(coap.FETCH, {coap.IF_MATCH: b"etag"}), coap.BAD_OPTION),
        (Message(coap.FETCH, {60: b"\x01"}), coap.CONTENT),
        (Message(coap.FETCH, {}, b"\x01\x01"), coap.SERVICE_UNAVAILABLE),
        (Message(coap.FETCH, {}, b"\x80\x40\x10a"), coap.BAD_REQUEST),
        (Message(coap.FETCH, {coap.BLOCK2: b"\x07"}), coap.BAD_REQUEST),
        (Message(coap.POST, {coap.BLOCK2: b"\x10"}), coap.BAD_REQUEST),
        (Message(coap.POST, {coap.BLOCK2: b"\x97"}), coap.PRECONDITION_FAILED),
        (Message(coap.FETCH, {coap.BLOCK2: b"\x10"}), coap.PRECONDITION_FAILED),
        (Message(coap.FETCH, {coap.BLOCK2: b"\x10", coap.IF_MATCH: b"etag"}), coap.PRECONDITION_FAILED),
        (Message(coap.PUT, {}, b"\x01"), coap.BAD_REQUEST),
        (Message(coap.PUT, {}, b"\x02\x00ab"), coap.PRECONDITION_FAILED),
        (Message(coap.PUT, {coap.BLOCK1: b"\x18"}, bytes(16)), coap.REQUEST_ENTITY_INCOMPLETE),
        (Message(coap.PUT, {coap.BLOCK1: b"\x08"}, bytes(15)), coap.BAD_REQUEST),
    ],
)
def test_reply_codes(message, expected):
    network = RadioNetwork()
    assert RawClient(network).send_request(message).code == expected
    assert count_rejections(network) == (expected != coap.CONTENT)


def test_an_oscore_option_without_payload_is_reset():
    option = oscore.encode_option(oscore.RequestOption(b"\1", b"\0"))
    data = coap.encode_datagram(coap.CONFIRMABLE, 7, b"", Message(coap.POST, {coap.OSCORE: option}))
    assert RawClient(RadioNetwork()).send_datagram(data) == [coap.encode_header(coap.RESET, coap.EMPTY, 7)]


def test_first_vote_wins_and_a_repeat_gets_the_same_answer():
    network = RadioNetwork()
    client, vote = RawClient(network), build_vote(network)
    payloads = (build_vote(network, b"short"), vote, vote, build_vote(network), vote)
    codes = [client.send_request(Message(coap.PUT, {}, payload)).code for payload in payloads]
    assert codes == [coap.BAD_REQUEST, coap.CREATED, coap.CREATED, coap.CONFLICT, coap.CREATED]


def test_an_endless_upload_is_refused_at_the_vote_size():
    network = RadioNetwork()
    client, offset = RawClient(network), 0
    while True:
        options = {coap.BLOCK1: coap.encode_block(Block(offset, 16, True))}
        if (code := client.send_request(Message(coap.PUT, options, bytes(16))).code) != coap.CONTINUE:
            break
        offset += 16
    assert code == coap.REQUEST_ENTITY_TOO_LARGE
    assert offset <= network.parameters.settings.vote_size_bytes + messages.MAX_VOTE_HEADER_BYTES


@pytest.mark.parametrize(("message_type", "reply_count"), [(coap.CONFIRMABLE, 1), (coap.NON_CONFIRMABLE, 0)])
def test_a_duplicate_never_gets_a_second_ciphertext(message_type, reply_count):
    network = RadioNetwork()
    client = RawClient(network)
    request = client.protect_plaintext(bytes([coap.FETCH]), message_type)
    replies = client.send_datagram(request)
    network.commit_round()
    assert len(replies) == 1 and client.send_datagram(request) == replies * reply_count


def test_only_ten_copies_of_each_confirmable_request_are_answered():
    client = RawClient(RadioNetwork())
    for _ in range(2):
        request = client.protect_plaintext(bytes([coap.FETCH]), coap.CONFIRMABLE)
        assert [len(client.send_datagram(request)) for _ in range(100)] == [1] * 10 + [0] * 90


def test_a_download_stays_on_one_version_while_newer_ones_commit():
    network = RadioNetwork()
    network.commit_round()
    client, expected, data, has_more = RawClient(network), network.version, b"", True
    while has_more:
        reply = client.send_request(
            Message(coap.FETCH, {coap.BLOCK2: coap.encode_block(Block(len(data), 64))})
        )
        data, has_more = data + reply.payload, coap.decode_block(reply.options[coap.BLOCK2]).has_more
        network.commit_round()
    section = messages.decode_fetch_reply(data).sections[messages.Section.VERSION]
    bases = (network.enrollment.genesis.publication.levels,) * 2
    assert (
        updates.decode_version(section, network.parameters.settings, bases, network.key_set).version
        == expected
    )


@pytest.mark.parametrize("max_datagram_bytes", [100, 222])
def test_byte_ranges_fill_the_datagrams(max_datagram_bytes):
    network = RadioNetwork(max_datagram_bytes=max_datagram_bytes)
    network.run_rounds(1, changed_share=0.5)
    agent = network.boot_sensor()
    network.run_operation(agent.fetch)
    replies = [len(item.data) for item in network.transmissions if not item.is_uplink][1:-1]
    network.transmissions.clear()
    assert network.run_operation(agent.submit_vote, network.create_payload()) is WakeResult.VOTE_SAVED
    requests = [len(item.data) for item in network.transmissions if item.is_uplink][:-1]
    assert len(replies) > 1 and min(replies + requests) >= max_datagram_bytes - 9


def test_each_base_is_encoded_once_per_version(monkeypatch):
    network, bases, encode_levels = RadioNetwork(), [], model_codec.encode_levels
    network.run_rounds(40, changed_share=0.001)
    monkeypatch.setattr(
        model_codec, "encode_levels", lambda *pair: bases.append(pair[1]) or encode_levels(*pair)
    )
    client = RawClient(network)
    for held_version in (39, 38, 39, 1, 2, 3, 38):
        assert client.send_request(Message(coap.FETCH, {}, bytes([1, held_version]))).code == coap.CONTENT
    assert [base is None for base in bases] == [False, False, True]


def test_a_wiped_gateway_serves_the_leaders_delta():
    network = RadioNetwork()
    network.run_rounds(1)
    base_levels = network.enrollment.genesis.publication.levels
    network.deltas = {
        0: model_codec.encode_version_levels(
            network.parameters.settings, network.version.publication.levels, base_levels
        )
    }
    network.kill_gateway(0)
    network.start_gateway(0)
    assert RawClient(network).send_request(Message(coap.FETCH)).payload.endswith(network.deltas[0])


@pytest.mark.parametrize(
    ("request_hex", "expected"),
    [
        ("40001234", ["70001234"]),  # a ping
        ("40021234ff", ["70001234"]),  # a confirmable format error
        ("50021234ff", []),
        ("50451234", []),  # a response, which must not start a loop between two servers
        ("70001234", []),
        ("40011234b2763201" + "78", ["60841234"]),
        ("40021234b27631ff00", ["60841234"]),  # another format version
        ("40021234b27632ff07", ["60831234"]),  # not enrolled
        ("40021234b27632ff0000", ["60801234"]),
        ("40021234d00a", ["60821234"]),  # an outer block option
        ("50021234d00a", []),
        ("400212341100a27632ff00", ["60821234"]),  # a hello with If-Match
        ("400212345043090107ff00", ["60831234"]),  # an outer If-None-Match is discarded
        ("50021234b27631d1ea1aff00", []),  # No-Response
        ("40021234ff" + "00" * 1020, ["608d1234"]),
    ],
)
def test_unprotected_datagrams(request_hex, expected):
    network = RadioNetwork()
    assert [reply.hex() for reply in RawClient(network).send_datagram(bytes.fromhex(request_hex))] == expected
    assert count_rejections(network) == 1


def test_a_gateway_that_has_not_caught_up_is_unavailable():
    network = RadioNetwork()
    network.gateways[0].node.intake.is_serving = False
    assert network.run_wake(network.boot_sensor()) is WakeResult.VOTE_SAVED
    assert network.list_event_values("vote_acknowledged", "gateway_index") == [1]


def test_mutated_requests_store_nothing_and_leave_the_session_working():
    network, generator = RadioNetwork(), random.Random(1)
    client = RawClient(network)
    client.send_request(Message(coap.FETCH))
    network.clock.advance_time(120)  # The gateway stores that the sensor has made contact.
    rows = dict(network.gateways[0].store.rows)
    valid, mutated_count = (
        client.protect_plaintext(coap.encode_message(Message(coap.PUT, {}, build_vote(network)))),
        0,
    )
    header_size_bytes = 4 + len(b"token")  # OSCORE does not protect these.
    for _ in range(5000):
        data = valid[:header_size_bytes] + mutate_bytes(valid[header_size_bytes:], generator)
        if data != valid:
            mutated_count += 1
            assert all(len(reply) <= 32 for reply in client.send_datagram(data))
    assert count_rejections(network) == mutated_count and network.gateways[0].store.rows == rows
    client.send_datagram(valid)
    assert network.list_voters() == [0]


def test_an_enrolled_sensor_gets_exactly_one_reply_to_any_plaintext():
    network, generator = RadioNetwork(max_datagram_bytes=222), random.Random(2)
    network.run_rounds(2)
    client = RawClient(network)
    seeds = [
        Message(coap.FETCH, {}, b"\x01\x02\x00"),
        Message(coap.FETCH, {coap.IF_MATCH: b"etag", coap.BLOCK2: b"\x12"}, b"\x01"),
        Message(coap.FETCH, {coap.BLOCK2: b"\x12"}),
        Message(coap.POST, {coap.BLOCK2: b"\x0c\x47"}),
        Message(coap.PUT, {coap.BLOCK1: b"\x0f"}, build_vote(network)[:16]),
        Message(coap.PUT, {coap.BLOCK1: b"\x08"}, build_vote(network)[:16]),
        Message(coap.PUT, {coap.BLOCK1: b"\x10"}, bytes(8)),
        Message(coap.PUT, {}, build_vote(network)[:150]),
    ]
    for _ in range(5000):
        plaintext = mutate_bytes(coap.encode_message(generator.choice(seeds)), generator)
        (reply,) = client.send_datagram(client.protect_plaintext(plaintext))
        assert len(reply) <= 222


def send_vote_range(client, body, start, end):
    options = {coap.BLOCK1: coap.encode_block(Block(start, coap.BYTE_RANGE, end < len(body)))}
    if start:
        options[coap.IF_MATCH] = body[:1]
    return client.send_request(Message(coap.PUT, options, body[start:end])).code


def test_vote_is_not_joined_to_the_upload_of_128_rounds_earlier():
    network = RadioNetwork()
    network.run_rounds(127)
    client, earlier = RawClient(network), build_vote(network)
    assert send_vote_range(client, earlier, 0, 16) == coap.CONTINUE
    network.run_rounds(128)
    body = build_vote(network)
    assert body[0] == earlier[0]
    assert send_vote_range(client, body, 16, len(body)) == coap.REQUEST_ENTITY_INCOMPLETE
    assert send_vote_range(client, body, 0, 16) == coap.CONTINUE
    assert send_vote_range(client, body, 16, len(body)) == coap.CREATED


def test_upload_that_outlasts_its_round_is_refused_without_a_restart():
    network = RadioNetwork()
    client, body = RawClient(network), build_vote(network)
    assert send_vote_range(client, body, 0, 16) == coap.CONTINUE
    network.run_rounds(1)
    assert send_vote_range(client, body, 16, len(body)) == coap.PRECONDITION_FAILED


def test_retransmission_from_another_port_gets_only_a_challenge():
    network = RadioNetwork()
    network.commit_round()
    client = RawClient(network)
    request = client.protect_plaintext(bytes([coap.FETCH]), coap.CONFIRMABLE)
    (reply,) = client.send_datagram(request)
    (challenge,) = client.send_datagram(request, ADDRESS + 1)
    assert len(challenge) < len(request) < len(reply) / 3
    assert coap.decode_datagram(challenge).message.code == coap.UNAUTHORIZED
    assert client.send_datagram(request) == [reply]


def test_challenge_and_session_are_valid_only_from_their_host():
    network = RadioNetwork()
    network.gateways[0].service._get_peer_host = str
    client = RawClient(network)
    for _ in range(2):
        (reply,) = client.send_datagram(client.protect_plaintext(bytes([coap.FETCH])), ADDRESS + 1)
        assert coap.decode_datagram(reply).message.code == coap.UNAUTHORIZED
        assert client.send_request(Message(coap.FETCH)).code == coap.CONTENT


@pytest.mark.parametrize("code", [coap.FETCH, coap.PUT])
def test_revoked_sensor_gets_a_protected_refusal_also_on_retransmission(code):
    client = RawClient(RadioNetwork())
    client.network.gateways[0].node.intake.is_revoked = lambda _: True
    assert client.send_request(Message(code)).code == coap.FORBIDDEN
    request = client.protect_plaintext(bytes([code]), coap.CONFIRMABLE)
    (reply,) = client.send_datagram(request)
    assert client.send_datagram(request) == [reply]


def test_reply_limit_omits_a_large_section_for_the_rest_of_the_session():
    network = RadioNetwork()
    network.commit_round()
    client = RawClient(network)

    def send_fetch(limit_bytes=None):
        sections = {messages.RequestSection.REPLY_LIMIT: encode_varint(limit_bytes)} if limit_bytes else {}
        payload = messages.encode_fetch_request(messages.FetchRequest(0, key_generation=9, sections=sections))
        return client.send_request(Message(coap.POST, {}, payload))

    complete = send_fetch().payload
    assert len(complete) > 256
    for payload in (
        send_fetch(256).payload,
        send_fetch().payload,
        send_fetch(255).payload,
    ):  # 255 is invalid.
        kinds = messages.decode_fetch_reply(payload).sections.keys()
        assert len(payload) <= 256 and kinds == {messages.Section.KEY_SET, messages.Section.OMITTED}
    assert len(send_fetch(10**6).payload) == len(complete)
