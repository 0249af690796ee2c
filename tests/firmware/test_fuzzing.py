"""Fuzzes the C sensor's parsers under AddressSanitizer and UndefinedBehaviorSanitizer.

MASKVOTE_FUZZ_SCALE multiplies the number of inputs, and is the random seed.
"""

import os
import subprocess
from functools import cache

import pytest

from maskvote.model.mask import Publication
from maskvote.model.novelty import NOVELTY_FORMAT, NOVELTY_SIZE_BYTES
from maskvote.protocol import broadcasts, coap, signal_headers, signals
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.clock_proofs import encode_clock_proof
from maskvote.protocol.erasure_code import encode_fragments, select_layout
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.fragment_checks import compute_checks
from maskvote.protocol.label_pages import Boundary, LabelPage
from maskvote.protocol.releases import Release
from maskvote.protocol.reports import Receipt, derive_report_key, encode_receipt
from maskvote.protocol.review_messages import RoundKind, Teacher, encode_round_kind
from maskvote.protocol.round_broadcasts import RoundAnnouncement, encode_round_announcement
from maskvote.protocol.sensor_messages import FetchReply, Participation, Section
from maskvote.protocol.updates import encode_key_set
from maskvote.protocol.votes import Outcome
from tests.firmware import layers
from tests.firmware.board import create_blank_model
from tests.firmware.builds import build_target
from tests.firmware.test_reports import start_labelled_sensor
from tests.firmware.test_signal_parts import KEY_HASH, SIGNAL_KEY
from tests.sensor.radio_harness import ANCHOR, create_key_set, encode_signed_page, get_secret

SCALE = int(os.environ.get("MASKVOTE_FUZZ_SCALE", 1))
INPUT_COUNTS = {
    "datagram": 10_000,
    "plaintext": 10_000,
    "fetch_reply": 200_000,
    "signed_section": 1200,
    "receipt": 5000,
    "clock_proof": 5000,
    "wake": 600,
    "broadcast": 1500,
    "signal": 400,
    "round": 200,
}
UNSIGNED_SECTIONS = {
    Section.RECEIPT: encode_receipt(Receipt(gap=200)),
    Section.TOKEN: b"time",
    Section.ROUND: encode_round_kind(RoundKind(300, True)),
}


def encode_reply(sections):
    return messages.encode_fetch_reply(
        FetchReply(Outcome.PENDING, Participation.NOT_INVITED, 60, 30, 90, sections=sections)
    )


def list_datagrams():
    challenge = messages.encode_challenge(messages.Challenge(b"12345678", 64, 300))
    replies = [
        coap.Message(coap.CONTENT, {}, challenge),
        coap.Message(coap.UNAUTHORIZED, {14: bytes(13), 600: bytes(270)}, challenge),
        coap.Message(coap.SERVICE_UNAVAILABLE),
        coap.Message(coap.CHANGED, {coap.OSCORE: b""}, bytes(12)),
    ]
    return [coap.encode_datagram(coap.NON_CONFIRMABLE, 0, b"", reply) for reply in replies]


def list_plaintexts():
    def encode_range(offset, has_more=True):
        return coap.encode_block(coap.Block(offset, coap.BYTE_RANGE, has_more))

    payload = encode_reply(UNSIGNED_SECTIONS)
    blocks = [encode_range(0), encode_range(1000), encode_range(8000), encode_range(8000, has_more=False)]
    replies = [
        *(
            coap.Message(coap.CONTENT, {coap.ETAG: b"etag", coap.BLOCK2: block}, payload.ljust(110, b"\0"))
            for block in blocks
        ),
        coap.Message(coap.CONTENT, {}, payload),
        coap.Message(coap.SERVICE_UNAVAILABLE, {}, messages.encode_sections(UNSIGNED_SECTIONS)),
        coap.Message(coap.CONTINUE, {coap.BLOCK1: encode_range(0)}),
        coap.Message(coap.REQUEST_ENTITY_INCOMPLETE, {coap.BLOCK1: encode_range(500)}),
    ]
    return list(map(coap.encode_message, replies))


def encode_broadcast(data, fragment_bytes):
    layout = select_layout(len(data), fragment_bytes)
    content = broadcasts.BroadcastObject(b"name", Section.RELEASE, 2, layout)
    fragments = list(enumerate(encode_fragments(data, layout)))[
        4 : 4 + layout.block_count * layout.source_count
    ]
    frames = [
        broadcasts.Beacon(0, 5, content, 9, 999),
        *(broadcasts.Fragment(b"name", *item) for item in fragments),
    ]
    parts = [broadcasts.encode_announcement(broadcasts.Announcement(0, 9, 3, False))]
    parts += [broadcasts.encode_frame(frame, 0) for frame in frames]
    return b"".join(bytes([len(part)]) + part for part in parts)


def encode_round(data):
    """Return an announcement, and the fragments of `data`."""
    layout = select_layout(len(data), 200)
    fragments = encode_fragments(data, layout)
    checks = compute_checks(data, layout, b"key")
    parts = [encode_round_announcement(RoundAnnouncement(5000, 900, 3000, checks))]
    for index in range(2, 2 + layout.source_count):
        parts.append(broadcasts.encode_frame(broadcasts.Fragment(b"name", index, fragments[index]), 0))
    return b"".join(bytes([len(part)]) + part for part in parts)


def encode_occasion(data):
    """Return the sections of a reply, and the frames of the next occasion, whose release is `data`."""
    layout, nonce = select_layout(len(data), 200), b"once"
    settings = signals.encode_signal_settings(signals.SignalSettings(KEY_HASH, 120, 1, 0, 384))
    sections = {Section.SIGNAL_CLOCK: signals.encode_signal_clock(0), Section.SIGNAL_SETTINGS: settings}
    fragments = [
        broadcasts.encode_frame(broadcasts.Fragment(b"name", *item), 0)
        for item in list(enumerate(encode_fragments(data, layout)))[2 : 2 + layout.source_count]
    ]
    page = signals.encode_signal_frame(signals.Page(0, {0: 200, 7: 9}), 0)
    fragment_run, page_run = (
        signal_headers.Run(
            40, 100, tuple(signal_headers.compute_frame_hash(nonce, frame) for frame in frames)
        )
        for frames in (fragments, [page])
    )
    release = broadcasts.BroadcastObject(b"name", Section.RELEASE, 2, layout)
    header = signal_headers.Header(1, nonce, b"id", release, fragment_run, 5, page_run)
    signed = signal_headers.sign_header(header, SIGNAL_KEY, ANCHOR.cluster_id, 0)
    frames = [signals.Signal(0, b"id", 9, 40), *signals.split_header(0, signed, 100)]
    parts = [messages.encode_sections(sections), signed[32:-64]]
    parts += [*(signals.encode_signal_frame(frame, 0) for frame in frames), page, *fragments]
    return b"".join(bytes([len(part)]) + part for part in parts)


def list_wake_replies():
    ledger_sections = {
        Section.CLOCK: messages.encode_clock_reading(messages.ClockReading(b"boot", 2**32 - 1)),
        Section.USAGE: messages.encode_usage(40_000),
        Section.OMITTED: b"\x01",
    }
    replies = [
        coap.Message(coap.CONTENT, {}, encode_reply(ledger_sections)),
        coap.Message(coap.CONTENT, {}, encode_reply(UNSIGNED_SECTIONS)),
        coap.Message(coap.FORBIDDEN, {}, messages.encode_sections(UNSIGNED_SECTIONS)),
    ]
    return list(map(coap.encode_message, replies))


@cache
def create_examples():
    """Return a sensor, and each target's valid inputs with whether that sensor stores them."""
    sensor, journal = start_labelled_sensor()
    (network := sensor.network).commit_round()
    sensor.apply_sections(layers.encode_version(network))
    held = network.version.publication
    mask = Publication(bytes(7 * (level > 3) for level in held.levels), 3, 0.5)
    boundaries = Boundary(0, 0, LabelValue.LEAK), Boundary(1, 200, LabelValue.NO_LEAK), Boundary(300, 0)
    stored = (
        layers.encode_release(
            network, Release(2, mask, bytes([NOVELTY_FORMAT]) * NOVELTY_SIZE_BYTES), held.levels
        )
        | layers.encode_teacher(network, Teacher(1, held))
        | layers.encode_sounds(network, 1)
        | {Section.LABEL_PAGE: encode_signed_page(LabelPage(1, 1, 0, boundaries), journal)}
    )
    network.commit_round()
    stored |= layers.encode_version(network, held.levels)
    others = {
        Section.KEY_SET: encode_key_set(create_key_set(1)),
        Section.ROUND: UNSIGNED_SECTIONS[Section.ROUND],
    }
    return sensor, {
        "datagram": dict.fromkeys(list_datagrams(), False),
        "plaintext": dict.fromkeys(list_plaintexts(), False),
        "fetch_reply": {encode_reply(UNSIGNED_SECTIONS | others): False},
        "signed_section": {bytes([kind]) + data: kind in stored for kind, data in (stored | others).items()},
        "broadcast": {
            encode_broadcast(messages.encode_sections({Section.RELEASE: stored[Section.RELEASE]}), 53): True,
            encode_broadcast(bytes(range(130)), 1): False,
            encode_broadcast(b"\x12no", 2): False,
        },
        "signal": {
            encode_occasion(messages.encode_sections({Section.RELEASE: stored[Section.RELEASE]})): True
        },
        "round": {encode_round(messages.encode_sections(stored)): True},
        "clock_proof": {
            encode_clock_proof(
                messages.ClockReading(b"boot", 2**31), derive_report_key(get_secret(0)), nonce
            ): is_valid
            for nonce, is_valid in [(b"12345678", True), (b"87654321", False)]
        },
        "wake": dict.fromkeys(list_wake_replies(), True),
        "receipt": {messages.encode_sections(UNSIGNED_SECTIONS): True},
    }


@pytest.mark.parametrize("target", INPUT_COUNTS)
def test_bad_input_is_safe_and_changes_no_stored_state(target, tmp_path):
    sensor, examples = create_examples()
    program = build_target(create_blank_model(sensor.network.parameters.settings), "fuzzer", "sanitized")
    command = [program, target, str(SCALE), str(SCALE * INPUT_COUNTS[target])]
    for index, data in enumerate([sensor.image, sensor.flash.data, *examples[target]]):
        command.append(path := tmp_path / str(index))
        path.write_bytes(data)
    environment = os.environ | {"ASAN_OPTIONS": "detect_leaks=0"}  # LeakSanitizer needs ptrace.
    result = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert result.returncode == 0, result.stderr
    assert [word == "stored" for word in result.stdout.split()] == list(examples[target].values())
    assert ("release 2" in result.stderr) == (target in ("signed_section", "broadcast", "signal"))
    assert ("version 2" in result.stderr) == (target in ("signed_section", "round"))
