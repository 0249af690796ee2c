"""A sensor refuses labels that a gateway has forged."""

import random

import pytest

from maskvote.protocol import sensor_messages as messages
from maskvote.protocol import updates
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.label_pages import LabelPage
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource
from maskvote.protocol.sensor_messages import Section
from maskvote.sensor.agent import WakeResult
from tests.sensor.device_harness import record_nights
from tests.sensor.radio_harness import (
    CLOUD_KEYS,
    GATEWAY_KEY,
    RadioNetwork,
    create_key_set,
    encode_signed_page,
)
from tests.sensor.test_reconnection import create_header, replace_replies

LEAK, NO_LEAK = LabelValue.LEAK, LabelValue.NO_LEAK
OTHER_BATCH = Batch(BatchSource.STAMPS, UNKNOWN_STAMP, UNKNOWN_STAMP, 1)


@pytest.fixture
def network():
    network = RadioNetwork(1)
    record_nights(agent := network.boot_sensor(), [-3])
    network.run_operation(agent.fetch)
    return network


def deliver_sections(network, sections):
    """Both gateways send `sections` to a sensor that has just booted. Return its label afterwards."""
    for index in range(2):
        replace_replies(network, index, lambda: (create_header(), messages.encode_sections(sections)))
    agent = network.boot_sensor()
    assert network.run_operation(agent.fetch) is WakeResult.NOT_INVITED
    return agent.journal.get_label(0)


def encode_page(network, cursor, value, log_index=None, batch_count=1, **options):
    page = LabelPage(cursor, log_index or cursor, batch_count - 1, ((0, 0, value), (batch_count, 0, 0)))
    return encode_signed_page(page, network.agents[0].journal, **options)


def deliver_page(network, *arguments, **options):
    return deliver_sections(network, {Section.LABEL_PAGE: encode_page(network, *arguments, **options)})


@pytest.mark.parametrize(
    "forgery",
    [
        {"signing_key": GATEWAY_KEY},
        {"sensor_index": 1},
        {"journal_id": b"old"},
        {"batch": OTHER_BATCH},  # which had that number before the disk was restored
        {"batch": OTHER_BATCH, "batch_count": 2},
        {"log_index": 3},  # a replay
    ],
)
def test_a_forgery_changes_no_label_and_the_true_labels_still_arrive(network, forgery):
    assert deliver_page(network, 5, LEAK) == LEAK
    assert deliver_page(network, 9, NO_LEAK, **forgery) == LEAK
    assert (network.agents[0].journal.label_cursor, len(network.events["labels_rejected"])) == (5, 1)
    assert network.agents[0]._link.failover.list_due_gateways()
    assert deliver_page(network, 9, NO_LEAK) == NO_LEAK


def test_a_restore_lowers_the_cursor_and_its_discarded_labels_cannot_be_replayed(network):
    assert deliver_page(network, 120, NO_LEAK, log_index=125) == NO_LEAK
    assert deliver_page(network, 10, LEAK, log_index=130) == LEAK
    assert deliver_page(network, 120, NO_LEAK, log_index=125) == LEAK


@pytest.mark.parametrize(("root_key", "expected"), [({}, LEAK), ({"root_key": GATEWAY_KEY}, 0)])
def test_labels_may_come_with_a_later_key_set_that_the_root_key_has_signed(network, root_key, expected):
    sections = {
        Section.KEY_SET: updates.encode_key_set(create_key_set(1, **root_key)),
        Section.LABEL_PAGE: encode_page(network, 5, LEAK, signing_key=CLOUD_KEYS[1]),
    }
    assert deliver_sections(network, sections) == expected


def test_no_mutation_of_a_signed_section_yields_other_labels(network):
    rng, data, agent = random.Random(1), encode_page(network, 5, LEAK), network.agents[0]
    for _ in range(2000):
        start = rng.randrange(len(data))
        mutated = data[:start] + rng.randbytes(rng.randrange(3)) + data[start + rng.choice([0, 1, 2, 99]) :]
        agent._fetcher._apply_label_page({Section.LABEL_PAGE: mutated})
        assert (agent.journal.label_cursor, agent.journal.get_label(0)) in ((0, 0), (5, LEAK))
