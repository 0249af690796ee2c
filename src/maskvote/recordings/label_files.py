"""Label files: repair orders and surveys as rows of a sensor, a time range and a label (docs/field.md)."""

from datetime import UTC, datetime, time, timedelta, tzinfo
from pathlib import Path
from typing import NamedTuple

from maskvote.protocol.field_messages import LabelValue
from maskvote.recordings.dates import DateOrder, parse_dates
from maskvote.recordings.tables import read_table, unescape_cells

LABEL_CHOICES = {value.name.lower(): value for value in reversed(LabelValue)}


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
    dates = parse_dates(table, ["start", "end"], order)
    times = {
        cell: value if isinstance(value, datetime) else datetime.combine(value, time.min)
        for cell, value in dates.items()
    }
    # Databases and data frames export dates with the time 00:00:00.
    has_only_dates = all(value.time() == time.min for value in times.values() if value.tzinfo is None)

    def convert_time(value: datetime) -> int:
        return max(0, int((value if value.tzinfo else value.replace(tzinfo=zone)).timestamp()))

    def convert_end(cell: str) -> int:
        value = times[cell]
        has_no_time = has_only_dates or not isinstance(dates[cell], datetime)
        is_date = value.tzinfo is None and value.time() == time.min and has_no_time
        return convert_time(value + timedelta(days=1) if is_date else value)

    starts = {cell: convert_time(times[cell]) for cell in dict.fromkeys(table.columns["start"])}
    ends = {cell: convert_end(cell) for cell in dict.fromkeys(table.columns["end"])}
    result = LabelFile(sensors, [], [], values)
    for row_index, (start, end) in enumerate(zip(table.columns["start"], table.columns["end"], strict=True)):
        if ends[end] <= starts[start] and convert_time(times[end]) != starts[start]:
            raise table.create_error(row_index, "end", f"is before the start, {start!r}")
        result.starts_s.append(starts[start])
        result.ends_s.append(max(ends[end], starts[start] + 1))
    return result
