"""One half-duplex channel of one gateway: the transmissions on it, and which of them overlap."""

import bisect
import random
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from maskvote.simulation.radio.interference import Jammers


class Transmission(NamedTuple):
    start_s: float
    end_s: float
    is_downlink: bool


class BroadcastFrame(NamedTuple):
    transmission: Transmission
    data: bytes


class Channel:
    """Transmissions may be added out of order.

    `background_load` is the share of time taken by traffic that another process simulates. It interferes at
    random: half of it is the gateway's, which a sensor senses, and the other half collides.
    """

    def __init__(self, rng: random.Random, jammers: Jammers | None = None) -> None:
        self._rng, self._jammers = rng, jammers
        self._transmissions: list[Transmission] = []
        self._max_duration_s = self.background_load = 0.0
        self._broadcasts: list[BroadcastFrame] = []
        self.idle_listeners: dict[int, Callable[[], None]] = {}  # by sensor; each awaits the next window

    def add_transmission(self, start_s: float, duration_s: float, is_downlink: bool) -> Transmission:
        transmission = Transmission(start_s, start_s + duration_s, is_downlink)
        bisect.insort(self._transmissions, transmission)
        self._max_duration_s = max(self._max_duration_s, duration_s)
        return transmission

    def add_window(self, frames: Iterable[tuple[float, float, bytes]]) -> None:
        """Each frame has its start, its duration and its data."""
        for start_s, duration_s, data in frames:
            transmission = self.add_transmission(start_s, duration_s, True)
            if self._jammers is None or not self._jammers.destroys_broadcast(start_s, data):
                bisect.insort(self._broadcasts, BroadcastFrame(transmission, data))
        listeners, self.idle_listeners = self.idle_listeners, {}
        for await_frame in listeners.values():
            await_frame()

    def find_broadcast(self, earliest_s: float) -> BroadcastFrame | None:
        index = bisect.bisect_left(self._broadcasts, ((earliest_s,),))
        return self._broadcasts[index] if index < len(self._broadcasts) else None

    def is_gateway_sending(self, time_s: float) -> bool:
        """Sensors are below ground, so they hear their gateway but not each other. Noise is a carrier too."""
        if self._jammers is not None and self._jammers.has_noise(time_s):
            return True
        overlaps = self._iterate_overlaps(time_s, time_s)
        return any(other.is_downlink for other in overlaps) or self._draw_interference()

    def has_collided(self, transmission: Transmission) -> bool:
        """There is no capture effect: any overlap destroys both datagrams."""
        if self._jammers is not None and self._jammers.has_noise_during(*transmission[:2]):
            return True
        overlaps = self._iterate_overlaps(transmission.start_s, transmission.end_s)
        if any(other is not transmission for other in overlaps):
            return True
        return not transmission.is_downlink and self._draw_interference()

    def discard_before(self, time_s: float) -> None:
        del self._transmissions[: bisect.bisect_left(self._transmissions, (time_s - self._max_duration_s,))]
        del self._broadcasts[: bisect.bisect_left(self._broadcasts, ((time_s - self._max_duration_s,),))]

    def sum_airtime_s(self) -> float:
        return sum(end_s - start_s for start_s, end_s, _ in self._transmissions)

    def _draw_interference(self) -> bool:
        return self.background_load > 0 and self._rng.random() < self.background_load / 2

    def _iterate_overlaps(self, start_s: float, end_s: float) -> Iterator[Transmission]:
        for index in reversed(range(bisect.bisect_left(self._transmissions, (end_s,)))):
            other = self._transmissions[index]
            if other.start_s + self._max_duration_s <= start_s:
                return
            if other.end_s > start_s:
                yield other
