"""The precision of clip times, as alarm start times and labels show it."""

import pytest

from maskvote.cloud.state import commands
from tests.field.recording_sensor import DAY_S, HOUR_S, INSTALLATION_HOUR, RecordingSensor, convert_hour


@pytest.mark.parametrize("mode", ["stamps", "scans", "once", "stamps_once"])
def test_a_step_of_one_day_just_before_an_alarm_does_not_backdate_it(tmp_path, monkeypatch, mode):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_nights([letter * 2 for letter in "QQLLLQQQ"], get_error_s=lambda hour: DAY_S * (hour >= 99))
    (start_s,) = (event.start_s for event in sensor.list_alarm_events() if event.state.name == "LEAK")
    assert start_s == pytest.approx(convert_hour(50), abs=2 * HOUR_S if mode == "once" else 60)


@pytest.mark.parametrize("mode", ["stamps", "scans", "stamps_once"])
def test_labels_follow_a_recorder_whose_own_clock_is_wrong(tmp_path, monkeypatch, mode):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_wake(INSTALLATION_HOUR, 6)
    for day in range(6):
        sensor.record_clip(24 * day + 2, "Q", 5 * DAY_S, next_wake_hour=24 * day + 6)
        sensor.run_wake(24 * day + 6)
    sensor.run_wake(168)
    assert sensor.import_labels(6) == sensor.fetch_labels(192)


@pytest.mark.parametrize(
    ("clock_error_hours", "file_error_hours"), [(0, 120), (-5, -5)], ids=["own_clock", "shared_clock"]
)
def test_two_histories_with_other_labels_give_the_same_reports(
    tmp_path, monkeypatch, clock_error_hours, file_error_hours
):
    """The clips are from 02:00 in one and from 21:00 in the other, so neither may get a day's label."""
    results = []
    for shift_hours in (0, -5):
        sensor = RecordingSensor(tmp_path / str(shift_hours), monkeypatch)
        sensor.clock_error_s = clock_error_hours * HOUR_S
        sensor.run_wake(6)
        for hour in (26, 50, 74):
            sensor.write_clip(hour + shift_hours, "Q", (file_error_hours - shift_hours) * HOUR_S)
            sensor.run_wake(hour + 4)
        results.append([entry.batch for entry in sensor.process._agent.journal.entries])
        sensor.import_labels(4)
        assert not any(sensor.fetch_labels(80).values())
    assert results[0] == results[1] and len(results[0]) == 3


def assert_narrow_range_labels(sensor):
    """Import a range of +-300 s around each of 6 clips, with alternating values."""
    sensor.run_wake(150)
    times_s, values = [convert_hour(hour) for hour in sensor.clip_hours.values()], [1, 2] * 3
    starts_s, ends_s = ([time_s + offset_s for time_s in times_s] for offset_s in (-300, 300))
    ranges = commands.LabelRanges(starts_s, ends_s, values)
    sensor.run_command(commands.ImportLabels([sensor.machine.name] * len(values), ranges))
    assert sensor.fetch_labels(174) == dict(zip(sensor.clip_hours, values, strict=True))


@pytest.mark.parametrize("error_s", [0, -HOUR_S, 5 * DAY_S])
@pytest.mark.parametrize(("mode", "clips_per_night"), [("stamps", 1), ("stamps_once", 2)])
def test_narrow_ranges_label_stamped_clips(tmp_path, monkeypatch, mode, clips_per_night, error_s):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_nights(["Q" * clips_per_night] * (6 // clips_per_night), get_error_s=lambda hour: error_s)
    assert_narrow_range_labels(sensor)


def test_narrow_ranges_label_two_clips_of_one_batch(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights(["QQ"] * 3)
    assert_narrow_range_labels(sensor)
