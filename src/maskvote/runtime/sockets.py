"""Listening and dialing on addresses that may be host names, wildcards, IPv4 or IPv6."""

import asyncio
import errno
import socket
import sys
from contextlib import ExitStack, suppress
from typing import Any

import aiohappyeyeballs

from maskvote.errors import InputError
from maskvote.protocol.config import split_address

WILDCARD_HOSTS = ("0.0.0.0", "::")
CONNECTION_ATTEMPT_DELAY_S = 0.25  # RFC 8305, section 5
IP_PKTINFO = getattr(socket, "IP_PKTINFO", 26 if sys.platform == "darwin" else 8)  # Python 3.11 lacks it.

# The socket that received a datagram, the sender's address, and the ancillary data of a reply.
ReplyRoute = tuple[socket.socket, Any, tuple[tuple[int, int, bytes], ...]]


def bind_sockets(address: str, socket_type: socket.SocketKind, field_name: str) -> list[socket.socket]:
    """Bind each local address of the host in `address`. `[::]` also accepts IPv4.

    Raise InputError, which names the setting `field_name`, if a port is in use or no address is local.
    """
    try:
        results = socket.getaddrinfo(*split_address(address), type=socket_type)
        sockets, failure = [], OSError("the host has no address")
        with ExitStack() as opened:
            for family, _, protocol, _, socket_address in dict.fromkeys(results):
                try:
                    bound = _bind_socket(family, socket_type, protocol, socket_address)
                    sockets.append(opened.enter_context(bound))
                except OSError as error:
                    if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                        raise
                    failure = error
            if not sockets:
                raise failure
            opened.pop_all()
    except (OSError, UnicodeError) as error:  # A host name is encoded with IDNA.
        is_in_use = isinstance(error, OSError) and error.errno == errno.EADDRINUSE
        hint = "; is the node already running?" if is_in_use else ""
        raise InputError(f"{field_name} = {address!r}: cannot listen: {error}{hint}") from error
    return sockets


def _bind_socket(family: int, socket_type: int, protocol: int, socket_address: Any) -> socket.socket:
    with ExitStack() as opened:
        listener = opened.enter_context(socket.socket(family, socket_type, protocol))
        listener.setblocking(False)
        if socket_type == socket.SOCK_STREAM:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        if family == socket.AF_INET6:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, False)
        listener.bind(socket_address)
        opened.pop_all()
    return listener


async def connect_socket(address: str) -> socket.socket:
    """Resolve `address` anew, and return the first connection to any result: one of them may be silent."""
    results = await asyncio.get_running_loop().getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(results, happy_eyeballs_delay=CONNECTION_ATTEMPT_DELAY_S)


class DatagramListener:
    """UDP sockets whose replies leave from the address that the request was sent to.

    On a wildcard address the kernel would choose the source by route, and the peer would drop such a reply.
    """

    def __init__(self, address: str, field_name: str) -> None:
        self.sockets = bind_sockets(address, socket.SOCK_DGRAM, field_name)
        first = self.sockets[0]
        self._is_wildcard = first.getsockname()[0] in WILDCARD_HOSTS
        if self._is_wildcard and first.family == socket.AF_INET6:
            first.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, True)
        elif self._is_wildcard:
            first.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, True)

    def read_datagrams(self, size_bytes: int, max_count: int) -> list[tuple[bytes, ReplyRoute]]:
        """Return up to `max_count` waiting datagrams of each socket, truncated to `size_bytes`."""
        datagrams: list[tuple[bytes, ReplyRoute]] = []
        for udp_socket in self.sockets:
            with suppress(OSError):
                for _ in range(max_count):
                    if self._is_wildcard:
                        data, ancillary, _, peer = udp_socket.recvmsg(size_bytes, socket.CMSG_SPACE(20))
                        datagrams.append((data, (udp_socket, peer, tuple(map(_select_source, ancillary)))))
                    else:
                        data, peer = udp_socket.recvfrom(size_bytes)
                        datagrams.append((data, (udp_socket, peer, ())))
        return datagrams


def send_reply(data: bytes, route: ReplyRoute) -> None:
    udp_socket, peer, ancillary = route
    udp_socket.sendmsg((data,), ancillary, 0, peer)


def _select_source(packet_info: tuple[int, int, bytes]) -> tuple[int, int, bytes]:
    """Keep the local address of an in_pktinfo or in6_pktinfo, and let routing choose the interface."""
    level, kind, data = packet_info
    return level, kind, bytes(4) + data[4:] if level == socket.IPPROTO_IP else data[:16] + bytes(4)
