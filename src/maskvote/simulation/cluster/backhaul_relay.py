"""A TCP relay that delays, throttles and partitions backhaul links without privileges."""

import asyncio
import contextlib
from collections import defaultdict
from functools import partial

from maskvote.protocol.config import split_address
from maskvote.simulation.cluster.network_clock import NetworkClock
from maskvote.simulation.scenario import BackhaulTable

LOOPBACK_HOST = "127.0.0.1"
TCP_SEGMENT_SIZE_BYTES = 1448
UNTHROTTLED_CHUNK_SIZE_BYTES = 2**18
MAX_CHUNKS_IN_FLIGHT = 256


class BackhaulRelay:
    """A partition holds bytes back silently, as lost packets do: neither end sees a reset until it heals."""

    def __init__(self, backhaul: BackhaulTable, clock: NetworkClock) -> None:
        self._backhaul, self._clock = backhaul, clock
        self._partitioned: set[str] = set()
        self._healed = asyncio.Event()
        self._idle_from_s: defaultdict[tuple[str, str], float] = defaultdict(float)
        self._servers: list[asyncio.Server] = []
        self._tasks: set[asyncio.Task[None]] = set()

    async def open_route(self, source: str, destination: str, address: str) -> str:
        """Return the address at which `source` reaches `destination`, which listens on `address`."""

        def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            task = asyncio.create_task(relay(reader, writer))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

        relay = partial(self._relay_connection, source, destination, address)
        server = await asyncio.start_server(accept, LOOPBACK_HOST, 0)
        self._servers.append(server)
        return f"{LOOPBACK_HOST}:{server.sockets[0].getsockname()[1]}"

    def set_partitioned(self, node: str, is_partitioned: bool) -> None:
        if is_partitioned:
            self._partitioned.add(node)
        elif node in self._partitioned:
            self._partitioned.remove(node)
            self._healed.set()
            self._healed = asyncio.Event()

    async def close(self) -> None:
        for server in self._servers:
            server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _wait_until_connected(self, *nodes: str) -> None:
        while not self._partitioned.isdisjoint(nodes):
            await self._healed.wait()

    async def _relay_connection(
        self,
        source: str,
        destination: str,
        address: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await self._wait_until_connected(source, destination)
            far_reader, far_writer = await asyncio.open_connection(*split_address(address))
            with contextlib.closing(far_writer):
                await asyncio.gather(
                    self._relay_direction(source, destination, reader, far_writer),
                    self._relay_direction(destination, source, far_reader, writer),
                )

    async def _relay_direction(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        clock = self._clock
        ends = ((sender, "transmit"), (receiver, "receive"))
        lines = [end for end in ends if end[0].startswith("gateway")]
        bit_rate = self._backhaul.bits_per_second if lines else None
        delay_s = self._backhaul.round_trip_ms / 2000 if lines else 0.0
        # A chunk takes 10 ms at most (or one segment), so that a gateway's links share its line fairly.
        chunk_size_bytes = max(TCP_SEGMENT_SIZE_BYTES, int(bit_rate / 800)) if bit_rate else 0
        in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_CHUNKS_IN_FLIGHT)

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while chunk := await reader.read(chunk_size_bytes or UNTHROTTLED_CHUNK_SIZE_BYTES):
                    if bit_rate:
                        await clock.sleep(self._reserve_lines(lines, 8 * len(chunk) / bit_rate))
                    await in_flight.put((clock.get_time_s() + delay_s, chunk))
            await in_flight.put((clock.get_time_s() + delay_s, b""))

        reading = asyncio.create_task(read_chunks())
        try:
            while True:
                arrival_s, chunk = await in_flight.get()
                if delay_s:
                    await clock.sleep(arrival_s - clock.get_time_s())
                await self._wait_until_connected(sender, receiver)
                if not chunk or writer.is_closing():
                    break
                writer.write(chunk)
                await writer.drain()
        except OSError:
            pass
        finally:
            reading.cancel()
            writer.close()

    def _reserve_lines(self, lines: list[tuple[str, str]], duration_s: float) -> float:
        """Queue a transmission on each (gateway, direction) of `lines`; return the seconds until it ends."""
        now_s = self._clock.get_time_s()
        for line in lines:
            self._idle_from_s[line] = max(now_s, self._idle_from_s[line]) + duration_s
        return max(self._idle_from_s[line] for line in lines) - now_s
