"""A new cluster that starts from another fleet's release, at the rate of `retrain` or at the full rate.

    python -m experiments.start_from_model --families builtin --seeds 901

It prints the new fleet's test accuracy (journal/start-from-model.md).
"""

from unittest.mock import patch

from benchmarks.learning.common import build_family_scenario, create_parser, release_model
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import predict_clips
from maskvote.provisioning.planning import adopt_model, create_restarted_state
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation import in_process
from maskvote.simulation.training_setup import load_fleet_data

SOURCE_SEED_OFFSET = 100


def compare_starts(job):
    case, family, seed = job

    def train_release(scenario, fleet, settings=None):
        return release_model(in_process.run_in_process(scenario, fleet, settings), fleet.trusted)[0]

    source, scenario = (
        build_family_scenario(case, family, value) for value in (seed + SOURCE_SEED_OFFSET, seed)
    )
    imported, fleet = train_release(source, load_fleet_data(source)), load_fleet_data(scenario)
    settings = adopt_model(imported, fleet.trusted, None)
    models = {"imported": imported, "no model": train_release(scenario, fleet)}
    models["full rate"] = train_release(scenario, fleet, settings)
    state = create_restarted_state(settings, fleet.trusted, imported)
    with patch.object(in_process, "initialize_state", return_value=state):
        models["restart rate"] = train_release(scenario, fleet, settings)
    accuracies = {
        name: round(
            compute_balanced_accuracy(predict_clips(model, fleet.test.features)[1], fleet.test.labels), 1
        )
        for name, model in models.items()
    }
    return f"{family} seed {seed}: {accuracies}"


if __name__ == "__main__":
    options = create_parser(__doc__, ["none"]).parse_args()
    jobs = [
        (case, family, seed)
        for case in options.cases
        for family in options.families
        for seed in options.seeds
    ]
    with start_jobs(compare_starts, jobs, options.workers) as lines:
        for line in lines:
            print(line, flush=True)
