"""The query parameters that the API's GET handlers share."""

from aiohttp import web

from maskvote.errors import InputError

DEFAULT_ROW_COUNT, MAX_ROW_COUNT = 50, 2_000_000


def parse_integer(request: web.Request, name: str, default: int, minimum: int, maximum: int) -> int:
    text = request.query.get(name, str(default))
    if not (text.isascii() and text.isdigit() and len(text) < 20 and minimum <= int(text) <= maximum):
        raise InputError(f"{name} = {text!r}: expected an integer from {minimum} to {maximum}")
    return int(text)


def parse_limit(request: web.Request, default: int = DEFAULT_ROW_COUNT) -> int:
    return parse_integer(request, "limit", default, 1, MAX_ROW_COUNT)
