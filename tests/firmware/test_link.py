"""The C client against production gateways."""

import ctypes

import numpy as np
import pytest

from maskvote.protocol import coap
from maskvote.protocol.sensor_messages import Vote, encode_vote_request
from maskvote.protocol.versions import compute_version_hash
from maskvote.protocol.votes import VoteStatus
from maskvote.sensor.config import GatewayAddress
from maskvote.training.plan_radio import CREDIT_LIFETIME_S
from tests.firmware.board import Status, create_network, create_span
from tests.firmware.layers import Layers, ModelKind, UpdateResult, start_layers
from tests.gateway.test_duty_cycle import RADIO, flood_before_requests, send_hello
from tests.sensor.radio_harness import LATENCY_S

UNANSWERED = -1


def send_vote(sensor, payload, round_number=None):
    version = sensor.network.version
    vote = Vote(round_number or version.number + 1, compute_version_hash(version)[:2], version.epoch, payload)
    return VoteStatus(sensor.call("probe_send_vote", 0, create_span(encode_vote_request(vote))))


def drop_after(network, transmission_count):
    end = len(network.transmissions) + transmission_count
    network.get_delays = lambda _: [LATENCY_S] * (len(network.transmissions) < end)


@pytest.mark.parametrize("max_datagram_bytes", [64, 255, 1024])
@pytest.mark.parametrize("is_impaired", [False, True])
def test_fetches_and_votes_within_the_datagram_limit(max_datagram_bytes, is_impaired):
    network = create_network(sensor_count=301, max_datagram_bytes=max_datagram_bytes, period_s=3600)
    sensor = start_layers(network, sensor_index=300)
    if is_impaired:
        network.set_impairments(loss_rate=0.2, duplicate_rate=0.2, max_delay_s=0.6)
    for _ in range(3):
        network.commit_round()
        network.publish_release()
        assert sensor.run_fetch() == sensor.run_fetch() == UpdateResult.ACCEPTED
        assert sensor.load_levels(ModelKind.VERSION) == network.version.publication.levels
        assert sensor.load_levels(ModelKind.RELEASE) == network.release.publication.levels
        assert send_vote(sensor, payload := network.create_payload()) is VoteStatus.SAVED
        assert network.list_event_values("vote_stored", "payload")[-1] == payload
    assert max(len(item.data) for item in network.transmissions) <= max_datagram_bytes


def test_refused_votes_have_their_status():
    sensor = start_layers(network := create_network())
    assert send_vote(sensor, b"short") is VoteStatus.MALFORMED
    assert send_vote(sensor, network.create_payload()) is VoteStatus.SAVED
    assert send_vote(sensor, network.create_payload()) is VoteStatus.CONFLICT
    network.commit_round()
    assert send_vote(sensor, network.create_payload(), round_number=1) is VoteStatus.WRONG_ROUND


def test_opens_a_new_session_after_a_gateway_restart():
    sensor = start_layers(network := create_network())
    assert sensor.run_fetch() == UpdateResult.ACCEPTED
    network.start_gateway(0, network.kill_gateway(0))
    assert send_vote(sensor, network.create_payload()) is VoteStatus.SAVED


def test_opens_a_session_during_a_flood_that_names_it():
    sensor = Layers(network := create_network(radio=RADIO))
    assert sensor.start("maskvote_start_sensor") is Status.OK
    network.kill_gateway(1)
    network.commit_round(is_training=False)
    network.publish_release()
    network.clock.advance_time(CREDIT_LIFETIME_S)
    flood_before_requests(network, lambda _: send_hello(network, 0))
    assert sensor.call("maskvote_run_wake") == Status.OK
    assert sensor.load_levels(ModelKind.RELEASE) == network.release.publication.levels


def test_resumes_a_download_at_the_other_gateway():
    sensor = start_layers(network := create_network(max_datagram_bytes=64))
    network.commit_round()
    assert start_layers(network, sensor_index=1).run_fetch() == UpdateResult.ACCEPTED
    partial_count = 2 * len(network.transmissions) // 3
    drop_after(network, partial_count)
    assert sensor.run_fetch() == UNANSWERED
    drop_after(network, partial_count)
    assert sensor.run_fetch(slot=1, resumes_download=True) == UpdateResult.ACCEPTED
    assert sensor.load_levels(ModelKind.VERSION) == network.version.publication.levels


def test_continues_only_the_same_interrupted_vote():
    sensor = start_layers(network := create_network(max_datagram_bytes=64))
    first, second = network.create_payload(), network.create_payload()
    statuses = []
    for payload in (first, second, second):
        drop_after(network, 24)
        statuses.append(send_vote(sensor, payload))
    assert statuses == [VoteStatus.UNAVAILABLE, VoteStatus.UNAVAILABLE, VoteStatus.SAVED]
    assert set(network.list_event_values("vote_stored", "payload")) == {second}


def test_wrong_secret_and_old_gateway_generation_open_no_session():
    assert start_layers(secret="00" * 32).run_fetch() == -coap.BAD_REQUEST
    assert start_layers(gateways=(GatewayAddress(0, "127.0.0.1:0", generation=1),)).run_fetch() == UNANSWERED


def test_half_precision_agrees_with_numpy():
    library = start_layers().library
    library.maskvote_decode_half.restype, library.maskvote_encode_half.restype = (
        ctypes.c_float,
        ctypes.c_uint16,
    )
    halves = np.arange(2**16, dtype=np.uint16).view(np.float16).astype(np.float32)
    np.testing.assert_array_equal([library.maskvote_decode_half(bits) for bits in range(2**16)], halves)
    finite = np.sort(halves[np.isfinite(halves)])
    ties = (finite[1:] + finite[:-1]) / 2
    values = np.concatenate([finite, ties, np.nextafter(ties, np.inf), [65519, 65520, 1e30, np.inf, np.nan]])
    with np.errstate(over="ignore"):
        expected = values.astype(np.float16).view(np.uint16).tolist()
    assert [library.maskvote_encode_half(ctypes.c_float(value)) for value in values.tolist()] == expected


def test_no_cipher_input_overlaps_its_output():
    """Mbed TLS does not support that with MBEDTLS_PSA_ASSUME_EXCLUSIVE_BUFFERS."""
    sensor = start_layers()
    assert sensor.run_fetch() == UpdateResult.ACCEPTED
    assert sensor.library.probe_count_aead_calls() >= 2 and sensor.library.probe_count_aead_overlaps() == 0
