"""Tells the connected gateways the configured duty cycle, which one without a leader needs."""

from collections.abc import Collection

from maskvote.protocol.backhaul_messages import DutyCycleLimit
from maskvote.protocol.keys import parse_node_name
from maskvote.runtime.host import Host

INITIAL_LIMIT = DutyCycleLimit(1.0)  # which a gateway assumes at each session's start


class DutyCycleAnnouncer:
    """Invariant: each gateway in the live `peers` has the latest value."""

    def __init__(self, host: Host, peers: Collection[str]) -> None:
        self._host, self._peers, self._limit = host, peers, INITIAL_LIMIT

    def handle_connect(self, peer: str) -> None:
        if self._limit != INITIAL_LIMIT:
            self._send_limit([peer])

    def set_duty_cycle(self, duty_cycle: float, is_caught_up: bool = False) -> None:
        if (limit := DutyCycleLimit(duty_cycle, is_caught_up)) != self._limit:
            self._limit = limit
            self._send_limit(self._peers)

    def _send_limit(self, peers: Collection[str]) -> None:
        if gateways := [peer for peer in peers if parse_node_name(peer)[0] == "gateway"]:
            self._host.broadcast(gateways, self._limit)
