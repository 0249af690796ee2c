"""Gives each batch a night for the alarms, and a range of times for the labels (docs/field.md, "Dates").

A night is an estimate, since an alarm must start whatever the clocks say. A range covers every time that the
evidence allows, since no label is better than a wrong one. An offset is the true time less the file time.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import groupby, pairwise
from typing import NamedTuple

from maskvote.field.night_calendar import DAY_S, HOUR_S, NIGHT_END_HOUR, NightCalendar
from maskvote.field.timeline import Timeline
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource

FILE_TIME_TOLERANCE_S = 600  # A file appears after the time in its name.
MIN_BACKLOG_S = 6 * HOUR_S  # by which file times must outrun the stamps to show that the files came late
SCHEDULE_JITTER_S = 2 * HOUR_S  # of a recorder that starts at the same time each day
MAX_ESTIMATE_ERROR_S = HOUR_S
SCHEDULE_BATCH_COUNT = 6  # earlier batches whose times of day a stamped one is expected to repeat
USUAL_RECORDING_HOUR = 1
NEIGHBOR_SCAN_COUNT = 3  # on each side, whose offsets may also be a scan's own


class BatchDate(NamedTuple):
    """`time_s` estimates the first clip's time. A label must cover `earliest_s` to `latest_s`.

    `is_outlier`: no other batch supports its file times, so it may hold copies of old clips.
    """

    night: int
    time_s: int
    earliest_s: int
    latest_s: int
    is_outlier: bool = False


@dataclass(slots=True)
class _Scan:
    """Batches with file times that appeared between the same stamps, at about `start_s` to `end_s`."""

    batches: list[Batch]
    earliest_s: int
    start_s: int
    end_s: int
    latest_s: int
    first_file_s: int
    last_file_s: int

    def get_offsets(self) -> range:
        """Return the offsets that put all file times within the bounds."""
        return range(
            self.earliest_s - self.first_file_s - FILE_TIME_TOLERANCE_S,
            self.latest_s - self.last_file_s + FILE_TIME_TOLERANCE_S,
        )

    def contains_batch(self, batch: Batch, offset_s: int, tolerance_s: int = FILE_TIME_TOLERANCE_S) -> bool:
        start_s, end_s = batch.declared_start_s + offset_s, batch.declared_end_s + offset_s
        return self.earliest_s - tolerance_s <= start_s and end_s < self.latest_s + tolerance_s


def date_batches(timeline: Timeline, batches: Sequence[Batch], calendar: NightCalendar) -> list[BatchDate]:
    """`batches` are those of one journal, in the order of their numbers."""
    scanned = [batch for batch in batches if batch.source == BatchSource.FILE_TIMES]
    groups = groupby(scanned, lambda batch: (batch.start, batch.end))
    scans = [_build_scan(timeline, list(group)) for _, group in groups]
    scanned_dates, dates = iter(_date_scans(scans, _list_schedule_times(scanned), calendar)), []
    for batch in batches:
        if batch.source == BatchSource.FILE_TIMES:
            dates.append(next(scanned_dates))
            continue
        earliest_s, latest_s = start_s, end_s = batch.declared_start_s, batch.declared_end_s
        if not batch.is_imported:
            earliest_s, start_s, _ = timeline.date_stamp(batch.start)
            _, end_s, latest_s = timeline.date_stamp(batch.end)
            delay_s = _estimate_delay_s(dates[-SCHEDULE_BATCH_COUNT:], earliest_s, start_s)
            start_s, end_s = start_s - delay_s, end_s - delay_s
        dates.append(BatchDate(calendar.get_night((start_s + end_s) // 2), start_s, earliest_s, latest_s))
    # File times that needed an offset may be those of copies, so they yield to any other batch of the night.
    is_shifted = [
        batch.source == BatchSource.FILE_TIMES and date.time_s != batch.declared_start_s
        for batch, date in zip(batches, dates, strict=True)
    ]
    exact_nights = {date.night for date, flag in zip(dates, is_shifted, strict=True) if not flag}
    return [
        date._replace(is_outlier=True) if flag and date.night in exact_nights else date
        for date, flag in zip(dates, is_shifted, strict=True)
    ]


def _estimate_delay_s(earlier_dates: list[BatchDate], earliest_s: int, estimate_s: int) -> int:
    """Return how much a backhaul outage seems to have delayed the arrival on which `estimate_s` rests.

    A batch at an unusual time of day moves to the first usual one that has no batch, if its bounds allow.
    """
    times_s = [date.time_s for date in earlier_dates]
    if not times_s or any(
        (estimate_s - time_s + SCHEDULE_JITTER_S) % DAY_S <= 2 * SCHEDULE_JITTER_S for time_s in times_s
    ):
        return 0
    first_s = max(earliest_s - SCHEDULE_JITTER_S, times_s[-1] + SCHEDULE_JITTER_S)
    scheduled_s = first_s + min((time_s - first_s) % DAY_S for time_s in times_s)
    return max(0, estimate_s - max(scheduled_s, earliest_s))


def _build_scan(timeline: Timeline, batches: list[Batch]) -> _Scan:
    first_file_s = min(batch.declared_start_s for batch in batches)
    last_file_s = max(batch.declared_end_s for batch in batches)
    _, end_s, latest_s = timeline.date_stamp(batches[0].end)
    earliest_s, start_s = 0, max(0, end_s - (last_file_s - first_file_s) - DAY_S)
    if batches[0].start != UNKNOWN_STAMP:
        earliest_s, start_s, _ = timeline.date_stamp(batches[0].start)
    return _Scan(batches, earliest_s, start_s, end_s, latest_s, first_file_s, last_file_s)


def _date_scans(scans: list[_Scan], schedule_times_s: set[int], calendar: NightCalendar) -> list[BatchDate]:
    offsets, dates = [scan.get_offsets() for scan in scans], list[BatchDate]()
    is_late: list[bool] = []
    for index, scan in enumerate(scans):
        is_continued = any(is_late[-1:]) and scan.end_s - scans[index - 1].end_s < FILE_TIME_TOLERANCE_S
        is_past = 0 not in offsets[index] and scan.last_file_s < scan.latest_s + FILE_TIME_TOLERANCE_S
        is_late.append(is_past and (is_continued or _is_backlog(scans, index)))
    errors = [range(0) if 0 in own or late else own for own, late in zip(offsets, is_late, strict=True)]
    offset_s = previous_s = 0  # of the latest batch that is no outlier
    for index, scan in enumerate(scans):
        neighbors = errors[max(0, index - NEIGHBOR_SCAN_COUNT) : index]
        neighbors += errors[index + 1 : index + 1 + NEIGHBOR_SCAN_COUNT]
        own = offsets[index]
        overlaps = (
            range(max(own.start, other.start), min(own.stop, other.stop)) for other in neighbors if other
        )
        shared_errors = [bound_s for overlap in overlaps if overlap for bound_s in (overlap[0], overlap[-1])]
        if is_late[index] and scan.first_file_s >= previous_s:
            scan_offset_s, matches, is_supported = 0, [True] * len(scan.batches), True
        else:
            scan_offset_s, matches = _select_offset(scan, offset_s, previous_s, calendar)
            is_supported = scan_offset_s in (0, offset_s) or bool(shared_errors)
        scan_dates: list[BatchDate | None] = []
        for batch, is_match in zip(scan.batches, matches, strict=True):
            if not is_match:
                scan_dates.append(None)
                continue
            start_s, end_s = batch.declared_start_s + scan_offset_s, batch.declared_end_s + scan_offset_s
            label_range = _get_label_range(scan, batch, shared_errors, schedule_times_s)
            night = calendar.get_night((start_s + end_s) // 2)
            scan_dates.append(BatchDate(night, max(0, start_s), *label_range, not is_supported))
            if is_supported:
                offset_s, previous_s = scan_offset_s, start_s
        dates += _date_outliers(scan, scan_dates, previous_s, calendar)
    return dates


def _is_backlog(scans: list[_Scan], index: int) -> bool:
    """Whether the files of this scan, or of two adjacent ones, appeared faster than they were recorded."""
    scan = scans[index]
    pairs = [(scan, scan), *pairwise(scans[max(0, index - 1) : index + 2])]
    return any(
        last.last_file_s - first.first_file_s > last.end_s - first.start_s + MIN_BACKLOG_S
        if first is last
        else last.last_file_s - first.last_file_s > MIN_BACKLOG_S > last.end_s - first.end_s
        for first, last in pairs
    )


def _select_offset(
    scan: _Scan, previous_offset_s: int, previous_s: int, calendar: NightCalendar
) -> tuple[int, list[bool]]:
    """Return the offset that puts most batches within the bounds and after `previous_s`, and which ones."""

    def match_batches(offset_s: int) -> list[bool]:
        first_s = previous_s
        if scan.earliest_s == 0 and scan.batches[0].start != UNKNOWN_STAMP:  # No token bounds it.
            first_s = max(first_s, scan.start_s - 2 * DAY_S)
        if (
            offset_s and scan.end_s - scan.start_s > DAY_S - SCHEDULE_JITTER_S
        ):  # A guess must merge no nights.
            first_s = max(first_s, calendar.get_time_s(calendar.get_night(previous_s), NIGHT_END_HOUR))
        return [
            scan.contains_batch(batch, offset_s) and batch.declared_start_s + offset_s >= first_s
            for batch in scan.batches
        ]

    candidates = [(offset_s, match_batches(offset_s)) for offset_s in dict.fromkeys((0, previous_offset_s))]
    offset_s, matches = max(candidates, key=lambda candidate: sum(candidate[1]))
    if any(matches) or not scan.get_offsets():
        return offset_s, matches
    last_start_s = scan.end_s - (scan.last_file_s - scan.first_file_s)
    usual_s = calendar.get_time_s(
        calendar.get_night((scan.start_s + last_start_s) // 2), USUAL_RECORDING_HOUR
    )
    return min(max(usual_s, scan.start_s), last_start_s) - scan.first_file_s, [True] * len(matches)


def _date_outliers(
    scan: _Scan, dates: list[BatchDate | None], previous_s: int, calendar: NightCalendar
) -> list[BatchDate]:
    """Give the batches without a date the scan's last nights that follow `previous_s`."""
    completed, remaining_count = [], dates.count(None)
    for batch, date in zip(scan.batches, dates, strict=True):
        if date is None:
            remaining_count -= 1
            first_night = calendar.get_night(scan.start_s)
            last_night = max(first_night, calendar.get_day(scan.end_s - USUAL_RECORDING_HOUR * HOUR_S))
            night = max(last_night - remaining_count, first_night, calendar.get_night(previous_s) + 1)
            night = min(night, last_night)
            time_s = min(max(calendar.get_time_s(night, USUAL_RECORDING_HOUR), scan.start_s), scan.end_s)
            date = BatchDate(night, time_s, min(scan.earliest_s, batch.declared_start_s), scan.latest_s, True)
        completed.append(date)
    return completed


def _list_schedule_times(batches: list[Batch]) -> set[int]:
    """Return the times of day, in whole hours, at which the file times of two consecutive days start."""
    return {
        round(second.declared_start_s / HOUR_S) * HOUR_S % DAY_S
        for first, second in pairwise(batches)
        if abs(second.declared_start_s - first.declared_start_s - DAY_S) <= SCHEDULE_JITTER_S
    }


def _get_label_range(
    scan: _Scan, batch: Batch, shared_errors_s: list[int], schedule_times_s: set[int]
) -> tuple[int, int]:
    """`shared_errors_s` are offsets other than 0 that a neighboring scan needs, and that this one allows."""
    start_s, end_s = batch.declared_start_s, batch.declared_end_s
    if not scan.contains_batch(batch, 0):
        return scan.earliest_s if shared_errors_s else min(scan.earliest_s, start_s), scan.latest_s
    is_expected = (
        scan.start_s - MAX_ESTIMATE_ERROR_S <= start_s and end_s <= scan.end_s + MAX_ESTIMATE_ERROR_S
    )
    if (
        not is_expected and batch.start != UNKNOWN_STAMP
    ):  # The bounds are wide, and the planned sleeps disagree.
        return min(start_s, scan.start_s), max(end_s, scan.end_s)
    # A schedule that has moved within the bounds may be a clock that has stepped.
    steps_s = [(time_s - start_s) % DAY_S - day_s for time_s in schedule_times_s for day_s in (0, DAY_S)]
    offsets_s = [0, *shared_errors_s]
    for step_s in steps_s:
        is_moved = SCHEDULE_JITTER_S < abs(step_s) < DAY_S - SCHEDULE_JITTER_S
        if is_moved and scan.contains_batch(batch, step_s, SCHEDULE_JITTER_S):
            offsets_s += [step_s - SCHEDULE_JITTER_S, step_s + SCHEDULE_JITTER_S]
    return (
        min(start_s, scan.latest_s, max(start_s + min(offsets_s), scan.earliest_s)),
        max(end_s, scan.earliest_s, min(end_s + max(offsets_s), scan.latest_s)),
    )
