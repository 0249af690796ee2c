"""Clips in, alarms out, with right clocks."""

import os
import random
import shutil

import pytest

from maskvote.cloud.state import commands
from maskvote.sensor import clip_history
from maskvote.sensor.clip_import import import_clips
from maskvote.sensor.reporter import Reporter
from tests.field.file_operations import import_with_alarms
from tests.field.recording_sensor import RecordingSensor, convert_hour


@pytest.fixture(params=["stamps", "once"])
def sensor(request, tmp_path, monkeypatch):
    return RecordingSensor(tmp_path, monkeypatch, request.param)


@pytest.mark.parametrize("mode", ["stamps", "scans", "stamps_once"])
@pytest.mark.parametrize("max_datagram_bytes", [64, 1024])
def test_the_third_clip_counts_that_morning_although_the_next_wake_is_at_night(
    tmp_path, monkeypatch, mode, max_datagram_bytes
):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode, max_datagram_bytes=max_datagram_bytes)
    sensor.run_nights("QLL", wake_hour=23)
    assert sensor.list_states() == []
    sensor.record_clip(74, "L")
    sensor.skip_to(78)
    (event,) = sensor.list_alarm_events()
    assert (event.state.name, event.start_s) == ("LEAK", pytest.approx(convert_hour(26), abs=300))


def test_an_old_clip_neither_hides_a_leak_nor_keeps_its_alarm_open(sensor):
    sensor.write_clip(-960, "Q")
    sensor.run_nights("LLLQQ", kept_count=1)
    assert sensor.list_states() == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("name", ["{time:%Y%m%dT%H%M%SZ}.wav", "slot-{time:%H}.wav"])
def test_a_ring_buffer_changes_no_night(sensor, name):
    sensor.run_nights(["LLQ"] * 3, kept_count=3, name=name, wake_hour=9)
    assert sensor.list_states() == ["LEAK"]


def test_an_unfinished_night_neither_starts_nor_ends_an_alarm(sensor):
    sensor.run_nights(["L", "L", "LQQ"])
    assert sensor.list_states() == []
    sensor.run_nights([*"LLLQ", "QLL"], first_day=3)
    assert sensor.list_states() == ["LEAK"]


def test_a_release_scores_deleted_clips_too(sensor):
    sensor.run_nights("QLL", kept_count=1)
    sensor.run_command(commands.RollBack(1))
    sensor.cluster.scheduler.run_for(5)
    sensor.run_schedule({74: "L"}, [78, 79], kept_count=1)
    agent = sensor.process._agent
    assert sensor.list_states() == ["LEAK"]
    assert len(sensor.list_events("release_accepted")) > 1
    assert [entry.release for entry in agent.journal.entries] == [agent.release.number] * 4


def test_a_sensor_that_keeps_few_clips_notices_a_masking_sound(sensor):
    sensor.run_nights(["QQQ"] * 5 + ["MMM"] * 3, kept_count=3)
    assert sensor.list_states() == ["UNCERTAIN"]


def test_a_sensor_that_keeps_one_clip_notices_a_masking_sound(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights(["QQQQQ"] * 3 + ["MMMMM"] * 3, kept_count=1)
    assert sensor.list_states() == ["UNCERTAIN"]


@pytest.mark.parametrize("mode", ["once", "stamps", "scans", "stamps_once"])
def test_a_short_last_night_counts_by_the_next_morning_without_a_further_clip(tmp_path, monkeypatch, mode):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_nights(["QQQQQ"] * 3 + ["L"] * 3, wake_hour=9)
    for hour in (135, 147):
        sensor.run_wake(hour, hour + 12)
    assert sensor.list_states() == ["LEAK"]


@pytest.mark.parametrize("mode", ["stamps", "scans"])
@pytest.mark.parametrize("loud_count", [3, 6])
def test_a_short_last_night_ends_an_alarm_a_day_after_its_report(tmp_path, monkeypatch, mode, loud_count):
    sensor, report_hour = RecordingSensor(tmp_path, monkeypatch, mode), 24 * (loud_count + 1) + 9
    sensor.run_nights(["LLL"] * loud_count + ["QQQ", "Q"], wake_hour=9)
    assert sensor.list_states() == ["LEAK"]
    for hour in (report_hour + 25, report_hour + 37):
        sensor.run_wake(hour, hour + 12)
    assert sensor.list_states() == ["LEAK", "CLEAR"]


@pytest.mark.parametrize("mode", ["stamps", "scans", "stamps_once"])
def test_a_short_last_night_counts_within_7_days_if_the_sensor_ignores_suspect_batches(
    tmp_path, monkeypatch, mode
):
    """It then repeats its tokens like release 0.4.0, or as for nights below the per-clip threshold."""
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    monkeypatch.setattr(Reporter, "count_suspect_batches", lambda _: 0)
    sensor.run_nights(["QQQQQ"] * 3 + ["L"] * 3, wake_hour=9)
    assert sensor.list_states() == []
    for hour in range(135, 129 + 7 * 24 + 12, 12):
        sensor.run_wake(hour, hour + 12)
    assert sensor.list_states() == ["LEAK"]


def test_an_import_of_scanned_nights_makes_the_next_one_await_no_clips(tmp_path, monkeypatch):
    """The first scan reports them, so their import counts them twice."""
    sensor = RecordingSensor(tmp_path, monkeypatch)
    for hour in (2, 3, 26, 27):
        sensor.write_clip(hour, "L")
    sensor.run_wake(30, 32)
    import_with_alarms([sensor.directory], sensor.directory)
    sensor.run_wake(32, 54)
    sensor.run_nights(["LL"], first_day=2)
    assert sensor.list_states() == ["LEAK"]


def draw_nights(rng):
    nights, usual = [], "Q"
    for _ in range(22):
        usual = rng.choice("QLLUM") if rng.random() < 0.3 else usual
        count = rng.choice([0, 1, 1, 2, 3, 5])
        nights.append("".join(usual if rng.random() < 0.8 else rng.choice("QL") for _ in range(count)))
    return nights + ["LLLLL"] * 3


@pytest.mark.parametrize("seed", range(4))
def test_the_alarms_equal_those_of_a_running_sensor_that_keeps_every_clip(seed, tmp_path, monkeypatch):
    rng = random.Random(seed)
    nights, mode = draw_nights(rng), ("once", "stamps_once", "scans", "once")[seed]
    reference = RecordingSensor(tmp_path / "reference", monkeypatch, "stamps", seed)
    reference.run_nights(nights, wake_hour=9)
    expected = reference.list_states()
    options = {"max_datagram_bytes": rng.choice([64, 80, 256])}
    sensor = RecordingSensor(tmp_path / "other", monkeypatch, mode, seed, **options)
    # A sensor that has power only for its wakes must find each night's clips.
    sensor.run_nights(nights, wake_hour=9, kept_count=rng.choice([5, 8] if mode == "once" else [1, 3, 8]))
    assert sensor.list_states() == expected and expected[-1] == "LEAK"


def test_a_growing_or_moved_file_is_one_clip(sensor):
    for index in range(3):
        path = sensor.write_clip(index / 60, "Q", name="recording.wav")
        path.write_text(f"[{-3 - index}, 0, 1]".ljust(50 + index))
        os.utime(path, (convert_hour(index / 60),) * 2)
        sensor.run_wake(1, 1)
    path.rename(sensor.directory / "moved.wav")
    assert list(sensor.fetch_labels(1)) == sensor.process._history.clips.names == ["moved.wav"]
    assert [entry.batch.clip_count for entry in sensor.process._agent.journal.entries] == [1]


def test_deleted_clips_are_kept_only_for_a_limited_time(sensor, monkeypatch):
    monkeypatch.setattr(clip_history, "MIN_KEPT_CLIP_COUNT", 4)
    sensor.run_nights("Q" * 25, kept_count=1)
    assert 16 <= len(sensor.process._history.clips.names) <= 18
    assert (sensor.root / "state" / "scores.csv").read_text().count(".wav") == 1


@pytest.mark.parametrize(("nights", "expected"), [("LLLQQQ", ["LEAK", "CLEAR"]), ("QQQLLL", ["LEAK"])])
def test_copies_of_scanned_clips_change_no_alarm_after_the_recorder_stops(sensor, nights, expected):
    sensor.run_nights(nights)
    for day in range(3):
        shutil.copy2(sensor.directory / f"{24 * day + 2}.wav", sensor.directory / f"copy-{day}.wav")
        sensor.run_wake(24 * day + 150)
    assert sensor.list_states() == expected


@pytest.mark.parametrize(("raises_alarms", "expected"), [(False, []), (True, ["LEAK"])])
def test_unknown_old_leak_clips_start_an_alarm_only_if_their_import_says_so(sensor, raises_alarms, expected):
    for day in range(4):
        path = sensor.write_clip(24 * day - 118, "L", name="../{hour:g}.wav")
        assert (import_with_alarms if raises_alarms else import_clips)([path], sensor.directory) == 1
        sensor.run_wake(24 * day + 6)
    assert sensor.list_states() == expected


@pytest.mark.parametrize("fault", ["wiped", "restored", "restored_with_marker", "damaged"])
def test_a_leak_raises_its_alarm_and_clips_keep_their_labels_after_a_fault_of_the_disk(sensor, fault):
    sensor.run_nights("QQ")
    sensor.power_off()
    snapshot, marker = sensor.machine.disk.take_snapshot(), (sensor.root / "started/0").read_bytes()
    sensor.run_nights("QQQQ", first_day=2)
    sensor.power_off()
    if fault == "damaged":
        sensor.machine.damage_row("batches", 1)
    else:
        sensor.machine.restore_disk({} if fault == "wiped" else snapshot)
    if fault == "restored_with_marker":
        (sensor.root / "started/0").write_bytes(marker)
    sensor.skip_to(130)
    sensor.machine.boot()  # It waits out the airtime that its ledger may lack.
    sensor.cluster.scheduler.run_for(1)
    sensor.run_wake(134)
    sensor.run_nights("LLL", first_day=6)
    assert sensor.list_states() == ["LEAK"]
    assert len({event["journal_id"] for event in sensor.list_events("report_acknowledged")}) == 2
    assert sensor.import_labels(9) == sensor.fetch_labels(200)


@pytest.mark.parametrize("mode", ["stamps", "scans", "once"])
@pytest.mark.parametrize("first_nights", ["QQQQ", "LLLL"])
def test_old_quiet_clips_that_are_copied_in_daily_hide_no_leak(tmp_path, monkeypatch, mode, first_nights):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_nights(first_nights)
    for day in range(4, 10):
        sensor.mode = "once" if mode == "once" else "scans"  # A copy has no stamp.
        sensor.record_clip(24 * day - 9, "Q", (10 - 40 * 24) * 3600)
        sensor.mode = mode
        sensor.run_nights("L", first_day=day)
    assert sensor.list_states() == ["LEAK"]
