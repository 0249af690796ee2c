"""The sensors that await their derivation, and which of them go first (journal/report-backlog.md).

After an outage or a restore the whole fleet is queued.
"""

from collections import Counter, OrderedDict, deque
from collections.abc import Iterable, Iterator
from enum import IntEnum
from itertools import filterfalse

from maskvote.protocol.report_backhaul import MAX_LIGHT_WEIGHT
from maskvote.runtime.host import Clock

COUNT_INTERVAL_S = 3600.0  # in which a sensor's reports go first up to MAX_LIGHT_WEIGHT
URGENT_TURN_COUNT = 4  # for each turn of the ROUTINE queue

SensorQueue = OrderedDict[int, None]


class QueueKind(IntEnum):
    URGENT = 0  # Its alarm may change.
    ROUTINE = 1
    # A large record from one of those. Only this queue is awaited: tampered sensors can fill the next two.
    LARGE_REQUIRED = 2
    # A large record that has changed, or any with deferred reports
    LARGE_SUSPECT = 3
    LARGE_QUIET = 4


SMALL_KINDS = QueueKind.URGENT, QueueKind.ROUTINE
LARGE_KINDS = QueueKind.LARGE_REQUIRED, QueueKind.LARGE_SUSPECT, QueueKind.LARGE_QUIET


class UpdateQueues:
    """Small records with new suspect reports have their own budget in each step. Older suspects, labelled
    sensors and the queues of SMALL_KINDS take turns in a fixed cycle, as do the queues of LARGE_KINDS.

    Invariant: a sensor with a priority is also in a queue of SMALL_KINDS.
    """

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._queues = [SensorQueue() for _ in QueueKind]
        self._new, self._suspect, self._labelled = SensorQueue(), SensorQueue(), SensorQueue()
        self._new_weights: Counter[int] = Counter()  # by sensor, in this interval
        self._interval_end_s = 0.0
        urgent, routine = (self._queues[kind] for kind in SMALL_KINDS)
        self._small_turns = deque([self._suspect, self._labelled, urgent] * URGENT_TURN_COUNT + [routine])
        self._large_turns = deque(self._queues[kind] for kind in LARGE_KINDS)

    @property
    def has_new_reports(self) -> bool:
        return bool(self._new)

    def count_sensors(self, *kinds: QueueKind) -> int:
        return sum([len(self._queues[kind]) for kind in kinds])

    def has_sensor(self, sensor: int, *kinds: QueueKind) -> bool:
        return any(sensor in self._queues[kind] for kind in kinds)

    def exclude_sensors(self, sensors: Iterable[int], *kinds: QueueKind) -> Iterable[int]:
        """Return those of `sensors` that are in none of these queues."""
        for kind in kinds:
            sensors = filterfalse(self._queues[kind].__contains__, sensors)
        return sensors

    def add_sensors(self, kind: QueueKind, sensors: Iterable[int]) -> None:
        """A sensor that the queue has keeps its position."""
        queue = self._queues[kind]
        queue.update(dict.fromkeys(filterfalse(queue.__contains__, sensors)))  # A lookup is far cheaper.

    def add_suspect_sensor(self, sensor: int, new_weight: int) -> None:
        """`new_weight` is that of MergedReports. A sensor with much of it floods, and gets no priority."""
        if (now_s := self._clock.get_time_s()) >= self._interval_end_s:
            self._new_weights, self._interval_end_s = Counter(), now_s + COUNT_INTERVAL_S
        if not new_weight:
            self._suspect[sensor] = None
            return
        self._new_weights[sensor] += new_weight
        if self._new_weights[sensor] <= MAX_LIGHT_WEIGHT:
            self._new[sensor] = None

    def add_labelled_sensors(self, sensors: Iterable[int]) -> None:
        self._labelled |= dict.fromkeys(sensors)

    def take_new_records(self) -> Iterator[tuple[int, QueueKind]]:
        """Like `take_small_records`, for the sensors with new suspect reports."""
        return self._drain_queue(self._new)

    def take_small_records(self) -> Iterator[tuple[int, QueueKind]]:
        """Remove each sensor from the queues of SMALL_KINDS as it is yielded, with its first kind.

        A turn lasts until its queue is empty or the caller's budget is spent, so it limits the cost of a
        queue's records, not their number.
        """
        for queue in _rotate_turns(self._small_turns):
            yield from self._drain_queue(queue)

    def _drain_queue(self, queue: SensorQueue) -> Iterator[tuple[int, QueueKind]]:
        while queue:
            sensor = next(iter(queue))
            kind = QueueKind.URGENT if sensor in self._queues[QueueKind.URGENT] else QueueKind.ROUTINE
            self.remove_sensor(sensor, *SMALL_KINDS)
            yield sensor, kind

    def select_large_record(self) -> tuple[int, QueueKind]:
        """Return the next sensor of the queues of LARGE_KINDS, and the first of its kinds."""
        sensor = next(iter(next(_rotate_turns(self._large_turns))))
        return sensor, next(kind for kind in LARGE_KINDS if sensor in self._queues[kind])

    def remove_sensor(self, sensor: int, *kinds: QueueKind) -> None:
        """`kinds` has all of SMALL_KINDS, or none."""
        for kind in kinds:
            self._queues[kind].pop(sensor, None)
        for queue in (self._new, self._suspect, self._labelled) if QueueKind.URGENT in kinds else ():
            queue.pop(sensor, None)


def _rotate_turns(turns: deque[SensorQueue]) -> Iterator[SensorQueue]:
    """Yield the non-empty queues of one cycle. The next call continues after the last one yielded."""
    for _ in range(len(turns)):
        turns.rotate(-1)
        if turns[-1]:
            yield turns[-1]
