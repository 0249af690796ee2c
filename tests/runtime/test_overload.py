"""Admission control and backoff, without sockets or real time."""

import asyncio
import random
from concurrent.futures import Executor, Future

from maskvote.runtime.handshake_queue import MAX_QUEUE_DELAY_S, MAX_RUNNING_STEP_COUNT, HandshakeQueue
from maskvote.runtime.links import DIAL_TIMEOUT_S
from maskvote.runtime.redial_backoff import (
    MAX_OVERLOAD_DELAY_S,
    MAX_REDIAL_DELAY_S,
    MIN_OVERLOAD_DELAY_S,
    MIN_REDIAL_DELAY_S,
    DialResult,
    RedialBackoff,
)


class ManualExecutor(Executor):
    """One thread, whose steps each take `step_duration_s` of `time_s`."""

    def __init__(self, step_duration_s):
        self.time_s, self._step_duration_s, self.futures = 0.0, step_duration_s, []

    def submit(self, function, /, *arguments):
        self.futures.append(Future())
        return self.futures[-1]

    async def finish_steps(self):
        while self.futures:
            assert len(self.futures) <= MAX_RUNNING_STEP_COUNT
            self.time_s += self._step_duration_s
            self.futures.pop(0).set_result(None)
            for _ in range(3):  # The result passes through two futures.
                await asyncio.sleep(0)


class FakeHandshake:
    """It needs two steps, and its peer gives up after DIAL_TIMEOUT_S."""

    def __init__(self, queue, executor, is_urgent=False):
        self._queue, self._executor, self._start_s = queue, executor, executor.time_s
        self.step_count, self.is_refused, self.is_abandoned, self.end_s = 0, False, False, None
        queue.add_step(self, is_urgent)

    def is_closing(self):
        return self.is_abandoned or self._executor.time_s > self._start_s + DIAL_TIMEOUT_S

    def start_step(self):
        self.step_count += 1
        return lambda: None

    def finish_step(self, error):
        if self.step_count == 1:
            self._queue.add_step(self, is_urgent=True)
        elif not self.is_closing():
            self.end_s = self._executor.time_s

    def refuse_peer(self):
        self.is_refused = True


def create_queue(step_duration_s):
    executor = ManualExecutor(step_duration_s)
    return HandshakeQueue(executor, lambda: executor.time_s), executor


def test_overload_wastes_no_step_and_ends():
    """All first steps alone take longer than the dial timeout, so a plain FIFO would finish no handshake."""

    async def connect_peers():
        (queue, executor), waiting_count, attempt_count = create_queue(0.03), 1000, 0
        while waiting_count:
            handshakes = [FakeHandshake(queue, executor) for _ in range(waiting_count)]
            await executor.finish_steps()
            assert all(entry.end_s or (entry.is_refused and not entry.step_count) for entry in handshakes)
            waiting_count, attempt_count = sum(entry.is_refused for entry in handshakes), attempt_count + 1
        assert 1 < attempt_count <= 1 + 1000 * 2 * 0.03 / MAX_QUEUE_DELAY_S

    asyncio.run(connect_peers())


def test_urgent_handshake_overtakes_and_an_abandoned_one_costs_nothing():
    async def connect_peers():
        queue, executor = create_queue(0.001)
        gateways = [FakeHandshake(queue, executor) for _ in range(500)]
        cloud, gateways[-1].is_abandoned = FakeHandshake(queue, executor, is_urgent=True), True
        await executor.finish_steps()
        assert sum(entry.end_s < cloud.end_s for entry in gateways[:-1]) <= 2 * MAX_RUNNING_STEP_COUNT
        assert gateways[-1].step_count == 0

    asyncio.run(connect_peers())


def test_overload_delays_double_and_differ_between_nodes(monkeypatch):
    monkeypatch.setattr(random, "uniform", random.Random(1).uniform)
    backoffs = [RedialBackoff() for _ in range(200)]
    for attempt in range(6):
        limit_s = min(MIN_OVERLOAD_DELAY_S * 2**attempt, MAX_OVERLOAD_DELAY_S)
        delays_s = [backoff.draw_delay_s(DialResult.OVERLOADED) for backoff in backoffs]
        assert 0.5 * limit_s <= min(delays_s) < 0.55 * limit_s and 0.95 * limit_s < max(delays_s) <= limit_s
    assert backoffs[0].draw_delay_s(DialResult.UNREACHABLE) <= MAX_REDIAL_DELAY_S
    assert backoffs[0].draw_delay_s(DialResult.SESSION_LASTED) <= MIN_REDIAL_DELAY_S
    assert backoffs[0].draw_delay_s(DialResult.OVERLOADED) <= MIN_OVERLOAD_DELAY_S
