"""Groups, against a naive search and on a cluster."""

import math
from types import SimpleNamespace

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.dispatch.actions import ActionTable
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT
from maskvote.cloud.dispatch.groups import MAX_NEIGHBOR_COUNT, find_groups
from maskvote.cloud.dispatch.snapshot import AlarmSpans
from maskvote.cloud.state.commands import SiteColumns
from maskvote.cloud.state.sites import ROWS_PART, SiteTable
from tests.dispatch.dispatch_harness import METERS_PER_DEGREE, DispatchCluster


def compute_groups(alarms, targets):
    """Each alarm is (north_m, east_m, opened_s, duration_s), near the antimeridian at 60 degrees north."""
    north_m, east_m, opened_s, durations_s = np.array(alarms).T
    longitudes = (2 * east_m / METERS_PER_DEGREE + 359.995) % 360 - 180
    columns, sensors = (
        SiteColumns(list(60 + north_m / METERS_PER_DEGREE), list(longitudes)),
        np.arange(len(alarms)),
    )
    sites, keys = SiteTable(SiteTable().build_parts(sensors, columns)[ROWS_PART]), sensors << SENSOR_SHIFT | 1
    spans = AlarmSpans(keys, 0 * sensors, opened_s, opened_s + durations_s, opened_s)
    snapshot = SimpleNamespace(spans=spans, sites=sites, actions=ActionTable())
    return (find_groups(snapshot, keys[targets], 200)[0] >> SENSOR_SHIFT).tolist()


def find_first_alarm(alarms, index):
    members = [index]
    for member in members:
        *position, opened_s, duration_s = alarms[member]
        for other, (*other_position, other_opened_s, other_duration_s) in enumerate(alarms):
            overlaps = -other_duration_s <= other_opened_s - opened_s <= duration_s
            if other not in members and overlaps and math.dist(position, other_position) <= 200:
                members.append(other)
    return min(members, key=lambda member: (alarms[member][2], member))


COORDINATES_M = st.integers(0, 8).map(lambda step: 65 * step)


@given(st.lists(st.tuples(COORDINATES_M, COORDINATES_M, st.integers(0, 9), st.integers(0, 4)), min_size=1))
def test_groups_equal_a_naive_search(alarms):
    targets = list(range(0, len(alarms), 3))
    assert compute_groups(alarms, targets) == [find_first_alarm(alarms, index) for index in targets]


def test_a_placeholder_position_forms_no_group_and_affects_no_other():
    alarms = [(0, 0, 0, 9)] * (MAX_NEIGHBOR_COUNT + 1) + [(900, 0, 0, 9), (990, 0, 1, 9)]
    assert compute_groups(alarms, [0, 1, -2, -1]) == [0, 1, *[MAX_NEIGHBOR_COUNT + 1] * 2]


def test_a_group_keeps_its_id_on_every_node_while_alarms_join_and_end():
    cluster = DispatchCluster((150, 300, 0, 5000))
    cluster.report_nights(1, "FFF")
    cluster.report_nights(0, "LLL")
    assert cluster.list_cells("group_id") == ["0-1 1-g1", "1-1 1-g1"]
    for day, letters in enumerate(("LQFF", "LQFF", "QQFF", "QQFF"), 1):
        cluster.add_night(day, letters)
    cluster.clouds[0].restore_disk({})
    cluster.clouds[0].boot()
    cluster.scheduler.run_for(30)
    for cloud in range(3):
        assert cluster.list_cells("group_id", cloud=cloud) == ["2-1 1-g1", "3-1 3-g1"]


def test_a_new_leak_beside_a_closed_alarm_gets_its_own_group():
    cluster = DispatchCluster((0, 150, 5000))
    cluster.report_nights(0, "LLL")
    cluster.close_alarms("0-1", outcome="no_leak")
    cluster.set_time(1)
    cluster.report_nights(1, "LLL", 1)
    assert cluster.list_cells("group_id") == ["1-1 1-g1"]
