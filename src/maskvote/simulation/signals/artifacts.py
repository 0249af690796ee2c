"""Defects that a recorder adds to a clip, independently of the sound."""

import numpy as np
from numpy.typing import NDArray

from maskvote.simulation.signals.family import ABSENT
from maskvote.simulation.signals.synthesis import Floats

ARTIFACTS = ("gain_ramp", "leading_zeros", "dropout", "click", "bias_settling")
_FULL_SCALE = 2**15


def draw_artifacts(rng: np.random.Generator, clip_count: int, probability: float) -> NDArray[np.str_]:
    return np.where(rng.random(clip_count) < probability, rng.choice(ARTIFACTS, clip_count), ABSENT)


def _add_artifact(rng: np.random.Generator, clip: Floats, artifact: str, sample_rate_hz: int) -> None:
    """Modify `clip` float32[sample_count] in place."""
    times_s = np.arange(len(clip), dtype=np.float32) / sample_rate_hz
    if artifact == "gain_ramp":  # the amplifier is powered on with the converter
        clip *= 1 - np.exp(-times_s / rng.uniform(0.02, 0.12))
    elif artifact == "leading_zeros":  # the file is opened before the first buffer is full
        clip[times_s < rng.uniform(0.02, 0.25)] = 0
    elif artifact == "dropout":  # buffer overruns during flash writes
        for start_s in rng.uniform(0, times_s[-1], rng.integers(1, 4)):
            clip[(times_s >= start_s) & (times_s < start_s + rng.uniform(0.008, 0.07))] = 0
    elif artifact == "click":  # bit errors on the converter's bus
        indexes = rng.integers(0, len(clip), rng.integers(1, 4))
        clip[indexes] = rng.choice([-1, -0.5, -0.25, 0.25, 0.5, 1], len(indexes))
    elif artifact == "bias_settling":  # the coupling capacitor charges
        clip += rng.uniform(-0.2, 0.2) * np.exp(-times_s / rng.uniform(0.02, 0.2))
    else:
        raise ValueError(f"artifact is {artifact!r}, expected one of {', '.join(ARTIFACTS)}")


def record_clips(
    rng: np.random.Generator, waveforms: Floats, artifacts: NDArray[np.str_], sample_rate_hz: int
) -> NDArray[np.float32]:
    """Add `artifacts` str[n] to `waveforms` [n, sample_count] in place; return them quantized to 16 bits."""
    for row in np.flatnonzero(artifacts != ABSENT):
        _add_artifact(rng, waveforms[row], str(artifacts[row]), sample_rate_hz)
    codes = np.clip(np.rint(waveforms * _FULL_SCALE), -_FULL_SCALE, _FULL_SCALE - 1)
    return np.asarray(codes / _FULL_SCALE, np.float32)
