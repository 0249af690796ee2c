"""Test accuracy of the default schedule in one process: 1,000 sensors, 40% missing, the production filter.

    python benchmarks/federated_accuracy.py builtin independent_a --seeds 301 302 303

The fleets are those of pooled_baselines.py. In the attacked runs, 10% of the sensors are `adaptive`.
"""

import argparse
from functools import partial

from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario import BUILT_IN_SCENARIO, AggregationTable, Scenario, SignalsTable
from maskvote.simulation.training_setup import load_fleet_data

CONDITIONS = {
    "no attack": {},
    "attacked": {"attacks": BUILT_IN_SCENARIO.attacks},
    "attacked, rule=mean": {
        "attacks": BUILT_IN_SCENARIO.attacks,
        "aggregation": AggregationTable(rule="mean"),
    },
}


def measure_accuracies(fleet: FleetData, scenario: Scenario) -> str:
    run = run_in_process(scenario, fleet)
    cells = []
    for version, publication in enumerate(run.publications):
        _, is_leak = predict_clips(Model(run.settings, publication, version), fleet.test.features)
        cells.append(f"{version}: {compute_balanced_accuracy(is_leak, fleet.test.labels):.1f}")
    return ", ".join(cells)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("families", nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[301, 302, 303])
    parser.add_argument("--rounds", type=int, help="replaces the default schedule length")
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=list(CONDITIONS))
    arguments = parser.parse_args()
    for family in arguments.families:
        for seed in arguments.seeds:
            common = {"seed": seed, "fleet": BUILT_IN_SCENARIO.fleet, "signals": SignalsTable(family=family)}
            scenarios = [
                Scenario(rounds=arguments.rounds, **common, **CONDITIONS[name])
                for name in arguments.conditions
            ]
            measure = partial(measure_accuracies, load_fleet_data(scenarios[0]))
            for name, line in zip(
                arguments.conditions, map_in_processes(measure, scenarios, len(scenarios)), strict=True
            ):
                print(f"{family} seed {seed}, {name}, by version: {line}", flush=True)


if __name__ == "__main__":
    run_benchmark()
