"""Dates a report by its own anchors, so that a backlog's nights need not wait for their records.

It is the dating of a record, with a timeline of one report. A preview is only given if no other anchor should
move its nights, and the record's own nights replace it later (journal/night-table.md).
"""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.records import AdmittedReport
from maskvote.field.dating import SCHEDULE_JITTER_S, date_batches
from maskvote.field.night_calendar import NightCalendar
from maskvote.field.night_table import NightCells, convert_rows_to_cells
from maskvote.field.nights import ScoreGroup, summarize_scores
from maskvote.field.timeline import MAX_SLEEP_ERROR_S, MINUTE_S, Timeline
from maskvote.protocol.reports import NO_SCORE_BIN, BatchSource, Report

MARGIN_S = SCHEDULE_JITTER_S  # between a previewed batch and the ends of its night


class NightPreview(NamedTuple):
    """`cells` may repeat. They omit a report of each of `excluded_sensors`."""

    cells: NightCells
    excluded_sensors: NDArray[np.intp]


def build_preview(reports: Iterable[tuple[AdmittedReport, Report]], calendar: NightCalendar) -> NightPreview:
    rows, excluded_sensors = [], []
    for admitted, report in reports:
        sensor = admitted.forwarded.sensor
        if (nights := preview_nights(admitted, report, calendar)) is None:
            excluded_sensors.append(sensor)
        else:
            rows += [(sensor, night, *scores, report.release) for night, scores in nights.items()]
    return NightPreview(convert_rows_to_cells(rows), np.array(excluded_sensors, np.intp))


def join_previews(blocks: Sequence[tuple[NDArray[np.integer], NightPreview | None]]) -> NightPreview | None:
    """Each of `blocks` has its reports' sensors, and their preview if there is one."""
    if not (cells := [preview.cells[:-1] for _, preview in blocks if preview is not None]):
        return None
    excluded = [sensors if preview is None else preview.excluded_sensors for sensors, preview in blocks]
    columns: list[Any] = [np.concatenate(column) for column in zip(*cells, strict=True)]
    return NightPreview(NightCells(*columns), np.concatenate(excluded))


def preview_nights(
    admitted: AdmittedReport, report: Report, calendar: NightCalendar
) -> dict[int, tuple[int, bool]] | None:
    """Return the result of `summarize_scores` by night, or None if the report needs its record."""
    received_s, token_s, stamp = admitted.forwarded.received_s, admitted.token_s, report.stamp
    is_trusted = admitted.is_confirmed and not admitted.is_key_replaced
    if not (is_trusted and 0 < received_s <= admitted.arrival_s + MINUTE_S):
        return None
    tokens, first_stamp = [], stamp._replace(minutes=0)  # The counter is right from `first_stamp` on.
    if report.token is not None and token_s is not None:
        tokens = [(report.token.stamp, token_s)]
        planned_s = token_s + MINUTE_S * (stamp.minutes - report.token.stamp.minutes)
        if abs(planned_s - received_s) > MAX_SLEEP_ERROR_S:
            return None
        first_stamp = min(first_stamp, report.token.stamp._replace(minutes=0))
    for batch in report.batches:
        first_dated_stamp = batch.end if batch.source == BatchSource.FILE_TIMES else batch.start
        is_plain = batch.raises_alarms and batch.score_bin != NO_SCORE_BIN and not batch.revision
        if not (is_plain and (batch.is_imported or first_dated_stamp >= first_stamp)):
            return None
        if batch.source == BatchSource.FILE_TIMES and batch.start.boot and not tokens:
            # Only the record's anchors can show whether such files predate the previous scan.
            scan_s = received_s - MINUTE_S * (stamp.minutes - batch.start.minutes)
            if batch.start.boot != stamp.boot or batch.declared_start_s < scan_s - MAX_SLEEP_ERROR_S:
                return None
    timeline, groups = Timeline(tokens, [(stamp, received_s)], received_s), dict[int, list[ScoreGroup]]()
    for batch, date in zip(report.batches, date_batches(timeline, report.batches, calendar), strict=True):
        start_s, stop_s = calendar.get_bounds_s(date.night)
        is_shifted = batch.source == BatchSource.FILE_TIMES and date.time_s != batch.declared_start_s
        if is_shifted or not (
            date.is_confirmed and start_s + MARGIN_S <= date.time_s <= min(stop_s - MARGIN_S, received_s)
        ):
            return None
        group = ScoreGroup(batch.score_bin, batch.is_uncertain, batch.clip_count, batch.positive_count)
        groups.setdefault(date.night, []).append(group)
    return {night: summarize_scores(scores) for night, scores in groups.items()} if all(groups) else None
