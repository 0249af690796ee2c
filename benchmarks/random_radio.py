"""Runs `load-test` on random radio settings that the plan accepts, and compares each run with its plan.

    python -m benchmarks.random_radio OUTPUT_DIRECTORY --first-seed 6001 --count 20

Each run has a schedule of 4 rounds, and with --rollback then a rollback to version 0. A row gives the run's
hours and radio seconds, and in parentheses the plan's. The exit status is 1 after a violation or a stall.
"""

import argparse
import json
import shutil
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import tomli_w

from maskvote.errors import InputError, StalledError
from maskvote.protocol.cohorts import get_schedule
from maskvote.simulation.run import run_scenario
from maskvote.simulation.run_plan import plan_load_test
from maskvote.simulation.scenario_file import read_scenario, resolve_scenario
from maskvote.simulation.training_setup import create_registry, plan_scenario


def draw_scenario(seed: int) -> dict:
    """The largest district needs 10 to 100% of the airtime that a plan allows for the polls of a rollout."""
    rng = np.random.default_rng(seed)
    bits_per_second, duty_cycle = [(2400, 0.1), (4800, 0.1), (9600, 0.1), (9600, 0.025), (20000, 0.01)][
        seed % 5
    ]
    size = int(bits_per_second * duty_cycle * 10 ** rng.uniform(0, 1))
    return {
        "seed": seed,
        "rounds": 4,
        "fleet": {"district_sizes": [size, *rng.integers(size // 10, size // 2, 2).tolist()]},
        "availability": {"district_miss_rates": rng.choice([0.15, 0.4, 0.4, 0.6], 3).tolist()},
        "radio": {
            "bits_per_second": bits_per_second,
            "gateway_duty_cycle": duty_cycle,
            "seconds_per_hour": int(rng.choice([30, 40])),
            "channel_count": int(rng.choice([1, 2, 5])),
            "common_channel": bool(rng.random() < 0.7),
            "max_datagram_bytes": int(rng.choice([128, 255, 1024])),
            "loss_rate": float(rng.choice([0.05, 0.1, 0.15])),
            "loss_burst_s": float(rng.choice([0.1, 2.0])),
        },
    }


def run_seed(output_directory: Path, has_rollback: bool, seed: int) -> tuple[str, bool]:
    """Return the row, and whether the run has failed."""
    keys, path = draw_scenario(seed), output_directory / f"{seed}.toml"
    path.write_text(tomli_w.dumps(keys))
    row = f"| {seed} | {keys['fleet']['district_sizes']} | {list(keys['radio'].values())} |"
    scenario = resolve_scenario(read_scenario(path, None))
    plan = plan_load_test(scenario, str(path))
    registry = create_registry(plan.fleet)
    parameters, planner = plan_scenario(scenario, plan.parameters.settings, registry)
    try:
        planner.validate_schedule(schedule := get_schedule(parameters, registry))
    except InputError as error:
        return f"{row} refused: {str(error)[:60]} |", False
    estimate, directory = planner.estimate_cost(schedule), output_directory / str(seed)
    try:
        run_scenario(
            path, output_directory=directory, is_load_test=True, is_quiet=True, has_rollback=has_rollback
        )
    except StalledError as error:
        return f"{row} stalled: {error} |", True
    summary = json.loads((directory / "summary.json").read_text())
    shutil.rmtree(directory / "cluster")
    hours = [(item["training_duration_s"] or np.inf) / 3600 for item in summary["schedules"]]
    radio_s = summary["schedules"][0]["radio_seconds_mean_at_99_percent"] or np.inf
    row += f" {hours[0]:.1f} ({estimate.duration_s / 3600:.1f}) h |"
    row += f" {radio_s:.1f} ({estimate.radio_seconds_mean:.1f}) s |"
    row += f" rollback {hours[-1]:.1f} h |" * has_rollback
    return f"{row} {'; '.join(summary['violations'])} |", bool(summary["violations"])


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=6001)
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--rollback", action="store_true")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    seeds, has_failed = range(arguments.first_seed, arguments.first_seed + arguments.count), False
    with ProcessPoolExecutor(arguments.processes, get_context("spawn"), max_tasks_per_child=1) as pool:
        for row, is_failure in pool.map(
            partial(run_seed, arguments.output_directory, arguments.rollback), seeds
        ):
            print(row, flush=True)
            has_failed |= is_failure
    sys.exit(has_failed)


if __name__ == "__main__":
    run_benchmark()
