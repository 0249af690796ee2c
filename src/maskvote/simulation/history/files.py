"""The append-only files of a history: one per process start, named PROCESS.START_NUMBER.SUFFIX.

A `.records` file holds frames of (size, CRC-32, MessagePack record). A `.votes` file holds a gateway's
STORED_ROWs. Each append is one unbuffered write, so a killed process loses at most a partial last frame.
"""

import itertools
import re
import struct
import zlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError, StorageError
from maskvote.simulation.history.records import STORED_ROW, AnyRecord

HISTORY_DIRECTORY_NAME = "history"
CONTROLLER_NAME = "controller"
FILE_MAGIC = b"maskvote history 3\n"
FRAME_HEADER = struct.Struct("<II")
_STORED_ROW = struct.Struct("<III")
# Follows the first byte of each record, which is a map that starts with this key.
_RECORD_MARKER = re.compile(re.escape(msgspec.msgpack.encode("kind")))
_DECODER = msgspec.msgpack.Decoder(AnyRecord)


class HistoryWriter:
    def __init__(self, directory: Path, process_name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        paths = (directory / f"{process_name}.{number}.records" for number in itertools.count())
        self._path = next(path for path in paths if not path.exists())
        self._records = self._create_file(self._path)
        self._votes: BinaryIO | None = None

    def append_record(self, record: object) -> None:
        """`record` is a Record, or a dict with a Record's `kind` and fields."""
        body = msgspec.msgpack.encode(record)
        self._write(self._records, FRAME_HEADER.pack(len(body), zlib.crc32(body)) + body)

    def append_stored_votes(self, round_number: int, payloads: Mapping[int, bytes]) -> None:
        if self._votes is None:
            self._votes = self._create_file(self._path.with_suffix(".votes"))
        rows = [_STORED_ROW.pack(index, round_number, zlib.crc32(vote)) for index, vote in payloads.items()]
        self._write(self._votes, b"".join(rows))

    def close(self) -> None:
        for file in (self._records, self._votes):
            if file is not None:
                file.close()

    def _create_file(self, path: Path) -> BinaryIO:
        try:
            file = path.open("xb", buffering=0)
        except OSError as error:
            raise StorageError(f"cannot create {path}: {error}") from error
        self._write(file, FILE_MAGIC)
        return file

    def _write(self, file: BinaryIO, data: bytes) -> None:
        try:
            while data:
                data = data[file.write(data) :]
        except OSError as error:
            raise StorageError(f"cannot append to {file.name}: {error}") from error


def list_history_files(directory: Path, suffix: str) -> list[tuple[str, Path]]:
    """Return (process name, path) for the files at any depth, with each process's starts in order."""
    matches = ((re.fullmatch(r"(.+)\.([0-9]+)", path.stem), path) for path in directory.rglob(f"*{suffix}"))
    ordered = sorted((match[1], int(match[2]), path) for match, path in matches if match)
    return [(name, path) for name, _, path in ordered]


def measure_file_sizes(directory: Path) -> dict[str, int]:
    """Return the size in bytes of each history file under `directory`, by name."""
    listed = (*list_history_files(directory, ".records"), *list_history_files(directory, ".votes"))
    return {path.name: path.stat().st_size for _, path in listed}


def read_records(path: Path) -> Iterator[tuple[int, AnyRecord]]:
    """Yield (offset, record) for each complete frame."""
    with _open_file(path) as file:
        while True:
            offset = file.tell()
            if (record := _read_frame(path, file)) is None:
                return
            yield offset, record


def read_record_at(path: Path, offset: int) -> AnyRecord | None:
    with _open_file(path) as file:
        file.seek(offset)
        return _read_frame(path, file)


def read_stored_votes(path: Path) -> NDArray[np.void]:
    with _open_file(path) as file:
        data = file.read()
    return np.frombuffer(data, STORED_ROW, len(data) // STORED_ROW.itemsize)


def _open_file(path: Path) -> BinaryIO:
    try:
        file = path.open("rb")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    magic = file.read(len(FILE_MAGIC))
    if not FILE_MAGIC.startswith(magic):  # A process can be killed before it has written the magic.
        file.close()
        advice = (
            "; verify it with the release of maskvote that wrote it" if magic[:-2] == FILE_MAGIC[:-2] else ""
        )
        raise InputError(f"{path}: the file starts with {magic!r}, expected {FILE_MAGIC!r}{advice}")
    return file


def _has_complete_record(tail: bytes, checksum: int) -> bool:
    """Return whether the bytes after a header with `checksum` are more than the start of one record."""
    for marker in _RECORD_MARKER.finditer(tail, FRAME_HEADER.size + 1):
        start = marker.start() - 1
        size_bytes, later_checksum = FRAME_HEADER.unpack_from(tail, start - FRAME_HEADER.size)
        if size_bytes and zlib.crc32(memoryview(tail)[start : start + size_bytes]) == later_checksum:
            return True
    return bool(tail) and zlib.crc32(tail) == checksum


def _read_frame(path: Path, file: BinaryIO) -> AnyRecord | None:
    offset, header = file.tell(), file.read(FRAME_HEADER.size)
    if len(header) < FRAME_HEADER.size:
        return None
    size_bytes, checksum = FRAME_HEADER.unpack(header)
    body = file.read(size_bytes if size_bytes <= 2**20 else min(size_bytes, path.stat().st_size))
    if len(body) < size_bytes:
        if _has_complete_record(body, checksum):
            raise InputError(f"{path}: the record at offset {offset} has the damaged size {size_bytes}")
        return None
    if zlib.crc32(body) != checksum:
        raise InputError(
            f"{path}: the record at offset {offset} does not match its checksum {checksum:#010x}"
        )
    try:
        record: AnyRecord = _DECODER.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"{path}: the record at offset {offset} is invalid: {error}") from error
    return record
