import re
from dataclasses import replace

import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.phases import build_phases
from maskvote.simulation.scenario import draw_district_sizes
from maskvote.training.plan import Planner, Schedule, choose_round_count, describe_plan
from maskvote.training.plan_radio import (
    MAX_OCCUPANCY,
    RadioSettings,
    estimate_airtimes,
    estimate_binary_release_s,
)

FULL_SIZE = np.array(draw_district_sizes(1, 200_000, 400, 1.8, 7000))
UNLICENSED = {
    "gateway_duty_cycle": 0.1,
    "broadcast_address": "127.255.255.255:5684",
    "has_common_channel": True,
}


def create_planner(district_sizes, **radio_fields):
    radio, count = RadioSettings(**radio_fields), len(district_sizes)
    gateways = [(index, (index + 1) % count)[:count] for index in range(count)]
    cell_sizes = np.array([[size, 0, 0] for size in district_sizes])
    return Planner(cell_sizes, gateways, radio, estimate_airtimes(radio, 4642, 15_074))


def test_the_default_plan_for_the_target_fleet_is_within_its_limits():
    planner = create_planner(FULL_SIZE)
    estimate = planner.estimate_cost(planner.choose_valid_schedule(None, None, None))
    assert estimate.duration_s < 8.5 * 3600
    assert estimate.radio_seconds_mean < 1.5 and estimate.radio_seconds_max < 20
    assert max(estimate.vote_occupancy, estimate.rollout_occupancy) < 0.4


@pytest.mark.parametrize("seed", range(62))
def test_omitted_settings_fit_any_fleet(seed):
    rng = np.random.default_rng(seed)
    sizes = np.ceil(10 ** rng.uniform(0, rng.uniform(0, 4.3), rng.choice([1, 2, 20, 300]))).astype(int)
    planner = create_planner(
        sizes,
        bits_per_second=float(rng.choice([5000, 20_000, 1e6])),
        channel_count=int(rng.choice([1, 8])),
        max_datagram_bytes=int(rng.choice([64, 222, 1024])),
    )
    cohort_size = [None, 20, 1000][seed % 3]
    if seed in (9, 51):  # Their rollouts would take 12.2 h and 25.9 h; the limit is 11 h.
        with pytest.raises(InputError, match="a release would take"):
            planner.choose_valid_schedule(None, None, cohort_size)
        return
    schedule = planner.choose_valid_schedule(
        [None, build_phases(5), build_phases(1000)][seed // 3 % 3], None, cohort_size
    )
    assert planner.estimate_cost(schedule).vote_occupancy <= MAX_OCCUPANCY
    assert (
        planner.estimate_cost(schedule).rollout_s
        <= planner.build_cohort(schedule, 1).plan.max_sleep_s
        <= 12 * 3600
    )
    assert cohort_size in (None, schedule.cohort_size)


def test_a_small_fleet_invites_everyone_at_the_default_period():
    schedule = create_planner([30] * 5).choose_valid_schedule(None, None, None)
    assert schedule.round_period_s == 600 and schedule.cohort_size >= 150


def test_the_period_allows_for_a_partners_sensors():
    periods_s = [
        create_planner(sizes).choose_schedule(build_phases(1000), None, 700).round_period_s
        for sizes in ([7000, 1, 7000, 1], [7000, 7000, 1, 1])
    ]
    assert periods_s[1] == pytest.approx(2 * periods_s[0], rel=0.01)


def test_a_slightly_short_period_shrinks_the_cohort():
    planner = create_planner([7000] * 20)
    default = planner.choose_valid_schedule(None, None, None)
    shortened = planner.choose_valid_schedule(None, 0.7 * default.round_period_s, None)
    assert shortened.cohort_size == pytest.approx(0.7 * default.cohort_size, rel=0.05)


@pytest.mark.parametrize(
    ("sizes", "period_s", "cohort_size", "message"),
    [
        (
            FULL_SIZE,
            600,
            200_000,
            r"200,000 sensors in each round of 600 s need \d{3,4}% of the busiest channel",
        ),
        (FULL_SIZE, 60, 20_000, "overload the channels, which carry"),
        ([7000] * 20, 20, None, "overload the channels, which carry"),
        ([2, 2], 20, 4, "of a sensor's 30 s per hour"),
    ],
)
def test_settings_that_cannot_fit_are_refused_with_a_period_that_fits(sizes, period_s, cohort_size, message):
    planner = create_planner(sizes)
    with pytest.raises(InputError, match=message) as refusal:
        planner.choose_valid_schedule(build_phases(100), period_s, cohort_size)
    suggested_s = float(str(refusal.value).partition("period (")[2].partition(" s fits")[0])
    assert (
        planner.choose_valid_schedule(build_phases(100), suggested_s, cohort_size).round_period_s > period_s
    )


def test_a_radio_that_cannot_carry_one_vote_per_hour_is_refused():
    with pytest.raises(InputError, match="more than the budget of 30 s per hour"):
        create_planner([10], bits_per_second=300).choose_valid_schedule(None, None, None)


def test_the_description_has_the_duration_the_radio_and_the_channel():
    planner = create_planner([50] * 20)
    lines = describe_plan(planner, planner.choose_valid_schedule(build_phases(12), 600, 100)).splitlines()
    assert lines[0].startswith("Plan: 12 rounds of 600 s, each inviting 100 of 1,000 sensors")
    assert "training 2.0 h" in lines[1] and "s on average" in lines[2] and "% in the rollout" in lines[3]


@pytest.mark.parametrize("period_s", [None, 3600, 86400])
def test_a_rollout_beyond_the_longest_sleep_is_refused_with_a_size_that_fits(period_s):
    with pytest.raises(InputError, match=r"250,010 sensors of gateway 0 \(250,000 of them after") as refusal:
        create_planner([10, 250_000]).choose_valid_schedule(None, period_s, None)
    max_count = int(re.search(r"at most ([\d,]+)", str(refusal.value))[1].replace(",", "")) - 10
    planner = create_planner([10, max_count])
    schedule = planner.choose_valid_schedule(None, period_s, None)
    assert planner.estimate_cost(schedule).rollout_s <= planner.build_cohort(schedule, 1).plan.max_sleep_s
    with pytest.raises(InputError, match="a release would take"):
        create_planner([10, max_count + 11]).validate_schedule(schedule)


def test_a_budget_in_which_a_sensor_cannot_charge_a_vote_is_refused():
    vote_s = create_planner([10]).airtimes.vote_s
    with pytest.raises(InputError, match="for which a sensor needs a budget of"):
        create_planner([10], seconds_per_hour=2.2 * vote_s).choose_valid_schedule(None, 7200, None)


def test_the_longest_sleep_has_room_for_a_rollout_after_a_failover():
    planner, failed_over = (
        create_planner([7000, 7000, 100]),
        create_planner([14_000, 100]),
    )
    cohort = planner.build_cohort(planner.choose_valid_schedule(None, None, None), 1)
    assert failed_over.rollout.min_rollout_s <= cohort.plan.max_sleep_s


def test_settings_from_an_earlier_log_keep_their_schedule_and_get_time_for_a_failover():
    planner = create_planner(FULL_SIZE)
    assert planner.choose_valid_schedule(None, None, None) == Schedule(build_phases(70), 90, 560)
    planner.validate_schedule(Schedule(build_phases(70), 150, 800))
    failover_count = int((FULL_SIZE + np.roll(FULL_SIZE, 1)).max())
    assert planner.rollout.compute_poll_interval_s(150) > failover_count * planner.airtimes.release_s / 0.36


@pytest.mark.parametrize("sizes", [draw_district_sizes(1, 10**6, 200, 1.0, 25_000), [25_000] * 40])
def test_a_million_sensors_need_broadcast(sizes):
    radio = UNLICENSED | {"max_datagram_bytes": 255}
    assert (
        create_planner(sizes, **radio).choose_valid_schedule(build_phases(95, 25), None, None).cohort_size
        == 560
    )
    with pytest.raises(InputError, match=r"of them after a failover\).*; set --broadcast-address"):
        create_planner(sizes, **radio | {"broadcast_address": ""}).choose_valid_schedule(None, None, None)


@pytest.mark.parametrize("seed", range(30))
def test_omitted_settings_fit_the_duty_cycle_in_every_phase(seed):
    rng, duty_cycle = np.random.default_rng(seed), [0.01, 0.1, 0.5][seed % 3]
    sizes = np.ceil((1e5 * duty_cycle) ** rng.uniform(0, 1, rng.choice([1, 2, 20, 300]))).astype(int)
    planner = create_planner(
        sizes, **UNLICENSED | {"gateway_duty_cycle": duty_cycle}, channel_count=int(rng.choice([1, 8]))
    )
    estimate = planner.estimate_cost(
        planner.choose_valid_schedule(build_phases(60, 20 * (seed % 2)), None, None)
    )
    for phase in ("first_contact", "vote", "rollout", "idle"):
        assert 0 < getattr(estimate, f"{phase}_duty_cycle") <= duty_cycle


def test_a_unicast_rollout_that_the_duty_cycle_prolongs_beyond_the_longest_sleep_is_refused():
    planner = create_planner(FULL_SIZE, **UNLICENSED | {"broadcast_address": ""})
    with pytest.raises(InputError, match=r"may take 11\.0 h; set --broadcast-address, raise --gateway-duty"):
        planner.choose_valid_schedule(None, None, None)


@pytest.mark.parametrize("review_round_count", [0, 25])
def test_rounds_leave_a_gateway_with_a_small_partner_airtime_for_retries(review_round_count):
    planner = create_planner([7000, 5, 5, 5], **UNLICENSED)
    estimate = planner.estimate_cost(
        planner.choose_valid_schedule(build_phases(95, review_round_count), None, 50)
    )
    spare_duty_cycle = planner.radio.sustained_duty_cycle - estimate.idle_duty_cycle
    assert estimate.vote_duty_cycle - estimate.idle_duty_cycle < 0.86 * spare_duty_cycle


def test_a_duty_cycle_below_one_datagram_is_refused():
    with pytest.raises(InputError, match=r"0\.001 is too low for one datagram at 20000 bit/s"):
        create_planner([2], gateway_duty_cycle=0.001).choose_valid_schedule(None, None, None)


@pytest.mark.parametrize(("sizes", "reason"), [([7000, 100], "a release"), ([1, 1], "a sensor's budget")])
def test_a_short_poll_interval_is_refused_with_one_that_fits(sizes, reason):
    with pytest.raises(InputError, match=f"--poll-interval-s 5 is too short for {reason}") as refusal:
        create_planner(sizes, **UNLICENSED, poll_interval_s=5).choose_valid_schedule(None, None, None)
    interval_s = int(re.search(r"at least (\d+)", str(refusal.value))[1])
    planner = create_planner(sizes, **UNLICENSED, poll_interval_s=interval_s)
    estimate = planner.estimate_cost(planner.choose_valid_schedule(None, None, None))
    assert estimate.poll_interval_s == interval_s and estimate.idle_duty_cycle < 0.09


def create_partly_labelled_planner(**radio_fields):
    planner = create_planner(FULL_SIZE, **radio_fields)
    labelled = planner.cell_sizes[:, :1] // 100 * (np.arange(len(FULL_SIZE))[:, None] % 3)
    return replace(planner, cell_sizes=planner.cell_sizes + labelled * [-2, 1, 1])


def test_a_review_cohort_ignores_labels():
    planner = create_partly_labelled_planner()
    schedule = planner.choose_valid_schedule(build_phases(90, 20), None, None)
    cells = planner.build_cohort(schedule, 1, schedule.phases[1]).plan.get_cells().reshape(-1, 3)
    assert (cells == cells[:, :1]).all()
    assert (
        cells.tobytes() == create_planner(FULL_SIZE).build_cohort(schedule, 1, schedule.phases[1]).plan.cells
    )


def test_the_estimate_and_the_budget_check_include_the_teacher_and_the_shared_clips():
    planner = create_planner([50] * 20)
    labelled, review = Schedule(build_phases(30), 600, 130), Schedule(build_phases(30, 30), 600, 130)
    airtimes = estimate_airtimes(planner.radio, 4642, 15_074, 2240)
    before, after = planner.estimate_cost(labelled), replace(planner, airtimes=airtimes).estimate_cost(review)
    input_s = airtimes.teacher_s + airtimes.shared_clips_s
    assert airtimes.teacher_s > 0.5 and airtimes.shared_clips_s > 0.9
    assert after.radio_seconds_mean == pytest.approx(before.radio_seconds_mean + input_s)
    assert after.radio_seconds_worst_hour == pytest.approx(before.radio_seconds_worst_hour + input_s)
    planner = create_planner([50] * 20, seconds_per_hour=before.radio_seconds_worst_hour + 0.1)
    planner.validate_schedule(labelled)
    with pytest.raises(InputError, match="per hour"):
        planner.validate_schedule(review)


def test_a_period_that_the_channels_have_shortened_adds_no_idle_polls():
    busy, idle = create_planner(FULL_SIZE, **UNLICENSED), create_planner([100] * 100, **UNLICENSED)
    assert busy.rollout.compute_poll_interval_s(250) == busy.rollout.compute_poll_interval_s(510) == 6 * 3600
    assert idle.rollout.compute_poll_interval_s(250) == 44 * 250


def test_the_expected_size_of_a_release_lowers_only_the_mean_radio_time():
    generous = create_planner(FULL_SIZE, **UNLICENSED)
    release_s, schedule = (
        estimate_binary_release_s(generous.radio, 15_074),
        Schedule(build_phases(30), 600.0, 200),
    )
    before = generous.estimate_cost(schedule)
    after = replace(generous, expected_release_s=release_s).estimate_cost(schedule)
    saved_s = generous.airtimes.release_s - release_s
    assert saved_s > 0.25 and after.radio_seconds_mean == pytest.approx(before.radio_seconds_mean - saved_s)
    assert replace(after, radio_seconds_mean=before.radio_seconds_mean) == before


@pytest.mark.parametrize("bits_per_second", [1900, 2400, 3500, 9600])
@pytest.mark.parametrize(("district_size", "district_count"), [(1, 50), (3, 300), (40, 20), (500, 4)])
@pytest.mark.parametrize("review_round_count", [0, 10])
def test_the_default_plan_is_never_refused_for_its_period(
    bits_per_second, district_size, district_count, review_round_count
):
    planner = create_planner([district_size] * district_count, bits_per_second=bits_per_second)
    phases = build_phases(choose_round_count(planner.sensor_count), review_round_count)
    schedule = planner.choose_valid_schedule(phases, None, None)
    assert planner.estimate_cost(schedule).radio_seconds_worst_hour <= planner.radio.seconds_per_hour


def test_the_default_plan_fits_tiny_districts_on_a_slow_radio():
    create_planner([2] * 400, bits_per_second=2000).choose_valid_schedule(None, None, None)
