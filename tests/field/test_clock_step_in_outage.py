"""A sensor that stamps its clips powers off after each wake, and its wall clock steps in a gateway outage."""

import pytest

from maskvote.field.night_calendar import load_calendar
from maskvote.field.timeline import Timeline
from maskvote.protocol.reports import Stamp
from tests.field.recording_sensor import HOUR_S, RecordingSensor, convert_hour

CLIP_HOURS = [24 * day + hour for day in (1, 2, 3) for hour in (0, 2)]
RETRY_HOURS = 2
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.mark.parametrize(
    ("last_sleep_hours", "step_hours", "step_hour"),
    [(16, 24, 40), (16, 44, 63), (16, 12, 77), pytest.param(30, 24, 77, marks=known_issue)],
)
def test_a_clock_step_in_an_outage_moves_no_stamped_clip(
    tmp_path, monkeypatch, last_sleep_hours, step_hours, step_hour
):
    """The sensor's last contact precedes its first retry, at hour 20, by `last_sleep_hours`."""
    sensor, contact_hour = RecordingSensor(tmp_path, monkeypatch, "stamps_once"), 20 - last_sleep_hours
    sensor.run_wake(-4, contact_hour)
    sensor.record_clip(contact_hour, "Q", next_wake_hour=20)
    for gateway in sensor.cluster.gateways:
        gateway.kill()
    for hour in range(20, 80, RETRY_HOURS):
        sensor.clock_error_s = step_hours * HOUR_S * (hour > step_hour)
        if hour in CLIP_HOURS:
            sensor.record_clip(hour, "L", next_wake_hour=hour + RETRY_HOURS)
        else:
            sensor.run_wake(hour, hour + RETRY_HOURS)
    for gateway in sensor.cluster.gateways:
        gateway.boot()
    sensor.cluster.scheduler.run_for(30)
    for hour in (80, 86):
        sensor.run_wake(hour, hour + 6)
    states = sensor.list_states()
    (journal,) = sensor.cluster.clouds[0].node.reports.read_journals(0)
    _, dates = journal.date_batches(calendar := load_calendar(), convert_hour(90))
    assert [date.night for date in dates[1:]] == [calendar.get_night(convert_hour(h)) for h in CLIP_HOURS]
    assert states == ["LEAK"]


@pytest.mark.parametrize(
    ("counter_hours", "expected_hours"),
    [([10, 50, 60, 70], [10, 20, 30]), ([20, 40, 60, 80], [10, 20, 30]), ([25, 35, 60, 70], [14, 20, 34])],
    ids=["one step", "early starts", "two possible steps"],
)
def test_only_a_single_long_interval_counts_as_a_step(counter_hours, expected_hours):
    """Four boots take 40 hours. Without such an interval, all of them shrink in proportion."""
    first, *captures, last = (Stamp(boot, 60 * hour) for boot, hour in enumerate([0, *counter_hours], 1))
    anchors = [(first, convert_hour(0)), (last, convert_hour(40))]
    timeline = Timeline(anchors, anchors, convert_hour(40), capture_stamps=captures)
    assert [
        (timeline.date_stamp(stamp)[1] - convert_hour(0)) // HOUR_S for stamp in captures
    ] == expected_hours
