import asyncio
import select
import socket
import sys
from contextlib import ExitStack

import pytest

from maskvote.errors import InputError
from maskvote.runtime.sockets import DatagramListener, bind_sockets, connect_socket, send_reply

NEEDS_IPV6 = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="no IPv6")
WILDCARDS = ["0.0.0.0", pytest.param("[::]", marks=NEEDS_IPV6)]


@pytest.mark.parametrize("host", WILDCARDS)
def test_wildcard_listener_accepts_ipv4(host):
    (listener,) = bind_sockets(f"{host}:0", socket.SOCK_STREAM, "bind_address")
    listener.listen()
    port = listener.getsockname()[1]
    with listener, socket.create_connection(("127.0.0.1", port), timeout=30):
        assert select.select([listener], [], [], 30)[0]
        with pytest.raises(InputError, match=r"bind_address = .*already running"):
            bind_sockets(f"127.0.0.1:{port}", socket.SOCK_STREAM, "bind_address")


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has 127.0.0.2 by default")
@pytest.mark.parametrize("host", WILDCARDS)
def test_reply_leaves_from_the_address_that_was_asked(host):
    listener = DatagramListener(f"{host}:0", "radio_bind_address")
    with listener.sockets[0], socket.socket(type=socket.SOCK_DGRAM) as client:
        client.bind(("127.0.0.1", 0))
        client.settimeout(30)
        for destination_host in ("127.0.0.2", "127.0.0.3"):
            destination = (destination_host, listener.sockets[0].getsockname()[1])
            client.sendto(b"request", destination)
            select.select(listener.sockets, [], [], 30)
            ((data, route),) = listener.read_datagrams(100, 10)
            send_reply(data.upper(), route)
            assert client.recvfrom(100) == (b"REQUEST", destination)


def test_dialer_resolves_each_time_and_passes_a_silent_address():
    async def dial_ports(answers):
        async def resolve_host(*_, **__):
            return [
                (socket.AF_INET, socket.SOCK_STREAM, 0, "", entry.getsockname()) for entry in answers.pop(0)
            ]

        asyncio.get_running_loop().getaddrinfo, peers = resolve_host, []
        while answers:
            with await asyncio.wait_for(connect_socket("cloud.invalid:1"), 30) as connection:
                peers.append(connection.getpeername())
        return peers

    with ExitStack() as resources:
        silent, first, second = (
            resources.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0)) for _ in range(3)
        )
        resources.enter_context(socket.create_connection(silent.getsockname()))  # This fills its backlog.
        assert asyncio.run(dial_ports([[first], [silent, second]])) == [
            first.getsockname(),
            second.getsockname(),
        ]
