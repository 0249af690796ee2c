"""The share, duration and ends of the sensors' outages."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.availability import create_availability, draw_online_sensors
from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.outages import OutageProcess
from maskvote.simulation.scenario import FleetTable, Scenario


@pytest.mark.parametrize(("share", "duration_s"), [(0.4, 190), (0.85, 190), (0.1, 3600)])
def test_outages_have_the_configured_share_and_mean_duration(share, duration_s):
    process, step_s = OutageProcess(1, b"sensor", duration_s), duration_s * (1 - share) / 16
    times_s = (START_TIME_S + step_s * np.arange(5000)).tolist()
    states = np.array([[process.is_out(index, share, time_s) for time_s in times_s] for index in range(30)])
    assert states.mean() == pytest.approx(share, abs=0.02)
    outage_count = (states[:, :-1] & ~states[:, 1:]).sum()
    assert step_s * states.sum() / outage_count == pytest.approx(duration_s, rel=0.08)


def test_a_shorter_retry_interval_meets_the_same_outage_more_often():
    """Independent draws per period would give 0.4 for any interval."""
    process = OutageProcess(1, b"sensor", 190)
    missing = [index for index in range(10_000) if process.is_out(index, 0.4, START_TIME_S)]
    for delay_s in (20, 190, 3600):
        share = np.mean([process.is_out(index, 0.4, START_TIME_S + delay_s) for index in missing])
        assert share == pytest.approx(0.4 + 0.6 * np.exp(-delay_s / (190 * 0.6)), abs=0.03)


@pytest.mark.parametrize("period_s", [20, 190, 3600])
def test_consecutive_rounds_and_attempts_have_the_correlation_of_their_distance(period_s):
    scenario = Scenario(fleet=FleetTable(sensors=20_000))
    availability = create_availability(scenario, create_adversary(scenario, None))
    is_missing = ~draw_online_sensors(availability, 5, 0, period_s)
    assert is_missing.mean() == pytest.approx(0.4, abs=0.01)
    for key in ((6, 0), (5, 1)):
        share = np.mean(~draw_online_sensors(availability, *key, period_s)[is_missing])
        assert share == pytest.approx(0.4 + 0.6 * np.exp(-period_s / (190 * 0.6)), abs=0.02)


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 2**20), st.floats(0.01, 0.99), st.floats(1, 1e5), st.floats(0, 1e6))
def test_an_outage_lasts_until_its_end(index, share, duration_s, offset_s):
    process, time_s = OutageProcess(7, b"sensor", duration_s), START_TIME_S + offset_s
    if process.is_out(index, share, time_s):
        end_s = process.find_end_s(index, share, time_s, np.inf)
        assert not process.is_out(index, share, end_s)
        step_s = duration_s * (1 - share) / 8
        assert all(process.is_out(index, share, t) for t in np.arange(time_s, end_s - step_s / 50, step_s))
        assert process.find_end_s(index, share, time_s, (time_s + end_s) / 2) == (time_s + end_s) / 2


def test_shares_of_zero_and_one_are_constant():
    process = OutageProcess(1, b"sensor", 190)
    assert (process.is_out(3, 0, 5), process.is_out(3, 1, 5)) == (False, True)
    assert process.find_end_s(3, 1, 5, 900) == 900
