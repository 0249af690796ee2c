"""The wake-up signal in simulated runs: its gain, its metered cost, and interference."""

import numpy as np
import pytest

from maskvote.simulation.history.loading import load_history
from maskvote.simulation.run import run_scenario
from tests.simulation.scenario_runs import create_fault, write_scenario

CHECK_INTERVAL_S, POLL_INTERVAL_S, SENSOR_COUNT = 1800, 6 * 3600, 30


def run_rollback(directory, fault=(), **radio):
    """Return the rollback's duration and the sensors' counters. A period has more than 16 occasions."""
    radio = {"check_interval_s": CHECK_INTERVAL_S, "channel_count": 3, "loss_rate": 0.05} | radio
    fleet = {"sensors": SENSOR_COUNT, "districts": 3}
    path = write_scenario(directory, rounds=2, round_period_s=3600, fleet=fleet, radio=radio, fault=fault)
    options = {"is_load_test": True, "is_quiet": True, "has_rollback": True}
    summary = run_scenario(path, output_directory=directory / "run", **options).summary
    assert summary["violations"] == [] and summary["sensors_with_final_version"] == SENSOR_COUNT
    return summary["schedules"][-1], summary["counters"]["sensor"]


def test_a_rollback_takes_about_one_check_with_drift_noise_and_a_dead_gateway(tmp_path):
    fault = [create_fault(2, "commit", "gateway:1", "kill")]
    rollback, _ = run_rollback(tmp_path, fault, clock_drift_ppm=45, jammed_share=0.02)
    assert rollback["duration_to_50_percent_s"] < CHECK_INTERVAL_S + 600
    assert rollback["training_duration_s"] < POLL_INTERVAL_S / 2
    listening = load_history(tmp_path / "run" / "history").tables["listening"]
    sample_count = np.count_nonzero(listening["duration_s"] == np.float32(0.002))
    assert sample_count > 2 * SENSOR_COUNT * rollback["start_s"] / CHECK_INTERVAL_S


@pytest.mark.parametrize("key", ["jammed_header_share", "forged_signal_share"])
def test_without_a_valid_header_the_polls_deliver_a_rollback(tmp_path, key):
    rollback, counters = run_rollback(tmp_path, **{key: 1.0})
    assert rollback["training_duration_s"] > POLL_INTERVAL_S / 2
    assert "signal_news_received" not in counters
    assert bool(counters.get("rejected_signal_header")) == (key == "forged_signal_share")
