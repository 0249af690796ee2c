"""The radio: it forwards and loses datagrams, and records each with the kernel's time of its arrival."""

import random
import select
import socket
import struct
import time
from dataclasses import dataclass
from pathlib import Path

from maskvote.protocol import coap
from maskvote.protocol.oscore import encode_integer
from maskvote.protocol.sensor_messages import HELLO_PATH

HOST, BROADCAST_HOST, BROADCAST_PORT = "127.0.0.1", "127.255.255.255", 5684
SO_TIMESTAMP = 29
RECEIVE_BUFFER_BYTES = 2**22
LOSS_RATE = 0.03
FLOOD_INTERVAL_S = 0.025


@dataclass(frozen=True)
class Route:
    """`direction` is "up" to a gateway or "down" from one. Without a `target`, a datagram is only metered."""

    name: str
    direction: str
    target: socket.socket | None = None
    gateway_port: int | None = None


def open_socket(host: str = HOST, port: int = 0) -> socket.socket:
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, port > 0)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, True)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    udp_socket.bind((host, port))
    return udp_socket


class Relay:
    """Each line of `path` has a datagram's time, its route's name and direction, gateway port and size."""

    def __init__(self, path: Path, seed: int) -> None:
        self._file, self._random = path.open("w", buffering=1), random.Random(seed)
        self._flood_socket = open_socket()
        self._routes = {
            self._flood_socket: Route("flood", "down"),
            open_socket(BROADCAST_HOST, BROADCAST_PORT): Route("broadcast", "down"),
        }
        self._destinations: dict[socket.socket, tuple[str, int]] = {}

    def add_route(self, sensor: str, gateway_port: int) -> str:
        """Return the address that `sensor` must use for that gateway. Call it before `run_forwarding`."""
        downstream, upstream = open_socket(), open_socket()
        self._routes[downstream] = Route(sensor, "up", upstream, gateway_port)
        self._routes[upstream] = Route(sensor, "down", downstream, gateway_port)
        self._destinations[upstream] = HOST, gateway_port
        return f"{HOST}:{downstream.getsockname()[1]}"

    def run_forwarding(self) -> None:
        while True:
            for source in select.select(list(self._routes), [], [])[0]:
                data, ancillary, _, sender = source.recvmsg(2**16, socket.CMSG_SPACE(16))
                route, (seconds, microseconds) = self._routes[source], struct.unpack("qq", ancillary[0][2])
                fields = route.name, route.direction, route.gateway_port or sender[1], len(data)
                print(f"{seconds}.{microseconds:06}", *fields, file=self._file)
                if route.direction == "up":
                    self._destinations[source] = sender
                if route.target is not None and self._random.random() >= LOSS_RATE:
                    route.target.sendto(data, self._destinations[route.target])

    def run_flood(self, gateway_port: int, sensor_indexes: list[int]) -> None:
        header = coap.encode_header(coap.NON_CONFIRMABLE, coap.POST, 0, b"")
        while True:
            time.sleep(FLOOD_INTERVAL_S)
            payload = encode_integer(self._random.choice(sensor_indexes))
            hello = coap.Message(coap.POST, {coap.URI_PATH: HELLO_PATH}, payload)
            self._flood_socket.sendto(coap.encode_message(hello, header), (HOST, gateway_port))
