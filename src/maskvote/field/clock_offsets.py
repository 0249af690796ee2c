"""The error of the clock that gave a clip its time, from the sensor's samples of the cloud's time.

A clock can be wrong for years or for a single boot, so the error at one wake need not be that of a clip.
"""

from collections import Counter
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.field_messages import NIGHT_LENGTH_S

# A smaller difference from the cloud's clock is within the error of measuring it over the radio.
CLOCK_TOLERANCE_S = 120
SETTLING_SAMPLE_COUNT = 3  # around a clip's first scan, so that one wrong sample is outvoted
# A name with only a date, or in another time zone, can be this far ahead of its clip.
MAX_CLIP_LEAD_S = NIGHT_LENGTH_S
MAX_LATEST_CLIP_AGE_S = 2 * NIGHT_LENGTH_S  # of a recorder that works
MAX_SERIES_GAP_S = 180 * NIGHT_LENGTH_S  # A longer one may be a reset of the clock.


class TimeSample(msgspec.Struct, frozen=True, array_like=True):
    """At `time_s` on the cloud's clock, the sensor's was `offset_s` ahead. Numbers count from 1."""

    number: int
    time_s: int
    offset_s: int


def select_offsets(
    times_s: NDArray[np.int64], sample_count: int, samples: Sequence[TimeSample]
) -> NDArray[np.int64]:
    """Return the offset of each clip that was first scanned between samples `sample_count` and the next.

    `times_s` ascend. The candidates are the offsets of three samples from that one on. The most frequent one
    that puts a clip between the two samples wins. Otherwise a series of clips gets the offset that puts the
    fewest into the future, then one that makes some recent, and then the most frequent and the smallest one.
    """
    nearby = [sample for sample in samples if sample.number >= sample_count][:SETTLING_SAMPLE_COUNT]
    counts = Counter(sample.offset_s for sample in nearby)
    later = [sample for sample in nearby if sample.number > sample_count]
    if not later:
        return np.full(len(times_s), nearby[0].offset_s if nearby else 0)
    end_s = later[0].time_s

    def rank_offset(series_s: NDArray[np.int64], offset_s: int) -> tuple[int, bool, int, int]:
        ages_s = end_s - (series_s - offset_s)
        is_future = ages_s < -MAX_CLIP_LEAD_S
        has_recent_clip = offset_s in counts and bool((ages_s[~is_future] < MAX_LATEST_CLIP_AGE_S).any())
        return -int(is_future.sum()), has_recent_clip, counts[offset_s], -abs(offset_s)

    offsets_s = np.concatenate(
        [  # 0 stands for a recorder with its own, correct clock.
            np.full(len(series_s), max({0, *counts}, key=partial(rank_offset, series_s)))
            for series_s in np.split(times_s, np.flatnonzero(np.diff(times_s) > MAX_SERIES_GAP_S) + 1)
        ]
    )
    if nearby[0].number == sample_count:
        first_s, last_s = nearby[0].time_s - CLOCK_TOLERANCE_S, end_s + CLOCK_TOLERANCE_S
        for offset_s in sorted(counts, key=lambda offset_s: (counts[offset_s], -abs(offset_s))):
            offsets_s[(first_s <= times_s - offset_s) & (times_s - offset_s <= last_s)] = offset_s
    return offsets_s
