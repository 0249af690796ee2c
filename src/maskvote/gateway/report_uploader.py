"""Sends the queued reports and the changed contacts to one cloud node (journal/report-backlog.md).

Regular uploads have all reports in the order of arrival, and advance the cursor. Behind a backlog, half of
each one goes to sensors with an alarm or with labels. A new report that can start or end an alarm also gets
an urgent upload, which waits for no regular one. On a fast line, the regular uploads of a backlog grow, and
several are in flight.
"""

import math
from collections import OrderedDict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from maskvote.gateway.contacts import ContactLog
from maskvote.gateway.report_queue import ReportQueue
from maskvote.protocol.cluster_versions import CLUSTER_VERSION
from maskvote.protocol.report_backhaul import (
    BASE_UPLOAD_REPORT_COUNT,
    CONTACT_ROW,
    MAX_LIGHT_WEIGHT,
    MAX_UPLOAD_CONTACT_COUNT,
    MAX_UPLOAD_REPORT_COUNT,
    MAX_UPLOADS_IN_FLIGHT,
    ForwardedReport,
    JournalConflict,
    LabelledSensors,
    PausedSensors,
    QueueCursor,
    ReportUpload,
    UploadMessage,
    UploadReceipt,
    UploadRequest,
    limit_time_s,
)
from maskvote.runtime.host import Host, Timer

UPLOAD_DELAY_S = 0.5  # in which further reports join the upload
URGENT_DELAY_S = 1.0  # in which a regular upload delivers the report, unless there is a backlog
# On a slow backhaul uploads are small and pause for several round trips, so that rounds keep most of it.
SLOW_ROUND_TRIP_S, PAUSE_ROUND_TRIP_COUNT, MAX_PAUSE_S = 0.25, 10, 5.0
SLOW_SAMPLE_COUNT = 3  # consecutive ones, since a stall of the cloud node also delays an upload in each lane
SLOW_UPLOAD_SIZE_BYTES, FAST_UPLOAD_SIZE_BYTES = 640, MAX_UPLOAD_CONTACT_COUNT * CONTACT_ROW.itemsize
# The window counts the reports in flight. It grows while an upload waits less than the first time on the line
# and in the cloud node, and shrinks above the second, so that it delays no round and fills no node's memory.
LINE_DELAY_LIMITS_S, CLOUD_DELAY_LIMITS_S = (0.1, 0.2), (2.0, 4.0)
MAX_WINDOW_REPORT_COUNT = MAX_UPLOADS_IN_FLIGHT * MAX_UPLOAD_REPORT_COUNT
WINDOW_BYTES_PER_REPORT = 48
TURN_REPORT_COUNT = 16  # The cloud merges one sensor's reports in an upload at the cost of one.


class _SensorTurns:
    """Sensors whose reports overtake a backlog. Each one's go in order: an alarm needs earlier nights."""

    def __init__(self, queue: ReportQueue, sensors: Iterable[int] = ()) -> None:
        self._queue = queue
        self.sensors = OrderedDict.fromkeys(sensors)
        self._next_sequences: dict[int, int] = {}  # by sensor

    def take_reports(self, start: int, size_bytes: int, max_count: int) -> list[ForwardedReport]:
        """Return about `size_bytes` of reports from the sequence number `start` on, and none twice."""
        reports = list[ForwardedReport]()
        while self.sensors and size_bytes > 0 and len(reports) < max_count:
            sensor, count = (
                self.sensors.popitem(last=False)[0],
                min(TURN_REPORT_COUNT, max_count - len(reports)),
            )
            first = max(start, self._next_sequences.get(sensor, 0))
            taken, self._next_sequences[sensor] = self._queue.read_sensor_reports(
                sensor, first, size_bytes, count
            )
            if self._next_sequences[sensor] < self._queue.end_sequence:
                self.sensors[sensor] = None
                if len(taken) < TURN_REPORT_COUNT and reports:  # The upload was nearly full.
                    self.sensors.move_to_end(sensor, last=False)
            reports += taken
            size_bytes -= _get_size_bytes(taken)
        return reports


class _SentUpload(NamedTuple):
    """A regular one has all reports before `end_sequence`, and `contacts` as `_unsent_contacts` has them."""

    sent_s: float
    report_count: int
    size_bytes: int
    end_sequence: int
    contacts: dict[int, bool]

    @property
    def is_sample(self) -> bool:
        """Whether it is large enough to show that the line is slow."""
        return self.size_bytes >= SLOW_UPLOAD_SIZE_BYTES or self.report_count >= BASE_UPLOAD_REPORT_COUNT


@dataclass
class _Lane:
    """One kind of upload. `uploads` await their receipts, which come in the same order."""

    timer: Timer | None = None
    uploads: deque[_SentUpload] = field(default_factory=deque)


class ReportUploader:
    def __init__(self, host: Host, cloud: str, queue: ReportQueue, contacts: ContactLog) -> None:
        self._host, self._cloud, self._queue, self._contacts = host, cloud, queue, contacts
        self._attempt: int | None = None  # None without a request
        self._sequence = 0  # of the next report to send
        self._received_sequence = 0  # The cloud node has answered the regular uploads of all earlier ones.
        self._replay_end = 0  # of QueueCursor
        self._regular, self._urgent = _Lane(), _Lane()
        self._new_alarms = _SensorTurns(queue)  # for urgent uploads
        self._alarms, self._labels = _SensorTurns(queue), _SensorTurns(queue)  # for regular ones
        self._labelled_sensors: set[int] = set()
        self._unsent_contacts = dict.fromkeys(contacts.rows, True)  # by sensor: whether its device row is too
        self._unsynced_contacts: dict[int, dict[int, bool]] = {}  # by UploadReceipt.contact_batch
        self._slow_sample_count, self._is_turn_of_labels = SLOW_SAMPLE_COUNT, False
        self._window_count, self._min_round_trip_s = BASE_UPLOAD_REPORT_COUNT, math.inf

    @property
    def _is_slow(self) -> bool:
        return self._slow_sample_count >= SLOW_SAMPLE_COUNT

    def add_report(self, sensor: int) -> None:
        if self._attempt is None:
            return
        self._schedule_upload(self._regular, UPLOAD_DELAY_S)
        if sensor in self._labelled_sensors:
            self._labels.sensors[sensor] = None
        if self._queue.is_urgent(sensor):
            turns = self._alarms if self._queue.shares.is_exceeded(sensor) else self._new_alarms
            turns.sensors[sensor] = None
            if (
                self._queue.shares.get_recent_weight(sensor) <= MAX_LIGHT_WEIGHT
            ):  # It precedes those that flood.
                turns.sensors.move_to_end(sensor, last=False)
            self._schedule_upload(self._urgent, URGENT_DELAY_S)

    def add_contact(self, sensor: int, is_device_changed: bool) -> None:
        self._unsent_contacts[sensor] = is_device_changed or self._unsent_contacts.get(sensor, False)
        self._schedule_upload(self._regular, UPLOAD_DELAY_S)

    def handle_message(self, message: UploadMessage) -> None:
        match message:
            case UploadRequest():
                self._handle_request(message)
            case JournalConflict():
                self._queue.add_conflict(message.sensor, message.journal_id)
            case _ if message.attempt != self._attempt:
                pass
            case UploadReceipt():
                self._handle_receipt(message)
            case LabelledSensors():
                self._labelled_sensors.update(message.sensors)
                self._labels.sensors = OrderedDict.fromkeys([*message.sensors, *self._labels.sensors])
            case PausedSensors():
                self._queue.shares.paused_sensors[self._cloud] = set(message.sensors)

    def stop_uploads(self) -> None:
        for sent in self._regular.uploads:
            self._unsent_contacts |= dict.fromkeys(sent.contacts, True)
        for contacts in self._unsynced_contacts.values():
            _merge_contacts(self._unsent_contacts, contacts)
        self._attempt, self._unsynced_contacts = None, {}
        self._regular.uploads, self._urgent.uploads = deque(), deque()
        self._window_count, self._min_round_trip_s = BASE_UPLOAD_REPORT_COUNT, math.inf
        self._queue.shares.backlog_starts_s.pop(self._cloud, None)
        self._queue.shares.paused_sensors.pop(self._cloud, None)

    def _handle_request(self, request: UploadRequest) -> None:
        """A node with an empty or old disk, or one that asks again in a session, also gets all contacts."""
        queue, sequence = self._queue, self._queue.find_sequence(request.cursor)
        has_lost_uploads = sequence is None or sequence < self._received_sequence
        if has_lost_uploads or request.cursor.is_adopted or self._attempt is not None:
            self._unsent_contacts = dict.fromkeys(self._contacts.rows, True)
        self.stop_uploads()
        self._attempt, self._labelled_sensors = request.attempt, set()
        self._new_alarms, self._labels = _SensorTurns(queue), _SensorTurns(queue)
        self._alarms = _SensorTurns(queue, queue.list_urgent_sensors())
        self._sequence = self._received_sequence = sequence or 0
        self._replay_end = min(request.cursor.replay_end, queue.end_sequence)
        if (
            sequence is None
            or request.cursor.is_adopted
            or sequence < queue.get_confirmed_sequence(self._cloud)
        ):
            self._replay_end = queue.end_sequence
        queue.set_stored_sequence(self._cloud, self._sequence)
        queue.shares.backlog_starts_s[self._cloud] = None
        self._schedule_upload(self._regular, UPLOAD_DELAY_S)

    def _handle_receipt(self, receipt: UploadReceipt) -> None:
        lane = self._urgent if receipt.is_urgent else self._regular
        if not lane.uploads:
            return
        sent = lane.uploads.popleft()
        # A busy cloud node is no slow line: it serves the gateways in turn, and needs no pause.
        round_trip_s = max(0.0, self._host.clock.get_time_s() - sent.sent_s - receipt.queued_s)
        self._queue.add_arrival_proofs(receipt.arrival_s, receipt.arrival_proofs)
        if sent.is_sample:
            self._slow_sample_count = self._slow_sample_count + 1 if round_trip_s >= SLOW_ROUND_TRIP_S else 0
        if not receipt.is_urgent:
            self._retain_unsynced_contacts(receipt.contact_batch, sent.contacts)
            self._update_window(sent, round_trip_s, receipt.queued_s)
            self._received_sequence = sent.end_sequence
            if receipt.is_stored:
                self._queue.set_stored_sequence(self._cloud, sent.end_sequence)
        if self._new_alarms.sensors if receipt.is_urgent else self._has_backlog():
            self._schedule_upload(
                lane, self._is_slow * min(PAUSE_ROUND_TRIP_COUNT * round_trip_s, MAX_PAUSE_S)
            )

    def _update_window(self, sent: _SentUpload, round_trip_s: float, queued_s: float) -> None:
        self._min_round_trip_s = min(self._min_round_trip_s, round_trip_s)
        line_delay_s, count = round_trip_s - self._min_round_trip_s, self._window_count
        if (
            self._is_slow
            or not self._has_backlog()
            or self._host.versions.get_session_version(self._cloud) < CLUSTER_VERSION
        ):
            count, self._min_round_trip_s = 0, math.inf  # The next backlog may have another route.
        elif line_delay_s > LINE_DELAY_LIMITS_S[1] or queued_s > CLOUD_DELAY_LIMITS_S[1]:
            count //= 2
        elif line_delay_s < LINE_DELAY_LIMITS_S[0] and queued_s < CLOUD_DELAY_LIMITS_S[0]:
            count += sent.report_count
        self._window_count = min(max(count, BASE_UPLOAD_REPORT_COUNT), MAX_WINDOW_REPORT_COUNT)

    def _retain_unsynced_contacts(self, batch: int, contacts: dict[int, bool]) -> None:
        held, self._unsynced_contacts = self._unsynced_contacts, {}
        if batch:
            self._unsynced_contacts = {number: held.get(number, {}) for number in (batch - 1, batch)}
            _merge_contacts(self._unsynced_contacts[batch], contacts)

    def _has_backlog(self) -> bool:
        return self._sequence < self._queue.end_sequence or bool(self._unsent_contacts)

    def _schedule_upload(self, lane: _Lane, delay_s: float) -> None:
        max_count = 1 if lane is self._urgent else max(1, self._window_count // MAX_UPLOAD_REPORT_COUNT)
        if self._attempt is not None and len(lane.uploads) < max_count and lane.timer is None:
            send_upload = self._send_urgent_upload if lane is self._urgent else self._send_regular_upload
            lane.timer = self._host.clock.call_later(delay_s, send_upload)

    def _get_upload_size_bytes(self) -> int:
        return SLOW_UPLOAD_SIZE_BYTES if self._is_slow else FAST_UPLOAD_SIZE_BYTES

    def _send_urgent_upload(self) -> None:
        self._urgent.timer = None
        if self._attempt is None:
            return
        limits = self._get_upload_size_bytes(), BASE_UPLOAD_REPORT_COUNT
        if reports := self._new_alarms.take_reports(self._received_sequence, *limits):
            self._urgent.uploads.append(
                _SentUpload(self._host.clock.get_time_s(), len(reports), _get_size_bytes(reports), 0, {})
            )
            time_s = limit_time_s(self._host.schedule_clock.get_time_s())
            upload = ReportUpload(
                self._attempt, QueueCursor(), reports, b"", False, b"", time_s, is_urgent=True
            )
            self._host.send(self._cloud, upload)

    def _send_regular_upload(self) -> None:
        self._regular.timer = None
        if self._attempt is None:
            return
        max_count, now_s = min(self._window_count, MAX_UPLOAD_REPORT_COUNT), self._host.clock.get_time_s()
        size_bytes = self._get_upload_size_bytes() + WINDOW_BYTES_PER_REPORT * (
            max_count - BASE_UPLOAD_REPORT_COUNT
        )
        reports, sent_contacts, contacts, devices = (
            self._take_reports(size_bytes, max_count),
            {},
            list[bytes](),
            [],
        )
        sent_bytes, starts_s = _get_size_bytes(reports), self._queue.shares.backlog_starts_s
        if self._sequence == self._queue.end_sequence:
            starts_s[self._cloud] = None
        elif starts_s[self._cloud] is None:
            starts_s[self._cloud] = now_s
        for sensor, has_device in self._unsent_contacts.items():
            if sent_bytes >= size_bytes or len(contacts) == MAX_UPLOAD_CONTACT_COUNT:
                break
            sent_contacts[sensor] = has_device
            contacts.append(self._contacts.rows.get(sensor, b""))
            devices.append(self._contacts.devices.get(sensor, b"") * has_device)
            sent_bytes += CONTACT_ROW.itemsize + len(devices[-1])
        for sensor in sent_contacts:
            del self._unsent_contacts[sensor]
        self._regular.uploads.append(
            _SentUpload(now_s, len(reports), sent_bytes, self._sequence, sent_contacts)
        )
        upload = ReportUpload(
            self._attempt,
            QueueCursor(self._queue.boot_id, self._sequence, replay_end=self._replay_end),
            reports,
            b"".join(contacts),
            not self._has_backlog(),
            b"".join(devices),
            limit_time_s(self._host.schedule_clock.get_time_s()),
        )
        self._host.send(self._cloud, upload)
        if not upload.is_complete:
            self._schedule_upload(self._regular, 0.0)

    def _take_reports(self, size_bytes: int, max_count: int) -> list[ForwardedReport]:
        """Return the next reports. If a backlog remains, up to half are later ones, which are sent twice."""
        queue, start = self._queue, self._sequence
        reports, self._sequence = queue.read_reports(start, size_bytes, max_count)
        if self._sequence == queue.end_sequence:
            self._alarms, self._labels = _SensorTurns(queue), _SensorTurns(queue)
            return reports
        self._is_turn_of_labels = not self._is_turn_of_labels
        for turns in (
            (self._labels, self._alarms) if self._is_turn_of_labels else (self._alarms, self._labels)
        ):
            if later := turns.take_reports(start, size_bytes // 2, max_count // 2):
                size_bytes -= min(size_bytes // 2, _get_size_bytes(later))
                reports, self._sequence = queue.read_reports(start, size_bytes, max_count - len(later))
                return later + reports
        return reports


def _merge_contacts(contacts: dict[int, bool], added: dict[int, bool]) -> None:
    for sensor, has_device in added.items():
        contacts[sensor] = has_device or contacts.get(sensor, False)


def _get_size_bytes(reports: list[ForwardedReport]) -> int:
    return sum(len(report.data) for report in reports)
