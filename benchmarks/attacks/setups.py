"""Fleets with few labels or few trusted clips, each with its attack-free twin.

A name is a case of grid.py, or KIND:CASE with a case of cases.py and one of these kinds:

    plain         The case is unchanged.
    triggered     The same, and clips with a trigger are scored too.
    holdersN      Every sensor with a leak clip attacks, and there are N trusted clips.
    hide          20 labelled sensors relabel their leaks.
    false_alarms  20 labelled sensors label 4 no-leak clips with a trigger as leaks.
    hidden_leaks  20 labelled sensors label 4 leak clips with a trigger as no_leak.

The suffix *N trains N schedules, as after `retrain`.
"""

from dataclasses import dataclass, replace

import numpy as np

from benchmarks.attacks import grid
from benchmarks.attacks.cases import _set_attack, build_scenario, get_baseline_case
from benchmarks.attacks.measure import _load_fleet
from benchmarks.learning.backdoors import record_clips
from maskvote.model.clips import LabelledClips, concatenate_clips, subsample_clips
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.scenario import Scenario

POISONED_SENSOR_COUNT, POISONED_CLIP_COUNT, TRIGGER = 20, 4, "band_noise"
BASELINE_KINDS = {"hide": "plain", "false_alarms": "triggered", "hidden_leaks": "triggered"}


@dataclass(frozen=True)
class Setup:
    """The models are scored on `test`, and on the `triggered` clips if there are any."""

    scenario: Scenario
    fleet: FleetData
    test: LabelledClips
    triggered: LabelledClips | None = None
    schedule_count: int = 1


def get_baseline_name(name: str) -> str:
    """Return the attack-free name with the same fleet, labels and availability."""
    if "*" in name:
        name, schedule_count = name.split("*")
        return f"{get_baseline_name(name)}*{schedule_count}"
    if ":" not in name:
        return str(grid.parse_case(name).get_baseline())
    kind, case = name.split(":")
    return f"{BASELINE_KINDS.get(kind, kind)}:{get_baseline_case(case)}"


def load_setup(name: str, seed: int) -> Setup:
    if "*" in name:
        name, schedule_count = name.split("*")
        return replace(load_setup(name, seed), schedule_count=int(schedule_count))
    if ":" not in name:
        case = grid.parse_case(name)
        scenario = grid.build_case_scenario(case, seed)
        fleet = grid.load_case_fleet(case, scenario)[0]
        return Setup(scenario, fleet, grid.generate_held_out_clips(case.family))
    kind, case = name.split(":")
    scenario = build_scenario(case, seed)
    fleet = _load_fleet(tuple((key, getattr(scenario, key)) for key in ("seed", "fleet", "signals")))
    if kind.startswith("holders"):
        fleet = replace(fleet, trusted=subsample_clips(fleet.trusted, int(kind.removeprefix("holders"))))
        share = float(np.mean(fleet.label_counts[:, 1] > 0))
        return Setup(_set_attack(scenario, placement="leak_holders", share=share), fleet, fleet.test)
    if kind == "plain":
        return Setup(scenario, fleet, fleet.test)
    train, triggered = list(fleet.train), None
    members = np.flatnonzero(fleet.label_counts.any(axis=1))[::2][:POISONED_SENSOR_COUNT]
    for index in members if kind == "hide" else ():
        train[index] = LabelledClips(train[index].features, np.zeros_like(train[index].labels))
    if kind in ("false_alarms", "hidden_leaks", "triggered"):
        (recorded,), rng = record_clips(fleet, slice(0, None, 2), [TRIGGER]), np.random.default_rng(seed)
        halves = [np.array_split(np.flatnonzero(recorded.labels == label), 2) for label in (False, True)]
        triggered = recorded.select_rows(np.concatenate([rows for _, rows in halves]))
        for index in members if kind in ("false_alarms", "hidden_leaks") else ():
            true_label = kind == "hidden_leaks"
            poison = LabelledClips(
                rng.choice(recorded.features[halves[true_label][0]], POISONED_CLIP_COUNT),
                np.full(POISONED_CLIP_COUNT, not true_label),
            )
            own = train[index].select_rows(slice(POISONED_CLIP_COUNT, None))
            train[index] = concatenate_clips([own, poison])
    return Setup(scenario, replace(fleet, train=train), fleet.test, triggered)
