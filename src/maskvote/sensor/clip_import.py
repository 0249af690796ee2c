"""`maskvote sensor import`: adds old clips, which the cloud dates by their files instead of their arrival."""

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
from maskvote.sensor.clip_files import CLIP_SUFFIXES, get_clip_time_s, iterate_clip_files, list_clip_times_s
from maskvote.sensor.date_corrections import DateChange, select_corrections
from maskvote.sensor.stamp_files import STAMP_SUFFIX, build_import_stamp, is_stamp_of_this_boot, read_stamp

IMPORT_DIRECTORY_NAME = "imported"


def import_clips(paths: Sequence[Path], recordings_directory: Path, raises_alarms: bool) -> int:
    """Return the number of clips in `paths`. Those outside `recordings_directory` are copied into it.

    A clip that a recorder has stamped in this boot keeps that stamp, which dates it better.
    """
    source = BatchSource.IMPORT_WITH_ALARMS if raises_alarms else BatchSource.IMPORT
    clips, root = [clip for path in paths for clip in _list_clips(path)], recordings_directory.resolve()
    repeated, base = [], next(filter(os.path.exists, (root, *root.parents)))
    base_status = base.stat()
    try:
        for path, name in clips:
            is_inside = path.parent.resolve().is_relative_to(root)
            target = path if is_inside else _select_target(path, root, name)
            if is_inside and is_stamp_of_this_boot(read_stamp(path)):
                continue
            target.parent.mkdir(parents=True, exist_ok=True)
            write_file(stamp_path := Path(f"{target}{STAMP_SUFFIX}"), build_import_stamp(path, source))
            # The sensor must never see the clip with an unreadable stamp, which would date it as a new one.
            _grant_read_access(stamp_path, base_status)
            for copied in () if is_inside else (target, *target.parents):
                if base in copied.parents and copied.exists() and copied.resolve() == copied:
                    _grant_read_access(copied, base_status)
            if target.exists():  # A new change time makes the sensor read the stamp of a clip that it knows.
                os.utime(target, ns=(target.stat().st_atime_ns, target.stat().st_mtime_ns))
                held_s, new_s = (get_clip_time_s(name, int(item.stat().st_mtime)) for item in (target, path))
                repeated.append(DateChange(target, held_s, new_s))
            else:
                _grant_read_access(copy := Path(shutil.copy2(path, f"{target}.part")), base_status)
                sync_path(copy)
                sync_path(copy.rename(target).parent)
        for correction in select_corrections(repeated):
            os.utime(correction.key, (correction.new_s, correction.new_s))
    except OSError as error:
        raise InputError(f"cannot import {path} into {root}: {error.strerror}") from error
    return len(clips)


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
