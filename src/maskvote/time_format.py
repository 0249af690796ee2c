"""The format of times in the operator's tables, CSV files and pages."""

import time
from functools import lru_cache


@lru_cache(maxsize=4096)  # Alarms and labels share few distinct times.
def format_time(time_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%SZ", time.gmtime(time_s))
