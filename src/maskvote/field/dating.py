"""Gives each batch a night for the alarms, and a range of times for the labels (reports.md, "Dates").

A night is an estimate, since an alarm must start whatever the clocks say. A range covers every time that the
evidence allows, since no label is better than a wrong one. An offset is the true time less the file time.

A file time has up to three readings: as it is, and less the sensor clock's error before and after the scan,
in case the recorder shares that clock. The bounds are the earliest and latest time of a stamp.

- Stamped at capture: its night is by its stamp. If its report was delayed, the usual time of day within its
  bounds. A label must cover its bounds.
- Imported: its night is by its file time. A label must cover its file time.
- A reading is within the bounds: its night is by the one that best keeps the time of day. A label must cover
  each such reading. If the daily schedule has moved by over 2 hours, also the earlier schedule's time; if
  nearby scans show another wrong clock, its bounds.
- No reading is, and a nearby scan has the same error: its night is by its file time, less that error. A label
  must cover its bounds.
- Old files that appear faster than they were recorded, in order: its night is by its file time. A label must
  cover its file time and bounds.
- Any other, such as a copy of an old clip: its night is by its stamps, if that night has no other clip. A
  label must cover its file time and bounds.

A plain file's bounds are the two scans between which it appeared. They also trust the planned sleeps between
two contacts, if those add up to within 10 minutes, or the sensor's clock confirms them. A label must also
cover the bounds if that clock's error is not measured after the clip, unless it seems right; if the scans are
over a day apart and any clock or schedule has changed; or if a file from the future shows an error that they
allow.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from enum import IntEnum
from itertools import groupby, pairwise
from operator import attrgetter
from typing import NamedTuple

from maskvote.field.night_calendar import DAY_S, HOUR_S, NIGHT_END_HOUR, NightCalendar
from maskvote.field.timeline import MAX_SLEEP_ERROR_S, MINUTE_S, Timeline
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource

FILE_TIME_TOLERANCE_S = 600  # A file appears after the time in its name.
CLOCK_TOLERANCE_S = 180  # Stamps, tokens, arrivals and wall clocks are each rounded to a minute.
MAX_MEASUREMENT_RANGE_S = 2 * (MAX_SLEEP_ERROR_S + CLOCK_TOLERANCE_S)  # of a scan that measures that clock
MIN_BACKLOG_S = 6 * HOUR_S  # by which file times must outrun the stamps to show that the files came late
SCHEDULE_JITTER_S = 2 * HOUR_S  # of a recorder that starts at the same time each day
MAX_DAILY_INTERVAL_S = DAY_S + SCHEDULE_JITTER_S
MAX_ESTIMATE_ERROR_S = HOUR_S
SCHEDULE_BATCH_COUNT = 6  # earlier batches whose times of day a stamped one is expected to repeat
USUAL_RECORDING_HOUR = 1
NEIGHBOR_SCAN_COUNT = 3  # on each side, whose offsets may also be a scan's own


class Evidence(IntEnum):
    """Only a night's batches with the best evidence count, since the others may be copies of old clips."""

    ARRIVAL = 0
    OTHER_FILES = 1  # An adjacent scan's files need the same offset.
    CLOCK = 2


class ClipTimes(NamedTuple):
    """A batch's clip at `offset_s` is from `earliest_s + offset_s` to `latest_s - span_s + offset_s`.

    If `span_s` is 0, offsets do not count.
    """

    earliest_s: int
    latest_s: int
    span_s: int


class BatchDate(NamedTuple):
    """`time_s` estimates the first clip's time."""

    night: int
    time_s: int
    clip_times: ClipTimes
    evidence: Evidence = Evidence.CLOCK


class _Scan:
    """Batches with file times that appeared between the same stamps, at about `start_s` to `end_s`.

    `offsets` put all file times within the bounds, and `clock_offsets` the sensor's wall clock.
    """

    def __init__(self, timeline: Timeline, batches: list[Batch], previous_offset_s: int) -> None:
        self.batches, self.is_first = batches, batches[0].start == UNKNOWN_STAMP
        self.first_file_s = min(batch.declared_start_s for batch in batches)
        self.last_file_s = max(batch.declared_end_s for batch in batches)
        self.span_s, clock_s = self.last_file_s - self.first_file_s, MINUTE_S * batches[0].clock_minutes
        end = timeline.date_scan(batches[0].end, clock_s + previous_offset_s)
        self.end_s, self.latest_s, self.planned_end_s = end.estimate_s, end.latest_s, end.last_planned_s
        self.earliest_s = 0
        self.start_s = self.planned_start_s = max(0, self.end_s - self.span_s - DAY_S)
        if not self.is_first:
            start = timeline.date_scan(batches[0].start)
            self.earliest_s, self.start_s = start.earliest_s, start.estimate_s
            self.planned_start_s = start.first_planned_s
        self.offsets = self.get_offsets(self.first_file_s, self.last_file_s)
        self.clock_offsets = range(
            end.earliest_s - clock_s - CLOCK_TOLERANCE_S, self.latest_s - clock_s + CLOCK_TOLERANCE_S
        )
        self.clock_offset_s, self.is_clock_known = self.end_s - clock_s - MINUTE_S, True
        if 0 in self.clock_offsets[:MAX_ESTIMATE_ERROR_S]:  # Its token agrees, so the report was delayed.
            self.clock_offset_s = 0

    def get_offsets(self, first_s: int, last_s: int, tolerance_s: int = FILE_TIME_TOLERANCE_S) -> range:
        """Return the offsets with which `first_s` is not too early for the bounds, nor `last_s` too late."""
        return range(self.earliest_s - first_s - tolerance_s, self.latest_s - last_s + tolerance_s)

    def is_expected(self, batch: Batch, offset_s: int) -> bool:
        """Whether the planned sleeps agree, which matters if the bounds are wide."""
        early_s = self.planned_start_s - batch.declared_start_s - offset_s
        return max(early_s, batch.declared_end_s + offset_s - self.planned_end_s) <= MAX_ESTIMATE_ERROR_S


def date_batches(timeline: Timeline, batches: Sequence[Batch], calendar: NightCalendar) -> list[BatchDate]:
    """`batches` are those of one journal, in the order of their numbers."""
    scanned = [batch for batch in batches if batch.source == BatchSource.FILE_TIMES]
    scans: list[_Scan] = []
    for _, group in groupby(scanned, attrgetter("start", "end")):
        scans.append(_Scan(timeline, list(group), scans[-1].clock_offset_s if scans else 0))
    scanned_dates, dates = _date_scans(scans, calendar), []
    for batch in batches:
        if batch.source == BatchSource.FILE_TIMES:
            dates.append(next(scanned_dates))
            continue
        earliest_s, latest_s = start_s, end_s = batch.declared_start_s, batch.declared_end_s
        span_s = end_s - start_s
        if not batch.is_imported:
            earliest_s, start_s, _ = timeline.date_stamp(batch.start)
            _, end_s, latest_s = timeline.date_stamp(batch.end)
            delay_s = _estimate_delay_s(dates[-SCHEDULE_BATCH_COUNT:], earliest_s, start_s)
            start_s, end_s = start_s - delay_s, end_s - delay_s
            span_s = max(0, min(MINUTE_S * (batch.end.minutes - batch.start.minutes), latest_s - earliest_s))
        night = calendar.get_night((start_s + end_s) // 2)
        dates.append(BatchDate(night, start_s, ClipTimes(earliest_s, latest_s, span_s)))
    return dates


def _estimate_delay_s(earlier_dates: list[BatchDate], earliest_s: int, estimate_s: int) -> int:
    """Return how much a backhaul outage seems to have delayed the arrival on which `estimate_s` rests.

    A batch at an unusual time of day moves to the first usual one that has no batch, if its bounds allow.
    """
    for date in reversed(earlier_dates):
        if (estimate_s - date.time_s + SCHEDULE_JITTER_S) % DAY_S <= 2 * SCHEDULE_JITTER_S:
            return 0
    if not (times_s := [date.time_s for date in earlier_dates]):
        return 0
    first_s = max(earliest_s - SCHEDULE_JITTER_S, times_s[-1] + SCHEDULE_JITTER_S)
    scheduled_s = first_s + min((time_s - first_s) % DAY_S for time_s in times_s)
    return max(0, estimate_s - max(scheduled_s, earliest_s))


def _date_scans(scans: list[_Scan], calendar: NightCalendar) -> Iterator[BatchDate]:
    known_offsets_s, is_late, errors = _list_known_offsets(scans), list[bool](), list[range]()
    for index, scan in enumerate(scans):
        is_known = any(offset_s in scan.offsets for offset_s in known_offsets_s[index])
        is_continued = any(is_late[-1:]) and scan.end_s - scans[index - 1].end_s < FILE_TIME_TOLERANCE_S
        is_late.append(not is_known and scan.offsets.stop > 0 and (is_continued or _is_backlog(scans, index)))
        errors.append(range(0) if is_known or is_late[-1] else scan.offsets)
    unshifted = (
        scan
        for scan, known_s in zip(scans, known_offsets_s, strict=True)
        if known_s[0] not in scan.offsets or not known_s[0]
    )
    schedule_times_s = _list_schedule_times([batch for scan in unshifted for batch in scan.batches])
    # A file from the future proves a wrong clock, whose error can be as old as the journal.
    max_lead_stop_s = max((error.stop for error in errors if error and error.stop < 0), default=-math.inf)
    previous_s = previous_offset_s = 0  # of the latest batch that is not dated by its arrival
    for index, (scan, known_s) in enumerate(zip(scans, known_offsets_s, strict=True)):
        neighbors = errors[max(0, index - NEIGHBOR_SCAN_COUNT) : index]
        neighbors += errors[index + 1 : index + 1 + NEIGHBOR_SCAN_COUNT]
        has_own_clock = any(
            max(scan.offsets.start, other.start) < min(scan.offsets.stop, other.stop) for other in neighbors
        )
        gaps_s = (later.first_file_s - scan.last_file_s for later in scans[index + 1 : index + 2])
        is_unfinished = scan.span_s < MIN_BACKLOG_S and any(0 < gap_s < SCHEDULE_JITTER_S for gap_s in gaps_s)
        candidates_s = known_s[:1] if is_unfinished and known_s[0] in scan.offsets else known_s
        offsets_s, evidence = _select_offsets(scan, candidates_s, previous_s, calendar), Evidence.CLOCK
        if is_late[index] and scan.first_file_s >= previous_s:
            offsets_s = [0] * len(offsets_s)
        elif set(offsets_s) == {None}:
            offsets_s = _guess_offsets(scan, previous_offset_s, previous_s, calendar)
            evidence = Evidence(has_own_clock or previous_offset_s in offsets_s)
        arrivals = _date_by_arrival(scan, offsets_s, previous_s, calendar)
        for batch, offset_s in zip(scan.batches, offsets_s, strict=True):
            if evidence and offset_s is not None and batch.declared_start_s + offset_s >= previous_s:
                previous_s, previous_offset_s = batch.declared_start_s + offset_s, offset_s
        is_trusted = scan.is_clock_known and not (has_own_clock or (None in offsets_s and any(known_s)))
        is_trusted &= scan.is_first or scan.offsets.start >= max_lead_stop_s
        ranges = [
            _bound_clips(scan, batch, known_s, is_trusted, has_own_clock, schedule_times_s)
            for batch in scan.batches
        ]
        # Several nights leave room for steps that no measurement shows, so any irregularity affects them all.
        if scan.planned_end_s - scan.planned_start_s > MAX_DAILY_INTERVAL_S and not scan.is_first:
            widths_s = (times.latest_s - times.earliest_s - times.span_s for times in ranges)
            if len(known_s) > 1 or any(errors) or max(widths_s) > MAX_ESTIMATE_ERROR_S:
                ranges = [ClipTimes(min(times[0], scan.earliest_s), scan.latest_s, 0) for times in ranges]
        for batch, offset_s, clip_times in zip(scan.batches, offsets_s, ranges, strict=True):
            if offset_s is None:
                yield BatchDate(*next(arrivals), clip_times, Evidence.ARRIVAL)
            else:
                night = _get_night(batch, offset_s, calendar)
                yield BatchDate(night, max(0, batch.declared_start_s + offset_s), clip_times, evidence)


def _list_known_offsets(scans: list[_Scan]) -> list[list[int]]:
    """Return each scan's offsets if the recorder shares the sensor's clock, or has the right time.

    That clock may have stepped after a clip, so its measurements on both sides of the scan count.
    """
    measured = [
        index for index, scan in enumerate(scans) if len(scan.clock_offsets) <= MAX_MEASUREMENT_RANGE_S
    ]
    results = []
    for index, scan in enumerate(scans):
        position = bisect_left(measured, index)
        nearest = [*measured[max(0, position - 1) : position + 1], len(scans) - 1][: 1 + bool(position)]
        offsets_s = [scans[other].clock_offset_s for other in reversed(nearest)]
        if position < len(measured):
            scan.is_clock_known = any(offset_s in scan.clock_offsets for offset_s in offsets_s)
        else:  # No later measurement would show a step, so only a clock that seems right is trusted.
            is_right = not measured or abs(offsets_s[-1]) <= CLOCK_TOLERANCE_S
            is_narrow = len(scan.clock_offsets) <= MAX_DAILY_INTERVAL_S
            scan.is_clock_known = is_right and is_narrow and 0 in scan.clock_offsets
        if not any(offset_s in scan.clock_offsets for offset_s in offsets_s):
            offsets_s.insert(0, scan.clock_offset_s)
        is_steady = max(offsets_s) - min(offsets_s) <= CLOCK_TOLERANCE_S
        offsets_s = [*dict.fromkeys(value * (abs(value) > CLOCK_TOLERANCE_S) for value in (*offsets_s, 0))]
        if is_steady:
            offsets_s = [value for value in offsets_s if value in scan.offsets] or offsets_s
        for later in scans[index + 1 : index + 2] if scan.is_first and 0 in offsets_s else ():
            if 0 in later.offsets and later.clock_offset_s not in later.offsets:  # The clocks are separate.
                offsets_s = [0]
        results.append(offsets_s)
    return results


def _is_backlog(scans: list[_Scan], index: int) -> bool:
    """Whether the files of this scan, or of two adjacent ones, appeared faster than they were recorded."""
    scan = scans[index]
    return scan.span_s > scan.end_s - scan.start_s + MIN_BACKLOG_S or any(
        last.last_file_s - first.last_file_s > MIN_BACKLOG_S > last.end_s - first.end_s
        for first, last in pairwise(scans[max(0, index - 1) : index + 2])
    )


def _select_offsets(
    scan: _Scan, candidates_s: list[int], previous_s: int, calendar: NightCalendar
) -> list[int | None]:
    """Return each batch's offset. Of several within the bounds, it is the one that keeps the time of day."""
    first_s, selected_s = previous_s, []
    if scan.earliest_s == 0 and not scan.is_first:  # No token bounds it.
        first_s = max(first_s, scan.start_s - 2 * DAY_S)
    usual_s = previous_s or calendar.get_time_s(calendar.get_night(scan.end_s), USUAL_RECORDING_HOUR)
    for batch in scan.batches:
        start_s, allowed = (
            batch.declared_start_s,
            scan.get_offsets(batch.declared_start_s, batch.declared_end_s),
        )
        costs = {
            offset_s: (
                not scan.is_expected(batch, offset_s),
                _get_hour_distance(start_s + offset_s, usual_s),
                start_s + offset_s < previous_s + FILE_TIME_TOLERANCE_S,
                offset_s * bool(previous_s),
            )
            for offset_s in candidates_s
            if offset_s in allowed and start_s + offset_s >= first_s
        }
        selected_s.append(min(costs, key=costs.__getitem__, default=None))
    return selected_s


def _guess_offsets(
    scan: _Scan, previous_offset_s: int, previous_s: int, calendar: NightCalendar
) -> list[int | None]:
    """The recorder has its own wrong clock. Keep its offset if that fits, or else assume the usual hour."""
    if scan.end_s - scan.start_s > DAY_S - SCHEDULE_JITTER_S:  # A guess must merge no nights.
        previous_s = max(previous_s, calendar.get_time_s(calendar.get_night(previous_s), NIGHT_END_HOUR))
    offsets_s = _select_offsets(scan, [previous_offset_s], previous_s, calendar)
    if previous_offset_s in offsets_s or not scan.offsets:
        return offsets_s
    last_start_s = scan.end_s - scan.span_s
    start_s = scan.start_s if scan.start_s <= last_start_s else max(scan.earliest_s, last_start_s - DAY_S)
    usual_s = calendar.get_time_s(calendar.get_night((start_s + last_start_s) // 2), USUAL_RECORDING_HOUR)
    return [min(max(usual_s, start_s), last_start_s) - scan.first_file_s] * len(offsets_s)


def _date_by_arrival(
    scan: _Scan, offsets_s: list[int | None], previous_s: int, calendar: NightCalendar
) -> Iterator[tuple[int, int]]:
    """Yield a night and a time for each batch without an offset, from the scan's last unused nights."""
    pairs = zip(scan.batches, offsets_s, strict=True)
    used = {_get_night(batch, offset_s, calendar) for batch, offset_s in pairs if offset_s is not None}
    first_night = calendar.get_night(scan.planned_start_s)
    last_night = max(first_night, calendar.get_day(scan.end_s - USUAL_RECORDING_HOUR * HOUR_S))
    first_night = max(first_night, calendar.get_night(previous_s) + 1, last_night + 1 - len(offsets_s))
    nights = [night for night in range(first_night, last_night + 1) if night not in used]
    if len(nights) < offsets_s.count(None):  # A step within a night has given its clips two batches.
        nights = list(range(first_night, last_night + 1)) or [last_night]
    for age in reversed(range(offsets_s.count(None))):
        night = nights[max(0, len(nights) - 1 - age)]
        yield (
            night,
            min(max(calendar.get_time_s(night, USUAL_RECORDING_HOUR), scan.planned_start_s), scan.end_s),
        )


def _get_night(batch: Batch, offset_s: int, calendar: NightCalendar) -> int:
    return calendar.get_night((batch.declared_start_s + batch.declared_end_s) // 2 + offset_s)


def _get_hour_distance(first_s: int, second_s: int) -> int:
    """Return the whole hours between two times of day."""
    return min((first_s - second_s) % DAY_S, (second_s - first_s) % DAY_S) // HOUR_S


def _list_schedule_times(batches: list[Batch]) -> set[int]:
    """Return the times of day, in whole hours, at which the file times of two consecutive days start."""
    return {
        round(second.declared_start_s / HOUR_S) * HOUR_S % DAY_S
        for first, second in pairwise(batches)
        if abs(second.declared_start_s - first.declared_start_s - DAY_S) <= SCHEDULE_JITTER_S
    }


def _bound_clips(
    scan: _Scan,
    batch: Batch,
    known_offsets_s: list[int],
    is_trusted: bool,
    has_own_clock: bool,
    schedule_times_s: set[int],
) -> ClipTimes:
    """With `has_own_clock`, a nearby scan needs an unknown offset that this one allows too."""
    start_s, end_s = batch.declared_start_s, batch.declared_end_s
    offsets_s = [offset_s for offset_s in known_offsets_s if offset_s in scan.get_offsets(end_s, start_s)]
    if not any(offset_s in scan.get_offsets(start_s, end_s) for offset_s in offsets_s):
        return ClipTimes(
            scan.earliest_s if has_own_clock else min(scan.earliest_s, start_s), scan.latest_s, 0
        )
    if not is_trusted or not (scan.is_first or any(scan.is_expected(batch, value) for value in offsets_s)):
        return ClipTimes(scan.earliest_s, scan.latest_s, 0)
    # A schedule that has moved within the bounds may be a recorder's clock that has stepped.
    steps_s = [(time_s - start_s) % DAY_S - day_s for time_s in schedule_times_s for day_s in (0, DAY_S)]
    margins_s = {offset_s: FILE_TIME_TOLERANCE_S * bool(offset_s) for offset_s in offsets_s}
    for step_s in steps_s if 0 in offsets_s else ():
        is_moved = SCHEDULE_JITTER_S < abs(step_s) < DAY_S - SCHEDULE_JITTER_S
        if is_moved and step_s in scan.get_offsets(start_s, end_s, SCHEDULE_JITTER_S):
            margins_s[step_s] = SCHEDULE_JITTER_S
    low_s = min(offset_s - margin_s for offset_s, margin_s in margins_s.items())
    high_s = max(offset_s + margin_s for offset_s, margin_s in margins_s.items())
    if high_s - low_s <= MAX_ESTIMATE_ERROR_S:
        return ClipTimes(start_s + low_s, end_s + high_s, end_s - start_s)
    return ClipTimes(max(start_s + low_s, scan.earliest_s), min(end_s + high_s, scan.latest_s), 0)
