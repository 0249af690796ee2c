"""Draws what happens in a network: sources of sound, pressure, weather, the season and missing nights.

Every rate is an assumption (journal/audio-network.md). Levels are in dB relative to the `field` family's
REFERENCE_RMS, on whose scale the mean flow noise has 0 dB.
"""

from dataclasses import dataclass

import numpy as np

from benchmarks.audio_network.streets import MATERIALS, SoundPath

LEAK, LASTING, PERMANENT, TEMPORARY = "leak", "lasting", "permanent", "temporary"
# Per sensor and night. The first two are multiplied by `event_rate_factor`.
NEW_LEAK_RATE, LASTING_NOISE_RATE = 100e-6, 60e-6
DRAW_RATE, ROADWORKS_RATE, SENSOR_OUTAGE_RATE, MISSING_NIGHT_RATE = 3e-3, 150e-6, 2e-3, 0.03
# Per sensor.
PREEXISTING_LEAK_SHARE, PERMANENT_NOISE_SHARE = 0.015, 0.04
# Per district and night.
PRESSURE_STEP_RATE, DISTRICT_OUTAGE_RATE = 4e-3, 4e-3
# Per night.
RAIN_RATE, STORM_RATE = 0.15, 0.04
GROWING_LEAK_SHARE, MEAN_LEAK_NIGHT_COUNT, MIN_LEAK_NIGHT_COUNT = 0.4, 150, 14
LEAK_KIND_SHARES = {
    "broadband": 0.4,
    "whistling": 0.15,
    "resonant": 0.15,
    "cavitating": 0.15,
    "surging": 0.15,
}
NOISE_KIND_SHARES = {"valve": 0.4, "pump": 0.35, "transformer": 0.25}
PRESSURE_DRIVEN_KINDS = (*LEAK_KIND_SHARES, "valve", "draw")


@dataclass(frozen=True, eq=False)
class Source:
    category: str  # LEAK, LASTING, PERMANENT or TEMPORARY
    kind: str
    start_night: int  # negative if the source predates the sensors
    end_night: int  # exclusive; can exceed the night count
    is_growing: bool
    frequency_hz: float  # a jet's peak, or a machine's fundamental
    timbre_seed: int  # fixes the shape of the spectrum
    nominal_levels_db: np.ndarray  # float[night] at the source, without fluctuations; -inf while inactive
    levels_db: np.ndarray  # float[night], with the pressure, nightly fluctuations and idle nights
    position_m: np.ndarray  # float[2]
    paths: tuple[SoundPath, ...]


@dataclass(frozen=True, eq=False)
class Weather:
    """Each array is float[sensor, night], before the site's exposure; -inf stands for no sound."""

    rain_db: np.ndarray
    runoff_db: np.ndarray
    wind_db: np.ndarray


def draw_season(rng, night_count):
    """Return float[night], which rises from 0 to 1 within about three weeks as the demand rises."""
    return 1 / (1 + np.exp((rng.uniform(0.4, 0.7) * night_count - np.arange(night_count)) / 5))


def draw_pressure_db(rng, district_count, season):
    """Return float[district, night]: the gain of every jet, with noise, a weekly cycle and lasting steps."""
    shape = district_count, len(season)
    noise = rng.normal(0, 0.6, shape)
    for night in range(1, len(season)):
        noise[:, night] += 0.7 * noise[:, night - 1]
    steps = (rng.normal(0, 2.5, shape) * (rng.random(shape) < PRESSURE_STEP_RATE)).cumsum(1)
    is_weekend = np.arange(len(season)) % 7 >= 5
    return noise + steps - 0.5 * is_weekend - rng.uniform(0, 2, (district_count, 1)) * season


def _draw_kind(rng, shares):
    return str(rng.choice(list(shares), p=list(shares.values())))


@dataclass(frozen=True)
class _SourceFactory:
    rng: np.random.Generator
    streets: object
    pressure_db: np.ndarray

    def create_source(self, category, kind, start_night, duration, level_db, duty=1.0, growth_night_count=0):
        """`duty` is the share of nights with sound. A growing source starts 25 dB below `level_db`."""
        rng, streets, nights = self.rng, self.streets, np.arange(self.pressure_db.shape[1])
        pipe = rng.choice(
            len(streets.pipe_lengths_m), p=streets.pipe_lengths_m / streets.pipe_lengths_m.sum()
        )
        fraction, junctions = rng.random(), streets.pipe_junctions[pipe]
        nominal_db = np.full(len(nights), float(level_db))
        if growth_night_count:
            nominal_db -= 25 * np.clip(1 - (nights - start_night) / growth_night_count, 0, 1)
        nominal_db[(nights < start_night) | (nights >= start_night + duration)] = -np.inf
        levels_db = nominal_db + rng.normal(0, 3 if category == TEMPORARY else 1, len(nights))
        levels_db[rng.random(len(nights)) >= duty] = -np.inf
        if kind in PRESSURE_DRIVEN_KINDS:
            levels_db += rng.uniform(0.7, 1.6) * self.pressure_db[streets.junction_districts[junctions[0]]]
            frequency_hz = MATERIALS[streets.pipe_materials[pipe]].jet_peak_hz * rng.lognormal(0, 0.3)
        else:
            frequency_hz = 50.0 if kind == "transformer" else rng.uniform(22, 49)
        return Source(
            category=category,
            kind=kind,
            start_night=int(start_night),
            end_night=int(start_night + duration),
            is_growing=bool(growth_night_count),
            frequency_hz=frequency_hz,
            timbre_seed=int(rng.integers(2**31)),
            nominal_levels_db=nominal_db,
            levels_db=levels_db,
            position_m=np.array([1 - fraction, fraction]) @ streets.junction_positions_m[junctions],
            paths=streets.find_paths(pipe, fraction),
        )

    def create_leak(self, start_night):
        """A leak ends when the public reports it, whatever the visits are."""
        rng = self.rng
        duration = max(0, -start_night) + MIN_LEAK_NIGHT_COUNT
        duration += rng.geometric(1 / (MEAN_LEAK_NIGHT_COUNT - MIN_LEAK_NIGHT_COUNT))
        growth_night_count = rng.integers(10, 61) if rng.random() < GROWING_LEAK_SHARE else 0
        kind, level_db = _draw_kind(rng, LEAK_KIND_SHARES), np.clip(rng.normal(10, 7), -8, 28)
        return self.create_source(LEAK, kind, start_night, duration, level_db, 1.0, growth_night_count)

    def create_machine(self, category, start_night):
        """Half of the pumps follow a level switch, and run on only some nights."""
        rng, kind = self.rng, _draw_kind(self.rng, NOISE_KIND_SHARES)
        duty = rng.uniform(0.4, 0.9) if kind == "pump" and rng.random() < 0.5 else 1.0
        level_db = rng.normal(2 if kind == "valve" else 9, 6)
        return self.create_source(category, kind, start_night, self.pressure_db.shape[1] + 1, level_db, duty)

    def create_draw(self, start_night):
        """A tank's inlet, a sprinkler or a running cistern: a jet like a leak's, for the whole clip."""
        rng = self.rng
        duration = 1 if rng.random() < 0.75 else 1 + rng.geometric(1 / 3)
        return self.create_source(TEMPORARY, "draw", start_night, duration, rng.normal(4, 6))

    def create_roadworks(self, start_night):
        duration, level_db = self.rng.integers(2, 16), self.rng.normal(15, 5)
        return self.create_source(TEMPORARY, "roadworks", start_night, duration, level_db, 0.75)


def draw_sources(rng, streets, pressure_db, season, event_rate_factor):
    """Each group of sources has its own random stream, so the factor changes only the two scaled groups."""
    sensor_count, night_count = len(streets.sensor_junctions), len(season)
    old, new, permanent, lasting, draws, works = (
        _SourceFactory(stream, streets, pressure_db) for stream in rng.spawn(6)
    )

    def draw_start_nights(factory, rates):
        counts = factory.rng.poisson(rates * sensor_count, night_count)
        return np.repeat(np.arange(night_count), counts).tolist()

    ages = old.rng.geometric(
        1 / MEAN_LEAK_NIGHT_COUNT, old.rng.poisson(PREEXISTING_LEAK_SHARE * sensor_count)
    )
    permanent_count = permanent.rng.poisson(PERMANENT_NOISE_SHARE * sensor_count)
    lasting_nights = draw_start_nights(lasting, LASTING_NOISE_RATE * event_rate_factor)
    return (
        *(old.create_leak(-age) for age in ages),
        *map(new.create_leak, draw_start_nights(new, NEW_LEAK_RATE * event_rate_factor)),
        *(permanent.create_machine(PERMANENT, -1) for _ in range(permanent_count)),
        *(lasting.create_machine(LASTING, night) for night in lasting_nights),
        *map(draws.create_draw, draw_start_nights(draws, DRAW_RATE * (1 + season))),
        *map(works.create_roadworks, draw_start_nights(works, ROADWORKS_RATE)),
    )


def draw_weather(rng, streets, night_count):
    """Rain covers a disk, and fades at its edge. A storm covers the whole districts nearest to its center."""
    positions, districts = streets.sensor_positions_m, streets.sensor_districts
    rain_db, wind_db = np.full((2, len(positions), night_count), -np.inf)
    for is_storm, rate in ((False, RAIN_RATE), (True, STORM_RATE)):
        for start_night in np.flatnonzero(rng.random(night_count) < rate):
            distances_m = np.linalg.norm(positions - positions[rng.integers(len(positions))], axis=1)
            radius_m = np.exp(rng.uniform(np.log(400), np.log(6000)))
            if is_storm:
                is_covered = np.isin(districts, districts[distances_m < radius_m])
                levels_db = np.where(is_covered, rng.normal(8, 3), -np.inf)
            else:
                levels_db = rng.normal(0, 4) - 6 * (distances_m / radius_m) ** 4
                levels_db[distances_m > 1.5 * radius_m] = -np.inf
            duration = rng.integers(1, 6) if is_storm else rng.geometric(0.65)
            for night in range(start_night, min(night_count, start_night + duration)):
                nightly_db = levels_db + rng.normal(0, 2.5) + rng.normal(0, 2, len(positions))
                rain_db[:, night] = np.maximum(rain_db[:, night], nightly_db)
                if is_storm:
                    wind_db[:, night] = np.maximum(wind_db[:, night], nightly_db)
    runoff_db = rain_db - 4
    for night in range(1, night_count):  # The drains decay by 10 dB per night.
        runoff_db[:, night] = np.maximum(runoff_db[:, night], runoff_db[:, night - 1] - 10)
    runoff_db[runoff_db < -25] = -np.inf
    return Weather(rain_db, runoff_db, wind_db)


def _draw_outages(rng, shape, rate, mean_night_count):
    is_down = np.zeros(shape, bool)
    for row, night in np.argwhere(rng.random(shape) < rate):
        is_down[row, night : night + rng.geometric(1 / mean_night_count)] = True
    return is_down


def draw_missing_nights(rng, streets, night_count):
    """Return bool[sensor, night]: single nights, outages of sensors, and outages of whole districts."""
    shape = len(streets.sensor_junctions), night_count
    is_missing = rng.random(shape) < MISSING_NIGHT_RATE * rng.exponential(size=(shape[0], 1))
    district_outages = _draw_outages(rng, (streets.district_count, night_count), DISTRICT_OUTAGE_RATE, 2)
    sensor_outages = _draw_outages(rng, shape, SENSOR_OUTAGE_RATE, 7)
    return is_missing | sensor_outages | district_outages[streets.sensor_districts]
