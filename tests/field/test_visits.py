"""The crews' capacity, groups and surveys."""

from fractions import Fraction

import numpy as np
import pytest

from maskvote.field.visits import VisitPlanner, get_default_visits_per_day
from tests.field.test_rises import LEAK_BIN, QUIET_BIN, build_table, draw_quiet_fleet


def plan_nights(bins, visits_per_day, positions_m=None):
    """Return the visits of each night."""
    positions_m = 1000.0 * np.arange(len(bins)) if positions_m is None else positions_m
    planner = VisitPlanner(
        np.zeros(len(bins), int), np.array(positions_m)[:, None], Fraction(visits_per_day), 200
    )
    table = build_table(bins)
    return [planner.plan_visits(table, night) for night in range(bins.shape[1])]


@pytest.mark.parametrize(("sensor_count", "expected"), [(10, 1), (5000, 1), (12_000, Fraction(12, 5))])
def test_default_capacity_follows_the_fleet(sensor_count, expected):
    assert get_default_visits_per_day(sensor_count) == expected


@pytest.mark.parametrize(
    ("capacity", "expected"), [("2", [14, 2, 2, 2]), ("0.5", [3, 1, 0, 1]), ("0.1", [1, 0, 0, 0])]
)
def test_unused_capacity_carries_over_for_a_week(capacity, expected):
    bins = draw_quiet_fleet(night_count=26)
    bins[:30, 20:] = LEAK_BIN
    assert list(map(len, plan_nights(bins, capacity))) == [0] * 22 + expected


def test_visits_follow_the_rank_and_do_not_repeat():
    bins = draw_quiet_fleet(night_count=80)
    bins[:3, 20:] = LEAK_BIN + np.array([[-4], [4], [0]])
    assert [visit.sensor for visits in plan_nights(bins, 1) for visit in visits] == [1, 2, 0]


@pytest.mark.parametrize(
    ("positions_m", "expected"),
    [
        ([0, 150, 300, 450, 600], [[0, 1, 2, 3], [4]]),
        ([0, 201, 402, 603, 700], [[0], [1], [2], [3, 4]]),
        ([0, np.nan, np.nan, 100, 900], [[0, 3], [1], [2], [4]]),
    ],
)
def test_linked_neighbors_share_one_visit(positions_m, expected):
    bins = np.full((100, 30), QUIET_BIN)
    bins[:5, 20:] = LEAK_BIN
    visits = plan_nights(bins, 1, [*positions_m, *(5000.0 + 1000 * np.arange(95))])
    assert [visit.members for night in visits for visit in night] == expected


def test_position_of_many_sensors_is_a_placeholder():
    bins = np.full((100, 30), QUIET_BIN)
    bins[:2, 20:] = LEAK_BIN
    assert [visit.members for night in plan_nights(bins, 1, np.zeros(100)) for visit in night] == [[0], [1]]


def test_fainter_neighbor_that_is_listed_later_gets_no_second_visit():
    bins = draw_quiet_fleet(night_count=50)
    bins[0, 20:], bins[1, 20:] = LEAK_BIN, LEAK_BIN - 30
    visits = plan_nights(bins, 1, [0, 150, *(5000.0 + 1000 * np.arange(98))])
    assert [visit.members for night in visits for visit in night] == [[0]]


def test_leak_that_predates_its_sensor_is_surveyed_once_even_beside_a_backlog():
    bins = draw_quiet_fleet()
    bins[0] = bins[1:40, 3:] = LEAK_BIN
    visits = [visit for night in plan_nights(bins, 1) for visit in night]
    assert [visit.baseline for visit in visits if visit.sensor == 0] == [None]


def test_later_nights_change_no_visit():
    rng, bins = np.random.default_rng(0), draw_quiet_fleet(300, 60)
    bins[:60] += 60 * (np.arange(60) >= rng.integers(0, 60, (60, 1)))
    earlier = plan_nights(bins[:, :35], 1)
    assert any(earlier) and plan_nights(bins, 1)[:35] == earlier
