"""The labels of a simulated fleet, as the operator imports them and as its sensors apply them.

A sensor's leak clips are dated within one month before the run, and its other clips within the next month,
after the repair. Each sensor therefore has at most two label rows, and two imported batches.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.commands import MAX_IMPORTED_LABEL_COUNT, ImportLabels, LabelRanges
from maskvote.model.clips import LabelledClips
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import MAX_BATCH_CLIP_COUNT, UNKNOWN_STAMP, Batch, BatchSource
from maskvote.sensor.journal import Journal
from maskvote.simulation.cluster.shared_state import START_TIME_S

_DAY_S, _MONTH_S = 86400, 30 * 86400
# Indexed by is_leak.
_STARTS_S = int(START_TIME_S) // _DAY_S * _DAY_S - _MONTH_S * np.array([1, 2])
_CLIP_TIMES_S = _STARTS_S + _MONTH_S // 2
_VALUES = np.array([LabelValue.NO_LEAK, LabelValue.LEAK])


def build_label_imports(
    sensor_names: Sequence[str], label_counts: NDArray[np.int64]
) -> Iterator[tuple[ImportLabels, NDArray[np.int64]]]:
    """Yield each command with its sensors' indexes. `label_counts` is that of FleetData."""
    rows = np.argwhere(label_counts)
    for start in range(0, len(rows), MAX_IMPORTED_LABEL_COUNT):
        sensors, labels = rows[start : start + MAX_IMPORTED_LABEL_COUNT].T
        ranges = LabelRanges(
            _STARTS_S[labels].tolist(), (_STARTS_S[labels] + _MONTH_S).tolist(), _VALUES[labels].tolist()
        )
        yield ImportLabels([sensor_names[index] for index in sensors.tolist()], ranges), sensors


def add_labelled_batches(journal: Journal, label_counts: NDArray[np.int64]) -> None:
    """`label_counts` is int[2]: a sensor's clips without and with a leak that the operator will label."""
    for time_s, count in sorted(zip(_CLIP_TIMES_S.tolist(), label_counts.tolist(), strict=True)):
        if count := min(count, MAX_BATCH_CLIP_COUNT):
            journal.add_batch(
                Batch(BatchSource.IMPORT, UNKNOWN_STAMP, UNKNOWN_STAMP, count, time_s, time_s), 0
            )


def count_labelled_clips(journal: Journal, label_counts: NDArray[np.int64]) -> int:
    """Return how many of a sensor's clips, int[2] without and with a leak, have a delivered label."""
    return int(label_counts @ (_get_label_values(journal) != 0))


def apply_delivered_labels(journal: Journal, clips: LabelledClips) -> LabelledClips:
    """Return the `clips` that the sensor has received a label for, with that label."""
    values = _get_label_values(journal)[clips.labels.astype(np.intp)]
    return LabelledClips(clips.features, values == LabelValue.LEAK).select_rows(values != 0)


def _get_label_values(journal: Journal) -> NDArray[np.int64]:
    entries = enumerate(journal.entries, journal.first_number)
    labels = {entry.batch.declared_start_s: journal.get_label(number) for number, entry in entries}
    return np.array([labels.get(time_s, LabelValue.UNKNOWN) for time_s in _CLIP_TIMES_S.tolist()])
