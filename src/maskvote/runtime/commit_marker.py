"""The number of a store's last synced commit, kept outside SQLite's files.

SQLite takes a damaged WAL frame for the torn end of the log, and discards the commits from there on without
an error. The store's own commit number is then behind this one.
"""

import os
import struct
import zlib
from pathlib import Path

COMMIT_NUMBER_MODULUS = 2**31  # The store's copy is in a signed 32-bit field.
_FORMAT = 1
_FIELDS = struct.Struct(">BII")  # the format, the number and its CRC-32


def count_commits_between(earlier: int, later: int) -> int:
    """Return 0 unless `later` follows `earlier`. The numbers wrap around."""
    difference = (later - earlier) % COMMIT_NUMBER_MODULUS
    return difference if difference < COMMIT_NUMBER_MODULUS // 2 else 0


def _encode_marker(commit_number: int) -> bytes:
    return _FIELDS.pack(_FORMAT, commit_number, zlib.crc32(commit_number.to_bytes(4)))


class CommitMarker:
    """It is written after each sync and is never synced, so it can be behind the disk but not ahead."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)

    def read_number(self) -> int | None:
        """Return None if the file is empty or damaged."""
        data = os.pread(self._descriptor, _FIELDS.size, 0)
        commit_number = int.from_bytes(data[1:5])
        return commit_number if data == _encode_marker(commit_number) else None

    def write_number(self, commit_number: int) -> None:
        os.pwrite(self._descriptor, _encode_marker(commit_number), 0)

    def close(self) -> None:
        os.close(self._descriptor)
