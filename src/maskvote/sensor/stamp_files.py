"""The file CLIP.stamp records when a recorder made the clip, or that the clip is imported (sensor.md).

A capture stamp has a boot ID and an uptime, or an ISO 8601 time with a zone. An import stamp's second line is
the SHA-256 of its clip, since a recorder may later reuse the clip's name. A correction adds a Unix time.
"""

import hashlib
import math
import os
import re
from codecs import BOM_UTF8
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from maskvote.protocol.reports import BatchSource
from maskvote.sensor.boot_clock import BOOT_ID_PATH

STAMP_SUFFIX = ".stamp"
IMPORT_LINES = {BatchSource.IMPORT: b"import\n", BatchSource.IMPORT_WITH_ALARMS: b"import alarms\n"}
MAX_STAMP_SIZE_BYTES = 128
_IMPORT_STAMP = re.compile(rb"(import(?: alarms)?\n)(?:([0-9a-f]{64})\n(?:(-?\d+)\n)?)?")
_UPTIME_STAMP = re.compile(rb"\s*[0-9a-f-]+\s+[\d.]+(?!\S)")


class ImportStamp(NamedTuple):
    """`file_hash` is empty if release 0.4.0 wrote the stamp. Only releases up to 0.5.0 import with alarms."""

    source: BatchSource
    file_hash: bytes
    corrected_time_s: int | None = None

    def encode(self) -> bytes:
        correction = b"" if self.corrected_time_s is None else b"%d\n" % self.corrected_time_s
        return IMPORT_LINES[self.source] + self.file_hash.hex().encode() + b"\n" + correction


def compute_file_hash(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def read_stamp(clip_path: Path, file_hash: bytes) -> bytes:
    """Return the content of the clip's stamp file, or nothing if it has none, or imports another `file_hash`.

    The stamp of a symbolic link may also be beside its target.
    """
    with suppress(OSError):
        path = Path(f"{clip_path}{STAMP_SUFFIX}")
        if not path.is_file() and clip_path.is_symlink():
            path = Path(f"{os.path.realpath(clip_path)}{STAMP_SUFFIX}")
        if path.is_file():
            with path.open("rb") as file:
                stamp = file.read(MAX_STAMP_SIZE_BYTES)
            imported = parse_import_stamp(stamp)
            if not stamp.startswith(b"import") or (imported and imported.file_hash in (b"", file_hash)):
                return stamp
    return b""


def parse_import_stamp(stamp: bytes) -> ImportStamp | None:
    if (match := _IMPORT_STAMP.fullmatch(stamp)) is None:
        return None
    first_line, file_hash, time_s = match.groups(b"")
    source = next(source for source, line in IMPORT_LINES.items() if line == first_line)
    return ImportStamp(source, bytes.fromhex(file_hash.decode()), int(time_s) if time_s else None)


def parse_capture_time_s(stamp: bytes) -> int | None:
    """Return the Unix time of a `stamp` that states one. A time without a zone is ambiguous."""
    with suppress(ValueError):
        if (
            value := datetime.fromisoformat(stamp.removeprefix(BOM_UTF8).decode().strip())
        ).tzinfo is not None:
            return math.floor(value.timestamp())
    return None


def is_capture_stamp(stamp: bytes) -> bool:
    """Whether it identifies one recording, which it does in any boot."""
    return bool(_UPTIME_STAMP.match(stamp)) or parse_capture_time_s(stamp) is not None


def compute_capture_age_s(stamp: bytes, uptime_s: float) -> int | None:
    """Return None unless `stamp` has the running kernel's boot ID, and an uptime before `uptime_s`."""
    with suppress(OSError, ValueError):
        _, capture_uptime = stamp.split()[:2]
        if is_stamp_of_this_boot(stamp) and 0 <= float(capture_uptime) <= uptime_s:
            return math.floor(uptime_s - float(capture_uptime))
    return None


def is_stamp_of_this_boot(stamp: bytes) -> bool:
    with suppress(OSError):
        return stamp.split()[:1] == [BOOT_ID_PATH.read_bytes().strip()]
    return False
