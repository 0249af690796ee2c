"""The file CLIP.stamp says when a recorder made the clip, or that the clip is imported (sensor.md)."""

import math
from contextlib import suppress
from pathlib import Path

from maskvote.protocol.reports import BatchSource
from maskvote.sensor.boot_clock import BOOT_ID_PATH

STAMP_SUFFIX = ".stamp"
IMPORT_STAMPS = {b"import\n": BatchSource.IMPORT, b"import alarms\n": BatchSource.IMPORT_WITH_ALARMS}
MAX_STAMP_SIZE_BYTES = 128


def read_stamp(clip_path: Path) -> bytes:
    """Return the content of the clip's stamp file, or nothing if it has no readable one."""
    path = Path(f"{clip_path}{STAMP_SUFFIX}")
    with suppress(OSError):
        if path.is_file():
            with path.open("rb") as file:
                return file.read(MAX_STAMP_SIZE_BYTES)
    return b""


def compute_capture_age_s(stamp: bytes, uptime_s: float) -> int | None:
    """Return None unless `stamp` has the running kernel's boot ID, and an earlier uptime."""
    with suppress(OSError, ValueError):
        boot_id, capture_uptime = stamp.split()[:2]
        if boot_id == BOOT_ID_PATH.read_bytes().strip() and 0 <= float(capture_uptime) <= uptime_s:
            return math.floor(uptime_s - float(capture_uptime))
    return None
