"""Transmitters that disturb the sensors on purpose: two jammers, and a forger of the wake-up signal."""

import math
import random
from collections.abc import Iterator

from maskvote.protocol.signal_headers import MAX_FIXED_BYTES
from maskvote.protocol.signals import (
    NEWS_ID_SIZE_BYTES,
    HeaderPart,
    Signal,
    decode_signal_frame,
    encode_signal_frame,
)
from maskvote.simulation.outages import OutageProcess
from maskvote.simulation.scenario import RadioTable

JAM_BURST_S = 1.0
HEADER_JAM_BURST_S = 30.0  # so that a header's copies mostly share their fate, and two occasions do not
FORGERY_DURATION_S = 20.0  # after the sample that has found the forger
MAX_HEADER_TICKS = 2**14 - 1


class Jammers:
    """Each gateway has its own, which cover all of its channels and are not metered."""

    def __init__(self, radio: RadioTable, seed: int, gateway_index: int) -> None:
        self._radio, self._gateway_index = radio, gateway_index
        self._noise = OutageProcess(seed, b"noise", JAM_BURST_S)
        self._headers = OutageProcess(seed, b"headers", HEADER_JAM_BURST_S)

    def has_noise(self, time_s: float) -> bool:
        return self._noise.is_out(self._gateway_index, self._radio.jammed_share, time_s)

    def has_noise_during(self, start_s: float, end_s: float) -> bool:
        """A burst that falls between two samples is missed. Few are that short."""
        count = math.ceil(8 * (end_s - start_s) / JAM_BURST_S) or 1
        return any(self.has_noise(start_s + (end_s - start_s) * step / count) for step in range(count + 1))

    def destroys_broadcast(self, time_s: float, data: bytes) -> bool:
        """The second jammer recognizes the parts of a header, and transmits only during those."""
        if not self._headers.is_out(self._gateway_index, self._radio.jammed_header_share, time_s):
            return False
        try:
            return isinstance(decode_signal_frame(data), HeaderPart)
        except ValueError:
            return False


def iterate_forged_frames(rng: random.Random, gateway_index: int, max_datagram_bytes: int) -> Iterator[bytes]:
    """Each signal has new news, and announces the longest header, whose copies have no valid signature."""
    while True:
        yield encode_signal_frame(
            Signal(gateway_index, rng.randbytes(NEWS_ID_SIZE_BYTES), 0, MAX_HEADER_TICKS), 0
        )
        header = rng.randbytes(min(MAX_FIXED_BYTES, max_datagram_bytes - 16))
        yield encode_signal_frame(HeaderPart(gateway_index, 0, 1, header), 0)
