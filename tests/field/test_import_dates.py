"""A repeated import corrects a clip's date, and a repeated download does not."""

import os
import shutil
from datetime import UTC, datetime

import pytest

from maskvote.sensor.clip_import import import_clips
from tests.field.recording_sensor import RecordingSensor, convert_hour
from tests.field.test_clip_identity import list_entries

NIGHT_HOURS, DOWNLOAD_HOUR = (2, 26, 50), 60


def download_clips(sensor, directory, hours):
    directory.mkdir()
    paths = []
    for index, hour in enumerate(hours):
        paths.append(sensor.write_clip(NIGHT_HOURS[index], "L").rename(directory / f"clip-{index}.wav"))
        os.utime(paths[-1], (convert_hour(hour) + index,) * 2)
    return paths


def import_and_report(sensor, directory, hour):
    import_clips([directory], sensor.directory, True)
    sensor.run_wake(hour, hour + 1)
    sensor.run_wake(hour + 1, hour + 2)


def count_scored_clips(sensor):
    return [entry.batch.clip_count for entry in list_entries(sensor) if entry.batch.score_bin]


@pytest.mark.parametrize("is_inside", [False, True])
@pytest.mark.parametrize("correction", ["name", "modification_time"])
def test_a_second_import_corrects_the_dates(tmp_path, monkeypatch, correction, is_inside):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    directory = (sensor.directory if is_inside else tmp_path) / "download"
    paths = download_clips(sensor, directory, [DOWNLOAD_HOUR] * 3)
    import_and_report(sensor, directory, 61)
    assert count_scored_clips(sensor) == [3] and sensor.list_states() == []
    for path, hour in zip(paths, NIGHT_HOURS, strict=True):
        if correction == "name":
            path.rename(directory / f"{datetime.fromtimestamp(convert_hour(hour), UTC):%Y%m%dT%H%M%SZ}.wav")
        else:
            os.utime(path, (convert_hour(hour),) * 2)
    import_and_report(sensor, directory, 63)
    assert count_scored_clips(sensor) == [1, 1, 1] and sensor.list_states() == ["LEAK"]
    entry_count = len(list_entries(sensor))
    for path in sensor.directory.rglob("*.wav"):
        path.chmod(0o600)  # The sensor reads each file again, also a copy that has the wrong date.
    import_and_report(sensor, directory, 65)
    assert len(list_entries(sensor)) == entry_count and sensor.list_states() == ["LEAK"]


def test_a_second_download_keeps_the_dates_and_says_so(tmp_path, monkeypatch, caplog):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    download_clips(sensor, tmp_path / "first", NIGHT_HOURS)
    import_and_report(sensor, tmp_path / "first", 58)
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    for path in (tmp_path / "second").iterdir():
        os.utime(path, (convert_hour(DOWNLOAD_HOUR),) * 2)
    import_and_report(sensor, tmp_path / "second", 61)
    assert [entry.batch.clip_count for entry in list_entries(sensor)] == [1, 1, 1]
    assert sensor.list_states() == ["LEAK"]
    assert "3 clips were already imported" in caplog.text
