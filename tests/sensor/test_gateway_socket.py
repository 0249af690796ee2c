"""The resolver is a mock, and every address is a socket of the test."""

import asyncio
import socket
from collections import Counter
from contextlib import ExitStack

import pytest

from maskvote.errors import InputError
from maskvote.sensor.config import GatewayAddress
from maskvote.sensor.gateway_socket import GatewaySocket, SocketAddress
from maskvote.sensor.state import decode_row, encode_row


@pytest.fixture
def servers():
    with ExitStack() as resources:
        servers = [resources.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(3)]
        for server in servers:
            server.bind(("127.0.0.1", 0))
        yield servers


def test_a_name_may_fail_to_resolve_have_a_dead_address_and_move(monkeypatch, caplog, servers):
    records, replies = [], []

    def resolve_name(host, port, type, flags):
        if flags or not records:
            raise socket.gaierror("Name or service not known")
        return [(socket.AF_INET, type, 0, "", server.getsockname()) for server in records]

    async def send_until_reply(link, expected):
        async with asyncio.timeout(30):
            while expected not in replies:
                link.send_datagram(b"request")
                await asyncio.sleep(0.02)

    async def run_scenario(dead, first, second):
        for server, name in ((first, b"first"), (second, b"second")):
            asyncio.get_running_loop().add_reader(
                server, lambda server=server, name=name: server.sendto(name, server.recvfrom(99)[1])
            )
        link = GatewaySocket(GatewayAddress(7, "gateway.invalid:5683"), 1024, replies.append, Counter())
        async with asyncio.timeout(30):
            while "cannot resolve" not in caplog.text:
                await asyncio.sleep(0.01)
        records[:] = [dead, first]
        await send_until_reply(link, b"first")
        asyncio.get_running_loop().remove_reader(first)
        records[:] = [second]
        await send_until_reply(link, b"second")
        link.close()

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    asyncio.run(run_scenario(*servers))
    assert caplog.text.count("gateway 7: cannot resolve 'gateway.invalid'") == 1


def test_a_name_that_can_never_resolve_is_an_input_error():
    async def open_socket():
        GatewaySocket(GatewayAddress(7, "a..b:5683"), 1024, print, Counter())

    with pytest.raises(InputError, match=r"gateway 7: address = 'a\.\.b:5683'"):
        asyncio.run(open_socket())


@pytest.mark.parametrize("is_restarted", [False, True])
def test_unanswered_requests_visit_every_address_and_a_late_reply_selects_its_own(
    monkeypatch, servers, is_restarted
):
    def resolve_name(host, port, type, flags):
        if flags:
            raise socket.gaierror("Name or service not known")
        return [(socket.AF_INET, type, 0, "", server.getsockname()) for server in servers]

    async def run_scenario():
        requests, replies, addresses, link = asyncio.Queue(), asyncio.Queue(), [], None
        for index, server in enumerate(servers):
            asyncio.get_running_loop().add_reader(
                server, lambda index=index: requests.put_nowait((index, servers[index].recvfrom(99)[1]))
            )
        for count in range(7):
            if link is None or is_restarted:
                if link is not None:
                    link.close()
                gateway = GatewayAddress(7, "gateway.invalid:5683")
                link = GatewaySocket(gateway, 1024, replies.put_nowait, Counter(), addresses)
            link.send_datagram(b"request")
            index, source = await requests.get()
            assert index == count % 3
            while link._is_resolving:
                await asyncio.sleep(0.01)
            addresses = decode_row(encode_row(link.addresses), list[SocketAddress])
        servers[2].sendto(b"reply", source)
        await replies.get()
        link.send_datagram(b"request")
        assert (await requests.get())[0] == 2
        link.close()

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    asyncio.run(asyncio.wait_for(run_scenario(), 60))
