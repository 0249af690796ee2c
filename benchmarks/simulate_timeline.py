"""Where `maskvote simulate` spends its wall time: seconds per step, in the controller and in a mean worker.

Run from the repository root: python -m benchmarks.simulate_timeline [SCENARIO.toml]
"""

import inspect
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from maskvote.simulation import execution, run
from maskvote.simulation.cluster.local_cluster import LocalCluster
from maskvote.simulation.round_driver import RoundDriver
from maskvote.simulation.sensor_driver import SensorDriver
from maskvote.simulation.sensors.pool import SensorPool
from maskvote.simulation.sensors.worker import SensorWorker

STEPS = {
    execution: ("fetch_overview", "check_history", "_write_results"),
    LocalCluster: ("__init__", "start", "fetch_statuses", "stop"),
    SensorPool: ("start", "run_steps", "stop"),
    RoundDriver: ("wait_for_start", "run_rounds", "roll_out_release"),
    SensorDriver: ("_craft_attack",),
    SensorWorker: ("run_step",),
}
durations_s = Counter()


def time_calls(owner, name):
    function, label = getattr(owner, name), f"{owner.__name__.rpartition('.')[2]}.{name}"

    def record_duration(target, started_s):
        counters = target._counters if owner is SensorWorker else durations_s
        counters[label] += time.monotonic() - started_s

    def call_function(target, *arguments):
        started_s, result = time.monotonic(), function(target, *arguments)
        record_duration(target, started_s)
        return result

    async def await_function(target, *arguments, **options):
        started_s, result = time.monotonic(), await function(target, *arguments, **options)
        record_duration(target, started_s)
        return result

    setattr(owner, name, await_function if inspect.iscoroutinefunction(function) else call_function)


def print_timeline(scenario_file):
    durations_s["imports"] = time.process_time()
    for owner, names in STEPS.items():
        for name in names:
            time_calls(owner, name)
    with tempfile.TemporaryDirectory() as directory:
        summary = run.run_scenario(scenario_file, output_directory=Path(directory), is_quiet=True).summary
    worker_count = summary["processes"]["sensor"]["process_count"]
    durations_s.update({name: total / worker_count for name, total in summary["counters"]["sensor"].items()})
    print({name: round(duration_s, 2) for name, duration_s in durations_s.items()})
    print(
        "median per round:", {name: round(row["p50"], 3) for name, row in summary["phase_latency_s"].items()}
    )
    print("CPU seconds:", {role: row["cpu_seconds"] for role, row in summary["processes"].items()})
    print("wall seconds after the imports:", summary["wall_seconds"])


if __name__ == "__main__":
    print_timeline(Path(sys.argv[1]) if len(sys.argv) > 1 else None)
