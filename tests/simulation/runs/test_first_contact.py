"""In a large fleet, reports travel with the first fetches, and round 1 waits for their labels."""

from maskvote.protocol import cohorts
from tests.simulation.scenario_runs import run_scenario_keys


def test_sensors_that_abstain_at_first_contact_vote_in_round_1(tmp_path, monkeypatch):
    monkeypatch.setattr(cohorts, "MIN_LABEL_WAIT_CONTACT_S", 0)
    keys = {"fleet": {"sensors": 30, "districts": 3}, "availability": {"miss_rate": 0}}
    summary = run_scenario_keys(tmp_path, is_load_test=False, rounds=2, round_period_s=100, **keys)
    assert summary["schedules"][0]["start_s"] == 0
    assert [row["votes_counted"] for row in summary["rounds"]] == [30, 30]
    assert summary["delayed_rounds"] == 0
