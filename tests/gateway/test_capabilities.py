"""A sensor of a later revision can use this gateway."""

import pytest

from maskvote.protocol import coap, reports
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.coap import Message
from maskvote.protocol.reports import Batch, BatchSource, Report
from maskvote.protocol.sensor_messages import Capability, RequestSection, Section
from maskvote.protocol.varints import encode_varint
from tests.gateway.test_malformed_sections import STAMP, encode_batch, send_fetch
from tests.gateway.test_sensor_service import RawClient
from tests.sensor.radio_harness import RadioNetwork

BATCH = Batch(BatchSource.STAMPS, STAMP, STAMP, 3, score_bin=90)


def encode_extended_report(before, after):
    """Return a report of two batches, with `before` ahead of the first and `after` behind each."""
    head = reports.encode_report(Report(b"abc", STAMP, 0, 0), b"key", 0)[: -reports.MAC_SIZE_BYTES]
    batch = encode_batch(BATCH)[len(head) : -reports.MAC_SIZE_BYTES]
    content = head + before + 2 * (batch + after)
    return content + reports._compute_mac(b"key", 0, content)


@pytest.mark.parametrize("offered", [b"\x01", encode_varint(2**31) + b"later fields"])
def test_a_gateway_states_its_capabilities_only_on_request(offered):
    client = RawClient(RadioNetwork())
    assert Section.CAPABILITIES not in send_fetch(client, {})
    sections = send_fetch(client, {RequestSection.CAPABILITIES: offered})
    assert sections[Section.CAPABILITIES] == encode_varint(
        Capability.REPORT_EXTENSIONS | Capability.BROADCAST_ROUNDS
    )


def test_unknown_request_sections_are_skipped():
    sections = {RequestSection.CAPABILITIES: b"\x01", 11: bytes(56), 100: b"later"}
    payload = messages.encode_fetch_request(messages.FetchRequest(0, sections=sections))
    reply = RawClient(RadioNetwork()).send_request(Message(coap.POST, {}, payload))
    assert Section.CAPABILITIES in messages.decode_fetch_reply(reply.payload).sections


@pytest.mark.parametrize("kind", [0, 1, 15])
def test_a_report_with_unknown_extensions_keeps_its_batches(kind):
    data = encode_extended_report(bytes([kind, 0]), bytes([kind, 8]) + b"\xff" * 8)
    assert reports.verify_report(data, 0, b"key").batches == (BATCH, BATCH)
    assert Section.RECEIPT in send_fetch(RawClient(RadioNetwork()), {RequestSection.REPORT: data})


def test_an_extension_is_under_the_mac_and_must_be_whole():
    data = encode_extended_report(b"\x01\x01a", b"")
    with pytest.raises(ValueError, match="wrong MAC"):
        reports.verify_report(data.replace(b"\x01\x01a", b"\x01\x01b"), 0, b"key")
    with pytest.raises(ValueError, match="expected at least"):
        reports.decode_report(encode_extended_report(b"\x01\x7f", b""), 0)
