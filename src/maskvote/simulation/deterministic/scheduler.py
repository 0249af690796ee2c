"""Simulated time: one event queue, and the processes and clocks that run on it."""

import heapq
import itertools
import random
from collections.abc import Callable

from maskvote.errors import DamagedRowError, StorageError
from maskvote.runtime.host import Callback

MAX_YIELD_DELAY_S = 0.004


class Event:
    __slots__ = ("callback",)

    def __init__(self, callback: Callback) -> None:
        self.callback: Callback | None = callback

    def cancel(self) -> None:
        self.callback = None


class Process:
    """One boot of a machine. While it is paused, its events wait in `backlog`."""

    def __init__(self, on_storage_error: Callback) -> None:
        self.is_alive = True
        self.backlog: list[Event] | None = None
        self.on_storage_error = on_storage_error
        self.yield_time_s = 0.0


class Scheduler:
    """All randomness comes from `random`, and ties run in insertion order, so a seed fixes the whole run."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.now_s = 0.0
        self._queue: list[tuple[float, int, Process | None, Event]] = []
        self._sequence = itertools.count()

    def call_at(self, time_s: float, callback: Callback, process: Process | None = None) -> Event:
        event = Event(callback)
        heapq.heappush(self._queue, (time_s, next(self._sequence), process, event))
        return event

    def call_later(self, delay_s: float, callback: Callback, process: Process | None = None) -> Event:
        return self.call_at(self.now_s + delay_s, callback, process)

    def resume_process(self, process: Process) -> None:
        backlog, process.backlog = process.backlog or [], None
        # The backlog precedes every event that is already due.
        for position, event in enumerate(backlog, next(self._sequence) * -(2**20)):
            heapq.heappush(self._queue, (self.now_s, position, process, event))

    def run_for(self, duration_s: float, is_done: Callable[[], bool] | None = None) -> bool:
        """Run events for `duration_s`, or until `is_done()` holds; return whether it does."""
        stop_s, queue = self.now_s + duration_s, self._queue
        while is_done is None or not is_done():
            if not queue or queue[0][0] > stop_s:
                self.now_s = stop_s
                return False
            self.now_s, _, process, event = heapq.heappop(queue)
            if event.callback is None:
                continue
            if process is None:
                event.callback()
            elif process.backlog is not None:
                process.backlog.append(event)
            elif process.is_alive:
                try:
                    event.callback()
                except DamagedRowError:
                    raise  # Every role must repair or discard such a row.
                except StorageError:
                    process.on_storage_error()
        return True


class SimulatedClock:
    """A process's clock: it reads `offset_s + rate * true time`."""

    def __init__(self, scheduler: Scheduler, process: Process, offset_s: float, rate: float) -> None:
        self._scheduler, self._process = scheduler, process
        self.offset_s, self._rate = offset_s, rate

    def get_time_s(self) -> float:
        return self.offset_s + self._rate * self._scheduler.now_s

    def call_later(self, delay_s: float, callback: Callback) -> Event:
        scheduler, process = self._scheduler, self._process
        if delay_s > 0:
            return scheduler.call_at(scheduler.now_s + delay_s / self._rate, callback, process)
        # Yielding takes time, so that messages and faults can arrive between a write and its sync.
        if process.yield_time_s <= scheduler.now_s:
            process.yield_time_s = scheduler.now_s + scheduler.random.random() * MAX_YIELD_DELAY_S
        return scheduler.call_at(process.yield_time_s, callback, process)
