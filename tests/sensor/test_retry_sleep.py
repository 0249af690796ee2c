from maskvote.sensor.agent import WakeResult
from maskvote.sensor.schedule import WakeScheduler
from tests.sensor.radio_harness import RadioNetwork


def test_a_failed_wake_that_outlasts_the_retry_interval_is_followed_by_a_sleep():
    network = RadioNetwork(period_s=2)
    agent = network.boot_sensor()
    network.get_delays = lambda _: []
    for _ in range(5):
        assert network.run_operation(agent.fetch) is WakeResult.UNREACHABLE
        assert agent.next_wake_s > agent.host.duration_clock.get_time_s()


def test_a_day_without_contact_takes_few_wakes_and_a_reset_then_adds_no_sleep():
    network, results = RadioNetwork(1, period_s=5), []
    network.get_delays = lambda _: []
    WakeScheduler(agent := network.boot_sensor(), lambda _: None, results.append).start()
    network.clock.advance_time(86400)
    sleep_s = agent.next_wake_s - network.clock.time_s
    agent.stop()
    agent.host.flush()
    assert network.boot_sensor().budget.get_required_uptime_s() <= sleep_s <= 1200 and len(results) < 200
