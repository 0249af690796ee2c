"""Groups the alarms that probably hear one leak (journal/dispatch.md).

Two sensors' alarms are linked if they are within a radius, and both were open and unclosed at the same time.
In the order of their starts, each alarm joins the groups that it is linked to, up to a limit on their extent.
A group is named after its first alarm. Ended alarms keep their links, so no group splits or gets another name
when one starts or ends, and a reopened alarm makes its new links only then.
It is a pure function of replicated data, so all cloud nodes agree.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from maskvote.cloud.dispatch.actions import ActionTable
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, SILENCE_BIT, Keys, find_keys, take_values
from maskvote.cloud.dispatch.group_extent import join_within_extent
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.protocol.field_messages import MAX_TIME_S
from maskvote.runtime.thread_workers import ThreadWorkers

EARTH_RADIUS_M = 6_371_009
# A wider group would be a chain of several leaks, or rain. One crew's outcome must not label all of it.
MAX_GROUP_RADII = 5
# A position that more simultaneous alarms share is a placeholder, and they have no link.
MAX_COINCIDENT_COUNT, POSITION_RESOLUTION_M = 1024, 0.1
# The pairs grow quadratically, so only this many simultaneous alarms of a cell search for their links.
MAX_CELL_ALARM_COUNT = 32
MAX_SEARCH_STEP_COUNT = 8
# Dividing a chain holds the GIL for 8 µs per alarm, and clients poll. A process divides the longer ones.
MAX_THREAD_ALARM_COUNT = 4096

Indexes = NDArray[np.intp]

_workers = ThreadWorkers()


class _Alarms(NamedTuple):
    """In the order of `opened_s`, which is at most `ended_s`."""

    sensors: NDArray[np.int64]
    points_m: NDArray[np.float64]
    opened_s: NDArray[np.uint32]
    ended_s: NDArray[np.uint32]

    def take_rows(self, indexes: Indexes) -> "_Alarms":
        return _Alarms._make(column[indexes] for column in self)


def find_stop_times_s(snapshot: DispatchSnapshot, keys: Keys) -> NDArray[np.uint32]:
    """Return when each of these retained alarms has ended or was closed, or MAX_TIME_S."""
    spans, actions = snapshot.spans, snapshot.actions
    closed_s = take_values(actions.closed_times_s, actions.find_latest_indexes(keys), MAX_TIME_S)
    return np.minimum(spans.ended_s[find_keys(spans.keys, keys)], closed_s)


def compute_points_m(
    snapshot: DispatchSnapshot, keys: Keys, stops_s: NDArray[np.uint32]
) -> NDArray[np.float64]:
    """Return the alarms' geocentric positions at `stops_s` as float64[n, 3], which are NaN if unknown."""
    return convert_degrees(snapshot.sites.get_degrees(keys >> SENSOR_SHIFT, stops_s))


def convert_degrees(degrees: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the geocentric float64[n, 3] in meters of float64[2, n] latitudes and longitudes."""
    latitudes, longitudes = np.radians(degrees)
    radii = np.cos(latitudes)
    points = radii * np.cos(longitudes), radii * np.sin(longitudes), np.sin(latitudes)
    return np.asarray(EARTH_RADIUS_M * np.column_stack(points))


def find_first_alarms(snapshot: DispatchSnapshot, targets: Indexes, radius_m: float) -> Indexes:
    """Return for each of `snapshot.spans` the index of its group's first alarm.

    The result is complete for the groups of `targets`, which also index the spans.
    """
    spans = snapshot.spans
    stops_s = find_stop_times_s(snapshot, spans.keys)
    points_m, first_indexes = compute_points_m(snapshot, spans.keys, stops_s), np.arange(len(spans.keys))
    located = np.flatnonzero(~np.isnan(points_m[:, 0]) & (spans.keys & SILENCE_BIT == 0))
    if not len(located) or radius_m <= 0:
        return first_indexes
    ends_s = np.maximum(spans.opened_s, stops_s)
    alarms = _Alarms(spans.keys >> SENSOR_SHIFT, points_m, spans.opened_s, ends_s)
    located = located[np.argsort(spans.opened_s[located], kind="stable")]
    located = np.delete(located, _find_placeholders(alarms.take_rows(located)))
    hosts = located[_find_hosts(alarms.take_rows(located), radius_m)]
    first_indexes[located], searched = hosts, located[hosts == located]
    frontier = np.flatnonzero(np.isin(searched, first_indexes[targets[targets >= 0]]))
    if len(frontier):
        alarms = alarms.take_rows(searched)
        links = _find_links(alarms, frontier, radius_m)
        find_times_s = partial(_find_link_times_s, snapshot.actions, spans.keys[searched], alarms.opened_s)
        first_indexes[searched] = searched[
            _join_alarms(alarms.points_m, links, find_times_s, MAX_GROUP_RADII * radius_m)
        ]
    return first_indexes[first_indexes]


def find_groups(snapshot: DispatchSnapshot, keys: Keys, radius_m: float) -> tuple[Keys, NDArray[np.uint32]]:
    """Return the key and the restore index of the first alarm of each alarm's group."""
    spans = snapshot.spans
    indexes = find_keys(spans.keys, keys)
    firsts = take_values(find_first_alarms(snapshot, indexes, radius_m), indexes, -1)
    return np.where(firsts < 0, keys, take_values(spans.keys, firsts)), take_values(
        spans.restore_indexes, firsts
    )


def _sort_by_cell(alarms: _Alarms, side_m: float, min_count: int) -> tuple[Indexes, NDArray[np.int64]]:
    """Return the alarms of each cube with over `min_count`, and the cube's rank << 32, to which times add."""
    cells = np.floor(alarms.points_m / side_m).astype(np.int64) @ np.array([1, 2**21, 2**42])
    _, ranks, counts = np.unique(cells, return_inverse=True, return_counts=True)
    indexes = np.flatnonzero(counts[ranks] > min_count)
    indexes = indexes[np.argsort(ranks[indexes], kind="stable")]
    return indexes, ranks[indexes].astype(np.int64) << 32


def _find_placeholders(alarms: _Alarms) -> Indexes:
    indexes, cells = _sort_by_cell(alarms, POSITION_RESOLUTION_M, MAX_COINCIDENT_COUNT)
    starts, ends = cells + alarms.opened_s[indexes], cells + alarms.ended_s[indexes]
    counts = starts.searchsorted(ends, "right") - np.sort(ends).searchsorted(starts)
    return indexes[counts > MAX_COINCIDENT_COUNT]


def _find_hosts(alarms: _Alarms, radius_m: float) -> Indexes:
    """Return for each alarm itself, or in a crowded cell the earlier alarm whose group it takes.

    A cell's diagonal is the radius, so an alarm is linked to the earlier one of its cell that ends last.
    """
    hosts = np.arange(len(alarms.sensors))
    indexes, cells = _sort_by_cell(alarms, radius_m / math.sqrt(3), MAX_CELL_ALARM_COUNT)
    starts, ends = cells + alarms.opened_s[indexes], cells + alarms.ended_s[indexes]
    positions = np.arange(len(indexes))
    crowded = np.flatnonzero(positions - np.sort(ends).searchsorted(starts) >= MAX_CELL_ALARM_COUNT)
    is_longest = np.diff(np.maximum.accumulate(ends), prepend=-1) > 0
    hosts[indexes[crowded]] = indexes[np.maximum.accumulate(positions * is_longest)[crowded - 1]]
    while (hosts != hosts[hosts]).any():
        hosts = hosts[hosts]
    return hosts


def _find_links(alarms: _Alarms, frontier: Indexes, radius_m: float) -> Indexes:
    """Return intp[2, n] with the later and the earlier alarm of each link that `frontier` reaches."""
    sensors, points_m, opened_s, ended_s = alarms
    tree, found = KDTree(points_m, balanced_tree=False, compact_nodes=False), list[Indexes]()
    is_visited = np.zeros(len(points_m), np.bool_)
    while len(frontier):
        if len(found) == MAX_SEARCH_STEP_COUNT:  # A long chain: search from all simultaneous alarms at once.
            is_simultaneous = (opened_s <= ended_s[frontier].max()) & (ended_s >= opened_s[frontier].min())
            frontier = np.flatnonzero(is_simultaneous & ~is_visited)
        is_visited[frontier] = True
        pairs = KDTree(points_m[frontier]).sparse_distance_matrix(tree, radius_m, output_type="ndarray")
        links = np.stack([frontier[pairs["i"]], pairs["j"]])
        is_linked = opened_s[links].max(axis=0) <= ended_s[links].min(axis=0)
        # One late report can end an alarm and start its sensor's next one, within the same second.
        links = links[:, is_linked & np.not_equal(*sensors[links])]
        found.append(links[:, links[0] > links[1]])
        frontier = np.unique(links[1][~is_visited[links[1]]])
    return np.concatenate(found, axis=1)


def _find_link_times_s(
    actions: ActionTable, keys: Keys, opened_s: NDArray[np.uint32], links: Indexes
) -> NDArray[np.int64]:
    """Return each link's later start, or the reopening of its earlier alarm if that was closed then."""
    times_s: NDArray[np.int64] = opened_s[links[0]].astype(np.int64)
    intervals = actions.find_closed_intervals(keys)
    if not len(intervals.indexes):
        return times_s
    starts = intervals.indexes.astype(np.int64) << 32 | intervals.closed_s
    order = np.argsort(starts, kind="stable")
    rows = order[starts[order].searchsorted(links[1].astype(np.int64) << 32 | times_s) - 1]
    is_closed = (intervals.indexes[rows] == links[1]) & (intervals.closed_s[rows] < times_s)
    return np.asarray(np.maximum(times_s, intervals.reopened_s[rows] * is_closed))


def _join_alarms(
    points_m: NDArray[np.float64],
    links: Indexes,
    find_times_s: Callable[[Indexes], NDArray[np.int64]],
    max_extent_m: float,
) -> Indexes:
    """Return the first alarm of each alarm's group. A connected component within the limit is one group."""
    graph = coo_array((np.ones(links.shape[1], np.bool_), tuple(links)), shape=(len(points_m),) * 2)
    _, components = connected_components(graph, directed=False)
    order = np.argsort(components, kind="stable")
    starts = np.flatnonzero(np.diff(components[order], prepend=-1))
    first_indexes: Indexes = order[starts][components]
    sizes_m = np.maximum.reduceat(points_m[order], starts) - np.minimum.reduceat(points_m[order], starts)
    is_wide = (np.linalg.norm(sizes_m, axis=1) > max_extent_m)[components]
    if len(wide := np.flatnonzero(is_wide)):
        links = links[:, is_wide[links[0]]]
        join = partial(_workers.call_function, join_within_extent)
        join = join if len(wide) > MAX_THREAD_ALARM_COUNT else partial(join_within_extent)
        first_indexes[wide] = wide[
            join(points_m[wide], wide.searchsorted(links), find_times_s(links), max_extent_m)
        ]
    return first_indexes
