"""The latest nights of all sensors, by column (journal/night-table.md).

A cell is one sensor's night: what `summarize_scores` gives for its clips. Nights have the numbers of
NightCalendar. Each read returns a copy with the shape [sensor, night], the earliest night first, in which a
missing night has only zeros. Read a large fleet in slices of sensors, which bounds the size of those copies.
"""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.field.nights import Night

RETAINED_NIGHT_COUNT = 91
LEVEL_COUNT = 8  # of a cell's band levels; 0 is an unknown level
_NO_NIGHT = -1
_MAX_RELEASE_CODE_COUNT = 2**8

Sensors = slice | NDArray[np.integer]
ALL_SENSORS = slice(None)


class NightCells(NamedTuple):
    """Each array has one item per cell, and `levels` has the shape [cell, LEVEL_COUNT].

    A `score_bins` item is from 1 to 255, relative to the threshold of the release that `releases` names.
    """

    sensors: NDArray[np.integer]
    nights: NDArray[np.integer]
    score_bins: NDArray[np.uint8]
    is_uncertain: NDArray[np.bool_]
    releases: NDArray[np.uint32]
    levels: NDArray[np.uint8] | None = None


class NightWindow(NamedTuple):
    """Each array has the shape [sensor, night]."""

    nights: Sequence[int]
    score_bins: NDArray[np.uint8]
    is_uncertain: NDArray[np.bool_]
    releases: NDArray[np.uint32]


def build_night_cells(nights_by_sensor: Mapping[int, Sequence[Night]]) -> NightCells:
    rows = [
        (sensor, night.number, night.score_bin, night.is_uncertain, night.release)
        for sensor, nights in nights_by_sensor.items()
        for night in nights
    ]
    return convert_rows_to_cells(rows)


def convert_rows_to_cells(rows: Sequence[tuple[int, int, int, bool, int]]) -> NightCells:
    """Each row has one cell's fields, except its levels."""
    sensors, numbers, score_bins, is_uncertain, releases = np.array(rows, np.int64).reshape(-1, 5).T
    return NightCells(
        sensors, numbers, score_bins.astype(np.uint8), is_uncertain.astype(bool), releases.astype(np.uint32)
    )


class NightTable:
    """It takes 273 bytes per sensor, and 728 more from the first write with levels on.

    Invariant: it has the cells of the RETAINED_NIGHT_COUNT highest nights that were ever written. So the
    order of writes to different cells does not matter, and a clock that jumps ahead expires only one night.
    """

    def __init__(self, sensor_count: int = 0) -> None:
        shape = 0, RETAINED_NIGHT_COUNT
        self._slot_nights = np.full(RETAINED_NIGHT_COUNT, _NO_NIGHT, np.int64)
        self._score_bins, self._is_uncertain = np.zeros(shape, np.uint8), np.zeros(shape, np.bool_)
        # A release is stored as its index in `_coded_releases`, or as its number once that is None.
        self._releases: NDArray[np.unsignedinteger] = np.zeros(shape, np.uint8)
        self._coded_releases: NDArray[np.uint32] | None = np.zeros(1, np.uint32)
        self._levels: NDArray[np.uint8] | None = None
        self.set_sensor_count(sensor_count)

    @property
    def sensor_count(self) -> int:
        return len(self._score_bins)

    @property
    def size_bytes(self) -> int:
        return sum(column.nbytes for column in self._list_columns())

    def list_nights(self) -> list[int]:
        """Return the retained nights in ascending order."""
        return sorted(self._slot_nights[self._slot_nights != _NO_NIGHT].tolist())

    def set_sensor_count(self, sensor_count: int) -> None:
        """An added sensor has no nights."""
        self._score_bins = _resize_column(self._score_bins, sensor_count)
        self._is_uncertain = _resize_column(self._is_uncertain, sensor_count)
        self._releases = _resize_column(self._releases, sensor_count)
        if self._levels is not None:
            self._levels = _resize_column(self._levels, sensor_count)

    def write_cells(self, cells: NightCells) -> None:
        """Replace these cells, which must be distinct. Those of an expired night are dropped."""
        _validate_cells(cells, self.sensor_count)
        self._assign_slots(cells.nights)
        slots, is_retained = self._find_slots(cells.nights)
        indexes = cells.sensors[is_retained], slots[is_retained]
        releases = self._encode_releases(cells.releases[is_retained])
        self._score_bins[indexes], self._releases[indexes] = cells.score_bins[is_retained], releases
        self._is_uncertain[indexes] = cells.is_uncertain[is_retained]
        if self._levels is None and cells.levels is not None:
            empty_column = np.zeros((0, RETAINED_NIGHT_COUNT, LEVEL_COUNT), np.uint8)
            self._levels = _resize_column(empty_column, self.sensor_count)
        if self._levels is not None:
            self._levels[indexes] = 0 if cells.levels is None else cells.levels[is_retained]

    def replace_sensors(self, sensors: NDArray[np.integer], window: NightWindow) -> None:
        """Replace all cells of `sensors`, far faster than `write_cells`. Their levels become unknown."""
        nights = np.array(window.nights, np.int64)
        self._assign_slots(nights[window.score_bins.any(axis=0)])
        (slots, is_retained), indexes = self._find_slots(nights), np.full(RETAINED_NIGHT_COUNT, len(nights))
        indexes[slots[is_retained]] = np.flatnonzero(is_retained)
        releases = self._encode_releases(window.releases)
        columns = self._score_bins, self._is_uncertain, self._releases
        for column, values in zip(columns, (window.score_bins, window.is_uncertain, releases), strict=True):
            column[sensors] = np.pad(values, ((0, 0), (0, 1))).take(indexes, axis=1)
        if self._levels is not None:
            self._levels[sensors] = 0

    def clear_sensors(self, sensors: Sensors) -> None:
        for column in self._list_columns():
            column[sensors] = 0

    def read_cells(self, sensors: NDArray[np.integer], nights: NDArray[np.integer]) -> NightCells:
        """Return the cell of each pair, without its levels."""
        slots, is_retained = self._find_slots(nights)
        score_bins, is_uncertain, releases = (
            column[sensors, slots] * is_retained
            for column in (self._score_bins, self._is_uncertain, self._releases)
        )
        return NightCells(sensors, nights, score_bins, is_uncertain, self._decode_releases(releases))

    def read_window(self, nights: Sequence[int], sensors: Sensors = ALL_SENSORS) -> NightWindow:
        flags, releases = self.read_uncertain_flags(nights, sensors), self.read_releases(nights, sensors)
        return NightWindow(nights, self.read_score_bins(nights, sensors), flags, releases)

    def read_score_bins(self, nights: Sequence[int], sensors: Sensors = ALL_SENSORS) -> NDArray[np.uint8]:
        return self._read_column(self._score_bins, nights, sensors)

    def read_uncertain_flags(
        self, nights: Sequence[int], sensors: Sensors = ALL_SENSORS
    ) -> NDArray[np.bool_]:
        return self._read_column(self._is_uncertain, nights, sensors)

    def read_releases(self, nights: Sequence[int], sensors: Sensors = ALL_SENSORS) -> NDArray[np.uint32]:
        return self._decode_releases(self._read_column(self._releases, nights, sensors))

    def read_levels(self, nights: Sequence[int], sensors: Sensors = ALL_SENSORS) -> NDArray[np.uint8]:
        """The result has the shape [sensor, night, LEVEL_COUNT]."""
        if self._levels is None:
            return np.zeros((len(self._score_bins[sensors]), len(nights), LEVEL_COUNT), np.uint8)
        return self._read_column(self._levels, nights, sensors)

    def _list_columns(self) -> list[NDArray[Any]]:
        columns = self._score_bins, self._is_uncertain, self._releases, self._levels
        return [column for column in columns if column is not None]

    def _read_column(self, column: NDArray[Any], nights: Sequence[int], sensors: Sensors) -> NDArray[Any]:
        slots, is_retained = self._find_slots(np.array(nights, np.int64))
        values = column[sensors].take(slots, axis=1)
        values[:, ~is_retained] = 0
        return values

    def _find_slots(self, nights: NDArray[np.integer]) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
        """Return each night's slot, which is arbitrary unless the night is retained, and whether it is."""
        order = self._slot_nights.argsort()
        slots = order.take(self._slot_nights.searchsorted(nights, sorter=order), mode="clip")
        return slots, (self._slot_nights[slots] == nights) & (nights != _NO_NIGHT)

    def _assign_slots(self, nights: NDArray[np.integer]) -> None:
        for night in np.unique(nights[~self._find_slots(nights)[1]])[::-1][:RETAINED_NIGHT_COUNT].tolist():
            if self._slot_nights[slot := self._slot_nights.argmin()] > night:
                return
            if self._slot_nights[slot] != _NO_NIGHT:
                for column in self._list_columns():
                    column[:, slot] = 0
            self._slot_nights[slot] = night

    def _decode_releases(self, values: NDArray[Any]) -> NDArray[np.uint32]:
        return values if self._coded_releases is None else self._coded_releases[values]

    def _encode_releases(self, releases: NDArray[np.uint32]) -> NDArray[np.integer]:
        """A sensor can claim any release, so the codes may run out. The column then takes 4 bytes a cell."""
        if self._coded_releases is None:
            return releases
        values = releases.ravel()  # Equal ones come in long runs, so only the first of each is looked up.
        starts = np.flatnonzero(
            np.concatenate([np.ones(min(1, len(values)), bool), values[1:] != values[:-1]])
        )
        added = np.setdiff1d(values[starts], self._coded_releases)
        if len(self._coded_releases) + len(added) > _MAX_RELEASE_CODE_COUNT:
            self._releases, self._coded_releases = self._coded_releases[self._releases], None
            return releases
        self._coded_releases = np.append(self._coded_releases, added.astype(np.uint32))
        order = self._coded_releases.argsort().astype(np.uint8)
        codes = order[self._coded_releases.searchsorted(values[starts], sorter=order.astype(np.intp))]
        return codes.repeat(np.diff(starts, append=len(values))).reshape(releases.shape)


def _resize_column(column: NDArray[Any], row_count: int) -> NDArray[Any]:
    """Return the first rows of an array of twice the size, whose unwritten pages take no memory."""
    column[row_count:] = 0
    if not isinstance(base := column.base, np.ndarray) or len(base) < row_count:
        base = np.zeros((2 * row_count, *column.shape[1:]), column.dtype)
        base[: min(len(column), row_count)] = column[:row_count]
    return base[:row_count]


def _validate_cells(cells: NightCells, sensor_count: int) -> None:
    shapes = {name: values.shape for name, values in cells._asdict().items() if values is not None}
    for name, shape in shapes.items():
        if shape != (expected := (len(cells.sensors), *[LEVEL_COUNT] * (name == "levels"))):
            raise ValueError(f"cells.{name} has the shape {shape}, expected {expected}")
    limits = {"sensors": (0, sensor_count - 1), "nights": (0, 2**31), "score_bins": (1, 255)}
    for name, (minimum, maximum) in limits.items():
        values = getattr(cells, name)
        if len(invalid := values[(values < minimum) | (values > maximum)]):
            raise ValueError(f"cells.{name} has the value {invalid[0]}, expected {minimum} to {maximum}")
