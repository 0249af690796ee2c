import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.field import labels
from maskvote.protocol.field_messages import LABEL_ROW, NIGHT_LENGTH_S

SENSOR_COUNT, TIME_COUNT = 3, 40
RANGES = st.sets(st.integers(0, TIME_COUNT), min_size=2, max_size=2).map(sorted)
ROWS = st.lists(st.tuples(st.integers(0, SENSOR_COUNT - 1), RANGES, st.integers(0, 2)), max_size=25).map(
    lambda rows: np.array([(0, sensor, *bounds, value) for sensor, bounds, value in rows], LABEL_ROW)
)


def paint_rows(rows):
    """The naive reference: the value of each sensor at each time."""
    values = np.zeros((SENSOR_COUNT, TIME_COUNT), np.uint8)
    for _, sensor, start_s, end_s, value in rows.tolist():
        values[sensor, start_s:end_s] = value
    return values


@settings(derandomize=True, deadline=None, max_examples=200)
@given(ROWS, ROWS)
def test_resolution_agrees_with_applying_the_rows_in_order(held, added):
    rows, changes = np.concatenate([held, added]), labels.find_label_changes(held, added)
    expected = paint_rows(rows)
    assert np.array_equal(labels.get_label_values(rows, *np.indices(expected.shape)), expected)
    assert np.array_equal(
        labels.compute_strata(labels.resolve_labels(rows), SENSOR_COUNT), expected.max(axis=1)
    )
    assert np.array_equal(paint_rows(np.concatenate([held, changes])), expected)
    assert (changes["end_s"] - changes["start_s"]).sum() == (expected != paint_rows(held)).sum()
    assert not len(labels.find_label_changes(np.concatenate([held, changes]), added))


@settings(derandomize=True, deadline=None, max_examples=200)
@given(ROWS, st.integers(0, 25))
def test_compacted_rows_have_the_same_effect_after_any_cursor(rows, cursor):
    rows["entry"] = 1 + np.arange(len(rows))
    compacted = labels.compact_labels(rows)
    received = np.concatenate([rows[:cursor], compacted[compacted["entry"] > cursor]])
    assert np.array_equal(paint_rows(received), paint_rows(rows)) and len(compacted) <= len(rows)


def test_a_night_has_the_highest_label_of_any_of_its_hours():
    rows = np.array(
        [(0, 1, 0, NIGHT_LENGTH_S + 60, 2), (0, 1, NIGHT_LENGTH_S + 60, 3 * NIGHT_LENGTH_S, 1)], LABEL_ROW
    )
    assert labels.get_night_labels(rows, *np.indices((2, 4))).tolist() == [[0, 0, 0, 0], [2, 2, 1, 0]]
