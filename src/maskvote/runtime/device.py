"""This machine's battery level and software version, as a sensor reports them."""

from contextlib import suppress
from functools import cache
from importlib.metadata import version
from pathlib import Path

from maskvote.protocol.device_status import encode_device_status

_get_version = cache(version)


def read_device_status(battery_path: Path | None) -> bytes:
    """The level is unknown unless the file has a number from 0 to 100, as Linux's `capacity` files do."""
    percent = None
    if battery_path is not None:
        with suppress(OSError, ValueError), battery_path.open("rb") as file:
            value = float(file.read(32).strip().removesuffix(b"%"))
            percent = round(value) if 0 <= value <= 100 else None
    return encode_device_status(percent, _get_version("maskvote"))
