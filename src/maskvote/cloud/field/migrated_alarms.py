"""Converts the alarms and the last nights that releases 0.2.0 and 0.3.0 stored."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.alarm_events import MIGRATED_COUNT, AlarmEvent, append_event, get_latest_event
from maskvote.cloud.field.sensor_rows import SensorRowIndex
from maskvote.cloud.field.tables import ChunkedTable
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.field.night_calendar import DAY_S
from maskvote.field.nights import AlarmState, Night
from maskvote.protocol.report_backhaul import MigratedState

STATUS_CACHE_TABLE = "status_cache"  # The gateways have its rows too.
_SEQUENCE_MODULUS = 2**16 - 1
_EVENT_FIELDS = [("sequence", "<u2"), ("state", "u1"), ("score_bin", "u1"), ("start_s", "<u4")]
LOGGED_ALARMS = ChunkedTable(
    "alarms1", np.dtype([("entry", "<u4"), ("sensor", "<u4"), *_EVENT_FIELDS, ("logged_s", "<u4")])
)
_STATUS_ROW = np.dtype(
    {
        "names": ["release", "night", "uncertain_nights", "night_bins"],
        "formats": ["<u4", "<u2", "<u2", "16u1"],
        "offsets": [20, 24, 26, 36],
    }
)


class MigratedAlarms:
    def __init__(self, state: ClusterState, reports: ReportService) -> None:
        self._logged, self._table = SensorRowIndex(state, LOGGED_ALARMS), reports.migrated

    def select_logged_sensors(self, sensors: slice | NDArray[np.intp]) -> NDArray[np.bool_]:
        return self._logged.get_latest_entries()[sensors] > 0

    def read_sensor(self, sensor: int, now_s: int) -> tuple[list[AlarmEvent], list[Night]]:
        """Return the events of the log, then those that only a gateway had; and the last status's nights."""
        rows, nights = [row[2:] for row in self._logged.read_rows(sensor).tolist()], []
        if data := self._table.get_row(sensor):
            migrated = msgspec.msgpack.decode(data, type=MigratedState)
            for row in migrated.alarms:
                if not rows or 0 < (row[0] - rows[-1][0]) % _SEQUENCE_MODULUS <= _SEQUENCE_MODULUS // 2:
                    rows.append((*row, now_s))
            nights = _convert_status(migrated.status, now_s) if migrated.status else []
        events: list[AlarmEvent] = []
        for sequence, value, score_bin, start_s, logged_s in rows:
            # A sensor judged a night after its UTC day, and needed at least two for an event.
            night = max(0, min(logged_s // DAY_S - 1, start_s // DAY_S + 1 + bool(value)))
            if value < AlarmState.SILENT:
                event = AlarmEvent(
                    False, 0, 0, logged_s, sequence, AlarmState(value), start_s=start_s, night=night
                )
                event = event._replace(clip_count=MIGRATED_COUNT, release=MIGRATED_COUNT, score_bin=score_bin)
                append_event(events, event, bool(events) and event.state is get_latest_event(events).state)
        return events, nights


def _convert_status(status: bytes, now_s: int) -> list[Night]:
    release, latest_night, uncertain_nights, bins = np.frombuffer(status, _STATUS_ROW, 1)[0].tolist()
    return [
        Night(number * DAY_S, int(bins[age]), bool(uncertain_nights >> age & 1), number, release=release)
        for age in range(len(bins))
        if bins[age] and 0 < (number := latest_night - age) <= now_s // DAY_S
    ]
