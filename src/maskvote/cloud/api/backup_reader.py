"""Reads a backup piece by piece, so that no process holds more of its reports than a few pages."""

import hashlib
from collections.abc import Container, Generator

import msgspec

from maskvote.cloud.api.backup import BACKUP_FORMAT, MAX_LOG_SIZE_BYTES, Backup
from maskvote.errors import InputError
from maskvote.file_format import DIGEST_SIZE_BYTES

MAX_PAGE_SIZE_BYTES = 128 * 2**20
# msgspec has no streaming decoder. These are MessagePack's markers, and the bytes that follow each.
_FIXED_MAP, _FIXED_ARRAY, _FIXED_STRING = range(0x80, 0x90), range(0x90, 0xA0), range(0xA0, 0xC0)
_BINARY_LENGTH_SIZES, _ARRAY_LENGTH_SIZES = {0xC4: 1, 0xC5: 2, 0xC6: 4}, {0xDC: 2, 0xDD: 4}
_NUMBER_SIZES = dict.fromkeys(range(0x80), 0) | {0xCA: 4, 0xCB: 8, 0xCC: 1, 0xCD: 2, 0xCE: 4, 0xCF: 8}


class BackupReader:
    """It raises InputError, whose message starts with `source`, unless the data is an intact backup.

    The checksum comes last, so the pages are unverified until `finish_backup` returns.
    """

    def __init__(self, source: object) -> None:
        self._source, self.size_bytes = source, 0
        self._buffer, self._digest = bytearray(), hashlib.sha256()
        self._pages: list[bytes] = []
        self._backup: Backup | None = None
        self._parser = self._parse_file()
        self._needed_size_bytes = next(self._parser)

    def add_data(self, data: bytes) -> list[bytes]:
        """Return the pages that `data` completes."""
        self._buffer += data
        self.size_bytes += len(data)
        if self.size_bytes > BACKUP_FORMAT.max_size_bytes:
            raise InputError(
                f"{self._source}: the backup is larger than {BACKUP_FORMAT.max_size_bytes} bytes"
            )
        while len(self._buffer) >= self._needed_size_bytes:
            piece = bytes(memoryview(self._buffer)[: self._needed_size_bytes])
            del self._buffer[: len(piece)]
            try:
                self._needed_size_bytes = self._parser.send(piece)
            except ValueError as error:  # msgspec's errors are subclasses.
                raise BACKUP_FORMAT.create_damage_error(self._source, error) from error
        pages, self._pages = self._pages, []
        return pages

    def finish_backup(self) -> Backup:
        """Return the backup without its `reports`."""
        if self._backup is None:
            if self.size_bytes < len(BACKUP_FORMAT.magic):
                BACKUP_FORMAT.require_magic(bytes(self._buffer), self._source)
            reason = f"it ends after {self.size_bytes} bytes, before its checksum"
            raise BACKUP_FORMAT.create_damage_error(self._source, reason)
        return self._backup

    def _parse_file(self) -> Generator[int, bytes, None]:
        """Each generator of this class yields the number of bytes that it needs next, and is sent them."""
        BACKUP_FORMAT.require_magic((yield from self._read_bytes(len(BACKUP_FORMAT.magic))), self._source)
        BACKUP_FORMAT.require_version((yield from self._read_integer(1)), self._source)
        fields: dict[str, object] = {}
        for _ in range(_FIXED_MAP.index((yield from self._read_marker(_FIXED_MAP, "a map")))):
            marker = yield from self._read_marker(_FIXED_STRING, "a field name")
            name = (yield from self._read_bytes(_FIXED_STRING.index(marker))).decode()
            if name in fields or name not in Backup.__struct_fields__:
                raise ValueError(f"field {name!r} is unknown or repeated")
            fields[name] = yield from (self._read_pages() if name == "reports" else self._read_value())
        if (yield DIGEST_SIZE_BYTES) != self._digest.digest():
            raise ValueError("its checksum does not match")
        self._backup = msgspec.convert(fields, Backup)
        yield 1
        raise ValueError("data follows its checksum")

    def _read_pages(self) -> Generator[int, bytes, object]:
        marker = yield from self._read_marker([*_FIXED_ARRAY, *_ARRAY_LENGTH_SIZES], "an array")
        page_count = marker - _FIXED_ARRAY.start
        if marker in _ARRAY_LENGTH_SIZES:
            page_count = yield from self._read_integer(_ARRAY_LENGTH_SIZES[marker])
        for _ in range(page_count):
            marker = yield from self._read_marker(_BINARY_LENGTH_SIZES, "a page")
            page = yield from self._read_binary(marker, MAX_PAGE_SIZE_BYTES)
            self._pages.append(page)
        return []

    def _read_value(self) -> Generator[int, bytes, object]:
        marker = yield from self._read_marker([*_BINARY_LENGTH_SIZES, *_NUMBER_SIZES], "bytes or a number")
        if marker in _BINARY_LENGTH_SIZES:
            return (yield from self._read_binary(marker, MAX_LOG_SIZE_BYTES))
        return msgspec.msgpack.decode(bytes([marker]) + (yield from self._read_bytes(_NUMBER_SIZES[marker])))

    def _read_binary(self, marker: int, max_size_bytes: int) -> Generator[int, bytes, bytes]:
        if (size_bytes := (yield from self._read_integer(_BINARY_LENGTH_SIZES[marker]))) > max_size_bytes:
            raise ValueError(f"a value has {size_bytes} bytes; the limit is {max_size_bytes}")
        return (yield from self._read_bytes(size_bytes))

    def _read_marker(self, expected: Container[int], description: str) -> Generator[int, bytes, int]:
        if (marker := (yield from self._read_integer(1))) not in expected:
            raise ValueError(f"expected {description}, and found the MessagePack marker {marker:#04x}")
        return marker

    def _read_integer(self, size_bytes: int) -> Generator[int, bytes, int]:
        return int.from_bytes((yield from self._read_bytes(size_bytes)))

    def _read_bytes(self, size_bytes: int) -> Generator[int, bytes, bytes]:
        data = yield size_bytes
        self._digest.update(data)
        return data
