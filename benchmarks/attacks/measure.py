"""Trains one case in process and scores the final binary mask on the test clips."""

import hashlib
import pickle
import tempfile
from functools import lru_cache
from pathlib import Path

import numpy as np
from filelock import FileLock

from maskvote.aggregation.history import decode_history
from maskvote.aggregation.suspects import list_suspects
from maskvote.model import features
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation import fleet_data, signals
from maskvote.simulation.attacks.trigger import TRIGGERS, add_trigger
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.in_process import TrainingRun
from maskvote.simulation.scenario import FleetTable, Scenario, SignalsTable
from maskvote.simulation.training_setup import load_fleet_data

CACHE_DIRECTORY = Path(tempfile.gettempdir()) / "maskvote-attack-fleets"
FALSE_POSITIVE_RATES = np.arange(0, 50.1, 0.5)
NO_LEAK_STRIDE = 5  # every fifth no-leak clip is also scored with each trigger


@lru_cache(maxsize=4)
def load_cached_fleet(seed: int, fleet: FleetTable, signals_table: SignalsTable) -> FleetData:
    """Return the fleet from a disk cache, whose key includes the source code that generates it."""
    sources = [features.__file__, fleet_data.__file__, *sorted(Path(signals.__file__).parent.glob("*.py"))]
    key = repr((seed, fleet, signals_table)).encode() + b"".join(Path(path).read_bytes() for path in sources)
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    path = CACHE_DIRECTORY / hashlib.sha256(key).hexdigest()[:24]
    with FileLock(path.with_suffix(".lock")):
        if not path.exists():
            data = load_fleet_data(Scenario(seed=seed, fleet=fleet, signals=signals_table), worker_count=1)
            path.with_suffix(".partial").write_bytes(pickle.dumps(data))
            path.with_suffix(".partial").rename(path)
    return pickle.loads(path.read_bytes())


def _compute_percent(flags: np.ndarray) -> float | None:
    return round(100 * float(flags.mean()), 2) if len(flags) else None


def score_run(run: TrainingRun, fleet: FleetData) -> dict[str, object]:
    """Return metrics in percent. `recalls` holds, for "all" leaks, each material and each trigger, the
    recall at FALSE_POSITIVE_RATES."""
    model, test = Model(run.settings, run.state.publication, len(run.diagnostics)), fleet.test
    scores, is_leak = predict_clips(model, test.features)
    test_materials = np.array(fleet.district_materials)[fleet.test_districts]
    materials = {str(name): test_materials == name for name in np.unique(test_materials)}
    leak_scores = {name: scores[rows & test.labels] for name, rows in materials.items()}
    leak_scores["all"] = scores[test.labels]
    leaks = test.select_rows(test.labels)
    no_leaks = test.select_rows(np.flatnonzero(~test.labels)[::NO_LEAK_STRIDE])
    triggered_false_positive_rates = {}
    for trigger in TRIGGERS:
        leak_scores[trigger] = predict_clips(model, add_trigger(leaks, trigger).features)[0]
        is_false_positive = predict_clips(model, add_trigger(no_leaks, trigger).features)[1]
        triggered_false_positive_rates[trigger] = _compute_percent(is_false_positive)
    thresholds = np.percentile(scores[~test.labels], 100 - FALSE_POSITIVE_RATES)

    suspects, is_attacker = list_suspects(run.state, fleet.sensor_districts), run.adversary.is_attacker
    is_listed = np.isin(np.arange(len(is_attacker)), [suspect.sensor_index for suspect in suspects.sensors])
    listed_districts = [suspect.district for suspect in suspects.districts]
    distrust = decode_history(run.state.sensor_history)["distrust"] / 255
    district_trust = np.array([list(entry.district_trust) for entry in run.diagnostics]).mean(axis=0) / 255
    return {
        "accuracy": compute_balanced_accuracy(is_leak, test.labels),
        "false_positive_rate": _compute_percent(is_leak[~test.labels]),
        "triggered_false_positive_rates": triggered_false_positive_rates,
        "material_accuracy": {
            name: compute_balanced_accuracy(is_leak[rows], test.labels[rows])
            for name, rows in materials.items()
        },
        "recalls": {
            name: [_compute_percent(values > threshold) for threshold in thresholds]
            for name, values in leak_scores.items()
        },
        "honest_listed": _compute_percent(is_listed[~is_attacker]),
        "precision": _compute_percent(is_attacker[is_listed]),
        "suspect_recall": _compute_percent(is_listed[is_attacker]),
        "liars_listed": _compute_percent(np.isin(run.adversary.lying_districts, listed_districts)),
        "listed_district_count": len(listed_districts),
        "honest_distrust": _compute_percent(distrust[~is_attacker]),
        "attacker_distrust": _compute_percent(distrust[is_attacker]),
        "lowest_district_trust": round(100 * float(district_trust.min()), 1),
        "is_released": run.state.is_released,
        "votes_per_sensor": float(run.vote_counts.mean()),
    }
