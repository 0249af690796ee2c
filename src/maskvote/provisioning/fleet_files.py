"""The fleet file (sensors, districts and their gateways) and the nodes file (addresses)."""

import re
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

from maskvote.cloud.commands.district_names import find_respelled_district
from maskvote.cloud.state.commands import MAX_DISTRICT_COUNT, MAX_GATEWAY_COUNT, MAX_SENSOR_COUNT, SiteColumns
from maskvote.errors import InputError
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name, get_gateway_name
from maskvote.provisioning.addresses import NodeAddresses, find_address_problem
from maskvote.provisioning.site_files import SITE_COLUMNS, parse_sites
from maskvote.recordings.hidden_rows import SHAPE_ROW_COUNT, get_shape
from maskvote.recordings.sensor_ids import find_respelled_sensor
from maskvote.recordings.tables import Table, read_table, sort_naturally

GATEWAY_COLUMNS = ("primary_gateway", "standby_gateway")
# `sensors list --csv` also writes these, and no file can set them.
LISTED_COLUMNS = ("index", "key_generation", "last_contact", "release", "battery_percent", "software_version")
BIND_COLUMNS = ("bind_address", "client_bind_address", "metrics_bind_address")

_PLACEHOLDER_CHARACTERS = "-\u2013\u2014?. "
_BOOLEANS = {"true": True, "false": False, "yes": True, "no": False, "1": True, "0": False, "": False}
_PHRASE = re.compile(r"[^\W\d_]+:?( .*)?")
_MIN_PATTERN_ROW_COUNT = 4
_GATEWAY = re.compile(r"(?:gateway[\s_-]*)?([0-9]{1,9})(?:[.,]00?)?", re.IGNORECASE)
_NODE = re.compile(r"(cloud|gateway)[\s_-]*([0-9]{1,9})", re.IGNORECASE)


@dataclass(frozen=True)
class FleetFile:
    """`gateways` maps a district to its (primary, standby); it is empty if the file has no such columns."""

    path: Path
    sensors: list[str]
    districts: list[str]
    gateways: dict[str, tuple[int, int | None]]
    revoked: bytes = b""  # bool by sensor, or empty if none is
    notes: tuple[str, ...] = ()  # for the user
    sites: SiteColumns | None = None

    def list_districts(self) -> list[str]:
        return sort_naturally(set(self.districts))


def read_fleet_file(path: Path, existing_districts: Collection[str] = ()) -> FleetFile:
    """A district in `existing_districts` need not name its gateways, even if other districts do."""
    table = read_table(path, ("sensor_id", "district_id"), (*GATEWAY_COLUMNS, "is_revoked", *SITE_COLUMNS))
    _refuse_omitted_cells(table)
    if len(table) > MAX_SENSOR_COUNT:
        raise InputError(f"{path}: {len(table)} sensors exceed the limit of {MAX_SENSOR_COUNT}")
    sensors, districts = table.parse_identifiers("sensor_id"), table.parse_identifiers("district_id")
    table.require_unique("sensor_id", sensors)
    if respelled := find_respelled_sensor((), sensors):
        raise table.create_error(sensors.index(respelled[0]), "sensor_id", respelled[1])
    existing = {name.casefold() for name in existing_districts}
    _refuse_annotations(table, sensors, districts, existing)
    _refuse_count_rows(table, sensors, districts, existing)
    if (district_count := len(set(districts))) > MAX_DISTRICT_COUNT:
        raise InputError(f"{path}: {district_count} districts exceed the limit of {MAX_DISTRICT_COUNT}")
    if respelled := find_respelled_district(existing_districts, dict.fromkeys(districts)):
        raise table.create_error(districts.index(respelled[0]), "district_id", respelled[1])
    revoked, notes = b"", []
    if "is_revoked" in table.columns and any(flags := table.parse_choices("is_revoked", _BOOLEANS)):
        if all(flags):
            raise InputError(f"{path}: column 'is_revoked' is true in every row; expected an active sensor")
        revoked = bytes(flags)
        notes.append(f"Sensors that stay revoked, and get no bundle: {sum(flags):,}.")
    if ignored := [name for name in table.ignored_columns if name not in LISTED_COLUMNS]:
        notes.append(f"Ignoring these columns of {path}: {', '.join(map(repr, ignored[:20]))}.")
    gateways = _read_gateways(table, districts, existing)
    return FleetFile(path, sensors, districts, gateways, revoked, tuple(notes), parse_sites(table))


def _read_gateways(
    table: Table, districts: list[str], existing: set[str]
) -> dict[str, tuple[int, int | None]]:
    primaries, standbys = (_read_gateway_column(table, column, districts) for column in GATEWAY_COLUMNS)
    if not primaries and not standbys:
        return {}
    for district in dict.fromkeys(districts):
        if district not in primaries:
            if district.casefold() in existing and district not in standbys:
                continue
            raise table.create_error(districts.index(district), "district_id", "has no primary_gateway")
        if primaries[district] == standbys.get(district):
            problem = f"has gateway {primaries[district]} as both primary_gateway and standby_gateway"
            raise table.create_error(districts.index(district), "district_id", problem)
    return {district: (primary, standbys.get(district)) for district, primary in primaries.items()}


def _refuse_omitted_cells(table: Table) -> None:
    """A short row may just omit its last cells, unless it has a known district only in another column."""
    if not table.short_rows:
        return
    rows = list(zip(table.line_numbers, map(str.casefold, table.columns["district_id"]), strict=True))
    known = {district for line_number, district in rows if line_number not in table.short_rows}
    names = {district for district in known if "a" in get_shape(district)}
    for row_index, (line_number, district) in enumerate(rows):
        if district not in known and any(
            cell.strip().casefold() in names for cell in table.short_rows[line_number]
        ):
            problem = "may belong to the next column, since the row has too few cells; add the missing ones"
            raise table.create_error(row_index, "district_id", problem)


def _find_annotation_row(sensors: list[str], is_last_isolated: bool, has_count: bool) -> int | None:
    """Return the index of a comment or a footer.

    `is_last_isolated` says that no other cell of the last row has a value that the table's other rows have.
    `has_count` says that such a cell is the number of the other rows, in a column of names.
    """
    shapes = set(map(get_shape, sensors[-SHAPE_ROW_COUNT:-1]))
    comments = [index for index, name in enumerate(sensors) if name[0] == "#"]
    for index in comments if 2 * len(comments) < len(sensors) else ():
        if sensors[index][1:2] == " " or get_shape(sensors[index][1:]) in shapes:
            return index
    has_pattern = len(sensors) > _MIN_PATTERN_ROW_COUNT and all("0" in shape for shape in shapes)
    is_footer = has_count or (has_pattern and get_shape(sensors[-1]) not in shapes)
    return len(sensors) - 1 if is_last_isolated and is_footer and _PHRASE.fullmatch(sensors[-1]) else None


def _refuse_annotations(table: Table, sensors: list[str], districts: list[str], existing: set[str]) -> None:
    """A footer, a comment or a placeholder would be enrolled, and its district would get a gateway."""
    for district in dict.fromkeys(districts):
        if not district.strip(_PLACEHOLDER_CHARACTERS) and district.casefold() not in existing:
            raise table.create_error(districts.index(district), "district_id", "stands for a missing value")
    has_gateway = any(table.columns[name][-1] for name in GATEWAY_COLUMNS if name in table.columns)
    is_last_isolated = not (
        has_gateway or districts.count(districts[-1]) > 1 or districts[-1].casefold() in existing
    )
    *others, last = districts
    has_count = bool(others) and last == str(len(others)) and not any(map(str.isdigit, others))
    if (row_index := _find_annotation_row(sensors, is_last_isolated, has_count)) is not None:
        problem = (
            "starts a comment; delete that row"
            if sensors[row_index][0] == "#"
            else "may start a footer; delete that row, or move it up if it is a sensor"
        )
        raise table.create_error(row_index, "sensor_id", problem)


def _refuse_count_rows(table: Table, sensors: list[str], districts: list[str], existing: set[str]) -> None:
    """A spreadsheet's total or subtotal has its count below the sensors, and its title as the district."""
    sizes = Counter(districts)
    for index, (sensor, district) in enumerate(zip(sensors, districts, strict=True)):
        if (
            sizes[district] > 1
            or index < 2
            or sensors[index - 1].isdigit()
            or district.casefold() in existing
        ):
            continue
        if sensor != "1" and sensor in (str(index), str(sizes[districts[index - 1]])):
            problem = "may count the rows above it; delete that row, or move it up if it is a sensor"
            raise table.create_error(index, "sensor_id", problem)


def _read_gateway_column(table: Table, column: str, districts: list[str]) -> dict[str, int]:
    """Return each district's gateway. One row of a district suffices; rows that name one must agree."""
    gateways: dict[str, int] = {}
    rows = list(zip(districts, table.columns.get(column, ()), strict=False))
    for district, cell in dict.fromkeys(rows):
        if not cell:
            continue
        match, problem = _GATEWAY.fullmatch(cell), None
        if match is None or int(match[1]) >= MAX_GATEWAY_COUNT:
            problem = f"is not a gateway number from 0 to {MAX_GATEWAY_COUNT - 1}, such as 7 or gateway-7"
        elif gateways.setdefault(district, int(match[1])) != int(match[1]):
            problem = f"differs from gateway {gateways[district]} in an earlier row of district {district!r}"
        if problem:
            raise table.create_error(rows.index((district, cell)), column, problem)
    return gateways


def read_sensor_names(path: Path) -> list[str]:
    return read_table(path, ("sensor_id",)).parse_identifiers("sensor_id")


def read_nodes_file(path: Path, gateway_count: int) -> tuple[list[NodeAddresses], list[NodeAddresses]]:
    """Return the addresses of (the cloud nodes, the gateways), by index."""
    table = read_table(path, ("node", "address", "client_address"), BIND_COLUMNS)
    clouds = [get_cloud_name(index) for index in range(CLOUD_NODE_COUNT)]
    gateways = [get_gateway_name(index) for index in range(gateway_count)]
    expected_names, names = {*clouds, *gateways}, []
    for row_index, cell in enumerate(table.columns["node"]):
        match = _NODE.fullmatch(cell)
        names.append(f"{match[1].lower()}-{int(match[2])}" if match else "")
        if names[-1] not in expected_names:
            problem = f"is not one of {clouds[0]} to {clouds[-1]} or the fleet's gateway-0 to {gateways[-1]}"
            raise table.create_error(row_index, "node", problem)
    table.require_unique("node", names)
    table.require_unique("address", [cell.lower() for cell in table.columns["address"]])
    if missing := sort_naturally(expected_names.difference(names)):
        raise InputError(f"{path}: column 'node' has no row for {', '.join(missing[:10])}")
    addresses = {name: _read_addresses(table, row_index) for row_index, name in enumerate(names)}
    return [addresses[name] for name in clouds], [addresses[name] for name in gateways]


def _read_addresses(table: Table, row_index: int) -> NodeAddresses:
    cells = {column: values[row_index] for column, values in table.columns.items() if column != "node"}
    for column, cell in cells.items():
        if cell and (problem := find_address_problem(cell, is_advertised=column not in BIND_COLUMNS)):
            raise table.create_error(row_index, column, problem)
    return NodeAddresses(**{column: cell.lower() for column, cell in cells.items() if cell})
