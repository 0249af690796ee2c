"""A sensor's imported labels, nightly scores and alarms. Clip times are on the sensor's own wall clock."""

from collections.abc import Collection

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.field.labels import get_label_values, resolve_labels
from maskvote.field.nights import (
    DEFAULT_RULE,
    THRESHOLD_BIN,
    Night,
    compute_score_bins,
    find_alarm_change,
    summarize_nights,
)
from maskvote.protocol import field_messages as messages
from maskvote.protocol.field_messages import (
    AlarmEvent,
    AlarmMark,
    AlarmRule,
    AlarmState,
    LabelDelivery,
    LabelValue,
    Status,
)
from maskvote.protocol.releases import Release
from maskvote.protocol.sensor_messages import Section
from maskvote.sensor.state import ALARM_TABLE, INFORMED_TABLE, LABEL_TABLE, SensorStore

MAX_VOTED_CLIP_COUNT = 4096
# A smaller difference from the cloud's clock is within the error of measuring it over the radio.
CLOCK_TOLERANCE_S = 120
EVALUATION_WINDOW_S = 90 * messages.NIGHT_LENGTH_S
MAX_STATUS_COUNT = 2**16 - 1

GatewayKey = tuple[int, int]  # (index, generation)


class _LabelRow(msgspec.Struct, array_like=True):
    """`labels` are resolved rows on the sensor's clock. `clock_offset_s` is that clock less the cloud's.

    `sources` have delivered them.
    """

    cursor: int = 0
    clock_offset_s: int = 0
    labels: bytes = b""
    voted_times_s: list[int] = []
    sources: tuple[GatewayKey, ...] = ()


class _PendingEvent(msgspec.Struct, frozen=True, array_like=True):
    mark: AlarmMark
    start_s: int
    score_bin: int


class _AlarmRow(msgspec.Struct, array_like=True):
    """`latest` is the last event, and `pending` those that the cloud has not confirmed.

    An earlier release has scored the `nights` up to the index `last_stale_night`, whose clips are gone.
    """

    rule: AlarmRule = DEFAULT_RULE
    latest: _PendingEvent = _PendingEvent(AlarmMark(), 0, 0)
    pending: list[_PendingEvent] = []
    nights: list[Night] = []
    scored_release: int = 0
    evaluation: tuple[int, ...] = ()
    last_stale_night: int = -1


class FieldState:
    __slots__ = (
        "_alarms",
        "_gateway_indexes",
        "_informed_gateways",
        "_labels",
        "_sent_statuses",
        "_store",
    )

    def __init__(self, store: SensorStore, gateway_indexes: tuple[int, ...]) -> None:
        self._store, self._gateway_indexes = store, gateway_indexes
        self._labels = store.load_row(LABEL_TABLE, _LabelRow) or _LabelRow()
        self._alarms = store.load_row(ALARM_TABLE, _AlarmRow) or _AlarmRow()
        self._sent_statuses: dict[int, tuple[bytes, int, Status]] = {}
        self._informed_gateways = store.load_row(INFORMED_TABLE, tuple[int, ...]) or ()

    @property
    def uninformed_gateways(self) -> tuple[int, ...]:
        """The gateways that have not been told of the open alarm. Both are, so neither can hide it."""
        indexes = self._gateway_indexes if self.alarm_state else ()
        return tuple(index for index in indexes if index not in self._informed_gateways)

    @property
    def label_cursor(self) -> int:
        return self._labels.cursor

    @property
    def alarm_state(self) -> AlarmState:
        return self._alarms.latest.mark.state

    def retain_label_sources(self, gateways: Collection[GatewayKey]) -> None:
        """Labels are not signed, so drop all if one of their sources is no longer among `gateways`."""
        if not set(self._labels.sources).issubset(gateways):
            self._labels = _LabelRow(voted_times_s=self._labels.voted_times_s)
            self._store.save_row(LABEL_TABLE, self._labels)

    def get_label_values(self, times_s: NDArray[np.int64]) -> NDArray[np.uint8]:
        """Return the imported LabelValue of the clips that were recorded at `times_s`."""
        rows = np.frombuffer(self._labels.labels, messages.LABEL_ROW)
        return get_label_values(rows, np.zeros_like(times_s), times_s)

    def record_voted_clips(self, times_s: NDArray[np.int64]) -> None:
        """Exclude these clips from the evaluation."""
        voted_times_s = sorted({*self._labels.voted_times_s, *times_s.tolist()})[-MAX_VOTED_CLIP_COUNT:]
        if voted_times_s != self._labels.voted_times_s:
            self._labels.voted_times_s = voted_times_s
            self._store.save_row(LABEL_TABLE, self._labels)

    def record_scores(
        self,
        release: Release,
        times_s: NDArray[np.int64],
        scores: NDArray[np.float32],
        is_uncertain: NDArray[np.bool_],
        label_values: NDArray[np.uint8],
    ) -> None:
        """Update the nights, the alarm and the evaluation from all clips, as `release` scores them."""
        row, bins = self._alarms, compute_score_bins(scores, release.publication.threshold)
        evaluation = self._count_outcomes(times_s, bins > THRESHOLD_BIN, label_values)
        previous = row.scored_release, row.evaluation, row.last_stale_night
        if row.scored_release != release.number and row.nights:
            row.last_stale_night = row.nights[-1].index
        row.scored_release, row.evaluation = release.number, evaluation
        # After the clock has stepped back, the latest clips are not those with the highest times.
        is_past = times_s <= self._get_time_s() + messages.NIGHT_LENGTH_S
        rows = is_past if is_past.any() else ~is_past
        nights = summarize_nights(times_s[rows], bins[rows], is_uncertain[rows], messages.STATUS_NIGHT_COUNT)
        # A recorder may delete its older clips.
        earlier = [night for night in row.nights if not nights or night.index < nights[0].index]
        if nights:
            row.last_stale_night = min(row.last_stale_night, nights[0].index - 1)
        nights = earlier + nights
        nights = [night for night in nights if nights[-1].index - night.index < messages.STATUS_NIGHT_COUNT]
        if nights != row.nights:
            row.nights = nights
            self._update_alarm()
        elif previous != (row.scored_release, row.evaluation, row.last_stale_night):
            self._store.save_row(ALARM_TABLE, row)

    def build_status(self, gateway_index: int, session_id: bytes, held_release: int) -> Status | None:
        """Return None if there is nothing to report, or if this session has already carried it."""
        row, now_s = self._alarms, self._get_time_s()
        is_scored = row.scored_release == held_release > 0
        # Stale nights continue an alarm's run, but in a status they would look like drift.
        nights = [night for night in row.nights if is_scored and night.index > row.last_stale_night]
        if not is_scored and not row.pending and not self.uninformed_gateways:
            return None
        bins, uncertain_nights = bytearray(messages.STATUS_NIGHT_COUNT), 0
        for night in nights:
            if (age := nights[-1].index - night.index) < len(bins):
                bins[age], uncertain_nights = night.score_bin, uncertain_nights | night.is_uncertain << age
        night_age = now_s // messages.NIGHT_LENGTH_S - nights[-1].index if nights else 0
        events = row.pending or [row.latest] * (gateway_index in self.uninformed_gateways)
        status = Status(
            row.rule,
            row.latest.mark,
            _clamp(night_age, MAX_STATUS_COUNT),
            bytes(bins).rstrip(b"\0"),
            uncertain_nights,
            row.evaluation if is_scored else (0, 0, 0, 0),
            tuple(
                AlarmEvent(event.mark, _clamp(now_s - event.start_s, messages.MAX_TIME_S), event.score_bin)
                for event in events
            ),
        )
        return (
            None
            if not events and (session_id, held_release, status) == self._sent_statuses.get(gateway_index)
            else status
        )

    def record_delivery(
        self, gateway_index: int, session_id: bytes, held_release: int, status: Status
    ) -> None:
        self._sent_statuses[gateway_index] = session_id, held_release, status
        if status.mark == self._alarms.latest.mark:
            self.skip_gateway(gateway_index)

    def skip_gateway(self, gateway_index: int) -> None:
        if gateway_index in self.uninformed_gateways:
            self._set_informed_gateways((*self._informed_gateways, gateway_index))

    def repeat_alarm(self, gateway_index: int) -> None:
        """Tell a gateway of the open alarm again, since its receipt shows that the log lacks it."""
        if self._alarms.pending:
            self._set_informed_gateways(tuple(set(self._informed_gateways) - {gateway_index}))

    def apply_sections(
        self, sections: dict[Section, bytes], is_time_current: bool, source: GatewayKey
    ) -> None:
        """Raise ValueError for a malformed section. A resumed download does not have the current time."""
        if Section.LABELS in sections:
            self._add_labels(messages.decode_labels(sections[Section.LABELS]), is_time_current, source)
        if Section.ALARM_RECEIPT in sections:
            self._handle_receipt(messages.decode_mark(sections[Section.ALARM_RECEIPT]))
        if Section.ALARM_RULE in sections:
            self._alarms.rule = messages.decode_rule(sections[Section.ALARM_RULE])
            self._update_alarm()

    def save_rows(self) -> None:
        self._store.save_row(LABEL_TABLE, self._labels)
        self._store.save_row(ALARM_TABLE, self._alarms)
        self._set_informed_gateways(self._informed_gateways)

    def _set_informed_gateways(self, gateway_indexes: tuple[int, ...]) -> None:
        self._informed_gateways = gateway_indexes
        self._store.save_row(INFORMED_TABLE, gateway_indexes or None)

    def _add_labels(self, delivery: LabelDelivery, is_time_current: bool, source: GatewayKey) -> None:
        row = self._labels
        if delivery.cursor <= row.cursor and not delivery.is_reset:
            return
        offset_s = self._get_time_s() - delivery.time_s
        if is_time_current and abs(offset_s - row.clock_offset_s) > CLOCK_TOLERANCE_S:
            row.clock_offset_s = offset_s if abs(offset_s) > CLOCK_TOLERANCE_S else 0
        columns = np.array(delivery.labels, np.int64).reshape(-1, 3).T
        added = np.zeros(len(delivery.labels), messages.LABEL_ROW)
        added["start_s"], added["end_s"] = np.clip(columns[:2] + row.clock_offset_s, 0, messages.MAX_TIME_S)
        added["value"] = columns[2]
        rows = np.frombuffer((b"" if delivery.is_reset else row.labels) + added.tobytes(), messages.LABEL_ROW)
        row.cursor, row.labels = (
            delivery.cursor,
            resolve_labels(rows)[-messages.MAX_SENSOR_LABEL_COUNT :].tobytes(),
        )
        row.sources = (source,) if delivery.is_reset else tuple(sorted({*row.sources, source}))
        self._store.save_row(LABEL_TABLE, row)
        self._store.record_event("labels_received", cursor=delivery.cursor, label_count=len(delivery.labels))

    def _handle_receipt(self, receipt: AlarmMark) -> None:
        """`receipt` is the cloud's latest event. Either side may have lost events with its disk."""
        row, latest = self._alarms, self._alarms.latest
        for event in row.pending:
            if not event.mark.is_after(receipt) and not receipt.is_after(latest.mark):
                self._store.record_event(
                    "alarm_acknowledged", sequence=event.mark.sequence, state=event.mark.state
                )
        row.pending = [event for event in row.pending if event.mark.is_after(receipt)]
        if latest.mark.is_after(receipt):
            row.pending = row.pending or [latest]
        else:
            row.pending = []
            row.latest = msgspec.structs.replace(latest, mark=AlarmMark(receipt.sequence, latest.mark.state))
            if not latest.mark.sequence:  # Without its history, only quiet nights may end the alarm.
                row.latest = _PendingEvent(receipt, self._get_time_s(), 0)
                self._update_alarm()
            elif receipt.state != latest.mark.state:
                self._add_event(latest.mark.state, latest.start_s, latest.score_bin)
        self._store.save_row(ALARM_TABLE, row)

    def _update_alarm(self) -> None:
        row = self._alarms
        if (change := find_alarm_change(self.alarm_state, row.nights, row.rule)) is not None:
            state, nights = change
            self._add_event(state, nights[-1].time_s, min(night.score_bin for night in nights))
        self._store.save_row(ALARM_TABLE, row)

    def _add_event(self, state: AlarmState, start_s: int, score_bin: int) -> None:
        row = self._alarms
        row.latest = _PendingEvent(
            AlarmMark(row.latest.mark.sequence % messages.SEQUENCE_MODULUS + 1, state), start_s, score_bin
        )
        row.pending = [*row.pending, row.latest][-messages.MAX_PENDING_ALARM_COUNT :]
        self._set_informed_gateways(())
        self._store.record_event("alarm_changed", sequence=row.latest.mark.sequence, state=state)

    def _count_outcomes(
        self, times_s: NDArray[np.int64], is_leak: NDArray[np.bool_], label_values: NDArray[np.uint8]
    ) -> tuple[int, ...]:
        is_counted = (label_values != LabelValue.UNKNOWN) & ~np.isin(times_s, self._labels.voted_times_s)
        is_counted &= times_s >= times_s.max(initial=0) - EVALUATION_WINDOW_S
        counts = np.bincount((2 * is_leak + (label_values == LabelValue.LEAK))[is_counted], minlength=4)
        return tuple(np.minimum(counts, MAX_STATUS_COUNT).tolist())

    def _get_time_s(self) -> int:
        return int(self._store.host.schedule_clock.get_time_s())


def _clamp(value: int, maximum: int) -> int:
    return min(max(value, 0), maximum)
