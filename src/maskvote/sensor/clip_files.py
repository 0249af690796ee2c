"""Finds the clips below a directory, and the time at which each was recorded."""

import os
import re
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache
from pathlib import Path

from maskvote.runtime.logs import logger

CLIP_SUFFIXES = (".wav", ".flac")

# A lookahead, so that a serial number that resembles a date cannot consume the digits of the real one.
_TIME_IN_NAME = re.compile(
    r"""(?<!\d)(?=(?P<year>20\d\d)(?P<separator>[-_.]?)(?P<month>\d\d)(?P=separator)(?P<day>\d\d)
    (?:(?:(?P<iso>T)|[_.-]|_?\ |__|\ at\ )?(?!20\d\d-(?:0[1-9]|1[0-2])-[0-3]\d(?!\d))  # not a second date
        (?P<hour>\d\d|(?<!\d)\d(?=(?:[-_:.]\d\d){1,2}[_ \u202f]?(?i:[AP]\.?M)))[-_:.h]?(?P<minute>\d\d)
        (?:(?!-\d\d:)[-_:.m]?(?P<second>\d\d)(?:[.,]\d+|(?:\d{3}){1,3})?)?
        (?:[-_ \u202f]?(?P<half_of_day>(?i:[AP]))\.?(?i:M)(?![A-Za-z\d]))?
        (?:(?P<utc>[-_ ]?\(?(?i:UTC|GMT))|(?P<zulu>Z))?
        (?:(?P<offset>(?(utc)[_ ]?[+-](?:1[0-4]|0?\d)|(?:[_ ]?\+|[_ ]-(?=\d\d:?\d\d))(?:0\d|1[0-4]))
                # After a hyphen, other digits are more likely a counter or the end time.
                |-(?:0[1-9]|1[0-2])(?=(?(second):?|(?(iso):|(?!)))(?:00|30|45)))
            (?:[-_:]?(?P<offset_minute>00|30|45)|(?![.,]\d))(?![A-Za-z]|[-:]\d\d(?!\d))
        |(?(iso)(?P<ambiguous_offset>-(?:0[1-9]|1[0-2])(?:00|30|45)?)(?=\.[A-Za-z])|(?!)))?
    )?(?!\d))""",
    re.ASCII | re.VERBOSE,
)
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
# Without a month's name, it is no such date if a month and a day follow the year as well.
_YEAR_LAST_DATE = re.compile(
    rf"""(?<!\d)(?:(?P<first>\d\d?)(?P<separator>[-_. ])(?P<second>\d\d?)(?P=separator)
            (?!20\d\d(?:(?:[-_.T ]\d\d){{4}}(?!\d)|(?!(?P=separator))-\d\d-\d\d(?![-\d])))
        |(?P<compact>\d{{4}})
        |(?P<day>\d\d?)[-_. ]?(?P<month>{"|".join(_MONTHS)})[a-z]{{0,6}}[-_. ]?
        |(?<![a-z])(?P<leading_month>{"|".join(_MONTHS)})[a-z]{{0,6}}[-_. ]?(?P<later_day>\d\d?),?[-_. ]
    )(?P<year>20\d\d)(?=\D|$|(?:\d\d){{2,3}}(?!\d)(?(separator)(?!)))""",
    re.ASCII | re.VERBOSE | re.IGNORECASE,
)
_YEAR_S = 365 * 86400
MAX_WRITE_DELAY_S = 1800  # from the time in a name to the modification time that confirms it


def iterate_clip_files(root: Path, on_error: Callable[[str, OSError], None]) -> Iterator[tuple[str, str]]:
    """Yield each clip's real path and its name below `root`, which is a real path.

    Symbolic links are followed last, so that a clip has its direct name if it has one. A link to a directory
    above `root` is not followed.
    """
    visited, directories = {*map(str, root.parents)}, deque([(str(root), "")])
    links: list[tuple[str, str]] = []
    while directories:
        directory, prefix = directories.popleft()
        if directory in visited:
            continue
        visited.add(directory)
        try:
            with os.scandir(directory) as iterator:
                entries = sorted(iterator, key=lambda entry: (entry.is_symlink(), entry.name))
        except OSError as error:
            on_error(directory, error)
            continue
        for entry in entries:
            path = os.path.realpath(entry) if entry.is_symlink() else entry.path
            if _is_directory(entry):
                append = directories.append if entry.is_symlink() else directories.appendleft
                append((path, f"{prefix}{entry.name}/"))
            elif entry.name.lower().endswith(CLIP_SUFFIXES):
                if entry.is_symlink():
                    links.append((path, prefix + entry.name))
                else:
                    yield path, prefix + entry.name
    yield from links


def get_clip_time_s(name: str, modification_time_s: int) -> int:
    """A date in the file's name wins, since copying changes the other, unless that date is ambiguous."""
    times_s = list_clip_times_s(name, modification_time_s)
    if len(times_s) > 1:
        _report_ambiguous_order()
    return times_s[0] if len(times_s) == 1 else modification_time_s


def list_clip_times_s(name: str, modification_time_s: int) -> list[int]:
    """Return the times that the name can mean, by the order of its day, month and year.

    The modification time excludes the others if one is within a day of it, and else those that are later.
    """
    name = name.rpartition("/")[2]
    readings = (
        _parse_name(spelling, modification_time_s) for spelling in _list_iso_spellings(name) or [name]
    )
    times_s = sorted({time_s for time_s in readings if time_s is not None})
    earlier_s = [time_s for time_s in times_s if time_s < modification_time_s + 86400]
    return [time_s for time_s in earlier_s if time_s > modification_time_s - 86400] or earlier_s or times_s


def _list_iso_spellings(name: str) -> list[str]:
    """Rewrite the first date that has the year last, in each possible order. Dots imply the day first."""
    for match in _YEAR_LAST_DATE.finditer(name):
        if month_name := match["month"] or match["leading_month"]:
            orders = [(int(match["day"] or match["later_day"]), _MONTHS.index(month_name.lower()) + 1)]
        else:
            numbers = (
                divmod(int(match["compact"]), 100) if match["compact"] else match.group("first", "second")
            )
            first, second = map(int, numbers)
            orders = [(first, second)] + [(second, first)] * (match["separator"] != "." or second > 12)
        dates = [
            f"{match['year']}-{month:02}-{day:02}"
            for day, month in orders
            if 0 < day <= 31 and 0 < month <= 12
        ]
        if dates and not (match["compact"] and _parse_name(name, 0) is not None):  # or a serial number
            return [date + name[match.end() :] for date in dates]
    return []


def _parse_name(name: str, modification_time_s: int) -> int | None:
    """Find a date with the year first. It is local time unless it has an offset, and at noon by default."""
    candidates = []
    for match in _TIME_IN_NAME.finditer(name):
        with suppress(ValueError):
            time_s, has_time = _convert_date(match, modification_time_s), False
            with suppress(ValueError):  # The digits after the date may be a counter, such as _0099.
                if match["hour"]:
                    time_s, has_time = _convert_time(match, modification_time_s), True
            # A serial number has no time of day, or is years off. Of a start and an end, the first counts.
            distance = abs(time_s - modification_time_s) // _YEAR_S
            candidates.append((not has_time, distance, match.start(), time_s))
    return min(candidates)[-1] if candidates else None


def _convert_date(match: re.Match[str], modification_time_s: int) -> int:
    """Return the modification time if it is on that local day, or else the day's noon."""
    noon = datetime(int(match["year"]), int(match["month"]), int(match["day"]), 12)
    return (
        modification_time_s if abs(modification_time_s - noon.timestamp()) < 43200 else int(noon.timestamp())
    )


def _convert_time(match: re.Match[str], modification_time_s: int) -> int:
    """A suffix that may mean something else is ignored if the modification time confirms that."""
    year, month, day = map(int, match.group("year", "month", "day"))
    hour, minute, second = int(match["hour"] or 12), int(match["minute"] or 0), int(match["second"] or 0)
    zone = UTC if match["utc"] or match["zulu"] else None
    value = plain = datetime(year, month, day, hour, minute, second, tzinfo=zone)
    if offset := match["offset"]:
        value = value.replace(tzinfo=_parse_zone(offset.lstrip("_ "), match["offset_minute"]))
        plain = plain if match["utc"] or offset[0] in "_ " else value
    if match["half_of_day"] and 1 <= hour <= 12:
        value = value.replace(hour=hour % 12 + 12 * (match["half_of_day"] in "Pp"))
    candidates = [value, plain]
    if suffix := zone is None and match["ambiguous_offset"]:
        candidates.append(value.replace(tzinfo=_parse_zone(suffix[:3], suffix[3:])))
    for candidate in candidates:
        if -60 <= modification_time_s - candidate.timestamp() < MAX_WRITE_DELAY_S:
            return int(candidate.timestamp())
    if suffix:
        _report_ambiguous_suffix(suffix)
    return int(value.timestamp())


def _parse_zone(signed_hours: str, minutes: str | None) -> tzinfo:
    size = timedelta(hours=int(signed_hours[1:]), minutes=int(minutes or 0))
    return timezone(-size if signed_hours[0] == "-" else size)


@cache
def _report_ambiguous_suffix(suffix: str) -> None:
    logger.warning(
        "clip names that end in %s are read as local time, since that can be a counter or an end time; "
        "write UTC%s for a UTC offset",
        suffix,
        suffix,
    )


@cache
def _report_ambiguous_order() -> None:
    logger.warning(
        "clips whose names allow two dates are dated by their modification times; write YYYY-MM-DD"
    )


def _is_directory(entry: os.DirEntry[str]) -> bool:
    try:
        return entry.is_dir()
    except OSError:  # a loop of symbolic links
        return False
