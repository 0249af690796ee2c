"""Which clips are live and which are imports, against a reference model, and what the sensor says of them."""

import os
import random
import shutil
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from maskvote.cloud.field.sensor_nights import group_scored_batches
from maskvote.errors import InputError
from maskvote.field.night_calendar import load_calendar
from maskvote.protocol.reports import UNKNOWN_STAMP, BatchSource
from maskvote.sensor import boot_clock, clip_dates, clip_history
from maskvote.sensor.clip_import import import_clips
from tests.field.recording_sensor import RecordingSensor, convert_hour
from tests.field.test_clip_identity import list_entries, read_journals
from tests.recordings.clip_files import write_time_stamp


def stamp_clip(clip, hour):
    write_time_stamp(clip, convert_hour(hour))


def count_clips_by_night(sensor, hour, is_for_alarms=True):
    groups = group_scored_batches(read_journals(sensor, hour), is_for_alarms)
    return {night: sum(stored.batch.clip_count for stored, _ in group) for night, group in groups.items()}


def list_silence_causes(sensor):
    sensor.cluster.scheduler.run_for(12)  # A silence starts after two sweeps.
    return [event.cause.name for event in sensor.list_alarm_events() if event.is_silence]


@pytest.mark.parametrize("seed", range(8))
def test_the_nights_equal_those_of_the_reference_model(tmp_path, monkeypatch, seed):
    """With right clocks, each live clip counts once in its true night, and each import only in `evaluate`."""
    rng, calendar = random.Random(seed), load_calendar()
    sensor = RecordingSensor(tmp_path, monkeypatch, rng.choice(["once", "scans"]), seed)
    live, imported = Counter(), Counter()
    for day in range(-3, 6):
        for hour in (24 * day + 1, 24 * day + 2, 24 * day + 3):
            kind = rng.choice(["none", "plain", "plain", "time_stamp", "import"])
            if kind == "import":
                import_clips([sensor.write_clip(hour - 2400, "Q", name="../{hour:g}.wav")], sensor.directory)
                imported[calendar.get_night(convert_hour(hour - 2400))] += 1
            elif kind != "none":
                clip = sensor.write_clip(hour, "Q", rng.choice([0, -(10**7)]) * (kind == "time_stamp"))
                if kind == "time_stamp":
                    stamp_clip(clip, hour)
                is_live = kind == "time_stamp" or day > 0
                (live if is_live else imported)[calendar.get_night(convert_hour(hour))] += 1
        if day == 0 or (day > 0 and rng.random() < 0.7):
            sensor.run_wake(24 * day + 6)
            if day > 0 and rng.random() < 0.3:
                import_clips([sensor.directory], sensor.directory)
    for hour in (127, 133, 134):
        sensor.run_wake(hour)
    assert count_clips_by_night(sensor, 135) == live
    assert count_clips_by_night(sensor, 135, is_for_alarms=False) == live + imported


def test_leak_clips_from_before_the_first_scan_raise_no_alarm_and_both_sides_are_told(
    tmp_path, monkeypatch, caplog
):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    for day in range(4):
        sensor.write_clip(24 * day - 70, "L")
    for day in range(5):
        sensor.run_wake(24 * day + 6)
    assert caplog.text.count("4 clips, such as -70.wav, were there before the first scan") == 1
    assert (sensor.list_states(), list_silence_causes(sensor)) == ([], ["NO_RECORDINGS"])
    sensor.run_nights("LLL", first_day=5)
    assert sensor.list_states() == ["LEAK"]


def test_a_first_scan_of_an_older_sensor_raises_its_alarm(tmp_path, monkeypatch):
    monkeypatch.setattr(clip_dates, "IMPORT_START", UNKNOWN_STAMP)
    sensor = RecordingSensor(tmp_path, monkeypatch)
    for day in range(3):
        sensor.write_clip(24 * day - 46, "L")
    sensor.run_wake(6)
    assert sensor.list_states() == ["LEAK"]


def test_evaluate_counts_a_scan_once_that_an_older_sensor_has_also_imported(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_nights(["QQ"])
    (journal,) = read_journals(sensor, 7)
    ((stored, date),) = journal.batches
    batch = replace(stored.batch, source=BatchSource.IMPORT, start=UNKNOWN_STAMP, end=UNKNOWN_STAMP)
    repeated = stored._replace(number=1, batch=batch), date
    journal = journal._replace(batches=[(stored, date), repeated])
    assert list(group_scored_batches([journal], is_for_alarms=False).values()) == [[repeated]]


@pytest.mark.parametrize("is_first_scan", [True, False])
def test_time_stamps_date_clips_of_earlier_nights(tmp_path, monkeypatch, caplog, is_first_scan):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    if not is_first_scan:
        sensor.run_wake(5, 6)
    for hour in (-46, -22, 2):
        stamp_clip(sensor.write_clip(hour, "L", 10**6), hour)
    sensor.run_wake(6)
    (event,) = sensor.list_alarm_events()
    assert (event.state.name, event.start_s, caplog.text) == ("LEAK", convert_hour(-46), "")


@pytest.mark.parametrize("mode", ["once", "scans"])
@pytest.mark.parametrize("error_days", [-7300, -30, -5, 30])
def test_late_time_stamps_count_whatever_the_sensors_clock_says(tmp_path, monkeypatch, mode, error_days):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.clock_error_s = 86400 * error_days
    for hour in (54, 78):
        sensor.run_wake(hour)
    for hour in (2, 26, 50, 74):
        stamp_clip(sensor.write_clip(hour, "L"), hour)
    for hour in (79, 80):
        sensor.run_wake(hour, hour + 1)
    expected = {load_calendar().get_night(convert_hour(hour)): 1 for hour in (2, 26, 50, 74)}
    assert (count_clips_by_night(sensor, 81), sensor.list_states()) == (expected, ["LEAK"])


@pytest.mark.parametrize("arrival", ["first_scan", "old_file_time", "new_file_time", "import"])
def test_a_stamp_that_follows_its_clips_scan_still_dates_it(tmp_path, monkeypatch, arrival):
    sensor, hours = RecordingSensor(tmp_path, monkeypatch), (2, 26, 50)
    if arrival != "first_scan":
        sensor.run_wake(53, 54)
    clips = [
        sensor.write_clip(hour, "L", round(3600 * (53.5 - hour)) * (arrival == "new_file_time"))
        for hour in hours
    ]
    if arrival == "import":
        import_clips(clips, sensor.directory)
    for hour in (54, 59):
        sensor.run_wake(hour, hour + 5)
    assert sensor.list_states() == []
    for clip, hour in zip(clips, hours, strict=True):
        stamp_clip(clip, hour)
    for hour in (64, 65):
        sensor.run_wake(hour, hour + 1)
    expected = {load_calendar().get_night(convert_hour(hour)): 1 for hour in hours}
    assert (count_clips_by_night(sensor, 66), sensor.list_states()) == (expected, ["LEAK"])


@pytest.mark.parametrize("is_older_sensor", [False, True])
@pytest.mark.parametrize("clips_per_scan", [1, 4])
def test_late_plain_files_keep_their_nights_only_for_an_older_sensor(
    tmp_path, monkeypatch, is_older_sensor, clips_per_scan
):
    if is_older_sensor:
        monkeypatch.setattr(clip_history, "is_backlog", lambda *_: False)
    sensor = RecordingSensor(tmp_path, monkeypatch, "scans")
    sensor.run_wake(78)
    for day in range(4):
        sensor.write_clip(24 * day + 2, "L")
        if (day + 1) % clips_per_scan == 0:
            sensor.run_wake(78.1 + day / 10)
    sensor.run_wake(83)
    assert len(count_clips_by_night(sensor, 84)) == (4 if is_older_sensor else 1)
    assert sensor.list_states() == ["LEAK"] * is_older_sensor


@pytest.mark.parametrize("error_hours", [-500_000, 720], ids=["unset", "ahead"])
def test_time_stamps_of_a_wrong_recorder_hide_no_leak(tmp_path, monkeypatch, error_hours):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-12, 6)
    for hour in (2, 26, 50):
        stamp_clip(sensor.write_clip(hour, "L"), hour + error_hours)
        sensor.run_wake(hour + 4)
    assert sensor.list_states() == ["LEAK"]


def test_outdated_time_stamps_are_reported_on_both_sides(tmp_path, monkeypatch, caplog):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-12, 6)
    for hour in (2, 26):
        stamp_clip(sensor.write_clip(hour, "L"), hour - 720)
        sensor.run_wake(hour + 4)
    assert "the recorder's clock is wrong" in caplog.text
    assert list_silence_causes(sensor) == ["NO_RECORDINGS"]


@pytest.mark.parametrize("content", [b"2031-03-02T02:15:00\n", b"2031-03-02 02:15:00\n", b"\xff\xfe", b"now"])
def test_an_invalid_stamp_leaves_a_live_clip_and_a_warning(tmp_path, monkeypatch, caplog, content):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-12, 6)
    Path(f"{sensor.write_clip(2, 'L')}.stamp").write_bytes(content)
    sensor.run_wake(6)
    assert list(count_clips_by_night(sensor, 7).values()) == [1] and "invalid stamp file" in caplog.text


def test_an_import_takes_old_files_out_of_the_night_of_their_scan(tmp_path, monkeypatch, caplog):
    sensor, get_night = RecordingSensor(tmp_path, monkeypatch), load_calendar().get_night
    sensor.run_nights("Q")
    for hour in (-238, -214, -190):
        sensor.write_clip(hour, "L")
    sensor.run_wake(30, 31)
    assert "3 clips, such as -238.wav, have appeared since the last scan" in caplog.text
    assert sum(count_clips_by_night(sensor, 31).values()) == 4 and sensor.list_states() == []
    import_clips([sensor.directory], sensor.directory)
    for hour in (31, 32):
        sensor.run_wake(hour, hour + 1)
    assert count_clips_by_night(sensor, 33) == {get_night(convert_hour(2)): 1}
    assert "3 live clips have been imported, and no longer count for alarms" in caplog.text
    expected = {get_night(convert_hour(hour)): 1 for hour in (-238, -214, -190, 2)}
    assert count_clips_by_night(sensor, 33, is_for_alarms=False) == expected


def test_an_import_changes_only_the_stamp_file_of_a_known_clip(tmp_path, monkeypatch):
    """Only its owner can set a clip's times, and that is the recorder."""
    sensor = RecordingSensor(tmp_path, monkeypatch)
    clip = sensor.write_clip(-22, "Q")
    sensor.run_wake(6, 7)
    change_time_ns = clip.stat().st_ctime_ns
    import_clips([clip], sensor.directory)
    sensor.run_wake(7)
    assert (list_entries(sensor)[-1].batch.source, clip.stat().st_ctime_ns) == (
        BatchSource.IMPORT,
        change_time_ns,
    )


def test_the_next_stamp_beside_the_previous_clip_adds_no_clip(tmp_path, monkeypatch):
    """The example recorder writes the stamp before it replaces the clip, and a scan can come between."""
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_wake(0)
    stamp = Path(f"{sensor.record_clip(2, 'Q', name='clip.wav')}.stamp")
    sensor.skip_to(26)
    stamp.write_text(f"1\n{int(sensor.machine.host.clock.get_time_s())}.00 0.00\n")
    sensor.run_wake(26.01)
    sensor.write_clip(26, "L", name="clip.wav")
    sensor.run_wake(31)
    assert [(entry.batch.source, entry.batch.positive_count) for entry in list_entries(sensor)] == [
        (BatchSource.STAMPS, count) for count in (0, 1)
    ]


def test_a_stamp_counts_from_the_uptime_of_the_container(tmp_path, monkeypatch):
    sensor, lag_s = RecordingSensor(tmp_path, monkeypatch, "stamps"), 86400
    sensor.run_wake(0)
    sensor.skip_to(74)
    monkeypatch.setattr(boot_clock, "get_boot_time_s", lambda: 10.0 * lag_s)
    monkeypatch.setattr(boot_clock, "UPTIME_PATH", tmp_path / "uptime")
    boot_clock.UPTIME_PATH.write_text(f"{9 * lag_s}.00 0.00\n")
    uptime_s = int(sensor.machine.host.clock.get_time_s()) - lag_s
    Path(f"{sensor.write_clip(74, 'Q', 10**6)}.stamp").write_text(f"1\n{uptime_s}.00 0.00\n")
    sensor.run_wake(79)
    ((_, date),) = read_journals(sensor, 80)[0].batches
    assert date.time_s == pytest.approx(convert_hour(74), abs=180)


def test_a_correction_refuses_two_times_for_one_recording(tmp_path):
    (download := tmp_path / "download").mkdir()
    for name in ("20310301T020000Z.wav", "20310302T020000Z.wav"):
        (download / name).write_text("audio")
    with pytest.raises(InputError, match="has another clip's audio"):
        import_clips([download], tmp_path / "recordings", corrects_dates=True)
    assert not (tmp_path / "recordings").exists()


def test_a_corrected_date_outlasts_the_state_and_a_later_import(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    clip = sensor.write_clip(-46, "Q", name="../download.wav")
    import_clips([clip], sensor.directory)
    os.utime(corrected := shutil.copy(clip, tmp_path / "corrected.wav"), (convert_hour(-22),) * 2)
    import_clips([corrected], sensor.directory, corrects_dates=True)
    import_clips([clip], sensor.directory)
    sensor.run_wake(6)
    batches = [entry.batch for entry in list_entries(sensor)]
    assert [(batch.declared_start_s, batch.clip_count) for batch in batches] == [(convert_hour(-22), 1)]
