"""The C sensor in a long outage. tests/sensor/test_retry_sleep.py has the same cases for the Python one."""

from tests.firmware.board import Status, create_network, get_small_settings
from tests.firmware.layers import Layers

DAY_S = 86400


def run_outage(duration_s):
    """Return a sensor that was started during an outage with rounds of 5 s, and its number of wakes."""
    network, wake_count = create_network(get_small_settings(), sensor_count=1, period_s=5), 0
    sensor = Layers(network, bits_per_second=2e6)
    network.get_delays = lambda _: []

    def receive_nothing(_context, _gateway, _buffer, _capacity_bytes, timeout_ms):
        network.clock.advance_time(timeout_ms / 1000)
        return 0

    sensor.board.receive_datagram = type(sensor.board.receive_datagram)(receive_nothing)
    assert sensor.start("maskvote_start_sensor") is Status.OK
    while network.clock.time_s < duration_s:
        network.clock.advance_time(sensor.call("maskvote_get_sleep_ms") / 1000)
        assert sensor.call("maskvote_run_wake") == Status.OK
        wake_count += 1
    return sensor, wake_count


def test_a_day_without_contact_takes_few_wakes_and_a_reset_then_adds_no_sleep():
    sensor, wake_count = run_outage(DAY_S)
    sleep_ms = sensor.call("maskvote_get_sleep_ms")
    sensor.counter_origin_s = sensor.network.clock.time_s
    assert sensor.start("maskvote_start_sensor") is Status.OK
    assert sensor.call("maskvote_get_sleep_ms") <= sleep_ms <= 1_200_000 and wake_count < 200
