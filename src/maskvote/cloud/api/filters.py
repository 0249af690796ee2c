"""The query parameters that filter the API's lists. A row must match all that a request has."""

from collections.abc import Callable, Collection, Mapping
from operator import attrgetter

from aiohttp import web

from maskvote.cloud.commands.fleet import find_districts
from maskvote.errors import InputError
from maskvote.protocol.registry import Topology


def parse_district(request: web.Request, topology: Topology) -> int | None:
    """Return the index of the district that the parameter `district` names."""
    name = request.query.get("district")
    return None if name is None else int(find_districts(topology, [name])[0])


def parse_choice(request: web.Request, name: str, choices: Collection[str]) -> str | None:
    if (value := request.query.get(name)) is not None and value not in choices:
        raise InputError(f"{name} = {value!r}: expected one of {', '.join(choices)}")
    return value


def create_row_filter(
    values: Mapping[str, object], key_name: str, cursor: int | None
) -> Callable[[object], bool]:
    """Select the rows of a history up to `cursor`, whose fields equal those of `values` that are not None."""
    expected, get_key = (
        {name: value for name, value in values.items() if value is not None},
        attrgetter(key_name),
    )
    return lambda row: (
        (cursor is None or get_key(row) <= cursor)
        and all(getattr(row, name) == value for name, value in expected.items())
    )
