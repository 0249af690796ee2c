"""The wake-up signal's reply sections and frames (wake-signal.md). Decoders raise ValueError."""

import hashlib
from collections.abc import Container, Sequence
from functools import lru_cache
from itertools import pairwise

import msgspec

from maskvote.protocol import coap
from maskvote.protocol.broadcasts import TICKS_PER_SECOND
from maskvote.protocol.sensor_messages import MAX_SLEEP_S, Section
from maskvote.protocol.varints import PayloadReader, encode_varint, encode_varints

KEY_HASH_SIZE_BYTES, SETTINGS_ID_SIZE_BYTES, CLOCK_SIZE_BYTES, NEWS_ID_SIZE_BYTES = 10, 2, 5, 2
FRAME_HEADER_BYTES = 5  # the CoAP header and the payload marker
MAX_SIGNAL_BYTES = FRAME_HEADER_BYTES + 3 + NEWS_ID_SIZE_BYTES + 4
MAX_HEADER_BYTES, MAX_PART_COUNT = 1024, 16
PART_OVERHEAD_BYTES = FRAME_HEADER_BYTES + 3 + 1
MIN_SIGNAL_TICKS = 12  # so that the samples of a check are at least one tick apart
MAX_SCAN_LENGTH = 12
SCANNED_SECTION = b"\0"  # in place of the settings' ID: the sensor has restarted, and found no signal
_SIGNAL_CODE, _HEADER_CODE, _PAGE_CODE = 5, 6, 7
_TICK_BITS = 14
_HASHED_NEWS_FLAG = 0x8000


class SignalSettings(msgspec.Struct, frozen=True, gc=False):
    """Occasion n is at n * `interval_s` on the signal clock, and a check if n % `check_length` is
    `check_phase`. A restarted sensor listens for up to `scan_length` occasions before it fetches."""

    key_hash: bytes
    interval_s: int
    check_length: int
    check_phase: int
    signal_ticks: int
    scan_length: int = 0

    def find_check(self, occasion: int) -> int:
        """Return the first check from `occasion` on."""
        return occasion + (self.check_phase - occasion) % self.check_length


class Signal(msgspec.Struct, frozen=True, gc=False):
    """The header starts `delay_ticks` after this frame's start, and its copies take `header_ticks`."""

    gateway_index: int
    news_id: bytes
    delay_ticks: int
    header_ticks: int


class HeaderPart(msgspec.Struct, frozen=True, gc=False):
    gateway_index: int
    index: int
    count: int
    data: bytes


class Page(msgspec.Struct, frozen=True, gc=False):
    """`delays_s` has the time from the occasion to a wake, by sensor index // page count."""

    index: int
    delays_s: dict[int, int]


def get_release_news_id(release_number: int) -> bytes:
    """Return the ID of news that are only this release, so that a sensor which holds it needs no header."""
    return (release_number % _HASHED_NEWS_FLAG).to_bytes(NEWS_ID_SIZE_BYTES)


def compute_news_id(facts: bytes) -> bytes:
    """Return the ID of any other news."""
    value = int.from_bytes(hashlib.sha256(facts).digest()[:NEWS_ID_SIZE_BYTES])
    return (value | _HASHED_NEWS_FLAG).to_bytes(NEWS_ID_SIZE_BYTES)


def has_model_section(sections: Container[Section]) -> bool:
    """Such a reply may lack the signal clock."""
    return any(kind in sections for kind in (Section.VERSION, Section.RELEASE, Section.TEACHER))


def compute_key_hash(public_key: bytes) -> bytes:
    return hashlib.sha256(public_key).digest()[:KEY_HASH_SIZE_BYTES]


def compute_settings_id(section: bytes) -> bytes:
    return hashlib.sha256(section).digest()[:SETTINGS_ID_SIZE_BYTES]


def encode_signal_settings(settings: SignalSettings) -> bytes:
    values = msgspec.structs.astuple(settings)[1:]
    return settings.key_hash + encode_varints(*values if settings.scan_length else values[:-1])


@lru_cache(maxsize=1024)  # The sensors of one simulator process share the result.
def decode_signal_settings(data: bytes) -> SignalSettings:
    """Further bytes are ignored."""
    reader = PayloadReader(data)
    key_hash = reader.read_bytes(KEY_HASH_SIZE_BYTES)
    interval_s, check_length, check_phase, signal_ticks = map(reader.read_varint, (17, 17, 17, _TICK_BITS))
    if not (
        check_phase < check_length
        and interval_s * check_length <= MAX_SLEEP_S
        and MIN_SIGNAL_TICKS <= signal_ticks < interval_s * TICKS_PER_SECOND
    ):
        raise ValueError(
            f"the signal's {interval_s=}, {check_length=}, {check_phase=} or {signal_ticks=} is out of range"
        )
    scan_length = 0 if reader.is_at_end else min(reader.read_byte(), MAX_SCAN_LENGTH)
    return SignalSettings(key_hash, interval_s, check_length, check_phase, signal_ticks, scan_length)


def encode_signal_clock(ticks: int) -> bytes:
    return (ticks % (1 << 8 * CLOCK_SIZE_BYTES)).to_bytes(CLOCK_SIZE_BYTES)


def decode_signal_clock(data: bytes) -> int:
    """Further bytes are ignored."""
    return int.from_bytes(PayloadReader(data).read_bytes(CLOCK_SIZE_BYTES))


def split_header(gateway_index: int, header: bytes, max_datagram_bytes: int) -> list[HeaderPart]:
    """Return the fewest parts that fit a datagram. Raise ValueError if the header is too long."""
    count = -(-len(header) // (max_datagram_bytes - PART_OVERHEAD_BYTES))
    if count > MAX_PART_COUNT or len(header) > MAX_HEADER_BYTES:
        raise ValueError(f"a header of {len(header)} bytes does not fit {max_datagram_bytes=}")
    bounds = [len(header) * index // count for index in range(count + 1)]
    return [
        HeaderPart(gateway_index, index, count, header[start:end])
        for index, (start, end) in enumerate(pairwise(bounds))
    ]


def build_pages(delays_s: Sequence[tuple[int, int]], page_count: int) -> list[Page]:
    """`delays_s` has pairs of a sensor index and the seconds to its wake."""
    pages = [Page(index, {}) for index in range(page_count)]
    for sensor_index, delay_s in delays_s:
        rank, index = divmod(sensor_index, page_count)
        pages[index].delays_s[rank] = delay_s
    return pages


def encode_signal_frame(frame: Signal | HeaderPart | Page, message_id: int) -> bytes:
    if isinstance(frame, Signal):
        times = encode_varints(frame.delay_ticks, frame.header_ticks)
        code, payload = _SIGNAL_CODE, encode_varint(frame.gateway_index) + frame.news_id + times
    elif isinstance(frame, HeaderPart):
        position = MAX_PART_COUNT * frame.index + frame.count - 1
        code, payload = _HEADER_CODE, encode_varint(frame.gateway_index) + position.to_bytes() + frame.data
    else:
        entries = [
            encode_varints(rank - previous, frame.delays_s[rank])
            for previous, rank in pairwise([0, *sorted(frame.delays_s)])
        ]
        code, payload = _PAGE_CODE, encode_varint(frame.index) + b"".join(entries)
    return coap.encode_datagram(coap.NON_CONFIRMABLE, message_id, b"", coap.Message(code, {}, payload))


@lru_cache(maxsize=1024)
def decode_signal_frame(data: bytes) -> Signal | HeaderPart | Page:
    """Further bytes of a signal are ignored."""
    datagram = coap.decode_datagram(data)
    message, reader = datagram.message, PayloadReader(datagram.message.payload)
    if datagram.token or message.options or datagram.message_type != coap.NON_CONFIRMABLE:
        raise ValueError("a frame of an occasion is non-confirmable, without a token or options")
    index = reader.read_varint()
    if message.code == _SIGNAL_CODE:
        news_id = reader.read_bytes(NEWS_ID_SIZE_BYTES)
        return Signal(index, news_id, reader.read_varint(_TICK_BITS), reader.read_varint(_TICK_BITS))
    if message.code == _HEADER_CODE:
        part_index, last_index = divmod(reader.read_byte(), MAX_PART_COUNT)
        if part_index > last_index:
            raise ValueError(f"header part {part_index} follows the last one, {last_index}")
        return HeaderPart(index, part_index, last_index + 1, reader.read_rest())
    if message.code != _PAGE_CODE:
        raise ValueError(f"code {message.code} is not that of a signal, a header part or a page")
    delays_s, rank = dict[int, int](), 0
    while not reader.is_at_end:
        rank += reader.read_varint()
        delays_s[rank] = reader.read_varint(17)
    return Page(index, delays_s)
