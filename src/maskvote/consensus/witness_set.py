"""The gateways that witness the next slot, and which of them have a session."""

import msgspec

from maskvote.errors import InputError
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.registry import Topology, get_quorum_size


class WitnessSet:
    """`members` and `key_set` come from the committed topology; `members` omits overridden gateways."""

    def __init__(self, topology_part: bytes) -> None:
        self._lost_generations: dict[int, int] = {}
        self._sessions: dict[str, None] = {}
        self._pinged: set[str] = set()
        self._topology_part = b""
        self.members: frozenset[str] = frozenset()
        self.connected: dict[str, None] = {}
        self.quorum_size = 0
        self.set_topology(topology_part)

    def set_topology(self, topology_part: bytes) -> None:
        if topology_part is self._topology_part:
            return
        self._topology_part = topology_part
        self._topology = msgspec.msgpack.decode(topology_part, type=Topology)
        self.key_set = self._topology.key_set
        gateways = self._topology.gateways
        self._lost_generations = {
            index: generation
            for index, generation in self._lost_generations.items()
            if gateways[index].is_enrolled and gateways[index].generation == generation
        }
        self._update_members()

    def override(self, lost: frozenset[int]) -> None:
        """Omit the `lost` gateways until a committed topology removes or replaces them."""
        enrolled = set(self._topology.list_enrolled_gateways())
        if enrolled <= lost:
            raise InputError(f"lost gateways {sorted(lost)}: at least one enrolled gateway must remain")
        self._lost_generations = {
            index: self._topology.gateways[index].generation for index in lost & enrolled
        }
        self._update_members()

    def _update_members(self) -> None:
        enrolled = self._topology.list_enrolled_gateways()
        members = frozenset(
            get_gateway_name(index) for index in enrolled if index not in self._lost_generations
        )
        # An unchanged set keeps its identity, so the log detects a change in constant time.
        if members != self.members:
            self.members = members
            self.quorum_size = get_quorum_size(len(members))
            self.connected = {name: None for name in self._sessions if name in members}
            self._pinged &= members

    def add_session(self, name: str) -> None:
        self._sessions[name] = None
        if name in self.members:
            self.connected[name] = None

    def remove_session(self, name: str) -> None:
        self._sessions.pop(name, None)
        self.connected.pop(name, None)
        self._pinged.discard(name)

    def start_pings(self) -> list[str]:
        """Return the witnesses to ping. Each counts as unreachable until it answers or reconnects."""
        names = [name for name in self.connected if name not in self._pinged]
        self._pinged.update(names)
        return names

    def record_ping_reply(self, name: str) -> bool:
        """Return True if this reply completes a quorum."""
        was_reachable = self.is_quorum_reachable()
        self._pinged.discard(name)
        return not was_reachable and self.is_quorum_reachable()

    def count_reachable(self) -> int:
        return len(self.connected) - len(self._pinged)

    def is_quorum_reachable(self) -> bool:
        return self.count_reachable() >= self.quorum_size

    def describe_shortfall(self, answer_count: int) -> str:
        return f"{answer_count} of {len(self.members)} gateways answered; {self.quorum_size} are required"
