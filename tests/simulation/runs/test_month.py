"""A month's radio time, slow sensors and a rollback in simulated runs."""

import numpy as np
import pytest

from maskvote.simulation.history.checker import check_history
from maskvote.simulation.run import run_scenario
from tests.simulation.scenario_runs import write_scenario

# A request of 20 bytes and a reply of 24, with their headers and 7 ms of listening.
MIN_POLL_S = 8 * (20 + 24 + 2 * 48) / 20000 + 0.007


def run_month(directory, has_rollback=False, **radio):
    path = write_scenario(directory, rounds=2, fleet={"sensors": 20, "districts": 2}, radio=radio)
    options = {"is_load_test": True, "is_quiet": True, "has_month": True, "has_rollback": has_rollback}
    summary = run_scenario(path, output_directory=directory / "run", **options).summary
    assert summary["violations"] == []
    return summary, check_history(directory / "run" / "history")


def test_a_month_has_every_poll_and_report_and_weighs_slow_sensors(tmp_path):
    summary, verdict = run_month(tmp_path / "fast", has_rollback=True, check_interval_s=0)
    schedule, rollback = summary["schedules"]
    assert (schedule["release_number"], rollback["release_number"]) == (2, 3)
    assert 3 * 3600 < rollback["training_duration_s"] < 12 * 3600
    assert np.ptp(verdict.history.tables["datagrams"]["time_s"]) < 2 * 86400  # The history lacks the month.
    idle_s = summary["radio_seconds_per_month"] - schedule["radio_seconds_mean"]
    reports_s = 29 * 2 * 8 * 10 / 20000  # Both gateways get each night's batch, of at least 10 bytes.
    assert 4 * 29 * MIN_POLL_S + reports_s < idle_s < 1.3 * 4 * 30 * MIN_POLL_S

    summary, verdict = run_month(tmp_path / "slow", slow_share=0.1, check_interval_s=0)
    slow_idle_s = summary["radio_seconds_per_month"] - summary["radio_seconds_mean"]
    assert slow_idle_s == pytest.approx((0.9 + 0.1 * 10) * idle_s, rel=0.05)
    assert np.count_nonzero(verdict.airtime.total > 3 * np.median(verdict.airtime.total)) == 2


def test_the_signal_delivers_a_rollback_within_a_check_and_its_samples_are_metered(tmp_path):
    summary, _ = run_month(tmp_path, has_rollback=True)
    schedule, rollback = summary["schedules"]
    assert rollback["training_duration_s"] < 2.5 * 3600
    idle_s, samples_s = summary["radio_seconds_per_month"] - schedule["radio_seconds_mean"], 12 * 3 * 0.002
    assert 29 * (4 * MIN_POLL_S + samples_s) < idle_s < 1.3 * 30 * (4 * MIN_POLL_S + samples_s)
