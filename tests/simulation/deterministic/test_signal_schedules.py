"""Random faults and rollbacks in an idle fleet that listens for the wake-up signal, among injected frames.

Run more seeds with: python -m tests.simulation.deterministic.test_signal_schedules FIRST_SEED COUNT
"""

import sys

import pytest

from maskvote.cloud.state import commands
from maskvote.gateway.signal_occasions import OccasionBuilder
from maskvote.simulation.deterministic import deployment, schedule
from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.cluster import UNLIMITED_AIRTIME_S
from maskvote.training.plan_radio import RadioSettings
from tests.simulation.deterministic.test_idle_schedules import (
    CONVERGENCE_TIMEOUT_S,
    IdleConvergence,
    IdleSchedule,
)

CHECK_INTERVAL_S, POLL_INTERVAL_S = 16, 100
RADIO = RadioSettings(
    1e6,
    UNLIMITED_AIRTIME_S,
    max_datagram_bytes=deployment.MAX_DATAGRAM_BYTES,
    broadcast_address="127.255.255.255:2",
    poll_interval_s=POLL_INTERVAL_S,
    configured_check_interval_s=CHECK_INTERVAL_S,
)


class SignalSchedule(IdleSchedule):
    def run_phases(self):
        """Once every sensor has polled after the faults, one more rollback must arrive within two checks."""
        counts, cluster = super().run_phases(), self.cluster
        sensors = [
            sensor
            for index, sensor in enumerate(cluster.sensors[: cluster.deployment.gateway_count])
            if IdleConvergence(cluster, self._reader, set()).has_gateway(index)
        ]
        cluster.radio.loss_rate = 0.0
        cluster.scheduler.run_for(1.2 * POLL_INTERVAL_S)
        cluster.radio.send_datagram = lambda *_: None  # No poll can deliver it.
        number = cluster.log.release_number
        self._actions.operator.submit_command(commands.RollBack(0))
        cluster.wait_until(lambda: "no rollback" if cluster.log.release_number == number else None, 30)

        def find_lagging_sensor():
            names = [item.name for item in sensors if item.node.models.verified_release_number <= number]
            return f"the signal has not reached {names}" if names else None

        cluster.wait_until(find_lagging_sensor, 2 * CHECK_INTERVAL_S + 4)
        cluster.check_airtime()
        counts["signal_news"] = sum(sensor.host.counters["signal_news_received"] for sensor in sensors)
        return counts


def run_signal_schedule(seed):
    def create_deployment(*arguments):
        return deployment.create_deployment(*arguments[:4], RADIO)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(schedule, "Schedule", SignalSchedule)
        patch.setattr(schedule, "Convergence", IdleConvergence)
        patch.setattr(schedule, "CONVERGENCE_TIMEOUT_S", CONVERGENCE_TIMEOUT_S)
        patch.setattr(schedule, "create_deployment", create_deployment)
        patch.setattr(schedule, "FAULT_PHASE_S", 2.0 * CHECK_INTERVAL_S)
        patch.setattr(schedule, "MAX_CLOCK_DRIFT", 25e-6)  # Two clocks differ by up to 50 ppm.
        return schedule.run_schedule(seed)


@pytest.mark.parametrize("seed", range(3))
def test_the_signal_delivers_a_rollback_after_any_faults(seed):
    assert run_signal_schedule(seed)["signal_news"]


def test_a_gateway_that_sends_no_signal_is_caught(monkeypatch):
    monkeypatch.setattr(OccasionBuilder, "_is_release_news", lambda *_: False)
    with pytest.raises(ViolationError, match="the signal has not reached"):
        run_signal_schedule(0)


if __name__ == "__main__":
    first_seed, seed_count, failure_count = *map(int, sys.argv[1:]), 0
    for seed in range(first_seed, first_seed + seed_count):
        try:
            print(f"seed {seed}: {run_signal_schedule(seed)['signal_news']} news received", flush=True)
        except Exception as error:
            failure_count += 1
            print(f"seed {seed}: {error!r}", flush=True)
    print(f"{failure_count} of {seed_count} schedules failed")
    sys.exit(bool(failure_count))
