"""Unsigned LEB128 integers, and a cursor for reading payloads. Truncated input raises ValueError."""


def encode_varint(value: int) -> bytes:
    data = b""
    while value > 0x7F:
        data += (value & 0x7F | 0x80).to_bytes()
        value >>= 7
    return data + value.to_bytes()


def encode_varints(*values: int) -> bytes:
    return b"".join(map(encode_varint, values))


def encode_signed_varint(value: int) -> bytes:
    """Zigzag coding: 0, -1, 1, -2, ... become 0, 1, 2, 3, ..."""
    return encode_varint(2 * value if value >= 0 else -2 * value - 1)


class PayloadReader:
    __slots__ = ("_data", "_position")

    def __init__(self, data: bytes, position: int = 0) -> None:
        self._data, self._position = data, position

    @property
    def is_at_end(self) -> bool:
        return self._position >= len(self._data)

    def read_varint(self, bit_count: int = 32) -> int:
        """The value must be below 2**bit_count."""
        value = shift = 0
        while self._position < len(self._data) and shift < bit_count:
            byte = self._data[self._position]
            self._position += 1
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and not value >> bit_count:
                return value
            shift += 7
        raise ValueError(
            f"the varint before offset {self._position} is truncated or has more than {bit_count} bits"
        )

    def read_signed_varint(self) -> int:
        value = self.read_varint(33)
        return ~(value >> 1) if value & 1 else value >> 1

    def read_bytes(self, size_bytes: int) -> bytes:
        start, self._position = self._position, self._position + size_bytes
        if self._position > len(self._data):
            raise ValueError(f"the payload has {len(self._data)} bytes, expected at least {self._position}")
        return self._data[start : self._position]

    def read_byte(self) -> int:
        return self.read_bytes(1)[0]

    def read_rest(self) -> bytes:
        return self.read_bytes(len(self._data) - self._position)

    def check_end(self) -> None:
        if not self.is_at_end:
            raise ValueError(f"the payload has {len(self._data)} bytes, expected {self._position}")
