"""Groups the alarms that probably hear one leak (journal/dispatch.md).

Two sensors' alarms are linked if they are within a radius, and both were open and unclosed at the same time.
A group is a connected component, named after its first alarm. Ended alarms keep their links, so no group
splits or gets another name when one ends. It is a pure function of replicated data, so all cloud nodes agree.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, SILENCE_BIT, Keys, find_keys, take_values
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.protocol.field_messages import MAX_TIME_S

EARTH_RADIUS_M = 6_371_009
# An alarm with more neighbors has no link, since the pairs grow quadratically. Its position is a placeholder.
MAX_NEIGHBOR_COUNT = 1024

Indexes = NDArray[np.intp]


def find_stop_times_s(snapshot: DispatchSnapshot, keys: Keys) -> NDArray[np.uint32]:
    """Return when each of these retained alarms has ended or was closed, or MAX_TIME_S."""
    spans, actions = snapshot.spans, snapshot.actions
    closed_s = take_values(actions.closed_times_s, actions.find_latest_indexes(keys), MAX_TIME_S)
    return np.minimum(spans.ended_s[find_keys(spans.keys, keys)], closed_s)


def compute_points_m(
    snapshot: DispatchSnapshot, keys: Keys, stops_s: NDArray[np.uint32]
) -> NDArray[np.float64]:
    """Return the alarms' geocentric positions at `stops_s` as float64[n, 3], which are NaN if unknown."""
    latitudes, longitudes = np.radians(snapshot.sites.get_degrees(keys >> SENSOR_SHIFT, stops_s))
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
    keys, opened_s, ended_s = spans.keys[located], spans.opened_s[located], stops_s[located]
    frontier = np.flatnonzero(np.isin(located, targets))
    links = _find_links(points_m[located], opened_s, np.maximum(opened_s, ended_s), frontier, radius_m)
    # One late report can end an alarm and start its sensor's next one, within the same second.
    links = links[:, np.not_equal(*(keys[links] >> SENSOR_SHIFT))]
    graph = coo_array((np.ones(links.shape[1], np.bool_), tuple(links)), shape=(len(located),) * 2)
    _, components = connected_components(graph, directed=False)
    order = np.argsort(opened_s, kind="stable")
    _, first_positions = np.unique(components[order], return_index=True)
    first_indexes[located] = located[order[first_positions]][components]
    return first_indexes


def find_groups(snapshot: DispatchSnapshot, keys: Keys, radius_m: float) -> tuple[Keys, NDArray[np.uint32]]:
    """Return the key and the restore index of the first alarm of each alarm's group."""
    spans = snapshot.spans
    indexes = find_keys(spans.keys, keys)
    firsts = take_values(find_first_alarms(snapshot, indexes, radius_m), indexes, -1)
    return np.where(firsts < 0, keys, take_values(spans.keys, firsts)), take_values(
        spans.restore_indexes, firsts
    )


def _find_links(
    points_m: NDArray[np.float64],
    opened_s: NDArray[np.uint32],
    ended_s: NDArray[np.uint32],
    frontier: Indexes,
    radius_m: float,
) -> Indexes:
    """Return intp[2, n] with the links that a breadth-first search from `frontier` reaches."""
    tree, found = KDTree(points_m, balanced_tree=False, compact_nodes=False), [np.zeros((2, 0), np.intp)]
    is_visited, is_sparse = np.zeros((2, len(points_m)), np.bool_)
    while len(frontier):
        counts = tree.query_ball_point(points_m[frontier], radius_m, return_length=True)
        is_visited[frontier], is_sparse[frontier] = True, counts <= MAX_NEIGHBOR_COUNT
        frontier = frontier[is_sparse[frontier] & (counts > 1)]
        pairs = KDTree(points_m[frontier]).sparse_distance_matrix(tree, radius_m, output_type="ndarray")
        links = np.stack([frontier[pairs["i"]], pairs["j"]])
        found.append(links[:, opened_s[links].max(axis=0) <= ended_s[links].min(axis=0)])
        frontier = np.unique(found[-1][1][~is_visited[found[-1][1]]])
    links = np.concatenate(found, axis=1)
    return links[:, is_sparse[links[1]]]
