"""Synthetic clips for a whole fleet. Every draw is keyed by (seed, stream, district or sensor)."""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache, partial
from itertools import chain, islice
from pathlib import Path
from typing import Literal, SupportsIndex, overload

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import (
    LabelledClips,
    concatenate_clips,
    create_empty_features,
    decode_clips,
    encode_clips,
)
from maskvote.model.features import ClipAnalysis, extract_features
from maskvote.runtime.process_pool import map_in_processes, start_jobs
from maskvote.simulation import scenario
from maskvote.simulation.clip_cache import ClipCache, open_clip_cache
from maskvote.simulation.signals import get_family
from maskvote.simulation.signals.family import (
    AnnotatedSite,
    ClipContents,
    DistrictSite,
    SensorSite,
    concatenate_contents,
    draw_trusted_contents,
)

TRUSTED_CLIP_COUNT = 400
MIN_TEST_CLIP_COUNT = 2000
MAX_TEST_SENSOR_COUNT = 4000
MAX_RESIDENT_SENSOR_COUNT = 4000  # A larger fleet's training clips are generated on demand.
_LABEL_BLOCK_SENSOR_COUNT = 2000
_MAX_WORKER_COUNT = 24
_MIN_JOBS_PER_WORKER, _JOBS_PER_CHUNK = 64, 12
_MATERIALS, _DISTRICT, _SENSOR, _SOURCES, _TRAIN, _TEST, _TRUSTED, _REPORTED = range(1, 9)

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
    unlabelled_share: float = 0.0
    wrong_label_share: float | None = None

    @property
    def sample_rate_hz(self) -> int:
        return get_family(self.family).SAMPLE_RATE_HZ


@dataclass(frozen=True)
class FleetData:
    train: "list[LabelledClips] | OnDemandClips"  # by sensor index; only the labelled clips
    sensor_districts: NDArray[np.int64]  # [sensor count]
    district_materials: tuple[str, ...]
    trusted: LabelledClips
    test: LabelledClips
    test_districts: NDArray[np.int64]  # [len(test)]
    source: FleetSource | None = None  # None for recordings
    test_names: Sequence[str] = ()  # of recordings: the paths as the manifest gives them
    test_analysis: ClipAnalysis | None = None  # of recordings
    unlabelled_features: list[NDArray[np.float32]] | None = (
        None  # by sensor index, unless generated on demand
    )

    @cached_property
    def unlabelled(self) -> Sequence[NDArray[np.float32]]:
        """By sensor index, the features of the clips that `train` lacks."""
        if isinstance(self.train, OnDemandClips):
            return _OnDemandFeatures(self.train.source, self.train.cache)
        return self.unlabelled_features or [self.trusted.features[:0]] * len(self.train)

    @cached_property
    def unlabelled_counts(self) -> NDArray[np.int64]:
        """int[sensor count]: the lengths of `unlabelled`, without generating any clip."""
        if isinstance(self.train, OnDemandClips):
            return np.asarray(self.train.source.train_clips_per_sensor - self.label_counts.sum(axis=1))
        return np.array(list(map(len, self.unlabelled)), np.int64)

    def get_train_labels(self, sensor_index: int) -> NDArray[np.bool_]:
        """Return `train[sensor_index].labels`, without generating any clip."""
        if isinstance(self.train, OnDemandClips):
            return self.train.labels[sensor_index]
        return self.train[sensor_index].labels

    def list_train_labels(self) -> list[NDArray[np.bool_]]:
        return list(map(self.get_train_labels, range(len(self.train))))

    @cached_property
    def label_counts(self) -> NDArray[np.int64]:
        """int[sensor count, 2]: each sensor's training clips without and with a leak."""
        counts = np.array([(len(labels), np.count_nonzero(labels)) for labels in self.list_train_labels()])
        counts[:, 0] -= counts[:, 1]
        return counts


@dataclass(frozen=True)
class OnDemandClips(Sequence[LabelledClips]):
    """Each sensor's training clips, generated or read from `cache` whenever they are indexed."""

    source: FleetSource
    cache: ClipCache
    worker_count: int = 1

    def __len__(self) -> int:
        return sum(self.source.district_sizes)

    @overload
    def __getitem__(self, index: SupportsIndex) -> LabelledClips: ...
    @overload
    def __getitem__(self, index: slice) -> list[LabelledClips]: ...
    def __getitem__(self, index: SupportsIndex | slice) -> LabelledClips | list[LabelledClips]:
        indexes = range(len(self))
        if isinstance(index, slice):
            return map_in_processes(self.load_clips, indexes[index], self.worker_count, _JOBS_PER_CHUNK)
        return self.load_clips(indexes[index])

    def load_clips(self, sensor_index: int) -> LabelledClips:
        if _is_unlabelled(self.source, sensor_index):
            return concatenate_clips([])
        return _report_clips(
            self.source, sensor_index, _load_clips(self.source, self.cache, (sensor_index, "train"))
        )

    @cached_property
    def labels(self) -> list[NDArray[np.bool_]]:
        starts = range(0, len(self), _LABEL_BLOCK_SENSOR_COUNT)
        data = b"".join(map_in_processes(self._load_label_block, starts, self.worker_count))
        codes = np.frombuffer(data, np.int8).reshape(len(self), -1)
        return [row[:count] for row, count in zip(codes > 0, (codes >= 0).sum(1).tolist(), strict=True)]

    def _load_label_block(self, start: int) -> bytes:
        """Return int8[sensor, clip] for the sensors from `start` on: the label, or -1 without one."""
        source, indexes = self.source, range(start, min(start + _LABEL_BLOCK_SENSOR_COUNT, len(self)))

        def draw_block() -> bytes:
            codes = np.full((len(indexes), source.train_clips_per_sensor), -1, np.int8)
            for row, index in zip(codes, indexes, strict=True):
                site, _, labels = _start_recording(source, index, "train")
                labels = _report_labels(source, site, index, labels)
                row[: len(labels)] = labels
            return codes.tobytes()

        key = f"labels/{start}/{source.unlabelled_share}/{source.wrong_label_share}"
        return self.cache.load_or_compute(key, draw_block)


@dataclass(frozen=True)
class _OnDemandFeatures(Sequence[NDArray[np.float32]]):
    """Each sensor's unlabelled clips, generated or read from `cache` whenever they are indexed."""

    source: FleetSource
    cache: ClipCache

    def __len__(self) -> int:
        return sum(self.source.district_sizes)

    def __getitem__(self, index: SupportsIndex) -> NDArray[np.float32]:  # type: ignore[override]
        if not _is_unlabelled(self.source, sensor_index := range(len(self))[index]):
            return create_empty_features()
        return _load_clips(self.source, self.cache, (sensor_index, "train")).features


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


@lru_cache(maxsize=4)
def _create_districts(source: FleetSource) -> tuple[NDArray[np.int64], list[DistrictSite]]:
    """Return each district's end index among the sensors, and its site."""
    create_district = get_family(source.family).create_district
    return np.cumsum(source.district_sizes), [
        create_district(_create_rng(source.seed, _DISTRICT, district), material)
        for district, material in enumerate(assign_materials(source))
    ]


def create_site(source: FleetSource, sensor_index: int) -> SensorSite:
    end_indexes, districts = _create_districts(source)
    district = districts[int(end_indexes.searchsorted(sensor_index, side="right"))]
    return district.create_sensor(_create_rng(source.seed, _SENSOR, sensor_index))


def list_test_sensors(source: FleetSource) -> list[int]:
    """Return the sensors that have test clips: all, or MAX_TEST_SENSOR_COUNT evenly spaced ones."""
    sensor_count = sum(source.district_sizes)
    test_sensor_count = min(sensor_count, MAX_TEST_SENSOR_COUNT)
    return [rank * sensor_count // test_sensor_count for rank in range(test_sensor_count)]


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


def _start_recording(
    source: FleetSource, sensor_index: int, split: Split
) -> tuple[SensorSite, np.random.Generator, NDArray[np.bool_]]:
    """Return the sensor's site, the generator from which its clips follow, and their true labels."""
    site = create_site(source, sensor_index)
    rng = _create_rng(source.seed, {"train": _TRAIN, "test": _TEST, "trusted": _TRUSTED}[split], sensor_index)
    return site, rng, _draw_labels(source, site, rng, sensor_index, split)


def draw_true_labels(source: FleetSource, sensor_index: int) -> NDArray[np.bool_]:
    """Return the true labels of a sensor's training clips, without generating them."""
    return _start_recording(source, sensor_index, "train")[2]


def _is_unlabelled(source: FleetSource, sensor_index: int) -> bool:
    return _create_rng(source.seed, _REPORTED, sensor_index).random() < source.unlabelled_share


def _report_labels(
    source: FleetSource, site: SensorSite, sensor_index: int, labels: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return what the sensor is told of its training clips' true `labels`; empty if it is unlabelled."""
    rng = _create_rng(source.seed, _REPORTED, sensor_index)
    if rng.random() < source.unlabelled_share:
        return labels[:0]
    if source.wrong_label_share is not None:
        return labels ^ (rng.random(len(labels)) < source.wrong_label_share)
    return site.draw_reported_labels(rng, labels) if isinstance(site, AnnotatedSite) else labels


def generate_waveforms(
    source: FleetSource, sensor_index: int, split: Split = "train"
) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """Return (waveforms float32[n, sample_count], true labels bool[n]) behind a sensor's features."""
    site, rng, labels = _start_recording(source, sensor_index, split)
    if not len(labels):
        return np.empty((0, 0), np.float32), labels
    if split == "trusted" and isinstance(site, AnnotatedSite):
        return site.render_clips(rng, draw_trusted_contents(site, rng, labels)), labels
    return site.generate_clips(rng, labels), labels


def describe_test_clips(source: FleetSource) -> ClipContents | None:
    """Return the contents of the rows of `FleetData.test`, or None if the family does not name them."""
    parts = []
    for sensor_index in list_test_sensors(source):
        site, rng, labels = _start_recording(source, sensor_index, "test")
        if not isinstance(site, AnnotatedSite):
            return None
        parts.append(site.draw_contents(rng, labels))
    return concatenate_contents(parts)


def _load_clips(source: FleetSource, cache: ClipCache, job: tuple[int, Split]) -> LabelledClips:
    sensor_index, split = job

    def generate_clips() -> bytes:
        waveforms, labels = generate_waveforms(source, *job)
        return encode_clips(LabelledClips(extract_features(waveforms, source.sample_rate_hz), labels))

    return decode_clips(cache.load_or_compute(f"{split}/{sensor_index}", generate_clips))


def _report_clips(source: FleetSource, sensor_index: int, clips: LabelledClips) -> LabelledClips:
    """Return those of a sensor's training `clips` that it is told a label of, with that label."""
    labels = _report_labels(source, create_site(source, sensor_index), sensor_index, clips.labels)
    return LabelledClips(clips.features[: len(labels)], labels)


def _open_cache(source: FleetSource) -> ClipCache:
    """Fleets that differ only in their reported labels share a cache."""
    waveform_source = replace(source, unlabelled_share=0.0, wrong_label_share=None)
    family_path = Path(inspect.getfile(get_family(source.family).create_district))
    return open_clip_cache(f"{waveform_source}{family_path.read_bytes()!r}")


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
    unlabelled_share: float = 0.0,
    wrong_label_share: float | None = None,
) -> FleetData:
    """Generate and featurize the clips; the result does not depend on `worker_count`.

    `leak_free_share` is the expected share of sensors without a leak clip (None: the family's own skew).
    `trusted_district_share` is the share of districts in which the trusted clips are recorded.
    `test_clips_per_sensor` defaults to 10, or more if that gives fewer than MIN_TEST_CLIP_COUNT.
    `on_trusted_clips` is called while the workers generate the other clips.
    `unlabelled_share` is the expected share of sensors whose element of `train` is empty.
    `wrong_label_share` is the probability that a training label is inverted (None: the family's own errors).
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
        unlabelled_share,
        wrong_label_share,
    )
    materials, cache, test_sensors = assign_materials(source), _open_cache(source), list_test_sensors(source)
    resident_count = sensor_count if sensor_count <= MAX_RESIDENT_SENSOR_COUNT else 0

    jobs: list[tuple[int, Split]] = [
        (int(index), "trusted") for index in np.unique(_draw_trusted_sensors(source))
    ]
    trusted_job_count = len(jobs)
    jobs += [(index, "train") for index in range(resident_count)]
    jobs += [(index, "test") for index in test_sensors]
    worker_count = worker_count or min(_MAX_WORKER_COUNT, len(jobs) // _MIN_JOBS_PER_WORKER)
    generate = partial(_load_clips, source, cache)
    # The first job runs here, so that the workers inherit the lazily imported modules.
    first = map_in_processes(generate, jobs[:1], 1)
    with start_jobs(generate, jobs[1:], worker_count, _JOBS_PER_CHUNK) as results:
        parts = chain(first, results)
        trusted = concatenate_clips(list(islice(parts, trusted_job_count)))
        if on_trusted_clips is not None:
            on_trusted_clips(trusted)
        recorded, test = list(islice(parts, resident_count)), list(parts)
    train = [_report_clips(source, index, clips) for index, clips in enumerate(recorded)]
    unlabelled = [clips.features[len(labelled) :] for clips, labelled in zip(recorded, train, strict=True)]
    districts = np.repeat(np.arange(len(district_sizes)), district_sizes)
    return FleetData(
        train or OnDemandClips(source, cache, worker_count),
        districts,
        materials,
        trusted,
        concatenate_clips(test),
        np.repeat(districts[test_sensors], test_clips_per_sensor),
        source,
        unlabelled_features=unlabelled,
    )
