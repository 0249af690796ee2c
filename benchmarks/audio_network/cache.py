"""Scores every clip of a network with the production model code, and stores the results."""

import json
from dataclasses import asdict, dataclass, fields
from functools import partial

import numpy as np

from benchmarks.audio_network.acoustics import FORMAT, render_sensor
from benchmarks.audio_network.network import NetworkSettings, get_network
from maskvote.model.assessment import assess_clips
from maskvote.model.features import FINE_BAND_COUNT, analyze_waveforms, get_band_edges
from maskvote.model.views import STEADY_VIEW
from maskvote.runtime.process_pool import map_in_processes

BAND_GROUP_COUNT, BANDS_PER_GROUP = 8, 10
_BAND_COUNT = BAND_GROUP_COUNT * BANDS_PER_GROUP
BAND_GROUP_EDGES_HZ = get_band_edges(FINE_BAND_COUNT)[: _BAND_COUNT + 1 : BANDS_PER_GROUP]


@dataclass(frozen=True, eq=False)
class ScoredFleet:
    """On a missing night the floats are NaN, and `is_uncertain` is false."""

    settings: NetworkSettings
    margins: np.ndarray  # float32[sensor, night, clip]: the score minus the model's threshold, in logits
    is_uncertain: np.ndarray  # bool[sensor, night, clip]
    is_missing: np.ndarray  # bool[sensor, night]
    band_powers_db: (
        np.ndarray
    )  # float32[sensor, night, clip, group]: mean density, in dB of full scale per Hz


def _score_sensor(settings, model, sensor):
    network = get_network(settings)
    is_present, shape = ~network.is_missing[sensor], (settings.night_count, settings.clips_per_night)
    margins, is_uncertain = np.full(shape, np.nan, np.float32), np.zeros(shape, bool)
    powers_db = np.full((*shape, BAND_GROUP_COUNT), np.nan, np.float32)
    if is_present.any():
        clips = render_sensor(network, sensor)[is_present].reshape(-1, FORMAT.sample_count)
        analysis = analyze_waveforms(clips, FORMAT.sample_rate_hz, model.settings.scaling.feature_version)
        result = assess_clips(model, analysis)
        margins[is_present] = result.scores.reshape(-1, shape[1]) - model.publication.threshold
        is_uncertain[is_present] = result.is_uncertain.reshape(-1, shape[1])
        densities = np.exp(analysis.features[:, STEADY_VIEW, :_BAND_COUNT])
        groups = densities.reshape(-1, shape[1], BAND_GROUP_COUNT, BANDS_PER_GROUP)
        powers_db[is_present] = 10 * np.log10(groups.mean(-1))
    return margins, is_uncertain, powers_db


def score_fleet(settings, model, worker_count=1):
    """The result does not depend on `worker_count`. `model` needs a steady view."""
    network = get_network(settings)  # The forked workers inherit it.
    rows = map_in_processes(
        partial(_score_sensor, settings, model), range(settings.sensor_count), worker_count, chunk_size=20
    )
    margins, is_uncertain, powers_db = map(np.stack, zip(*rows, strict=True))
    return ScoredFleet(settings, margins, is_uncertain, network.is_missing, powers_db)


def save_cache(path, fleet):
    np.savez(path, **(vars(fleet) | {"settings": json.dumps(asdict(fleet.settings))}))


def load_cache(path):
    """Return the ScoredFleet. `create_network(fleet.settings)` gives its positions and events."""
    with np.load(path) as arrays:
        values = {field.name: arrays[field.name] for field in fields(ScoredFleet)}
    return ScoredFleet(**(values | {"settings": NetworkSettings(**json.loads(values["settings"].item()))}))
