"""Tables, JSON and CSV on standard output."""

import io
import os
import sys
from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext, redirect_stdout, suppress
from pathlib import Path

import msgspec

from maskvote.errors import InputError

Row = Sequence[object]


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
    titles = [name.replace("_", " ").upper() for name in header]
    columns = map(_format_column, zip(titles, *rows, strict=True))
    print("\n".join(map(str.rstrip, map("  ".join, zip(*columns, strict=True)))))


def _format_column(values: Sequence[object]) -> list[str]:
    cells = [value if type(value) is str and value.isprintable() else format_cell(value) for value in values]
    width = max(map(len, cells))
    return [cell.ljust(width) for cell in cells]


def print_rows(header: Sequence[str], rows: Sequence[Row], is_json: bool, is_csv: bool) -> None:
    if is_json and is_csv:
        raise InputError("--json and --csv exclude each other")
    if is_json:
        print_json([dict(zip(header, row, strict=True)) for row in rows])
    elif is_csv:
        from maskvote.recordings.tables import write_table

        _select_utf8_output()
        write_table(sys.stdout, header, rows)
    else:
        print_table(header, rows)


def print_columns(columns: Mapping[str, Sequence[object]], is_json: bool, is_csv: bool) -> None:
    print_rows(list(columns), list(zip(*columns.values(), strict=True)), is_json, is_csv)


def print_structs(
    row_type: type[msgspec.Struct], rows: Sequence[msgspec.Struct], is_json: bool, is_csv: bool
) -> None:
    print_rows(row_type.__struct_fields__, [msgspec.structs.astuple(row) for row in rows], is_json, is_csv)
