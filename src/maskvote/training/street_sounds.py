"""Machines and passing vehicles, as both views show them (journal/version-0.md).

The steady view's limiters remove neither dense harmonics nor a slow swell, and no formula predicts the
residue. These sounds are therefore synthesized as waveforms, and pass through the feature extraction.
"""

from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import NDArray

from maskvote.model import features as specification
from maskvote.model.scaling import FeatureScaling
from maskvote.training.augmentation import (
    NOISE_LEVEL_MEAN,
    get_offsets,
    get_temporal_statistics,
    restore_uncovered_clips,
)
from maskvote.training.sounds import add_spectra, compute_power_shares

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]

SOUND_COUNT, BACKGROUND_COUNT = 512, 16
# A sound's power over the background's in its three strongest adjacent bands, as a natural logarithm.
PROMINENCES = (1.5, 6.0)
# A whistling leak has a higher pitch and fewer harmonics.
PITCHES_HZ, HARMONIC_COUNTS, MAX_HARMONIC_DECAY = (15.0, 120.0), (6.0, 24.0), 1.3
MAX_SPEED_DEVIATION, SPEED_CHANGE_RATES_HZ = 0.01, (0.2, 1.0)
# A vehicle has one or two broad resonances, and its level peaks once. A surging leak's peaks repeat.
RESONANCE_QUALITIES, RESONANCE_POWERS, SWELL_HALF_WIDTHS_S = (0.5, 2.0), (0.1, 1.0), (0.05, 0.5)
MIN_POWER_SHARE, MAX_STATISTIC_FACTOR = 0.05, 1.2
AMPLITUDE = 0.01  # The features' differences do not depend on it.


def _draw_log_uniform(rng: np.random.Generator, bounds: tuple[float, float]) -> float:
    return float(np.exp(rng.uniform(*np.log(bounds))))


@dataclass(frozen=True)
class _Synthesizer:
    """Draws waveforms float64[sample_count] of one block, at the lowest rate that covers the used bands."""

    scaling: FeatureScaling
    rng: np.random.Generator

    @cached_property
    def edges_hz(self) -> Doubles:
        return specification.get_band_edges(specification.FINE_BAND_COUNT)[: self.scaling.band_count + 1]

    @cached_property
    def sample_rate_hz(self) -> int:
        return 1000 * int(np.ceil(2 * self.edges_hz[-1] / 1000))

    @cached_property
    def times_s(self) -> Doubles:
        sample_count = specification.BLOCK_FRAME_COUNT * specification.get_frame_length(self.sample_rate_hz)
        return np.asarray(np.arange(sample_count) / self.sample_rate_hz)

    @cached_property
    def frequencies_hz(self) -> Doubles:
        return np.asarray(np.maximum(np.fft.rfftfreq(len(self.times_s), 1 / self.sample_rate_hz), 1))

    @cached_property
    def background_densities(self) -> Doubles:
        """The trusted clips' mean spectrum, with a maximum of 1."""
        centers_hz = (self.edges_hz[1:] + self.edges_hz[:-1]) / 2
        levels = np.interp(self.frequencies_hz, centers_hz, get_offsets(self.scaling)[: len(centers_hz)])
        return np.asarray(np.exp(levels - levels.max()))

    @cached_property
    def band_starts(self) -> NDArray[np.intp]:
        return self.frequencies_hz.searchsorted(self.edges_hz)

    def draw_noise(self, densities: Doubles) -> Doubles:
        spectrum = np.fft.rfft(self.rng.standard_normal(len(self.times_s)))
        return np.fft.irfft(spectrum * np.sqrt(densities), len(self.times_s))

    def draw_machine(self) -> Doubles:
        rng, pitch_hz = self.rng, _draw_log_uniform(self.rng, PITCHES_HZ)
        orders = np.arange(1, int(_draw_log_uniform(rng, HARMONIC_COUNTS)) + 1)
        orders = orders[orders * pitch_hz < self.sample_rate_hz / 2]
        amplitudes = rng.rayleigh(1, len(orders)) * orders ** -rng.uniform(0, MAX_HARMONIC_DECAY)
        deviation = rng.uniform(0, MAX_SPEED_DEVIATION)
        changes = np.sin(2 * np.pi * (rng.uniform(*SPEED_CHANGE_RATES_HZ) * self.times_s + rng.random()))
        cycles = np.cumsum(pitch_hz * (1 + deviation * changes)) / self.sample_rate_hz
        phases = 2 * np.pi * (orders[:, None] * cycles + rng.random((len(orders), 1))).astype(np.float32)
        return np.asarray(np.einsum("i,ij", amplitudes, np.sin(phases)))

    def draw_vehicle(self) -> Doubles:
        rng, densities = self.rng, np.zeros_like(self.frequencies_hz)
        for _ in range(rng.integers(1, 3)):
            band = rng.random() ** 1.5 * self.scaling.band_count  # Ground vibration favors low frequencies.
            center_hz = np.interp(band, np.arange(len(self.edges_hz)), self.edges_hz) + self.edges_hz[0]
            ratios, quality = self.frequencies_hz / center_hz, _draw_log_uniform(rng, RESONANCE_QUALITIES)
            response = 1 / (1 + (quality * (ratios - 1 / ratios)) ** 2) ** 2
            response /= (response / self.background_densities).max()
            densities += response * _draw_log_uniform(rng, RESONANCE_POWERS)
        noise, distances_s = self.draw_noise(densities), self.times_s - rng.uniform(0, self.times_s[-1])
        return np.asarray(noise / (1 + (distances_s / _draw_log_uniform(rng, SWELL_HALF_WIDTHS_S)) ** 2))

    def draw_sound(self) -> Doubles:
        """Return a machine or a vehicle, at a random prominence over draw_noise(background_densities)."""
        sound = self.draw_machine() if self.rng.random() < 0.5 else self.draw_vehicle()
        powers, background_powers = (
            np.add.reduceat(densities[: self.band_starts[-1]], self.band_starts[:-1])
            for densities in (np.abs(np.fft.rfft(sound)) ** 2 / len(sound), self.background_densities)
        )
        ratio = np.convolve(powers / background_powers, np.ones(3) / 3, "same").max()
        return np.asarray(sound * np.sqrt(np.exp(self.rng.uniform(*PROMINENCES)) / ratio))


@lru_cache(maxsize=4)
def synthesize_street_sounds(scaling: FeatureScaling) -> Floats:
    """Return float32[SOUND_COUNT, view count, FEATURE_COUNT]: how each sound changes the features of a
    background that has the trusted clips' mean spectrum. The result depends only on `scaling`."""
    synthesizer = _Synthesizer(scaling, np.random.default_rng(0))
    backgrounds = [synthesizer.draw_noise(synthesizer.background_densities) for _ in range(BACKGROUND_COUNT)]
    rows = np.arange(SOUND_COUNT) % BACKGROUND_COUNT
    mixed, quiet = (
        specification.extract_features(
            (AMPLITUDE * waveform for waveform in waveforms),
            synthesizer.sample_rate_hz,
            scaling.feature_version,
        )
        for waveforms in ((backgrounds[row] + synthesizer.draw_sound() for row in rows), backgrounds)
    )
    return np.asarray(mixed - quiet[rows])


def _add_view_changes(scaling: FeatureScaling, features: Floats, changes: Floats) -> Floats:
    bands = slice(scaling.band_count)
    recorded_ratios = np.expm1(np.maximum(changes[:, bands], 0))
    recorded_shares = compute_power_shares(recorded_ratios)
    mixed, _, shares = add_spectra(
        scaling, features, recorded_ratios, np.full((len(features), 1), NOISE_LEVEL_MEAN, np.float32)
    )
    # A clip's own sound lowers the added one's share of a band, and with it the temporal statistics' change.
    factors = (shares + MIN_POWER_SHARE) / (recorded_shares + MIN_POWER_SHARE)
    statistics = get_temporal_statistics(scaling, mixed)
    statistics += np.minimum(factors, MAX_STATISTIC_FACTOR)[:, None] * get_temporal_statistics(
        scaling, changes
    )
    return restore_uncovered_clips(scaling, features, mixed)


def add_street_sounds(scaling: FeatureScaling, views: Floats, rng: np.random.Generator) -> Floats:
    """Add a random sound to all views of each clip of `views` float32[n, view count, FEATURE_COUNT]."""
    if not len(views):
        return views
    return add_selected_street_sounds(scaling, views, rng.integers(SOUND_COUNT, size=len(views)))


def add_selected_street_sounds(
    scaling: FeatureScaling, views: Floats, sound_indexes: NDArray[np.int64]
) -> Floats:
    """Add the sound `sound_indexes[i]` of synthesize_street_sounds to all views of clip i."""
    changes = synthesize_street_sounds(scaling)[sound_indexes]
    indexes = range(views.shape[1])
    return np.stack([_add_view_changes(scaling, views[:, i], changes[:, i]) for i in indexes], axis=1)
