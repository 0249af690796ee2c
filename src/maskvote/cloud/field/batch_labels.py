"""The labels of a sensor's batches: as pages for the sensor, and as counts for the evaluation."""

import hashlib
from collections.abc import Sequence
from itertools import dropwhile, groupby

import numpy as np

from maskvote.cloud.field.sensor_nights import DatedBatch, DatedJournal
from maskvote.field.labels import resolve_labels
from maskvote.protocol.field_messages import MAX_TIME_S, LabelValue, Rows
from maskvote.protocol.label_pages import MAX_PAGE_RUN_COUNT, LabelPage
from maskvote.protocol.varints import encode_varints


def find_batch_labels(rows: Rows, batches: Sequence[DatedBatch]) -> list[int]:
    """Return the LabelValue that covers each batch's whole range. `rows` are those of its sensor."""
    ranges = resolve_labels(rows) if len(rows) > 1 else rows
    if not len(ranges) or not batches:
        return [LabelValue.UNKNOWN] * len(batches)
    earliest_s, latest_s = np.array([(date.earliest_s, date.latest_s) for _, date in batches]).T
    indexes = ranges["start_s"].searchsorted(earliest_s, "right") - 1
    return list(
        (ranges["value"][indexes] * ((indexes >= 0) & (latest_s < ranges["end_s"][indexes]))).tolist()
    )


def build_label_pages(journal: DatedJournal, rows: Rows) -> list[LabelPage]:
    """Return unsigned pages for all batches of `journal`.

    A cursor hashes where the labels change, so neither a new batch without a label, nor the expiry of an old
    one within a run, makes the sensor fetch the pages again.
    """
    # The oldest batches keep their labels when the token that bounded them has expired.
    batches = [*dropwhile(lambda pair: not pair[1].earliest_s, journal.batches[:-1]), *journal.batches[-1:]]
    numbers = (stored.number for stored, _ in batches)
    values = dict(zip(numbers, find_batch_labels(rows, batches), strict=True))
    # A number that this node lacks has no label, and the last one of a gap stands for all of them.
    gap_ends = {number - 1: 0 for number in list(values)[1:] if number - 1 not in values}
    groups = groupby(sorted((values | gap_ends).items()), lambda item: item[1])
    stops = [(max(group)[0] + 1, LabelValue(value)) for value, group in groups]
    pages, digest, start = [], hashlib.sha256(journal.journal_id), min(values, default=0)
    for offset in range(0, len(stops), MAX_PAGE_RUN_COUNT):
        first_number, runs = start, []
        for stop, value in stops[offset : offset + MAX_PAGE_RUN_COUNT]:
            runs.append((stop - start, value))
            start = stop
            if value or stop != stops[-1][0]:
                digest.update(encode_varints(stop, value))
        digest.update(b"page")
        cursor, has_more = int.from_bytes(digest.digest()[:4]) >> 4 or 1, offset + len(runs) < len(stops)
        pages.append(LabelPage(cursor, 0, first_number, tuple(runs), has_more))
    return pages


def select_evaluated_batches(
    rows: Rows, batches: Sequence[DatedBatch], release_entry: int, release_s: float
) -> list[tuple[DatedBatch, int]]:
    """Return the labelled batches and their labels, except those on which the release may have trained.

    Those had a label before the log's entry `release_entry`, which was committed at `release_s`.
    """
    # A compaction has given earlier rows a later entry.
    is_compaction = (rows["start_s"] == 0) & (rows["end_s"] == MAX_TIME_S) & (rows["value"] == 0)
    last_entry = release_entry and rows["entry"][is_compaction].max(initial=release_entry)
    earlier_values = find_batch_labels(rows[rows["entry"] <= last_entry], batches)
    return [
        (pair, value)
        for pair, value, earlier in zip(
            batches, find_batch_labels(rows, batches), earlier_values, strict=True
        )
        if value and not (earlier and pair[1].earliest_s < release_s)
    ]


def count_outcomes(labelled: Sequence[tuple[DatedBatch, int]]) -> list[int]:
    """Return the numbers of true and false negatives, and of false and true positives."""
    counts = [0] * 4
    for (stored, _), value in labelled:
        is_leak = value == LabelValue.LEAK
        counts[is_leak] += stored.batch.clip_count - stored.batch.positive_count
        counts[2 + is_leak] += stored.batch.positive_count
    return counts
