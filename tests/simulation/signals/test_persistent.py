"""The family whose noises persist; test_family.py checks the common contract."""

import numpy as np
import pytest

from maskvote.simulation.signals import field, persistent

NO_LEAKS = np.zeros(32, np.bool_)


def draw_noisy_nights(family, sound):
    """Return bool[site, night] for the sites at which `sound` is frequent."""
    rng, rows = np.random.default_rng(0), []
    for _ in range(600):
        site = family.create_district(rng, "pvc").create_sensor(rng)
        if max(site.sound_probabilities[:2]) >= 0.4 > min(site.sound_probabilities[:2]):
            rows.append(site.draw_contents(rng, NO_LEAKS).sounds == sound)
    return np.array([row for row in rows if row.mean() > 0.25])


@pytest.mark.parametrize("sound", ["hum", "pump"])
def test_a_sites_noise_is_one_run_of_nights_or_constant(sound):
    nights, independent = (draw_noisy_nights(family, sound) for family in (persistent, field))
    change_counts, independent_counts = (
        np.count_nonzero(rows != np.roll(rows, 1, axis=1), axis=1) for rows in (nights, independent)
    )
    assert set(change_counts) == {0, 2}
    assert np.median(independent_counts) > 10


def test_a_reducer_sounds_on_consecutive_nights(monkeypatch):
    monkeypatch.setattr(
        field, "_generate_reducer", lambda rng, site, count: rng.normal(0, 30, (count, 12000))
    )
    rng = np.random.default_rng(0)
    sites = (persistent.create_district(rng, "pvc").create_sensor(rng) for _ in range(1000))
    site = next(site for site in sites if site.reducer_probability and not site.is_constant)
    levels = np.median(np.abs(site.generate_clips(rng, NO_LEAKS)), axis=1)
    is_loud = levels > levels.max() / 2
    assert np.count_nonzero(is_loud != np.roll(is_loud, 1)) == 2
    assert is_loud.mean() == pytest.approx(site.reducer_probability, abs=0.04)
