import errno
import os
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from maskvote import atomic_files
from maskvote.atomic_files import create_directory, create_file, write_file
from maskvote.errors import InputError


def list_names(directory):
    return sorted(path.name for path in directory.iterdir())


def test_failed_write_keeps_the_previous_file(tmp_path):
    write_file(tmp_path / "model", "previous")
    with (
        pytest.raises(InputError, match=r"model: cannot write the file: full"),
        create_file(tmp_path / "model") as file,
    ):
        file.write(b"partial")
        raise OSError(28, "full")
    assert (list_names(tmp_path), (tmp_path / "model").read_text()) == (["model"], "previous")


def test_replacement_keeps_the_mode_and_follows_a_link(tmp_path):
    write_file(tmp_path / "key", b"1", is_private=True)
    (tmp_path / "link").symlink_to("key")
    write_file(tmp_path / "link", b"2")
    assert (tmp_path / "key").read_bytes() == b"2"
    assert stat.S_IMODE((tmp_path / "key").stat().st_mode) == 0o600
    with pytest.raises(InputError, match="File exists"):
        write_file(tmp_path / "key", b"3", can_replace=False)


def test_pipe_is_written_directly():
    reader, writer = os.pipe()
    write_file(Path(f"/dev/fd/{writer}"), b"content")
    assert os.read(reader, 100) == b"content"


@pytest.mark.parametrize("name", ["missing/file", "."])
def test_unwritable_path_is_an_input_error(tmp_path, name):
    with pytest.raises(InputError, match="cannot write the file"):
        write_file(tmp_path / name, b"")


def test_concurrent_writers_never_mix_their_content(tmp_path):
    def write_and_read(index):
        write_file(tmp_path / "file", bytes([index]) * 100_000)
        content = (tmp_path / "file").read_bytes()
        return content == content[:1] * 100_000

    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(write_and_read, range(40)))
    assert list_names(tmp_path) == ["file"]


@pytest.mark.parametrize("state", ["absent", "empty", "working_directory"])
def test_directory_appears_complete_or_not_at_all(tmp_path, monkeypatch, state):
    output = tmp_path / "output"
    if state != "absent":
        output.mkdir()
    if state == "working_directory":
        monkeypatch.chdir(output)
    script = (
        "import os, pathlib, sys; from maskvote.atomic_files import create_directory\n"
        "with create_directory(pathlib.Path(sys.argv[1])) as staged:\n"
        "    (staged / 'killed').touch(); os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", script, output], check=True)
    assert not (output / "killed").exists()
    with pytest.raises(KeyboardInterrupt), create_directory(output) as staged:
        (staged / "interrupted").touch()
        raise KeyboardInterrupt
    assert list(tmp_path.rglob("*")) == ([] if state == "absent" else [output])
    with create_directory(output) as staged:
        (staged / "complete").touch()
    assert sorted(tmp_path.rglob("*")) == [output, output / "complete"]
    with pytest.raises(InputError, match="not empty"), create_directory(output):
        pass


def test_content_is_synced_before_the_rename_and_the_parent_after_it(tmp_path, monkeypatch):
    output, synced = tmp_path / "output", []
    monkeypatch.setattr(atomic_files, "sync_path", lambda path: synced.append((path.name, output.exists())))
    with create_directory(output) as staged:
        (staged / "nodes").mkdir()
        (staged / "nodes" / "key").touch()
    before_rename = [tmp_path.parent.name, staged.name, "nodes", "key"]
    assert synced == [*((name, False) for name in before_rename), (tmp_path.name, True)]


def test_each_file_is_synced_where_syncfs_hides_errors(tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr("platform.release", lambda: "5.4.0-generic")
    monkeypatch.setattr(atomic_files, "MAX_SEPARATE_SYNC_COUNT", 0)
    monkeypatch.setattr(atomic_files, "sync_path", synced_paths.append)
    with create_directory(tmp_path / "output") as staged:
        (staged / "key").touch()
    assert staged / "key" in synced_paths


def test_failed_rename_leaves_the_working_directory_empty(tmp_path, monkeypatch):
    rename, targets = Path.rename, []

    def fail_second_rename(path, target):
        targets.append(target)
        if len(targets) == 2:
            raise OSError(28, "No space left on device")
        return rename(path, target)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(Path, "rename", fail_second_rename)
    with pytest.raises(InputError, match="No space"), create_directory(tmp_path) as staged:
        for name in "abc":
            (staged / name).touch()
    assert list_names(tmp_path) == []


@pytest.mark.parametrize("interrupted_depth", range(3))
def test_retry_syncs_the_entry_that_an_interrupted_creation_left(tmp_path, monkeypatch, interrupted_depth):
    directory, synced = tmp_path / "a" / "b" / "c", set()
    failing = [directory.parents[interrupted_depth]]

    def sync_entries(path):
        if path in failing:
            raise OSError(f"cannot sync {failing.pop()}")
        synced.update(path.iterdir())

    monkeypatch.setattr(atomic_files, "sync_path", sync_entries)
    with pytest.raises(OSError, match="cannot sync"):
        atomic_files.create_synced_directory(directory)
    atomic_files.create_synced_directory(directory)
    assert {directory, *directory.parents[:2]} <= synced


def test_dangling_link_is_not_replaced_by_a_new_directory(tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "unmounted")
    with pytest.raises(FileExistsError):
        atomic_files.create_synced_directory(tmp_path / "link" / "state")


def test_output_is_created_below_a_file_system_without_syncs(tmp_path, monkeypatch):
    def sync_entries(path):
        if path == tmp_path.parent:
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(atomic_files, "sync_path", sync_entries)
    with create_directory(tmp_path / "output") as staged:
        (staged / "key").touch()
    assert list_names(tmp_path / "output") == ["key"]


def test_the_root_of_a_new_volume_counts_as_empty(tmp_path):
    (tmp_path / "lost+found").mkdir()
    with create_directory(tmp_path) as directory:
        (directory / "key").touch()
    assert sorted(entry.name for entry in tmp_path.iterdir()) == ["key", "lost+found"]
    with pytest.raises(InputError, match="it has 'key'"), create_directory(tmp_path):
        pass
