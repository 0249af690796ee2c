"""Keeps a node's other work off the event loop while a round commits (journal/background-work.md)."""

from collections import deque
from dataclasses import dataclass
from functools import partial

from maskvote.runtime.clock import Callback, Clock, Timer

# In any interval, background work waits for at most half of that interval plus half of this time. One
# suspension thus lasts at most this long, however long a round stalls and however often rounds commit.
MAX_SUSPENSION_S = 1.0
# Waiting callbacks run for this long per iteration of the event loop, and share a sync.
STEP_DURATION_S = 0.004


@dataclass
class _Task:
    callback: Callback | None
    timer: Timer | None = None

    def cancel(self) -> None:
        self.callback = None
        if self.timer is not None:
            self.timer.cancel()


class BackgroundScheduler:
    """A Clock whose due callbacks wait from `suspend` until `resume`, and then run in their order.

    A callback cannot be interrupted, so it should take a few milliseconds and schedule its continuation.
    """

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._due_tasks: deque[_Task] = deque()
        self._is_step_scheduled = False
        self._resume_timer: Timer | None = None
        # A token bucket: it drains during a suspension, and refills at the same rate otherwise.
        self._budget_s = MAX_SUSPENSION_S
        self._changed_s: float | None = None

    @property
    def is_suspended(self) -> bool:
        return self._resume_timer is not None

    def get_time_s(self) -> float:
        return self._clock.get_time_s()

    def call_later(self, delay_s: float, callback: Callback) -> Timer:
        task = _Task(callback)
        task.timer = self._clock.call_later(delay_s, partial(self._run_task, task))
        return task

    def call_in_order(self, callback: Callback) -> None:
        """Run `callback` after those that are waiting, so that a burst of them cannot delay a deadline."""
        self._due_tasks.append(_Task(callback))
        self._schedule_step()

    def suspend(self) -> None:
        """A call during a suspension does not extend it."""
        if self._resume_timer is None:
            self._update_budget(1)
            self._resume_timer = self._clock.call_later(self._budget_s, self.resume)

    def resume(self) -> None:
        if self._resume_timer is not None:
            self._resume_timer.cancel()
            self._resume_timer = None
            self._update_budget(-1)
            self._schedule_step()

    def _update_budget(self, rate: int) -> None:
        now_s = self._clock.get_time_s()
        elapsed_s = 0.0 if self._changed_s is None else now_s - self._changed_s
        self._budget_s = min(max(0.0, self._budget_s + rate * elapsed_s), MAX_SUSPENSION_S)
        self._changed_s = now_s

    def _run_task(self, task: _Task) -> None:
        if self.is_suspended or self._due_tasks:
            self._due_tasks.append(task)
        elif task.callback is not None:
            task.callback()

    def _schedule_step(self) -> None:
        if self._due_tasks and not (self._is_step_scheduled or self.is_suspended):
            self._is_step_scheduled = True
            self._clock.call_later(0, self._run_step)

    def _run_step(self) -> None:
        end_s = self._clock.get_time_s() + STEP_DURATION_S
        try:
            while self._due_tasks and not self.is_suspended:
                if (callback := self._due_tasks.popleft().callback) is not None:
                    callback()
                if self._clock.get_time_s() >= end_s:
                    break
        finally:
            self._is_step_scheduled = False
            self._schedule_step()
