"""Carries the datagrams that survived the channel to a gateway's UDP socket, and collects its replies."""

import asyncio
import contextlib
import socket
from collections import Counter, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from maskvote.protocol import coap
from maskvote.protocol.sensor_messages import is_leading_datagram
from maskvote.simulation.cluster.backhaul_relay import LOOPBACK_HOST
from maskvote.simulation.cluster.shared_state import RadioState, SharedState

RECEIVE_BUFFER_BYTES = 16 * 2**20
MAX_DATAGRAM_BYTES = 2**16
PROTECTED_REPLY_CODE = bytes([coap.CHANGED])  # The outer code of every OSCORE reply (RFC 8613, 4.2).
NO_REPLY_HEADER = bytes(2)  # With a message ID, it says that the gateway's duty cycle suppressed the reply.
# A paused gateway finds this many requests per relay when it wakes. More would fill its socket buffer, and
# the kernel would drop new requests, which would then wait for `reply_timeout_s` of wall-clock time.
MAX_UNREAD_DATAGRAMS = 8
GATEWAY_CHECK_INTERVAL_S = 0.02


class Request(NamedTuple):
    gateway_index: int
    data: bytes
    copy_count: int
    is_awaited: bool


@dataclass(slots=True)
class Exchange:
    """`requests` are sent in order, and at most one is awaited. `replies` gets the answers to that one."""

    sensor_index: int
    requests: list[Request]
    replies: list[bytes] = field(default_factory=list)
    delay_s: float = 0.0  # of its arrival, after its gateway's time


class _PendingExchange(NamedTuple):
    exchange: Exchange
    request: Request
    expiry_s: float
    on_done: Callable[[], None]


def create_radio_socket() -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setblocking(False)
    with contextlib.suppress(OSError):  # BSD refuses a size above its limit, where Linux lowers it.
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    udp_socket.bind((LOOPBACK_HOST, 0))
    return udp_socket


class GatewayRelay:
    """All sensors share one socket, so the relay maps their CoAP message IDs to its own, as a NAT maps ports.

    At most `window_size` exchanges are in flight. `second_replies` gets (sensor, gateway) whenever a
    duplicated request is answered with two different ciphertexts.
    """

    def __init__(
        self,
        shared: SharedState,
        window_size: int,
        reply_timeout_s: float,
        second_replies: list[tuple[float, ...]],
    ) -> None:
        self._shared, self._window_size, self._reply_timeout_s = shared, window_size, reply_timeout_s
        self._second_replies = second_replies
        self._queued: deque[tuple[Exchange, Callable[[], None]]] = deque()
        self._pending: dict[tuple[int, bytes], _PendingExchange] = {}  # by port and relayed message ID
        self._answered: dict[bytes, tuple[_PendingExchange, int, bytes]] = {}  # by relayed message ID
        self._unread_counts: Counter[int] = Counter()  # by paused gateway
        self._message_id = 0
        self._socket, self._loop = create_radio_socket(), asyncio.get_running_loop()
        self._loop.add_reader(self._socket, self._read_reply)
        self._check_timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        self._loop.remove_reader(self._socket)
        self._socket.close()

    async def run_exchanges(self, exchanges: Sequence[Exchange]) -> None:
        """Return once each of `exchanges` has its replies, or can get none."""
        remaining_count, finished = len(exchanges), self._loop.create_future()

        def finish_exchange() -> None:
            nonlocal remaining_count
            remaining_count -= 1
            if not remaining_count:
                finished.set_result(None)

        self._queued.extend((exchange, finish_exchange) for exchange in exchanges)
        self._start_queued_exchanges()
        await finished

    def _start_queued_exchanges(self) -> None:
        while self._queued and len(self._pending) < self._window_size:
            (exchange, on_done), is_pending = self._queued.popleft(), False
            for request in exchange.requests:
                self._message_id = self._message_id + 1 & 0xFFFF
                relayed_id = self._message_id.to_bytes(2)
                self._answered.pop(relayed_id, None)
                self._shared.set_arrival_delay(request.gateway_index, relayed_id, exchange.delay_s)
                if (port := self._send_request(request, relayed_id)) is not None and request.is_awaited:
                    expiry_s, is_pending = self._loop.time() + self._reply_timeout_s, True
                    self._pending[port, relayed_id] = _PendingExchange(exchange, request, expiry_s, on_done)
            if not is_pending:
                on_done()
        if self._pending and self._check_timer is None:
            self._check_timer = self._loop.call_later(GATEWAY_CHECK_INTERVAL_S, self._check_gateways)

    def _send_request(self, request: Request, relayed_id: bytes) -> int | None:
        """Return the port that a reply will come from. The state is read once, since it can change."""
        gateway_index, data, copy_count, _ = request
        state, port = self._shared.radio_states[gateway_index], self._shared.radio_ports[gateway_index]
        if state == RadioState.UNREACHABLE or not port:
            return None
        if state == RadioState.ANSWERING:
            self._unread_counts.pop(gateway_index, None)
        else:
            self._unread_counts[gateway_index] += copy_count
            if self._unread_counts[gateway_index] > MAX_UNREAD_DATAGRAMS:
                return None
        for _ in range(copy_count):
            with contextlib.suppress(BlockingIOError):  # The sensor retries, as after any loss.
                self._socket.sendto(data[:2] + relayed_id + data[4:], (LOOPBACK_HOST, port))
        return port if state == RadioState.ANSWERING else None

    def _read_reply(self) -> None:
        try:
            data, (_, port) = self._socket.recvfrom(MAX_DATAGRAM_BYTES)
        except OSError:
            return
        if (pending := self._pending.get((port, data[2:4]))) is None:
            self._check_second_reply(port, data)
            return
        if not (is_suppressed := data.startswith(NO_REPLY_HEADER)):
            pending.exchange.replies.append(data[:2] + pending.request.data[2:4] + data[4:])
        if is_suppressed or not is_leading_datagram(data):
            if pending.request.copy_count > 1 and data[1:2] == PROTECTED_REPLY_CODE:
                self._answered[data[2:4]] = pending, port, data
            self._pending.pop((port, data[2:4])).on_done()
            self._start_queued_exchanges()

    def _check_second_reply(self, port: int, data: bytes) -> None:
        if data[1:2] != PROTECTED_REPLY_CODE or is_leading_datagram(data):
            return
        if (first := self._answered.get(data[2:4])) is not None and first[1] == port and first[2] != data:
            self._second_replies.append((first[0].exchange.sensor_index, first[0].request.gateway_index))

    def _check_gateways(self) -> None:
        """End the exchanges that have expired, or whose gateway has been killed, paused or cut off."""
        ports, states, now_s = self._shared.radio_ports, self._shared.radio_states, self._loop.time()
        for key, (_, request, expiry_s, _) in list(self._pending.items()):
            index = request.gateway_index
            if ports[index] != key[0] or states[index] != RadioState.ANSWERING or now_s > expiry_s:
                self._pending.pop(key).on_done()
        self._check_timer = None
        self._start_queued_exchanges()
