"""The clock on which a sensor measures durations. It has no slow import, so that it can time the start-up."""

import time
from contextlib import suppress
from pathlib import Path

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
UPTIME_PATH = Path("/proc/uptime")


def get_boot_time_s() -> float:
    """Linux's monotonic clock stops during a suspend, and its boot time clock does not."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


def read_uptime_offset_s() -> float:
    """Return the uptime of stamp files less that clock. In LXC, the former starts with the container."""
    with suppress(OSError, ValueError, IndexError):
        offset_s = float(UPTIME_PATH.read_bytes().split()[0]) - get_boot_time_s()
        return offset_s + 1 if abs(offset_s) > 1 else 0.0  # No rounding may put a new stamp in the future.
    return 0.0


def read_boot_id() -> bytes:
    """Return the ID under which readings of that clock are comparable, or nothing if the system has none."""
    with suppress(OSError):
        return BOOT_ID_PATH.read_bytes().strip()
    return b""
