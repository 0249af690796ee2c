"""The release's computation in simulated time."""

import pytest

from maskvote.simulation import round_driver
from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.history import files, records
from maskvote.simulation.history.loading import load_history
from maskvote.simulation.sensor_driver import SensorDriver
from tests.simulation.scenario_runs import run_scenario_keys

PERIOD_S, COMPUTATION_S = 60, 150


def test_no_sensor_gets_the_release_before_its_computation_time_has_passed(tmp_path, monkeypatch):
    """The sensors start only once the real computation has long ended, so only the hold delays it."""
    run_idle_periods = SensorDriver.run_idle_periods

    async def run_late_periods(driver, duration_s):
        await driver._cluster.network_clock.sleep(3)
        await run_idle_periods(driver, duration_s)

    monkeypatch.setattr(SensorDriver, "run_idle_periods", run_late_periods)
    monkeypatch.setattr(round_driver, "estimate_computation_s", lambda _: COMPUTATION_S)
    fleet, model = {"sensors": 12, "districts": 3}, {"width": 2, "mask_bits_per_weight": 3}
    summary = run_scenario_keys(tmp_path, rounds=2, round_period_s=PERIOD_S, fleet=fleet, model=model)
    history, (schedule,) = load_history(tmp_path / "run" / "history"), summary["schedules"]
    deadline_s = next(entry.version for entry in history.entries.values() if entry.round).deadline_s
    release_s = START_TIME_S + schedule["start_s"] + schedule["duration_to_release_s"]
    assert release_s == pytest.approx(deadline_s + COMPUTATION_S, abs=1)
    times_s = history.tables["contacts"]["time_s"]
    assert ((times_s > deadline_s + 1) & (times_s < release_s)).sum() >= 12

    waiting_steps = [
        batch
        for _, path in files.list_history_files(history.directory, ".records")
        for _, batch in files.read_records(path)
        if isinstance(batch, records.SensorBatch) and "rollout_wakes" not in batch.tables
    ]
    assert not any("releases" in batch.tables for batch in waiting_steps)
    assert summary["sensors_with_final_version"] == 12
