"""Replays scored nights in order, and plans each morning's visits."""

from collections.abc import Iterator
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from maskvote.backtest.scoring import ScoredArchive
from maskvote.cloud.dispatch.groups import convert_degrees
from maskvote.cloud.state.commands import DEFAULT_GROUP_RADIUS_M
from maskvote.field.night_calendar import NightCalendar
from maskvote.field.night_table import NightCells, NightTable
from maskvote.field.rises import MAX_LATEST_AGE
from maskvote.field.visits import Visit, VisitPlanner
from maskvote.provisioning.fleet_files import FleetFile

QUEUE_HOUR = 5


class QueuedVisit(NamedTuple):
    time_s: int
    visit: Visit


def _create_planner(fleet: FleetFile, visits_per_day: Fraction) -> VisitPlanner:
    degrees = np.full((2, len(fleet.sensors)), np.nan)
    if fleet.sites is not None and fleet.sites.latitudes is not None:
        degrees = np.array([fleet.sites.latitudes, fleet.sites.longitudes], np.float64)  # None becomes NaN.
    districts = np.unique(fleet.districts, return_inverse=True)[1]
    return VisitPlanner(districts, convert_degrees(degrees), visits_per_day, DEFAULT_GROUP_RADIUS_M)


def replay_nights(
    scored: ScoredArchive, fleet: FleetFile, calendar: NightCalendar, visits_per_day: Fraction
) -> Iterator[QueuedVisit]:
    """Invariant: the table never holds a night after the one that is ranked."""
    table, planner = NightTable(len(fleet.sensors)), _create_planner(fleet, visits_per_day)
    cells, is_revoked = scored.cells, np.frombuffer(fleet.revoked, np.bool_) if fleet.revoked else None
    nights = np.unique(np.unique(cells.nights)[:, None] + np.arange(MAX_LATEST_AGE + 1))
    for night in nights[nights <= cells.nights[-1]].tolist():
        rows = slice(*cells.nights.searchsorted([night, night + 1]))
        table.write_cells(NightCells._make(None if column is None else column[rows] for column in cells))
        time_s = int(scored.last_times_s[rows].max(initial=calendar.get_time_s(night, QUEUE_HOUR)))
        for visit in planner.plan_visits(table, night, is_revoked):
            yield QueuedVisit(time_s, visit)
