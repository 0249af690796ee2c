"""The CSV reader and writer for every table that a user supplies or receives."""

import csv
import io
import re
import unicodedata
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from difflib import get_close_matches
from itertools import islice, product
from pathlib import Path
from typing import TYPE_CHECKING, TextIO, TypeVar

from maskvote.errors import InputError

if TYPE_CHECKING:
    from _csv import Reader

MAX_FILE_SIZE_BYTES = 256 << 20
MAX_ROW_COUNT = 4_000_000
MAX_HEADER_LINE = 50
MAX_IDENTIFIER_LENGTH = 200

_SEPARATORS = ",;\t|"
_HEADER_SEARCH_LENGTH = 1 << 18
_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r", "\n")
_FORMULA_CELL = re.compile(f"\0'* *[{re.escape(''.join(_FORMULA_PREFIXES))}]")
_WRITE_BATCH_ROW_COUNT, _SHAPE_ROW_COUNT = 1024, 10_000
_NAME_PUNCTUATION = re.compile(r"[\s_-]+")
_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f]")
# Spreadsheets and dataframes write long integers as 1.23E+11 or 9e+18, which drops digits, and 7 as 7.0.
# 1E10 is left alone, because it is also a hexadecimal serial number.
_SCIENTIFIC_NUMBER = re.compile(r"-?\d([.,]\d+e\+?|e\+)\d+", re.IGNORECASE)
_INTEGER_AS_FLOAT = re.compile(r"\d+\.0")
_EXACT_DIGIT_COUNT = 15  # of a float64; a spreadsheet writes zeros in place of further digits
_IMPLAUSIBLE_ZERO_COUNT = 6
# What databases, data frames and spreadsheets write in a column of IDs.
_MISSING_VALUES = {"null", "(null)", "[null]", "<null>", "(blank)", "\\n", "nan", "<na>", "n/a"}
# Such as #REF! and #DIV/0! in any language, #N/A and its usual translations, and LibreOffice's Err:502.
_FORMULA_ERROR = re.compile(r"#[^\W\d_]+(/0)?[!?]|#[^\W\d_]/[^\W\d_]|#NV|Err:5\d\d", re.IGNORECASE)
_SUMMARY_TITLES = {"total", "totals", "subtotal", "grand total", "sum"}
_LETTER_RUN = re.compile(r"[^\W\d_]+")
_PHRASE = re.compile(r"[^\W\d_]+:?( .*)?")
_DATE = re.compile(r"\d{4}([-./])\d\d?\1\d\d?(?!\d)|\d\d?([-./])\d\d?\2\d{4}(?!\d)")
_MIN_PATTERN_ROW_COUNT = 4
_MIN_EXPORT_ROW_COUNT = 8
_HEXADECIMAL_KEY = re.compile(f"(?!{_DATE.pattern})[0-9a-fA-F:-]{{6,}}")
_AUDIO_PATH = re.compile(r".+\.(wav|flac|aif[fc]?|au|caf|ogg|mp3|w64)", re.IGNORECASE)
_FILE_SUFFIX = re.compile(r"\.[^\W\d_]")
_DIGIT_RUN = re.compile(r"([0-9]+)")

T = TypeVar("T")


def _normalize_name(text: str) -> str:
    return _NAME_PUNCTUATION.sub("", text).casefold()


def normalize_identifier(text: str) -> str:
    """Return the spelling under which an ID from a file or from an argument is stored and looked up."""
    name = unicodedata.normalize("NFC", " ".join(text.split()))
    return name[:-2] if name.endswith(".0") and _INTEGER_AS_FLOAT.fullmatch(name) else name


def _find_rounded_number(cells: Iterable[str]) -> str | None:
    """Return one of the distinct `cells` that has lost digits as a floating-point number."""
    long_numbers = []
    for cell in cells:
        if _SCIENTIFIC_NUMBER.fullmatch(cell):
            return cell
        if len(cell) > _EXACT_DIGIT_COUNT:
            if _INTEGER_AS_FLOAT.fullmatch(cell) and float(cell) >= 2**53:
                return cell
            if cell.isdigit():
                long_numbers.append(cell)
    last_digits = "".join(cell[_EXACT_DIGIT_COUNT:] for cell in long_numbers)
    is_rounded = len(last_digits) >= _IMPLAUSIBLE_ZERO_COUNT and not last_digits.strip("0")
    return long_numbers[0] if is_rounded else None


def _quote_value(value: str) -> str:
    return repr(value if len(value) <= 300 else value[:300] + "...")


@dataclass(frozen=True)
class Table:
    """The requested columns of a CSV file. Cells have no leading or trailing whitespace."""

    path: Path
    columns: dict[str, list[str]]
    line_numbers: list[int]  # of each row's first line, from 1

    def __len__(self) -> int:
        return len(self.line_numbers)

    def describe_cell(self, row_index: int, column: str) -> str:
        value = _quote_value(self.columns[column][row_index])
        return f"{self.path}: line {self.line_numbers[row_index]}: column {column!r}: value {value}"

    def create_error(self, row_index: int, column: str, problem: str) -> InputError:
        """Return an error whose message is the cell's description followed by `problem`."""
        return InputError(f"{self.describe_cell(row_index, column)} {problem}")

    def parse_choices(self, column: str, choices: Mapping[str, T]) -> list[T]:
        """Map each cell through `choices`, ignoring letter case, spaces, underscores and hyphens."""
        cells = self.columns[column]
        normalized = {_normalize_name(name): value for name, value in choices.items()}
        parsed = {}
        for cell in dict.fromkeys(cells):
            if _normalize_name(cell) not in normalized:
                raise self.create_error(cells.index(cell), column, f"is not one of {', '.join(choices)}")
            parsed[cell] = normalized[_normalize_name(cell)]
        return [parsed[cell] for cell in cells]

    def parse_identifiers(self, column: str) -> list[str]:
        """Return the cells; spellings that differ in letter case or spacing become the first of them."""
        cells = self.columns[column]
        first_spellings: dict[str, str] = {}
        parsed = {}
        for cell in dict.fromkeys(cells):
            name, problem = normalize_identifier(unescape_formula(cell)), None
            if len(name) > MAX_IDENTIFIER_LENGTH:
                problem = f"has {len(name)} characters, expected at most {MAX_IDENTIFIER_LENGTH}"
            elif not name.isprintable() and _CONTROL_CHARACTER.search(name):
                problem = "contains a control character"
            elif name.casefold() in _MISSING_VALUES or _FORMULA_ERROR.fullmatch(name):
                problem = "stands for a missing value; write the ID, or leave an optional cell empty"
            elif name.casefold().rstrip(":") in _SUMMARY_TITLES:
                problem = "starts a summary row; delete that row"
            if problem:
                raise self.create_error(cells.index(cell), column, problem)
            parsed[cell] = first_spellings.setdefault(name.casefold(), name)
        if rounded := _find_rounded_number(parsed):
            problem = "is a number that a spreadsheet rounded; format the column as text and export it again"
            raise self.create_error(cells.index(rounded), column, problem)
        return [parsed[cell] for cell in cells]

    def require_unique(self, column: str, values: Sequence[Hashable]) -> None:
        """Raise InputError if two rows have the same element of `values`, the parsed form of `column`."""
        if len(set(values)) == len(values):
            return
        first_rows: dict[Hashable, int] = {}
        for row_index, value in enumerate(values):
            first_row = first_rows.setdefault(value, row_index)
            if first_row != row_index:
                raise self.create_error(row_index, column, f"repeats line {self.line_numbers[first_row]}")


def _read_text(path: Path) -> str:
    """Return the text, with "\\n" for every line ending."""
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_SIZE_BYTES + 1)
    except OSError as error:
        raise InputError(f"{path}: cannot read the file: {error.strerror}") from error
    if len(data) > MAX_FILE_SIZE_BYTES:
        raise InputError(f"{path}: the file exceeds the limit of {MAX_FILE_SIZE_BYTES} bytes")
    try:
        # Each of several joined files may start with a byte order mark.
        return io.StringIO(data.decode("utf-8-sig"), newline=None).read().replace("\n\ufeff", "\n")
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise InputError(
            f"{path}: line {line_number}: byte 0x{error.object[error.start]:02x} is not valid UTF-8; "
            "save the file as CSV UTF-8"
        ) from error


def _create_reader(lines: Iterable[str], separator: str, is_strict: bool = False) -> "Reader":
    return csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=is_strict)


def _has_required_cells(cells: Sequence[str], required_indexes: Sequence[int]) -> bool:
    return len(cells) > max(required_indexes) and all(cells[index].strip() for index in required_indexes)


def _get_shape(cell: str) -> str:
    """Reduce each run of letters or digits to one symbol. A table's keys have few shapes."""
    return _DIGIT_RUN.sub("0", _LETTER_RUN.sub("a", cell.strip()))


def _is_hexadecimal_pair(first: str, second: str) -> bool:
    """Whether both are hexadecimal keys of one length, whose shapes differ by chance."""
    return len(first) == len(second) and all(map(_HEXADECIMAL_KEY.fullmatch, (first, second)))


def _has_joined_rows(
    text: str, separator: str, cells: list[str], required_indexes: Sequence[int], width: int
) -> bool:
    """Whether a stray quote may have joined rows into the record `text`, whose cells are `cells`.

    Two stray quotes are valid CSV. Several lines then have all required cells, and either reach the quote's
    column within the quotes or have a key of the row's shape. Such a line is taken for prose only if it has a
    space after its first separator, unlike the row, and its key has another shape.
    """
    key_index, quote_index = required_indexes[0], next(i for i, cell in enumerate(cells) if "\n" in cell)
    key, first_key = (
        "".join(row[key_index : key_index + 1]) for row in (cells, text.partition("\n")[0].split(separator))
    )
    key_shape, first_shape = _get_shape(key), _get_shape(first_key)
    key_shapes, rows = {key_shape, first_shape if "0" in first_shape else key_shape}, []
    quoted_counts = [line.count(separator) for cell in cells for line in cell.split("\n")[1:]]
    # A quote that closes in an earlier column leaves the rest of its line as excess cells.
    min_quoted_count = quote_index - max(0, len(cells) - width)
    for line, quoted_count in zip(text.split("\n"), [quote_index, *quoted_counts], strict=False):
        if not _has_required_cells(row := line.split(separator), required_indexes):
            continue
        # After the closing quote of a complete record, a key of another length is one of its later cells.
        is_later_cell = key_index > quoted_count and len(cells) == width and len(row[key_index]) != len(key)
        has_key = len(row) > 1 and not is_later_cell and _get_shape(row[key_index]) in key_shapes
        if quoted_count >= min_quoted_count or has_key or _is_hexadecimal_pair(row[key_index], key):
            rows.append(row)
    compact_count = sum(not "".join(row[1:2]).startswith(" ") for row in rows)
    shapes = [_get_shape(row[key_index]) for row in rows]
    return len(rows) > 1 and (compact_count != 1 or shapes.count(key_shape) > 1)


def find_annotation_row(keys: Sequence[str], is_last_isolated: bool, has_count: bool) -> int | None:
    """Return the index of a comment or a footer among the `keys` of a table.

    `is_last_isolated` says that no other cell of the last row has a value that the table's other rows have.
    `has_count` says that such a cell is the number of the other rows, in a column of names.
    """
    comments = [index for index, key in enumerate(keys) if key[0] == "#"]
    has_footer = (
        is_last_isolated and (has_count or len(keys) > _MIN_PATTERN_ROW_COUNT) and _PHRASE.fullmatch(keys[-1])
    )
    if not comments and not has_footer:
        return None
    shapes = {_get_shape(key) for key in keys[:-1][-_SHAPE_ROW_COUNT:]}
    for index in comments:
        if 2 * len(comments) < len(keys) and (
            keys[index][1:2] == " " or _get_shape(keys[index][1:]) in shapes
        ):
            return index
    has_pattern = all("0" in shape for shape in shapes) and _get_shape(keys[-1]) not in shapes
    return len(keys) - 1 if has_footer and (has_count or has_pattern) else None


def _remove_joined_title(table: Table, key_column: str, title_keys: list[str]) -> None:
    """Remove the last rows if they are the title of a second export; raise InputError if they may be."""
    keys, count = table.columns[key_column], len(title_keys)
    if keys[-count:] == title_keys:
        for values in table.columns.values():
            del values[-count:]
        del table.line_numbers[-count:]
    elif len(keys) > count and _get_shape(keys[-1]) not in map(_get_shape, keys[:-count]):
        problem = "may be the title of the export that follows; delete that line, or the repeated header"
        raise table.create_error(len(keys) - 1, key_column, problem)


def _resembles_row(table: Table, title: Mapping[str, str]) -> bool:
    """`title` has the required cells of a line above the header, the key first."""
    (key_column, key), *others = title.items()
    shape = _get_shape(key)
    has_known_shape = shape in map(_get_shape, table.columns[key_column][:_SHAPE_ROW_COUNT])
    if any(cell in table.columns[column] for column, cell in others):
        return has_known_shape or ("0" in shape and " " not in shape and not _DATE.match(key))
    return has_known_shape and bool(shape.strip("a "))


def _has_row_separators(cell: str, separator: str, width: int) -> bool:
    return "\n" in cell and cell.count(separator) >= width - 1


def _is_export_record(text: str, separator: str, cells: list[str], key_index: int, width: int) -> bool:
    """Whether the record `text` is complete, and contains neither a complete row nor a key like its own."""
    if len(cells) != width or any(_has_row_separators(cell, separator, width) for cell in cells):
        return False
    key = cells[key_index]
    rows = [line.split(separator) for line in text.rstrip("\n").split("\n")]
    line_keys = ["".join(row[key_index : key_index + 1]) for row in rows]
    # A quote that opens in a short row can close in a complete one, whose key may have any form.
    # But both rows of a manifest would have a path.
    lacks_path = _AUDIO_PATH.fullmatch(key.strip()) and not all(
        map(_FILE_SUFFIX.search, (line_keys[0], line_keys[-1]))
    )
    if len(rows[-1]) == width and not lacks_path:
        return False
    return sum(len(other) == len(key) and other.startswith(key[: len(key) // 2]) for other in line_keys) < 2


def _create_joined_rows_error(record: str) -> csv.Error:
    return csv.Error(f"a quoted cell contains whole rows: {_quote_value(record)}")


def _parse_rows(
    path: Path, text: str, separator: str, required_indexes: Sequence[int], width: int
) -> Iterator[tuple[int, list[str]]]:
    """Yield (number of the row's first line, cells).

    If several records all have `width` cells, as in an export, joined rows would have as many. A cell with
    fewer separators than a row is then text, whatever its lines resemble.
    """
    text += "\n\n"  # A quote that the last line leaves open then spans lines too.
    stream = io.StringIO(text)
    reader, line_number, offset = _create_reader(stream, separator), 1, 0
    length_counts: Counter[int] = Counter()
    joined_record: tuple[int, str] | None = None  # with the number of its first line
    try:
        for cells in reader:
            end = stream.tell()
            if reader.line_num > line_number:
                record = text[offset:end]
                next(_create_reader(io.StringIO(record), separator, is_strict=True))
                if _has_joined_rows(record, separator, cells, required_indexes, width):
                    if not _is_export_record(record, separator, cells, required_indexes[0], width):
                        raise _create_joined_rows_error(record)
                    joined_record = joined_record or (line_number, record)
            length_counts[len(cells)] += 1
            yield line_number, cells
            line_number, offset = reader.line_num + 1, end
        if joined_record and (
            length_counts[width] < _MIN_EXPORT_ROW_COUNT or length_counts.keys() - {0, width}
        ):
            line_number, record = joined_record
            raise _create_joined_rows_error(record)
    except csv.Error as error:
        raise InputError(f"{path}: line {line_number}: {error}; check for an unclosed quote") from error


def _parse_header(lines: Sequence[str], separator: str) -> tuple[list[str], int]:
    """Return the cells of the record that starts `lines`, and its line count. A title may span lines."""
    with suppress(csv.Error):
        reader = _create_reader(lines, separator, is_strict=True)
        cells = next(reader)
        if not any(_has_row_separators(cell, separator, len(cells)) for cell in cells):
            return cells, reader.line_num
    return next(_create_reader([lines[0][: csv.field_size_limit()]], separator)), 1


def _find_header(path: Path, lines: Sequence[str], required: Sequence[str]) -> tuple[str, range, list[str]]:
    """Return (separator, line indexes, cells) of the first record that names every required column."""
    closest: tuple[int, str, list[str]] | None = None
    for line_index, line in enumerate(lines[:MAX_HEADER_LINE]):
        candidates = []
        for separator in _SEPARATORS:
            cells, line_count = _parse_header(lines[line_index:], separator)
            names = set(map(_normalize_name, cells))
            missing = [column for column in required if _normalize_name(column) not in names]
            if not missing:
                candidates.append((separator, range(line_index, line_index + line_count), cells))
            elif line.strip() and (closest is None or len(missing) < len(closest[2])):
                closest = line_index + 1, line.strip(), missing
        if candidates:
            return max(candidates, key=lambda candidate: len(candidate[2]))
    expected = f"expected a header with the columns {', '.join(required)}"
    if closest is None:
        raise InputError(f"{path}: the first {MAX_HEADER_LINE} lines are empty; {expected}")
    raise InputError(
        f"{path}: line {closest[0]}: header {_quote_value(closest[1])} has no column "
        f"{', '.join(map(repr, closest[2]))}; {expected}"
    )


def _locate_columns(path: Path, line_number: int, header: list[str], names: Sequence[str]) -> dict[str, int]:
    normalized = [_normalize_name(cell) for cell in header]
    for name in names:
        if normalized.count(_normalize_name(name)) > 1:
            raise InputError(f"{path}: line {line_number}: column {name!r} occurs more than once")
    return {
        name: normalized.index(_normalize_name(name)) for name in names if _normalize_name(name) in normalized
    }


def _refuse_misspelled_columns(
    path: Path, line_number: int, header: list[str], absent_names: Sequence[str], indexes: Mapping[str, int]
) -> None:
    """Ignoring a misspelled optional column would silently apply its default."""
    for name, (index, cell) in product(absent_names, enumerate(header)):
        title = _normalize_name(cell)[:MAX_IDENTIFIER_LENGTH]
        is_similar = title == name.partition("_")[0] or get_close_matches(
            title, [_normalize_name(name)], 1, 0.85
        )
        if is_similar and index not in indexes.values():
            raise InputError(
                f"{path}: line {line_number}: column {_quote_value(cell)} resembles {name!r}; give it that "
                "name, or another one if it is to be ignored"
            )


class _RowLengthCheck:
    """Finds a row of one export whose cells an unquoted separator has shifted."""

    def __init__(self, path: Path, separator: str, width: int, indexes: Collection[int]) -> None:
        self._path, self._separator, self._width, self._last_index = path, separator, width, max(indexes)
        self._has_leading_text = self._last_index >= len(indexes)  # An ignored column precedes a used one.
        self._length_counts: Counter[int] = Counter()
        self._long_lines: dict[int, int] = {}  # by cell count: the first row that may be shifted

    def add_row(self, line_number: int, cells: list[str]) -> None:
        if len(cells) >= self._width:
            self._length_counts[len(cells)] += 1
        if len(cells) > self._width and "".join(cells[self._last_index + 1 :]).strip():
            self._long_lines.setdefault(len(cells), line_number)

    def refuse_shifted_rows(self) -> None:
        """Most rows may end in a separator, but free text, such as an address, may also have one in most."""
        lengths = sorted(self._length_counts)
        if not self._has_leading_text:
            lengths.sort(key=lambda length: -self._length_counts[length])
        for length, line_number in self._long_lines.items():
            if length > lengths[0]:
                raise InputError(
                    f"{self._path}: line {line_number}: the row has more cells than the header and than "
                    f"other rows; quote values that contain {self._separator!r}, or delete the extra ones "
                    "at its end"
                )


def _refuse_omitted_cells(table: Table, column: str, preceding_cells: Mapping[int, str]) -> None:
    """A short row may just omit its last cells, unless it has a known value of `column` one cell early."""
    rows = list(zip(table.line_numbers, table.columns[column], strict=True))
    known = {cell.casefold() for line_number, cell in rows if line_number not in preceding_cells}
    for row_index, (line_number, cell) in enumerate(rows):
        preceding = preceding_cells.get(line_number, "").casefold()
        if preceding in known and _LETTER_RUN.search(preceding) and cell.casefold() not in known:
            problem = "may belong to the next column, since the row has too few cells; add the missing ones"
            raise table.create_error(row_index, column, problem)


def read_table(
    path: Path,
    required: Sequence[str],
    optional: Sequence[str] = (),
    allow_empty: bool = False,
    nullable: Sequence[str] = (),
    category: str | None = None,
) -> Table:
    """Read the named columns of a UTF-8 CSV file; a `required` cell may be empty only if `nullable`.

    The header determines the separator. Lines above it, empty rows, repetitions of the header and
    other columns are ignored. An `optional` column that the header lacks is absent from the result.
    `category` is a required column whose values repeat, which reveals a row that lacks an earlier cell.
    """
    text = _read_text(path)
    lines = list(islice(io.StringIO(text[:_HEADER_SEARCH_LENGTH]), 2 * MAX_HEADER_LINE))
    separator, header_lines, header = _find_header(path, lines, required)
    header_line, column_names = header_lines.start + 1, [*required, *optional]
    indexes = _locate_columns(path, header_line, header, column_names)
    # Empty lines replace the preamble, so that a quote in a title cannot affect the rows.
    body = "\n" * header_lines.stop + text[sum(map(len, lines[: header_lines.stop])) :]
    _refuse_misspelled_columns(
        path, header_line, header, [name for name in optional if name not in indexes], indexes
    )
    filled_names = [name for name in required if name not in nullable]
    required_indexes = [indexes[name] for name in filled_names]
    rows = _parse_rows(path, body, separator, required_indexes, len(header))

    table = Table(path, {name: [] for name in indexes}, [])
    appenders = [(index, table.columns[name].append) for name, index in indexes.items()]
    key_index, width = indexes[required[0]], len(header)
    titles = [_parse_header([line], separator)[0] for line in lines[: header_lines.start]]
    partial_titles = {"".join(cells) for cells in titles if not _has_required_cells(cells, required_indexes)}
    titles = [cells for cells in titles if _has_required_cells(cells, required_indexes)]
    title_keys = [cells[key_index].strip() for cells in titles]
    length_check = _RowLengthCheck(path, separator, width, indexes.values())
    preceding_cells: dict[int, str] = {}  # by the line of a short row: its cell before `category`
    required_names = set(map(_normalize_name, required))
    # Only a row with such a cell can be a header, and the search is faster than normalizing every cell.
    key_name = re.compile(r"[\s_-]*".join(map(re.escape, _normalize_name(required[0]))), re.IGNORECASE)
    for line_number, cells in rows:
        content = "".join(cells)
        if key_name.search(content) and required_names <= set(
            map(_normalize_name, cells if len(required) > 1 else cells[key_index : key_index + 1])
        ):
            if _locate_columns(path, line_number, cells, column_names) != indexes:
                raise InputError(
                    f"{path}: line {line_number}: this header has other columns than that of line "
                    f"{header_line}; give the joined files the same columns, in the same order"
                )
            if title_keys:
                _remove_joined_title(table, required[0], title_keys)
            length_check.refuse_shifted_rows()
            width = len(cells)
            length_check = _RowLengthCheck(path, separator, width, indexes.values())
            continue
        if not content.strip().strip("-= "):  # an empty row, or the rule below a database tool's header
            continue
        if content in partial_titles and not _has_required_cells(cells, required_indexes):
            continue  # the title of a joined export
        length_check.add_row(line_number, cells)
        if len(cells) != width:
            if extra := "".join(cells[width:]).strip():
                raise InputError(
                    f"{path}: line {line_number}: the row has {len(cells)} cells but the header has {width} "
                    f"(extra text {_quote_value(extra)}); quote values that contain {separator!r}"
                )
            if category and 0 < indexes[category] < len(cells) < width:
                preceding_cells[line_number] = cells[indexes[category] - 1].strip()
            cells = (cells + [""] * width)[:width]
        if len(table.line_numbers) == MAX_ROW_COUNT:
            raise InputError(f"{path}: line {line_number}: exceeds the limit of {MAX_ROW_COUNT} rows")
        table.line_numbers.append(line_number)
        for index, append in appenders:
            append(cells[index].strip())

    length_check.refuse_shifted_rows()
    if category and preceding_cells:
        _refuse_omitted_cells(table, category, preceding_cells)
    for key, cells in zip(title_keys, titles, strict=True):
        if _resembles_row(table, {name: cells[indexes[name]].strip() for name in filled_names}):
            raise InputError(
                f"{path}: the line of {_quote_value(key)} resembles a row, but is above the header on line "
                f"{header_line}, as after a sort; move the header to the first line, or delete the title"
            )
    if not len(table) and not allow_empty:
        raise InputError(f"{path}: no rows follow the header on line {header_line}")
    for name in filled_names:
        if "" in table.columns[name]:
            raise table.create_error(table.columns[name].index(""), name, "is empty")
    return table


def _get_natural_key(name: str) -> tuple[list[str | int], str]:
    parts = _DIGIT_RUN.split(name.casefold())
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], name


def sort_naturally(names: Iterable[str]) -> list[str]:
    """Sort ignoring letter case, comparing runs of digits as numbers: d2 precedes D10."""
    return sorted(names, key=_get_natural_key)


def _escape_formula(value: object) -> object:
    is_formula = isinstance(value, str) and value.lstrip("'").lstrip(" ").startswith(_FORMULA_PREFIXES)
    return f"'{value}" if is_formula else value


def unescape_formula(cell: str) -> str:
    """Remove the apostrophe that `write_table` puts before a string such as +4670."""
    return cell[1:] if cell.startswith("'") and cell.lstrip("'").startswith(_FORMULA_PREFIXES) else cell


def write_table(file: TextIO, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Write CSV. A string that a spreadsheet would evaluate gets a leading apostrophe; numbers do not."""
    plain = csv.writer(file, lineterminator="\n")
    quoted = csv.writer(file, lineterminator="\n", quoting=csv.QUOTE_NONNUMERIC)
    plain.writerow(header)
    remaining = iter(rows)
    while batch := list(islice(remaining, _WRITE_BATCH_ROW_COUNT)):
        text = "\0".join(["", *[value for row in batch for value in row if isinstance(value, str)]])
        if "\r" not in text and not _FORMULA_CELL.search(text):
            plain.writerows(batch)
            continue
        for row in batch:
            # The csv module does not quote a carriage return unless it is part of the line terminator.
            needs_quotes = any(isinstance(value, str) and "\r" in value for value in row)
            (quoted if needs_quotes else plain).writerow(map(_escape_formula, row))
