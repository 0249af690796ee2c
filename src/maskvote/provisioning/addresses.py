"""The network addresses of a node."""

import fcntl
import os
import random
import re
import socket
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

from maskvote.errors import InputError

LOOPBACK_HOST = "127.0.0.1"
# Below the ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
LOCAL_PORTS = range(10000, 32000)

_ADDRESS = re.compile(r"(\[[0-9A-Fa-f:.]+\]|(?:[A-Za-z0-9_-]{1,63}\.)*[A-Za-z0-9_-]{1,63}\.?):([0-9]{1,5})")


@dataclass(frozen=True)
class NodeAddresses:
    """`address` is the advertised backhaul; `client_address` is a gateway's radio or a cloud node's API.

    A bind address of None equals the advertised address. Without `metrics_bind_address` none is opened.
    """

    address: str
    client_address: str
    bind_address: str | None = None
    client_bind_address: str | None = None
    metrics_bind_address: str | None = None


def find_address_problem(address: str, is_advertised: bool) -> str | None:
    match = _ADDRESS.fullmatch(address)
    if match is None or not 0 < int(match[2]) < 2**16:
        return "is not HOST:PORT or [IPV6]:PORT with a port from 1 to 65535"
    if is_advertised and match[1] in ("0.0.0.0", "[::]"):
        return "is a wildcard, which other nodes cannot dial; use it as a bind address only"
    return None


def allocate_local_addresses(node_count: int) -> list[NodeAddresses]:
    """Return loopback addresses on ports that are free now, and that no recent call has returned."""
    addresses = [f"{LOOPBACK_HOST}:{port}" for port in _allocate_ports(3 * node_count)]
    return [
        NodeAddresses(addresses[start], addresses[start + 1], metrics_bind_address=addresses[start + 2])
        for start in range(0, len(addresses), 3)
    ]


def _allocate_ports(port_count: int) -> list[int]:
    """Continue after the last port that any process of this user allocated, as recorded in a locked file.

    A port that binds is not enough: its cluster may not have started yet, or its node may be restarting.
    """
    cursor_file = Path(tempfile.gettempdir(), f"maskvote-last-port-{os.getuid()}")
    try:
        with os.fdopen(os.open(cursor_file, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            last_port = int.from_bytes(file.read(2)) or random.SystemRandom().choice(LOCAL_PORTS)
            ports = list(islice(_find_free_ports(last_port + 1), port_count))
            if len(ports) < port_count:
                raise InputError(f"{LOOPBACK_HOST} has fewer than {port_count} free ports; pass --nodes")
            os.pwrite(file.fileno(), ports[-1].to_bytes(2), 0)
    except OSError as error:
        raise InputError(f"{cursor_file}: cannot allocate ports: {error.strerror}; pass --nodes") from error
    return ports


def _find_free_ports(first_port: int) -> Iterator[int]:
    offset = (first_port - LOCAL_PORTS.start) % len(LOCAL_PORTS)
    for port in (*LOCAL_PORTS[offset:], *LOCAL_PORTS[:offset]):
        with socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagram:
            try:
                stream.bind((LOOPBACK_HOST, port))
                datagram.bind((LOOPBACK_HOST, port))
            except OSError:
                continue
        yield port
