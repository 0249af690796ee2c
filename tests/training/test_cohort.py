from collections import Counter

import numpy as np
import pytest

from maskvote.training import cohort as cohorts
from maskvote.training.cohort import STRATUM_COUNT, CohortIndex, compute_invitations
from maskvote.training.cohort_allocation import allocate_shares, sum_channel_loads


def create_cohort(cell_sizes, cohort_size, round_count, key=1):
    """Return the cohort and each sensor's cell."""
    cell_sizes = np.array(cell_sizes)
    shares = allocate_shares(cell_sizes, cohort_size, round_count, 1.0, np.full(len(cell_sizes), np.inf))
    cells = np.random.default_rng(key).permutation(np.repeat(np.arange(cell_sizes.size), cell_sizes.ravel()))
    return cohorts.build_cohort(key, shares, cell_sizes, round_count, 3600.0), cells


def create_random_cohort(rng):
    cell_sizes = rng.integers(0, rng.choice([2, 30, 300]), (rng.integers(1, 5), STRATUM_COUNT))
    cell_sizes[0, 0] += 1
    cohort_size = int(np.ceil(cell_sizes.sum() * rng.choice([0.01, 0.1, 0.3, 0.7, 1.0])))
    return create_cohort(cell_sizes, cohort_size, int(rng.choice([5, 40])), int(rng.integers(2**62)))


def run_rounds(cohort, cells, round_count, miss_rates):
    """Return bool[round_count, N]: who voted."""
    index, rng = CohortIndex(cohort.plan.key, cells), np.random.default_rng(0)
    has_voted = np.zeros((round_count, len(cells)), bool)
    for row in has_voted:
        row[index.list_invited(cohort, 0)] = True
        row &= rng.random(len(cells)) >= miss_rates
        cohort = cohorts.advance_cohort(cohort, cells, np.flatnonzero(row))
    return has_voted


@pytest.mark.parametrize(("sensor_count", "cohort_size", "round_count"), [(1000, 210, 30), (50_000, 700, 60)])
def test_every_round_invites_the_cohort_size(sensor_count, cohort_size, round_count):
    cohort, cells = create_cohort([[sensor_count // 10, 0, 0]] * 10, cohort_size, round_count)
    vote_counts = run_rounds(cohort, cells, round_count, 0.0).sum(1)
    assert vote_counts.mean() == pytest.approx(cohort_size, rel=0.03)
    assert vote_counts == pytest.approx(cohort_size, rel=0.2)


@pytest.mark.parametrize(
    ("sensor_count", "cohort_size", "round_count"), [(5000, 1000, 60), (50_000, 700, 60)]
)
def test_being_always_awake_gains_little(sensor_count, cohort_size, round_count):
    cohort, cells = create_cohort([[sensor_count, 0, 0]], cohort_size, round_count)
    is_attacker = np.arange(sensor_count) % 10 == 0
    votes = run_rounds(cohort, cells, round_count, np.where(is_attacker, 0, 0.4)).sum(0)
    assert 1.1 < votes[is_attacker].mean() / votes[~is_attacker].mean() < 1.25  # 1.67 without the limit


def test_a_cohort_of_the_whole_fleet_invites_everyone_to_every_round():
    cohort, cells = create_cohort([[5, 3, 1], [1, 0, 0]], 10, 20)
    assert run_rounds(cohort, cells, 20, 0.0).all()
    assert (cohort.plan.get_cells()["weight"][cells] == 1).all()


@pytest.mark.parametrize("seed", range(30))
def test_the_index_and_the_districts_agree_with_the_whole_fleet(seed):
    rng = np.random.default_rng(seed)
    cohort, cells = create_random_cohort(rng)
    cells[rng.random(len(cells)) < 0.1] = -1
    index, active = CohortIndex(cohort.plan.key, cells), np.flatnonzero(cells >= 0)
    for attempt in rng.choice([0, 0, 1, 2, 9, 5000], 25).tolist():
        expected = active[compute_invitations(cohort, active, cells[active]).mark_invited(attempt)]
        assert index.list_invited(cohort, attempt).tolist() == expected.tolist()
        for district, part in enumerate(cohorts.split_cohort(cohort, cells)):
            roster = np.flatnonzero(cells // STRATUM_COUNT == district)
            is_invited = compute_invitations(part, roster, cells[roster] % STRATUM_COUNT).mark_invited(
                attempt
            )
            assert roster[is_invited].tolist() == np.intersect1d(roster, expected).tolist()
        cohort = cohorts.advance_cohort(cohort, cells, expected[rng.random(len(expected)) < 0.6])


@pytest.mark.parametrize("seed", range(30))
def test_no_sensor_sleeps_through_an_invitation_under_any_delays(seed):
    rng = np.random.default_rng(seed)
    cohort, cells = create_random_cohort(rng)
    sensors, wake_periods, period = np.arange(len(cells)), np.zeros(len(cells), int), 0
    for attempt_count in rng.choice([1, 1, 1, 2, 5, 20], 30).tolist():
        invitations, has_voted = compute_invitations(cohort, sensors, cells), np.zeros(len(cells), bool)
        for attempt in range(attempt_count):
            is_invited, is_awake = invitations.mark_invited(attempt), wake_periods <= period
            assert (is_awake | has_voted)[is_invited].all()
            is_awake &= rng.random(len(cells)) < 0.6
            has_voted |= is_awake & is_invited
            period += 1
            wake_periods[is_awake] = period + invitations.count_sleep_periods(attempt)[is_awake]
        cohort = cohorts.advance_cohort(cohort, cells, sensors[has_voted])


def test_a_long_delay_extends_a_cohort_whose_sensors_have_all_failed():
    cohort, cells = create_cohort([[1000, 0, 0]], 20, 20)
    index = CohortIndex(cohort.plan.key, cells)
    invited = [set(index.list_invited(cohort, attempt).tolist()) for attempt in (0, 1, 8, 64)]
    assert invited[0] == invited[1] < invited[2] < invited[3]


@pytest.mark.parametrize("sensor_count", [2, 8, 1000])
@pytest.mark.parametrize("cohort_size", [1, 3])
def test_a_tiny_cohort_has_invited_sensors_after_a_few_delays(sensor_count, cohort_size):
    for key in range(10):
        cohort, cells = create_cohort([[sensor_count, 0, 0]], cohort_size, 30, key)
        index = CohortIndex(key, cells)
        for _ in range(30):
            assert len(index.list_invited(cohort, 4)) >= 1
            assert len(index.list_invited(cohort, 12)) >= min(sensor_count, 8)
            cohort = cohorts.advance_cohort(cohort, cells, index.list_invited(cohort, 0))


def test_a_new_plan_in_mid_schedule_keeps_the_order_and_the_used_votes():
    cohort, cells = create_cohort([[4000, 0, 0]], 100, 30)
    index = CohortIndex(cohort.plan.key, cells)
    votes = Counter()
    for round_index in range(20):
        if round_index == 10:
            cohort = cohorts.continue_cohort(
                cohort, create_cohort([[4000, 0, 0], [9, 0, 0]], 103, 30, 2)[0].plan
            )
        voters = index.list_invited(cohort, 0)
        votes.update(voters.tolist())
        cohort = cohorts.advance_cohort(cohort, cells, voters)
    assert len(votes) > 1900 and sum(votes.values()) - len(votes) < 5


@pytest.mark.parametrize("cohort_size", [50, 100])
def test_a_new_plan_for_the_whole_fleet_also_invites_sensors_with_used_votes(cohort_size):
    cohort, cells = create_cohort([[200, 0, 0]], cohort_size, 30)
    index = CohortIndex(cohort.plan.key, cells)
    for _ in range(10):
        cohort = cohorts.advance_cohort(cohort, cells, index.list_invited(cohort, 0))
    assert cohort.progress.used_votes
    cohort = cohorts.continue_cohort(cohort, create_cohort([[200, 0, 0]], 200, 30)[0].plan)
    assert len(index.list_invited(cohort, 0)) == 200


def test_leak_holders_get_half_of_the_cohort_up_to_their_limit():
    cell_sizes, limits = np.array([[9000, 950, 50]]), np.array([np.inf])
    assert (allocate_shares(cell_sizes, 40, 30, 1.0, limits) * cell_sizes)[0, 2] == pytest.approx(20)
    shares = allocate_shares(cell_sizes, 400, 30, 0.5, limits)[0]
    assert shares[2] == 0.5 and shares[1] == pytest.approx(10 * shares[0])
    assert shares @ cell_sizes[0] == pytest.approx(400)


def test_tiny_districts_are_preferred_but_not_exhausted_and_the_weights_undo_it():
    sizes = np.array([1, 2, 20, 500, 50_000])
    cohort, cells = create_cohort([[size, 0, 0] for size in sizes], 300, 100)
    votes = run_rounds(cohort, cells, 100, 0.0).sum(0)
    assert 6 <= votes[cells == 0].item() <= votes.max() <= 12
    masses = np.bincount(cells // STRATUM_COUNT, votes * cohort.plan.get_cells()["weight"][cells])
    assert masses / masses.sum() == pytest.approx(sizes / sizes.sum(), rel=0.25)


def test_a_full_channel_moves_invitations_to_the_other_districts():
    cell_sizes = np.array([[7000, 0, 0], [1000, 0, 0]])
    shares = allocate_shares(cell_sizes, 80, 100, 1.0, np.array([30.0, 60.0]))
    assert (shares * cell_sizes).sum(1) == pytest.approx([30, 50])


def test_channel_loads_allow_for_one_failed_gateway():
    loads = sum_channel_loads(np.array([100, 10, 20, 1]), [(0, 1), (1, 0), (2, 1), (2,)])
    assert loads.tolist() == [[100, 10, 21, 21], [110, 110, 110, 21]]
