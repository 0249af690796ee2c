"""The format of times in the operator's tables, CSV files and pages."""

import time
from collections.abc import Sequence
from functools import lru_cache


@lru_cache(maxsize=4096)  # Alarms share few distinct times.
def format_time(time_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%SZ", time.gmtime(time_s))


def format_times(times_s: Sequence[int]) -> list[str]:
    """Return `format_time` of each element, several times as fast."""
    import numpy as np

    texts = np.datetime_as_string(np.array(times_s, np.int64).view("datetime64[s]"), timezone="UTC")
    return "\n".join(texts.tolist()).replace("T", " ").splitlines()
