"""The sites of the `field` family, with the leaks and the records that a utility has.

Leaks are rare. Each has one position and one spectrum, and grows louder until it is repaired. Loud leaks are
found more often, so both the labels and the trusted clips favor them. The test clips have all leaks.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.simulation.signals import field
from maskvote.simulation.signals.family import ABSENT, ClipContents
from maskvote.simulation.signals.synthesis import ClipFormat, Floats, convert_db_to_amplitude, normalize_rms

SAMPLE_RATE_HZ, SAMPLE_COUNT = field.SAMPLE_RATE_HZ, field.SAMPLE_COUNT
MATERIALS, SOUNDS = field.MATERIALS, field.SOUNDS
MAX_LABELLED_NIGHT_COUNT = 14  # A repair order labels this many nights before it; the onset is unknown.

_FORMAT = ClipFormat(SAMPLE_RATE_HZ, SAMPLE_COUNT)
_GROWTH_DB, _NIGHTLY_DEVIATION_DB = 3.0, 1.0
_RESONANT_SHARE = 0.3


@dataclass(frozen=True)
class LeakKind:
    levels_db: tuple[float, float]  # at the sensor, relative to field.REFERENCE_RMS
    share: float  # of all leaks
    survey_share: float  # of the trusted leaks
    repair_probability: float


_KINDS = {
    "faint": LeakKind(levels_db=(-11, -5), share=0.35, survey_share=0.04, repair_probability=0.5),
    "moderate": LeakKind(levels_db=(-5, 2), share=0.4, survey_share=0.26, repair_probability=0.85),
    "loud": LeakKind(levels_db=(2, 14), share=0.25, survey_share=0.7, repair_probability=1.0),
}
LEAK_KINDS = tuple(_KINDS)


@dataclass(frozen=True)
class District:
    acoustics: field.District

    @property
    def material(self) -> str:
        return self.acoustics.material

    def create_sensor(self, rng: np.random.Generator) -> "Sensor":
        leak_kind = rng.choice(LEAK_KINDS, p=[kind.share for kind in _KINDS.values()])
        return Sensor(self.acoustics.create_sensor(rng), str(leak_kind))


@dataclass(frozen=True, eq=False)
class Sensor:
    acoustics: field.Sensor
    leak_kind: str

    def draw_labels(self, rng: np.random.Generator, clip_count: int) -> NDArray[np.bool_]:
        return self.acoustics.draw_labels(rng, clip_count)

    def draw_reported_labels(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Only the last nights before a repair order are leaks. A leak without an order is no_leak."""
        has_order = rng.random() < _KINDS[self.leak_kind].repair_probability
        remaining_counts = np.cumsum(labels[::-1])[::-1]
        return np.asarray(labels & (remaining_counts <= MAX_LABELLED_NIGHT_COUNT) & has_order)

    def draw_contents(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> ClipContents:
        contents = self.acoustics.draw_contents(rng, labels)
        return ClipContents(np.where(labels, self.leak_kind, ABSENT), contents.sounds, contents.artifacts)

    def draw_survey_contents(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> ClipContents:
        kinds = rng.choice(LEAK_KINDS, len(labels), p=[kind.survey_share for kind in _KINDS.values()])
        absent = np.full(len(labels), ABSENT)
        return ClipContents(np.where(labels, kinds, ABSENT), absent, absent)

    def render_clips(self, rng: np.random.Generator, contents: ClipContents) -> NDArray[np.float32]:
        """The clips of one kind are consecutive nights of one leak."""
        leaks = np.zeros((len(contents), SAMPLE_COUNT), np.float32)
        for name, kind in _KINDS.items():
            if len(rows := np.flatnonzero(contents.leak_kinds == name)):
                leaks[rows] = _generate_leak(rng, self.acoustics.pipe, kind, len(rows))
        others = ClipContents(np.full(len(contents), ABSENT), contents.sounds, contents.artifacts)
        return self.acoustics.render_clips(rng, others, leaks)

    def generate_clips(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.float32]:
        return self.render_clips(rng, self.draw_contents(rng, labels))


def create_district(rng: np.random.Generator, material: str) -> District:
    return District(field.create_district(rng, material))


def _generate_leak(rng: np.random.Generator, pipe: field.Pipe, kind: LeakKind, night_count: int) -> Floats:
    """Return the waveforms [night_count, SAMPLE_COUNT] of one jet, which may excite a service pipe's mode."""
    peak_hz = pipe.jet_peak_hz * 2 ** rng.uniform(-0.6, 1.0)
    spectrum = _FORMAT.compute_resonance(peak_hz, rng.uniform(0.5, 1.4)) ** 2
    if rng.random() < _RESONANT_SHARE:
        mode = _FORMAT.compute_resonance(peak_hz * rng.uniform(0.6, 1.8), rng.uniform(8, 25))
        spectrum *= 1 + rng.uniform(1, 5) * mode
    loss_db_per_hz = rng.uniform(2, pipe.max_distance_m) * pipe.loss_db_per_m_per_khz / 1000
    spectrum *= convert_db_to_amplitude(-np.minimum(loss_db_per_hz * _FORMAT.frequencies_hz, 120))
    growth_db = _GROWTH_DB * ((np.arange(night_count) + 0.5) / night_count - 0.5)
    levels_db = rng.normal(rng.uniform(*kind.levels_db) + growth_db, _NIGHTLY_DEVIATION_DB)
    gains = convert_db_to_amplitude(levels_db[:, None])
    return _FORMAT.draw_noise(rng, normalize_rms(spectrum[None]) * gains)
