"""Label files: repair orders and surveys as rows of a sensor, a time range and a label (docs/field.md)."""

from datetime import UTC, date, datetime, time, timedelta, tzinfo
from itertools import product
from pathlib import Path
from typing import NamedTuple

from maskvote.errors import InputError
from maskvote.protocol.field_messages import MIN_LABEL_START, LabelValue
from maskvote.recordings.dates import SERIAL_DAY, DateOrder, parse_dates
from maskvote.recordings.tables import Table, read_table

LABEL_CHOICES = {value.name.lower(): value for value in reversed(LabelValue)}
_EPOCH, _SECOND, _DAY = datetime(1970, 1, 1), timedelta(seconds=1), timedelta(days=1)


class LabelFile(NamedTuple):
    """One element per row, in the file's order. Times are Unix seconds, and an end is exclusive."""

    sensors: list[str]
    starts_s: list[int]
    ends_s: list[int]
    values: list[LabelValue]
    notes: list[str]  # for the user


def read_label_file(
    path: Path, max_row_count: int, order: DateOrder | None = None, zone: tzinfo = UTC
) -> LabelFile:
    """`zone` applies to the times without an offset. An end date includes that day."""
    table = read_table(path, ["sensor_id", "start", "end", "label"])
    if len(table) > max_row_count:
        raise table.create_error(
            max_row_count, "sensor_id", f"is past the limit of {max_row_count:,} rows; split the file"
        )
    sensors = table.parse_identifiers("sensor_id")
    values = table.parse_choices("label", LABEL_CHOICES)
    starts, ends = parse_dates(table, ["start", "end"], order)
    has_times = any(
        isinstance(value, datetime) and not _is_midnight(value) and value.tzinfo is None
        for value in (*starts, *ends)
    )
    has_instants = any(
        start == end and isinstance(end, datetime) and end.time() != time.min
        for start, end in zip(starts, ends, strict=True)
    )
    result, min_start_s = LabelFile(sensors, [], [], values, []), MIN_LABEL_START.timestamp()
    has_transitions, narrowed_rows = zone.utcoffset(None) is None, []
    for row_index, (start, end) in enumerate(zip(starts, ends, strict=True)):
        if has_instants and start == end and _is_midnight(end):
            raise _create_instant_error(table, row_index, end)
        is_date = not isinstance(end, datetime) or (
            _is_midnight(end) and _is_end_date(table, row_index, start, end, has_times)
        )
        start_s, end_s = _convert_time(start, zone), _convert_time(end + _DAY if is_date else end, zone)
        if start_s < min_start_s and values[row_index] is not LabelValue.UNKNOWN:
            problem = f"is before {MIN_LABEL_START.year}, so it stands for a missing date; write the real one"
            raise table.create_error(row_index, "start", problem)
        if has_transitions and (_is_in_transition(start, zone) or _is_in_transition(end, zone)):
            starts_s = _list_readings(table, row_index, "start", start, zone) or [start_s]
            ends_s = _list_readings(table, row_index, "end", end, zone) or [end_s]
            if ranges := [pair for pair in product(starts_s, ends_s) if pair[0] <= pair[1]]:
                start_s, end_s = _intersect_ranges(table, row_index, ranges, zone)
                narrowed_rows += [row_index] * (len(ranges) > 1)
        if end_s <= start_s:
            if _convert_time(end, zone) != start_s:
                problem = f"is before the start, {table.columns['start'][row_index]!r}"
                raise table.create_error(row_index, "end", problem)
            if isinstance(end, datetime) and end.time() == time.min:  # Exports give dates an offset too.
                raise _create_instant_error(table, row_index, end)
            end_s = start_s + 1
        result.starts_s.append(start_s)
        result.ends_s.append(end_s)
    if narrowed_rows:
        result.notes.append(
            f"{path}: {len(narrowed_rows):,} rows, the first on line {table.line_numbers[narrowed_rows[0]]}, "
            f"have an ambiguous time, which occurs twice in {zone}. They label only the time that both "
            "readings cover; add a UTC offset to choose one."
        )
    return result


def _is_in_transition(value: date, zone: tzinfo) -> bool:
    """Whether a change of the clocks skips or repeats this time. Midnight is always the start of its day."""
    return (
        isinstance(value, datetime)
        and value.tzinfo is None
        and zone.utcoffset(value) != zone.utcoffset(value.replace(fold=1))
        and not _is_midnight(value)
    )


def _list_readings(table: Table, row_index: int, column: str, value: date, zone: tzinfo) -> list[int]:
    """Return the Unix times that `value` can mean if it is in a transition, and else none."""
    if not (isinstance(value, datetime) and _is_in_transition(value, zone)):
        return []
    first_s, second_s = _convert_time(value, zone), _convert_time(value.replace(fold=1), zone)
    if first_s < second_s:
        return [first_s, second_s]
    if _is_in_transition(value - _SECOND, zone):  # The gap's first second is the moment of the change.
        problem = f"does not exist in {zone}, whose clocks skip it; correct it, or --time-zone"
        raise table.create_error(row_index, column, problem)
    return [first_s]


def _intersect_ranges(
    table: Table, row_index: int, ranges: list[tuple[int, int]], zone: tzinfo
) -> tuple[int, int]:
    starts_s, ends_s = zip(*ranges, strict=True)
    if len(ranges) > 1 and max(starts_s) >= min(ends_s):
        problem = f"is ambiguous, since the whole range occurs twice in {zone}; add a UTC offset to its times"
        raise table.create_error(row_index, "start", problem)
    return max(starts_s), min(ends_s)


def _create_instant_error(table: Table, row_index: int, end: date) -> InputError:
    problem = (
        "can mean that whole day or one second; write dates without a time, such as "
        f"{end:%Y-%m-%d}, or end at 00:00:01"
    )
    return table.create_error(row_index, "end", problem)


def _is_midnight(value: date) -> bool:
    return isinstance(value, datetime) and value.tzinfo is None and value.time() == time.min


def _is_end_date(table: Table, row_index: int, start: date, end: datetime, has_times: bool) -> bool:
    """Whether an end at midnight stands for its whole day, as in exports of a date column.

    The row alone decides. The other rows (`has_times`) can only cause a refusal.
    """
    is_day_number = SERIAL_DAY.fullmatch(table.columns["end"][row_index]) is not None
    if start in (end, end.date()):
        return True
    if is_day_number:  # A spreadsheet has one number for a date and for its midnight.
        is_date, is_ambiguous = True, isinstance(start, datetime) and not _is_midnight(start)
    else:
        is_date = _is_midnight(start)
        is_ambiguous = is_date and has_times
    if is_ambiguous:
        last_day = end.date() - _DAY
        raise table.create_error(
            row_index,
            "end",
            f"can mean that whole day or its start; write {end.date()} to include it, "
            f"or {last_day} to exclude it",
        )
    return is_date


def _convert_time(value: date, zone: tzinfo) -> int:
    """Return the Unix seconds, at least 0."""
    if not isinstance(value, datetime):
        value = datetime.combine(value, time.min)
    if value.tzinfo is not None:
        return max(0, int(value.timestamp()))
    # This is several times as fast as value.replace(tzinfo=zone).timestamp().
    offset = zone.utcoffset(value)
    return max(0, ((value - offset if offset else value) - _EPOCH) // _SECOND)
