"""Keyed check values, with which one sensor recognizes an object's fragments (broadcast.md).

A check is linear over the code's field, so those of the data rows determine that of every row.
"""

import hmac
from functools import cache

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.erasure_code import ROW_COUNT, Layout

KEY_SIZE_BYTES, CHECK_SIZE_BYTES = 3, 2
_FIELD_POLYNOMIAL = 0x11D
_COLUMNS_PER_DIGEST = 32 // CHECK_SIZE_BYTES


class FragmentChecks(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`values` has the check of each data row, block by block. No other sensor may learn `key`."""

    layout: Layout
    key: bytes
    values: bytes

    def is_fragment_valid(self, index: int, fragment: bytes) -> bool:
        layout, (products, inverses) = self.layout, _build_field_tables()
        row, block_index = divmod(index, layout.block_count)
        if row >= ROW_COUNT or len(fragment) != layout.fragment_size_bytes:
            return False
        values = np.frombuffer(self.values, np.uint8).reshape(layout.block_count, -1, CHECK_SIZE_BYTES)
        if row < layout.source_count:
            expected = values[block_index, row]
        else:
            factors = inverses[row ^ np.arange(layout.source_count)]
            expected = np.bitwise_xor.reduce(products[factors[:, None], values[block_index]])
        return _compute_values(self.key, fragment, len(fragment)) == bytes(expected)


def compute_checks(data: bytes, layout: Layout, key: bytes) -> FragmentChecks:
    padded = data.ljust(layout.block_count * layout.source_count * layout.fragment_size_bytes, b"\0")
    return FragmentChecks(layout, key, _compute_values(key, padded, layout.fragment_size_bytes))


def _compute_values(key: bytes, rows: bytes, row_size_bytes: int) -> bytes:
    """Return each row's inner products with CHECK_SIZE_BYTES pseudorandom vectors."""
    offsets = range(0, row_size_bytes, _COLUMNS_PER_DIGEST)
    stream = b"".join(hmac.digest(key, offset.to_bytes(2), "sha256") for offset in offsets)
    factors = np.frombuffer(stream, np.uint8).reshape(-1, CHECK_SIZE_BYTES)[:row_size_bytes]
    elements = np.frombuffer(rows, np.uint8).reshape(-1, row_size_bytes, 1)
    return bytes(np.bitwise_xor.reduce(_build_field_tables()[0][elements, factors], axis=1).ravel())


@cache
def _build_field_tables() -> tuple[NDArray[np.uint8], NDArray[np.uint8]]:
    """Return the products uint8[256, 256] and the inverses uint8[256] of GF(2^8)."""
    elements, products = np.arange(256), np.zeros((256, 256), np.int64)
    multiples = elements
    for bit in range(8):
        products ^= np.outer(multiples, elements >> bit & 1)
        multiples = multiples << 1 ^ _FIELD_POLYNOMIAL * (multiples >> 7)
    return products.astype(np.uint8), (products == 1).argmax(1).astype(np.uint8)
