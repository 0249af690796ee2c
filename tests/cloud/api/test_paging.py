"""A walk through the pages of a list returns each row once."""

import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.api.paging import PageRequest, build_page_headers, parse_page_request
from maskvote.errors import InputError

KEY_SETS = st.sets(st.integers(0, 60))


@given(KEY_SETS, st.lists(KEY_SETS, min_size=1, max_size=4), st.integers(1, 9), st.booleans())
def test_walk_returns_each_permanent_row_once_while_other_rows_change(permanent, others, limit, is_history):
    select_rows = PageRequest.select_last_rows if is_history else PageRequest.select_first_rows
    pages, cursor = [], None
    while not pages or cursor is not None:
        keys = np.array(sorted(permanent | others[len(pages) % len(others)]), np.uint8)
        rows, cursor = select_rows(PageRequest(limit, cursor), keys)
        pages.append(keys[rows].tolist())
        assert len(pages[-1]) == limit or (cursor is None and len(pages[-1]) < limit)
    walked = [key for page in (pages[::-1] if is_history else pages) for key in page]
    assert walked == sorted(set(walked)) and permanent <= set(walked)


def test_link_keeps_the_filters_and_replaces_the_cursor():
    request = make_mocked_request("GET", "/v1/sensors?district=a%3E%26b&cursor=3&limit=2")
    assert parse_page_request(request) == PageRequest(2, 3)
    expected_link = '</v1/sensors?district=a%3E%26b&cursor=5&limit=2>; rel="next"'
    assert build_page_headers(request, 5) == {"Link": expected_link}
    assert build_page_headers(request, None) == {}


@pytest.mark.parametrize("query", ["cursor=-1", "cursor=", "cursor=x", f"cursor={2**63}", "limit=0"])
def test_invalid_page_parameter_is_named(query):
    with pytest.raises(InputError, match=query.partition("=")[0]):
        parse_page_request(make_mocked_request("GET", f"/v1/sensors?{query}"))
