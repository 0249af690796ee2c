"""Builds each announced broadcast window, and transmits all of a gateway's broadcasts (broadcast.md)."""

import math
from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from maskvote.gateway.broadcast_announcer import estimate_release_delay_s, get_window_interval_s
from maskvote.gateway.broadcast_object import encode_release_object, may_release_be_withdrawn
from maskvote.gateway.broadcast_windows import Audience, TimedFrame
from maskvote.gateway.duty_cycle import Priority
from maskvote.gateway.signal_occasions import OccasionBuilder
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol import broadcasts
from maskvote.protocol.broadcasts import TICKS_PER_SECOND, Beacon, BroadcastObject, Fragment
from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES
from maskvote.protocol.erasure_code import ROW_COUNT, encode_fragments
from maskvote.protocol.sensor_messages import MAX_SLEEP_S
from maskvote.runtime.host import Timer
from maskvote.training.plan_broadcast import select_beacon_stride

# Each postponement lasts one more interval after this many, so a long wait costs a sensor few beacons.
POSTPONEMENTS_PER_STEP, MAX_POSTPONEMENT_COUNT = 2, 16
MAX_LATENESS_S = 1.0  # Nobody listens to a later frame, as after a pause of the process.


class WindowBuilder:
    """Each window continues the fragments of the previous one, so a sensor can combine windows."""

    def __init__(self, intake: VoteIntake) -> None:
        self._intake, self._windows = intake, intake.broadcast_windows
        self._next_indexes = {False: 0, True: 0}  # by whether the audience has a base release
        self._message_id = 0

    def take_frames(self) -> list[TimedFrame]:
        """Remove the next window, and return its beacons and fragments."""
        windows, clock = self._windows, self._intake.host.duration_clock
        window_s, audience = windows.take_window()
        center_s, guard_s = window_s - windows.offset_s, windows.compute_guard_s(window_s, audience)
        is_missed = clock.get_time_s() > center_s + guard_s
        radio = self._intake.duty_cycle.radio
        if is_missed or not self._intake.is_serving or not windows.get_address(radio):
            return []
        bits_per_second = radio.bits_per_second
        postponement_s = self._postpone_audience(window_s, audience)
        content, fragments = self._select_fragments(audience)
        fragment_bytes = len(fragments[0]) if fragments else 0
        spacing_s = broadcasts.compute_spacing_s(fragment_bytes, bits_per_second)
        duration_ticks = math.ceil(len(fragments) * spacing_s * TICKS_PER_SECOND)
        start_s = center_s + guard_s + broadcasts.compute_beacon_timeout_s(bits_per_second)
        frames, time_s = [], max(center_s - guard_s, clock.get_time_s())
        while True:
            delay_ticks = int((start_s - time_s) * TICKS_PER_SECOND)
            beacon = Beacon(windows.gateway_index, postponement_s, content, delay_ticks, duration_ticks)
            frame = TimedFrame(time_s, self._encode_frame(beacon))
            if (time_s := time_s + broadcasts.compute_spacing_s(len(frame.data), bits_per_second)) > start_s:
                break
            frames.append(frame)
        self._intake.host.counters["broadcast_windows"] += 1
        stride = select_beacon_stride(radio, 2 * guard_s, len(fragments) * spacing_s)
        return frames[::stride] + [
            TimedFrame(start_s + i * spacing_s, data) for i, data in enumerate(fragments)
        ]

    def _postpone_audience(self, window_s: int, audience: Audience) -> int:
        """Announce the windows of a release that is still due. Return the time to the first one, or 0."""
        intake, count = self._intake, audience.postponement_count
        if (delay_s := estimate_release_delay_s(intake)) is None or count >= MAX_POSTPONEMENT_COUNT:
            return 0
        interval_s = get_window_interval_s(intake)
        backoff_s = interval_s * (1 + count // POSTPONEMENTS_PER_STEP)
        grid_s = self._windows.find_window_s(delay_s, interval_s, bool(audience.base_release))
        first_s = max(grid_s, window_s + backoff_s)
        if first_s - window_s > MAX_SLEEP_S:
            return 0
        later = replace(audience, postponement_count=count + 1)
        if intake.release is not None:  # The audience's remaining windows deliver it.
            number = intake.release.release.number
            later = replace(later, held_release=number, base_release=number if later.base_release else 0)
        self._windows.add_windows(first_s, interval_s, broadcasts.WINDOW_COUNT, later)
        return first_s - window_s

    def _select_fragments(self, audience: Audience) -> tuple[BroadcastObject | None, list[bytes]]:
        intake, release = self._intake, self._intake.release
        if (
            release is None
            or release.release.number <= audience.held_release
            or may_release_be_withdrawn(intake)
        ):
            return None, []
        interval_s = get_window_interval_s(intake)
        content, data, count, _ = encode_release_object(intake, interval_s, audience.base_release)
        has_base, index_count = bool(audience.base_release), ROW_COUNT * content.layout.block_count
        indexes = [(self._next_indexes[has_base] + i) % index_count for i in range(count)]
        self._next_indexes[has_base], fragments = indexes[-1] + 1, encode_fragments(data, content.layout)
        return content, [self._encode_frame(Fragment(content.object_id, i, fragments[i])) for i in indexes]

    def _encode_frame(self, frame: Beacon | Fragment) -> bytes:
        self._message_id = self._message_id + 1 & 0xFFFF
        return broadcasts.encode_frame(frame, self._message_id)


class FrameSource:
    """All frames that a gateway sends unasked: rounds, occasions and windows. No two of them overlap.

    A window's frames yield to both others, and otherwise the later one's frames yield.
    """

    def __init__(self, intake: VoteIntake) -> None:
        self._intake, self._windows = intake, intake.broadcast_windows
        self._window_builder, self._occasions = WindowBuilder(intake), OccasionBuilder(intake)
        self._busy_s = -math.inf, -math.inf  # the start and the end of the last round or occasion

    def get_next_start_s(self) -> float:
        """Return when to call `take_frames`, on the host's `duration_clock`, or infinity."""
        return min(self._list_starts_s())

    def take_frames(self) -> list[TimedFrame]:
        """Return the frames that are due, if any."""
        round_s, occasion_s, window_s = self._list_starts_s()
        if (
            start_s := min(round_s, occasion_s, window_s)
        ) > self._intake.host.duration_clock.get_time_s() + MAX_LATENESS_S:
            return []  # The occasion that was due has lapsed.
        if start_s == round_s:
            frames, self._windows.round_frames = self._windows.round_frames, []
        elif start_s == occasion_s:
            frames = self._occasions.take_frames()
        else:
            frames = self._window_builder.take_frames()
            frames = [frame for frame in frames if self._get_end_s(frame) <= min(round_s, occasion_s)]
        frames = [frame for frame in frames if not self._busy_s[0] <= frame.time_s < self._busy_s[1]]
        if frames and start_s in (round_s, occasion_s):
            self._busy_s = start_s, self._get_end_s(frames[-1])
        return frames

    def _list_starts_s(self) -> tuple[float, float, float]:
        frames = self._windows.round_frames
        round_s = frames[0].time_s if frames else math.inf
        return round_s, self._occasions.get_next_start_s(), self._windows.get_next_start_s()

    def admit_frame(self, frame: TimedFrame) -> bool:
        """Call at the frame's time. Return whether to send it after the next sync."""
        intake = self._intake
        is_timely = intake.host.duration_clock.get_time_s() <= frame.time_s + MAX_LATENESS_S
        is_admitted = is_timely and all(
            intake.duty_cycle.reserve_airtime(len(frame.data), Priority.BROADCAST)
            for _ in range(intake.duty_cycle.radio.broadcast_copy_count)
        )
        intake.host.counters["broadcast_frames" if is_admitted else "broadcast_frames_dropped"] += 1
        intake.host.counters["radio_datagrams"] += is_admitted
        for name in "radio_bytes", "broadcast_bytes":
            intake.host.counters[name] += is_admitted * (len(frame.data) + DATAGRAM_OVERHEAD_BYTES)
        return is_admitted

    def _get_end_s(self, frame: TimedFrame) -> float:
        bits_per_second = self._intake.duty_cycle.radio.bits_per_second
        return frame.time_s + broadcasts.compute_spacing_s(len(frame.data), bits_per_second)


class BroadcastSender:
    """Calls `send_frame` at each frame's time."""

    def __init__(self, intake: VoteIntake, send_frame: Callable[[bytes], None]) -> None:
        self._host, self._windows, self._send_frame = intake.host, intake.broadcast_windows, send_frame
        self._source = FrameSource(intake)
        self._frames: deque[TimedFrame] = deque()
        self._timer: Timer | None = None
        self._windows.on_change = self._restart_timer
        self._restart_timer()

    def stop(self) -> None:
        self._windows.on_change = None
        if self._timer is not None:
            self._timer.cancel()

    def _restart_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        clock = self._host.duration_clock
        due_s = self._frames[0].time_s if self._frames else self._source.get_next_start_s()
        if due_s < math.inf:
            self._timer = clock.call_later(max(0.0, due_s - clock.get_time_s()), self._handle_timer)

    def _handle_timer(self) -> None:
        if not self._frames:
            self._frames.extend(self._source.take_frames())
        elif self._source.admit_frame(frame := self._frames.popleft()):
            self._host.call_after_sync(lambda: self._send_frame(frame.data))
        self._restart_timer()
