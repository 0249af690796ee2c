"""Lowers the duty cycle of a gateway without a leader to that which its peers have (P13).

A partner may lie, so it counts only while no cloud node is connected: this gateway then forwards no alarm
anyway. A gateway announces only the leader's value, so a lie spreads no further.
"""

from collections.abc import Collection

from maskvote.gateway import storage
from maskvote.gateway.duty_cycle import DutyCycleLimiter
from maskvote.gateway.storage import PEER_DUTY_CYCLE_TABLE
from maskvote.protocol.keys import parse_node_name
from maskvote.runtime.host import Host


class PeerDutyCycles:
    """Invariant: the stored row is the limiter's ceiling, so that a restart keeps it. 1 means none."""

    def __init__(self, host: Host, limiter: DutyCycleLimiter) -> None:
        self._host, self._limiter = host, limiter
        self._limits: dict[str, float] = {}  # by peer
        self._earlier_limit = self._stored_limit = storage.load_row(host, PEER_DUTY_CYCLE_TABLE, float) or 1.0
        limiter.set_ceiling(self._stored_limit)
        self.write_row()

    def record_limit(self, peer: str, duty_cycle: float) -> None:
        self._limits[peer] = duty_cycle

    def update_ceiling(self, has_leader: bool, peers: Collection[str]) -> None:
        """Call this after any change of the limits, the leader or the connected `peers`."""
        if has_leader:  # The others may have changed since they were last heard.
            self._limits = {peer: limit for peer, limit in self._limits.items() if peer in peers}
            self._earlier_limit = 1.0
        cloud_limits = [limit for peer, limit in self._limits.items() if _is_cloud(peer) and peer in peers]
        limits = cloud_limits or [self._earlier_limit, *self._limits.values()]
        ceiling = 1.0 if has_leader or min(limits) >= self._limiter.configured_duty_cycle else min(limits)
        self._limiter.set_ceiling(ceiling)
        if ceiling != self._stored_limit:
            self._stored_limit = ceiling
            self.write_row()

    def write_row(self) -> None:
        storage.save_row(self._host, PEER_DUTY_CYCLE_TABLE, self._stored_limit)


def _is_cloud(peer: str) -> bool:
    return parse_node_name(peer)[0] == "cloud"
