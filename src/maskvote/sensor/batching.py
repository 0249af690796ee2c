"""Groups clips into batches, and summarizes their scores. All arithmetic is on integers."""

from collections.abc import Sequence

import msgspec

from maskvote.protocol.field_messages import MAX_TIME_S, LabelValue
from maskvote.protocol.reports import (
    MAX_BATCH_CLIP_COUNT,
    MAX_REPORT_BATCH_COUNT,
    THRESHOLD_BIN,
    UNKNOWN_STAMP,
    Batch,
    BatchSource,
    Stamp,
)

# A batch is closed this long after its start, so a night's clips share one.
OPEN_BATCH_MINUTES = 240
# The longest span of a batch's file times. Old clips get the shortest with which they fit one report.
SPAN_S, OLD_CLIP_SPANS_S = 6 * 3600, (1, 3600)


class Arrival(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """A clip appeared between `start` and `end`, and its file declares `time_s`. `label` is migrated."""

    source: BatchSource
    end: Stamp
    start: Stamp
    time_s: int
    label: LabelValue = LabelValue.UNKNOWN


def split_arrivals(arrivals: Sequence[Arrival]) -> list[slice]:
    """Return the batches of the sorted `arrivals`."""
    for old_clip_span_s in (*OLD_CLIP_SPANS_S, SPAN_S):
        starts = [0]
        for index in range(1, len(arrivals)):
            first, previous, arrival = arrivals[starts[-1]], arrivals[index - 1], arrivals[index]
            span_s = old_clip_span_s if first.start == UNKNOWN_STAMP else SPAN_S
            if (
                index - starts[-1] == MAX_BATCH_CLIP_COUNT
                or (arrival.source, arrival.label) != (first.source, first.label)
                or (arrival.end != first.end and not is_batch_open(first, arrival.end))
                or not (
                    first.source == BatchSource.STAMPS
                    or previous.time_s <= arrival.time_s < first.time_s + span_s
                )
            ):
                starts.append(index)
        if len(starts) <= MAX_REPORT_BATCH_COUNT:
            break
    return list(map(slice, starts, [*starts[1:], len(arrivals)])) if arrivals else []


def is_batch_open(first: Arrival, now: Stamp) -> bool:
    """Days may pass between two boots, which only file times would show."""
    if first.source == BatchSource.STAMPS and now.boot != first.start.boot:
        return False
    return first.start != UNKNOWN_STAMP and 0 <= now.minutes - first.start.minutes < OPEN_BATCH_MINUTES


def build_batch(arrivals: Sequence[Arrival]) -> Batch:
    """Return the batch of one result of split_arrivals, without scores."""
    first, last = arrivals[0], arrivals[-1]
    has_times = first.source != BatchSource.STAMPS
    first_s, last_s = (min(max(item.time_s, 0), MAX_TIME_S) * has_times for item in (first, last))
    return Batch(first.source, first.start, last.end, len(arrivals), first_s, last_s)


def score_batch(batch: Batch, scores: Sequence[tuple[int, bool]]) -> Batch:
    """`scores` has each clip's (bin, is_uncertain). A leak is heard all night, hence the median."""
    bins = sorted(score_bin for score_bin, _ in scores)
    return msgspec.structs.replace(
        batch,
        score_bin=bins[(len(bins) - 1) // 2],
        positive_count=sum(score_bin > THRESHOLD_BIN for score_bin in bins) * batch.clip_count // len(bins),
        is_uncertain=2 * sum(is_uncertain for _, is_uncertain in scores) > len(bins),
    )
