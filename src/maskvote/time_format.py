"""The format of times in the operator's tables, CSV files and pages."""

import time


def format_time(time_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%SZ", time.gmtime(time_s))
