"""What this node has derived from each sensor's reports. It is stored, since deriving it takes minutes."""

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.field.nights import HISTORY_NIGHT_COUNT, MAX_NIGHT_AGE
from maskvote.protocol.field_messages import Rows
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

SUMMARY_TABLE = "sensor_summaries"
CHUNK_ROW_COUNT = 32
OUTDATED = 1  # as `due_s`

_HISTORY_FIELDS = [
    ("sensor", "<u4"),
    ("night", "<u2"),  # the latest one with a score, or 0
    ("uncertain_nights", "<u2"),  # Bit i belongs to night_bins[i].
    ("night_bins", f"{HISTORY_NIGHT_COUNT}u1"),  # back from `night`; 0 unless `release` has scored it
]
HISTORY_ROW = np.dtype(_HISTORY_FIELDS)
SUMMARY_ROW = np.dtype(
    [
        *_HISTORY_FIELDS,
        ("release", "<u4"),  # of the latest scores
        ("due_s", "<u4"),  # when time alone changes the row, or 0
        ("settings_id", "<u4"),  # identifies the time zone, and for a labelled sensor the deployed release
        ("first_contact_s", "<u4"),  # or its enrollment, if a command has added it
        ("label_entry", "<u4"),  # the latest import that `label_cursor` and `evaluation` include
        ("label_cursor", "<u4"),  # of a sensor that holds all of its labels
        ("confirmed_entry", "<u4"),  # the latest import that the sensor was seen to hold
        ("evaluation", "4<u2"),  # true and false negatives, false and true positives
        ("evaluated_night", "<u2"),  # No earlier night can change an alarm.
        ("alarm_night_count", "<u2"),
        ("last_bin", "u1"),  # of `night`, by any release
        ("rule_bin", "u1"),  # the threshold with which the nights were evaluated
        ("peak_bin", "u1"),  # No threshold from this on can change the alarm.
        ("is_suspect", "?"),  # It has an alarm, or one of its latest nights is not quiet.
        ("lacks_scores", "?"),  # for its latest batch
        ("is_rule_provisional", "?"),  # that of `rule_bin`
        ("lacks_reports", "?"),  # Any nights are migrated ones. It is not set while `settings_id` is 0.
    ],
    align=True,
)


class SummaryTable:
    def __init__(self, host: Host, state: ClusterState) -> None:
        self._host, self._state = host, state
        self._rows: Rows = np.zeros(0, SUMMARY_ROW)
        self._unsaved: set[int] = set()  # chunk indexes
        migrate_table(host.store, SUMMARY_TABLE)
        chunks, damaged_keys = scan_intact_rows(host.store, SUMMARY_TABLE)
        for key, value in sorted(chunks, reverse=True):
            self._get_chunk(key).view(np.uint8)[:] = np.frombuffer(value, np.uint8)
        for key in damaged_keys:
            self._get_chunk(key)["due_s"] = OUTDATED

    def get_rows(self) -> Rows:
        """Return one SUMMARY_ROW for each sensor of the open round. Call `save_row` after a change."""
        sensor_count = self._state.fleet.sensor_count
        self._get_chunk(sensor_count // CHUNK_ROW_COUNT)
        return self._rows[:sensor_count]

    def get_stored_rows(self) -> Rows:
        """Return `get_rows()` for at least the sensors with a stored row, without reading the log."""
        return self._rows

    def mark_outdated(self, sensor: int) -> Rows:
        """Return the sensor's row."""
        rows = self._get_chunk(sensor // CHUNK_ROW_COUNT)[sensor % CHUNK_ROW_COUNT :][:1]
        rows["due_s"] = OUTDATED
        self.save_row(sensor)
        return rows

    def mark_rows_outdated(self, outdated: NDArray[np.intp], sensors: NDArray[np.intp]) -> Rows:
        """Return a copy of the rows of `sensors`, which include `outdated`. No row is saved."""
        self._get_chunk(int(sensors.max(initial=0)) // CHUNK_ROW_COUNT)
        self._rows["due_s"][outdated] = OUTDATED
        return self._rows.take(sensors)

    def clear_row(self, sensor: int) -> None:
        self._get_chunk(sensor // CHUNK_ROW_COUNT)[sensor % CHUNK_ROW_COUNT] = 0
        self.mark_outdated(sensor)

    def save_row(self, sensor: int) -> None:
        self.save_chunk(sensor // CHUNK_ROW_COUNT)

    def save_chunk(self, key: int) -> None:
        """The chunk is written with the store's next sync."""
        if not self._unsaved:
            self._host.call_before_sync(self._write_chunks)
        self._unsaved.add(key)

    def _write_chunks(self) -> None:
        for key in sorted(self._unsaved):
            self._host.store.put(SUMMARY_TABLE, key, self._get_chunk(key).view(np.uint8).tobytes())
        self._unsaved = set()

    def _get_chunk(self, key: int) -> Rows:
        if (missing_count := key + 1 - len(self._rows) // CHUNK_ROW_COUNT) > 0:
            row_count = CHUNK_ROW_COUNT * max(missing_count, len(self._rows) // CHUNK_ROW_COUNT // 8)
            padded = np.pad(self._rows.view(np.uint8), (0, row_count * SUMMARY_ROW.itemsize))
            self._rows = padded.view(SUMMARY_ROW)
        return self._rows[key * CHUNK_ROW_COUNT :][:CHUNK_ROW_COUNT]


def take_histories(rows: Rows, sensors: NDArray[np.intp]) -> Rows:
    """Return a HISTORY_ROW for each of `sensors`. NumPy would copy the rows field by field."""
    row_bytes = rows.view(np.uint8).reshape(len(rows), -1)
    return row_bytes[sensors, : HISTORY_ROW.itemsize].reshape(-1).view(HISTORY_ROW)


def select_recent_nights(rows: Rows, today: int) -> NDArray[np.bool_]:
    return np.asarray(rows["night"] >= max(1, today - MAX_NIGHT_AGE))


def select_current_nights(rows: Rows, release_number: int, today: int) -> NDArray[np.bool_]:
    """Return for each row whether this release has scored its latest night, and that is recent."""
    is_scored = (rows["release"] == release_number) & (rows["night_bins"][:, 0] > 0)
    return np.asarray(select_recent_nights(rows, today) & is_scored)
