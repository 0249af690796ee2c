"""The sites and leaks of the `field` family, with noises that persist as a leak does.

In `field`, a site's hum, pump or pressure-reducing valve sounds on independent nights. Here it sounds on as
many consecutive ones, or on all nights at some sites. A prior that takes a run of alarms for a leak can then
confirm false alarms.
"""

from dataclasses import dataclass, fields, replace

import numpy as np
from numpy.typing import NDArray

from maskvote.simulation.signals import field
from maskvote.simulation.signals.family import ClipContents
from maskvote.simulation.signals.synthesis import Floats

SAMPLE_RATE_HZ, MATERIALS = field.SAMPLE_RATE_HZ, field.MATERIALS
SOUNDS, LEAK_KINDS = field.SOUNDS, field.LEAK_KINDS
MIN_PERSISTENT_PROBABILITY = 0.4  # Only hum and pumps reach it, at the sites that have them.
CONSTANT_SITE_SHARE = 0.3


@dataclass(frozen=True)
class District:
    acoustics: field.District

    @property
    def material(self) -> str:
        return self.acoustics.material

    def create_sensor(self, rng: np.random.Generator) -> "Sensor":
        site = self.acoustics.create_sensor(rng)
        values = {entry.name: getattr(site, entry.name) for entry in fields(site)}
        return Sensor(**values, is_constant=rng.random() < CONSTANT_SITE_SHARE)


@dataclass(frozen=True, eq=False)
class Sensor(field.Sensor):
    is_constant: bool = False

    def draw_noisy_nights(
        self, rng: np.random.Generator, probability: float, night_count: int
    ) -> NDArray[np.bool_]:
        """Return bool[night_count] with one run, which may wrap around."""
        if self.is_constant:
            return np.full(night_count, probability > 0)
        return np.asarray((np.arange(night_count) / night_count + rng.random()) % 1 < probability)

    def draw_contents(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> ClipContents:
        probabilities = np.array(self.sound_probabilities)
        is_persistent = probabilities >= MIN_PERSISTENT_PROBABILITY
        others = replace(self, sound_probabilities=tuple(np.where(is_persistent, 0, probabilities)))
        contents = field.Sensor.draw_contents(others, rng, labels)
        sounds = contents.sounds
        for index in np.flatnonzero(is_persistent):
            sounds = np.where(
                self.draw_noisy_nights(rng, probabilities[index], len(labels)), SOUNDS[index], sounds
            )
        return replace(contents, sounds=sounds)

    def render_clips(
        self, rng: np.random.Generator, contents: ClipContents, added: Floats | float = 0.0
    ) -> NDArray[np.float32]:
        has_reducer = self.draw_noisy_nights(rng, self.reducer_probability, len(contents))
        if has_reducer.any():
            added = added + has_reducer[:, None] * field._generate_reducer(rng, self, len(contents))
        return field.Sensor.render_clips(replace(self, reducer_probability=0.0), rng, contents, added)


def create_district(rng: np.random.Generator, material: str) -> District:
    return District(field.create_district(rng, material))
