"""A vote's payload, which is its bits and an optional threshold statistic, and the states of a vote."""

import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

STATISTIC_DTYPE = np.dtype(">f2")
STATISTIC_SIZE_BYTES = STATISTIC_DTYPE.itemsize


def is_payload_size_valid(size_bytes: int, vote_size_bytes: int) -> bool:
    return size_bytes - vote_size_bytes in (0, STATISTIC_SIZE_BYTES)


def append_statistic(bits: bytes, statistic: float | None) -> bytes:
    return bits if statistic is None else bits + struct.pack(">e", statistic)


def split_payloads(payloads: Sequence[bytes], vote_size_bytes: int) -> tuple[NDArray[np.uint8], bytes]:
    """Return the bits uint8[n, vote_size_bytes] and the n statistics, of which an absent one is NaN."""
    size_bytes = vote_size_bytes + STATISTIC_SIZE_BYTES
    data = b"".join([payload.ljust(size_bytes, b"\xff") for payload in payloads])
    rows = np.frombuffer(data, np.uint8).reshape(len(payloads), size_bytes)
    return rows[:, :vote_size_bytes], rows[:, vote_size_bytes:].tobytes()


def decode_statistics(data: bytes) -> NDArray[np.float16]:
    return np.frombuffer(data, STATISTIC_DTYPE).astype(np.float16)


class VoteStatus(IntEnum):
    """A gateway's answer to a vote. RECEIVED (one durable copy) and SAVED (two) are acknowledgments."""

    RECEIVED = 1
    SAVED = 2
    WRONG_ROUND = 3
    CONFLICT = 4
    MALFORMED = 5
    NOT_INVITED = 6
    UNAVAILABLE = 7


class Outcome(IntEnum):
    """What became of an acknowledged vote. UNKNOWN is for one that is too old for the gateway to resolve."""

    PENDING = 0
    COUNTED = 1
    LATE = 2
    LOST = 3
    UNKNOWN = 4


class UncountedVote(msgspec.Struct, frozen=True, array_like=True, order=True):
    round_number: int
    sensor_index: Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
    outcome: Outcome
