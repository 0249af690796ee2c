"""The gateways that witness the next slot, and which of them have a session."""

import struct
from collections.abc import Iterable, Mapping
from functools import lru_cache

import msgspec

from maskvote.protocol.keys import KeySet, get_gateway_name, parse_node_name
from maskvote.protocol.log_messages import Entry, Header
from maskvote.protocol.registry import get_quorum_size

TOPOLOGY_PART = "topology"


class _Gateway(msgspec.Struct):
    is_enrolled: bool = True
    generation: int = 0


class _Membership(msgspec.Struct):
    """The fields of the topology that the log reads. They are the same in every format of that part."""

    gateways: list[_Gateway]
    key_set: KeySet


def read_membership(entry: Entry, parts: Mapping[bytes, bytes]) -> tuple[frozenset[str], KeySet]:
    """Return the witnesses and the cloud keys of the slot after `entry`. `parts` are by hash."""
    return _decode_membership(parts[entry.part_hashes[TOPOLOGY_PART]])


@lru_cache(maxsize=4)
def _decode_membership(topology_part: bytes) -> tuple[frozenset[str], KeySet]:
    membership = msgspec.msgpack.decode(topology_part, type=_Membership)
    indexes = (index for index, gateway in enumerate(membership.gateways) if gateway.is_enrolled)
    return frozenset(map(get_gateway_name, indexes)), membership.key_set


def find_replaced_key(old_topology: bytes, new_topology: bytes | None) -> tuple[int, int] | None:
    """Return the index and generation of the first gateway that has a later key in `new_topology`."""
    if new_topology is None:
        return None
    old, new = (
        msgspec.msgpack.decode(part, type=_Membership).gateways for part in (old_topology, new_topology)
    )
    pairs = enumerate(zip(old, new, strict=False))
    return next(
        (
            (index, after.generation)
            for index, (before, after) in pairs
            if after.generation > before.generation
        ),
        None,
    )


def _compute_bits(names: Iterable[str]) -> int:
    return sum(1 << parse_node_name(name)[1] for name in names)


def _encode_bits(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")


@lru_cache(maxsize=4)
def encode_members(members: frozenset[str]) -> bytes:
    """Return a bitmap or, if that is shorter, uint16 values: the absent indexes, the index count, and 0.

    Every witness gets each header, so bitmaps would cost the square of the fleet. None ends with a 0 byte.
    """
    bits = _compute_bits(members)
    bitmap, index_count = _encode_bits(bits), bits.bit_length()
    values = [*(index for index in range(index_count) if not bits >> index & 1), index_count, 0]
    return struct.pack(f"<{len(values)}H", *values) if 2 * len(values) < len(bitmap) else bitmap


@lru_cache(maxsize=8)
def decode_members(data: bytes) -> frozenset[str]:
    if len(data) >= 4 and data.endswith(bytes(2)):
        *absent, index_count, _ = struct.unpack_from(f"<{len(data) // 2}H", data)
        return frozenset(map(get_gateway_name, set(range(index_count)).difference(absent)))
    bits = int.from_bytes(data, "little")
    return frozenset(get_gateway_name(index) for index in range(bits.bit_length()) if bits >> index & 1)


class WitnessSet:
    """`members` and `key_set` come from the committed topology. `sessions` also has other gateways."""

    def __init__(self, members: frozenset[str], key_set: KeySet) -> None:
        self.sessions: dict[str, None] = {}
        self._pinged: set[str] = set()
        self._connected_bits = 0
        self.members: frozenset[str] = frozenset()
        self.connected: dict[str, None] = {}
        self.quorum_size = 0
        self.timeout_ticks = 0.0  # How long a quorum may need for a header on the measured lines.
        self.named_header: Header | None = None  # The last that a witness has named to any ballot.
        self.set_membership(members, key_set)

    def set_membership(self, members: frozenset[str], key_set: KeySet) -> None:
        self.key_set = key_set
        # An unchanged set keeps its identity, so the log detects a change in constant time.
        if members != self.members:
            self.members = members
            self.quorum_size = get_quorum_size(len(members))
            self.connected = {name: None for name in self.sessions if name in members}
            self._pinged &= members
            self._connected_bits = _compute_bits(self.connected)

    def get_lost_header(self, committed: Entry) -> Header | None:
        """Return the header that shows that this node's genesis is not the log's last entry."""
        return self.named_header if committed.index == 0 else None

    def get_connected_bitmap(self) -> bytes:
        return _encode_bits(self._connected_bits)

    def add_session(self, name: str) -> None:
        self.sessions[name] = None
        if name in self.members:
            self.connected[name] = None
            self._connected_bits |= _compute_bits((name,))

    def remove_session(self, name: str) -> None:
        self._connected_bits &= ~_compute_bits((name,))
        self.sessions.pop(name, None)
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
