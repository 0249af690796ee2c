from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from maskvote.cloud.api.status import build_status
from maskvote.gateway.radio_meter import BUCKET_DURATION_S, WINDOW_S, RadioMeter
from maskvote.protocol import coap
from maskvote.protocol.backhaul_messages import DECODERS, MAX_CHANNEL_OCCUPANCY, RadioUse
from maskvote.protocol.sensor_messages import Unanswered, decode_unanswered, encode_unanswered
from tests.cloud.cluster_harness import Cluster
from tests.sensor.radio_harness import RadioNetwork
from tests.simulation.deterministic.scenarios import commit_rounds


def create_meter(bits_per_second=8000):
    clock = SimpleNamespace(time_s=0.0)
    meter = RadioMeter(bits_per_second, lambda: clock.time_s)
    meter.set_sensors(dict.fromkeys(range(5), Mock(is_primary=True)))
    return meter, clock


def test_a_round_that_a_command_ends_keeps_the_figures():
    meter, clock = create_meter()
    meter.add_bytes(0, 9000, listening_bytes=50)
    meter.add_bytes(1, 3000)
    for clock.time_s in (60.0, 61.0):
        meter.update_use(round_period_s=60, channel_count=2)
        assert meter.use == RadioUse(2, 12_000, 9000, 0.1, 12_050, 9050, {0: 9050, 1: 3000})


def test_a_primary_accepts_the_use_of_a_standby_whose_clock_has_decreased():
    meter, clock = create_meter()
    meter.set_sensors({7: Mock(index=0, is_primary=False)})
    for clock.time_s in (2 * BUCKET_DURATION_S + 5, 2 * BUCKET_DURATION_S - 5):
        meter.add_bytes(7, 100)
    data = msgspec.msgpack.encode(meter.take_standby_use(0))
    assert DECODERS["gateway", "gateway"].decode(data).sizes_bytes == {0: {7: 200}}


def test_hourly_figures_match_a_sum_over_every_datagram():
    (meter, clock), rng, datagrams = create_meter(), np.random.default_rng(1), []

    def sum_by_sensor(window_s):
        sizes = Counter()
        for time_s, sensor_index, size_bytes in datagrams:
            sizes[sensor_index] += size_bytes * (time_s > clock.time_s - window_s)
        return sizes.values()

    for _ in range(400):
        datagrams.append((clock.time_s, int(rng.integers(5)), int(rng.integers(1000))))
        meter.add_bytes(*datagrams[-1][1:])
        clock.time_s += rng.choice([1, 25, 300, 4000], p=[0.4, 0.4, 0.19, 0.01])
        meter.update_use(round_period_s=60, channel_count=1)
        low, high = sum_by_sensor(WINDOW_S - BUCKET_DURATION_S), sum_by_sensor(WINDOW_S)
        assert sum(low) <= meter.use.hourly_bytes <= sum(high)
        assert max(low) <= meter.use.hourly_max_sensor_bytes <= max(high)


def test_occupancy_stays_within_the_range_that_the_cloud_decodes():
    meter, clock = create_meter(bits_per_second=1e-9)
    meter.add_bytes(0, 100)
    clock.time_s = 1.0
    meter.update_use(round_period_s=1, channel_count=1)
    assert meter.use.channel_occupancy == MAX_CHANNEL_OCCUPANCY


@pytest.mark.parametrize(("loss_rate", "duplicate_rate"), [(0, 0), (0, 0.3), (0.3, 0.1)])
def test_hourly_figure_matches_the_transmitted_datagrams(monkeypatch, loss_rate, duplicate_rate):
    for name in ("LISTENING_BYTES", "UNANSWERED_LISTENING_BYTES"):
        monkeypatch.setattr(coap, name, 0)
    rng, shown_bytes, transmitted_bytes = np.random.default_rng(1), 0, 0
    for _ in range(40):
        network = RadioNetwork()
        network.get_delays = lambda _: (
            [0.01] * (rng.random() >= loss_rate) * (1 + (rng.random() < duplicate_rate))
        )
        agent = network.boot_sensor()
        for _ in range(4):
            network.run_wake(agent)
        for gateway in network.gateways.values():
            (meter := gateway.node.intake.radio_meter).update_use(round_period_s=60, channel_count=1)
            shown_bytes += meter.use.hourly_bytes
        transmitted_bytes += network.get_total_bytes()
    assert shown_bytes == pytest.approx(transmitted_bytes, rel=0.05)


def test_status_adds_the_use_of_a_sensor_at_both_of_its_gateways():
    cluster = Cluster(sensor_count=60)
    primary, standby = (gateway.node.intake.radio_meter for gateway in cluster.gateways[:2])
    primary.add_bytes(0, 7_000_000)
    standby.add_bytes(0, 4_000_000)
    for sensor_index in range(1, 60, 3):
        standby.add_bytes(sensor_index, 5_000_000)
    commit_rounds(cluster, 2)
    radio = build_status(cluster.leader).radio
    assert radio.hourly_max_s * radio.budget.bits_per_second / 8 == pytest.approx(11e6, rel=0.001)


def test_status_says_that_the_hour_is_partial_after_a_restart():
    cluster = Cluster()
    commit_rounds(cluster, 1)
    assert build_status(cluster.leader).radio.partial_gateway_count == len(cluster.gateways)
    for gateway in cluster.gateways[1:]:
        gateway.node.intake.radio_meter._start_s -= WINDOW_S
    commit_rounds(cluster, 2)
    assert build_status(cluster.leader).radio.partial_gateway_count == 1


def test_repeated_unanswered_airtime_counts_once_and_expires_by_its_age():
    meter, clock = create_meter()
    for fields in ((7, 50, 300), (7, 50, 300), (7, 50, 400), (8, 0, 400), (9, 60, 1)):
        meter.add_unanswered(0, decode_unanswered(encode_unanswered(Unanswered(*fields))), 30)
    assert meter.get_hourly_bytes(0) == 800
    clock.time_s = 600
    assert meter.get_hourly_bytes(0) == 400


def test_overstated_unanswered_airtime_adds_at_most_one_budget_per_hour():
    (meter, clock), rng = create_meter(), np.random.default_rng(1)
    for serial in range(200):
        clock.time_s += rng.uniform(0, 120)
        meter.add_unanswered(0, Unanswered(serial, int(rng.integers(60)), 2**21 - 1), hourly_budget_s=30)
        meter.update_use(round_period_s=60, channel_count=1)
        assert meter.use.hourly_bytes == 30_000
    meter.add_unanswered(1, Unanswered(0, 0, 400), hourly_budget_s=30)
    meter.add_bytes(0, 100)
    assert [meter.get_hourly_bytes(index) for index in (0, 1)] == [30_100, 400]


def test_an_unanswered_wake_is_reported_once_after_a_power_off():
    network = RadioNetwork(1)
    for delays in ([], [0.01], [0.01]):
        network.get_delays = lambda _, delays=delays: delays
        network.run_wake(network.boot_sensor())
    shown_bytes = sum(item.node.intake.radio_meter.get_hourly_bytes(0) for item in network.gateways.values())
    lost_count = sum(1 if item.is_uplink else -1 for item in network.transmissions)
    assert lost_count >= 2  # Each costs 0.02 s more listening than the harness charges.
    assert 8 * shown_bytes / 20000 == pytest.approx(network.get_worst_hour_s() + 0.02 * lost_count, rel=0.01)


def test_hourly_figure_includes_requests_that_no_gateway_heard():
    network = RadioNetwork(1)
    network.get_delays = lambda item: [0.01] * item.gateway_index
    network.run_wake(network.boot_sensor())
    shown_bytes = sum(item.node.intake.radio_meter.get_hourly_bytes(0) for item in network.gateways.values())
    assert 8 * shown_bytes / 20000 >= 0.99 * network.get_worst_hour_s()
