"""Each sensor's last fetch, or its last device status: in memory, and in a replicated table."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.cluster_clock import ClusterClock
from maskvote.cloud.reports.replicated_table import ReplicatedTable
from maskvote.cloud.reports.write_back import WriteBackBuffer
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.report_backhaul import CONTACT_ROW, EARLY_FETCH_CURSOR, MAX_CLOCK_DIFFERENCE_S
from maskvote.protocol.sensor_messages import MAX_SLEEP_S
from maskvote.runtime.host import Host
from maskvote.runtime.store import scan_intact_rows

CONTACT_TABLE, DEVICE_TABLE = "sensor_contacts", "sensor_devices"
SENSORS_PER_KEY = 64
# A contact that replaces an older one is written at once. A sensor is silent only after twice this time, so
# a crash leaves a sensor's whole sleep for its next contact, and the end of a silence has its contact stored.
MAX_REPLACED_AGE_S = MAX_SLEEP_S

Contacts = NDArray[np.void]


def get_genesis_time_s(state: ClusterState) -> int:
    def read_time_s() -> int:
        return 0 if (record := state.get_record(0)) is None else int(record.time_s)

    return state.compute_cached("genesis_time", [], read_time_s)


def get_label_cursors(contacts: Contacts | np.void) -> NDArray[np.uint32]:
    """Return the cursors that the sensors hold. A sensor holds no labels at an early fetch."""
    cursors = contacts["label_cursor"]
    return np.where(cursors == EARLY_FETCH_CURSOR, np.uint32(0), cursors)


class ContactTable:
    """`row_type` starts with the fields `sensor` and `contact_s`."""

    def __init__(
        self,
        host: Host,
        state: ClusterState,
        clock: ClusterClock,
        name: str,
        row_type: np.dtype[np.void],
        buffer: WriteBackBuffer,
    ) -> None:
        self._state, self._clock, self.row_type = state, clock, row_type
        self.table = ReplicatedTable(host, name, self._merge_chunks, SENSORS_PER_KEY, buffer)
        self.buffer, self._is_adding = buffer, False
        self._rows: Contacts = np.zeros(0, self.row_type)
        self._listeners: list[Callable[[NDArray[np.intp]], object]] = []
        for key, value in reversed(scan_intact_rows(host.store, name)[0]):
            self._get_chunk(key)[:] = np.frombuffer(value, self.row_type)
        self.table.add_listener(self._read_chunk)

    def add_listener(self, listener: Callable[[NDArray[np.intp]], object]) -> None:
        """`listener(sensors)` follows each change of those sensors' rows."""
        self._listeners.append(listener)

    def get_rows(self) -> Contacts:
        """Return one row for each sensor of the open round, by index."""
        sensor_count = self._state.fleet.sensor_count
        self._get_chunk(sensor_count // SENSORS_PER_KEY)
        return self._rows[:sensor_count]

    def take_rows(self, sensors: NDArray[np.integer]) -> Contacts:
        """The open round need not have `sensors`."""
        self._get_chunk(int(sensors.max(initial=0)) // SENSORS_PER_KEY)
        return self._rows.take(sensors)

    def add_contacts(self, contacts: Contacts) -> None:
        """They are merged in memory at once, since an upload has about one for each chunk."""
        added, now_s = contacts.copy(), self._clock.get_time_s()
        added["contact_s"][added["contact_s"] > now_s + MAX_CLOCK_DIFFERENCE_S] = now_s
        held = self.take_rows(added["sensor"])
        merged = self._select_winners(np.stack([held, added]))
        is_changed = merged != held
        sensors = added["sensor"][is_changed].astype(np.intp)
        stored = {key: self.table.get_row(key) for key in np.unique(sensors // SENSORS_PER_KEY).tolist()}
        self._rows[sensors], self._is_adding = merged[is_changed], True
        try:
            for key, value in stored.items():
                self.table.replace_row(key, value, self._get_chunk(key).tobytes())
        finally:
            self._is_adding = False
        self._announce_changes(sensors, held["contact_s"][is_changed])

    def _get_chunk(self, key: int) -> Contacts:
        if (missing_count := (key + 1) * SENSORS_PER_KEY - len(self._rows)) > 0:
            added_count = max(missing_count, len(self._rows) // SENSORS_PER_KEY // 8 * SENSORS_PER_KEY)
            self._rows = np.concatenate([self._rows, np.zeros(added_count, self.row_type)])
        return self._rows[key * SENSORS_PER_KEY :][:SENSORS_PER_KEY]

    def _read_chunk(self, key: int) -> None:
        """Memory repairs a damaged row."""
        if self._is_adding:
            return
        chunk, value = self._get_chunk(key), self.table.get_row(key)
        if not value and chunk["contact_s"].any() and key * SENSORS_PER_KEY < self._state.fleet.sensor_count:
            self.table.merge_row(key, chunk.tobytes())
            return
        stored = np.frombuffer(value or bytes(chunk.nbytes), self.row_type)
        offsets = np.flatnonzero(stored != chunk)
        replaced_times_s, chunk[:] = chunk["contact_s"][offsets], stored
        self._announce_changes(offsets + key * SENSORS_PER_KEY, replaced_times_s)

    def _announce_changes(self, sensors: NDArray[np.intp], replaced_times_s: NDArray[np.uint32]) -> None:
        if len(sensors) and self.table.name == CONTACT_TABLE:
            for key in np.unique(
                sensors[self._select_old_times(replaced_times_s)] // SENSORS_PER_KEY
            ).tolist():
                self.buffer.write_row(CONTACT_TABLE, key)
        for listener in self._listeners if len(sensors) else ():
            listener(sensors)

    def _select_old_times(self, times_s: NDArray[np.uint32]) -> NDArray[np.bool_]:
        """The silence of a sensor without a contact counts from the genesis, or later."""
        times_s = np.where(times_s > 0, times_s, get_genesis_time_s(self._state))
        return times_s < self._clock.get_time_s() - MAX_REPLACED_AGE_S

    def _merge_chunks(self, held: bytes, other: bytes) -> bytes:
        pairs = np.frombuffer(held + other, self.row_type).reshape(2, SENSORS_PER_KEY)
        return self._select_winners(pairs).tobytes()

    def _select_winners(self, pairs: Contacts) -> Contacts:
        """`pairs` has the shape [2, n]. The later contact wins, unless wrong clocks put it in the future.

        An early fetch may be a replay, so it loses against an ordinary contact and an earlier early fetch.
        Invariant: the winner is the maximum of a total order, so the order of the merges does not matter.
        """
        ranks, has_contact = pairs["contact_s"].astype(np.int64), pairs["contact_s"] > 0
        is_past = has_contact & (ranks <= self._clock.get_time_s() + MAX_CLOCK_DIFFERENCE_S)
        if self.row_type == CONTACT_ROW:
            ranks[pairs["label_cursor"] == EARLY_FETCH_CURSOR] *= -1
        other_fields = (pairs[name] for name in (self.row_type.names or ())[:1:-1])
        order = np.lexsort((*other_fields, ranks, has_contact, is_past), axis=0)
        return np.asarray(np.take_along_axis(pairs, order[1:], axis=0)[0])
