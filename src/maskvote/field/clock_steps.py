"""Keeps a series of nights consecutive across a measured step of the clock that dates its clips.

New clips keep their dates. The earlier nights move, so that as many days separate the clips on the two sides
of the step as on the cloud's clock. `clip_order` handles the steps that no sample measures.
"""

from collections.abc import Collection, Mapping, Sequence
from functools import partial
from itertools import groupby, pairwise

from msgspec.structs import replace

from maskvote.field.clip_order import (
    MAX_GAP_NIGHTS,
    MIN_LOST_TIME_S,
    ClipPosition,
    DatedPosition,
    Order,
    add_step,
    rebase_position,
)
from maskvote.field.clock_offsets import CLOCK_TOLERANCE_S, TimeSample
from maskvote.protocol.field_messages import NIGHT_LENGTH_S

MAX_SCAN_DELAY_S = 3600  # A clip that is at most this old at its first scan has that scan's offset.
MAX_SCHEDULE_JITTER_S = 300  # of the time of day at which a recorder starts a clip


def align_positions(
    clips: Mapping[int, DatedPosition], samples: Sequence[TimeSample], agreed_offsets_s: Collection[int]
) -> dict[int, ClipPosition]:
    """Return the positions that change, by key, once `samples` measure the offsets of the latest `clips`.

    Both gateways have reported each of `agreed_offsets_s`.
    """
    last_scan = max((item.scan_number for _, item in clips.values() if item.offset_s is not None), default=0)
    candidates = {
        key: result
        for key, (time_s, item) in clips.items()
        if item.scan_number > last_scan and (result := _measure_offsets(time_s, item, samples))
    }
    measured = {key: items[0] for key, items in candidates.items() if len(items) == 1}
    if len(measured) < len(candidates):
        measured |= _select_scheduled_positions(clips, candidates)
    if not measured:
        return {}
    positions = {key: item for key, (_, item) in clips.items()} | measured
    keys = sorted(
        clips, key=lambda key: (positions[key].scan_number, clips[key][0] - (positions[key].offset_s or 0))
    )
    ordered = [(clips[key][0], positions[key]) for key in keys]
    confirmed_offsets_s, aligned_keys = {*agreed_offsets_s}, {*measured}
    for offset_s, start, end in _list_offset_ranges(ordered)[-2:]:
        is_confirmed_by = partial(_has_schedule_shifted, ordered[:start], confirmed_offsets_s, offset_s)
        if offset_s not in confirmed_offsets_s and is_confirmed_by(ordered[start:end]):
            known = [clip for clip in ordered[start:end] if clip[1].scan_number <= last_scan]
            has_moved = ordered[start - 1][1].step_count != ordered[-1][1].step_count
            if not (has_moved or is_confirmed_by(known)):  # The known clips have awaited this confirmation.
                aligned_keys.update(keys[start:])
            confirmed_offsets_s.add(offset_s)
    series: list[DatedPosition] = []
    for key in keys:
        time_s, position = clips[key][0], positions[key]
        if key in aligned_keys and series:
            position = _continue_series(series, time_s, position, samples, confirmed_offsets_s)
            positions[key] = position
        if position.order is Order.IN_SERIES:
            series.append((time_s, position))
    return {key: item for key, item in positions.items() if item != clips[key][1]}


def _measure_offsets(
    time_s: int, position: ClipPosition, samples: Sequence[TimeSample]
) -> list[ClipPosition]:
    """Return `position` with each offset that puts the clip between the samples around its first scan."""
    earlier = [sample for sample in samples if sample.number <= position.sample_count][-1:]
    later = next((sample for sample in samples if sample.number > position.sample_count), None)
    # A clip that has stayed ambiguous does not become measurable when its earlier sample is evicted.
    if later is None or (not earlier and position.cloud_time_s and position.clock_offset_s != later.offset_s):
        return []
    start_s = earlier[0].time_s if earlier else later.time_s - NIGHT_LENGTH_S
    offsets_s = [
        sample.offset_s
        for sample in (later, *earlier)
        if start_s - CLOCK_TOLERANCE_S <= time_s - sample.offset_s <= later.time_s + CLOCK_TOLERANCE_S
    ]
    # At a clock's first loss of time, a clip that seems recent is as likely from just before the power cut.
    has_lost_time = any(sample.offset_s <= -MIN_LOST_TIME_S for sample in earlier)
    is_recent = has_lost_time and -CLOCK_TOLERANCE_S <= later.wall_s - time_s <= MAX_SCAN_DELAY_S
    if offsets_s and (is_recent or abs(offsets_s[0] - offsets_s[-1]) < MIN_LOST_TIME_S):
        del offsets_s[1:]
    return [replace(position, offset_s=offset_s, measured_s=later.time_s) for offset_s in offsets_s]


def _select_scheduled_positions(
    clips: Mapping[int, DatedPosition], candidates: Mapping[int, list[ClipPosition]]
) -> dict[int, ClipPosition]:
    """Return each ambiguous clip's candidate with a usual time of day, or none unless each has exactly one.

    A schedule that follows the stepped clock would always favor the earlier offset, so one of `candidates`
    must have a time of day that is usual only on the cloud's clock.
    """
    known = [(time_s, item.offset_s) for time_s, item in clips.values() if item.offset_s is not None]
    wall_minutes = _list_minutes_of_day([time_s for time_s, _ in known])
    cloud_minutes = _list_minutes_of_day([time_s - offset_s for time_s, offset_s in known])
    scheduled = {
        key: [
            item
            for item in items
            if _get_minute_of_day(clips[key][0] - (item.offset_s or 0)) in cloud_minutes
        ]
        for key, items in candidates.items()
    }
    ambiguous = {key: items for key, items in scheduled.items() if len(candidates[key]) > 1}
    follows_cloud_clock = any(
        items == candidates[key][:1] and _get_minute_of_day(clips[key][0]) not in wall_minutes
        for key, items in scheduled.items()
    )
    if not follows_cloud_clock or any(len(items) != 1 for items in ambiguous.values()):
        return {}
    return {key: items[0] for key, items in ambiguous.items()}


def _list_offset_ranges(clips: Sequence[DatedPosition]) -> list[tuple[int, int, int]]:
    """Return (offset, start index, end index) for each run of `clips` with one measured offset."""
    offsets_s = {index: item.offset_s for index, (_, item) in enumerate(clips) if item.offset_s is not None}
    runs = [(offset_s, list(indexes)) for offset_s, indexes in groupby(offsets_s, offsets_s.__getitem__)]
    return [(offset_s, indexes[0], indexes[-1] + 1) for offset_s, indexes in runs]


def _has_schedule_shifted(
    earlier: Sequence[DatedPosition],
    confirmed_offsets_s: Collection[int],
    offset_s: int,
    later: Sequence[DatedPosition],
) -> bool:
    """Whether the recorder's schedule confirms the `offset_s` that one gateway gives the `later` clips.

    With it, all have a time of day of the `earlier` ones. Without it, one that cannot be an old clip is
    MIN_LOST_TIME_S away from all of those, which no gateway can cause.
    """
    wall_times_s = [time_s for time_s, _ in earlier]
    if not earlier or max(wall_times_s) - min(wall_times_s) < NIGHT_LENGTH_S - MAX_SCHEDULE_JITTER_S:
        return False
    cloud_minutes = _list_minutes_of_day(
        [time_s - (item.offset_s or 0) for time_s, item in earlier if item.offset_s in confirmed_offsets_s]
    )
    if not all(_get_minute_of_day(time_s - offset_s) in cloud_minutes for time_s, _ in later):
        return False
    wall_minutes = _list_minutes_of_day(wall_times_s, MIN_LOST_TIME_S - MAX_SCHEDULE_JITTER_S)
    last_s = next((time_s for time_s, item in reversed(earlier) if item.order is Order.IN_SERIES), 0)
    return any(time_s > last_s and _get_minute_of_day(time_s) not in wall_minutes for time_s, _ in later)


def _has_wall_clock_reversed(
    last_time_s: int, last: ClipPosition, position: ClipPosition, samples: Sequence[TimeSample]
) -> bool:
    """Whether the wall clock's readings descend between the clip `last` and the scan of `position`.

    A sample's `wall_s` is the sensor's own reading, which a gateway changes by at most CLOCK_TOLERANCE_S.
    """
    start_s = max(last.scanned_s, last_time_s)
    sampled_s = [item.wall_s for item in samples if last.sample_count < item.number <= position.sample_count]
    return position.scanned_s < start_s or any(
        later_s < earlier_s - 2 * CLOCK_TOLERANCE_S
        for earlier_s, later_s in pairwise([last.scanned_s, *sampled_s, position.scanned_s])
    )


def _list_minutes_of_day(times_s: Collection[int], max_jitter_s: int = MAX_SCHEDULE_JITTER_S) -> set[int]:
    """Return those within `max_jitter_s` of one of `times_s`."""
    jitters_s = range(-max_jitter_s, max_jitter_s + 1, 60)
    minutes = {_get_minute_of_day(time_s) for time_s in times_s}
    return {_get_minute_of_day(60 * minute + jitter_s) for minute in minutes for jitter_s in jitters_s}


def _get_minute_of_day(time_s: int) -> int:
    return time_s % NIGHT_LENGTH_S // 60


def _continue_series(
    series: Sequence[DatedPosition],
    time_s: int,
    position: ClipPosition,
    samples: Sequence[TimeSample],
    agreed_offsets_s: Collection[int],
) -> ClipPosition:
    """Return `position` after the last clip of `series`; unchanged unless both offsets relate the two."""
    last_time_s, last = series[-1]
    is_continued = last.epoch != position.epoch or last.step_count < position.step_count  # by add_positions
    if last.offset_s is None or position.offset_s is None or is_continued or last.shift_nights:
        return position
    step_s, date = position.offset_s - last.offset_s, time_s // NIGHT_LENGTH_S
    continued = replace(rebase_position(position, last), night=date, order=Order.IN_SERIES, correction_s=0)
    if abs(step_s) < MIN_LOST_TIME_S:
        return (
            continued if last.step_count > position.step_count or position.order is Order.EARLY else position
        )
    date_gap = date - last_time_s // NIGHT_LENGTH_S
    gap = (time_s - position.offset_s) // NIGHT_LENGTH_S - (last_time_s - last.offset_s) // NIGHT_LENGTH_S
    if date_gap == 0:  # A power cut of any length separates two nights.
        gap = min(gap, MAX_GAP_NIGHTS)
    # One gateway must not be able to merge or split the nights of ascending dates.
    is_agreed = last.offset_s in agreed_offsets_s and position.offset_s in agreed_offsets_s
    # Nor may it make a new night of an old clip, so the wall clock must confirm a descending date.
    has_stepped_back = date_gap < 0 and (
        is_agreed or _has_wall_clock_reversed(last_time_s, last, position, samples)
    )
    is_allowed = (
        (has_stepped_back and gap >= 0) or 0 < gap < date_gap or (is_agreed and 0 <= gap <= MAX_GAP_NIGHTS)
    )
    # A cloud clock that has stopped looks like a forward step at every scan.
    has_cloud_stopped = (
        gap == 0
        and position.scan_number != last.scan_number
        and position.measured_s - last.measured_s <= CLOCK_TOLERANCE_S
    )
    # If the opposite step has moved no night, the nights before it already have the right indexes.
    is_reversal = abs(step_s) > MAX_GAP_NIGHTS * NIGHT_LENGTH_S and any(
        (item.step_count, item.epoch, item.offset_s) == (last.step_count, last.epoch, position.offset_s)
        for _, item in series
    )
    # The offset of a migrated night (scan_number 0) is an estimate, and a merge would discard its score.
    replaces_migrated_night = last.scan_number == 0 and gap == 0 < date_gap
    if not is_allowed or has_cloud_stopped or is_reversal or replaces_migrated_night:
        return position
    return add_step(continued, step_s, date - gap - last.night)
