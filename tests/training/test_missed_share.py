"""The estimated share of a new plan's invitations that go to sleeping sensors."""

import numpy as np
import pytest

from maskvote.training.cohort import Cohort, CohortIndex, CohortProgress, build_cohort, estimate_missed_share

SENSOR_COUNT, ROUND_COUNT = 10_000, 48
SENSOR_CELLS = np.zeros(SENSOR_COUNT, np.int64)


def create_cohort(share):
    plan = build_cohort(1, np.full((1, 3), share), np.array([[SENSOR_COUNT, 0, 0]]), 70, 44.0).plan
    return Cohort(plan, CohortProgress(9))


@pytest.mark.parametrize("closes_round", [False, True])
@pytest.mark.parametrize("share", [0.004, 0.03, 0.2, 0.7, 1.0])
def test_unchanged_plan_misses_no_invitation(share, closes_round):
    cohort = create_cohort(share)
    assert (
        estimate_missed_share(cohort, SENSOR_CELLS, cohort.plan, SENSOR_CELLS, ROUND_COUNT, closes_round) == 0
    )


def test_lower_share_with_shorter_invitations_misses_sleeping_sensors():
    """Below 2 votes per schedule, vote_limit falls to 1, and the cursor's rate doubles."""
    cohort, plan = create_cohort(0.029), create_cohort(0.028).plan
    assert estimate_missed_share(cohort, SENSOR_CELLS, plan, SENSOR_CELLS, ROUND_COUNT, True) > 0.5


def test_reinstated_sensors_count_as_sleeping_and_enrolled_ones_do_not():
    cohort, previous_cells = create_cohort(0.01), SENSOR_CELLS.copy()
    previous_cells[SENSOR_COUNT // 2 :] = -3
    arguments = cohort.plan, SENSOR_CELLS, ROUND_COUNT, True
    assert estimate_missed_share(cohort, previous_cells, *arguments) > 0.4
    assert estimate_missed_share(cohort, previous_cells[: SENSOR_COUNT // 2], *arguments) == 0


def test_fleet_without_active_sensors_misses_no_invitation():
    cohort = create_cohort(0.01)
    assert estimate_missed_share(cohort, SENSOR_CELLS, cohort.plan, SENSOR_CELLS - 3, ROUND_COUNT, True) == 0


class ExhaustiveIndex:
    def list_candidates(self, *_):
        return np.arange(SENSOR_COUNT)


@pytest.mark.parametrize("seed", range(8))
def test_updated_index_gives_the_result_of_a_pass_over_all_sensors(seed):
    generator = np.random.default_rng(seed)
    first, previous_cells, cells = np.tile(generator.integers(-3, 6, SENSOR_COUNT), (3, 1))
    for changed in (first, cells):
        changed[generator.integers(SENSOR_COUNT, size=50)] = generator.integers(-3, 6, 50)
    previous, planned = (
        build_cohort(seed, generator.uniform(0.001, 0.2, (2, 3)), np.ones((2, 3)), 40, 1.0) for _ in range(2)
    )
    index = CohortIndex(seed, previous_cells, CohortIndex(seed, first[:-10]))
    assert np.array_equal(
        index.list_invited(previous, 1), CohortIndex(seed, previous_cells).list_invited(previous, 1)
    )
    arguments = previous, previous_cells, planned.plan, cells, 1 + seed, seed % 2 == 0, 1.0
    assert (
        estimate_missed_share(*arguments, index) == estimate_missed_share(*arguments, ExhaustiveIndex()) > 0
    )
