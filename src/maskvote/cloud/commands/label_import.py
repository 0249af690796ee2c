"""The command that imports labels, and sets the strata from them."""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.commands.fleet import find_indexes, get_sensor_indexes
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
    changes, is_named, combined = _find_changes(rows, held, len(names))
    _count_ranges(combined, names)
    return ResolvedImport(changes, is_named, compute_strata(combined, len(names)), None)


def _find_changes(rows: Rows, held: Rows, sensor_count: int) -> tuple[Rows, NDArray[np.bool_], Rows]:
    """Return the rows to store, which sensors `rows` name, and all rows of those sensors afterwards."""
    is_named = np.zeros(sensor_count, np.bool_)
    is_named[rows["sensor"]] = True
    earlier = held[is_named[held["sensor"]]]
    changes = find_label_changes(earlier, rows[np.argsort(rows["sensor"], kind="stable")])
    return changes, is_named, np.concatenate([earlier, changes])


def resolve_rows(rows: Rows, held: Rows, names: list[str]) -> ResolvedImport:
    """With a large `held` it takes seconds, so it must not run on the event loop."""
    (changes, is_named, combined), kept = _find_changes(rows, held, len(names)), None
    _validate_total_count(held, is_named, _count_ranges(combined, names))
    is_compaction_due = len(held) % COMPACTION_INTERVAL_ROWS + len(changes) >= COMPACTION_INTERVAL_ROWS
    is_over_limit = (
        np.bincount(combined["sensor"], minlength=1).max() > MAX_SENSOR_LABEL_COUNT
        or len(held) + len(changes) > MAX_LABEL_COUNT
    )
    min_freed_count = 0 if is_over_limit else MIN_COMPACTION_GAIN * len(held)
    compacted = compact_labels(held) if len(changes) and (is_compaction_due or is_over_limit) else held
    if len(held) - len(compacted) > min_freed_count and len(compacted) + len(changes) <= MAX_ENTRY_ROW_COUNT:
        kept = compacted
    return ResolvedImport(changes, is_named, compute_strata(combined, len(names)), kept)


def _count_ranges(combined: Rows, names: list[str]) -> int:
    """Count the ranges in force, to which the limits apply, and refuse a sensor with too many."""
    counts = np.bincount(resolve_labels(combined)["sensor"], minlength=1)
    if counts.max() > MAX_SENSOR_LABEL_COUNT:
        raise InputError(
            f"sensor {names[counts.argmax()]!r} would have {counts.max()} label ranges, "
            f"expected at most {MAX_SENSOR_LABEL_COUNT}; use longer ranges, or withdraw old ones"
        )
    return int(counts.sum())


def _validate_total_count(held: Rows, is_named: NDArray[np.bool_], total_count: int) -> None:
    """`total_count` is the number of the named sensors' ranges after the import."""
    is_replaced = is_named[held["sensor"]]
    # A row adds at most 2 ranges, since it can split an earlier one.
    if total_count + 2 * np.count_nonzero(~is_replaced) <= MAX_LABEL_COUNT:
        return
    if (added_count := total_count - len(resolve_labels(held[is_replaced]))) <= 0:
        return
    if total_count + len(resolve_labels(held[~is_replaced])) > MAX_LABEL_COUNT:
        raise InputError(
            f"{added_count} more label ranges would exceed the limit of {MAX_LABEL_COUNT}; withdraw old ones"
        )
