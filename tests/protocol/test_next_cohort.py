"""The candidates of the next schedule, against the sensors that its rounds invite."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.public_random import derive_key
from maskvote.protocol.cohorts import get_review_key
from maskvote.protocol.next_cohort import MAX_EXTRA_POLL_SHARE, estimate_added_share, plan_next_cohort
from maskvote.training.cohort import STRATUM_COUNT, CohortIndex, advance_cohort, count_cell_sensors
from maskvote.training.plan import Planner, Schedule
from maskvote.training.plan_radio import RadioSettings, estimate_airtimes

SENSOR_COUNT, DISTRICT_COUNT, COHORT_SEED = 40_000, 4, 77
INDEXES, RADIO = np.arange(SENSOR_COUNT), RadioSettings()


def create_planner(cells):
    sizes = count_cell_sensors(cells, DISTRICT_COUNT * STRATUM_COUNT).reshape(-1, STRATUM_COUNT)
    gateways = [(index, (index + 1) % DISTRICT_COUNT) for index in range(DISTRICT_COUNT)]
    return Planner(sizes, gateways, RADIO, estimate_airtimes(RADIO, 4642, 13000))


def draw_fleet(rng):
    """Return each sensor's cell, and a schedule."""
    districts = rng.choice(DISTRICT_COUNT, SENSOR_COUNT, p=rng.dirichlet(np.ones(DISTRICT_COUNT)))
    strata = rng.choice(STRATUM_COUNT, SENSOR_COUNT, p=rng.dirichlet([40, 8, 2]))
    round_count = int(rng.integers(1, 40))
    schedule = Schedule(round_count, 250.0, int(rng.integers(20, 300)), int(rng.integers(round_count + 1)))
    return districts * STRATUM_COUNT + strata, schedule


@pytest.mark.parametrize("seed", range(12))
def test_candidates_are_exactly_the_invited_sensors_and_add_few_polls(seed):
    cells, schedule = draw_fleet(np.random.default_rng(seed))
    planner, is_invited = create_planner(cells), np.zeros(SENSOR_COUNT, np.bool_)
    next_cohort = plan_next_cohort(planner, schedule, 9)
    key_index = next_cohort.get_key_index(seed * 1e5)
    for is_review in schedule.list_kinds():
        key = derive_key(COHORT_SEED, key_index)
        cohort = planner.build_cohort(schedule, get_review_key(key) if is_review else key, is_review)
        index = CohortIndex(cohort.plan.key, cells)
        for _ in range(schedule.count_rounds(is_review)):
            invited = index.list_invited(cohort, 0)
            is_invited[invited], cohort = True, advance_cohort(cohort, cells, invited[::2])
    assert (next_cohort.mark_candidates(COHORT_SEED, key_index, INDEXES, cells) == is_invited).all()
    assert (next_cohort.poll_count - 1) * is_invited.mean() < 1.1 * MAX_EXTRA_POLL_SHARE


def test_each_day_and_each_schedule_has_other_candidates():
    cells = INDEXES % DISTRICT_COUNT * STRATUM_COUNT
    cohort = plan_next_cohort(create_planner(cells), Schedule(20, 250.0, 100, 20), 9)
    first, *others = (
        cohort.mark_candidates(
            COHORT_SEED, replace(cohort, version_number=number).get_key_index(time_s), INDEXES, cells
        )
        for number, time_s in [(9, 1e9), (9, 1e9 + 86400), (10, 1e9)]
    )
    for other in others:
        assert other[first].mean() < 1.5 * first.mean()


@pytest.mark.parametrize("seed", range(8))
def test_added_share_matches_the_candidates(seed):
    rng = np.random.default_rng(seed)
    old_cells, _ = draw_fleet(rng)
    schedule, cells = Schedule(30, 250.0, 400, 15 * (seed % 2)), old_cells.copy()
    relabelled = rng.choice(SENSOR_COUNT, 200 * seed)
    cells[relabelled] += STRATUM_COUNT - 1 - cells[relabelled] % STRATUM_COUNT
    old_cells[: 1000 * (seed % 3)], cells[SENSOR_COUNT - 3000 * (seed % 4) :] = -STRATUM_COUNT, -1
    old, new = (plan_next_cohort(create_planner(entry), schedule, 9) for entry in (old_cells, cells))
    shares = []
    for counts in ((schedule.count_rounds(False), 0), (0, schedule.review_round_count)):
        was_candidate, is_candidate = (
            np.array(
                [
                    replace(cohort, round_counts=counts).mark_candidates(key, 1, INDEXES, entry)
                    for key in range(8)
                ]
            )
            & (entry >= 0)
            for cohort, entry in ((old, old_cells), (new, cells))
        )
        for stratum in range(STRATUM_COUNT if counts[0] else 1):
            is_selected = is_candidate & ((cells % STRATUM_COUNT == stratum) | (not counts[0]))
            shares.append((is_selected & ~was_candidate).sum() / max(1, is_selected.sum()))
    assert estimate_added_share(old, old_cells, new, cells) == pytest.approx(max(shares), abs=0.02)
