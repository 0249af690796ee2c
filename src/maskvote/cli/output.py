"""Tables, JSON and CSV on standard output."""

import io
import os
import sys
from collections.abc import Iterable, Sequence
from contextlib import AbstractContextManager, nullcontext, redirect_stdout, suppress
from itertools import chain, repeat
from pathlib import Path

import msgspec

from maskvote.errors import InputError

Row = Sequence[object]
_SAMPLE_SIZE = 4096  # values, which show whether a column has few distinct ones


def _select_utf8_output() -> None:
    """JSON and CSV are read back as UTF-8, so they must not follow the locale."""
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8", errors="backslashreplace")


def redirect_messages(output_file: Path) -> AbstractContextManager[object]:
    """Print to standard error if `output_file` is standard output, whose reader expects the file alone."""
    with suppress(OSError):
        if os.path.samestat(output_file.stat(), os.fstat(1)):
            return redirect_stdout(sys.stderr)
    return nullcontext()


def print_json(value: object) -> None:
    print_encoded_json(msgspec.json.format(msgspec.json.encode(value)))


def print_encoded_json(data: bytes) -> None:
    _select_utf8_output()
    print(data.decode())


def format_cell(value: object) -> str:
    """Escape what a terminal would interpret, such as control characters and text-direction marks."""
    if value is None or isinstance(value, bool):
        return {None: "-", True: "yes", False: "no"}[value]
    text = str(value)
    return text if text.isprintable() else "".join(c if c.isprintable() else ascii(c)[1:-1] for c in text)


def print_table(header: Sequence[str], rows: Sequence[Row]) -> None:
    print_rows(header, rows, is_json=False, is_csv=False)


def print_rows(header: Sequence[str], rows: Sequence[Row], is_json: bool, is_csv: bool) -> None:
    print_columns(header, list(zip(*rows, strict=True)) or [()] * len(header), is_json, is_csv)


def print_columns(header: Sequence[str], columns: Sequence[Row], is_json: bool, is_csv: bool) -> None:
    if is_json and is_csv:
        raise InputError("--json and --csv exclude each other")
    if is_json:
        print_json([dict(zip(header, row, strict=True)) for row in zip(*columns, strict=True)])
    elif is_csv:
        from maskvote.recordings.tables import write_table

        _select_utf8_output()
        write_table(sys.stdout, header, zip(*columns, strict=True))
    else:
        titles = [name.replace("_", " ").upper() for name in header]
        cells = [_format_column(*pair) for pair in zip(titles, columns, strict=True)]
        print("\n".join(map(str.rstrip, map("  ".join, zip(*cells, strict=True)))))


def _format_column(title: str, values: Sequence[object]) -> Iterable[str]:
    """Return the padded cells. No Python code runs per cell, since a table can have 2,000,000 rows."""
    types = set(map(type, values)) - {type(None)}
    if types in ({str}, {int}, {bool}, set()) and 4 * len(set(values[:_SAMPLE_SIZE])) <= _SAMPLE_SIZE:
        cells = {value: format_cell(value) for value in set(values)}
        width = max(map(len, [title, *cells.values()]))
        padded = {value: cell.ljust(width) for value, cell in cells.items()}
        return chain([title.ljust(width)], map(padded.__getitem__, values))
    texts = [title, *map(str, values)]
    if bool in types or None in values or not "".join(texts).isprintable():
        texts = [title, *map(format_cell, values)]
    return map(str.ljust, texts, repeat(max(map(len, texts))))


def print_structs(
    row_type: type[msgspec.Struct], rows: Sequence[msgspec.Struct], is_json: bool, is_csv: bool
) -> None:
    print_rows(row_type.__struct_fields__, [msgspec.structs.astuple(row) for row in rows], is_json, is_csv)
