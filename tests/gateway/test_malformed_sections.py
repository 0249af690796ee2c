"""A section that a sensor repeats in every fetch costs neither the fetch nor its later reports."""

import pytest

from maskvote.protocol import coap, reports
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.coap import Message
from maskvote.protocol.reports import Batch, BatchSource, Report, Stamp
from maskvote.protocol.review_messages import SharedClips, Teacher
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection, Section
from maskvote.sensor.client import GatewayClient
from tests.gateway.test_sensor_service import RawClient
from tests.sensor.radio_harness import RadioNetwork
from tests.sensor.test_restarts import create_field_network

STAMP = Stamp(1, 10_080)
# As 0.4.0 stores it after its 4 labelled clips were copied.
COPIED_BATCH = Batch(BatchSource.STAMPS, STAMP, STAMP, 4, 0, 0, 150, 4, revision=1, outcomes=(0, 0, 0, 8))


def send_fetch(client, sections):
    payload = messages.encode_fetch_request(FetchRequest(0, is_abstaining=True, sections=sections))
    reply = client.send_request(Message(coap.POST, {}, payload))
    assert reply.code == coap.CONTENT
    return messages.decode_fetch_reply(reply.payload).sections


def encode_batch(batch):
    return reports.encode_report(Report(b"abc", STAMP, 0, 0, (batch,)), b"key", 0)


@pytest.mark.parametrize("kind", RequestSection)
@pytest.mark.parametrize("content", [b"\x80", b"\xff" * 40])
def test_a_malformed_section_costs_neither_the_release_nor_a_report(kind, content):
    network = RadioNetwork()
    network.commit_round()
    network.publish_release()
    report = {RequestSection.REPORT: encode_batch(Batch(BatchSource.STAMPS, STAMP, STAMP, 1))}
    sections = send_fetch(client := RawClient(network), report | {kind: content})
    assert Section.RELEASE in sections
    assert (Section.RECEIPT in sections) == (kind is not RequestSection.REPORT)
    assert Section.RECEIPT in send_fetch(client, report)


def test_a_batch_with_excess_outcomes_is_acknowledged_and_keeps_its_scores():
    data = encode_batch(COPIED_BATCH)
    assert Section.RECEIPT in send_fetch(RawClient(RadioNetwork()), {RequestSection.REPORT: data})
    (batch,) = reports.verify_report(data, 0, b"key").batches
    assert (batch.score_bin, batch.positive_count, batch.outcomes) == (150, 4, reports.NO_OUTCOMES)


def test_a_stored_batch_with_excess_outcomes_is_repaired_at_the_next_start():
    network = create_field_network()
    (agent := network.boot_sensor()).journal.add_batch(COPIED_BATCH, 0)
    agent.host.flush()
    assert network.boot_sensor().journal.get_entry(0).batch.outcomes == reports.NO_OUTCOMES


def test_a_first_request_above_the_smallest_limit_is_served(monkeypatch):
    monkeypatch.setattr(GatewayClient, "_has_room", lambda *_: True)  # as in 0.4.0
    network = create_field_network(max_datagram_bytes=64)
    record = (agent := network.boot_sensor()).votes.record
    record.acknowledged_round, record.unlogged_rounds = 2**30, [2**30]
    agent.review._row.teacher = Teacher(2**30, agent.version.publication)
    agent.review._row.shared_clips = SharedClips(2**30, b"", 0, b"")
    network.run_operation(agent.fetch)
    assert max(len(item.data) for item in network.transmissions) > 64
    assert agent.release == network.release
