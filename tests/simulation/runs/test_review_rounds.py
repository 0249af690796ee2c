"""Review rounds on real processes."""

import pytest

from maskvote.model.mask import compute_mask_hash
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data
from tests.simulation.scenario_runs import create_fault, load_scenario, run_scenario_keys

FLEET = {"sensors": 60, "districts": 3}


@pytest.mark.parametrize(
    ("unlabelled_share", "model"),
    [(0.7, {}), (1.0, {}), (0.7, {"model": {"recipe": "self_training", "width": 8}})],
)
def test_the_cluster_commits_the_masks_of_the_in_process_runner(tmp_path, unlabelled_share, model):
    summary = run_scenario_keys(
        tmp_path,
        is_load_test=False,
        rounds=8,
        fleet=FLEET,
        signals={"unlabelled_share": unlabelled_share},
        aggregation={"cohort_size": 24},
        attack=[{"kind": "hide_leaks", "share": 0.1}],
        **model,
    )
    scenario = load_scenario(tmp_path / "scenario.toml")
    run = run_in_process(scenario, load_fleet_data(scenario))
    assert summary["committed_rounds"] == 8 and run.settings.review_round_count
    assert [row["mask_sha256"] for row in summary["rounds"]] == list(
        map(compute_mask_hash, run.publications[1:])
    )


def test_review_rounds_survive_faults_at_their_start(tmp_path):
    faults = [
        create_fault(round_number, "commit", target, action, duration_s=1.0)
        for round_number, target, action in ((4, "cloud:leader", "kill"), (5, "gateway:1", "wipe_disk"))
    ]
    summary = run_scenario_keys(
        tmp_path, rounds=7, fleet=FLEET, signals={"unlabelled_share": 0.8}, fault=faults
    )
    vote_counts = [row["votes_counted"] for row in summary["rounds"]]
    assert len(vote_counts) == 7 and vote_counts[-1] > 2 * vote_counts[0]
