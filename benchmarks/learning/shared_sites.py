"""Fleets of any size whose sensors share a pool of sites, and test clips from other sites.

Generating a sensor's clips takes ten times as long as its vote. The pool therefore has SITES_PER_CLASS sites
with a leak and as many without, and each sensor gets one of its district. A sensor has a leak as often as in
a fleet of distinct sites. Fleets of one family and seed have the same trusted clips and test clips.
"""

import hashlib
import inspect
import pickle
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from filelock import FileLock

from benchmarks.attacks.measure import CACHE_DIRECTORY
from maskvote.atomic_files import write_file
from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.features import extract_features
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation import fleet_data
from maskvote.simulation.attacks import trigger, view
from maskvote.simulation.attacks.trigger import generate_triggered_clips
from maskvote.simulation.fleet_data import FleetData, FleetSource
from maskvote.simulation.signals import get_family

DISTRICT_COUNT, DISTRICT_SIZE = 200, 5000
CANDIDATE_COUNT, SITES_PER_CLASS = 20_000, 1500  # The candidates are as many as 2% of a million sensors.
TEST_SITE_COUNT, TRIGGERED_SITE_COUNT = 3000, 200


@dataclass(frozen=True)
class SitePool:
    """`true_labels` and `reported_labels` are bool[CANDIDATE_COUNT, 32], for the sensors `candidates`.

    `features` float16[len(rows), 32, view count, FEATURE_COUNT] belong to the candidates `rows`.
    """

    source: FleetSource
    candidates: np.ndarray
    true_labels: np.ndarray
    reported_labels: np.ndarray
    rows: np.ndarray
    features: np.ndarray
    trusted: LabelledClips
    test: LabelledClips


def list_sensors(count, first_index=0):
    """Return `count` sensors of the pool's source that rotate through its districts."""
    ranks = np.arange(count)
    return ranks % DISTRICT_COUNT * DISTRICT_SIZE + first_index + ranks // DISTRICT_COUNT


def list_test_sensors(count):
    return list_sensors(count, DISTRICT_SIZE // 2)


def load_cached(source, name, compute):
    """Return `compute()`, which depends only on `source` and `name`, from a cache on disk."""
    code = Path(inspect.getfile(get_family(source.family))).read_bytes()
    path = CACHE_DIRECTORY / hashlib.sha256(f"{source}{name}".encode() + code).hexdigest()[:24]
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    with FileLock(path.with_suffix(".lock")):
        if not path.exists():
            write_file(path, pickle.dumps(compute()))
    return pickle.loads(path.read_bytes())


def _record_site(source, split, sensor_index):
    waveforms, labels = fleet_data.generate_waveforms(source, sensor_index, split)
    return LabelledClips(extract_features(waveforms, source.sample_rate_hz), labels)


def _generate_pool(source, worker_count):
    def record_clips(sensors, split):
        record_site = partial(_record_site, source, split)
        return concatenate_clips(map_in_processes(record_site, sensors.tolist(), worker_count, 25))

    candidates = list_sensors(CANDIDATE_COUNT)
    true = np.array([fleet_data.draw_true_labels(source, index) for index in candidates.tolist()])
    reported = [
        fleet_data._report_labels(source, fleet_data.create_site(source, index), index, labels)
        for index, labels in zip(candidates.tolist(), true, strict=True)
    ]
    classes = [np.flatnonzero(true.any(axis=1) == has_leak) for has_leak in (False, True)]
    rows = np.sort(np.concatenate([rows[:SITES_PER_CLASS] for rows in classes]))
    features = record_clips(candidates[rows], "train").features.astype(np.float16)
    trusted = record_clips(np.unique(fleet_data._draw_trusted_sensors(source)), "trusted")
    test = record_clips(list_test_sensors(TEST_SITE_COUNT), "test")
    features = features.reshape(len(rows), -1, *features.shape[1:])
    return source, candidates, true, np.array(reported), rows, features, trusted, test


def load_pool(family, seed, worker_count=1):
    source = FleetSource(family, seed, (DISTRICT_SIZE,) * DISTRICT_COUNT)
    return SitePool(*load_cached(source, "pool", lambda: _generate_pool(source, worker_count)))


def load_triggered_clips(source, name):
    """Return the clips of the first TRIGGERED_SITE_COUNT test sites, each with the trigger `name`."""

    def generate_clips():
        sensors = list_test_sensors(TRIGGERED_SITE_COUNT).tolist()
        return concatenate_clips([generate_triggered_clips(source, i, "test", name) for i in sensors])

    return load_cached(source, name, generate_clips)


def _assign_sites(pool, districts, rng):
    """Return int[N]: each sensor's index in `pool.rows`. No site repeats until its cell is exhausted."""
    has_leak = pool.true_labels.any(axis=1)
    leak_shares = has_leak.reshape(-1, DISTRICT_COUNT).mean(axis=0)
    cells = 2 * districts + (rng.random(len(districts)) < leak_shares[districts])
    site_cells, sites = 2 * (pool.rows % DISTRICT_COUNT) + has_leak[pool.rows], np.zeros_like(cells)
    order = np.argsort(cells, kind="stable")
    for sensors in np.split(order, np.flatnonzero(np.diff(cells[order])) + 1):
        cell = cells[sensors[0]]
        is_candidate = site_cells == cell if cell in site_cells else site_cells // 2 == cell // 2
        sites[sensors] = np.resize(rng.permutation(np.flatnonzero(is_candidate)), len(sensors))
    return sites


def build_fleet(scenario, pool):
    """Return the scenario's fleet, and int[N]: each sensor's index in `pool.rows`."""
    sizes, rng = scenario.get_district_sizes(), np.random.default_rng(scenario.seed)
    if len(sizes) > DISTRICT_COUNT:
        raise ValueError(f"the fleet has {len(sizes)} districts, expected at most {DISTRICT_COUNT}")
    districts = np.repeat(np.arange(len(sizes)), sizes)
    sites, labels = _assign_sites(pool, districts, rng), pool.reported_labels[pool.rows]
    is_unlabelled = rng.random(len(sites)) < scenario.signals.unlabelled_share
    if (wrong_share := scenario.signals.wrong_label_share) is not None:
        labels = pool.true_labels[pool.rows] ^ (rng.random(labels.shape) < wrong_share)
    features = list(pool.features.astype(np.float32))
    train = [*map(LabelledClips, features, labels), *[concatenate_clips([])] * len(labels)]
    unlabelled = [features[0][:0]] * len(labels) + features
    indexes = (sites + len(labels) * is_unlabelled).tolist()
    fleet = FleetData(
        [train[index] for index in indexes],
        districts,
        fleet_data.assign_materials(pool.source)[: len(sizes)],
        pool.trusted,
        pool.test,
        (list_test_sensors(TEST_SITE_COUNT) // DISTRICT_SIZE).repeat(pool.source.test_clips_per_sensor),
        pool.source,
        unlabelled_features=[unlabelled[index] for index in indexes],
    )
    return fleet, sites


@contextmanager
def redirect_attackers(pool, sites):
    """Within this context, attackers record and label the clips of a sensor's shared site."""
    source_sensors = pool.candidates[pool.rows[sites]]

    def redirect_calls(function):
        return lambda source, index, *rest: function(source, int(source_sensors[index]), *rest)

    with ExitStack() as stack:
        for module, name in ((view, "draw_true_labels"), (trigger, "generate_triggered_clips")):
            stack.enter_context(patch.object(module, name, redirect_calls(getattr(module, name))))
        yield
