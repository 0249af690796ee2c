"""Receives one occasion's news, without I/O: the signal, the header, the sensor's page and the release.

Anyone can send a signal, so it only says when to listen. All that the sensor acts on is under the header's
signature, and the release also has the cloud's certificate.
"""

from collections.abc import Callable, Generator
from typing import NamedTuple, TypeVar

from maskvote.protocol import broadcasts, signals
from maskvote.protocol.broadcasts import TICKS_PER_SECOND, Fragment
from maskvote.protocol.erasure_code import FragmentSet
from maskvote.protocol.signal_headers import Header, Run, compute_frame_hash, verify_header
from maskvote.protocol.signals import HeaderPart, Page, Signal, SignalSettings
from maskvote.sensor.config import SensorConfig

AWAITED_SIGNAL_COUNT = 3  # frames, after a carrier sample

_Result = TypeVar("_Result")


class Listen(NamedTuple):
    """Listen between two times of the sensor's clock, until `handle_frame(data, now_s)` returns True."""

    start_s: float
    end_s: float
    handle_frame: Callable[[bytes, float], bool]


Reception = Generator[Listen, None, _Result]


class OccasionReceiver:
    """Each method yields what to listen to, and returns None or False if that has not arrived.

    A sensor without a clock expects the `occasion` None, and so cannot recognize a replay.
    """

    def __init__(
        self,
        config: SensorConfig,
        cluster_id: bytes,
        gateway_index: int,
        settings: SignalSettings,
        occasion: int | None,
    ) -> None:
        self._config, self._cluster_id = config, cluster_id
        self._gateway_index, self._settings, self._occasion = gateway_index, settings, occasion
        self.header_start_s = 0.0  # The true one is up to a tick later.
        self.rejected_count = 0  # of headers

    def receive_signal(self, now_s: float) -> Reception[Signal | None]:
        bits_per_second, received = self._config.bits_per_second, list[Signal]()

        def handle_frame(data: bytes, end_s: float) -> bool:
            frame = _decode_frame(signals.decode_signal_frame, data)
            if not isinstance(frame, Signal) or frame.gateway_index != self._gateway_index:
                return False
            if frame.delay_ticks > self._settings.signal_ticks + 1:
                return False
            start_s = end_s - broadcasts.compute_spacing_s(len(data), bits_per_second)
            self.header_start_s = start_s + frame.delay_ticks / TICKS_PER_SECOND
            received.append(frame)
            return True

        timeout_s = AWAITED_SIGNAL_COUNT * broadcasts.compute_spacing_s(
            signals.MAX_SIGNAL_BYTES, bits_per_second
        )
        yield Listen(now_s, now_s + timeout_s + self._config.broadcast_jitter_s, handle_frame)
        return next(iter(received), None)

    def receive_header(self, signal: Signal) -> Reception[Header | None]:
        parts, received = dict[int, bytes](), list[Header]()
        part_count = 0

        def handle_frame(data: bytes, _: float) -> bool:
            nonlocal part_count
            frame = _decode_frame(signals.decode_signal_frame, data)
            if not isinstance(frame, HeaderPart) or frame.gateway_index != self._gateway_index:
                return False
            if frame.count != part_count:
                part_count = frame.count
                parts.clear()
            parts[frame.index] = frame.data  # The next copy replaces a forged part.
            if len(parts) == part_count and (header := self._verify_parts(parts)):
                received.append(header)
            return bool(received)

        yield self._plan_listening(0, signal.header_ticks, handle_frame)
        return next(iter(received), None)

    def receive_page(self, header: Header, run: Run) -> Reception[Page | None]:
        """Return the page that lists this sensor if any does."""
        index, count = self._config.sensor_index % len(run.hashes), len(run.hashes)
        received = list[Page]()

        def handle_frame(data: bytes, _: float) -> bool:
            if compute_frame_hash(header.nonce, data) == run.hashes[index] and isinstance(
                frame := _decode_frame(signals.decode_signal_frame, data), Page
            ):
                received.append(frame)
            return bool(received)

        start, end = run.duration_ticks * index // count, -(-run.duration_ticks * (index + 1) // count)
        yield self._plan_listening(run.start_ticks + start, end - start, handle_frame)
        return next(iter(received), None)

    def receive_fragments(self, header: Header, run: Run, fragments: FragmentSet) -> Reception[bool]:
        def handle_frame(data: bytes, _: float) -> bool:
            if compute_frame_hash(header.nonce, data) in run.hashes and isinstance(
                frame := _decode_frame(broadcasts.decode_frame, data), Fragment
            ):
                fragments.add_fragment(frame.index, frame.data)
            return not fragments.missing_count

        yield self._plan_listening(run.start_ticks, run.duration_ticks, handle_frame)
        return not fragments.missing_count

    def _plan_listening(
        self, start_ticks: int, duration_ticks: int, handle_frame: Callable[[bytes, float], bool]
    ) -> Listen:
        start_s = self.header_start_s + start_ticks / TICKS_PER_SECOND
        margin_s = self._config.broadcast_jitter_s + 0.25 / TICKS_PER_SECOND
        end_s = start_s + (duration_ticks + 1) / TICKS_PER_SECOND
        return Listen(start_s - margin_s, end_s + margin_s, handle_frame)

    def _verify_parts(self, parts: dict[int, bytes]) -> Header | None:
        data, key_hash = b"".join(map(parts.__getitem__, sorted(parts))), self._settings.key_hash
        try:
            if len(data) <= signals.MAX_HEADER_BYTES:
                header = verify_header(data, key_hash, self._cluster_id, self._gateway_index)
                if self._occasion in (None, header.occasion):  # Otherwise it is a replay.
                    return header
        except ValueError:
            pass
        self.rejected_count += 1
        return None


def _decode_frame(decode: Callable[[bytes], _Result], data: bytes) -> _Result | None:
    try:
        return decode(data)
    except ValueError:
        return None
