"""Divides a long chain of linked alarms into groups of a limited extent (journal/bugs/groups-in-rain.md)."""

import math
from itertools import pairwise, repeat

import numpy as np
from numpy.typing import NDArray


def join_within_extent(
    points_m: NDArray[np.float64], links: NDArray[np.intp], times_s: NDArray[np.int64], max_extent_m: float
) -> list[int]:
    """Return the first alarm of each alarm's group. `links` is intp[2, n], with the later alarm in row 0.

    Each alarm in turn joins its linked groups, from the oldest on, unless two members would be too far apart.
    A link counts from its time in `times_s`, which is the later alarm's start, or a reopening of the earlier.
    Invariant: the groups of the earlier links do not depend on a later one, except that it may merge them.
    """
    points = list(zip(*points_m.T.tolist(), strict=True))
    # A merged group points to the older one. The other two are by a group's first alarm.
    parents, members = list(range(len(points))), dict[int, list[tuple[float, ...]]]()
    reaches_m = [0.0] * len(points)  # the distance from the farthest member

    def find_first(alarm: int) -> int:
        while (parent := parents[alarm]) != alarm:
            parents[alarm] = alarm = parents[parent]
        return alarm

    def merge_groups(first: int, second: int) -> bool:
        """`first` is the older group. The triangle inequality spares most comparisons of members."""
        origin, added = points[first], members.get(second)
        if added is None:
            added, reach_m = [points[second]], math.dist(points[second], origin)
        else:
            reach_m = max(map(math.dist, added, repeat(origin)))
        if reach_m > max_extent_m:
            return False
        held, slack_m = members.setdefault(first, [origin]), max_extent_m - reaches_m[first]
        for point in added if reach_m > slack_m else ():
            if math.dist(point, origin) > slack_m and max(map(math.dist, held, repeat(point))) > max_extent_m:
                return False
        held += added
        parents[second], reaches_m[first] = first, max(reaches_m[first], reach_m)
        return True

    order = np.lexsort((links[0], times_s))
    (later, earlier), times_s = links[:, order], times_s[order]
    starts = np.flatnonzero(np.diff(later, prepend=-1) | np.diff(times_s, prepend=-1))
    neighbors, refused = earlier.tolist(), set[tuple[int, int]]()  # Groups only grow, so a refusal is final.
    for alarm, (start, stop) in zip(
        later[starts].tolist(), pairwise([*starts.tolist(), len(later)]), strict=True
    ):
        first = find_first(alarm)
        for other in sorted(set(map(find_first, neighbors[start:stop])) - {first}):
            pair = (other, first) if other < first else (first, other)
            if pair not in refused and merge_groups(*pair):
                first = pair[0]
            else:
                refused.add(pair)
    return list(map(find_first, range(len(points))))
