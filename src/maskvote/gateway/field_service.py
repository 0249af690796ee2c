"""Delivers labels and the alarm rule to sensors, and keeps their alarms until the log has them."""

from collections.abc import Collection
from itertools import islice

import msgspec
import numpy as np

from maskvote.field.labels import compact_labels, resolve_labels
from maskvote.field.nights import DEFAULT_RULE, shift_rule
from maskvote.gateway.field_clock import CloudClock
from maskvote.gateway.field_statuses import STATUS_TABLE, StatusForwarder
from maskvote.protocol import field_messages as messages
from maskvote.protocol.field_backhaul import (
    ALARM_ROW,
    MAX_ALARM_BATCH_SIZE,
    MAX_CERTIFICATE_BATCH_SIZE,
    AlarmReport,
    FieldPosition,
    FieldRequest,
    FieldUpdate,
    decode_rows,
)
from maskvote.protocol.field_messages import LABEL_ROW, AlarmMark, AlarmState, LabelDelivery, Status
from maskvote.protocol.label_certificates import LabelCertificate, encode_label_certificate
from maskvote.protocol.sensor_messages import FetchRequest, Section
from maskvote.runtime.host import Host, Timer
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

ALARM_TABLE = "pending_alarms"
FIELD_TABLES = (ALARM_TABLE, STATUS_TABLE)
ALARM_BATCH_DELAY_S, ALARM_RETRY_DELAY_S = 0.25, 60.0
MAX_DATING_DELAY_S = 10.0  # An alarm waits this long for a second cloud node's time.
MAX_UNCOMPACTED_ROW_COUNT = 64  # per sensor; they fit one datagram
# FieldPosition.roster_digest is a hash, and varints of the key generation and of the log's incarnation.
ROSTER_HASH_SIZE_BYTES = 8


class _PendingAlarm(msgspec.Struct, frozen=True, array_like=True):
    mark: AlarmMark
    score_bin: int
    start_s: int


class FieldService:
    """Labels, the rule and the log's alarm marks are in memory; the leader sends them again after a boot."""

    def __init__(self, host: Host) -> None:
        self._host, self._cloud_clock = host, CloudClock(host)
        self.statuses = StatusForwarder(host, self._cloud_clock)
        migrate_table(host.store, ALARM_TABLE)
        decode = msgspec.msgpack.Decoder(list[_PendingAlarm]).decode
        self._pending = {key: decode(value) for key, value in scan_intact_rows(host.store, ALARM_TABLE)[0]}
        self._leader: str | None = None
        self._sensor_indexes: Collection[int] = ()
        self._position, self._is_complete, self._update_count = FieldPosition(), False, 0
        self._labels: dict[int, bytes] = {}
        self._previous_labels: dict[int, bytes] = {}  # These are served until a reload is complete.
        self._certificates: dict[int, LabelCertificate] = {}
        self._uncertified_sensors: dict[int, None] = {}  # an ordered set, for the next request
        self._marks: dict[int, AlarmMark] = {}
        self._sensor_states: dict[int, tuple[messages.AlarmRule, AlarmMark]] = {}  # from the last statuses
        self._unknown_cursors: dict[int, tuple[int, int]] = {}  # (cursor, update count when first seen)
        self._is_refreshing = self._has_new_alarms = False
        self._alarm_timer: Timer | None = None
        # The start on the duration clock of each alarm that was dated without a majority of clocks, by sensor
        self._undated_starts_s: dict[int, dict[AlarmMark, float]] = {}
        self._dating_deadline_s: float | None = None

    def set_leader(self, leader: str | None) -> None:
        if leader != self._leader:
            # A restore may have discarded the held marks, so receipts wait for the new leader's answer.
            self._is_refreshing |= self._is_complete
            self._leader, self._is_complete = leader, False
            self._send_request(self._get_refresh_position() if self._is_refreshing else self._position)
            self._schedule_alarms()

    def retain_sensors(self, sensor_indexes: Collection[int]) -> None:
        self._sensor_indexes = sensor_indexes
        self.statuses.retain_sensors(sensor_indexes)
        self._uncertified_sensors = {
            index: None for index in self._uncertified_sensors if index in sensor_indexes
        }
        for sensor_index in [index for index in self._pending if index not in sensor_indexes]:
            self._store_alarms(sensor_index, [])
        if self._queue_restored_certificates():
            self._refresh_position()

    def repair_row(self, table: str, sensor_index: int) -> None:
        if table == STATUS_TABLE:
            self.statuses.rewrite_row(sensor_index)
        else:
            self._store_alarms(sensor_index, self._pending.get(sensor_index, []))

    def handle_update(self, peer: str, update: FieldUpdate) -> None:
        """An answer to an earlier position is ignored; the answer that replaced it has renewed the
        request."""
        if peer != self._leader or update.request not in (self._position, self._get_refresh_position()):
            return
        if not update.start.label_key:
            self._previous_labels, self._labels = self._labels | self._previous_labels, {}
        if update.is_complete:
            self._previous_labels = {}
        self._marks = self._marks if update.start.alarm_key else {}
        labels, alarms = decode_rows(update.labels, LABEL_ROW), decode_rows(update.alarms, ALARM_ROW)
        for rows in np.split(labels, np.flatnonzero(np.diff(labels["sensor"])) + 1) if len(labels) else ():
            self._add_labels(int(rows["sensor"][0]), rows.tobytes())
        held_digest, digest = self._position.roster_digest, update.end.roster_digest
        is_loading = digest != held_digest or not self._is_complete
        if digest[ROSTER_HASH_SIZE_BYTES:] != held_digest[ROSTER_HASH_SIZE_BYTES:]:
            self._certificates = {}
        self._certificates |= update.certificates
        for sensor_index in update.certificates:
            self._uncertified_sensors.pop(sensor_index, None)
        for _, sensor_index, sequence, state, *_ in alarms.tolist():
            mark = self._marks[sensor_index] = AlarmMark(sequence, AlarmState(state))
            if pending := self._pending.get(sensor_index):
                self._store_alarms(sensor_index, [alarm for alarm in pending if alarm.mark.is_after(mark)])
                self._schedule_alarms()
        if update.is_complete and update.end.label_key != self._position.label_key:
            self._host.record_event("labels_held", entry_index=update.end.label_key >> 32)
        self._position, self._is_complete, self._is_refreshing = update.end, update.is_complete, False
        self._cloud_clock.add_reading(peer, update.time_s)
        self._update_count += 1
        has_queued = is_loading and self._queue_restored_certificates()
        if has_queued or (self._uncertified_sensors and update.certificates):
            self._refresh_position()
        else:
            self._send_request(self._position)

    def handle_fetch(
        self, sensor_index: int, request: FetchRequest, district_index: int = 0, key_generation: int = 0
    ) -> dict[Section, bytes]:
        """Record the sensor's status, and return the sections of its reply.

        `key_generation` is that of the key set which this gateway can send with labels.
        """
        now_s, sections, cursor = self._cloud_clock.get_time_s(), {}, request.label_cursor
        has_dropped_labels = not request.needs_label_certificate and self._exceeds_unsigned_limit(
            sensor_index, cursor
        )
        self.statuses.record_fetch(
            sensor_index,
            msgspec.structs.replace(request, label_cursor=0) if has_dropped_labels else request,
            now_s,
        )
        if (delivery := self._select_labels(sensor_index, cursor, now_s)) is not None:
            if has_dropped_labels and not self._exceeds_unsigned_limit(sensor_index, delivery.cursor):
                rows = resolve_labels(decode_rows(self._get_label_data(sensor_index), LABEL_ROW))
                delivery = LabelDelivery(delivery.cursor, True, now_s, [row[2:] for row in rows.tolist()])
            if not request.needs_label_certificate:
                sections[Section.LABELS] = messages.encode_labels(delivery)
            elif request.key_generation <= key_generation and (
                certificate := self._find_certificate(sensor_index, delivery.cursor, key_generation)
            ):
                sections[Section.LABELS] = messages.encode_labels(delivery) + encode_label_certificate(
                    certificate
                )
        status, mark = request.status, self._marks.get(sensor_index, AlarmMark())
        if status is not None:
            self._add_alarms(sensor_index, status, mark, now_s)
            self._sensor_states[sensor_index] = status.rule, status.mark
        elif not request.held_release:  # The sensor may have lost its state since its last status.
            self._sensor_states.pop(sensor_index, None)
        if (rule := self._position.rule) is not None:
            rule = shift_rule(rule, self._position.offsets.get(district_index, 0))
        assumed_rule = rule if request.held_release else DEFAULT_RULE
        sensor_rule, sensor_mark = self._sensor_states.get(sensor_index, (assumed_rule, mark))
        needs_receipt = (
            not status.events[0].mark.is_after(mark) if status and status.events else sensor_mark != mark
        )
        if needs_receipt and self._is_complete:
            sections[Section.ALARM_RECEIPT] = messages.encode_mark(mark)
        if rule is not None and sensor_rule != rule:
            sections[Section.ALARM_RULE] = messages.encode_rule(rule)
        return sections

    def build_time_section(self) -> dict[Section, bytes]:
        """Return a LABELS section that has only the cloud's time, if that is confirmed."""
        delivery = LabelDelivery(0, False, self._cloud_clock.get_time_s(), [])
        return {Section.LABELS: messages.encode_labels(delivery)} if self._cloud_clock.is_confirmed() else {}

    def _add_labels(self, sensor_index: int, added: bytes) -> None:
        """Compact a sensor's rows whenever their number passes a power of 2."""
        held = self._labels.get(sensor_index, b"")
        rows = decode_rows(held + added, LABEL_ROW)
        has_doubled = len(rows).bit_length() > (len(held) // LABEL_ROW.itemsize).bit_length()
        if has_doubled and len(rows) > MAX_UNCOMPACTED_ROW_COUNT:
            rows = compact_labels(rows)
        self._labels[sensor_index] = rows.tobytes()

    def _get_label_data(self, sensor_index: int) -> bytes:
        return self._previous_labels.get(sensor_index) or self._labels.get(sensor_index, b"")

    def _exceeds_unsigned_limit(self, sensor_index: int, cursor: int) -> bool:
        """Whether a sensor of 0.2.0 has dropped ranges at `cursor`."""
        data = self._get_label_data(sensor_index)
        if (
            2 * len(data) <= messages.MAX_UNSIGNED_LABEL_COUNT * LABEL_ROW.itemsize
        ):  # A row adds up to 2 ranges.
            return False
        rows = decode_rows(data, LABEL_ROW)
        return len(resolve_labels(rows[rows["entry"] <= cursor])) > messages.MAX_UNSIGNED_LABEL_COUNT

    def _queue_restored_certificates(self) -> bool:
        """In a restored log, queue each sensor without a certificate, and return whether there is one.

        A sensor without rows may hold discarded labels, which its first fetch must reset.
        """
        is_restored = any(self._position.roster_digest[ROSTER_HASH_SIZE_BYTES:][-1:])
        if not (is_restored and self._is_complete):
            return False
        missing = {index: None for index in self._sensor_indexes if index not in self._certificates}
        self._uncertified_sensors |= missing
        return bool(missing)

    def _find_certificate(
        self, sensor_index: int, cursor: int, key_generation: int
    ) -> LabelCertificate | None:
        """Request a missing one."""
        certificate = self._certificates.get(sensor_index)
        if certificate and (certificate.cursor, certificate.key_generation) == (cursor, key_generation):
            return certificate
        self._uncertified_sensors[sensor_index] = None
        if self._is_complete:
            self._refresh_position()
        return None

    def _select_labels(self, sensor_index: int, cursor: int, now_s: int) -> LabelDelivery | None:
        data = self._get_label_data(sensor_index)
        latest_entry = int.from_bytes(data[-LABEL_ROW.itemsize :][:4], "little")
        # A sensor measures its clock's error with the delivery's time.
        if cursor == latest_entry or not self._cloud_clock.is_confirmed():
            return None
        rows = decode_rows(data, LABEL_ROW)
        is_reset = cursor > 0 and cursor not in rows["entry"]
        if cursor > latest_entry and not self._is_cursor_invalid(sensor_index, cursor, latest_entry):
            return None
        selected = rows if is_reset else rows[rows["entry"] > cursor]
        resolved = resolve_labels(rows) if len(selected) > MAX_UNCOMPACTED_ROW_COUNT else selected
        if len(resolved) < len(selected):
            is_reset, selected = True, resolved
        return LabelDelivery(latest_entry, is_reset, now_s, [row[2:] for row in selected.tolist()])

    def _is_cursor_invalid(self, sensor_index: int, cursor: int, latest_entry: int) -> bool:
        """A cursor above `latest_entry` may be from a partner that is ahead.

        It is invalid only if `latest_entry` is certified at that index or a later one, or after an update.
        """
        certificate = self._certificates.get(sensor_index)
        if certificate and certificate.cursor == latest_entry and cursor <= certificate.log_index:
            return self._is_complete  # Without a leader, another restore may have returned those labels.
        if self._unknown_cursors.get(sensor_index, (None,))[0] != cursor:
            self._unknown_cursors[sensor_index] = cursor, self._update_count
            self._certificates.pop(sensor_index, None)  # It may be older than the sensor's.
            self._uncertified_sensors[sensor_index] = None
            self._refresh_position()
        return self._is_complete and self._unknown_cursors[sensor_index][1] < self._update_count

    def _add_alarms(self, sensor_index: int, status: Status, mark: AlarmMark, now_s: int) -> None:
        pending = held = self._pending.get(sensor_index, [])
        for event in status.events:
            if event.mark.is_after(pending[-1].mark if pending else mark):
                pending = [*pending, _PendingAlarm(event.mark, event.score_bin, max(0, now_s - event.age_s))]
                if not self._cloud_clock.has_majority:
                    start_s = self._host.duration_clock.get_time_s() - event.age_s
                    starts_s = list(self._undated_starts_s.get(sensor_index, {}).items())
                    kept = starts_s[1 - messages.MAX_PENDING_ALARM_COUNT :]
                    self._undated_starts_s[sensor_index] = dict([*kept, (event.mark, start_s)])
        if pending is not held:
            self._store_alarms(sensor_index, pending[-messages.MAX_PENDING_ALARM_COUNT :])
            self._schedule_alarms()

    def _store_alarms(self, sensor_index: int, pending: list[_PendingAlarm]) -> None:
        if pending:
            self._pending[sensor_index] = pending
            self._host.store.put(ALARM_TABLE, sensor_index, msgspec.msgpack.encode(pending))
        else:
            self._undated_starts_s.pop(sensor_index, None)
            self._pending.pop(sensor_index, None)
            self._host.store.delete(ALARM_TABLE, sensor_index, sensor_index + 1)

    def _schedule_alarms(self) -> None:
        if self._pending and not self._has_new_alarms:
            if self._alarm_timer is not None:
                self._alarm_timer.cancel()
            self._has_new_alarms = True
            self._alarm_timer = self._host.clock.call_later(ALARM_BATCH_DELAY_S, self._send_alarms)

    def _send_alarms(self) -> None:
        """The reported sensors move to the end, so that those whom the cloud defers cannot block the rest."""
        self._has_new_alarms, self._alarm_timer = False, None
        if not self._pending or self._leader is None:
            return
        if self._undated_starts_s and not self._date_alarms():
            self._schedule_alarms()
            return
        rows: list[tuple[int, ...]] = []
        for sensor_index in list(islice(self._pending, MAX_ALARM_BATCH_SIZE)):
            if len(rows) + len(self._pending[sensor_index]) > MAX_ALARM_BATCH_SIZE:
                break
            pending = self._pending[sensor_index] = self._pending.pop(sensor_index)
            rows += [
                (0, sensor_index, alarm.mark.sequence, alarm.mark.state, alarm.score_bin, alarm.start_s, 0)
                for alarm in pending
            ]
        self._host.send(self._leader, AlarmReport(np.array(rows, ALARM_ROW).tobytes()))
        self._alarm_timer = self._host.clock.call_later(ALARM_RETRY_DELAY_S, self._send_alarms)

    def _date_alarms(self) -> bool:
        """Date the undated alarms again. Return False while they wait for a majority of clocks."""
        duration_s = self._host.duration_clock.get_time_s()
        if self._dating_deadline_s is None:
            self._dating_deadline_s = duration_s + MAX_DATING_DELAY_S
        if not self._cloud_clock.has_majority and duration_s < self._dating_deadline_s:
            return False
        offset_s = self._cloud_clock.get_time_s() - duration_s
        for sensor_index, starts_s in self._undated_starts_s.items():
            pending = [
                msgspec.structs.replace(alarm, start_s=max(0, round(starts_s[alarm.mark] + offset_s)))
                if alarm.mark in starts_s
                else alarm
                for alarm in self._pending[sensor_index]
            ]
            self._store_alarms(sensor_index, pending)
        self._undated_starts_s = {}
        return True

    def _get_refresh_position(self) -> FieldPosition:
        """The leader answers a position without a rule at once."""
        return msgspec.structs.replace(self._position, rule=None)

    def _refresh_position(self) -> None:
        if not self._is_refreshing:
            self._is_refreshing = True
            self._send_request(self._get_refresh_position())

    def _send_request(self, position: FieldPosition) -> None:
        if self._leader is not None:
            sensors = list(islice(self._uncertified_sensors, MAX_CERTIFICATE_BATCH_SIZE))
            self._host.send(self._leader, FieldRequest(position, sensors))
