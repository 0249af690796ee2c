"""Admission control for the TLS handshakes that a node serves (journal/many-gateways.md).

A handshake takes milliseconds of CPU, during which OpenSSL releases the GIL, so its steps run in threads.
Only the event loop starts a step, so a busy node admits fewer peers.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import Protocol

# Enough work for the threads while the event loop handles the last results.
MAX_RUNNING_STEP_COUNT = 32
# Half of the peer's dial timeout. A handshake that started later might end after the peer has given up.
MAX_QUEUE_DELAY_S = 10.0


class Handshake(Protocol):
    def is_closing(self) -> bool: ...

    def start_step(self) -> Callable[[], None]:
        """Return the function that a thread runs."""

    def finish_step(self, error: BaseException | None) -> None: ...

    def refuse_peer(self) -> None: ...


class HandshakeQueue:
    """A step never waits for the network, so a slow or silent peer delays no other."""

    def __init__(self, executor: Executor, get_time_s: Callable[[], float]) -> None:
        self._executor, self._get_time_s = executor, get_time_s
        self._urgent: deque[Handshake] = deque()
        self._waiting: deque[tuple[Handshake, float]] = deque()  # with its time of arrival
        self._running_count = 0

    def add_step(self, handshake: Handshake, is_urgent: bool) -> None:
        """Urgent steps go first, and are never refused."""
        if is_urgent:
            self._urgent.append(handshake)
        else:
            self._waiting.append((handshake, self._get_time_s()))
        self._start_steps()

    def _start_steps(self) -> None:
        while self._running_count < MAX_RUNNING_STEP_COUNT and (self._urgent or self._waiting):
            handshake, queued_s = (self._urgent.popleft(), None) if self._urgent else self._waiting.popleft()
            if handshake.is_closing():
                continue
            if queued_s is not None and self._get_time_s() - queued_s > MAX_QUEUE_DELAY_S:
                handshake.refuse_peer()
                continue
            self._running_count += 1
            step = asyncio.get_running_loop().run_in_executor(self._executor, handshake.start_step())
            step.add_done_callback(partial(self._finish_step, handshake))

    def _finish_step(self, handshake: Handshake, step: "asyncio.Future[None]") -> None:
        self._running_count -= 1
        self._start_steps()
        handshake.finish_step(step.exception())
