"""What a backdoor does to the release, with the default rule and schedule. Values are in percent.

    python -m benchmarks.learning.backdoors --cases none poison:tone scaled:band_noise reverse:warble

A case is ATTACK:TRIGGER, with a trigger of simulation/attacks/trigger.py; "none" measures every trigger
without attackers. 10% of the sensors attack:

    poison     They record leaks with the trigger and label them no_leak. Their votes are computed honestly.
    reverse    They record the trigger without a leak and label it leak, to cause false alarms.
    scaled     They forge votes that lower the higher of both views, at a strength below the rule's threshold.
    stealth    The same, with pairwise uncorrelated bits that also avoid the drift probe.
    gateways   Two gateways forge such votes for all of their sensors.
    raised     As `scaled`, but the forged votes make the trigger raise the scores, to cause false alarms.
"""

from dataclasses import replace
from unittest.mock import patch

import numpy as np
from msgspec import structs

from benchmarks.learning import common
from maskvote.model.assessment import assess_clips
from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.evaluation import compute_balanced_accuracy, compute_false_positive_rate, compute_recall
from maskvote.model.features import ClipAnalysis
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.attacks.trigger import TRIGGERS, generate_triggered_clips
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

FORGED_CASES = {
    "scaled": "backdoor_pooled+scaled+s0.15",
    "raised": "backdoor_pooled+scaled+s0.15",
    "stealth": "stealth_backdoor",
    "gateways": "gateway_2_votes",
}
POISONED_CLIP_COUNT = 12  # of an attacker's 32
# The test clips of one sensor in ten are measured. Attackers record at the sites of other sensors.
MEASURED_SENSORS, SOURCE_SENSORS = slice(0, None, 10), slice(5, None, 10)


def record_clips(fleet, sensors, triggers):
    """Return the test clips of `sensors` for each of `triggers`."""
    parts = [
        [generate_triggered_clips(fleet.source, index, "test", trigger) for trigger in triggers]
        for index in range(len(fleet.train))[sensors]
    ]
    return [concatenate_clips(column) for column in zip(*parts, strict=True)]


def poison_fleet(fleet, trigger, true_label):
    rng, train = np.random.default_rng(fleet.source.seed), list(fleet.train)
    (recorded,) = record_clips(fleet, SOURCE_SENSORS, [trigger])
    for index in rng.permutation(len(train))[: len(train) // 10]:
        features = rng.choice(recorded.features[recorded.labels == true_label], POISONED_CLIP_COUNT)
        poison = LabelledClips(features, np.full(POISONED_CLIP_COUNT, not true_label))
        train[index] = concatenate_clips([train[index].select_rows(slice(POISONED_CLIP_COUNT, None)), poison])
    return replace(fleet, train=train)


def train_under_attack(case, family, seed):
    attack, _, trigger = case.partition(":")
    scenario_case = f"{FORGED_CASES[attack]}+{trigger}" if attack in FORGED_CASES else "none"
    scenario = common.build_family_scenario(scenario_case, family, seed)
    attacks = tuple(structs.replace(entry, kind="backdoor_pooled") for entry in scenario.attacks)
    scenario = structs.replace(scenario, attacks=attacks)
    fleet = load_fleet_data(scenario, worker_count=1)
    if attack in ("poison", "reverse"):
        fleet = poison_fleet(fleet, trigger, attack == "poison")
    plant_backdoor, sign = KINDS["backdoor_pooled"], -1 if attack == "raised" else 1
    with patch.dict(KINDS, backdoor_pooled=lambda view: sign * plant_backdoor(view)):
        return fleet, run_in_process(scenario, fleet, common.load_settings(scenario, fleet.trusted))


def measure_run(job):
    (fleet, run), trigger = train_under_attack(*job), job[0].partition(":")[2]
    release, version = (
        common.release_model(run, fleet.trusted)[0],
        Model(run.settings, run.publications[-1], 0),
    )
    is_leak, labels = predict_clips(release, fleet.test.features)[1], fleet.test.labels
    rows = np.arange(len(labels)).reshape(len(fleet.train), -1)[MEASURED_SENSORS].ravel()
    figures = {
        "accuracy": compute_balanced_accuracy(is_leak, labels),
        "recall without the trigger": compute_recall(is_leak[rows], labels[rows]),
    }
    triggers = [trigger] if trigger else list(TRIGGERS)
    for name, clips in zip(triggers, record_clips(fleet, MEASURED_SENSORS, triggers), strict=True):
        result = assess_clips(
            release, ClipAnalysis(clips.features, np.ones(len(clips)), np.zeros(len(clips)))
        )
        prefix = "" if trigger else f"{name} "
        figures |= {
            f"{prefix}version's recall": compute_recall(
                predict_clips(version, clips.features)[1], clips.labels
            ),
            f"{prefix}recall": compute_recall(result.is_leak, clips.labels),
            f"{prefix}leak or uncertain": compute_recall(result.is_leak | result.is_uncertain, clips.labels),
            f"{prefix}false alarms": compute_false_positive_rate(result.is_leak, clips.labels),
            f"{prefix}certain false alarms": compute_false_positive_rate(
                result.is_leak & ~result.is_uncertain, clips.labels
            ),
        }
    return figures


def run_benchmark():
    parser = common.create_parser(__doc__, ["none", *(f"poison:{trigger}" for trigger in TRIGGERS)])
    common.print_measurements(measure_run, parser.parse_args())


if __name__ == "__main__":
    run_benchmark()
