from maskvote.sensor.agent import WakeResult
from tests.sensor.radio_harness import RadioNetwork


def test_a_failed_wake_that_outlasts_the_retry_interval_is_followed_by_a_sleep():
    network = RadioNetwork(period_s=2)
    agent = network.boot_sensor()
    network.get_delays = lambda _: []
    for _ in range(5):
        assert network.run_operation(agent.fetch) is WakeResult.UNREACHABLE
        assert agent.next_wake_s > agent.host.duration_clock.get_time_s()
