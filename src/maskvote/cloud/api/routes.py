"""One route of the operator API."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from aiohttp import web

from maskvote.cloud.api.authorization import Access
from maskvote.cloud.state.operators import Operator

Handler = Callable[[web.Request, Operator], Awaitable[object]]


@dataclass(frozen=True)
class Route:
    """`access` is the least role that may call it. `needs_catch_up`: it waits for a read barrier.

    `parameters` names the query parameters that the handler reads; any other gets status 400.
    The handler's return type is the reply's schema in the OpenAPI description.
    """

    method: str
    path: str
    handler: Handler
    access: Access = "read-only"
    needs_catch_up: bool = True
    parameters: tuple[str, ...] = ()


def ignore_operator(handler: Callable[[web.Request], Awaitable[object]]) -> Handler:
    def handle_request(request: web.Request, _: Operator) -> Awaitable[object]:
        return handler(request)

    handle_request.__wrapped__ = handler  # type: ignore[attr-defined]
    return handle_request
