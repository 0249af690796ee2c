"""The rise rule against a reference that handles one sensor and one night at a time, and on plain cases."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.field import rises
from maskvote.field.night_table import NightCells, NightTable
from maskvote.field.nights import THRESHOLD_BIN
from maskvote.field.rises import NEVER_VISITED, rank_sensors

QUIET_BIN, LEAK_BIN = THRESHOLD_BIN - 24, THRESHOLD_BIN + 36


def build_table(bins, is_uncertain=None):
    table, cells = NightTable(len(bins)), np.nonzero(bins)
    flags = np.zeros(bins.shape, bool) if is_uncertain is None else is_uncertain
    table.write_cells(
        NightCells(*cells, bins[cells].astype(np.uint8), flags[cells], np.ones(len(cells[0]), np.uint32))
    )
    return table


def draw_quiet_fleet(sensor_count=100, night_count=30, seed=0):
    return QUIET_BIN + np.random.default_rng(seed).integers(-3, 4, (sensor_count, night_count))


def rank_fleet(bins, is_uncertain=None, districts=None, visit_ages=None):
    """Return each listed sensor's (priority, survey margin)."""
    districts = np.zeros(len(bins), int) if districts is None else districts
    visit_ages = np.full(len(bins), NEVER_VISITED) if visit_ages is None else visit_ages
    result = rank_sensors(build_table(bins, is_uncertain), bins.shape[1] - 1, districts, visit_ages)
    values = zip(result.priorities.tolist(), result.survey_margins.tolist(), strict=True)
    return dict(zip(result.sensors.tolist(), values, strict=True))


def compute_reference_median(bins, districts, district, night):
    for selected in (bins[districts == district, night], bins[:, night]):
        if len(reported := sorted(selected[selected > 0].tolist())) >= rises.MIN_MEDIAN_SENSOR_COUNT:
            return reported[len(reported) // 2]
    return rises.TYPICAL_BIN


def list_reference_margins(bins, is_uncertain, medians, sensor, visit_age):
    """Return (age, margin, margin before any raise for uncertainty), the latest night first."""
    margins, earlier_count = [], 0
    for age, night in enumerate(reversed(range(bins.shape[1]))):
        recent = range(max(0, night + 1 - rises.DRY_NIGHT_COUNT), night + 1)
        dry = sorted(medians[other] for other in recent if bins[:, other].any())
        is_wet = len(dry) > rises.DRY_RANK and medians[night] >= dry[rises.DRY_RANK] + rises.WET_RISE
        if bins[sensor, night] and not is_wet:
            margin = plain = int(bins[sensor, night]) - medians[night]
            if (
                is_uncertain[sensor, night]
                and bins[sensor, night] > THRESHOLD_BIN
                and margin >= rises.MIN_MARGIN
            ):
                margin = max(margin, rises.UNCERTAIN_LEAK_MARGIN)
            if (earlier_count := earlier_count + (age >= visit_age)) <= rises.VISIT_NIGHT_COUNT:
                margins.append((age, margin, plain))
    return margins


def rank_reference_sensor(nights, is_visited):
    if not nights or nights[0][0] > rises.MAX_LATEST_AGE or nights[0][2] < rises.MIN_MARGIN:
        return 0, 0
    margins, priorities = [margin for _, margin, _ in nights], [0]
    for count, lower_count, penalty in rises.RUN_LENGTHS:
        run, earlier = sorted(margins[:count]), sorted(margins[count:])
        if len(earlier) >= rises.MIN_BASELINE_NIGHT_COUNT and run[lower_count] >= rises.MIN_MARGIN:
            held = run[lower_count] + (run[(count - 1) // 2] - run[lower_count]) * 5 // 8
            baseline, upper = earlier[len(earlier) // 2], earlier[len(earlier) * 3 // 4]
            level = min(held, held - baseline) if is_visited else held
            evidence = sum(min(value, rises.SATURATED_MARGIN) for value in (held - baseline, level))
            priority = evidence - penalty - (upper - baseline) * 3 // 4
            priorities += [priority] * (held - baseline >= rises.MIN_RISE and priority >= rises.MIN_PRIORITY)
    latest = sorted(margins[: rises.SURVEY_NIGHT_COUNT])
    held = latest[len(latest) // 7]
    is_surveyed = (
        not is_visited and len(latest) >= rises.MIN_SURVEY_NIGHT_COUNT and held >= rises.MIN_SURVEY_MARGIN
    )
    return max(priorities), held * is_surveyed


@settings(max_examples=40)
@given(st.integers(0, 2**32), st.integers(1, 110), st.integers(1, 56), st.sampled_from([0.0, 0.1, 0.7]))
def test_ranking_equals_the_reference(seed, sensor_count, night_count, missing_share):
    rng, shape = np.random.default_rng(seed), (sensor_count, night_count)
    districts = rng.choice(3, sensor_count, p=[0.5, 0.4, 0.1])
    steps = (np.arange(night_count) >= rng.integers(-5, 3 * night_count, (sensor_count, 1))) * rng.integers(
        0, 90, (sensor_count, 1)
    )
    rain = 40 * (rng.random((3, night_count)) < 0.15)[districts]
    bins = (rng.normal(QUIET_BIN, 8, shape) + steps + rain).clip(1, 255).astype(int) * (
        rng.random(shape) >= missing_share
    )
    is_uncertain = (rng.random(shape) < 0.2) & (bins > 0)
    ages = np.where(rng.random(sensor_count) < 0.3, rng.integers(1, 70, sensor_count), NEVER_VISITED)
    medians = [
        [compute_reference_median(bins, districts, d, n) for n in range(night_count)] for d in range(3)
    ]
    expected = {
        sensor: rank_reference_sensor(
            list_reference_margins(bins, is_uncertain, medians[district], sensor, age), age != NEVER_VISITED
        )
        for sensor, (district, age) in enumerate(zip(districts, ages, strict=True))
    }
    assert rank_fleet(bins, is_uncertain, districts, ages) == {
        key: value for key, value in expected.items() if any(value)
    }


@pytest.mark.parametrize("sensor_count", [1, 100])
@pytest.mark.parametrize(("leak_night_count", "is_listed"), [(2, False), (3, True)])
def test_loud_sudden_leak_is_listed_on_its_third_night(sensor_count, leak_night_count, is_listed):
    bins = draw_quiet_fleet(sensor_count, 3 + leak_night_count)
    bins[0, -leak_night_count:] = LEAK_BIN
    assert list(rank_fleet(bins)) == [0] * is_listed


@pytest.mark.parametrize("shift", [12, 60], ids=["new_release", "storm"])
def test_change_of_a_whole_district_lists_nobody(shift):
    bins, districts = draw_quiet_fleet(), np.arange(100) // 50
    bins[:50, -8:] += shift
    assert rank_fleet(bins, districts=districts) == {}


def test_leak_is_ranked_through_a_storm_that_saturates_the_scores():
    bins = draw_quiet_fleet()
    bins[0, -9:] = bins[:, -5:-2] = LEAK_BIN
    assert rank_fleet(bins)[0][0] > 0


def test_new_sound_ranks_above_a_louder_old_one_which_is_surveyed():
    bins = draw_quiet_fleet()
    bins[0], bins[1, -7:] = LEAK_BIN + 10, LEAK_BIN - 10
    ranks = rank_fleet(bins)
    assert ranks[0][0] == 0 < ranks[1][0] and ranks[0][1] > 0


def test_leak_that_is_loud_enough_to_be_uncertain_does_not_rank_last():
    bins, is_uncertain = draw_quiet_fleet(), np.zeros((100, 30), bool)
    bins[:3, -6:] = np.array([[THRESHOLD_BIN + 36], [THRESHOLD_BIN + 13], [THRESHOLD_BIN + 6]])
    is_uncertain[2, -6:] = True
    ranks = rank_fleet(bins, is_uncertain)
    assert ranks[2][0] > ranks[1][0] > 0


@pytest.mark.parametrize(("later_rise", "is_listed"), [(0, False), (30, True)])
def test_visited_sensor_returns_only_with_a_new_rise(later_rise, is_listed):
    bins, ages = draw_quiet_fleet(night_count=50), np.full(100, NEVER_VISITED)
    bins[0, 20:], ages[0] = THRESHOLD_BIN + 10, 22
    bins[0, -7:] += later_rise
    assert list(rank_fleet(bins, visit_ages=ages)) == [0] * is_listed


def test_weekly_recorder_is_ranked_by_its_own_nights():
    bins = draw_quiet_fleet(night_count=56)
    bins[0, -25:] = LEAK_BIN
    bins[0, np.arange(56) % 7 > 0] = 0
    assert list(rank_fleet(bins)) == [0]
