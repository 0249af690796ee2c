"""Groups, against a naive search and on a cluster."""

import math
import random
from itertools import combinations
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy.spatial import KDTree

from maskvote.cloud.dispatch.actions import ActionTable
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT
from maskvote.cloud.dispatch.groups import MAX_COINCIDENT_COUNT, MAX_GROUP_RADII, find_groups
from maskvote.cloud.dispatch.snapshot import AlarmSpans
from maskvote.cloud.state.commands import ReinstateSensors, ReopenAlarms, RevokeSensors, SiteColumns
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
    alarms = [(0, 0, 0, 9)] * (MAX_COINCIDENT_COUNT + 1) + [(900, 0, 0, 9), (990, 0, 1, 9)]
    assert compute_groups(alarms, [0, 1, -2, -1]) == [0, 1, *[MAX_COINCIDENT_COUNT + 1] * 2]


def test_a_chain_of_alarms_forms_no_group_that_is_too_wide_to_close():
    """The alarms are 150 m apart in a line, and the group radius is 200 m."""
    alarms = [(150 * index, 0, 0, 9) for index in range(20)]
    assert compute_groups(alarms, list(range(20))) == [0] * 7 + [7] * 7 + [14] * 6


def test_a_long_chain_needs_no_search_step_per_link(monkeypatch):
    monkeypatch.setattr("maskvote.cloud.dispatch.groups.KDTree", build_tree := Mock(wraps=KDTree))
    assert compute_groups([(150 * index, 0, 0, 9) for index in range(700)], [-1]) == [693]
    assert build_tree.call_count < 20


@pytest.mark.parametrize("seed", range(5))
def test_groups_in_rain_are_compact_and_maximal_and_no_later_alarm_splits_one(seed):
    rng, limit_m = random.Random(seed), 200 * MAX_GROUP_RADII
    alarms = [(rng.uniform(0, 2000), rng.uniform(0, 2000), time_s, 999) for time_s in range(250)]
    groups, earlier = compute_groups(alarms, list(range(250))), compute_groups(alarms[:180], list(range(180)))
    assert groups[:180] == [groups[first] for first in earlier]
    assert [compute_groups(alarms, [index])[0] for index in range(0, 250, 25)] == groups[::25]

    def compute_extent_m(*firsts):
        points = [alarm[:2] for alarm, first in zip(alarms, groups, strict=True) if first in firsts]
        return max(math.dist(point, other) for point in points for other in points)

    pairs = (pair for pair in combinations(range(250), 2) if math.dist(*(alarms[i][:2] for i in pair)) < 199)
    adjacent = {frozenset(groups[index] for index in pair) for pair in pairs}
    assert any(len(firsts) == 2 for firsts in adjacent)
    # The tolerance of 1 m covers the earth's curvature.
    assert all(compute_extent_m(first) < limit_m + 1 for first in set(groups))
    assert all(compute_extent_m(*firsts) > limit_m - 1 for firsts in adjacent if len(firsts) == 2)


@pytest.mark.parametrize("alarm_count", [1025, 20_000])
def test_adjacent_alarms_share_a_group_although_they_have_very_many_neighbors(alarm_count):
    """Each alarm has its own position, on a grid of 128 m."""
    width = math.isqrt(alarm_count)
    alarms = [(128 * (i // width) / width, 128 * (i % width) / width, 0, 9) for i in range(alarm_count)]
    assert compute_groups(alarms, [0, 1, -1]) == [0, 0, 0]


def test_past_alarms_do_not_stop_neighbors_from_forming_groups():
    alarms = [(100 * (index % 2), 0, 10 * (index // 2), 5) for index in range(2 * MAX_COINCIDENT_COUNT + 4)]
    assert compute_groups(alarms, [0, 1, -2, -1]) == [0, 0, len(alarms) - 2, len(alarms) - 2]


@pytest.mark.parametrize("seed", range(5))
def test_crowded_alarms_form_the_groups_of_a_naive_search(seed):
    """Three bursts, of which each has about 100 simultaneous alarms within 20 m."""
    rng = random.Random(seed)
    times_s = [100 * rng.randrange(3) + rng.randrange(20) for _ in range(400)]
    alarms = [(rng.uniform(0, 20), rng.uniform(0, 20), time_s, rng.randrange(10, 50)) for time_s in times_s]
    targets = list(range(0, 400, 40))
    assert compute_groups(alarms, targets) == [find_first_alarm(alarms, index) for index in targets]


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


def test_reopening_a_neighbor_splits_no_group():
    """The six later alarms span 950 m, so the first one cannot join them."""
    cluster = DispatchCluster(range(0, 1200, 190))
    cluster.report_nights(0, "LLL")
    cluster.close_alarms("0-1", outcome="unknown")
    cluster.scheduler.run_for(5)
    for sensor in range(1, 7):
        cluster.report_nights(sensor, "LLL")
    expected = [f"{sensor}-1 1-g1" for sensor in range(1, 7)]
    for _ in range(2):
        assert sorted(cluster.list_cells("group_id")) == expected
        cluster.run_action(ReopenAlarms, "0-1")
        assert sorted(cluster.list_cells("group_id")) == ["0-1 0-g1", *expected]
        cluster.close_alarms("0-1", outcome="unknown")
    cluster.close_alarms("1-g1", outcome="unknown")
    assert cluster.list_cells() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_reinstating_a_neighbor_splits_no_group():
    cluster = DispatchCluster(range(0, 1200, 190))
    cluster.report_nights(0, "LLL")
    cluster.run_command(RevokeSensors([cluster.sensors[0].name]), is_immediate=True)
    cluster.scheduler.run_for(45)
    for sensor in range(1, 7):
        cluster.report_nights(sensor, "LLL")
    expected = [f"{sensor}-1 1-g1" for sensor in range(1, 7)]
    if sorted(cluster.list_cells("group_id")) != expected:
        pytest.fail("the six alarms are not one group")
    cluster.run_command(ReinstateSensors([cluster.sensors[0].name]), is_immediate=True)
    cluster.scheduler.run_for(45)
    assert sorted(cluster.list_cells("group_id")) == ["0-1 0-g1", *expected]


def test_a_reopened_alarm_joins_a_group_of_a_wide_chain_that_has_room():
    cluster = DispatchCluster([190, *range(0, 1400, 190)])
    cluster.report_nights(0, "LLL")
    cluster.close_alarms("0-1", outcome="unknown")
    cluster.scheduler.run_for(5)
    for sensor in range(1, 9):
        cluster.report_nights(sensor, "LLL")
    cluster.run_action(ReopenAlarms, "0-1")
    expected = [f"{sensor}-1 {0 if sensor < 7 else 7}-g1" for sensor in range(9)]
    assert sorted(cluster.list_cells("group_id")) == expected
