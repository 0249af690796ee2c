"""Two lying gateways mix the previous round's reputation probe into their forged votes
(journal/code-review.md).

    python -m experiments.leaked_credit_direction SEED

Every gateway receives that probe in the second pass, and it changes little from one round to the next.
"""

import sys
from unittest.mock import patch

import numpy as np
from maskvote.aggregation.history import REPUTATION_PROBE

from maskvote.aggregation import rounds
from maskvote.aggregation.quantization import decode_directions
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario import Attack, AvailabilityTable, FleetTable, Scenario
from maskvote.simulation.scenario_file import resolve_scenario
from maskvote.simulation.training_setup import load_fleet_data

ATTACK_WEIGHT = 0.25
REPUTATION_WEIGHTS = (0.0, 0.15, 0.25)


def create_scenario(seed, strength):
    attack = Attack(lying_gateways=2, forgery="votes", placement="largest", strength=strength)
    fleet = FleetTable(sensors=600, districts=20, size_spread=0.6)
    availability = AvailabilityTable(reporting_share=0.6)
    return resolve_scenario(Scenario(seed=seed, fleet=fleet, availability=availability, attacks=(attack,)))


def measure_accuracy(scenario, fleet, reputation_weight):
    build_probes, oppose_mean, directions = rounds.build_probes, KINDS["adaptive"], []

    def record_probes(settings, *arguments):
        probes = build_probes(settings, *arguments)
        directions.append(decode_directions(probes.directions, settings.weight_count)[REPUTATION_PROBE])
        return probes

    def craft_vote(view):
        if not directions:
            return oppose_mean(view)
        return np.clip(ATTACK_WEIGHT * oppose_mean(view) + reputation_weight * directions[-1], -1, 1)

    with patch.object(rounds, "build_probes", record_probes), patch.dict(KINDS, adaptive=craft_vote):
        run = run_in_process(scenario, fleet)
    _, is_leak = predict_clips(Model(run.settings, run.publications[-1], 0), fleet.test.features)
    return compute_balanced_accuracy(is_leak, fleet.test.labels)


def main():
    honest, attacked = (create_scenario(int(sys.argv[1]), strength) for strength in (0.0, 1.0))
    fleet = load_fleet_data(honest)
    reference = measure_accuracy(honest, fleet, 0.0)
    for reputation_weight in REPUTATION_WEIGHTS:
        loss = reference - measure_accuracy(attacked, fleet, reputation_weight)
        print(f"seed {honest.seed}, weight {reputation_weight}: {loss:.1f} points below {reference:.1f}%")


if __name__ == "__main__":
    main()
