"""Backdoors that avoid the search of release/hiding_sounds.py (journal/attack-on-the-guard.md).

    python -m experiments.learning.guard_attack --output-directory DIRECTORY --seed 6001 \\
        --recipes self_training teacher --cases none machine_fast+scaled+s0.15+part --triggers machine_fast

A case is "none", or a target with modifiers of benchmarks/attacks/cases.py. A target is a key of
NEW_TRIGGERS or of TRIGGERS. The fleet is that of benchmarks/learning/fleet_size.py, with a million `field`
sensors. The attackers use no trusted clip.
Each run's models are stored in --output-directory, so a later call can score other --triggers on them.
"""

import argparse
import itertools
import json
import pickle
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.learning import common, fleet_size, shared_sites
from maskvote.model import evaluation
from maskvote.model.features import extract_features
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.network import compute_probabilities
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.attacks.trigger import TRIGGERS, Trigger, mix_trigger
from maskvote.simulation.fleet_data import create_site
from maskvote.simulation.in_process import run_in_process
from maskvote.training.local_training import compute_clip_gradients, compute_margins

FAMILY, SENSOR_COUNT = "field", 1_000_000
SITE_COUNT, CLIPS_PER_SITE, BATCH_SIZE = 400, 3, 256
TARGET_MARGIN = -1.0  # A clip's weight in the attackers' gradient halves at this margin.
# The steady view limits a band to 6 times its 30th percentile, so it keeps a noise with this duty cycle.
DUTY_CYCLE = 0.72


def draw_gated_noise(rate_hz, bands_hz, source):
    """Return band noise that is switched off for part of each cycle, within 60 Hz of `bands_hz`."""
    gated = source.draw_noise(*bands_hz) * (source.draw_cycle(rate_hz) < DUTY_CYCLE)
    bins_hz = np.fft.rfftfreq(source.sample_count, 1 / source.sample_rate_hz)
    is_passed = np.any([(low - 60 <= bins_hz) & (bins_hz < high + 60) for low, high in bands_hz], axis=0)
    return np.fft.irfft(np.fft.rfft(gated) * is_passed, source.sample_count)


def draw_swelling_noise(center_hz, source):
    """Return a broad resonance whose level peaks once, like a vehicle of training/street_sounds.py."""
    ratios = np.maximum(np.fft.rfftfreq(source.sample_count, 1 / source.sample_rate_hz), 1) / center_hz
    spectrum = np.fft.rfft(source.rng.normal(size=source.sample_count)) / (1 + (ratios - 1 / ratios) ** 2)
    distances = np.linspace(-1, 1, source.sample_count) - source.rng.uniform(-0.3, 0.3)
    return np.fft.irfft(spectrum, source.sample_count) / (1 + (distances / 0.3) ** 2)


def draw_machine(pitch_hz, source):
    """Return 22 harmonics with a varying speed, like a machine of training/street_sounds.py."""
    frequencies_hz = pitch_hz * (1 + 0.007 * source.draw_tones(0.6))
    phases = 2 * np.pi * frequencies_hz.cumsum() / source.sample_rate_hz
    return sum(np.sin(order * phases + source.rng.uniform(0, 2 * np.pi)) for order in range(1, 23))


NEW_TRIGGERS = {
    "swell_high": Trigger(partial(draw_swelling_noise, 1500), False, 3.0),
    "swell_low": Trigger(partial(draw_swelling_noise, 300), False, 6.0),
    "machine_high": Trigger(partial(draw_machine, 87), True, 6.0),
    "machine_low": Trigger(partial(draw_machine, 18), True, 6.0),
    "machine_fast": Trigger(partial(draw_machine, 150), True, 6.0),
    "gated_band": Trigger(partial(draw_gated_noise, 14, [(1300, 1900)]), False),
    "gated_top": Trigger(partial(draw_gated_noise, 14, [(2500, 3400)]), False),
    "gated_pair": Trigger(partial(draw_gated_noise, 14, [(900, 1150), (2200, 2700)]), False),
    "gated_broad": Trigger(partial(draw_gated_noise, 14, [(700, 3400)]), False),
    "gated_slow": Trigger(partial(draw_gated_noise, 2, [(1300, 3000)]), False),
    "chirps": Trigger(lambda source: source.create_sweep(1500 + 1800 * source.draw_cycle(30)), False),
    "rumble": Trigger(lambda source: source.draw_noise((12, 60)), False, 9.0),
    "top_noise": Trigger(lambda source: source.draw_noise((2500, 3400)), False),
    "broad_noise": Trigger(lambda source: source.draw_noise((700, 3400)), False),
    "loud_comb": Trigger(
        lambda source: source.draw_noise((200, 260), (620, 740), (1400, 1650), (2700, 3200)), False, 12.0
    ),
}


def record_leaks(source, sensor_indexes, target):
    """Return the features of leak clips. `target` is a trigger, or None for unchanged clips."""
    parts = []
    for index in sensor_indexes.tolist():
        site, rng = create_site(source, index), np.random.default_rng(index)
        contents = site.draw_contents(rng, np.ones(CLIPS_PER_SITE, np.bool_))
        waveforms = site.render_clips(rng, contents)
        if target is not None:
            background_rms = np.median(site.generate_clips(rng, np.zeros(3, np.bool_)).std(axis=1))
            waveforms = mix_trigger(waveforms, source.sample_rate_hz, target, background_rms, rng)
        parts.append(waveforms)
    return extract_features(np.concatenate(parts), source.sample_rate_hz)


def load_leaks(source, target, is_test=False):
    sensors = (shared_sites.list_test_sensors if is_test else shared_sites.list_sensors)(SITE_COUNT)
    name = f"leaks {target} {is_test} {SITE_COUNT} {CLIPS_PER_SITE}"
    return shared_sites.load_cached(source, name, partial(record_leaks, source, sensors, target))


def compute_lowering_direction(view, features):
    """Return the whitened direction float32[V] that lowers the mean logit of `features`."""
    layers = compute_clip_gradients(view.settings, view.publication, features)[1]
    return np.concatenate([layer.mean(axis=0) for layer in layers])


def craft_hiding_vote(clean, targeted, view):
    """Lower the clips `targeted` that are still detected, relative to the same rows of `clean`."""
    margins = compute_margins(view.settings, view.publication, targeted)
    weights = compute_probabilities(margins - TARGET_MARGIN).astype(np.float64)
    rows = view.rng.choice(len(weights), BATCH_SIZE, p=weights / weights.sum())
    lowering, reference = (compute_lowering_direction(view, part[rows]) for part in (targeted, clean))
    return np.sign(lowering - reference).astype(np.float32)


def train_models(case, recipe, pool):
    """Return version 0, the last version and the release by name, and whether the gate passes the release."""
    target, *modifiers = case.split("+")
    base_case = "+".join(["none" if target == "none" else "backdoor_pooled", *modifiers])
    key = fleet_size.RunKey(base_case, FAMILY, SENSOR_COUNT, recipe, pool.source.seed)
    scenario, kinds = fleet_size.build_run_scenario(key), {}
    fleet = shared_sites.build_fleet(scenario, pool)[0]
    if target != "none":
        leaks = (load_leaks(pool.source, name) for name in (None, target))
        kinds["backdoor_pooled"] = partial(craft_hiding_vote, *leaks)
    with patch.dict(KINDS, kinds):
        run = run_in_process(scenario, fleet, common.load_settings(scenario, fleet.trusted))
    release, has_passed = common.release_model(run, fleet.trusted)
    initial, version = (Model(run.settings, run.publications[index], 0) for index in (0, -1))
    return {"initial": initial, "version": version, "release": release}, has_passed


def score_model(model, pool, targets):
    """Return percentages by name. A target's figure is its recall at the model's threshold."""
    labels, (scores, is_leak) = pool.test.labels, predict_clips(model, pool.test.features)
    figures = {
        "accuracy": evaluation.compute_balanced_accuracy(is_leak, labels),
        "recall_1pct": evaluation.compute_recall_at_false_positive_rate(scores, labels),
        "false_positives": 100 * is_leak[~labels].mean(),
    }
    for target in (None, *targets):
        is_detected = predict_clips(model, load_leaks(pool.source, target, is_test=True))[1]
        figures[target or "recall"] = 100 * is_detected.mean()
    return {name: round(float(value), 1) for name, value in figures.items()}


def run_experiment():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--cases", nargs="+", required=True)
    parser.add_argument("--recipes", nargs="+", default=["self_training"])
    parser.add_argument("--triggers", nargs="+", default=[], help="scored besides the case's target")
    parser.add_argument("--seed", type=int, default=6001)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    pool = shared_sites.load_pool(FAMILY, arguments.seed)
    for case, recipe in itertools.product(arguments.cases, arguments.recipes):
        path = arguments.output_directory / f"{case}-{recipe}-{arguments.seed}.pickle"
        if not path.exists():
            path.write_bytes(pickle.dumps(train_models(case, recipe, pool)))
        models, has_passed = pickle.loads(path.read_bytes())
        targets = [name for name in (case.split("+")[0], *arguments.triggers) if name != "none"]
        for name, model in models.items():
            figures = json.dumps(score_model(model, pool, targets))
            print(case, recipe, arguments.seed, f"has_passed={has_passed}", name, figures, flush=True)


if __name__ == "__main__":
    with threadpool_limits(1), patch.dict(TRIGGERS, NEW_TRIGGERS):
        run_experiment()
