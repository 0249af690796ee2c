"""UDP sockets that send to, and receive from, a multicast or broadcast address."""

import socket
import struct
from contextlib import ExitStack
from ipaddress import IPv4Address, IPv6Address
from typing import Any

from maskvote.protocol.broadcast_address import parse_broadcast_address


def send_broadcast(sockets: list[socket.socket], data: bytes, address: str) -> None:
    """Send from the one of the bound `sockets` that suits `address`. Raise OSError if that fails."""
    _, family, target = _resolve_address(address)
    udp_socket = next((item for item in sockets if item.family == family), sockets[0])
    if udp_socket.family == socket.AF_INET6 and family == socket.AF_INET:  # `[::]` also serves IPv4.
        target = f"::ffff:{target[0]}", target[1]
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, True)
    try:
        udp_socket.sendto(data, target)
    finally:  # Otherwise a request with a forged source could have its reply broadcast.
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, False)


def open_broadcast_receiver(address: str) -> socket.socket:
    """Return a non-blocking socket for the datagrams to `address`. Raise OSError if that fails."""
    host, family, target = _resolve_address(address)
    with ExitStack() as opened:
        receiver = opened.enter_context(socket.socket(family, socket.SOCK_DGRAM))
        receiver.setblocking(False)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        receiver.bind(target)
        if host.is_multicast and family == socket.AF_INET6:
            membership = host.packed + struct.pack("@I", target[3])
            receiver.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, membership)
        elif host.is_multicast:  # The routing table selects the interface.
            receiver.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, host.packed + bytes(4))
        opened.pop_all()
    return receiver


def _resolve_address(address: str) -> tuple[IPv4Address | IPv6Address, socket.AddressFamily, Any]:
    host, port = parse_broadcast_address(address)
    results = socket.getaddrinfo(str(host), port, type=socket.SOCK_DGRAM, flags=socket.AI_NUMERICHOST)
    return host, results[0][0], results[0][4]
