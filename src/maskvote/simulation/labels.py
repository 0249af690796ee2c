"""The labels of a simulated fleet, as the operator imports them and as its sensors apply them.

A sensor's leak clips are dated within one month before the run, and its other clips within the next month,
after the repair. Each sensor therefore has at most two label rows.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.commands import MAX_IMPORTED_LABEL_COUNT, ImportLabels, LabelRanges
from maskvote.model.clips import LabelledClips
from maskvote.protocol.field_messages import LabelValue
from maskvote.sensor.field_state import FieldState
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


def count_labelled_clips(field: FieldState, label_counts: NDArray[np.int64]) -> int:
    """Return how many of a sensor's clips, int[2] without and with a leak, have a delivered label."""
    return int(label_counts @ (field.get_label_values(_CLIP_TIMES_S) != 0))


def apply_delivered_labels(field: FieldState, clips: LabelledClips) -> LabelledClips:
    """Return the `clips` that the sensor has received a label for, with that label."""
    values = field.get_label_values(_CLIP_TIMES_S[clips.labels.astype(np.intp)])
    return LabelledClips(clips.features, values == LabelValue.LEAK).select_rows(values != 0)
