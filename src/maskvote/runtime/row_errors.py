"""Confines an exception to the one sensor whose stored data has caused it."""

import logging
from collections.abc import Iterator, MutableMapping
from contextlib import contextmanager
from typing import NamedTuple

from maskvote.errors import StorageError

logger = logging.getLogger(__name__)


class SensorTask(NamedTuple):
    task: str
    sensor: int


class RowErrors:
    """Stored input is read again in timers and at each start, on every cloud node. Without this guard, one
    row that the code cannot process would end them all, and again after each restart.

    Invariant: `failures` has the tasks whose latest run has raised. Each is logged once, until it succeeds.
    """

    def __init__(self, counters: MutableMapping[str, int]) -> None:
        self._counters = counters
        self.failures: set[SensorTask] = set()

    @contextmanager
    def isolate_sensor(self, task: str, sensor: int) -> Iterator[None]:
        """Enclose work that changes nothing but this sensor's rows. A StorageError still stops the node."""
        try:
            yield
        except StorageError:
            raise
        except Exception:
            self._counters["row_errors"] += 1
            if SensorTask(task, sensor) not in self.failures:
                self.failures.add(SensorTask(task, sensor))
                logger.exception("the task %r failed for the sensor with index %d", task, sensor)
        else:
            if self.failures:
                self.failures.discard(SensorTask(task, sensor))

    def list_sensors(self) -> list[int]:
        return sorted({failure.sensor for failure in self.failures})
