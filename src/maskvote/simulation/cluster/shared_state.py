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
_DELAY_COUNT = 4096  # per gateway: the most datagrams that a relay has in flight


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

    Requests that are relayed together arrive after `gateway_times_s`, each by its arrival delay.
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
        self._arrival_delays_s = memoryview(mmap.mmap(-1, 8 * MAX_DISTRICT_COUNT * _DELAY_COUNT)).cast("d")

    def set_arrival_delay(self, gateway_index: int, message_id: bytes, delay_s: float) -> None:
        self._arrival_delays_s[_find_delay_index(gateway_index, message_id)] = delay_s

    def get_arrival_time_s(self, gateway_index: int, message_id: bytes) -> float:
        delay_s = self._arrival_delays_s[_find_delay_index(gateway_index, message_id)]
        return self.gateway_times_s[gateway_index] + delay_s

    def get_network_time_s(self) -> float:
        """See network_clock.py. All processes of a machine share time.monotonic()."""
        return time.monotonic() + self.skipped_s[0]


def _find_delay_index(gateway_index: int, message_id: bytes) -> int:
    return gateway_index * _DELAY_COUNT + int.from_bytes(message_id) % _DELAY_COUNT


@cache
def get_shared_state() -> SharedState:
    """Return the state that this process inherited, or else create it."""
    return SharedState()


def create_shared_state() -> SharedState:
    """Return a new state, which processes that are forked from now on get from `get_shared_state`."""
    get_shared_state.cache_clear()
    return get_shared_state()
