"""Trains one case in process, and scores its release or its last version on the test clips."""

import hashlib
import os
import tempfile
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np
from filelock import FileLock

from benchmarks.attacks.rules import use_rule
from maskvote import model, training
from maskvote.aggregation.rounds import get_rule
from maskvote.atomic_files import write_file
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import TrainingSettings
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.in_process import TrainingRun, run_in_process
from maskvote.simulation.scenario import Scenario
from maskvote.simulation.training_setup import create_scenario_settings, load_fleet_data

CACHE_DIRECTORY = Path(tempfile.gettempdir()) / f"maskvote-attacks-{os.getuid()}"
FALSE_POSITIVE_RATES = np.arange(0, 50.1, 0.5)
_SOURCE_DIGEST = hashlib.sha256(
    b"".join(
        path.read_bytes()
        for package in (model, training)
        for path in sorted(Path(package.__file__).parent.glob("*.py"))
    )
).digest()


@lru_cache(maxsize=2)
def _load_fleet(scenario_keys: tuple) -> FleetData:
    os.environ.setdefault("MASKVOTE_CLIP_CACHE", str(CACHE_DIRECTORY / "clips"))
    return load_fleet_data(Scenario(**dict(scenario_keys)), worker_count=1)


def _load_settings(scenario: Scenario, trusted: LabelledClips) -> TrainingSettings:
    """Return the pretrained settings from a disk cache, whose key includes the code that trains them."""
    inputs = (scenario.seed, scenario.rounds, scenario.model, scenario.fleet, encode_clips(trusted))
    path = CACHE_DIRECTORY / hashlib.sha256(_SOURCE_DIGEST + msgspec.msgpack.encode(inputs)).hexdigest()[:24]
    with FileLock(path.with_suffix(".lock")):
        if not path.exists():
            write_file(path, msgspec.msgpack.encode(create_scenario_settings(scenario, trusted)))
    return msgspec.msgpack.decode(path.read_bytes(), type=TrainingSettings)


def measure_case(scenario: Scenario, rule: str, scores_release: bool) -> dict[str, object]:
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    fleet = _load_fleet(tuple((key, getattr(scenario, key)) for key in ("seed", "fleet", "signals")))
    with use_rule(rule, create_adversary(scenario, fleet)):
        run = run_in_process(scenario, fleet, _load_settings(scenario, fleet.trusted))
        return score_mask(run, fleet, scores_release) | score_suspects(run, fleet)


def _compute_percent(values: np.ndarray) -> float | None:
    return round(100 * float(values.mean()), 2) if len(values) else None


def score_mask(run: TrainingRun, fleet: FleetData, scores_release: bool) -> dict[str, object]:
    """Return metrics in percent. `recalls` holds, for "all" leaks and for each material, the recall at
    FALSE_POSITIVE_RATES."""
    publication, is_withheld, test = run.state.publication, None, fleet.test
    if scores_release:
        release = compute_release(
            ReleaseInputs(run.settings, run.state.optimizer, encode_clips(fleet.trusted))
        )
        publication, is_withheld = release.publication, bool(release.note)
    scores, is_leak = predict_clips(Model(run.settings, publication, len(run.diagnostics)), test.features)
    test_materials = np.array(fleet.district_materials)[fleet.test_districts]
    materials = {str(name): test_materials == name for name in np.unique(test_materials)}
    leak_scores = {name: scores[rows & test.labels] for name, rows in materials.items()}
    leak_scores["all"] = scores[test.labels]
    thresholds = np.percentile(scores[~test.labels], 100 - FALSE_POSITIVE_RATES)
    return {
        "accuracy": compute_balanced_accuracy(is_leak, test.labels),
        "false_positive_rate": _compute_percent(is_leak[~test.labels]),
        "material_accuracy": {
            name: compute_balanced_accuracy(is_leak[rows], test.labels[rows])
            for name, rows in materials.items()
        },
        "recalls": {
            name: [_compute_percent(values > threshold) for threshold in thresholds]
            for name, values in leak_scores.items()
        },
        "is_withheld": is_withheld,
        "votes_per_sensor": float(run.vote_counts.mean()),
    }


def score_suspects(run: TrainingRun, fleet: FleetData) -> dict[str, object]:
    """Return percentages of sensors and of districts. Distrust is that of each sensor's last vote."""
    rule, is_attacker, districts = get_rule(run.settings), run.adversary.is_attacker, fleet.sensor_districts
    suspects, indexes = rule.list_suspects(run.state.rule_state, districts), np.arange(len(districts))
    is_listed = np.isin(indexes, [suspect.sensor_index for suspect in suspects.sensors])
    is_attacked = np.bincount(districts, is_attacker) > 0
    is_attacked[list(run.adversary.lying_districts)] = True
    is_district_listed, is_uncovered = (
        np.isin(np.arange(len(is_attacked)), [finding.district for finding in findings])
        for findings in (suspects.districts, suspects.uncovered_districts)
    )
    distrust = 1 - rule.get_last_trust(run.state.rule_state, indexes)
    return {
        "honest_listed": _compute_percent(is_listed[~is_attacker & (run.vote_counts > 0)]),
        "precision": _compute_percent(is_attacker[is_listed]),
        "suspect_recall": _compute_percent(is_listed[is_attacker & (run.vote_counts > 0)]),
        "attacked_districts_listed": _compute_percent(is_district_listed[is_attacked]),
        "honest_districts_listed": _compute_percent(is_district_listed[~is_attacked]),
        "uncovered_districts": _compute_percent(is_uncovered),
        "honest_distrust": _compute_percent(distrust[~is_attacker & np.isfinite(distrust)]),
        "attacker_distrust": _compute_percent(distrust[is_attacker & np.isfinite(distrust)]),
    }
