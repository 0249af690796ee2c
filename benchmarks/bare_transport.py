"""The floor of the commit latency: one round's messages over TLS, between as many processes, with no logic.

The leader runs the round's six exchanges (two passes, replication, witnesses, co-signature, fan-out) with
peers that only answer with the requested number of bytes. Message sizes are those of a real round.

    python benchmarks/bare_transport.py --sensors 200000 --gateways 400

With `--relay`, the followers pass on four fifths of the exchanges with the gateways.

On separate machines, start `--role leader --address 0.0.0.0:PORT` once, and then, with the leader's address,
`--role follower` twice and `--role gateways --first I --count N` until every gateway runs.
"""

import argparse
import asyncio
import datetime
import json
import multiprocessing
import os
import resource
import socket
import ssl
import struct
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.cloud.gateways.fan_out import BATCH_SIZE
from maskvote.protocol.config import split_address
from maskvote.protocol.registry import get_quorum_size
from maskvote.runtime.framing import FrameReader

REQUEST = struct.Struct("<I?")  # reply size, and whether the request is synced to disk first
REPLY = struct.Struct("<d")  # the peer's Unix time
RELAYED = struct.Struct("<II")  # gateway index, and the size of the request or reply that follows
RELAY_MARK = b"relayed!"  # starts a batch of requests or of replies
HELLO = struct.Struct("<i")  # gateway index, negative for a follower
SMALL_MESSAGE_BYTES, HEADER_BYTES = 64, 340


class FrameConnection(asyncio.Protocol):
    """Calls `on_message(connection, data)` for each frame."""

    def __init__(self, on_message, on_close=None):
        self.on_message, self.on_close, self.reader = on_message, on_close, FrameReader(2**30)

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, _):
        if self.on_close:
            self.on_close()

    def data_received(self, data):
        for frame in self.reader.read_frames(data):
            self.on_message(self, frame)

    def send(self, data):
        self.transport.write(len(data).to_bytes(4) + data)


class FrameTransport:
    """Length-prefixed frames, as on the backhaul."""

    async def listen(self, listener, context, on_message):
        loop = asyncio.get_running_loop()
        return await loop.create_server(
            lambda: FrameConnection(on_message), sock=listener, ssl=context, backlog=4096
        )

    async def run_client(self, address, context, hello, on_message):
        closed = asyncio.Event()
        _, connection = await asyncio.get_running_loop().create_connection(
            lambda: FrameConnection(on_message, closed.set), *address, ssl=context
        )
        connection.send(hello)
        await closed.wait()


def create_server_context(directory):
    key, name = Ed25519PrivateKey.generate(), x509.Name.from_rfc4514_string("CN=benchmark")
    now = datetime.datetime.now(datetime.UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now + datetime.timedelta(days=1))
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path = Path(directory) / "server.pem"
    path.write_bytes(builder.sign(key, None).public_bytes(pem) + key_pem)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    return context


def get_relay_index(gateway):
    """Return the follower that relays for `gateway`, or None for the leader's own share."""
    return (0, 1, 0, 1, None)[gateway % 5]


def encode_batch(messages):
    return b"".join([RELAY_MARK, *(RELAYED.pack(index, len(data)) + data for index, data in messages)])


def iterate_batch(batch):
    offset = len(RELAY_MARK)
    while offset < len(batch):
        index, size_bytes = RELAYED.unpack_from(batch, offset)
        offset += RELAYED.size + size_bytes
        yield index, batch[offset - size_bytes : offset]


class BareRelay:
    """A follower's connections to its gateways."""

    def __init__(self):
        self.gateways, self.indexes, self.replies, self.leader = {}, {}, [], None

    def forward_requests(self, leader, batch):
        self.leader = leader
        for index, request in iterate_batch(batch):
            self.gateways[index].send(request)

    def handle_message(self, connection, data):
        if connection not in self.indexes:
            (self.indexes[connection],) = HELLO.unpack(data)
            self.gateways[self.indexes[connection]] = connection
            return
        self.replies.append((self.indexes[connection], data))
        if len(self.replies) == BATCH_SIZE:
            self.send_replies()
        elif len(self.replies) == 1:
            asyncio.get_running_loop().call_soon(self.send_replies)

    def send_replies(self):
        if self.replies:
            self.leader.send(encode_batch(self.replies))
            self.replies = []


def run_peer(transport, address, index, directory, relay=None):
    """`relay` is a follower's (listener, gateway count). Followers have the indexes -1 and -2."""
    os.nice(5 if index >= 0 else 0)  # As in the simulator, gateways yield to cloud nodes.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # Handshakes are not timed.
    bare_relay = BareRelay()
    with tempfile.TemporaryFile(dir=directory) as file:

        def answer_request(connection, request):
            if request.startswith(RELAY_MARK):
                bare_relay.forward_requests(connection, request)
                return
            reply_size_bytes, is_synced = REQUEST.unpack_from(request)
            if is_synced:
                os.pwrite(file.fileno(), request, 0)
                os.fdatasync(file.fileno())
            connection.send(REPLY.pack(time.time()).ljust(reply_size_bytes))

        async def serve():
            if relay is not None:
                server_context = create_server_context(tempfile.mkdtemp(dir=directory))
                bare_relay.server = await transport.listen(
                    relay[0], server_context, bare_relay.handle_message
                )
                while len(bare_relay.gateways) < relay[1]:
                    await asyncio.sleep(0.05)
            await transport.run_client(address, context, HELLO.pack(index), answer_request)

        uvloop.run(serve())


class Leader:
    """A relayed gateway is represented by its index, and every other peer by its connection."""

    def __init__(self, arguments):
        self.arguments, self.gateways, self.followers, self.waiters = arguments, {}, [], {}
        self.relays = {}
        for index in range(arguments.gateways if arguments.relay else 0):
            if get_relay_index(index) is not None:
                self.gateways[index], self.waiters[index] = index, []

    def handle_message(self, connection, data):
        if connection in self.waiters:
            for peer, reply in iterate_batch(data) if data.startswith(RELAY_MARK) else [(connection, data)]:
                self.waiters[peer].pop(0)(REPLY.unpack_from(reply)[0])
            return
        self.waiters[connection] = []
        (index,) = HELLO.unpack(data)
        if index < 0:
            self.followers.append(connection)
            self.relays[-1 - index] = connection
        else:
            self.gateways[index] = connection

    async def exchange_messages(self, peers, request_bytes, reply_bytes, required_count, is_synced=False):
        """Return the peers' times of receipt, once `required_count` have answered."""
        times_s, done = [], asyncio.Event()

        def record_reply(time_s):
            times_s.append(time_s)
            if len(times_s) == required_count:
                done.set()

        sizes = (
            np.broadcast_to(size, len(peers)).astype(int).tolist() for size in (request_bytes, reply_bytes)
        )
        batches = {}
        for peer, request_size, reply_size in zip(peers, *sizes, strict=True):
            self.waiters[peer].append(record_reply)
            request = REQUEST.pack(reply_size, is_synced and self.arguments.fsync).ljust(request_size)
            if not isinstance(peer, int):
                peer.send(request)
                continue
            relay = self.relays[get_relay_index(peer)]
            batches.setdefault(relay, []).append((peer, request))
            if len(batches[relay]) == BATCH_SIZE:
                relay.send(encode_batch(batches.pop(relay)))
        for relay, batch in batches.items():
            relay.send(encode_batch(batch))
        await done.wait()
        return times_s

    async def run_round(self, sizes):
        options, small = self.arguments, SMALL_MESSAGE_BYTES
        gateways, count = [self.gateways[index] for index in range(len(sizes))], len(sizes)
        voter_counts, served_counts = 0.6 * sizes, sizes + np.roll(sizes, 1)
        summary_bytes = small + sizes / 8 + options.summary_bytes * sizes / sizes.sum()
        tally_bytes = options.tally_bytes + sizes / 8 + options.tally_bytes_per_voter * voter_counts
        update_bytes = options.update_bytes + options.update_bytes_per_sensor * served_counts
        started_s = time.time()
        await self.exchange_messages(gateways, small, summary_bytes, count)
        await self.exchange_messages(gateways, options.probe_bytes + sizes / 8, tally_bytes, count)
        await self.exchange_messages(
            self.followers, options.entry_bytes_per_sensor * sizes.sum(), small, 1, True
        )
        await self.exchange_messages(gateways, HEADER_BYTES, small, get_quorum_size(count), True)
        await self.exchange_messages(self.followers, small, 2 * small, 1)
        return np.array(await self.exchange_messages(gateways, update_bytes, small, count, True)) - started_s

    async def run_rounds(self, transport, listener, directory):
        options = self.arguments
        self.server = await transport.listen(listener, create_server_context(directory), self.handle_message)
        async with asyncio.timeout(300):
            while len(self.gateways) < options.gateways or len(self.followers) < 2:
                await asyncio.sleep(0.05)
        shares = np.random.default_rng(0).lognormal(0, 1, options.gateways)
        latencies_s, started_cpu_s = [], time.process_time()
        for _ in range(options.rounds):
            await asyncio.sleep(0.2)
            latencies_s.append(await self.run_round(shares / shares.sum() * options.sensors))
        p50, p99, maximum = np.percentile(latencies_s, [50, 99, 100]).round(4).tolist()
        cpu_s = round((time.process_time() - started_cpu_s) / options.rounds, 4)
        print(json.dumps({"p50": p50, "p99": p99, "max": maximum, "leader_cpu_s_per_round": cpu_s}))


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--role", choices=["all", "leader", "follower", "gateways"], default="all")
    parser.add_argument("--address", default="127.0.0.1:0")
    parser.add_argument("--fsync", action="store_true", help="peers sync what a real round must sync")
    parser.add_argument("--relay", action="store_true", help="followers relay; only with --role all")
    parser.add_argument("--directory", help="where the peers write, with --fsync")
    integer_options = {"sensors": 200_000, "gateways": 400, "rounds": 20, "first": 0, "count": 0} | {
        "summary-bytes": 400_000,
        "probe-bytes": 15_000,
        "tally-bytes": 3700,
        "tally-bytes-per-voter": 8,
        "entry-bytes-per-sensor": 6,
        "update-bytes": 7000,
        "update-bytes-per-sensor": 4,
    }
    for name, default in integer_options.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    if arguments.relay and arguments.role != "all":
        parser.error(f"--relay needs --role all, not {arguments.role}")
    return arguments


def run_benchmark(transport):
    arguments = parse_arguments()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    address, listener = split_address(arguments.address), None
    if arguments.role in ("all", "leader"):
        listener = socket.create_server(address, backlog=4096)
        address = listener.getsockname()
    indexes = {
        "all": [-1, -2, *range(arguments.gateways)],
        "leader": [],
        "follower": [-1],
        "gateways": range(arguments.first, arguments.first + arguments.count),
    }[arguments.role]
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        context = multiprocessing.get_context("fork")
        routes = {index: get_relay_index(index) for index in indexes if index >= 0 and arguments.relay}
        relays = [socket.create_server((address[0], 0), backlog=4096) for _ in range(2 * arguments.relay)]
        peers = []
        for index in indexes:
            target = address if routes.get(index) is None else relays[routes[index]].getsockname()
            is_relay = arguments.relay and index < 0
            relay = (relays[-1 - index], list(routes.values()).count(-1 - index)) if is_relay else None
            peer_arguments = (transport, target, index, directory, relay)
            peers.append(context.Process(target=run_peer, args=peer_arguments, daemon=True))
        for peer in peers:
            peer.start()
        if listener is not None:
            uvloop.run(Leader(arguments).run_rounds(transport, listener, directory))
        for peer in peers:
            if listener is not None:
                peer.kill()
            peer.join()


if __name__ == "__main__":
    run_benchmark(FrameTransport())
