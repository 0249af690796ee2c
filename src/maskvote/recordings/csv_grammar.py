"""Text to CSV records: RFC 4180, with the header's separator. See journal/csv-grammar.md."""

import csv
import io
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from maskvote.errors import InputError

if TYPE_CHECKING:
    from _csv import Reader

MAX_HEADER_LINE = 50
MAX_LINE_COUNT = 16_000_000  # with empty lines, and those within cells
MAX_RECORD_LENGTH = 1 << 22  # characters; each cell takes at least 8 bytes of memory

_SEPARATORS = ",;\t|"
_HEADER_SEARCH_LENGTH = 1 << 18
_NAME_PUNCTUATION = re.compile(r"[\s_-]+")


class Header(NamedTuple):
    separator: str
    cells: list[str]
    line_number: int
    titles: list[list[str]]  # the cells of each line above it
    end_offset: int  # in the text


def normalize_name(text: str) -> str:
    return _NAME_PUNCTUATION.sub("", text).casefold()


def quote_value(value: str) -> str:
    return repr(value if len(value) <= 300 else value[:300] + "...")


def _create_reader(lines: Iterable[str], separator: str, is_strict: bool = False) -> "Reader":
    return csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=is_strict)


def _parse_header(lines: Sequence[str], separator: str) -> tuple[list[str], int]:
    """Return the cells of the record that starts `lines`, and its line count. A name may span lines."""
    with suppress(csv.Error):
        reader = _create_reader(lines, separator, is_strict=True)
        cells = next(reader)
        if not any("\n" in cell and cell.count(separator) >= len(cells) - 1 for cell in cells):
            return cells, reader.line_num
    return next(_create_reader([lines[0][: csv.field_size_limit()]], separator)), 1


def find_header(path: Path, text: str, required: Sequence[str]) -> Header:
    """Return the first record that names every required column."""
    lines = list(islice(io.StringIO(text[:_HEADER_SEARCH_LENGTH]), 2 * MAX_HEADER_LINE))
    closest: tuple[int, str, list[str]] | None = None
    for line_index, line in enumerate(lines[:MAX_HEADER_LINE]):
        candidates = []
        for separator in _SEPARATORS:
            cells, line_count = _parse_header(lines[line_index:], separator)
            names = set(map(normalize_name, cells))
            missing = [column for column in required if normalize_name(column) not in names]
            if not missing:
                titles = [_parse_header([title], separator)[0] for title in lines[:line_index]]
                end_offset = sum(map(len, lines[: line_index + line_count]))
                candidates.append(Header(separator, cells, line_index + 1, titles, end_offset))
            elif line.strip() and (closest is None or len(missing) < len(closest[2])):
                closest = line_index + 1, line.strip(), missing
        if candidates:
            return max(candidates, key=lambda header: len(header.cells))
    expected = f"expected a header with the columns {', '.join(required)}"
    if closest is None:
        raise InputError(f"{path}: the first {MAX_HEADER_LINE} lines are empty; {expected}")
    raise InputError(
        f"{path}: line {closest[0]}: header {quote_value(closest[1])} has no column "
        f"{', '.join(map(repr, closest[2]))}; {expected}"
    )


def iterate_records(path: Path, text: str, header: Header) -> Iterator[tuple[int, list[str], str]]:
    """Yield (number of its first line, cells, its text if it spans lines) for each record below `header`."""
    first_line = line_number = text.count("\n", 0, header.end_offset) + 1
    body = text[header.end_offset :] + "\n\n"  # A quote that the last line leaves open then spans lines too.
    if (line_count := body.count("\n") - 2) > MAX_LINE_COUNT:
        raise InputError(f"{path}: it has {line_count} lines, expected at most {MAX_LINE_COUNT}")
    offset = end = 0

    def iterate_lines() -> Iterator[str]:
        nonlocal end
        for line in io.StringIO(body):
            if (end := end + len(line)) - offset > MAX_RECORD_LENGTH:
                raise csv.Error(f"the row has over {MAX_RECORD_LENGTH} characters")
            yield line

    reader = _create_reader(iterate_lines(), header.separator)
    try:
        for cells in reader:
            next_line = first_line + reader.line_num
            record = body[offset:end] if next_line > line_number + 1 else ""
            if record:  # Within one line, text after a closing quote loses no row.
                next(_create_reader(io.StringIO(record), header.separator, is_strict=True))
            yield line_number, cells, record
            line_number, offset = next_line, end
    except csv.Error as error:
        raise InputError(f"{path}: line {line_number}: {error}; check for an unclosed quote") from error
