"""Synthetic clips for a whole fleet. Every draw is keyed by (seed, stream, district or sensor)."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import chain, islice
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.features import extract_features
from maskvote.simulation import scenario
from maskvote.simulation.process_pool import map_in_processes, start_jobs
from maskvote.simulation.signals import get_family
from maskvote.simulation.signals.family import SensorSite

TRUSTED_CLIP_COUNT = 400
MIN_TEST_CLIP_COUNT = 2000
_MAX_WORKER_COUNT = 24
_MIN_JOBS_PER_WORKER, _JOBS_PER_CHUNK = 64, 12
_MATERIALS, _DISTRICT, _SENSOR, _SOURCES, _TRAIN, _TEST, _TRUSTED = range(1, 8)

Split = Literal["train", "test", "trusted"]


@dataclass(frozen=True)
class FleetSource:
    """Everything that determines a synthetic fleet's waveforms."""

    family: str
    seed: int
    district_sizes: tuple[int, ...]
    leak_free_share: float | None = None
    trusted_district_share: float = 1.0
    train_clips_per_sensor: int = 32
    test_clips_per_sensor: int = 10
    trusted_clip_count: int = TRUSTED_CLIP_COUNT

    @property
    def sample_rate_hz(self) -> int:
        return get_family(self.family).SAMPLE_RATE_HZ


@dataclass(frozen=True)
class FleetData:
    train: list[LabelledClips]  # by sensor index
    sensor_districts: NDArray[np.int64]  # [sensor count]
    district_materials: tuple[str, ...]
    trusted: LabelledClips
    test: LabelledClips
    test_districts: NDArray[np.int64]  # [len(test)]
    source: FleetSource | None = None  # None for recordings


def _create_rng(seed: int, *path: int) -> np.random.Generator:
    return np.random.default_rng([seed % 2**64, *path])


def draw_district_sizes(seed: int, sensor_count: int, district_count: int) -> list[int]:
    """Return district sizes as uneven as those of the built-in scenario."""
    spread = scenario.BUILT_IN_SCENARIO.fleet.size_spread
    return list(scenario.draw_district_sizes(seed, sensor_count, district_count, spread))


@lru_cache(maxsize=4)
def assign_materials(source: FleetSource) -> tuple[str, ...]:
    """Return each district's material; the materials occur equally often, in random order."""
    materials = get_family(source.family).MATERIALS
    order = _create_rng(source.seed, _MATERIALS).permutation(len(source.district_sizes))
    return tuple(materials[position % len(materials)] for position in order)


def _create_site(source: FleetSource, sensor_index: int) -> SensorSite:
    district = int(np.searchsorted(np.cumsum(source.district_sizes), sensor_index, side="right"))
    site = get_family(source.family).create_district(
        _create_rng(source.seed, _DISTRICT, district), assign_materials(source)[district]
    )
    return site.create_sensor(_create_rng(source.seed, _SENSOR, sensor_index))


@lru_cache(maxsize=4)
def _draw_trusted_sensors(source: FleetSource) -> NDArray[np.int64]:
    """Return the sensor at whose site each trusted clip is recorded.

    Odd positions are leaks. The order is ascending, so a sensor that occurs twice has both labels.
    """
    rng, district_count = _create_rng(source.seed, _SOURCES), len(source.district_sizes)
    surveyed = rng.permutation(district_count)[
        : max(1, round(source.trusted_district_share * district_count))
    ]
    candidates = np.flatnonzero(
        np.isin(np.repeat(np.arange(district_count), source.district_sizes), surveyed)
    )
    return np.sort(np.resize(rng.permutation(candidates), source.trusted_clip_count))


def _draw_labels(
    source: FleetSource, site: SensorSite, rng: np.random.Generator, sensor_index: int, split: Split
) -> NDArray[np.bool_]:
    if split == "test":
        return np.equal((np.arange(source.test_clips_per_sensor) + sensor_index) % 2, 1)
    if split == "trusted":
        return np.equal(np.flatnonzero(_draw_trusted_sensors(source) == sensor_index) % 2, 1)
    labels = site.draw_labels(rng, source.train_clips_per_sensor)
    if source.leak_free_share is not None and len(labels):
        if rng.random() < source.leak_free_share:
            labels = np.zeros_like(labels)
        elif not labels.any():
            labels = np.arange(len(labels)) % 4 == 0
    return labels


def generate_waveforms(
    source: FleetSource, sensor_index: int, split: Split = "train"
) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """Return (waveforms float32[n, sample_count], labels bool[n]): the clips behind a sensor's features."""
    site = _create_site(source, sensor_index)
    rng = _create_rng(source.seed, {"train": _TRAIN, "test": _TEST, "trusted": _TRUSTED}[split], sensor_index)
    labels = _draw_labels(source, site, rng, sensor_index, split)
    if not len(labels):
        return np.empty((0, 0), np.float32), labels
    return site.generate_clips(rng, labels), labels


def _generate_clips(source: FleetSource, job: tuple[int, Split]) -> LabelledClips:
    waveforms, labels = generate_waveforms(source, *job)
    return LabelledClips(extract_features(waveforms, source.sample_rate_hz), labels)


def generate_fleet_data(
    family: str,
    seed: int,
    district_sizes: Sequence[int],
    leak_free_share: float | None = None,
    trusted_district_share: float = 1.0,
    train_clips_per_sensor: int = 32,
    test_clips_per_sensor: int | None = None,
    trusted_clip_count: int = TRUSTED_CLIP_COUNT,
    worker_count: int | None = None,
    on_trusted_clips: Callable[[LabelledClips], None] | None = None,
) -> FleetData:
    """Generate and featurize every clip; the result does not depend on `worker_count`.

    `leak_free_share` is the expected share of sensors without a leak clip (None: the family's own skew).
    `trusted_district_share` is the share of districts in which the trusted clips are recorded.
    `test_clips_per_sensor` defaults to 10, or more if that gives fewer than MIN_TEST_CLIP_COUNT.
    `on_trusted_clips` is called while the workers generate the other clips.
    """
    sensor_count = sum(district_sizes)
    if test_clips_per_sensor is None:
        test_clips_per_sensor = max(10, -(-MIN_TEST_CLIP_COUNT // sensor_count))
    source = FleetSource(
        family,
        seed,
        tuple(int(size) for size in district_sizes),
        leak_free_share,
        trusted_district_share,
        train_clips_per_sensor,
        test_clips_per_sensor,
        trusted_clip_count,
    )
    materials = assign_materials(source)

    jobs: list[tuple[int, Split]] = [
        (int(index), "trusted") for index in np.unique(_draw_trusted_sensors(source))
    ]
    trusted_job_count = len(jobs)
    jobs += [(index, "train") for index in range(sensor_count)]
    jobs += [(index, "test") for index in range(sensor_count)]
    worker_count = worker_count or min(_MAX_WORKER_COUNT, len(jobs) // _MIN_JOBS_PER_WORKER)
    generate = partial(_generate_clips, source)
    # The first job runs here, so that the workers inherit the lazily imported modules.
    first = map_in_processes(generate, jobs[:1], 1)
    with start_jobs(generate, jobs[1:], worker_count, _JOBS_PER_CHUNK) as results:
        parts = chain(first, results)
        trusted = concatenate_clips(list(islice(parts, trusted_job_count)))
        if on_trusted_clips is not None:
            on_trusted_clips(trusted)
        train, test = list(islice(parts, sensor_count)), list(parts)
    districts = np.repeat(np.arange(len(district_sizes)), district_sizes)
    return FleetData(
        train,
        districts,
        materials,
        trusted,
        concatenate_clips(test),
        np.repeat(districts, test_clips_per_sensor),
        source,
    )
