"""A walk through the alarm history returns each earlier event once, whichever events are logged meanwhile."""

from types import SimpleNamespace

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.api.paging import MAX_CURSOR, PageRequest
from maskvote.cloud.field.alarm_events import EVENT_ROW
from maskvote.cloud.field.alarm_queries import order_alarm_events

EVENTS = st.lists(st.tuples(st.sampled_from([0, 1, 2, 1_999_999]), st.sampled_from([5, 6, 2**32 - 1])))


def order_events(events):
    """`events` has (sensor, logged_s), in the order of their logging."""
    rows = np.zeros(len(events), EVENT_ROW)
    rows["sequence"], rows["logged_s"] = np.arange(len(events)), [logged_s for _, logged_s in events]
    sensors = np.array([sensor for sensor, _ in events], np.intp)
    return order_alarm_events(SimpleNamespace(events=(sensors, rows)))


@given(EVENTS, st.lists(EVENTS, max_size=4), st.integers(1, 3))
def test_a_walk_has_no_gap_and_no_repetition(events, additions, limit):
    expected, walked, cursor = order_events(events).indexes.tolist(), [], MAX_CURSOR
    while cursor is not None:
        indexes, keys = order_events(events)
        rows, cursor = PageRequest(limit, cursor).select_last_rows(keys)
        walked, events = indexes[rows].tolist() + walked, events + (additions.pop() if additions else [])
    assert [index for index in walked if index < len(expected)] == expected


def test_the_keys_ascend_although_a_sensor_has_hundreds_of_events_in_a_second():
    assert (np.diff(order_events([(0, 5)] * 500 + [(1, 5), (0, 6)]).keys) > 0).all()
