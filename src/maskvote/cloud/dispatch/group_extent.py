"""Divides a long chain of linked alarms into groups of a limited extent (journal/bugs/groups-in-rain.md)."""

import math
from itertools import pairwise, repeat

import numpy as np
from numpy.typing import NDArray


def join_within_extent(
    points_m: NDArray[np.float64], links: NDArray[np.intp], max_extent_m: float
) -> list[int]:
    """Return the first alarm of each alarm's group. `links` is intp[2, n], with the later alarm in row 0.

    Each alarm in turn joins its linked groups, from the oldest on, unless two members would be too far apart.
    Invariant: the groups of the earlier alarms do not depend on a later one, except that it may merge them.
    """
    points = list(map(tuple, points_m.tolist()))
    firsts, members = list(range(len(points))), [[index] for index in range(len(points))]
    reaches_m = [0.0] * len(points)  # by first alarm: its distance from the farthest member

    def merge_groups(first: int, second: int) -> bool:
        """`first` is the older group. The triangle inequality spares most comparisons of members."""
        added = [points[index] for index in members[second]]
        reach_m = max(map(math.dist, added, repeat(points[first])))
        if reach_m + reaches_m[first] > max_extent_m:
            held = [points[index] for index in members[first]]
            if any(max(map(math.dist, held, repeat(point))) > max_extent_m for point in added):
                return False
        reaches_m[first] = max(reaches_m[first], reach_m)
        for index in members[second]:
            firsts[index] = first
        members[first] += members[second]
        members[second] = []
        return True

    later, earlier = links[:, np.argsort(links[0], kind="stable")]
    bounds, neighbors = later.searchsorted(np.arange(len(points) + 1)).tolist(), earlier.tolist()
    refused = set[tuple[int, int]]()  # Groups only grow, so a refusal is final.
    for alarm, (start, stop) in enumerate(pairwise(bounds)):
        for other in sorted(set(map(firsts.__getitem__, neighbors[start:stop]))):
            pair = min(other, firsts[alarm]), max(other, firsts[alarm])
            if pair not in refused and not merge_groups(*pair):
                refused.add(pair)
    return firsts
