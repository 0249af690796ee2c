"""Clips in, nights and the evaluation out, while clocks step and wakes are interrupted."""

import pytest

from maskvote.protocol.reports import THRESHOLD_BIN
from tests.field.file_operations import import_with_alarms
from tests.field.recording_sensor import DAY_S, FIRST_DAY_S, HOUR_S, RecordingSensor
from tests.field.test_forged_time import start_lying


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return RecordingSensor(tmp_path, monkeypatch)


def get_summary(sensor):
    sensor.cluster.scheduler.run_for(12)
    return sensor.cluster.clouds[0].node.field.take_snapshot().summaries[0]


def list_night_letters(sensor):
    """Return the last 16 nights up to the latest one with a score, with a space for each without."""
    bins = get_summary(sensor)["night_bins"][::-1]
    return "".join(" QL"[int(value > 0) + int(value > THRESHOLD_BIN)] for value in bins).lstrip()


def test_each_night_of_equal_scores_counts(sensor):
    sensor.run_wake(-12, 6)
    for day in range(4):
        path = sensor.write_clip(24 * day + 2, "Q", name="{time:%FT%H%MZ}.wav")
        path.write_text("[-3, 0, 1]")
        sensor.run_wake(24 * day + 6)
    assert list_night_letters(sensor) == "QQQQ"


def test_a_wake_after_an_outage_delivers_old_nights(sensor):
    sensor.run_nights("Q")
    sensor.write_clip(26, "Q")
    sensor.run_wake(24 * 6 + 6)
    assert (list_night_letters(sensor), get_summary(sensor)["night"]) == ("QQ", FIRST_DAY_S // DAY_S + 1)
    assert sensor.list_alarm_events()[-1].state.name == "SILENT"


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_late_clips_revise_their_night_after_a_power_cut_during_the_wake(sensor, is_interrupted):
    """Without the import, these files equal those of a recorder whose clock has stepped back."""
    sensor.run_nights(["L", "L", "L", "Q", "Q", ""])
    import_with_alarms([sensor.write_clip(hour, "L") for hour in (99, 100)], sensor.directory)
    if is_interrupted:
        sensor.skip_to(173)
        sensor.cluster.radio.loss_rate = 1.0
        sensor.machine.boot()
        sensor.cluster.scheduler.run_for(0.5)
        sensor.machine.kill()
        sensor.cluster.radio.loss_rate = 0.0
    sensor.run_wake(174)
    assert sensor.list_states() == ["LEAK", "CLEAR", "LEAK"]


def test_a_gateway_that_forges_the_time_splits_no_night(sensor):
    sensor.run_wake(-12, 13)
    start_lying(sensor, 0, b"fake")
    sensor.run_schedule(dict.fromkeys(range(13, 21), "L"), [hour + 0.1 for hour in range(13, 21)] + [30])
    assert (list_night_letters(sensor), sensor.list_states()) == ("L", [])


@pytest.mark.parametrize("error_hours", [-26, 26, 720])
def test_a_step_of_the_cloud_clocks_splits_no_night(sensor, error_hours):
    sensor.run_wake(-12, 1)
    for index in range(6):
        sensor.write_clip(hour := 1 + index / 4, "L")
        sensor.skip_to(hour)
        step_s = error_hours * HOUR_S * (index in (2, 3))
        step_cloud_clocks(sensor, step_s)
        sensor.cluster.scheduler.run_for(150)
        sensor.clock_error_s = -step_s
        sensor.run_wake(-(10**6), 0.25 - 10**6)  # It skips no time.
        step_cloud_clocks(sensor, -step_s)
        sensor.clock_error_s = 0
        sensor.cluster.scheduler.run_for(150)
    sensor.run_wake(6)
    assert (list_night_letters(sensor), sensor.list_states()) == ("L", [])


def step_cloud_clocks(sensor, step_s):
    for machine in sensor.cluster.servers:
        machine.set_clock_offset(machine.clock_offset_s + step_s)


def test_a_clip_that_repeats_the_name_time_and_size_of_another_is_read(sensor):
    sensor.run_nights(
        "QQQQLLLL", get_error_s=lambda hour: -2 * DAY_S * (hour >= 96), name="{time:%FT%H%MZ}.wav"
    )
    assert list_night_letters(sensor) == "QQQQLLLL"


@pytest.mark.parametrize(
    ("error_days", "recorder_error_days"), [(0, -365), (0, 365), (-7300, -7300), (365, 365)]
)
def test_a_step_of_the_dates_removes_no_earlier_clip_from_the_evaluation(
    sensor, error_days, recorder_error_days
):
    sensor.run_nights("QQQQQ")
    sensor.clock_error_s = error_days * DAY_S
    for day in range(5, 9):
        sensor.write_clip(24 * day + 2, "Q", recorder_error_days * DAY_S)
        sensor.run_wake(24 * day + 6)
    sensor.import_labels(5)
    assert get_summary(sensor)["evaluation"].tolist() == [3, 2, 0, 0]


def test_fetching_unchanged_labels_again_keeps_the_evaluation(sensor):
    sensor.run_nights("QQQQQ")
    expected = sensor.import_labels(3)
    sensor.fetch_labels(103)
    sensor.machine.disk.delete("batch_labels")
    assert list(sensor.fetch_labels(106).values()) == [*list(expected.values())[:3], 0, 0]
    assert get_summary(sensor)["evaluation"].tolist() == [2, 1, 0, 0]
