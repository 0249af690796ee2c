"""A sensor's radio: carrier sense, backoff, transmission and listening, with a meter for each.

The meter is independent of the sensor's own ledger: it sees only datagrams. Retries are the sensor's job.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple, Protocol

from maskvote.protocol.sensor_messages import is_leading_datagram
from maskvote.simulation.cluster.shared_state import RadioState
from maskvote.simulation.history.records import HEADER_SIZE_BYTES
from maskvote.simulation.radio.channel import Channel, Transmission
from maskvote.simulation.radio.event_queue import SensorClock
from maskvote.simulation.radio.impairments import Impairment, draw_impairment
from maskvote.simulation.radio.medium import Arrival, Lane
from maskvote.simulation.radio.relay import Exchange, Request

# The defaults of unslotted CSMA-CA in IEEE 802.15.4.
MIN_BACKOFF_EXPONENT, MAX_BACKOFF_EXPONENT, MAX_BACKOFF_COUNT = 3, 5, 4
# The standard's unit suits 127-byte frames. With this one, the first window spans a datagram of 1 kB.
BACKOFF_UNIT_BYTES = 128
# In bit times: 2, 5 and 20 ms at 20 kbit/s. They are assumptions that allow for the receiver's start-up.
CARRIER_SENSE_BITS, TURNAROUND_BITS, PREAMBLE_TIMEOUT_BITS = 40, 100, 400


class Receiver(Protocol):
    def handle_datagram(self, gateway_index: int, data: bytes) -> None: ...


class Frame(NamedTuple):
    data: bytes
    impairment: Impairment
    transmission: Transmission


class Transceiver:
    __slots__ = (
        "_burst",
        "_clock",
        "_datagram_count",
        "_lane",
        "_late_reply",
        "_late_request",
        "_leading_datagrams",
        "_rate_divisor",
        "_sensor_index",
        "receiver",
    )
    receiver: Receiver

    def __init__(self, sensor_index: int, lane: Lane, clock: SensorClock, rate_divisor: int = 1) -> None:
        self._sensor_index, self._lane, self._clock = sensor_index, lane, clock
        self._rate_divisor = rate_divisor
        self._leading_datagrams: tuple[bytes, ...] = ()
        self._burst: tuple[bytes, ...] = ()  # waiting for the channel
        self._late_request: Request | None = None
        self._late_reply: tuple[int, bytes] | None = None
        self._datagram_count = 0

    @property
    def bits_per_second(self) -> float:
        return self._lane.medium.environment.radio.bits_per_second / self._rate_divisor

    def send_datagram(self, gateway_index: int, data: bytes) -> None:
        """A burst is sent as a whole, once its last datagram is known. It replaces one that still waits."""
        self._leading_datagrams += (data,)
        if not is_leading_datagram(data):
            self._burst, self._leading_datagrams = self._leading_datagrams, ()
            self._access_channel(gateway_index, self._burst, 0)

    def _access_channel(self, gateway_index: int, burst: tuple[bytes, ...], backoff_count: int) -> None:
        if burst is not self._burst:
            return
        medium, now_s = self._lane.medium, self._clock.get_time_s()
        if (channel := medium.get_channel(gateway_index, self._lane.channel_index)) is None:
            self._clock.suspend(partial(self._access_channel, gateway_index, burst, backoff_count))
            medium.suspended_clocks.append(self._clock)
        elif not channel.is_gateway_sending(now_s):
            self._burst = ()
            self._meter_listening(
                CARRIER_SENSE_BITS + TURNAROUND_BITS, medium.environment.radio.reply_delay_s
            )
            frames = self._transmit_frames(gateway_index, channel, burst, now_s, is_downlink=False)
            finish_uplink = partial(self._finish_uplink, gateway_index, channel, frames)
            self._clock.call_at(frames[-1].transmission.end_s, finish_uplink)
        else:
            self._meter_listening(CARRIER_SENSE_BITS)
            if backoff_count == MAX_BACKOFF_COUNT:
                medium.environment.counters["channel_access_failures"] += 1
                return
            medium.environment.counters["channel_backoffs"] += 1
            unit_count = 2 ** min(MIN_BACKOFF_EXPONENT + backoff_count, MAX_BACKOFF_EXPONENT)
            window_s = unit_count * 8 * BACKOFF_UNIT_BYTES / self.bits_per_second
            retry = partial(self._access_channel, gateway_index, burst, backoff_count + 1)
            self._clock.call_later(medium.rng.random() * window_s, retry)

    def _transmit_frames(
        self,
        gateway_index: int,
        channel: Channel,
        datagrams: Sequence[bytes],
        start_s: float,
        is_downlink: bool,
    ) -> list[Frame]:
        """Put `datagrams` on the air back to back, and meter every copy."""
        environment, frames = self._lane.medium.environment, []
        for data in datagrams:
            self._datagram_count += 1
            impairment = draw_impairment(
                environment.radio, environment.seed, self._sensor_index, self._datagram_count
            )
            row = self._sensor_index, start_s, len(data), gateway_index
            environment.rows["datagrams"].extend([row] * impairment.copy_count)
            duration_s = 8 * (len(data) + HEADER_SIZE_BYTES) / self.bits_per_second
            if is_downlink:  # The network makes the duplicates, not the gateway's transmitter.
                for part in range(self._rate_divisor):
                    part_s = start_s + duration_s * part / self._rate_divisor
                    environment.rows["transmissions"].append((gateway_index, part_s, len(data)))
            transmission = channel.add_transmission(start_s, duration_s * impairment.copy_count, is_downlink)
            frames.append(Frame(data, impairment, transmission))
            start_s = transmission.end_s
        return frames

    def _is_received(self, channel: Channel, frame: Frame) -> bool:
        environment = self._lane.medium.environment
        if channel.has_collided(frame.transmission):
            environment.counters["channel_collisions"] += 1
            return False
        return not frame.impairment.is_lost and len(frame.data) <= environment.radio.max_datagram_bytes

    def _finish_uplink(self, gateway_index: int, channel: Channel, frames: list[Frame]) -> None:
        requests = []
        for frame in frames:
            earlier_request, self._late_request = self._late_request, None
            if self._is_received(channel, frame):
                is_awaited = frame is frames[-1] and not frame.impairment.is_late
                request = Request(gateway_index, frame.data, frame.impairment.copy_count, is_awaited)
                if frame.impairment.is_late:
                    self._late_request = request
                else:
                    requests.append(request)
            if earlier_request is not None:
                requests.append(earlier_request)
        on_replies = partial(self._start_downlink, gateway_index, channel)
        self._lane.arrival = Arrival(gateway_index, Exchange(self._sensor_index, requests), on_replies)

    def _start_downlink(self, gateway_index: int, channel: Channel, replies: list[bytes]) -> None:
        state = self._lane.medium.environment.shared.radio_states[gateway_index]
        if not replies or state == RadioState.UNREACHABLE:
            self._meter_listening(PREAMBLE_TIMEOUT_BITS)
            return
        delay_s = TURNAROUND_BITS / self.bits_per_second + self._lane.medium.environment.radio.reply_delay_s
        start_s = self._clock.get_time_s() + delay_s
        frames = self._transmit_frames(gateway_index, channel, replies, start_s, is_downlink=True)
        for frame in frames:
            self._clock.call_at(
                frame.transmission.end_s, partial(self._receive_frame, gateway_index, channel, frame)
            )

    def _receive_frame(self, gateway_index: int, channel: Channel, frame: Frame) -> None:
        if not self._is_received(channel, frame):
            return
        if frame.impairment.is_late:
            self._late_reply = gateway_index, frame.data
            return
        for _ in range(frame.impairment.copy_count):
            self.receiver.handle_datagram(gateway_index, frame.data)
        if (earlier_reply := self._late_reply) is not None:
            self._late_reply = None
            self.receiver.handle_datagram(*earlier_reply)

    def _meter_listening(self, duration_bits: int, extra_s: float = 0.0) -> None:
        environment = self._lane.medium.environment
        duration_s = duration_bits / self.bits_per_second + extra_s
        environment.rows["listening"].append((self._sensor_index, self._clock.get_time_s(), duration_s))
