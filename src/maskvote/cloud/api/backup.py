"""The backup file."""

import hashlib
from collections.abc import Iterator, Sequence

import msgspec

from maskvote.errors import InputError
from maskvote.file_format import FileFormat, Migration


class Backup(msgspec.Struct, frozen=True):
    """`log` rebuilds a lost cluster; `learning` and `trusted` are the parts that a running one adopts."""

    cluster_id: bytes
    time_s: float
    version: int
    learning: bytes
    trusted: bytes
    log: bytes


# Format 1 has the same fields. Its log is never compacted, and its parts are upgraded when they are used.
BACKUP_FORMAT = FileFormat(
    "backup", b"MVBACKUP", 2, Backup, 2 * 2**30, {1: Migration(Backup, lambda body: body)}
)


def encode_backup(backup: Backup, log_pieces: Sequence[bytes]) -> tuple[int, Iterator[bytes]]:
    """Return the size and the pieces of the file whose `log` is `log_pieces`, without copying them.

    `BACKUP_FORMAT.encode_body` would hold the GIL while it copies the whole log.
    """
    log_size_bytes, empty_log = sum(map(len, log_pieces)), msgspec.msgpack.encode(b"")
    fields = msgspec.msgpack.encode(msgspec.structs.replace(backup, log=b"")).removesuffix(empty_log)
    prefix = BACKUP_FORMAT.magic + bytes([BACKUP_FORMAT.version]) + fields + b"\xc6"  # MessagePack's bin 32
    digest = hashlib.sha256()
    size_bytes = len(prefix) + 4 + log_size_bytes + digest.digest_size
    if size_bytes > BACKUP_FORMAT.max_size_bytes:
        raise InputError(f"the backup has {size_bytes} bytes; the limit is {BACKUP_FORMAT.max_size_bytes}")

    def iterate_pieces() -> Iterator[bytes]:
        for piece in (prefix, log_size_bytes.to_bytes(4), *log_pieces):
            digest.update(piece)
            yield piece
        yield digest.digest()

    return size_bytes, iterate_pieces()
