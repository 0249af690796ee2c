"""A clock that is wrong for a limited time changes no alarm, `silent` state or label."""

import random
from datetime import UTC, datetime

import pytest

from maskvote.cloud.state import commands
from tests.field.recording_sensor import DAY_S, FIRST_DAY_S, HOUR_S, LEAK, QUIET
from tests.field.test_sensor_labels import migrate_label_row
from tests.field.test_sensor_nights import list_states
from tests.field.test_separate_clocks import TwoClockSensor


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return TwoClockSensor(tmp_path, monkeypatch)


def record_days(sensor, pattern, get_error_s, hours=(2, 3, 4)):
    """Scan after each clip. `pattern` has L for each leak night, and `get_error_s` takes (day, hour)."""
    for day, letter in enumerate(pattern):
        margin, *other_values = LEAK if letter == "L" else QUIET
        for hour in hours:
            sensor.clock_error_s, sensor.day = get_error_s(day, hour), day + 1
            time_s = FIRST_DAY_S + day * DAY_S + hour * HOUR_S + sensor.clock_error_s
            sensor.add_clip(time_s, (margin + day / 1000, *other_values), f"{day}-{hour}.wav")
            sensor.wake_at(hour + 0.1)


@pytest.mark.parametrize("error_days", [3, 30, 3650])
@pytest.mark.parametrize("wrong_day", [3, 4])
def test_one_clip_with_a_future_date_discards_no_earlier_night(sensor, error_days, wrong_day):
    record_days(sensor, "QQLLLQQQ", lambda day, hour: error_days * DAY_S * ((day, hour) == (wrong_day, 3)))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("seed", range(6))
def test_one_clip_with_a_future_date_changes_no_alarm_of_any_nights(seed, tmp_path, monkeypatch):
    rng, sensor = random.Random(seed), TwoClockSensor(tmp_path, monkeypatch, seed)
    leak_count, error_s = rng.randrange(1, 6), rng.choice([3, 4, 5, 30, 365]) * DAY_S + 420
    pattern, wrong_clip = "QQQ" + "L" * leak_count + "QQQQ", (rng.randrange(1, 5 + leak_count), 3)
    record_days(sensor, pattern, lambda day, hour: error_s * ((day, hour) == wrong_clip))
    assert list_states(sensor) == ["LEAK", "CLEAR"] * (leak_count >= 3)


def test_a_clock_that_is_ahead_for_two_nights_discards_no_earlier_night(sensor):
    record_days(sensor, "QQLLLLLQQQ", lambda day, _: 30 * DAY_S * (day in (3, 4)), hours=(2,))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("hours", [(2,), (2, 3, 4)])
@pytest.mark.parametrize(
    ("pattern", "wrong_days", "expected"),
    [
        ("QQLLQQLQQQ", (4, 5), []),
        ("QLLLQQQLQQQ", (4, 5, 6), ["LEAK", "CLEAR"]),
        ("QQQLLLLQLLLQQQ", (3, 4, 5, 6), ["LEAK", "CLEAR"]),
    ],
)
def test_nights_with_future_dates_interrupt_a_run(sensor, pattern, wrong_days, expected, hours):
    record_days(sensor, pattern, lambda day, _: 30 * DAY_S * (day in wrong_days), hours)
    assert list_states(sensor) == expected


@pytest.mark.parametrize("missed_day", [None, 5])
def test_a_corrected_clock_does_not_continue_the_nights_whose_dates_it_reaches(sensor, missed_day):
    for day, sound in enumerate([QUIET] * 2 + [LEAK] * 2 + [QUIET] * 4 + [LEAK] * 2 + [QUIET] * 3):
        sensor.run_day([sound] * (day not in (missed_day, 4)), 4 * DAY_S * (day < 8))
    assert list_states(sensor) == []


def test_a_clock_that_is_behind_for_two_nights_discards_no_earlier_night(sensor):
    record_days(sensor, "QQLLLLLQQQ", lambda day, _: -30 * DAY_S * (day in (3, 4)), hours=(2,))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("hours", [(2,), (2, 3)])
@pytest.mark.parametrize(
    ("pattern", "error_days", "wrong_days"),
    [
        ("QQQQQLLLQQQ", 3, range(3, 5)),
        ("QQLLQLQQQQQ", 4, range(2, 4)),
        ("QQLLQQQLLQQ", 3, range(2, 4)),
        ("QQLLLQQQ", 30, range(3, 8)),
        ("QQLLLQQQ", -2, range(4, 5)),
    ],
    ids=str,
)
def test_a_measured_step_neither_starts_nor_hides_an_alarm(sensor, pattern, error_days, wrong_days, hours):
    record_days(sensor, pattern, lambda day, _: (error_days * DAY_S + 420) * (day in wrong_days), hours)
    assert list_states(sensor) == ["LEAK", "CLEAR"] * ("LLL" in pattern)


@pytest.mark.parametrize("hours", [(2, 3), (2,)])
def test_a_step_back_by_one_day_hides_no_short_leak(sensor, hours):
    record_days(sensor, "QQLLLQQQ", lambda day, _: (420 - DAY_S) * (day >= 3), hours)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("error_days", [-4, 3, 4])
def test_a_step_within_a_night_does_not_count_it_twice(sensor, error_days):
    record_days(sensor, "QQLLQQQ", lambda *time: error_days * DAY_S * (time >= (3, 3)))
    assert list_states(sensor) == []


@pytest.mark.parametrize("is_corrected", [False, True])
def test_a_clip_from_just_before_a_power_cut_stays_in_its_night(sensor, is_corrected):
    record_days(sensor, "QQL", lambda *_: 0, hours=(2,))
    sensor.add_clip(FIRST_DAY_S + 2 * DAY_S + 3 * HOUR_S, LEAK)
    sensor.day += 1
    sensor.wake_at(3.1, -DAY_S)
    for sound in [LEAK] + [QUIET] * 3:
        sensor.run_day([sound], -DAY_S * (not is_corrected))
    assert list_states(sensor) == []


def test_a_backward_step_without_contact_discards_no_earlier_night(sensor):
    for day, sound in enumerate([QUIET] * 2 + [LEAK] * 3 + [QUIET] * 3):
        sensor.cluster.radio.loss_rate = float(3 <= day <= 5)
        sensor.run_day([sound], -30 * DAY_S * (day >= 3))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("error_hours", [-26, 26, 720])
def test_a_step_of_the_cloud_clocks_moves_no_night(sensor, error_hours):
    """The gateways' monotonic clocks show that the sensor's clock has not stepped."""
    for index in range(6):
        time_s = int(sensor.machine.host.schedule_clock.get_time_s())
        sensor.add_clip(time_s, (LEAK[0] + index / 1000, *LEAK[1:]))
        sensor.clock_error_s = -error_hours * HOUR_S * (index in (2, 3))
        sensor.set_time(time_s - sensor.clock_error_s, includes_servers=True)
        sensor.run_wake()
        sensor.cluster.scheduler.run_for(150)
    assert len(sensor.process._agent.field._alarms.nights) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The event is sent before the next sample.")
def test_a_step_of_one_day_just_before_an_alarm_does_not_backdate_it(sensor):
    record_days(sensor, "QLLL", lambda *_: 0, hours=(2,))
    sensor.wake_at(15)
    for hour in (25, 26):
        sensor.wake_at(hour, DAY_S)
    sensor.field.wait_until(sensor.list_logged_events)
    assert sensor.list_logged_events()[0][1] == pytest.approx(FIRST_DAY_S + DAY_S + 2 * HOUR_S, abs=60)


@pytest.mark.parametrize(
    ("step_hours", "dead_count"),
    [
        (9, 0),
        pytest.param(
            24,
            1,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="No two gateways measure it."),
        ),
    ],
)
def test_an_unmeasured_step_that_repeats_a_date_hides_no_short_leak(sensor, step_hours, dead_count):
    for gateway in sensor.cluster.gateways[:dead_count]:
        gateway.kill()
    for day, sound in enumerate([QUIET] * 2 + [LEAK] * 3 + [QUIET] * 3):
        sensor.run_day([sound], -step_hours * HOUR_S * (day >= 3))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One night with a future date is ignored.")
def test_one_misdated_night_of_a_separate_recorder_hides_no_short_leak(sensor):
    for day, sound in enumerate([QUIET] * 2 + [LEAK] * 3 + [QUIET] * 3):
        sensor.run_day([sound], 0, 3 * DAY_S * (day == 2))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("errors_days", [(-5, 0), (0, 5)])
@pytest.mark.parametrize("clip_count", [1, 6])
def test_a_forward_step_of_the_clock_does_not_change_silent(sensor, errors_days, clip_count):
    for day in range(6):
        sensor.run_day([QUIET] * (day < clip_count), errors_days[0] * DAY_S)
    sensor.clock_error_s = errors_days[1] * DAY_S
    sensor.wake_at(15)
    assert sensor.is_silent() == (clip_count == 1)


def test_a_step_during_the_first_leak_nights_does_not_backdate_the_alarm(sensor):
    record_days(sensor, "QLLLL", lambda day, _: -5 * DAY_S * (day < 3), hours=(2,))
    sensor.wake_at(7)
    sensor.field.wait_until(sensor.list_logged_events)
    assert sensor.list_logged_events()[0][1] == pytest.approx(FIRST_DAY_S + DAY_S + 2 * HOUR_S, abs=60)


@pytest.mark.parametrize("lost_hours", [20, 24])
def test_a_stalled_clock_with_two_scans_a_night_hides_no_short_leak(sensor, lost_hours):
    record_days(sensor, "QQQQQQQLLLQQQQ", lambda day, _: 60 * day - (240 + day * lost_hours) * HOUR_S, (2, 3))
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No sample precedes the start of the error.")
@pytest.mark.parametrize("error_s", [-5 * HOUR_S, 5 * DAY_S])
def test_an_error_that_begins_just_before_the_upgrade_moves_no_earlier_label(sensor, error_s):
    for day in range(10):
        sensor.clock_error_s = error_s * (day >= 8)
        sensor.record_night()
    migrate_label_row(sensor, error_s)
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(10)))
    for hour in (3, 4, 5):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


@pytest.mark.parametrize(
    ("error_hours", "hour"), [(-3, 2), (14, 2), (-14, 2), (3, 22), (-51, 2), (1, 2), (0, 2)]
)
def test_a_name_with_only_a_date_gets_the_label_of_the_day_of_its_recording(sensor, error_hours, hour):
    sensor.clock_error_s, expected = error_hours * HOUR_S, {}
    for day in range(6):
        time_s, sensor.day = FIRST_DAY_S + day * DAY_S + hour * HOUR_S + sensor.clock_error_s, day + 1
        name = f"{datetime.fromtimestamp(time_s, UTC):%F}.wav"
        sensor.add_clip(time_s, (QUIET[0] + day / 1000, *QUIET[1:]), name)
        expected[name] = 1 + day % 2
        sensor.wake_at(hour + 1)
    bounds_s = [FIRST_DAY_S + day * DAY_S for day in range(7)]
    ranges = commands.LabelRanges(bounds_s[:-1], bounds_s[1:], list(expected.values()))
    sensor.field.run_command(commands.ImportLabels([sensor.machine.name] * 6, ranges))
    for delay_hours in (1.2, 1.4):
        sensor.wake_at(hour + delay_hours)
    assert sensor.get_labels() == expected


def test_a_serial_number_that_is_no_date_does_not_prevent_the_correction_of_labels(sensor):
    for _ in range(6):
        sensor.run_day([QUIET], -3 * HOUR_S, name_format="20481234_clip{day}.wav")
    sensor.import_alternating_labels(6)
    assert sensor.get_labels() == sensor.get_expected_labels()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The samples also fit a shared clock.")
def test_a_date_name_from_a_separate_right_clock_keeps_its_label(sensor):
    for _ in range(6):
        sensor.run_day([QUIET], 3 * HOUR_S, 0, name_format="{time:%F}.wav")
    sensor.import_alternating_labels(6)
    assert sensor.get_labels() == sensor.get_expected_labels()
