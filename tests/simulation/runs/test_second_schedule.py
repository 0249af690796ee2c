"""A second schedule in a simulated run, as the benchmarks start it."""

import pytest

from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.history import records
from maskvote.simulation.history.checker import check_history
from maskvote.simulation.run import run_scenario
from tests.simulation.history.test_checker import alter_table
from tests.simulation.scenario_runs import write_scenario


def test_retrain_on_an_idle_fleet_is_measured_and_checked_apart_from_the_first_schedule(tmp_path):
    attack = {"kind": "adaptive", "share": 0.2}
    path = write_scenario(tmp_path, rounds=2, fleet={"sensors": 30, "districts": 3}, attack=[attack])
    summary = run_scenario(
        path, output_directory=tmp_path / "run", is_load_test=True, is_quiet=True, schedule_count=2
    ).summary
    first, second = summary["schedules"]
    assert summary["violations"] == []
    assert [row["version"] for row in summary["rounds"]] == [1, 2, 4, 5]
    assert {row["attacker_votes_counted"] for row in summary["rounds"]} == {6}
    assert (first["release_number"], second["start_version"], second["release_number"]) == (2, 3, 5)
    assert first["radio_seconds_mean"] + second["radio_seconds_mean"] < summary["radio_seconds_mean"]

    history = check_history(tmp_path / "run" / "history").history
    earlier, later = (rollout for _, rollout in history.iterate_records(records.RolloutEnded))
    start_s, wakes = START_TIME_S + second["start_s"], history.tables["rollout_wakes"]
    assert start_s - earlier.end_s >= history.entries[0].version.max_sleep_s > 0
    delivered = wakes[
        (wakes["result"] == records.RolloutResult.DELIVERED) & (wakes["time_s"] >= later.start_s)
    ]
    assert len(delivered) == 30
    assert start_s + second["training_duration_s"] == pytest.approx(delivered["time_s"].max(), abs=1e-3)

    alter_table(history.directory, "releases", 6, lambda rows: rows[rows["sensor"] != 7])
    assert [str(violation) for violation in check_history(history.directory).violations] == [
        "P10: sensor 7 ended its wait without release 5"
    ]
