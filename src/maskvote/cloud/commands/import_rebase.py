"""Adapts a resolved import to the closures since (journal/bugs/closures-starve-import.md).

A sensor's labels depend on no other sensor's, so only the sensors of those closures are resolved again.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.commands.label_import import ResolvedImport, join_rows, resolve_closure_rows
from maskvote.cloud.field.closure_labels import read_closure_labels, record_import
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.part_chunks import are_chunks_extended
from maskvote.protocol.field_messages import Rows

MAX_REBASED_ROW_COUNT = 2**18  # imported and held ones, which are resolved on the event loop


class PreparedImport(NamedTuple):
    """`resolved` is the effect of `rows` on the label table `label_chunks`, and on `closure_labels`."""

    rows: Rows
    resolved: ResolvedImport
    label_chunks: list[bytes]
    closure_labels: Rows


def prepare_import(
    state: ClusterState, rows: Rows, resolve: Callable[[ClusterState], ResolvedImport]
) -> PreparedImport:
    return PreparedImport(rows, resolve(state), _read_label_chunks(state), read_closure_labels(state))


def rebase_import(state: ClusterState, prepared: PreparedImport) -> ResolvedImport | None:
    """Return the import's effect on `state`, or None after another import, or above MAX_REBASED_ROW_COUNT.

    Invariant: the resulting labels, strata and closure rows equal those of `resolve_import` on `state`.
    """
    resolved, chunks, table = prepared.resolved, _read_label_chunks(state), read_closure_labels(state)
    if chunks == prepared.label_chunks and table.tobytes() == prepared.closure_labels.tobytes():
        return resolved
    if not are_chunks_extended(prepared.label_chunks, chunks):
        return None
    held, sensors = LABELS.read_rows(state), _find_changed_sensors(prepared.closure_labels, table)
    appended = held[sum(map(len, prepared.label_chunks)) // held.itemsize :]
    if not _select_sensors(appended, sensors).all():
        return None
    rows = prepared.rows.compress(_select_sensors(prepared.rows, sensors))
    held = held.compress(_select_sensors(held, sensors := np.unique(rows["sensor"])))
    if len(rows) + len(held) > MAX_REBASED_ROW_COUNT:
        return None
    update, strata = resolve_closure_rows(rows, held, state.sensor_names), resolved.strata.copy()
    strata[sensors] = update.strata[sensors]
    changes = resolved.changes.compress(~_select_sensors(resolved.changes, sensors))
    added = table[:0] if resolved.closure_labels is None else resolved.closure_labels
    added = added[len(prepared.closure_labels) :]
    closure_labels = join_rows(record_import(table, rows), added[~_select_sensors(added, sensors)])
    return resolved._replace(
        changes=join_rows(changes, update.changes),
        strata=strata,
        kept=None if resolved.kept is None else join_rows(resolved.kept, appended),
        closure_labels=closure_labels if len(closure_labels) > len(table) else None,
    )


def _read_label_chunks(state: ClusterState) -> list[bytes]:
    return list(map(state.log.get_part, LABELS.list_parts(state)))


def _select_sensors(rows: Rows, sensors: NDArray[np.integer]) -> NDArray[np.bool_]:
    is_selected = np.zeros(int(sensors.max(initial=0)) + 2, np.bool_)
    is_selected[sensors] = True
    return is_selected.take(rows["sensor"], mode="clip")


def _find_changed_sensors(previous: Rows, current: Rows) -> NDArray[np.integer]:
    """Return the sensors whose rows, or whose order of rows, differ between the two tables."""
    tables, size = (previous, current), 1 + max(int(t["sensor"].max(initial=0)) for t in (previous, current))
    is_changed = np.not_equal(*(np.bincount(table["sensor"], minlength=size) for table in tables))
    others = (table.compress(~is_changed[table["sensor"]]) for table in tables)
    previous, current = (table.take(np.argsort(table["sensor"], kind="stable")) for table in others)
    is_changed[current["sensor"][previous != current]] = True
    return np.flatnonzero(is_changed)
