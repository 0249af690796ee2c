"""Gives each batch a night for the alarms, and a range of times for the labels (reports.md, "Dates").

A night is an estimate, since an alarm must start whatever the clocks say. A range covers every time that the
recorded facts allow, since no label is better than a wrong one. An offset is the true time less a file time.

Invariant: a night depends only on the batch, on the timeline's times of its stamps, and for plain files on
the adjacent scans. No date depends on another date, so all of them can be computed at once.
"""

import math
from collections.abc import Sequence
from itertools import groupby, pairwise, product
from operator import attrgetter
from typing import NamedTuple

from maskvote.field.night_calendar import DAY_S, HOUR_S, NightCalendar
from maskvote.field.timeline import MAX_SLEEP_ERROR_S, MINUTE_S, ScanTime, Timeline
from maskvote.protocol.reports import Batch, BatchSource

FILE_TIME_TOLERANCE_S = 600  # A file appears after the time in its name.
CLOCK_TOLERANCE_S = 180  # Stamps, tokens, arrivals and wall clocks are each rounded to a minute.
SCHEDULE_JITTER_S = 2 * HOUR_S  # of a recorder that starts at the same time each day
MAX_DAILY_INTERVAL_S = DAY_S + SCHEDULE_JITTER_S
MAX_ESTIMATE_ERROR_S = HOUR_S
MAX_MEASUREMENT_RANGE_S = 2 * MAX_SLEEP_ERROR_S  # of the bounds of a scan that measures a clock's error
MIN_NIGHT_DISTANCE_S = 6 * HOUR_S  # Closer scans may find the parts of one copy.
USUAL_RECORDING_HOUR = 1


class ClipTimes(NamedTuple):
    """A batch's clip at `offset_s` is from `earliest_s + offset_s` to `latest_s - span_s + offset_s`.

    If `span_s` is 0, offsets do not count.
    """

    earliest_s: int
    latest_s: int
    span_s: int


class BatchDate(NamedTuple):
    """`time_s` estimates the first clip's time. Without `is_confirmed`, the scans contradict its files."""

    night: int
    time_s: int
    clip_times: ClipTimes
    is_confirmed: bool = True


class _Scan(NamedTuple):
    """Plain files from `first_file_s` to `last_file_s` appeared between `start` and `end`.

    `start` is None if no earlier scan bounds them. At `end`, the sensor's clock had `clock_offset_s`.
    The files from `backlog_start_s` on have come late.
    """

    start: ScanTime | None
    end: ScanTime
    first_file_s: int
    last_file_s: int
    clock_offset_s: int
    is_clock_measured: bool
    backlog_start_s: float = math.inf

    @property
    def bounds(self) -> ClipTimes:
        return ClipTimes(self.start.earliest_s if self.start else 0, self.end.latest_s, 0)

    def get_offsets(self, first_s: int, last_s: int, tolerance_s: int = FILE_TIME_TOLERANCE_S) -> range:
        """Return the offsets with which `first_s` is not too early for the bounds, nor `last_s` too late."""
        earliest_s, latest_s, _ = self.bounds
        return range(earliest_s - first_s - tolerance_s, latest_s - last_s + tolerance_s)

    @property
    def file_offsets(self) -> range:
        return self.get_offsets(self.first_file_s, self.last_file_s)

    @property
    def is_backdated(self) -> bool:
        offsets_s = self.file_offsets
        return self.first_file_s > 0 and offsets_s.start > 0 and self.clock_offset_s not in offsets_s

    @property
    def recorder_offsets(self) -> range:
        """The offsets that the files need, unless a right clock or the sensor's can have written them."""
        offsets_s = self.file_offsets
        return range(0) if 0 in offsets_s or self.clock_offset_s in offsets_s else offsets_s


class _RecorderHistory(NamedTuple):
    """What all scans show of the recorder. It only widens the ranges of labels.

    Its files start at `schedule_times_s` of the day. Files from the future need less than `lead_offset_s`.
    """

    schedule_times_s: set[int]
    lead_offset_s: float


def date_batches(timeline: Timeline, batches: Sequence[Batch], calendar: NightCalendar) -> list[BatchDate]:
    """`batches` are those of one journal, in the order of their numbers."""
    scanned = (batch for batch in batches if batch.source == BatchSource.FILE_TIMES)
    groups = [list(group) for _, group in groupby(scanned, attrgetter("start", "end"))]
    scans = [_date_scan(timeline, group) for group in groups]
    scans[1:] = [
        scan if scan.is_clock_measured else _date_scan(timeline, group, previous.clock_offset_s)
        for group, (previous, scan) in zip(groups[1:], pairwise(scans), strict=True)
    ]
    scans = _mark_backlogs(scans)
    history, neighbors = _summarize_recorder(scans, groups), [None, *scans, None]
    scanned_dates = (
        _date_plain_files(batch, scans[index], neighbors[index], neighbors[index + 2], history, calendar)
        for index, group in enumerate(groups)
        for batch in group
    )
    return [
        next(scanned_dates)
        if batch.source == BatchSource.FILE_TIMES
        else _date_recorded_times(timeline, batch, calendar)
        for batch in batches
    ]


def _date_recorded_times(timeline: Timeline, batch: Batch, calendar: NightCalendar) -> BatchDate:
    """Date a batch by its stamps, or by its declared range if it has none."""
    earliest_s, latest_s = start_s, end_s = batch.declared_start_s, batch.declared_end_s
    span_s = end_s - start_s
    if not batch.is_imported:
        earliest_s, start_s, _ = timeline.date_stamp(batch.start)
        _, end_s, latest_s = timeline.date_stamp(batch.end)
        span_s = max(0, min(MINUTE_S * (batch.end.minutes - batch.start.minutes), latest_s - earliest_s))
    night = calendar.get_night((start_s + end_s) // 2)
    return BatchDate(night, start_s, ClipTimes(earliest_s, latest_s, span_s))


def _date_scan(timeline: Timeline, batches: list[Batch], previous_offset_s: int | None = None) -> _Scan:
    """All `batches` have the same stamps. A clock that has kept `previous_offset_s` narrows wide bounds."""
    first, clock_s = batches[0], MINUTE_S * batches[0].clock_minutes
    end = timeline.date_scan(first.end, clock_s + (previous_offset_s or 0))
    offset_s, range_s = end.estimate_s - clock_s - MINUTE_S, end.latest_s - end.earliest_s
    # If the clock agrees with the last token, the report was delayed.
    is_right = -CLOCK_TOLERANCE_S <= clock_s - end.earliest_s < MAX_ESTIMATE_ERROR_S
    is_right |= abs(offset_s) <= CLOCK_TOLERANCE_S
    if previous_offset_s == 0 and range_s <= MAX_DAILY_INTERVAL_S:
        is_right |= end.earliest_s <= clock_s <= end.latest_s + CLOCK_TOLERANCE_S
    return _Scan(
        start=timeline.date_scan(first.start) if first.start.boot else None,
        end=end,
        first_file_s=min(filter(None, (batch.declared_start_s for batch in batches)), default=0),
        last_file_s=max(batch.declared_end_s for batch in batches),
        clock_offset_s=0 if is_right else offset_s,
        is_clock_measured=range_s <= (MAX_DAILY_INTERVAL_S if is_right else MAX_MEASUREMENT_RANGE_S),
    )


def _mark_backlogs(scans: list[_Scan]) -> list[_Scan]:
    """Sensors up to 0.5.0 ignore time stamps, so the files of a recorder that delivers late keep their times.

    Those appear faster than they were recorded, after the previous clip. Later sensors declare no such times.
    """
    runs, marked = list[list[_Scan]](), list[_Scan]()
    for scan in scans:
        last = runs[-1][-1] if runs else None
        is_close = last is not None and scan.end.estimate_s - last.end.estimate_s < MIN_NIGHT_DISTANCE_S
        if last is None or not (is_close and last.is_backdated and scan.is_backdated):
            runs.append([])
        runs[-1].append(scan)
    for run in runs:
        start, span_s = run[0].start, run[-1].last_file_s - run[0].first_file_s
        is_backlog = start and span_s > run[-1].end.estimate_s - start.estimate_s + MIN_NIGHT_DISTANCE_S
        previous_s = marked[-1].last_file_s if marked else 0
        is_late = is_backlog and run[0].is_backdated
        marked += [scan._replace(backlog_start_s=previous_s + 1) for scan in run] if is_late else run
    return marked


def _date_plain_files(
    batch: Batch,
    scan: _Scan,
    previous: _Scan | None,
    following: _Scan | None,
    history: _RecorderHistory,
    calendar: NightCalendar,
) -> BatchDate:
    """The file times count if they lie within the bounds, as they are or less the sensor's clock error.

    That clock may have stepped after a clip, so its error at the `previous` scan counts too.
    """
    first_s, last_s, bounds = batch.declared_start_s, batch.declared_end_s, scan.bounds
    allowed, previous_offset_s = scan.get_offsets(first_s, last_s), (previous or scan).clock_offset_s
    has_stepped = abs(scan.clock_offset_s - previous_offset_s) > CLOCK_TOLERANCE_S
    candidates_s = [scan.clock_offset_s, previous_offset_s, 0]
    if not has_stepped:  # One offset then holds for all files. A first scan's bounds exclude too few.
        for other in (scan, None if scan.start else following):
            fitting_s = [offset_s for offset_s in candidates_s if other and offset_s in other.file_offsets]
            candidates_s = fitting_s or candidates_s
    offsets_s = [offset_s for offset_s in candidates_s if offset_s in allowed]
    neighbor_offsets = (
        other.recorder_offsets
        for other in (previous, following)
        if other and abs(other.end.estimate_s - scan.end.estimate_s) > MIN_NIGHT_DISTANCE_S
    )
    is_recorder_wrong = any(
        max(item.start, allowed.start) < min(item.stop, allowed.stop) for item in neighbor_offsets
    )
    if not offsets_s and scan.backlog_start_s <= first_s <= bounds.earliest_s:
        night = calendar.get_night((first_s + last_s) // 2)
        return BatchDate(night, first_s, bounds._replace(earliest_s=first_s))
    if not offsets_s:
        # These may also be old recordings, which must not get the label of their arrival.
        times = bounds if is_recorder_wrong else bounds._replace(earliest_s=min(bounds.earliest_s, first_s))
        time_s = _estimate_time_s(batch, scan, calendar)
        return BatchDate(calendar.get_night(time_s), time_s, times, is_confirmed=False)
    is_recording = following is not None and 0 < following.first_file_s - last_s < SCHEDULE_JITTER_S
    if previous and not is_recording:
        previous_s = previous.first_file_s + previous_offset_s * (previous_offset_s in previous.file_offsets)
        offsets_s.sort(key=lambda offset_s: _rank_time(first_s + offset_s, scan, previous_s))
    time_s = max(0, first_s + offsets_s[0])
    times = _bound_file_times(batch, scan, candidates_s, history.schedule_times_s)
    is_in_doubt = is_recorder_wrong or not scan.is_clock_measured
    if scan.start:
        is_in_doubt |= allowed.start < history.lead_offset_s
        # Several nights leave room for steps that no scan shows.
        is_long = scan.end.estimate_s - scan.start.estimate_s > MAX_DAILY_INTERVAL_S
        is_wide = times.latest_s - times.earliest_s - times.span_s > MAX_ESTIMATE_ERROR_S
        is_in_doubt |= is_long and (is_wide or has_stepped)
    night = calendar.get_night(time_s + (last_s - first_s) // 2)
    return BatchDate(night, time_s, bounds if is_in_doubt else times)


def _rank_time(time_s: int, scan: _Scan, previous_s: int) -> tuple[bool, int, int]:
    """The best of several times follows the previous scan and clip, near that clip's time of day."""
    start_s = scan.start.first_planned_s - MAX_ESTIMATE_ERROR_S if scan.start else 0
    is_early = time_s < max(start_s, previous_s + FILE_TIME_TOLERANCE_S)
    return is_early, abs((time_s - previous_s + DAY_S // 2) % DAY_S - DAY_S // 2) // HOUR_S, time_s


def _estimate_time_s(batch: Batch, scan: _Scan, calendar: NightCalendar) -> int:
    """The scan's last file is from the last night, and the others keep their distances, within the scans."""
    end_s = scan.end.estimate_s
    usual_s = calendar.get_time_s(
        calendar.get_day(end_s - USUAL_RECORDING_HOUR * HOUR_S), USUAL_RECORDING_HOUR
    )
    start_s = scan.start.first_planned_s if scan.start else 0
    age_s = scan.last_file_s - batch.declared_end_s if batch.declared_start_s else 0
    return min(max(usual_s - age_s, start_s), end_s)


def _summarize_recorder(scans: list[_Scan], groups: list[list[Batch]]) -> _RecorderHistory:
    times_s = [
        batch.declared_start_s
        for scan, group in zip(scans, groups, strict=True)
        for batch in group
        if not scan.clock_offset_s or scan.clock_offset_s not in scan.file_offsets
    ]
    schedule_times_s = {
        round(second_s / HOUR_S) * HOUR_S % DAY_S
        for first_s, second_s in pairwise(times_s)
        if abs(second_s - first_s - DAY_S) <= SCHEDULE_JITTER_S
    }
    errors = (scan.recorder_offsets for scan in scans)
    leads_s = (error.stop for error in errors if error and error.stop < 0)
    return _RecorderHistory(schedule_times_s, max(leads_s, default=-math.inf))


def _bound_file_times(
    batch: Batch, scan: _Scan, offsets_s: Sequence[int], schedule_times_s: set[int]
) -> ClipTimes:
    """Cover each of `offsets_s` that puts any clip within the bounds. A measured one has a tolerance."""
    first_s, last_s, bounds = batch.declared_start_s, batch.declared_end_s, scan.bounds
    possible = scan.get_offsets(last_s, first_s)
    margins_s = {
        value_s: FILE_TIME_TOLERANCE_S * bool(value_s) for value_s in offsets_s if value_s in possible
    }
    # A daily schedule that has moved within the bounds may be a step of the recorder's clock.
    for time_s, day_s in product(schedule_times_s if 0 in margins_s else (), (0, DAY_S)):
        step_s = (time_s - first_s) % DAY_S - day_s
        is_moved = SCHEDULE_JITTER_S < abs(step_s) < DAY_S - SCHEDULE_JITTER_S
        if is_moved and step_s in scan.get_offsets(first_s, last_s, SCHEDULE_JITTER_S):
            margins_s[step_s] = SCHEDULE_JITTER_S
    low_s = min((offset_s - margin_s for offset_s, margin_s in margins_s.items()), default=0)
    high_s = max((offset_s + margin_s for offset_s, margin_s in margins_s.items()), default=0)
    if high_s - low_s <= MAX_ESTIMATE_ERROR_S:
        return ClipTimes(first_s + low_s, last_s + high_s, last_s - first_s)
    return ClipTimes(max(first_s + low_s, bounds.earliest_s), min(last_s + high_s, bounds.latest_s), 0)
