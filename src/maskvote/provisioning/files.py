"""The files of a bundle. They are not synced one by one: `atomic_files.create_directory` syncs them all."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, BinaryIO

import tomli_w

from maskvote.atomic_files import PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, require_empty_directory


def create_private_directory(path: Path) -> None:
    require_empty_directory(path)
    path.mkdir(parents=True, exist_ok=True, mode=PRIVATE_DIRECTORY_MODE)


def open_private_file(path: Path) -> BinaryIO:
    return open(path, "xb", opener=lambda name, flags: os.open(name, flags, PRIVATE_FILE_MODE))


def write_private_file(path: Path, content: bytes) -> None:
    with open_private_file(path) as file:
        file.write(content)


def encode_toml(table: Mapping[str, Any]) -> bytes:
    """Encode the values of `table` that are not None."""
    return tomli_w.dumps({key: value for key, value in table.items() if value is not None}).encode()
