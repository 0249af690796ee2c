"""The envelope of the model, backup and enrollment files: magic, format version, MessagePack, SHA-256."""

import hashlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec

from maskvote.errors import InputError

DIGEST_SIZE_BYTES = hashlib.sha256().digest_size
READ_SIZE_BYTES = 2**20

BodyT = TypeVar("BodyT")


def read_file(path: Path, max_size_bytes: int, description: str) -> bytes:
    """Raise InputError if `path` is unreadable or too large. It may be a pipe or device, without a size."""
    chunks: list[bytes] = []
    try:
        with path.open("rb") as file:
            is_too_large, size_bytes = path.stat().st_size > max_size_bytes, 0
            while not is_too_large and (chunk := file.read(READ_SIZE_BYTES)):
                chunks.append(chunk)
                size_bytes += len(chunk)
                is_too_large = size_bytes > max_size_bytes
    except OSError as error:
        raise InputError(f"{path}: cannot read the {description}: {error.strerror}") from error
    if is_too_large:
        raise InputError(f"{path}: the {description} is larger than {max_size_bytes} bytes")
    return b"".join(chunks)


@dataclass(frozen=True)
class Migration(Generic[BodyT]):
    """`convert_body` turns an earlier format's `body_type` into the current one, or raises ValueError."""

    body_type: Any
    convert_body: Callable[[Any], BodyT]


@dataclass(frozen=True)
class FileFormat(Generic[BodyT]):
    """`description` names the kind of file in error messages. The digest covers everything before it.

    Files are written in `version`, and also read in each earlier version that `migrations` has.
    """

    description: str
    magic: bytes
    version: int
    body_type: type[BodyT]
    max_size_bytes: int
    migrations: Mapping[int, Migration[BodyT]] = field(default_factory=dict)

    def encode_body(self, body: BodyT) -> bytes:
        content = self.magic + bytes([self.version]) + msgspec.msgpack.encode(body)
        return content + hashlib.sha256(content).digest()

    def decode_body(self, data: bytes, source: object) -> BodyT:
        """Raise InputError, whose message starts with `source`, unless `data` is an intact file."""
        content, magic_size = memoryview(data)[:-DIGEST_SIZE_BYTES], len(self.magic)
        self.require_magic(data[:magic_size], source)
        if len(content) <= magic_size or hashlib.sha256(content).digest() != data[-DIGEST_SIZE_BYTES:]:
            raise self.create_damage_error(source, "its checksum does not match")
        version, body = content[magic_size], content[magic_size + 1 :]
        self.require_version(version, source)
        try:
            if migration := self.migrations.get(version):
                return migration.convert_body(msgspec.msgpack.decode(body, type=migration.body_type))
            return msgspec.msgpack.decode(body, type=self.body_type)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise self.create_damage_error(source, error) from error

    def require_magic(self, magic: bytes, source: object) -> None:
        if magic != self.magic:
            raise InputError(
                f"{source}: not a maskvote {self.description}: magic is {magic!r}, expected {self.magic!r}"
            )

    def require_version(self, version: int, source: object) -> None:
        if version != self.version and version not in self.migrations:
            expected = " or ".join(map(str, sorted({*self.migrations, self.version})))
            advice = "; a later release of maskvote wrote it" if version > self.version else ""
            raise InputError(
                f"{source}: the {self.description} has format {version}, expected {expected}{advice}"
            )

    def read_file(self, path: Path) -> bytes:
        return read_file(path, self.max_size_bytes, self.description)

    def load_body(self, path: Path) -> BodyT:
        return self.decode_body(self.read_file(path), path)

    def create_damage_error(self, source: object, reason: object) -> InputError:
        return InputError(f"{source}: the {self.description} is damaged: {reason}")
