"""The time for a fleet's first contacts (journal/early-fetch.md)."""

import pytest

from maskvote.model.phases import build_phases
from maskvote.training import plan_radio
from maskvote.training.plan import Schedule
from tests.training.test_plan import UNLICENSED, create_planner


@pytest.mark.parametrize(("district_sizes", "cohort_size"), [([2000] * 4, 8000), ([25_000] * 2, 10)])
def test_the_first_contacts_fit_if_every_unlabelled_sensor_needs_a_challenge(district_sizes, cohort_size):
    planner = create_planner(district_sizes, **UNLICENSED)
    first_contact_s = planner.estimate_cost(Schedule(build_phases(30), 7200, cohort_size)).first_contact_s
    share_per_byte = max(district_sizes) * 8 / planner.radio.bits_per_second / first_contact_s
    occupancy = share_per_byte * (plan_radio.SESSION_BYTES + plan_radio.POLL_BYTES)
    duty_cycle = share_per_byte * (plan_radio.CHALLENGE_BYTES + plan_radio.POLL_REPLY_BYTES)
    assert round(occupancy, 6) <= plan_radio.FIRST_CONTACT_OCCUPANCY
    assert duty_cycle <= planner.radio.sustained_duty_cycle


def test_the_first_contacts_leave_room_for_the_earlier_sensors_polls():
    planner = create_planner([25_000] * 2, **UNLICENSED)
    estimate, airtimes = planner.estimate_cost(Schedule(build_phases(30), 150, 10)), planner.airtimes
    sensor_share = (
        airtimes.first_contact_s / estimate.first_contact_s + airtimes.poll_s / estimate.poll_interval_s
    )
    assert 25_000 * sensor_share <= 0.18  # Unslotted random access collapses above this.


def test_the_estimated_duration_includes_the_wait_for_labels():
    estimate = create_planner([5000], **UNLICENSED).estimate_cost(Schedule(build_phases(4), 3600, 10))
    assert estimate.duration_s == pytest.approx(
        estimate.first_contact_s + 600 + (2 + 4) * 3600 + estimate.rollout_s
    )
