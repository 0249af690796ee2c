"""Clips in, labels out."""

import random
import shutil

import pytest

from maskvote.cloud.state import commands
from maskvote.sensor.clip_import import import_clips
from tests.field.recording_sensor import RecordingSensor, convert_hour


@pytest.mark.parametrize("seed", range(8))
def test_a_sensors_labels_become_those_of_the_log(seed, tmp_path, monkeypatch):
    rng, mode = random.Random(seed), ("stamps", "scans", "once", "stamps_once")[seed % 4]
    sensor = RecordingSensor(tmp_path, monkeypatch, mode, seed, max_datagram_bytes=(64, 1024)[seed // 4])
    expected = [0] * 10
    for day in range(10):
        sensor.run_nights("Q", first_day=day)
        (first, last), value = sorted(rng.choices(range(10), k=2)), rng.randrange(3)
        ranges = commands.LabelRanges([convert_hour(24 * first)], [convert_hour(24 * last + 24)], [value])
        sensor.run_command(commands.ImportLabels([sensor.machine.name], ranges))
        expected[first : last + 1] = [value] * (last + 1 - first)
        if rng.random() < 0.4:
            (machine := rng.choice(sensor.cluster.servers)).kill()
            machine.boot()
            sensor.cluster.scheduler.run_for(8)
    assert list(sensor.fetch_labels(250).values()) == expected


@pytest.mark.parametrize("is_imported", [False, True])
def test_old_clips_get_the_labels_of_their_file_times(tmp_path, monkeypatch, is_imported):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    if is_imported:
        sensor.fetch_labels(190)
    for hour in range(0, 96, 2):
        sensor.write_clip(hour + 0.5, "Q")
    if is_imported:  # The sensor has already scanned them as if they were new.
        assert not any(sensor.fetch_labels(195).values())
        import_clips([sensor.directory], sensor.directory, False)
    assert sensor.import_labels(10) == sensor.fetch_labels(200)


def test_an_archived_clip_keeps_its_label(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("QQQQ", get_error_s=lambda hour: 10**6)
    expected = sensor.import_labels(6)
    (sensor.directory / "archive").mkdir()
    for name in expected:
        (sensor.directory / name).rename(sensor.directory / "archive" / name)
    assert sensor.fetch_labels(100) == {f"archive/{name}": value for name, value in expected.items()}


@pytest.mark.parametrize("errors_s", [(-86400, 0), (0, 3 * 3600)])
def test_a_plain_clip_that_is_archived_after_a_clock_step_keeps_its_label(tmp_path, monkeypatch, errors_s):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_nights([*"QQQQ", *[""] * 4], get_error_s=lambda hour: errors_s[hour >= 120])
    shutil.copytree(sensor.directory, tmp_path / "copy")
    (tmp_path / "copy").rename(sensor.directory / "archive")
    sensor.run_wake(175, 176)
    for path in sensor.directory.glob("*.wav"):
        path.unlink()
    expected = sensor.import_labels(4)
    assert sensor.fetch_labels(176) == {f"archive/{name}": value for name, value in expected.items()}


def test_the_stamp_of_an_overwritten_clip_does_not_date_its_successor(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("Q", name="clip.wav")
    sensor.mode = "scans"
    sensor.run_nights("Q", first_day=1, name="clip.wav")
    assert sensor.import_labels(2) == sensor.fetch_labels(31) == {"clip.wav": 2}


def test_a_shared_clock_that_is_hours_behind_gives_no_wrong_label(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_nights("Q" * 6, get_error_s=lambda hour: -5 * 3600)
    expected = sensor.import_labels(6)
    assert all(value in (0, expected[name]) for name, value in sensor.fetch_labels(130).items())


@pytest.mark.parametrize("is_first_scan", [False, True])
def test_a_shared_clock_that_is_days_ahead_costs_no_label(tmp_path, monkeypatch, is_first_scan):
    sensor, error_s = RecordingSensor(tmp_path, monkeypatch), 5 * 86400
    sensor.clock_error_s = error_s
    if is_first_scan:
        for day in range(10):
            sensor.write_clip(24 * day + 2, "Q", error_s)
    else:
        sensor.run_nights("Q" * 10, get_error_s=lambda hour: error_s)
    assert sensor.import_labels(10) == sensor.fetch_labels(230)


def test_clips_on_both_sides_of_midnight_get_their_days_labels(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_schedule({23: "Q", 26: "Q"}, [6, 30])
    assert sensor.import_labels(2) == sensor.fetch_labels(40)
