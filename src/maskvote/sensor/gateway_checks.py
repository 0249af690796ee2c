"""Limits how long one lying gateway can keep a sensor from new versions, by means of signed fields only."""

from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.sensor_messages import MAX_IDLE_SLEEP_PERIODS
from maskvote.protocol.versions import Version
from maskvote.training.cohort import MAX_SKIPPED_DRAWS

# The rest of the open round, and the wake window of the next one.
MAX_TRAINING_SLEEP_PERIODS = 2
MAX_VERSION_LAG_PERIODS = 4


def get_max_sleep_periods(parameters: ClusterParameters, version: Version) -> int:
    """Return the longest sleep that an honest gateway can give to a sensor that holds `version`."""
    if parameters.cohort_size is not None:  # An uninvited sensor gets no update, so `version` may be old.
        return MAX_SKIPPED_DRAWS + MAX_IDLE_SLEEP_PERIODS + MAX_TRAINING_SLEEP_PERIODS
    if not version.is_training:
        return MAX_IDLE_SLEEP_PERIODS
    waits_for_idle_sensors = version.number > 0 and version.publication.step == 0
    return MAX_TRAINING_SLEEP_PERIODS + waits_for_idle_sensors * MAX_IDLE_SLEEP_PERIODS


class VersionLagMonitor:
    """Compares the signed deadlines with the time that passes, so old versions served slowly also lag."""

    def __init__(self, round_period_s: float, version: Version, now_s: float) -> None:
        self._max_lag_s = MAX_VERSION_LAG_PERIODS * round_period_s
        self._deadline_s, self._expiry_s = version.deadline_s, now_s + self._max_lag_s

    def check_lag(self, version: Version, now_s: float) -> bool:
        """Call after each fetch. Return True, and restart the measurement, if the lag exceeds the limit."""
        expiry_s = self._expiry_s + max(0, version.deadline_s - self._deadline_s)
        is_lagging, latest_expiry_s = expiry_s < now_s, now_s + self._max_lag_s
        self._deadline_s = version.deadline_s
        self._expiry_s = latest_expiry_s if is_lagging else min(expiry_s, latest_expiry_s)
        return is_lagging
