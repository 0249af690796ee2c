"""Brings the versions that gateways on other machines hold to the machine of the cloud nodes."""

import asyncio
import socket
import struct
import time
from collections.abc import Callable

import numpy as np

PORT = 6900
MESSAGE = struct.Struct("<II")  # gateway index and version number


def connect_version_sender(cloud_host: str) -> Callable[[int, int], None]:
    connection = socket.create_connection((cloud_host, PORT))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    return lambda gateway, number: connection.sendall(MESSAGE.pack(gateway, number))


def receive_versions(cloud_host: str, held_versions: np.ndarray) -> None:
    """Each row gets the time of its arrival, which includes half a round trip, but no other clock's error."""

    async def read_messages(reader: asyncio.StreamReader, _: asyncio.StreamWriter) -> None:
        while True:
            gateway, number = MESSAGE.unpack(await reader.readexactly(MESSAGE.size))
            held_versions[gateway] = number, time.monotonic()

    async def serve() -> None:
        await (await asyncio.start_server(read_messages, cloud_host, PORT)).serve_forever()

    asyncio.run(serve())
