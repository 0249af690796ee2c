"""The command that imports labels, and sets the strata from them."""

import msgspec
import numpy as np

from maskvote.cloud.commands import ImportLabels
from maskvote.cloud.commands_fleet import find_sensors
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.state import ClusterState
from maskvote.errors import InputError
from maskvote.field.labels import compute_strata, find_label_changes
from maskvote.protocol.field_messages import LABEL_ROW, MAX_SENSOR_LABEL_COUNT

MAX_LABEL_COUNT = 10_000_000


def import_labels(state: ClusterState, command: ImportLabels) -> dict[str, object]:
    """Only what changes a label is stored, so importing a growing export again costs no radio."""
    ranges, fleet, held = command.ranges, state.next_fleet, LABELS.read_rows(state)
    sizes = [len(column) for column in (command.sensors, ranges.starts_s, ranges.ends_s, ranges.values)]
    if len(set(sizes)) > 1:
        raise InputError(f"sensors, starts_s, ends_s and values have {sizes} elements, expected equal counts")
    rows = np.zeros(len(command.sensors), LABEL_ROW)
    rows["sensor"], rows["value"] = (
        find_sensors(state, command.sensors),
        np.frombuffer(bytes(ranges.values), np.uint8),
    )
    rows["start_s"], rows["end_s"] = ranges.starts_s, ranges.ends_s
    if len(empty := np.flatnonzero(rows["end_s"] <= rows["start_s"])):
        raise InputError(f"ends_s[{empty[0]}] is {rows['end_s'][empty[0]]}, expected more than its starts_s")
    is_named = np.zeros(fleet.sensor_count, np.bool_)
    is_named[rows["sensor"]] = True
    earlier = held[is_named[held["sensor"]]]
    if not len(changes := find_label_changes(earlier, rows)):
        return {}
    combined = np.concatenate([earlier, changes])
    if (counts := np.bincount(combined["sensor"])).max() > MAX_SENSOR_LABEL_COUNT:
        raise InputError(
            f"sensor {state.sensor_names[counts.argmax()]!r} would have {counts.max()} label ranges, "
            f"expected at most {MAX_SENSOR_LABEL_COUNT}; use longer ranges"
        )
    if len(held) + len(changes) > MAX_LABEL_COUNT:
        raise InputError(f"{len(changes)} more label ranges would exceed the limit of {MAX_LABEL_COUNT}")
    parts = LABELS.append_rows(state, changes)
    strata = np.where(is_named, compute_strata(combined, fleet.sensor_count), fleet.get_strata())
    if not np.array_equal(strata, fleet.get_strata()):
        parts["next_fleet"] = msgspec.structs.replace(fleet, epoch=fleet.epoch + 1, strata=strata.tobytes())
    return parts
