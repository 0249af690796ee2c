"""features.get_frame_length as a table, which the exports look up."""

from bisect import bisect_right

from maskvote.model.features import get_frame_length
from maskvote.recordings.decoding import MAX_SAMPLE_RATE_HZ, MIN_SAMPLE_RATE_HZ


def list_frame_lengths() -> tuple[list[int], list[int]]:
    """Return the lowest sample rate of each frame length, and those lengths, ascending."""
    rates = range(MIN_SAMPLE_RATE_HZ, MAX_SAMPLE_RATE_HZ + 1)
    starts = [rates[0]]
    while (index := bisect_right(rates, get_frame_length(starts[-1]), key=get_frame_length)) < len(rates):
        starts.append(rates[index])
    return starts, [get_frame_length(rate) for rate in starts]
