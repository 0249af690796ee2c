"""After a restart in a large district, the C sensor listens before it fetches, as the Python sensor does."""

import ctypes
import random

import pytest

from tests.firmware.board import Status, get_small_settings
from tests.firmware.signal_sensors import CListener, create_idle_network
from tests.sensor import test_signal_scan as python_tests
from tests.sensor.signal_harness import HOUR_S, OCCASION_S
from tests.sensor.test_signal_scan import ACCESS_S, enlarge_district  # noqa: F401
from tests.sensor.test_wake_signal import jam_everything

RESTART_S, MAX_SCAN_S = 14.5 * HOUR_S, 2400


def create_byte_source(seed):
    """Only a scan draws 4 bytes at once, so both sensors get the same ones."""
    scan_rng, other_rng = random.Random(seed), random.Random(0)
    return lambda size_bytes: (scan_rng if size_bytes == 4 else other_rng).randbytes(size_bytes)


class ScanningSensor(CListener):
    def __init__(self, seed=0):
        self._draw_bytes = create_byte_source(seed)
        super().__init__(drift_ppm=20)
        self.run_until(RESTART_S)

    def cut_power(self):
        self.counter_origin_s, self.network.transmissions = self.network.clock.time_s, []
        self.receiver.sample_times_s.clear()
        assert self.start("maskvote_start_sensor") is Status.OK

    def list_fetch_times_s(self):
        return [item.time_s for item in self.network.transmissions if item.sensor_index == self.sensor_index]

    def _fill_random(self, buffer, size_bytes):
        ctypes.memmove(buffer, self._draw_bytes(size_bytes), size_bytes)


def run_python_scan(seed, disturb_network):
    """Return the times of the samples, and that of the first fetch."""
    network = create_idle_network(get_small_settings())
    agent = network.start_sensor(network.idle_sensors[0])
    network.clock.advance_time(RESTART_S - network.clock.time_s)
    disturb_network(network)
    (agent,) = python_tests.cut_power(network, [agent])
    agent.host.get_random_bytes = create_byte_source(seed)
    network.clock.advance_time(HOUR_S)
    return agent.listener.receiver.sample_times_s, network.transmissions[0].time_s


@pytest.mark.parametrize(
    ("seed", "fault"), [*((seed, lambda _: None) for seed in range(4)), (4, jam_everything)]
)
def test_a_single_sensor_fetches_after_the_same_samples(seed, fault):
    sensor = ScanningSensor(seed)
    fault(sensor.network)
    sensor.cut_power()
    sensor.run_until(RESTART_S + HOUR_S)
    sample_times_s, fetch_s = run_python_scan(seed, fault)
    assert sensor.receiver.sample_times_s == pytest.approx(sample_times_s, abs=0.05) and sample_times_s
    assert sensor.list_fetch_times_s()[0] == pytest.approx(fetch_s, abs=0.05)
    radio_s = sum(
        duration_s for time_s, duration_s in sensor.receiver.list_radio_intervals() if time_s >= RESTART_S
    )
    assert sensor.call("probe_get_used_bytes", 0) >= radio_s * 20000 / 8


def test_a_second_restart_before_a_reply_fetches_at_once_and_a_reply_allows_another_scan():
    sensor = ScanningSensor()
    for duration_s, is_fetched_at_once in (1, False), (HOUR_S, True), (1, False):
        sensor.cut_power()
        start_s = sensor.network.clock.time_s
        sensor.run_until(start_s + duration_s)
        assert any(time_s < start_s + 1 for time_s in sensor.list_fetch_times_s()) == is_fetched_at_once


def test_a_sensor_with_an_urgent_report_fetches_at_once():
    sensor = ScanningSensor()
    for _ in range(3):
        sensor.call("probe_add_batch", 5, 1, 200, 1, False, sensor.get_release_number())
    sensor.cut_power()
    sensor.run_until(RESTART_S + 1)
    assert sensor.list_fetch_times_s() and not sensor.receiver.sample_times_s


def test_the_header_of_a_restarted_district_spreads_the_fetch_and_gives_the_clock():
    sensor = ScanningSensor(seed=2)
    network = sensor.network
    agents = [network.start_sensor(index) for index in network.idle_sensors[1:150]]
    sensor.run_until(RESTART_S + 2 * HOUR_S)
    python_tests.cut_power(network, agents)
    sensor.cut_power()
    start_s = network.clock.time_s
    sensor.run_until(start_s + 8 * OCCASION_S)
    assert sensor.count_events("scan_ended") == 1 and not sensor.list_fetch_times_s()

    sensor.run_until(start_s + MAX_SCAN_S)
    assert not sensor.list_fetch_times_s()
    network.roll_back()
    sensor.run_until(start_s + MAX_SCAN_S + ACCESS_S + 8 * OCCASION_S)
    assert sensor.list_fetch_times_s() and sensor.get_release_number() == network.release.number


def test_only_the_first_fetch_after_a_silent_scan_says_that_the_sensor_has_restarted(monkeypatch):
    sensor, sensor_indexes = ScanningSensor(), []
    news = sensor.network.gateways[0].node.intake.signal_news
    monkeypatch.setattr(type(news), "_record_restart", lambda _, index, __: sensor_indexes.append(index))
    sensor.cut_power()
    sensor.run_until(RESTART_S + 48 * HOUR_S)
    assert sensor_indexes == [sensor.sensor_index] and len(sensor.list_fetch_times_s()) > 8
