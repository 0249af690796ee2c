"""A sensor tells a step of the cloud's clock from one of its own, and revises only the former's offsets."""

import random
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from maskvote.protocol.sensor_messages import ClockReading
from maskvote.sensor.cloud_time import CloudTime
from maskvote.sensor.state import SensorStore
from maskvote.simulation.deterministic.disk import SimulatedDisk

START_S, HOUR_S = 1_900_000_000, 3600
ERRORS_S = [sign * size_s for sign in (-1, 1) for size_s in (600, HOUR_S, 26 * HOUR_S, 9000 * HOUR_S)]


class SampledSensor:
    def __init__(self, is_continuous):
        self.elapsed_s = self.error_s = self.gateway_boot_count = 0
        self._is_continuous = is_continuous
        host = SimpleNamespace(
            store=SimulatedDisk(),
            counters=Counter(),
            schedule_clock=SimpleNamespace(get_time_s=lambda: START_S + self.elapsed_s + self.error_s),
            duration_clock=SimpleNamespace(get_time_s=lambda: self.elapsed_s),
        )
        self._store = SensorStore(host, 0)
        self.cloud_time = CloudTime(self._store)

    def run_wake(self, sleep_s, cloud_error_s=0, gateway=0):
        """Return the measured offset. A sensor that keeps running gets no reading of the gateway's clock."""
        self.elapsed_s += sleep_s
        clock = (
            None
            if self._is_continuous
            else ClockReading(bytes([gateway, self.gateway_boot_count] * 2), self.elapsed_s)
        )
        if not self._is_continuous:
            self.cloud_time = CloudTime(self._store)
        self.cloud_time.add_sample(START_S + self.elapsed_s + cloud_error_s, (gateway, 0), clock)
        return self.cloud_time.offset_s


@pytest.mark.parametrize("is_continuous", [False, True])
@pytest.mark.parametrize("cloud_error_s", ERRORS_S)
@pytest.mark.parametrize("error_s", [0, 5 * HOUR_S])
def test_offsets_from_a_wrong_cloud_clock_are_revised_after_each_correction(
    is_continuous, cloud_error_s, error_s
):
    sensor = SampledSensor(is_continuous)
    sensor.error_s = error_s
    errors_s = np.repeat([0, cloud_error_s, 0, cloud_error_s, 0], 3).tolist()
    offsets_s = []
    for cloud_error_s in errors_s:
        offsets_s.append(sensor.run_wake(12 * HOUR_S, cloud_error_s))
        corrected_s = sensor.cloud_time.correct_offsets(np.array(offsets_s))
        assert corrected_s[0] == error_s
        assert cloud_error_s or set(corrected_s.tolist()) == {error_s}


@pytest.mark.parametrize("is_continuous", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_steps_of_the_sensors_own_clock_revise_no_offset(is_continuous, seed):
    rng, sensor, offsets_s = random.Random(seed), SampledSensor(is_continuous), []
    for _ in range(100):
        sensor.error_s = rng.choice([sensor.error_s, 0, rng.choice(ERRORS_S)])
        offsets_s.append(sensor.run_wake(rng.choice([5, 600, HOUR_S, 26 * HOUR_S]), gateway=rng.randrange(2)))
        assert sensor.cloud_time.correct_offsets(np.array(offsets_s)).tolist() == offsets_s


@pytest.mark.xfail(strict=True, reason="Without a third clock, this equals a backward step of the sensor's.")
def test_offsets_are_revised_after_a_forward_correction_during_which_both_gateways_restart():
    sensor = SampledSensor(is_continuous=False)
    offsets_s = [sensor.run_wake(12 * HOUR_S, -HOUR_S, gateway) for gateway in (0, 1, 0)]
    sensor.gateway_boot_count += 1
    offsets_s += [sensor.run_wake(12 * HOUR_S, 0, gateway) for gateway in (0, 1, 0)]
    assert not sensor.cloud_time.correct_offsets(np.array(offsets_s)).any()
