"""The promises on links with slow sensors, and with a delay before each reply."""

import pytest

from maskvote.simulation.history.loading import load_history
from maskvote.simulation.history.records import RolloutResult
from maskvote.simulation.run import run_scenario
from tests.simulation.scenario_runs import run_scenario_keys, write_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_replies_to_slow_sensors_keep_the_duty_cycle(tmp_path):
    radio = {"slow_share": 0.5, "gateway_duty_cycle": 0.01}
    run_scenario_keys(tmp_path, rounds=1, fleet={"sensors": 200, "districts": 2}, radio=radio)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_slow_sensors_with_a_small_budget_get_the_release_in_time(tmp_path):
    radio = {"slow_share": 0.5, "seconds_per_hour": 10, "loss_rate": 0.2, "duplicate_rate": 0.2}
    fleet, availability = {"sensors": 60, "districts": 2}, {"miss_rate": 0.0}
    summary = run_scenario_keys(
        tmp_path, rounds=6, model={"width": 8}, fleet=fleet, availability=availability, radio=radio
    )
    assert summary["training_duration_s"] - summary["schedules"][0]["duration_to_release_s"] <= 12 * 3600


def test_wakes_without_budget_are_not_recorded_as_unreachable(tmp_path):
    radio = {"slow_share": 0.5, "seconds_per_hour": 10, "duplicate_rate": 0.2}
    fleet, availability = {"sensors": 12, "districts": 2}, {"miss_rate": 0.0}
    path = write_scenario(
        tmp_path, rounds=1, round_period_s=3000, fleet=fleet, availability=availability, radio=radio
    )
    run_scenario(path, output_directory=tmp_path / "run", is_load_test=True, is_quiet=True)
    results = load_history(tmp_path / "run" / "history").tables["rollout_wakes"]["result"].tolist()
    assert results.count(RolloutResult.OVER_BUDGET) > results.count(RolloutResult.UNREACHABLE)


def test_a_reply_delay_keeps_the_budget(tmp_path):
    radio = {"reply_delay_s": 0.5, "seconds_per_hour": 5}
    run_scenario_keys(
        tmp_path, rounds=12, round_period_s=120, fleet={"sensors": 20, "districts": 2}, radio=radio
    )
