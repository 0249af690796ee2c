"""Groups clips into batches, and summarizes their scores. All arithmetic is on integers."""

from collections.abc import Sequence
from itertools import pairwise

import msgspec

from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import (
    IMPORT_START,
    MAX_BATCH_CLIP_COUNT,
    SPAN_UNIT_S,
    THRESHOLD_BIN,
    Batch,
    BatchSource,
    Stamp,
)

# A batch is closed this long after its start, so a night's clips share one.
OPEN_BATCH_MINUTES = 240
SPAN_S = 6 * 3600  # the longest span of a batch's file times


class Arrival(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """A clip appeared between `start` and `end`, and its file declares `time_s`. See Batch.

    The wall clock showed `start_clock_minutes` at `start`. It is 0 in the records of releases up to 0.5.0.
    With `is_in_backlog`, its batch declares no time, so that only the scans date it.
    """

    source: BatchSource
    end: Stamp
    start: Stamp
    time_s: int
    clock_minutes: int = 0
    start_clock_minutes: int = 0
    is_in_backlog: bool = False


def split_arrivals(arrivals: Sequence[Arrival]) -> list[slice]:
    """Return the batches of the sorted `arrivals`."""
    starts = [0]
    for index, (previous, arrival) in enumerate(pairwise(arrivals), 1):
        first = arrivals[starts[-1]]
        is_in_span = previous.time_s <= arrival.time_s < first.time_s + SPAN_S
        if (
            index - starts[-1] == MAX_BATCH_CLIP_COUNT
            or arrival.source != first.source
            or (arrival.start == IMPORT_START) != (first.start == IMPORT_START)
            or (arrival.end != first.end and not is_batch_open(first, arrival.end))
            or not (first.source == BatchSource.STAMPS or is_in_span)
        ):
            starts.append(index)
    return list(map(slice, starts, [*starts[1:], len(arrivals)])) if arrivals else []


def is_batch_open(first: Arrival, now: Stamp) -> bool:
    """Days may pass between two boots, which only file times would show."""
    if first.source == BatchSource.STAMPS and now.boot != first.start.boot:
        return False
    return first.start.boot > 0 and 0 <= now.minutes - first.start.minutes < OPEN_BATCH_MINUTES


def build_batch(arrivals: Sequence[Arrival]) -> Batch:
    """Return the batch of one result of split_arrivals, without scores."""
    first, last = arrivals[0], arrivals[-1]
    first_s, last_s = (0, 0) if first.source == BatchSource.STAMPS else (first.time_s, last.time_s)
    last_s += (first_s - last_s) % SPAN_UNIT_S
    return Batch(
        first.source, first.start, last.end, len(arrivals), first_s, last_s, clock_minutes=last.clock_minutes
    )


def get_offset_s(first: Arrival, arrival: Arrival) -> int:
    """Return the position of a clip within the batch that starts with `first`."""
    is_stamped = first.source == BatchSource.STAMPS
    return 60 * (arrival.end.minutes - first.end.minutes) if is_stamped else arrival.time_s - first.time_s


def score_batch(
    batch: Batch, scores: Sequence[tuple[int, bool]], labels: Sequence[int] = (), has_used_leaks: bool = False
) -> Batch:
    """`scores` has each clip's (bin, is_uncertain). A leak is heard all night, hence the median.

    `labels` has the LabelValue by which each clip counts in the outcomes, whose sum is at most `clip_count`.
    """
    bins, outcomes = sorted(score_bin for score_bin, _ in scores), [0, 0, 0, 0]
    for (score_bin, _), label in zip(scores, labels[: batch.clip_count], strict=False):
        outcomes[2 * (score_bin > THRESHOLD_BIN) + (label == LabelValue.LEAK)] += bool(label)
    return msgspec.structs.replace(
        batch,
        score_bin=bins[(len(bins) - 1) // 2],
        positive_count=sum(score_bin > THRESHOLD_BIN for score_bin in bins) * batch.clip_count // len(bins),
        is_uncertain=2 * sum(is_uncertain for _, is_uncertain in scores) > len(bins),
        revision=batch.revision
        + ((tuple(outcomes), has_used_leaks) != (batch.outcomes, batch.has_used_leaks)),
        outcomes=tuple(outcomes),
        has_used_leaks=has_used_leaks,
    )
