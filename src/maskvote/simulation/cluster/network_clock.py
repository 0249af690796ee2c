"""The time of the backhaul and of the nodes' network timeouts: wall-clock time plus the skipped idle time.

On a throttled backhaul, all processes mostly sleep until the next transmission ends. The clock then jumps to
that time, or to an earlier timer of a node. Computation and disk syncs still take their real time. A process
that is wrongly seen as idle experiences a pause of one jump. See journal/slow-backhaul.md.
"""

import asyncio
import heapq
import itertools
import math
import os
from collections.abc import Callable, Iterable

import numpy as np

from maskvote.simulation.cluster.shared_state import SharedState
from maskvote.simulation.scenario import BackhaulTable

POLL_INTERVAL_S = 0.001
SCAN_DURATION_PER_PROCESS_S = 1e-4  # A jump that is shorter than the scan for idleness gains nothing.
# The event loop iterations in which the relay moves a chunk from a socket to a timer, or back.
RELAY_ITERATION_COUNT = 5
IDLE_STATES = b"STZ"  # proc_pid_stat(5): sleeping, stopped, ended
STAT_PREFIX_SIZE_BYTES = 64  # The state follows the process ID and a name of at most 16 bytes.


def _is_thread_idle(stat_path: str) -> bool:
    descriptor = os.open(stat_path, os.O_RDONLY)
    try:
        return os.read(descriptor, STAT_PREFIX_SIZE_BYTES).rpartition(b") ")[2][:1] in IDLE_STATES
    finally:
        os.close(descriptor)


def are_processes_idle(process_ids: Iterable[int], includes_all_threads: bool) -> bool:
    """Return whether no main thread, or no thread at all, runs or waits for a core or a disk."""
    try:
        return all(
            _is_thread_idle(f"/proc/{pid}/task/{thread}/stat")
            for pid in process_ids
            for thread in (os.listdir(f"/proc/{pid}/task") if includes_all_threads else [str(pid)])  # noqa: PTH208
        )
    except OSError:  # A thread has just ended.
        return False


class NetworkClock:
    """If `can_skip`, timers on this clock fire only while `run_timers` runs, also those of the nodes."""

    def __init__(self, shared: SharedState, backhaul: BackhaulTable) -> None:
        self._shared, self.get_time_s = shared, shared.get_network_time_s
        self.can_skip = backhaul.can_skip_idle_time()
        self._sleepers: list[tuple[float, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()

    async def sleep(self, delay_s: float) -> None:
        if not self.can_skip or delay_s <= 0:
            await asyncio.sleep(delay_s)
            return
        future = asyncio.get_running_loop().create_future()
        heapq.heappush(self._sleepers, (self.get_time_s() + delay_s, next(self._sequence), future))
        await future

    async def run_timers(
        self,
        node_count: int,
        wake_node: Callable[[int], None],
        list_process_ids: Callable[[], list[int]],
        needs_real_time: Callable[[], bool],
    ) -> None:
        """Run until cancelled. Time is skipped only while a call of `sleep` waits."""
        node_due_times_s = np.asarray(self._shared.timer_due_times_s)[:node_count]

        def get_skippable_s() -> float:
            if not self._sleepers or needs_real_time():
                return 0.0
            return min(self._sleepers[0][0], float(node_due_times_s.min())) - self.get_time_s()

        async def check_idleness(includes_all_threads: bool) -> bool:
            for _ in range(RELAY_ITERATION_COUNT if self._sleepers else 0):
                await asyncio.sleep(0)
            is_worthwhile = get_skippable_s() > node_count * SCAN_DURATION_PER_PROCESS_S
            return is_worthwhile and are_processes_idle(list_process_ids(), includes_all_threads)

        while True:
            now_s = self.get_time_s()
            for index in np.flatnonzero(node_due_times_s <= now_s).tolist():
                node_due_times_s[index] = math.inf  # The node publishes its next timer when it wakes.
                wake_node(index)
            while self._sleepers and (self._sleepers[0][0] <= now_s or self._sleepers[0][2].done()):
                if not (future := heapq.heappop(self._sleepers)[2]).done():
                    future.set_result(None)
            # Between the two scans, the relay reads what the processes sent before they became idle.
            if await check_idleness(False) and await check_idleness(True):
                self._shared.skipped_s[0] += max(0.0, get_skippable_s())
            else:
                await asyncio.sleep(POLL_INTERVAL_S)
