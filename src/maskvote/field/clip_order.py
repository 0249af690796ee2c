"""Which nights a recorder is writing now, from the order in which its clips are first scanned.

Its dates can step in either direction, with the sensor's clock or alone. A clip that does not continue the
series is late or early. That can be one wrong name or a copy of an old clip, so a new epoch starts only once
such clips have replaced the series on two nights. An alarm needs three, so that delays none. Clips with
current dates replace a shifted series even while it continues, since that series may consist of old clips.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from enum import IntEnum

import msgspec
from msgspec.structs import replace

from maskvote.field.nights import ClockEpoch
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, STATUS_NIGHT_COUNT

MAX_GAP_NIGHTS = 2  # from one clip to the next of a series, whatever the sensor's clock says
MIN_STEP_DURATION_S = NIGHT_LENGTH_S * 3 // 4  # between two scans; copying old clips takes less
MIN_LOST_TIME_S = 7200  # of a clock that stops; drift and daylight saving time lose less
MAX_START_JITTER_S = 60  # of the first clip after each reset of a recorder's clock


class Order(IntEnum):
    IN_SERIES = 0
    LATE = 1
    EARLY = 2


class ClipPosition(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A clip of the night with the index `night` was new in scan `scan_number`, at `scanned_s`.

    Adding `shift_nights` puts the nights of its `epoch` on the sensor's clock. `cloud_time_s` is the latest
    sample of the cloud's clock before that scan, or 0, with `clock_offset_s` and the number `sample_count`.

    `offset_s` is the error of the clip's time, if the sample at `measured_s` has shown it. `night` is on the
    clock after `step_count` steps of `step_s` in all, which have moved earlier nights by `step_nights`.
    Adding `correction_s` to the clip's time of day in that night gives its time on that clock.
    """

    night: int
    scan_number: int = 0
    scanned_s: int = 0
    epoch: int = 0
    shift_nights: int = 0
    order: Order = Order.IN_SERIES
    cloud_time_s: int = 0
    clock_offset_s: int = 0
    sample_count: int = 0
    offset_s: int | None = None
    measured_s: int = 0
    step_count: int = 0
    step_s: int = 0
    step_nights: int = 0
    correction_s: int = 0


DatedPosition = tuple[int, ClipPosition]  # with the clip's time


def add_step(position: ClipPosition, step_s: int, night_count: int) -> ClipPosition:
    """Return `position` as one after another step, which moves all earlier nights by `night_count`."""
    return replace(
        position,
        step_count=position.step_count + 1,
        step_s=position.step_s + step_s,
        step_nights=position.step_nights + night_count,
    )


def rebase_position(position: ClipPosition, reference: ClipPosition) -> ClipPosition:
    """Return `position` on the clock of `reference`."""
    if position.step_count == reference.step_count:
        return position
    night_count, step_s = reference.step_nights - position.step_nights, reference.step_s - position.step_s
    return replace(
        position,
        night=position.night + night_count,
        step_count=reference.step_count,
        step_s=reference.step_s,
        step_nights=reference.step_nights,
        correction_s=position.correction_s + step_s - night_count * NIGHT_LENGTH_S,
    )


def rebase_positions(positions: Mapping[int, ClipPosition]) -> dict[int, ClipPosition]:
    """Return `positions` on the clock after the last step, as the other functions here expect them."""
    latest = max(positions.values(), key=lambda position: position.step_count, default=ClipPosition(0))
    return {key: rebase_position(position, latest) for key, position in positions.items()}


def add_positions(
    known: Mapping[int, ClipPosition],
    nights: Mapping[int, int],
    now_s: int,
    cloud_time_s: int,
    clock_offset_s: int = 0,
    sample_count: int = 0,
) -> dict[int, ClipPosition]:
    """Return the positions of one scan's new clips, whose `nights` are by key, and any that change."""
    current = _select_latest_epoch(known)
    scan_number = 1 + max((position.scan_number for position in known.values()), default=0)
    template = replace(
        next(iter(current.values()), ClipPosition(0)),
        scan_number=scan_number,
        scanned_s=now_s,
        cloud_time_s=cloud_time_s,
        clock_offset_s=clock_offset_s,
        sample_count=sample_count,
        offset_s=None,
        correction_s=0,
    )
    last_night = previous_night = _find_last_night(current.values())
    tomorrow, added = max(now_s, cloud_time_s) // NIGHT_LENGTH_S + 1, {}
    for key, night in sorted(nights.items(), key=lambda item: item[1]):
        is_continuation = last_night is not None and night <= last_night + MAX_GAP_NIGHTS
        if previous_night is not None and night < previous_night:
            order = Order.LATE
        elif is_continuation or night + template.shift_nights <= tomorrow:
            order, last_night = Order.IN_SERIES, night
        else:
            order = Order.EARLY
        added[key] = replace(template, night=night, order=order)
    current |= added
    if template.shift_nights:
        unshifted = {
            key: replace(position, order=Order.EARLY)
            for key, position in current.items()
            if _has_current_date(position, cloud_time_s - now_s)
        }
        if not unshifted.keys().isdisjoint(added) and (epoch := _start_epoch(unshifted, now_s, cloud_time_s)):
            return added | epoch
    epoch = _start_epoch(current, now_s, cloud_time_s)
    return added | (_resume_series(current, epoch) or _append_series(current, epoch) or epoch)


def is_clock_stalled(known: Collection[DatedPosition], now_s: int, offset_s: int) -> bool:
    """Whether a new night has begun, even if the clock that the recorder shares has no later date.

    That clock has lost time before, and has now been reset again, or has stopped for a part of the day.
    `offset_s` is that of the latest sample.
    """
    last_time_s, last = _get_latest_clip(known)
    if abs(last.scanned_s - last_time_s) > NIGHT_LENGTH_S or offset_s > -MIN_LOST_TIME_S:
        return False
    has_lost_time = any(
        item.cloud_time_s and item.clock_offset_s >= offset_s + MIN_LOST_TIME_S for _, item in known
    )
    for _, item in known:
        if (item.epoch, item.night) != (last.epoch, last.night) or item.clock_offset_s > -MIN_LOST_TIME_S:
            continue
        # This is negative after a reset that no sample has measured yet.
        elapsed_s = (now_s - offset_s) - (item.scanned_s - item.clock_offset_s)
        has_stopped = elapsed_s >= MIN_STEP_DURATION_S and item.clock_offset_s >= offset_s + MIN_LOST_TIME_S
        if has_stopped or (has_lost_time and elapsed_s <= -MIN_STEP_DURATION_S):
            return True
    return False


def is_date_repeated(
    known: Collection[DatedPosition], times_s: Collection[int], now_s: int, offset_s: int
) -> bool:
    """Whether all new `times_s` have the latest clip's date, and that is current on neither clock."""
    date = _get_latest_clip(known)[0] // NIGHT_LENGTH_S
    is_current = _has_current_date(ClipPosition(date, scanned_s=now_s), -offset_s)
    return not is_current and all(time_s // NIGHT_LENGTH_S == date for time_s in times_s)


def is_night_restarted(known: Collection[DatedPosition], times_s: Collection[int], now_s: int) -> bool:
    """Whether one of `times_s` repeats the time of the latest night's first clip, about a day after its scan.

    Late clips of that night have other times.
    """
    last = _get_latest_clip(known)[1]
    clips = [
        (time_s, item.scanned_s)
        for time_s, item in known
        if (item.epoch, item.night) == (last.epoch, last.night)
    ]
    first_s, scanned_s = min(clips, default=(0, now_s))
    is_repeated = any(abs(time_s - first_s) <= MAX_START_JITTER_S for time_s in times_s)
    return is_repeated and now_s - scanned_s >= MIN_STEP_DURATION_S


def assign_nights(
    known: Collection[DatedPosition], times_s: Mapping[int, int], now_s: int, is_stalled: bool
) -> dict[int, int]:
    """Return the night of each new clip, by key: its date, or a later night once the clock has stalled."""
    nights = {key: time_s // NIGHT_LENGTH_S for key, time_s in times_s.items()}
    last_time_s, last = _get_latest_clip(known)
    last_date, last_night = last_time_s // NIGHT_LENGTH_S, last.night
    for key, date in sorted(nights.items(), key=lambda item: item[1]):
        is_repeated = is_stalled and abs(now_s - times_s[key]) < NIGHT_LENGTH_S
        if date >= last_date or is_repeated:
            last_night = nights[key] = max(date, last_night + (date > last_date or is_repeated))
            last_date, is_stalled = date, False
    return nights


def select_counted_clips(positions: Mapping[int, ClipPosition]) -> tuple[dict[int, int], ClockEpoch]:
    """Return the shifted night of each clip that belongs to one, by key, and the latest epoch."""
    current = _select_latest_epoch(positions)
    series = [position for position in current.values() if position.order is Order.IN_SERIES]
    if not series:
        return {key: position.night for key, position in positions.items()}, ClockEpoch()
    nights, number, shift_nights = (
        {position.night for position in series},
        series[0].epoch,
        series[0].shift_nights,
    )
    first_night, last_night = min(nights), max(nights)
    keys = {
        key
        for key, position in current.items()
        if position.order is not Order.EARLY or (position.night < last_night and position.night not in nights)
    }
    steps = series[0].step_s, series[0].step_nights
    epoch = ClockEpoch(number, first_night + shift_nights, last_night + shift_nights, shift_nights, *steps)
    shifted = {key: position.night + position.shift_nights for key, position in positions.items()}
    end_night = epoch.first_night  # An earlier epoch counts only before the first night of every later one.
    for earlier in sorted({position.epoch for position in positions.values()}, reverse=True):
        members = [key for key, position in positions.items() if position.epoch == earlier]
        keys.update(key for key in members if shifted[key] < end_night)
        series_nights = (shifted[key] for key in members if positions[key].order is Order.IN_SERIES)
        end_night = min([end_night, *series_nights])
    return {key: shifted[key] for key in keys}, epoch


def _start_epoch(current: dict[int, ClipPosition], now_s: int, cloud_time_s: int) -> dict[int, ClipPosition]:
    """Return the first positions of a new epoch, or none if the series has not been replaced."""
    series = [position for position in current.values() if position.order is Order.IN_SERIES]
    last_scan = max((position.scan_number for position in series), default=0)
    others = {
        key: position
        for key, position in current.items()
        if position.order is not Order.IN_SERIES and position.scan_number >= last_scan
    }
    if not others:
        return {}
    newest = max(others.values(), key=lambda position: (position.scan_number, position.night))
    run = {key: item for key, item in others.items() if 0 <= newest.night - item.night < STATUS_NIGHT_COUNT}
    later = [position for position in run.values() if position.scan_number > last_scan]
    today, last_night = now_s // NIGHT_LENGTH_S, _find_last_night(series)
    has_clock_stepped = (
        last_night is not None
        and today - 1 <= newest.night <= today < last_night + newest.shift_nights - 1
        and len({position.night for position in later}) > 1
    )
    if not (_has_lasted(later, newest) or has_clock_stepped):
        return {}
    shift_nights = 0 if _has_current_date(newest, cloud_time_s - now_s) else today - newest.night
    return {
        key: replace(position, epoch=position.epoch + 1, shift_nights=shift_nights, order=Order.IN_SERIES)
        for key, position in run.items()
    }


def _resume_series(
    current: dict[int, ClipPosition], epoch: dict[int, ClipPosition]
) -> dict[int, ClipPosition]:
    """Return the positions with which `epoch` continues the series before a temporary forward step, or none.

    The sensor's clock must have its earlier offset again, and no night of the series may repeat but the last.
    The future nights move into the gap in order, so that the nights on its two sides are not consecutive.
    """
    if not epoch:
        return {}
    newest = max(epoch.values(), key=lambda position: (position.night, position.scan_number))
    series = {key: position for key, position in current.items() if position.order is Order.IN_SERIES}
    future = {key: position for key, position in series.items() if position.night > newest.night}
    earlier = [position for key, position in series.items() if key not in future]
    if not future or not earlier:
        return {}
    last = max(earlier, key=lambda position: (position.night, position.scan_number))
    gap_nights = min(position.night for position in epoch.values()) - last.night
    is_resumed = (
        last.cloud_time_s > 0
        and last.clock_offset_s == newest.clock_offset_s
        and last.shift_nights == newest.shift_nights == 0
        and 0 <= gap_nights <= MAX_GAP_NIGHTS + len({position.night for position in future.values()})
    )
    if not is_resumed:
        return {}
    resumed = {key: replace(position, epoch=last.epoch) for key, position in epoch.items()}
    # A step within a night leaves a partial one, so the nights with the most clips take precedence.
    clip_counts = Counter(sorted(position.night for position in future.values()))
    moved_nights = sorted(night for night, _ in clip_counts.most_common(max(gap_nights - 1, 0)))
    gap_indexes = {night: index for index, night in enumerate(moved_nights, last.night + 1)}
    return resumed | {
        key: replace(position, night=gap_indexes[position.night])
        if position.night in gap_indexes
        else replace(position, order=Order.EARLY)
        for key, position in future.items()
    }


def _append_series(
    current: dict[int, ClipPosition], epoch: dict[int, ClipPosition]
) -> dict[int, ClipPosition]:
    """Return the positions with which `epoch` directly follows the series, or none.

    The sensor's clock must have stepped back with the dates, so that `epoch` cannot consist of old clips.
    """
    series = [position for position in current.values() if position.order is Order.IN_SERIES]
    if not (epoch and series):
        return {}
    last, newest = (
        max(positions, key=lambda position: (position.night, position.scan_number))
        for positions in (series, epoch.values())
    )
    night_count = min(position.night for position in epoch.values()) - 1 - last.night
    # The last clips before the step may have been scanned after it.
    is_shared = any(
        last.night - item.night <= MAX_GAP_NIGHTS and _has_current_date(item, 0) for item in series
    )
    if not is_shared or last.shift_nights or newest.shift_nights or night_count >= 0:
        return {}
    if not all(_has_current_date(position, 0) for position in epoch.values()):
        return {}
    return {
        key: add_step(replace(position, epoch=last.epoch), night_count * NIGHT_LENGTH_S, night_count)
        for key, position in epoch.items()
    }


def _has_lasted(positions: Collection[ClipPosition], newest: ClipPosition) -> bool:
    """Whether an earlier night was scanned at least MIN_STEP_DURATION_S before `newest`.

    The sensor's clock may stop, so the cloud's counts too. Its sample at the first scan can be of any age,
    so only later samples measure the duration.
    """
    earlier = [position for position in positions if position.night < newest.night]
    first_sample_s = min((position.cloud_time_s for position in earlier), default=0)
    return any(
        abs(newest.scanned_s - position.scanned_s) >= MIN_STEP_DURATION_S
        or first_sample_s < position.cloud_time_s <= newest.cloud_time_s - MIN_STEP_DURATION_S
        for position in earlier
    )


def _has_current_date(position: ClipPosition, cloud_offset_s: int) -> bool:
    """Whether `night` is near the time of the first scan, on the sensor's clock or on the cloud's."""
    return any(
        abs((position.scanned_s + offset_s) // NIGHT_LENGTH_S - position.night) <= MAX_GAP_NIGHTS
        for offset_s in (0, cloud_offset_s)
    )


def _get_latest_clip(known: Collection[DatedPosition]) -> DatedPosition:
    return max(known, key=lambda item: (item[1].scan_number, item[1].night), default=(0, ClipPosition(0)))


def _select_latest_epoch(positions: Mapping[int, ClipPosition]) -> dict[int, ClipPosition]:
    epoch = max((position.epoch for position in positions.values()), default=0)
    return {key: position for key, position in positions.items() if position.epoch == epoch}


def _find_last_night(positions: Collection[ClipPosition]) -> int | None:
    return max((position.night for position in positions if position.order is Order.IN_SERIES), default=None)
