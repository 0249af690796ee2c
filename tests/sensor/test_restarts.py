"""A sensor that restarts between its wakes decides like one that keeps running."""

import itertools
import random

import pytest
from msgspec.structs import replace

from maskvote.protocol.field_messages import NIGHT_LENGTH_S, LabelValue
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.config import GatewayAddress
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.schedule import WakeScheduler
from maskvote.sensor.state import SensorStore
from tests.sensor.device_harness import Device, FieldNetwork, record_nights
from tests.sensor.radio_harness import LATENCY_S, SETTINGS, ProcessClock, RadioNetwork

LEAK_NIGHTS, QUIET_NIGHTS = [3] * 4, [-3] * 4


def create_field_network(**options):
    network = FieldNetwork(**options)
    network.clock.time_s = 100 * NIGHT_LENGTH_S
    network.commit_round()
    network.publish_release()
    return network


def record_wakes(seed, is_restarted):
    """Return each wake's time, and its result, gateways, release, labels and reported batches."""
    rng = random.Random(seed)
    network = create_field_network(max_datagram_bytes=rng.choice([64, 100, 1024]), period_s=400)
    if seed % 2:
        network.commit_round(is_training=False)
    device = Device(network, is_restarted, seconds_per_hour=3000)
    times_s, wakes, reachable, leak_count = [], [], {0, 1}, 0
    device.run_wake()
    for _ in range(60):
        if rng.random() < 0.3:
            reachable = rng.choice([{0, 1}, {0, 1}, {0}, {1}, set()])
        losses = {(gateway_index, rng.random() < 0.5) for gateway_index in (0, 1) if rng.random() < 0.4}

        def get_delays(item, reachable=reachable, losses=losses):
            is_lost = (key := (item.gateway_index, item.is_uplink)) in losses
            losses.discard(key)
            return [] if is_lost or item.gateway_index not in reachable else [LATENCY_S]

        network.get_delays, network.transmissions = get_delays, []
        if rng.random() < 0.1:
            if not network.version.is_training:
                network.commit_round()
            network.publish_release()
        if rng.random() < 0.1:
            network.labels += [rng.choice(list(LabelValue))] * (4 * leak_count - len(network.labels))
        if has_changed := rng.random() < 0.15:
            leak_count += 1
        margins = LEAK_NIGHTS if leak_count % 2 else QUIET_NIGHTS
        result = device.run_wake(lambda agent, m=margins, c=has_changed: c and record_nights(agent, m))
        gateways = list(dict.fromkeys(item.gateway_index for item in network.transmissions))
        labels = list(map(device.agent.journal.get_label, range(device.agent.journal.next_number)))
        times_s.append(network.transmissions[0].time_s)
        wakes.append((result, gateways, device.agent.release.number, labels, list(map(len, network.batches))))
    return times_s, wakes


@pytest.mark.parametrize("seed", range(12))
def test_restarts_change_no_gateway_choice_alarm_label_or_release(seed):
    (running_times_s, running), (restarted_times_s, restarted) = (record_wakes(seed, flag) for flag in (0, 1))
    assert restarted == running
    assert restarted_times_s == pytest.approx(running_times_s, abs=60)


def test_pacing_continues_after_a_restart():
    network = RadioNetwork(1, period_s=90, settings=replace(SETTINGS, round_count=100))
    device = Device(network, is_restarted=True, seconds_per_hour=6, max_duplicates=0)
    assert {device.run_wake() for _ in range(8)} == {WakeResult.VOTE_SAVED}
    assert network.version.number > 10


def test_a_sensor_with_one_gateway_remembers_that_a_delta_has_failed():
    network, options = RadioNetwork(), {"gateways": (GatewayAddress(0, ""),)}
    network.commit_round()
    network.run_wake(agent := network.boot_sensor(**options))
    publication = replace(agent.version.publication, levels=agent.version.publication.levels[::-1])
    agent.models.base = agent.models.version = replace(agent.version, publication=publication)
    agent.models._save_version()
    agent.host.flush()
    network.commit_round(changed_share=0.001)
    results = [network.run_wake(network.boot_sensor(**options)) for _ in range(2)]
    assert results == [WakeResult.UNREACHABLE, WakeResult.VOTE_SAVED]


@pytest.mark.parametrize(
    ("wall_time_s", "uptime_s", "can_power_off", "expected_s"),
    [
        (1300, 20, True, 300),  # a real-time clock, and an early boot
        (1003, 33, True, 3),  # no reboot
        (20, 20, True, 600),  # The wall clock was reset.
        (1025, 20, True, 600),  # It was saved at the shutdown.
        (20, 20, False, 0),
    ],
)
def test_the_planned_sleep_counts_only_if_the_wall_clock_has_not_run(
    wall_time_s, uptime_s, can_power_off, expected_s
):
    network = RadioNetwork()
    host = (agent := network.boot_sensor()).host

    def boot_clock(*times_s):
        host.schedule_clock, host.duration_clock = (
            ProcessClock(network.clock, time_s - network.clock.time_s) for time_s in times_s
        )
        return PersistentClock(SensorStore(host, 0))

    agent.clock = boot_clock(1000, 30)
    agent.clock.can_power_off, agent.next_wake_s = can_power_off, 630
    agent.stop()
    assert boot_clock(wall_time_s, uptime_s).get_time_s() == pytest.approx(1000 + expected_s)


def test_a_sleep_ends_in_time_although_its_timer_stopped_during_a_suspend():
    network, results = RadioNetwork(), []
    scheduler = WakeScheduler(agent := network.boot_sensor(), lambda _: None, results.append)
    scheduler.start()
    network.clock.advance_time(1)
    agent.host.duration_clock._offset_s += scheduler.get_sleep_s()
    scheduler.restart_timer()
    network.clock.advance_time(1)
    assert len(results) == 2


@pytest.mark.parametrize("drift_s", [-1, 1])
def test_the_daily_cross_check_happens_if_every_boot_has_about_the_same_wall_time(drift_s):
    network, boot_times_s = RadioNetwork(1), itertools.count(0, drift_s)
    network.commit_round(is_training=False)
    device = Device(network, True, lambda: next(boot_times_s) - network.clock.time_s)
    while not any(item.gateway_index for item in network.transmissions):
        device.run_wake()
        assert network.clock.time_s <= NIGHT_LENGTH_S + network.version.max_sleep_s
