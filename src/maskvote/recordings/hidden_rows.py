"""Finds text that the grammar skips, but that could be a row. It can only cause a refusal.

A row that is sorted above the header is valid CSV, and so are rows between two stray quotes.
"""

import re
from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

SHAPE_ROW_COUNT = 10_000

_LETTER_RUN, _DIGIT_RUN = re.compile(r"[^\W\d_]+"), re.compile(r"[0-9]+")
_DATE_SHAPE = re.compile(r"0[-./]0[-./]0")


def get_shape(cell: str) -> str:
    """Reduce each run of letters or digits to one symbol. A table's keys have few shapes."""
    return _DIGIT_RUN.sub("0", _LETTER_RUN.sub("a", cell.strip()))


def has_cells(cells: Sequence[str], indexes: Sequence[int]) -> bool:
    return len(cells) > max(indexes) and all(cells[index].strip() for index in indexes)


class MultilineRecord(NamedTuple):
    text: str
    separator: str
    cells: list[str]

    @property
    def has_prose(self) -> bool:
        """Whether only one of its first and last line has a space after its first separator."""
        first, *_, last = self.text.rstrip("\n").split("\n")
        return [line.partition(self.separator)[2][:1] for line in (first, last)].count(" ") == 1


class RowPattern:
    """`columns` has the cells that no row leaves empty, by column index. The first is the key."""

    def __init__(self, columns: Mapping[int, Sequence[str]]) -> None:
        self._columns, self._indexes = columns, list(columns)

    @cached_property
    def _key_shapes(self) -> set[str]:
        return set(map(get_shape, self._columns[self._indexes[0]][:SHAPE_ROW_COUNT]))

    @cached_property
    def _key_lengths(self) -> range:
        lengths = set(map(len, self._columns[self._indexes[0]]))
        return range(min(lengths) - 1, max(lengths) + 2)

    @cached_property
    def _values(self) -> dict[int, set[str]]:
        return {index: set(self._columns[index]) for index in self._indexes[1:]}

    def _has_known_value(self, cells: Sequence[str]) -> bool:
        return any(cells[index].strip() in values for index, values in self._values.items())

    def matches_title(self, cells: Sequence[str]) -> bool:
        """A title may name a district, as `District,Harbor` and `2031-03-02,Harbor` do."""
        shape = get_shape(cells[self._indexes[0]])
        if not self._has_known_value(cells):
            return shape in self._key_shapes and bool(shape.strip("a "))
        is_code = "0" in shape and " " not in shape and not _DATE_SHAPE.match(shape)
        return is_code or shape in self._key_shapes

    def has_joined_rows(self, record: MultilineRecord, index: int, min_cell_count: int) -> bool:
        """Whether the first and last line of cell `index` would both be rows without its quotes.

        `min_cell_count` is the length of the table's shortest row.
        """
        head, *_, tail = (line.split(record.separator) for line in record.cells[index].split("\n"))
        first, last = [*record.cells[:index], *head], [*tail, *record.cells[index + 1 :]]
        if not (has_cells(first, self._indexes) and has_cells(last, self._indexes)):
            return False
        has_quoted_row = len(tail) > max(self._indexes) + 1
        if has_quoted_row and self._has_known_value(tail):
            return True
        is_last_complete = len(tail) > index or len(last) >= max(min_cell_count, len(first))
        keys = [row[self._indexes[0]].strip() for row in (first, last)]
        if all(".a" in shape for shape in self._key_shapes):  # file names
            return all(".a" in get_shape(key) for key in keys) and (is_last_complete or has_quoted_row)
        has_keys = all(len(key) in self._key_lengths for key in keys)
        if record.has_prose:
            return is_last_complete and has_keys and set(map(get_shape, keys)) <= self._key_shapes
        return (has_keys or len(first) >= min_cell_count) if is_last_complete else has_keys and has_quoted_row
