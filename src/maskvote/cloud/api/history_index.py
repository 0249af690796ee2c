"""Pages of the alarms' history, each at the cost of its own sensors' events."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.api.paging import PageRequest
from maskvote.cloud.field import views
from maskvote.cloud.field.alarm_queries import (
    KEYS_PER_SENSOR,
    SENSORS_PER_SECOND,
    list_alarm_events,
    order_alarm_events,
    order_by_sensor,
)
from maskvote.cloud.field.event_index import Entries, EventIndex, build_event_keys, get_key_sensors
from maskvote.cloud.field.snapshot import FieldSnapshot, Flags


class HistoryIndex:
    """`previous` is this node's index of an earlier snapshot."""

    def __init__(self, snapshot: FieldSnapshot, previous: "HistoryIndex | None" = None) -> None:
        self._snapshot = snapshot
        self._index: EventIndex = (previous._index if previous else EventIndex()).update_sensors(
            snapshot.find_changed_sensors(previous._snapshot if previous else None),
            (previous or self)._list_entries,
            self._list_entries,
        )

    def read_page(
        self, is_selected: Flags, page: PageRequest
    ) -> tuple[Iterator[views.AlarmEventRow], int | None]:
        """Return a page of the selected sensors' events and the next cursor. `is_selected` is by sensor."""
        snapshot = self._snapshot.select_sensors(
            self._find_page_sensors(is_selected, page.cursor, page.limit + 1)
        )
        order, keys = order_alarm_events(snapshot)
        rows, next_cursor = page.select_last_rows(keys)
        return list_alarm_events(snapshot, order[rows]), next_cursor

    def _find_page_sensors(
        self, is_selected: Flags, cursor: int | None, event_count: int
    ) -> NDArray[np.intp]:
        """Return at least the sensors of the last `event_count` selected events up to the key `cursor`."""
        stop, sensors = len(self._index), [np.zeros(0, np.intp)]
        if cursor is not None:  # Its own sensor's events of that second may be before or after it.
            time_s, sensor = np.divmod(np.array([cursor // KEYS_PER_SENSOR]), SENSORS_PER_SECOND)
            stop = int(self._index.find_positions(build_event_keys(time_s, sensor))[0])
            sensors.append(np.intersect1d(sensor, np.flatnonzero(is_selected), assume_unique=True))
        for keys in self._index.iterate_keys_backward(stop):
            found = get_key_sensors(keys)
            sensors.append(found[is_selected[found]][:event_count])
            if not (event_count := event_count - len(sensors[-1])):
                break
        return np.concatenate(sensors)

    def _list_entries(self, sensors: NDArray[np.intp]) -> Entries:
        order, times_s = order_by_sensor(snapshot := self._snapshot.select_sensors(sensors))
        return Entries(build_event_keys(times_s, snapshot.events[0][order]), np.zeros(len(order), np.uint64))
