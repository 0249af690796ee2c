"""The values and rows of imported labels."""

from datetime import UTC, datetime
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

NIGHT_LENGTH_S = 86400
MAX_TIME_S = 2**32 - 1
MAX_SENSOR_LABEL_COUNT = 8192  # ranges in force
# Exports write a missing date as their epoch: 1970-01-01, 1980-01-01, 2000-01-01 or 2001-01-01, in any zone.
MIN_LABEL_START = datetime(2002, 1, 1, tzinfo=UTC)
MAX_PLANNED_RANGE_S = 31 * NIGHT_LENGTH_S  # A longer range in the future has a placeholder as its end.

Rows = NDArray[np.void]
# A label applies to the clips with start_s <= time < end_s. `entry` is the log entry that imported it.
LABEL_ROW = np.dtype(
    [("entry", "<u4"), ("sensor", "<u4"), ("start_s", "<u4"), ("end_s", "<u4"), ("value", "u1")]
)


class LabelValue(IntEnum):
    """UNKNOWN withdraws earlier labels. A sensor's stratum is the highest value among its labels."""

    UNKNOWN = 0
    NO_LEAK = 1
    LEAK = 2
