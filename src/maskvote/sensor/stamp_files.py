"""The file CLIP.stamp says when a recorder made the clip, or that the clip is imported (sensor.md).

An import stamp's second line is the SHA-256 of its clip, since a recorder may later reuse the clip's name.
"""

import hashlib
import math
import os
from contextlib import suppress
from pathlib import Path

from maskvote.protocol.reports import BatchSource
from maskvote.sensor.boot_clock import BOOT_ID_PATH

STAMP_SUFFIX = ".stamp"
IMPORT_LINES = {BatchSource.IMPORT: b"import\n", BatchSource.IMPORT_WITH_ALARMS: b"import alarms\n"}
MAX_STAMP_SIZE_BYTES = 128


def read_stamp(clip_path: Path) -> bytes:
    """Return the content of the clip's stamp file, or nothing if it has none, or that of another import.

    The stamp of a symbolic link may also be beside its target.
    """
    with suppress(OSError):
        path = Path(f"{clip_path}{STAMP_SUFFIX}")
        if not path.is_file() and clip_path.is_symlink():
            path = Path(f"{os.path.realpath(clip_path)}{STAMP_SUFFIX}")
        if path.is_file():
            with path.open("rb") as file:
                stamp = file.read(MAX_STAMP_SIZE_BYTES)
            source = get_import_source(stamp)  # The import of 0.4.0 wrote only the first line.
            if source is None or stamp in (IMPORT_LINES[source], build_import_stamp(clip_path, source)):
                return stamp
    return b""


def build_import_stamp(clip_path: Path, source: BatchSource) -> bytes:
    with clip_path.open("rb") as file:
        return IMPORT_LINES[source] + hashlib.file_digest(file, "sha256").hexdigest().encode() + b"\n"


def get_import_source(stamp: bytes) -> BatchSource | None:
    return next((source for source, line in IMPORT_LINES.items() if stamp.startswith(line)), None)


def is_capture_stamp(stamp: bytes) -> bool:
    """Whether it has a boot ID and an uptime, which identify one recording of any boot."""
    return len(stamp.split()) >= 2 and get_import_source(stamp) is None


def compute_capture_age_s(stamp: bytes, uptime_s: float) -> int | None:
    """Return None unless `stamp` has the running kernel's boot ID, and an earlier uptime."""
    with suppress(OSError, ValueError):
        _, capture_uptime = stamp.split()[:2]
        if is_stamp_of_this_boot(stamp) and 0 <= float(capture_uptime) <= uptime_s:
            return math.floor(uptime_s - float(capture_uptime))
    return None


def is_stamp_of_this_boot(stamp: bytes) -> bool:
    with suppress(OSError):
        return stamp.split()[:1] == [BOOT_ID_PATH.read_bytes().strip()]
    return False
