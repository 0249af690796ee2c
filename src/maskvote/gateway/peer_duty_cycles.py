"""Lowers the duty cycle of a gateway without a leader to that which its peers have (P13).

A partner may lie, so it counts only while no cloud node is connected that has caught up: no other one
lists this gateway's alarms anyway. A gateway announces only the leader's value, so a lie spreads no further.
"""

from collections.abc import Collection

from maskvote.gateway import storage
from maskvote.gateway.duty_cycle import DutyCycleLimiter
from maskvote.gateway.storage import PEER_DUTY_CYCLE_TABLE
from maskvote.protocol.backhaul_messages import DutyCycleLimit
from maskvote.protocol.keys import parse_node_name
from maskvote.runtime.host import Host


class PeerDutyCycles:
    """Invariant: the stored row is the limiter's ceiling, so that a restart keeps it. 1 means none."""

    def __init__(self, host: Host, limiter: DutyCycleLimiter) -> None:
        self._host, self._limiter = host, limiter
        self._limits: dict[str, float] = {}  # by peer
        self._caught_up_clouds: set[str] = set()  # as announced in their current sessions
        self._earlier_limit = self._stored_limit = storage.load_row(host, PEER_DUTY_CYCLE_TABLE, float) or 1.0
        limiter.set_ceiling(self._stored_limit)
        self.write_row()

    def record_limit(self, peer: str, message: DutyCycleLimit) -> None:
        self._limits[peer] = message.duty_cycle
        if message.is_caught_up and _is_cloud(peer):
            self._caught_up_clouds.add(peer)
        else:
            self._caught_up_clouds.discard(peer)

    def update_ceiling(self, has_leader: bool, peers: Collection[str]) -> None:
        """Call this after any change of the limits, the leader or the connected `peers`."""
        if has_leader:  # The others may have changed since they were last heard.
            self._limits = {peer: limit for peer, limit in self._limits.items() if peer in peers}
            self._earlier_limit = 1.0
        self._caught_up_clouds = {cloud for cloud in self._caught_up_clouds if cloud in peers}
        limits = [self._earlier_limit, *self._limits.values()]
        if self._caught_up_clouds:  # It may have been cut off since, so the other cloud nodes count too.
            limits = [limit for peer, limit in self._limits.items() if _is_cloud(peer)]
        ceiling = 1.0 if has_leader or min(limits) >= self._limiter.configured_duty_cycle else min(limits)
        self._limiter.set_ceiling(ceiling)
        if ceiling != self._stored_limit:
            self._stored_limit = ceiling
            self.write_row()

    def write_row(self) -> None:
        storage.save_row(self._host, PEER_DUTY_CYCLE_TABLE, self._stored_limit)


def _is_cloud(peer: str) -> bool:
    return parse_node_name(peer)[0] == "cloud"
