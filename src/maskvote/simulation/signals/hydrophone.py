"""Clips of hydrophones in hydrants. This family is reserved for final figures: do not tune on it.

It has the difficulties of `field` under other physics. The sensor measures pressure in the water, so ground
vibration is weak, low frequencies carry far, and reflections give every source a comb-shaped spectrum.
Levels are in dB relative to REFERENCE_RMS. journal/signal-family-field.md has the calibration.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.simulation.signals.artifacts import draw_artifacts, record_clips
from maskvote.simulation.signals.family import ABSENT, ClipContents
from maskvote.simulation.signals.synthesis import (
    ClipFormat,
    Floats,
    convert_db_to_amplitude,
    draw_log_uniform,
    draw_uniform,
    normalize_rms,
)

SAMPLE_RATE_HZ = 4800
SAMPLE_COUNT = 12000
REFERENCE_RMS = 4e-3

_FORMAT = ClipFormat(SAMPLE_RATE_HZ, SAMPLE_COUNT)
_FREQUENCIES_HZ, _TIMES_S = _FORMAT.frequencies_hz, _FORMAT.times_s
_MISSED_LEAK_PROBABILITY, _FALSE_REPORT_PROBABILITY = 0.06, 0.004
# By material: the wave speed in m/s, and the frequency in Hz at which 100 m attenuate by 8.7 dB.
_PIPES = {"steel": (1250.0, 1100.0), "concrete": (1050.0, 520.0), "fiberglass": (550.0, 230.0)}
MATERIALS: tuple[str, ...] = tuple(_PIPES)


@dataclass(frozen=True)
class District:
    material: str
    leak_level_db: float
    leaking_site_share: float
    sound_weights: tuple[float, ...]  # in the order of SOUNDS

    def create_sensor(self, rng: np.random.Generator) -> "Sensor":
        riser = _FORMAT.compute_resonance(rng.uniform(180, 420), 5.0)  # the hydrant's quarter-wave mode
        response = (1 + rng.uniform(0, 0.8) * riser) / np.hypot(1, 8 / _FREQUENCIES_HZ)
        return Sensor(
            district=self,
            response=response * convert_db_to_amplitude(rng.normal(0, 1.2)) * REFERENCE_RMS,
            reflector_distance_m=rng.uniform(3, 40),
            turbulence_slope=rng.uniform(0.6, 0.95),
            leak_share=rng.uniform(0.15, 0.6) if rng.random() < self.leaking_site_share else 0.0,
            sound_probability=rng.beta(1.5, 3.5),
        )


@dataclass(frozen=True, eq=False)
class Sensor:
    district: District
    response: Floats  # amplitude gain per FFT bin
    reflector_distance_m: float
    turbulence_slope: float
    leak_share: float
    sound_probability: float

    @property
    def cutoff_hz(self) -> float:
        return _PIPES[self.district.material][1]

    def draw_labels(self, rng: np.random.Generator, clip_count: int) -> NDArray[np.bool_]:
        return rng.random(clip_count) < self.leak_share

    def draw_reported_labels(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
        error_rates = np.where(labels, _MISSED_LEAK_PROBABILITY, _FALSE_REPORT_PROBABILITY)
        return np.asarray(labels ^ (rng.random(len(labels)) < error_rates))

    def draw_contents(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> ClipContents:
        clip_count = len(labels)
        sounds = rng.choice(SOUNDS, clip_count, p=self.district.sound_weights)
        return ClipContents(
            np.where(labels, rng.choice(LEAK_KINDS, clip_count, p=_LEAK_KIND_SHARES), ABSENT),
            np.where(rng.random(clip_count) < self.sound_probability, sounds, ABSENT),
            draw_artifacts(rng, clip_count, 0.08),
        )

    def render_clips(self, rng: np.random.Generator, contents: ClipContents) -> NDArray[np.float32]:
        waveforms = _generate_background(rng, self, len(contents))
        for names, generators in ((contents.leak_kinds, _LEAKS), (contents.sounds, _SOUNDS)):
            for name in np.unique(names[names != ABSENT]):
                rows = np.flatnonzero(names == name)
                sources = normalize_rms(generators[name](rng, self, len(rows)))
                level_db = self.district.leak_level_db if generators is _LEAKS else 7.0
                waveforms[rows] += _propagate_sources(rng, self, sources, level_db)
        waveforms = _FORMAT.apply_filter(waveforms, self.response)
        return record_clips(rng, waveforms, contents.artifacts, SAMPLE_RATE_HZ)

    def generate_clips(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.float32]:
        return self.render_clips(rng, self.draw_contents(rng, labels))


def create_district(rng: np.random.Generator, material: str) -> District:
    if material not in _PIPES:
        raise InputError(f"material is {material!r}, expected one of {', '.join(MATERIALS)}")
    sound_weights = tuple(rng.dirichlet(np.ones(len(SOUNDS))).tolist())
    return District(material, rng.normal(7, 1.2), rng.uniform(0.1, 0.35), sound_weights)


def _propagate_sources(rng: np.random.Generator, sensor: Sensor, sources: Floats, level_db: float) -> Floats:
    """Return `sources` of RMS 1 as heard from 10 to 160 m, with the echo of the nearest junction."""
    clip_count, wave_speed = len(sources), _PIPES[sensor.district.material][0]
    loss_db = np.minimum(
        draw_uniform(rng, 0.1, 1.6, clip_count) * 8.7 * _FREQUENCIES_HZ / sensor.cutoff_hz, 99
    )
    gain = convert_db_to_amplitude(level_db + 3 * rng.standard_normal((clip_count, 1), np.float32) - loss_db)
    echo = 1 + 0.45 * np.exp(-4j * np.pi * sensor.reflector_distance_m / wave_speed * _FREQUENCIES_HZ)
    return _FORMAT.apply_filter(sources, gain * echo)


def _draw_band_noise(
    rng: np.random.Generator, low_hz: float, high_hz: float, quality: float, clip_count: int
) -> Floats:
    """Return noise of RMS 1 around a center between `low_hz` and `high_hz`."""
    spectrum = _FORMAT.compute_resonance(draw_log_uniform(rng, low_hz, high_hz, clip_count), quality)
    return _FORMAT.draw_noise(rng, normalize_rms(spectrum**1.5))


def _draw_pulse_train(
    rng: np.random.Generator, low_hz: float, high_hz: float, decay: float, clip_count: int
) -> Floats:
    """Return an envelope that jumps to 1 at a rate from `low_hz` to `high_hz`, and falls to exp(-decay)."""
    cycles = draw_log_uniform(rng, low_hz, high_hz, clip_count) * _TIMES_S
    return np.asarray(np.exp(-decay * ((cycles + draw_uniform(rng, 0, 1, clip_count)) % 1)))


def _generate_pinhole(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    return _draw_band_noise(rng, 0.35 * sensor.cutoff_hz, 0.9 * sensor.cutoff_hz, 0.8, clip_count)


def _generate_fracture(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A large flow into fluidized soil: a rumble whose level wanders."""
    noise = _draw_band_noise(rng, 0.15 * sensor.cutoff_hz, 0.4 * sensor.cutoff_hz, 0.6, clip_count)
    return np.asarray(noise * np.exp(0.45 * _FORMAT.draw_drift(rng, clip_count, 4)))


def _generate_gasket(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A displaced gasket flutters like a reed: harmonics of an unsteady pitch, over the jet's hiss."""
    pitch_hz = sensor.cutoff_hz * draw_log_uniform(rng, 0.25, 0.6, clip_count)
    pitch_hz = pitch_hz * (1 + 0.012 * _FORMAT.draw_drift(rng, clip_count, 20))
    buzz = _FORMAT.draw_harmonics(rng, pitch_hz, np.tile([1, 0.6, 0.35], (clip_count, 1)))
    return buzz + draw_uniform(rng, 0.2, 0.6, clip_count) * _generate_pinhole(rng, sensor, clip_count)


def _generate_cavity(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A jet into a washed-out cavity, which is a Helmholtz resonator: one narrow band."""
    return _draw_band_noise(rng, 0.25 * sensor.cutoff_hz, 0.8 * sensor.cutoff_hz, 6.0, clip_count)


def _generate_gravel(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """The jet throws gravel against the wall."""
    impacts = _FORMAT.draw_impulses(rng, draw_log_uniform(rng, 10, 80, clip_count), 0.6)
    rattle = _FORMAT.apply_filter(impacts, _FORMAT.compute_resonance(0.7 * sensor.cutoff_hz, 2.0))
    return np.asarray(normalize_rms(rattle) + 0.5 * _generate_pinhole(rng, sensor, clip_count))


def _generate_dosing_pump(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    return _draw_pulse_train(rng, 1, 4, 9, clip_count) * _draw_band_noise(rng, 40, 250, 1.0, clip_count)


def _generate_rectifier(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Cathodic protection: the ripple of a one- or three-phase bridge on 50 or 60 Hz."""
    ripple_hz = rng.choice([100.0, 120.0, 300.0, 360.0], (clip_count, 1))
    return _FORMAT.draw_harmonics(rng, ripple_hz, rng.uniform(0.3, 1, (clip_count, 6)) / np.arange(1, 7))


def _generate_train(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    envelope = 0.5 + _draw_pulse_train(rng, 1.5, 6, 5, clip_count)
    return np.asarray(envelope * _draw_band_noise(rng, 18, 50, 1.5, clip_count))


def _generate_bell(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Strokes with inharmonic partials."""
    weights, prime_hz = np.ones((clip_count, 1)), draw_log_uniform(rng, 200, 700, clip_count)
    partials = [_FORMAT.draw_harmonics(rng, ratio * prime_hz, weights) for ratio in (0.5, 1, 1.19, 1.5, 2)]
    return np.asarray(np.sum(partials, axis=0) * _draw_pulse_train(rng, 0.4, 1, 2.5, clip_count))


def _generate_motor_start(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A drive changes its speed: tones that glide."""
    pitch_hz = draw_uniform(rng, 80, 400, clip_count) * np.exp(
        draw_uniform(rng, -0.3, 0.3, clip_count) * _TIMES_S
    )
    return _FORMAT.draw_harmonics(rng, pitch_hz, np.tile([1, 0.4], (clip_count, 1)))


def _generate_background(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Return what trusted clips contain too: turbulence, distant consumption, and a nearby tap's bursts."""
    turbulence = normalize_rms(np.maximum(_FREQUENCIES_HZ[None], 12) ** -sensor.turbulence_slope)
    turbulence = turbulence * convert_db_to_amplitude(draw_uniform(rng, -3.5, 3.5, clip_count))
    waveforms = _FORMAT.draw_noise(rng, turbulence + 0.08)
    envelope = np.clip(3 * _FORMAT.draw_drift(rng, clip_count, 1.5), 0, 1) * (
        rng.random((clip_count, 1)) < 0.15
    )
    consumption = _generate_pinhole(rng, sensor, clip_count) * (0.16 + envelope)
    return waveforms + _propagate_sources(rng, sensor, consumption, 4.0)


_LEAKS = {
    "pinhole": _generate_pinhole,
    "fracture": _generate_fracture,
    "gasket": _generate_gasket,
    "cavity": _generate_cavity,
    "gravel": _generate_gravel,
}
_SOUNDS = {
    "dosing_pump": _generate_dosing_pump,
    "rectifier": _generate_rectifier,
    "train": _generate_train,
    "bell": _generate_bell,
    "motor_start": _generate_motor_start,
}
_LEAK_KIND_SHARES = (0.35, 0.2, 0.15, 0.15, 0.15)
LEAK_KINDS = tuple(_LEAKS)
SOUNDS = tuple(_SOUNDS)
