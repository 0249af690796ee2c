"""The sensors' names, and their index. An enrollment encodes, decodes and indexes only its own names."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from maskvote.recordings.tables import normalize_identifier

SENSOR_NAMES_PART = "sensor_names"
_MAY_BE_VARIANT = re.compile(r'[ "]|[.,]0+/')


@dataclass
class NameIndex:
    """Covers the first `name_count` of `names`. `indexes` is by case-folded name; its keys have `lengths`.

    `variants` has, by that key of their normalized spelling, the names that an earlier release stored
    without it. Such a key is also in `indexes` if exactly one sensor has a spelling of it.
    """

    names: list[str]
    name_count: int = 0
    indexes: dict[str, int] = field(default_factory=dict)
    lengths: set[int] = field(default_factory=set)
    variants: dict[str, set[int]] = field(default_factory=dict)

    def add_names(self, max_count: int | None = None) -> bool:
        """Index the next names. Return False if none is left."""
        start = self.name_count
        keys = list(map(str.casefold, self.names[start : None if max_count is None else start + max_count]))
        self.indexes.update(zip(keys, range(start, start + len(keys)), strict=True))
        self.lengths.update(map(len, keys))
        joined = "/".join([*keys, ""])
        if not (joined.isascii() and joined.isprintable()) or _MAY_BE_VARIANT.search(joined):
            for index, name in enumerate(self.names[start : start + len(keys)], start):
                if (normalized := normalize_identifier(name)) != name:
                    self._add_variant(normalized.casefold(), index)
        self.name_count = start + len(keys)
        return bool(keys)

    def _add_variant(self, key: str, index: int) -> None:
        variants = self.variants.setdefault(key, set())
        if not variants:
            self.indexes.setdefault(key, index)
        elif self.indexes.get(key) in variants:
            del self.indexes[key]
        variants.add(index)

    def find_spellings(self, names: Sequence[str]) -> list[int]:
        """Return the index of each sensor whose normalized ID equals that of one of `names`."""
        keys = [normalize_identifier(name).casefold() for name in names]
        variants = (index for key in keys for index in self.variants.get(key, ()))
        return [*(self.indexes[key] for key in keys if key in self.indexes), *variants]


class NameTable:
    """The decoded part. A table that extends `previous` takes over its `index`, and both go on using it."""

    def __init__(self, part: bytes, previous: "NameTable | None" = None) -> None:
        count, self._body = _split_array(part)
        is_extension = previous is not None and part.startswith(previous._body, len(part) - len(self._body))
        if previous is None or not is_extension or previous.index.names is not previous.names:
            self.names: list[str] = msgspec.msgpack.decode(part, type=list[str])
            self.index: NameIndex = NameIndex(self.names)
            return
        added = _encode_header(count - len(previous.names)) + self._body[len(previous._body) :]
        self.names, self.index = (
            previous.names + msgspec.msgpack.decode(added, type=list[str]),
            previous.index,
        )
        self.index.names = self.names

    def encode_extension(self, added: Sequence[str]) -> bytes:
        """Return the part with `added` after the present names."""
        _, added_body = _split_array(msgspec.msgpack.encode(added))
        return b"".join([_encode_header(len(self.names) + len(added)), self._body, added_body])


def _encode_header(count: int) -> bytes:
    """MessagePack's array 32, which msgspec cannot write apart from the elements."""
    return b"\xdd" + count.to_bytes(4)


def _split_array(data: bytes) -> tuple[int, memoryview]:
    """Return a MessagePack array's length, and its elements."""
    size_bytes = {0xDC: 3, 0xDD: 5}.get(data[0], 1)
    count = int.from_bytes(data[1:size_bytes]) if size_bytes > 1 else data[0] & 0x0F
    return count, memoryview(data)[size_bytes:]
