"""Both sides of a TLS connection, on memory buffers.

The TLS transports of asyncio and uvloop can neither resume a session nor run a handshake in a thread.
"""

import asyncio
import ssl
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, cast

from maskvote.runtime.handshake_queue import HandshakeQueue

READ_SIZE_BYTES = 2**14  # the largest TLS record
# A plaintext record with the fatal alert internal_error (RFC 8446, section 6), and OpenSSL's name for it.
OVERLOAD_ALERT, OVERLOAD_REASON = bytes.fromhex("15 0303 0002 02 50"), "TLSV1_ALERT_INTERNAL_ERROR"
# A client that offers this ALPN protocol too does not queue behind others. It grants no other right.
PRIORITY_PROTOCOL = "maskvote-priority"

Buffer = bytes | bytearray | memoryview


class TlsConnection(asyncio.Protocol, asyncio.Transport):
    """The protocol of the TCP connection, and after the handshake the transport of `protocol`."""

    _tls: ssl.SSLObject

    def __init__(self, protocol: asyncio.Protocol) -> None:
        self._protocol, self._incoming, self._outgoing = protocol, ssl.MemoryBIO(), ssl.MemoryBIO()
        self._is_established = False
        self._error: Exception | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._is_established:
            with suppress(ssl.SSLError):  # OpenSSL resumes only a session that was shut down.
                self._tls.unwrap()
            self._protocol.connection_lost(self._error or exc)

    def data_received(self, data: bytes) -> None:
        if self._is_established:
            self._incoming.write(data)
            self._deliver_plaintext()
        else:
            self._continue_handshake(data)

    def write(self, data: Buffer) -> None:
        self.writelines((data,))

    def writelines(self, list_of_data: Iterable[Buffer]) -> None:
        """Each buffer starts a TLS record. As with any transport, a failure ends the connection silently."""
        try:
            for data in list_of_data:
                offset = self._tls.write(data)
                while offset < len(data):
                    offset += self._tls.write(memoryview(data)[offset:])
        except ssl.SSLError:  # OpenSSL refuses all I/O after a fatal error, also one of a read.
            self.abort()
        else:
            self._transport.write(self._outgoing.read())

    def abort(self) -> None:
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls if name == "ssl_object" else self._transport.get_extra_info(name, default)

    def _continue_handshake(self, data: bytes) -> None:
        raise NotImplementedError

    def _apply_step_result(self, error: BaseException | None) -> None:
        self._transport.write(self._outgoing.read())  # After an error, this is the alert.
        if error is None:
            self._is_established = True
            self._protocol.connection_made(self)
            self._deliver_plaintext()
        elif not isinstance(error, ssl.SSLWantReadError):
            self._error = error if isinstance(error, Exception) else None
            self._transport.close()

    def _deliver_plaintext(self) -> None:
        """A slow line takes seconds for a record, so `protocol` gets empty data for each part of one."""
        chunks, is_ended, has_input = [], False, self._incoming.pending > 0
        try:
            while self._incoming.pending and not is_ended:
                chunks.append(self._tls.read(READ_SIZE_BYTES))
                is_ended = not chunks[-1]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self._error, is_ended = error, True
        plaintext = b"".join(chunks)
        if (plaintext or (has_input and not is_ended)) and not self.is_closing():
            self._protocol.data_received(plaintext)
        if is_ended:
            self.abort()


class TlsClientConnection(TlsConnection):
    """It offers `resumed_session`. A server that no longer knows that session runs a full handshake.

    `check_server` may raise ValueError. The server's handshake then never completes, so it opens no session.
    """

    def __init__(
        self,
        protocol: asyncio.Protocol,
        context: ssl.SSLContext,
        host_name: str,
        resumed_session: ssl.SSLSession | None,
        check_server: Callable[[ssl.SSLObject], None],
    ) -> None:
        super().__init__(protocol)
        self._tls = context.wrap_bio(self._incoming, self._outgoing, False, host_name, resumed_session)
        self._has_handshake_ended, self._check_server = asyncio.Event(), check_server

    async def wait_for_handshake(self) -> None:
        """Raise OSError, its subclass SSLError, or the error of `check_server` if the handshake fails."""
        try:
            await self._has_handshake_ended.wait()
        except asyncio.CancelledError:
            self.abort()
            raise
        if not self._is_established:
            raise self._error or ConnectionResetError("the peer closed the connection during the handshake")

    def get_resumable_session(self) -> ssl.SSLSession | None:
        """The server's ticket follows the handshake, so call this when the connection has ended."""
        session = self._tls.session
        return session if session is not None and session.has_ticket else None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._continue_handshake(b"")

    def connection_lost(self, exc: Exception | None) -> None:
        self._error = self._error or exc
        self._has_handshake_ended.set()
        super().connection_lost(exc)

    def _continue_handshake(self, data: bytes) -> None:
        self._incoming.write(data)
        try:
            self._tls.do_handshake()
            self._check_server(self._tls)  # The last flight is still in `_outgoing`.
        except ssl.SSLError as error:
            self._apply_step_result(error)
        except ValueError as error:
            self._error = error
            self.abort()
        else:
            self._has_handshake_ended.set()
            self._apply_step_result(None)


class TlsServerConnection(TlsConnection):
    """Until `queue` starts its handshake, it costs no CPU, and notices if the peer gives up."""

    def __init__(
        self,
        protocol: asyncio.Protocol,
        context: ssl.SSLContext,
        queue: HandshakeQueue,
        handshake_timeout_s: float,
        on_overload: Callable[[], object],
    ) -> None:
        super().__init__(protocol)
        self._context, self._queue, self._on_overload = context, queue, on_overload
        self._handshake_timeout_s = handshake_timeout_s
        self._unread = bytearray()  # During a step, its thread has the TLS object and both buffers to itself.
        self._has_step = self._has_tls_object = self._has_replied = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._timer = asyncio.get_running_loop().call_later(self._handshake_timeout_s, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        super().connection_lost(exc)

    def start_step(self) -> Callable[[], None]:
        if not self._has_tls_object:
            self._has_tls_object = True
            self._tls = self._context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._incoming.write(self._unread)
        self._unread.clear()
        return self._tls.do_handshake

    def finish_step(self, error: BaseException | None) -> None:
        self._has_step = False
        if self.is_closing():
            return
        self._has_replied |= self._outgoing.pending > 0
        self._transport.resume_reading()
        if error is None:
            self._timer.cancel()
            self._incoming.write(self._unread)
            self._unread.clear()
        self._apply_step_result(error)
        if self._unread and not self.is_closing():
            self._continue_handshake(b"")

    def refuse_peer(self) -> None:
        self._on_overload()
        self._transport.write(OVERLOAD_ALERT)
        self._transport.close()

    def _continue_handshake(self, data: bytes) -> None:
        """A handshake that has had its CPU time is finished first, so an overload wastes none."""
        self._unread += data
        if len(self._unread) > READ_SIZE_BYTES:
            self._transport.pause_reading()
        if not self._has_step:
            self._has_step = True
            self._queue.add_step(self, self._has_replied or PRIORITY_PROTOCOL.encode() in self._unread)
