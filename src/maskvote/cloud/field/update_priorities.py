"""Decides which of the monitor's queued sensors go ahead of the others (journal/report-backlog.md).

After an outage or a restore the whole fleet is queued, which takes hours at full size.
"""

from collections import Counter, OrderedDict
from collections.abc import Iterable

from maskvote.protocol.report_backhaul import MAX_LIGHT_WEIGHT
from maskvote.runtime.host import Clock

COUNT_INTERVAL_S = 3600.0  # in which a sensor's reports go first up to MAX_LIGHT_WEIGHT

SensorQueue = OrderedDict[int, None]


class UpdatePriorities:
    """New suspect reports go first. Older ones, labelled sensors and all others then take turns.

    Invariant: the owner adds only sensors that it has queued, and removes each one that it updates.
    """

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._new, self._suspect, self._labelled = SensorQueue(), SensorQueue(), SensorQueue()
        self._new_weights: Counter[int] = Counter()  # by sensor, in this interval
        self._interval_end_s, self._turn = 0.0, 0

    @property
    def has_new_reports(self) -> bool:
        return bool(self._new)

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

    def select_sensor(self, others: SensorQueue) -> int:
        """Return the next sensor to update. `others` is the owner's first queue that is not empty."""
        queues = [queue for queue in (self._suspect, self._labelled, others) if queue]
        self._turn += 1
        return next(iter(self._new or queues[self._turn % len(queues)]))

    def remove_sensor(self, sensor: int) -> None:
        for queue in (self._new, self._suspect, self._labelled):
            queue.pop(sensor, None)
