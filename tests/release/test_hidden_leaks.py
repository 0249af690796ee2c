"""The bounds that restore the leaks which a version misses behind a noise."""

import numpy as np
import pytest

from maskvote.release.hidden_leaks import GroupMargins, compute_group_bounds

CLEAN_MARGINS = np.array([[1.0, 2.0, 4.0, -3.0]], np.float32)


def compute_bounds(teacher_change, initial_change=0.0, is_masked=False, is_broad=False):
    """The noise changes each margin of the teacher, and of version 0, by the given logits."""
    teacher, initial = (
        GroupMargins(CLEAN_MARGINS, CLEAN_MARGINS + change) for change in (teacher_change, initial_change)
    )
    return compute_group_bounds(teacher, initial, np.full((1, 4), is_masked), np.full((1, 1), is_broad))


@pytest.mark.parametrize("is_broad", [False, True])
def test_lower_bound_does_not_depend_on_the_teachers_response_to_the_noise(is_broad):
    first, second = (compute_bounds(change, is_broad=is_broad) for change in (-2.0, -5.0))
    np.testing.assert_array_equal(first.lower, second.lower)
    assert (first.lower[0, :3] > 0).all() and (second.drop_weights[0, :3] > 0).all()


@pytest.mark.parametrize("is_broad", [False, True])
def test_noise_that_hides_few_leaks_is_not_corrected(is_broad):
    assert not compute_bounds(-0.6, is_broad=is_broad).drop_weights.any()


@pytest.mark.parametrize(("is_masked", "is_broad"), [(True, False), (False, True)])
def test_noise_that_masks_leaks_from_version_0_too_is_not_corrected(is_masked, is_broad):
    assert not compute_bounds(-3.0, -3.0, is_masked, is_broad).drop_weights.any()


def test_noise_beside_a_leak_is_corrected_even_if_it_misleads_version_0():
    np.testing.assert_array_equal(compute_bounds(-3.0, -3.0).lower[0, :3], [1.0, 1.5, 1.5])


@pytest.mark.parametrize("is_broad", [False, True])
def test_quiet_clip_need_not_rise_and_an_alarm_of_the_teacher_need_not_fall(is_broad):
    hidden, raised = (compute_bounds(change, is_broad=is_broad) for change in (-5.0, 5.0))
    assert hidden.drop_weights[0, 3] == 0 and hidden.upper[0, 3] < 0
    assert (raised.upper >= CLEAN_MARGINS + 5).all()


def test_group_without_a_leak_has_no_weight():
    margins = GroupMargins(-np.abs(CLEAN_MARGINS), np.full((1, 4), -9, np.float32))
    bounds = compute_group_bounds(margins, margins, np.zeros((1, 4), bool), np.ones((1, 1), bool))
    assert not bounds.drop_weights.any() and np.isfinite(bounds.upper).all()
