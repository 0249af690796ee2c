"""Releases of a schedule with labelled rounds and review rounds."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.mask import Publication, get_kept_shares, round_to_levels
from maskvote.release.computation import ReleaseInputs, judge_candidate
from maskvote.release.teacher_blend import MAX_TEACHER_WEIGHT, blend_teacher
from maskvote.training.optimizer import get_positions
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def create_reviewed_state(noise_deviation, teacher_step=10, risk=0.0):
    """Return version 0 as the last version, with a noisy copy of it as the teacher."""
    settings, state, _ = load_genesis()
    shares = np.random.default_rng(0).normal(get_positions(state), noise_deviation).clip(0, 1)
    teacher = Publication(round_to_levels(settings, shares), teacher_step, 0.0)
    return replace(state, step=20, teacher=teacher, risk_sum=risk * teacher_step)


@pytest.mark.parametrize(
    ("noise_deviation", "teacher_step", "risk", "expected_share"),
    [(0.03, 10, 0, 1), (0.03, 10, 0.5, 0.5), (0.03, 10, 1, 0), (0.03, 0, 0, 0), (0.4, 10, 0, 0)],
    ids=["accurate", "some risk", "full risk", "no labelled round", "inaccurate"],
)
def test_only_an_accurate_teacher_of_an_honest_majority_has_weight(
    noise_deviation, teacher_step, risk, expected_share
):
    settings, state = load_genesis()[0], create_reviewed_state(noise_deviation, teacher_step, risk)
    difference = get_kept_shares(settings, state.teacher.levels) - get_positions(state)
    change = blend_teacher(settings, state, load_fleet().trusted) - get_positions(state)
    assert difference.any()
    np.testing.assert_allclose(change, expected_share * MAX_TEACHER_WEIGHT * difference, atol=1e-6)


@pytest.mark.parametrize("teacher_step", [None, 0, 10])
def test_few_leak_holders_and_few_trusted_clips_require_approval_without_majority_risk(teacher_step):
    settings, state, publication = load_genesis()
    if teacher_step is not None:
        state = create_reviewed_state(0, teacher_step)
    verdict = judge_candidate(ReleaseInputs(settings, state, b""), load_fleet().trusted, publication)[0]
    assert not verdict.note
    assert ("add 20 leak and 20 no_leak clips" in verdict.approval_reason) == bool(teacher_step)
