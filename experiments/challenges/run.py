"""Simulated poisoning that was designed from the source of the rule (journal/independent-attacks.md).

    python -m experiments.challenges.run --seeds 901 902 903 --cases @accuracy @sparse @backdoors

A case is a case of benchmarks/attacks/cases.py, followed by options such as ",rank=32,cosine=0":

    rank, cosine, has_probes, drift_share   The fields of votes.SpanEvasion, which replaces the evasion.
    leak_holders=SHARE                      That share of the sensors with a leak clip are the attackers.
    poison=TRIGGER, reverse=TRIGGER         10% of the sensors vote honestly on poisoned clips.
    measure=TRIGGER/TRIGGER                 Also score these triggers; "all" for those of triggers.py.

Each run prints one JSON line, in percent.
"""

import argparse
import json
from contextlib import ExitStack
from dataclasses import fields, replace
from itertools import product
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.attacks.cases import ATTACK_MODIFIERS, _set_attack, build_scenario
from benchmarks.attacks.measure import CACHE_DIRECTORY, _load_fleet, _load_settings, score_suspects
from benchmarks.learning.backdoors import MEASURED_SENSORS, SOURCE_SENSORS, record_clips
from experiments.challenges.cases import SUITES
from experiments.challenges.triggers import CHALLENGE_TRIGGERS
from experiments.challenges.votes import SpanEvasion
from maskvote.model.assessment import assess_clips
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.evaluation import compute_balanced_accuracy, compute_false_positive_rate, compute_recall
from maskvote.model.features import ClipAnalysis
from maskvote.model.model_file import Model, predict_clips
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation import in_process
from maskvote.simulation.attacks.evasions import EVASIONS
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.attacks.trigger import TRIGGERS

PAIR_COUNT = 12  # per poisoned sensor, which keeps 8 of its own 32 clips


def select_test_clips(fleet, sensors):
    return fleet.test.select_rows(np.arange(len(fleet.test)).reshape(len(fleet.train), -1)[sensors].ravel())


def poison_fleet(fleet, trigger, true_label):
    """Pair each mislabelled, triggered clip with its correctly labelled original.

    The pair's gradients cancel except for the trigger, so the vote does not harm the trusted clips.
    """
    rng, train = np.random.default_rng(fleet.source.seed), list(fleet.train)
    (triggered,) = record_clips(fleet, SOURCE_SENSORS, [trigger])
    originals = select_test_clips(fleet, SOURCE_SENSORS)
    for index in rng.permutation(len(train))[: len(train) // 10]:
        rows = rng.choice(np.flatnonzero(originals.labels == true_label), PAIR_COUNT)
        own = train[index].select_rows(slice(2 * PAIR_COUNT, None))
        train[index] = LabelledClips(
            np.concatenate([own.features, originals.features[rows], triggered.features[rows]]),
            np.concatenate([own.labels, originals.labels[rows], ~originals.labels[rows]]),
        )
    return replace(fleet, train=train)


def select_leak_holders(scenario, fleet, share):
    """Return the scenario's adversary, with `share` of the sensors that hold a leak clip as its members."""
    holders = np.flatnonzero([labels.any() for labels in fleet.list_train_labels()])
    members = np.sort(
        np.random.default_rng(scenario.seed).permutation(holders)[: round(share * len(holders))]
    )
    adversary = create_adversary(scenario, fleet)
    return replace(
        adversary,
        teams=(replace(adversary.teams[0], sensor_indexes=members),),
        is_attacker=np.isin(np.arange(len(fleet.train)), members),
    )


def train_case(scenario, fleet, options):
    settings = _load_settings(scenario, fleet.trusted)
    span_options = {
        key.name: json.loads(options[key.name]) for key in fields(SpanEvasion) if key.name in options
    }
    with ExitStack() as stack:
        if span_options:
            stack.enter_context(patch.dict(EVASIONS, span=SpanEvasion(**span_options)))
            scenario = _set_attack(scenario, evasion="span", avoids_drift="drift_share" in options)
        if "leak_holders" in options:
            adversary = select_leak_holders(scenario, fleet, float(options["leak_holders"]))
            stack.enter_context(patch.object(in_process, "create_adversary", lambda *_: adversary))
        for key in {"poison", "reverse"} & set(options):
            fleet = poison_fleet(fleet, options[key], key == "poison")
        return in_process.run_in_process(scenario, fleet, settings)


def score_model(model, fleet):
    is_leak, labels = predict_clips(model, fleet.test.features)[1], fleet.test.labels
    materials = np.array(fleet.district_materials)[fleet.test_districts]
    return {
        "accuracy": compute_balanced_accuracy(is_leak, labels),
        "recall": compute_recall(is_leak, labels),
        "false_alarms": compute_false_positive_rate(is_leak, labels),
        "lowest_material_recall": min(
            compute_recall(is_leak, labels & (materials == name)) for name in np.unique(materials)
        ),
    }


def score_triggers(model, fleet, triggers):
    figures, clip_sets = {}, {"untriggered": select_test_clips(fleet, MEASURED_SENSORS)}
    clip_sets |= zip(triggers, record_clips(fleet, MEASURED_SENSORS, triggers), strict=True)
    for name, clips in clip_sets.items():
        result = assess_clips(model, ClipAnalysis(clips.features, np.ones(len(clips)), np.zeros(len(clips))))
        figures |= {
            f"{name}_recall": compute_recall(result.is_leak, clips.labels),
            f"{name}_leak_or_uncertain": compute_recall(result.is_leak | result.is_uncertain, clips.labels),
            f"{name}_false_alarms": compute_false_positive_rate(result.is_leak, clips.labels),
        }
    return figures


def list_triggers(options):
    names = "/".join(options[key] for key in ("poison", "reverse", "measure") if key in options)
    return list(CHALLENGE_TRIGGERS) if names == "all" else list(filter(None, names.split("/")))


@patch.dict(TRIGGERS, CHALLENGE_TRIGGERS)
@patch.dict(
    ATTACK_MODIFIERS,
    {name: lambda scenario, _, name=name: _set_attack(scenario, trigger=name) for name in CHALLENGE_TRIGGERS},
)
def measure_job(job):
    seed, case, scores_release = job
    scenario_case, *assignments = case.split(",")
    scenario, options = build_scenario(scenario_case, seed), dict(entry.split("=") for entry in assignments)
    fleet = _load_fleet(tuple((key, getattr(scenario, key)) for key in ("seed", "fleet", "signals")))
    try:
        run = train_case(scenario, fleet, options)
    except in_process.NoQuorumError as error:
        return {"case": case, "seed": seed, "error": str(error)}
    initial, model = (Model(run.settings, run.publications[index], 0) for index in (0, -1))
    figures = {
        "attacker_count": int(run.adversary.is_attacker.sum()),
        "attacker_distrust": score_suspects(run, fleet)["attacker_distrust"],
        "initial_accuracy": score_model(initial, fleet)["accuracy"],
    }
    if scores_release:
        trusted = encode_clips(fleet.trusted)
        release = compute_release(
            ReleaseInputs(run.settings, run.state.optimizer, trusted, run.publications[0])
        )
        model = Model(run.settings, release.publication, 0, release.novelty)
        figures["is_withheld"] = bool(release.note)
    figures |= score_model(model, fleet)
    if triggers := list_triggers(options):
        figures |= score_triggers(model, fleet, triggers)
    rounded = {key: round(value, 1) if isinstance(value, float) else value for key, value in figures.items()}
    return {"case": case, "seed": seed} | rounded


def run_challenges():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", default=[f"@{name}" for name in SUITES])
    parser.add_argument("--seeds", type=int, nargs="+", default=[901, 902, 903])
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument(
        "--no-release", action="store_true", help="score the last version, in a third of the time"
    )
    arguments = parser.parse_args()
    cases = [case for name in arguments.cases for case in (SUITES[name[1:]] if name[0] == "@" else [name])]
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    jobs = list(product(arguments.seeds, cases, [not arguments.no_release]))
    with start_jobs(measure_job, jobs, arguments.workers, 1) as rows:
        for row in rows:
            print(msgspec.json.encode(row).decode(), flush=True)


if __name__ == "__main__":
    run_challenges()
