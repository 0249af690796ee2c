"""The interface of real and simulated clocks."""

from collections.abc import Callable
from typing import Protocol

Callback = Callable[[], object]


class Timer(Protocol):
    def cancel(self) -> None: ...


class Clock(Protocol):
    def get_time_s(self) -> float: ...

    def call_later(self, delay_s: float, callback: Callback) -> Timer: ...
