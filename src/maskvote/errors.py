"""Exceptions that the command line maps to exit statuses."""

import os
import sys
import traceback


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


def report_error(error: BaseException) -> int:
    """Print `error`, and return its exit status. An unexpected one must not give 1, a broken promise."""
    for error_type, status in EXIT_STATUSES.items():
        if isinstance(error, error_type):
            print(f"maskvote: {error}", file=sys.stderr)
            return status
    traceback.print_exception(error)
    return os.EX_SOFTWARE
