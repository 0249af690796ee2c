"""The broadcast windows that a gateway has announced, and that it therefore has to transmit."""

import math
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from maskvote.gateway import storage
from maskvote.protocol.broadcast_address import parse_broadcast_address
from maskvote.protocol.config import GatewayConfig
from maskvote.protocol.sensor_messages import MAX_SLEEP_S
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import keep_row, migrate_table
from maskvote.training.plan_radio import RadioSettings

WINDOW_TABLE = "broadcast_windows"
MAX_RELATIVE_DRIFT = 50e-6  # between the clocks of a sensor and its gateway
# Half of such an interval holds two guards, and fragments for the largest window share of 9%.
MIN_SPLIT_INTERVAL_GUARDS = 6
# Grids with such a common divisor can keep every window clear of the signal. Otherwise few windows meet it.
MIN_SHARED_INTERVAL_S = 40
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2  # Its multiples spread the windows of neighboring gateways evenly.


class TimedFrame(NamedTuple):
    time_s: float  # on the host's `duration_clock`
    data: bytes


class Audience(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sensors that wait for one window: the earliest announcement, and the lowest release held.

    If `base_release` is not 0, all of them hold that release, and can decode a later one against it.
    """

    announced_s: int
    held_release: int
    postponement_count: int = 0
    base_release: int = 0

    def merge_audience(self, other: "Audience") -> "Audience":
        return Audience(
            min(self.announced_s, other.announced_s),
            min(self.held_release, other.held_release),
            min(self.postponement_count, other.postponement_count),
            self.base_release if self.base_release == other.base_release else 0,
        )


class BroadcastWindows:
    """Times are whole seconds of a monotonic clock that equals Unix time at the boot, so that a restarted
    gateway keeps its windows. A sender sets `on_change`; without one, no window is announced.
    """

    def __init__(self, host: Host, config: GatewayConfig, gateway_index: int) -> None:
        self._host, self.config, self.gateway_index = host, config, gateway_index
        if config.broadcast_address:
            parse_broadcast_address(config.broadcast_address)
        self.offset_s = host.schedule_clock.get_time_s() - host.duration_clock.get_time_s()
        # Format 2 makes maskvote 0.4.0 refuse the directory, whose newer tables it would ignore.
        migrate_table(host.store, WINDOW_TABLE, [keep_row])
        stored = storage.load_row(host, WINDOW_TABLE, dict[int, Audience]) or {}
        self._last_window_s = now_s = self.get_time_s()
        self._audiences = {key: value for key, value in stored.items() if 0 < key - now_s < 2 * MAX_SLEEP_S}
        self.on_change: Callable[[], None] | None = None
        self.round_frames: list[TimedFrame] = []  # of the open round's broadcast, until they are taken
        self.signal_grid_s: tuple[int, int] | None = None  # the wake-up signal's phase and interval

    def get_address(self, radio: RadioSettings) -> str:
        """Return the address to send to, which is empty if this gateway does not broadcast."""
        return (
            radio.broadcast_address
            if self.config.broadcast_address is None
            else self.config.broadcast_address
        )

    def get_time_s(self) -> float:
        return self._host.duration_clock.get_time_s() + self.offset_s

    def find_window_s(self, delay_s: float, interval_s: int, has_base: bool) -> int:
        """Return the first time on this gateway's grid whose beacons start at least `delay_s` from now.

        Audiences with a base release have a second grid halfway between, unless windows could then overlap.
        """
        phase_s = int(self.gateway_index * GOLDEN_RATIO % 1 * interval_s)
        if self.signal_grid_s is not None:
            signal_phase_s, shared_s = self.signal_grid_s[0], math.gcd(self.signal_grid_s[1], interval_s)
            if shared_s >= MIN_SHARED_INTERVAL_S:
                phase_s += (signal_phase_s + shared_s // 3 - phase_s) % shared_s
        max_guard_s = self.config.broadcast_guard_s + MAX_RELATIVE_DRIFT * MAX_SLEEP_S
        if has_base and interval_s >= MIN_SPLIT_INTERVAL_GUARDS * max_guard_s:
            phase_s += interval_s // 2
        earliest_s = max(self.get_time_s() + delay_s + self.config.broadcast_guard_s, self._last_window_s + 1)
        return phase_s + interval_s * math.ceil((earliest_s - phase_s) / interval_s)

    def add_windows(self, first_s: int, interval_s: int, count: int, audience: Audience) -> None:
        has_changed = False
        for time_s in range(first_s, first_s + count * interval_s, interval_s):
            previous = self._audiences.get(time_s)
            self._audiences[time_s] = merged = audience.merge_audience(previous or audience)
            has_changed |= merged != previous
        if has_changed:
            self.write_row()
            if self.on_change is not None:
                self.on_change()

    def set_round_frames(self, frames: list[TimedFrame]) -> None:
        self.round_frames = frames
        if self.on_change is not None:
            self.on_change()

    def get_next_start_s(self) -> float:
        """Return the time of the next window's first beacon on the host's `duration_clock`, or infinity."""
        if not self._audiences:
            return math.inf
        time_s = min(self._audiences)
        return time_s - self.compute_guard_s(time_s, self._audiences[time_s]) - self.offset_s

    def compute_guard_s(self, time_s: int, audience: Audience) -> float:
        """Return how early or late a sensor of `audience` may start to listen."""
        drift_s = MAX_RELATIVE_DRIFT * min(max(time_s - audience.announced_s, 0), MAX_SLEEP_S)
        return self.config.broadcast_guard_s + drift_s

    def take_window(self) -> tuple[int, Audience]:
        """The stored row keeps it, since a restarted gateway drops past windows."""
        self._last_window_s = time_s = min(self._audiences)
        return time_s, self._audiences.pop(time_s)

    def write_row(self) -> None:
        storage.save_row(self._host, WINDOW_TABLE, self._audiences or None)
