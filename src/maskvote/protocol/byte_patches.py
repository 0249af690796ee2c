"""Describes a byte string by ranges of its predecessor and new bytes, so that a change costs its own size.

The structure of a MessagePack value only suggests which ranges to compare. Any bytes give a correct patch.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from itertools import accumulate, chain
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

Offset = Annotated[int, msgspec.Meta(ge=0)]
Span = tuple[Offset, Offset]  # start, and exclusive stop
# The result is the concatenation of the pieces: spans of the base, literal bytes, and counts of zero bytes.
# msgspec 0.23 crashes if that integer has a constraint, so apply_patch checks it.
Piece = Span | bytes | int
Patch = list[Piece]

SPAN_SIZE_BYTES = 12  # Encoded, with the next literal's header. A shorter match stays in the literal.
ANCHOR_SIZE_BYTES, MAX_TARGET_SIZE_BYTES = 16, 2**30
# The elements of a container are compared one by one if they have this mean size.
MIN_ELEMENT_SIZE_BYTES, MAX_NESTING_DEPTH = 64, 8
# A search takes about 20 us. A patch that needs more has the remaining differences as literals.
MAX_SEARCH_COUNT = 8192
# An aligned comparison of at most this cost needs no search for insertions and deletions.
SUFFICIENT_SIZE_BYTES = 256
# By a MessagePack value's first byte: binaries, arrays and maps with a length field.
_HEADER_SIZES_BYTES = {0xC4: 2, 0xC5: 3, 0xC6: 5, 0xDC: 3, 0xDD: 5, 0xDE: 3, 0xDF: 5}
_ARRAY_MARKERS, _MAP_MARKERS = {*range(0x90, 0xA0), 0xDC, 0xDD}, {*range(0x80, 0x90), 0xDE, 0xDF}


def create_patch(base: bytes, target: bytes) -> Patch:
    pieces = _join_pieces(_Comparison(base, target).compare_values((0, len(base)), (0, len(target)), 0))
    return list(filter(_get_length, chain.from_iterable(map(_extract_zeros, pieces))))


def apply_patch(base: bytes, patch: Patch) -> bytes:
    """A span beyond the base is cut off, so the receiver of a patch must verify a hash of the result."""
    lengths = list(map(_get_length, patch))
    if min(lengths, default=0) < 0 or sum(lengths) > MAX_TARGET_SIZE_BYTES:
        raise ValueError(f"a patch has a negative length, or gives over {MAX_TARGET_SIZE_BYTES} bytes")
    view = memoryview(base)
    return b"".join(
        [view[piece[0] : piece[1]] if isinstance(piece, tuple) else bytes(piece) for piece in patch]
    )


def compose_patches(first: Patch, second: Patch) -> Patch:
    """Return one patch with the effect of `first`, followed by `second`."""
    starts, composed = [0, *accumulate(map(_get_length, first))], Patch()
    for piece in second:
        if not isinstance(piece, tuple):
            composed.append(piece)
            continue
        start, stop = piece
        low, high = bisect_right(starts, start) - 1, bisect_right(starts, stop - 1) - 1
        selected = first[low : high + 1]
        selected[-1] = _slice_piece(selected[-1], 0, stop - starts[high])
        selected[0] = _slice_piece(selected[0], start - starts[low], _get_length(selected[0]))
        composed += selected
    return _join_pieces(composed)


def measure_patch(patch: Patch) -> int:
    """Return about the size of its MessagePack encoding."""
    return sum(len(piece) if isinstance(piece, bytes) else SPAN_SIZE_BYTES for piece in patch)


def _get_length(piece: Piece) -> int:
    if isinstance(piece, tuple):
        return piece[1] - piece[0]
    return piece if isinstance(piece, int) else len(piece)


def _slice_piece(piece: Piece, start: int, stop: int) -> Piece:
    if isinstance(piece, tuple):
        return piece[0] + start, piece[0] + stop
    return stop - start if isinstance(piece, int) else piece[start:stop]


def _find_unmarked_spans(is_marked: NDArray[np.bool_]) -> list[Span] | None:
    """Return those that are worth a piece, or None if too many bytes are marked."""
    if np.count_nonzero(is_marked) > len(is_marked) // SPAN_SIZE_BYTES + ANCHOR_SIZE_BYTES:
        return None
    bounds = np.concatenate([[-1], np.flatnonzero(is_marked), [len(is_marked)]])
    rows = np.flatnonzero(np.diff(bounds) > SPAN_SIZE_BYTES)
    return list(zip((bounds[rows] + 1).tolist(), bounds[rows + 1].tolist(), strict=True))


def _extract_zeros(piece: Piece) -> Iterator[Piece]:
    """A column that is stored without its trailing zeros grows by many of them."""
    offset = 0
    if isinstance(piece, bytes) and len(piece) > SUFFICIENT_SIZE_BYTES:
        for start, stop in _find_unmarked_spans(np.frombuffer(piece, np.uint8) > 0) or ():
            yield from (piece[offset:start], stop - start)
            offset = stop
    yield _slice_piece(piece, offset, _get_length(piece))


def _join_pieces(pieces: Iterable[Piece]) -> Patch:
    """Drop the empty pieces, and merge adjacent literals and contiguous spans."""
    joined, literals = Patch(), list[bytes]()
    for piece in filter(_get_length, pieces):
        if isinstance(piece, bytes):
            literals.append(piece)
        elif literals:
            joined += (b"".join(literals), piece)
            literals = []
        elif (
            joined
            and isinstance(piece, tuple)
            and isinstance(last := joined[-1], tuple)
            and last[1] == piece[0]
        ):
            joined[-1] = last[0], piece[1]
        else:
            joined.append(piece)
    return [*joined, b"".join(literals)] if literals else joined


def _skip_header(data: bytes, span: Span) -> Span:
    start, stop = span
    return (min(stop, start + _HEADER_SIZES_BYTES.get(data[start], 0)), stop) if start < stop else span


def _split_container(data: bytes, span: Span) -> dict[int | str, Span]:
    """Return the spans of an array's or a map's values by index or key, or none unless they are large."""
    start, stop = span
    if stop - start < MIN_ELEMENT_SIZE_BYTES or data[start] not in _ARRAY_MARKERS | _MAP_MARKERS:
        return {}
    offset = start + _HEADER_SIZES_BYTES.get(data[start], 1)
    element_count = int.from_bytes(data[start + 1 : offset]) or data[start] & 0x0F
    if stop - start < MIN_ELEMENT_SIZE_BYTES * element_count:
        return {}
    view, is_map = memoryview(data)[start:stop], data[start] in _MAP_MARKERS
    try:
        items = (
            msgspec.msgpack.decode(view, type=dict[int | str, msgspec.Raw]).items()
            if is_map
            else enumerate(msgspec.msgpack.decode(view, type=list[msgspec.Raw]))
        )
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return {}
    spans: dict[int | str, Span] = {}
    for key, value in items:
        offset += len(msgspec.msgpack.encode(key)) if is_map else 0
        spans[key] = offset, (offset := offset + len(value))
    return spans if offset == stop else {}


class _Comparison:
    """Each `compare` method returns the pieces of the target's span `new`, from the base's span `old`."""

    def __init__(self, base: bytes, target: bytes) -> None:
        self._base, self._target, self._target_view = base, target, memoryview(target)
        self._remaining_search_count = MAX_SEARCH_COUNT

    def compare_values(self, old: Span, new: Span, depth: int) -> Iterator[Piece]:
        if _get_length(old) == _get_length(new) and self._is_match(old[0], new[0], _get_length(new)):
            yield old
            return
        new_spans = _split_container(self._target, new) if depth < MAX_NESTING_DEPTH else {}
        if not (new_spans and (old_spans := _split_container(self._base, old))):
            old_body, new_body = _skip_header(self._base, old), _skip_header(self._target, new)
            yield self._target[new[0] : new_body[0]]
            yield from self._compare_bytes(old_body, new_body)
            return
        offset = new[0]
        for key, span in new_spans.items():
            if (old_span := old_spans.get(key)) is not None:
                key_start = old_span[0] - (span[0] - offset)
                is_same_key = key_start >= 0 and self._is_match(key_start, offset, span[0] - offset)
                yield (key_start, old_span[0]) if is_same_key else self._target[offset : span[0]]
                yield from self.compare_values(old_span, span, depth + 1)
                offset = span[1]
        yield self._target[offset : new[1]]

    def _compare_bytes(self, old: Span, new: Span) -> Patch:
        limit = min(_get_length(old), _get_length(new))
        prefix = self._count_common_bytes(old[0], new[0], limit)
        suffix = self._count_common_bytes(old[1], new[1], limit - prefix, is_backward=True)
        old_middle, new_middle = ((start + prefix, stop - suffix) for start, stop in (old, new))
        middle: Patch = [self._target[new_middle[0] : new_middle[1]]]
        if limit - prefix - suffix > SPAN_SIZE_BYTES:
            middle = self._compare_aligned(old_middle, new_middle) or middle
            if measure_patch(middle) > SUFFICIENT_SIZE_BYTES:
                middle = min(middle, self._compare_shifted(old_middle, new_middle), key=measure_patch)
        return [(old[0], old_middle[0]), *middle, (old_middle[1], old[1])]

    def _compare_aligned(self, old: Span, new: Span) -> Patch | None:
        """Find the bytes that were overwritten. Return None if they are too many."""
        length = min(_get_length(old), _get_length(new))
        is_changed = np.frombuffer(self._base, np.uint8, length, old[0]) != np.frombuffer(
            self._target, np.uint8, length, new[0]
        )
        if (spans := _find_unmarked_spans(is_changed)) is None:
            return None
        patch, offset = Patch(), new[0]
        for start, stop in spans:
            patch += (self._target[offset : new[0] + start], (old[0] + start, old[0] + stop))
            offset = new[0] + stop
        return [*patch, self._target[offset : new[1]]]

    def _compare_shifted(self, old: Span, new: Span) -> Patch:
        """Find insertions and deletions: after each difference, search for an anchor at growing distances."""
        (old_offset, old_stop), (offset, stop), patch, distance = old, new, Patch(), ANCHOR_SIZE_BYTES
        while self._remaining_search_count > 0 and offset + distance + ANCHOR_SIZE_BYTES <= stop:
            self._remaining_search_count -= 1
            anchor_offset, window_stop = offset + distance, min(old_stop, old_offset + 4 * distance)
            anchor = self._target[anchor_offset : anchor_offset + ANCHOR_SIZE_BYTES]
            if (found := self._base.find(anchor, old_offset, window_stop)) < 0:
                distance *= 2
                continue
            before = self._count_common_bytes(found, anchor_offset, min(found, distance), is_backward=True)
            after = self._count_common_bytes(
                found, anchor_offset, min(old_stop - found, stop - anchor_offset)
            )
            patch += (self._target[offset : anchor_offset - before], (found - before, found + after))
            old_offset, offset, distance = found + after, anchor_offset + after, ANCHOR_SIZE_BYTES
        return [*patch, self._target[offset:stop]]

    def _is_match(self, old_start: int, new_start: int, length: int) -> bool:
        """`startswith` runs memcmp without a copy, while memoryviews compare element by element."""
        return self._base.startswith(self._target_view[new_start : new_start + length], old_start)

    def _count_common_bytes(
        self, old_offset: int, new_offset: int, limit: int, is_backward: bool = False
    ) -> int:
        """The step doubles until a block differs, and then halves."""
        count, step, is_growing = 0, ANCHOR_SIZE_BYTES, True
        while step := min(step, limit - count):
            shift = -count - step if is_backward else count
            is_match = self._is_match(old_offset + shift, new_offset + shift, step)
            if is_match:
                count += step
            else:
                limit, is_growing = count + step - 1, False
            step = 2 * step if is_growing else (limit - count + 1) // 2
        return count
