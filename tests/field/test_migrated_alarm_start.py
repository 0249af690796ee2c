"""The start of an alarm whose first nights were stored by maskvote 0.2."""

import pytest

from tests.field.recording_sensor import DAY_S, LEAK, QUIET
from tests.field.test_clock_errors_with_stored_nights import mark_expected_failure
from tests.field.test_clock_resets import migrate_nights
from tests.field.test_separate_clocks import TwoClockSensor


@pytest.mark.parametrize(
    "error_days", [0, mark_expected_failure(1, "journal/bug-gap-after-upgrade-merges-nights.md"), 2]
)
def test_an_alarm_starts_at_the_cloud_time_of_a_migrated_night(tmp_path, monkeypatch, error_days):
    sensor = TwoClockSensor(tmp_path, monkeypatch)
    for sound in (QUIET, LEAK, LEAK):
        sensor.run_day([sound], error_days * DAY_S)
    for path in sensor.directory.iterdir():
        path.unlink()
    sensor.run_day([], error_days * DAY_S)
    migrate_nights(sensor)
    for sound in (LEAK, QUIET):
        sensor.run_day([sound], error_days * DAY_S)
    sensor.wake_at(7)
    sensor.field.wait_until(sensor.list_logged_events)
    assert sensor.list_logged_events()[0][1] == pytest.approx(sensor.true_times_s["1-2.wav"], abs=60)


@pytest.mark.parametrize(
    "step_days", [0, mark_expected_failure(2, "journal/bug-step-splits-migrated-night.md")]
)
def test_a_step_within_a_migrated_night_does_not_count_it_twice(tmp_path, monkeypatch, step_days):
    sensor = TwoClockSensor(tmp_path, monkeypatch)
    for sound in (QUIET, LEAK, LEAK):
        sensor.run_day([sound])
    for path in sensor.directory.iterdir():
        path.unlink()
    migrate_nights(sensor)
    sensor.clock_error_s = step_days * DAY_S
    sensor.add_clip(sensor.true_times_s["2-2.wav"] + 5 * 3600 + sensor.clock_error_s, LEAK, "2-7.wav")
    sensor.wake_at(8)
    for _ in range(3):
        sensor.run_day([QUIET], step_days * DAY_S)
    assert sensor.events == []
