"""The request section with a sensor's battery level and software version (docs/reference/protocol.md)."""

import re

import numpy as np

UNKNOWN_BATTERY = 255
MAX_VERSION_LENGTH = 16
# The section, as a gateway forwards it. It arrived at `contact_s`.
DEVICE_ROW = np.dtype(
    [("sensor", "<u4"), ("contact_s", "<u4"), ("battery_percent", "u1"), ("software_version", "S16")]
)

_SECTION = re.compile(rb"[\x00-\x64\xff][ -~]{0,16}")


def encode_device_status(battery_percent: int | None, software_version: str) -> bytes:
    battery = UNKNOWN_BATTERY if battery_percent is None else battery_percent
    return battery.to_bytes() + software_version.encode("ascii")[:MAX_VERSION_LENGTH]


def encode_device_row(sensor: int, time_s: int, section: bytes) -> bytes:
    """Return a DEVICE_ROW, or nothing for a malformed `section`."""
    if not _SECTION.fullmatch(section):
        return b""
    return np.array([(sensor, time_s, section[0], section[1:])], DEVICE_ROW).tobytes()
