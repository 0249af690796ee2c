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


@pytest.mark.parametrize(
    ("sounds", "expected"),
    [([QUIET] * 5 + [LEAK] * 4, ["LEAK"]), ([LEAK] * 5 + [QUIET] * 4, ["LEAK", "CLEAR"])],
    ids=["open leak", "repaired leak"],
)
def test_copies_of_scanned_clips_change_no_alarm_after_the_recorder_stops(sensor, sounds, expected):
    for day, sound in enumerate(sounds):
        run_day(sensor, day, sound)
    for copied_day in range(5):
        run_day(sensor, len(sounds) + copied_day, None, copied_day, sounds[copied_day])
    assert list_states(sensor) == expected
    assert sensor.process._agent.field._alarms.nights[-1].index == FIRST_DAY_S // DAY_S + len(sounds) - 1


def test_unknown_old_clips_change_no_alarm_after_the_recorder_stops(sensor):
    for day in range(4):
        run_day(sensor, day, LEAK)
    for day in range(4, 8):
        run_day(sensor, day, None, day - 40)
    assert list_states(sensor) == ["LEAK"]


def test_a_repair_that_sets_the_recorders_date_back_ends_the_alarm_after_14_nights(sensor):
    for day in range(4):
        run_day(sensor, day, LEAK)
    for day in range(4, 19):
        assert list_states(sensor) == ["LEAK"]
        run_day(sensor, day, None, day - 400)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, reason="Unknown old clips, added daily, equal a recorder whose date stepped.")
def test_unknown_old_leak_clips_start_no_alarm_after_the_recorder_stops(sensor):
    for day in range(4):
        run_day(sensor, day, QUIET)
    for day in range(4, 8):
        run_day(sensor, day, None, day - 40, LEAK)
    assert list_states(sensor) == []
