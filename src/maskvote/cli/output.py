"""Tables, JSON and CSV on standard output."""

import io
import os
import re
import sys
from collections.abc import Sequence
from contextlib import AbstractContextManager, nullcontext, redirect_stdout, suppress
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec

from maskvote.errors import InputError

Row = Sequence[object]
_BATCH_ROW_COUNT = 4096
_HIGH_CONTROL = re.compile(r"[\x7f-\x9f]")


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
    text = data.decode()
    if not text.isascii() or "\x7f" in text:  # msgspec escapes only the control characters below 0x20.
        text = _HIGH_CONTROL.sub(lambda match: f"\\u{ord(match[0]):04x}", text)
    print(text)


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
        _print_aligned_columns([name.replace("_", " ").upper() for name in header], columns)


def _print_aligned_columns(titles: list[str], columns: Sequence[Row]) -> None:
    """One format operation fills many rows, since a table can have 2,000,000."""
    columns, cell_widths = zip(*map(_format_column, columns), strict=True)
    widths = [max(len(title), width) for title, width in zip(titles, cell_widths, strict=True)]
    row_format = "".join(f"%-{width}s  " for width in widths[:-1]) + "%s\n"
    sys.stdout.write(row_format % tuple(titles))
    for start in range(0, len(columns[0]), _BATCH_ROW_COUNT):
        batch = [column[start : start + _BATCH_ROW_COUNT] for column in columns]
        text = row_format * len(batch[0]) % tuple(chain.from_iterable(zip(*batch, strict=True)))
        sys.stdout.write(re.sub(r"(?<! ) +\n", "\n", text) if " \n" in text else text)


def _format_column(values: Sequence[Any]) -> tuple[Row, int]:
    """Return objects whose `str` is the cell, and the longest cell's length."""
    types = set(map(type, values))
    if types == {int}:
        return values, max(len(str(extreme(values))) for extreme in (min, max))
    if types == {str} and "".join(values).isprintable():
        return values, max(map(len, values))
    if types - {type(None)} in ({str}, {int}, {bool}, set()):  # Equal values of other types may differ.
        cells = {value: format_cell(value) for value in set(values)}
        return list(map(cells.__getitem__, values)), max(map(len, cells.values()), default=0)
    texts = list(map(format_cell, values))
    return texts, max(map(len, texts))


def print_structs(
    row_type: type[msgspec.Struct], rows: Sequence[msgspec.Struct], is_json: bool, is_csv: bool
) -> None:
    print_rows(row_type.__struct_fields__, [msgspec.structs.astuple(row) for row in rows], is_json, is_csv)
