from collections import Counter
from types import SimpleNamespace

import numpy as np

from maskvote.gateway.radio_meter import BUCKET_DURATION_S, WINDOW_S, RadioMeter
from maskvote.protocol.backhaul_messages import MAX_CHANNEL_OCCUPANCY, RadioUse


def create_meter(bits_per_second=8000):
    clock = SimpleNamespace(time_s=0.0)
    return RadioMeter(bits_per_second, lambda: clock.time_s), clock


def test_a_round_that_a_command_ends_keeps_the_figures():
    meter, clock = create_meter()
    meter.add_bytes(0, 9000, listening_bytes=50)
    meter.add_bytes(1, 3000)
    for clock.time_s in (60.0, 61.0):
        meter.update_use(round_period_s=60, channel_count=2)
        assert meter.use == RadioUse(2, 12_000, 9000, 0.1, 12_050, 9050)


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
