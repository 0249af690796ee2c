"""Runs the metered fleet, or checks its record. __init__.py describes the run."""

import argparse
from pathlib import Path

from benchmarks.metered_fleet.checks import run_checks
from benchmarks.metered_fleet.fleet_run import FleetRun

if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m benchmarks.metered_fleet", description=__doc__)
    parser.add_argument("action", choices=("run", "check"))
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--duration-s", type=float, default=3780, help="of the metered time")
    parser.add_argument("--seed", type=int, default=4001, help="of the losses and kills")
    arguments = parser.parse_args()
    if arguments.action == "run":
        FleetRun(arguments.output_directory.resolve(), arguments.seed).run_fleet(arguments.duration_s)
    raise SystemExit(run_checks(arguments.output_directory))
