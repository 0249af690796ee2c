"""Finds the clips below a directory, and the time at which each was recorded."""

import os
import re
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

CLIP_SUFFIXES = (".wav", ".flac")

_TIME_IN_NAME = re.compile(
    r"(?<!\d)(20\d\d)([-_.]?)(\d\d)\2(\d\d)(?:[T_ -]?(\d\d)[-_:.]?(\d\d)(?:[-_:.]?(\d\d))?(Z)?)?(?!\d)",
    re.ASCII,
)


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
    """A date in the file's name wins, since copying changes the other. It is local time, at noon by
    default."""
    if match := _TIME_IN_NAME.search(name.rpartition("/")[2]):
        year, _, month, day, hour, minute, second, zone = match.groups()
        with suppress(ValueError):
            time_of_day = int(hour or 12), int(minute or 0), int(second or 0)
            time = datetime(int(year), int(month), int(day), *time_of_day, tzinfo=UTC if zone else None)
            return int(time.timestamp())
    return modification_time_s


def _is_directory(entry: os.DirEntry[str]) -> bool:
    try:
        return entry.is_dir()
    except OSError:  # a loop of symbolic links
        return False
