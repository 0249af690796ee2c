"""A sensor's UDP socket to one gateway, whose host name may fail to resolve, change or have several
addresses."""

import asyncio
import socket
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from maskvote.errors import InputError
from maskvote.protocol.config import split_address
from maskvote.protocol.sensor_messages import MAX_BURST_LENGTH, is_leading_datagram
from maskvote.runtime.logs import logger
from maskvote.sensor.config import GatewayAddress

RESOLUTION_LIFETIME_S = 300.0
MAX_QUEUE_TIME_S = 30.0  # within the margin of the budget's charges

SocketAddress = tuple[socket.AddressFamily, tuple[Any, ...]]


class GatewaySocket:
    """After a request without a reply, the next one goes to the next address, and the name is resolved again.

    `addresses` are in the order of the next attempts. `on_change` follows each change of them, so that a
    later process can continue with `known_addresses`.

    The sockets are not connected: a gateway that is down would raise POLLERR, and uvloop then stops reading.
    """

    def __init__(
        self,
        gateway: GatewayAddress,
        max_datagram_bytes: int,
        on_datagram: Callable[[bytes], None],
        counters: dict[str, int],
        known_addresses: Sequence[SocketAddress] = (),
        on_change: Callable[[], None] = lambda: None,
    ) -> None:
        self._gateway, self._max_datagram_bytes = gateway, max_datagram_bytes
        self._on_datagram, self._counters, self._on_change = on_datagram, counters, on_change
        self._host_name, self._port = split_address(gateway.address)
        self._loop = asyncio.get_running_loop()
        self._sockets: dict[socket.AddressFamily, socket.socket] = {}
        self.addresses = list(known_addresses)
        self._queue: list[tuple[float, bytes]] = []
        self._expiry_s = 0.0
        self._is_resolving = self._is_unanswered = self._is_numeric = self._has_warned = False
        try:
            self.addresses, self._is_numeric = self._resolve_name(socket.AI_NUMERICHOST), True
        except ValueError as error:  # The name has no IDNA encoding, so it can never resolve.
            raise InputError(f"gateway {gateway.index}: address = {gateway.address!r}: {error}") from error
        except OSError:
            self._start_resolution()

    def send_datagram(self, data: bytes) -> None:
        """A failure is a lost datagram, which the agent retries."""
        if self._is_unanswered or time.monotonic() >= self._expiry_s:
            self._start_resolution()
        if not self.addresses:
            self._queue = [*self._queue, (time.monotonic(), data)][-MAX_BURST_LENGTH:]
            return
        self._is_unanswered = not is_leading_datagram(data)
        for index, (family, address) in enumerate(self.addresses):
            with suppress(OSError):  # as for an IPv6 address on a host without an IPv6 route
                self._get_socket(family).sendto(data, address)
                self._rotate_addresses(index + self._is_unanswered)  # A reply rotates them back.
                return

    def close(self) -> None:
        self._queue = []
        for udp_socket in self._sockets.values():
            self._loop.remove_reader(udp_socket)
            udp_socket.close()

    def _get_socket(self, family: socket.AddressFamily) -> socket.socket:
        if family not in self._sockets:
            udp_socket = self._sockets[family] = socket.socket(family, socket.SOCK_DGRAM)
            udp_socket.setblocking(False)
            self._loop.add_reader(udp_socket, self._read_datagram, udp_socket)
        return self._sockets[family]

    def _read_datagram(self, udp_socket: socket.socket) -> None:
        try:
            data, source = udp_socket.recvfrom(self._max_datagram_bytes + 1)
        except OSError:
            return
        for index, (_, address) in enumerate(self.addresses):
            if source[:2] == address[:2]:
                self._is_unanswered = False
                self._rotate_addresses(index)
                self._on_datagram(data)
                return
        self._counters["rejected_source_address"] += 1

    def _rotate_addresses(self, first_index: int) -> None:
        self._set_addresses(self.addresses[first_index:] + self.addresses[:first_index])

    def _set_addresses(self, addresses: list[SocketAddress]) -> None:
        if addresses != self.addresses:
            self.addresses = addresses
            self._on_change()

    def _resolve_name(self, flags: int = 0) -> list[SocketAddress]:
        records = socket.getaddrinfo(self._host_name, self._port, type=socket.SOCK_DGRAM, flags=flags)
        return list(dict.fromkeys((family, address) for family, _, _, _, address in records))

    def _start_resolution(self) -> None:
        """A resolver can block for a minute, so it runs in a daemon thread, which does not delay the exit."""

        def resolve_in_thread() -> None:
            result: list[SocketAddress] | OSError
            try:
                result = self._resolve_name()
            except OSError as error:
                result = error
            with suppress(RuntimeError):  # The sensor has stopped, and its loop is closed.
                self._loop.call_soon_threadsafe(self._handle_resolution, result)

        if not (self._is_resolving or self._is_numeric):
            self._is_resolving = True
            threading.Thread(target=resolve_in_thread, daemon=True).start()

    def _handle_resolution(self, result: list[SocketAddress] | OSError) -> None:
        """After a failure, the previous addresses stay in use."""
        queue, self._queue, self._is_resolving = self._queue, [], False
        if isinstance(result, OSError):
            if not self._has_warned:
                logger.warning(
                    "gateway %d: cannot resolve %r: %s", self._gateway.index, self._host_name, result
                )
            self._has_warned = True
            return
        retained = [address for address in self.addresses if address in result]
        self._set_addresses(list(dict.fromkeys(retained + result)))
        self._expiry_s, self._has_warned = time.monotonic() + RESOLUTION_LIFETIME_S, False
        for queued_s, data in queue:
            if time.monotonic() - queued_s < MAX_QUEUE_TIME_S:
                self.send_datagram(data)
