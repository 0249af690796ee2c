"""Exceptions that the command line maps to exit statuses."""

import errno
import os
import sys
import traceback
from contextlib import suppress


class InputError(ValueError):
    """Invalid user input (exit status 2). The message names the file, the field and the value."""


class StalledError(RuntimeError):
    """No progress (exit status 3). The message names what the operation waits for."""


class StorageError(RuntimeError):
    """The state directory cannot be read or written (exit status 4)."""


class DamagedRowError(StorageError):
    """A stored row does not match its checksum. The store stays usable, and rewriting the row repairs it."""

    def __init__(self, table: str, key: int) -> None:
        super().__init__(table, key)
        self.table, self.key = table, key

    def __str__(self) -> str:
        return f"row {self.key} of table {self.table!r} in state_directory is damaged: wrong checksum"


EXIT_STATUSES: dict[type[Exception], int] = {InputError: 2, StalledError: 3, StorageError: 4}
_DISK_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.EROFS)


def report_error(error: BaseException) -> int:
    """Print `error`, and return its exit status. An unexpected one must not give 1, a broken promise."""
    if isinstance(error, OSError) and error.errno in _DISK_ERROR_NUMBERS:
        error = StorageError(
            f"cannot read or write {error.filename or 'a file or the output'}: {error.strerror}"
        )
    if isinstance(error, FileNotFoundError) and str(error.strerror).startswith(
        "No usable temporary directory"
    ):
        error = StorageError(f"{error.strerror}; set TMPDIR to a writable directory")  # from `tempfile`
    status = next((status for kind, status in EXIT_STATUSES.items() if isinstance(error, kind)), None)
    with suppress(OSError):  # Standard error may be on the disk that failed.
        if status is None:
            traceback.print_exception(error)
        else:
            print(f"maskvote: {error}", file=sys.stderr)
    return status or os.EX_SOFTWARE
