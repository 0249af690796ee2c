"""The reply section that replaces a voter's download with a broadcast (docs/reference/broadcast.md)."""

import msgspec

from maskvote.protocol.erasure_code import compute_layout
from maskvote.protocol.fragment_checks import CHECK_SIZE_BYTES, KEY_SIZE_BYTES, FragmentChecks
from maskvote.protocol.sensor_messages import Section
from maskvote.protocol.varints import PayloadReader, encode_varints

# The broadcast object has these, and the key set. The reply then has none of them.
ROUND_KINDS = frozenset({Section.VERSION, Section.ROUND, Section.TEACHER})


class RoundAnnouncement(msgspec.Struct, frozen=True, gc=False):
    """The fragments start `lead_ticks` before the reply's next fetch, and take `duration_ticks`.

    The sensor's vote slot is `slot_ticks` after their start.
    """

    lead_ticks: int
    duration_ticks: int
    slot_ticks: int
    checks: FragmentChecks


def encode_round_announcement(announcement: RoundAnnouncement) -> bytes:
    checks, times = announcement.checks, msgspec.structs.astuple(announcement)[:3]
    sizes = checks.layout.size_bytes, checks.layout.fragment_size_bytes
    return encode_varints(*times, *sizes) + checks.key + checks.values


def decode_round_announcement(data: bytes) -> RoundAnnouncement:
    """Raise ValueError if it is malformed. Further bytes are ignored."""
    reader = PayloadReader(data)
    lead, duration, slot, size_bytes, fragment_bytes = map(reader.read_varint, (24, 14, 17, 24, 16))
    layout, key = compute_layout(size_bytes, fragment_bytes), reader.read_bytes(KEY_SIZE_BYTES)
    values = reader.read_bytes(CHECK_SIZE_BYTES * layout.block_count * layout.source_count)
    return RoundAnnouncement(lead, duration, slot, FragmentChecks(layout, key, values))
