"""Signal-processing primitives that the annotated families share. All arrays have one row per clip."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray
from scipy import fft

Floats = NDArray[np.floating]


def draw_uniform(rng: np.random.Generator, low: float, high: float, clip_count: int) -> Floats:
    """Return float32[clip_count, 1]."""
    return rng.uniform(low, high, (clip_count, 1)).astype(np.float32)


def draw_log_uniform(rng: np.random.Generator, low: float, high: float, clip_count: int) -> Floats:
    return np.exp(draw_uniform(rng, np.log(low), np.log(high), clip_count))


def convert_db_to_amplitude(level_db: Floats | float) -> Floats:
    return np.asarray(np.exp(np.multiply(level_db, np.log(10) / 20, dtype=np.float32)))


def normalize_rms(waveforms: Floats) -> Floats:
    return np.asarray(waveforms / np.sqrt(np.mean(waveforms**2, axis=1, keepdims=True) + 1e-20))


@dataclass(frozen=True)
class ClipFormat:
    """The time and frequency axes of a family's clips."""

    sample_rate_hz: int
    sample_count: int

    @property
    def duration_s(self) -> float:
        return self.sample_count / self.sample_rate_hz

    @cached_property
    def times_s(self) -> Floats:
        return np.arange(self.sample_count, dtype=np.float32) / self.sample_rate_hz

    @cached_property
    def frequencies_hz(self) -> Floats:
        """The FFT bins. The first one is moved from 0 Hz to half a bin, so that it can be a divisor."""
        return np.maximum(np.arange(self.sample_count // 2 + 1, dtype=np.float32), 0.5) / self.duration_s

    def compute_resonance(self, center_hz: Floats | float, quality: Floats | float) -> Floats:
        """Return the amplitude response of a second-order band-pass, 1 at `center_hz`."""
        ratio = self.frequencies_hz / center_hz
        return np.asarray(1 / np.sqrt(1 + (quality * (ratio - 1 / ratio)) ** 2))

    def draw_noise(self, rng: np.random.Generator, amplitudes: Floats) -> Floats:
        """Return Gaussian noise of the amplitude spectra [n, bin_count]. A spectrum of ones gives RMS 1."""
        spectra = rng.standard_normal((*amplitudes.shape, 2), np.float32).view(np.complex64)[..., 0]
        return np.asarray(fft.irfft(spectra * (amplitudes * 0.5**0.5), self.sample_count, norm="ortho"))

    def apply_filter(self, waveforms: Floats, response: NDArray[np.inexact]) -> Floats:
        """Return the circular convolution of `waveforms` with the frequency response `response`."""
        return np.asarray(fft.irfft(fft.rfft(waveforms) * response, self.sample_count))

    def draw_impulses(self, rng: np.random.Generator, rates_hz: Floats, log_spread: float) -> Floats:
        """Return Poisson impulses at `rates_hz` [n, 1], at least one per clip, with log-normal sizes."""
        impulses = np.zeros((len(rates_hz), self.sample_count), np.float32)
        rows = np.repeat(np.arange(len(rates_hz)), 1 + rng.poisson(rates_hz[:, 0] * self.duration_s))
        impulses[rows, rng.integers(0, self.sample_count, len(rows))] = rng.lognormal(
            0, log_spread, len(rows)
        )
        return impulses

    def draw_drift(self, rng: np.random.Generator, clip_count: int, rate_hz: float) -> Floats:
        """Return piecewise linear random curves through `rate_hz` standard normal values per second."""
        positions = self.times_s * rate_hz
        indexes = positions.astype(np.intp)
        values = rng.standard_normal((clip_count, indexes[-1] + 2), np.float32)
        return np.asarray(values[:, indexes] + np.diff(values)[:, indexes] * (positions % 1))

    def draw_harmonics(self, rng: np.random.Generator, fundamental_hz: Floats, weights: Floats) -> Floats:
        """Return tones of RMS 1 with random phases and without aliasing.

        `fundamental_hz` is [n, 1] or [n, sample_count]; `weights` [n, k] are the harmonics' amplitudes.
        """
        cycles_per_sample = np.broadcast_to(
            fundamental_hz / self.sample_rate_hz, (len(weights), self.sample_count)
        )
        cycles = np.cumsum(cycles_per_sample, axis=1, dtype=np.float64)
        phase = (2 * np.pi * (cycles - np.floor(cycles))).astype(np.float32)
        highest_hz = fundamental_hz.max(axis=1, keepdims=True)
        tones = np.zeros_like(phase)
        for number, weight in enumerate(weights.T.astype(np.float32), 1):
            amplitude = weight[:, None] * (number * highest_hz < self.sample_rate_hz / 2)
            tones += amplitude * np.sin(number * phase + draw_uniform(rng, 0, 2 * np.pi, len(weights)))
        return normalize_rms(tones)
