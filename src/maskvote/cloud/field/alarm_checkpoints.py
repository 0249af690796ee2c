"""The latest night that any cloud node has evaluated for each sensor (journal/alarm-checkpoints.md).

Events merge by union, so a node that evaluated past nights with later scores would change every node's
alarms. Invariant: once a node has evaluated a night, no node that has merged its tables evaluates an earlier
one. The table is replicated and backed up like the events.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.alarm_events import AlarmEvent
from maskvote.cloud.reports.service import ReportService
from maskvote.field.night_calendar import DAY_S
from maskvote.protocol.field_messages import Rows
from maskvote.runtime.host import Host
from maskvote.runtime.store import scan_intact_rows

CHECKPOINT_TABLE = "alarm_checkpoints"
SENSORS_PER_KEY = 64
MAX_FIELD_VALUE = 2**16 - 1
MAX_NIGHT_LEAD = 1  # of a local date over the date in UTC


class Checkpoint(NamedTuple):
    """The nights up to `night` have caused the events up to the one with this `number` and `step`."""

    night: int
    number: int
    step: int


# The fields are big-endian, so the order of two rows' bytes is that of their tuples.
CHECKPOINT_ROW = np.dtype([(name, ">u2") for name in Checkpoint._fields])
_ROW_BYTES = np.dtype(f"S{CHECKPOINT_ROW.itemsize}")
_EMPTY_CHUNK = bytes(SENSORS_PER_KEY * CHECKPOINT_ROW.itemsize)


class AlarmCheckpoints:
    def __init__(self, host: Host, reports: ReportService) -> None:
        self._host, self._clock = host, reports.clock
        self._table = reports.add_alarm_table(CHECKPOINT_TABLE, self._merge_chunks, SENSORS_PER_KEY)

    def find_evaluated_night(self, sensor: int, latest_event: AlarmEvent) -> int:
        """Return 0 unless this node has the checkpoint's events, since they would otherwise be skipped."""
        key, offset = divmod(sensor, SENSORS_PER_KEY)
        held = Checkpoint(*self._read_chunk(key)[offset].item())
        has_events = (held.number, held.step) <= (latest_event.number, latest_event.step)
        return held.night if has_events and held.night <= self._get_max_night() else 0

    def add_checkpoint(self, sensor: int, night: int, latest_event: AlarmEvent) -> None:
        """An unconfirmed clock may have dated `night`, so that adds none."""
        if not night:
            return
        key, offset = divmod(sensor, SENSORS_PER_KEY)
        added = night, min(latest_event.number, MAX_FIELD_VALUE), min(latest_event.step, MAX_FIELD_VALUE)
        chunk = self._read_chunk(key)
        held = Checkpoint(*chunk[offset].item())
        if (added > held or held.night > self._get_max_night()) and self._clock.is_confirmed:
            changed = chunk.copy()
            changed[offset] = added
            self._table.replace_row(key, chunk.tobytes(), changed.tobytes())

    def add_checkpoints(self, sensors: NDArray[np.intp], summaries: Rows, latest_events: Rows) -> None:
        """Add the `evaluated_night` of `sensors`, with one write per chunk. The rows are by sensor."""
        keys, offsets = np.divmod(sensors, SENSORS_PER_KEY)
        keys, indexes = np.unique(keys, return_inverse=True)
        chunks = np.zeros((len(keys), SENSORS_PER_KEY), CHECKPOINT_ROW)
        chunks["night"][indexes, offsets] = summaries["evaluated_night"][sensors]
        has_events = sensors < len(latest_events)
        for name in ("number", "step"):
            values = latest_events[name][sensors[has_events]].clip(max=MAX_FIELD_VALUE)
            chunks[name][indexes[has_events], offsets[has_events]] = values
        for key, chunk in zip(keys.tolist(), chunks, strict=True):
            self._table.merge_row(key, chunk.tobytes())

    def migrate_cursors(self, summaries: Rows, latest_events: Rows) -> None:
        """Fill an empty table from the `evaluated_night` of `summaries`, which 0.4.0 kept on each node."""
        if summaries["evaluated_night"].any() and not scan_intact_rows(self._host.store, CHECKPOINT_TABLE)[0]:
            self.add_checkpoints(np.flatnonzero(summaries["evaluated_night"]), summaries, latest_events)

    def _read_chunk(self, key: int) -> Rows:
        return np.frombuffer(self._table.get_row(key) or _EMPTY_CHUNK, CHECKPOINT_ROW)

    def _get_max_night(self) -> int:
        return self._clock.get_time_s() // DAY_S + MAX_NIGHT_LEAD

    def _merge_chunks(self, held: bytes, other: bytes) -> bytes:
        """The later checkpoint wins, unless it is in the future: wrong clocks have then dated it."""
        if not len(held) == len(other) == len(_EMPTY_CHUNK):
            raise ValueError(
                f"checkpoints of {len(held)} and {len(other)} bytes, expected {len(_EMPTY_CHUNK)}"
            )
        pairs = np.frombuffer(held + other, CHECKPOINT_ROW).reshape(2, SENSORS_PER_KEY)
        is_past = (pairs["night"] > 0) & (pairs["night"] <= self._get_max_night())
        first, second = pairs.view(_ROW_BYTES)
        is_first = np.where(is_past[0] == is_past[1], first >= second, is_past[0])
        return np.asarray(np.where(is_first, first, second), _ROW_BYTES).tobytes()
