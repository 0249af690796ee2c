"""Which leaks are audible, and what a crew finds. Only the physics decides; no model score enters."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from benchmarks.audio_network import events
from benchmarks.audio_network.acoustics import compute_ambient_powers, compute_octave_powers, create_timbre
from benchmarks.audio_network.network import Network

AUDIBLE_SNR_DB = 6.0
# A crew listens at the nearby fittings and correlates, so it finds a fainter leak than a sensor hears.
FINDABLE_SNR_DB, SEARCH_DISTANCE_M, SOUNDING_DISTANCE_M = -3.0, 400.0, 50.0
CAUSE_SNR_DB, CAUSE_NIGHT_COUNT, CAUSE_RAIN_DB = 3.0, 3, -5.0
WEATHER, NOTHING = "weather", "nothing"


@dataclass(frozen=True)
class VisitOutcome:
    leak_indexes: tuple[int, ...]  # of GroundTruth.leaks: all that the crew finds
    cause: str  # LEAK, or what else was present: LASTING, PERMANENT, TEMPORARY, WEATHER or NOTHING

    @property
    def is_leak(self):
        return bool(self.leak_indexes)


@dataclass(frozen=True, eq=False)
class Leak:
    source: events.Source
    best_snr_db: np.ndarray  # float[night]: the nominal signal-to-background ratio at the best sensor
    findable_nights: dict[int, range]  # by sensor

    def find_audible_night(self, audible_snr_db=AUDIBLE_SNR_DB):
        """Return the first night on which `best_snr_db` reaches `audible_snr_db`, or None."""
        nights = np.flatnonzero(self.best_snr_db >= audible_snr_db)
        return int(nights[0]) if len(nights) else None


@dataclass(frozen=True, eq=False)
class GroundTruth:
    network: Network

    def compute_snr_db(self, source, path):
        """Return float[night]: the source's nominal level over the site's background, in the best octave.

        The background is the mean flow and amplifier noise with the permanent machines in range.
        """
        ratios = compute_octave_powers(create_timbre(source), path) / self._backgrounds[path.sensor]
        return source.nominal_levels_db + 10 * np.log10(ratios.max())

    @cached_property
    def _backgrounds(self):
        powers = np.array([compute_ambient_powers(site) for site in self.network.sites])
        for source in self.network.sources:
            if source.category == events.PERMANENT:
                timbre, gain = create_timbre(source), 10 ** (source.nominal_levels_db[0] / 10)
                for path in source.paths:
                    powers[path.sensor] += gain * compute_octave_powers(timbre, path)
        return powers

    def _describe_leak(self, source):
        best_snr_db, findable_nights = np.full(self.network.settings.night_count, -np.inf), {}
        for path in source.paths:
            snr_db = self.compute_snr_db(source, path)
            best_snr_db = np.maximum(best_snr_db, snr_db)
            is_findable = (snr_db >= FINDABLE_SNR_DB) & (path.distance_m <= SEARCH_DISTANCE_M)
            is_findable |= np.isfinite(snr_db) & (path.distance_m <= SOUNDING_DISTANCE_M)
            is_findable |= snr_db >= AUDIBLE_SNR_DB
            # The nominal level never falls while a leak is active, so these nights are consecutive.
            if len(nights := np.flatnonzero(is_findable)):
                findable_nights[path.sensor] = range(nights[0], nights[-1] + 1)
        return Leak(source, best_snr_db, findable_nights)

    @cached_property
    def leaks(self):
        return [
            self._describe_leak(source) for source in self.network.sources if source.category == events.LEAK
        ]

    def _find_other_cause(self, sensor, night):
        recent = slice(max(0, night + 1 - CAUSE_NIGHT_COUNT), night + 1)
        for category in (events.LASTING, events.TEMPORARY, events.PERMANENT):
            for source, path in self.network.arrivals[sensor]:
                if source.category != category:
                    continue
                if self.compute_snr_db(source, path)[recent].max() >= (
                    FINDABLE_SNR_DB if category == events.PERMANENT else CAUSE_SNR_DB
                ):  # A permanent source is part of the background, so its ratio is below 0 dB.
                    return category
        return WEATHER if self.network.weather.rain_db[sensor, recent].max() >= CAUSE_RAIN_DB else NOTHING

    def get_visit_outcome(self, sensor, night):
        """Return the VisitOutcome of a visit to `sensor`, an index, on the day after `night`'s recordings."""
        settings = self.network.settings
        for name, value, limit in (
            ("sensor", sensor, settings.sensor_count),
            ("night", night, settings.night_count),
        ):
            if not 0 <= value < limit:
                raise ValueError(f"{name} is {value}, expected 0 to {limit - 1}")
        sensor, night = int(sensor), int(night)
        indexes = tuple(
            i for i, leak in enumerate(self.leaks) if night in leak.findable_nights.get(sensor, ())
        )
        return VisitOutcome(indexes, events.LEAK if indexes else self._find_other_cause(sensor, night))
