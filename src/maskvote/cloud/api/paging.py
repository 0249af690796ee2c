"""The pages of the API's lists: the parameters `limit` and `cursor`, and the `Link` header (RFC 8288).

A list has ascending integer keys, such as sensor indexes, version numbers, or ranks. A cursor is the key at
which a page starts, so a walk neither skips nor repeats a row while other rows are added or removed.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Generic, TypeVar

from aiohttp import web

from maskvote.cloud.api.parameters import MAX_ROW_COUNT, parse_integer, parse_limit

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

PAGE_PARAMETERS = ("limit", "cursor")
MAX_CURSOR = 2**63 - 1

BodyT = TypeVar("BodyT")


@dataclass(frozen=True)
class Page(Generic[BodyT]):
    """A handler's result. `body` is sent as JSON, and `next_cursor` is None on the last page."""

    body: BodyT
    next_cursor: int | None = None


@dataclass(frozen=True)
class PageRequest:
    """Both methods take the ascending keys of the filtered list, and return the rows and the next cursor."""

    limit: int = MAX_ROW_COUNT
    cursor: int | None = None

    def select_first_rows(self, keys: "Sequence[int] | NDArray[np.integer]") -> tuple[slice, int | None]:
        """Page from the lowest key upward."""
        start = 0 if self.cursor is None else bisect_left(keys, self.cursor, key=int)
        stop = min(start + self.limit, len(keys))
        return slice(start, stop), int(keys[stop]) if stop < len(keys) else None

    def select_last_rows(self, keys: "Sequence[int] | NDArray[np.integer]") -> tuple[slice, int | None]:
        """Page from the highest key downward, as through a history. The rows of a page still ascend."""
        stop = len(keys) if self.cursor is None else bisect_right(keys, self.cursor, key=int)
        start = max(stop - self.limit, 0)
        return slice(start, stop), int(keys[start - 1]) if start else None


def parse_page_request(request: web.Request, default_limit: int = MAX_ROW_COUNT) -> PageRequest:
    cursor = parse_integer(request, "cursor", 0, 0, MAX_CURSOR) if "cursor" in request.query else None
    return PageRequest(parse_limit(request) if "limit" in request.query else default_limit, cursor)


def build_page_headers(request: web.Request, next_cursor: int | None) -> dict[str, str]:
    if next_cursor is None:
        return {}
    return {"Link": f'<{request.rel_url.update_query(cursor=next_cursor)}>; rel="next"'}
