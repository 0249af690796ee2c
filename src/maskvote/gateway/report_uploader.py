"""Sends the queued reports and the changed contacts to one cloud node, one upload at a time.

Reports go in the order of arrival. Those that can start or end an alarm also overtake a backlog.
"""

from maskvote.gateway.contacts import ContactLog
from maskvote.gateway.report_queue import ReportQueue
from maskvote.protocol.report_backhaul import (
    CONTACT_ROW,
    MAX_UPLOAD_CONTACT_COUNT,
    QueueCursor,
    ReportUpload,
    UploadReceipt,
    UploadRequest,
)
from maskvote.runtime.host import Host, Timer

UPLOAD_DELAY_S = 0.5  # in which further reports join the upload
# On a slow backhaul uploads are small and pause for several round trips, so that rounds keep most of it.
SLOW_ROUND_TRIP_S, PAUSE_ROUND_TRIP_COUNT, MAX_PAUSE_S = 0.25, 10, 5.0
SLOW_UPLOAD_SIZE_BYTES, FAST_UPLOAD_SIZE_BYTES = 640, MAX_UPLOAD_CONTACT_COUNT * CONTACT_ROW.itemsize


class ReportUploader:
    def __init__(self, host: Host, cloud: str, queue: ReportQueue, contacts: ContactLog) -> None:
        self._host, self._cloud, self._queue, self._contacts = host, cloud, queue, contacts
        self._attempt: int | None = None  # None without a request
        self._sequence = 0  # of the next report to send
        self._urgent_cursors: dict[int, int] = {}  # by sensor, as in ReportQueue.read_reports
        self._unsent_contacts = dict.fromkeys(contacts.rows, True)  # by sensor: whether its device row is too
        self._sent_contacts: dict[int, bool] | None = None  # None unless an upload awaits its receipt
        self._sent_s, self._sent_bytes, self._is_slow = 0.0, 0, True
        self._timer: Timer | None = None

    def add_report(self, sensor: int) -> None:
        if self._queue.is_urgent(sensor):
            self._urgent_cursors.setdefault(sensor, 0)
        self.schedule_upload()

    def add_contact(self, sensor: int, is_device_changed: bool) -> None:
        self._unsent_contacts[sensor] = is_device_changed or self._unsent_contacts.get(sensor, False)
        self.schedule_upload()

    def schedule_upload(self, delay_s: float = UPLOAD_DELAY_S) -> None:
        if self._attempt is not None and self._sent_contacts is None and self._timer is None:
            self._timer = self._host.clock.call_later(delay_s, self._send_upload)

    def handle_message(self, message: UploadRequest | UploadReceipt) -> None:
        if isinstance(message, UploadRequest):
            self.handle_request(message)
        else:
            self.handle_receipt(message)

    def handle_request(self, request: UploadRequest) -> None:
        """A node with an empty disk, or one that asks again within a session, also gets all contacts."""
        sequence = self._queue.find_sequence(request.cursor)
        if sequence is None or self._attempt is not None:
            self._unsent_contacts = dict.fromkeys(self._contacts.rows, True)
        self.stop_uploads()
        self._attempt = request.attempt
        self._urgent_cursors = dict.fromkeys(self._queue.list_urgent_sensors(), 0)
        self._sequence = sequence or 0
        self._queue.set_stored_sequence(self._cloud, self._sequence)
        self.schedule_upload()

    def handle_receipt(self, receipt: UploadReceipt) -> None:
        if receipt.attempt != self._attempt:
            return
        if receipt.is_stored:
            self._queue.set_stored_sequence(self._cloud, self._sequence)
        round_trip_s, self._sent_contacts = self._host.clock.get_time_s() - self._sent_s, None
        if self._sent_bytes >= SLOW_UPLOAD_SIZE_BYTES:
            self._is_slow = round_trip_s >= SLOW_ROUND_TRIP_S
        if self._has_backlog():
            self.schedule_upload(self._is_slow * min(PAUSE_ROUND_TRIP_COUNT * round_trip_s, MAX_PAUSE_S))

    def stop_uploads(self) -> None:
        self._unsent_contacts |= dict.fromkeys(self._sent_contacts or (), True)
        self._attempt = self._sent_contacts = None

    def _has_backlog(self) -> bool:
        return self._sequence < self._queue.end_sequence or bool(self._unsent_contacts)

    def _send_upload(self) -> None:
        self._timer = None
        if self._attempt is None:
            return
        size_bytes = SLOW_UPLOAD_SIZE_BYTES if self._is_slow else FAST_UPLOAD_SIZE_BYTES
        reports, self._sequence = self._queue.read_reports(self._sequence, size_bytes, self._urgent_cursors)
        if self._sequence == self._queue.end_sequence:
            self._urgent_cursors.clear()
        self._sent_s, self._sent_bytes = (
            self._host.clock.get_time_s(),
            sum(len(report.data) for report in reports),
        )
        self._sent_contacts, contacts, devices = {}, [], []
        for sensor, has_device in self._unsent_contacts.items():
            if self._sent_bytes >= size_bytes:
                break
            self._sent_contacts[sensor] = has_device
            contacts.append(self._contacts.rows.get(sensor, b""))
            devices.append(self._contacts.devices.get(sensor, b"") * has_device)
            self._sent_bytes += CONTACT_ROW.itemsize + len(devices[-1])
        for sensor in self._sent_contacts:
            del self._unsent_contacts[sensor]
        cursor, is_complete = QueueCursor(self._queue.boot_id, self._sequence), not self._has_backlog()
        upload = ReportUpload(
            self._attempt, cursor, reports, b"".join(contacts), is_complete, b"".join(devices)
        )
        self._host.send(self._cloud, upload)
