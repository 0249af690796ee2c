"""After a restart in a large district, sensors listen first, and the signal spreads their fetches."""

import numpy as np
import pytest

from maskvote.protocol.reports import Batch, BatchSource
from maskvote.training import plan_signal
from tests.sensor.signal_harness import HOUR_S, OCCASION_S, SignalNetwork
from tests.sensor.test_wake_signal import get_worst_hour_s, jam_everything

ACCESS_S = 2 * HOUR_S


@pytest.fixture(autouse=True)
def enlarge_district(monkeypatch):
    """The harness has 2,000 sensors, of which few run, so the channel is taken to need more time for them."""
    monkeypatch.setattr(plan_signal, "MIN_ACCESS_S", 0)
    monkeypatch.setattr(plan_signal, "ACCESS_MARGIN", ACCESS_S / (2000 * 0.116 / 0.15))


def start_fleet(sensor_count):
    network = SignalNetwork()
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(13 * HOUR_S)
    agents = [network.start_sensor(index) for index in network.idle_sensors[:sensor_count]]
    network.clock.advance_time(HOUR_S)
    assert all(agent.release == network.release for agent in agents)
    return network, agents


def cut_power(network, agents):
    """All restart at once, with new clocks."""
    network.transmissions, advance_time = [], network.clock.advance_time
    network.clock.advance_time = lambda _: None
    offset_s = -network.clock.time_s
    agents = [network.start_sensor(agent.sensor_index, 20, clock_offset_s=offset_s) for agent in agents]
    network.clock.advance_time = advance_time
    return agents


def list_first_fetches_s(network, start_s):
    times_s = {item.sensor_index: item.time_s for item in network.transmissions[::-1]}
    return np.sort(list(times_s.values())) - start_s


def test_a_district_that_restarts_spreads_its_fetches_and_gets_a_rollback_meanwhile():
    network, agents = start_fleet(300)
    start_s, agents = network.clock.time_s, cut_power(network, agents)
    network.clock.advance_time(5 * OCCASION_S)
    assert len(network.events["district_restarted"]) == 1
    assert len(network.events["scan_ended"]) + len(list_first_fetches_s(network, start_s)) >= 300
    assert len(list_first_fetches_s(network, start_s)) < 90
    network.clock.advance_time(-(network.clock.time_s + 60) % (2 * HOUR_S))
    network.roll_back()
    network.clock.advance_time(60 + 2 * OCCASION_S)
    assert all(agent.release == network.release for agent in agents)
    network.clock.advance_time(2400 + ACCESS_S)
    times_s = list_first_fetches_s(network, start_s)
    assert not np.any((times_s > 6 * OCCASION_S) & (times_s < 2400))  # The signal takes that airtime.
    assert len(times_s) == 300 and 0.3 * ACCESS_S < np.median(times_s) - 2400 < 0.6 * ACCESS_S


def test_a_release_during_the_power_cut_arrives_with_the_header_however_old():
    network, agents = start_fleet(100)
    for agent in agents:
        agent.scheduler.stop()
    network.roll_back()
    network.clock.advance_time(20 * HOUR_S)
    agents = cut_power(network, agents)
    network.clock.advance_time(8 * OCCASION_S)
    assert all(agent.release == network.release for agent in agents)
    assert sum(agent.host.counters["signal_news_received"] for agent in agents) > 50


@pytest.mark.parametrize("prepare", [lambda _: None, jam_everything])
def test_a_single_sensor_fetches_after_its_scan_within_its_budget(prepare):
    network, agents = start_fleet(1)
    prepare(network)
    start_s, (agent,) = network.clock.time_s, cut_power(network, agents)
    network.clock.advance_time(HOUR_S)
    assert (
        agent.listener.receiver.sample_times_s[0] < start_s + 1 and not network.events["district_restarted"]
    )
    assert 0 < list_first_fetches_s(network, start_s)[0] < 8 * OCCASION_S
    assert get_worst_hour_s(network, agent) <= 0.45 * 30


def test_a_fetch_that_reaches_no_gateway_ends_the_scan():
    network, agents = start_fleet(1)
    (agent,) = cut_power(network, agents)
    network.kill_gateway(0)
    network.kill_gateway(1)
    network.clock.advance_time(1)
    agent.timing.advance_wake(0)
    agent.scheduler.restart_timer()
    network.clock.advance_time(HOUR_S)
    assert len(agent.listener.receiver.sample_times_s) <= 8


def test_a_second_restart_before_a_reply_fetches_at_once():
    network, agents = start_fleet(1)
    agents = cut_power(network, agents)
    network.clock.advance_time(1)
    assert not network.transmissions
    cut_power(network, agents)
    network.clock.advance_time(1)
    assert network.transmissions


def test_a_sensor_with_an_urgent_report_fetches_at_once():
    network, (agent,) = start_fleet(1)
    for _ in range(3):
        stamp = agent.journal.get_stamp()
        agent.journal.add_batch(
            Batch(BatchSource.STAMPS, stamp, stamp, 1, score_bin=200, positive_count=1),
            network.release.number,
        )
    agent.host.flush()
    cut_power(network, [agent])
    network.clock.advance_time(1)
    assert network.transmissions
