"""The labels that closures have written, with the imported ones under them (journal/dispatch.md).

The label table holds only the outcome of all writes. This table lets a closure be undone exactly. Its rows
are in the order of their writing. An import is final, so it hides all earlier rows in its range. A time is
*covered* if a closure's row follows the last imported row there, which then holds the value beneath.
"""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.field.labels import find_latest_rows, get_label_values, split_ranges
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue, Rows

CLOSURE_LABELS_PART = "closure_labels1"
# `entry` and the alarm's `number` identify a sensor's closure, and are 0 for an imported label.
# A row with `is_fill` applies only where no earlier row has given a label.
CLOSURE_LABEL_ROW = np.dtype([*LABEL_ROW.descr, ("number", "<u4"), ("is_fill", "?")])

Withdrawal = tuple[int, int, int, int]  # entry, sensor, number, and the LabelValue


def read_closure_labels(state: ClusterState) -> Rows:
    data = state.log.get_part(CLOSURE_LABELS_PART) if state.log.has_part(CLOSURE_LABELS_PART) else b""
    return np.frombuffer(data, CLOSURE_LABEL_ROW)


def record_import(table: Rows, imported: Rows) -> Rows:
    """Return `table` after the LABEL_ROWs `imported`, including those that change no label."""
    imported = imported[np.isin(imported["sensor"], table["sensor"])]
    rows = table[np.isin(table["sensor"], imported["sensor"])]
    ranges = split_ranges(rows, imported)
    is_hidden = _resolve_ranges(rows, ranges)[0] & (_find_rows(imported, ranges) >= 0)
    return np.concatenate([table, _convert_rows(ranges[is_hidden])])


def change_closures(
    table: Rows, labels: Rows, withdrawals: Collection[Withdrawal], added: Rows
) -> tuple[Rows, Rows]:
    """Return the new table, and the LABEL_ROWs that give its effect. `labels` covers `added`'s sensors."""
    sensors = [*(withdrawal[1] for withdrawal in withdrawals), *added["sensor"].tolist()]
    indexes = np.flatnonzero(np.isin(table["sensor"], sensors))
    rows = table[indexes]
    ranges = split_ranges(rows, added, labels)
    was_covered = _resolve_ranges(rows, ranges)[0]
    is_new = ~was_covered & (_find_rows(added, ranges) >= 0)
    beneath = ranges[is_new]
    beneath["value"] = get_label_values(labels, beneath["sensor"], beneath["start_s"])
    appended = np.concatenate([_convert_rows(beneath), added])
    owners = rows[["entry", "sensor", "number", "value"]].tolist()
    is_withdrawn = np.array([owner in withdrawals for owner in owners], np.bool_)
    ranges["value"] = _resolve_ranges(np.concatenate([rows[~is_withdrawn], appended]), ranges)[1]
    return np.concatenate([np.delete(table, indexes[is_withdrawn]), appended]), ranges[was_covered | is_new]


def _resolve_ranges(rows: Rows, ranges: Rows) -> tuple[NDArray[np.bool_], NDArray[np.uint8]]:
    """Return whether each of `ranges` is covered, and its value. No bound of `rows` is inside a range."""
    imports = _find_rows(rows, ranges, rows["entry"] == 0)
    writes, fills = (_find_rows(rows, ranges, rows["is_fill"] == is_fill) for is_fill in (False, True))
    values = np.append(rows["value"], np.uint8(LabelValue.UNKNOWN))
    is_filled = (fills > writes) & (values[writes] == LabelValue.UNKNOWN)
    return np.maximum(writes, fills) > imports, values[np.where(is_filled, fills, writes)]


def _find_rows(rows: Rows, ranges: Rows, is_selected: NDArray[np.bool_] | None = None) -> NDArray[np.intp]:
    """Return the index of the last selected row that includes each of `ranges`, or -1."""
    indexes = np.arange(len(rows)) if is_selected is None else np.flatnonzero(is_selected)
    return np.append(indexes, -1)[find_latest_rows(rows[indexes], ranges["sensor"], ranges["start_s"])]


def _convert_rows(labels: Rows) -> Rows:
    rows = np.zeros(len(labels), CLOSURE_LABEL_ROW)
    rows[["entry", "sensor", "start_s", "end_s", "value"]] = labels
    return rows
