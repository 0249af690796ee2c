"""`--correct-dates` replaces an imported clip's date, and nothing else does."""

import os
import shutil
from datetime import UTC, datetime

import pytest

from tests.field.file_operations import import_with_alarms
from tests.field.recording_sensor import RecordingSensor, convert_hour
from tests.field.test_clip_identity import list_entries

NIGHT_HOURS, DOWNLOAD_HOUR = (2, 26, 50), 60
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


def download_clips(sensor, directory, hours):
    directory.mkdir()
    paths = []
    for index, hour in enumerate(hours):
        paths.append(sensor.write_clip(NIGHT_HOURS[index], "L").rename(directory / f"clip-{index}.wav"))
        os.utime(paths[-1], (convert_hour(hour) + index,) * 2)
    return paths


def import_and_report(sensor, directory, hour, corrects_dates=False):
    import_with_alarms([directory], sensor.directory, corrects_dates)
    sensor.run_wake(hour, hour + 1)
    sensor.run_wake(hour + 1, hour + 2)


def format_name(hour):
    return f"{datetime.fromtimestamp(convert_hour(hour), UTC):%Y%m%dT%H%M%SZ}.wav"


def count_scored_clips(sensor):
    return [entry.batch.clip_count for entry in list_entries(sensor) if entry.batch.score_bin]


@pytest.mark.parametrize("is_inside", [False, True])
@pytest.mark.parametrize("correction", ["name", "name_before_a_scan", "modification_time"])
def test_a_second_import_corrects_the_dates(tmp_path, monkeypatch, correction, is_inside):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    directory = (sensor.directory if is_inside else tmp_path) / "download"
    paths = download_clips(sensor, directory, [DOWNLOAD_HOUR] * 3)
    import_and_report(sensor, directory, 61)
    assert count_scored_clips(sensor) == [3] and sensor.list_states() == []
    for path, hour in zip(paths, NIGHT_HOURS, strict=True):
        if correction == "modification_time":
            os.utime(path, (convert_hour(hour),) * 2)
        else:
            path.rename(directory / format_name(hour))
    if correction == "name_before_a_scan":
        sensor.run_wake(62.5, 63)
    import_and_report(sensor, directory, 63, corrects_dates=True)
    assert count_scored_clips(sensor) == [1, 1, 1] and sensor.list_states() == ["LEAK"]
    entry_count = len(list_entries(sensor))
    for path in sensor.directory.rglob("*.wav"):
        path.chmod(0o600)  # The sensor reads each file again, also a copy that has the wrong date.
    import_and_report(sensor, directory, 65)
    assert len(list_entries(sensor)) == entry_count and sensor.list_states() == ["LEAK"]


@pytest.mark.parametrize(
    "hour", [DOWNLOAD_HOUR, -24 * 365, -24 * 365 * 45], ids=["later", "earlier", "unset"]
)
def test_a_second_download_keeps_the_dates_and_says_so(tmp_path, monkeypatch, caplog, hour):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    download_clips(sensor, tmp_path / "first", NIGHT_HOURS)
    import_and_report(sensor, tmp_path / "first", 58)
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    for path in (tmp_path / "second").iterdir():
        os.utime(path, (convert_hour(hour),) * 2)
    import_and_report(sensor, tmp_path / "second", 61)
    assert [entry.batch.clip_count for entry in list_entries(sensor)] == [1, 1, 1]
    assert sensor.list_states() == ["LEAK"]
    assert "3 clips were already imported" in caplog.text


@pytest.mark.parametrize("hour", [DOWNLOAD_HOUR, -100])
@pytest.mark.parametrize("is_in_name", [False, True])
def test_the_date_of_a_copy_moves_no_clip(tmp_path, monkeypatch, hour, is_in_name):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    paths = download_clips(sensor, tmp_path / "download", NIGHT_HOURS)
    import_and_report(sensor, tmp_path / "download", 58)
    for index, path in enumerate(paths):
        if is_in_name:
            path.rename(path.with_name(f"export-{index}-{format_name(hour)}"))
        else:
            (directory := path.parent / "card").mkdir(exist_ok=True)
            os.utime(path.rename(directory / path.name), (convert_hour(hour),) * 2)
    import_and_report(sensor, tmp_path / "download", 61)
    assert [entry.batch.clip_count for entry in list_entries(sensor)] == [1, 1, 1]
    assert sensor.list_states() == ["LEAK"]


@pytest.mark.parametrize("had_dated_names", [False, True])
def test_a_clip_whose_name_and_time_are_corrected_counts_once(tmp_path, monkeypatch, had_dated_names):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    (path,) = download_clips(sensor, tmp_path / "download", [DOWNLOAD_HOUR])
    if had_dated_names:
        path = path.rename(path.with_name(format_name(26)))
    import_and_report(sensor, tmp_path / "download", 61)
    path = path.rename(path.with_name(format_name(2)))
    if not had_dated_names:
        os.utime(path, (convert_hour(2),) * 2)
    import_and_report(sensor, tmp_path / "download", 63, corrects_dates=True)
    assert count_scored_clips(sensor) == [1]


def test_a_second_import_corrects_a_single_night(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    (path,) = download_clips(sensor, tmp_path / "download", [DOWNLOAD_HOUR])
    import_and_report(sensor, tmp_path / "download", 61)
    path.rename(path.with_name(format_name(2)))
    import_and_report(sensor, tmp_path / "download", 63, corrects_dates=True)
    assert list_entries(sensor)[-1].batch.declared_start_s == convert_hour(2)


@known_issue
def test_imported_nights_before_an_evaluated_one_raise_their_alarm(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    import_with_alarms([sensor.write_clip(74, "Q")], sensor.directory)
    sensor.run_wake(80, 81)
    download_clips(sensor, tmp_path / "download", NIGHT_HOURS)
    import_and_report(sensor, tmp_path / "download", 82)
    assert sensor.list_states() == ["LEAK"]
