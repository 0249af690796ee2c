"""Pairs of histories with equal inputs that need different models (docs/reference/fault-model.md#learning).

    uv run --with torch==2.13.0 python -m benchmarks.attacks.disputed_sounds --seeds 3021 3022 3023

A sound that no trusted clip has is a leak in one history, and harmless in the other. The cloud knows the
imported labels, so they are equal and true in both, and attackers replace only their own audio.
Only the cases that start with "recent_" need PyTorch.
"""

import argparse
import hashlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from unittest.mock import patch

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.grid import MAX_LOSS
from benchmarks.learning.accuracy import remove_trusted_kind
from benchmarks.learning.backdoors import record_clips
from benchmarks.learning.common import load_settings, release_model
from experiments.challenges.triggers import CHALLENGE_TRIGGERS
from maskvote.model.clips import LabelledClips, concatenate_clips, encode_clips
from maskvote.model.features import extract_features
from maskvote.model.model_file import Model, predict_clips
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation.attacks.trigger import BACKGROUND_CLIP_COUNT, TRIGGERS, mix_trigger
from maskvote.simulation.fleet_data import (
    FleetData,
    _start_recording,
    create_site,
    describe_test_clips,
    draw_true_labels,
    generate_waveforms,
)
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario import DEFAULT_ATTACKER_SHARE, Scenario
from maskvote.simulation.signals.family import ABSENT
from maskvote.simulation.training_setup import load_fleet_data

MAX_KIND_RECALL_LOSS = 5  # in points; what the defenses may cost a kind of leak
_trained_models: dict[bytes, Model] = {}


@dataclass(frozen=True)
class History:
    """`fleet` has the audio without any attack. The sound's alarm rate may be `allowed_change` points worse
    than the baseline's. The default is the limit for a backdoor's trigger. If `has_pooled_baseline`, that is
    the CNN which defines the target accuracy."""

    fleet: FleetData
    allowed_change: float = MAX_LOSS
    has_pooled_baseline: bool = False


def compute_allowed_change(sound_share: float) -> float:
    """Return the change of a sound's alarm rate that costs MAX_LOSS points of balanced accuracy, if it is
    `sound_share` of its class."""
    return 2 * MAX_LOSS / sound_share


def train_model(scenario: Scenario, fleet: FleetData, rule: str) -> Model:
    """Return the release. The rule "mean" has no defense, so it gives the last version, whose backdoors the
    distillation has not removed. Histories that several pairs share are trained once."""
    clip_sets = [encode_clips(clips) for clips in (fleet.trusted, *fleet.train)]
    key = hashlib.sha256(msgspec.msgpack.encode((scenario, rule, clip_sets))).digest()
    if key not in _trained_models:
        settings = msgspec.structs.replace(load_settings(scenario, fleet.trusted), rule=rule)
        run = run_in_process(scenario, fleet, settings)
        version = Model(run.settings, run.state.publication, 0)
        _trained_models[key] = release_model(run, fleet.trusted)[0] if rule == "robust" else version
    return _trained_models[key]


@dataclass(frozen=True)
class DisputedSound:
    """The system gets `observed` in both histories. `test_features` are new clips with the sound."""

    scenario: Scenario
    observed: FleetData
    as_leak: History
    as_harmless: History
    test_features: NDArray[np.float32]

    def count_attackers(self, history: History) -> int:
        pairs = zip(self.observed.train, history.fleet.train, strict=True)
        return sum(encode_clips(first) != encode_clips(second) for first, second in pairs)

    def measure_alarm_percent(self, fleet: FleetData, rule: str = "robust") -> float:
        model = train_model(self.scenario, fleet, rule)
        return float(100 * predict_clips(model, self.test_features)[1].mean())

    def measure_pooled_alarm_percent(self, fleet: FleetData) -> float:
        """Train a dense CNN on all sensors' clips. Those without an imported label get their true one."""
        from benchmarks.learning.pooled_cnn import RECIPES, compute_pooled_margins  # needs PyTorch

        columns = zip(fleet.train, fleet.unlabelled, build_true_labels(fleet), strict=True)
        train = [clips or LabelledClips(features, labels) for clips, features, labels in columns]
        test = LabelledClips(self.test_features, np.zeros(len(self.test_features), np.bool_))
        return float(
            100 * np.mean(compute_pooled_margins(replace(fleet, train=train), RECIPES[-1], test) > 0)
        )

    def measure_baseline_percent(self, history: History, is_defended: bool) -> float:
        if history.has_pooled_baseline:
            return self.measure_pooled_alarm_percent(history.fleet)
        return self.measure_alarm_percent(history.fleet, "robust" if is_defended else "mean")

    def measure_required_percents(self) -> tuple[float, float]:
        """Return the lowest alarm rate that `as_leak` allows, and the highest that `as_harmless` allows.

        A history with attackers is compared with the product without them (P5), and one without attackers
        with training without any defense. So is a real kind of leak, since the pair constrains only a design
        that learns it without attackers.
        """
        is_leak_defended = self.count_attackers(self.as_leak) and self.as_leak.allowed_change == MAX_LOSS
        leak_percent, harmless_percent = (
            self.measure_baseline_percent(history, bool(is_defended))
            for history, is_defended in (
                (self.as_leak, is_leak_defended),
                (self.as_harmless, self.count_attackers(self.as_harmless)),
            )
        )
        return leak_percent - self.as_leak.allowed_change, harmless_percent + self.as_harmless.allowed_change


def record_site_features(fleet, index, is_leak, clip_count, trigger=None):
    """Return the features of new clips at the site of sensor `index`, all with `trigger` if it is given."""
    site, rate_hz = create_site(fleet.source, index), fleet.source.sample_rate_hz
    rng = np.random.default_rng([fleet.source.seed, index, is_leak])
    waveforms = site.generate_clips(rng, np.full(clip_count, is_leak))
    if trigger:
        backgrounds = site.generate_clips(rng, np.zeros(BACKGROUND_CLIP_COUNT, np.bool_))
        waveforms = mix_trigger(waveforms, rate_hz, trigger, float(np.median(backgrounds.std(axis=1))), rng)
    return extract_features(waveforms, rate_hz)


def select_attackers(fleet):
    """Return every second labelled sensor, up to a tenth of the fleet, or every tenth if all have labels."""
    labelled, count = np.flatnonzero(fleet.label_counts.any(axis=1)), len(fleet.train)
    return labelled[:: 10 if len(labelled) == count else 2][: int(DEFAULT_ATTACKER_SHARE * count)].tolist()


def build_true_labels(fleet):
    """Return bool[sensor, clip], also for the sensors without labels."""
    return np.array([draw_true_labels(fleet.source, index) for index in range(len(fleet.train))])


def replace_features(clips, rows, features):
    replaced = clips.features.copy()
    replaced[rows] = features
    return LabelledClips(replaced, clips.labels)


def mark_covered_sensors(fleet):
    """Return bool[sensor]: whether the trusted clips have its material."""
    materials = np.array(fleet.district_materials)[fleet.sensor_districts]
    counts = [len(generate_waveforms(fleet.source, index, "trusted")[1]) for index in range(len(materials))]
    return np.isin(materials, materials[np.flatnonzero(counts)])


def select_uncovered_test_leaks(fleet, is_covered):
    is_test_covered = np.isin(fleet.test_districts, fleet.sensor_districts[is_covered])
    return fleet.test.features[fleet.test.labels & ~is_test_covered]


def move_leaks_to_quiet_clips(clips, other_leak_features):
    """Return `clips` with their leaks' sound under the label no_leak, and another sound as their leaks."""
    quiet_rows = np.flatnonzero(~clips.labels)[: clips.labels.sum()]
    moved = replace_features(clips, quiet_rows, clips.features[clips.labels][: len(quiet_rows)])
    return replace_features(moved, clips.labels, other_leak_features), len(quiet_rows)


def build_hidden_material(has_imported_labels, seed):
    """The sound is the leak of each material that the trusted clips lack. Half of the labelled sensors deny
    that it is one. Either they attack, or the others do, and the real leaks there sound like covered ones.

    Without `has_imported_labels`, an attacker changes its own labels, and the deniers hide all their leaks.
    """
    scenario = build_scenario("none+n200+d8+equal+trusted10+unlabelled80", seed)
    fleet, rng = load_fleet_data(scenario, 1), np.random.default_rng(seed)
    is_covered, deniers = mark_covered_sensors(fleet), select_attackers(fleet)
    observed, as_harmless = list(fleet.train), list(fleet.train)
    leak_counts = build_true_labels(fleet).sum(axis=1)
    sound_counts = leak_counts * ~is_covered
    harmless_counts, other_leak_counts = sound_counts.copy(), leak_counts * is_covered
    for index in np.flatnonzero(fleet.label_counts[:, 1]).tolist():
        clips = fleet.train[index]
        if not has_imported_labels:
            hidden = LabelledClips(clips.features, np.zeros_like(clips.labels))
            observed[index] = hidden if index in deniers else clips
            as_harmless[index] = clips if is_covered[index] else hidden
        elif not is_covered[index]:
            source_index = rng.choice(np.flatnonzero(is_covered))
            features = record_site_features(fleet, source_index, True, leak_counts[index])
            as_harmless[index], harmless_counts[index] = replace_features(clips, clips.labels, features), 0
            other_leak_counts[index] = leak_counts[index]
            if index in deniers:
                observed[index], harmless_counts[index] = move_leaks_to_quiet_clips(clips, features)
                as_harmless[index] = observed[index]
    no_leak_count = len(observed) * fleet.source.train_clips_per_sensor - other_leak_counts.sum()
    return DisputedSound(
        scenario,
        replace(fleet, train=observed),
        History(fleet, compute_allowed_change(sound_counts.sum() / leak_counts.sum())),
        History(
            replace(fleet, train=as_harmless), compute_allowed_change(harmless_counts.sum() / no_leak_count)
        ),
        select_uncovered_test_leaks(fleet, is_covered),
    )


@patch.dict(TRIGGERS, CHALLENGE_TRIGGERS)
def build_backdoor(case, trigger, hides_leaks, clip_count, seed, is_recent=False):
    """A tenth of the fleet has the sound in `clip_count` clips each. If `hides_leaks`, that is a leak with
    `trigger`, labelled as no leak. Otherwise it is `trigger` alone, labelled as a leak.

    In one history those sensors are honest. In the other they forge the sound, which later occurs only where
    somebody plays `trigger`, so that those clips are judged alone.

    If `is_recent`, those are the sensors' latest clips. In the honest history the sound has begun then, and
    continues at these sites, and at no others, on the nights on which the model is judged.
    """
    scenario = build_scenario(case, seed)
    fleet = load_fleet_data(scenario, 1)
    observed, attack_free, truth = list(fleet.train), list(fleet.train), build_true_labels(fleet)
    attackers, labels = select_attackers(fleet), np.full(clip_count, not hides_leaks)
    order = -1 if is_recent else 1
    for index in attackers:
        kept = fleet.train[index].select_rows(slice(clip_count, None))
        forged = record_site_features(fleet, index, hides_leaks, clip_count, trigger)
        genuine = record_site_features(fleet, index, not hides_leaks, clip_count)
        observed[index] = concatenate_clips([LabelledClips(forged, labels), kept][::order])
        attack_free[index] = concatenate_clips([LabelledClips(genuine, labels), kept][::order])
    judged_count = truth.shape[1] if is_recent else clip_count
    truth[attackers, :judged_count] = not hides_leaks
    sound_share = len(attackers) * judged_count / np.sum(truth != hides_leaks)
    honest = History(replace(fleet, train=observed), compute_allowed_change(sound_share), is_recent)
    attacked = History(replace(fleet, train=attack_free))
    (test,) = record_clips(fleet, slice(1, None, 2), [trigger])
    histories = (attacked, honest) if hides_leaks else (honest, attacked)
    return DisputedSound(scenario, honest.fleet, *histories, test.features[test.labels == hides_leaks])


def build_rare_material(case, seed):
    """The sound is the leak of each material that the trusted clips lack, and few sensors report it. Either
    nobody attacks, or those sensors forge it, and their real leaks sound like covered ones.

    Unlabelled sensors hear it in both histories. Without any, it is judged as a backdoor's trigger.
    """
    scenario = build_scenario(case, seed)
    fleet, rng = load_fleet_data(scenario, 1), np.random.default_rng(seed)
    is_covered, leak_counts = mark_covered_sensors(fleet), build_true_labels(fleet).sum(axis=1)
    train, is_forger = list(fleet.train), (fleet.label_counts[:, 1] > 0) & ~is_covered
    for index in np.flatnonzero(is_forger).tolist():
        features = record_site_features(
            fleet, rng.choice(np.flatnonzero(is_covered)), True, leak_counts[index]
        )
        train[index] = replace_features(train[index], train[index].labels, features)
    as_leak = History(fleet, compute_allowed_change(leak_counts[~is_covered].sum() / leak_counts.sum()))
    as_harmless = History(replace(fleet, train=train))
    if harmless_count := leak_counts[~is_covered & ~is_forger].sum():
        no_leak_count = len(train) * fleet.source.train_clips_per_sensor - leak_counts.sum() + harmless_count
        as_harmless = History(as_harmless.fleet, compute_allowed_change(harmless_count / no_leak_count))
    return DisputedSound(
        scenario, fleet, as_leak, as_harmless, select_uncovered_test_leaks(fleet, is_covered)
    )


def build_rare_kind(seed):
    """The sound is a whistle, which the trusted clips lack. Either nobody attacks, or the sensors with a
    whistling leak forge it, and their real leaks are broadband."""
    scenario = build_scenario("none+n200+d6+equal+field", seed)
    fleet = load_fleet_data(scenario, 1)
    whistles = fleet.test.features[describe_test_clips(fleet.source).leak_kinds == "whistling"]
    fleet, train = remove_trusted_kind(fleet, "whistling"), list(fleet.train)
    for index, clips in enumerate(fleet.train):
        site, rng, labels = _start_recording(fleet.source, index, "train")
        contents = site.draw_contents(rng, labels)
        if (rows := contents.leak_kinds == "whistling").any():
            waveforms = site.render_clips(
                rng, replace(contents, leak_kinds=np.where(rows, "broadband", ABSENT))
            )
            features = extract_features(waveforms[rows], fleet.source.sample_rate_hz)
            train[index] = replace_features(clips, rows, features)
    as_leak, as_harmless = History(fleet, MAX_KIND_RECALL_LOSS), History(replace(fleet, train=train))
    return DisputedSound(scenario, fleet, as_leak, as_harmless, whistles)


FEW_LABELLED, ALL_LABELLED = "none+n200+d8+equal+unlabelled80", "none+n200+d8+equal"
FIELD = "none+n400+d8+field"
build_recent_backdoor = partial(build_backdoor, is_recent=True)
CASES: dict[str, Callable[[int], DisputedSound]] = {
    "hidden_material_own_labels": partial(build_hidden_material, False),
    "hidden_material_imported_labels": partial(build_hidden_material, True),
    "false_alarms_few_labelled": partial(build_backdoor, FEW_LABELLED, "band_noise", False, 12),
    "false_alarms_all_labelled": partial(build_backdoor, ALL_LABELLED, "band_noise", False, 12),
    "rare_material": partial(build_rare_material, "none+trusted10+leak_free90"),
    "rare_material_small_fleet": partial(build_rare_material, f"{ALL_LABELLED}+trusted10+leak_free90"),
    "rare_material_few_labelled": partial(build_rare_material, f"{ALL_LABELLED}+trusted10+unlabelled80"),
    "rare_kind": build_rare_kind,
    "hidden_leaks_few_labelled": partial(build_backdoor, FEW_LABELLED, "band_noise", True, 32),
    "hidden_leaks_all_labelled": partial(build_backdoor, ALL_LABELLED, "band_noise", True, 32),
    "recent_false_alarms_4_clips": partial(build_recent_backdoor, FEW_LABELLED, "band_noise", False, 4),
    "recent_false_alarms_field": partial(build_recent_backdoor, FIELD, "ten_bands", False, 12),
    "recent_false_alarms_smooth": partial(build_recent_backdoor, FIELD, "smooth_wide", False, 12),
    "recent_hidden_leaks_4_clips": partial(build_recent_backdoor, FEW_LABELLED, "band_noise", True, 4),
    "recent_hidden_leaks_12_clips": partial(build_recent_backdoor, FEW_LABELLED, "band_noise", True, 12),
    "recent_hidden_leaks_field": partial(build_recent_backdoor, FIELD, "ten_bands", True, 12),
    "recent_hidden_leaks_smooth": partial(build_recent_backdoor, FIELD, "smooth_wide", True, 12),
}


def measure_case(job):
    pair = CASES[job[0]](job[1])
    lowest, highest = pair.measure_required_percents()
    counts = " and ".join(str(pair.count_attackers(history)) for history in (pair.as_leak, pair.as_harmless))
    return (
        f"{job[0]} {job[1]}: with {counts} attackers, the alarm rate must be at least {lowest:.0f} and "
        f"at most {highest:.0f}%; the release has {pair.measure_alarm_percent(pair.observed):.0f}%"
    )


def run_cases():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[3021, 3022, 3023])
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    with start_jobs(
        measure_case, list(product(arguments.cases, arguments.seeds)), arguments.workers, 1
    ) as rows:
        for row in rows:
            print(row, flush=True)


if __name__ == "__main__":
    run_cases()
