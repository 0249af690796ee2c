"""The backup file."""

import hashlib
from collections.abc import Iterator, Sequence
from itertools import chain

import msgspec

from maskvote.errors import InputError
from maskvote.file_format import FileFormat, Migration

MAX_LOG_SIZE_BYTES = 2 * 2**30
# Of the API's reply: the names of the first gateways whose replay is unfinished, separated by spaces
UNREAD_GATEWAYS_HEADER, MAX_UNREAD_GATEWAY_COUNT = "Maskvote-Unread-Gateways", 100
# A node's wait for reports, before it replies that they are pending. A read barrier of up to 5 s precedes it.
REPORT_WAIT_S = 5.0
REPLY_TIMEOUT_S = REPORT_WAIT_S + 7.0

_encode = msgspec.msgpack.encode


class Backup(msgspec.Struct, frozen=True):
    """`log` and `reports` rebuild a lost cluster; a running one adopts `learning` and `trusted`."""

    cluster_id: bytes
    time_s: float
    version: int
    learning: bytes
    trusted: bytes
    log: bytes
    reports: list[bytes] = []  # see cloud/reports/backup_pages.py


# Formats 1 and 2 have no reports, and format 3 neither cursors nor alarm checkpoints among them. The log of
# format 1 is never compacted, and has old parts.
BACKUP_FORMAT = FileFormat(
    "backup",
    b"MVBACKUP",
    4,
    Backup,
    16 * 2**30,
    dict.fromkeys((1, 2, 3), Migration(Backup, lambda body: body)),
)


def encode_backup(
    backup: Backup, log_pieces: Sequence[bytes], page_count: int, report_pages: Iterator[bytes]
) -> Iterator[bytes]:
    """Return the pieces of the file whose `log` is `log_pieces`, and whose `reports` are `report_pages`.

    `BACKUP_FORMAT.encode_body` would need all pages in memory, and hold the GIL while it copies them.
    """
    if (log_size_bytes := sum(map(len, log_pieces))) > MAX_LOG_SIZE_BYTES:
        raise InputError(f"the backup's log has {log_size_bytes} bytes; the limit is {MAX_LOG_SIZE_BYTES}")
    fields = _encode(msgspec.structs.replace(backup, log=b"", reports=[]))
    fields = fields.removesuffix(_encode(b"") + _encode("reports") + _encode([]))
    # 0xc6 starts MessagePack's bin 32, and 0xdd its array 32.
    prefix = (
        BACKUP_FORMAT.magic + bytes([BACKUP_FORMAT.version]) + fields + b"\xc6" + log_size_bytes.to_bytes(4)
    )
    reports_prefix = _encode("reports") + b"\xdd" + page_count.to_bytes(4)

    def iterate_pieces() -> Iterator[bytes]:
        digest = hashlib.sha256()
        for piece in chain((prefix, *log_pieces, reports_prefix), map(_encode, report_pages)):
            digest.update(piece)
            yield piece
        yield digest.digest()

    return iterate_pieces()
