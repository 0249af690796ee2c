"""Carries a gateway's broadcast windows to the sensors' processes, as answers on its UDP socket.

A gateway's clock stands still within a period, so its timers cannot send the frames. It publishes the start
of its next window instead, and the medium asks for the frames once its own time has reached that.
"""

import struct
from collections import deque
from functools import partial

import msgspec

from maskvote.gateway.broadcast_sender import FrameSource
from maskvote.gateway.broadcast_windows import TimedFrame
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.runtime.sockets import ReplyRoute, send_reply
from maskvote.simulation.cluster.logical_clock import LogicalClock
from maskvote.simulation.cluster.shared_state import get_shared_state
from maskvote.simulation.radio.relay import Exchange, GatewayRelay, Request

# CoAP version 0 marks these datagrams. The relay maps bytes 2 and 3 as a message ID.
_PREFIX, _HEADER_SIZE_BYTES = b"\0\1", 5
_QUERY = struct.Struct("<2s3xddI")  # the prefix, the windows' interval, and the page's offset
PAGE_SIZE_BYTES = 60000


class Window(msgspec.Struct, frozen=True, array_like=True):
    """`is_new` is true for the first medium that gets the window, which meters it."""

    frames: list[TimedFrame]
    is_new: bool


class WindowServer:
    """Takes the place of a gateway's BroadcastSender."""

    def __init__(self, intake: VoteIntake, clock: LogicalClock) -> None:
        self._host, self._windows, self._clock = intake.host, intake.broadcast_windows, clock
        self._builder = FrameSource(intake)
        self._sent: deque[Window] = deque()  # for the other medium, which runs the same period later
        self._answer = b""
        self._windows.on_change = self._publish_next_start
        self._publish_next_start()

    def answer_query(self, data: bytes, route: ReplyRoute) -> bool:
        """Return False if `data` is a sensor's datagram."""
        if not data.startswith(_PREFIX) or len(data) != _QUERY.size:
            return False
        _, start_s, end_s, offset = _QUERY.unpack(data)
        if offset == 0:
            while self._sent and self._sent[0].frames[-1].time_s < get_shared_state().time_s[0]:
                self._sent.popleft()
            windows = [window for window in self._sent if window.frames[-1].time_s >= start_s]
            while (window_s := self._builder.get_next_start_s()) <= end_s:
                if frames := self._transmit_window(window_s):
                    windows.append(Window(frames, True))
                    self._sent.append(Window(frames, False))
                    get_shared_state().window_ends_s[self._windows.gateway_index] = frames[-1].time_s
            self._answer = msgspec.msgpack.encode(windows)
            self._publish_next_start()
        reply = data[:_HEADER_SIZE_BYTES] + self._answer[offset : offset + PAGE_SIZE_BYTES]
        self._host.call_after_sync(partial(send_reply, reply, route))
        return True

    def _transmit_window(self, start_s: float) -> list[TimedFrame]:
        return list(filter(self._admit_frame, self._clock.call_at_time(start_s, self._builder.take_frames)))

    def _admit_frame(self, frame: TimedFrame) -> bool:
        get_shared_state().gateway_times_s[self._windows.gateway_index] = frame.time_s  # for the duty cycle
        return self._clock.call_at_time(frame.time_s, partial(self._builder.admit_frame, frame))

    def _publish_next_start(self) -> None:
        get_shared_state().window_times_s[self._windows.gateway_index] = self._builder.get_next_start_s()


async def fetch_windows(
    relay: GatewayRelay, gateway_index: int, start_s: float, end_s: float
) -> list[Window]:
    """Make the gateway transmit the windows that start by `end_s`. Return those that last until `start_s`."""
    answer = b""
    while True:
        exchange = Exchange(
            0, [Request(gateway_index, _QUERY.pack(_PREFIX, start_s, end_s, len(answer)), 1, True)]
        )
        await relay.run_exchanges([exchange])
        if not exchange.replies:
            return []
        answer += (page := exchange.replies[0][_HEADER_SIZE_BYTES:])
        if len(page) < PAGE_SIZE_BYTES:
            return msgspec.msgpack.decode(answer, type=list[Window])
