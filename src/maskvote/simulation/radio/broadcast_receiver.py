"""A sensor's radio while it listens to broadcasts: its own losses, and a meter of the time that it is on."""

import math
import random
from collections.abc import Callable, Iterator
from functools import partial

from maskvote.simulation.history.records import HEADER_SIZE_BYTES
from maskvote.simulation.radio.channel import BroadcastFrame, Channel
from maskvote.simulation.radio.event_queue import Event, SensorClock
from maskvote.simulation.radio.interference import FORGERY_DURATION_S, iterate_forged_frames
from maskvote.simulation.radio.medium import Lane
from maskvote.simulation.radio.transceiver import CARRIER_SENSE_BITS
from maskvote.simulation.scenario import RadioTable


def draw_burst_loss(radio: RadioTable, rng: random.Random, was_lost: bool, elapsed_s: float) -> bool:
    """Sample a two-state Markov chain (Gilbert, 1960), whose losses last `loss_burst_s` on average."""
    correlation_s = radio.loss_burst_s * (1 - radio.loss_rate)
    correlation = math.exp(-elapsed_s / correlation_s) if correlation_s else 0.0
    return rng.random() < radio.loss_rate + (was_lost - radio.loss_rate) * correlation


class BroadcastReceiver:
    """It gets the frames that start and end while it is on. Each start costs a carrier check's time."""

    __slots__ = (
        "_channel",
        "_clock",
        "_event",
        "_forgery_end_s",
        "_lane",
        "_last_frame_s",
        "_on_frame",
        "_sensor_index",
        "_start_s",
        "_was_lost",
    )

    def __init__(self, sensor_index: int, lane: Lane, clock: SensorClock) -> None:
        self._sensor_index, self._lane, self._clock = sensor_index, lane, clock
        self._channel: Channel | None = None
        self._event: Event | None = None
        self._last_frame_s, self._was_lost = -math.inf, False
        self._forgery_end_s = -math.inf

    def start_listening(self, gateway_index: int, on_frame: Callable[[bytes], None]) -> None:
        medium = self._lane.medium
        self._channel = self._lane.get_broadcast_channel(gateway_index)
        self._on_frame, self._start_s = on_frame, self._clock.get_time_s()
        if self._channel is None:
            self._clock.suspend(partial(self.start_listening, gateway_index, on_frame))
            medium.suspended_clocks.append(self._clock)
        elif self._start_s < self._forgery_end_s:
            max_datagram_bytes = medium.environment.radio.max_datagram_bytes
            self._await_forgery(iterate_forged_frames(medium.rng, gateway_index, max_datagram_bytes))
        else:
            self._await_frame(self._start_s)

    def sample_carrier(self, gateway_index: int, on_result: Callable[[bool], None]) -> None:
        """Listen for a carrier check's time. A fade hides the gateway, as it would destroy a frame."""
        medium, start_s = self._lane.medium, self._clock.get_time_s()
        if (channel := self._lane.get_broadcast_channel(gateway_index)) is None:
            self._clock.suspend(partial(self.sample_carrier, gateway_index, on_result))
            medium.suspended_clocks.append(self._clock)
            return
        duration_s = CARRIER_SENSE_BITS / medium.environment.radio.bits_per_second
        medium.environment.rows["listening"].append((self._sensor_index, start_s, duration_s))
        self._clock.call_later(duration_s, partial(self._end_sample, channel, start_s, on_result))

    def _end_sample(self, channel: Channel, start_s: float, on_result: Callable[[bool], None]) -> None:
        medium, middle_s = self._lane.medium, (start_s + self._clock.get_time_s()) / 2
        if (share := medium.environment.radio.forged_signal_share) and medium.rng.random() < share:
            self._forgery_end_s = start_s + FORGERY_DURATION_S
            return on_result(True)
        on_result(channel.is_gateway_sending(middle_s) and not self._draw_loss(start_s))

    def _await_forgery(self, frames: Iterator[bytes]) -> None:
        """The forger is nearer than the gateway, so its frames replace all others."""
        data, bits_per_second = next(frames), self._lane.medium.environment.radio.bits_per_second

        def receive_forgery() -> None:
            self._await_forgery(frames)
            self._on_frame(data)

        self._event = self._clock.call_later(
            8 * (len(data) + HEADER_SIZE_BYTES) / bits_per_second, receive_forgery
        )

    def _draw_loss(self, time_s: float) -> bool:
        medium, elapsed_s = self._lane.medium, abs(time_s - self._last_frame_s)
        self._was_lost = draw_burst_loss(medium.environment.radio, medium.rng, self._was_lost, elapsed_s)
        self._last_frame_s = time_s
        return self._was_lost

    def stop_listening(self) -> None:
        if self._channel is None:
            return
        self._channel.idle_listeners.pop(self._sensor_index, None)
        if self._event is not None:
            self._event.cancel()
        self._channel = self._event = None
        environment = self._lane.medium.environment
        startup_s = CARRIER_SENSE_BITS / environment.radio.bits_per_second
        duration_s = self._clock.get_time_s() - self._start_s + startup_s
        environment.rows["listening"].append((self._sensor_index, self._start_s, duration_s))

    def _await_frame(self, earliest_s: float) -> None:
        assert self._channel is not None
        if (frame := self._channel.find_broadcast(earliest_s)) is None:
            self._channel.idle_listeners[self._sensor_index] = partial(self._await_frame, earliest_s)
        else:
            self._event = self._clock.call_at(frame.transmission.end_s, partial(self._receive_frame, frame))

    def _receive_frame(self, frame: BroadcastFrame) -> None:
        assert self._channel is not None
        radio, start_s = self._lane.medium.environment.radio, frame.transmission.start_s
        is_received = not self._draw_loss(start_s) and not self._channel.has_collided(frame.transmission)
        self._await_frame(math.nextafter(start_s, math.inf))
        if is_received and len(frame.data) <= radio.max_datagram_bytes:
            self._on_frame(frame.data)
