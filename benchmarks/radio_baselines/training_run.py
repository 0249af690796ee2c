"""Trains one baseline on a fleet, and records its accuracy against radio bytes."""

import msgspec
import numpy as np

from benchmarks.radio_baselines import link_cost
from benchmarks.radio_baselines.methods import METHODS, Server, Voters
from maskvote.model.clips import concatenate_clips
from maskvote.model.evaluation import compute_balanced_accuracy, select_threshold
from maskvote.model.network import compute_scores
from maskvote.model.settings import create_settings, select_enrollment_clips, select_shared_clips
from maskvote.simulation.scenario import BUILT_IN_SCENARIO, SignalsTable
from maskvote.simulation.training_setup import create_registry, load_fleet_data
from maskvote.training.cohort import STRATUM_COUNT, CohortIndex, advance_cohort, build_cohort
from maskvote.training.cohort_allocation import allocate_shares
from maskvote.training.pretraining import pretrain_mask

MISS_RATE = 0.4
_pretrained_networks = {}


def load_fleet(family, seed, worker_count):
    """Return the clips that `maskvote simulate` uses in scenarios/radio/."""
    scenario = msgspec.structs.replace(BUILT_IN_SCENARIO, seed=seed, signals=SignalsTable(family=family))
    return load_fleet_data(scenario, worker_count)


def _pretrain_network(fleet, width):
    """Return (settings, maskvote's unrounded version 0 float32[W]) for a network of this width."""
    key = (fleet.source, width)
    if key not in _pretrained_networks:
        settings = _create_scaled_settings(fleet, width)
        _pretrained_networks[key] = settings, pretrain_mask(settings, select_enrollment_clips(fleet.trusted))
    return _pretrained_networks[key]


def _create_scaled_settings(fleet, width):
    settings = create_settings(fleet.trusted, fleet.source.seed, mask_bits_per_weight=3)
    return msgspec.structs.replace(
        settings,
        channel_counts=tuple(round(width * count) for count in settings.channel_counts),
        hidden_count=round(width * settings.hidden_count),
    )


def _complete_classes(fleet, sensor_index):
    """Add the shared trusted clips of a class that the sensor lacks, as a maskvote sensor does."""
    clips, shared = fleet.train[sensor_index], select_shared_clips(fleet.trusted, sensor_index)
    return concatenate_clips([clips, shared.select_rows(~np.isin(shared.labels, clips.labels))])


def _compute_accuracy(settings, mask, trusted, test):
    if not np.abs(mask).max() < 1e3:  # The run has diverged.
        return 50.0
    threshold = select_threshold(compute_scores(settings, mask, trusted.features), trusted.labels)
    return compute_balanced_accuracy(compute_scores(settings, mask, test.features) > threshold, test.labels)


def _iterate_voters(fleet, recipe, rng):
    """Yield each round's sensors, invited as maskvote invites them: by stratum, and to consecutive rounds."""
    cells = create_registry(fleet).get_cells()
    sizes = np.bincount(cells, minlength=STRATUM_COUNT * len(fleet.district_materials)).reshape(
        -1, STRATUM_COUNT
    )
    shares = allocate_shares(sizes, recipe.cohort_size, recipe.round_count, 1.0, np.full(len(sizes), np.inf))
    cohort, index = build_cohort(1, shares, sizes, recipe.round_count, 1.0), CohortIndex(1, cells)
    for _ in range(recipe.round_count):
        invited = index.list_invited(cohort, 0)
        online = invited[rng.random(len(invited)) >= MISS_RATE]
        cohort = advance_cohort(cohort, cells, online)
        yield online


def trace_baseline(fleet, recipe, checkpoint_count=20):
    """Yield (mean bytes per sensor so far, test accuracy) at evenly spaced rounds."""
    (settings, start), rng = _pretrain_network(fleet, recipe.width), np.random.default_rng(fleet.source.seed)
    server = Server(settings, recipe, start, rng)
    clips = [_complete_classes(fleet, index) for index in range(len(fleet.train))]
    held_versions = np.zeros(len(clips), np.int64)
    total_bytes = float(link_cost.SESSION_BYTES + sum(link_cost.FETCH_BYTES))  # the first contact
    checkpoints = np.linspace(0, recipe.round_count, checkpoint_count + 1).round()
    for version, online in enumerate(_iterate_voters(fleet, recipe, rng)):
        voters = Voters(online, held_versions[online], [clips[index] for index in online])
        with np.errstate(all="ignore"):
            sizes = np.broadcast_arrays(*METHODS[recipe.method](server, voters), online)[:2]
        costs = [
            link_cost.compute_round_bytes(download if version else None, upload, recipe.loss_rate)
            for download, upload in np.nan_to_num(sizes).T
        ]
        total_bytes += sum(costs) / len(clips)
        held_versions[online] = version
        if version + 1 in checkpoints:
            yield total_bytes, _compute_accuracy(settings, server.get_shares(), fleet.trusted, fleet.test)
