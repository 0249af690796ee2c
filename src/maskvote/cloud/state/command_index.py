"""The entry of each committed command by its ID.

The latest IDs are in `Operations`, which each command rewrites. The others are lines of an archive.
"""

from collections.abc import Iterator

import msgspec

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations
from maskvote.cloud.state.part_chunks import ChunkedPart

# A line is a newline, the ID as a JSON string, a space, and the entry's index. The oldest is first.
ARCHIVE = ChunkedPart("command_ids1")
MAX_RECENT_COMMAND_COUNT = 256


def find_command_index(state: ClusterState, command_id: str) -> int | None:
    if (index := state.read_part(OPERATIONS_PART, Operations).command_indexes.get(command_id)) is not None:
        return index
    prefix = _encode_prefix(command_id)
    for chunk in ARCHIVE.read_chunks(state).chunks:
        if (start := chunk.find(prefix)) >= 0:
            stop = chunk.find(b"\n", start + 1)
            return int(chunk[start + len(prefix) : stop if stop >= 0 else None])
    return None


def iterate_commands(state: ClusterState) -> Iterator[tuple[str, int]]:
    """Yield each command's ID and entry index, newest first."""
    chunks = ARCHIVE.read_chunks(state).chunks
    yield from reversed(state.read_part(OPERATIONS_PART, Operations).command_indexes.items())
    for chunk in reversed(chunks):
        stop = len(chunk)
        while (start := chunk.rfind(b"\n", 0, stop)) >= 0:
            text, _, index = chunk[start:stop].rpartition(b" ")
            yield msgspec.json.decode(text, type=str), int(index)
            stop = start


def build_index_parts(state: ClusterState, operations: Operations, command_id: str) -> dict[str, object]:
    """Return the parts that store `operations`, with the next entry as that of `command_id`."""
    indexes, parts = operations.command_indexes, {}
    if len(indexes) >= MAX_RECENT_COMMAND_COUNT:
        lines, archive = (
            (_encode_prefix(key) + b"%d" % indexes[key] for key in indexes),
            ARCHIVE.read_chunks(state),
        )
        parts, indexes = archive.append_bytes(b"".join(lines)).get_parts(archive), {}
    indexes = indexes | {command_id: state.log.next_index}
    return parts | {OPERATIONS_PART: msgspec.structs.replace(operations, command_indexes=indexes)}


def _encode_prefix(command_id: str) -> bytes:
    return b"\n%b " % msgspec.json.encode(command_id)
