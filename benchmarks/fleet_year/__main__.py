"""The command line of the fleet-year benchmark."""

import argparse
from fractions import Fraction
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.fleet_year.alarm_list import AlarmDispatcher, iterate_open_alarms
from benchmarks.fleet_year.crews import create_queue_strategy, run_crews
from benchmarks.fleet_year.fleets import CASES, RELEASE_NIGHT, load_fleet
from benchmarks.fleet_year.releases import RELEASE_SEEDS, create_release, load_trusted_scores
from maskvote.runtime.process_pool import count_usable_cores, map_in_processes

# The leaks of these nights are also scored alone, for a comparison with `standard` or `no_season`.
PERIODS = {"after the release": range(RELEASE_NIGHT, 180), "in the season": range(200, 290)}


def create_alarm_strategy(directory, fleet, visits_per_day):
    reports = fleet.score_bins, fleet.is_uncertain
    alarms = list(iterate_open_alarms(*reports, fleet.districts, load_trusted_scores(directory)))
    dispatcher = AlarmDispatcher(len(fleet.districts), visits_per_day, lambda s: fleet.neighbors[s].tolist())
    return lambda night, crews: dispatcher.iterate_visits(
        night, alarms[night], lambda sensor: crews.resume_nights[sensor] > night
    )


def measure_fleet(arguments, job):
    fleet = load_fleet(arguments.directory, *job)
    visits_per_day = Fraction(arguments.visits_per_million * len(fleet.districts), 10**6)
    factories = {
        "queue": create_queue_strategy,
        "alarms": partial(create_alarm_strategy, arguments.directory),
    }
    periods = {"": None} | (PERIODS if fleet.settings.night_count > 290 and arguments.periods else {})
    runs = {name: run_crews(fleet, factories[name](fleet, visits_per_day)) for name in arguments.lists}
    return {
        f"{name} {label}": crews.compute_score(period)
        for name, crews in runs.items()
        for label, period in periods.items()
    }


def print_scores(arguments):
    for case in arguments.cases:
        jobs = [(case, seed) for seed in arguments.seeds]
        results = map_in_processes(partial(measure_fleet, arguments), jobs, arguments.processes)
        for label in results[0]:
            scores = [result[label] for result in results]
            means = " ".join(f"{name}={np.mean([score[name] for score in scores]):.2f}" for name in scores[0])
            by_seed = "/".join(f"{score['in_14']:.1f}" for score in scores)
            print(f"{case} {label}: {means} in_14_by_seed={by_seed}", flush=True)


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["prepare", "measure"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[6001, 6002, 6003])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=["standard"])
    parser.add_argument("--lists", nargs="+", choices=["queue", "alarms"], default=["queue", "alarms"])
    parser.add_argument("--visits-per-million", type=int, default=200, help="per day")
    parser.add_argument("--periods", action="store_true", help="also score the season and the release alone")
    parser.add_argument("--processes", type=int, default=count_usable_cores())
    arguments = parser.parse_args()
    if arguments.action == "measure":
        print_scores(arguments)
        return
    from benchmarks.fleet_year.emulator import create_emulator

    arguments.directory.mkdir(parents=True, exist_ok=True)
    map_in_processes(partial(create_release, arguments.directory), RELEASE_SEEDS, arguments.processes)
    create_emulator(arguments.directory, arguments.processes)


if __name__ == "__main__":
    run_benchmark()
