"""Fuzz targets for the sensor link: its codecs, a serving gateway, and a sensor that awaits a reply."""

import random
from contextlib import suppress

from maskvote.protocol import coap, keys, label_pages, oscore, reports, updates
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.mask_codec import decode_levels, encode_levels
from maskvote.protocol.releases import Release, is_release_certificate_valid
from maskvote.protocol.versions import compute_version_hash, is_certificate_valid
from maskvote.sensor.clip_files import get_clip_time_s
from maskvote.sensor.stamp_files import BOOT_ID_PATH, compute_capture_age_s
from tests.fuzz.target import Target
from tests.protocol.test_updates import SETTINGS, draw_levels, draw_mask
from tests.sensor import radio_harness
from tests.sensor.device_harness import record_nights
from tests.sensor.radio_harness import ANCHOR, RadioNetwork

BASE_LEVELS = bytes(index * 5 % 8 for index in range(64))
NEW_LEVELS = BASE_LEVELS[:60] + bytes(4)
KEY_SET = radio_harness.create_key_set(0)
*MODEL_BASES, MODEL_LEVELS = draw_levels(0)
NEW_VERSION = radio_harness.Version(1, 0, 9, radio_harness.Publication(MODEL_LEVELS, 1, 0.5), True)
NEW_RELEASE = Release(1, radio_harness.Publication(draw_mask(MODEL_LEVELS), 1, 0.5), b"novelty")
STAMP, EARLIER_STAMP = reports.Stamp(3, 20_000), reports.Stamp(2, 19_000)
BATCHES = (
    reports.Batch(reports.BatchSource.STAMPS, STAMP, STAMP, 1, score_bin=90),
    reports.Batch(
        reports.BatchSource.FILE_TIMES,
        EARLIER_STAMP,
        STAMP,
        3,
        9000,
        9900,
        150,
        2,
        True,
        170,
        1,
        (1, 0, 0, 2),
    ),
    reports.Batch(reports.BatchSource.IMPORT, reports.UNKNOWN_STAMP, reports.UNKNOWN_STAMP, 2, 7, 8),
)
REPORT = reports.encode_report(
    reports.Report(b"abc", STAMP, 4, 9, BATCHES, reports.HeldToken(b"time", EARLIER_STAMP)), b"", 0
)
FETCH_REQUEST = messages.encode_fetch_request(
    messages.FetchRequest(
        0, 1, label_cursor=2, needs_clock=True, sections={messages.RequestSection.REPORT: REPORT}
    )
)
SEPARATOR, LEADING_SEPARATOR = b"\xfe\xfe", b"\xfd\xfd"
MAX_DATAGRAM_BYTES = 128
SECTION_KINDS = (0, 1, 2, 3, 13, 8, 9, 7)
# The delay of each copy of a datagram; None is a loss. 3 s and 50 s are past the first and the last retry.
DELAYS_S = ([0.01], [0.01], [0.01], [None], [0.02], [3.0], [50.0], [0.01, 0.015], [0.01, 3.0], [None, 700.0])
LINK_BUDGET_S = 8


def check_coap(data):
    try:
        datagram = coap.decode_datagram(data)
    except ValueError:
        return
    fields = (datagram.message_type, datagram.message_id, datagram.token, datagram.message)
    assert coap.decode_datagram(coap.encode_datagram(*fields)) == datagram
    for value in datagram.message.options.values():
        if len(value) <= 3:
            assert int.from_bytes(coap.encode_block(coap.decode_block(value))) == int.from_bytes(value)


def check_oscore_option(data):
    try:
        option = oscore.decode_option(data)
    except ValueError:
        return
    assert oscore.encode_option(option) == data


def check_sensor_messages(data):
    for decode, encode in (
        (messages.decode_challenge, messages.encode_challenge),
        (messages.decode_fetch_request, messages.encode_fetch_request),
        (messages.decode_fetch_reply, messages.encode_fetch_reply),
        (messages.decode_vote_request, messages.encode_vote_request),
        (messages.decode_sensor_id, oscore.encode_integer),
        (messages.decode_clock_reading, messages.encode_clock_reading),
        (messages.decode_usage, messages.encode_usage),
        (messages.decode_unanswered, messages.encode_unanswered),
        (updates.decode_key_set, updates.encode_key_set),
        (label_pages.decode_label_page, label_pages.encode_label_page),
        (reports.decode_receipt, reports.encode_receipt),
        (lambda data: reports.decode_report(data, 0), lambda report: reports.encode_report(report, b"", 0)),
    ):
        try:
            value = decode(data)
        except ValueError:
            continue
        assert decode(encode(value)) == value
    with suppress(ValueError):
        version = updates.decode_version(data, SETTINGS, tuple(MODEL_BASES), KEY_SET)
        assert not is_certificate_valid(ANCHOR, version) or version.version == NEW_VERSION
    with suppress(ValueError):
        release = updates.decode_release(data, SETTINGS, tuple(MODEL_BASES), KEY_SET)
        assert not is_release_certificate_valid(ANCHOR, release) or release.release == NEW_RELEASE


def build_section_seeds():
    """Return one section of each of SECTION_KINDS."""
    return [
        updates.encode_key_set(KEY_SET),
        updates.encode_version(
            radio_harness.certify_version(NEW_VERSION, KEY_SET), SETTINGS, tuple(MODEL_BASES)
        ),
        updates.encode_release(
            radio_harness.certify_release(NEW_RELEASE, KEY_SET), SETTINGS, tuple(MODEL_BASES)
        ),
        messages.encode_clock_reading(messages.ClockReading(b"boot", 900)),
        label_pages.encode_label_page(
            label_pages.LabelPage(4, 9, 0, ((0, 0, 2), (1, 60, 0), (3, 0, 0)), True, 1, bytes(64))
        ),
        reports.encode_receipt(reports.Receipt(2, True)),
        b"time",
        messages.encode_usage(70_000),
    ]


def check_mask_codec(data):
    for base in (None, BASE_LEVELS):
        with suppress(ValueError):
            assert len(decode_levels(data, base, len(BASE_LEVELS))) == len(BASE_LEVELS)
    levels, base = data[: len(data) // 2], data[len(data) // 2 :][: len(data) // 2]
    assert decode_levels(encode_levels(levels, base), base, len(levels)) == levels


def select_burst_length(data):
    return 1 + len(data) % messages.MAX_BURST_LENGTH


def create_network():
    network = RadioNetwork(max_datagram_bytes=MAX_DATAGRAM_BYTES)
    network.commit_round()
    return network


def check_gateway(data):
    """Send each part of `data` as a datagram, and then as the plaintext of an enrolled sensor's request."""
    network = create_network()
    service = network.gateways[0].service
    service.handle_datagram(b"\x50\x02\0\0\xb2v2\xff\0", 0)
    challenge = coap.decode_datagram(network.transmissions[-1].data).message.payload
    nonce = messages.decode_challenge(challenge).nonce
    id_context = messages.build_id_context(nonce, bytes(8), MAX_DATAGRAM_BYTES, select_burst_length(data))
    pair_key = keys.derive_pair_key(radio_harness.get_secret(0), 0, 0)
    context = messages.derive_context(pair_key, id_context, 0, is_sensor=True)
    for number, part in enumerate(data.split(SEPARATOR), 1):
        service.handle_datagram(part, 0)
        partial_iv = oscore.encode_integer(number)
        option = oscore.encode_option(oscore.RequestOption(partial_iv, b"\0", id_context))
        request = coap.Message(coap.POST, {coap.OSCORE: option}, context.encrypt(partial_iv, part))
        service.handle_datagram(coap.encode_datagram(number % 2, number, b"", request), 0)
        network.clock.advance_time(0.05)
    assert all(len(transmission.data) <= MAX_DATAGRAM_BYTES for transmission in network.transmissions)
    assert set(network.list_voters()) <= {0}
    _check_early_fetches(data)


def _check_early_fetches(data):
    """No early request is stored as a vote or report, or gets a long reply."""
    network, id_context = RadioNetwork(40, cohort_size=4), messages.build_id_context(b"", bytes(8), 1024, 4)
    gateway = network.gateways[0]
    index = next(index for index in network.roster if not gateway.node.intake.is_invited(index))
    pair_key = keys.derive_pair_key(radio_harness.get_secret(index), 0, 0)
    context = messages.derive_context(pair_key, id_context, index, is_sensor=True)
    for number, part in enumerate(data.split(SEPARATOR), 1):
        partial_iv = oscore.encode_integer(number)
        option = oscore.encode_option(oscore.RequestOption(partial_iv, bytes([index]), id_context))
        request = coap.Message(coap.POST, {coap.OSCORE: option}, context.encrypt(partial_iv, part))
        gateway.service.handle_datagram(coap.encode_datagram(coap.NON_CONFIRMABLE, number, b"", request), 0)
        network.clock.advance_time(0.05)
    assert all(len(item.data) <= messages.MAX_EARLY_REPLY_BYTES for item in network.transmissions)
    assert not network.list_voters() and not gateway.node.intake.reports.queue.get_journal_id(index)


def build_request_seeds():
    network = create_network()
    hash_prefix = compute_version_hash(network.version)[: messages.HASH_PREFIX_SIZE_BYTES]
    vote = messages.encode_vote_request(messages.Vote(2, hash_prefix, 0, network.create_payload()))
    upload = [
        coap.Message(
            coap.PUT,
            {coap.BLOCK1: coap.encode_block(coap.Block(offset, 64, offset + 64 < len(vote)))},
            vote[offset : offset + 64],
        )
        for offset in range(0, len(vote), 64)
    ]
    downloads = [
        [coap.Message(code, {}, FETCH_REQUEST), coap.Message(code, {coap.BLOCK2: coap.encode_block(block)})]
        for code, block in ((coap.FETCH, coap.Block(64, 64)), (coap.POST, coap.Block(64, coap.BYTE_RANGE)))
    ]
    query = messages.FetchRequest(0, is_query=True, sections={messages.RequestSection.CLOCK_NONCE: bytes(8)})
    queries = [coap.Message(coap.POST, {}, messages.encode_fetch_request(query))] * 2
    return [SEPARATOR.join(map(coap.encode_message, requests)) for requests in (upload, *downloads, queries)]


def check_sensor(data):
    """Answer a sensor's protected requests with the parts of `data`, as a gateway that has its key.

    LEADING_SEPARATOR divides a part into the replies of one burst.
    """
    network = RadioNetwork(max_datagram_bytes=1024 // select_burst_length(data))
    agent, parts = network.boot_sensor(), data.split(SEPARATOR)
    record_nights(agent, [3] * (len(data) % 5))
    pair_key = keys.derive_pair_key(radio_harness.get_secret(0), 0, 0)
    deliver_datagram, contexts = network.deliver_datagram, []

    def answer_request(transmission):
        request = coap.decode_datagram(transmission.data)
        if not (transmission.is_uplink and coap.OSCORE in request.message.options and parts):
            return deliver_datagram(transmission)
        option = oscore.decode_option(request.message.options[coap.OSCORE])
        if option.kid_context is not None and messages.is_early_id_context(option.kid_context):
            return deliver_datagram(
                transmission
            )  # The gateway has invited the sensor, and sends a challenge.
        if option.kid_context is not None:
            contexts.append(messages.derive_context(pair_key, option.kid_context, 0, is_sensor=False))
        plaintexts, replies = parts.pop(0).split(LEADING_SEPARATOR), []
        for index, plaintext in enumerate(plaintexts):
            reply_iv = messages.get_reply_iv(option.partial_iv, index) if index < len(plaintexts) - 1 else b""
            ciphertext = contexts[-1].encrypt(option.partial_iv, plaintext, reply_iv)
            options = {coap.OSCORE: reply_iv and oscore.encode_reply_option(reply_iv)}
            reply = coap.Message(coap.CHANGED, options, ciphertext)
            replies.append(coap.encode_datagram(coap.NON_CONFIRMABLE, request.message_id, b"", reply))
        header = coap.encode_header(coap.NON_CONFIRMABLE, coap.UNAUTHORIZED, request.message_id)
        for datagram in (*replies, header + plaintexts[-1]):
            agent.handle_datagram(transmission.gateway_index, datagram)

    network.deliver_datagram = answer_request
    network.start_scheduler(agent)
    network.clock.advance_time(3 * network.parameters.round_period_s)
    assert agent.version == network.version
    assert network.get_worst_hour_s() <= 30


def build_reply_seeds():
    header = messages.FETCH_HEADER.pack(0, 100, 600, 1, b"\1\0\0")
    sections = list(zip(SECTION_KINDS, build_section_seeds(), strict=True))
    first_block = {coap.ETAG: b"etag", coap.BLOCK2: coap.encode_block(coap.Block(0, coap.BYTE_RANGE, True))}
    replies = (
        [coap.Message(coap.CONTENT, {}, header), coap.Message(coap.CHANGED)],
        [coap.Message(coap.CONTENT, {}, header + messages.encode_sections(dict(sections[:3])))],
        [coap.Message(coap.CONTENT, {}, header + messages.encode_sections(dict(sections[3:])))],
        [coap.Message(coap.CONTENT, first_block, header + bytes(16)), coap.Message(coap.PRECONDITION_FAILED)],
    )
    blocks = [
        coap.Message(coap.CONTENT, first_block | {coap.BLOCK2: coap.encode_block(block)}, bytes(20))
        for block in (coap.Block(offset, coap.BYTE_RANGE, offset < 60) for offset in (20, 60, 0, 40))
    ]
    burst = SEPARATOR.join(
        LEADING_SEPARATOR.join(map(coap.encode_message, part)) for part in (blocks[:2], blocks[2:])
    )
    return [
        *(SEPARATOR.join(map(coap.encode_message, sequence)) for sequence in replies),
        *(burst + bytes(count) for count in range(messages.MAX_BURST_LENGTH)),
    ]


def check_link(data):
    """Each byte of `data` loses, delays or duplicates one datagram between an honest sensor and its gateways.

    The budget must hold, only whole votes may be stored, and the sensor must catch up afterwards.
    """
    network, fates = RadioNetwork(max_datagram_bytes=64 + sum(data[:1]), period_s=300), iter(data[1:])
    network.get_delays = lambda _: DELAYS_S[next(fates, 0) % len(DELAYS_S)]
    agent = network.boot_sensor(seconds_per_hour=LINK_BUDGET_S)
    network.start_scheduler(agent)
    network.run_rounds(12, changed_share=0.02)
    network.get_delays = lambda _: DELAYS_S[0]
    network.clock.advance_time(5 * 3600)
    sent, stored = (
        {(fields["round_number"], fields["payload"]) for fields in network.events[kind]}
        for kind in ("vote_sent", "vote_stored")
    )
    assert stored <= sent and not agent.host.counters["rejected_malformed_update"]
    assert agent.version == network.version
    assert network.get_worst_hour_s() <= LINK_BUDGET_S


def check_clip_dates(data):
    """`data` is a clip's name, and what follows the boot ID in its stamp file."""
    assert 0 < get_clip_time_s(data.decode(errors="surrogateescape"), 1_800_000_000) < 2**33
    assert 0 <= (compute_capture_age_s(BOOT_ID_PATH.read_bytes() + data, 1000.5) or 0) <= 1000


TARGETS = {
    "clip_dates": Target(
        check_clip_dates, lambda: [b"05-01-2027-02-15-00.wav", b"5 Jan 2027 2.15 PM", b"12.5 9"], 128
    ),
    "coap": Target(check_coap, lambda: [b"\x51\x02\0\1t\xb2v1\x01a\xc1\x0e\xdb\xd8" + bytes(11) + b"\xff\1"]),
    "oscore_option": Target(check_oscore_option, lambda: [b"\x19\x01\x02ab\x07", b"\x0a\x01\x02\x07"], 300),
    "sensor_messages": Target(
        check_sensor_messages, lambda: [*build_section_seeds(), FETCH_REQUEST, REPORT], 512
    ),
    "mask_codec": Target(
        check_mask_codec, lambda: [encode_levels(NEW_LEVELS, base) for base in (None, BASE_LEVELS)], 256
    ),
    "gateway": Target(check_gateway, build_request_seeds, 1024),
    "sensor": Target(check_sensor, build_reply_seeds, 1024),
    "link": Target(check_link, lambda: [random.Random(seed).randbytes(60) for seed in range(3)], 200),
}
