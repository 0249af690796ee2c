"""The C sensor in a long outage. tests/sensor/test_retry_sleep.py has the same case for the Python one."""

from tests.firmware.board import Status, create_network, get_small_settings
from tests.firmware.layers import Layers


def run_outage(duration_s):
    """Return a sensor that was started during an outage with rounds of 5 s."""
    network = create_network(get_small_settings(), sensor_count=1, period_s=5)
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
    return sensor


def test_a_reset_after_a_long_outage_waits_only_for_the_last_wakes_probes():
    sensor = run_outage(2 * 3600)
    sensor.counter_origin_s = sensor.network.clock.time_s
    assert sensor.start("maskvote_start_sensor") is Status.OK
    assert 0 < sensor.call("maskvote_get_sleep_ms") < 60_000
