"""The label ranges in force, each with the entry that a sensor must confirm to hold it."""

import threading

import numpy as np

from maskvote.cloud.state.part_chunks import are_rows_extended
from maskvote.field.labels import get_label_values, iterate_sensor_blocks
from maskvote.protocol.field_messages import LABEL_ROW, Rows

RANGE_ROW = np.dtype([("sensor", "<u4"), ("entry", "<u4")])
# With 1 + the row's index as `value`, get_label_values returns which row is in force, or 0.
_NUMBERED_ROW = np.dtype([("sensor", "<u4"), ("start_s", "<u4"), ("end_s", "<u4"), ("value", "<u4")])


class LabelRangeCache:
    """A full table takes seconds and the dashboard polls, so only the sensors with new rows are resolved."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._cached: tuple[Rows, Rows] = np.zeros(0, LABEL_ROW), np.zeros(0, RANGE_ROW)

    def get_ranges(self, labels: Rows) -> Rows:
        with self._lock:
            held, ranges = self._cached
            if len(held) and are_rows_extended(labels, held) and len(labels) < len(held):
                return compute_label_ranges(labels)  # A later snapshot has overtaken this one.
            if not are_rows_extended(held, labels):
                ranges = compute_label_ranges(labels)
            elif len(sensors := labels["sensor"][len(held) :]):
                is_changed = np.bincount(sensors, minlength=int(sensors.max()) + 2) > 0
                kept = ranges.compress(~is_changed.take(ranges["sensor"], mode="clip"))
                added = compute_label_ranges(labels.compress(is_changed.take(labels["sensor"], mode="clip")))
                ranges = np.concatenate([kept.view(np.uint64), added.view(np.uint64)]).view(RANGE_ROW)
            self._cached = labels, ranges
            return ranges


def compute_label_ranges(labels: Rows) -> Rows:
    """Return a RANGE_ROW for each row of `resolve_labels(labels)`, with the latest entry that overlaps it."""
    return np.concatenate([np.zeros(0, RANGE_ROW), *map(_resolve_block, iterate_sensor_blocks(labels))])


def _resolve_block(rows: Rows) -> Rows:
    numbered = rows[["sensor", "start_s", "end_s", "value"]].astype(_NUMBERED_ROW)
    numbered["value"] = np.arange(1, len(rows) + 1)
    sensor_keys = rows["sensor"].astype(np.int64) << 32
    bounds = np.sort(np.concatenate([sensor_keys | rows["start_s"], sensor_keys | rows["end_s"]]))
    row_numbers = get_label_values(numbered, bounds >> 32, bounds & 0xFFFFFFFF)
    values, entries = (np.insert(rows[name], 0, 0)[row_numbers] for name in ("value", "entry"))
    edges = np.flatnonzero(np.diff(values, prepend=0))  # Each sensor's last bound has the value 0.
    is_labelled = values[edges] > 0
    ranges = np.zeros(np.count_nonzero(is_labelled), RANGE_ROW)
    ranges["sensor"] = bounds[edges[is_labelled]] >> 32
    ranges["entry"] = np.maximum.reduceat(entries, edges)[is_labelled]
    return ranges
