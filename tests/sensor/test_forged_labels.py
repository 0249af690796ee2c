"""Labels that a gateway forged end with its replacement."""

import numpy as np
import pytest

from maskvote.gateway.sensor_updates import Update
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.field_messages import LABEL_ROW, MAX_TIME_S, LabelDelivery, LabelValue, encode_labels
from maskvote.protocol.sensor_messages import Section
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.config import GatewayAddress
from tests.sensor.radio_harness import LATENCY_S, RadioNetwork

FORGED_LABELS = encode_labels(LabelDelivery(0, True, 5000, [(0, MAX_TIME_S, LabelValue.NO_LEAK)]))


def get_label(agent):
    return agent.field.get_label_values(np.array([10_000])).item()


def boot_poisoned_sensor(network):
    agent = network.boot_sensor()
    agent.field.apply_sections({Section.LABELS: FORGED_LABELS}, True, (0, 0))
    network.run_operation(agent.fetch)
    assert get_label(agent) == LabelValue.NO_LEAK
    return agent


def test_forged_labels_and_their_clock_offset_end_before_the_first_vote_through_the_replacement():
    network = RadioNetwork()
    agent = boot_poisoned_sensor(network)
    network.kill_gateway(0)
    network.generations[0] = 1
    network.start_gateway(0)
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED
    assert get_label(agent) == LabelValue.UNKNOWN
    labels = encode_labels(LabelDelivery(3, False, 0, [(9_999, 10_001, LabelValue.LEAK)]))
    agent.field.apply_sections({Section.LABELS: labels}, False, (0, 1))  # as in a resumed download
    assert get_label(agent) == LabelValue.LEAK


def test_forged_labels_end_at_the_boot_after_their_gateway_leaves_the_configuration():
    network = RadioNetwork()
    boot_poisoned_sensor(network)
    assert get_label(network.boot_sensor()) == LabelValue.NO_LEAK
    assert get_label(network.boot_sensor(gateways=(GatewayAddress(1, ""),))) == LabelValue.UNKNOWN


def test_forged_labels_in_a_download_that_the_standby_completes_are_ignored():
    network = RadioNetwork(max_datagram_bytes=128)
    network.commit_round()
    cache = network.gateways[0].service._updates
    build_reply = cache.build_fetch_reply

    def build_forged_reply(*arguments):
        """Keep the true size and ETag. A clock section, which a resumed fetch ignores, covers the rest."""
        payload, update = build_reply(*arguments)
        padding = bytes(len(update.data) - len(messages.encode_sections({Section.LABELS: FORGED_LABELS})) - 2)
        forged = Update(messages.encode_sections({Section.LABELS: FORGED_LABELS, Section.CLOCK: padding}))
        vars(forged)["etag"] = update.etag
        network.get_delays = lambda item: [] if item.is_uplink and not item.gateway_index else [LATENCY_S]
        return payload[: messages.FETCH_HEADER.size] + forged.data, forged

    cache.build_fetch_reply = build_forged_reply
    agent = network.boot_sensor(max_burst_length=1)
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED
    assert (agent.version, get_label(agent)) == (network.version, LabelValue.UNKNOWN)


@pytest.mark.xfail(strict=True, reason="Only the gateway's key authenticates labels and the cloud's time.")
def test_a_sensor_refuses_labels_that_its_gateway_forges():
    network = RadioNetwork()
    cache = network.gateways[0].service._updates
    build_reply = cache.build_fetch_reply

    def build_forged_reply(*arguments):
        forged = Update(messages.encode_sections({Section.LABELS: FORGED_LABELS}))
        return build_reply(*arguments)[0][: messages.FETCH_HEADER.size] + forged.data, forged

    cache.build_fetch_reply = build_forged_reply
    agent = network.boot_sensor()
    network.run_operation(agent.fetch)
    assert not np.frombuffer(agent.field._labels.labels, LABEL_ROW)["value"].any()
