"""Numbered files that only grow, beside a node's store. Their user keeps their sizes and checksums."""

import os
from pathlib import Path
from typing import Protocol

from maskvote.atomic_files import create_synced_directory, sync_path
from maskvote.errors import StorageError
from maskvote.runtime.page_cache import read_from_medium

SEGMENT_DIRECTORY_NAME, SEGMENT_SUFFIX = "segments", ".segment"


class SegmentFiles(Protocol):
    """Appended bytes are readable at once, and durable after `sync`. A crash may leave any part of them."""

    def list_numbers(self) -> list[int]: ...

    def append(self, number: int, data: bytes) -> None:
        """The file must be new since this process's start, so that no torn bytes precede `data`."""

    def read(self, number: int, offset: int, size_bytes: int, is_cache_bypassed: bool = False) -> bytes:
        """Return fewer bytes if the file is short, missing or unreadable."""

    def sync(self) -> None: ...

    def delete(self, number: int) -> None:
        """A crash may undo it."""


class SegmentDirectory:
    """SegmentFiles in a state directory, whose lock the store holds.

    A failed write raises StorageError, and so does every later sync, which could otherwise succeed falsely.
    """

    def __init__(self, state_directory: Path) -> None:
        self.path = state_directory / SEGMENT_DIRECTORY_NAME
        self._descriptors: dict[int, int] = {}  # by number
        self._unsynced_numbers: set[int] = set()
        self._has_unsynced_entry = False
        self._failure: StorageError | None = None

    def get_path(self, number: int) -> Path:
        return self.path / f"{number:010d}{SEGMENT_SUFFIX}"

    def list_numbers(self) -> list[int]:
        names = (path.stem for path in self.path.glob(f"*{SEGMENT_SUFFIX}"))
        return sorted(int(name) for name in names if name.isascii() and name.isdigit())

    def append(self, number: int, data: bytes) -> None:
        try:
            if number not in self._descriptors:
                create_synced_directory(self.path)
                flags = os.O_RDWR | os.O_APPEND | os.O_CREAT | os.O_EXCL
                self._descriptors[number] = os.open(self.get_path(number), flags, 0o600)
                self._has_unsynced_entry = True
            self._unsynced_numbers.add(number)
            unwritten = memoryview(data)
            while unwritten:
                unwritten = unwritten[os.write(self._descriptors[number], unwritten) :]
        except OSError as error:
            raise self._record_failure(error) from error

    def read(self, number: int, offset: int, size_bytes: int, is_cache_bypassed: bool = False) -> bytes:
        try:
            if (descriptor := self._descriptors.get(number)) is None:
                descriptor = self._descriptors[number] = os.open(self.get_path(number), os.O_RDONLY)
            if is_cache_bypassed:
                return read_from_medium(descriptor, offset, size_bytes)
            return os.pread(descriptor, size_bytes, offset)
        except OSError:
            return b""

    def sync(self) -> None:
        if self._failure is not None:
            raise self._failure
        try:
            while self._unsynced_numbers:
                os.fsync(self._descriptors[self._unsynced_numbers.pop()])
            if self._has_unsynced_entry:
                sync_path(self.path)
                self._has_unsynced_entry = False
        except OSError as error:
            raise self._record_failure(error) from error

    def delete(self, number: int) -> None:
        self._unsynced_numbers.discard(number)
        try:
            if number in self._descriptors:
                os.close(self._descriptors.pop(number))
            self.get_path(number).unlink(missing_ok=True)
        except OSError as error:
            raise self._record_failure(error) from error

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _record_failure(self, error: OSError) -> StorageError:
        self._failure = StorageError(f"cannot write the segments in {self.path}: {error}")
        return self._failure
