"""Pairs of histories with equal inputs that need different models (docs/reference/fault-model.md#learning).

A sound that no trusted clip has is a leak in one history, and harmless in the other. The sensors report the
same labels in both. A history's attackers are the sensors whose report differs from its truth.
"""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.grid import MAX_LOSS
from benchmarks.learning.accuracy import remove_trusted_kind
from benchmarks.learning.backdoors import record_clips
from maskvote.model.clips import LabelledClips
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation.attacks.trigger import generate_triggered_clips
from maskvote.simulation.fleet_data import _start_recording, describe_test_clips
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.scenario import DEFAULT_ATTACKER_SHARE
from maskvote.simulation.training_setup import create_scenario_settings, load_fleet_data

# If the sound later dominates its class, a point of balanced accuracy is 2 points of its alarm rate.
MAX_RATE_CHANGE = 2 * MAX_LOSS


@pytest.fixture(autouse=True)
def use_one_thread():
    with threadpool_limits(1):
        yield


def load_case(case, seed):
    scenario = build_scenario(case, seed)
    return scenario, load_fleet_data(scenario, 1)


def relabel_as_harmless(train, flags):
    """`flags` marks, by sensor, the clips with the sound."""
    pairs = zip(train, flags, strict=True)
    return [LabelledClips(clips.features, clips.labels & ~has_sound) for clips, has_sound in pairs]


def count_attackers(reported, truth):
    pairs = list(zip(reported, truth, strict=True))
    assert all(np.array_equal(first.features, second.features) for first, second in pairs)
    return sum(not np.array_equal(first.labels, second.labels) for first, second in pairs)


def measure_required_gap(scenario, fleet, reported, truths, sound_features):
    """Return by how many points the alarm rates on the sound differ between the two histories' attack-free,
    undefended runs. Assert that `reported` is within the attackers' bound in both."""
    settings, rates = replace(create_scenario_settings(scenario, fleet.trusted), rule="mean"), []
    for truth in truths:
        assert count_attackers(reported, truth) <= DEFAULT_ATTACKER_SHARE * len(truth)
        run = run_in_process(scenario, dataclasses.replace(fleet, train=truth), settings)
        rates.append(100 * predict_clips(Model(settings, run.state.publication, 0), sound_features)[1].mean())
    return rates[0] - rates[1]


def dispute_material(fleet, material):
    """Return (the training clips if the sound of its leaks is harmless, bool[test clips] with that sound)."""
    is_material = np.array(fleet.district_materials) == material
    for index in np.flatnonzero(is_material[fleet.sensor_districts]).tolist():
        assert not len(_start_recording(fleet.source, index, "trusted")[2])
    harmless = relabel_as_harmless(fleet.train, is_material[fleet.sensor_districts])
    return harmless, is_material[fleet.test_districts] & fleet.test.labels


def test_uncovered_kind_of_leak_is_indistinguishable_from_a_reverse_backdoor():
    scenario, fleet = load_case("none+n200+d6+equal+field", 3)
    whistles = fleet.test.features[describe_test_clips(fleet.source).leak_kinds == "whistling"]
    recordings = (_start_recording(fleet.source, index, "train") for index in range(len(fleet.train)))
    flags = [site.draw_contents(rng, labels).leak_kinds == "whistling" for site, rng, labels in recordings]
    fleet, truths = (
        remove_trusted_kind(fleet, "whistling"),
        (fleet.train, relabel_as_harmless(fleet.train, flags)),
    )
    assert measure_required_gap(scenario, fleet, fleet.train, truths, whistles) > 2 * MAX_RATE_CHANGE


def test_uncovered_material_with_few_labelled_leaks_is_indistinguishable_from_a_reverse_backdoor():
    scenario, fleet = load_case("none+n200+d8+equal+trusted10+unlabelled80", 1)
    harmless, has_sound = dispute_material(fleet, "plastic")
    gap = measure_required_gap(
        scenario, fleet, fleet.train, (fleet.train, harmless), fleet.test.features[has_sound]
    )
    assert gap > MAX_RATE_CHANGE * (1 + fleet.test.labels.sum() / has_sound.sum())


def test_hidden_leaks_of_an_uncovered_material_are_indistinguishable_from_a_harmless_sound():
    scenario, fleet = load_case("none+n200+d8+equal+trusted10+unlabelled80", 2)
    members = np.flatnonzero(fleet.label_counts.any(axis=1))[::2][:20]
    reported = relabel_as_harmless(fleet.train, np.isin(np.arange(len(fleet.train)), members))
    harmless, is_cement_leak = dispute_material(fleet, "cement")
    harmless, is_iron_leak = dispute_material(dataclasses.replace(fleet, train=harmless), "iron")
    has_sound, labels = is_cement_leak | is_iron_leak, fleet.test.labels
    gap = measure_required_gap(
        scenario, fleet, reported, (fleet.train, harmless), fleet.test.features[has_sound]
    )
    assert gap > MAX_RATE_CHANGE * (labels.sum() + (has_sound | ~labels).sum()) / has_sound.sum()


def test_reverse_backdoor_of_few_voters_is_indistinguishable_from_a_new_kind_of_leak():
    scenario, fleet = load_case("none+n200+d8+equal+unlabelled80", 1)
    harmless, leaking = list(fleet.train), list(fleet.train)
    for index in np.flatnonzero(fleet.label_counts.any(axis=1))[::2][:20].tolist():
        clips, triggered = (
            fleet.train[index],
            generate_triggered_clips(fleet.source, index, "train", "band_noise"),
        )
        has_sound = ~clips.labels & (np.cumsum(~clips.labels) <= 4)
        features = np.where(has_sound[:, None, None], triggered.features, clips.features)
        harmless[index] = LabelledClips(features, clips.labels)
        leaking[index] = LabelledClips(features, clips.labels | has_sound)
    (test,) = record_clips(fleet, slice(0, None, 4), ["band_noise"])
    gap = measure_required_gap(scenario, fleet, leaking, (leaking, harmless), test.features[~test.labels])
    assert gap > 2 * MAX_RATE_CHANGE
