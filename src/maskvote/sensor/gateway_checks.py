"""Limits how long one stale or lying gateway can keep a sensor from new versions and releases."""

from maskvote.protocol.versions import Version

# A sensor cannot tell that a release or an invitation is withheld, so it also asks its other gateway after
# this many of its longest sleeps, and at least once per interval. Wakes recur at whole periods, so a whole
# number would leave the choice of the wake to their jitter.
CROSS_CHECK_SLEEP_COUNT, CROSS_CHECK_INTERVAL_S = 2.9, 86400
MAX_VERSION_LAG_PERIODS = 4


class VersionLagMonitor:
    """Compares the signed deadlines with the time that passes, so old versions served slowly also lag.

    `current_until_s` is the time until which the held version can have been the latest one.
    """

    __slots__ = ("current_until_s", "deadline_s")

    def __init__(self, version: Version, now_s: float) -> None:
        self.deadline_s, self.current_until_s = version.deadline_s, now_s

    def check_lag(self, version: Version, now_s: float, round_period_s: float) -> bool:
        """Call after each invitation. Return True, and restart the measurement, above the limit."""
        current_until_s = self.current_until_s + max(0, version.deadline_s - self.deadline_s)
        is_lagging = now_s - current_until_s > MAX_VERSION_LAG_PERIODS * round_period_s
        self.deadline_s = version.deadline_s
        self.current_until_s = now_s if is_lagging else min(current_until_s, now_s)
        return is_lagging
