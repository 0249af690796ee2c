"""The labels of a sensor's batches: as pages for the sensor, and as counts for the evaluation."""

import hashlib
from bisect import bisect_right
from collections.abc import Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

from maskvote.cloud.field.sensor_nights import DatedBatch, DatedJournal
from maskvote.cloud.reports.records import MAX_ARCHIVED_COUNT
from maskvote.field.dating import ClipTimes
from maskvote.field.labels import resolve_labels
from maskvote.protocol.field_messages import MAX_TIME_S, LabelValue, Rows
from maskvote.protocol.label_pages import MAX_PAGE_RUN_COUNT, Boundary, LabelPage
from maskvote.protocol.reports import MAX_BATCH_NUMBER
from maskvote.protocol.varints import encode_varints

MAX_BOUNDARY_COUNT = 2**16  # Only a tampered sensor, whose batches all overlap, reaches this.
# A sensor retains at most this many batches, and takes a page only if they include the checked one.
MAX_LATER_BATCH_COUNT = 2**16


class ResolvedLabels(NamedTuple):
    """The disjoint, ascending ranges that have a label."""

    starts_s: list[int]
    ends_s: list[int]
    values: list[int]


def resolve_sensor_labels(rows: Rows) -> ResolvedLabels:
    """Return `resolve_labels` of one sensor's `rows`. That takes 0.2 ms, and only an overlap needs it."""
    ranges = ResolvedLabels([], [], [])
    items = sorted(row[2:] for row in rows.tolist())
    if any(first[1] > second[0] for first, second in pairwise(items)):
        items = [row[2:] for row in resolve_labels(rows).tolist()]
    for start_s, end_s, value in items:
        if ranges.values and (ranges.ends_s[-1], ranges.values[-1]) == (start_s, value):
            ranges.ends_s[-1] = end_s
        elif value and start_s < end_s:
            ranges.starts_s.append(start_s)
            ranges.ends_s.append(end_s)
            ranges.values.append(value)
    return ranges


def has_withdrawn_range(rows: Rows) -> bool:
    """Return whether the latest of one sensor's `rows` is `unknown` at any time."""
    if rows["value"].all():
        return False
    covering_rows = rows.copy()
    covering_rows["value"] = LabelValue.LEAK
    covered, labelled = resolve_sensor_labels(covering_rows), resolve_sensor_labels(rows)
    return sum(covered.ends_s) - sum(covered.starts_s) > sum(labelled.ends_s) - sum(labelled.starts_s)


def find_batch_labels(rows: Rows, batches: Sequence[DatedBatch]) -> list[int]:
    """Return the LabelValue that covers each batch's whole range. `rows` are those of its sensor."""
    starts_s, ends_s, values = resolve_sensor_labels(rows)
    return [
        values[index]
        if (index := bisect_right(starts_s, date.clip_times.earliest_s) - 1) >= 0
        and date.clip_times.latest_s < ends_s[index]
        else 0
        for _, date in batches
    ]


def list_boundaries(rows: Rows, clip_times: dict[int, ClipTimes], first_number: int) -> list[Boundary]:
    """Return the start of the batch `first_number`, and each position at which the label changes.

    A clip has a label if one range covers all of its possible times. `clip_times` is by batch number.
    """
    starts_s, ends_s, values = resolve_sensor_labels(rows)
    changes = {(first_number, 0): 0}
    for number, (earliest_s, latest_s, span_s) in sorted(clip_times.items()):
        for index in range(bisect_right(ends_s, earliest_s), bisect_right(starts_s, earliest_s + span_s)):
            first_s, stop_s = max(0, starts_s[index] - earliest_s), ends_s[index] - (latest_s - span_s)
            if first_s < stop_s and len(changes) < MAX_BOUNDARY_COUNT:
                changes[number, first_s] = values[index]
                changes[(number + 1, 0) if stop_s > span_s else (number, stop_s)] = 0
    runs = groupby(sorted(changes), changes.__getitem__)
    return [Boundary(*next(positions), LabelValue(value)) for value, positions in runs]


def build_label_pages(journal: DatedJournal, rows: Rows, is_log_restored: bool = False) -> list[LabelPage]:
    """Return unsigned pages for all batches of `journal`.

    A cursor hashes where the labels change, so a new batch without a label makes no sensor fetch them again.

    Invariant: once a restore or a withdrawal may have removed a label, a sensor with the last cursor holds
    only these pages' labels. An earlier leader may have labelled batches that `journal` lacks, and their
    arrival would change no cursor. So the pages then cover all batches, but none before a full archive.
    """
    if not journal.batches:
        return []
    clip_times = {stored.number: date.clip_times for stored, date in journal.batches} | journal.archive
    first_number, stop_number = min(clip_times), max(clip_times) + 1
    pages, digest = [], hashlib.sha256(journal.journal_id)
    is_archive_full = len(journal.archive) >= MAX_ARCHIVED_COUNT
    if is_log_restored or has_withdrawn_range(rows):
        first_number = first_number if is_archive_full else 0
        stop_number = min(stop_number + MAX_LATER_BATCH_COUNT, MAX_BATCH_NUMBER)
        digest.update(b"all batches")
    boundaries, checked_number = (
        list_boundaries(rows, clip_times, first_number),
        journal.batches[-1][0].number,
    )
    # The first run's start moves back when earlier batches arrive late, and forward if the archive is full.
    if boundaries[0].value and boundaries[0].number and not is_archive_full:
        digest.update(encode_varints(boundaries[0].number))
    # An unlabelled last run is not hashed.
    starts = boundaries[: -1 if boundaries[-1].number >= stop_number else None]
    stops = [*starts[1:], Boundary(stop_number, 0)]
    for index in range(0, len(starts), MAX_PAGE_RUN_COUNT):
        runs = slice(index, index + MAX_PAGE_RUN_COUNT)
        for start, stop in zip(starts[runs], stops[runs], strict=True):
            if start.value or stop != stops[-1]:
                digest.update(encode_varints(stop.number, stop.offset_s, start.value))
        digest.update(b"page")
        cursor, end = int.from_bytes(digest.digest()[:4]) >> 4 or 1, Boundary(*stops[runs][-1][:2])
        pages.append(LabelPage(cursor, 0, checked_number, (*starts[runs], end), runs.stop < len(starts)))
    return pages


def select_evaluated_batches(
    rows: Rows, batches: Sequence[DatedBatch], release_entry: int, release_s: float
) -> list[tuple[DatedBatch, int]]:
    """Return the labelled batches and their labels, except those on which the release may have trained.

    Those had a label before the log's entry `release_entry`, which was committed at `release_s`.
    A batch that no label covers has the value 0, and is returned if the sensor has counted its outcomes.
    """
    if not batches:
        return []
    # A compaction has given earlier rows a later entry.
    is_compaction = (rows["start_s"] == 0) & (rows["end_s"] == MAX_TIME_S) & (rows["value"] == 0)
    last_entry = release_entry and rows["entry"][is_compaction].max(initial=release_entry)
    earlier_values = find_batch_labels(rows[rows["entry"] <= last_entry], batches)
    return [
        (pair, value)
        for pair, value, earlier in zip(
            batches, find_batch_labels(rows, batches), earlier_values, strict=True
        )
        if (
            not (earlier and pair[1].clip_times.earliest_s < release_s)
            if value
            else any(pair[0].batch.outcomes)
        )
    ]


def drop_inferred_batches(
    labelled: Sequence[tuple[DatedBatch, int]], found_rows: Rows
) -> list[tuple[DatedBatch, int]]:
    """Keep the batches that have the same label by `found_rows`, which lack the labels that scores gave.

    A night gets such a label only if it scores as quiet, so it could never count as a false positive.
    """
    values = find_batch_labels(found_rows, [pair for pair, _ in labelled])
    return [item for item, value in zip(labelled, values, strict=True) if item[1] in (value, 0)]


def count_outcomes(labelled: Sequence[tuple[DatedBatch, int]]) -> list[int]:
    """Return the numbers of true and false negatives, and of false and true positives."""
    counts = [0] * 4
    for (stored, _), value in labelled:
        batch, is_leak = stored.batch, value == LabelValue.LEAK
        if value:
            counts[is_leak] += batch.clip_count - batch.positive_count
            counts[2 + is_leak] += batch.positive_count
        else:
            counts = [sum(pair) for pair in zip(counts, batch.outcomes, strict=True)]
    return counts
