"""Stores a change of a large part as a patch, so that it costs its own size (journal/part-patches.md).

The part NAME is its stored base, with the stored parts NAME+1, NAME+2, ... applied in turn. Replication,
repair and backups see only stored parts, which are immutable and named by their hashes.

A part from 4 KiB on, other than the topology, changes by patches: parts named `NAME+1`, `NAME+2`, ..., which
list ranges of their predecessor and new bytes. A new patch absorbs earlier ones under 128 KiB. A part is
stored whole again once it has 24 patches, they double its size, or one change exceeds half of it.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from itertools import count, takewhile

import msgspec

from maskvote.consensus.chain import compute_hash
from maskvote.protocol.byte_patches import Patch, apply_patch, compose_patches, create_patch

SEPARATOR = "+"
MIN_PATCHED_SIZE_BYTES = 4 * 2**10
# A new patch absorbs a predecessor that is small, or at most this many times as large, but no sealed one.
# An entry thus names few patches, and carries less than twice the sealed size beyond its own change.
GROWTH_FACTOR, SMALL_PATCH_SIZE_BYTES, SEALED_PATCH_SIZE_BYTES = 8, 2**10, 2**17
# Beyond this the part is stored whole again. That takes over 50,000 single enrollments.
MAX_PATCH_COUNT = 24


@dataclass(frozen=True)
class Layer:
    """A base, or a patch on `parent`. `hash` identifies the resulting bytes, which may have other hashes."""

    hash: bytes
    data: bytes
    parent: "Layer | None" = None

    def list_layers(self) -> list["Layer"]:
        return [self] if self.parent is None else [*self.parent.list_layers(), self]

    def decode_patch(self) -> Patch:
        return msgspec.msgpack.decode(self.data, type=Patch)

    @cached_property
    def total_patch(self) -> Patch:
        """The patch from the base."""
        if self.parent is None:
            return [(0, len(self.data))]
        return compose_patches(self.parent.total_patch, self.decode_patch())


def _get_layer_name(name: str, index: int) -> str:
    return f"{name}{SEPARATOR}{index}" if index else name


def select_layers(part_hashes: Mapping[str, bytes], name: str) -> dict[str, bytes]:
    """Return the hashes of the stored parts that make up part `name`, the base first."""
    layer_names = takewhile(part_hashes.__contains__, (_get_layer_name(name, index) for index in count()))
    return {layer_name: part_hashes[layer_name] for layer_name in layer_names}


class PatchedParts(Mapping[str, bytes]):
    """An entry's parts by name. Each is assembled at its first use, or shared with `previous`."""

    def __init__(
        self,
        part_hashes: Mapping[str, bytes],
        stored: Mapping[bytes, bytes],
        previous: "PatchedParts | None" = None,
    ) -> None:
        self._tops: dict[str, Layer] = {}
        for name in (name for name in part_hashes if SEPARATOR not in name):
            earlier = None if previous is None else previous._tops.get(name)
            known = {layer.hash: layer for layer in earlier.list_layers()} if earlier else {}
            top: Layer | None = None
            for part_hash in select_layers(part_hashes, name).values():
                layer_hash = part_hash if top is None else compute_hash(top.hash + part_hash)
                top = self._tops[name] = known.get(layer_hash) or Layer(layer_hash, stored[part_hash], top)
        self.hashes = {name: top.hash for name, top in self._tops.items()}
        assembled = {} if previous is None else previous._assembled
        self._assembled: dict[bytes, bytes] = {
            top_hash: assembled[top_hash] for top_hash in self.hashes.values() if top_hash in assembled
        }

    def __getitem__(self, name: str) -> bytes:
        if (top := self._tops[name]).parent is None:
            return top.data
        if top.hash not in self._assembled:
            self._assembled[top.hash] = apply_patch(top.list_layers()[0].data, top.total_patch)
        return self._assembled[top.hash]

    def __contains__(self, name: object) -> bool:
        return name in self._tops

    def __iter__(self) -> Iterator[str]:
        return iter(self._tops)

    def __len__(self) -> int:
        return len(self._tops)

    def replace_part(self, name: str, data: bytes | None) -> dict[str, bytes | None]:
        """Return the stored parts that make `data` the base of part `name`. None removes a part."""
        return self._replace_layers(name, 0, data)

    def patch_part(self, name: str, data: bytes, min_size_bytes: int) -> dict[str, bytes | None]:
        """Like `replace_part`, but with a patch if the part is large and the change is small."""
        if name not in self._tops or len(data) < min_size_bytes:
            return self.replace_part(name, data)
        if data == self[name]:
            return {}
        patch, layers = create_patch(self[name], data), self._tops[name].list_layers()
        if 2 * len(encoded := msgspec.msgpack.encode(patch)) > len(data):
            return self.replace_part(name, data)
        while len(layers) > 1 and len(layers[-1].data) < min(
            max(GROWTH_FACTOR * len(encoded), SMALL_PATCH_SIZE_BYTES), SEALED_PATCH_SIZE_BYTES
        ):
            encoded = msgspec.msgpack.encode(patch := compose_patches(layers.pop().decode_patch(), patch))
        stored_size_bytes = len(encoded) + sum(len(layer.data) for layer in layers)
        if len(layers) > MAX_PATCH_COUNT or stored_size_bytes > 2 * len(data):
            return self.replace_part(name, data)
        return self._replace_layers(name, len(layers), encoded)

    def _replace_layers(self, name: str, index: int, data: bytes | None) -> dict[str, bytes | None]:
        layer_count = len(self._tops[name].list_layers()) if name in self._tops else 0
        later_names = (_get_layer_name(name, later) for later in range(index + 1, layer_count))
        return {_get_layer_name(name, index): data, **dict.fromkeys(later_names)}
