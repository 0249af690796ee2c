"""Encodes and sends large replies in slices, between which the node handles its other events."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable, Iterator
from itertools import chain, islice
from typing import TypeVar

import msgspec
from aiohttp import web

# Each yield may wait for a slice of other work, so a task yields by elapsed time and not by item count.
SLICE_DURATION_S = 0.005
BATCH_ITEM_COUNT, WRITE_SIZE_BYTES = 1024, 2**20
# A larger reply is sent while it is built, since a client gives up on a node that stays silent.
MAX_BUFFERED_SIZE_BYTES = 16 * 2**20
_FIELD_MARKER = b"\0"  # JSON has it only as an escape sequence.

ItemT = TypeVar("ItemT")


async def iterate_in_slices(items: Iterable[ItemT]) -> AsyncIterator[ItemT]:
    slice_end_s = time.monotonic() + SLICE_DURATION_S
    for item in items:
        yield item
        if time.monotonic() >= slice_end_s:
            await asyncio.sleep(0)
            slice_end_s = time.monotonic() + SLICE_DURATION_S


def encode_json_pieces(value: object) -> Iterator[bytes]:
    """Yield the JSON of `value`. An iterator becomes an array, whose items need not all exist at once."""
    if isinstance(value, list | Iterator):
        items, separator = iter(value), b""
        yield b"["
        while batch := list(islice(items, BATCH_ITEM_COUNT)):
            yield separator + msgspec.json.encode(batch)[1:-1]
            separator = b","
        yield b"]"
    elif isinstance(value, msgspec.Struct):
        large = {
            name: field
            for name, field in msgspec.structs.asdict(value).items()
            if isinstance(field, Iterator) or (isinstance(field, list) and len(field) > BATCH_ITEM_COUNT)
        }
        marked = msgspec.structs.replace(value, **dict.fromkeys(large, msgspec.Raw(_FIELD_MARKER)))
        *prefixes, suffix = msgspec.json.encode(marked).split(_FIELD_MARKER)
        for prefix, field in zip(prefixes, large.values(), strict=True):
            yield prefix
            yield from encode_json_pieces(field)
        yield suffix
    else:
        yield msgspec.json.encode(value)


def create_streamed_response(
    pieces: Iterable[bytes], size_bytes: int | None, content_type: str
) -> web.Response:
    writes = (
        piece[start : start + WRITE_SIZE_BYTES]
        for piece in pieces
        for start in range(0, len(piece), WRITE_SIZE_BYTES)
    )
    if size_bytes is None:
        return web.Response(body=iterate_in_slices(writes), headers={"Content-Type": content_type})
    body = b"".join(writes) if size_bytes <= WRITE_SIZE_BYTES else iterate_in_slices(writes)
    return web.Response(body=body, headers={"Content-Length": str(size_bytes), "Content-Type": content_type})


async def create_json_response(value: object) -> web.Response:
    remaining, pieces, size_bytes = encode_json_pieces(value), [], 0
    async for piece in iterate_in_slices(remaining):
        pieces.append(piece)
        if (size_bytes := size_bytes + len(piece)) > MAX_BUFFERED_SIZE_BYTES:
            return create_streamed_response(chain(pieces, remaining), None, "application/json")
    return create_streamed_response(pieces, size_bytes, "application/json")
