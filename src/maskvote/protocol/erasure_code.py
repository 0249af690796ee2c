"""The systematic Cauchy Reed-Solomon code of broadcasts (broadcast.md), computed by PyECLib's ISA-L."""

import math
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

from pyeclib.ec_iface import ECDriver

ROW_COUNT = 256  # fragments per block, one for each element of GF(2^8)
MAX_SOURCE_COUNT, MAX_BLOCK_COUNT = 128, 16


class Layout(NamedTuple):
    """An object is padded with zeros to `block_count` blocks of `source_count` fragments each."""

    size_bytes: int
    fragment_size_bytes: int
    block_count: int
    source_count: int


def compute_layout(size_bytes: int, fragment_size_bytes: int) -> Layout:
    """Raise ValueError unless the object has 1 to MAX_BLOCK_COUNT blocks."""
    if not 0 < fragment_size_bytes <= size_bytes <= fragment_size_bytes * MAX_SOURCE_COUNT * MAX_BLOCK_COUNT:
        raise ValueError(f"no layout has {size_bytes=} and {fragment_size_bytes=}")
    fragment_count = math.ceil(size_bytes / fragment_size_bytes)
    block_count = math.ceil(fragment_count / MAX_SOURCE_COUNT)
    return Layout(size_bytes, fragment_size_bytes, block_count, math.ceil(fragment_count / block_count))


def select_layout(size_bytes: int, max_fragment_bytes: int) -> Layout:
    """Return the layout with the fewest fragments, and then the least padding."""
    return compute_layout(size_bytes, math.ceil(size_bytes / math.ceil(size_bytes / max_fragment_bytes)))


def encode_fragments(data: bytes, layout: Layout) -> list[bytes]:
    """Return all fragments by index. The blocks alternate, so a burst of losses affects them equally."""
    block_bytes = layout.source_count * layout.fragment_size_bytes
    padded, driver = data.ljust(layout.block_count * block_bytes, b"\0"), _create_driver(layout.source_count)
    blocks = [driver.encode(padded[i : i + block_bytes]) for i in range(0, len(padded), block_bytes)]
    return [block[row][-layout.fragment_size_bytes :] for row in range(ROW_COUNT) for block in blocks]


class FragmentSet:
    """Collects the fragments of one object. Any `source_count` distinct ones determine their block."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._blocks: list[dict[int, bytes]] = [{} for _ in range(layout.block_count)]
        self.missing_count = layout.block_count * layout.source_count

    def add_fragment(self, index: int, fragment: bytes) -> None:
        """Ignore a fragment that is repeated or superfluous, or has an invalid index or size."""
        layout = self._layout
        row, block_index = divmod(index, layout.block_count)
        block = self._blocks[block_index]
        is_valid = row < ROW_COUNT and len(fragment) == layout.fragment_size_bytes
        if is_valid and row not in block and len(block) < layout.source_count:
            block[row] = fragment
            self.missing_count -= 1

    def decode_object(self) -> bytes:
        """`missing_count` must be 0."""
        layout = self._layout
        return b"".join(_decode_block(block, layout) for block in self._blocks)[: layout.size_bytes]


def _decode_block(fragments: Mapping[int, bytes], layout: Layout) -> bytes:
    headers = _list_headers(layout.source_count, layout.fragment_size_bytes)
    return _create_driver(layout.source_count).decode([headers[row] + fragments[row] for row in fragments])


@lru_cache(maxsize=8)
def _create_driver(source_count: int) -> ECDriver:
    return ECDriver(k=source_count, m=ROW_COUNT - source_count, ec_type="isa_l_rs_cauchy")


@lru_cache(maxsize=8)
def _list_headers(source_count: int, fragment_size_bytes: int) -> list[bytes]:
    """The library's 80-byte headers do not depend on the data, so they are not transmitted."""
    fragments = _create_driver(source_count).encode(bytes(source_count * fragment_size_bytes))
    return [fragment[:-fragment_size_bytes] for fragment in fragments]
