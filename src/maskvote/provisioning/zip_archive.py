"""An uncompressed ZIP64 archive that is encoded in independent chunks (PKWARE APPNOTE, section 4.3).

`zipfile` can only append members in one process, and keeps an object for each (journal/sensor-bundles.md).
"""

import stat
import struct
import zlib
from collections.abc import Iterable
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

ZIP64_VERSION = 45
UNIX_VERSION = 3 << 8 | ZIP64_VERSION
PRIVATE_FILE_ATTRIBUTES = (stat.S_IFREG | 0o600) << 16
EPOCH_DATE = 1 << 5 | 1  # 1980-01-01
IN_ZIP64_RECORD = 0xFFFFFFFF


class Chunk(NamedTuple):
    """`directory` has a uint64 offset into `members` that ends at each of `entry_ends`."""

    members: bytes
    directory: bytes
    entry_ends: NDArray[np.int64]


def encode_chunk(files: Iterable[tuple[bytes, bytes]]) -> Chunk:
    """`files` yields (ASCII name, content). Each gets mode 0600."""
    members, directory, entry_ends = bytearray(), bytearray(), []
    entry_prefix = b"PK\1\2" + struct.pack("<H", UNIX_VERSION)
    # The lengths of the extra field and the comment, the disk, both attributes, and the member's offset.
    entry_fields = struct.pack("<HHHHII", 12, 0, 0, 0, PRIVATE_FILE_ATTRIBUTES, IN_ZIP64_RECORD)
    for name, content in files:
        sizes = (len(content), len(content), len(name))
        header = struct.pack("<HHHHHIIIH", ZIP64_VERSION, 0, 0, 0, EPOCH_DATE, zlib.crc32(content), *sizes)
        directory += b"".join(
            (entry_prefix, header, entry_fields, name, struct.pack("<HHQ", 1, 8, len(members)))
        )
        members += b"".join((b"PK\3\4", header, b"\0\0", name, content))
        entry_ends.append(len(directory))
    return Chunk(bytes(members), bytes(directory), np.array(entry_ends, np.int64))


def write_archive(file: BinaryIO, chunks: Iterable[Chunk]) -> None:
    directories, offset, member_count = [], 0, 0
    for chunk in chunks:
        directory = bytearray(chunk.directory)
        unaligned_words: NDArray[np.int64] = np.ndarray(len(directory) - 7, "<i8", directory, strides=1)
        unaligned_words[chunk.entry_ends - 8] += offset
        directories.append(directory)
        offset += file.write(chunk.members)
        member_count += len(chunk.entry_ends)
    size_bytes = sum(map(file.write, directories))
    totals = (member_count, member_count, size_bytes, offset)
    file.write(b"PK\6\6" + struct.pack("<QHHIIQQQQ", 44, UNIX_VERSION, ZIP64_VERSION, 0, 0, *totals))
    file.write(b"PK\6\7" + struct.pack("<IQI", 0, offset + size_bytes, 1))
    file.write(b"PK\5\6" + struct.pack("<HHHHIIH", 0, 0, 0xFFFF, 0xFFFF, IN_ZIP64_RECORD, IN_ZIP64_RECORD, 0))
