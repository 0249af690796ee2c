"""The columns of a fleet file that say where a sensor is installed."""

from pathlib import Path
from typing import NamedTuple

from maskvote.cloud.state.commands import MAX_SENSOR_COUNT, MAX_TEXT_LENGTH, SiteColumns
from maskvote.errors import InputError
from maskvote.recordings import coordinates
from maskvote.recordings.tables import (
    CONTROL_CHARACTER,
    Table,
    is_empty_cell,
    read_table,
    unescape_formula,
)

SITE_COLUMNS = (*coordinates.COLUMNS, "address", "material")


class SiteFile(NamedTuple):
    sensors: list[str]
    sites: SiteColumns
    ignored_columns: list[str]


def read_site_file(path: Path) -> SiteFile:
    table = read_table(path, ("sensor_id",), SITE_COLUMNS)
    if len(table) > MAX_SENSOR_COUNT:
        raise InputError(f"{path}: {len(table)} sensors exceed the limit of {MAX_SENSOR_COUNT}")
    if (sites := parse_sites(table)) is None:
        raise InputError(f"{path}: the header has none of the columns {', '.join(SITE_COLUMNS)}")
    sensors = table.parse_identifiers("sensor_id")
    table.require_unique("sensor_id", sensors)
    return SiteFile(sensors, sites, table.ignored_columns)


def parse_sites(table: Table) -> SiteColumns | None:
    """Return None if the table has none of SITE_COLUMNS."""
    if table.columns.keys().isdisjoint(SITE_COLUMNS):
        return None
    missing = [name for name in coordinates.COLUMNS if name not in table.columns]
    if len(missing) == 1:
        raise InputError(f"{table.path}: the header has no column {missing[0]!r}, but the other coordinate")
    latitudes, longitudes = (None, None) if missing else coordinates.parse_positions(table)
    return SiteColumns(latitudes, longitudes, _parse_texts(table, "address"), _parse_texts(table, "material"))


def _parse_texts(table: Table, column: str) -> list[str] | None:
    """A line break within a cell becomes a space."""
    if column not in table.columns:
        return None
    texts = [
        "" if is_empty_cell(table, index, column) else " ".join(unescape_formula(cell).split())
        for index, cell in enumerate(table.columns[column])
    ]
    for index, text in enumerate(texts):
        if len(text) > MAX_TEXT_LENGTH:
            problem = f"has {len(text)} characters, expected at most {MAX_TEXT_LENGTH}"
            raise table.create_error(index, column, problem)
        if not text.isprintable() and CONTROL_CHARACTER.search(text):
            raise table.create_error(index, column, "contains a control character")
    return texts
