"""The backhaul: one persistent mutual-TLS session per peer.

Sessions follow these rules:

- A node redials within 0.8 s. A gateway whose handshakes are refused, as after its revocation, waits about a
  fifth of the time for which that has lasted, up to 5 minutes.
- Handshakes queue for three threads, those of cloud nodes and half-finished ones first. One that has waited
  10 s is refused at no cost, and its gateway waits a random 1 to 2 s, doubling up to 16 s.
- A session with a cloud node can be resumed for two hours after its handshake, unless that node restarts.
  Both ends check the certificate against the log again.
- A node with an older log also accepts a cloud node's later key if another cloud node lists it, or most
  gateways do.
- A dialer abandons the handshake if another node answers, so a stale address closes no working session.
- A session uses the highest cluster version that both ends speak, which ALPN negotiates.
- A gateway's TLS records have at most 4 kB, for slow lines.
"""

import asyncio
import logging
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from typing import cast

import msgspec
from cryptography import x509

from maskvote.errors import StorageError
from maskvote.protocol.backhaul_messages import DECODERS
from maskvote.protocol.cluster_versions import (
    CLUSTER_VERSION,
    FIRST_ROLLING_VERSION,
    ReleaseNotice,
    get_alpn_protocol,
    list_spoken_versions,
)
from maskvote.protocol.config import NodeConfig, split_address
from maskvote.protocol.keys import (
    CLOUD_NODE_COUNT,
    Identity,
    Role,
    get_cloud_name,
    parse_node_name,
    read_identity,
)
from maskvote.runtime.credentials import create_tls_context, enable_resumption, find_validity_problem
from maskvote.runtime.framing import KEEPALIVE_FRAME, PROBE_BODY, FrameReader, encode_frame
from maskvote.runtime.handshake_queue import HandshakeQueue
from maskvote.runtime.host import Host, StateMachine
from maskvote.runtime.redial_backoff import MAX_REDIAL_DELAY_S, DialResult, RedialBackoff
from maskvote.runtime.sockets import bind_sockets, connect_socket
from maskvote.runtime.tls_connection import (
    OVERLOAD_REASON,
    PRIORITY_PROTOCOL,
    TlsClientConnection,
    TlsServerConnection,
)

# The server selects the first of its protocols that the client offers.
ALPN_VERSIONS = {get_alpn_protocol(number): number for number in list_spoken_versions(CLUSTER_VERSION)}
MAX_FRAME_SIZE_BYTES = {"cloud": 256 * 2**20, "gateway": 64 * 2**20}
# A peer that sends keepalives but reads nothing would otherwise grow the write buffer without bound.
MAX_BUFFERED_FRAME_COUNT = 2
KEEPALIVES_PER_TIMEOUT = 4
# TLS delivers only whole records. A gateway's five sessions may share 20 kbit/s, where a record of the
# default 16 kB would take three times link_timeout_s.
GATEWAY_RECORD_SIZE_BYTES = 4096
# Encrypting and sending takes up to 4 ms per MB, so a larger frame is written over several loop iterations.
MAX_UNSLICED_SIZE_BYTES, SLICE_SIZE_BYTES = 5 * 2**20, 2**20
SESSIONS_CHECKED_PER_STEP = 256  # A keepalive takes about 30 microseconds.
PROGRESS_INTERVAL_S = 0.1
DIAL_TIMEOUT_S = 20.0
WARNING_INTERVAL_S = 30.0
HANDSHAKE_THREAD_COUNT = 3
ACCEPT_BACKLOG = 4096
MALFORMED_FRAME_ERRORS = (ValueError, msgspec.DecodeError, RecursionError)

logger = logging.getLogger(__name__)


class IncompatibleReleaseError(ValueError):
    """The peer has a certificate of this cluster, but speaks no cluster version that this node accepts."""


class WrongPeerError(ValueError):
    """The dialed address leads to another node of this cluster."""


def _read_peer_identity(tls: ssl.SSLObject) -> Identity:
    return read_identity(x509.load_der_x509_certificate(tls.getpeercert(binary_form=True) or b""))


class Session(asyncio.Protocol):
    """One TLS connection. `peer` is set while it is the current session of an authorized peer."""

    def __init__(self, links: "Links", expected_peer: str | None) -> None:
        self.links, self.expected_peer = links, expected_peer
        self.peer: str | None = None
        self.closed = asyncio.Event()
        self.close_reason = "the peer closed the connection"
        self.silent_interval_count = 0
        self.has_sent = self.has_received = False
        self._unwritten: deque[memoryview] = deque()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        try:
            identity = self._authenticate_peer()
        except IncompatibleReleaseError as error:
            if self.expected_peer is None:
                self.links.log_warning("refused a session", str(error))
            self.reject("incompatible_release", str(error))
            return
        except ValueError as error:
            self.reject("unauthorized_peer", str(error))
            return
        self.role = parse_node_name(identity.name)[0]
        self._reader = FrameReader(MAX_FRAME_SIZE_BYTES[self.role])
        self._decoder = DECODERS[self.role, self.links.role]
        self.links.open_session(self, identity)

    def data_received(self, data: bytes) -> None:
        """`data` is empty if only a part of a TLS record has arrived."""
        if self.peer is None:
            return
        self.links.signal_progress(self)
        self.silent_interval_count, self.has_received = 0, True
        self.links.host.counters["backhaul_bytes_received"] += len(data)
        try:
            frames = self._reader.read_frames(data)
            messages = [self._decoder.decode(frame) for frame in frames if frame != PROBE_BODY]
        except MALFORMED_FRAME_ERRORS as error:
            self.reject("malformed_message", str(error))
            return
        if len(messages) < len(frames):
            self.write_frame(KEEPALIVE_FRAME)
        if self.role == "cloud":
            self.links.host.partial_read_peers.add(self.peer)
        for message in messages:
            if self.peer is not None and isinstance(message, ReleaseNotice):
                self.links.host.versions.record_notice(self.peer, message)
            elif self.peer is not None:
                self.links.deliver_message(self, self.peer, message)
        if self.peer is not None and (self._reader.has_partial_frame or not data):
            self.links.host.record_partial_read(self.peer)
            self.links.host.counters["partial_gateway_reads"] += self.role == "gateway"

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc) if exc else self.close_reason)

    def write_frame(self, frame: bytes | bytearray) -> None:
        if not self.transport.is_closing():
            self.has_sent = True
            self.links.host.counters["backhaul_bytes_sent"] += len(frame)
            if len(frame) <= MAX_UNSLICED_SIZE_BYTES and not self._unwritten:
                self._write_records(frame)
                return
            if not self._unwritten:
                asyncio.get_running_loop().call_soon(self._write_slice)
            self._unwritten.append(memoryview(frame))

    def _write_slice(self) -> None:
        remaining_bytes = SLICE_SIZE_BYTES
        while self._unwritten and remaining_bytes > 0:
            view = self._unwritten.popleft()
            self._write_records(view[:remaining_bytes])
            if len(view) > remaining_bytes:
                self._unwritten.appendleft(view[remaining_bytes:])
            remaining_bytes -= len(view)
        if self._unwritten:
            asyncio.get_running_loop().call_soon(self._write_slice)

    def _write_records(self, frame: bytes | bytearray | memoryview) -> None:
        if not self.transport.is_closing():
            size_bytes = GATEWAY_RECORD_SIZE_BYTES
            if len(frame) <= size_bytes or self.role == self.links.role == "cloud":
                self.transport.write(frame)
            else:  # Each buffer is encrypted as a record, and they are sent together.
                view = memoryview(frame)
                self.transport.writelines(
                    [view[start : start + size_bytes] for start in range(0, len(view), size_bytes)]
                )

    def check_liveness(self, link_timeout_s: float) -> None:
        """Count silent intervals, not seconds, so that a pause of this process does not end its sessions."""
        self.silent_interval_count += 1
        if self.silent_interval_count > KEEPALIVES_PER_TIMEOUT:
            self.close(f"no data for link_timeout_s = {link_timeout_s}")
        elif self._is_write_buffer_full():
            self.reject("unread_messages", "the peer does not read its messages")
        elif self.silent_interval_count > KEEPALIVES_PER_TIMEOUT // 2:
            self.write_frame(encode_frame(None))
        elif not self.has_sent:
            self.write_frame(KEEPALIVE_FRAME)
        self.has_sent = False

    def _is_write_buffer_full(self) -> bool:
        limit_bytes = MAX_BUFFERED_FRAME_COUNT * MAX_FRAME_SIZE_BYTES[self.role]
        return not self.transport.is_closing() and self.transport.get_write_buffer_size() > limit_bytes

    def reject(self, counter: str, reason: str) -> None:
        self.links.host.counters[f"rejected_{counter}"] += 1
        self.close(reason)

    def close(self, reason: str) -> None:
        if not self.closed.is_set():
            self.closed.set()
            self.close_reason = reason
            self.transport.abort()
            self.links.close_session(self)

    def check_name(self, tls: ssl.SSLObject) -> None:
        """A dialer calls this before the listener can open the session, and so replace a working one."""
        if (name := _read_peer_identity(tls).name) != self.expected_peer:
            self.links.host.counters["rejected_unauthorized_peer"] += 1
            raise WrongPeerError(f"the peer is {name}, not {self.expected_peer}")

    def _authenticate_peer(self) -> Identity:
        """A resumed session has its first handshake's certificate, so a revocation applies to it too."""
        tls = self.transport.get_extra_info("ssl_object")
        self.links.host.counters["resumed_handshakes" if tls.session_reused else "full_handshakes"] += 1
        identity = _read_peer_identity(tls)
        if not self.links.node.is_authorized(identity):
            raise ValueError(f"{identity.name}, generation {identity.generation}, is not authorized")
        versions, cluster_version = self.links.host.versions, ALPN_VERSIONS.get(tls.selected_alpn_protocol())
        is_between_clouds = self.links.role == parse_node_name(identity.name)[0] == "cloud"
        if not versions.admit_session(identity.name, cluster_version, is_between_clouds):
            raise IncompatibleReleaseError(
                f"{identity.name} runs an incompatible release; "
                f"this node runs maskvote {versions.release}, and both need the same release"
            )
        return identity


class Links:
    """The Transport of a deployed node. Call `start` before the node uses it."""

    def __init__(
        self,
        config: NodeConfig,
        role: Role,
        route_address: Callable[[str, str], str] | None,
        filter_message: Callable[[str, object], object] | None,
    ) -> None:
        self.role = role
        self._config, self._route_address, self._filter_message = config, route_address, filter_message
        self._sessions: dict[str, Session] = {}
        self._unchecked_sessions: list[Session] = []
        self._next_progress_s = 0.0
        self._dialers: dict[str, tuple[str, asyncio.Task[None]]] = {}
        self._next_warning_times_s: dict[str, float] = {}
        self._server_context = create_tls_context(config, is_server=True)
        self._client_context = create_tls_context(config, is_server=False)
        self._server_context.set_alpn_protocols(list(ALPN_VERSIONS))
        # An election must not wait for the handshakes of thousands of gateways.
        self._client_context.set_alpn_protocols([*ALPN_VERSIONS] + [PRIORITY_PROTOCOL] * (role == "cloud"))
        if role == "cloud":
            enable_resumption(self._server_context)
        self._resumable_sessions: dict[str, ssl.SSLSession | None] = {}  # by dialed peer

    async def start(self, host: Host, node: StateMachine) -> None:
        self.host, self.node = host, node
        if problem := find_validity_problem(self._config.certificate_file):
            logger.warning(problem)
        queue = HandshakeQueue(ThreadPoolExecutor(HANDSHAKE_THREAD_COUNT, "handshake"), time.monotonic)
        self._servers = [
            await asyncio.get_running_loop().create_server(
                lambda: TlsServerConnection(
                    Session(self, None), self._server_context, queue, DIAL_TIMEOUT_S, self._record_overload
                ),
                sock=listener,
                backlog=ACCEPT_BACKLOG,
            )
            for listener in bind_sockets(self._config.bind_address, socket.SOCK_STREAM, "bind_address")
        ]
        self._check_sessions()

    def send(self, peers: Sequence[str], message: object) -> None:
        frame = encode_frame(message)
        for peer in peers:
            if (session := self._sessions.get(peer)) is not None:
                filtered = self._filter_message(peer, message) if self._filter_message else message
                session.write_frame(frame if filtered is message else encode_frame(filtered))
                self.signal_progress(session)

    def signal_progress(self, served: Session) -> None:
        """While a cloud node serves gateways, send keepalives to the other two.

        A burst of thousands of messages delays its timers, and thus its Status, for longer than an election
        timeout. An election would then repeat that burst (journal/many-gateways.md).
        """
        is_serving_gateway = self.role == "cloud" and served.role == "gateway"
        if is_serving_gateway and (now_s := time.monotonic()) >= self._next_progress_s:
            self._next_progress_s = now_s + PROGRESS_INTERVAL_S
            for index in range(CLOUD_NODE_COUNT):
                if (session := self._sessions.get(get_cloud_name(index))) is not None:
                    session.write_frame(KEEPALIVE_FRAME)

    def set_dial_targets(self, addresses: Mapping[str, str]) -> None:
        for peer, (address, task) in list(self._dialers.items()):
            if addresses.get(peer) != address:
                task.cancel()
                del self._dialers[peer]
        for peer in addresses.keys() - self._dialers.keys():
            self._dialers[peer] = addresses[peer], asyncio.create_task(self._dial_peer(peer, addresses[peer]))

    def disconnect(self, peer: str) -> None:
        if (session := self._sessions.get(peer)) is not None:
            asyncio.get_running_loop().call_soon(session.close, "this node ended the session")

    def open_session(self, session: Session, identity: Identity) -> None:
        if (previous := self._sessions.get(identity.name)) is not None:
            previous.close("a new session replaced it")
        self.host.flush()  # Messages that were queued for the previous session must not enter this one.
        session.peer = identity.name
        self._sessions[identity.name] = session
        versions = self.host.versions
        if session.role == "cloud" and versions.get_session_version(identity.name) >= FIRST_ROLLING_VERSION:
            session.write_frame(encode_frame(ReleaseNotice(versions.release, versions.highest_version)))
        self.node.handle_connect(identity)

    def close_session(self, session: Session) -> None:
        peer, session.peer = session.peer, None
        if peer is not None:
            del self._sessions[peer]
            self.host.record_event("session_closed", peer=peer, reason=session.close_reason)
            self.node.handle_disconnect(peer)

    def deliver_message(self, session: Session, peer: str, message: object) -> None:
        try:
            self.node.handle_message(peer, message)
        except Exception as error:
            if isinstance(error, StorageError) or session.role == "cloud":
                context = {"message": f"a message from {peer} failed", "exception": error, "is_fatal": True}
                asyncio.get_running_loop().call_exception_handler(context)
            else:  # A gateway may lie, and must not be able to stop other nodes.
                logger.exception("cannot handle %s from %s", type(message).__name__, peer)
            session.reject("failed_message", repr(error))

    def log_warning(self, subject: str, reason: str) -> None:
        """Log at most one warning about `subject` per WARNING_INTERVAL_S."""
        time_s = self.host.clock.get_time_s()
        if time_s >= self._next_warning_times_s.get(subject, time_s):
            self._next_warning_times_s[subject] = time_s + WARNING_INTERVAL_S
            logger.warning("%s: %s", subject, reason)

    def _record_overload(self) -> None:
        self.host.counters["rejected_overload"] += 1
        self.log_warning("postponed a session", "more peers dial than this node has CPU time for")

    def _check_sessions(self) -> None:
        self.host.clock.call_later(self._config.link_timeout_s / KEEPALIVES_PER_TIMEOUT, self._check_sessions)
        if not self._unchecked_sessions:
            self._unchecked_sessions = list(self._sessions.values())
            self._check_next_sessions()

    def _check_next_sessions(self) -> None:
        sessions = self._unchecked_sessions[:SESSIONS_CHECKED_PER_STEP]
        del self._unchecked_sessions[:SESSIONS_CHECKED_PER_STEP]
        if self._unchecked_sessions:
            asyncio.get_running_loop().call_soon(self._check_next_sessions)
        for session in sessions:
            session.check_liveness(self._config.link_timeout_s)

    async def _dial_peer(self, peer: str, address: str) -> None:
        loop = asyncio.get_running_loop()
        # An address from the log may be older than the configured one, or unreachable behind a NAT.
        role, index = parse_node_name(peer)
        addresses = cycle([address, self._config.cloud_addresses[index] if role == "cloud" else address])
        backoff, first_warning_s = RedialBackoff(), loop.time() + 2 * MAX_REDIAL_DELAY_S
        while True:
            address = next(addresses)
            routed_address = self._route_address(peer, address) if self._route_address else address
            result, reason = await self._run_session(peer, routed_address)
            if result is DialResult.REFUSED and self.role == "cloud":  # Its line is not metered.
                result = DialResult.UNREACHABLE
            is_due = asyncio.Event()
            self.host.clock.call_later(backoff.draw_delay_s(result), is_due.set)
            if backoff.is_failure_persistent and loop.time() >= first_warning_s:
                self.log_warning(f"cannot keep a session to {peer} at {address}", reason)
            await is_due.wait()

    async def _run_session(self, peer: str, address: str) -> tuple[DialResult, str]:
        """Dial `peer`, and return how and why the attempt or its session has ended."""
        loop, session = asyncio.get_running_loop(), Session(self, peer)
        try:
            async with asyncio.timeout(DIAL_TIMEOUT_S):
                host_name, resumed = split_address(address)[0], self._resumable_sessions.get(peer)
                _, connection = await loop.create_connection(
                    lambda: TlsClientConnection(
                        session, self._client_context, host_name, resumed, session.check_name
                    ),
                    sock=await connect_socket(address),
                )
                await connection.wait_for_handshake()
        except ssl.SSLError as error:
            if error.reason == OVERLOAD_REASON:
                return DialResult.OVERLOADED, "the peer is overloaded"
            return DialResult.REFUSED, str(error)
        except WrongPeerError as error:
            return DialResult.REFUSED, str(error)
        except (OSError, ValueError, OverflowError) as error:
            return DialResult.UNREACHABLE, str(error) or type(error).__name__
        opened_s = loop.time()
        try:
            await session.closed.wait()
        finally:
            session.close("this node stopped dialing the peer")
        self._resumable_sessions[peer] = connection.get_resumable_session()
        has_lasted = session.has_received and loop.time() - opened_s > MAX_REDIAL_DELAY_S
        return DialResult.SESSION_LASTED if has_lasted else DialResult.REFUSED, session.close_reason
