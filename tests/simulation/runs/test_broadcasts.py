"""Broadcasts in the simulator: their delivery, their losses, and the meter that `verify` reads."""

import random

import numpy as np
import pytest

from maskvote.simulation.history.checker import check_history
from maskvote.simulation.history.loading import load_history
from maskvote.simulation.radio.broadcast_receiver import draw_burst_loss
from maskvote.simulation.scenario import RadioTable
from tests.simulation.history.test_checker import alter_table, set_column
from tests.simulation.scenario_runs import create_fault, run_scenario_keys

SCENARIO = {
    "rounds": 2,
    "round_period_s": 60,
    "fleet": {"district_sizes": [400, 10, 10, 10]},
    "aggregation": {"cohort_size": 8},
    "radio": {"loss_rate": 0.1, "max_datagram_bytes": 255},
}


def sum_counter(summary, name):
    return sum(counters.get(name, 0) for counters in summary["counters"].values())


def test_a_large_district_listens_and_verify_meters_it(tmp_path):
    summary, history = run_scenario_keys(tmp_path, **SCENARIO), tmp_path / "run" / "history"
    assert summary["sensors_with_final_version"] == 430
    assert (received_count := sum_counter(summary, "broadcasts_received")) > 300
    tables, mask_s = load_history(history).tables, 8 * summary["release_size_bytes"] / 20000
    assert np.count_nonzero(tables["listening"]["duration_s"] > mask_s + 0.05) >= received_count
    is_broadcast = ~np.isin(tables["transmissions"]["time_s"], tables["datagrams"]["time_s"])
    assert is_broadcast.sum() == sum_counter(summary, "broadcast_frames") > 0

    def extend_window(rows):
        rows["duration_s"][rows["duration_s"] > mask_s + 0.05] = 31
        return rows

    alter_table(history, "listening", 3, extend_window)
    alter_table(history, "releases", 3, set_column("hash_prefix", 1))
    assert {violation.promise for violation in check_history(history).violations} == {"P2", "P6"}


def test_a_small_standby_broadcasts_to_a_large_district(tmp_path):
    summary = run_scenario_keys(tmp_path, **SCENARIO, fault=[create_fault(2, "commit", "gateway:0", "kill")])
    assert summary["sensors_with_final_version"] == 430
    assert sum_counter(summary, "broadcasts_received") > 200


@pytest.mark.parametrize(("burst_s", "expected_length"), [(0.0, 1 / 0.7), (0.5, 50)])
def test_losses_have_the_configured_rate_and_burst_length(burst_s, expected_length):
    radio, rng, losses = RadioTable(loss_rate=0.3, loss_burst_s=burst_s), random.Random(0), [False]
    for _ in range(200_000):
        losses.append(draw_burst_loss(radio, rng, losses[-1], 0.01))
    assert np.mean(losses) == pytest.approx(0.3, abs=0.03)
    assert sum(losses) / (np.diff(losses).sum() / 2) == pytest.approx(expected_length, rel=0.1)
