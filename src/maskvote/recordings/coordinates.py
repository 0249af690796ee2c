"""Latitudes and longitudes in WGS 84, as GIS programs, spreadsheets and people write them."""

import re

from maskvote.recordings.tables import Table, is_empty_cell, unescape_formula

COLUMNS = ("latitude", "longitude")

_HEMISPHERES = {"latitude": "NS", "longitude": "EW"}
_PLAIN_NUMBER = re.compile(r"-?[0-9]{1,3}\.[0-9]+")
_NUMBER = r"[0-9]+(?:\.[0-9]*)?|\.[0-9]+"
_ANGLE = re.compile(
    rf"(?P<prefix>[-+NSEW]?) ?(?:(?P<decimal>(?:{_NUMBER})(?:E[-+]?[0-9]{{1,2}})?) ?°?"
    rf"|(?P<degrees>[0-9]+) ?° ?(?P<minutes>{_NUMBER}) ?'(?: ?(?P<seconds>{_NUMBER}) ?(?:\"|''))?)"
    r" ?(?P<suffix>[NSEW]?)"
)
# Without the signs for degrees and minutes, only a hemisphere's letter tells an angle from a grouped number.
_UNSIGNED_ANGLE = re.compile(
    r"(?=[NSEW]|.*[NSEW]$)(?P<prefix>[NSEW]?) ?(?P<degrees>[0-9]{1,3})(?: ?[°D] ?|[-: ])"
    r"(?P<minutes>[0-9]{1,2}(?:\.[0-9]+(?! ?'? ?[-:]?[0-9]))?) ?'?"
    r"(?:(?:(?<=')|[-: ]) ?(?P<seconds>[0-9]{1,2}(?:\.[0-9]+)?) ?(?:\"|'')?)? ?(?P<suffix>[NSEW]?)"
)
_UNMARKED_SECONDS = re.compile(r"[0-9]\s*s\s*$")
# Degrees and minutes in one number, as in NMEA's 0042.5, or joined by the hemisphere, as in 10E01.
_JOINED_MINUTES = re.compile(r"00?[0-9]{3}|[0-9]+\.?E[0-9]")
_SPELLINGS = str.maketrans(",\u2212\u2013\u00ba\u2032\u2019\u2033\u201d", ".--°''\"\"")
_MAX_CELL_LENGTH = 64

Degrees = list[float | None]


def find_position_problem(latitude: float | None, longitude: float | None) -> tuple[str, str] | None:
    """Return the offending column and the problem. A position without either value is valid."""
    if latitude is None or longitude is None:
        missing, given = COLUMNS if latitude is None else reversed(COLUMNS)
        return None if latitude is longitude else (missing, f"is missing, but the {given} is given")
    if not -90 <= latitude <= 90:
        return "latitude", "is not from -90 to 90; expected WGS 84 degrees, in the right columns"
    if not -180 <= longitude <= 180:
        return "longitude", "is not from -180 to 180; expected WGS 84 degrees"
    if abs(latitude) < 1e-6 and abs(longitude) < 1e-6:
        return "latitude", "and the longitude 0 stand for a missing position; leave both empty"
    return None


def parse_positions(table: Table) -> tuple[Degrees, Degrees]:
    """Return the latitudes and longitudes of a table with both COLUMNS, or None for an empty cell."""
    latitudes, longitudes = (
        [
            float(cell) if _PLAIN_NUMBER.fullmatch(cell) else _parse_angle(table, index, column)
            for index, cell in enumerate(table.columns[column])
        ]
        for column in COLUMNS
    )
    for index, problem in enumerate(map(find_position_problem, latitudes, longitudes)):
        if problem:
            raise table.create_error(index, *problem)
    return latitudes, longitudes


def _parse_angle(table: Table, row_index: int, column: str) -> float | None:
    cell, hemispheres = unescape_formula(table.columns[column][row_index]), _HEMISPHERES[column]
    if is_empty_cell(table, row_index, column):
        return None
    text = " ".join(cell.upper().translate(_SPELLINGS).split())
    if match := len(text) <= _MAX_CELL_LENGTH and (_ANGLE.fullmatch(text) or _UNSIGNED_ANGLE.fullmatch(text)):
        sign = match["prefix"] + match["suffix"]
        if match["seconds"] and sign == hemispheres[1] and _UNMARKED_SECONDS.search(cell):
            problem = 'ends in "s", which can mean seconds or south; end it with N or S'
            raise table.create_error(row_index, column, problem)
        if _JOINED_MINUTES.match(match.groupdict().get("decimal") or ""):
            problem = "seems to join degrees and minutes; separate them, or use decimal degrees"
            raise table.create_error(row_index, column, problem)
        minutes, seconds = (float(match[name] or 0) for name in ("minutes", "seconds"))
        if sign in ("", "+", "-", *hemispheres) and max(minutes, seconds) < 60:
            degrees = float(match["degrees"] or match["decimal"]) + minutes / 60 + seconds / 3600
            return -degrees if sign in ("-", hemispheres[1]) else degrees
    problem = f"is not a {column} in degrees, such as -12.3456 or 12° 20' 44\" {hemispheres[1]}"
    raise table.create_error(row_index, column, problem)
