"""Each sensor's last fetch: in memory, and in a replicated table."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.cluster_clock import ClusterClock
from maskvote.cloud.reports.replicated_table import ReplicatedTable
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.report_backhaul import CONTACT_ROW, MAX_CLOCK_DIFFERENCE_S
from maskvote.runtime.host import Host
from maskvote.runtime.store import scan_intact_rows

CONTACT_TABLE = "sensor_contacts"
SENSORS_PER_KEY = 64

Contacts = NDArray[np.void]


class ContactTable:
    def __init__(self, host: Host, state: ClusterState, clock: ClusterClock) -> None:
        self._state, self._clock = state, clock
        self.table = ReplicatedTable(host, CONTACT_TABLE, self._merge_chunks, SENSORS_PER_KEY)
        self._rows: Contacts = np.zeros(0, CONTACT_ROW)
        self._listeners: list[Callable[[NDArray[np.intp]], object]] = []
        for key, value in reversed(scan_intact_rows(host.store, CONTACT_TABLE)[0]):
            self._get_chunk(key)[:] = np.frombuffer(value, CONTACT_ROW)
        self.table.add_listener(self._read_chunk)

    def add_listener(self, listener: Callable[[NDArray[np.intp]], object]) -> None:
        """`listener(sensors)` follows each change of those sensors' rows."""
        self._listeners.append(listener)

    def get_rows(self) -> Contacts:
        """Return one CONTACT_ROW for each sensor of the open round, by index."""
        sensor_count = self._state.fleet.sensor_count
        self._get_chunk(sensor_count // SENSORS_PER_KEY)
        return self._rows[:sensor_count]

    def add_contacts(self, contacts: Contacts) -> None:
        keys, offsets = np.divmod(contacts["sensor"], SENSORS_PER_KEY)
        now_s = self._clock.get_time_s()
        for key in np.unique(keys).tolist():
            chunk = np.zeros(SENSORS_PER_KEY, CONTACT_ROW)
            chunk[offsets[keys == key]] = contacts[keys == key]
            chunk["contact_s"][chunk["contact_s"] > now_s + MAX_CLOCK_DIFFERENCE_S] = now_s
            self.table.merge_row(key, chunk.tobytes())

    def _get_chunk(self, key: int) -> Contacts:
        if (missing_count := (key + 1) * SENSORS_PER_KEY - len(self._rows)) > 0:
            added_count = max(missing_count, len(self._rows) // SENSORS_PER_KEY // 8 * SENSORS_PER_KEY)
            self._rows = np.concatenate([self._rows, np.zeros(added_count, CONTACT_ROW)])
        return self._rows[key * SENSORS_PER_KEY :][:SENSORS_PER_KEY]

    def _read_chunk(self, key: int) -> None:
        """Memory repairs a damaged row."""
        chunk, value = self._get_chunk(key), self.table.get_row(key)
        if not value and chunk["contact_s"].any() and key * SENSORS_PER_KEY < self._state.fleet.sensor_count:
            self.table.merge_row(key, chunk.tobytes())
            return
        stored = np.frombuffer(value or bytes(chunk.nbytes), CONTACT_ROW)
        sensors = np.flatnonzero(stored != chunk) + key * SENSORS_PER_KEY
        chunk[:] = stored
        for listener in self._listeners:
            listener(sensors)

    def _merge_chunks(self, held: bytes, other: bytes) -> bytes:
        """The later contact wins, unless it is in the future: wrong clocks have then dated it."""
        pairs = np.frombuffer(held + other, CONTACT_ROW).reshape(2, SENSORS_PER_KEY)
        times_s = pairs["contact_s"]
        is_past = (times_s > 0) & (times_s <= self._clock.get_time_s() + MAX_CLOCK_DIFFERENCE_S)
        order = np.lexsort((pairs["label_cursor"], pairs["release"], times_s, is_past), axis=0)
        return np.take_along_axis(pairs, order[1:], axis=0).tobytes()
