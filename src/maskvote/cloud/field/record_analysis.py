"""The part of a sensor's derivation that depends on no alarm: a pure function, which a worker can compute."""

from collections.abc import Sequence
from itertools import chain, pairwise

import msgspec
import numpy as np

from maskvote.cloud.field import batch_labels, sensor_nights
from maskvote.cloud.field.closure_labels import CLOSURE_LABEL_ROW, undo_inferred_labels
from maskvote.cloud.field.sensor_nights import DatedJournal, SensorNights
from maskvote.cloud.reports.records import Record
from maskvote.field.night_calendar import DAY_S, NightCalendar, load_calendar
from maskvote.field.nights import MAX_NIGHT_AGE, Night
from maskvote.protocol.field_messages import LABEL_ROW
from maskvote.protocol.label_pages import LabelPage, compute_batch_checksum

EVALUATION_WINDOW_S = 90 * DAY_S


class AnalysisInputs(msgspec.Struct, frozen=True, gc=False):
    """`label_rows` are packed LABEL_ROWs, and `closure_rows` packed CLOSURE_LABEL_ROWs.

    With `has_pages`, the sensor has labels, or has had some.
    The `training` fields are those of a TrainingEnd, whose module would triple a worker's start-up time.
    With `has_old_alarm`, the sensor's open alarm may have begun before its retained nights.
    """

    record: bytes
    migrated_nights: list[Night]
    label_rows: bytes
    closure_rows: bytes
    has_pages: bool
    is_log_restored: bool
    time_zone: str
    training_entry: int
    training_end_s: float
    has_old_alarm: bool


class UnsignedPages(msgspec.Struct, frozen=True, gc=False):
    """`checksum` is that of the batch `checked_number`, which all `pages` share."""

    journal_id: bytes
    checksum: bytes
    pages: list[LabelPage]


class Analysis(msgspec.Struct, frozen=True, gc=False):
    """`release`, `lacks_scores` and `evaluation` are those of a SUMMARY_ROW. `pages` needs a journal.

    `gap_nights` precede batches that one gateway has withheld, and the other may still deliver.
    `expired_nights` are those that `nights` no longer has, and are listed only with `has_old_alarm`.
    `expiries_s` has the times at which the first evaluated batch and the latest night's wait expire, if any.
    """

    nights: SensorNights
    release: int
    lacks_scores: bool
    batch_count: int
    gap_nights: list[int]
    expired_nights: list[int]
    pages: UnsignedPages | None
    evaluation: list[int]
    expiries_s: list[int]


def analyze_record(inputs: AnalysisInputs, now_s: int) -> Analysis:
    calendar, rows = load_calendar(inputs.time_zone), np.frombuffer(inputs.label_rows, LABEL_ROW)
    stored_journals = Record(inputs.record).list_journals(
        includes_archive=inputs.has_pages or inputs.has_old_alarm
    )
    journals = [sensor_nights.date_journal(journal, calendar, now_s) for journal in stored_journals]
    batches = [stored for journal in stored_journals for stored in journal.batches]
    releases = [night.release for night in inputs.migrated_nights] + [stored.release for stored in batches]
    release = max(releases, default=0)
    pages, labelled = None, []
    if journals:
        journal = journals[-1]
        built = (
            batch_labels.build_label_pages(journal, rows, inputs.is_log_restored) if inputs.has_pages else []
        )
        checksum = compute_batch_checksum(journal.batches[-1][0].batch) if built else b""
        pages = UnsignedPages(journal.journal_id, checksum, built)
    if len(rows) or any(stored.batch.revision for stored in batches):
        groups = sensor_nights.group_scored_batches(journals, is_for_alarms=False)
        recent = [
            (stored, date)
            for stored, date in chain(*groups.values())
            if stored.release == release and date.time_s + EVALUATION_WINDOW_S > now_s
        ]
        labelled = batch_labels.select_evaluated_batches(
            rows, recent, inputs.training_entry, inputs.training_end_s
        )
        if labelled and inputs.closure_rows:
            undone = undo_inferred_labels(np.frombuffer(inputs.closure_rows, CLOSURE_LABEL_ROW))
            labelled = batch_labels.drop_inferred_batches(labelled, np.concatenate([rows, undone]))
    nights = sensor_nights.build_nights(journals, inputs.migrated_nights, calendar, now_s)
    return Analysis(
        nights=nights,
        expired_nights=_list_expired_nights(journals, nights.nights, calendar)
        if inputs.has_old_alarm
        else [],
        release=release,
        lacks_scores=bool(batches) and not batches[-1].batch.score_bin,
        batch_count=len(batches),
        gap_nights=_list_gap_nights(journals, now_s),
        pages=pages,
        evaluation=batch_labels.count_outcomes(labelled),
        expiries_s=sorted(date.time_s + EVALUATION_WINDOW_S for (_, date), _ in labelled)[:1]
        + [nights.wait_end_s] * bool(nights.wait_end_s),
    )


def analyze_records(inputs: Sequence[AnalysisInputs], now_s: int) -> list[Analysis | None]:
    """An exception gives None, so that the node repeats that analysis, and reports its error."""
    analyses = list[Analysis | None]()
    for item in inputs:
        try:
            analyses.append(analyze_record(item, now_s))
        except Exception:
            analyses.append(None)
    return analyses


def _list_expired_nights(
    journals: list[DatedJournal], nights: list[Night], calendar: NightCalendar
) -> list[int]:
    """Return the nights of the archived batches that are no longer retained, and that `nights` lack."""
    numbers = set[int]()
    for journal in journals:
        retained = {stored.number for stored, _ in journal.batches}
        expired = (times for number, times in journal.archive.items() if number not in retained)
        numbers.update(calendar.get_night((t.earliest_s + t.latest_s - t.span_s) // 2) for t in expired)
    return sorted(numbers - {night.number for night in nights})


def _list_gap_nights(journals: list[DatedJournal], now_s: int) -> list[int]:
    return [
        max(1, date.night)
        for journal in journals[-1:]
        for (stored, date), (later, _) in pairwise(journal.batches)
        if later.number > stored.number + 1 and later.received_s > now_s - MAX_NIGHT_AGE * DAY_S
    ]
