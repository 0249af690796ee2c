"""Flow control for vote copies, so that they wait in the gateway and not in the backhaul's buffers.

A queued copy can still be overtaken by a report, or cancelled. One that was written to a session cannot
(journal/slow-backhaul.md).
"""

from collections import deque
from itertools import islice
from typing import NamedTuple

# The initial window, in votes and at most in bytes, which take 1.5 s at 20 kbit/s. On a fast line the first
# receipt lifts it.
MIN_WINDOW_SIZE, MIN_WINDOW_BYTES = 16, 3750
MIN_ROUND_TRIP_S = 1e-3


class SentBatch(NamedTuple):
    """`in_flight_count` includes this batch's `vote_count`."""

    number: int
    vote_count: int
    in_flight_count: int
    sent_s: float


class CopyQueue:
    """`window_size` limits the unacknowledged copies to what the line delivers in `max_delay_s`."""

    def __init__(self, max_delay_s: float, vote_size_bytes: int = 1) -> None:
        self._min_window_size = max(1, min(MIN_WINDOW_SIZE, MIN_WINDOW_BYTES // vote_size_bytes))
        self._max_delay_s = max_delay_s
        self.batch_number = 0  # of the last batch
        self.reset([])

    def reset(self, sensor_indexes: list[int]) -> None:
        """Replace the queue, and ignore the receipts of earlier batches."""
        self.queued = dict.fromkeys(sensor_indexes)
        self.window_size = self._min_window_size
        self._in_flight: deque[SentBatch] = deque()
        self._in_flight_count = 0

    def take_batch(self, now_s: float) -> list[int]:
        """Return the next batch, if any. A backlog waits for half a window, to amortize the headers."""
        free_count = self.window_size - self._in_flight_count
        if not self.queued or free_count < min(len(self.queued), self.window_size / 2):
            return []
        batch = list(islice(self.queued, free_count))
        for sensor_index in batch:
            del self.queued[sensor_index]
        self.batch_number += 1
        self._in_flight_count += len(batch)
        self._in_flight.append(SentBatch(self.batch_number, len(batch), self._in_flight_count, now_s))
        return batch

    def acknowledge_batch(self, number: int, now_s: float) -> None:
        while self._in_flight and self._in_flight[0].number <= number:
            batch = self._in_flight.popleft()
            self._in_flight_count -= batch.vote_count
            round_trip_s = max(now_s - batch.sent_s, MIN_ROUND_TRIP_S)
            # A timely receipt gives only a lower bound on the rate, since the line may have been idle.
            min_size = self.window_size if round_trip_s <= self._max_delay_s else self._min_window_size
            self.window_size = max(min_size, int(batch.in_flight_count * self._max_delay_s / round_trip_s))

    def estimate_transfer_s(self, vote_count: float) -> float:
        return self._max_delay_s * vote_count / self.window_size
