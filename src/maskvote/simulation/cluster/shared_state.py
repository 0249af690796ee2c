"""The logical time and each gateway's radio state, in memory that all of a run's processes share."""

import math
import mmap
import time
from array import array
from enum import IntEnum
from functools import cache

from maskvote.protocol.keys import CLOUD_NODE_COUNT
from maskvote.simulation.scenario import MAX_DISTRICT_COUNT

START_TIME_S = 1_800_000_000.0


class RadioState(IntEnum):
    """A STOPPED gateway queues datagrams but does not answer. Datagrams to an UNREACHABLE one are lost."""

    UNREACHABLE = 0
    STOPPED = 1
    ANSWERING = 2


class SharedState:
    """`time_s`, `skipped_s` and `holds_release` have one element. Each node, cloud nodes first, writes the
    network time of its next timer to `timer_due_times_s`. The other arrays are indexed by gateway.

    The sensors' processes write `gateway_times_s`, the arrival time of each gateway's current request, and
    `channel_loads`. That time runs ahead of `time_s` within a period, and decreases when a sensor is resumed.
    Each gateway keeps its maximum in `gateway_latest_times_s`, the start of its next broadcast window in
    `window_times_s`, and the last frame's time in `window_ends_s`. The controller writes the rest.
    """

    def __init__(self) -> None:
        self.time_s = memoryview(mmap.mmap(-1, 8)).cast("d")
        self.skipped_s = memoryview(mmap.mmap(-1, 8)).cast("d")
        self.holds_release = memoryview(mmap.mmap(-1, 1))  # see release_delay.py
        node_count = CLOUD_NODE_COUNT + MAX_DISTRICT_COUNT
        self.timer_due_times_s = memoryview(mmap.mmap(-1, 8 * node_count)).cast("d")
        self.gateway_times_s = memoryview(mmap.mmap(-1, 8 * MAX_DISTRICT_COUNT)).cast("d")
        self.gateway_latest_times_s = memoryview(mmap.mmap(-1, 8 * MAX_DISTRICT_COUNT)).cast("d")
        self.window_times_s = memoryview(mmap.mmap(-1, 8 * MAX_DISTRICT_COUNT)).cast("d")
        self.window_times_s[:] = array("d", [math.inf]) * MAX_DISTRICT_COUNT
        self.window_ends_s = memoryview(mmap.mmap(-1, 8 * MAX_DISTRICT_COUNT)).cast("d")
        self.window_ends_s[:] = array("d", [-math.inf]) * MAX_DISTRICT_COUNT
        self.channel_loads = memoryview(mmap.mmap(-1, 8 * MAX_DISTRICT_COUNT)).cast("d")
        self.radio_ports = memoryview(mmap.mmap(-1, 2 * MAX_DISTRICT_COUNT)).cast("H")
        self.radio_states = memoryview(mmap.mmap(-1, MAX_DISTRICT_COUNT))

    def get_network_time_s(self) -> float:
        """See network_clock.py. All processes of a machine share time.monotonic()."""
        return time.monotonic() + self.skipped_s[0]


@cache
def get_shared_state() -> SharedState:
    """Return the state that this process inherited, or else create it."""
    return SharedState()


def create_shared_state() -> SharedState:
    """Return a new state, which processes that are forked from now on get from `get_shared_state`."""
    get_shared_state.cache_clear()
    return get_shared_state()
