"""The query parameters of the API's routes."""

from collections.abc import Sequence

from aiohttp import web

from maskvote.errors import InputError

DEFAULT_ROW_COUNT, MAX_ROW_COUNT = 50, 2_000_000


def check_parameters(request: web.Request, names: Sequence[str]) -> None:
    """Raise InputError for any input that a handler which reads the parameters `names` would ignore."""
    route = f"{request.method} {request.path}"
    for name in request.query:
        if name not in names:
            raise InputError(f"{route}: unknown parameter {name!r}; expected {', '.join(names) or 'none'}")
        if len(values := request.query.getall(name)) > 1:
            raise InputError(f"{route}: parameter {name!r} has the values {values}; expected one")
    if request.method == "GET" and request.body_exists:
        raise InputError(f"{route}: expected no request body; parameters belong in the query string")


def parse_integer(request: web.Request, name: str, default: int, minimum: int, maximum: int) -> int:
    text = request.query.get(name, str(default))
    if not (text.isascii() and text.isdigit() and len(text) < 20 and minimum <= int(text) <= maximum):
        raise InputError(f"{name} = {text!r}: expected an integer from {minimum} to {maximum}")
    return int(text)


def parse_limit(request: web.Request, default: int = DEFAULT_ROW_COUNT) -> int:
    return parse_integer(request, "limit", default, 1, MAX_ROW_COUNT)
