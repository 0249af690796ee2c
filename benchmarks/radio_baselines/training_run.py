"""Trains one baseline on a fleet, and records its accuracy against radio bytes."""

import msgspec
import numpy as np

from benchmarks.radio_baselines import link_cost
from benchmarks.radio_baselines.methods import METHODS, Server, Voters
from maskvote.aggregation.rounds import initialize_state
from maskvote.model.clips import concatenate_clips
from maskvote.model.evaluation import compute_balanced_accuracy, select_threshold
from maskvote.model.network import compute_scores
from maskvote.model.settings import create_settings, select_shared_clips
from maskvote.simulation.scenario import BUILT_IN_SCENARIO, SignalsTable
from maskvote.simulation.training_setup import load_fleet_data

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
        positions = initialize_state(settings, fleet.trusted).optimizer.positions
        _pretrained_networks[key] = settings, np.frombuffer(positions, "<f2").astype(np.float32)
    return _pretrained_networks[key]


def _create_scaled_settings(fleet, width):
    settings = create_settings(fleet.trusted, fleet.source.seed)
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


def trace_baseline(fleet, recipe, checkpoint_count=40, repeat_count=1, cohort_share=1.0):
    """Yield (mean bytes per sensor so far, test accuracy) at evenly spaced rounds.

    A `repeat_count` above 1 gives an estimate for tuning: it trains only one voter in that many.
    """
    (settings, start), rng = _pretrain_network(fleet, recipe.width), np.random.default_rng(fleet.source.seed)
    server = Server(settings, recipe, start, rng)
    clips = [_complete_classes(fleet, index) for index in range(len(fleet.train))]
    test = fleet.test if repeat_count == 1 else fleet.test.select_rows(np.arange(0, len(fleet.test), 3))
    held_versions, total_bytes = np.zeros(len(clips), np.int64), float(link_cost.SESSION_BYTES)
    checkpoints = np.linspace(0, recipe.round_count, checkpoint_count + 1).round()
    for version in range(recipe.round_count):
        online = np.flatnonzero(rng.random(len(clips)) < (1 - MISS_RATE) * cohort_share)
        sample = rng.permutation(online)[::repeat_count]
        # An estimate keeps held versions for a smaller fleet, so that its sensors attend as often.
        slots = sample if repeat_count == 1 else rng.permutation(len(clips) // repeat_count)[: len(sample)]
        voters = Voters(slots, held_versions[slots], [clips[index] for index in sample], repeat_count)
        with np.errstate(all="ignore"):
            sizes = np.broadcast_arrays(*METHODS[recipe.method](server, voters), sample)[:2]
        costs = [
            link_cost.compute_round_bytes(download if version else None, upload, recipe.loss_rate)
            for download, upload in np.nan_to_num(sizes).T
        ]
        total_bytes += float(np.mean(costs)) * len(online) / len(clips)
        held_versions[slots] = version
        if version + 1 in checkpoints:
            yield total_bytes, _compute_accuracy(settings, server.get_shares(), fleet.trusted, test)
