"""Byte strings of the log that only grow. They have chunks, so that no entry rewrites their history."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, count, takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.consensus import reader

# A chunk is sealed at this share of an entry's limit, 8 MiB. Each entry names every chunk, so they are few.
SEALED_SIZE_DIVISOR = 32
SPARE_SIZE_DIVISOR = 4


@dataclass(frozen=True)
class ChunkedPart:
    """`chunks` are the parts `name`, `name`_1, `name`_2, ... Only the last one changes.

    Invariant: the bytes of one `append_bytes` are in one chunk.
    """

    name: str
    chunks: tuple[bytes, ...] = ()

    @cached_property
    def offsets(self) -> list[int]:
        """The start of each chunk, and the total size."""
        return [0, *accumulate(map(len, self.chunks))]

    def list_stored_names(self, state: ClusterState) -> list[str]:
        return list(takewhile(state.log.has_part, map(self._format_name, count())))

    def read_chunks(self, state: ClusterState) -> "ChunkedPart":
        return ChunkedPart(self.name, tuple(map(state.log.get_part, self.list_stored_names(state))))

    def append_bytes(self, data: bytes) -> "ChunkedPart":
        if self.chunks and len(self.chunks[-1]) < reader.MAX_ENTRY_SIZE_BYTES // SEALED_SIZE_DIVISOR:
            return ChunkedPart(self.name, (*self.chunks[:-1], self.chunks[-1] + data))
        return ChunkedPart(self.name, (*self.chunks, data))

    def get_parts(self, stored: "ChunkedPart") -> dict[str, object]:
        """Return the parts that turn the earlier `stored` into this."""
        start = count_shared_chunks(stored.chunks, self.chunks)
        return {self._format_name(index): data for index, data in enumerate(self.chunks[start:], start)}

    def _format_name(self, index: int) -> str:
        return f"{self.name}_{index}" if index else self.name


class JoinedChunks:
    """`data` is the concatenation of `chunks`. If they extend `previous`, only the new bytes are copied."""

    def __init__(self, chunks: Sequence[bytes], previous: "JoinedChunks | None" = None) -> None:
        self.chunks, size, offset = chunks, sum(map(len, chunks)), 0
        buffer = previous._take_buffer(chunks, size) if previous else None
        if buffer is None or previous is None:
            buffer = np.empty(size + size // SPARE_SIZE_DIVISOR, np.uint8)
        else:
            offset = len(previous.data)
        for chunk, stop in zip(chunks, accumulate(map(len, chunks)), strict=True):
            if stop > offset:
                buffer[offset:stop], offset = np.frombuffer(chunk, np.uint8)[offset - stop :], stop
        self.data: NDArray[np.uint8] = buffer[:size]
        self.data.flags.writeable = False
        self._buffers: list[NDArray[np.uint8]] = [buffer]

    def _take_buffer(self, chunks: Sequence[bytes], size: int) -> NDArray[np.uint8] | None:
        """Invariant: at most one successor, in any thread, writes behind `data`, since `pop` is atomic."""
        try:
            buffer = self._buffers.pop() if are_chunks_extended(self.chunks, chunks) else None
        except IndexError:
            return None
        return buffer if buffer is not None and size <= len(buffer) else None


def count_shared_chunks(first: Sequence[bytes], second: Sequence[bytes]) -> int:
    return sum(takewhile(bool, map(bytes.__eq__, first, second)))


def are_chunks_extended(held: Sequence[bytes], chunks: Sequence[bytes]) -> bool:
    """Return whether the concatenation of `chunks` starts with that of `held`."""
    start = count_shared_chunks(held, chunks)
    return b"".join(chunks[start:]).startswith(b"".join(held[start:]))


def are_rows_extended(held: NDArray[Any], rows: NDArray[Any]) -> bool:
    """Return whether both are from one buffer of JoinedChunks, so that `rows` start with `held`."""
    return len(held) <= len(rows) and held.ctypes.data == rows.ctypes.data
