"""Liars against the threshold's median, on real cohorts. Honest statistics are standard normal."""

from functools import cache
from itertools import product

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.attacks.cases import build_scenario
from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.threshold_median import Median, combine_statistics, move_threshold_offset
from maskvote.release.threshold import MAX_OFFSET
from maskvote.training.cohort import (
    STRATUM_COUNT,
    CohortIndex,
    advance_cohort,
    build_cohort,
)
from maskvote.training.cohort_allocation import allocate_shares

ROUND_COUNT, LIE = 20, 64.0
UNEVEN_SIZES, EQUAL_SIZES = (170, 170, *[10] * 6), (40,) * 8
# By name: the district sizes, and the cohort size
LAYOUTS = {
    "full size": (tuple(build_scenario("none+full_size", 1).get_district_sizes()), 800),
    "spread": ((400, 300, 40, *[20] * 13), 1000),
    "equal": (EQUAL_SIZES, 320),
    "uneven": (UNEVEN_SIZES, 400),
    "one large": ((180, 10, 10), 200),
}


class Fleet:
    def __init__(self, sizes, cohort_size):
        self.sizes, self.districts = np.array(sizes), np.repeat(np.arange(len(sizes)), sizes)
        self.cells, cell_sizes = STRATUM_COUNT * self.districts, np.outer(sizes, [1, 0, 0])
        shares = allocate_shares(cell_sizes, cohort_size, ROUND_COUNT, 1.0, np.full(len(sizes), np.inf), True)
        self.cohort, self.index = (
            build_cohort(1, shares, cell_sizes, ROUND_COUNT, 1.0),
            CohortIndex(1, self.cells),
        )

    def mark_silent_sensors(self, silent_share):
        """That share of the districts, chosen at random, has an outage."""
        order = np.random.default_rng(1).permutation(len(self.sizes))
        return np.isin(self.districts, order[: int(silent_share * len(order))])

    def mark_attackers(self, district_share, silent_share=0.0):
        """A tenth of the sensors fill `district_share` of the smallest districts without an outage."""
        positions = np.arange(len(self.cells)) - np.searchsorted(self.districts, self.districts)
        candidates = np.flatnonzero(positions < district_share * self.sizes[self.districts])
        candidates = candidates[~self.mark_silent_sensors(silent_share)[candidates]]
        order = candidates[np.argsort(self.sizes[self.districts[candidates]], kind="stable")]
        return np.isin(np.arange(len(self.cells)), order[: len(self.cells) // 10])

    def combine_values(self, sensors, values):
        rows = {
            int(district): self.districts[sensors] == district for district in set(self.districts[sensors])
        }
        voters, statistics = ({key: items[row] for key, row in rows.items()} for items in (sensors, values))
        return combine_statistics(RuleConfig(), self.cohort.plan, self.cells, voters, statistics)

    def run_rounds(self, *arguments, **options):
        """Return the mean (median, risk) of `list_medians`."""
        return np.mean([(item.value, item.risk) for item in self.list_medians(*arguments, **options)], axis=0)

    def list_medians(self, is_liar, lie, period=1, silent_share=0.0, turnout=0.6):
        """Return the medians of the rounds in which the liars vote: each `period`-th."""
        rng, cohort, medians = np.random.default_rng(0), self.cohort, []
        is_silent = self.mark_silent_sensors(silent_share)
        for step in range(1, 11):
            invited = self.index.list_invited(cohort, 0)
            is_online = (rng.random(len(invited)) < turnout) & ~is_silent[invited]
            sensors = invited[np.where(is_liar[invited], step % period == 0, is_online)]
            if step % period == 0:
                values = np.where(is_liar[sensors], lie, rng.standard_normal(len(sensors)))
                medians.append(self.combine_values(sensors, values.astype(np.float16)))
            cohort = advance_cohort(cohort, self.cells, sensors)
        return medians


@cache
def create_fleet(layout):
    return Fleet(*LAYOUTS[layout])


@pytest.mark.parametrize("layout", LAYOUTS)
def test_honest_statistics_give_their_median_without_risk(layout):
    fleet = create_fleet(layout)
    value, risk = fleet.run_rounds(np.zeros(len(fleet.cells), np.bool_), 0)
    assert abs(value) < 0.15 and risk == 0


@pytest.mark.parametrize("lie", [-LIE, LIE])
@pytest.mark.parametrize("district_share", [0.35, 1.0])
@pytest.mark.parametrize(
    ("period", "silent_share", "max_shift"), [(1, 0, 0.25), (2, 0, 0.4), (5, 0.15, 0.6), (5, 0.4, 0.85)]
)
def test_attackers_in_the_full_size_fleets_small_districts_move_the_median_little(
    period, silent_share, max_shift, district_share, lie
):
    fleet = create_fleet("full size")
    value, risk = fleet.run_rounds(
        fleet.mark_attackers(district_share, silent_share), lie, period, silent_share
    )
    assert abs(value) < max_shift and risk < 0.5


@pytest.mark.parametrize("district_share", [0.1, 0.5, 0.7, 1.0])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_attackers_raise_the_median_by_under_half_a_deviation_wherever_they_are(layout, district_share):
    fleet = create_fleet(layout)
    assert fleet.run_rounds(fleet.mark_attackers(district_share), LIE)[0] < 0.5


@pytest.mark.parametrize(
    ("layout", "district_share"),
    [
        *((layout, share) for layout in LAYOUTS for share in (0.1, 0.5, 1.0)),
        pytest.param(
            "uneven",
            0.7,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the two large districts' gateways could be lying"
            ),
        ),
    ],
)
def test_attackers_lower_the_median_by_about_one_deviation_at_most(layout, district_share):
    fleet = create_fleet(layout)
    assert fleet.run_rounds(fleet.mark_attackers(district_share), -LIE)[0] > -1.25


def measure_gateway_shift(layout, lie, turnout=0.6):
    """The gateways of the two largest districts forge a vote for each invited sensor."""
    fleet = create_fleet(layout)
    return abs(
        fleet.run_rounds(np.isin(fleet.districts, np.argsort(fleet.sizes)[-2:]), lie, turnout=turnout)[0]
    )


@pytest.mark.parametrize("lie", [-65504, 65504, np.inf, np.nan])
@pytest.mark.parametrize("layout", ["full size", "spread", "equal"])
def test_two_gateways_move_the_median_little(layout, lie):
    assert measure_gateway_shift(layout, lie, turnout=1) < 0.5
    assert measure_gateway_shift(layout, lie) < 0.75


@pytest.mark.parametrize("lie", [-65504, 65504, np.inf, np.nan])
def test_a_fifth_of_each_district_moves_the_median_by_under_half_a_deviation(lie):
    fleet = create_fleet("spread")
    assert abs(fleet.run_rounds(np.arange(len(fleet.cells)) % 5 == 0, lie, turnout=1)[0]) < 0.5


@pytest.mark.parametrize("lie", [-65504, 65504, np.inf, np.nan])
@pytest.mark.parametrize("liars", ["sensors", "gateways"])
@pytest.mark.parametrize("layout", ["full size", "spread", "equal"])
def test_liars_move_each_rounds_median_by_under_half_a_deviation(layout, liars, lie):
    """The liars are a fifth of each district, or the gateways of the two largest ones."""
    fleet = create_fleet(layout)
    is_liar = np.arange(len(fleet.cells)) % 5 == 0
    if liars == "gateways":
        is_liar = np.isin(fleet.districts, np.argsort(fleet.sizes)[-2:])
    expected, forged = (
        [median.value for median in fleet.list_medians(flags, lie, turnout=1)]
        for flags in (np.zeros_like(is_liar), is_liar)
    )
    assert forged == pytest.approx(expected, abs=0.5)


def test_two_gateways_of_85_percent_of_the_fleet_raise_the_median_by_under_one_deviation():
    assert measure_gateway_shift("uneven", LIE) < 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="tampered sensors could be all the other voters"
)
@pytest.mark.parametrize(("layout", "lie"), [("uneven", -LIE), ("one large", LIE)])
def test_two_gateways_of_nearly_all_sensors_move_the_median_by_under_one_deviation(layout, lie):
    assert measure_gateway_shift(layout, lie) < 1


def measure_leak_shift(layout):
    """Two fifths of the sites have an unlabelled leak, which raises the plain median by about 1 deviation."""
    fleet = create_fleet(layout)
    sensors = fleet.index.list_invited(fleet.cohort, 0)
    values = np.random.default_rng(0).standard_normal(len(sensors)) + np.where(sensors % 5 < 2, 4, -2)
    return fleet.combine_values(sensors, values.astype(np.float16)).value + 2


@pytest.mark.parametrize("layout", ["full size", "spread", "equal"])
def test_unlabelled_leaks_at_two_fifths_of_the_sites_raise_the_median_little(layout):
    assert measure_leak_shift(layout) < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leaks keep a fifth of the weight")
def test_unlabelled_leaks_at_two_fifths_of_the_sites_do_not_raise_the_median():
    assert measure_leak_shift("spread") < 0.15


def measure_forged_shift(lie, leak_period=3, leak_deviation=1):
    """Two gateways with a third of the sensors report `lie`. Each `leak_period`-th site has a leak."""
    fleet, sensors = Fleet((50, 50, *[20] * 10), 300), np.arange(300)
    noise = np.random.default_rng(0).standard_normal(300)
    honest = np.where(sensors % leak_period == 0, 4 + leak_deviation * noise, noise - 3)
    expected, actual = (
        fleet.combine_values(sensors, values.astype(np.float16)).value
        for values in (honest, np.where(fleet.districts < 2, lie, honest))
    )
    return actual - expected


@pytest.mark.parametrize("leak_period", [2, 3, 4])
@pytest.mark.parametrize("lie", [LIE, 0.99, -1])
def test_forged_statistics_among_unlabelled_leaks_raise_the_median_little(lie, leak_period):
    assert measure_forged_shift(lie, leak_period) < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="faint leaks keep their whole weight")
def test_forged_statistics_among_faint_leaks_at_half_of_the_sites_raise_the_median_little():
    assert measure_forged_shift(0.99, 2, 4) < 0.5


def measure_attacker_shift(layout, district_share, lie, leak_share):
    """All invited attackers vote, and 40% of the other sensors, of which `leak_share` have a leak."""
    fleet, rng = create_fleet(layout), np.random.default_rng(0)
    is_liar, sensors = fleet.mark_attackers(district_share), fleet.index.list_invited(fleet.cohort, 0)
    sensors = sensors[is_liar[sensors] | (rng.random(len(sensors)) < 0.4)]
    honest = rng.standard_normal(len(sensors)) + np.where(rng.random(len(sensors)) < leak_share, 4, -3)
    expected, actual = (
        fleet.combine_values(sensors, values.astype(np.float16)).value
        for values in (honest, np.where(is_liar[sensors], lie, honest))
    )
    return actual - expected


@pytest.mark.parametrize(
    "layout",
    [
        *(layout for layout in LAYOUTS if layout != "one large"),
        pytest.param(
            "one large",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="leaks and attackers have most of its weight"
            ),
        ),
    ],
)
def test_attackers_among_leaks_at_half_of_the_sites_raise_the_median_by_about_one_deviation(layout):
    assert measure_attacker_shift(layout, 0.5, 0.99, 0.45) < 1.25


@pytest.mark.parametrize("leak_share", [0.6, 1])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_discount_does_not_give_attackers_the_median_if_most_statistics_are_high(layout, leak_share):
    assert measure_attacker_shift(layout, 0.5, -LIE, leak_share) > -2


def test_attackers_who_alone_have_a_statistic_have_the_full_risk():
    fleet = create_fleet("equal")
    values = np.where(fleet.mark_attackers(0.1), LIE, np.nan).astype(np.float16)
    assert fleet.combine_values(np.arange(len(values)), values).risk == 1


def compute_offset(medians, shift):
    """The honest statistics' mean is `shift`."""
    offset = 0.0
    for median in medians:
        shifted = Median(median.value + shift, median.risk, median.safe_value + shift)
        offset = move_threshold_offset(offset, shifted, 0.0, 400)
    return offset


@pytest.mark.parametrize("layout", ["full size", "spread", "equal"])
def test_abstentions_do_not_freeze_the_threshold(layout):
    """No sensor lies. 60% abstain, and 60% of the others meet a deadline."""
    fleet = create_fleet(layout)
    no_liars = np.zeros(len(fleet.cells), np.bool_)
    expected = compute_offset(fleet.list_medians(no_liars, 0), -4)
    assert compute_offset(fleet.list_medians(no_liars, 0, turnout=0.4 * 0.6), -4) < 0.6 * expected < 0


@pytest.mark.parametrize("turnout", [0.02, 0.1, 0.24])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_attackers_among_few_statistics_cannot_forge_the_safe_value(layout, turnout):
    fleet = create_fleet(layout)
    medians = fleet.list_medians(fleet.mark_attackers(0.1), -LIE, turnout=turnout)
    assert min(median.safe_value for median in medians) > -4


@given(st.dictionaries(st.integers(0, sum(UNEVEN_SIZES) - 1), st.floats(width=16)))
def test_any_statistics_give_one_of_them_or_nothing(items):
    sensors = np.array(sorted(items), np.int64)
    values = np.array([items[sensor] for sensor in sensors.tolist()], np.float16)
    median, finite = create_fleet("uneven").combine_values(sensors, values), values[np.isfinite(values)]
    assert median is None if len(finite) < 5 else median.value in finite and 0 <= median.risk <= 1


@pytest.mark.parametrize("seed", range(20))
def test_any_bit_patterns_in_any_district_order_give_one_offset_within_its_limits(seed):
    rng, fleet = np.random.default_rng(seed), create_fleet("spread")
    voters = {
        district: np.flatnonzero(fleet.districts == district)[: rng.integers(1, 20)] for district in range(16)
    }
    statistics = {key: np.frombuffer(rng.bytes(2 * len(items)), np.float16) for key, items in voters.items()}
    median, *others = (
        combine_statistics(RuleConfig(), fleet.cohort.plan, fleet.cells, *arguments)
        for arguments in product(*((part, dict(reversed(part.items()))) for part in (voters, statistics)))
    )
    assert others == [median] * 3
    assert abs(move_threshold_offset(0.0, median, 0.0, 400)) <= MAX_OFFSET


@pytest.mark.parametrize("leak_share", [0.6, 0.7, 0.8])
def test_discount_does_not_give_two_gateways_the_median_if_leaks_are_common(leak_share):
    """They forge -LIE for each invited sensor, while 60% of the other districts report."""
    fleet = Fleet((50, 48, 46, 32, *[14] * 16), 400)
    invited = fleet.index.list_invited(fleet.cohort, 0)
    is_liar = fleet.districts[invited] < 2
    for seed in range(20):
        rng = np.random.default_rng(seed)
        is_voter = is_liar | np.isin(fleet.districts[invited], rng.permutation(np.arange(2, 20))[:11])
        honest = rng.standard_normal(len(invited)) + np.where(rng.random(len(invited)) < leak_share, 5, -1)
        values = np.where(is_liar, -LIE, honest)[is_voter].astype(np.float16)
        assert fleet.combine_values(invited[is_voter], values).value > -3
