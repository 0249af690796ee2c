"""What the crews would have found, according to a file of repair orders."""

import sys
from collections.abc import Sequence
from datetime import tzinfo
from pathlib import Path

import numpy as np

from maskvote.backtest.replay import QueuedVisit
from maskvote.backtest.scoring import ScoredArchive
from maskvote.cloud.state.commands import MAX_IMPORTED_LABEL_COUNT
from maskvote.errors import InputError
from maskvote.field.labels import get_label_values
from maskvote.field.rises import MIN_RANKED_NIGHT_COUNT
from maskvote.protocol.field_messages import LABEL_ROW, MAX_TIME_S, LabelValue, Rows
from maskvote.recordings.archives import find_sensor_indexes
from maskvote.recordings.dates import DateOrder
from maskvote.recordings.label_files import read_label_file


def read_orders(path: Path, fleet_sensors: Sequence[str], zone: tzinfo, order: DateOrder | None) -> Rows:
    """Return LABEL_ROWs in the file's order, so that a later row overrides an earlier one."""
    orders = read_label_file(path, MAX_IMPORTED_LABEL_COUNT, order, zone)
    for note in orders.notes:
        print(note, file=sys.stderr)
    rows = np.zeros(len(orders.sensors), LABEL_ROW)
    if -1 in (sensors := find_sensor_indexes(orders.sensors, fleet_sensors)):
        raise InputError(f"{path}: sensor_id {orders.sensors[sensors.index(-1)]!r} is not in the fleet file")
    rows["sensor"], rows["value"] = sensors, orders.values
    rows["start_s"], rows["end_s"] = np.minimum([orders.starts_s, orders.ends_s], MAX_TIME_S)
    return rows


def find_outcomes(visits: Sequence[QueuedVisit], labels: Rows) -> list[bool]:
    """Return for each visit whether a `leak` range covers one of its members at that time."""
    members = [
        (index, member, time_s) for index, (time_s, visit) in enumerate(visits) for member in visit.members
    ]
    indexes, sensors, times_s = np.array(members, np.int64).reshape(-1, 3).T
    is_leak = get_label_values(labels, sensors, times_s) == LabelValue.LEAK
    return list(np.isin(np.arange(len(visits)), indexes[is_leak]).tolist())


def describe_totals(scored: ScoredArchive, visit_count: int, outcomes: Sequence[bool] | None) -> str:
    cells = scored.cells
    night_counts = np.bincount(cells.sensors)
    text = (
        f"{visit_count:,} visits, from {len(scored.clips.scores):,} clips of "
        f"{np.count_nonzero(night_counts):,} sensors in {len(np.unique(cells.nights)):,} nights."
    )
    if night_counts.max() < MIN_RANKED_NIGHT_COUNT:
        text += f" A sensor needs {MIN_RANKED_NIGHT_COUNT} nights before it can be queued, and none has them."
    if outcomes is not None:
        leak_count, false_count = sum(outcomes), len(outcomes) - sum(outcomes)
        text += (
            f" {leak_count:,} closed as leak, and {false_count:,} as no_leak: "
            f"{1000 * false_count / len(cells.sensors):.3f} false visits per 1,000 sensors and night."
        )
    return text
