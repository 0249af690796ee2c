"""The announcement, beacons and fragments of a broadcast (broadcast.md). Decoders raise ValueError."""

import hashlib
from functools import lru_cache

import msgspec

from maskvote.protocol import coap
from maskvote.protocol.erasure_code import Layout, compute_layout
from maskvote.protocol.fragment_checks import CHECK_SIZE_BYTES, KEY_SIZE_BYTES, FragmentChecks
from maskvote.protocol.sensor_messages import MAX_SLEEP_S, SLEEP_TICKS_PER_SECOND
from maskvote.protocol.varints import PayloadReader, encode_varints

TICKS_PER_SECOND = SLEEP_TICKS_PER_SECOND
WINDOW_COUNT = 10  # the most that an announcement has, and the number after a postponement
OBJECT_ID_SIZE_BYTES = 4
FRAGMENT_OVERHEAD_BYTES = 5 + OBJECT_ID_SIZE_BYTES + 2  # with the CoAP header and the payload marker
# A sensor leaves a window after the time of this many beacons of this size.
AWAITED_BEACON_COUNT, NOMINAL_BEACON_BYTES = 6, 24


class Announcement(msgspec.Struct, frozen=True, gc=False):
    """The first window is `lead_ticks` before the reply's next fetch. Unlike a time from now, that is the
    same in a repeated reply, which therefore keeps its ETag.

    `replaces_download`: the gateway has omitted a release, so the sensor fetches early if the windows fail.
    With `checks` it needs no beacon, and a window's fragments end within `listening_s`.
    """

    lead_ticks: int
    interval_s: int
    window_count: int
    replaces_download: bool
    checks: FragmentChecks | None = None
    listening_s: int = 0


class BroadcastObject(msgspec.Struct, frozen=True, gc=False):
    """Describes encoded reply sections, of which the one of `kind` has `number`."""

    object_id: bytes
    kind: int
    number: int
    layout: Layout


class Beacon(msgspec.Struct, frozen=True, gc=False):
    """`postponement_s` is the time from this window to the first one of a later object; 0 if none is due.

    The fragments of `content` start `delay_ticks` after this beacon's start.
    """

    gateway_index: int
    postponement_s: int
    content: BroadcastObject | None = None
    delay_ticks: int = 0
    duration_ticks: int = 0


class Fragment(msgspec.Struct, frozen=True, gc=False):
    object_id: bytes
    index: int
    data: bytes


def compute_object_id(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:OBJECT_ID_SIZE_BYTES]


def compute_spacing_s(size_bytes: int, bits_per_second: float) -> float:
    """Return the time from the start of a frame with `size_bytes` of UDP payload to that of the next."""
    return max(8 * (size_bytes + coap.DATAGRAM_OVERHEAD_BYTES) / bits_per_second, 1 / TICKS_PER_SECOND)


def compute_beacon_timeout_s(bits_per_second: float) -> float:
    return AWAITED_BEACON_COUNT * compute_spacing_s(NOMINAL_BEACON_BYTES, bits_per_second)


def encode_announcement(announcement: Announcement) -> bytes:
    count_field = 2 * announcement.window_count + announcement.replaces_download
    data = encode_varints(announcement.lead_ticks, announcement.interval_s, count_field)
    if (checks := announcement.checks) is not None:
        sizes = checks.layout.size_bytes, checks.layout.fragment_size_bytes
        data += encode_varints(announcement.listening_s, *sizes) + checks.key + checks.values
    return data


def decode_announcement(data: bytes) -> Announcement:
    """Further bytes are ignored."""
    reader = PayloadReader(data)
    lead_ticks, interval_s, count_field = map(reader.read_varint, (24, 32, 32))
    window_count = count_field // 2
    if not (1 <= interval_s <= MAX_SLEEP_S and 1 <= window_count <= WINDOW_COUNT):
        raise ValueError(f"the announcement's {interval_s=} or {window_count=} is out of range")
    if reader.is_at_end or not count_field % 2:
        return Announcement(lead_ticks, interval_s, window_count, bool(count_field % 2))
    listening_s, size_bytes, fragment_bytes = map(reader.read_varint, (16, 24, 16))
    layout, key = compute_layout(size_bytes, fragment_bytes), reader.read_bytes(KEY_SIZE_BYTES)
    values = reader.read_bytes(CHECK_SIZE_BYTES * layout.block_count * layout.source_count)
    checks = FragmentChecks(layout, key, values)
    return Announcement(lead_ticks, interval_s, window_count, True, checks, listening_s)


def encode_frame(frame: Beacon | Fragment, message_id: int) -> bytes:
    if isinstance(frame, Fragment):
        code, payload = coap.PUT, frame.object_id + frame.index.to_bytes(2) + frame.data
    else:
        code, payload = coap.POST, encode_varints(frame.gateway_index, frame.postponement_s)
        if (content := frame.content) is not None:
            sizes = content.layout.size_bytes, content.layout.fragment_size_bytes
            times = frame.delay_ticks, frame.duration_ticks
            payload += content.object_id + encode_varints(content.kind, content.number, *sizes, *times)
    return coap.encode_datagram(coap.NON_CONFIRMABLE, message_id, b"", coap.Message(code, {}, payload))


@lru_cache(maxsize=1024)  # The sensors of one simulator process share the result.
def decode_frame(data: bytes) -> Beacon | Fragment:
    datagram = coap.decode_datagram(data)
    message, reader = datagram.message, PayloadReader(datagram.message.payload)
    has_extras = datagram.token or message.options or datagram.message_type != coap.NON_CONFIRMABLE
    if has_extras or message.code not in (coap.PUT, coap.POST):
        raise ValueError("a broadcast frame is a non-confirmable PUT or POST without a token or options")
    if message.code == coap.PUT:
        object_id = reader.read_bytes(OBJECT_ID_SIZE_BYTES)
        return Fragment(object_id, int.from_bytes(reader.read_bytes(2)), reader.read_rest())
    gateway_index, postponement_s = reader.read_varint(), reader.read_varint(17)
    if reader.is_at_end:
        return Beacon(gateway_index, postponement_s)
    object_id = reader.read_bytes(OBJECT_ID_SIZE_BYTES)
    kind, number, size_bytes, fragment_bytes, delay, duration = map(
        reader.read_varint, (32, 32, 24, 16, 13, 16)
    )
    content = BroadcastObject(object_id, kind, number, compute_layout(size_bytes, fragment_bytes))
    return Beacon(gateway_index, postponement_s, content, delay, duration)
