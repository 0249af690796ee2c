"""The clock on which a sensor measures durations. It has no slow import, so that it can time the start-up."""

import time


def get_boot_time_s() -> float:
    """Linux's monotonic clock stops during a suspend, and its boot time clock does not."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
