"""The command that shows where the time goes."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from maskvote.simulation.run import run_scenario
from tests.simulation.scenario_runs import list_version_hashes, read_summary, write_scenario


def test_the_table_accounts_for_all_hours_and_radio_seconds_and_changes_no_result(tmp_path):
    fleet, radio = {"district_sizes": [40, 10, 10]}, {"loss_rate": 0.1, "duplicate_rate": 0.05}
    model = {"width": 4, "mask_bits_per_weight": 3}
    scenario_file = write_scenario(tmp_path, rounds=2, fleet=fleet, radio=radio, model=model)
    command = [sys.executable, "-m", "benchmarks.time_table", scenario_file, tmp_path, "--schedules", "2"]
    process = subprocess.run(
        command, cwd=Path(__file__).parents[2], capture_output=True, text=True, timeout=300
    )
    assert process.returncode == 0, process.stderr
    assert process.stdout == (tmp_path / "time-table.md").read_text()
    assert "| Rollout |" in process.stdout

    figures, traced = json.loads((tmp_path / "time-table.json").read_text()), read_summary(tmp_path / "run")
    assert len(figures["schedules"]) == 2
    for table, expected in zip(figures["schedules"], traced["schedules"], strict=True):
        durations_s = [phase["duration_s"] for phase in table["phases"] if not phase["is_concurrent"]]
        assert sum(durations_s) == pytest.approx(expected["training_duration_s"], abs=1e-3)
        assert 0 < table["limit_s"] < table["duration_s"]
        assert sum(map(sum, table["radio_seconds"].values())) == pytest.approx(expected["radio_seconds_mean"])
        assert sum(table["radio_seconds"]["Votes"]) > 0
    votes = figures["requests"]["Votes"]
    assert votes["count"] - votes["failed"] >= traced["votes_acknowledged"] > 0

    untraced = run_scenario(
        scenario_file, output_directory=tmp_path / "untraced", is_quiet=True, schedule_count=2
    )
    assert untraced.summary["schedules"] == traced["schedules"]
    assert list_version_hashes(untraced.summary) == list_version_hashes(traced)
