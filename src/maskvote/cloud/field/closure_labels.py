"""The labels that closures have written, with the imported ones under them (journal/dispatch.md).

The label table holds only the outcome of all writes. This table lets a closure be undone exactly. Its rows
are in the order of their writing. An import is final, so it hides all earlier rows in its range. A time is
*covered* if a closure's row follows the last imported row there, which then holds the value beneath.

A repair's verdict writes its labels later, but they rank with the closure: over earlier imports, and under
later ones. So the closure adds a *reservation*, which covers the time after the repair and changes no label.
"""

from collections.abc import Collection
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from maskvote.field.labels import find_latest_rows, get_label_values, split_ranges
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue, Rows

if TYPE_CHECKING:  # This import would triple the start-up time of an analysis worker.
    from maskvote.cloud.state.cluster_state import ClusterState

CLOSURE_LABELS_PART = "closure_labels1"
# `entry` and the alarm's `number` identify a sensor's closure, and are 0 for an imported label.
# A row with `is_fill` is a reservation if its value is RESERVED. Otherwise it is a verdict's label for a
# closure of 0.4.0, which has no reservation, and applies only where no earlier row has given a label.
CLOSURE_LABEL_ROW = np.dtype([*LABEL_ROW.descr, ("number", "<u4"), ("is_fill", "?")])
RESERVED = LabelValue.UNKNOWN

Withdrawal = tuple[int, int, int, int]  # entry, sensor, number, and the LabelValue


def read_closure_labels(state: "ClusterState") -> Rows:
    data = state.log.get_part(CLOSURE_LABELS_PART) if state.log.has_part(CLOSURE_LABELS_PART) else b""
    return np.frombuffer(data, CLOSURE_LABEL_ROW)


def read_sensor_closures(state: "ClusterState", sensor: int) -> Rows:
    """Return the sensor's rows, or none unless a closure has given it `no_leak`. Only those need a scan."""

    def count_closures() -> NDArray[np.intp]:
        return np.bincount(table["sensor"][(table["value"] == LabelValue.NO_LEAK) & (table["entry"] > 0)])

    if not len(table := read_closure_labels(state)):
        return table
    counts = state.compute_cached("no_leak_closures", [CLOSURE_LABELS_PART], count_closures)
    return table[table["sensor"] == sensor] if counts[sensor : sensor + 1].any() else table[:0]


def undo_inferred_labels(table: Rows) -> Rows:
    """Return the LABEL_ROWs that withdraw the `no_leak` which quiet nights after a repair have given.

    Those rows belong to a closure that also has a `leak` row, a reservation or a verdict's row.
    """
    repairs = table[(table["entry"] > 0) & (table["is_fill"] | (table["value"] == LabelValue.LEAK))]
    repairs["value"] = LabelValue.NO_LEAK
    withdrawals = set(repairs[["entry", "sensor", "number", "value"]].tolist())
    return change_closures(table, np.zeros(0, LABEL_ROW), withdrawals, table[:0])[1]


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
    """Return the new table, and the LABEL_ROWs that give its effect. `labels` covers `added`'s sensors.

    The rows of `added` go to the position of their closure's reservation, if `table` has one.
    """
    sensors = [*(withdrawal[1] for withdrawal in withdrawals), *added["sensor"].tolist()]
    indexes = np.flatnonzero(np.isin(table["sensor"], sensors))
    rows = table[indexes]
    ranges, positions = split_ranges(rows, added, labels), _find_reservations(rows, added)
    inserted, appended, positions = added[positions >= 0], added[positions < 0], positions[positions >= 0]
    inserted["is_fill"] = False
    was_covered = _resolve_ranges(rows, ranges)[0]
    is_new = ~was_covered & (_find_rows(appended, ranges) >= 0)
    beneath = ranges[is_new]
    beneath["value"] = get_label_values(labels, beneath["sensor"], beneath["start_s"])
    owners = rows[["entry", "sensor", "number", "value"]].tolist()
    withdrawn = indexes[np.array([owner in withdrawals for owner in owners], np.bool_)]
    positions = indexes[positions] - np.searchsorted(withdrawn, indexes[positions])
    table = np.insert(np.delete(table, withdrawn), positions, inserted)
    table = np.concatenate([table, _convert_rows(beneath), appended])
    ranges["value"] = _resolve_ranges(table[np.isin(table["sensor"], sensors)], ranges)[1]
    return table, ranges[was_covered | is_new]


def _find_reservations(rows: Rows, added: Rows) -> NDArray[np.intp]:
    """Return for each of `added` the index in `rows` of its closure's reservation, or -1."""
    fields, indexes = ["entry", "sensor", "number"], np.flatnonzero(_select_reservations(rows))
    by_closure = dict(zip(rows[indexes][fields].tolist(), indexes.tolist(), strict=True))
    return np.array([by_closure.get(closure, -1) for closure in added[fields].tolist()], np.intp)


def _select_reservations(rows: Rows) -> NDArray[np.bool_]:
    return np.asarray(rows["is_fill"] & (rows["value"] == RESERVED))


def _resolve_ranges(rows: Rows, ranges: Rows) -> tuple[NDArray[np.bool_], NDArray[np.uint8]]:
    """Return whether each of `ranges` is covered, and its value. No bound of `rows` is inside a range."""
    is_covered = _find_rows(rows, ranges) > _find_rows(rows, ranges, rows["entry"] == 0)
    writes = _find_rows(rows, ranges, ~rows["is_fill"])
    fills = _find_rows(rows, ranges, rows["is_fill"] & ~_select_reservations(rows))
    values = np.append(rows["value"], np.uint8(LabelValue.UNKNOWN))
    is_filled = (fills > writes) & (values[writes] == LabelValue.UNKNOWN)
    return is_covered, values[np.where(is_filled, fills, writes)]


def _find_rows(rows: Rows, ranges: Rows, is_selected: NDArray[np.bool_] | None = None) -> NDArray[np.intp]:
    """Return the index of the last selected row that includes each of `ranges`, or -1."""
    indexes = np.arange(len(rows)) if is_selected is None else np.flatnonzero(is_selected)
    return np.append(indexes, -1)[find_latest_rows(rows[indexes], ranges["sensor"], ranges["start_s"])]


def _convert_rows(labels: Rows) -> Rows:
    rows = np.zeros(len(labels), CLOSURE_LABEL_ROW)
    rows[["entry", "sensor", "start_s", "end_s", "value"]] = labels
    return rows
