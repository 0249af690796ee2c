"""Disables parts of the slow-backhaul design, to show what each one gains (journal/slow-backhaul.md).

python -m experiments.slow_backhaul_parts paced window announcements suspension
"""

import argparse

import pytest

from benchmarks.slow_backhaul import measure_rounds
from maskvote.cloud.gateways import transfer_estimator
from maskvote.gateway import copy_queue
from maskvote.gateway.replication import Replicator
from maskvote.sensor.agent import SensorAgent
from tests.simulation.deterministic import test_slow_backhaul as burst

PATCHES = {
    "transfer_time": (transfer_estimator, "TRANSFER_MARGIN", 0),
    "window": (copy_queue, "MIN_WINDOW_SIZE", 10**9),
    "announcements": (Replicator, "_schedule_announcement", lambda *_: None),
    "suspension": (Replicator, "suspend_backlog", lambda *_: None),
}
BIT_RATE = 20e3


def measure_burst(monkeypatch):
    """2,600 sensors vote 5 s before the deadline, and none resends its vote to the standby."""
    run_vote = SensorAgent._run_vote

    def run_first_vote(agent, vote, clients, on_done, is_second_copy=False):
        run_vote(agent, vote, [] if is_second_copy else clients, on_done, is_second_copy)

    monkeypatch.setattr(SensorAgent, "_run_vote", run_first_vote)
    monkeypatch.setattr(burst, "DISTRICT_SIZES", (2000, 150, 150, 150, 150))
    cluster = burst.run_until_deadline(monkeypatch, [BIT_RATE] * 5, burst_lead_s=5.0)
    yield {"commit_s": round(burst.measure_commit_s(cluster), 1), "counted": len(cluster.log.counted)}


def measure_paced_rounds(_):
    sizes = [7000, 500, 500, 500, 500]
    return measure_rounds(
        argparse.Namespace(district_sizes=sizes, bits_per_second=BIT_RATE, rounds=3, seed=1)
    )


if __name__ == "__main__":
    workloads = {"paced": measure_paced_rounds, "burst": measure_burst}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=workloads)
    parser.add_argument("disabled", nargs="*", help=f"any of {', '.join(PATCHES)}")
    arguments, monkeypatch = parser.parse_args(), pytest.MonkeyPatch()
    for name in arguments.disabled:
        monkeypatch.setattr(*PATCHES[name])
    for row in workloads[arguments.workload](monkeypatch):
        print(row)
