"""Finds the clips below a directory, and the time at which each was recorded."""

import os
import re
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, tzinfo
from pathlib import Path

CLIP_SUFFIXES = (".wav", ".flac")

# A lookahead, so that a serial number that resembles a date cannot consume the digits of the real one.
_TIME_IN_NAME = re.compile(
    r"""(?<!\d)(?=(?P<year>20\d\d)(?P<separator>[-_.]?)(?P<month>\d\d)(?P=separator)(?P<day>\d\d)
    (?:(?:[T_.-]|_?\ |__)?(?P<hour>\d\d)[-_:.h]?(?P<minute>\d\d)
        (?:[-_:.m]?(?P<second>\d\d)(?:[.,]\d+|(?:\d{3}){1,3})?)?
        (?:(?P<utc>[_ ]?UTC|Z))?
        # After a hyphen, other digits are more likely a counter or the end time.
        (?:(?P<offset>\+(?:0\d|1[0-4])|(?(second)-(?:0[1-9]|1[0-2])(?=:?(?:00|30|45))|(?!)))
            (?:[-_:]?(?P<offset_minute>00|30|45))?(?![A-Za-z]|[-:]\d\d(?!\d)))?
    )?(?!\d))""",
    re.ASCII | re.VERBOSE,
)
_YEAR_S = 365 * 86400


def iterate_clip_files(root: Path, on_error: Callable[[str, OSError], None]) -> Iterator[tuple[str, str]]:
    """Yield each clip's real path and its name below `root`, which is a real path.

    Symbolic links are followed last, so that a clip has its direct name if it has one. A link to a directory
    above `root` is not followed.
    """
    visited, directories = {*map(str, root.parents)}, deque([(str(root), "")])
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
                yield path, prefix + entry.name


def get_clip_time_s(name: str, modification_time_s: int) -> int:
    """A date in the file's name wins, since copying changes the other. It is local time unless it has an
    offset, and at noon by default."""
    candidates = []
    for match in _TIME_IN_NAME.finditer(name.rpartition("/")[2]):
        with suppress(ValueError):
            time_s = _convert_time(match)
            # A serial number has no time of day, or is years off. Of a start and an end, the first counts.
            distance = abs(time_s - modification_time_s) // _YEAR_S
            candidates.append((match["hour"] is None, distance, match.start(), time_s))
    return min(candidates)[-1] if candidates else modification_time_s


def _convert_time(match: re.Match[str]) -> int:
    zone: tzinfo | None = UTC if match["utc"] else None
    if offset := match["offset"]:
        zone = datetime.strptime(offset + (match["offset_minute"] or "00"), "%z").tzinfo
    year, month, day = map(int, match.group("year", "month", "day"))
    hour, minute, second = int(match["hour"] or 12), int(match["minute"] or 0), int(match["second"] or 0)
    return int(datetime(year, month, day, hour, minute, second, tzinfo=zone).timestamp())


def _is_directory(entry: os.DirEntry[str]) -> bool:
    try:
        return entry.is_dir()
    except OSError:  # a loop of symbolic links
        return False
