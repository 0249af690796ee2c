"""The server side of a TLS connection whose handshake runs in a thread.

A handshake takes milliseconds of CPU, during which OpenSSL releases the GIL. On the event loop, hundreds of
gateways that reconnect together would hold up a cloud node for seconds (journal/commit-path.md).
"""

import asyncio
import ssl
from collections.abc import Iterable
from concurrent.futures import Executor
from typing import Any, cast

READ_SIZE_BYTES = 2**14  # the largest TLS record

Buffer = bytes | bytearray | memoryview


class TlsServerConnection(asyncio.Protocol, asyncio.Transport):
    """The protocol of the TCP connection, and after the handshake the transport of `protocol`."""

    def __init__(
        self,
        protocol: asyncio.Protocol,
        context: ssl.SSLContext,
        executor: Executor,
        handshake_timeout_s: float,
    ) -> None:
        self._protocol, self._executor, self._handshake_timeout_s = protocol, executor, handshake_timeout_s
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._is_established = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(self._handshake_timeout_s, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        if self._is_established:
            self._protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._incoming.write(data)
        if self._is_established:
            self._deliver_plaintext()
            return
        self._transport.pause_reading()  # The thread has the TLS object and both buffers to itself.
        step = asyncio.get_running_loop().run_in_executor(self._executor, self._tls.do_handshake)
        step.add_done_callback(self._finish_handshake_step)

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

    def _finish_handshake_step(self, step: "asyncio.Future[None]") -> None:
        error = step.exception()
        if self.is_closing():
            return
        self._transport.write(self._outgoing.read())  # After an error, this is the alert.
        if error is not None and not isinstance(error, ssl.SSLWantReadError):
            self._transport.close()
            return
        self._transport.resume_reading()
        if error is None:
            self._timer.cancel()
            self._is_established = True
            self._protocol.connection_made(self)
            self._deliver_plaintext()

    def _deliver_plaintext(self) -> None:
        chunks, is_ended = [], False
        try:
            while self._incoming.pending and not is_ended:
                chunks.append(self._tls.read(READ_SIZE_BYTES))
                is_ended = not chunks[-1]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            is_ended = True
        if (plaintext := b"".join(chunks)) and not self.is_closing():
            self._protocol.data_received(plaintext)
        if is_ended:
            self.abort()
