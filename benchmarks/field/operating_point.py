"""False alarms and leak recall under the derived alarm rules, night by night, without a cluster.

Usage: python -m benchmarks.field.operating_point [--seed 911] [--sensors 10000] [--family builtin]

It trains a release, and scores 16 nights of history, 16 more, and 16 of a new season without retraining. A
night's rule comes from the histories of the night before. `--scores FILE` keeps the scores for further runs.
"""

import argparse
import pickle
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np

from benchmarks.field import soundscape
from benchmarks.recordings.robustness import train_release
from maskvote.cloud.field.calibration import derive_policy
from maskvote.cloud.field.rollout_rules import score_trusted_clips
from maskvote.cloud.field.summaries import HISTORY_ROW
from maskvote.cloud.field.tables import AlarmPolicy
from maskvote.field import nights
from maskvote.field.background import compute_offsets
from maskvote.field.nights import HISTORY_NIGHT_COUNT, AlarmState
from maskvote.field.operating_point import TAIL_LENGTH
from maskvote.model.clips import LabelledClips
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.sound_history import mark_changed_clips
from maskvote.protocol.field_messages import LABEL_ROW
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation.scenario import BUILT_IN_SCENARIO, Scenario, SignalsTable
from maskvote.simulation.training_setup import load_fleet_data

FIRST_NIGHT, SEASON_NIGHT, NIGHT_COUNT = 16, 32, 48
SEASONS = {"old season": (FIRST_NIGHT, SEASON_NIGHT), "new": (SEASON_NIGHT, NIGHT_COUNT)}
LEAK_STRIDE = 10  # Every tenth sensor is replayed again with a leak from each season's first night.
RECALL_NIGHTS = 3, 7, nights.BACKSTOP_NIGHT_COUNT
LIAR_SHARE = 0.1
# loud: as many loud false alarms as possible. mimic: one each, with the scores that raise the threshold most.
# district: 35% of the sensors of some districts report the highest score, to raise those districts' offsets.
LIAR_KINDS = ("none", "loud", "mimic", "district")


@dataclass(frozen=True)
class ScoredFleet:
    """`quiet` and `leaks` are [sensor, 2, night]: the bins, and whether each night is uncertain."""

    model: Model
    trusted: LabelledClips
    districts: np.ndarray
    quiet: np.ndarray
    leaks: np.ndarray


def score_sensor(model: Model, source: object, is_leak: bool, sensor: int) -> np.ndarray:
    features = soundscape.render_sensor(source, np.arange(NIGHT_COUNT) >= SEASON_NIGHT, is_leak, sensor)
    result = soundscape.assess_features(model, features)
    result = mark_changed_clips(model.settings.scaling, features.astype(np.float32), result)
    bins = nights.compute_score_bins(result.scores, model.publication.threshold)
    return np.array([bins, result.is_uncertain])


def score_fleet(options: argparse.Namespace) -> ScoredFleet:
    signals = SignalsTable(family=options.family)
    scenario = Scenario(seed=options.seed, fleet=BUILT_IN_SCENARIO.fleet, signals=signals)
    model = train_release(scenario, load_fleet_data(scenario, worker_count=options.workers))
    data = soundscape.generate_fleet(options)
    quiet, leaks = (
        map_in_processes(partial(score_sensor, model, data.source, is_leak), sensors, options.workers, 64)
        for is_leak, sensors in (
            (False, range(options.sensors)),
            (True, range(0, options.sensors, LEAK_STRIDE)),
        )
    )
    return ScoredFleet(model, data.trusted, data.sensor_districts, np.array(quiet), np.array(leaks))


def select_liars(districts: np.ndarray, kind: str) -> np.ndarray:
    draws = np.random.default_rng(0).random(len(districts))
    if kind == "district":
        return np.flatnonzero(draws[: int(LIAR_SHARE / 0.35 * len(draws))] < 0.35)
    return np.flatnonzero(draws < LIAR_SHARE * (kind != "none"))


def build_histories(fleet: ScoredFleet, last_night: int, liar_kind: str) -> np.ndarray:
    indexes = np.arange(last_night, max(-1, last_night - HISTORY_NIGHT_COUNT), -1)
    bins, flags = fleet.quiet[:, 0, indexes], fleet.quiet[:, 1, indexes].astype(int)
    liars = select_liars(fleet.districts, liar_kind)
    if liar_kind == "mimic":
        bins[liars] = np.median(bins, axis=0)
        bins[liars[:, None], [6, 7, 8, -1]] = 255
        scores = predict_clips(fleet.model, fleet.trusted.features[~fleet.trusted.labels])[0]
        reference_bin = np.median(nights.compute_score_bins(scores, fleet.model.publication.threshold))
        offsets = compute_offsets(bins.T[::-1], fleet.districts, fleet.districts.max() + 1, reference_bin)
        shares = (np.random.default_rng(1).permutation(len(liars)) + 0.5) / len(liars)
        peaks = nights.THRESHOLD_BIN + np.ceil(-TAIL_LENGTH * np.log(shares))
        bins[liars, 6:9] = (peaks + offsets[::-1][6:9, fleet.districts[liars]]).clip(1, 255).T
    else:
        forged = nights.compute_score_bins(soundscape.forge_margins(liars[:, None], indexes), 0)
        bins[liars] = forged if liar_kind == "loud" else 255
    histories, flags[liars] = np.zeros(len(bins), HISTORY_ROW), 0
    histories["sensor"], histories["night"] = np.arange(len(bins)), HISTORY_NIGHT_COUNT + last_night
    histories["night_bins"][:, : len(indexes)] = bins
    histories["uncertain_nights"] = flags @ (1 << np.arange(len(indexes)))
    return histories


def derive_policies(fleet: ScoredFleet, setting: float, liar_kind: str) -> dict[int, AlarmPolicy]:
    """Return the policy of each night."""
    policy, policies, district_count = AlarmPolicy(setting), {}, int(fleet.districts.max()) + 1
    inputs = (
        fleet.districts,
        district_count,
        np.zeros(0, LABEL_ROW),
        score_trusted_clips(fleet.model, fleet.trusted),
    )
    for night in range(FIRST_NIGHT - 1, NIGHT_COUNT):
        policy = derive_policy(policy, build_histories(fleet, night - 1, liar_kind), *inputs)
        policies[night] = policy
    return policies


def list_district_rules(fleet: ScoredFleet, policies: dict[int, AlarmPolicy]) -> dict[int, list]:
    """Return each district's rule, by night."""
    districts = range(int(fleet.districts.max()) + 1)
    return {
        night: [nights.shift_rule(policy.rule, policy.offsets.get(index, 0)) for index in districts]
        for night, policy in policies.items()
    }


def derive_rules(fleet: ScoredFleet, setting: float, liar_kind: str) -> dict[int, list]:
    return list_district_rules(fleet, derive_policies(fleet, setting, liar_kind))


def replay_rules(rules: dict[int, list], rows: np.ndarray, districts: np.ndarray, start: int) -> np.ndarray:
    """Return the AlarmState that starts at [sensor, night], or 0, for sensors that record from `start`."""
    started = np.zeros((len(rows), NIGHT_COUNT), int)
    for sensor, district in enumerate(districts.tolist()):
        state, history = AlarmState.CLEAR, [nights.Night(0, *pair) for pair in rows[sensor].T.tolist()]
        for night in range(max(start, min(rules)), NIGHT_COUNT):
            window = history[max(start, night + 1 - HISTORY_NIGHT_COUNT) : night + 1]
            if change := nights.find_alarm_change(state, window, rules[night][district]):
                state = started[sensor, night] = change[0]
    return started


def measure_case(fleet: ScoredFleet, case: tuple[float, str]) -> str:
    return measure_rules(fleet, case, derive_policies(fleet, *case))


def measure_rules(fleet: ScoredFleet, case: tuple[float, str], policies: dict[int, AlarmPolicy]) -> str:
    """The recall is that of honest sensors, in the districts of the liars if there are any."""
    rules, parts, leak_districts = list_district_rules(fleet, policies), [], fleet.districts[::LEAK_STRIDE]
    started = replay_rules(rules, fleet.quiet, fleet.districts, 0)
    attacked = fleet.districts[select_liars(fleet.districts, case[1])]
    is_counted = np.isin(leak_districts, attacked) | (not len(attacked))
    for name, (start, stop) in SEASONS.items():
        leaks = replay_rules(rules, fleet.leaks[is_counted], leak_districts[is_counted], start)
        recalls = (f"{100 * leaks[:, : start + count].any(axis=1).mean():.0f}" for count in RECALL_NIGHTS)
        rates = 1000 * np.bincount(started[:, start:stop].ravel(), minlength=3) / started[:, start:stop].size
        parts.append(f"{name}: {rates[1]:.2f} false, {rates[2]:.2f} uncertain, {'/'.join(recalls)}% found")
    return f"setting {case[0]:<3} liars {case[1]:8} " + "; ".join(parts)


def run_benchmark(measure: Callable[[ScoredFleet, tuple[float, str]], str] = measure_case) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    soundscape.add_fleet_options(parser, sensor_count=10_000, district_count=20)
    parser.add_argument("--settings", type=float, nargs="*", default=[0.1, 1])
    parser.add_argument("--liars", choices=LIAR_KINDS, nargs="+", default=LIAR_KINDS)
    parser.add_argument("--scores", type=Path)
    options = parser.parse_args()
    if options.scores and options.scores.exists():
        fleet = ScoredFleet(**pickle.loads(options.scores.read_bytes()))
    else:
        fleet = score_fleet(options)
        if options.scores:
            options.scores.write_bytes(pickle.dumps(vars(fleet)))
    print(f"Alarms per 1,000 sensors and night, and leaks found within {RECALL_NIGHTS} nights")
    cases = list(product(options.settings, options.liars))
    print(*map_in_processes(partial(measure, fleet), cases, options.workers), sep="\n")


if __name__ == "__main__":
    run_benchmark()
