"""A position in the event stream that every cloud node can check (journal/dispatch.md).

The nodes' streams can differ, and an event can arrive behind a reader's position. So a cursor holds the
digests of several prefixes of what was read, and a node resumes after the longest that equals its own.
That may repeat events, but skips none.
"""

import base64
import binascii
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError

# A cursor has a digest of the events up to each of these distances before its position.
REWIND_COUNTS = np.array([0, 4, 32, 256, 4096, 65536])
_FORMAT = 1
_CURSOR = np.dtype([("format", "u1"), ("position", "<u4"), ("digests", "<u8", len(REWIND_COUNTS))])

Digests = NDArray[np.uint64]
# Returns for each position i the sum of the hashes of the first i events, which identifies their set.
DigestReader = Callable[[NDArray[np.intp]], Digests]


def compute_event_hashes(*identities: NDArray[np.integer]) -> Digests:
    """Return a hash of each event, which the columns `identities` identify."""
    hashes = np.zeros(len(identities[0]), np.uint64)
    for column in identities:  # the mixing function of SplitMix64
        hashes += column.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
            hashes = (hashes ^ hashes >> np.uint64(shift)) * np.uint64(factor)
    return hashes


def encode_cursors(read_digests: DigestReader, positions: NDArray[np.integer]) -> list[str]:
    rows = np.zeros(len(positions), _CURSOR)
    rows["format"], rows["position"] = _FORMAT, positions
    rewound = np.maximum(positions[:, None] - REWIND_COUNTS, 0)
    rows["digests"] = read_digests(rewound.ravel()).reshape(rewound.shape)
    return [base64.urlsafe_b64encode(row.tobytes()).decode().rstrip("=") for row in rows]


def find_position(read_digests: DigestReader, event_count: int, cursor: str) -> int:
    """Return the number of the first events that the reader of `cursor` has certainly received."""
    try:
        data = base64.b64decode(cursor + "=", b"-_", validate=True)
    except (binascii.Error, ValueError):
        data = b""
    if len(data) != _CURSOR.itemsize or data[0] != _FORMAT:
        raise InputError(f"after = {cursor[:100]!r}: expected the `cursor` of an event or a page")
    row = np.frombuffer(data, _CURSOR)[0]
    positions = np.maximum(int(row["position"]) - REWIND_COUNTS, 0)
    is_shared = (positions <= event_count) & (
        read_digests(np.minimum(positions, event_count)) == row["digests"]
    )
    return int(positions[is_shared].max(initial=0))
