import numpy as np
import pytest

from maskvote.model.evaluation import select_threshold
from maskvote.release.threshold import (
    combine_statistics,
    compute_threshold_statistic,
    select_fleet_threshold,
    update_threshold_offset,
)
from tests.aggregation.fleet_harness import load_fleet, load_genesis

DISTRICT_SIZES = [400, 300, 40, *[20] * 13]


def draw_statistics(rng):
    return {district: np.float16(rng.normal(-3, 1, size)) for district, size in enumerate(DISTRICT_SIZES)}


@pytest.mark.parametrize("lie", [-65504, 65504, np.inf, np.nan])
@pytest.mark.parametrize("liars", ["sensors", "gateways"])
def test_liars_move_the_median_by_less_than_half_a_deviation(liars, lie):
    statistics = draw_statistics(np.random.default_rng(0))
    expected = combine_statistics(statistics)
    for district, values in statistics.items():
        values[: len(values) // 5 if liars == "sensors" else len(values) * (district < 2)] = lie
    assert combine_statistics(statistics) == pytest.approx(expected, abs=0.5)


@pytest.mark.parametrize("seed", range(20))
def test_any_bit_patterns_leave_the_threshold_between_its_limits(seed):
    rng, labels = np.random.default_rng(seed), np.arange(200) < 100
    scores = rng.normal(8 * labels - 4, 1)
    statistics = {index: np.frombuffer(rng.bytes(2 * rng.integers(6)), np.float16) for index in range(seed)}
    offset = update_threshold_offset(0.0, statistics, 0.0, 400)
    assert offset == update_threshold_offset(0.0, dict(reversed(statistics.items())), 0.0, 400)
    for threshold in (select_fleet_threshold(scores, labels, value) for value in (offset, -1e4, 1e4)):
        assert threshold <= select_threshold(scores, labels) + 0.36
        assert np.mean(scores[~labels] > threshold) <= 0.05


@pytest.mark.parametrize(("clip_count", "expected_rise"), [(60, 0.35), (400, 0.25)])
def test_noisy_fleet_raises_the_threshold_further_if_the_trusted_clips_are_few(clip_count, expected_rise):
    labels = np.arange(clip_count) % 2 == 0
    scores = np.random.default_rng(0).normal(6 * labels - 3, 1)
    offset = update_threshold_offset(0.0, {0: np.full(10, 2, np.float16)}, 0.0, clip_count)
    rise = select_fleet_threshold(scores, labels, offset) - select_threshold(scores, labels)
    assert rise == pytest.approx(expected_rise, abs=0.01)


def test_background_at_the_threshold_hardly_raises_it_if_the_trusted_clips_are_few():
    few, many = 0.0, 0.0
    for _ in range(10):
        few, many = (
            update_threshold_offset(offset, {0: np.zeros(10, np.float16)}, 0.0, clip_count)
            for offset, clip_count in ((few, 40), (many, 240))
        )
    assert (few, many) == pytest.approx((0.1, 0.55), abs=0.01)


def test_round_that_attackers_could_dominate_leaves_the_offset():
    statistics = draw_statistics(np.random.default_rng(0))
    assert (
        update_threshold_offset(-0.1, statistics, 0.0, 400)
        < update_threshold_offset(-0.1, statistics, 1.0, 400)
        == -0.1
    )


def test_statistic_ignores_labelled_leaks_and_needs_four_other_clips():
    (settings, _, publication), clips = load_genesis(), load_fleet().trusted.select_rows(slice(30))

    def compute_statistic(rows):
        return compute_threshold_statistic(settings, publication, clips.features[rows], clips.labels[rows])

    assert compute_statistic(slice(None)) == compute_statistic(~clips.labels) < 0
    assert np.isnan([compute_statistic(clips.labels), compute_statistic(slice(0))]).all()
