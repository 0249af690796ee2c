"""Estimators of a staged release's change in accuracy, under lying sensors (journal/staged-releases.md).

python -m experiments.stage_statistics
"""

from collections import defaultdict
from functools import partial

import numpy as np
from msgspec.structs import replace
from scipy.special import expit

from benchmarks.learning import common
from benchmarks.learning.gate import list_fleets
from benchmarks.stages import GAINS, MAX_DEPLOYED_GAP, TRIAL_COUNT
from maskvote.field.stage_comparison import count_possible_liars
from maskvote.model.model_file import Model, predict_clips
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

FAMILIES, SAMPLE_SIZE, FALSE_STOP_PERCENT = ("builtin", "independent_a", "independent_b", "field"), 200, 3
WORSE, BETTER = "5 worse", "0.5 to 3 better"


def trim_values(values):
    count = count_possible_liars(len(values))
    return np.sort(values)[count : len(values) - count]


def average_labels(estimate):
    return lambda differences: np.mean([estimate(row[~np.isnan(row)]) for row in differences])


def trim_jointly(differences, has_pools):
    has_clips = ~np.isnan(differences)
    values = np.nansum(differences / has_clips.sum(axis=1, keepdims=True), axis=0) / 2
    pools = (has_clips[1], ~has_clips[1]) if has_pools else (has_clips.any(axis=0),)
    return sum(pool.sum() * trim_values(values[pool]).mean() for pool in pools if pool.sum() > 10)


# By name: the function of the differences float[label, sensor], and whether those are of soft scores
ESTIMATORS = {
    "by label: mean": (average_labels(np.mean), False),
    "by label: mean, clipped to 25 points": (average_labels(lambda row: row.clip(-0.25, 0.25).mean()), False),
    "by label: mean, clipped to 10 points": (average_labels(lambda row: row.clip(-0.1, 0.1).mean()), False),
    "by label: signs": (average_labels(lambda row: np.sign(row).mean()), False),
    "by label: winsorized mean": (
        average_labels(lambda row: row.clip(*trim_values(row)[[0, -1]]).mean()),
        False,
    ),
    "by label: trimmed mean": (average_labels(lambda row: trim_values(row).mean()), False),
    "by label: trimmed mean of soft scores": (average_labels(lambda row: trim_values(row).mean()), True),
    "by sensor: trimmed mean": (partial(trim_jointly, has_pools=False), False),
    "by sensor: trimmed mean, leak holders apart": (partial(trim_jointly, has_pools=True), False),
    "by sensor: the same of soft scores": (partial(trim_jointly, has_pools=True), True),
}


def compute_accuracies(fleet, model):
    """Return float[is soft, label, sensor], which is NaN for a sensor without that label."""
    labels = np.concatenate([clips.labels for clips in fleet.train])
    cells = labels * len(fleet.train) + np.repeat(np.arange(len(fleet.train)), list(map(len, fleet.train)))
    margins = predict_clips(model, np.concatenate([clips.features for clips in fleet.train]))[0]
    margins = (margins - model.publication.threshold) * np.where(labels, 1, -1)
    scale = (np.median(margins[labels]) + np.median(margins[~labels])) / 2
    sums = [
        np.bincount(cells, values, 2 * len(fleet.train))
        for values in (margins > 0, expit(8 * margins / scale))
    ]
    return np.reshape(sums, (2, 2, -1)) / np.where(fleet.label_counts, fleet.label_counts, np.nan).T


def estimate_changes(family):
    scenario, rng = common.build_family_scenario("none+n400+d12", family, 1), np.random.default_rng(0)
    fleet, results = load_fleet_data(scenario, worker_count=1), defaultdict(list)
    settings = replace(common.load_settings(scenario, fleet.trusted), rule="mean")
    versions = (
        item
        for part in list_fleets(fleet)
        for item in run_in_process(scenario, part, settings).publications[::2]
    )
    values = np.array([compute_accuracies(fleet, Model(settings, item, 0)) for item in versions])
    totals = 100 * np.nanmean(values[:, 0], axis=2).mean(axis=1)
    gains, is_deployable = totals - totals[:, None], totals > totals.max() - MAX_DEPLOYED_GAP
    for case in (WORSE, BETTER):
        low, high, is_vouching = GAINS[case]
        pairs = np.argwhere((low < gains) & (gains < high) & is_deployable[:, None])
        for first, second in rng.choice(pairs, TRIAL_COUNT):
            differences = values[second] - values[first]
            liars = rng.permutation(len(fleet.train))[: len(fleet.train) // 10]
            differences[..., liars] = 0 * differences[..., liars] + (1 if is_vouching else -1)
            sample = differences[..., rng.permutation(len(fleet.train))[:SAMPLE_SIZE]]
            for name, (estimate, is_soft) in ESTIMATORS.items():
                results[name, case].append(estimate(sample[int(is_soft)]))
    return results


def run_experiment():
    with start_jobs(estimate_changes, FAMILIES, len(FAMILIES), 1) as pending:
        results = list(pending)
    for name in ESTIMATORS:
        worse, better = (
            np.concatenate([result[name, case] for result in results]) for case in (WORSE, BETTER)
        )
        print(f"| {name} | {np.mean(worse < np.percentile(better, FALSE_STOP_PERCENT)):.0%} |")


if __name__ == "__main__":
    run_experiment()
