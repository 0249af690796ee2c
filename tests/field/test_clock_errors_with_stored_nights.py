"""A clock error must not hide a leak of three nights that began in the stored nights."""

import pytest

from tests.field.recording_sensor import DAY_S, LEAK, QUIET
from tests.field.test_clock_resets import migrate_nights
from tests.field.test_sensor_nights import list_states
from tests.field.test_separate_clocks import TwoClockSensor


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return TwoClockSensor(tmp_path, monkeypatch)


def mark_expected_failure(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("error_days", [0, 1, 2])
def test_a_night_without_clips_at_an_upgrade_hides_no_short_leak(sensor, error_days):
    for sound in (QUIET, LEAK, LEAK):
        sensor.run_day([sound], error_days * DAY_S)
    for path in sensor.directory.iterdir():
        path.unlink()
    sensor.run_day([], error_days * DAY_S)
    migrate_nights(sensor)
    for sound in (LEAK, QUIET, QUIET, QUIET):
        sensor.run_day([sound], error_days * DAY_S)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize(
    "error_days", [0, -30, mark_expected_failure(30, "journal/bug-step-at-upgrade-with-retained-clips.md")]
)
def test_a_step_at_an_upgrade_with_retained_clips_hides_no_short_leak(sensor, error_days):
    for sound in (QUIET, LEAK, LEAK):
        sensor.run_day([sound])
    migrate_nights(sensor)
    for sound in (LEAK, QUIET, QUIET, QUIET):
        sensor.run_day([sound], error_days * DAY_S)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize(
    "step_s", [-2 * DAY_S - 7, mark_expected_failure(-2 * DAY_S, "journal/bug-step-reuses-clip-names.md")]
)
def test_a_backward_step_that_reuses_clip_names_hides_no_short_leak(sensor, step_s):
    for day, sound in enumerate([QUIET] + [LEAK] * 3 + [QUIET] * 5):
        sensor.run_day([sound], step_s * (day >= 3), name_format="{time:%Y%m%dT%H%M%SZ}.wav")
    assert list_states(sensor) == ["LEAK", "CLEAR"]
