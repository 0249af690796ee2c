"""The order of the fleet's events by time, updated at the cost of the sensors that have changed."""

from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

BLOCK_SIZE = 2**16  # events
# The events of many sensors are listed in batches, which bounds the temporary arrays.
MAX_BATCH_COUNT, MIN_BATCH_SENSOR_COUNT = 64, 1024
LOW_MASK = 2**32 - 1

Values = NDArray[np.uint64]
Indexes = NDArray[np.intp]


class Entries(NamedTuple):
    """An event's key is time_s << 32 | sensor. Events with equal keys keep the order that they have here."""

    keys: Values
    hashes: Values

    def take_entries(self, indexes: Indexes | NDArray[np.bool_]) -> "Entries":
        return Entries(self.keys[indexes], self.hashes[indexes])


# Returns the entries of the ascending sensors, by sensor.
EntryLister = Callable[[Indexes], Entries]


class _Block(NamedTuple):
    """`keys` ascend. `digests[i]` is the sum of the first i hashes."""

    keys: Values
    digests: Values


_EMPTY_BLOCK = _Block(np.zeros(0, np.uint64), np.zeros(1, np.uint64))


def build_event_keys(times_s: NDArray[np.integer], sensors: NDArray[np.integer]) -> Values:
    return np.asarray(times_s.astype(np.uint64) << np.uint64(32) | sensors.astype(np.uint64))


def get_key_sensors(keys: Values) -> Indexes:
    return (keys & np.uint64(LOW_MASK)).astype(np.intp)


class EventIndex:
    """An immutable sorted list. An update shares the blocks that it does not change.

    Invariant: equal keys are in one block, and only a sole block is empty.
    """

    def __init__(self, blocks: Sequence[_Block] = ()) -> None:
        self._blocks = list(blocks) or [_EMPTY_BLOCK]
        self._starts = np.cumsum([0, *(len(block.keys) for block in self._blocks)])
        self._digests = np.array([0, *(block.digests[-1] for block in self._blocks)], np.uint64).cumsum()
        self._bounds = np.array([block.keys[0] for block in self._blocks[1:]], np.uint64)

    def __len__(self) -> int:
        return int(self._starts[-1])

    def take_keys(self, positions: Indexes) -> Values:
        keys = np.zeros(len(positions), np.uint64)
        for index, rows in _group_rows(self._starts[1:-1].searchsorted(positions, "right")):
            keys[rows] = self._blocks[index].keys[positions[rows] - self._starts[index]]
        return keys

    def take_digests(self, positions: Indexes) -> Values:
        """Return the sum of the hashes before each position. A position may be `len(self)`."""
        digests = np.zeros(len(positions), np.uint64)
        for index, rows in _group_rows(self._starts[1:-1].searchsorted(positions, "right")):
            offsets = positions[rows] - self._starts[index]
            digests[rows] = self._blocks[index].digests[offsets] + self._digests[index]
        return digests

    def find_positions(self, keys: Values) -> Indexes:
        """Return the number of events below each key."""
        positions = np.zeros(len(keys), np.intp)
        for index, rows in _group_rows(self._bounds.searchsorted(keys, "right")):
            positions[rows] = self._starts[index] + self._blocks[index].keys.searchsorted(keys[rows])
        return positions

    def iterate_keys_backward(self, stop: int) -> Iterator[Values]:
        """Yield the keys before position `stop` in descending order, a block at a time."""
        for block, start in zip(self._blocks[::-1], self._starts[-2::-1].tolist(), strict=True):
            if start < stop:
                yield block.keys[: stop - start][::-1]

    def update_sensors(self, sensors: Indexes, list_held: EntryLister, list_new: EntryLister) -> "EventIndex":
        """Replace the entries of the ascending `sensors`. `list_held` returns those that this index has."""
        batch_size = max(MIN_BATCH_SENSOR_COUNT, -(-len(sensors) // MAX_BATCH_COUNT))
        removals, additions = [], []
        for start in range(0, len(sensors), batch_size):
            added = list_new(batch := sensors[start : start + batch_size])
            removed = _EMPTY_BLOCK.keys
            if len(self):
                removed = _find_changed_keys(list_held(batch), added)
                added = added.take_entries(np.isin(added.keys, removed))
            removals.append(removed)
            additions.append(added)
        if not additions:
            return self
        added = Entries(*map(np.concatenate, zip(*additions, strict=True)))
        del additions
        return self._replace_keys(np.sort(np.concatenate(removals)), _sort_by_time(added))

    def _replace_keys(self, removed: Values, added: Entries) -> "EventIndex":
        blocks: list[_Block] = []
        cuts = (np.r_[0, keys.searchsorted(self._bounds), len(keys)] for keys in (removed, added.keys))
        for block, removed_range, added_range in zip(self._blocks, *map(pairwise, cuts), strict=True):
            dropped, rows = removed[slice(*removed_range)], slice(*added_range)
            entries = Entries(added.keys[rows], added.hashes[rows])
            if not (len(dropped) or len(entries.keys)):
                blocks += [block] * bool(len(block.keys))
                continue
            if len(block.keys):
                is_kept = dropped.take(dropped.searchsorted(block.keys), mode="clip") != block.keys
                kept = Entries(block.keys, np.diff(block.digests)).take_entries(is_kept)
                positions = kept.keys.searchsorted(entries.keys)
                entries = Entries(*(np.insert(a, positions, b) for a, b in zip(kept, entries, strict=True)))
            blocks += _split_blocks(entries)
        return EventIndex(blocks)


def count_earlier_equals(keys: Values) -> Indexes:
    """Return for each of the ascending `keys` how many equal ones precede it."""
    return np.arange(len(keys)) - keys.searchsorted(keys)


def _sort_by_time(entries: Entries) -> Entries:
    """`entries` ascend by sensor. Sorting times with their row numbers is faster than a stable argsort."""
    order = entries.keys & ~np.uint64(LOW_MASK) | np.arange(len(entries.keys), dtype=np.uint64)
    order.sort()
    order &= np.uint64(LOW_MASK)
    return entries.take_entries(order.view(np.intp))


def _find_changed_keys(held: Entries, new: Entries) -> Values:
    """Return the keys whose sequences of hashes differ."""
    held, new = _sort_by_time(held), _sort_by_time(new)
    changed = []
    for first, second in ((held, new), (new, held)):
        twins = second.keys.searchsorted(first.keys) + count_earlier_equals(first.keys)
        is_equal = twins < len(second.keys)
        for own, other in zip(first, second, strict=True):
            is_equal[is_equal] = own[is_equal] == other[twins[is_equal]]
        changed.append(first.keys[~is_equal])
    return np.concatenate(changed)


def _split_blocks(entries: Entries) -> Iterator[_Block]:
    keys, hashes = entries
    cuts = keys.searchsorted(keys[BLOCK_SIZE : len(keys) - BLOCK_SIZE // 2 : BLOCK_SIZE]).tolist()
    for start, stop in pairwise(sorted({0, *cuts, len(keys)})):  # A view would keep all of `keys` alive.
        yield _Block(keys[start:stop].copy(), np.insert(hashes[start:stop].cumsum(), 0, 0))


def _group_rows(values: Indexes) -> Iterator[tuple[int, Indexes]]:
    """Yield each distinct value with the indexes that have it."""
    order = np.argsort(values, kind="stable")
    for rows in np.split(order, np.flatnonzero(np.diff(values[order])) + 1) if len(order) else ():
        yield int(values[rows[0]]), rows
