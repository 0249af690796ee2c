import numpy as np
import pytest

from maskvote.model.evaluation import select_threshold
from maskvote.release.threshold import (
    LAST_ROUND_COUNT,
    compute_threshold_statistic,
    scale_clearance,
    select_fleet_threshold,
    update_threshold_offset,
)
from tests.aggregation.fleet_harness import load_fleet, load_genesis


@pytest.mark.parametrize("seed", range(20))
def test_any_offset_leaves_the_threshold_between_its_limits(seed):
    rng, labels = np.random.default_rng(seed), np.arange(200) < 100
    scores = rng.normal(8 * labels - 4, 1)
    offset = update_threshold_offset(0.0, rng.uniform(-65504, 65504), 0.0, 400)
    for threshold in (select_fleet_threshold(scores, labels, value) for value in (offset, -1e4, 1e4)):
        assert threshold <= select_threshold(scores, labels) + 0.36
        assert np.mean(scores[~labels] > threshold) <= 0.05


@pytest.mark.parametrize(("clip_count", "expected_rise"), [(60, 0.35), (400, 0.25)])
def test_noisy_fleet_raises_the_threshold_further_if_the_trusted_clips_are_few(clip_count, expected_rise):
    labels = np.arange(clip_count) % 2 == 0
    scores = np.random.default_rng(0).normal(6 * labels - 3, 1)
    offset = update_threshold_offset(0.0, 2.0, 0.0, clip_count)
    rise = select_fleet_threshold(scores, labels, offset) - select_threshold(scores, labels)
    assert rise == pytest.approx(expected_rise, abs=0.01)


def test_background_at_the_threshold_hardly_raises_it_if_the_trusted_clips_are_few():
    few, many = 0.0, 0.0
    for _ in range(10):
        few, many = (
            update_threshold_offset(offset, 0.0, 0.0, clip_count)
            for offset, clip_count in ((few, 40), (many, 240))
        )
    assert (few, many) == pytest.approx((0.1, 0.55), abs=0.01)


@pytest.mark.parametrize(
    ("scale", "initial_scale", "expected_offset"),
    [(2, 1, 0.3), (0.86, 1, 0.3), (0.425, 1, 0.025), (-1, 1, -0.25), (1, 0, 0.3), (1, -1, 0.3)],
)
def test_clearance_shrinks_only_with_clearly_smaller_logits(scale, initial_scale, expected_offset):
    labels = np.arange(400) < 200
    scores = np.random.default_rng(0).normal(8 * labels - 4, 1)
    offset = scale_clearance(0.3, scale * scores + 1, initial_scale * scores, labels)
    assert offset == pytest.approx(expected_offset)


def test_round_that_attackers_could_dominate_leaves_the_offset():
    assert update_threshold_offset(-0.1, -3, 0.0, 400) < update_threshold_offset(-0.1, -3, 1.0, 400) == -0.1


@pytest.mark.parametrize("forged", [-65504.0, 65504.0])
def test_last_rounds_undo_a_forged_round_and_any_stored_offset(forged):
    offset = update_threshold_offset(forged, forged, 0.0, 400)
    for _ in range(LAST_ROUND_COUNT):
        offset = update_threshold_offset(offset, -2.0, 0.0, 400)
    assert offset == pytest.approx(-0.65, abs=0.12)


def test_statistic_ignores_labelled_leaks_and_needs_four_other_clips():
    (settings, _, publication), clips = load_genesis(), load_fleet().trusted.select_rows(slice(30))

    def compute_statistic(rows):
        return compute_threshold_statistic(settings, publication, clips.features[rows], clips.labels[rows])

    assert compute_statistic(slice(None)) == compute_statistic(~clips.labels) < 0
    assert np.isnan([compute_statistic(clips.labels), compute_statistic(slice(0))]).all()
