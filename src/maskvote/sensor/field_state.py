"""A sensor's imported labels, nightly scores and alarms.

Labels are on the cloud's clock. Clips and nights are on the sensor's own, which no single gateway can shift.
"""

from collections.abc import Collection
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.field.clip_order import MAX_GAP_NIGHTS, MIN_LOST_TIME_S
from maskvote.field.clock_offsets import CLOCK_TOLERANCE_S
from maskvote.field.labels import get_label_values, resolve_labels
from maskvote.field.nights import (
    BACKSTOP_NIGHT_COUNT,
    DEFAULT_RULE,
    DEFERRING_RULE,
    NO_NIGHT,
    THRESHOLD_BIN,
    ClockEpoch,
    Night,
    compute_score_bins,
    find_alarm_change,
    summarize_nights,
)
from maskvote.field.recorder_clock import RecorderClock, update_recorder_clock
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
from maskvote.protocol.sensor_messages import ClockReading, Section, decode_clock_reading
from maskvote.sensor.cloud_time import CloudTime, GatewayKey
from maskvote.sensor.state import (
    ALARM_TABLE,
    INFORMED_TABLE,
    LABEL_TABLE,
    SensorStore,
    decode_row,
    encode_row,
)

MAX_VOTED_CLIP_COUNT = 4096
MAX_STATUS_COUNT = 2**16 - 1
MIN_SILENT_NIGHT_AGE = 4  # of a status for which the cloud lists the sensor as silent
FIRST_EPOCH = ClockEpoch()


class _LabelRow(msgspec.Struct, array_like=True):
    """`labels` are resolved rows. `sources` have delivered them, or a sample of the cloud's time."""

    cursor: int = 0
    labels: bytes = b""
    voted_times_s: list[int] = []
    sources: tuple[GatewayKey, ...] = ()


class _PendingEvent(msgspec.Struct, frozen=True, array_like=True):
    mark: AlarmMark
    start_s: int
    score_bin: int


class _AlarmRow(msgspec.Struct, array_like=True):
    """`latest` is the last event, and `pending` those that the cloud has not confirmed.

    An earlier release has scored the `stale_nights`, whose clips are gone. The alarm follows from the nights
    up to the index `judged_night`; if that night has changed it, `superseded` is the event before. After the
    clips' dates have stepped back, the nights before `first_night` do not count. Unless `lag_start_night`
    is 0, the clips' dates have been behind both clocks since that night, so they may be old clips.
    All times and indexes are on the clock after `step_s` and `step_nights`, as in ClockEpoch.
    """

    rule: AlarmRule = DEFAULT_RULE
    latest: _PendingEvent = _PendingEvent(AlarmMark(), 0, 0)
    pending: list[_PendingEvent] = []
    nights: list[Night] = []
    scored_release: int = 0
    evaluation: tuple[int, ...] = ()
    stale_nights: list[int] = []
    judged_night: int = NO_NIGHT
    superseded: _PendingEvent | None = None
    epoch_number: int = 0
    first_night: int = NO_NIGHT
    open_night: int = 0  # the index of the last scan's day
    lag_start_night: int = 0
    recorder_clock: RecorderClock = RecorderClock()
    step_s: int = 0
    step_nights: int = 0
    migrated_nights: list[int] = []  # the indexes of format 1 that no clip has had since
    is_revised: bool = False  # A late clip has changed `judged_night`, which has not been judged again.
    night_before_gap: int = NO_NIGHT  # The gap may be a forward step. No sample or event has followed it.


def drop_shifted_labels(_: int, value: bytes) -> bytes:
    """Format 1 had shifted each row by the clock's error at its delivery, so all are fetched again."""
    return encode_row(_LabelRow(voted_times_s=decode_row(value, list[Any])[3]))


def convert_alarm_row(_: int, value: bytes) -> bytes:
    """Format 1 ended with the last stale night, and judged the latest night before its end."""
    *fields, last_stale_night = decode_row(value, list[Any])
    row = decode_row(encode_row(fields), _AlarmRow)
    row.stale_nights = [night.index for night in row.nights if night.index <= last_stale_night]
    row.judged_night = row.nights[-1].index - 1 if row.nights else NO_NIGHT
    row.migrated_nights = [night.index for night in row.nights]
    return encode_row(row)


class FieldState:
    """The owner sets `has_clips` if the cloud's time is needed even before the first label.

    It also sets `time_corrections_s`, which are added to the Night.time_s at which an event starts.
    """

    __slots__ = (
        "_alarms",
        "_gateway_indexes",
        "_informed_gateways",
        "_is_epoch_deferred",
        "_is_rescoring_due",
        "_labels",
        "_sent_statuses",
        "_store",
        "_wake_clock_base_s",
        "cloud_time",
        "has_clips",
        "time_corrections_s",
    )

    def __init__(self, store: SensorStore, gateway_indexes: tuple[int, ...]) -> None:
        self._store, self._gateway_indexes = store, gateway_indexes
        self._labels = store.load_row(LABEL_TABLE, _LabelRow) or _LabelRow()
        damaged_row_count = store.host.counters["damaged_rows"]
        self._alarms = store.load_row(ALARM_TABLE, _AlarmRow) or _AlarmRow()
        if store.host.counters["damaged_rows"] > damaged_row_count:  # The next status asks for the lost rule.
            self._alarms.rule = DEFERRING_RULE
            store.save_row(ALARM_TABLE, self._alarms)
        self.cloud_time, self.has_clips, self._is_rescoring_due = CloudTime(store), False, False
        if (nights := self._alarms.nights) and nights[-1].index in self._alarms.migrated_nights:
            self.cloud_time.record_migrated_night(nights[-1].time_s)
        self._wake_clock_base_s, self._is_epoch_deferred = float("inf"), False
        self.time_corrections_s: dict[int, int] = {}
        self._sent_statuses: dict[int, tuple[bytes, int, int, Status]] = {}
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
    def has_label_sources(self) -> bool:
        return bool(self._labels.sources)

    @property
    def alarm_state(self) -> AlarmState:
        return self._alarms.latest.mark.state

    def needs_time(self, gateway: GatewayKey, is_cross_check: bool = False) -> bool:
        is_due = (
            is_cross_check or self.cloud_time.needs_sample or self.cloud_time.needs_second_source(gateway)
        )
        return is_due and (self.has_clips or bool(self._labels.labels))

    def retain_label_sources(self, gateways: Collection[GatewayKey]) -> bool:
        """Times are not signed, so drop them and the labels if a source is no longer among `gateways`.

        Return whether that has dropped labels.
        """
        row = self._labels
        if set(row.sources).issubset(gateways):
            return False
        self._labels = _LabelRow(voted_times_s=row.voted_times_s)
        self._store.save_row(LABEL_TABLE, self._labels)
        self.cloud_time.discard_samples(gateways)
        return row.cursor > 0

    def get_label_values(
        self, times_s: NDArray[np.int64], offsets_s: NDArray[np.int64] | None = None
    ) -> NDArray[np.uint8]:
        """Return the imported LabelValue of the clips that were recorded at `times_s`.

        Their clock was `offsets_s` ahead of the cloud's; by default, as far as at the latest sample. If
        `offsets_s` is [candidate, clip], a clip has a label only if all candidates agree on it. It has
        none if a gateway may have forged each of them.
        """
        rows = np.frombuffer(self._labels.labels, messages.LABEL_ROW)
        offsets_s = np.full_like(times_s, self.cloud_time.offset_s) if offsets_s is None else offsets_s
        values = np.atleast_2d(get_label_values(rows, np.zeros_like(offsets_s), times_s - offsets_s))
        is_unverified = np.atleast_2d(self.cloud_time.select_unverified_offsets(offsets_s)).all(axis=0)
        return np.asarray(values[0] * ((values == values[0]).all(axis=0) & ~is_unverified), np.uint8)

    def resolve_delivery(self, delivery: LabelDelivery) -> messages.Rows:
        """Return the ranges that would be in force after `delivery`."""
        added = np.array([(0, 0, *label) for label in delivery.labels], messages.LABEL_ROW)
        held = b"" if delivery.is_reset else self._labels.labels
        return resolve_labels(np.frombuffer(held + added.tobytes(), messages.LABEL_ROW))

    def record_voted_clips(self, times_s: NDArray[np.int64]) -> None:
        """Exclude these clips from the evaluation."""
        voted_times_s = sorted({*self._labels.voted_times_s, *times_s.tolist()})[-MAX_VOTED_CLIP_COUNT:]
        if voted_times_s != self._labels.voted_times_s:
            self._labels.voted_times_s = voted_times_s
            self._store.save_row(LABEL_TABLE, self._labels)

    def record_wake_end(self) -> None:
        """Nights no longer wait for a sample of the current wall clock, even if this wake got none."""
        self._wake_clock_base_s = self._get_clock_base_s()

    def record_scores(
        self,
        release: Release,
        times_s: NDArray[np.int64],
        scores: NDArray[np.float32],
        is_uncertain: NDArray[np.bool_],
        label_values: NDArray[np.uint8],
        scanned_s: int = messages.MAX_TIME_S,
        epoch: ClockEpoch = FIRST_EPOCH,
        night_times_s: NDArray[np.int64] | None = None,
        offsets_s: NDArray[np.int64] | None = None,
    ) -> None:
        """Update the nights, the alarm and the evaluation from the clips, as `release` scores them.

        They include all clips up to `scanned_s`, so only earlier days' nights are finished; by default, all
        are. A stored night stays if it has no clip here. `night_times_s` replace `times_s` in the nights,
        and are in NO_NIGHT for clips that belong to none. `offsets_s` are as in get_label_values.
        """
        row, bins = self._alarms, compute_score_bins(scores, release.publication.threshold)
        previous, self._is_rescoring_due = msgspec.structs.replace(row), False
        self._apply_steps(epoch, times_s if night_times_s is None else night_times_s)
        if row.scored_release != release.number:
            row.stale_nights, row.superseded = [night.index for night in row.nights], None
        row.scored_release = release.number
        row.evaluation = self._count_outcomes(times_s, offsets_s, bins > THRESHOLD_BIN, label_values)
        if night_times_s is not None:
            rows = night_times_s // messages.NIGHT_LENGTH_S != NO_NIGHT
            times_s, bins, is_uncertain = night_times_s[rows], bins[rows], is_uncertain[rows]
        indexes = times_s // messages.NIGHT_LENGTH_S
        last_night = min(self._find_last_night(indexes), epoch.last_night)
        protected_nights = self._list_protected_nights(indexes)
        self._is_epoch_deferred = bool(protected_nights) and row.judged_night > epoch.last_night
        if not self._is_epoch_deferred:
            self._apply_epoch(epoch)
        rows = (row.first_night <= indexes) & (indexes <= last_night)
        has_judged = row.judged_night != NO_NIGHT
        new_count = len(np.unique(indexes[rows & (indexes > row.judged_night)])) * has_judged
        nights = summarize_nights(
            times_s[rows], bins[rows], is_uncertain[rows], messages.STATUS_NIGHT_COUNT + new_count
        )
        heard = {night.index: night for night in nights if night.index not in protected_nights}
        stored = {
            night.index: night
            for night in row.nights
            if night.index <= max(last_night, row.judged_night, *protected_nights)
        }
        row.nights = [night for _, night in sorted((stored | heard).items())]
        if not has_judged:
            row.nights = _select_window(row.nights)
        recorder_clock = self._get_recorder_clock()
        if self.cloud_time.has_current_sample:
            row.recorder_clock = recorder_clock
        row.open_night = recorder_clock.convert_time(scanned_s) // messages.NIGHT_LENGTH_S
        row.is_revised |= stored.get(row.judged_night) != (stored | heard).get(row.judged_night)
        self._judge_nights()
        if is_measured := self.cloud_time.has_current_sample and not self.cloud_time.is_step_suspected:
            row.night_before_gap = NO_NIGHT
        if not protected_nights:  # A later sample may move the migrated nights back into the window.
            window, kept_nights = _select_window(row.nights), [] if is_measured else row.migrated_nights
            row.nights = [night for night in row.nights if night in window or night.index in kept_nights]
        nights_without_clips = {night.index for night in row.nights} - heard.keys()
        row.stale_nights = sorted(nights_without_clips.intersection(row.stale_nights))
        row.migrated_nights = sorted(nights_without_clips.intersection(row.migrated_nights))
        if row != previous:
            self._store.save_row(ALARM_TABLE, row)

    def build_status(self, gateway_index: int, session_id: bytes, held_release: int) -> Status | None:
        """Return None if there is nothing to report, or if this session has already carried it."""
        row, recorder_clock = self._alarms, self._get_recorder_clock()
        now_s = (self._get_stepped_clock() or recorder_clock).convert_time(self._get_time_s())
        is_scored = row.scored_release == held_release > 0
        # Stale nights continue an alarm's run, but in a status they would look like drift.
        nights = [night for night in row.nights if is_scored and night.index not in row.stale_nights]
        if not is_scored and not row.pending and not self.uninformed_gateways:
            return None
        bins, uncertain_nights = bytearray(messages.STATUS_NIGHT_COUNT), 0
        for night in nights:
            if (age := nights[-1].index - night.index) < len(bins):
                bins[age], uncertain_nights = night.score_bin, uncertain_nights | night.is_uncertain << age
        # The sensor's clock may have stepped or stopped since the last clip.
        cloud_time_s = self._get_time_s() - self.cloud_time.highest_recent_offset_s
        today = (cloud_time_s + recorder_clock.cloud_lead_s) // messages.NIGHT_LENGTH_S
        night_age = today - nights[-1].index if nights else 0
        is_age_doubtful = self._is_epoch_deferred or (self.has_clips and self.cloud_time.is_step_suspected)
        if night_age >= MIN_SILENT_NIGHT_AGE and is_age_doubtful:
            # If the reply has a release, no status of this wake could correct a wrong `night_age`.
            night_age, bins, uncertain_nights = 0, bytearray(), 0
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
        key = self._get_status_key(session_id, held_release, status)
        return None if not events and key == self._sent_statuses.get(gateway_index) else status

    def _get_status_key(
        self, session_id: bytes, held_release: int, status: Status
    ) -> tuple[bytes, int, int, Status]:
        """A status has only its latest night's age, so those of different nights can be equal."""
        nights = self._alarms.nights
        return session_id, held_release, nights[-1].index if nights else NO_NIGHT, status

    def is_night_age_too_high(self, status: Status, gateway_index: int, held_release: int) -> bool:
        """Whether a later sample corrects the age in `status`, or dates the nights that it has omitted."""
        current = self.build_status(gateway_index, b"", held_release)
        if current is None or not current.night_bins:
            return False
        return not status.night_bins or current.night_age < status.night_age

    def record_delivery(
        self, gateway_index: int, session_id: bytes, held_release: int, status: Status
    ) -> None:
        self._sent_statuses[gateway_index] = self._get_status_key(session_id, held_release, status)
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
        """Raise ValueError for a malformed section. A resumed or slow download has an outdated time."""
        self._is_rescoring_due |= Section.RELEASE in sections
        if Section.LABELS in sections:
            has_clock = is_time_current and Section.CLOCK in sections
            clock = decode_clock_reading(sections[Section.CLOCK]) if has_clock else None
            self._add_labels(messages.decode_labels(sections[Section.LABELS]), is_time_current, source, clock)
        if Section.ALARM_RECEIPT in sections:
            self._handle_receipt(messages.decode_mark(sections[Section.ALARM_RECEIPT]))
        if Section.ALARM_RULE in sections:
            if (rule := messages.decode_rule(sections[Section.ALARM_RULE])) != self._alarms.rule:
                self._alarms.rule, self._alarms.superseded = rule, None
            self._judge_nights()
            self._store.save_row(ALARM_TABLE, self._alarms)

    def save_rows(self) -> None:
        self._store.save_row(LABEL_TABLE, self._labels)
        self._store.save_row(ALARM_TABLE, self._alarms)
        self._set_informed_gateways(self._informed_gateways)
        self.cloud_time.save_row()

    def _set_informed_gateways(self, gateway_indexes: tuple[int, ...]) -> None:
        self._informed_gateways = gateway_indexes
        self._store.save_row(INFORMED_TABLE, gateway_indexes or None)

    def _add_labels(
        self, delivery: LabelDelivery, is_time_current: bool, source: GatewayKey, clock: ClockReading | None
    ) -> None:
        row = self._labels
        if is_time_current:
            self.cloud_time.add_sample(delivery.time_s, source, clock)
        is_new = delivery.cursor > row.cursor or delivery.is_reset
        if source not in row.sources and (is_new or is_time_current):
            row.sources = tuple(sorted({*row.sources, source}))
            self._store.save_row(LABEL_TABLE, row)
        if not is_new:
            return
        rows = self.resolve_delivery(delivery)[-messages.MAX_SENSOR_LABEL_COUNT :]
        row.cursor, row.labels = delivery.cursor, rows.tobytes()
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
                row.latest = _PendingEvent(receipt, row.recorder_clock.convert_time(self._get_time_s()), 0)
                self._judge_nights()
            elif receipt.state != latest.mark.state:
                self._add_event(latest.mark.state, latest.start_s, latest.score_bin)
        self._store.save_row(ALARM_TABLE, row)

    def _get_recorder_clock(self) -> RecorderClock:
        """Return it as of the latest night. It is stored only with a current sample of the cloud's time."""
        row = self._alarms
        night = row.nights[-1].index if row.nights else row.recorder_clock.night
        return update_recorder_clock(row.recorder_clock, night, self._get_time_s(), self.cloud_time.offset_s)

    def _get_stepped_clock(self) -> RecorderClock | None:
        """Return the stored nights' clock, if both gateways confirm a later step of the wall clock."""
        clock = self._alarms.recorder_clock
        if not (self._has_offset_changed() and self.cloud_time.is_wall_clock_step(clock.offset_s)):
            return None
        return msgspec.structs.replace(clock, wall_lead_s=clock.cloud_lead_s - self.cloud_time.offset_s)

    def _has_offset_changed(self) -> bool:
        """Whether the samples show a step since the latest night that had a current one."""
        clock = self._alarms.recorder_clock
        return clock.night >= 0 and abs(self.cloud_time.offset_s - clock.offset_s) >= MIN_LOST_TIME_S

    def _apply_steps(self, epoch: ClockEpoch, night_times_s: NDArray[np.int64]) -> None:
        """Move the stored times and indexes as the clips' nights have moved, to `night_times_s`."""
        row, replace = self._alarms, msgspec.structs.replace
        step_s, night_count = epoch.step_s - row.step_s, epoch.step_nights - row.step_nights
        if not (step_s or night_count) or epoch == FIRST_EPOCH:
            return

        def move_event(event: _PendingEvent) -> _PendingEvent:
            start_s = event.start_s + step_s
            is_after_step = step_s > 0 and start_s // messages.NIGHT_LENGTH_S > epoch.last_night
            return event if is_after_step else replace(event, start_s=start_s)

        row.step_s, row.step_nights, row.recorder_clock = epoch.step_s, epoch.step_nights, RecorderClock()
        row.latest, row.pending = move_event(row.latest), [*map(move_event, row.pending)]
        row.superseded = row.superseded and move_event(row.superseded)
        # The other nights are summarized again, since they may include clips from after the step.
        # If no clip has moved with the judged night, that follows the step and must not be duplicated.
        has_moved = (night_times_s // messages.NIGHT_LENGTH_S == row.judged_night + night_count).any()
        row.nights = [
            replace(night, time_s=night.time_s + night_count * messages.NIGHT_LENGTH_S)
            for night in row.nights
            if night.index in (*row.stale_nights, *row.migrated_nights)
            or (has_moved and night.index == row.judged_night)
        ]
        row.stale_nights = [index + night_count for index in row.stale_nights]
        row.migrated_nights = [index + night_count for index in row.migrated_nights]
        row.first_night += night_count * (row.first_night != NO_NIGHT)
        if night_count > 0 and row.night_before_gap != NO_NIGHT:  # The gap may have interrupted a run.
            row.judged_night, row.superseded = row.night_before_gap, None
        row.judged_night += night_count * (row.judged_night != NO_NIGHT)
        row.night_before_gap = NO_NIGHT

    def _find_last_night(self, indexes: NDArray[np.int64]) -> int:
        """Return the highest index that counts. One night in the future has a wrong date, unless all have."""
        today = max(self._get_time_s(), self.cloud_time.latest_time_s) // messages.NIGHT_LENGTH_S
        is_recorder_ahead = len(np.unique(indexes[indexes > today])) > 1 or (indexes > today).all()
        return int(indexes.max(initial=today + 1)) if is_recorder_ahead else today + 1

    def _apply_epoch(self, epoch: ClockEpoch) -> None:
        """Keep `judged_night` from lying after the nights that the recorder writes now."""
        row = self._alarms
        if row.epoch_number != epoch.number and row.judged_night >= epoch.first_night:
            row.nights, row.superseded, row.night_before_gap = [], None, NO_NIGHT
            row.first_night, row.judged_night = epoch.first_night, epoch.first_night - 1
        elif row.judged_night > epoch.last_night:
            row.nights, row.superseded, row.night_before_gap = [], None, NO_NIGHT
            row.first_night, row.judged_night = NO_NIGHT, epoch.last_night - 1
        row.epoch_number, row.lag_start_night = epoch.number, epoch.first_night * (epoch.shift_nights > 0)

    def _judge_nights(self) -> None:
        """Apply the rule after each night that has ended, in order, however long ago the last call was.

        After an apparent step of the wall clock, wait for the wake that can measure it.
        """
        row = self._alarms
        if self._is_rescoring_due or not row.nights:  # The rule may belong to a release that has just come.
            return
        if self._is_step_pending():
            return
        is_revised, row.is_revised = row.is_revised, False
        end = max(row.open_night, row.nights[-1].index, row.judged_night + 1)
        for count, night in enumerate(row.nights, 1):
            if row.judged_night <= night.index < end:
                is_new, before = night.index > row.judged_night, row.latest
                if night.index - row.judged_night > MAX_GAP_NIGHTS and row.night_before_gap == NO_NIGHT:
                    row.night_before_gap = row.judged_night
                basis = row.superseded if row.superseded and is_revised and not is_new else before
                self._apply_rule(basis, _select_window(row.nights[:count]))
                # The nights of a rollout are judged again with the rule that ends it.
                if is_new and (row.rule != DEFERRING_RULE or row.latest is not before):
                    row.judged_night, row.superseded = night.index, None
                if row.latest is not before:
                    row.superseded = row.superseded or before

    def _list_protected_nights(self, indexes: NDArray[np.int64]) -> list[int]:
        """Return the migrated nights if the next wake may measure a step before the clips' night `indexes`.

        No clip could restore them after that step, so they are neither replaced nor dropped until then.
        """
        migrated_nights = self._alarms.migrated_nights
        gaps = indexes - max(migrated_nights, default=0)
        is_continued = not len(gaps) or ((gaps >= 0) & (gaps <= MAX_GAP_NIGHTS)).any()
        is_unmeasured = not (is_continued or self.cloud_time.has_current_sample) and self._is_wake_pending()
        return migrated_nights if is_unmeasured or self._is_step_pending() else []

    def _is_wake_pending(self) -> bool:
        """Whether no wake has ended since the start, or since the wall clock stepped."""
        return self.has_clips and abs(self._get_clock_base_s() - self._wake_clock_base_s) > CLOCK_TOLERANCE_S

    def _is_step_pending(self) -> bool:
        """Whether the next wake may measure a step of the wall clock since the latest night."""
        if not self._is_wake_pending():
            return False
        is_revision_doubtful = self._alarms.is_revised and not self.cloud_time.has_current_sample
        has_stepped = self._has_offset_changed() or self._alarms.step_s < 0
        return self.cloud_time.is_step_suspected or (is_revision_doubtful and has_stepped)

    def _apply_rule(self, basis: _PendingEvent, nights: list[Night]) -> None:
        """Add an event unless the current state follows from `basis` and the latest of `nights`."""
        state, start_s, score_bin = basis.mark.state, basis.start_s, basis.score_bin
        change = find_alarm_change(state, nights, self._alarms.rule)
        if change and change[0] is AlarmState.CLEAR and self._can_be_old_clips(nights):
            change = None
        if change or state is AlarmState.CLEAR:
            state, run = change or (state, nights[-1:])
            start_s, score_bin = run[-1].time_s, min(night.score_bin for night in run)
            start_s += self.time_corrections_s.get(start_s, 0)
        if state is not self.alarm_state:
            self._add_event(state, start_s, score_bin)

    def _can_be_old_clips(self, nights: list[Night]) -> bool:
        """Clips with lagging dates end an alarm only once they have had its sound, or BACKSTOP_NIGHT_COUNT
        nights have passed."""
        row = self._alarms
        lagging = [night for night in nights if 0 < row.lag_start_night <= night.index]
        threshold_bin = min(row.rule.threshold_bin, THRESHOLD_BIN)
        return (
            bool(lagging)
            and lagging[-1].index - row.lag_start_night + 1 < BACKSTOP_NIGHT_COUNT
            and not any(night.score_bin > threshold_bin or night.is_uncertain for night in lagging)
        )

    def _add_event(self, state: AlarmState, start_s: int, score_bin: int) -> None:
        row = self._alarms
        row.latest = _PendingEvent(
            AlarmMark(row.latest.mark.sequence % messages.SEQUENCE_MODULUS + 1, state), start_s, score_bin
        )
        row.pending = [*row.pending, row.latest][-messages.MAX_PENDING_ALARM_COUNT :]
        row.night_before_gap = NO_NIGHT  # Judging its nights again would repeat this event.
        self._set_informed_gateways(())
        self._store.record_event("alarm_changed", sequence=row.latest.mark.sequence, state=state)

    def _count_outcomes(
        self,
        times_s: NDArray[np.int64],
        offsets_s: NDArray[np.int64] | None,
        is_leak: NDArray[np.bool_],
        label_values: NDArray[np.uint8],
    ) -> tuple[int, ...]:
        is_counted = (label_values != LabelValue.UNKNOWN) & ~np.isin(times_s, self._labels.voted_times_s)
        steps_s = 0 if offsets_s is None else self.cloud_time.offset_s - offsets_s[0]
        is_counted &= times_s + steps_s >= self._get_time_s() - messages.EVALUATION_WINDOW_S
        counts = np.bincount((2 * is_leak + (label_values == LabelValue.LEAK))[is_counted], minlength=4)
        return tuple(np.minimum(counts, MAX_STATUS_COUNT).tolist())

    def _get_clock_base_s(self) -> float:
        """Return the wall clock's time less the monotonic one's, which only a step changes."""
        return self._get_time_s() - self._store.host.duration_clock.get_time_s()

    def _get_time_s(self) -> int:
        return int(self._store.host.schedule_clock.get_time_s())


def _select_window(nights: list[Night]) -> list[Night]:
    return [night for night in nights if nights[-1].index - night.index < messages.STATUS_NIGHT_COUNT]


def _clamp(value: int, maximum: int) -> int:
    return min(max(value, 0), maximum)
