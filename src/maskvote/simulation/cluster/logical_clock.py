"""A node's view of the simulator's logical time, which replaces Unix time for round deadlines."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass

from maskvote.runtime.host import Callback, ResultT

# A deadline that nodes pass on as a duration is rounded, and must still be due when the clock stops there.
ROUNDING_TOLERANCE_S = 1e-5


@dataclass
class LogicalTimer:
    due_s: float
    callback: Callback | None

    def cancel(self) -> None:
        self.callback = None


class LogicalClock:
    """`request_wakeup(due_s)` asks the controller for a call of `run_due_timers` once that time has come.

    The time jumps, so it is read once per iteration of the event loop: a jump between computing a remaining
    time and starting its timer would make that timer late forever.
    """

    def __init__(self, get_time_s: Callable[[], float], request_wakeup: Callable[[float], None]) -> None:
        self._get_time_s, self._request_wakeup = get_time_s, request_wakeup
        self._timers: list[LogicalTimer] = []
        self._time_s: float | None = None

    def get_time_s(self) -> float:
        if (time_s := self._time_s) is None:
            time_s = self._get_time_s()
            with contextlib.suppress(RuntimeError):  # Other threads have no event loop, and start no timers.
                asyncio.get_running_loop().call_soon(self._forget_time)
                self._time_s = time_s
        return time_s

    def call_at_time(self, time_s: float, callback: Callable[[], ResultT]) -> ResultT:
        """Run `callback` now, while the clock shows `time_s` if that is later than its own."""
        self._time_s = max(time_s, self._get_time_s())
        try:
            return callback()
        finally:
            self._forget_time()

    def call_later(self, delay_s: float, callback: Callback) -> LogicalTimer:
        timer = LogicalTimer(self.get_time_s() + delay_s - ROUNDING_TOLERANCE_S, callback)
        self._timers.append(timer)
        asyncio.get_running_loop().call_soon(self.run_due_timers)
        return timer

    def run_due_timers(self) -> None:
        self._forget_time()
        now_s = self.get_time_s()
        due = sorted((timer for timer in self._timers if timer.due_s <= now_s), key=lambda timer: timer.due_s)
        self._timers = [timer for timer in self._timers if timer.due_s > now_s and timer.callback]
        if self._timers:
            self._request_wakeup(min(timer.due_s for timer in self._timers))
        for timer in due:
            if timer.callback is not None:
                timer.callback()

    def _forget_time(self) -> None:
        self._time_s = None
