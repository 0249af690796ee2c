"""The default period is the shortest that keeps the effective votes (journal/round-period.md)."""

from dataclasses import replace

import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.rule import RoundContext
from maskvote.aggregation.rule_state import DISTRICT_DTYPE
from maskvote.aggregation.weights import compute_vote_weights, count_invited_votes, limit_district_weights
from maskvote.model.phases import build_phases
from maskvote.simulation.scenario import draw_district_sizes
from maskvote.training.cohort import RING_SIZE, STRATUM_COUNT, CohortIndex, advance_cohort, limit_plan
from maskvote.training.cohort_allocation import count_effective_votes, sum_channel_loads
from maskvote.training.plan import MAX_DEFAULT_PERIOD_S, PERIOD_STEP_S, USED_VOTE_SHARE, Planner, Schedule
from maskvote.training.plan_radio import (
    VOTE_OCCUPANCY,
    RadioSettings,
    estimate_airtimes,
    estimate_downlink_airtimes,
    estimate_transfer_s,
)
from maskvote.training.round_counts import choose_round_counts
from tests.training.test_plan import FULL_SIZE, UNLICENSED, create_planner

METRO = draw_district_sizes(1, 10**6, 200, 1.0, 25_000)
FEW_LABELS, ALL_LABELLED = (0.98, 0.017, 0.003), (0, 0.3, 0.7)


def create_labelled_planner(sizes, stratum_shares, **radio_fields):
    planner = create_planner(sizes, **UNLICENSED | radio_fields)
    return replace(planner, cell_sizes=np.random.default_rng(0).multinomial(sizes, stratum_shares))


def create_random_planner(seed):
    rng = np.random.default_rng(seed)
    sizes = np.ceil(10 ** rng.uniform(0, rng.uniform(2, 4.3), rng.choice([1, 3, 20, 200]))).astype(int)
    stratum_shares = [FEW_LABELS, ALL_LABELLED, (1, 0, 0), rng.dirichlet([1, 1, 1])][seed % 4]
    return create_labelled_planner(sizes, stratum_shares, max_datagram_bytes=int(rng.choice([255, 1024])))


def choose_default_schedule(planner, round_count=None):
    counts = choose_round_counts(planner.cell_sizes.sum(0), round_count)
    return planner.choose_valid_schedule(build_phases(counts.total, counts.review), None, None)


def get_invitations(planner, schedule, phase):
    """Return float[2, D, STRATUM_COUNT]: each cell's invited votes per round, and the weight of one."""
    cells = planner.build_cohort(schedule, 1, phase).plan.get_cells().reshape(-1, STRATUM_COUNT)
    return np.array([planner.cell_sizes * (cells["rate"] / RING_SIZE) * cells["vote_limit"], cells["weight"]])


def measure_effective_count(planner, schedule, phase):
    counts, weights = get_invitations(planner, schedule, phase)
    return (counts * weights).sum() ** 2 / (counts * weights**2).sum()


def test_effective_votes_match_a_hand_calculation():
    cell_sizes = np.array([[300, 0, 0], [100, 0, 0]])
    assert count_effective_votes(np.full((2, 3), 0.1), cell_sizes) == pytest.approx(40)
    # Ten votes that each represent 30 sensors, and ten that each represent 10.
    shares = np.array([[1 / 30] * 3, [1 / 10] * 3])
    assert count_effective_votes(shares, cell_sizes) == pytest.approx(400**2 / (10 * 30**2 + 10 * 10**2))


def test_a_short_review_in_a_fleet_with_one_large_district_is_not_refused():
    planner = create_labelled_planner([3600, 300, 200], FEW_LABELS, max_datagram_bytes=255)
    assert choose_default_schedule(planner, 5).phases == build_phases(5, 2)


@pytest.mark.parametrize("seed", range(40))
def test_the_default_period_is_valid_and_fits_every_gateway_after_a_failover(seed):
    planner = create_random_planner(seed)
    schedule = choose_default_schedule(planner, [None, None, 5][seed % 3])
    downlink_s = estimate_downlink_airtimes(planner.radio, planner.airtimes).vote_s
    for phase in schedule.phases:
        counts = USED_VOTE_SHARE * get_invitations(planner, schedule, phase)[0].sum(1)
        rate = sum_channel_loads(counts, planner.district_gateways)[1].max() / schedule.round_period_s
        assert rate * planner.airtimes.vote_s <= VOTE_OCCUPANCY * 1.001
        assert rate * downlink_s <= planner.rollout.spare_duty_cycle


@pytest.mark.parametrize("seed", range(40))
def test_the_default_period_keeps_the_effective_votes_and_every_sensors_weight(seed):
    planner = create_random_planner(seed)
    schedule = choose_default_schedule(planner)
    for phase in schedule.phases:
        if schedule.round_period_s < MAX_DEFAULT_PERIOD_S:
            unlimited = measure_effective_count(planner, replace(schedule, round_period_s=1e9), phase)
            assert measure_effective_count(planner, schedule, phase) >= 0.799 * unlimited
        counts, weights = get_invitations(planner, schedule, phase)
        for masses, sizes in zip((counts * weights).T, planner.cell_sizes.T, strict=True):
            sensor_weights = masses[sizes > 0] / sizes[sizes > 0]
            assert sensor_weights == pytest.approx(np.full_like(sensor_weights, sensor_weights[:1]), rel=1e-3)


@pytest.mark.parametrize("sizes", [METRO, FULL_SIZE])
def test_one_step_below_the_default_period_loses_votes(sizes):
    planner = create_labelled_planner(sizes, FEW_LABELS, max_datagram_bytes=255)
    schedule = choose_default_schedule(planner)
    shorter = replace(schedule, round_period_s=schedule.round_period_s - PERIOD_STEP_S)
    assert any(
        get_invitations(planner, shorter, phase)[0].sum() < schedule.cohort_size - 0.5
        or measure_effective_count(planner, shorter, phase)
        < 0.8 * measure_effective_count(planner, replace(schedule, round_period_s=1e9), phase)
        for phase in schedule.phases
    )


def test_a_cohort_of_the_whole_fleet_gets_the_period_that_its_busiest_channel_needs():
    planner = create_planner([900, 50, 50])
    period_s = planner.choose_valid_schedule(build_phases(30), None, 1000).round_period_s
    needed_s = USED_VOTE_SHARE * 950 * planner.airtimes.vote_s / VOTE_OCCUPANCY
    assert needed_s <= period_s < needed_s + PERIOD_STEP_S


def test_a_fleet_without_active_sensors_gets_the_shortest_period():
    assert create_planner([0, 0]).choose_schedule(build_phases(30), None, 10) == Schedule(
        build_phases(30), 600, 10
    )


def measure_attacker_shares(planner, schedule, is_attacker, key):
    """Return the attackers' share of each round's weight. They never sleep, and others miss 40% of wakes."""
    rng, config, sizes = np.random.default_rng(key), RuleConfig(), planner.cell_sizes.ravel()
    cells, cohort = np.repeat(np.arange(len(sizes)), sizes), planner.build_cohort(schedule, key)
    index, records, shares = CohortIndex(key, cells), np.zeros(len(planner.cell_sizes), DISTRICT_DTYPE), []
    context = RoundContext(1, b"", None, None, cohort, cells, 0)
    invited_counts = count_invited_votes(context)
    for _ in range(schedule.round_count):
        invited = index.list_invited(cohort, 0)
        voters = invited[is_attacker[invited] | (rng.random(len(invited)) < 0.6)]
        weights = compute_vote_weights(config, context, invited_counts, records, {0: voters})
        vote_weights = limit_district_weights(config, weights).cells.ravel()[cells[voters]]
        shares.append(vote_weights[is_attacker[voters]].sum() / vote_weights.sum())
        records, cohort = weights.districts, advance_cohort(cohort, cells, voters)
    return np.array(shares)


@pytest.mark.parametrize("order", [1, -1], ids=["smallest", "largest"])
def test_the_default_period_gives_attackers_no_more_weight_than_a_long_one(order):
    planner, sensor_sizes = create_labelled_planner(FULL_SIZE, (0, 0, 1)), np.repeat(FULL_SIZE, FULL_SIZE)
    is_attacker = np.zeros(len(sensor_sizes), np.bool_)
    is_attacker[np.argsort(order * sensor_sizes, kind="stable")[: len(sensor_sizes) // 5 : 2]] = True
    default = choose_default_schedule(planner)
    shares, unlimited_shares = (
        np.concatenate([measure_attacker_shares(planner, schedule, is_attacker, key) for key in range(3)])
        for schedule in (default, replace(default, round_period_s=1e9))
    )
    assert shares.mean() < unlimited_shares.mean() + 0.005 and shares.max() < 0.25


def test_the_plan_allows_for_the_largest_measured_version():
    """scenarios/metro.toml sent a version of 1,729 bytes."""
    planner = create_planner([10], max_datagram_bytes=255)
    version_s = estimate_transfer_s(planner.radio.bits_per_second, 255, 1729)
    assert estimate_downlink_airtimes(planner.radio, planner.airtimes).vote_s > version_s


@pytest.mark.parametrize(("vote_bit_count", "has_teacher"), [(4642, True), (15074, False)])
def test_broadcast_rounds_shorten_the_period_within_the_duty_cycle(vote_bit_count, has_teacher):
    sizes = np.array(METRO)
    cells, gateways = (
        np.stack([sizes, sizes // 60, sizes // 300], 1),
        [(i, (i + 1) % 200) for i in range(200)],
    )
    periods_s, lengths = [], []
    for has_broadcast_rounds in False, True:
        radio = RadioSettings(
            20000, 30, 1, 255, 0.1, "239.255.0.1:5684", has_broadcast_rounds=has_broadcast_rounds
        )
        planner = Planner(
            cells, gateways, radio, estimate_airtimes(radio, vote_bit_count, 15074), None, has_teacher
        )
        schedule = planner.choose_valid_schedule(build_phases(60, 60), None, None)
        assert schedule.cohort_size == 560 and planner.estimate_cost(schedule).vote_duty_cycle < 0.09
        plan = planner.build_cohort(schedule, 1).plan
        slower = planner.build_cohort(replace(schedule, cohort_size=500), 1).plan
        limited = limit_plan(plan, slower, planner.get_cell_sizes(schedule.phases[0].kind))
        periods_s.append(schedule.round_period_s)
        lengths.append({*plan.get_cells()["length"].tolist(), *limited.get_cells()["length"].tolist()})
    assert periods_s[0] >= 190 and periods_s[1] == 90 and lengths == [{2}, {3}]


def test_broadcast_rounds_add_no_idle_polls():
    sizes = np.array(draw_district_sizes(1, 20_000, 40, 1.0, 7000))
    cells, gateways = np.stack([sizes, sizes // 60, sizes // 300], 1), [(i, (i + 1) % 40) for i in range(40)]
    results = []
    for has_broadcast_rounds in False, True:
        radio = RadioSettings(
            20000, 30, 1, 1024, 0.1, "239.255.0.1:5684", has_broadcast_rounds=has_broadcast_rounds
        )
        planner = Planner(cells, gateways, radio, estimate_airtimes(radio, 4642, 15074))
        schedule = planner.choose_valid_schedule(build_phases(60, 35), None, None)
        results.append((schedule.round_period_s, planner.estimate_cost(schedule).poll_interval_s))
    assert results[1][0] < results[0][0] / 2 and results[1][1] >= results[0][1]
