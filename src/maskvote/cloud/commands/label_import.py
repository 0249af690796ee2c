"""The command that imports labels, and sets the strata from them."""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.commands.fleet import find_indexes, get_sensor_indexes, refuse_ambiguous_sensors
from maskvote.cloud.field.closure_labels import CLOSURE_LABELS_PART, read_closure_labels, record_import
from maskvote.cloud.field.tables import LABELS, get_calendar
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import ImportLabels
from maskvote.errors import InputError
from maskvote.field.labels import compact_labels, compute_strata, find_label_changes, resolve_labels
from maskvote.protocol.field_messages import (
    LABEL_ROW,
    MAX_PLANNED_RANGE_S,
    MAX_SENSOR_LABEL_COUNT,
    MAX_TIME_S,
    MIN_LABEL_START,
    Rows,
)

MAX_LABEL_COUNT = 10_000_000  # ranges in force, beyond which an import may add none
COMPACTION_INTERVAL_ROWS = 1_000_000
# A compaction replicates the whole table again. Unless a limit requires it, it must free this share.
MIN_COMPACTION_GAIN = 0.25
# 221 MB of an entry's 255 MiB. A compaction that would exceed it with its import waits for the next import.
MAX_ENTRY_ROW_COUNT = 13_000_000


class ResolvedImport(NamedTuple):
    """`strata` is by sensor index, and valid where `is_named`. `kept` replaces the table's rows.

    `closure_labels` replaces those of that table.
    """

    changes: Rows
    is_named: NDArray[np.bool_]
    strata: NDArray[np.uint8]
    kept: Rows | None
    closure_labels: Rows | None = None


def import_labels(state: ClusterState, command: ImportLabels) -> dict[str, object]:
    rows = build_label_rows(command, get_sensor_indexes(state))
    refuse_ambiguous_sensors(state, rows["sensor"])
    return build_import_parts(state, resolve_import(state, rows, state.sensor_names))


def build_import_parts(state: ClusterState, resolved: ResolvedImport) -> dict[str, object]:
    """Only what changes a label is stored, so importing a growing export again costs no radio."""
    fleet = state.next_fleet
    parts: dict[str, object] = {}
    if resolved.closure_labels is not None:
        parts[CLOSURE_LABELS_PART] = resolved.closure_labels.tobytes()
    if not len(resolved.changes):
        return parts
    parts |= LABELS.append_rows(state, resolved.changes, resolved.kept)
    strata, named = fleet.get_strata().copy(), np.flatnonzero(resolved.is_named)
    strata[named] = resolved.strata[named]
    if not np.array_equal(strata, fleet.get_strata()):
        parts["next_fleet"] = msgspec.structs.replace(fleet, epoch=fleet.epoch + 1, strata=strata.tobytes())
    return parts


def build_label_rows(command: ImportLabels, indexes: dict[str, int]) -> Rows:
    ranges = command.ranges
    sizes = [len(column) for column in (command.sensors, ranges.starts_s, ranges.ends_s, ranges.values)]
    if len(set(sizes)) > 1:
        raise InputError(f"sensors, starts_s, ends_s and values have {sizes} elements, expected equal counts")
    rows = np.zeros(len(command.sensors), LABEL_ROW)
    rows["sensor"], rows["value"] = find_indexes(indexes, command.sensors, "sensor"), ranges.values
    rows["start_s"], rows["end_s"] = ranges.starts_s, ranges.ends_s
    if len(empty := np.flatnonzero(rows["end_s"] <= rows["start_s"])):
        raise InputError(f"ends_s[{empty[0]}] is {rows['end_s'][empty[0]]}, expected more than its starts_s")
    return rows


def apply_date_limits(state: ClusterState, rows: Rows, now_s: float) -> None:
    """Refuse placeholder dates, and truncate the started `rows` in place to the day of `now_s`."""
    min_start_s = int(MIN_LABEL_START.timestamp())
    if len(invalid := np.flatnonzero((rows["start_s"] < min_start_s) & (rows["value"] > 0))):
        raise InputError(
            f"starts_s[{invalid[0]}] is {rows['start_s'][invalid[0]]}, expected at least {min_start_s}; "
            f"a start before {MIN_LABEL_START.year} is a placeholder for a missing date"
        )
    day_end_s, is_label = get_day_end_s(state, now_s), rows["value"] > 0
    is_future, is_long = rows["start_s"] >= day_end_s, rows["end_s"] - rows["start_s"] > MAX_PLANNED_RANGE_S
    if len(invalid := np.flatnonzero(is_future & is_long & is_label)):
        raise InputError(
            f"starts_s[{invalid[0]}] is {rows['start_s'][invalid[0]]}, which is after today, and the range "
            f"exceeds {MAX_PLANNED_RANGE_S} s; import it once it has started"
        )
    rows["end_s"][is_label & ~is_future & (rows["end_s"] > day_end_s)] = day_end_s


def get_day_end_s(state: ClusterState, time_s: float) -> int:
    calendar = get_calendar(state)
    return min(calendar.get_time_s(calendar.get_day(time_s) + 1, 0), MAX_TIME_S)


def resolve_import(state: ClusterState, rows: Rows, names: list[str]) -> ResolvedImport:
    """The result stays valid when more sensors than `names` are enrolled."""
    resolved, held = resolve_rows(rows, LABELS.read_rows(state), names), read_closure_labels(state)
    closure_labels = record_import(held, rows)
    return resolved._replace(closure_labels=closure_labels) if len(closure_labels) > len(held) else resolved


def resolve_closure_rows(rows: Rows, held: Rows, names: list[str]) -> ResolvedImport:
    """`held` has only the rows of the sensors of `rows`. MAX_LABEL_COUNT refuses no crew's outcome."""
    return _apply_rows(rows, resolve_labels(held), names)[0]


def resolve_rows(rows: Rows, held: Rows, names: list[str]) -> ResolvedImport:
    """With a large `held` it takes seconds, so it must not run on the event loop."""
    is_replaced = (np.bincount(rows["sensor"], minlength=len(names)) > 0)[held["sensor"]]
    ranges = resolve_labels(held.compress(is_replaced))
    resolved, added_count = _apply_rows(rows, ranges, names)
    if not len(changes := resolved.changes):
        return resolved
    row_counts = sum(np.bincount(table["sensor"], minlength=len(names)) for table in (held, changes))
    is_compaction_due = len(held) % COMPACTION_INTERVAL_ROWS + len(changes) >= COMPACTION_INTERVAL_ROWS
    is_over_limit = (
        np.max(row_counts * resolved.is_named) > MAX_SENSOR_LABEL_COUNT
        or len(held) + len(changes) > MAX_LABEL_COUNT
    )
    # A row adds at most 2 ranges, since it can split an earlier one.
    max_count = len(ranges) + added_count + 2 * np.count_nonzero(~is_replaced)
    if not (is_compaction_due or is_over_limit or (added_count > 0 and max_count > MAX_LABEL_COUNT)):
        return resolved
    ranges = join_rows(ranges, resolve_labels(held.compress(~is_replaced)))
    if added_count > 0 and len(ranges) + added_count > MAX_LABEL_COUNT:
        raise InputError(
            f"{added_count} more label ranges would exceed the limit of {MAX_LABEL_COUNT}; withdraw old ones"
        )
    min_freed_count = 0 if is_over_limit else MIN_COMPACTION_GAIN * len(held)
    compacted = compact_labels(held, ranges) if is_compaction_due or is_over_limit else held
    if len(held) - len(compacted) > min_freed_count and len(compacted) + len(changes) <= MAX_ENTRY_ROW_COUNT:
        return resolved._replace(kept=compacted)
    return resolved


def _apply_rows(rows: Rows, ranges: Rows, names: list[str]) -> tuple[ResolvedImport, int]:
    """`ranges` are the labels in force of the sensors of `rows`. Also return by how many they grow."""
    starts_s, ends_s = np.full(len(names), MAX_TIME_S, np.uint32), np.zeros(len(names), np.uint32)
    np.minimum.at(starts_s, rows["sensor"], rows["start_s"])
    np.maximum.at(ends_s, rows["sensor"], rows["end_s"])
    # Only a range that overlaps or adjoins the time of its sensor's `rows` can change.
    is_near = (ranges["end_s"] >= starts_s[ranges["sensor"]]) & (
        ranges["start_s"] <= ends_s[ranges["sensor"]]
    )
    near = ranges.compress(is_near)
    changes = find_label_changes(near, rows.take(np.argsort(rows["sensor"], kind="stable")))
    result = join_rows(ranges.compress(~is_near), resolve_labels(join_rows(near, changes)))
    if (counts := np.bincount(result["sensor"], minlength=1)).max() > MAX_SENSOR_LABEL_COUNT:
        raise InputError(
            f"sensor {names[counts.argmax()]!r} would have {counts.max()} label ranges, "
            f"expected at most {MAX_SENSOR_LABEL_COUNT}; use longer ranges, or withdraw old ones"
        )
    return ResolvedImport(changes, ends_s > 0, compute_strata(result, len(names)), None), len(result) - len(
        ranges
    )


def join_rows(first: Rows, second: Rows) -> Rows:
    """NumPy would copy the rows field by field."""
    return np.concatenate([first.view(np.uint8), second.view(np.uint8)]).view(first.dtype)
