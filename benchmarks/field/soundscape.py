"""One clip per sensor and night, with sounds that last, leaks that start, and a change of season.

A signal family draws every clip independently. Here a background lasts 2 nights on average, and a leak keeps
its sound until it is repaired, so a faint leak stays faint. Only the noise is new each night.
"""

import argparse
from dataclasses import dataclass
from functools import partial

import numpy as np
from scipy.fft import irfft, rfft, rfftfreq

from maskvote.model.assessment import Assessment, assess_clips
from maskvote.model.features import ClipAnalysis, extract_features
from maskvote.model.model_file import Model
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation.fleet_data import (
    FleetData,
    FleetSource,
    create_site,
    draw_district_sizes,
    generate_fleet_data,
)

BACKGROUND_CHANGE_PROBABILITY = 0.5
LEAKS_PER_1000 = 2  # sensors and night
# In the new season the flow excites two resonances an octave apart, as a leak does.
SEASON_GAIN_DB, SEASON_FREQUENCY_HZ, SEASON_WIDTH_OCTAVES = 2.5, 420.0, 0.12


class _SplitGenerator:
    """Draws the noise from one generator, and everything else from another."""

    def __init__(self, scene_key: list[int], noise_key: list[int]) -> None:
        self._scene = np.random.default_rng(scene_key)
        self.standard_normal = np.random.default_rng(noise_key).standard_normal

    def __getattr__(self, name: str) -> object:
        return getattr(self._scene, name)


@dataclass(frozen=True)
class Soundscape:
    """`quiet` is float16[sensor, night, ...]. `leaks` has the same rows for the sensors that get a leak."""

    quiet: np.ndarray
    leaks: dict[int, np.ndarray]
    onsets: np.ndarray  # the first night of each sensor's leak, which may be after the last night


def generate_fleet(options: argparse.Namespace) -> FleetData:
    """Return the sites and trusted clips for the options of add_fleet_options."""
    return generate_fleet_data(
        options.family,
        options.seed,
        draw_district_sizes(options.seed, options.sensors, options.districts),
        train_clips_per_sensor=1,
        test_clips_per_sensor=1,
        worker_count=options.workers,
    )


def add_fleet_options(parser: argparse.ArgumentParser, sensor_count: int, district_count: int) -> None:
    defaults = {
        "family": "builtin",
        "seed": 911,
        "sensors": sensor_count,
        "districts": district_count,
        "workers": 2,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)


def render_scenes(
    source: FleetSource, sensor: int, scenes: np.ndarray, is_leak: bool, is_new_season: np.ndarray
) -> np.ndarray:
    site, key = create_site(source, sensor), [source.seed, sensor, int(is_leak)]
    generators = (
        _SplitGenerator([*key, 1, scene], [*key, 2, scene, night]) for night, scene in enumerate(scenes)
    )
    waveforms = np.concatenate([site.generate_clips(rng, np.array([is_leak])) for rng in generators])
    if is_new_season.any():
        octaves = np.log2(
            np.maximum(rfftfreq(waveforms.shape[1], 1 / source.sample_rate_hz), 1) / SEASON_FREQUENCY_HZ
        )
        peaks = sum(np.exp(-0.5 * ((octaves - center) / SEASON_WIDTH_OCTAVES) ** 2) for center in (0, 1))
        waveforms[is_new_season] = irfft(rfft(waveforms[is_new_season]) * 10 ** (SEASON_GAIN_DB * peaks / 20))
    return extract_features(waveforms, source.sample_rate_hz).astype(np.float16)


def render_sensor(source: FleetSource, is_new_season: np.ndarray, is_leak: bool, sensor: int) -> np.ndarray:
    is_changed = (
        np.random.default_rng([source.seed, sensor]).random(len(is_new_season))
        < BACKGROUND_CHANGE_PROBABILITY
    )
    return render_scenes(source, sensor, np.cumsum(is_changed & (not is_leak)), is_leak, is_new_season)


def generate_soundscape(
    source: FleetSource, night_count: int, first_leak_night: int, season_night: int, worker_count: int
) -> Soundscape:
    sensor_count, is_new_season = sum(source.district_sizes), np.arange(night_count) >= season_night
    onsets = (
        first_leak_night
        - 1
        + np.random.default_rng(source.seed).geometric(LEAKS_PER_1000 / 1000, sensor_count)
    )
    leaking = np.flatnonzero(onsets < night_count).tolist()
    quiet, leaks = (
        map_in_processes(partial(render_sensor, source, is_new_season, is_leak), sensors, worker_count, 16)
        for is_leak, sensors in ((False, range(sensor_count)), (True, leaking))
    )
    return Soundscape(np.array(quiet), dict(zip(leaking, leaks, strict=True)), onsets)


def generate_test_clips(
    source: FleetSource, clip_count: int, is_new_season: bool
) -> tuple[np.ndarray, np.ndarray]:
    """Return the features and labels of scenes that no sensor has heard."""
    labels, sensor_count = np.arange(clip_count) % 2 == 1, sum(source.district_sizes)
    features = [
        render_scenes(
            source,
            index * sensor_count // clip_count,
            np.array([1000 + index]),
            is_leak,
            np.array([is_new_season]),
        )
        for index, is_leak in enumerate(labels.tolist())
    ]
    return np.concatenate(features), labels


def assess_features(model: Model, features: np.ndarray) -> Assessment:
    shares = np.ones(len(features), np.float32)
    return assess_clips(model, ClipAnalysis(features.astype(np.float32), shares, 0 * shares))


def forge_margins(sensor: int, nights: np.ndarray) -> np.ndarray:
    """Return the scores, relative to the threshold, that make a lying sensor raise the most false alarms."""
    return np.where((nights + sensor) % 5 < 3, 15, -8).astype(np.float32)
