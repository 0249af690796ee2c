"""Finds when a sensor began to continue its journal from an old disk image, and so to reuse its stamps.

Within one history, stamps, their minutes and batch numbers only rise. Facts of two histories must not bound
each other.
"""

import math
from bisect import bisect_right
from collections.abc import Container, Iterable, Sequence
from itertools import accumulate, pairwise

from maskvote.field.timeline import MINUTE_S, Anchor
from maskvote.protocol.reports import Stamp


def find_fork_time_s(
    tokens: Sequence[Anchor],
    arrivals: Sequence[Anchor],
    unconfirmed_stamps: Container[Stamp],
    batch_arrivals: Iterable[tuple[int, int]],
) -> int | None:
    """Return the time of the first fact that contradicts an earlier one, or None.

    `batch_arrivals` has each batch's number and time of arrival. All three sequences ascend.
    """
    times_s = [
        time_s
        for (previous_number, previous_s), (number, time_s) in pairwise(batch_arrivals)
        if number == previous_number and time_s > previous_s
    ]
    confirmed = [anchor for anchor in arrivals if anchor[0] not in unconfirmed_stamps]
    stamps = [stamp for stamp, _ in confirmed]
    first_arrivals_s = _list_suffix_minimums([time_s for _, time_s in confirmed])
    times_s += [
        time_s
        for stamp, time_s in tokens
        if first_arrivals_s[bisect_right(stamps, stamp)] + MINUTE_S < time_s
    ]
    # An arrival after that of a later stamp is only delayed, unless a later boot has fewer minutes.
    min_minutes = _list_suffix_minimums([stamp.minutes for stamp in stamps])
    times_s += [
        time_s
        for index, (stamp, time_s) in enumerate(confirmed, 1)
        if first_arrivals_s[index] < time_s and min_minutes[index] < stamp.minutes
    ]
    return min(times_s, default=None)


def _list_suffix_minimums(values: Sequence[float]) -> list[float]:
    """Item `index` is the minimum of `values[index:]`. The last item, for no values, is infinity."""
    return list(accumulate(reversed(values), min, initial=math.inf))[::-1]
