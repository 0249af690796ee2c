"""The CSV reader and writer for every table that a user supplies or receives."""

import csv
import io
import re
import unicodedata
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from difflib import get_close_matches
from itertools import islice, product
from pathlib import Path
from typing import TextIO, TypeVar

from maskvote.errors import InputError
from maskvote.recordings.csv_grammar import Header, find_header, iterate_records, normalize_name, quote_value
from maskvote.recordings.hidden_rows import MultilineRecord, RowPattern, get_shape, has_cells

MAX_FILE_SIZE_BYTES = 256 << 20
MAX_ROW_COUNT = 4_000_000
MAX_IDENTIFIER_LENGTH = 200

_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r", "\n")
_FORMULA_CELL = re.compile(f"\0'* *[{re.escape(''.join(_FORMULA_PREFIXES))}]")
# A spreadsheet that splits at semicolons or tabs ignores the quotes of a comma-separated cell, so it can
# start a cell, or a row, after any of these characters.
_INNER_SEPARATOR = re.compile(r"[;\t\r\n]")
_INNER_FORMULA = re.compile(rf"""(?<={_INNER_SEPARATOR.pattern})(?=['" ]*[=+@-])""")
_ESCAPED_INNER_FORMULA = re.compile(rf"""(?<={_INNER_SEPARATOR.pattern})'(?=['" ]*[=+@-])""")
_WRITE_BATCH_ROW_COUNT = 1024
_TERMINAL_CONTROL = re.compile(r"[\x01-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f]")  # all but tabs and line breaks
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f]")
# Spreadsheets and dataframes write long integers as 1.23E+11 or 9e+18, which drops digits, and 7 as 7.0.
# 1E10 is left alone, because it is also a hexadecimal serial number.
_SCIENTIFIC_NUMBER = re.compile(r"-?\d([.,]\d+e\+?|e\+)\d+", re.IGNORECASE)
# 1.000 and 1,000 are left alone, because they may also be a thousand.
THOUSANDS_OR_DECIMAL = re.compile(r"([1-9]\d{0,2})[.,]000")
_INTEGER_AS_FLOAT = re.compile(rf"(?!{THOUSANDS_OR_DECIMAL.pattern}$)(?P<digits>\d+)[.,]0+")
# Exporters write ="007" so that a spreadsheet keeps the zeros.
_WRAPPED_TEXT = re.compile(r'="((?:[^"]|"")*)"')
_EXACT_DIGIT_COUNT = 15  # of a float64; a spreadsheet writes zeros in place of further digits
_IMPLAUSIBLE_ZERO_COUNT = 6
# What databases, data frames and spreadsheets write in a column of IDs.
_MISSING_VALUES = {"null", "(null)", "[null]", "<null>", "(blank)", "\\n", "nan", "<na>", "n/a"}
# Such as #REF!, #¡DIV/0! and #N/D! in any language, #N/A and its usual translations, Err:502 or Fehler:502,
# and the number signs that stand for a value too wide for its column.
_FORMULA_ERROR = re.compile(
    r"#[¡¿]?[^\W\d_]+([ ./_][^\W\d_]+)?(/0)?[!?]|#[^\W\d_]/[^\W\d_]"
    r"|#(NV|HIÁNYZIK|SAKNAS|YOK|[^\W\d_]+(_[^\W\d_]+)+)|#{3,}|(Err|Error|Errore|Erro|Fehler|Fout) ?:5\d\d",
    re.IGNORECASE,
)
_SUMMARY_TITLES = {"total", "totals", "subtotal", "grand total", "sum"}
_DISTINCT_TITLES = {"altitude", "ipaddress", "materialid"}  # They only resemble a column of the fleet file.
_TEXT_COLUMNS = ("address", "material")
_DIGIT_RUN = re.compile(r"([0-9]+)")

T = TypeVar("T")


def normalize_identifier(text: str) -> str:
    """Return the spelling under which an ID from a file or from an argument is stored and looked up."""
    name = unicodedata.normalize("NFC", " ".join(text.split()))
    while name.startswith('="') and (unwrapped := _unwrap_text(name)) != name:
        name = unwrapped
    return match["digits"] if name.endswith("0") and (match := _INTEGER_AS_FLOAT.fullmatch(name)) else name


def _unwrap_text(cell: str) -> str:
    return match[1].replace('""', '"').strip() if (match := _WRAPPED_TEXT.fullmatch(cell)) else cell


def is_missing_value(cell: str) -> bool:
    return cell.casefold() in _MISSING_VALUES or bool(_FORMULA_ERROR.fullmatch(cell))


def is_empty_cell(table: "Table", row_index: int, column: str) -> bool:
    """Whether the cell states that it has no value. A formula's error says nothing, so it clears none."""
    cell = table.columns[column][row_index]
    if _FORMULA_ERROR.fullmatch(cell):
        problem = "is a spreadsheet's error; correct the formula, or leave the cell empty for no value"
        raise table.create_error(row_index, column, problem)
    return not cell or is_missing_value(cell)


def _find_rounded_number(cells: Iterable[str]) -> str | None:
    """Return one of the distinct `cells` that has lost digits as a floating-point number."""
    long_numbers = []
    for cell in cells:
        if _SCIENTIFIC_NUMBER.fullmatch(cell):
            return cell
        if len(cell) > _EXACT_DIGIT_COUNT:
            if (match := _INTEGER_AS_FLOAT.fullmatch(cell)) and float(match["digits"]) >= 2**53:
                return cell
            if cell.isdigit():
                long_numbers.append(cell)
    last_digits = "".join(cell[_EXACT_DIGIT_COUNT:] for cell in long_numbers)
    is_rounded = len(last_digits) >= _IMPLAUSIBLE_ZERO_COUNT and not last_digits.strip("0")
    return long_numbers[0] if is_rounded else None


@dataclass(frozen=True)
class Table:
    """The requested columns of a CSV file. Cells have no leading or trailing whitespace."""

    path: Path
    columns: dict[str, list[str]]
    line_numbers: list[int]  # of each row's first line, from 1
    ignored_columns: list[str] = field(default_factory=list)
    short_rows: dict[int, list[str]] = field(default_factory=dict)  # by line, if a cell may be misplaced

    def __len__(self) -> int:
        return len(self.line_numbers)

    def describe_cell(self, row_index: int, column: str) -> str:
        value = quote_value(self.columns[column][row_index])
        return f"{self.path}: line {self.line_numbers[row_index]}: column {column!r}: value {value}"

    def create_error(self, row_index: int, column: str, problem: str) -> InputError:
        """Return an error whose message is the cell's description followed by `problem`."""
        return InputError(f"{self.describe_cell(row_index, column)} {problem}")

    def parse_choices(self, column: str, choices: Mapping[str, T]) -> list[T]:
        """Map each cell through `choices`, ignoring letter case, spaces, underscores and hyphens."""
        cells = self.columns[column]
        normalized = {normalize_name(name): value for name, value in choices.items()}
        parsed = {}
        for cell in dict.fromkeys(cells):
            if normalize_name(cell) not in normalized:
                raise self.create_error(cells.index(cell), column, f"is not one of {', '.join(choices)}")
            parsed[cell] = normalized[normalize_name(cell)]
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
            elif not name.isprintable() and CONTROL_CHARACTER.search(name):
                problem = "contains a control character"
            elif is_missing_value(name):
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


def _remove_joined_title(table: Table, key_column: str, title_keys: list[str]) -> None:
    """Remove the last rows if they are the title of a second export; raise InputError if they may be."""
    keys, count = table.columns[key_column], len(title_keys)
    if keys[-count:] == title_keys:
        for values in table.columns.values():
            del values[-count:]
        del table.line_numbers[-count:]
    elif len(keys) > count and get_shape(keys[-1]) not in map(get_shape, keys[:-count]):
        problem = "may be the title of the export that follows; delete that line, or the repeated header"
        raise table.create_error(len(keys) - 1, key_column, problem)


def _locate_columns(path: Path, line_number: int, header: list[str], names: Sequence[str]) -> dict[str, int]:
    normalized = [normalize_name(cell) for cell in header]
    for name in names:
        if normalized.count(normalize_name(name)) > 1:
            raise InputError(f"{path}: line {line_number}: column {name!r} occurs more than once")
    return {
        name: normalized.index(normalize_name(name)) for name in names if normalize_name(name) in normalized
    }


def _refuse_misspelled_columns(
    path: Path, line_number: int, header: list[str], absent_names: Sequence[str], indexes: Mapping[str, int]
) -> None:
    """Ignoring a misspelled optional column would silently apply its default."""
    for name, (index, cell) in product(absent_names, enumerate(header)):
        title = normalize_name(cell)[:MAX_IDENTIFIER_LENGTH]
        is_similar = title == name.partition("_")[0] or get_close_matches(
            title, [normalize_name(name)], 1, 0.85
        )
        if is_similar and title not in _DISTINCT_TITLES and index not in indexes.values():
            raise InputError(
                f"{path}: line {line_number}: column {quote_value(cell)} resembles {name!r}; give it that "
                "name, or another one if it is to be ignored"
            )


class _TableBuilder:
    """Collects the records below `header`. `filled` are the columns without empty cells, the key first."""

    def __init__(
        self, path: Path, header: Header, required: Sequence[str], optional: Sequence[str], filled: list[str]
    ) -> None:
        self._header, self._names, self._filled = header, [*required, *optional], filled
        self._indexes = indexes = _locate_columns(path, header.line_number, header.cells, self._names)
        absent_names = [name for name in optional if name not in indexes]
        _refuse_misspelled_columns(path, header.line_number, header.cells, absent_names, indexes)
        ignored = [cell.strip() for index, cell in enumerate(header.cells) if index not in indexes.values()]
        self._table = Table(path, {name: [] for name in indexes}, [], list(filter(None, ignored)))
        self._appenders = [(index, self._table.columns[name].append) for name, index in indexes.items()]
        self._filled_indexes, self._last_index = [indexes[name] for name in filled], max(indexes.values())
        # An ignored column, or one of free text, precedes a used one.
        self._has_text_column = any(
            indexes.get(name, self._last_index) < self._last_index for name in _TEXT_COLUMNS
        )
        self._has_leading_text = self._last_index >= len(indexes) or self._has_text_column
        self._titles = [cells for cells in header.titles if has_cells(cells, self._filled_indexes)]
        self._partial_titles = {"".join(cells) for cells in header.titles if cells not in self._titles}
        self._required_names = set(map(normalize_name, required))
        # Only a row with such a cell can be a header, and the search is faster than normalizing every cell.
        self._key_name = re.compile(r"[\s_-]*".join(map(re.escape, normalize_name(filled[0]))), re.IGNORECASE)
        self._width = self._min_cell_count = len(header.cells)
        self._multiline_rows: dict[int, MultilineRecord] = {}
        # Since the last header: the rows' lengths, and by length the first long row that may be shifted.
        self._lengths: Counter[int] = Counter()
        self._long_lines: dict[int, int] = {}

    def add_record(self, line_number: int, cells: list[str], multiline_text: str) -> None:
        content = "".join(cells)
        if self._key_name.search(content) and self._is_header(cells):
            return self._start_export(line_number, cells)
        if not content.strip().strip("-= "):  # an empty row, or the rule below a database tool's header
            return None
        if content in self._partial_titles and not has_cells(cells, self._filled_indexes):
            return None  # the title of a joined export
        if len(self._table.line_numbers) == MAX_ROW_COUNT:
            raise self._create_error(line_number, f"exceeds the limit of {MAX_ROW_COUNT} rows")
        if multiline_text:
            self._multiline_rows[line_number] = MultilineRecord(multiline_text, self._header.separator, cells)
        self._lengths[len(cells)] += 1
        if len(cells) != self._width:
            cells = self._resize_row(line_number, cells)
        self._table.line_numbers.append(line_number)
        for index, append in self._appenders:
            append(cells[index].strip())

    def build_table(self) -> Table:
        self._refuse_shifted_rows()
        table, header = self._table, self._header
        pattern = RowPattern({self._indexes[name]: table.columns[name] for name in self._filled})
        for line_number, record in self._multiline_rows.items():
            for index, cell in enumerate(record.cells):
                if "\n" in cell and pattern.has_joined_rows(record, index, self._min_cell_count):
                    raise self._create_error(
                        line_number,
                        f"the quoted cell {quote_value(cell)} may contain whole rows; remove the stray "
                        "quotes, or the line breaks if it is one text",
                    )
        for cells in filter(pattern.matches_title, self._titles):
            raise InputError(
                f"{table.path}: the line of {quote_value(cells[self._filled_indexes[0]].strip())} resembles "
                f"a row, but is above the header on line {header.line_number}, as after a sort; move the "
                "header to the first line, or delete the title"
            )
        for column in table.columns.values():
            if '="' in "".join(column):
                column[:] = map(_unwrap_text, column)
        for name in self._filled:
            if "" in table.columns[name]:
                raise table.create_error(table.columns[name].index(""), name, "is empty")
        return table

    def _create_error(self, line_number: int, problem: str) -> InputError:
        return InputError(f"{self._table.path}: line {line_number}: {problem}")

    def _is_header(self, cells: list[str]) -> bool:
        key_index = self._filled_indexes[0]
        names = cells if len(self._required_names) > 1 else cells[key_index : key_index + 1]
        return self._required_names <= set(map(normalize_name, names))

    def _start_export(self, line_number: int, cells: list[str]) -> None:
        if _locate_columns(self._table.path, line_number, cells, self._names) != self._indexes:
            raise self._create_error(
                line_number,
                f"this header has other columns than that of line {self._header.line_number}; "
                "give the joined files the same columns, in the same order",
            )
        if title_keys := [title[self._filled_indexes[0]].strip() for title in self._titles]:
            _remove_joined_title(self._table, self._filled[0], title_keys)
        self._refuse_shifted_rows()
        self._width, self._lengths, self._long_lines = len(cells), Counter(), {}

    def _resize_row(self, line_number: int, cells: list[str]) -> list[str]:
        """A row may omit or add empty cells at its end."""
        width = self._width
        if extra := "".join(cells[width:]).strip():
            raise self._create_error(
                line_number,
                f"the row has {len(cells)} cells but the header has {width} (extra text "
                f"{quote_value(extra)}); quote values that contain {self._header.separator!r}",
            )
        if len(cells) < width:
            self._min_cell_count = min(self._min_cell_count, len(cells))
            if self._has_leading_text:
                self._table.short_rows[line_number] = cells
        elif self._has_text_column or "".join(cells[self._last_index + 1 :]).strip():
            self._long_lines.setdefault(len(cells), line_number)
        return (cells + [""] * width)[:width]

    def _refuse_shifted_rows(self) -> None:
        """An extra empty cell is a trailing separator if most rows have one; after free text, all must."""
        lengths = sorted(length for length in self._lengths if length >= self._width)
        if not self._has_leading_text:
            lengths.sort(key=lambda length: -self._lengths[length])
        for length, line_number in self._long_lines.items():
            if length > lengths[0]:
                raise self._create_error(
                    line_number,
                    "the row has more cells than the header and than other rows; quote values that contain "
                    f"{self._header.separator!r}, or end all rows alike",
                )


def read_table(
    path: Path,
    required: Sequence[str],
    optional: Sequence[str] = (),
    allow_empty: bool = False,
    nullable: Sequence[str] = (),
) -> Table:
    """Read the named columns of a UTF-8 CSV file; a `required` cell may be empty only if `nullable`.

    The header determines the separator. Lines above it, empty rows, repetitions of the header and
    other columns are ignored. An `optional` column that the header lacks is absent from the result.
    """
    text = _read_text(path)
    header = find_header(path, text, required)
    filled = [name for name in required if name not in nullable]
    builder = _TableBuilder(path, header, required, optional, filled)
    for record in iterate_records(path, text, header):
        builder.add_record(*record)
    table = builder.build_table()
    if not len(table) and not allow_empty:
        raise InputError(f"{path}: no rows follow the header on line {header.line_number}")
    return table


def _get_natural_key(name: str) -> tuple[list[str | int], str]:
    parts = _DIGIT_RUN.split(name.casefold())
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], name


def sort_naturally(names: Iterable[str]) -> list[str]:
    """Sort ignoring letter case, comparing runs of digits as numbers: d2 precedes D10."""
    return sorted(names, key=_get_natural_key)


def _escape_formula(value: object) -> object:
    if not isinstance(value, str):
        return value
    text = _TERMINAL_CONTROL.sub(lambda match: ascii(match[0])[1:-1], value)
    text = _INNER_FORMULA.sub("'", text)
    return f"'{text}" if text.lstrip("'").lstrip(" ").startswith(_FORMULA_PREFIXES) else text


def unescape_formula(cell: str) -> str:
    """Remove the apostrophes that `write_table` puts into a string such as +4670 or a;=b."""
    if "'" not in cell:
        return cell
    cell = _ESCAPED_INNER_FORMULA.sub("", cell)
    return cell[1:] if cell.startswith("'") and cell.lstrip("'").startswith(_FORMULA_PREFIXES) else cell


def write_table(file: TextIO, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Write CSV. A string that a spreadsheet would evaluate gets a leading apostrophe; numbers do not.

    So does such a part of a string after a semicolon, a tab or a line break.
    A control character that a terminal would interpret is written as its escape sequence.
    """
    plain = csv.writer(file, lineterminator="\n")
    quoted = csv.writer(file, lineterminator="\n", quoting=csv.QUOTE_NONNUMERIC)
    plain.writerow(header)
    remaining = iter(rows)
    while batch := list(islice(remaining, _WRITE_BATCH_ROW_COUNT)):
        text = "\0".join(["", *[value for row in batch for value in row if isinstance(value, str)]])
        if not any(pattern.search(text) for pattern in (_INNER_SEPARATOR, _FORMULA_CELL, _TERMINAL_CONTROL)):
            plain.writerows(batch)
            continue
        for row in batch:
            # The csv module quotes only for its own delimiter and line terminator.
            needs_quotes = any(isinstance(value, str) and _INNER_SEPARATOR.search(value) for value in row)
            (quoted if needs_quotes else plain).writerow(map(_escape_formula, row))
