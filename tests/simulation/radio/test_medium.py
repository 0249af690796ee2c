"""Transceivers on one channel of a UDP echo server."""

import asyncio
import math
import random
from collections import Counter, defaultdict
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from maskvote.simulation.cluster.shared_state import RadioState, SharedState
from maskvote.simulation.history.radio_checks import measure_duty_cycles
from maskvote.simulation.history.records import TRANSMISSION_ROW
from maskvote.simulation.radio.broadcast_receiver import BroadcastReceiver
from maskvote.simulation.radio.channel import Channel
from maskvote.simulation.radio.event_queue import DriftingClock, EventQueue, SensorClock
from maskvote.simulation.radio.impairments import draw_impairment
from maskvote.simulation.radio.medium import Medium, RadioEnvironment
from maskvote.simulation.radio.relay import GatewayRelay
from maskvote.simulation.radio.transceiver import Transceiver
from maskvote.simulation.scenario import RadioTable

REQUEST = b"\x50\x02\x12\x34\xff".ljust(202, b"r")  # 0.1 s on the air


class EchoGateway(asyncio.DatagramProtocol):
    def __init__(self, shared):
        self.shared, self.arrival_times_s = shared, []

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, address):
        self.arrival_times_s.append(self.shared.get_arrival_time_s(0, data[2:4]))
        self.transport.sendto(data, address)


class ReencryptingGateway(EchoGateway):
    def datagram_received(self, data, address):
        super().datagram_received(b"\x50\x44" + data[2:4] + bytes([255, len(self.arrival_times_s)]), address)


def send_requests(
    times_s,
    state=RadioState.ANSWERING,
    gateway_type=EchoGateway,
    primary=0,
    last_arrival_s=0.0,
    channel_load=0.5,
    rate_divisor=1,
    **radio,
):
    """Let sensor i send REQUEST to gateway 0 once, at times_s[i]."""
    shared, rows, counters, receivers = SharedState(), defaultdict(list), Counter(), []
    shared.gateway_times_s[0] = last_arrival_s

    async def run_medium():
        loop = asyncio.get_running_loop()
        transport, gateway = await loop.create_datagram_endpoint(
            partial(gateway_type, shared), ("127.0.0.1", 0)
        )
        shared.radio_ports[0], shared.radio_states[0] = transport.get_extra_info("sockname")[1], state
        shared.channel_loads[0] = channel_load
        relay = GatewayRelay(shared, 8, 30.0, rows["second_replies"])
        medium = Medium(
            RadioEnvironment(RadioTable(**radio), 1, shared, relay, rows, counters), {0: (primary, 0)}
        )
        for index, time_s in enumerate(times_s):
            clock = SensorClock((lane := medium.get_lane(0, index)).queue)
            transceiver = Transceiver(index, lane, clock, rate_divisor)
            transceiver.receiver = SimpleNamespace(
                handle_datagram=lambda *_, index=index: receivers.append(index)
            )
            clock.call_at(time_s, partial(transceiver.send_datagram, 0, REQUEST))
        for is_remote_run in (False, True):
            await medium.run_events(0, max(times_s) + 60, is_remote_run)
        await asyncio.sleep(0.05)
        relay.close()
        transport.close()
        return gateway.arrival_times_s

    return SimpleNamespace(
        arrival_times_s=asyncio.run(run_medium()), rows=rows, counters=counters, receivers=receivers
    )


@pytest.mark.parametrize(
    ("options", "reply_count", "metered_count", "arrival_count", "listening_s"),
    [
        ({}, 1, 2, 1, 0.007),
        ({"duplicate_rate": 1.0}, 2, 4, 2, 0.007),
        ({"loss_rate": 1.0}, 0, 1, 0, 0.027),
        ({"max_datagram_bytes": 200}, 0, 1, 0, 0.027),
        ({"state": RadioState.STOPPED}, 0, 1, 1, 0.027),
        ({"state": RadioState.UNREACHABLE}, 0, 1, 0, 0.027),
    ],
)
def test_every_copy_and_all_listening_is_metered(
    options, reply_count, metered_count, arrival_count, listening_s
):
    result = send_requests([5.0], **options)
    assert (len(result.receivers), len(result.arrival_times_s)) == (reply_count, arrival_count)
    assert [row[2] for row in result.rows["datagrams"]] == [len(REQUEST)] * metered_count
    assert sum(row[2] for row in result.rows["listening"]) == pytest.approx(listening_s)


@pytest.mark.parametrize(
    ("second_time_s", "channel_count", "expected_receivers", "expected_counters"),
    [
        (1.05, 1, [], {"channel_collisions"}),  # during the first request
        (1.102, 1, [], {"channel_collisions"}),  # during the gateway's turnaround
        (1.15, 1, [0, 1], {"channel_backoffs"}),  # during the reply
        (1.21, 1, [0, 1], set()),
        (1.05, 2, [0, 1], set()),
    ],
)
def test_sensors_defer_to_the_gateway_but_not_to_each_other(
    second_time_s, channel_count, expected_receivers, expected_counters
):
    result = send_requests([1.0, second_time_s], channel_count=channel_count)
    assert (result.receivers, set(result.counters)) == (expected_receivers, expected_counters)


def test_requests_that_are_relayed_together_keep_their_arrival_times():
    """A reply's sleep and windows would otherwise be wrong by up to 1% of a period."""
    assert send_requests([3.0, 3.2, 3.4], channel_count=3).arrival_times_s == pytest.approx([3.1, 3.3, 3.5])


def test_gateway_clock_shows_the_arrival_time():
    assert send_requests([7.0, 3.0]).arrival_times_s == pytest.approx([3.1, 7.1])


@pytest.mark.parametrize("primary", [0, 1])
def test_gateway_clock_shows_the_arrival_time_after_a_run_with_later_requests(primary):
    """A later time would look like an error of the sensor's clock, and start a dispute between gateways."""
    result = send_requests([3.0, 7.0, 11.0, 15.0], primary=primary, last_arrival_s=590.0, channel_load=0.0)
    assert result.arrival_times_s == pytest.approx([3.1, 7.1, 11.1, 15.1])


@pytest.mark.parametrize("load", [0.1, 0.5, 1.5])
def test_unanswered_requests_collide_as_in_pure_aloha(load):
    times_s = np.random.default_rng(1).uniform(0, 4000 * 0.1 / load, 4000).tolist()
    collision_count = send_requests(times_s, RadioState.UNREACHABLE).counters["channel_collisions"]
    assert 1 - collision_count / 4000 == pytest.approx(math.exp(-2 * load), abs=0.025)


def test_load_of_a_remote_gateway_interferes():
    assert len(send_requests([10.0 * index for index in range(400)], primary=1).receivers) in range(270, 330)


def test_second_ciphertext_for_a_duplicated_request_is_recorded():
    result = send_requests([1.0], gateway_type=ReencryptingGateway, duplicate_rate=1.0)
    assert result.rows["second_replies"] == [(0, 0)]


def test_channel_finds_the_overlaps_of_a_pairwise_comparison():
    rng = random.Random(1)
    channel = Channel(rng)
    added = [channel.add_transmission(rng.uniform(0, 90), rng.expovariate(8), False) for _ in range(300)]
    channel.discard_before(30)
    for first in (first for first in added if first.start_s > 30):
        overlap_count = sum(other.start_s < first.end_s and first.start_s < other.end_s for other in added)
        assert channel.has_collided(first) == (overlap_count > 1)


def test_impairments_have_the_scenarios_rates():
    radio = RadioTable(loss_rate=0.3, duplicate_rate=0.2, reorder_rate=0.1)
    draws = np.array([draw_impairment(radio, 1, *divmod(number, 100)) for number in range(10_000)])
    assert draws[:, 0].mean() == pytest.approx(0.3, abs=0.015)
    assert draws[draws[:, 0] == 0, 1:].mean(axis=0) == pytest.approx([1.2, 0.1], abs=0.015)


def test_a_sensor_listens_during_the_reply_delay():
    result = send_requests([5.0], reply_delay_s=0.05)
    assert [row[1] for row in result.rows["datagrams"]] == pytest.approx([5.0, 5.155])
    assert sum(row[2] for row in result.rows["listening"]) == pytest.approx(0.057)


def test_a_slow_sensor_occupies_the_channel_and_its_gateway_ten_times_as_long():
    result = send_requests([5.0], rate_divisor=10)
    assert result.arrival_times_s == pytest.approx([6.0])
    transmissions = np.array(result.rows["transmissions"], TRANSMISSION_ROW)
    assert measure_duty_cycles(transmissions, 20000) == pytest.approx([1 / 3600])
    assert send_requests([5.0, 5.9], rate_divisor=10).receivers == []


def test_a_drifting_clock_shows_the_delay_of_its_own_timer():
    queue, readings_s = EventQueue(1000.0), []
    clock = DriftingClock(SensorClock(queue), 1 + 50e-6)
    clock.call_later(40000, lambda: readings_s.append(clock.get_time_s()))
    queue.run_next_event()
    assert (queue.now_s, *readings_s) == pytest.approx((41002, 41000), abs=1e-6)


@pytest.mark.parametrize(("loss_rate", "expected"), [(0.0, [False, True, False]), (1.0, [False] * 3)])
def test_a_carrier_sample_is_metered_and_detects_only_the_gateway(loss_rate, expected):
    rows, results = defaultdict(list), []
    environment = RadioEnvironment(RadioTable(loss_rate=loss_rate), 1, SharedState(), None, rows, Counter())
    medium = Medium(environment, {0: (0, 1)})
    medium.get_channel(0, 0).add_window([(2.0, 1.0, b"")])
    medium.get_channel(0, 0).add_transmission(3.0, 1.0, is_downlink=False)
    clock = SensorClock((lane := medium.get_lane(0, 0)).queue)
    for time_s in (1.5, 2.5, 3.5):
        clock.call_at(time_s, partial(BroadcastReceiver(0, lane, clock).sample_carrier, 0, results.append))
    asyncio.run(medium.run_events(0, 10, False))
    assert results == expected
    assert rows["listening"] == [(0, time_s, 0.002) for time_s in (1.5, 2.5, 3.5)]
