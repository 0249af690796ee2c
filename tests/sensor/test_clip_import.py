"""The two explicit ways to hand a clip to a sensor: a stamp file and an import."""

import hashlib
import os
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from maskvote.errors import InputError
from maskvote.sensor.boot_clock import get_boot_time_s
from maskvote.sensor.clip_import import import_clips
from maskvote.sensor.config import GatewayAddress, SensorConfig
from maskvote.sensor.stamp_files import compute_capture_age_s, compute_file_hash, read_stamp
from tests.sensor.radio_harness import format_sensor_config

RECORDER = Path(__file__).parents[2] / "examples" / "record_clip.sh"


def test_the_example_recorders_stamp_dates_its_clip_only_in_this_boot(tmp_path):
    start_s = get_boot_time_s()
    subprocess.run(["sh", RECORDER, tmp_path, "touch"], check=True)
    (stamp,), end_s = [read_stamp(clip, b"") for clip in tmp_path.glob("*.wav")], get_boot_time_s()
    assert 99 <= compute_capture_age_s(stamp, end_s + 100) <= 101 + end_s - start_s
    assert compute_capture_age_s(b"0" + stamp, end_s) is compute_capture_age_s(stamp, start_s - 5) is None


def test_an_import_keeps_file_times_and_neither_repeats_nor_overwrites_a_clip(tmp_path):
    config = SensorConfig(sensor_index=0, secret="0" * 64, gateways=(GatewayAddress(0, "127.0.0.1:9"),))
    (tmp_path / "sensor.toml").write_text(format_sensor_config(config))
    for content in ("first", "second", "first"):
        (tmp_path / "a.wav").write_text(content)
        os.utime(tmp_path / "a.wav", (5000, 5000))
        arguments = [sys.executable, "-m", "maskvote", "sensor", "import", "sensor.toml", "a.wav"]
        subprocess.run(arguments, check=True, cwd=tmp_path)
    clips = sorted((tmp_path / "recordings").rglob("*.wav"))
    assert [
        (clip.read_text(), clip.stat().st_mtime, read_stamp(clip, compute_file_hash(clip))) for clip in clips
    ] == [
        (content, 5000, f"import\n{hashlib.sha256(content.encode()).hexdigest()}\n".encode())
        for content in ("first", "second")
    ]


@pytest.mark.parametrize(
    ("name", "message"), [("02-03-2021.wav", "ambiguous"), ("a.txt", "no WAV"), ("missing.wav", "not exist")]
)
def test_one_bad_path_imports_nothing(tmp_path, name, message):
    for existing in {"good.wav", name} - {"missing.wav"}:
        (tmp_path / existing).touch()
    with pytest.raises(InputError, match=f"{name}.*{message}"):
        import_clips([tmp_path / "good.wav", tmp_path / name], tmp_path / "recordings")
    assert not (tmp_path / "recordings").exists()


@pytest.mark.parametrize("has_directory", [False, True])
def test_the_owner_and_group_of_the_recordings_can_read_an_import_of_private_files(tmp_path, has_directory):
    """The sensor would skip an unreadable clip, and take a clip with an unreadable stamp for a new one."""
    source, root = tmp_path / "archive" / "night" / "a.wav", tmp_path / "sensor" / "recordings"
    source.parent.mkdir(parents=True)
    source.touch(0o600)
    (directory := root if has_directory else root.parent).mkdir(parents=True)
    directory.chmod(0o710)  # The umask would restrict a mode that mkdir gets.
    owner = (4001, 4002) if os.geteuid() == 0 else (os.geteuid(), os.getegid())
    os.chown(directory, *owner)
    previous_umask = os.umask(0o077)
    try:
        import_clips([tmp_path / "archive"], root)
    finally:
        os.umask(previous_umask)
    created = list(directory.rglob("*"))
    assert {"imported", "night", "a.wav", "a.wav.stamp"} <= {path.name for path in created}
    for path in created:
        status = path.stat()
        assert (status.st_uid, status.st_gid) == owner
        assert status.st_mode & 0o777 == (0o750 if path.is_dir() else 0o640)
    assert (source.stat().st_mode & 0o777, directory.stat().st_mode & 0o777) == (0o600, 0o710)


@pytest.mark.parametrize("can_assign_group", [False, True])
def test_an_import_lets_nobody_else_read_a_private_clip(tmp_path, monkeypatch, can_assign_group):
    source, root = tmp_path / "a.wav", tmp_path / "recordings"
    source.touch(0o600)
    root.mkdir()
    root.chmod(0o755)
    is_foreign_group = not can_assign_group and os.geteuid() == 0  # Only root can set this case up.
    if is_foreign_group:
        os.chown(root, 4001, 4002)
        monkeypatch.setattr(os, "fchown", Mock(side_effect=PermissionError))
    import_clips([source], root)
    assert (root / "imported" / "a.wav").stat().st_mode & 0o777 == (0o600 if is_foreign_group else 0o640)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_the_group_can_read_an_import_behind_a_symbolic_link(tmp_path):
    source, root = tmp_path / "archive" / "night" / "a.wav", tmp_path / "recordings"
    for directory in (source.parent, root, tmp_path / "disk"):
        directory.mkdir(parents=True)
    source.touch()
    (root / "imported").symlink_to(tmp_path / "disk")
    previous_umask = os.umask(0o077)
    try:
        import_clips([tmp_path / "archive"], root)
    finally:
        os.umask(previous_umask)
    assert (tmp_path / "disk" / "night").stat().st_mode & 0o050 == 0o050
