import pytest
from msgspec.structs import replace

from maskvote.protocol.sensor_messages import Section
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


def lower_sleep_limit(network, limit_s):
    """Commit a version that an uninvited sensor does not download."""
    network.limit_sleep = lambda _: None
    network.version = replace(network.version, max_sleep_s=limit_s)
    network.commit_round([], is_training=False)


def measure_longest_outage_sleep_s(network):
    """The sensor restarts first."""
    network.get_delays, sleeps_s, agent = lambda _: [], [], network.boot_sensor()
    for _ in range(120):
        assert network.run_operation(agent.fetch) is WakeResult.UNREACHABLE
        sleeps_s.append(agent.next_wake_s - network.clock.time_s)
        network.clock.advance_time(sleeps_s[-1])
    return max(sleeps_s)


@pytest.mark.parametrize("event", ["none", "gateway_restart", "release"])
def test_an_outage_follows_a_lowered_limit_on_the_sleep_without_a_download_of_its_version(event):
    network = RadioNetwork(20, cohort_size=10)
    network.run_operation((agent := network.boot_sensor()).fetch)
    lower_sleep_limit(network, 3000)
    if event == "gateway_restart":
        network.start_gateway(0, network.kill_gateway(0))
    network.run_operation(agent.fetch)
    if event == "release":
        network.publish_release()
        network.run_operation(agent.fetch)
        assert agent.release == network.release
    assert agent.version.number == 0 and agent.version.max_sleep_s > 20_000
    assert 2000 < measure_longest_outage_sleep_s(network) <= 3000


def test_a_forged_limit_on_the_sleep_causes_no_rapid_retries():
    network = RadioNetwork(20, cohort_size=10)
    lower_sleep_limit(network, 1)
    network.run_operation(network.boot_sensor().fetch)
    assert 400 < measure_longest_outage_sleep_s(network) <= 600


def test_a_gateway_announces_no_limit_that_the_sensor_has():
    network, replies = RadioNetwork(20, cohort_size=10), []
    agent = network.boot_sensor()
    network.run_operation(agent.fetch)
    network.commit_round([], is_training=False)
    updates = network.gateways[0].service._updates
    encode_reply = updates._encode_reply
    updates._encode_reply = lambda *arguments: replies.append(arguments[-1]) or encode_reply(*arguments)
    network.run_operation(agent.fetch)
    assert agent.version.number == 0 and [Section.SLEEP_LIMIT in sections for sections in replies] == [False]
