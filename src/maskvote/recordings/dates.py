"""Dates and times as spreadsheets, databases and people write them."""

import re
from collections.abc import Iterable, Sequence
from datetime import UTC, date, datetime, timedelta, timezone, tzinfo
from enum import StrEnum
from functools import cache, lru_cache

from maskvote.recordings.tables import Table


class DateOrder(StrEnum):
    DAY_FIRST = "day-first"
    MONTH_FIRST = "month-first"


_Orders = dict[tuple[str, int], DateOrder]  # by the separator and the number of the year's digits

_MONTH_NAMES = "january february march april may june july august september october november december"
_MONTHS = {name[:size]: number for number, name in enumerate(_MONTH_NAMES.split(), 1) for size in (3, 4, 9)}
_WEEKDAY = re.compile(r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,? ")
_YEAR_FIRST = re.compile(r"(\d{4})([-/.])(\d\d?)\2(\d\d?)|(\d{4})()(\d\d)(\d\d)", re.ASCII)
_YEAR_LAST = re.compile(r"(\d\d?)([-/]|\. ?)(\d\d?)\2(\d{4}|\d\d)(?!\d)", re.ASCII)
_DAY, _MONTH = r"(?P<day>\d\d?)(?:st|nd|rd|th|\.)?", r"(?P<month>[a-z]{3,9})\.?"
_NAMED_MONTH = [
    re.compile(rf"{first}[-/ ]{second},?[-/ ](?P<year>\d{{4}}|\d\d)(?![\d:])", re.ASCII)
    for first, second in ((_DAY, _MONTH), (_MONTH, _DAY))
]
_TIME = re.compile(
    r"(?:t|,? )(\d\d?)[:.]?(\d\d)(?:[:.]?(\d\d)(?:[.,]\d+)?)?(?: ?([ap])\.?m\.?)?"
    r" ?(z|utc|gmt)?(?:([+-])(\d\d)(?::?([0-5]\d))?)?",
    re.ASCII,
)
_UNIX_TIME = re.compile(r"(\d{10})(?:\d{3})?(?:\.\d+)?", re.ASCII)  # in seconds or milliseconds
# YYYYMMDDhh and YYMMDDhhmm have the ten digits of a Unix time.
_MONTH_DAY_HOUR = r"(?:0[1-9]|1[0-2])(?:0[1-9]|[12]\d|3[01])(?:[01]\d|2[0-4])"
_COMPACT_TIME = re.compile(rf"(?:20[2-9]\d{_MONTH_DAY_HOUR}|[2-9]\d{_MONTH_DAY_HOUR}[0-5]\d)(?:\.0+)?")
SERIAL_DAY = re.compile(r"[3-7]\d{4}(?:[.,]\d+)?", re.ASCII)  # a spreadsheet's date without its format
_YEAR_POSITION_MESSAGE = "the year may be first or last; write it with four digits, or pass --date-order"
_SERIAL_ORIGIN = datetime(1899, 12, 30)
MIN_YEAR, MAX_YEAR = 1970, 2105  # Times are 32-bit Unix seconds.
MAX_DATE_LENGTH = 64
MAX_OFFSET_HOURS, MAX_WESTERN_OFFSET_HOURS = 14, 12
MIN_SHORT_YEAR = 20  # An earlier year of two digits predates all recordings, so it is more likely a day.


def parse_dates(table: Table, columns: Sequence[str], order: DateOrder | None) -> list[list[date]]:
    """Return each column's dates. A cell with a time gives a datetime, naive unless it states its offset.

    Without `order`, any day above 12 with the same separator settles whether 03/04/2031 starts with the day.
    Dates with dots do.
    """
    prefixes = dict.fromkeys(cell.partition(":")[0] for column in columns for cell in table.columns[column])
    _refuse_compact_times(table, columns, prefixes)
    orders = _infer_orders(map(_normalize_cell, prefixes), order)
    return [_parse_column(table, column, orders, order is not None) for column in columns]


def _refuse_compact_times(table: Table, columns: Sequence[str], cells: Iterable[str]) -> None:
    """Few Unix times resemble a date, so they are read unless most of a file's do."""
    numbers = list(filter(_UNIX_TIME.fullmatch, cells))
    compact = list(filter(_COMPACT_TIME.fullmatch, numbers))
    for column in columns if 2 * len(compact) > len(numbers) else ():
        if compact[0] in table.columns[column]:
            problem = "may be a Unix time or a date and time without separators; write it as 2031-03-02 14:00"
            raise table.create_error(table.columns[column].index(compact[0]), column, problem)


def _parse_column(table: Table, column: str, orders: _Orders, is_year_last: bool) -> list[date]:
    """Cells that differ only in their minutes and seconds share one call of the slow parser."""
    values: list[date] = []
    whole_hours: dict[str, date] = {}
    for cell in table.columns[column]:
        key, elapsed = _split_minutes(cell)
        if key not in whole_hours:
            try:
                value = _parse_date(_normalize_cell(cell), orders, is_year_last)
                if not MIN_YEAR <= value.year <= MAX_YEAR or len(cell) > MAX_DATE_LENGTH:
                    raise ValueError(f"expected a date in the years {MIN_YEAR} to {MAX_YEAR}")
            except ValueError as error:
                raise table.create_error(len(values), column, f"is not a usable date: {error}") from error
            whole_hours[key] = value - elapsed
        values.append(whole_hours[key] + elapsed)
    return values


def _split_minutes(cell: str) -> tuple[str, timedelta]:
    """Return `cell` with zeros for its minutes and seconds, and their duration."""
    head, _, tail = cell.partition(":")
    durations = _get_minute_durations()
    match = durations.get(tail[:5]) or durations.get(tail[:2])
    # After a sign, the colon belongs to a UTC offset. The hour 24 has no minutes.
    if match is None or head[-3:-2] in "+-" or head.endswith("24"):
        return cell, timedelta()
    zeros, elapsed = match
    return f"{head}:{zeros}{tail[len(zeros) :]}", elapsed


@cache
def _get_minute_durations() -> dict[str, tuple[str, timedelta]]:
    """Map each valid MM and MM:SS to the same form with zeros, and to its duration."""
    return {f"{minute:02}": ("00", timedelta(minutes=minute)) for minute in range(60)} | {
        f"{second // 60:02}:{second % 60:02}": ("00:00", timedelta(seconds=second)) for second in range(3600)
    }


def _normalize_cell(cell: str) -> str:
    return _WEEKDAY.sub("", " ".join(cell[: MAX_DATE_LENGTH + 1].lower().split()))


def _get_form(match: re.Match[str]) -> tuple[str, int]:
    return match[2][0], len(match[4])


def _can_start_with_year(match: re.Match[str]) -> bool:
    """Whether the date is valid as YY-MM-DD too, as 27-01-05 is."""
    return len(match[1]) == len(match[4]) == 2 and 1 <= int(match[3]) <= 12 and 1 <= int(match[4]) <= 31


def _infer_orders(texts: Iterable[str], order: DateOrder | None) -> _Orders:
    """A date is evidence only for those of its own form, since another system may have written the others."""
    matches = list(filter(None, map(_YEAR_LAST.match, texts)))
    forms = set(map(_get_form, matches))
    has_only_dots = all(separator == "." for separator, _ in forms)
    orders = {form: order for form in forms if order and (form[0] != "." or has_only_dots)}
    for match in matches:
        is_day_first, is_month_first = int(match[1]) > 12, int(match[3]) > 12
        if match[2][0] == "." and order is not DateOrder.MONTH_FIRST:
            orders[_get_form(match)] = DateOrder.DAY_FIRST
        elif is_day_first != is_month_first and not _can_start_with_year(match):
            orders.setdefault(
                _get_form(match), DateOrder.DAY_FIRST if is_day_first else DateOrder.MONTH_FIRST
            )
    return orders


def _parse_date(text: str, orders: _Orders, is_year_last: bool) -> date:
    if match := _UNIX_TIME.fullmatch(text):
        return datetime.fromtimestamp(int(match[1]), UTC)
    if SERIAL_DAY.fullmatch(text):
        return _SERIAL_ORIGIN + timedelta(seconds=round(86400 * float(text.replace(",", "."))))
    day, rest = _parse_day(text, orders, is_year_last)
    if not rest:
        return day
    if not (match := _TIME.fullmatch(rest)):
        raise ValueError(f"expected a time such as 14:30:00+01:00 in place of {rest.strip()!r}")
    hour, minute, second, half_of_day, utc_name, sign, offset_hours, offset_minutes = match.groups()
    if half_of_day and not 1 <= int(hour) <= 12:
        raise ValueError(f"hour {hour} does not go with AM or PM")
    hours = int(hour) % 12 + 12 * (half_of_day == "p") if half_of_day else int(hour)
    if sign and int(offset_hours) > (MAX_OFFSET_HOURS if sign == "+" else MAX_WESTERN_OFFSET_HOURS):
        raise ValueError(
            f"expected one time, with a UTC offset of at most {MAX_OFFSET_HOURS} hours east or "
            f"{MAX_WESTERN_OFFSET_HOURS} west"
        )
    zone = _get_zone(sign, offset_hours, offset_minutes) if sign else UTC if utc_name else None
    if (hours, int(minute), int(second or 0)) == (24, 0, 0):  # ISO 8601 and SAP write a day's end so.
        day, hours = day + timedelta(days=day < date.max), 0
    return datetime(day.year, day.month, day.day, hours, int(minute), int(second or 0), tzinfo=zone)


def _parse_day(text: str, orders: _Orders, is_year_last: bool) -> tuple[date, str]:
    """Return the date that `text` starts with, and the rest."""
    if match := _YEAR_FIRST.match(text):
        year, _, month, day = match.groups()[:4] if match[1] else match.groups()[4:]
    elif match := _YEAR_LAST.match(text):
        (day, separator, month, year), order = match.groups(), orders.get(_get_form(match))
        if order is None and separator[0] == "." and int(day) != int(month):
            raise ValueError("--date-order month-first may not apply to dates with dots; write YYYY-MM-DD")
        if order is None and _can_start_with_year(match) and len({day, month, year}) > 1:
            raise ValueError(_YEAR_POSITION_MESSAGE)
        if order is None and int(day) != int(month):
            raise ValueError("day and month are ambiguous; pass --date-order day-first or month-first")
        if order is DateOrder.MONTH_FIRST:
            day, month = month, day
        if int(month) > 12:
            raise ValueError(
                f"the file's dates of this form are {order or DateOrder.DAY_FIRST}, and there is no month "
                f"{month}; check the date, or --date-order"
            )
    elif (match := _NAMED_MONTH[0].match(text) or _NAMED_MONTH[1].match(text)) and match["month"] in _MONTHS:
        year, month, day = match["year"], _MONTHS[match["month"]], match["day"]
    else:
        raise ValueError("expected a form such as 2031-03-02, 02.03.2031 14:30 or 2 Mar 2031")
    if not is_year_last and text[:2] == day and len(year) == 2 and 0 < int(year) < MIN_SHORT_YEAR <= int(day):
        raise ValueError(_YEAR_POSITION_MESSAGE)
    return date(int(year) + 2000 * (len(year) == 2), int(month), int(day)), text[match.end() :]


@lru_cache(maxsize=64)
def _get_zone(sign: str, hours: str, minutes: str | None) -> tzinfo:
    return timezone(int(f"{sign}1") * timedelta(hours=int(hours), minutes=int(minutes or 0)))
