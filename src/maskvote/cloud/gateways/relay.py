"""A follower's part of the fan-out (fan_out.py): it passes requests and replies on, and stores nothing."""

import zlib
from collections import Counter, deque
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from maskvote.protocol.backhaul_messages import (
    RelayableReply,
    RelayableRequest,
    RelayedRequest,
    RelayReplies,
    RelayRequests,
    RoundUpdate,
    TallyRequest,
)
from maskvote.protocol.keys import Identity
from maskvote.runtime.host import Host

BATCH_SIZE = 16
# A larger reply is asked for directly, so that no gateway can fill a link between cloud nodes.
MAX_REPLY_SIZE_BYTES = 2**20

_decode_requests = msgspec.msgpack.Decoder(list[tuple[str, RelayableRequest]]).decode


def _set_shared_probes(request: RelayableRequest, shared_probes: bytes) -> RelayableRequest:
    if not isinstance(request, TallyRequest):
        return request
    return replace(request, shared_probes=shared_probes)


def pack_requests(requests: list[tuple[str, RelayableRequest]]) -> RelayRequests:
    """The shared probes are nearly all of a TallyRequest's bytes, so a batch carries equal ones once."""
    values = {request.shared_probes for _, request in requests if isinstance(request, TallyRequest)}
    if len(values) != 1:
        return RelayRequests(requests)
    return RelayRequests(
        [(name, _set_shared_probes(request, b"")) for name, request in requests], values.pop()
    )


def compress_requests(message: RelayRequests) -> RelayRequests:
    """The requests of a batch differ in a few bytes, if at all."""
    return replace(
        message, requests=[], compressed=zlib.compress(msgspec.msgpack.encode(message.requests), 1)
    )


def list_requests(message: RelayRequests) -> list[tuple[str, RelayableRequest]]:
    return _decode_requests(zlib.decompress(message.compressed)) if message.compressed else message.requests


class Relay:
    """Its sends bypass the sync: the leader and the gateway have each synced before they sent."""

    def __init__(self, host: Host, peers: Mapping[str, Identity]) -> None:
        self._host, self._peers = host, peers
        self._leader = ""
        self._awaited_counts: Counter[str] = Counter()
        self._batch = RelayReplies([], [])
        self._queue: deque[tuple[str, RelayRequests]] = deque()

    def forward_requests(self, leader: str, message: RelayRequests) -> None:
        """One batch goes out per iteration of the event loop, so that early replies do not wait for all."""
        if not self._queue:
            self._host.clock.call_later(0, self._forward_next_batch)
        self._queue.append((leader, message))

    def forward_reply(self, gateway: str, reply: RelayableReply) -> bool:
        """Return False if no relayed request awaits a reply from `gateway`."""
        if not self._awaited_counts[gateway]:
            return False
        self._awaited_counts[gateway] -= 1
        if len(msgspec.msgpack.encode(reply)) > MAX_REPLY_SIZE_BYTES:
            self._open_batch().failed_gateways.append(gateway)
        else:
            self._open_batch().replies.append((gateway, self._peers[gateway].generation, reply))
        if len(self._batch.replies) == BATCH_SIZE:
            self._send_batch()
        return True

    def handle_disconnect(self, gateway: str) -> None:
        if self._awaited_counts.pop(gateway, 0):
            self._open_batch().failed_gateways.append(gateway)

    def _forward_next_batch(self) -> None:
        leader, message = self._queue.popleft()
        if self._queue:
            self._host.clock.call_later(0, self._forward_next_batch)
        if leader != self._leader:
            self._send_batch()
            self._leader, self._awaited_counts = leader, Counter()
        for gateway, request in list_requests(message):
            if gateway not in self._peers:
                self._open_batch().failed_gateways.append(gateway)
                continue
            self._awaited_counts[gateway] += not isinstance(request, RoundUpdate)
            complete = (
                _set_shared_probes(request, message.shared_probes) if message.shared_probes else request
            )
            self._host.transport.send((gateway,), RelayedRequest(leader, complete))

    def _open_batch(self) -> RelayReplies:
        if not self._batch.replies and not self._batch.failed_gateways:
            self._host.clock.call_later(0, self._send_batch)
        return self._batch

    def _send_batch(self) -> None:
        if self._batch.replies or self._batch.failed_gateways:
            self._host.transport.send((self._leader,), self._batch)
            self._batch = RelayReplies([], [])
