"""An integer-only range coder for bit planes: bit vectors of a known length (docs/reference/mask-codec.md).

Each plane has one probability, and is coded 8 bits to a symbol. That takes an eighth of the steps of a binary
coder, and leaves everything else to NumPy.
"""

from bisect import bisect_right
from functools import cache
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

PROBABILITY_COUNT = 32
_INITIAL_RANGE, _MIN_RANGE = (1 << 32) - 1, 1 << 24
_FREQUENCY_SCALE = 1 << 16
# (weight of a 0, weight of a 1) by probability index. Squares make the steps finer near 0 and 1.
_BIT_WEIGHTS = [
    ((2 * (PROBABILITY_COUNT - index) - 1) ** 2, (2 * index + 1) ** 2) for index in range(PROBABILITY_COUNT)
]

# (cumulative frequencies, which end with the total; frequencies), by symbol
_Table = tuple[list[int], list[int]]
_UNIFORM_TABLE: _Table = (list(range(PROBABILITY_COUNT + 1)), [1] * PROBABILITY_COUNT)


@cache
def _get_table(probability_index: int, bit_count: int) -> _Table:
    """Return the frequencies of all symbols of `bit_count` independent bits."""
    zero_weight, one_weight = _BIT_WEIGHTS[probability_index]
    by_one_count = []
    for one_count in range(bit_count + 1):
        frequency = _FREQUENCY_SCALE
        for weight in [one_weight] * one_count + [zero_weight] * (bit_count - one_count):
            frequency = frequency * weight // (zero_weight + one_weight)
        by_one_count.append(max(1, frequency))
    frequencies = [by_one_count[symbol.bit_count()] for symbol in range(1 << bit_count)]
    return [0, *accumulate(frequencies)], frequencies


def _select_probability(bits: NDArray[np.bool_]) -> int:
    """Return the lowest index whose upper boundary is not below the share of ones in `bits`."""
    one_count = int(np.count_nonzero(bits))
    zero_count, index = len(bits) - one_count, 0
    while one_count * (PROBABILITY_COUNT - index - 1) ** 2 > zero_count * (index + 1) ** 2:
        index += 1
    return index


class PlaneEncoder:
    def __init__(self) -> None:
        self._low, self._range, self._size_bytes = 0, _INITIAL_RANGE, 4  # An unbounded `low` has no carries.

    def write_plane(self, bits: NDArray[np.bool_]) -> None:
        """Append `bits` bool[n]. An empty plane takes no space."""
        if not len(bits):
            return
        index, symbols = _select_probability(bits), np.packbits(bits, bitorder="little").tobytes()
        whole_count, remaining_bit_count = divmod(len(bits), 8)
        self._write_symbols(bytes([index]), _UNIFORM_TABLE)
        self._write_symbols(symbols[:whole_count], _get_table(index, 8))
        self._write_symbols(symbols[whole_count:], _get_table(index, remaining_bit_count))

    def get_code(self) -> bytes:
        """The decoder supplies the trailing zero bytes."""
        code = -(-self._low // _MIN_RANGE) * _MIN_RANGE
        return code.to_bytes(self._size_bytes).rstrip(b"\0")

    def _write_symbols(self, symbols: bytes, table: _Table) -> None:
        starts, frequencies = table
        low, span, shift, total = 0, self._range, 0, starts[-1]
        for symbol in symbols:
            unit = span // total
            low += unit * starts[symbol]
            span = unit * frequencies[symbol]
            while span < _MIN_RANGE:
                low, span, shift = low << 8, span << 8, shift + 8
        self._low, self._range = (self._low << shift) + low, span
        self._size_bytes += shift // 8


class PlaneDecoder:
    """Raises ValueError unless `code` is exactly what PlaneEncoder writes for the planes that are read."""

    def __init__(self, code: bytes) -> None:
        self._code, self._position = code, 4
        self._offset, self._range = int.from_bytes(code[:4].ljust(4, b"\0")), _INITIAL_RANGE

    def read_plane(self, bit_count: int) -> NDArray[np.bool_]:
        """Return the next plane, bool[bit_count]."""
        if not bit_count:
            return np.zeros(0, np.bool_)
        (index,) = self._read_symbols(1, _UNIFORM_TABLE)
        symbols = self._read_symbols(bit_count // 8, _get_table(index, 8))
        if bit_count % 8:
            symbols += self._read_symbols(1, _get_table(index, bit_count % 8))
        bits = np.unpackbits(np.frombuffer(symbols, np.uint8), count=bit_count, bitorder="little").view(
            np.bool_
        )
        if _select_probability(bits) != index:
            raise ValueError(
                f"encoded levels are damaged: a plane does not fit its probability index {index}"
            )
        return bits

    def check_end(self) -> None:
        """The encoder ends at the first multiple of _MIN_RANGE in the final interval."""
        code = self._code
        if len(code) > self._position - 3 or code.endswith(b"\0") or self._offset >= _MIN_RANGE:
            raise ValueError(f"encoded levels with {len(code)} code bytes are truncated, padded or damaged")

    def _read_symbols(self, count: int, table: _Table) -> bytearray:
        starts, frequencies = table
        offset, span, position, total = self._offset, self._range, self._position, starts[-1]
        code, symbols = self._code.ljust(position + 3 * count, b"\0"), bytearray()
        try:
            for _ in range(count):
                unit = span // total
                symbol = bisect_right(starts, offset // unit) - 1
                offset -= unit * starts[symbol]
                span = unit * frequencies[symbol]
                while span < _MIN_RANGE:
                    offset, span, position = offset << 8 | code[position], span << 8, position + 1
                symbols.append(symbol)
        except IndexError:
            raise ValueError(
                f"encoded levels are damaged: the code is out of range at byte {position}"
            ) from None
        self._offset, self._range, self._position = offset, span, position
        return symbols
