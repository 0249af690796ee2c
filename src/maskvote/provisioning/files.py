"""Creation of files that hold secrets."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import tomli_w

from maskvote.atomic_files import sync_path
from maskvote.errors import InputError


def create_private_directory(path: Path) -> None:
    """Create `path` with mode 0700. An existing directory must be empty, so that no key is overwritten."""
    try:
        path.mkdir(parents=True, exist_ok=True, mode=0o700)
        if any(path.iterdir()):
            raise InputError(f"{path}: the output directory is not empty")
    except OSError as error:
        raise InputError(f"{path}: cannot create the output directory: {error.strerror}") from error


def write_private_file(path: Path, content: bytes, is_synced: bool = False) -> None:
    """Create `path` with mode 0600. The file must not exist, and a failed write leaves none."""
    is_created = False
    try:
        with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            is_created = True
            file.write(content)
            if is_synced:
                file.flush()
                os.fsync(file.fileno())
        if is_synced:
            sync_path(path.parent)
    except OSError as error:
        if is_created:
            path.unlink(missing_ok=True)
        raise InputError(f"{path}: cannot create the file: {error.strerror}") from error


def write_private_toml(path: Path, table: Mapping[str, Any]) -> None:
    """Write the values of `table` that are not None."""
    values = {key: value for key, value in table.items() if value is not None}
    write_private_file(path, tomli_w.dumps(values).encode())
