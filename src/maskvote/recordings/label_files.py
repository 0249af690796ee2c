"""Label files: repair orders and surveys as rows of a sensor, a time range and a label (docs/field.md)."""

from datetime import UTC, date, datetime, time, timedelta, tzinfo
from pathlib import Path
from typing import NamedTuple

from maskvote.protocol.field_messages import LabelValue
from maskvote.recordings.dates import DateOrder, parse_dates
from maskvote.recordings.tables import read_table, unescape_cells

LABEL_CHOICES = {value.name.lower(): value for value in reversed(LabelValue)}
_EPOCH, _SECOND, _DAY = datetime(1970, 1, 1), timedelta(seconds=1), timedelta(days=1)


class LabelFile(NamedTuple):
    """One element per row, in the file's order. Times are Unix seconds, and an end is exclusive."""

    sensors: list[str]
    starts_s: list[int]
    ends_s: list[int]
    values: list[LabelValue]


def read_label_file(
    path: Path, max_row_count: int, order: DateOrder | None = None, zone: tzinfo = UTC
) -> LabelFile:
    """`zone` applies to the times without an offset. An end date includes that day."""
    table = read_table(path, ["sensor_id", "start", "end", "label"])
    if len(table) > max_row_count:
        raise table.create_error(
            max_row_count, "sensor_id", f"is past the limit of {max_row_count:,} rows; split the file"
        )
    sensors = unescape_cells(table.parse_identifiers("sensor_id"))
    values = table.parse_choices("label", LABEL_CHOICES)
    starts, ends = parse_dates(table, ["start", "end"], order)
    # Databases and data frames export dates with the time 00:00:00.
    has_only_dates = all(
        value.time() == time.min
        for value in (*starts, *ends)
        if isinstance(value, datetime) and value.tzinfo is None
    )
    result = LabelFile(sensors, [], [], values)
    for row_index, (start, end) in enumerate(zip(starts, ends, strict=True)):
        is_date = not isinstance(end, datetime) or (has_only_dates and end.tzinfo is None)
        start_s, end_s = _convert_time(start, zone), _convert_time(end + _DAY if is_date else end, zone)
        if end_s <= start_s:
            if _convert_time(end, zone) != start_s:
                problem = f"is before the start, {table.columns['start'][row_index]!r}"
                raise table.create_error(row_index, "end", problem)
            end_s = start_s + 1
        result.starts_s.append(start_s)
        result.ends_s.append(end_s)
    return result


def _convert_time(value: date, zone: tzinfo) -> int:
    """Return the Unix seconds, at least 0."""
    if not isinstance(value, datetime):
        value = datetime.combine(value, time.min)
    if value.tzinfo is not None:
        return max(0, int(value.timestamp()))
    # This is several times as fast as value.replace(tzinfo=zone).timestamp().
    offset = zone.utcoffset(value)
    return max(0, ((value - offset if offset else value) - _EPOCH) // _SECOND)
