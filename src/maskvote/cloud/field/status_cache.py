"""A cloud node's stored copy of the statuses, for districts whose gateways are down when it restarts."""

from collections.abc import Callable
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.field_backhaul import STATUS_ROW, decode_rows
from maskvote.protocol.field_messages import MAX_TIME_S, NIGHT_LENGTH_S, Rows
from maskvote.runtime.host import Host, Timer
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

STATUS_CACHE_TABLE = "status_cache"
TIME_KEY, FIRST_CHUNK_KEY = 0, 1
CHUNK_ROW_COUNT = 64
# A write shares the log's disk, so it has at most 100 kB. All rows of 200,000 sensors then take 100 s.
WRITE_DELAY_S, MAX_WRITE_CHUNK_COUNT = 1.0, 32
IDLE_WRITE_INTERVAL_S = 3600.0
# After a longer downtime, sensors that have reported meanwhile would seem silent.
MAX_CACHE_AGE_S = NIGHT_LENGTH_S // 2


class StatusCache:
    """`get_rows` returns the rows in memory, by sensor index."""

    def __init__(self, host: Host, get_rows: Callable[[], Rows]) -> None:
        self._host, self._get_rows = host, get_rows
        self._unsaved: dict[int, None] = {}  # an ordered set of chunk indexes
        self._timer: Timer | None = None

    def load_rows(self) -> Rows:
        """Return the stored rows by sensor index, or none if they are outdated. A damaged chunk is empty."""
        store = self._host.store
        migrate_table(store, STATUS_CACHE_TABLE)
        chunks = dict(scan_intact_rows(store, STATUS_CACHE_TABLE)[0])
        if not chunks:
            return np.zeros(0, STATUS_ROW)
        if self._get_time_s() - int.from_bytes(chunks.pop(TIME_KEY, b"")) > MAX_CACHE_AGE_S:
            store.delete(STATUS_CACHE_TABLE)
            return np.zeros(0, STATUS_ROW)
        self._start_timer(WRITE_DELAY_S)
        size_bytes = CHUNK_ROW_COUNT * STATUS_ROW.itemsize
        keys = range(FIRST_CHUNK_KEY, max(chunks, default=0) + 1)
        data = b"".join(chunks.get(key, b"").ljust(size_bytes, b"\0") for key in keys)
        return decode_rows(data, STATUS_ROW).copy()

    def schedule_write(self, sensor_indexes: NDArray[np.integer]) -> None:
        if len(sensor_indexes) and not self._unsaved:
            self._start_timer(WRITE_DELAY_S)
        self._unsaved |= dict.fromkeys((sensor_indexes // CHUNK_ROW_COUNT).tolist())

    def repair_row(self, key: int) -> None:
        """Each write also replaces the row of TIME_KEY."""
        self.schedule_write(np.array([max(0, key - FIRST_CHUNK_KEY) * CHUNK_ROW_COUNT]))

    def _start_timer(self, delay_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._host.clock.call_later(delay_s, self._write_chunks)

    def _write_chunks(self) -> None:
        store, rows = self._host.store, self._get_rows()
        for index in list(islice(self._unsaved, MAX_WRITE_CHUNK_COUNT)):
            del self._unsaved[index]
            chunk = rows[index * CHUNK_ROW_COUNT :][:CHUNK_ROW_COUNT]
            store.put(STATUS_CACHE_TABLE, FIRST_CHUNK_KEY + index, chunk.tobytes())
        store.put(STATUS_CACHE_TABLE, TIME_KEY, self._get_time_s().to_bytes(4))
        self._host.flush()
        self._start_timer(WRITE_DELAY_S if self._unsaved else IDLE_WRITE_INTERVAL_S)

    def _get_time_s(self) -> int:
        return min(max(int(self._host.schedule_clock.get_time_s()), 0), MAX_TIME_S)
