"""A reset of the shared clock, or a power cut that stops it, neither merges nor duplicates a night."""

import pytest

from maskvote.cloud.state import commands
from maskvote.sensor.clip_history import HISTORY_TABLE
from maskvote.sensor.cloud_time import TIME_SAMPLE_TABLE
from maskvote.sensor.field_state import convert_alarm_row
from maskvote.sensor.state import ALARM_TABLE, decode_row, encode_row
from tests.field.recording_sensor import DAY_S, FIRST_DAY_S, HOUR_S, LEAK, QUIET
from tests.field.test_clock_excursions import record_days
from tests.field.test_sensor_nights import list_states
from tests.field.test_separate_clocks import TwoClockSensor


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return TwoClockSensor(tmp_path, monkeypatch)


def migrate_nights(sensor):
    """Give the sensor the state after an upgrade from maskvote 0.2."""
    disk = sensor.machine.disk
    disk.delete(HISTORY_TABLE)
    disk.delete(TIME_SAMPLE_TABLE)
    fields = decode_row(disk.get(ALARM_TABLE), list)[:6]
    disk.put(ALARM_TABLE, 0, convert_alarm_row(0, encode_row([*fields, -1])))
    disk.sync()


def run_schedule(sensor, clips, wake_hours, get_error_s):
    """`clips` has L or Q by hour. All hours count from FIRST_DAY_S, on the cloud's clock."""
    sensor.day = 1
    for hour in sorted({*clips, *wake_hours}):
        sensor.clock_error_s = get_error_s(hour)
        if hour in clips:
            margin, *other_values = LEAK if clips[hour] == "L" else QUIET
            time_s = int(FIRST_DAY_S + hour * HOUR_S + sensor.clock_error_s)
            sensor.add_clip(time_s, (margin + hour / 10000, *other_values), f"{hour}.wav")
        else:
            sensor.wake_at(hour)


def run_power_cut(sensor, pattern, clip_hours, cut_hour, length_hours, follows_own_clock=False):
    """The clock stops for `length_hours` from `cut_hour` on. `pattern` has a letter per recorded night."""
    end_hour, letters, clips = cut_hour + length_hours, iter(pattern), {}
    for day in range(len(pattern) + 6):
        hours = [24 * day + hour for hour in clip_hours]
        if follows_own_clock:
            hours = [hour + length_hours * (hour >= cut_hour) for hour in hours]
        if hours := [hour for hour in hours if not cut_hour <= hour < end_hour]:
            clips |= dict.fromkeys(hours, next(letters, "Q"))
    wake_hours = [hour + 4.1 for hour in range(0, int(max(clips)), 12)]
    wake_hours = [hour for hour in wake_hours if not cut_hour <= hour < end_hour]
    run_schedule(sensor, clips, wake_hours, lambda hour: -int(length_hours * HOUR_S) * (hour >= cut_hour))


@pytest.mark.parametrize("leak_count", [2, 3])
@pytest.mark.parametrize("wrong_days", [range(3, 4), range(4, 5), range(3, 9), range(4, 9)], ids=str)
def test_a_reset_to_1970_discards_no_earlier_night(sensor, wrong_days, leak_count):
    error_s = -FIRST_DAY_S - wrong_days[0] * DAY_S
    pattern = "QQ" + "L" * leak_count + "QQQQ"
    record_days(sensor, pattern, lambda day, _: error_s * (day in wrong_days), hours=(2,))
    assert list_states(sensor) == ["LEAK", "CLEAR"] * (leak_count == 3)
    if leak_count == 3:
        assert sensor.list_logged_events()[0][1] == pytest.approx(FIRST_DAY_S + 2 * DAY_S + 7200, abs=60)


@pytest.mark.parametrize("leak_count", [2, 3])
@pytest.mark.parametrize("clip_hours", [(2,), (2, 3, 4)], ids=str)
@pytest.mark.parametrize(("cut_hour", "length_hours"), [(78, 36), (78, 66), (76.05, 36), (78, 13)])
def test_a_power_cut_that_stops_the_clock_merges_no_nights(
    sensor, cut_hour, length_hours, clip_hours, leak_count
):
    run_power_cut(sensor, "QQQ" + "L" * leak_count, clip_hours, cut_hour, length_hours)
    assert list_states(sensor) == ["LEAK", "CLEAR"] * (leak_count == 3)


@pytest.mark.parametrize("follows_own_clock", [False, True])
@pytest.mark.parametrize(("cut_hour", "length_hours"), [(65, 25), (65, 23), (76.05, 25), (65, 36)])
def test_clips_that_fit_the_schedule_on_both_sides_of_a_power_cut_count_once(
    sensor, cut_hour, length_hours, follows_own_clock
):
    run_power_cut(sensor, "QQQLL", (2, 3, 4), cut_hour, length_hours, follows_own_clock)
    assert list_states(sensor) == []


def test_a_night_that_is_judged_before_its_step_is_measured_counts_once(sensor):
    run_power_cut(sensor, "QQLL", (21, 22), 60.9, 24.9)
    assert list_states(sensor) == []


@pytest.mark.parametrize("error_days", [-30, -3, -2, 30])
@pytest.mark.parametrize("pattern", ["QQLLLQQQ", "QLLLQQQ", "QQQLLQQQ", "QQLLQQQ"])
def test_a_step_after_an_upgrade_keeps_the_nights_whose_clips_were_deleted(sensor, pattern, error_days):
    for day, letter in enumerate(pattern):
        if day == 3:  # Format 1 had the nights, but neither their clips nor time samples.
            for path in sensor.directory.iterdir():
                path.unlink()
            migrate_nights(sensor)
        sensor.run_day([LEAK if letter == "L" else QUIET], error_days * DAY_S * (day >= 4))
    assert list_states(sensor) == ["LEAK", "CLEAR"] * ("LLL" in pattern)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_late_clips_revise_their_night_after_a_power_cut_during_the_wake(sensor, is_interrupted):
    """After 48 hours without a sample, the nights are judged only once the wake has ended."""
    for sounds in [[LEAK]] * 3 + [[QUIET]] * 2 + [[]]:
        sensor.run_day(sounds)
    for hour in (22, 23):
        sensor.add_clip(FIRST_DAY_S + 4 * DAY_S + hour * HOUR_S, LEAK)
    if is_interrupted:
        sensor.set_time(FIRST_DAY_S + 7 * DAY_S + 5 * HOUR_S, includes_servers=True)
        sensor.cluster.radio.loss_rate = 1.0
        sensor.machine.boot()
        sensor.cluster.scheduler.run_for(0.5)
        sensor.machine.kill()
        sensor.cluster.radio.loss_rate = 0.0
    sensor.wake_at(54)
    assert list_states(sensor) == ["LEAK", "CLEAR", "LEAK"]


def test_evicting_a_sample_of_a_clock_that_stops_daily_moves_no_night(sensor):
    """The clock and the recorder's schedule lose 12 hours a day, so every clip has two possible offsets."""
    clips = {2 + 48 * index: letter for index, letter in enumerate("QQQLLLQQQ")}
    run_schedule(sensor, clips, range(6, 420, 24), lambda hour: -12 * HOUR_S * ((hour + 16) // 24))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Either side of the cut fits the clip.")
def test_a_power_cut_of_a_recorder_with_irregular_times_merges_no_nights(sensor):
    hours = (2, 25.5, 50.5, 73, 123, 146, 170, 194, 218)
    wake_hours = [hour for hour in range(4, 230, 12) if not 78 <= hour < 114]
    clips = dict(zip(hours, "QQLLLQQQQ", strict=True))
    run_schedule(sensor, clips, wake_hours, lambda hour: -36 * HOUR_S * (hour >= 78))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No sample measures the clips' offset.")
def test_a_clock_that_is_wrong_only_between_two_wakes_hides_no_short_leak(sensor):
    clips = {2 + 24 * day: letter for day, letter in enumerate("QQLLLQQQ")}
    run_schedule(sensor, clips, range(6, 190, 12), lambda hour: -2000 * DAY_S * (hour == 74))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


def test_a_long_forward_step_without_contact_hides_no_short_leak(sensor):
    for day, sound in enumerate([QUIET] * 2 + [LEAK] * 3 + [QUIET] * 4):
        sensor.cluster.radio.loss_rate = float(4 <= day <= 6)
        sensor.run_day([sound], 30 * DAY_S * (day >= 4))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A night is a date on the clips' clock.")
def test_clips_that_straddle_a_wrong_midnight_hide_no_short_leak(sensor):
    record_days(sensor, "QQLLLQQQQ", lambda *_: -5 * HOUR_S // 2, hours=(2, 3))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It equals a restart with the same date.")
def test_a_late_second_channel_of_a_lagging_recorder_counts_no_night_twice(sensor):
    for day, sound in enumerate([QUIET] * 4 + [LEAK] * 2 + [QUIET] * 4):
        sensor.run_day([sound], 0, -30 * DAY_S)
        if day == 4:
            sensor.add_clip(FIRST_DAY_S - 26 * DAY_S + 2 * HOUR_S, (4, *LEAK[1:]), "second-channel.wav")
            sensor.wake_at(25)
    assert list_states(sensor) == []


@pytest.mark.parametrize("has_release", [False, True])
def test_a_forward_step_in_the_wake_of_a_release_is_not_silent(sensor, has_release):
    for _ in range(4):
        sensor.run_day([QUIET])
    if has_release:
        sensor.field.run_command(commands.RollBack(1))
        sensor.cluster.scheduler.run_for(10)
    sensor.wake_at(18, 4 * DAY_S)
    assert not sensor.is_silent()


def test_a_wake_after_an_outage_delivers_old_nights(sensor):
    sensor.run_day([QUIET])
    for sounds in [[QUIET]] + [[]] * 5:
        sensor.run_day(sounds, has_wake=False)
    sensor.wake_at(6)
    assert sensor.is_silent()
    assert sensor.field.take_snapshot().statuses["night"][0] == FIRST_DAY_S // DAY_S + 1


@pytest.mark.parametrize("error_days", [0, -30, -3, 30])
@pytest.mark.parametrize("has_wake", [False, True])
def test_a_step_before_the_first_clip_after_an_upgrade_hides_no_short_leak(sensor, error_days, has_wake):
    for sound in (QUIET, LEAK, LEAK):
        sensor.run_day([sound])
    for path in sensor.directory.iterdir():
        path.unlink()
    migrate_nights(sensor)
    if has_wake:
        sensor.wake_at(18)
    for sound in (LEAK, QUIET, QUIET, QUIET, QUIET):
        sensor.run_day([sound], error_days * DAY_S)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("error_days", [-30, -1, 1, 30])
@pytest.mark.parametrize("pattern", ["QLLLQQQ", "QLLQQQ"])
def test_a_constant_clock_error_moves_no_migrated_night(sensor, pattern, error_days):
    for day, letter in enumerate(pattern):
        if day == 3:
            for path in sensor.directory.iterdir():
                path.unlink()
            migrate_nights(sensor)
        sensor.run_day([LEAK if letter == "L" else QUIET], error_days * DAY_S)
    assert list_states(sensor) == ["LEAK", "CLEAR"] * ("LLL" in pattern)
    assert sensor.process._history.epoch.step_s == 0


@pytest.mark.parametrize("pattern", ["QQLLQQQQQQQQ", "QQQQLLLQQQQQ", "QLLLQQQQQQQQ"])
def test_a_forward_step_that_is_measured_late_repeats_and_misdates_no_event(sensor, pattern):
    for day, letter in enumerate(pattern):
        sensor.cluster.radio.loss_rate = float(4 <= day <= 9)
        sensor.run_day([LEAK if letter == "L" else QUIET], 30 * DAY_S * (day >= 4))
    assert list_states(sensor) == ["LEAK", "CLEAR"] * ("LLL" in pattern)
    assert sensor.process._agent.field._alarms.latest.start_s < FIRST_DAY_S + (30 + len(pattern)) * DAY_S


@pytest.mark.parametrize("pattern", ["QQLLLQQQ", "QQLLQQQQ"])
def test_a_backward_step_without_contact_between_a_clip_and_its_scan_keeps_the_nights(sensor, pattern):
    for day, letter in enumerate(pattern):
        sensor.cluster.radio.loss_rate = float(2 <= day <= 5)
        sensor.run_day([LEAK if letter == "L" else QUIET], -30 * DAY_S * (day >= 2), -30 * DAY_S * (day >= 3))
    assert list_states(sensor) == ["LEAK", "CLEAR"] * ("LLL" in pattern)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A night is revised before the sample.")
def test_a_backward_step_in_an_outage_repeats_no_alarm(sensor):
    clips = {2 + 24 * day: letter for day, letter in enumerate("QQQQLLLQQQQ")}
    wake_hours = [hour for hour in range(16, 260, 24) if hour != 208]
    run_schedule(sensor, clips, wake_hours, lambda hour: -42 * HOUR_S * (hour >= 191))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An age of 3 nights precedes the sample.")
def test_a_step_of_three_days_before_a_release_is_not_silent_after_midnight(sensor):
    for _ in range(4):
        sensor.run_day([QUIET])
    sensor.field.run_command(commands.RollBack(1))
    sensor.cluster.scheduler.run_for(10)
    sensor.wake_at(18, 3 * DAY_S)
    sensor.cluster.scheduler.run_for(3)
    assert not sensor.field.take_snapshot(7 * HOUR_S).is_silent[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The migrated nights wait for only one wake.")
def test_a_backward_step_without_contact_after_an_upgrade_hides_no_short_leak(sensor):
    for sound in (QUIET, LEAK, LEAK):
        sensor.run_day([sound])
    for path in sensor.directory.iterdir():
        path.unlink()
    migrate_nights(sensor)
    for sound in (LEAK, QUIET, QUIET, QUIET, QUIET):
        sensor.cluster.radio.loss_rate = float(sound == LEAK)
        sensor.run_day([sound], -30 * DAY_S)
    assert list_states(sensor) == ["LEAK", "CLEAR"]
