"""Clips in, alarms and labels out, while the sensor's and the recorder's wall clocks are wrong."""

import pytest

from maskvote.cloud.state import commands
from tests.field.recording_sensor import DAY_S, HOUR_S, RecordingSensor, convert_hour

MODES = ("stamps", "scans", "once", "stamps_once")
# By the true hour. The clips of the leak are at hours 50, 74 and 98.
CLOCK_ERRORS_S = {
    "right": lambda hour: 0,
    "days_ahead": lambda hour: 5 * DAY_S,
    "month_behind": lambda hour: -30 * DAY_S,
    "wrong_midnight": lambda hour: -5 * HOUR_S // 2,
    "step_back_by_a_day": lambda hour: -DAY_S * (hour >= 72),
    "step_back_by_30_hours": lambda hour: -30 * HOUR_S * (hour >= 72),
    "step_forward_by_a_day": lambda hour: DAY_S * (hour >= 99),
    "step_forward_by_weeks": lambda hour: 20 * DAY_S * (hour >= 90),
    "corrected": lambda hour: -DAY_S * (hour < 72),
    "one_night_ahead": lambda hour: 3 * DAY_S * (48 <= hour < 54),
    "one_night_years_behind": lambda hour: -2000 * DAY_S * (72 <= hour < 78),
    "reset_to_1970": lambda hour: -convert_hour(60) * (hour >= 60),
    "stops_daily": lambda hour: -17 * HOUR_S * int(hour // 24),
    "repeats_one_date": lambda hour: -DAY_S * (9 + int(hour // 24)),
}
DATED_NAME = "{time:%Y%m%dT%H%M%SZ}.wav"


@pytest.fixture(params=MODES)
def sensor(request, tmp_path, monkeypatch):
    return RecordingSensor(tmp_path, monkeypatch, request.param)


def assert_labels(sensor, day_count, is_complete=True):
    sensor.run_wake(24 * day_count + 24)  # The other gateway's token waits for its next contact.
    expected, labels = sensor.import_labels(day_count), sensor.fetch_labels(24 * day_count + 48)
    assert labels and all(
        value in (expected[name], expected[name] * is_complete) for name, value in labels.items()
    )


@pytest.mark.parametrize("error", CLOCK_ERRORS_S)
def test_a_leak_of_three_nights_has_one_alarm_and_no_clip_a_wrong_label(sensor, error):
    nights = [letter * 2 for letter in "QQLLLQQQ"]
    sensor.run_nights(nights, get_error_s=CLOCK_ERRORS_S[error], name=DATED_NAME)
    events = sensor.list_alarm_events()
    assert [event.state.name for event in events] == ["LEAK", "CLEAR"]
    is_exact = sensor.mode != "once" or error == "right"
    assert events[0].start_s == pytest.approx(convert_hour(50), abs=300 if is_exact else DAY_S)
    assert_labels(sensor, 8, sensor.mode.startswith("stamps") or error == "right")


@pytest.mark.parametrize("mode", ["stamps", "once"])
@pytest.mark.parametrize("error", CLOCK_ERRORS_S)
def test_a_leak_of_two_nights_has_no_alarm(tmp_path, monkeypatch, mode, error):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_nights([letter * 2 for letter in "QQLLQQ"], get_error_s=CLOCK_ERRORS_S[error])
    assert sensor.list_alarm_events() == []


def test_a_power_cut_of_a_recorder_with_irregular_times_merges_no_nights(sensor):
    clips = dict(zip((2, 25.5, 50.5, 73, 123, 146, 170, 194, 218), "QQLLLQQQQ", strict=True))
    wake_hours = [hour for hour in range(4, 230, 12) if not 78 <= hour < 114]
    sensor.run_schedule(clips, wake_hours, lambda hour: -36 * HOUR_S * (hour >= 78))
    assert sensor.list_states() == ["LEAK", "CLEAR"]


def test_a_step_by_whole_days_in_an_outage_while_a_gateway_is_down_hides_no_short_leak(sensor):
    sensor.cluster.gateways[1].kill()
    clips = {2 + 24 * day: letter for day, letter in enumerate("QQLLLQQQQQ")}
    sensor.run_schedule(clips, [6, 30, 54, 78, 160, 174, 198, 222], lambda hour: -3 * DAY_S * (hour >= 96))
    assert sensor.list_states() == ["LEAK", "CLEAR"]


def test_a_backward_step_in_an_outage_repeats_no_alarm(sensor):
    clips = {2 + 24 * day: letter for day, letter in enumerate("QQQQLLLQQQQ")}
    wake_hours = [hour for hour in range(16, 260, 24) if hour != 208]
    sensor.run_schedule(clips, wake_hours, lambda hour: -42 * HOUR_S * (hour >= 191))
    assert sensor.list_states() == ["LEAK", "CLEAR"]


def test_a_late_second_channel_of_a_lagging_recorder_counts_no_night_twice(sensor):
    sensor.run_nights("QQQQL", get_error_s=CLOCK_ERRORS_S["month_behind"])
    sensor.write_clip(98.01, "L", -30 * DAY_S - 36)
    sensor.run_wake(121, 126)
    sensor.run_nights("LQQQQ", first_day=5, get_error_s=CLOCK_ERRORS_S["month_behind"])
    assert sensor.list_states() == []


@pytest.mark.parametrize(("step_days", "has_release"), [(3, True), (4, True), (4, False)])
def test_a_forward_step_before_a_release_is_not_silent_after_midnight(sensor, step_days, has_release):
    sensor.run_nights("QQQQ")
    if has_release:
        sensor.run_command(commands.RollBack(1))
        sensor.cluster.scheduler.run_for(10)
    sensor.run_schedule({}, [90], lambda hour: step_days * DAY_S)
    sensor.skip_to(97)
    assert sensor.list_alarm_events() == []


@pytest.mark.parametrize("name", ["{hour:g}.wav", "{time:%F}.wav"])
def test_an_error_of_only_the_sensors_clock_costs_no_label(sensor, name):
    sensor.clock_error_s = 9 * HOUR_S
    for day in range(6):
        sensor.record_clip(24 * day + 2, "Q", name=name)
        sensor.run_wake(24 * day + 6)
    assert_labels(sensor, 6, sensor.mode != "once")  # Daily scans cannot tell it from a shared clock.


@pytest.mark.parametrize("mode", ["stamps", "once"])
@pytest.mark.parametrize("has_clips", [False, True])
@pytest.mark.parametrize(("before_days", "after_days"), [(0, -30), (0, 20), (1, 1)])
def test_a_step_after_an_upgrade_hides_and_misdates_no_short_leak(
    tmp_path, monkeypatch, mode, has_clips, before_days, after_days
):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_nights("QLL", get_error_s=lambda hour: before_days * DAY_S)
    sensor.cluster.radio.loss_rate = 1.0
    sensor.downgrade_state(has_clips)
    sensor.run_wake(55, 78)
    sensor.run_nights("L", first_day=3, get_error_s=lambda hour: after_days * DAY_S)
    sensor.cluster.radio.loss_rate = 0.0
    sensor.run_nights("QQQQ", first_day=4, get_error_s=lambda hour: after_days * DAY_S)
    assert sensor.list_states() == ["LEAK", "CLEAR"]
    (start_s,) = (event.start_s for event in sensor.list_alarm_events() if event.state.name == "LEAK")
    assert start_s == pytest.approx(convert_hour(26), abs=300 if mode == "stamps" else 2 * HOUR_S)


def test_a_step_within_the_night_of_an_upgrade_does_not_count_it_twice(sensor):
    sensor.run_nights("QLL")
    sensor.downgrade_state(has_clips=False)
    sensor.run_wake(54.5, 56)
    sensor.run_schedule({55: "L", 74: "Q", 98: "Q", 122: "Q"}, [56, 78, 102, 126], lambda hour: 3 * DAY_S)
    assert sensor.list_states() == []
