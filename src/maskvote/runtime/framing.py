"""Length-prefixed frames on a byte stream. An empty frame is a keepalive."""

import msgspec

PREFIX_SIZE_BYTES = 4
KEEPALIVE_FRAME = bytes(PREFIX_SIZE_BYTES)
# Asks for a keepalive, since the peer's own interval follows its timeout, which may be longer.
PROBE_BODY = msgspec.msgpack.encode(None)

_ENCODER = msgspec.msgpack.Encoder()


def encode_frame(message: object) -> bytearray:
    frame = bytearray(PREFIX_SIZE_BYTES)
    _ENCODER.encode_into(message, frame, PREFIX_SIZE_BYTES)
    frame[:PREFIX_SIZE_BYTES] = (len(frame) - PREFIX_SIZE_BYTES).to_bytes(PREFIX_SIZE_BYTES)
    return frame


class FrameReader:
    def __init__(self, max_size_bytes: int) -> None:
        self._max_size_bytes = max_size_bytes
        self._buffer = bytearray()

    @property
    def has_partial_frame(self) -> bool:
        return bool(self._buffer)

    def read_frames(self, data: bytes) -> list[bytearray]:
        """Return the non-empty frames that `data` completes. Raise ValueError at an oversized prefix."""
        buffer, frames = self._buffer, []
        buffer += data
        while len(buffer) >= PREFIX_SIZE_BYTES:
            size_bytes = int.from_bytes(buffer[:PREFIX_SIZE_BYTES])
            if size_bytes > self._max_size_bytes:
                raise ValueError(f"a frame of {size_bytes} bytes exceeds the limit of {self._max_size_bytes}")
            end = PREFIX_SIZE_BYTES + size_bytes
            if len(buffer) < end:
                break
            if size_bytes:
                frames.append(buffer[PREFIX_SIZE_BYTES:end])
            del buffer[:end]
        return frames
