"""The incremental split of the fleet equals a split from nothing."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.state.district_sensors import FleetSplitter
from maskvote.protocol.registry import Fleet

ROWS = st.tuples(st.integers(0, 3), st.booleans(), st.integers(0, 1), st.integers(0, 2))
STEPS = st.tuples(
    st.dictionaries(st.integers(0, 11), ROWS, max_size=3), st.integers(1, 12), st.integers(4, 6)
)


@given(st.lists(ROWS, min_size=12, max_size=12), st.lists(STEPS, max_size=5))
def test_districts_have_their_rows_and_keep_their_objects_while_unchanged(rows, steps):
    splitter, previous = FleetSplitter(), {}
    for changes, sensor_count, district_count in steps:
        rows = [changes.get(index, row) for index, row in enumerate(rows)]
        columns = zip(zip(*rows[:sensor_count], strict=True), ("<i4", "?", "<u2", "u1"), strict=True)
        *fields, strata = (np.array(column, dtype).tobytes() for column, dtype in columns)
        table, current = splitter.split_fleet(Fleet(0, *fields, strata.rstrip(b"\0")), district_count), {}
        assert len(table) == district_count
        for district, sensors in enumerate(table):
            expected = [
                (index, *row[1:]) for index, row in enumerate(rows[:sensor_count]) if row[0] == district
            ]
            fields = sensors.indexes, sensors.is_revoked, sensors.key_generations, sensors.strata
            assert list(zip(*fields, strict=True)) == expected
            assert sensors.roster.tolist() == [row[0] for row in expected if not row[1]]
            old_rows, old_sensors = previous.get(district, (None, None))
            assert (sensors is old_sensors) == (expected == old_rows)
            current[district] = expected, sensors
        previous = current
