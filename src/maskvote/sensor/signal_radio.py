"""Runs the steps of one check for the wake-up signal on the radio, and charges its listening."""

import math
from collections.abc import Callable, Generator
from functools import partial
from typing import NamedTuple, Protocol, TypeVar

from maskvote.protocol.coap import LISTENING_BYTES
from maskvote.runtime.host import Callback, Host, Timer
from maskvote.sensor.broadcast_window import Receiver
from maskvote.sensor.budget import AirtimeBudget, Reservation
from maskvote.sensor.signal_check import Listen

_Result = TypeVar("_Result")


class CarrierReceiver(Receiver, Protocol):
    def sample_carrier(self, gateway_index: int, on_result: Callable[[bool], None]) -> None: ...


class Sample(NamedTuple):
    """Its result is whether the carrier is on. The caller has paid for it."""

    time_s: float


Steps = Generator[Sample | Listen, bool | None, _Result]


class CheckRunner:
    """The first Listen step reserves the allowance in the ledger, and all listening stays within that.

    `on_done` gets that time, or None if the steps were only samples, which write nothing.
    """

    def __init__(
        self,
        host: Host,
        budget: AirtimeBudget,
        receiver: CarrierReceiver,
        gateway_index: int,
        bits_per_second: float,
        get_allowance_s: Callable[[], float],
    ) -> None:
        self._host, self._clock, self._budget, self._receiver = host, host.duration_clock, budget, receiver
        self._gateway_index, self._byte_s, self._get_allowance_s = (
            gateway_index,
            8 / bits_per_second,
            get_allowance_s,
        )
        self._reservation: Reservation | None = None
        self._listening_s, self._is_stopped = 0.0, False
        self._start_s: float | None = None  # while the radio is on
        self._timer: Timer | None = None

    def start(self, steps: Steps[None], on_done: Callable[[float | None], None]) -> None:
        self._steps, self._on_done = steps, on_done
        self._continue(None)

    def stop(self) -> None:
        """The reservation stays charged."""
        self._is_stopped = True
        self._stop_radio()

    def _continue(self, result: bool | None) -> None:
        if self._is_stopped:
            return
        if (step := _advance_steps(self._steps, result)) is None:
            self._finish()
        elif isinstance(step, Sample):
            self._call_at(
                step.time_s, partial(self._receiver.sample_carrier, self._gateway_index, self._continue)
            )
        elif self._reservation is None:
            size_bytes = int(self._get_allowance_s() / self._byte_s)
            self._reservation = self._budget.reserve_listening(self._gateway_index, size_bytes)
            self._host.call_after_sync(partial(self._start_first_listening, step))
        else:
            self._call_at(step.start_s, partial(self._start_radio, step))

    def _call_at(self, time_s: float, callback: Callback) -> None:
        if (delay_s := time_s - self._clock.get_time_s()) <= 0:
            callback()
        else:
            self._timer = self._clock.call_later(delay_s, callback)

    def _start_first_listening(self, step: Listen) -> None:
        """It waits for a signal frame, so the sync's duration only shifts it."""
        if not self._is_stopped:
            self._start_radio(step._replace(end_s=self._clock.get_time_s() + step.end_s - step.start_s))

    def _start_radio(self, step: Listen) -> None:
        assert self._reservation is not None
        clock = self._clock
        limit_s = (self._reservation.size_bytes - LISTENING_BYTES) * self._byte_s - self._listening_s
        if (duration_s := min(step.end_s - clock.get_time_s(), limit_s)) <= 0:
            self._continue(None)
            return

        def handle_frame(data: bytes) -> None:
            if step.handle_frame(data, clock.get_time_s()):
                self._end_listening()

        self._listening_s += LISTENING_BYTES * self._byte_s
        self._start_s, self._timer = clock.get_time_s(), clock.call_later(duration_s, self._end_listening)
        self._receiver.start_listening(self._gateway_index, handle_frame)

    def _end_listening(self) -> None:
        self._stop_radio()
        self._continue(None)

    def _stop_radio(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._start_s is not None:
            self._receiver.stop_listening()
            self._listening_s += self._clock.get_time_s() - self._start_s
        self._timer = self._start_s = None

    def _finish(self) -> None:
        if self._reservation is None:
            return self._on_done(None)
        self._budget.settle_listening(self._reservation, math.ceil(self._listening_s / self._byte_s))
        self._on_done(self._listening_s)


def _advance_steps(steps: Steps[None], result: bool | None) -> Sample | Listen | None:
    """Return None after the last step."""
    try:
        return steps.send(result)
    except StopIteration:
        return None
