"""Listens to one broadcast window: first to a beacon, and then to the fragments that it describes."""

from collections.abc import Callable
from typing import Protocol

from maskvote.protocol import broadcasts
from maskvote.protocol.broadcasts import TICKS_PER_SECOND, Beacon, BroadcastObject, Fragment
from maskvote.protocol.coap import LISTENING_BYTES
from maskvote.protocol.erasure_code import FragmentSet
from maskvote.protocol.fragment_checks import FragmentChecks
from maskvote.runtime.host import Callback, Clock, Timer
from maskvote.sensor.config import SensorConfig


class Receiver(Protocol):
    """The radio. It passes each datagram for the broadcast address to `on_frame` while it listens."""

    def start_listening(self, gateway_index: int, on_frame: Callable[[bytes], None]) -> None: ...

    def stop_listening(self) -> None: ...


class WindowReception:
    """`select_fragments` returns where to collect an object's fragments, or None if it is not needed.

    `listening_s` includes the radio's start-ups, and stays within `limit_s`. `on_end` is called once.
    An object with the layout of `checks` gets only the fragments that pass them.
    """

    def __init__(
        self,
        clock: Clock,
        config: SensorConfig,
        receiver: Receiver,
        gateway_index: int,
        limit_s: float,
        select_fragments: Callable[[BroadcastObject], FragmentSet | None],
        on_end: Callback,
        checks: FragmentChecks | None,
    ) -> None:
        self._clock, self._config, self._receiver, self._gateway_index = (
            clock,
            config,
            receiver,
            gateway_index,
        )
        self._limit_s, self._select_fragments, self._on_end = limit_s, select_fragments, on_end
        self._checks = checks
        self.has_checked_fragment = False
        self.beacon: Beacon | None = None
        self.fragments: FragmentSet | None = None
        self.listening_s = 0.0
        self._start_s: float | None = None  # while the radio is on
        self._timer: Timer | None = None

    def start(self, timeout_factor: int) -> None:
        timeout_s = timeout_factor * broadcasts.compute_beacon_timeout_s(self._config.bits_per_second)
        self._start_radio(timeout_s + self._config.broadcast_jitter_s)

    def start_without_beacon(self, fragments: FragmentSet, duration_s: float) -> None:
        self.fragments = fragments
        self._start_radio(duration_s)

    def stop_radio(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._start_s is not None:
            self._receiver.stop_listening()
            self.listening_s += self._clock.get_time_s() - self._start_s
        self._timer = self._start_s = None

    def _start_radio(self, duration_s: float) -> None:
        startup_s = 8 * LISTENING_BYTES / self._config.bits_per_second
        if (duration_s := min(duration_s, self._limit_s - self.listening_s - startup_s)) <= 0:
            return self._end_window()
        self.listening_s += startup_s
        self._start_s = self._clock.get_time_s()
        self._timer = self._clock.call_later(duration_s, self._end_window)
        self._receiver.start_listening(self._gateway_index, self._handle_frame)

    def _handle_frame(self, data: bytes) -> None:
        try:
            frame = broadcasts.decode_frame(data)
        except ValueError:
            return
        if isinstance(frame, Beacon):
            if self.fragments is None and frame.gateway_index == self._gateway_index:
                self._handle_beacon(frame, len(data))
        elif self.fragments is not None and self._check_fragment(frame):
            self.fragments.add_fragment(frame.index, frame.data)
            if not self.fragments.missing_count:
                self._end_window()

    def _check_fragment(self, fragment: Fragment) -> bool:
        content, checks = self.beacon.content if self.beacon else None, self._checks
        if checks is not None and (content is None or content.layout == checks.layout):
            is_valid = checks.is_fragment_valid(fragment.index, fragment.data)
            self.has_checked_fragment |= is_valid
            return is_valid
        return content is not None and fragment.object_id == content.object_id

    def _handle_beacon(self, beacon: Beacon, size_bytes: int) -> None:
        self.beacon = beacon
        self.fragments = self._select_fragments(beacon.content) if beacon.content else None
        if self.fragments is None:
            return self._end_window()
        self.stop_radio()
        margin_s = self._config.broadcast_jitter_s + 0.25 / TICKS_PER_SECOND
        age_s = broadcasts.compute_spacing_s(size_bytes, self._config.bits_per_second)
        delay_s = max(0.0, beacon.delay_ticks / TICKS_PER_SECOND - age_s - margin_s)
        end_s = (beacon.delay_ticks + 1 + beacon.duration_ticks) / TICKS_PER_SECOND - age_s + margin_s
        self._timer = self._clock.call_later(delay_s, lambda: self._start_radio(end_s - delay_s))

    def _end_window(self) -> None:
        self.stop_radio()
        self._on_end()
