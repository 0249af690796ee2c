"""If the sensor's clock has stopped, the cloud's measures how long a step of the dates has lasted."""

import pytest

from tests.field.recording_sensor import DAY_S, FIRST_DAY_S, HOUR_S, LEAK, QUIET, RecordingSensor
from tests.field.test_sensor_nights import list_states


@pytest.mark.parametrize("step_days", [-30, 0, 30])
@pytest.mark.parametrize("step_day", [3, 6])
def test_a_step_of_the_recorders_date_hides_no_leak_from_a_stopped_clock(
    tmp_path, monkeypatch, step_days, step_day
):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    for day, sound in enumerate([QUIET] * 6 + [LEAK] * 4 + [QUIET] * 4):
        sensor.add_clip(FIRST_DAY_S + (day + step_days * (day >= step_day)) * DAY_S + 2 * HOUR_S, sound)
        sensor.clock_error_s = -day * (DAY_S - 240)
        sensor.set_time(FIRST_DAY_S + day * DAY_S + 6 * HOUR_S, includes_servers=True)
        sensor.run_wake()
    assert list_states(sensor) == ["LEAK", "CLEAR"]
