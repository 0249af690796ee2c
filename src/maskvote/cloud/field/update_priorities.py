"""The sensors that await their derivation, and which of them go first (journal/report-backlog.md).

After an outage or a restore the whole fleet is queued.
"""

from collections import Counter, OrderedDict, deque
from collections.abc import Iterable, Iterator
from enum import IntEnum
from itertools import filterfalse, islice

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.report_backhaul import MAX_LIGHT_WEIGHT
from maskvote.runtime.host import Clock

COUNT_INTERVAL_S = 3600.0  # in which a sensor's reports go first up to MAX_LIGHT_WEIGHT
# A large record has several reports a night. Up to this weight, the lightest sensors get every second turn.
MAX_LARGE_LIGHT_WEIGHT = 4 * MAX_LIGHT_WEIGHT
URGENT_TURN_COUNT = 4  # for each turn of the ROUTINE queue
MIN_SORTED_COUNT, SORTED_SENSOR_COUNT = 256, 2**15  # Sorting the latter takes 15 ms.

BACKGROUND_QUEUE_LENGTH = 2048  # Its other sensors, which may be the whole fleet, take one byte each.

SensorQueue = OrderedDict[int, None]


class QueueKind(IntEnum):
    URGENT = 0  # Its alarm may change.
    ROUTINE = 1
    # A large record from one of those. Only this queue is awaited: tampered sensors can fill the next two.
    LARGE_REQUIRED = 2
    # A large record that has changed, or any with pending reports
    LARGE_SUSPECT = 3
    LARGE_QUIET = 4
    BACKGROUND = 5  # No alarm can change: its nights are previewed, or only the night table lacks them.


SMALL_KINDS = QueueKind.URGENT, QueueKind.ROUTINE, QueueKind.BACKGROUND
AWAITED_KINDS = QueueKind.URGENT, QueueKind.ROUTINE, QueueKind.LARGE_REQUIRED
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
        self._last_sorted: dict[QueueKind, int | None] = dict.fromkeys(SMALL_KINDS)  # Its turn ends a cycle.
        urgent, routine, background = (self._queues[kind] for kind in SMALL_KINDS)
        self._small_turns = deque(
            [self._suspect, self._labelled, urgent] * URGENT_TURN_COUNT + [routine, background]
        )
        # Sensors of LARGE_SUSPECT, by the bit length of their weight
        self._light_levels = [SensorQueue() for _ in range(MAX_LARGE_LIGHT_WEIGHT.bit_length() + 1)]
        self._is_light_turn = False
        self._is_waiting, self._next_waiting = np.zeros(0, np.bool_), 0  # by sensor, for the BACKGROUND queue
        self._waiting_count = 0
        self._large_turns = deque(self._queues[kind] for kind in LARGE_KINDS)

    @property
    def has_new_reports(self) -> bool:
        return bool(self._new)

    @property
    def has_light_records(self) -> bool:
        return any(self._light_levels)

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

    def add_background_sensors(self, sensors: NDArray[np.intp]) -> None:
        """`sensors` are distinct. They get their turns in cycles by index, so neighbors share their pages."""
        if (missing_count := int(sensors.max(initial=-1)) + 1 - len(self._is_waiting)) > 0:
            self._is_waiting = np.pad(self._is_waiting, (0, max(missing_count, len(self._is_waiting))))
        self._waiting_count += int(np.count_nonzero(~self._is_waiting[sensors]))
        self._is_waiting[sensors] = True
        self._refill_background_queue()

    def _refill_background_queue(self) -> None:
        if self._waiting_count and len(self._queues[QueueKind.BACKGROUND]) < BACKGROUND_QUEUE_LENGTH // 2:
            start = self._next_waiting if self._is_waiting[self._next_waiting :].any() else 0
            sensors = start + np.flatnonzero(self._is_waiting[start:])[: BACKGROUND_QUEUE_LENGTH // 2]
            self._is_waiting[sensors], self._next_waiting = False, int(sensors[-1]) + 1
            self._waiting_count -= len(sensors)
            self.add_sensors(QueueKind.BACKGROUND, sensors.tolist())

    def add_suspect_sensor(self, sensor: int, new_weight: int) -> None:
        """`new_weight` is that of ReportingSensors. A sensor with much of it floods, and gets no priority."""
        if not new_weight:
            self._suspect[sensor] = None
        elif self._add_weight(sensor, new_weight) <= MAX_LIGHT_WEIGHT:
            self._new[sensor] = None

    def rank_large_record(self, sensor: int, new_weight: int) -> None:
        """Call it after each of its reports, and after adding it to LARGE_SUSPECT."""
        weight = self._add_weight(sensor, new_weight)
        is_light = 0 < weight <= MAX_LARGE_LIGHT_WEIGHT and sensor in self._queues[QueueKind.LARGE_SUSPECT]
        for level, queue in enumerate(self._light_levels):
            if is_light and level == weight.bit_length():
                queue[sensor] = None
            else:
                queue.pop(sensor, None)

    def _add_weight(self, sensor: int, new_weight: int) -> int:
        """Return the sensor's total in this interval."""
        if (now_s := self._clock.get_time_s()) >= self._interval_end_s:
            self._new_weights, self._interval_end_s = Counter(), now_s + COUNT_INTERVAL_S
        self._new_weights[sensor] += new_weight
        return self._new_weights[sensor]

    def repeat_sensor(self, sensor: int, is_new: bool) -> None:
        """Queue a sensor again that was taken while a worker had it."""
        self.add_sensors(QueueKind.URGENT, [sensor])
        (self._new if is_new else self._suspect)[sensor] = None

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
            for kind in SMALL_KINDS:
                if queue is self._queues[kind] and self._last_sorted[kind] not in queue:
                    self._last_sorted[kind] = _sort_first_sensors(queue)
            yield from self._drain_queue(queue)

    def _drain_queue(self, queue: SensorQueue) -> Iterator[tuple[int, QueueKind]]:
        while queue:
            sensor = next(iter(queue))
            kind = next((kind for kind in SMALL_KINDS if sensor in self._queues[kind]), QueueKind.ROUTINE)
            self.remove_sensor(sensor, *SMALL_KINDS)
            yield sensor, kind

    def select_large_record(self) -> tuple[int, QueueKind]:
        """Return the next sensor of the queues of LARGE_KINDS, and the first of its kinds."""
        self._is_light_turn = self.has_light_records and not self._is_light_turn
        queues = filter(None, self._light_levels) if self._is_light_turn else _rotate_turns(self._large_turns)
        sensor = next(iter(next(queues)))
        return sensor, next(kind for kind in LARGE_KINDS if sensor in self._queues[kind])

    def remove_sensor(self, sensor: int, *kinds: QueueKind) -> None:
        """`kinds` has all of SMALL_KINDS, or none."""
        for kind in kinds:
            self._queues[kind].pop(sensor, None)
        for queue in (self._new, self._suspect, self._labelled) if QueueKind.URGENT in kinds else ():
            queue.pop(sensor, None)
        if QueueKind.BACKGROUND in kinds:
            if sensor < len(self._is_waiting) and self._is_waiting[sensor]:
                self._is_waiting[sensor], self._waiting_count = False, self._waiting_count - 1
            self._refill_background_queue()
        for queue in self._light_levels if QueueKind.LARGE_SUSPECT in kinds else ():
            queue.pop(sensor, None)


def _sort_first_sensors(queue: SensorQueue) -> int | None:
    """Return the last one. Neighbors share the pages of their records, summaries and checkpoints."""
    sensors = (
        sorted(islice(queue, SORTED_SENSOR_COUNT), reverse=True) if len(queue) > MIN_SORTED_COUNT else []
    )
    for sensor in sensors:
        queue.move_to_end(sensor, last=False)
    return sensors[0] if sensors else None


def _rotate_turns(turns: deque[SensorQueue]) -> Iterator[SensorQueue]:
    """Yield the non-empty queues of one cycle. The next call continues after the last one yielded."""
    for _ in range(len(turns)):
        turns.rotate(-1)
        if turns[-1]:
            yield turns[-1]
