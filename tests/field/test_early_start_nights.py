"""A sensor that boots for each clip, long before its planned wake, keeps its nights through an outage."""

import pytest

from maskvote.field.night_calendar import load_calendar
from tests.field.recording_sensor import RecordingSensor, convert_hour

CLIP_HOURS = [24 * day + 2 + index / 3 for day in range(1, 4) for index in range(4)]
PLANNED_SLEEP_HOURS = 6


def list_misdated_hours(
    directory, monkeypatch, failed_role, has_real_time_clock, retry_hours=PLANNED_SLEEP_HOURS
):
    sensor = RecordingSensor(directory, monkeypatch, "stamps_once")
    sensor.run_wake(12, 12 + PLANNED_SLEEP_HOURS)
    sensor.run_wake(18, 18 + PLANNED_SLEEP_HOURS)
    machines = getattr(sensor.cluster, failed_role)
    for machine in machines:
        machine.kill()
    for hour in CLIP_HOURS:
        sensor.clock_error_s = 0 if has_real_time_clock else -convert_hour(hour)
        sensor.record_clip(hour, "Q", next_wake_hour=hour + retry_hours)
    for machine in machines:
        machine.boot()
    sensor.cluster.scheduler.run_for(30)
    for hour in (80, 86):
        sensor.run_wake(hour, hour + PLANNED_SLEEP_HOURS)
    sensor.cluster.scheduler.run_for(10)
    (journal,) = sensor.cluster.clouds[0].node.reports.read_journals(0)
    _, dates = journal.date_batches(calendar := load_calendar(), convert_hour(90))
    pairs = zip(CLIP_HOURS, dates, strict=True)
    return [hour for hour, date in pairs if date.night != calendar.get_night(convert_hour(hour))]


@pytest.mark.parametrize(
    ("failed_role", "has_real_time_clock"), [("clouds", True), ("clouds", False), ("gateways", True)]
)
def test_early_starts_in_an_outage_keep_their_nights(tmp_path, monkeypatch, failed_role, has_real_time_clock):
    assert list_misdated_hours(tmp_path, monkeypatch, failed_role, has_real_time_clock) == []


@pytest.mark.parametrize("retry_hours", [0.2, 0.35])
def test_starts_long_after_a_planned_retry_keep_their_nights(tmp_path, monkeypatch, retry_hours):
    assert list_misdated_hours(tmp_path, monkeypatch, "gateways", True, retry_hours) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_early_starts_without_any_clock_or_gateway_keep_their_nights(tmp_path, monkeypatch):
    assert list_misdated_hours(tmp_path, monkeypatch, "gateways", False) == []
