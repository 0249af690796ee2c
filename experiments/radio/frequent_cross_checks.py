"""A sensor that fetches from both gateways within each longest sleep, so that a liar delays no release.

Run from the repository root: python -m experiments.radio.frequent_cross_checks (journal/sleep-limit.md)
"""

from contextlib import ExitStack
from unittest import mock

from maskvote.protocol.coap import LISTENING_BYTES
from maskvote.sensor import failover
from maskvote.sensor.agent import SensorAgent
from tests.sensor.device_harness import Device
from tests.sensor.radio_harness import RadioNetwork
from tests.sensor.test_gateway_checks import withhold_releases

SEED, DAY_S, DAY_COUNT, RELEASE_COUNT = 3031, 86400, 30, 20
SLEEP_COUNT = 0.99  # The rest of the longest sleep is for the download.


def enable_frequent_checks(stack):
    pace_wake = SensorAgent._pace_wake

    def limit_wake(agent):
        """A check that this wake has left overdue has found no budget, and must cause no busy loop."""
        pace_wake(agent)
        for check_s in map(agent._link.failover.get_check_time_s, agent._link.clients):
            if check_s > agent._wake_s:
                agent.next_wake_s = min(agent.next_wake_s, check_s + 1)

    stack.enter_context(mock.patch.object(failover, "CROSS_CHECK_SLEEP_COUNT", SLEEP_COUNT))
    stack.enter_context(mock.patch.object(SensorAgent, "_pace_wake", limit_wake))


def start_idle_device(is_restarted):
    network = RadioNetwork(1, seed=SEED)
    network.commit_round(is_training=False)
    (device := Device(network, is_restarted)).run_wake()
    network.transmissions.clear()
    return network, device


def measure_idle_day(is_restarted):
    """Return the wakes and the radio seconds of a mean day."""
    (network, device), wake_count = start_idle_device(is_restarted), 0
    while network.clock.time_s < DAY_COUNT * DAY_S:
        device.run_wake()
        wake_count += 1
    listening_bytes = LISTENING_BYTES * sum(item.is_uplink for item in network.transmissions)
    day_count = network.clock.time_s / DAY_S
    return wake_count / day_count, 8 * (network.get_total_bytes() + listening_bytes) / 20000 / day_count


def measure_worst_delay(is_restarted):
    """Return it in longest sleeps, while the primary withholds each release."""
    (network, device), delays_s = start_idle_device(is_restarted), []
    withhold_releases(network)
    for _ in range(RELEASE_COUNT):
        network.commit_round(is_training=False)
        network.publish_release()
        start_s = network.clock.time_s
        while device.agent.release != network.release:
            device.run_wake()
        delays_s.append(network.clock.time_s - start_s)
    return max(delays_s) / network.version.max_sleep_s


if __name__ == "__main__":
    print("| Design | --once | Wakes a day | Radio seconds a day | Worst delay, longest sleeps |")
    for design in ("product", "frequent checks"):
        with ExitStack() as patches:
            if design != "product":
                enable_frequent_checks(patches)
            for is_once in (False, True):
                (wakes, radio_s), delay = measure_idle_day(is_once), measure_worst_delay(is_once)
                print(f"| {design} | {is_once} | {wakes:.1f} | {radio_s:.2f} | {delay:.2f} |")
