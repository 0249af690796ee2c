"""Finds one sensor's rows in a table of the log, without sorting or scanning the table."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.tables import ChunkedTable
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.part_chunks import are_chunks_extended
from maskvote.protocol.field_messages import Rows


class _Chunk(NamedTuple):
    """A key is entry << 32 | sensor. `keys` has each row's, and `entry_keys` each entry's for sensor 0."""

    rows: Rows
    keys: NDArray[np.int64]
    entry_keys: NDArray[np.int64]


class SensorRowIndex:
    def __init__(self, state: ClusterState, table: ChunkedTable) -> None:
        self._state, self._table = state, table
        self._chunks: dict[bytes, _Chunk] = {}  # by the part's hash, in the table's order
        self._latest_entries = np.zeros(0, np.uint32)
        self._data: list[bytes] = []
        self._commit_index = -1

    def get_latest_entries(self) -> NDArray[np.uint32]:
        """Return the entry of each sensor's last row, or 0."""
        return self._get_all_entries()[: self._state.fleet.sensor_count]

    def read_rows(self, sensor: int) -> Rows:
        """The enrollment of `sensor` may await the next version."""
        parts = []
        for rows, keys, entry_keys in self._chunks.values() if self._get_all_entries()[sensor] else ():
            bounds = keys.searchsorted(entry_keys + sensor), keys.searchsorted(entry_keys + (sensor + 1))
            for index in (bounds[0] < bounds[1]).nonzero()[0].tolist():
                parts.append(rows[bounds[0][index] : bounds[1][index]].tobytes())
        return np.frombuffer(b"".join(parts), self._table.row_type)

    def _get_all_entries(self) -> NDArray[np.uint32]:
        if self._commit_index != self._state.log.commit_index:
            self._commit_index = self._state.log.commit_index
            self._update_chunks()
        return self._latest_entries

    def _update_chunks(self) -> None:
        log, held, sensor_count = self._state.log, self._chunks, self._state.next_fleet.sensor_count
        names = {log.get_part_hash(name): name for name in self._table.list_parts(self._state)}
        if list(names) == list(held) and len(self._latest_entries) >= sensor_count:
            return
        self._chunks = {key: held.get(key) or self._index_part(name) for key, name in names.items()}
        held_data, self._data = self._data, list(map(log.get_part, names.values()))
        if len(self._latest_entries) >= sensor_count and are_chunks_extended(held_data, self._data):
            self._latest_entries = self._latest_entries.copy()  # Snapshots hold the earlier array.
        else:
            self._latest_entries, held = np.zeros(sensor_count + sensor_count // 8, np.uint32), {}
        for chunk in (chunk for key, chunk in self._chunks.items() if key not in held):
            np.maximum.at(self._latest_entries, chunk.keys & 0xFFFFFFFF, chunk.rows["entry"].copy())

    def _index_part(self, name: str) -> _Chunk:
        rows = np.frombuffer(self._state.log.get_part(name), self._table.row_type)
        keys = (rows["entry"].astype(np.int64) - 2**31) << 32  # An entry may use all 32 bits.
        return _Chunk(rows, keys + rows["sensor"], np.append(keys[:1], keys[1:][keys[1:] != keys[:-1]]))
