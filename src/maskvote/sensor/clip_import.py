"""`maskvote sensor import`: adds old clips, which are dated by their files and raise no alarm."""

import filecmp
import os
import shutil
import stat
from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path

from maskvote.atomic_files import sync_path, write_file
from maskvote.errors import InputError
from maskvote.protocol.reports import BatchSource
from maskvote.runtime.logs import logger
from maskvote.sensor.clip_dates import KEPT_DATES_WARNING, MAX_FILE_DELAY_S
from maskvote.sensor.clip_files import CLIP_SUFFIXES, get_clip_time_s, iterate_clip_files, list_clip_times_s
from maskvote.sensor.stamp_files import (
    STAMP_SUFFIX,
    ImportStamp,
    compute_file_hash,
    is_stamp_of_this_boot,
    parse_capture_time_s,
    parse_import_stamp,
    read_stamp,
)

IMPORT_DIRECTORY_NAME = "imported"


def import_clips(paths: Sequence[Path], recordings_directory: Path, corrects_dates: bool = False) -> int:
    """Return the number of clips in `paths`. Those outside `recordings_directory` are copied into it.

    A clip in that directory keeps a stamp that still dates it. With `corrects_dates`, the file times replace
    those of all imported clips that have the same audio.
    """
    clips, root = [clip for path in paths for clip in _list_clips(path)], recordings_directory.resolve()
    kept_date_count, base = 0, next(filter(os.path.exists, (root, *root.parents)))
    base_status, path = base.stat(), root
    try:
        corrections = _list_corrections(clips) if corrects_dates else {}
        held = iterate_clip_files(root, lambda *_: None) if corrects_dates else ()
        for path in [root / name for _, name in held]:
            if path.is_file() and (file_hash := compute_file_hash(path)) in corrections:
                _write_stamp(
                    path, ImportStamp(BatchSource.IMPORT, file_hash, corrections[file_hash]), base_status
                )
        for path, name in clips:
            is_inside, file_hash = path.parent.resolve().is_relative_to(root), compute_file_hash(path)
            target = path if is_inside else _select_target(path, root, name)
            target.parent.mkdir(parents=True, exist_ok=True)
            _write_stamp(
                target, ImportStamp(BatchSource.IMPORT, file_hash, corrections.get(file_hash)), base_status
            )
            for copied in () if is_inside else (target, *target.parents):
                if base in copied.parents and copied.exists() and copied.resolve() == copied:
                    _grant_read_access(copied, base_status)
            if not target.exists():
                _grant_read_access(copy := Path(shutil.copy2(path, f"{target}.part")), base_status)
                sync_path(copy)
                sync_path(copy.rename(target).parent)
            kept_date_count += abs(_read_time_s(target, name) - _read_time_s(path, name)) > MAX_FILE_DELAY_S
    except OSError as error:
        raise InputError(f"cannot import {path} into {root}: {error.strerror}") from error
    if kept_date_count and not corrects_dates:
        logger.warning(KEPT_DATES_WARNING, kept_date_count)
    return len(clips)


def _read_time_s(path: Path, name: str) -> int:
    return get_clip_time_s(name, int(path.stat().st_mtime))


def _list_corrections(clips: list[tuple[Path, str]]) -> dict[bytes, int]:
    """Return each clip's file time, by its hash."""
    corrections = dict[bytes, int]()
    for path, name in clips:
        time_s = _read_time_s(path, name)
        if corrections.setdefault(compute_file_hash(path), time_s) != time_s:
            raise InputError(f"--correct-dates: {path} has another clip's audio, but not its time; omit one")
    return corrections


def _write_stamp(clip_path: Path, stamp: ImportStamp, directory_status: os.stat_result) -> None:
    """Keep a valid capture stamp and an earlier correction. The sensor notices the file's change time."""
    held = read_stamp(clip_path, stamp.file_hash) if clip_path.exists() else b""
    if is_stamp_of_this_boot(held) or parse_capture_time_s(held) is not None:
        return
    if stamp.corrected_time_s is None and (earlier := parse_import_stamp(held)):
        stamp = stamp._replace(corrected_time_s=earlier.corrected_time_s)
    write_file(path := Path(f"{clip_path}{STAMP_SUFFIX}"), stamp.encode())
    # The sensor must never see a new copy with an unreadable stamp, which would date it as a live clip.
    _grant_read_access(path, directory_status)


def _grant_read_access(path: Path, directory_status: os.stat_result) -> None:
    """Give this user's `path` the owner and group of the recordings directory, and let both read it.

    Invariant: no other user or group gains access.
    """
    if path.is_symlink() or (status := path.lstat()).st_uid != os.geteuid():
        return
    descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    try:
        with suppress(OSError):  # FAT has no owners, and a user can only assign a group of its own.
            os.fchown(
                descriptor, directory_status.st_uid if status.st_uid == 0 else -1, directory_status.st_gid
            )
        status = os.fstat(descriptor)
        mode = stat.S_IRUSR | (stat.S_IRGRP if status.st_gid == directory_status.st_gid else 0)
        mode |= mode >> 2 if stat.S_ISDIR(status.st_mode) else 0
        with suppress(OSError):  # FAT has no modes either.
            os.fchmod(descriptor, stat.S_IMODE(status.st_mode) | mode)
    finally:
        os.close(descriptor)


def _list_clips(path: Path) -> list[tuple[Path, str]]:
    def raise_error(directory: str, error: OSError) -> None:
        raise InputError(f"cannot list {directory}: {error.strerror}")

    clips = [(path, path.name)] * path.name.lower().endswith(CLIP_SUFFIXES)
    if path.is_dir():
        clips = [(path / name, name) for _, name in iterate_clip_files(path.resolve(), raise_error)]
    if not clips:
        raise InputError(f"{path} is no WAV or FLAC file, and no directory that has one")
    for clip, name in clips:
        if not clip.is_file():
            raise InputError(f"{clip} does not exist, or is no regular file")
        if len(list_clip_times_s(name, int(clip.stat().st_mtime))) > 1:
            raise InputError(
                f"{clip}: the order of day, month and year is ambiguous; rename it to YYYY-MM-DD"
            )
    return clips


def _select_target(path: Path, root: Path, name: str) -> Path:
    """Never overwrite another clip of that name."""
    targets = (root / (IMPORT_DIRECTORY_NAME + f"-{number}" * (number > 1)) / name for number in count(1))
    return next(
        target for target in targets if not target.exists() or filecmp.cmp(path, target, shallow=False)
    )
