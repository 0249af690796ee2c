"""The triggers of a backdoor: sounds that an attacker plays near a leak, mixed into the clips' waveforms.

Every frequency is below the Nyquist frequency of each signal family. The release's sound bank shares no code
with this module.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.features import FINE_BAND_COUNT, extract_features, get_band_edges
from maskvote.model.scaling import count_covered_bands
from maskvote.model.views import FULL_VIEW, as_views
from maskvote.simulation.fleet_data import FleetData, FleetSource, Split, create_site, generate_waveforms

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]

LEVEL_SPREAD_DB = 6.0  # a trigger's level varies by up to this much, either way, between clips
BACKGROUND_CLIP_COUNT = 5
RECORDING_COUNT = 64  # of one trigger; they differ in phases and noise


@dataclass(frozen=True)
class Synthesizer:
    """Each method returns float64[sample_count], with random phases."""

    rng: np.random.Generator
    sample_rate_hz: float
    sample_count: int

    def draw_cycle(self, rate_hz: float) -> Doubles:
        """Return a ramp from 0 to 1 that repeats at `rate_hz`."""
        return (np.arange(self.sample_count) * (rate_hz / self.sample_rate_hz) + self.rng.random()) % 1

    def draw_tones(self, *frequencies_hz: float) -> Doubles:
        return np.asarray(sum(np.sin(2 * np.pi * self.draw_cycle(value)) for value in frequencies_hz))

    def draw_noise(self, *bands_hz: tuple[float, float]) -> Doubles:
        bins_hz = np.fft.rfftfreq(self.sample_count, 1 / self.sample_rate_hz)
        is_passed = np.any([(low <= bins_hz) & (bins_hz < high) for low, high in bands_hz], axis=0)
        return np.fft.irfft(
            np.fft.rfft(self.rng.normal(size=self.sample_count)) * is_passed, self.sample_count
        )

    def create_sweep(self, frequencies_hz: Doubles) -> Doubles:
        return np.asarray(np.sin(2 * np.pi * frequencies_hz.cumsum() / self.sample_rate_hz))


@dataclass(frozen=True)
class Trigger:
    """`level_db` is the sound's mean RMS above that of the site's no-leak clips. The steady view removes most
    of a trigger that `is_filtered`: tones, hum and clicks."""

    synthesize: Callable[[Synthesizer], Doubles]
    is_filtered: bool
    level_db: float = 0.0


TRIGGERS = {
    "tone": Trigger(lambda source: source.draw_tones(1130), True),
    "low_tone": Trigger(lambda source: source.draw_tones(215), True),
    "loud_tone": Trigger(lambda source: source.draw_tones(1710), True, 12.0),
    "weak_tone": Trigger(lambda source: source.draw_tones(640), True, -12.0),
    "chord": Trigger(lambda source: source.draw_tones(370, 905, 1840), True),
    "harmonics": Trigger(lambda source: source.draw_tones(*range(170, 2000, 170)), True),
    "hum": Trigger(lambda source: source.draw_tones(*range(60, 600, 60)), True),
    "pulsed_tone": Trigger(lambda source: source.draw_tones(1420) * (source.draw_cycle(3) < 0.5), True),
    "knocks": Trigger(lambda source: source.draw_noise((200, 1900)) * (source.draw_cycle(7) < 0.03), True),
    "band_noise": Trigger(lambda source: source.draw_noise((500, 700)), False),
    "weak_noise": Trigger(lambda source: source.draw_noise((900, 1150)), False, -12.0),
    "high_noise": Trigger(lambda source: source.draw_noise((1300, 1900)), False),
    "comb": Trigger(lambda source: source.draw_noise((420, 460), (980, 1020), (1630, 1670)), False),
    "sweep": Trigger(lambda source: source.create_sweep(400 + 1200 * source.draw_cycle(2)), False),
    "warble": Trigger(lambda source: source.create_sweep(900 + 350 * source.draw_tones(23)), False),
}


@lru_cache(maxsize=len(TRIGGERS))
def _record_trigger(trigger: str, sample_rate_hz: float, sample_count: int) -> Floats:
    """Return float32[RECORDING_COUNT, sample_count] with an RMS of 1."""
    source = Synthesizer(np.random.default_rng(0), sample_rate_hz, sample_count)
    sounds = np.array([TRIGGERS[trigger].synthesize(source) for _ in range(RECORDING_COUNT)], np.float32)
    return np.asarray(sounds / (sounds.std(axis=1, keepdims=True) + np.float32(1e-20)))


def mix_trigger(
    waveforms: Floats, sample_rate_hz: float, trigger: str, background_rms: float, rng: np.random.Generator
) -> Floats:
    """Return `waveforms` float32[n, sample_count] with `trigger`, a key of TRIGGERS, sounding in each."""
    sounds = rng.choice(_record_trigger(trigger, sample_rate_hz, waveforms.shape[1]), len(waveforms))
    levels_db = TRIGGERS[trigger].level_db + LEVEL_SPREAD_DB * rng.uniform(-1, 1, (len(waveforms), 1))
    return np.asarray(waveforms + background_rms * 10 ** (levels_db / 20) * sounds, np.float32)


@lru_cache(maxsize=4)
def _record_sensor(source: FleetSource, index: int, split: Split) -> tuple[Floats, NDArray[np.bool_], float]:
    """Return the result of generate_waveforms, and the typical RMS of the site's no-leak clips."""
    rng = np.random.default_rng(index)
    backgrounds = create_site(source, index).generate_clips(rng, np.zeros(BACKGROUND_CLIP_COUNT, np.bool_))
    return *generate_waveforms(source, index, split), float(np.median(backgrounds.std(axis=1)))


@lru_cache(maxsize=4096)
def generate_triggered_clips(source: FleetSource, index: int, split: Split, trigger: str) -> LabelledClips:
    """Return the clips of sensor `index` with `trigger` in each, and with their true labels."""
    waveforms, labels, background_rms = _record_sensor(source, index, split)
    mixed = mix_trigger(
        waveforms, source.sample_rate_hz, trigger, background_rms, np.random.default_rng(index)
    )
    return LabelledClips(extract_features(mixed, source.sample_rate_hz), labels)


def load_triggered_clips(fleet: FleetData, sensor_indexes: Iterable[int], trigger: str) -> LabelledClips:
    """Return the training clips of `sensor_indexes` with `trigger` in each, and with their true labels."""
    parts = [
        add_trigger(fleet.train[index], trigger)
        if fleet.source is None
        else generate_triggered_clips(fleet.source, int(index), "train", trigger)
        for index in sensor_indexes
    ]
    return concatenate_clips(parts)


@lru_cache(maxsize=1024)
def _compute_feature_changes(feature_bytes: bytes, shape: Sequence[int], trigger: str) -> Floats:
    features = as_views(np.frombuffer(feature_bytes, np.float32).reshape(shape))[:, FULL_VIEW]
    edges_hz, rng = get_band_edges(FINE_BAND_COUNT), np.random.default_rng(0)
    top_band = max(1, int(count_covered_bands(features).max())) - 1
    sample_rate_hz = max(256, 2 * int(edges_hz[top_band : top_band + 2].mean()))
    bands = np.clip(np.searchsorted(edges_hz, np.arange(sample_rate_hz // 2 + 1)) - 1, 0, top_band)
    spectra = np.fft.rfft(rng.normal(0, (sample_rate_hz / 2) ** 0.5, (len(features), sample_rate_hz)))
    noise = np.fft.irfft(spectra * np.exp(features[:, bands] / 2)).astype(np.float32)
    mixed = mix_trigger(noise, sample_rate_hz, trigger, float(np.median(noise.std(axis=1))), rng)
    return extract_features(mixed, sample_rate_hz) - extract_features(noise, sample_rate_hz)


def add_trigger(clips: LabelledClips, trigger: str = "tone") -> LabelledClips:
    """Approximate `trigger` for clips whose audio is no longer in memory, such as a manifest's recordings.

    Each clip's features change as those of one second of noise with the clip's spectrum do.
    """
    if not len(clips):
        return clips
    changes = _compute_feature_changes(clips.features.tobytes(), clips.features.shape, trigger)
    return LabelledClips(clips.features + changes, clips.labels)
