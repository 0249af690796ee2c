"""A sensor's UDP socket for broadcasts, which exists only while the sensor listens."""

import asyncio
import socket
from collections.abc import Callable

from maskvote.protocol.broadcast_address import parse_broadcast_address
from maskvote.runtime.broadcast_sockets import open_broadcast_receiver
from maskvote.runtime.logs import logger


class BroadcastSocket:
    def __init__(self, address: str, max_datagram_bytes: int) -> None:
        parse_broadcast_address(address)
        self._address, self._max_datagram_bytes = address, max_datagram_bytes
        self._loop = asyncio.get_running_loop()
        self._socket: socket.socket | None = None

    def start_listening(self, gateway_index: int, on_frame: Callable[[bytes], None]) -> None:
        """After a failure, the window is silent."""
        try:
            self._socket = open_broadcast_receiver(self._address)
        except OSError as error:
            logger.warning("broadcast_address = %r: cannot listen: %s", self._address, error)
        else:
            self._loop.add_reader(self._socket, self._read_frame, self._socket, on_frame)

    def stop_listening(self) -> None:
        if self._socket is not None:
            self._loop.remove_reader(self._socket)
            self._socket.close()
            self._socket = None

    def _read_frame(self, udp_socket: socket.socket, on_frame: Callable[[bytes], None]) -> None:
        try:
            data = udp_socket.recv(self._max_datagram_bytes + 1)
        except OSError:
            return
        on_frame(data)
