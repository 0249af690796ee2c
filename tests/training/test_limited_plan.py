"""A limited plan starts no invitation sooner than the announced one."""

import numpy as np
import pytest

from maskvote.training.cohort import (
    STRATUM_COUNT,
    Cohort,
    CohortProgress,
    build_cohort,
    compute_invitations,
    continue_cohort,
    limit_plan,
)

SIZES = np.full((4, STRATUM_COUNT), 200)
SENSOR_CELLS = np.repeat(np.arange(SIZES.size), SIZES.ravel())


def create_plans(seed):
    """Return the announced cohort in mid-schedule, and a new plan with other shares and vote limits."""
    rng = np.random.default_rng(seed)
    shares = 10 ** rng.uniform(-3, -0.5, SIZES.shape)
    announced = Cohort(build_cohort(7, shares, SIZES, 40, 600.0).plan, CohortProgress(int(rng.integers(30))))
    return announced, build_cohort(7, shares * rng.uniform(0.5, 2, SIZES.shape), SIZES, 40, 900.0).plan


def count_wait_rounds(cohort):
    return compute_invitations(cohort, np.arange(len(SENSOR_CELLS)), SENSOR_CELLS).wait_rounds


@pytest.mark.parametrize("seed", range(20))
def test_no_invitation_starts_sooner_and_no_cell_exceeds_either_plan(seed):
    announced, plan = create_plans(seed)
    limited = limit_plan(plan, announced.plan, SIZES)
    assert (count_wait_rounds(continue_cohort(announced, plan)) < count_wait_rounds(announced)).any()
    assert (count_wait_rounds(continue_cohort(announced, limited)) >= count_wait_rounds(announced)).all()
    expected = np.minimum(plan.compute_shares(), announced.plan.compute_shares())
    assert limited.compute_shares() == pytest.approx(expected, rel=1e-5)
    assert limited.poll_interval_s == plan.poll_interval_s


def test_every_sensor_of_a_stratum_keeps_the_same_weight():
    announced, plan = create_plans(0)
    limited = limit_plan(plan, announced.plan, SIZES)
    masses = (limited.compute_shares() * limited.get_cells()["weight"]).reshape(SIZES.shape)
    assert masses == pytest.approx(np.broadcast_to(masses[0], SIZES.shape), rel=1e-5)


def test_a_plan_that_invited_everyone_limits_nothing():
    _, plan = create_plans(0)
    assert limit_plan(plan, build_cohort(7, np.ones(SIZES.shape), SIZES, 40, 600.0).plan, SIZES) == plan
