"""A network with all its events, which its NetworkSettings determine."""

from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from functools import cached_property, lru_cache

import numpy as np

from benchmarks.audio_network import events
from benchmarks.audio_network.streets import MATERIALS, Streets, create_streets
from maskvote.simulation.signals import field

FIRST_RECORDING_TIME = datetime(2026, 3, 2, 2, tzinfo=UTC)  # a Monday
CLIP_INTERVAL = timedelta(minutes=20)


@dataclass(frozen=True)
class NetworkSettings:
    seed: int
    sensor_count: int = 2000
    night_count: int = 90  # includes the cold start
    cold_start_night_count: int = 10
    clips_per_night: int = 1
    event_rate_factor: float = 5.0  # multiplies the rates of new leaks and of lasting noises

    def __post_init__(self):
        limits = {
            "sensor_count": 10,
            "cold_start_night_count": 0,
            "clips_per_night": 1,
            "event_rate_factor": 0,
        }
        for name, minimum in (limits | {"night_count": self.cold_start_night_count + 1}).items():
            if getattr(self, name) < minimum:
                raise ValueError(f"{name} is {getattr(self, name)}, expected at least {minimum}")


@dataclass(frozen=True, eq=False)
class Network:
    settings: NetworkSettings
    streets: Streets
    sites: tuple[field.Sensor, ...]
    ambient_db: np.ndarray  # float[sensor, night]: the mean flow noise, which follows the season
    sources: tuple[events.Source, ...]
    weather: events.Weather
    is_missing: np.ndarray  # bool[sensor, night]

    @cached_property
    def sensor_ids(self):
        return [f"S{index + 1:05d}" for index in range(self.settings.sensor_count)]

    @cached_property
    def arrivals(self):
        """For each sensor, the (Source, SoundPath) pairs that reach it."""
        arrivals = [[] for _ in self.sites]
        for source in self.sources:
            for path in source.paths:
                arrivals[path.sensor].append((source, path))
        return arrivals


def get_recording_time(night, clip=0):
    return FIRST_RECORDING_TIME + timedelta(days=int(night)) + int(clip) * CLIP_INTERVAL


def get_night(time):
    """Return the last night whose first recording is not after the aware datetime `time`."""
    return (time - FIRST_RECORDING_TIME).days


def _create_sites(rng, streets):
    """The family's reducer changes its spectrum with each clip, so permanent valves replace it."""
    districts = [field.create_district(rng, MATERIALS[0].name) for _ in range(streets.district_count)]
    return tuple(
        replace(replace(districts[district], material=material).create_sensor(rng), reducer_probability=0.0)
        for district, material in zip(streets.sensor_districts, streets.sensor_materials, strict=True)
    )


def create_network(settings):
    street_rng, site_rng, season_rng, source_rng, weather_rng, outage_rng = np.random.default_rng(
        [settings.seed, 0]
    ).spawn(6)
    streets = create_streets(street_rng, settings.sensor_count)
    sites, season = _create_sites(site_rng, streets), events.draw_season(season_rng, settings.night_count)
    pressure_db = events.draw_pressure_db(season_rng, streets.district_count, season)
    rises_db = season_rng.uniform(1, 5, streets.district_count)[streets.sensor_districts]
    rises_db += season_rng.normal(0, 1, len(sites))
    return Network(
        settings,
        streets,
        sites,
        np.array([site.ambient_db for site in sites])[:, None] + rises_db[:, None] * season,
        events.draw_sources(source_rng, streets, pressure_db, season, settings.event_rate_factor),
        events.draw_weather(weather_rng, streets, settings.night_count),
        events.draw_missing_nights(outage_rng, streets, settings.night_count),
    )


get_network = lru_cache(maxsize=1)(create_network)
