"""Copies of old clips in the recordings directory do not replace the recorder's series of nights."""

import pytest

from tests.field.recording_sensor import DAY_S, FIRST_DAY_S, HOUR_S, LEAK, QUIET, RecordingSensor
from tests.field.test_sensor_nights import list_states


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return RecordingSensor(tmp_path, monkeypatch)


def run_day(sensor, day, sound, copied_day=None, copied_sound=QUIET):
    """Record one clip unless `sound` is None, add a clip dated `copied_day` if that is set, and scan."""
    if sound is not None:
        sensor.add_clip(FIRST_DAY_S + day * DAY_S + 2 * HOUR_S, sound)
    if copied_day is not None:
        sensor.add_clip(FIRST_DAY_S + copied_day * DAY_S + 2 * HOUR_S, copied_sound, f"copy-{day}.wav")
    sensor.set_time(FIRST_DAY_S + day * DAY_S + 6 * HOUR_S, includes_servers=True)
    sensor.run_wake()


@pytest.mark.parametrize("lag_days", [3, 4, 14, 400])
@pytest.mark.parametrize("missed_days", [(2, 3), (1, 2, 3, 4, 5)])
def test_a_resumed_recorder_replaces_a_series_of_old_clips(sensor, lag_days, missed_days):
    leak_days = range(6, 10)
    for day in range(13):
        sound = LEAK if day in leak_days else QUIET
        copied_sound = (4 if day - lag_days in leak_days else -4, 0, 1)  # Differs from every scanned clip.
        run_day(sensor, day, None if day in missed_days else sound, day - lag_days, copied_sound)
        if day == leak_days[-1]:
            assert list_states(sensor) == ["LEAK"]
    assert list_states(sensor) == ["LEAK", "CLEAR"]
