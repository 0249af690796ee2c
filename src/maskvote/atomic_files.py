"""Output files and directories that appear complete and synced, or not at all.

Each is written under the hidden name `.NAME.partial` and then renamed. The writer holds a lock on that name,
so the next writer can tell what a killed process left from work in progress, and deletes it.
"""

import ctypes
import errno
import fcntl
import os
import platform
import re
import shutil
import stat
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from maskvote.errors import InputError

PRIVATE_FILE_MODE, PRIVATE_DIRECTORY_MODE = 0o600, 0o700
RECOVERY_DIRECTORY_NAME = "lost+found"  # A new ext4 volume has it, and still counts as empty.
MAX_STAGED_NAME_LENGTH = 60  # characters of up to 4 bytes, within the 255 bytes of a file name
# Above this many paths, one syncfs(2) is faster than an fsync(2) for each.
MAX_SEPARATE_SYNC_COUNT = 256


def write_file(path: Path, content: bytes | str, is_private: bool = False, can_replace: bool = True) -> None:
    """Write `content` (text as UTF-8) as `create_file` does."""
    with create_file(path, is_private, can_replace) as file:
        file.write(content.encode() if isinstance(content, str) else content)


@contextmanager
def create_file(path: Path, is_private: bool = False, can_replace: bool = True) -> Iterator[BinaryIO]:
    """Yield a file that becomes `path` when the block ends. An exception leaves `path` as it was.

    Every OSError becomes an InputError. A pipe or device, such as /dev/stdout, is written directly.
    """
    with _report_errors(path, "cannot write the file"):
        if path.exists() and not path.is_file():
            with path.open("wb") as device:
                yield device
            return
        target = Path(os.path.realpath(path))
        with _stage_output(target, PRIVATE_FILE_MODE if is_private else 0o666, False) as (staged, descriptor):
            if target.exists():
                if not can_replace:
                    raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST))
                with suppress(OSError):  # Only root can give a file away.
                    os.fchown(descriptor, target.stat().st_uid, target.stat().st_gid)
                if not is_private:
                    shutil.copymode(target, staged)
            with os.fdopen(descriptor, "wb", closefd=False) as file:
                yield file
            os.fsync(descriptor)
            staged.replace(target)
        sync_path(target.parent)


@contextmanager
def create_directory(path: Path, is_private: bool = False) -> Iterator[Path]:
    """Yield an empty directory that is synced with its content, and becomes `path`, when the block ends.

    `path` must be absent or empty. An exception leaves it as it was. Every OSError becomes an InputError.
    """
    with _report_errors(path, "cannot write the output directory"):
        target = Path(os.path.realpath(path))
        require_empty_directory(path)
        create_synced_directory(target.parent, 0o777)
        # A rename cannot replace these directories, so their entries are renamed into them instead.
        is_fixed = target.exists() and (
            target.is_mount()
            or (target / RECOVERY_DIRECTORY_NAME).exists()
            or target == Path.cwd()
            or not os.access(target.parent, os.W_OK)
        )
        mode = PRIVATE_DIRECTORY_MODE if is_private else 0o777
        with _stage_output(target / target.name if is_fixed else target, mode, True) as (staged, descriptor):
            yield staged
            _sync_tree(staged, descriptor)
            if is_fixed:
                with ExitStack() as rollback:
                    for entry in list(staged.iterdir()):
                        rollback.callback(entry.rename(target / entry.name).rename, entry)
                    rollback.pop_all()
            else:
                staged.rename(target)
        sync_path(target if is_fixed else target.parent)


def require_empty_directory(path: Path) -> None:
    """Raise InputError unless `path` is absent or empty, so that no key is overwritten."""
    with _report_errors(path, "cannot write the output directory"):
        staged_name = _get_staged_path(Path(os.path.realpath(path))).name
        entries = path.iterdir() if path.exists() else ()
        if name := next(
            (e.name for e in entries if e.name not in (staged_name, RECOVERY_DIRECTORY_NAME)), None
        ):
            raise InputError(f"{path}: the output directory is not empty; it has {name!r}")


def create_synced_directory(directory: Path, mode: int = PRIVATE_DIRECTORY_MODE) -> None:
    """Create `directory` and its parents unless they exist, and sync their entries.

    Each entry is synced before its child is created. An interrupted call thus leaves only the deepest
    existing directory unsynced, and the next call syncs that one.
    """
    if directory.is_dir():
        existing = directory.resolve()
        if not existing.is_mount() and os.access(existing.parent, os.R_OK):
            try:
                sync_path(existing.parent)
            except OSError as error:  # A read-only file system, such as squashfs, has no sync.
                if error.errno not in (errno.EINVAL, errno.EROFS):
                    raise
        return
    if directory.parent != directory:
        create_synced_directory(directory.parent, 0o777)
    directory.mkdir(mode, exist_ok=True)
    sync_path(directory.parent)


def sync_path(path: Path) -> None:
    """Sync a file's content, or a directory's entries."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def _report_errors(path: Path, action: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"{path}: {action}: {error.strerror or error}") from error


def _get_staged_path(target: Path) -> Path:
    return target.parent / f".{target.name[:MAX_STAGED_NAME_LENGTH]}.partial"


@contextmanager
def _stage_output(target: Path, mode: int, is_directory: bool) -> Iterator[tuple[Path, int]]:
    """Yield a new, locked path beside `target` and its descriptor. It is deleted unless it was renamed."""
    staged = _get_staged_path(target)
    while True:
        descriptor, is_created = _open_staged_path(staged, mode, is_directory)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            try:
                if is_created and _is_same_file(staged, descriptor):
                    yield staged, descriptor
                    return
            finally:
                if _is_same_file(staged, descriptor):
                    (shutil.rmtree if staged.is_dir() else os.unlink)(staged)
        finally:
            os.close(descriptor)


def _open_staged_path(staged: Path, mode: int, is_directory: bool) -> tuple[int, bool]:
    """Return a descriptor of `staged`, and whether this call created it."""
    while True:
        try:
            if not is_directory:
                return os.open(staged, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), True
            staged.mkdir(mode)
            is_created = True
        except FileExistsError:
            is_created = False
        with suppress(FileNotFoundError):  # Another writer has just renamed or deleted it.
            return os.open(staged, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), is_created


def _is_same_file(path: Path, descriptor: int) -> bool:
    try:
        return os.path.samestat(path.lstat(), os.fstat(descriptor))
    except FileNotFoundError:
        return False


def _has_reliable_syncfs() -> bool:
    """Before Linux 5.8, syncfs(2) reports no write error."""
    return sys.platform == "linux" and list(map(int, re.findall(r"\d+", platform.release())[:2])) >= [5, 8]


def _sync_tree(directory: Path, descriptor: int) -> None:
    paths = [directory, *directory.rglob("*")]
    if len(paths) > MAX_SEPARATE_SYNC_COUNT and _has_reliable_syncfs():
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        return
    for path in paths:
        if not stat.S_ISLNK(path.lstat().st_mode):
            sync_path(path)
