"""Commits the alarms that gateways report, in batches."""

from collections.abc import Callable, Mapping

import numpy as np

from maskvote.cloud.field.tables import ALARMS, get_latest_alarms
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.state.assignments import list_gateway_districts
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.protocol.field_backhaul import ALARM_ROW, MAX_ALARM_BATCH_SIZE
from maskvote.protocol.field_messages import MAX_TIME_S, NIGHT_LENGTH_S, AlarmMark, AlarmState, Rows
from maskvote.runtime.host import Host
from maskvote.runtime.median_clock import MedianClock

# Each entry costs every gateway a sync, so the next one waits for this share of a round period,
# unless more events are queued.
MIN_BATCH_DELAY_S, BATCH_INTERVAL_PERIODS = 0.25, 0.1
MAX_DAILY_EVENT_COUNT = 8  # per sensor; an honest one has about one per night at most
MAX_ENTRY_EVENT_COUNT = 4096  # An event takes 7 us of the event loop.
MAX_RETAINED_EVENT_COUNT = 500_000  # besides each sensor's latest


class NoChangeError(Exception):
    """The proposed change has nothing left to add."""


def build_alarm_change(state: ClusterState, reports: Mapping[int, Rows], now_s: float) -> Change:
    """Add the events that follow their sensor's latest one. `reports` are by gateway, and may be forged."""
    held, latest = ALARMS.read_rows(state), get_latest_alarms(state)
    logged_s = min(max(int(now_s), 0), MAX_TIME_S)
    is_recent = np.abs(held["logged_s"].astype(np.int64) - logged_s) < NIGHT_LENGTH_S
    daily_counts = np.bincount(held["sensor"][is_recent], minlength=len(latest))
    sequences, added = latest["sequence"].copy(), []
    for gateway, rows in reports.items():
        rows = rows[(rows["sensor"] < state.fleet.sensor_count) & (rows["state"] < len(AlarmState))]
        is_valid = np.isin(state.sensor_districts[rows["sensor"]], list_gateway_districts(state, gateway))
        for _, sensor, sequence, alarm_state, score_bin, start_s, _ in rows[is_valid].tolist():
            is_new = AlarmMark(sequence).is_after(AlarmMark(int(sequences[sensor])))
            if is_new and daily_counts[sensor] < MAX_DAILY_EVENT_COUNT:
                sequences[sensor] = sequence
                daily_counts[sensor] += 1
                added.append((0, sensor, sequence, alarm_state, score_bin, min(start_s, logged_s), logged_s))
    if not added:
        raise NoChangeError
    kept = None
    if len(held) > MAX_RETAINED_EVENT_COUNT + len(latest):
        is_kept = held["entry"] == latest["entry"][held["sensor"]]
        is_kept[-MAX_RETAINED_EVENT_COUNT // 2 :] = True
        kept = held[is_kept]
    return Change(ALARMS.append_rows(state, np.array(added, ALARM_ROW), kept))


class AlarmLogger:
    """A gateway learns of a commit from its next FieldUpdate, and repeats its report until then."""

    def __init__(
        self,
        host: Host,
        state: ClusterState,
        proposer: Proposer,
        is_closing_round: Callable[[], bool],
        clock: MedianClock,
    ) -> None:
        self._host, self._state, self._proposer, self._is_closing_round = (
            host,
            state,
            proposer,
            is_closing_round,
        )
        self._reports: dict[int, Rows] = {}
        self._clock, self._is_scheduled = clock, False
        self._next_entry_s = -np.inf

    def add_report(self, gateway: int, rows: Rows) -> None:
        self._reports[gateway] = rows
        self.schedule_entry()

    def schedule_entry(self) -> None:
        if self._reports and self._state.log.is_leader and not self._is_scheduled:
            self._is_scheduled = True
            self._host.clock.call_later(MIN_BATCH_DELAY_S, self._submit_entry)

    def _submit_entry(self) -> None:
        now_s = self._host.duration_clock.get_time_s()
        has_time = self._clock.reading_count >= self._state.quorum_size
        if (
            now_s < self._next_entry_s
            or not has_time
            or self._is_closing_round()
            or not self._state.log.is_leader
        ):
            self._is_scheduled = False
            self.schedule_entry()
            return
        reports: dict[int, Rows] = {}
        event_count = 0
        while self._reports and event_count < MAX_ENTRY_EVENT_COUNT:
            gateway = next(iter(self._reports))
            reports[gateway] = self._reports.pop(gateway)
            event_count += len(reports[gateway])

        def handle_outcome(outcome: int | Exception) -> None:
            if isinstance(outcome, int):
                logged_count = np.count_nonzero(ALARMS.read_rows(self._state)["entry"] == outcome)
                has_backlog = logged_count > MAX_ALARM_BATCH_SIZE / 2
                self._next_entry_s = (
                    now_s + (not has_backlog) * BATCH_INTERVAL_PERIODS * self._state.parameters.round_period_s
                )
            elif not isinstance(outcome, NoChangeError):  # This node may lead again in the same sessions.
                self._reports = reports | self._reports
            self._is_scheduled = False
            self.schedule_entry()

        self._proposer.submit_change(
            lambda state: build_alarm_change(state, reports, self._clock.get_time_s()),
            handle_outcome,
        )
