"""Crews make each morning's visits. This records what they find, and computes the utility's score."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from fractions import Fraction

import numpy as np

from benchmarks.fleet_year.fleets import FleetYear
from benchmarks.fleet_year.pipe_fleet import EXISTING_LEAK, GROWING_LEAK, NEW_LEAK
from maskvote.cloud.state.commands import DEFAULT_GROUP_RADIUS_M
from maskvote.field.night_table import NightCells, NightTable
from maskvote.field.visits import VisitPlanner

FIRST_VISIT_NIGHT, FIRST_SCORED_NIGHT, RECALL_NIGHT_COUNTS = 16, 30, (3, 7, 14, 60)
SUCCESS_PERCENT, NOT_FOUND = 90, 10**6

# Yields the sensors to visit after a night. `crews` is up to date after each.
Strategy = Callable[[int, "Crews"], Iterator[int]]


class Crews:
    """A crew finds a leak on the sensor's pipes, or one that it can hear there, in 90% of its visits.

    The reports go on after a repair, so the sensors that heard the leak are excluded until its natural end.
    """

    def __init__(self, fleet: FleetYear) -> None:
        self._fleet, sources, links = fleet, fleet.sources, fleet.links
        self._findable_leaks, self._affected_sensors = defaultdict(list), defaultdict(list)
        is_leak = sources.role[links.source] <= EXISTING_LEAK
        for link, snr_db in zip(links[is_leak], fleet.link_snrs_db[is_leak], strict=True):
            self._findable_leaks[link.sensor] += [link.source] * int(link.is_end or snr_db >= 0)
            self._affected_sensors[link.source] += [link.sensor] * int(link.is_end or snr_db >= -6)
        self.resume_nights = np.zeros(len(fleet.districts), int)
        self.found_nights = np.full(len(sources), NOT_FOUND)
        self.visit_nights, self.successes = [], []

    def visit_sensor(self, sensor: int, night: int) -> None:
        sources = self._fleet.sources
        leaks = [
            leak
            for leak in self._findable_leaks[sensor]
            if sources.start[leak] <= night < min(sources.end[leak], self.found_nights[leak])
            and np.random.default_rng([leak, night // 30]).integers(100) < SUCCESS_PERCENT
        ]
        self.visit_nights.append(night)
        self.successes.append(bool(leaks))
        if leaks:
            self.found_nights[leaks[0]], sensors = night, self._affected_sensors[leaks[0]]
            self.resume_nights[sensors] = np.maximum(self.resume_nights[sensors], sources.end[leaks[0]] + 3)

    def compute_score(self, onset_nights: range | None = None) -> dict[str, float]:
        """Return the percent of new leaks found within each of RECALL_NIGHT_COUNTS, and what that costs."""
        sources, night_count = self._fleet.sources, self._fleet.settings.night_count
        period = onset_nights or range(FIRST_SCORED_NIGHT, night_count)
        delays, score = self.found_nights - sources.start + 1, {}
        is_new = np.isin(sources.role, (NEW_LEAK, GROWING_LEAK)) & (sources.start >= period.start)
        for limit in RECALL_NIGHT_COUNTS:
            is_counted = is_new & (sources.start <= min(period.stop, night_count - limit))
            score[f"in_{limit}"] = 100 * (delays[is_counted] <= limit).mean()
        successes = np.array(self.successes)[np.isin(self.visit_nights, period)]
        return score | {
            "existing": 100 * (self.found_nights[sources.role == EXISTING_LEAK] < NOT_FOUND).mean(),
            "visits_per_leak": len(successes) / max(1, successes.sum()),
            "visits_per_million": 1e6 * len(successes) / len(self._fleet.districts) / len(period),
        }


def create_queue_strategy(fleet: FleetYear, visits_per_day: Fraction) -> Strategy:
    """The production queue. It gets each night's reports only once that night has passed."""
    table, next_night = NightTable(len(fleet.districts)), 0
    planner = VisitPlanner(
        fleet.districts, fleet.compute_positions_m(), visits_per_day, DEFAULT_GROUP_RADIUS_M
    )

    def list_visits(night: int, crews: Crews) -> Iterator[int]:
        nonlocal next_night
        for number in range(next_night, night + 1):
            sensors = np.flatnonzero(fleet.score_bins[number])
            values = fleet.score_bins[number, sensors], fleet.is_uncertain[number, sensors]
            releases = np.full(len(sensors), fleet.releases[number], np.uint32)
            table.write_cells(NightCells(sensors, np.full(len(sensors), number), *values, releases))
        next_night = night + 1
        yield from (visit.sensor for visit in planner.plan_visits(table, night, crews.resume_nights > night))

    return list_visits


def run_crews(fleet: FleetYear, strategy: Strategy) -> Crews:
    crews = Crews(fleet)
    for night in range(FIRST_VISIT_NIGHT, fleet.settings.night_count):
        for sensor in strategy(night, crews):
            crews.visit_sensor(sensor, night)
    return crews
