"""Finds the sensors whose derived state lacks a committed command (journal/bugs/reads-lag-commands.md).

A backlog of reports does not count: no read promises to reflect a report. Neither does a new alarm rule,
which the leader derives in its own time.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.derivation import MAX_BIN, SensorDeriver
from maskvote.cloud.field.tables import get_alarm_districts
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.runtime.row_errors import RowErrors

Sensors = slice | NDArray[np.intp]
Selector = Callable[[ClusterState, SensorDeriver, Sensors], NDArray[np.bool_]]

# The sensors are queued in batches. While one of a batch's last few lags, the others are not read.
BATCH_SENSOR_COUNT, PROBE_SENSOR_COUNT = 2**15, 64


def select_lagging_alarms(state: ClusterState, deriver: SensorDeriver, sensors: Sensors) -> NDArray[np.bool_]:
    """For a revocation, a reinstatement or another time zone."""
    rows, history = deriver.summaries.get_rows()[sensors], deriver.history
    has_alarm = history.get_latest_events()["state"][sensors] > 0
    has_alarm |= history.get_latest_events(is_silence=True)["state"][sensors] > 0
    was_revoked = (rows["rule_bin"] == 0) & (rows["peak_bin"] == MAX_BIN)
    has_other_zone = ~np.isin(rows["settings_id"], [0, *deriver.list_zone_settings_ids()])
    return np.where(get_alarm_districts(state)[sensors] < 0, has_alarm, was_revoked | has_other_zone)


def select_lagging_labels(_: ClusterState, deriver: SensorDeriver, sensors: Sensors) -> NDArray[np.bool_]:
    """For an import, a closure, another release or another time zone."""
    rows, entries = deriver.summaries.get_rows()[sensors], deriver.labels.get_latest_entries()[sensors]
    has_other_settings = (entries > 0) & (rows["settings_id"] != deriver.get_settings_id(True))
    return np.asarray((rows["settings_id"] > 0) & ((rows["label_entry"] != entries) | has_other_settings))


class CommandLag:
    """It reads the whole fleet once after each `reset`, and passes each batch to `on_lag`."""

    def __init__(
        self,
        state: ClusterState,
        deriver: SensorDeriver,
        errors: RowErrors,
        selector: Selector,
        on_lag: Callable[[NDArray[np.intp]], object],
    ) -> None:
        self._state, self._deriver, self._errors = state, deriver, errors
        self._selector, self._on_lag = selector, on_lag
        self._sensors: NDArray[np.intp] | None = None

    def reset(self) -> None:
        """Call it after each entry that changes the selector's inputs."""
        self._sensors = None

    def has_sensors(self) -> bool:
        """A sensor whose derivation raises does not count, since it would lag forever."""
        if self._sensors is None:
            self._sensors = np.flatnonzero(self._selector(self._state, self._deriver, slice(None)))
            self._on_lag(self._sensors[:BATCH_SENSOR_COUNT])
        probed = self._sensors[:BATCH_SENSOR_COUNT][-PROBE_SENSOR_COUNT:]
        if len(probed) and not len(self._select_lagging(probed)):
            self._sensors = self._select_lagging(self._sensors)
            self._on_lag(self._sensors[:BATCH_SENSOR_COUNT])
        return len(self._sensors) > 0

    def _select_lagging(self, sensors: NDArray[np.intp]) -> NDArray[np.intp]:
        sensors = sensors[self._selector(self._state, self._deriver, sensors)]
        return sensors[~np.isin(sensors, self._errors.list_sensors())]
