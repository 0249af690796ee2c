from maskvote.sensor.agent import WakeResult
from tests.sensor.radio_harness import RadioNetwork


def test_a_failed_wake_that_outlasts_the_retry_interval_is_followed_by_a_sleep():
    network = RadioNetwork(period_s=2)
    agent = network.boot_sensor()
    network.get_delays = lambda _: []
    for _ in range(5):
        assert network.run_operation(agent.fetch) is WakeResult.UNREACHABLE
        assert agent.next_wake_s > agent.host.duration_clock.get_time_s()


def test_a_reset_after_a_long_outage_waits_only_for_the_last_wakes_probes():
    network, radio = RadioNetwork(1, period_s=5), {"bits_per_second": 140_000}
    network.get_delays = lambda _: []
    network.start_scheduler(agent := network.boot_sensor(**radio))
    network.clock.advance_time(2 * 3600)
    agent.stop()
    agent.host.flush()
    assert network.boot_sensor(**radio).budget.get_required_uptime_s() < 60
