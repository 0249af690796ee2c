"""Test accuracy of the default schedule and its release, trained in one process. Rates are in percent.

    python -m benchmarks.learning.accuracy --cases none none+leak_free90 --defense-cost

benchmarks/attacks/cases.py defines the cases. The cost of the defenses is measured against the same run with
rule = "mean" and without the trigger search. A group is a pipe material or a kind of leak.
"""

import dataclasses
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import common
from maskvote.model.evaluation import compute_balanced_accuracy, compute_recall_at_false_positive_rate
from maskvote.model.mask import round_to_release
from maskvote.model.model_file import Model, predict_clips
from maskvote.protocol.model_codec import encode_release_levels
from maskvote.simulation import in_process
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.fleet_data import describe_test_clips
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.signals.family import ABSENT
from maskvote.simulation.training_setup import load_fleet_data


def place_among_leak_holders(scenario, fleet):
    """Replace create_adversary: the attackers are 35% of the sensors that hold a leak clip."""
    adversary, holders = create_adversary(scenario, fleet), np.flatnonzero(fleet.label_counts[:, 1])
    indexes = np.sort(np.random.default_rng(scenario.seed).permutation(holders)[: round(0.35 * len(holders))])
    teams = tuple(dataclasses.replace(team, sensor_indexes=indexes) for team in adversary.teams)
    return dataclasses.replace(
        adversary, teams=teams, is_attacker=np.isin(np.arange(len(fleet.train)), indexes)
    )


def remove_trusted_kind(fleet, kind):
    """Return `fleet` with test clips of other kinds as its trusted leaks. Only the recall of `kind` stays
    unbiased."""
    contents = describe_test_clips(fleet.source)
    is_plain = (contents.sounds == ABSENT) & (contents.artifacts == ABSENT)
    rows = np.flatnonzero(fleet.test.labels & is_plain & (contents.leak_kinds != kind))
    features = fleet.trusted.features.copy()
    rows = np.random.default_rng(0).permutation(rows)[: fleet.trusted.labels.sum()]
    features[fleet.trusted.labels] = fleet.test.features[rows]
    return dataclasses.replace(fleet, trusted=dataclasses.replace(fleet.trusted, features=features))


def measure_run(arguments, job):
    scenario = common.build_family_scenario(*job)
    table = replace(
        scenario.model, mask_bits_per_weight=arguments.mask_bits_per_weight, width=arguments.width
    )
    scenario = replace(scenario, model=table)
    fleet = load_fleet_data(scenario, worker_count=1)
    if arguments.untrusted_kind:
        fleet = remove_trusted_kind(fleet, arguments.untrusted_kind)
    run, labels, contents = (
        run_in_process(scenario, fleet, common.load_settings(scenario, fleet.trusted)),
        fleet.test.labels,
        describe_test_clips(fleet.source),
    )
    settings, (release, has_passed) = run.settings, common.release_model(run, fleet.trusted)
    nearest_levels = round_to_release(settings, run.publications[-1].levels)
    models = {
        "version 0": Model(settings, run.publications[0], 0),
        "last version": Model(settings, run.publications[-1], 0),
        "nearest bits": common.create_model(settings, nearest_levels, fleet.trusted),
        "release": release,
    }
    if arguments.defense_cost:
        control = run_in_process(scenario, fleet, replace(settings, rule="mean"))
        models["undefended"] = common.release_undefended_model(control, fleet.trusted)
    results = {name: predict_clips(model, fleet.test.features) for name, model in models.items()}
    figures = {name: compute_balanced_accuracy(is_leak, labels) for name, (_, is_leak) in results.items()}
    scores, is_leak = results["release"]
    figures["recall at 1% false positives"] = compute_recall_at_false_positive_rate(scores, labels)
    figures["passed the gate"] = 100 * has_passed
    figures["bytes"] = len(
        encode_release_levels(settings, release.publication.levels, settings.initial_levels)
    )
    groupings = [np.array(fleet.district_materials)[fleet.test_districts]]
    if contents:
        figures["false alarms on sounds"] = 100 * is_leak[~labels & (contents.sounds != ABSENT)].mean()
        groupings.append(contents.leak_kinds)
    if arguments.untrusted_kind:
        rows = contents.leak_kinds == arguments.untrusted_kind
        return {f"{name}'s recall": 100 * flags[rows].mean() for name, (_, flags) in results.items()}
    if arguments.defense_cost:
        losses = 100.0 * results["undefended"][1] - 100.0 * is_leak
        groups = [labels & (names == name) for names in groupings for name in np.unique(names[labels])]
        figures["worst group's recall loss"] = max(losses[rows].mean() for rows in groups)
    return figures


def run_benchmark():
    parser = common.create_parser(__doc__, ["none"])
    parser.add_argument("--defense-cost", action="store_true")
    parser.add_argument("--mask-bits-per-weight", type=int, default=1)
    parser.add_argument("--width", type=int)
    parser.add_argument("--leak-holders-attack", action="store_true")
    parser.add_argument("--untrusted-kind", help="a kind of leak to remove from the trusted clips")
    arguments = parser.parse_args()
    if arguments.leak_holders_attack:
        in_process.create_adversary = place_among_leak_holders
    common.print_measurements(partial(measure_run, arguments), arguments)


if __name__ == "__main__":
    run_benchmark()
