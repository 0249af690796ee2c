"""Clips of accelerometer loggers on valve spindles, with the difficulties of a deployed fleet.

Leaks are rare and of five kinds. SOUNDS and recorder artifacts occur in the fleet but in no trusted clip,
and some training labels are wrong. Levels are in dB relative to REFERENCE_RMS, at the spindle.
journal/signal-family-field.md has the acoustics and the calibration.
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

SAMPLE_RATE_HZ = 8000
SAMPLE_COUNT = 12000
REFERENCE_RMS = 1.5e-3

_FORMAT = ClipFormat(SAMPLE_RATE_HZ, SAMPLE_COUNT)
_FREQUENCIES_HZ, _TIMES_S = _FORMAT.frequencies_hz, _FORMAT.times_s
# A first-order high-pass at 15 Hz and a fourth-order anti-aliasing filter at 3.2 kHz.
_FRONT_END_RESPONSE = 1 / np.sqrt((1 + (15 / _FREQUENCIES_HZ) ** 2) * (1 + (_FREQUENCIES_HZ / 3200) ** 8))
_UNDISCOVERED_LEAK_PROBABILITY = 0.05
_WRONG_ADDRESS_PROBABILITY = 0.01


@dataclass(frozen=True)
class Pipe:
    jet_peak_hz: float  # of the wall's acceleration next to a leak
    loss_db_per_m_per_khz: float
    max_distance_m: float  # half of the spacing between loggers


_PIPES = {
    "cast_iron": Pipe(jet_peak_hz=620.0, loss_db_per_m_per_khz=0.10, max_distance_m=130.0),
    "ductile_iron": Pipe(jet_peak_hz=450.0, loss_db_per_m_per_khz=0.16, max_distance_m=110.0),
    "pvc": Pipe(jet_peak_hz=170.0, loss_db_per_m_per_khz=0.9, max_distance_m=45.0),
    "polyethylene": Pipe(jet_peak_hz=110.0, loss_db_per_m_per_khz=1.8, max_distance_m=32.0),
}
MATERIALS: tuple[str, ...] = tuple(_PIPES)


@dataclass(frozen=True)
class District:
    material: str
    pressure_db: float
    ambient_db: float
    leaking_site_share: float
    pump_site_share: float
    pump_shaft_hz: float
    urbanization: float  # 0 to 1; scales traffic, sirens and customer draw

    def create_sensor(self, rng: np.random.Generator) -> "Sensor":
        spindle = _FORMAT.compute_resonance(rng.uniform(500, 2400), rng.uniform(2, 6))
        gain = convert_db_to_amplitude(rng.normal(0, 2))
        sound_probabilities = {
            "hum": 0.6 if rng.random() < 0.15 else 0.01,
            "pump": 0.5 if rng.random() < self.pump_site_share else 0.0,
            "traffic": self.urbanization * rng.uniform(0.05, 0.35),
            "siren": self.urbanization * 0.06,
        }
        return Sensor(
            district=self,
            response=_FRONT_END_RESPONSE * gain * (1 + rng.uniform(0.2, 1.2) * spindle),
            ambient_db=self.ambient_db + rng.normal(0, 1.5),
            ambient_corner_hz=rng.uniform(40, 140),
            has_leak=rng.random() < self.leaking_site_share,
            reducer_probability=0.7 if rng.random() < 0.08 else 0.0,
            sound_probabilities=tuple(sound_probabilities[sound] for sound in SOUNDS),
            artifact_probability=0.6 if rng.random() < 0.1 else 0.03,
        )


@dataclass(frozen=True, eq=False)
class Sensor:
    district: District
    response: Floats  # amplitude gain per FFT bin
    ambient_db: float
    ambient_corner_hz: float
    has_leak: bool
    reducer_probability: float
    sound_probabilities: tuple[float, ...]  # in the order of SOUNDS
    artifact_probability: float

    @property
    def pipe(self) -> Pipe:
        return _PIPES[self.district.material]

    def draw_labels(self, rng: np.random.Generator, clip_count: int) -> NDArray[np.bool_]:
        """The clips are consecutive nights, and a leak lasts from its onset to its repair."""
        return _draw_period(rng, clip_count) & self.has_leak

    def draw_reported_labels(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """A repair order can be missing, name the wrong site, or be dated a night early or late."""
        if not labels.any():
            return _draw_period(rng, len(labels)) & (rng.random() < _WRONG_ADDRESS_PROBABILITY)
        is_discovered = rng.random() >= _UNDISCOVERED_LEAK_PROBABILITY
        return np.roll(labels, rng.choice([-1, 0, 0, 1])) & is_discovered

    def draw_contents(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> ClipContents:
        """All leak clips of one call are of one kind. Sounds and artifacts are independent of the label."""
        leak_kind = rng.choice(LEAK_KINDS, p=_LEAK_KIND_SHARES)
        sound_indexes = np.searchsorted(np.cumsum(self.sound_probabilities), rng.random(len(labels)))
        return ClipContents(
            np.where(labels, leak_kind, ABSENT),
            np.array([*SOUNDS, ABSENT])[sound_indexes],
            draw_artifacts(rng, len(labels), self.artifact_probability),
        )

    def render_clips(
        self, rng: np.random.Generator, contents: ClipContents, added: Floats | float = 0.0
    ) -> NDArray[np.float32]:
        """With the same `rng` state and leak kinds, other sounds or artifacts leave the rest unchanged.

        `added` [len(contents), SAMPLE_COUNT] is a further vibration of the spindle.
        """
        waveforms = _generate_background(rng, self, len(contents)) + added
        for names, generators in ((contents.leak_kinds, _LEAKS), (contents.sounds, _SOUNDS)):
            for name in np.unique(names[names != ABSENT]):
                rows = np.flatnonzero(names == name)
                waveforms[rows] += generators[name](rng, self, len(rows))
        waveforms = _FORMAT.apply_filter(waveforms, self.response * REFERENCE_RMS)
        return record_clips(rng, waveforms, contents.artifacts, SAMPLE_RATE_HZ)

    def generate_clips(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.float32]:
        return self.render_clips(rng, self.draw_contents(rng, labels))


def create_district(rng: np.random.Generator, material: str) -> District:
    if material not in _PIPES:
        raise InputError(f"material is {material!r}, expected one of {', '.join(MATERIALS)}")
    return District(
        material=material,
        pressure_db=rng.normal(0, 1.5),
        ambient_db=rng.normal(0, 1.5),
        leaking_site_share=rng.uniform(0.06, 0.24),
        pump_site_share=rng.uniform(0.1, 0.5) if rng.random() < 0.6 else 0.02,
        pump_shaft_hz=rng.uniform(22, 49),
        urbanization=rng.uniform(0.1, 1),
    )


def _draw_period(rng: np.random.Generator, clip_count: int) -> NDArray[np.bool_]:
    """Return bool[clip_count] with one run of True, 20 to 60% of the length."""
    length = round(rng.uniform(0.2, 0.6) * clip_count)
    offsets = np.arange(clip_count) - rng.integers(0, clip_count - length + 1)
    return np.asarray((offsets >= 0) & (offsets < length))


def _draw_gain(rng: np.random.Generator, low_db: float, high_db: float, clip_count: int) -> Floats:
    return convert_db_to_amplitude(draw_uniform(rng, low_db, high_db, clip_count))


def _draw_transmission(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Return the amplitude gain per FFT bin of a source of a leak's strength at a random distance."""
    distance_m = draw_uniform(rng, 2, sensor.pipe.max_distance_m, clip_count)
    loss_db = np.minimum(distance_m * (sensor.pipe.loss_db_per_m_per_khz / 1000) * _FREQUENCIES_HZ, 120)
    level_db = sensor.district.pressure_db + draw_uniform(rng, 4, 17, clip_count)
    return convert_db_to_amplitude(level_db - loss_db)


def _draw_jet_spectrum(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Return the amplitude spectrum, of RMS 1, of a turbulent jet. A smaller orifice has a higher peak."""
    peak_hz = sensor.pipe.jet_peak_hz * draw_log_uniform(rng, 0.65, 1.6, clip_count)
    return normalize_rms(_FORMAT.compute_resonance(peak_hz, draw_uniform(rng, 0.5, 1.1, clip_count)) ** 2)


def _generate_broadband_leak(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    spectrum = _draw_jet_spectrum(rng, sensor, clip_count)
    return _FORMAT.draw_noise(rng, spectrum * _draw_transmission(rng, sensor, clip_count))


def _generate_whistling_leak(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Vortex shedding at a sharp crack: a tone that follows the pressure, 13 to 21 dB above its jet."""
    transmission = _draw_transmission(rng, sensor, clip_count)
    pitch_hz = sensor.pipe.jet_peak_hz * draw_log_uniform(rng, 1.2, 2.8, clip_count)
    jitter = draw_uniform(rng, 0.001, 0.008, clip_count) * _FORMAT.draw_drift(rng, clip_count, 12)
    weights = draw_uniform(rng, 0.05, 0.3, clip_count) ** np.arange(2)
    tone = _FORMAT.draw_harmonics(rng, pitch_hz * (1 + jitter), weights)
    tone_gain = np.take_along_axis(transmission, np.searchsorted(_FREQUENCIES_HZ, pitch_hz), axis=1)
    jet = _draw_jet_spectrum(rng, sensor, clip_count) * _draw_gain(rng, -18, -10, clip_count)
    return 1.4 * tone * tone_gain + _FORMAT.draw_noise(rng, jet * transmission)


def _generate_resonant_leak(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A jet on a service pipe excites its quarter-wave modes: narrow bands at odd multiples."""
    fundamental_hz = sensor.pipe.jet_peak_hz * draw_log_uniform(rng, 0.5, 1.4, clip_count)
    quality = draw_log_uniform(rng, 8, 30, clip_count)
    spectrum = _FORMAT.compute_resonance(fundamental_hz, quality)
    for number in (3, 5):
        mode = _FORMAT.compute_resonance(number * fundamental_hz, quality)
        spectrum = np.hypot(spectrum, mode * draw_uniform(rng, 0.4, 1.4, clip_count) / number)
    return _FORMAT.draw_noise(
        rng, 0.8 * normalize_rms(spectrum) * _draw_transmission(rng, sensor, clip_count)
    )


def _generate_cavitating_leak(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Vapor bubbles collapse behind the orifice: impulses of very unequal size, above the jet's band."""
    transmission = _draw_transmission(rng, sensor, clip_count)
    collapses = _FORMAT.draw_impulses(rng, draw_log_uniform(rng, 25, 400, clip_count), 0.8)
    peak_hz = sensor.pipe.jet_peak_hz * draw_log_uniform(rng, 1.4, 2.6, clip_count)
    spectrum = normalize_rms(_FORMAT.compute_resonance(peak_hz, 1.0) ** 2)
    jet = _draw_jet_spectrum(rng, sensor, clip_count) * _draw_gain(rng, -12, -5, clip_count)
    crackle = _FORMAT.apply_filter(normalize_rms(collapses), 1.4 * spectrum * transmission)
    return crackle + _FORMAT.draw_noise(rng, jet * transmission)


def _generate_surging_leak(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A split that opens and closes with the pressure: a jet modulated at 0.8 to 5 Hz."""
    cycles = draw_log_uniform(rng, 0.8, 5, clip_count) * _TIMES_S + draw_uniform(rng, 0, 1, clip_count)
    cycles += 0.08 * _FORMAT.draw_drift(rng, clip_count, 2)
    envelope = 1 + draw_uniform(rng, 0.45, 0.95, clip_count) * np.sin(2 * np.pi * cycles)
    return np.asarray(envelope * _generate_broadband_leak(rng, sensor, clip_count))


def _generate_hum(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A transformer: magnetostriction gives the even harmonics of 50 Hz, and induction the odd ones."""
    numbers = np.arange(1, 13)
    weights = rng.rayleigh(1, (clip_count, 12)) / numbers ** draw_uniform(rng, 0.6, 1.5, clip_count)
    weights[:, ::2] *= draw_log_uniform(rng, 0.1, 1.5, clip_count)
    tones = _FORMAT.draw_harmonics(rng, draw_uniform(rng, 49.9, 50.1, clip_count), weights)
    return tones * _draw_gain(rng, -4, 14, clip_count)


def _generate_pump(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A variable-speed booster: shaft orders, blade passage and its octave, and low-frequency turbulence."""
    shaft_hz = sensor.district.pump_shaft_hz * draw_uniform(rng, 0.8, 1.05, clip_count)
    weights = rng.rayleigh(0.5, (clip_count, 14)) / np.arange(1, 15)
    blade_count = rng.integers(5, 8)
    weights[:, [blade_count - 1, 2 * blade_count - 1]] += rng.rayleigh([0.8, 0.3], (clip_count, 2))
    speed = 1 + 0.002 * _FORMAT.draw_drift(rng, clip_count, 2)
    turbulence = normalize_rms(_FORMAT.compute_resonance(2 * shaft_hz, 0.8) ** 2)
    waveforms = _FORMAT.draw_harmonics(rng, shaft_hz * speed, weights)
    waveforms += _FORMAT.draw_noise(rng, turbulence * _draw_gain(rng, -22, -12, clip_count))
    return waveforms * _draw_gain(rng, 0, 14, clip_count)


def _generate_traffic(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A passing vehicle: ground vibration and tire noise, and each axle on the chamber's cover."""
    rumble = normalize_rms(_FORMAT.compute_resonance(draw_log_uniform(rng, 20, 80, clip_count), 1.0) ** 2)
    tires = normalize_rms(_FORMAT.compute_resonance(draw_uniform(rng, 700, 1100, clip_count), 1.2) ** 2)
    offsets_s = _TIMES_S - draw_uniform(rng, 0, _FORMAT.duration_s, clip_count)
    envelope = 1 / (1 + (offsets_s / draw_uniform(rng, 0.15, 0.6, clip_count)) ** 2)
    impact_gain = np.maximum(draw_uniform(rng, -4, 4, clip_count), 0)
    for axle_s in (offsets_s, offsets_s - draw_uniform(rng, 0.15, 0.35, clip_count)):
        envelope += impact_gain * (axle_s > 0) / (1 + (axle_s / 0.012) ** 2)
    noise = _FORMAT.draw_noise(rng, rumble + tires * _draw_gain(rng, -24, -10, clip_count))
    return np.asarray(noise * envelope * _draw_gain(rng, 6, 22, clip_count))


def _generate_siren(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """An airborne siren: a wail or yelp that sweeps, or two alternating tones."""
    cycles = draw_log_uniform(rng, 0.15, 4, clip_count) * _TIMES_S + draw_uniform(rng, 0, 1, clip_count)
    sweep = np.sin(2 * np.pi * cycles)
    octaves = np.where(rng.random((clip_count, 1)) < 0.35, 0.21 * np.sign(sweep), 0.5 * sweep)
    pitch_hz = draw_uniform(rng, 500, 1050, clip_count) * np.exp2(octaves)
    tones = _FORMAT.draw_harmonics(rng, pitch_hz, np.tile([1, 0.15, 0.3], (clip_count, 1)))
    tones *= np.exp(0.25 * _FORMAT.draw_drift(rng, clip_count, 2))
    return tones * _draw_gain(rng, -6, 12, clip_count)


def _generate_customer_draw(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A tap or cistern: a jet like a leak's, which starts or stops within the clip."""
    offsets_s = _TIMES_S - draw_uniform(rng, 0.2, _FORMAT.duration_s - 0.2, clip_count)
    slope_per_s = np.sign(draw_uniform(rng, -1, 1, clip_count)) * draw_uniform(rng, 4, 30, clip_count)
    envelope = np.clip(0.5 + slope_per_s * offsets_s, 0, 1)
    return np.asarray(0.55 * envelope * _generate_broadband_leak(rng, sensor, clip_count))


def _generate_drips(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Water drips into the chamber, and the cover rings."""
    ratio = _FREQUENCIES_HZ / draw_log_uniform(rng, 300, 1800, clip_count)
    impulses = _FORMAT.draw_impulses(rng, draw_uniform(rng, 0.5, 6, clip_count), 0.4)
    ringing = _FORMAT.apply_filter(impulses, 1 / (1 + 12j * (ratio - 1 / ratio)))
    return normalize_rms(ringing) * _draw_gain(rng, -10, 4, clip_count)


def _generate_reducer(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """A pressure-reducing valve: a steady jet that only its lower level distinguishes from a leak."""
    return 0.18 * _generate_broadband_leak(rng, sensor, clip_count)


def _generate_background(rng: np.random.Generator, sensor: Sensor, clip_count: int) -> Floats:
    """Return what trusted clips contain too: flow, amplifier noise, customer draw, drips and reducers."""
    flow = normalize_rms(1 / np.hypot(1, _FREQUENCIES_HZ[None] / sensor.ambient_corner_hz))
    flow = flow * _draw_gain(rng, sensor.ambient_db - 3, sensor.ambient_db + 3, clip_count)
    waveforms = _FORMAT.draw_noise(rng, np.sqrt(flow**2 + 0.04))
    for generate, probability in (
        (_generate_customer_draw, 0.05 + 0.15 * sensor.district.urbanization),
        (_generate_drips, 0.1),
        (_generate_reducer, sensor.reducer_probability),
    ):
        if len(rows := np.flatnonzero(rng.random(clip_count) < probability)):
            waveforms[rows] += generate(rng, sensor, len(rows))
    return waveforms


_LEAKS = {
    "broadband": _generate_broadband_leak,
    "whistling": _generate_whistling_leak,
    "resonant": _generate_resonant_leak,
    "cavitating": _generate_cavitating_leak,
    "surging": _generate_surging_leak,
}
_SOUNDS = {
    "hum": _generate_hum,
    "pump": _generate_pump,
    "traffic": _generate_traffic,
    "siren": _generate_siren,
}
_LEAK_KIND_SHARES = (0.4, 0.15, 0.15, 0.15, 0.15)
LEAK_KINDS = tuple(_LEAKS)
SOUNDS = tuple(_SOUNDS)
