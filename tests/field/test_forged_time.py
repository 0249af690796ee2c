"""A gateway that forges the cloud's time cannot move true labels onto other clips."""

import pytest

from maskvote.protocol.field_messages import LabelValue
from maskvote.sensor.agent import SensorAgent
from maskvote.sensor.link import Failure
from tests.field.recording_sensor import DAY_S, FIRST_DAY_S, HOUR_S, LEAK, QUIET
from tests.field.test_sensor_labels import LabelledSensor
from tests.field.test_sensor_nights import list_states


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return LabelledSensor(tmp_path, monkeypatch)


def shift_time(sensor, gateway_index, shift_s):
    clock = sensor.cluster.gateways[gateway_index].node.intake.field._cloud_clock
    clock.get_time_s = lambda: type(clock).get_time_s(clock) + shift_s


def record_labelled_nights(sensor, night_count=6):
    """Each night has another label than its neighbors. Return the wrong labels after each wake."""
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(sensor.day, sensor.day + night_count)))
    wrong_names = []
    for _ in range(night_count):
        sensor.record_night()
        for hour in (3, 9, 15):
            sensor.wake_at(hour)
            expected = sensor.get_expected_labels()
            labels = sensor.get_labels().items()
            wrong_names.append([name for name, value in labels if value not in (0, expected[name])])
    return wrong_names


@pytest.mark.parametrize("liar_index", [0, 1])
@pytest.mark.parametrize(("error_s", "shift_s"), [(0, DAY_S), (0, -DAY_S), (5 * DAY_S, DAY_S)])
def test_a_forged_time_puts_no_label_on_another_clip(sensor, liar_index, error_s, shift_s):
    sensor.clock_error_s = error_s
    shift_time(sensor, liar_index, shift_s)
    assert not any(record_labelled_nights(sensor))
    sensor.replace_gateway(liar_index)
    assert not any(record_labelled_nights(sensor, 2))
    assert sensor.get_labels() == sensor.get_expected_labels()


def test_a_gateway_that_confirms_a_wrong_sensor_clock_is_exposed_by_the_next_cross_check(sensor):
    sensor.clock_error_s = DAY_S
    shift_time(sensor, 0, DAY_S)
    assert not any(record_labelled_nights(sensor)[4:])


@pytest.mark.parametrize("dead_index", [0, 1])
def test_labels_follow_a_wrong_sensor_clock_while_one_gateway_is_down(sensor, dead_index):
    sensor.clock_error_s = 5 * DAY_S
    sensor.cluster.gateways[dead_index].kill()
    assert not any(record_labelled_nights(sensor, 2))
    assert list(sensor.get_labels().values()) == [LabelValue.NO_LEAK, LabelValue.LEAK]


def test_the_silence_of_a_gateway_ends_no_dispute(sensor):
    shift_time(sensor, 0, DAY_S)
    record_labelled_nights(sensor, 2)
    sensor.cluster.gateways[1].kill()
    assert not any(record_labelled_nights(sensor, 2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the other gateway can contradict a time")
def test_a_time_forged_while_the_other_gateway_is_down_moves_no_label(sensor):
    sensor.cluster.gateways[1].kill()
    shift_time(sensor, 0, DAY_S)
    assert not any(record_labelled_nights(sensor))


@pytest.mark.parametrize(
    ("pattern", "late_days", "shift_days"),
    [("QQLLQQ", [2], 2), ("QQLLQQ", [2], 3), ("QQQQQQ", [-29, -28, -27], 33)],
    ids=str,
)
def test_a_time_forged_while_the_other_gateway_is_down_makes_no_night_of_old_clips(
    sensor, pattern, late_days, shift_days
):
    sensor.cluster.gateways[1].kill()
    for day, letter in enumerate(pattern):
        sensor.day = day + 1
        sensor.add_clip(FIRST_DAY_S + day * DAY_S + 2 * HOUR_S, LEAK if letter == "L" else QUIET)
        sensor.wake_at(6)
        if day == 3:
            for late_day in late_days:
                sensor.add_clip(FIRST_DAY_S + late_day * DAY_S + 3 * HOUR_S, LEAK)
            shift_time(sensor, 0, shift_days * DAY_S)
            sensor.wake_at(18)
            shift_time(sensor, 0, 0)
    assert list_states(sensor) == []


def run_until_comparison(sensor):
    """Boot with a clock that is 5 days fast, and return while the standby's time is outstanding."""
    sensor.clock_error_s = 5 * DAY_S
    for _ in range(10):
        sensor.record_night()
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(10)))
    sensor.set_time(FIRST_DAY_S + 9 * DAY_S + 3 * HOUR_S, includes_servers=True)
    sensor.cluster.scheduler.run_for(0.5)
    sensor.machine.boot()
    for _ in range(100_000):
        sensor.cluster.scheduler.run_for(0.0005)
        if sensor.process._agent.field.cloud_time.samples:
            break
    assert sensor.process._agent._link._operation.is_query
    assert not any(sensor.get_labels().values())


def assert_labels_arrive_with_a_right_clock(sensor):
    sensor.machine.host.flush()
    sensor.machine.kill()
    sensor.clock_error_s = 0
    for hour in (4, 5, 6):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


def test_a_power_cut_during_the_comparison_costs_no_label(sensor):
    run_until_comparison(sensor)
    assert_labels_arrive_with_a_right_clock(sensor)


def test_a_step_of_the_sensor_clock_during_the_comparison_starts_no_dispute(sensor):
    run_until_comparison(sensor)
    sensor.clock_error_s = 0
    sensor.set_time(FIRST_DAY_S + 9 * DAY_S + 3 * HOUR_S + 5)
    sensor.field.wait_until(sensor.process._scheduler.get_sleep_s)
    assert not sensor.field.list_events("time_disputed")
    assert_labels_arrive_with_a_right_clock(sensor)


@pytest.mark.parametrize("liar_index", [0, 1])
def test_a_time_forged_before_a_power_cut_is_compared_after_it(sensor, liar_index):
    shift_time(sensor, liar_index, DAY_S)
    run_until_comparison(sensor)
    sensor.machine.host.flush()
    sensor.machine.kill()
    sensor.wake_at(4)
    assert sensor.field.list_events("time_disputed")
    assert not any(sensor.get_labels().values())


@pytest.mark.parametrize(
    "shift_s",
    [
        DAY_S,
        pytest.param(
            -DAY_S,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no sample contradicts it"),
        ),
    ],
)
def test_a_time_forged_before_a_power_cut_that_corrects_the_clock_moves_no_label(sensor, shift_s):
    shift_time(sensor, 1, shift_s)  # the primary
    run_until_comparison(sensor)
    sensor.machine.host.flush()
    sensor.machine.kill()
    shift_time(sensor, 1, 0)
    sensor.clock_error_s = 0
    for hour in (4, 5, 6):
        sensor.wake_at(hour)
    expected = sensor.get_expected_labels()
    assert all(value in (0, expected[name]) for name, value in sensor.get_labels().items())


def test_a_forged_time_moves_no_label_while_the_budget_allows_no_comparison(sensor, monkeypatch):
    monkeypatch.setattr(SensorAgent, "_run_query", lambda *arguments: arguments[-1](Failure.OVER_BUDGET))
    shift_time(sensor, 0, DAY_S)
    assert not any(record_labelled_nights(sensor, 3))


@pytest.mark.parametrize("first_day", [0, 3])
def test_one_disputed_time_after_a_wake_with_a_wrong_clock_costs_no_label(sensor, first_day):
    """The clip of day 3 has two candidate times. The range from `first_day` covers both, or one."""
    sensor.import_labels((first_day, 5, LabelValue.LEAK))
    for day in range(6):
        sensor.record_night()
        if day != 3:
            sensor.wake_at(3, 3 * DAY_S * (day == 2))
        shift_time(sensor, 1, -12 * HOUR_S * (day == 2))
        sensor.wake_at(15)
        shift_time(sensor, 1, 0)
    assert sensor.field.list_events("time_disputed")
    assert sensor.get_labels() == sensor.get_expected_labels()


@pytest.mark.parametrize("liar_index", [0, 1])
@pytest.mark.parametrize("error_s", [-5 * DAY_S, DAY_S])
def test_a_gateway_that_disputes_one_true_sample_moves_no_label(sensor, liar_index, error_s):
    record_labelled_nights(sensor, 2)
    sensor.import_labels((2, 2, LabelValue.NO_LEAK), (-3, -3, LabelValue.LEAK))
    sensor.clock_error_s = error_s
    sensor.record_night()
    shift_time(sensor, liar_index, -3 * DAY_S)
    sensor.wake_at(3)
    assert sensor.field.list_events("time_disputed")
    shift_time(sensor, liar_index, 0)
    sensor.clock_error_s = 0
    assert not any(record_labelled_nights(sensor, 2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeated offset may be the true one")
def test_a_time_that_is_disputed_in_several_wakes_costs_no_label(sensor):
    for shift_s in (0, -12 * HOUR_S, 0):
        shift_time(sensor, 0, shift_s)
        record_labelled_nights(sensor, 3)
    assert sensor.get_labels() == sensor.get_expected_labels()


def test_a_backward_step_in_a_longer_outage_while_the_other_gateway_is_down_hides_no_short_leak(sensor):
    """The 82 hours between two wakes exceed the step of 76, so the wall clock ascends from scan to scan."""
    sensor.cluster.gateways[1].kill()
    for day, letter in zip([0, 1, 2, 3, 6, 7, 8, 9, 10], "QQLLLQQQQ", strict=True):
        sensor.day, sensor.clock_error_s = day + 1, -76 * HOUR_S * (day >= 6)
        time_s = FIRST_DAY_S + day * DAY_S + 2 * HOUR_S + sensor.clock_error_s
        sensor.add_clip(time_s, LEAK if letter == "L" else QUIET)
        sensor.wake_at(16 if day == 6 else 6)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


def test_a_wake_without_a_clip_confirms_a_backward_step_while_the_other_gateway_is_down(sensor):
    """The recorder's times are irregular. The wall clock descends only from the wake at 22:00."""
    sensor.cluster.gateways[1].kill()
    for day, letter in zip([0, 1, 2, 3, 6, 7, 8, 9, 10], "QQLLLQQQQ", strict=True):
        sensor.day, sensor.clock_error_s = day + 1, -76 * HOUR_S * (day >= 6)
        time_s = FIRST_DAY_S + day * (DAY_S + 600) + 2 * HOUR_S + sensor.clock_error_s
        sensor.add_clip(time_s, LEAK if letter == "L" else QUIET)
        for hour in (16 if day == 6 else 6, 22):
            sensor.wake_at(hour)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("is_lie_repeated", [False, True])
def test_a_forged_time_that_fits_a_late_clip_into_the_schedule_makes_no_night(sensor, is_lie_repeated):
    sensor.cluster.gateways[1].kill()
    for day, letter in enumerate("QQLLQQQ"):
        sensor.day = day + 1
        sensor.add_clip(FIRST_DAY_S + day * DAY_S + 2 * HOUR_S, LEAK if letter == "L" else QUIET)
        sensor.wake_at(6)
        if day == 3:
            sensor.add_clip(FIRST_DAY_S + 2 * DAY_S + 22 * HOUR_S, LEAK)
            shift_time(sensor, 0, 76 * HOUR_S)
            sensor.wake_at(12)
            shift_time(sensor, 0, 76 * HOUR_S * is_lie_repeated)
    assert list_states(sensor) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It equals a late clip with a forged time.")
def test_a_step_by_whole_days_in_an_outage_while_the_other_gateway_is_down_hides_no_short_leak(sensor):
    """The recorder continues. Its new clips have the times of known ones, as a second channel has."""
    sensor.cluster.gateways[1].kill()
    for day, letter in enumerate("QQLLLQQQQQ"):
        sensor.day, sensor.clock_error_s = day + 1, -3 * DAY_S * (day >= 4)
        margin, *other_values = LEAK if letter == "L" else QUIET
        time_s = FIRST_DAY_S + day * DAY_S + 2 * HOUR_S + sensor.clock_error_s
        sensor.add_clip(time_s, (margin + day / 1000, *other_values), f"{day}.wav")
        if day not in (4, 5):
            sensor.wake_at(16 if day == 6 else 6)
    assert list_states(sensor) == ["LEAK", "CLEAR"]
