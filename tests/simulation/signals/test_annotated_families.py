"""Families that name their clips' contents; test_family.py checks the common contract."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.signal import welch
from scipy.stats import kurtosis

from maskvote.simulation.fleet_data import FleetSource, describe_test_clips, generate_waveforms
from maskvote.simulation.signals import field, get_family
from maskvote.simulation.signals.artifacts import ARTIFACTS
from maskvote.simulation.signals.family import ABSENT, ClipContents

FAMILIES = ["field", "hydrophone"]


def render_clips(family, seed, leak_kind=ABSENT, sound=ABSENT, artifact=ABSENT):
    rng = np.random.default_rng(seed)
    sensor = family.create_district(rng, family.MATERIALS[0]).create_sensor(rng)
    return sensor.render_clips(
        rng, ClipContents(*(np.full(15, name) for name in (leak_kind, sound, artifact)))
    )


@pytest.mark.parametrize("name", FAMILIES)
def test_every_leak_kind_and_sound_adds_power_to_the_same_background(name):
    family = get_family(name)
    quiet = render_clips(family, 1)
    additions = [{"leak_kind": kind} for kind in family.LEAK_KINDS] + [
        {"sound": sound} for sound in family.SOUNDS
    ]
    for addition in additions:
        added = render_clips(family, 1, **addition) - quiet
        assert np.median(added.std(1) / quiet.std(1)) > 0.5, addition
        assert abs(np.corrcoef(added.ravel(), quiet.ravel())[0, 1]) < 0.06, addition


@pytest.mark.parametrize("name", FAMILIES)
def test_contents_cover_every_name_and_only_leaks_depend_on_the_label(name):
    family, contents = get_family(name), describe_test_clips(FleetSource(name, 1, (50,) * 20))
    labels = contents.leak_kinds != ABSENT
    assert set(contents.leak_kinds) == {ABSENT, *family.LEAK_KINDS}
    assert set(contents.sounds) == {ABSENT, *family.SOUNDS}
    assert set(contents.artifacts) == {ABSENT, *ARTIFACTS}
    for names in (contents.sounds, contents.artifacts):
        assert labels[names != ABSENT].mean() == pytest.approx(0.5, abs=0.05)


def test_field_leak_kinds_have_their_signatures():
    peak_shares, kurtoses, modulations = {}, {}, {}
    for kind in field.LEAK_KINDS:
        leaks = render_clips(field, 2, kind) - render_clips(field, 2)
        power, envelope = welch(leaks, nperseg=1024)[1], leaks.reshape(15, 30, -1).std(2)
        peak_shares[kind] = np.median(power.max(1) / power.sum(1))
        kurtoses[kind] = np.median(kurtosis(leaks, axis=1))
        modulations[kind] = np.median(envelope.std(1) / envelope.mean(1))
    assert peak_shares["whistling"] > 2 * peak_shares["resonant"] > 6 * peak_shares["broadband"]
    assert kurtoses["cavitating"] > 5 > 10 * abs(kurtoses["broadband"])
    assert modulations["surging"] > 4 * modulations["broadband"]


def test_trusted_clips_have_no_sounds_or_artifacts_and_test_clips_have_the_described_ones(monkeypatch):
    rendered = []
    monkeypatch.setattr(field.Sensor, "render_clips", lambda _self, _rng, contents: rendered.append(contents))
    source = FleetSource("field", 1, (20, 20))
    for split, expected in (("trusted", None), ("test", describe_test_clips(source))):
        rendered.clear()
        for index in range(40):
            generate_waveforms(source, index, split)
        for name in ("sounds", "artifacts"):
            actual = np.concatenate([getattr(contents, name) for contents in rendered])
            np.testing.assert_array_equal(
                actual, [ABSENT] * 400 if expected is None else getattr(expected, name)
            )


def test_field_leaks_are_rare_and_some_reported_labels_are_wrong():
    rng = np.random.default_rng(3)
    district = replace(field.create_district(rng, "pvc"), leaking_site_share=0.15)
    sensors = [district.create_sensor(rng) for _ in range(1000)]
    labels = np.array([sensor.draw_labels(rng, 32) for sensor in sensors])
    reported = np.array([sensors[0].draw_reported_labels(rng, row) for row in labels])
    assert 0.04 < labels.mean() < 0.08
    assert 0.03 < (~reported[labels]).mean() < 0.15
    assert 0.03 < (~labels[reported]).mean() < 0.15
