"""A cloud node's Links on uvloop, against TLS clients on the loopback interface."""

import asyncio
import itertools
import os
import select
import socket
import ssl
import time
from contextlib import suppress
from datetime import timedelta
from types import SimpleNamespace

import pytest
import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.protocol.backhaul_messages import (
    Resignation,
    RoundKey,
    SummaryReport,
    UncountedVotes,
    VersionSignature,
)
from maskvote.protocol.cluster_versions import CLUSTER_VERSION, get_alpn_protocol
from maskvote.protocol.config import NodeConfig, split_address
from maskvote.protocol.keys import Identity
from maskvote.provisioning.addresses import allocate_local_addresses
from maskvote.provisioning.authority import create_authority, write_credentials
from maskvote.runtime import handshake_queue, links
from maskvote.runtime.credentials import create_tls_context, load_credentials
from maskvote.runtime.framing import KEEPALIVE_FRAME, encode_frame
from maskvote.runtime.host import Host
from maskvote.runtime.redial_backoff import MIN_REDIAL_DELAY_S, DialResult
from maskvote.runtime.shell import LoopClock
from maskvote.runtime.store import SqliteStore
from maskvote.runtime.tls_connection import TlsClientConnection

CURRENT_PROTOCOL = get_alpn_protocol(CLUSTER_VERSION)


class RecordingNode:
    def __init__(self):
        self.peers, self.messages = [], []

    def is_authorized(self, identity):
        return identity.name == "gateway-0"

    def handle_connect(self, identity):
        self.peers.append(identity.name)

    def handle_disconnect(self, peer):
        self.peers.remove(peer)

    def handle_message(self, peer, message):
        self.messages.append(message)


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


async def connect_client(
    directory, client_name, link_timeout_s=60.0, protocol=CURRENT_PROTOCOL, is_connected=True
):
    """Return the server's host and node, and the client's stream writer."""
    authority = create_authority(directory / "authority", {}, {})
    address = allocate_local_addresses(1)[0].address

    def create_config(name):
        (directory / name).mkdir()
        write_credentials(
            authority, Identity(name, 0), Ed25519PrivateKey.generate(), directory / name, "node"
        )
        return NodeConfig(
            format=1,
            cluster_id=authority.config.cluster_id,
            bind_address=address,
            cloud_addresses=(address,) * 3,
            root_certificate_file=directory / name / "root.crt",
            certificate_file=directory / name / "node.crt",
            private_key_file=directory / name / "node.key",
            link_timeout_s=link_timeout_s,
        )

    transport, clock = links.Links(create_config("cloud-0"), "cloud", None, None), LoopClock(time.monotonic)
    host = Host(SqliteStore(directory / "state"), transport, clock, clock, lambda *_: None)
    node = RecordingNode()
    await transport.start(host, node)
    node.client_config = create_config(client_name)
    if not is_connected:
        return host, node, None
    context = create_tls_context(node.client_config, is_server=False)
    context.set_alpn_protocols([protocol])
    node.client_reader, writer = await asyncio.open_connection(*split_address(address), ssl=context)
    return host, node, writer


@pytest.mark.parametrize(
    "frame",
    [encode_frame(VersionSignature(1, 0, b"")), b"\xff\xff\xff\xff", b"\0\0\0\1\xc1"],
    ids=["cloud_message", "oversized", "not_msgpack"],
)
def test_malformed_frame_ends_the_session(tmp_path, frame):
    async def run_client():
        host, node, writer = await connect_client(tmp_path, "gateway-0")
        writer.write(encode_frame(UncountedVotes([])))
        await wait_until(lambda: node.messages)
        writer.write(frame)
        await wait_until(lambda: host.counters["rejected_malformed_message"])
        assert (node.peers, node.messages) == ([], [UncountedVotes([])])

    uvloop.run(run_client())


def test_unauthorized_certificate_delivers_no_message(tmp_path):
    async def run_client():
        host, node, writer = await connect_client(tmp_path, "gateway-1")
        with suppress(RuntimeError):  # uvloop raises if the server has already closed the connection.
            writer.write(encode_frame(UncountedVotes([])))
        await wait_until(lambda: host.counters["rejected_unauthorized_peer"])
        assert (node.peers, node.messages) == ([], [])

    uvloop.run(run_client())


def test_incompatible_release_is_refused_by_name(tmp_path, caplog):
    async def run_client():
        host, node, _ = await connect_client(tmp_path, "gateway-0", protocol="maskvote/2")
        await wait_until(lambda: host.counters["rejected_incompatible_release"])
        assert node.peers == []

    uvloop.run(run_client())
    assert "gateway-0 runs an incompatible release" in caplog.text


@pytest.mark.parametrize(("active_version", "is_admitted"), [(5, True), (6, False)])
def test_gateway_of_the_previous_release_is_admitted_until_finalize(tmp_path, active_version, is_admitted):
    async def run_client():
        host, node, _ = await connect_client(tmp_path, "gateway-0", is_connected=False)
        host.versions.activate_version(active_version)
        context = create_tls_context(node.client_config, is_server=False)
        context.set_alpn_protocols(["maskvote/7"])
        _, writer = await asyncio.open_connection(
            *split_address(node.client_config.bind_address), ssl=context
        )
        await wait_until(lambda: node.peers or host.counters["rejected_incompatible_release"])
        assert node.peers == ["gateway-0"] * is_admitted
        assert host.versions.is_incompatible("gateway-0") != is_admitted
        assert host.versions.get_release("gateway-0") == "0.5.0"
        writer.close()

    uvloop.run(run_client())


def test_peer_that_sends_keepalives_but_does_not_read_is_disconnected(tmp_path, monkeypatch):
    monkeypatch.setitem(links.MAX_FRAME_SIZE_BYTES, "gateway", 2**20)

    async def run_client():
        host, node, writer = await connect_client(tmp_path, "gateway-0", link_timeout_s=2.0)
        await wait_until(lambda: node.peers)

        def exchange_frames():
            if node.peers:
                writer.write(KEEPALIVE_FRAME)
                host.send("gateway-0", bytes(2**18))
            return not node.peers

        await wait_until(exchange_frames)
        assert host.counters["rejected_unread_messages"] == 1

    uvloop.run(run_client())


def test_frame_for_a_gateway_travels_in_small_tls_records(tmp_path):
    record_sizes = []

    async def run_client():
        host, node, writer = await connect_client(tmp_path, "gateway-0")
        await wait_until(lambda: node.peers)
        writer.transport.pause_reading()
        tls = writer.get_extra_info("ssl_object")
        host.send("gateway-0", bytes(20_000))

        def read_records():
            with suppress(ssl.SSLWantReadError):
                record_sizes.append(len(tls.read(2**16)))  # One call returns one record at most.
            return sum(record_sizes) > 20_000

        await wait_until(read_records)

    uvloop.run(run_client())
    assert max(record_sizes) == links.GATEWAY_RECORD_SIZE_BYTES


def test_large_frames_pass_in_both_directions_beside_failed_handshakes(tmp_path, monkeypatch):
    monkeypatch.setattr(links, "DIAL_TIMEOUT_S", 2.0)

    async def run_exchange():
        host, node, writer = await connect_client(tmp_path, "gateway-0")
        address = writer.get_extra_info("peername")[:2]
        silent, garbled = [await asyncio.open_connection(*address) for _ in range(2)]
        garbled[1].write(b"GET / HTTP/1.1\r\n\r\n")
        message = SummaryReport(RoundKey(1, b"", 0), 0, 0, b"", True, bytes(range(256)) * 4096)
        frame = bytes(encode_frame(message))
        writer.write(frame)
        await wait_until(lambda: node.messages == [message])
        host.send("gateway-0", message)
        assert await writer.transport.get_protocol()._stream_reader.readexactly(len(frame)) == frame
        async with asyncio.timeout(30):
            for reader, _ in (garbled, silent):
                with suppress(ConnectionResetError):
                    await reader.read()
        assert node.peers == ["gateway-0"]

    uvloop.run(run_exchange())


def test_large_frame_is_written_in_slices_and_keeps_its_order(tmp_path, monkeypatch):
    messages = [b"first", bytes(range(256)) * (links.MAX_UNSLICED_SIZE_BYTES // 200), b"last"]
    write_sizes, write_records = [], links.Session._write_records

    def record_write(session, data):
        write_sizes.append(len(data))
        write_records(session, data)

    async def run_client():
        host, node, _writer = await connect_client(tmp_path, "gateway-0")
        await wait_until(lambda: node.peers)
        for message in messages:
            host.transport.send(["gateway-0"], message)
        assert len(write_sizes) == 1
        expected = b"".join(map(encode_frame, messages))
        assert await asyncio.wait_for(node.client_reader.readexactly(len(expected)), 30) == expected

    monkeypatch.setattr(links.Session, "_write_records", record_write)
    uvloop.run(run_client())
    assert max(write_sizes) == links.SLICE_SIZE_BYTES


@pytest.mark.parametrize(("start_days", "end_days"), [(400, 800), (-800, -400)], ids=["behind", "ahead"])
def test_session_opens_whatever_the_wall_clock_says(tmp_path, monkeypatch, start_days, end_days):
    monkeypatch.setattr("maskvote.provisioning.authority.CLOCK_SKEW", timedelta(days=-start_days))
    for name in ("ROOT_VALIDITY_DAYS", "CERTIFICATE_VALIDITY_DAYS"):
        monkeypatch.setattr(f"maskvote.provisioning.authority.{name}", end_days)

    async def run_client():
        _, node, writer = await connect_client(tmp_path, "gateway-0")
        writer.write(encode_frame(UncountedVotes([])))
        await wait_until(lambda: node.messages)
        assert node.peers == ["gateway-0"]

    uvloop.run(run_client())


def test_reply_to_a_message_before_a_corrupted_record_only_ends_the_session(tmp_path):
    async def run_client():
        host, node, writer = await connect_client(tmp_path, "gateway-0")
        await wait_until(lambda: node.peers)
        corrupted_record = b"\x17\x03\x03\x00\x20" + bytes(32)
        connection = host.transport._sessions["gateway-0"].transport
        connection._transport.pause_reading()

        def reply(peer, message):
            host.transport.send([peer], message)
            node.messages.append(message)

        node.handle_message = reply
        writer.write(encode_frame(UncountedVotes([])))
        with socket.socket(fileno=os.dup(connection.get_extra_info("socket").fileno())) as tcp_socket:
            record = await asyncio.to_thread(
                lambda: select.select([tcp_socket], [], [], 30) and tcp_socket.recv(4096)
            )
        connection.data_received(record + corrupted_record)
        await wait_until(lambda: not node.peers)
        assert (node.messages, host.counters["rejected_failed_message"]) == ([UncountedVotes([])], 0)

    uvloop.run(run_client())


def test_configured_address_is_dialed_in_turn_with_a_learned_one(tmp_path):
    async def run_dialer():
        host, _, _ = await connect_client(tmp_path, "gateway-0")
        transport, dialed = host.transport, []
        transport._route_address = lambda _, address: dialed.append(address) or unused
        unused, learned = (node.address for node in allocate_local_addresses(2))
        transport.set_dial_targets({"cloud-1": learned})
        await wait_until(lambda: len(dialed) >= 3)
        assert dialed[:3] == [learned, transport._config.cloud_addresses[1], learned]

    uvloop.run(run_dialer())


def test_silent_peer_is_probed_and_a_probe_is_answered(tmp_path):
    async def run_client(directory, link_timeout_s, request, expected):
        _, node, writer = await connect_client(directory, "gateway-0", link_timeout_s)
        writer.write(request)
        await asyncio.wait_for(node.client_reader.readuntil(expected), 30)
        assert node.messages == []

    probe = bytes(encode_frame(None))
    for name in ("short", "long"):
        (tmp_path / name).mkdir()
    uvloop.run(run_client(tmp_path / "short", 2.0, b"", probe))
    uvloop.run(run_client(tmp_path / "long", 600.0, probe, KEEPALIVE_FRAME))


@pytest.mark.parametrize("cause", ["revoked", "other_release", "other_cluster"])
def test_refused_gateway_backs_off_until_a_session_lasts(tmp_path, cause):
    async def run_gateway():
        _, cloud, _ = await connect_client(tmp_path, "gateway-1")
        transport, delays_s = links.Links(cloud.client_config, "gateway", None, None), []

        class SkippingClock(LoopClock):
            def call_later(self, delay_s, callback):
                delays_s.extend([delay_s] if delay_s else [])  # The host flushes without a delay.
                return super().call_later(0, callback)

        clock, transport.node = SkippingClock(time.monotonic), RecordingNode()
        transport.node.is_authorized = lambda _: True
        transport.host = Host(SqliteStore(tmp_path / "gateway"), transport, clock, clock, lambda *_: None)
        valid_context = transport._client_context
        if cause == "other_release":
            transport._client_context = create_tls_context(cloud.client_config, is_server=False)
        elif cause == "other_cluster":
            transport._client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        transport.set_dial_targets({"cloud-0": cloud.client_config.bind_address})
        await wait_until(lambda: sum(delays_s) > 3600)
        assert sum(delays_s[:70]) > 3600 and sum(delays_s[:10]) < 8 and max(delays_s) <= 300

        transport._client_context, cloud.is_authorized = valid_context, lambda _: True
        await wait_until(lambda: cloud.peers and transport.node.peers)
        transport.send(["cloud-0"], None)
        await wait_until(lambda: transport.host.counters["backhaul_bytes_received"])
        await asyncio.sleep(links.MAX_REDIAL_DELAY_S + 0.1)
        delays_s.clear()
        transport.disconnect("cloud-0")
        await wait_until(lambda: any(delays_s))
        assert max(delays_s) <= MIN_REDIAL_DELAY_S

    uvloop.run(run_gateway())


async def start_gateway(directory, cloud):
    """Return the Links of a gateway that dials `cloud`."""
    transport, clock = links.Links(cloud.client_config, "gateway", None, None), LoopClock(time.monotonic)
    transport.node = RecordingNode()
    transport.node.is_authorized = lambda _: True
    transport.host = Host(SqliteStore(directory / "gateway"), transport, clock, clock, lambda *_: None)
    transport.set_dial_targets({"cloud-0": cloud.client_config.bind_address})
    return transport


async def end_confirmed_session(host, cloud, gateway):
    """A message arrives after the ticket, so the gateway then holds that too."""
    await wait_until(lambda: cloud.peers and gateway.node.peers)
    gateway.node.messages.clear()
    host.send("gateway-0", Resignation())
    await wait_until(lambda: gateway.node.messages)
    host.transport._sessions["gateway-0"].close("the test ended it")


def test_an_address_that_leads_to_another_node_closes_no_session(tmp_path):
    async def run_gateway():
        host, cloud, _ = await connect_client(tmp_path, "gateway-0", is_connected=False)
        gateway = await start_gateway(tmp_path, cloud)
        await wait_until(lambda: cloud.peers)
        session = host.transport._sessions["gateway-0"]
        with pytest.MonkeyPatch.context() as monkeypatch:
            # The listener must not depend on an early reset.
            call_later = asyncio.get_running_loop().call_later
            monkeypatch.setattr(
                TlsClientConnection, "abort", lambda self: call_later(0.2, self._transport.abort)
            )
            gateway.set_dial_targets(dict.fromkeys(("cloud-0", "cloud-1"), cloud.client_config.bind_address))
            await wait_until(lambda: gateway.host.counters["rejected_unauthorized_peer"] >= 3)
        assert host.transport._sessions.get("gateway-0") is session

    uvloop.run(run_gateway())


def test_gateway_resumes_its_sessions_until_it_is_revoked(tmp_path):
    async def run_gateway():
        host, cloud, _ = await connect_client(tmp_path, "gateway-0", is_connected=False)
        gateway = await start_gateway(tmp_path, cloud)
        for _ in range(3):
            await end_confirmed_session(host, cloud, gateway)
        assert (host.counters["full_handshakes"], host.counters["resumed_handshakes"]) == (1, 2)
        assert gateway.host.counters["resumed_handshakes"] == 2
        identities = []
        cloud.is_authorized = lambda identity: identities.append(identity)
        await wait_until(lambda: host.counters["rejected_unauthorized_peer"])
        assert host.counters["resumed_handshakes"] >= 3 and not cloud.peers
        assert identities[0] == load_credentials(cloud.client_config, "gateway").identity

    uvloop.run(run_gateway())


def test_gateway_refuses_a_resumed_session_of_a_replaced_cloud_key(tmp_path):
    async def run_gateway():
        host, cloud, _ = await connect_client(tmp_path, "gateway-0", is_connected=False)
        gateway = await start_gateway(tmp_path, cloud)
        await end_confirmed_session(host, cloud, gateway)
        gateway.node.is_authorized = lambda _: False
        await wait_until(lambda: gateway.host.counters["rejected_unauthorized_peer"])
        assert gateway.host.counters["resumed_handshakes"] >= 1 and not gateway.node.peers

    uvloop.run(run_gateway())


def test_ticket_of_a_restarted_cloud_node_leads_to_a_full_handshake(tmp_path):
    async def run_gateway():
        host, cloud, _ = await connect_client(tmp_path, "gateway-0", is_connected=False)
        gateway = await start_gateway(tmp_path, cloud)
        await wait_until(lambda: cloud.peers)
        restarted = links.Links(host.transport._config, "cloud", None, None)
        host.transport._server_context = restarted._server_context
        await end_confirmed_session(host, cloud, gateway)
        await wait_until(lambda: cloud.peers)
        assert gateway._resumable_sessions["cloud-0"] is not None
        assert (host.counters["full_handshakes"], host.counters["resumed_handshakes"]) == (2, 0)

    uvloop.run(run_gateway())


def test_overloaded_node_postpones_gateways_but_admits_a_cloud_node(tmp_path, monkeypatch):
    monkeypatch.setattr(handshake_queue, "MAX_QUEUE_DELAY_S", -1.0)

    async def run_dialers():
        host, cloud, _ = await connect_client(tmp_path, "gateway-0", is_connected=False)
        gateway, address = await start_gateway(tmp_path, cloud), cloud.client_config.bind_address
        result, _ = await gateway._run_session("cloud-0", address)
        assert result is DialResult.OVERLOADED
        assert host.counters["rejected_overload"] and not host.counters["full_handshakes"]
        gateway._client_context = links.Links(cloud.client_config, "cloud", None, None)._client_context
        await wait_until(lambda: cloud.peers)

    uvloop.run(run_dialers())


def test_cloud_node_sends_keepalives_to_its_peers_during_a_burst_of_messages(tmp_path, monkeypatch):
    async def run_burst():
        host, node, _writer = await connect_client(tmp_path, "gateway-0")
        await wait_until(lambda: node.peers)
        frames = []
        host.transport._sessions["cloud-1"] = SimpleNamespace(write_frame=frames.append)
        times_s = itertools.count(time.monotonic() + 1, links.PROGRESS_INTERVAL_S / 3.5)
        monkeypatch.setattr(links, "time", SimpleNamespace(monotonic=lambda: next(times_s)))
        host.transport.send(["gateway-0"] * 40, Resignation())
        del host.transport._sessions["cloud-1"]
        assert frames == [KEEPALIVE_FRAME] * 10

    uvloop.run(run_burst())


@pytest.mark.parametrize(("name", "expected_peers"), [("cloud-1", {"cloud-1"}), ("gateway-0", set())])
def test_only_a_cloud_nodes_keepalive_counts_as_contact(tmp_path, monkeypatch, name, expected_peers):
    monkeypatch.setattr(RecordingNode, "is_authorized", lambda *_: True)

    async def run_client():
        host, _, writer = await connect_client(tmp_path, name)
        writer.write(KEEPALIVE_FRAME)
        await wait_until(lambda: host.counters["backhaul_bytes_received"])
        assert host.partial_read_peers == expected_peers

    uvloop.run(run_client())


def test_sessions_are_checked_in_bounded_steps(tmp_path):
    async def run_check():
        host, _, _ = await connect_client(tmp_path, "gateway-0", is_connected=False)
        timeouts_s, session_count = [], 3 * links.SESSIONS_CHECKED_PER_STEP
        session = SimpleNamespace(check_liveness=timeouts_s.append)
        host.transport._sessions = dict.fromkeys(range(session_count), session)
        host.transport._check_sessions()
        assert len(timeouts_s) == links.SESSIONS_CHECKED_PER_STEP
        await wait_until(lambda: len(timeouts_s) >= session_count)

    uvloop.run(run_check())


def test_part_of_a_tls_record_is_a_partial_read(tmp_path):
    async def run_client():
        host, node, writer = await connect_client(tmp_path, "gateway-0")
        peers = []
        host.on_partial_read = peers.append
        writer.write(encode_frame(UncountedVotes([])))
        await wait_until(lambda: node.messages)
        assert peers == []
        host.transport._sessions["gateway-0"].transport.data_received(b"\x17\x03\x03\x10\x00" + bytes(1400))
        assert peers == node.peers == ["gateway-0"]

    uvloop.run(run_client())
