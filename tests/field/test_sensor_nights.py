"""A night is a stored fact: retention, the timing of scans and restarts change no alarm."""

import os
import random
from functools import partial

import pytest

from maskvote.cloud.field import alarm_log
from maskvote.cloud.state import commands
from maskvote.field import nights
from maskvote.protocol.field_messages import AlarmState
from maskvote.protocol.sensor_messages import Section
from maskvote.sensor import clip_history, field_state
from maskvote.sensor.state import ALARM_TABLE, decode_row, encode_row
from tests.field.recording_sensor import (
    DAY_S,
    FIRST_DAY_S,
    HOUR_S,
    LEAK,
    MASKED,
    QUIET,
    UNCERTAIN,
    RecordingSensor,
)

START_S = FIRST_DAY_S - 60 * DAY_S  # The log dates no event after its own present.


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return RecordingSensor(tmp_path, monkeypatch)


def record_nights(sensor, first_day, sounds_by_night, kept_count=None, get_name=lambda _: None):
    """Scan after each clip, and again after the last night has ended."""
    paths = []
    for day, sounds in enumerate(sounds_by_night, first_day):
        for hour, sound in enumerate(sounds, 2):
            if len(paths) == kept_count:
                paths.pop(0).unlink()
            time_s = START_S + day * DAY_S + hour * HOUR_S
            paths.append(sensor.add_clip(time_s, sound, get_name(hour)))
            sensor.set_time(time_s + 60)
            sensor.run_wake()
    sensor.set_time(START_S + (first_day + len(sounds_by_night)) * DAY_S + 60)
    sensor.run_wake()


def list_states(sensor):
    return [state for state, _ in sensor.events]


def test_an_old_clip_neither_hides_a_leak_nor_keeps_its_alarm_open(sensor):
    sensor.add_clip(START_S - 40 * DAY_S, QUIET)
    record_nights(sensor, 0, [[LEAK]] * 3 + [[QUIET]] * 2, kept_count=1)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("get_name", [lambda _: None, "slot-{}.wav".format], ids=["dated", "reused"])
def test_a_ring_buffer_changes_no_night(sensor, get_name):
    record_nights(sensor, 0, [[LEAK, LEAK, QUIET]] * 3, kept_count=3, get_name=get_name)
    assert list_states(sensor) == ["LEAK"]


def test_an_unfinished_night_neither_starts_nor_ends_an_alarm(sensor):
    record_nights(sensor, 0, [[LEAK], [LEAK], [LEAK, QUIET, QUIET]])
    assert list_states(sensor) == []
    record_nights(sensor, 3, [[LEAK]] * 3 + [[QUIET], [QUIET, LEAK, LEAK]])
    assert list_states(sensor) == ["LEAK"]


def test_a_late_clip_corrects_the_decision_of_its_night(sensor):
    record_nights(sensor, 0, [[LEAK]] * 3 + [[QUIET]] * 2)
    for hour in (22, 23):
        sensor.add_clip(START_S + 4 * DAY_S + hour * HOUR_S, LEAK)
    sensor.run_wake()
    assert list_states(sensor) == ["LEAK", "CLEAR", "LEAK"]
    assert sensor.process._agent.field._alarms.latest.start_s == START_S + 2 * HOUR_S


def test_a_release_scores_deleted_clips_too(sensor):
    record_nights(sensor, 0, [[LEAK, LEAK, QUIET]] * 2, kept_count=1)
    sensor.field.run_command(commands.RollBack(1))
    sensor.cluster.scheduler.run_for(5)
    record_nights(sensor, 2, [[LEAK]])
    field = sensor.process._agent.field
    assert list_states(sensor) == ["LEAK"]
    assert list(field.build_status(0, b"", sensor.process._agent.release.number).night_bins) == [152] * 3


def test_a_sensor_that_keeps_one_clip_notices_a_masking_sound(sensor):
    record_nights(sensor, 0, [[QUIET] * 5] * 3 + [[MASKED]] * 3, kept_count=1)
    assert list_states(sensor) == ["UNCERTAIN"]


def test_a_growing_or_moved_file_is_one_clip(sensor):
    sensor.set_time(START_S + HOUR_S)
    for index in range(3):
        path = sensor.add_clip(START_S + 60 * index, (-3 - 10**-index / 10, 0, 1), "recording.wav")
        path.write_text(path.read_text().ljust(50 + index))
        os.utime(path, (START_S + 60 * index,) * 2)
        sensor.run_wake()
    path.rename(sensor.directory / "moved.wav")
    sensor.run_wake()
    assert sensor.process._history.clips.names == ["moved.wav"]


def test_deleted_clips_are_kept_only_for_a_limited_time(sensor, monkeypatch):
    monkeypatch.setattr(clip_history, "KEPT_CLIP_COUNT", 4)
    record_nights(sensor, 0, [[QUIET]] * 25, kept_count=1)
    assert len(sensor.process._history.clips.names) == clip_history.KEPT_NIGHT_COUNT
    assert (sensor._root / "state" / "scores.csv").read_text().count(".wav") == 1


@pytest.mark.parametrize("step_days", [4, 10, 400])
def test_leak_clips_after_a_backward_step_of_the_clock_do_not_join_old_nights(sensor, step_days):
    record_nights(sensor, 0, [[QUIET, QUIET]] * 12)
    record_nights(sensor, 12 - step_days, [[LEAK]] * 3)
    assert list_states(sensor) == ["LEAK"]


@pytest.mark.parametrize("error_days", [-20_000, -5, 5])
def test_one_wake_and_one_clip_with_a_wrong_clock_do_not_end_an_alarm(sensor, error_days):
    record_nights(sensor, 0, [[QUIET]] * 7 + [[LEAK]] * 3)
    wrong_s = START_S + (10 + error_days) * DAY_S + HOUR_S
    sensor.add_clip(wrong_s, LEAK, "boot.wav")
    sensor.set_time(wrong_s + 60)
    sensor.run_wake()
    record_nights(sensor, 10, [[LEAK]] * 2 + [[QUIET]] * 5)
    assert list_states(sensor) == ["LEAK", "CLEAR"]


def run_stepping_recorder(sensor, sounds, step_hour, step_s, is_clock_shared, kept_count):
    """Record three clips a night, which one wake scans together. The dates step at `step_hour`."""
    paths = []
    for day, sound in enumerate(sounds):
        for hour in (24 * day + 1, 24 * day + 2, 24 * day + 3):
            paths.append(sensor.add_clip(START_S + hour * HOUR_S + step_s * (hour >= step_hour), sound))
            if len(paths) > kept_count:
                paths.pop(0).unlink(missing_ok=True)
        hour = 24 * day + 6
        sensor.set_time(START_S + hour * HOUR_S + step_s * (hour >= step_hour and is_clock_shared))
        sensor.run_wake()


@pytest.mark.parametrize("step_hour", [122, 124], ids=["within a scan", "between scans"])
@pytest.mark.parametrize("step_days", [-7300, -10, -4, 365])
@pytest.mark.parametrize("is_clock_shared", [False, True])
def test_a_leak_after_a_step_of_the_clips_dates_starts_and_ends_one_alarm(
    sensor, step_hour, step_days, is_clock_shared
):
    sounds = [QUIET] * 6 + [LEAK] * 4 + [QUIET] * 4
    run_stepping_recorder(
        sensor, sounds, step_hour, step_days * DAY_S + 60, is_clock_shared, 6 + step_hour % 4 * 99
    )
    assert list_states(sensor) == ["LEAK", "CLEAR"]


def test_old_clips_that_are_copied_on_two_days_change_no_alarm(sensor):
    record_nights(sensor, 0, [[LEAK]] * 3)
    for day in (3, 4):
        for hour in range(3):
            sensor.add_clip(START_S + (3 * day + hour - 40) * DAY_S, QUIET)
            sensor.set_time(START_S + day * DAY_S + hour * 600)
            sensor.run_wake()
        record_nights(sensor, day, [[LEAK]])
    assert list_states(sensor) == ["LEAK"]


def test_a_stored_night_in_the_future_does_not_hide_a_leak(sensor):
    stored = encode_row(
        [[128, 3], [[0, 0], 0, 0], [], [nights.Night(START_S + 7000 * DAY_S, 99, False)], 1, [], -1]
    )
    sensor.machine.disk.put(ALARM_TABLE, 0, field_state.convert_alarm_row(0, stored))
    record_nights(sensor, 0, [[LEAK]] * 3)
    assert list_states(sensor) == ["LEAK"]


def test_clips_with_a_wrong_year_do_not_hide_a_later_leak(sensor):
    for day in range(3):
        sensor.add_clip(START_S + (3650 + day) * DAY_S, QUIET)
    sensor.set_time(START_S)
    sensor.run_wake()
    record_nights(sensor, 0, [[LEAK]] * 3)
    assert list_states(sensor) == ["LEAK"]


def test_the_rule_of_a_new_release_is_not_applied_to_the_old_scores(sensor):
    sensor.field.wait_until(lambda: sensor.field.take_snapshot().policy.rule == nights.DEFAULT_RULE)
    record_nights(sensor, 0, [[(-1, 0, 1)]] * 3)
    field, sections = sensor.process._agent.field, {Section.RELEASE: b"", Section.ALARM_RULE: bytes([112, 3])}
    field.apply_sections(sections, True, (0, 0))
    assert field.alarm_state is AlarmState.CLEAR


def test_a_rule_that_arrives_before_a_scan_does_not_finish_a_night(sensor):
    record_nights(sensor, 0, [[LEAK]] * 2)
    sensor.add_clip(START_S + 2 * DAY_S, LEAK)
    sensor.run_wake()
    sensor.set_time(START_S + 3 * DAY_S)  # The night's quiet clips have yet to be scanned.
    sensor.machine.boot()
    sensor.machine.node.field.apply_sections({Section.ALARM_RULE: bytes([129, 3])}, True, (0, 0))
    assert sensor.machine.node.field.alarm_state is AlarmState.CLEAR


def draw_nights(rng):
    sounds, usual = [], QUIET
    for _ in range(22):
        usual = rng.choice([QUIET, LEAK, LEAK, UNCERTAIN, MASKED]) if rng.random() < 0.3 else usual
        count = rng.choice([0, 1, 1, 2, 3, 5])
        sounds.append([usual if rng.random() < 0.8 else rng.choice([QUIET, LEAK]) for _ in range(count)])
    return sounds


def run_recorder(sensor, sounds_by_night, rng=None):
    """Without `rng` the sensor keeps running, keeps every clip and scans each at once."""
    kept_count, scan_share = (rng.choice([1, 3, 8]), rng.choice([0.1, 0.5, 1])) if rng else (999, 1)
    paths, scanned_count = [], 0
    sensor.add_clip(START_S - 30 * DAY_S, QUIET)
    sensor.set_time(START_S)
    sensor.run_wake(is_single=False)
    for day, sounds in enumerate(sounds_by_night):
        for hour, sound in enumerate(sounds, 2):
            time_s = START_S + day * DAY_S + hour * HOUR_S
            paths.append(sensor.add_clip(time_s, sound))
            for path in paths[: min(scanned_count, max(0, len(paths) - kept_count))]:
                path.unlink(missing_ok=True)
            if not rng or rng.random() < scan_share:
                sensor.set_time(time_s + (rng.randrange(HOUR_S) if rng else 1))
                sensor.run_wake(is_single=bool(rng) and rng.random() < 0.8)
                scanned_count = len(paths)
    sensor.set_time(START_S + len(sounds_by_night) * DAY_S)
    sensor.run_wake(is_single=False)
    sensor.field.wait_until(lambda: not sensor.machine.node.field._alarms.pending)
    return [state for state, _ in sensor.list_logged_events()], sensor.machine.node.field._alarms.latest


@pytest.mark.parametrize("seed", range(8))
def test_the_alarms_equal_those_of_a_running_sensor_that_keeps_every_clip(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(alarm_log, "MAX_DAILY_EVENT_COUNT", 99)
    rng, create_sensor = random.Random(seed), partial(RecordingSensor, monkeypatch=monkeypatch, seed=seed)
    sounds_by_night = [*draw_nights(rng), *[[LEAK]] * 3]
    expected = run_recorder(create_sensor(tmp_path / "reference"), sounds_by_night)
    sensor = create_sensor(tmp_path / "other", max_datagram_bytes=rng.choice([64, 80, 256]))
    assert run_recorder(sensor, sounds_by_night, rng) == expected
    assert expected[0][-1] == AlarmState.LEAK


def test_the_alarm_and_the_nights_of_format_1_are_kept():
    heard = [nights.Night(index * DAY_S, 150, False) for index in (5, 6, 7)]
    event = [[3, AlarmState.LEAK], 5 * DAY_S, 150]
    stored = encode_row([[140, 3], event, [event], heard, 9, [1, 2, 3, 4], 5])
    row = decode_row(field_state.convert_alarm_row(0, stored), field_state._AlarmRow)
    assert (row.rule.threshold_bin, row.latest.mark.sequence, row.pending) == (140, 3, [row.latest])
    assert (row.nights, row.stale_nights, row.judged_night) == (heard, [5], 6)
