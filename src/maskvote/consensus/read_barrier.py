"""Linearizable reads on any cloud node, by read index.

A node numbers its reads. The leader answers a number with its commit index, after a leadership check that
began later than the read. The read may run once the node has committed that index.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from maskvote.runtime.host import Host, Timer

BarrierCallback = Callable[[bool], object]


@dataclass
class PendingRead:
    on_done: BarrierCallback
    timer: Timer | None
    read_index: int | None = None


class ReadBarrier:
    """The first read is the node's boot. It has no timeout, and `is_caught_up` is set when it passes."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._sequence = 1
        self._reads = {1: PendingRead(lambda _: None, None)}
        self.is_caught_up = False

    def add_read(self, timeout_s: float, on_done: BarrierCallback) -> None:
        self._sequence += 1
        timer = self._host.clock.call_later(timeout_s, partial(self._expire_read, self._sequence))
        self._reads[self._sequence] = PendingRead(on_done, timer)

    def get_open_sequence(self) -> int:
        """Return the number of the latest read that has no read index, or 0."""
        return next((key for key, read in reversed(self._reads.items()) if read.read_index is None), 0)

    def set_read_index(self, last_sequence: int, read_index: int) -> None:
        for sequence, read in self._reads.items():
            if sequence <= last_sequence and read.read_index is None:
                read.read_index = read_index

    def release_reads(self, commit_index: int) -> None:
        for sequence, read in list(self._reads.items()):
            if read.read_index is not None and read.read_index <= commit_index:
                del self._reads[sequence]
                self.is_caught_up = True
                if read.timer is not None:
                    read.timer.cancel()
                self._host.call_after_sync(partial(read.on_done, True))

    def _expire_read(self, sequence: int) -> None:
        self._reads.pop(sequence).on_done(False)
