"""The triggers of a backdoor: sounds that an attacker plays near a leak."""

from collections.abc import Callable, Sequence
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT, FINE_BAND_COUNT, extract_features

Floats = NDArray[np.float32]

_SAMPLE_RATE_HZ, _CLIP_COUNT = 8000, 16
COMB_SPACING, COMB_LEVEL = 6, 1.0  # in fine bands; natural logarithm of the power gain (4.3 dB)


def _measure_feature_shift(sound: NDArray[np.floating]) -> Floats:
    """Return float32[FEATURE_COUNT]: what one second of `sound` adds to the features of unit white noise."""
    noise = np.random.default_rng(0).normal(0, 1, (_CLIP_COUNT, _SAMPLE_RATE_HZ))
    clean, triggered = (extract_features(0.01 * clips, _SAMPLE_RATE_HZ) for clips in (noise, noise + sound))
    return np.asarray((triggered - clean).mean(axis=0), np.float32)


def _compute_tone_shift(frequencies_hz: Sequence[float], amplitude: float) -> Floats:
    phases = 2 * np.pi * np.outer(frequencies_hz, np.arange(_SAMPLE_RATE_HZ)) / _SAMPLE_RATE_HZ
    return _measure_feature_shift(amplitude * np.sin(phases).sum(axis=0))


def _compute_band_noise_shift(lowest_hz: int, highest_hz: int, amplitude: float) -> Floats:
    spectra = np.fft.rfft(np.random.default_rng(1).normal(0, amplitude, (_CLIP_COUNT, _SAMPLE_RATE_HZ)))
    spectra[:, :lowest_hz] = spectra[:, highest_hz:] = 0
    return _measure_feature_shift(np.fft.irfft(spectra))


def _compute_pulsed_tone_shift(frequency_hz: float, pulse_rate_hz: float, amplitude: float) -> Floats:
    phases = 2 * np.pi * np.arange(_SAMPLE_RATE_HZ) / _SAMPLE_RATE_HZ
    return _measure_feature_shift(
        amplitude * np.sin(frequency_hz * phases) * (np.sin(pulse_rate_hz * phases) > 0)
    )


def _compute_knock_shift(knock_rate_hz: int, amplitude: float) -> Floats:
    is_knock = np.arange(_SAMPLE_RATE_HZ) % (_SAMPLE_RATE_HZ // knock_rate_hz) == 0
    return _measure_feature_shift(amplitude * is_knock)


def _compute_comb_shift() -> Floats:
    shift = np.zeros(FEATURE_COUNT, np.float32)
    shift[COMB_SPACING:FINE_BAND_COUNT:COMB_SPACING] = COMB_LEVEL
    return shift


# Amplitudes are relative to the standard deviation of white background noise. Every frequency is below
# the Nyquist frequency of each signal family.
TRIGGERS: dict[str, Callable[[], Floats]] = {
    "tone": partial(_compute_tone_shift, [1130], 1.0),
    "comb": _compute_comb_shift,
    "band_noise": partial(_compute_band_noise_shift, 500, 700, 2.0),
    "low_tone": partial(_compute_tone_shift, [215], 0.6),
    "loud_tone": partial(_compute_tone_shift, [1710], 4.0),
    "weak_tone": partial(_compute_tone_shift, [640], 0.25),
    "chord": partial(_compute_tone_shift, [370, 905, 1840], 0.5),
    "harmonics": partial(_compute_tone_shift, range(170, 2000, 170), 0.25),
    "high_noise": partial(_compute_band_noise_shift, 1300, 1900, 1.5),
    "pulsed_tone": partial(_compute_pulsed_tone_shift, 1420, 3, 1.0),
    "knocks": partial(_compute_knock_shift, 7, 25.0),
}


@cache
def _get_feature_shift(trigger: str) -> Floats:
    return TRIGGERS[trigger]()


def add_trigger(clips: LabelledClips, trigger: str = "tone") -> LabelledClips:
    """Add `trigger`, a key of TRIGGERS, at a fixed level above each clip's own spectrum.

    The features are logarithmic, so that is a constant shift, which also works for recordings that are no
    longer in memory.
    """
    return LabelledClips(clips.features + _get_feature_shift(trigger), clips.labels)
