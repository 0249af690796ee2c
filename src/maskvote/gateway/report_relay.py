"""Takes reports from sensors to all cloud nodes, and time tokens, clock proofs and label pages back.

Reports need no leader, version or boot check.
"""

from collections.abc import Callable

from maskvote.gateway.contacts import CONTACT_TABLE, ContactLog
from maskvote.gateway.label_page_store import LabelPageStore
from maskvote.gateway.report_queue import HEADER_TABLE, REPORT_TABLE, ReportQueue
from maskvote.gateway.report_uploader import ReportUploader
from maskvote.gateway.status_migration import migrate_statuses
from maskvote.protocol import report_backhaul as messages
from maskvote.protocol.clock_proofs import NONCE_SIZE_BYTES
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name
from maskvote.protocol.reports import Receipt, decode_report, encode_receipt
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection, Section
from maskvote.runtime.host import Host

RELAY_TABLES = (REPORT_TABLE, HEADER_TABLE, CONTACT_TABLE)


class ReportRelay:
    def __init__(self, host: Host, get_key_generation: Callable[[int], int]) -> None:
        self._host, self._get_key_generation = host, get_key_generation
        self.queue, self.contacts = ReportQueue(host), ContactLog(host, self._forward_contact)
        migrate_statuses(host, self.queue, self.contacts)
        self._uploaders = {
            cloud: ReportUploader(host, cloud, self.queue, self.contacts)
            for cloud in map(get_cloud_name, range(CLOUD_NODE_COUNT))
        }
        self._token = b""
        self._pages = LabelPageStore()
        self._leader: str | None = None
        self._label_entry_index, self._is_leader_connected = 0, False
        self._proof_requests: dict[int, tuple[bytes, Callable[[bytes], None]]] = {}  # nonces, by sensor

    # Sensors

    def handle_fetch(self, sensor: int, request: FetchRequest) -> dict[Section, bytes]:
        """Store the request's report, and return the receipt and token sections. Send them after a sync.

        A malformed report gets no receipt, and the rest of the request is served.
        """
        sections, data = {}, request.sections.get(RequestSection.REPORT)
        if data is not None and (receipt := self._store_report(sensor, request, data)):
            sections[Section.RECEIPT] = encode_receipt(receipt)
        if not request.is_query:
            self.contacts.record_fetch(sensor, request.held_release, request.label_cursor)
            if (device := request.sections.get(RequestSection.DEVICE)) is not None:
                self.contacts.record_device(sensor, device)
        if self._token and RequestSection.TOKEN_REQUEST in request.sections:
            sections[Section.TOKEN] = self._token
        return sections

    def _store_report(self, sensor: int, request: FetchRequest, data: bytes) -> Receipt | None:
        held_release = request.held_release
        forwarded = messages.ForwardedReport(sensor, self._get_key_generation(sensor), held_release, data)
        try:
            report = decode_report(data, held_release)
            receipt = self.queue.add_report(forwarded, report, self.contacts.get_time_s(), request.is_query)
        except ValueError:
            self._host.counters["rejected_malformed_section"] += 1
            return None
        if receipt is None:
            self._host.counters["rejected_report_quota"] += 1
            return None
        for uploader in self._uploaders.values():
            uploader.add_report(sensor)
        return receipt

    def find_label_page(self, sensor: int, cursor: int, key_generation: int) -> bytes | None:
        """Return the page after that of `cursor`, or the first one if no page has that cursor."""
        held = self._pages.get_pages(sensor)
        if held is None or held.key_generation != key_generation:
            return None
        cursors = [page_cursor for page_cursor, _ in held.pages]
        index = cursors.index(cursor) + 1 if cursor in cursors else 0
        is_current = self.queue.get_journal_id(sensor) in (b"", held.journal_id)
        return held.pages[index][1] if is_current and index < len(cursors) else None

    def request_clock_proof(self, sensor: int, nonce: bytes, on_proof: Callable[[bytes], None]) -> None:
        """`on_proof` gets b"" if there is none. A later request of that sensor cancels this one."""
        if not (self._leader and self._is_leader_connected and len(nonce) == NONCE_SIZE_BYTES):
            return on_proof(b"")
        self._proof_requests[sensor] = nonce, on_proof
        self._host.send(
            self._leader, messages.ClockProofRequest(sensor, self._get_key_generation(sensor), nonce)
        )

    # Cloud nodes

    def set_leader(self, leader: str | None) -> None:
        self._leader, self._is_leader_connected = leader or self._leader, leader is not None

    def handle_session_change(self, peer: str) -> None:
        if peer in self._uploaders:
            self._uploaders[peer].stop_uploads()

    def handle_message(self, cloud: str, message: messages.GatewayReportRequest) -> None:
        match message:
            case messages.ClockRequest():
                time_s = messages.limit_time_s(self._host.schedule_clock.get_time_s())
                self._host.send(cloud, messages.ClockReply(message.sent_s, time_s))
            case messages.TimeToken():
                self._token = message.token
                self.contacts.set_cloud_time(message.time_s)
                self.queue.delete_expired_reports(message.time_s)
            case messages.ClockProof():
                if self._proof_requests.get(message.sensor, (b"",))[0] == message.nonce:
                    self._proof_requests.pop(message.sensor)[1](message.data)
            case messages.LabelPages():
                self._store_pages(cloud, message)
            case _:
                self._uploaders[cloud].handle_message(message)

    def repair_row(self, table: str, key: int) -> None:
        if table == REPORT_TABLE:
            self.queue.delete_damaged_row(key)
        elif table == HEADER_TABLE:
            self.queue.write_header()
        else:
            self.contacts.write_row(key)

    def _store_pages(self, cloud: str, message: messages.LabelPages) -> None:
        self._pages.add_pages(message)
        self._host.send(cloud, messages.LabelPagesReceipt())
        if message.entry_index is not None and message.entry_index != self._label_entry_index:
            self._label_entry_index = message.entry_index
            self._host.record_event("labels_held", entry_index=message.entry_index)

    def _forward_contact(self, sensor: int, is_device_changed: bool) -> None:
        for uploader in self._uploaders.values():
            uploader.add_contact(sensor, is_device_changed)
