import asyncio
import contextlib
import os
import time

import pytest

from maskvote.protocol.config import split_address
from maskvote.simulation.cluster.backhaul_relay import BackhaulRelay
from maskvote.simulation.cluster.network_clock import NetworkClock
from maskvote.simulation.cluster.shared_state import SharedState
from maskvote.simulation.scenario import BackhaulTable


@contextlib.asynccontextmanager
async def connect_to_echo_server(backhaul, peers):
    """Yield the relay, and one (reader, writer) from gateway-0 to each of `peers`."""

    async def echo_bytes(reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(4096):
                writer.write(data)

    relay = BackhaulRelay(backhaul, NetworkClock(SharedState(), backhaul))
    async with await asyncio.start_server(echo_bytes, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        routes = [await relay.open_route("gateway-0", peer, address) for peer in peers]
        streams = [await asyncio.open_connection(*split_address(route)) for route in routes]
        yield relay, streams
        for _, writer in streams:
            writer.close()
        await relay.close()


def test_links_of_one_gateway_share_its_bit_rate():
    async def measure_transfer():
        data, started_s = os.urandom(10_000), time.monotonic()
        backhaul = BackhaulTable(bits_per_second=400_000, real_time=True)
        async with connect_to_echo_server(backhaul, ["cloud-0", "cloud-1"]) as (_, streams):
            for _, writer in streams:
                writer.write(data)
            assert [await reader.readexactly(len(data)) for reader, _ in streams] == [data, data]
        return time.monotonic() - started_s

    assert asyncio.run(measure_transfer()) >= 8 * 20_000 / 400_000


def test_partition_silences_only_its_nodes_links_until_it_heals():
    async def run_partition():
        async with connect_to_echo_server(BackhaulTable(), ["cloud-0", "cloud-1"]) as (relay, streams):
            relay.set_partitioned("cloud-0", True)
            for _, writer in streams:
                writer.write(b"ping")
            assert await streams[1][0].readexactly(4) == b"ping"
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(streams[0][0].read(1), 0.2)
            relay.set_partitioned("cloud-0", False)
            assert await streams[0][0].readexactly(4) == b"ping"

    asyncio.run(run_partition())
