import asyncio
import math
import os
import sys

import pytest

from maskvote.simulation.cluster.network_clock import NetworkClock
from maskvote.simulation.cluster.shared_state import SharedState
from maskvote.simulation.scenario import BackhaulTable

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="idle time is skipped only on Linux")


def run_sleep(delay_s, node_delay_s=math.inf, process_ids=(), needs_real_time=False):
    """Return the skipped seconds, and the network time after the start at which the node was woken."""
    shared, wake_times_s = SharedState(), []
    clock = NetworkClock(shared, BackhaulTable(bits_per_second=1000))
    start_s = clock.get_time_s()
    shared.timer_due_times_s[0] = start_s + node_delay_s

    def wake_node(index):
        wake_times_s.append(clock.get_time_s() - start_s)

    async def sleep_with_timers():
        timers = asyncio.create_task(
            clock.run_timers(1, wake_node, lambda: list(process_ids), lambda: needs_real_time)
        )
        await clock.sleep(delay_s)
        timers.cancel()

    asyncio.run(sleep_with_timers())
    assert clock.get_time_s() - start_s >= delay_s
    return shared.skipped_s[0], wake_times_s


def test_jump_stops_at_an_earlier_timer_of_a_node():
    skipped_s, wake_times_s = run_sleep(100_000, node_delay_s=10_000)
    assert skipped_s == pytest.approx(100_000, abs=100)
    assert wake_times_s == [pytest.approx(10_000, abs=100)]


def test_nothing_is_skipped_while_a_process_runs():
    assert run_sleep(0.05, process_ids=[os.getpid()]) == (0, [])


def test_nothing_is_skipped_during_a_timed_fault():
    assert run_sleep(0.05, needs_real_time=True) == (0, [])
