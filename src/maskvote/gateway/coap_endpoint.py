"""The gateway's UDP socket for sensors."""

import asyncio
import contextlib
import socket

from maskvote.gateway.broadcast_sender import BroadcastSender
from maskvote.gateway.sensor_service import MAX_UNTRIMMED_REQUEST_BYTES, SensorService
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES
from maskvote.protocol.config import GatewayConfig
from maskvote.runtime.broadcast_sockets import send_broadcast
from maskvote.runtime.logs import logger
from maskvote.runtime.sockets import DatagramListener, ReplyRoute, send_reply

# Holds one datagram from each sensor of the largest district. Linux caps it at net.core.rmem_max.
RECEIVE_BUFFER_BYTES = 16 * 2**20
# The votes of one batch share one fsync; the limit keeps a flood from starving the backhaul.
MAX_BATCH_SIZE = 512
# A burst is collected until the socket has been idle for one of these intervals, or they have all passed, so
# that it shares its syncs and a warm cache. Their sum is below one vote's airtime (journal/gateway-cpu.md).
POLL_INTERVALS_S = (0.002, 0.002, 0.002, 0.002, 0.002, 0.004, 0.004, 0.007)


class CoapEndpoint:
    """Reads the socket directly, because an asyncio transport delivers few datagrams per loop iteration."""

    def __init__(self, intake: VoteIntake, config: GatewayConfig, listener: DatagramListener) -> None:
        self._intake, self._listener, self._counters = intake, listener, intake.host.counters
        # One more byte shows an oversized datagram.
        self._read_size_bytes = max(config.max_datagram_bytes, MAX_UNTRIMMED_REQUEST_BYTES) + 1
        self._service = SensorService(
            intake, config.max_datagram_bytes, self._send_datagram, get_peer_host=lambda route: route[1][0]
        )
        self.handle_datagram = self._service.handle_datagram
        self._loop = asyncio.get_running_loop()
        self._batch: list[tuple[bytes, ReplyRoute]] = []
        self._sender: BroadcastSender | None = None
        self._has_broadcast_failed = False
        self._add_readers()
        self.port: int = listener.sockets[0].getsockname()[1]

    def start_broadcasts(self) -> None:
        self._sender = BroadcastSender(self._intake, self._send_frame)

    def close(self) -> None:
        if self._sender is not None:
            self._sender.stop()
        for udp_socket in self._listener.sockets:
            self._loop.remove_reader(udp_socket)
            udp_socket.close()

    def _add_readers(self) -> None:
        for udp_socket in self._listener.sockets:
            self._loop.add_reader(udp_socket, self._start_batch)

    def _can_datagrams_share_batch(self) -> bool:
        """Return whether the gateway's channels can deliver another datagram within one poll interval."""
        radio = self._intake.parameters.radio if self._intake.is_serving else None
        return (
            radio is None
            or POLL_INTERVALS_S[0] * radio.channel_count * radio.bits_per_second
            >= 8 * DATAGRAM_OVERHEAD_BYTES
        )

    def _start_batch(self) -> None:
        if not self._can_datagrams_share_batch():
            for data, address in self._listener.read_datagrams(self._read_size_bytes, MAX_BATCH_SIZE):
                self.handle_datagram(data, address)
            return
        for udp_socket in self._listener.sockets:
            self._loop.remove_reader(udp_socket)
        self._poll_socket(0)

    def _poll_socket(self, poll_count: int) -> None:
        if self._listener.sockets[0].fileno() < 0:
            return
        batch, previous_size = self._batch, len(self._batch)
        batch += self._listener.read_datagrams(self._read_size_bytes, MAX_BATCH_SIZE - previous_size)
        if previous_size < len(batch) < MAX_BATCH_SIZE and poll_count < len(POLL_INTERVALS_S):
            self._loop.call_later(POLL_INTERVALS_S[poll_count], self._poll_socket, poll_count + 1)
            return
        self._batch = []
        self._add_readers()
        for data, address in batch:
            self.handle_datagram(data, address)

    def _send_datagram(self, data: bytes, route: ReplyRoute) -> None:
        try:
            send_reply(data, route)
        except OSError:
            self._counters["radio_send_errors"] += 1  # The sensor retries, as after any loss.

    def _send_frame(self, data: bytes) -> None:
        if not (address := self._intake.broadcast_windows.get_address(self._intake.duty_cycle.radio)):
            return
        try:
            send_broadcast(self._listener.sockets, data, address)
            self._has_broadcast_failed = False
        except OSError as error:  # The sensors fall back to downloads.
            self._counters["radio_send_errors"] += 1
            if not self._has_broadcast_failed:
                logger.warning("broadcast_address = %r: cannot send: %s", address, error)
            self._has_broadcast_failed = True


async def start_coap_endpoint(intake: VoteIntake, config: GatewayConfig) -> CoapEndpoint:
    listener = DatagramListener(config.radio_bind_address, "radio_bind_address")
    for udp_socket in listener.sockets:
        with contextlib.suppress(OSError):  # BSD refuses a size above its limit, where Linux lowers it.
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    endpoint = CoapEndpoint(intake, config, listener)
    buffer_bytes = udp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    intake.host.record_event("radio_listening", port=endpoint.port, receive_buffer_bytes=buffer_bytes)
    return endpoint
