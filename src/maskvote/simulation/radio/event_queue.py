"""Simulated time for the sensors that share one channel of one district."""

import heapq
import itertools
import math

from maskvote.runtime.host import Callback


class Event:
    __slots__ = ("callback", "clock")

    def __init__(self, clock: "SensorClock", callback: Callback) -> None:
        self.clock = clock
        self.callback: Callback | None = callback

    def cancel(self) -> None:
        self.callback = None


QueuedEvent = tuple[float, int, Event]


class EventQueue:
    """Events run in order of time, then of insertion. `now_s` decreases only when a sensor is resumed."""

    def __init__(self, now_s: float) -> None:
        self.now_s = now_s
        self._events: list[QueuedEvent] = []
        self._sequence = itertools.count()

    def add_event(self, time_s: float, event: Event) -> None:
        heapq.heappush(self._events, (time_s, next(self._sequence), event))

    def get_next_time_s(self) -> float:
        while self._events and self._events[0][2].callback is None:
            heapq.heappop(self._events)
        return self._events[0][0] if self._events else math.inf

    def run_next_event(self) -> None:
        self.now_s, _, event = heapq.heappop(self._events)
        if event.clock.backlog is not None:
            event.clock.backlog.append((self.now_s, event))
        elif event.callback is not None:
            event.callback()


class SensorClock:
    """The true time of one sensor's events.

    A suspended sensor's time stands still while the others go on, so its own clock stays monotonic.
    """

    __slots__ = ("_queue", "backlog")

    def __init__(self, queue: EventQueue) -> None:
        self._queue = queue
        self.backlog: list[tuple[float, Event]] | None = None

    def get_time_s(self) -> float:
        return self._queue.now_s

    def call_later(self, delay_s: float, callback: Callback) -> Event:
        return self.call_at(self._queue.now_s + delay_s, callback)

    def call_at(self, time_s: float, callback: Callback) -> Event:
        self._queue.add_event(time_s, event := Event(self, callback))
        return event

    def suspend(self, continuation: Callback) -> None:
        """Hold this sensor's events until `resume`, which runs `continuation` at the present time."""
        self.backlog = [(self._queue.now_s, Event(self, continuation))]

    def resume(self) -> None:
        backlog, self.backlog = self.backlog or [], None
        for time_s, event in backlog:
            self._queue.add_event(time_s, event)


class DriftingClock:
    """A sensor's crystal, whose second lasts `second_s`. It shows the true time at its creation."""

    __slots__ = ("_clock", "_origin_s", "_second_s")

    def __init__(self, clock: SensorClock, second_s: float) -> None:
        self._clock, self._origin_s, self._second_s = clock, clock.get_time_s(), second_s

    def get_time_s(self) -> float:
        return self._origin_s + (self._clock.get_time_s() - self._origin_s) / self._second_s

    def call_later(self, delay_s: float, callback: Callback) -> Event:
        return self._clock.call_later(delay_s * self._second_s, callback)
