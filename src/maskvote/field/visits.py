"""Turns the sensors' rises into each morning's visits, within the crews' capacity (docs/backtest.md)."""

from fractions import Fraction
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from maskvote.field.night_table import NightTable
from maskvote.field.rises import NEVER_VISITED, Rises, rank_sensors

DEFAULT_VISITS_PER_1000_SENSORS = Fraction(1, 5)
CARRY_OVER_DAY_COUNT = 7
SURVEY_INTERVAL = 6  # Every such visit goes to a sound that may predate its sensor.
# A visit covers the chain of linked sensors up to this many radii from its first one.
MAX_GROUP_RADII = 2.5
# A position that more sensors share is a placeholder, and links none.
MAX_COINCIDENT_SENSOR_COUNT = 32
_NO_VISIT_NIGHT = -(2**30)


class Visit(NamedTuple):
    """`members` are the listed sensors that probably hear the same sound, and include `sensor`.

    The sensor has held `margin` for `night_count` reported nights. A survey has no `baseline`.
    """

    sensor: int
    members: list[int]
    night_count: int
    margin: int
    baseline: int | None


def get_default_visits_per_day(sensor_count: int) -> Fraction:
    return max(Fraction(1), DEFAULT_VISITS_PER_1000_SENSORS * sensor_count / 1000)


def _remove_placeholders(points_m: NDArray[np.float64]) -> NDArray[np.float64]:
    _, indexes, counts = np.unique(np.nan_to_num(points_m), axis=0, return_inverse=True, return_counts=True)
    return np.where((counts[indexes.reshape(-1)] > MAX_COINCIDENT_SENSOR_COUNT)[:, None], np.nan, points_m)


class _Neighbors:
    """Searches the positions `points_m` [row, axis]. A row with NaN has no neighbor."""

    def __init__(self, points_m: NDArray[np.float64], radius_m: float) -> None:
        self._points_m, self._radius_m = points_m, radius_m
        self._located_rows = np.flatnonzero(~np.isnan(points_m[:, 0]))
        self._tree = KDTree(points_m[self._located_rows])

    def find_rows(self, row: int, radius_count: float = 1) -> NDArray[np.intp]:
        if np.isnan(center_m := self._points_m[row]).any():
            return np.array([row])
        return np.asarray(
            self._located_rows[self._tree.query_ball_point(center_m, radius_count * self._radius_m)]
        )

    def find_members(self, first_row: int, is_available: NDArray[np.bool_]) -> NDArray[np.intp]:
        """Return the available rows that a chain of links connects to `first_row`, which comes first."""
        members, near = np.array([first_row]), self.find_rows(first_row, MAX_GROUP_RADII)
        near, added = near[is_available[near] & (near != first_row)], members
        while len(added) and len(near):
            distances_m = np.linalg.norm(self._points_m[near, None] - self._points_m[added], axis=2)
            is_linked = (distances_m <= self._radius_m).any(axis=1)
            added, near = near[is_linked], near[~is_linked]
            members = np.append(members, np.sort(added))
        return members


class VisitPlanner:
    """Call `plan_visits` once for each morning, in order. It takes every planned visit as made.

    `districts` is int[sensor]. `points_m` is float64[sensor, axis], and NaN where a position is unknown.
    """

    def __init__(
        self,
        districts: NDArray[np.integer],
        points_m: NDArray[np.float64],
        visits_per_day: Fraction,
        group_radius_m: float,
    ) -> None:
        self._districts, self._points_m = districts, _remove_placeholders(points_m)
        self._visits_per_day, self._group_radius_m = visits_per_day, group_radius_m
        self._visit_nights = np.full(len(districts), _NO_VISIT_NIGHT)
        self._fleet = _Neighbors(self._points_m, group_radius_m)
        self._capacity, self._visits_since_survey = Fraction(0), 0
        # It always leaves room for one visit, so that a capacity below one a week is not lost.
        self._max_capacity = max(CARRY_OVER_DAY_COUNT * visits_per_day, 1 + visits_per_day)
        self._last_night: int | None = None

    def plan_visits(
        self, table: NightTable, night: int, is_excluded: NDArray[np.bool_] | None = None
    ) -> list[Visit]:
        """Return the visits after `night`, in rank order. No later night of `table` is read."""
        day_count, self._last_night = 1 if self._last_night is None else night - self._last_night, night
        self._capacity = min(self._max_capacity, self._capacity + day_count * self._visits_per_day)
        if self._capacity < 1:
            return []
        ages = np.where(self._visit_nights == _NO_VISIT_NIGHT, NEVER_VISITED, night - self._visit_nights)
        rises = rank_sensors(table, night, self._districts, ages)
        is_available = (
            np.ones(len(rises.sensors), np.bool_) if is_excluded is None else ~is_excluded[rises.sensors]
        )
        visits = self._select_visits(rises, is_available)
        self._capacity -= len(visits)
        for visit in visits:
            # A neighbor that is listed only later would otherwise send a crew to the same sound again.
            self._visit_nights[[*visit.members, *self._fleet.find_rows(visit.sensor)]] = night
        return visits

    def _select_visits(self, rises: Rises, is_available: NDArray[np.bool_]) -> list[Visit]:
        """Surveys also take the capacity that would otherwise expire. Ties go to the lower sensor index."""
        expiring_count = self._capacity + self._visits_per_day - self._max_capacity
        groups, visits = _Neighbors(self._points_m[rises.sensors], self._group_radius_m), list[Visit]()
        risen_rows, survey_rows = (
            filter(is_available.__getitem__, np.argsort(-values, kind="stable")[: np.count_nonzero(values)])
            for values in (rises.priorities, rises.survey_margins)
        )
        while len(visits) + 1 <= self._capacity:
            sources = [risen_rows]
            if self._visits_since_survey >= SURVEY_INTERVAL - 1:
                sources.insert(0, survey_rows)
            elif len(visits) < expiring_count:
                sources.append(survey_rows)
            source, row = next(((source, row) for source in sources for row in source), (None, 0))
            if source is None:
                break
            rows = groups.find_members(row, is_available)
            is_available[rows] = False
            sensor, members = int(rises.sensors[row]), rises.sensors[rows].tolist()
            if source is survey_rows:
                run = int(rises.survey_night_counts[row]), int(rises.survey_margins[row]), None
                visits.append(Visit(sensor, members, *run))
            else:
                values = rises.night_counts[row], rises.margins[row], rises.baselines[row]
                visits.append(Visit(sensor, members, *map(int, values)))
            self._visits_since_survey = 0 if source is survey_rows else self._visits_since_survey + 1
        return visits
