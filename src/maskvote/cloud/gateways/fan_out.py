"""Spreads the leader's exchanges with the gateways over all three cloud nodes.

One core needs about 0.1 ms per exchange, so with hundreds of gateways the leader's own sends would be most of
the commit latency. Followers therefore relay batches of requests and replies. A relayed request is only an
optimization: it is sent directly if its answer fails or is late (journal/relayed-fan-out.md).

With at least `relay_min_gateway_count` gateways, each follower relays the leader's exchanges with two
gateways in five, in batches of 16, which are compressed from 512 gateways on. The leader sends directly over
a slow line, if the follower is not live, and for updates with keys or requests that wait for the deadline. It
repeats a request directly, and counts that in `relay_fallbacks`, if the relay fails or no reply comes within
half of `hedge_delay_s` or twice the update time. It waits while a backlog of over 128 shrinks.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial

from maskvote.cloud.gateways.relay import compress_requests, pack_requests
from maskvote.protocol.backhaul_messages import (
    RelayableReply,
    RelayableRequest,
    RelayReplies,
    RoundUpdate,
    TallyReport,
    TallyRequest,
)
from maskvote.protocol.config import CloudConfig
from maskvote.protocol.keys import CLOUD_NODE_COUNT, Identity, get_cloud_name, parse_node_name
from maskvote.protocol.log_messages import WitnessAccept, WitnessAccepted
from maskvote.runtime.host import Callback, Host, Timer

# Small enough for the follower to start while the leader still encodes.
BATCH_SIZE = 16
# A gateway that took longer to confirm an update is limited by its backhaul, where a repeat would be costly.
MAX_UPDATE_DURATION_S = 1.0
# A relay times out after this share of hedge_delay_s, or this multiple of its gateways' median update time.
HEDGE_DELAY_SHARE, UPDATE_DURATION_FACTOR = 0.5, 2.0
READ_DELAY_S = 0.005
MAX_STRAGGLER_COUNT = 128  # More unanswered gateways than this are a backlog.
# The leader serves one gateway in this many, but none in the second pass, when it decodes the tallies.
LEADER_STRIDE = 5
# From this fleet on, the batches of one entry would take over 0.3 MB per follower (journal/part-patches.md).
MIN_COMPRESSED_GATEWAY_COUNT = 512
UPDATE_KEY = ("update",)

RequestKey = tuple[object, ...]
Batch = list[tuple[str, RelayableRequest]]


def is_backlog_shrinking(previous_count: float, count: int) -> bool:
    return MAX_STRAGGLER_COUNT < count <= previous_count - BATCH_SIZE


def _get_key(message: RelayableRequest | RelayableReply) -> RequestKey:
    """A request and its reply have the same key."""
    if isinstance(message, RoundUpdate):
        return UPDATE_KEY
    if isinstance(message, WitnessAccept):
        return message.signed.header.ballot, message.signed.header.index
    if isinstance(message, WitnessAccepted):
        return message.ballot, message.index
    return isinstance(message, (TallyRequest, TallyReport)), message.collection_id, message.district


@dataclass
class Route:
    """One follower. `pending` has the unanswered requests by gateway, and `batch` those not sent yet."""

    follower: str
    pending: dict[str, dict[RequestKey, RelayableRequest]] = field(default_factory=dict)
    batch: Batch | None = None
    timer: Timer | None = None
    has_answered: bool = False
    suspended_until_s: float = -math.inf


class FanOut:
    """`get_update_duration_s` is infinite for a gateway that has not confirmed an update."""

    def __init__(
        self,
        host: Host,
        config: CloudConfig,
        node_index: int,
        is_follower_usable: Callable[[str], bool],
        get_update_duration_s: Callable[[str], float],
    ) -> None:
        self._host, self._config = host, config
        self._is_follower_usable, self._get_update_duration_s = is_follower_usable, get_update_duration_s
        self._routes = [
            Route(get_cloud_name(index)) for index in range(CLOUD_NODE_COUNT) if index != node_index
        ]
        self._unsent_batches: list[tuple[Route, Batch]] = []
        self._gateway_count = 0  # up to the highest index that has had a request

    def send_request(self, gateway: str, request: RelayableRequest, is_redundant: bool = False) -> None:
        """A redundant request takes both paths, so that one lost packet does not delay it."""
        route, index = self._get_route(gateway), parse_node_name(gateway)[1]
        is_own_share = index % LEADER_STRIDE == LEADER_STRIDE - 1
        self._gateway_count = max(self._gateway_count, index + 1)
        if (
            (is_own_share and not is_redundant and not isinstance(request, TallyRequest))
            or not self._is_follower_usable(route.follower)
            or self._get_update_duration_s(gateway) > MAX_UPDATE_DURATION_S
            or self._host.clock.get_time_s() < route.suspended_until_s
        ):
            self.send_directly(gateway, request)
            return
        if route.batch is None or len(route.batch) == BATCH_SIZE:
            route.batch = []
            self._unsent_batches.append((route, route.batch))
            if len(self._unsent_batches) == 1:
                self._host.call_after_sync(self._send_batches)
        route.batch.append((gateway, request))
        if is_redundant:
            self.send_directly(gateway, request)
        else:
            route.pending.setdefault(gateway, {})[_get_key(request)] = request

    def is_fleet_large(self, gateway_count: int) -> bool:
        return gateway_count >= self._config.relay_min_gateway_count

    def broadcast_request(self, gateways: Iterable[str], request: RelayableRequest) -> None:
        for gateway in gateways:
            self.send_request(gateway, request)

    def send_directly(self, gateway: str, message: object) -> None:
        """An unconfirmed relayed update goes first, because `message` may depend on it."""
        if (update := self._pop_request(gateway, UPDATE_KEY)) is not None:
            self._host.send(gateway, update)
        self._host.send(gateway, message)

    def confirm_update(self, gateway: str) -> None:
        if self._pop_request(gateway, UPDATE_KEY) is not None:
            self._get_route(gateway).has_answered = True

    def accept_replies(
        self, follower: str, message: RelayReplies, peers: Mapping[str, Identity]
    ) -> list[tuple[str, RelayableReply]]:
        """Return the replies whose requests were not sent directly as well.

        The follower's registry may be old, so a gateway's key must be that of its session in `peers`.
        """
        for route in self._routes:
            route.has_answered |= route.follower == follower
        accepted = []
        for gateway, generation, reply in message.replies:
            if (request := self._pop_request(gateway, _get_key(reply))) is None:
                continue
            # A gateway cannot report if the request has overtaken the round's preparation.
            is_answer = isinstance(reply, WitnessAccepted) or reply.voters is not None
            if is_answer and gateway in peers and peers[gateway].generation == generation:
                accepted.append((gateway, reply))
            else:
                self._repeat_request(gateway, request)
        for gateway in message.failed_gateways:
            self._repeat_requests(gateway)
        return accepted

    def handle_disconnect(self, peer: str) -> None:
        """A gateway's next session starts from its own state, so its requests are dropped."""
        for route in self._routes:
            route.pending.pop(peer, None)
            if peer == route.follower:
                for gateway in list(route.pending):
                    self._repeat_requests(gateway)

    def drop_requests(self) -> None:
        for route in self._routes:
            route.pending.clear()

    def _get_route(self, gateway: str) -> Route:
        return self._routes[parse_node_name(gateway)[1] % len(self._routes)]

    def _pop_request(self, gateway: str, key: RequestKey) -> RelayableRequest | None:
        route = self._get_route(gateway)
        if (requests := route.pending.get(gateway)) is None:
            return None
        request = requests.pop(key, None)
        if not requests:
            del route.pending[gateway]
        return request

    def _repeat_requests(self, gateway: str) -> None:
        for request in self._get_route(gateway).pending.pop(gateway, {}).values():
            self._repeat_request(gateway, request)

    def _repeat_request(self, gateway: str, request: RelayableRequest) -> None:
        self._host.counters["relay_fallbacks"] += 1
        self._host.send(gateway, request)

    def _send_batches(self) -> None:
        """They precede the leader's own share, so that the followers do not wait for those sends."""
        batches, self._unsent_batches = self._unsent_batches, []
        for route, batch in batches:
            self._send_batch(route, batch)

    def _send_batch(self, route: Route, batch: Batch) -> None:
        message, is_large = pack_requests(batch), self._gateway_count >= MIN_COMPRESSED_GATEWAY_COUNT
        self._host.transport.send((route.follower,), compress_requests(message) if is_large else message)
        if route.batch is not batch:
            return
        route.batch, route.has_answered = None, False
        if route.timer is not None:
            route.timer.cancel()
        durations_s = sorted(self._get_update_duration_s(gateway) for gateway, _ in batch)
        duration_s = min(durations_s[len(durations_s) // 2], MAX_UPDATE_DURATION_S)
        timeout_s = max(HEDGE_DELAY_SHARE * self._config.hedge_delay_s, UPDATE_DURATION_FACTOR * duration_s)
        self._start_timer(route, timeout_s)

    def _start_timer(self, route: Route, timeout_s: float) -> None:
        check_progress = partial(self._check_progress, route, timeout_s, len(route.pending))
        route.timer = self._host.clock.call_later(
            timeout_s, partial(self._delay_check, route, check_progress)
        )

    def _delay_check(self, route: Route, check_progress: Callback) -> None:
        """First read the replies that arrived while this node was busy."""
        route.timer = self._host.clock.call_later(READ_DELAY_S, check_progress)

    def _check_progress(self, route: Route, timeout_s: float, previous_pending_count: int) -> None:
        route.timer = None
        if is_backlog_shrinking(previous_pending_count, len(route.pending)):  # Repeats would add to it.
            self._start_timer(route, timeout_s)
            return
        if len(route.pending) > 1 and not route.has_answered:
            route.suspended_until_s = self._host.clock.get_time_s() + self._config.link_timeout_s
        for gateway in list(route.pending):
            self._repeat_requests(gateway)
