"""Resolves label rows, of which a later one overrides an earlier one of its sensor where they overlap.

A position is sensor << 32 | time, which puts the ranges of all sensors on one axis.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.field_messages import LABEL_ROW, MAX_TIME_S, NIGHT_LENGTH_S, LabelValue, Rows

BLOCK_ROW_COUNT = 2**16  # A block's arrays fit the processor's cache.

Positions = NDArray[np.int64]


def get_label_values(
    rows: Rows, sensors: NDArray[np.integer], times_s: NDArray[np.integer]
) -> NDArray[np.uint8]:
    """Return the LabelValue of each of `sensors` at the corresponding time."""
    bounds = _list_bounds(rows)
    values = np.concatenate([np.zeros(1, np.uint8), _resolve_values(rows, bounds)])
    return values[np.searchsorted(bounds, _get_positions(sensors, times_s), "right")]


def find_latest_rows(rows: Rows, sensors: NDArray[np.integer], times_s: NDArray[np.integer]) -> Positions:
    """Return the index of the last row that includes each of `sensors` at the corresponding time, or -1."""
    bounds = _list_bounds(rows)
    numbers = np.insert(_resolve_row_numbers(rows, bounds), 0, 0)
    return numbers[np.searchsorted(bounds, _get_positions(sensors, times_s), "right")] - 1


def split_ranges(*tables: Rows) -> Rows:
    """Return a LABEL_ROW without a value from each bound in `tables` to its sensor's next one."""
    bounds = np.unique(np.concatenate(list(map(_list_bounds, tables))))
    starts = np.flatnonzero(np.diff(bounds >> 32) == 0)
    return _build_rows(bounds[starts], bounds[starts + 1], np.zeros(len(starts), np.uint8))


def get_night_labels(
    rows: Rows, sensors: NDArray[np.integer], nights: NDArray[np.integer], night_shift_s: int = 0
) -> NDArray[np.uint8]:
    """Return the highest LabelValue that each of `sensors` has at any time of the corresponding night.

    A night starts `night_shift_s` before the UTC day of its number.
    """
    resolved = resolve_labels(rows)
    resolved["start_s"], resolved["end_s"] = (
        (resolved["start_s"].astype(np.int64) + night_shift_s) // NIGHT_LENGTH_S,
        (resolved["end_s"].astype(np.int64) + night_shift_s - 1) // NIGHT_LENGTH_S + 1,
    )
    return get_label_values(resolved[np.argsort(resolved["value"])], sensors, nights)


def find_label_changes(held: Rows, added: Rows) -> Rows:
    """Return the fewest disjoint rows, in ascending order, that have the effect of `added` after `held`."""
    rows = np.concatenate([held, added])
    bounds = _list_bounds(rows)
    values = _resolve_values(rows, bounds)
    changes = np.where(values != _resolve_values(held, bounds), values.astype(np.int8), -1)
    edges = np.flatnonzero(np.diff(changes, prepend=-1))  # The last bound starts an unchanged range.
    is_changed = changes[edges[:-1]] >= 0
    starts, ends = edges[:-1][is_changed], edges[1:][is_changed]
    return _build_rows(bounds[starts], bounds[ends], changes[starts])


def resolve_labels(rows: Rows) -> Rows:
    """Return the ranges that have a label in the end."""
    if len(rows) <= BLOCK_ROW_COUNT:
        return find_label_changes(rows[:0], rows)
    blocks = [find_label_changes(rows[:0], block).view(np.uint8) for block in iterate_sensor_blocks(rows)]
    return np.concatenate(blocks).view(LABEL_ROW)


def iterate_sensor_blocks(rows: Rows) -> Iterator[Rows]:
    """Yield about BLOCK_ROW_COUNT rows at a time, by ascending sensor. A block has all its sensors' rows."""
    order, stops, start = np.argsort(rows["sensor"], kind="stable"), np.bincount(rows["sensor"]).cumsum(), 0
    while start < len(rows):
        stop = int(stops[np.searchsorted(stops, min(start + BLOCK_ROW_COUNT, len(rows)))])
        yield rows.take(order[start:stop])
        start = stop


def compact_labels(rows: Rows, resolved: Rows | None = None) -> Rows:
    """Replace the rows of each sensor for which that is shorter by a withdrawal of all, and its resolved
    rows.

    They get its latest entry, so they have the same effect after any of its earlier rows.
    `resolved` is `resolve_labels(rows)`, if the caller has that.
    """
    resolved, counts = resolve_labels(rows) if resolved is None else resolved, np.bincount(rows["sensor"])
    is_shorter = 1 + np.bincount(resolved["sensor"], minlength=len(counts)) < counts
    if not is_shorter.any():
        return rows
    withdrawals, entries = np.zeros(is_shorter.sum(), LABEL_ROW), np.zeros(len(counts), np.uint32)
    withdrawals["sensor"], withdrawals["end_s"] = np.flatnonzero(is_shorter), MAX_TIME_S
    np.maximum.at(entries, rows["sensor"], rows["entry"])
    replaced = np.concatenate([withdrawals, resolved[is_shorter[resolved["sensor"]]]])
    replaced["entry"] = entries[replaced["sensor"]]
    compacted = np.concatenate([rows[~is_shorter[rows["sensor"]]], replaced])
    return np.asarray(compacted[np.lexsort((compacted["sensor"], compacted["entry"]))])


def compute_strata(ranges: Rows, sensor_count: int) -> NDArray[np.uint8]:
    """Return each sensor's highest LabelValue. `ranges` are the labels in force."""
    strata = np.zeros(sensor_count, np.uint8)
    for value in (LabelValue.NO_LEAK, LabelValue.LEAK):
        strata[ranges["sensor"][ranges["value"] == value]] = value
    return strata


def _build_rows(starts: Positions, ends: Positions, values: NDArray[np.integer]) -> Rows:
    rows = np.zeros(len(starts), LABEL_ROW)
    rows["sensor"], rows["value"] = starts >> 32, values
    rows["start_s"], rows["end_s"] = starts & 0xFFFFFFFF, ends & 0xFFFFFFFF
    return rows


def _get_positions(sensors: NDArray[np.integer], times_s: NDArray[np.integer]) -> Positions:
    if times_s.dtype != np.uint32:
        times_s = np.clip(times_s.astype(np.int64), 0, 0xFFFFFFFF)
    return np.asarray(sensors.astype(np.int64) << 32 | times_s)


def _list_bounds(rows: Rows) -> Positions:
    bounds = np.sort(
        np.concatenate([_get_positions(rows["sensor"], rows[name]) for name in ("start_s", "end_s")])
    )
    return np.asarray(bounds[np.diff(bounds, prepend=-1) > 0])


def _resolve_values(rows: Rows, bounds: Positions) -> NDArray[np.uint8]:
    """Return the value from each bound to the next. `bounds` includes the bounds of all `rows`."""
    return np.concatenate([np.zeros(1, np.uint8), rows["value"]])[_resolve_row_numbers(rows, bounds)]


def _resolve_row_numbers(rows: Rows, bounds: Positions) -> Positions:
    """Return 1 + the index of the row in force from each bound to the next, or 0.

    A row covers two blocks of 2**level ranges, and each block passes its latest row on to both halves. Nested
    rows thus take O(n log n) time, not O(n**2).
    """
    firsts, stops = (
        np.searchsorted(bounds, _get_positions(rows["sensor"], rows[name])) for name in ("start_s", "end_s")
    )
    levels = np.frexp(stops - firsts)[1] - 1
    latest = np.zeros(len(bounds), np.int64)
    for level in range(int(levels.max(initial=0)), -1, -1):
        size, indexes = 1 << level, np.flatnonzero(levels == level)
        latest[size:] = np.maximum(latest[size:], latest[:-size])
        np.maximum.at(latest, firsts[indexes], indexes + 1)
        np.maximum.at(latest, stops[indexes] - size, indexes + 1)
    return latest
