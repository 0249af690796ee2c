"""Open bugs of the stages (README.md#known-issues): these better releases wait for approval."""

import pytest

from tests.field.test_stage_comparison import (
    create_dominated_sample,
    create_sample,
    create_sample_with_invented_clips,
    get_decision,
)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


def test_better_releases_pass_although_a_tenth_oppose_them():
    assert [get_decision(create_sample(seed, 1, False, 600)) for seed in range(20)].count("deploy") >= 19
    assert get_decision(create_sample(0, 1, False, 600), is_last=False) == "widen"


def test_smallest_uniform_sample_deploys_95_percent_of_the_better_releases_that_a_tenth_oppose():
    assert [get_decision(create_sample(seed, 1, False, 200)) for seed in range(200)].count("deploy") >= 190


def test_smallest_uniform_sample_deploys_95_percent_of_the_releases_that_are_1_point_better():
    assert [get_decision(create_sample(seed, 1, None, 200)) for seed in range(200)].count("deploy") >= 190


def test_liars_gain_nothing_by_inventing_clips_for_old_leak_labels():
    assert get_decision(create_sample_with_invented_clips()) == "deploy"


@pytest.mark.parametrize(("gain", "expected"), [(-5, "stop"), (3, "deploy")])
def test_gateways_of_a_dominant_district_cannot_hold_a_clear_verdict(gain, expected):
    assert get_decision(create_dominated_sample(gain, gain < 0 or None), has_settled=True) == expected


def test_gateways_of_a_dominant_district_cannot_block_a_better_release():
    assert get_decision(create_dominated_sample(1, is_vouching=False), has_settled=True) == "deploy"


@pytest.mark.parametrize(("reported_count", "has_settled"), [(120, True), (180, False)])
def test_lowest_turnout_deploys_a_better_release_that_a_tenth_oppose(reported_count, has_settled):
    sample = create_sample(3, 3, False)
    sample.counts[reported_count:] = 0
    assert get_decision(sample, has_settled=has_settled) == "deploy"
