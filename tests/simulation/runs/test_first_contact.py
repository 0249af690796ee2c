"""In a large fleet, reports travel with the first fetches, and round 1 waits for their labels."""

import numpy as np

from maskvote.simulation.history.loading import load_history
from maskvote.training import plan
from tests.simulation.scenario_runs import run_scenario_keys


def test_sensors_that_abstain_at_first_contact_vote_in_round_1(tmp_path, monkeypatch):
    monkeypatch.setattr(plan, "MIN_LABEL_WAIT_CONTACT_S", 0)
    keys = {"fleet": {"sensors": 30, "districts": 3}, "availability": {"miss_rate": 0}}
    summary = run_scenario_keys(tmp_path, is_load_test=False, rounds=2, round_period_s=100, **keys)
    assert summary["schedules"][0]["start_s"] == 0
    assert [row["votes_counted"] for row in summary["rounds"]] == [30, 30]
    assert summary["delayed_rounds"] == 0


def test_a_first_report_misses_its_wake_like_any_other(tmp_path, monkeypatch):
    monkeypatch.setattr(plan, "MIN_LABEL_WAIT_CONTACT_S", 0)
    keys = {"fleet": {"sensors": 30, "districts": 3}, "availability": {"miss_rate": 0.5}}
    run_scenario_keys(tmp_path, is_load_test=False, rounds=1, round_period_s=100, **keys)
    contacts = load_history(tmp_path / "run" / "history").tables["contacts"]
    first_times_s = contacts["time_s"][np.unique(contacts["sensor"], return_index=True)[1]]
    assert (first_times_s > first_times_s.min() + 100).sum() >= 5  # All are switched on within 50 s.
