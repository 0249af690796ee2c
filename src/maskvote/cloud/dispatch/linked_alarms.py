"""Narrows a snapshot to the sensors that some alarms' groups can include, without reading the others."""

from functools import lru_cache
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, SILENCE_BIT, Keys
from maskvote.cloud.dispatch.groups import compute_points_m, convert_degrees, find_groups, find_stop_times_s
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.state.sites import SiteTable

MAX_PAIR_COUNT = (
    2**22
)  # A step of the search with more candidates selects every sensor that has had an alarm.
ROUNDING_MARGIN_M = 0.001
# The costs of a step, and of each of its alarms, in units of one alarm that is selected without a search
STEP_COST, ALARM_COST, MIN_SEARCH_BUDGET = 512, 8, 2**14

Indexes = NDArray[np.intp]


class _SiteTree(NamedTuple):
    """Every current and former position, and the sensor of each."""

    tree: KDTree
    sensors: Indexes


class _Alarms(NamedTuple):
    """By ascending key."""

    keys: Keys
    opened_s: NDArray[np.uint32]
    stops_s: NDArray[np.uint32]

    def take_alarms(self, indexes: Indexes | NDArray[np.bool_]) -> "_Alarms":
        return _Alarms(self.keys[indexes], self.opened_s[indexes], self.stops_s[indexes])

    def get_ends_s(self) -> NDArray[np.uint32]:
        return np.maximum(self.opened_s, self.stops_s)


def find_linked_groups(
    snapshot: DispatchSnapshot, keys: Keys, radius_m: float
) -> tuple[Keys, NDArray[np.uint32]]:
    """Like `find_groups`, but a silence has the restore index 0."""
    return find_groups(
        select_linked_sensors(snapshot, keys[keys & SILENCE_BIT == 0], radius_m), keys, radius_m
    )


def select_linked_sensors(snapshot: DispatchSnapshot, keys: Keys, radius_m: float) -> DispatchSnapshot:
    """Return a snapshot with the events of the sensors of `keys`, in which their groups are complete.

    Invariant: it has every alarm that overlaps one of these in time within `radius_m`, and so on from there.
    """
    own = snapshot.select_sensors(keys >> SENSOR_SHIFT)
    if radius_m <= 0 or not snapshot.sites.data:
        return own
    frontier = _list_alarms(own)
    frontier, reached = frontier.take_alarms(np.isin(frontier.keys, keys)), np.sort(keys)
    # A long chain ends the search once that has cost as much as selecting every alarm.
    budget = max(MIN_SEARCH_BUDGET, int(snapshot.field.latest_events["number"].sum()))
    while len(frontier.keys):
        budget -= STEP_COST + ALARM_COST * len(frontier.keys)
        if budget < 0 or (found := _find_neighbors(snapshot, frontier, radius_m)) is None:
            sensors = np.flatnonzero(snapshot.field.latest_events["number"])
            return snapshot.select_sensors(np.append(sensors, keys >> SENSOR_SHIFT))
        frontier = found.take_alarms(
            reached.take(reached.searchsorted(found.keys), mode="clip") != found.keys
        )
        reached = np.insert(reached, reached.searchsorted(frontier.keys), frontier.keys)
    return own if len(reached) == len(keys) else snapshot.select_sensors(reached >> SENSOR_SHIFT)


@lru_cache(maxsize=1)
def build_site_tree(sites: SiteTable) -> _SiteTree:
    sensors, degrees = sites.list_all_positions()
    return _SiteTree(KDTree(convert_degrees(degrees), balanced_tree=False, compact_nodes=False), sensors)


def _list_alarms(snapshot: DispatchSnapshot) -> _Alarms:
    spans = snapshot.spans
    keys, opened_s = (column[spans.keys & SILENCE_BIT == 0] for column in (spans.keys, spans.opened_s))
    return _Alarms(keys, opened_s, find_stop_times_s(snapshot, keys))


def _find_neighbors(snapshot: DispatchSnapshot, alarms: _Alarms, radius_m: float) -> _Alarms | None:
    """Return the alarms that overlap one of `alarms` at a nearby sensor, or None above MAX_PAIR_COUNT."""
    points_m, sites = compute_points_m(snapshot, alarms.keys, alarms.stops_s), build_site_tree(snapshot.sites)
    is_located, radius_m = ~np.isnan(points_m[:, 0]), radius_m + ROUNDING_MARGIN_M
    alarms, points_m = alarms.take_alarms(is_located), points_m[is_located]
    # A traversal of two trees takes 20 times as long for a few scattered points.
    counts = sites.tree.query_ball_point(points_m, radius_m, return_length=True)
    if counts.sum() > MAX_PAIR_COUNT:
        return None
    neighbors = np.fromiter(chain.from_iterable(sites.tree.query_ball_point(points_m, radius_m)), np.intp)
    origins, sensors = np.arange(len(points_m)).repeat(counts), sites.sensors[neighbors]
    is_candidate = snapshot.field.get_alarm_ends_s(sensors) >= alarms.opened_s[origins]
    origins, sensors = origins[is_candidate], sensors[is_candidate]
    candidates = _list_alarms(snapshot.select_sensors(sensors))
    starts, stops = (candidates.keys.searchsorted(bound << SENSOR_SHIFT) for bound in (sensors, sensors + 1))
    if (counts := stops - starts).sum() > MAX_PAIR_COUNT:
        return None
    origins, others = (
        origins.repeat(counts),
        np.arange(counts.sum()) + (stops - counts.cumsum()).repeat(counts),
    )
    is_linked = np.zeros(len(candidates.keys), np.bool_)
    latest_starts_s = np.maximum(alarms.opened_s[origins], candidates.opened_s[others])
    earliest_ends_s = np.minimum(alarms.get_ends_s()[origins], candidates.get_ends_s()[others])
    is_linked[others[latest_starts_s <= earliest_ends_s]] = True
    return candidates.take_alarms(is_linked)
