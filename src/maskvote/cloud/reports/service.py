"""Joins the parts of this package, and routes a cloud node's sessions, messages and log changes to them."""

from collections.abc import Callable
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.admission import ReportAdmission
from maskvote.cloud.reports.anti_entropy import AntiEntropy
from maskvote.cloud.reports.catch_up import COPY_TABLE, CatchUp
from maskvote.cloud.reports.cluster_clock import ClusterClock
from maskvote.cloud.reports.contacts import CONTACT_TABLE, DEVICE_TABLE, ContactTable
from maskvote.cloud.reports.keyring import Keyring
from maskvote.cloud.reports.label_pages import PageDistributor
from maskvote.cloud.reports.records import Journal, Record
from maskvote.cloud.reports.replicated_table import MergeFunction, ReplicatedTable
from maskvote.cloud.reports.segment_log import SEGMENT_TABLE
from maskvote.cloud.reports.skipped_reports import SKIPPED_TABLE
from maskvote.cloud.reports.tokens import TOKEN_KEY_TABLE, TokenKeys
from maskvote.cloud.reports.uploads import CURSOR_TABLE, UploadReader
from maskvote.cloud.reports.write_back import WriteBackBuffer
from maskvote.cloud.state.assignments import list_sensor_gateways
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol import report_backhaul as messages
from maskvote.protocol.clock_proofs import encode_clock_proof
from maskvote.protocol.device_status import DEVICE_ROW
from maskvote.protocol.keys import get_gateway_name, parse_node_name
from maskvote.protocol.sensor_messages import CLOCK_ID_SIZE_BYTES, ClockReading
from maskvote.runtime.credentials import Credentials
from maskvote.runtime.host import Callback, Host
from maskvote.runtime.worker_pool import WorkerPool

TICK_INTERVAL_S = 1.0
TOKENS_PER_STEP = 64  # They take about 3 ms.
UNREPORTED_TIMEOUT_S = 86400
MAX_PAUSE_S = 60.0  # A longer one counts like a restart for the districts that have reported.
# The gateways' queues wait this long for an incomplete copy, since inserting a row is far cheaper than
# merging it, and the copy's cursors skip most of each queue.
MAX_UPLOAD_DELAY_S = 3600

ReportMessage = messages.CloudReportMessage | messages.GatewayReportReply


class ReportService:
    def __init__(self, host: Host, state: ClusterState, credentials: Credentials) -> None:
        self._host, self._state = host, state
        self.clock, self._tokens = ClusterClock(host), TokenKeys(host, credentials)
        self._keyring, self._clock_id = Keyring(state, credentials.signing_key), b""
        self._admission = admission = ReportAdmission(host, state, self._keyring, self._tokens)
        self.records, self.migrated = admission.records, admission.migrated
        # No gateway would repeat the rows of a backup or of a first copy, so those are not deferred.
        buffer = WriteBackBuffer(host, lambda: self.is_current, lambda: state.fleet.sensor_count)
        self.contacts = ContactTable(host, state, self.clock, CONTACT_TABLE, messages.CONTACT_ROW, buffer)
        self.devices = ContactTable(host, state, self.clock, DEVICE_TABLE, DEVICE_ROW, buffer)
        self.pages = PageDistributor(host, state)
        tables = self.records, self.migrated, self.contacts.table, self.devices.table
        self.tables = {table.name: table for table in tables}
        self.workers = WorkerPool(host)
        self._uploads = UploadReader(
            host, state, self.clock, admission, self.contacts, self.devices, self.workers
        )
        self.replays = self._uploads.replays
        self._anti_entropy = AntiEntropy(host, self.tables)
        self.catch_up = CatchUp(host, state, credentials.index, self._anti_entropy, self._uploads)
        self.records.add_listener(self._request_deleted_record)
        self.records.on_loss, self.records.on_conflict = self._uploads.reset_cursors, self._announce_conflict
        self.records.load_pending_reports()
        self._gateways: dict[str, None] = {}  # an ordered set
        self._sent_token, self._gateways_without_token = b"", dict[str, None]()
        self._reading_start_s = host.duration_clock.get_time_s()  # of the gateways' queues
        self._tick_s = host.clock.get_time_s()
        self._load_callbacks: list[Callback] = []
        self._deletion_count = 0
        self._checked_incarnation: int | None = None
        self._is_reading_uploads = self.catch_up.is_complete
        self._read_incarnation = state.log.incarnation_counter
        self._upload_deadline_s = self._reading_start_s + MAX_UPLOAD_DELAY_S

    @property
    def is_loaded(self) -> bool:
        return all(table.is_loaded for table in self.tables.values())

    @property
    def is_synchronized(self) -> bool:
        """Whether this node may judge the whole fleet. A node that has lost its peers may."""
        return self.catch_up.is_synchronized

    @property
    def can_derive_alarms(self) -> bool:
        """Whether this node may derive and list each sensor's alarms."""
        return self.catch_up.can_derive_alarms

    @property
    def is_current(self) -> bool:
        """Whether this node may also back up and act on alarms."""
        return self.catch_up.is_current

    @property
    def is_answer_current(self) -> bool:
        """Whether this node is current, and awaits no replay that a gateway has announced."""
        return self.is_current and not self.replays.has_announced_replay()

    @property
    def has_queued_uploads(self) -> bool:
        return self._uploads.has_queued_uploads

    def add_alarm_table(self, name: str, merge: MergeFunction, sensors_per_key: int = 1) -> ReplicatedTable:
        """Before `start`, add a table by sensor index that is replicated first, repaired and backed up."""
        self._anti_entropy.alarm_tables.add(name)
        return self.tables.setdefault(name, ReplicatedTable(self._host, name, merge, sensors_per_key))

    def prioritize_labelled_sensors(self, get_entries: Callable[[], NDArray[np.uint32]]) -> None:
        """`get_entries()` has the log entry of each sensor's latest label, or 0."""
        self._uploads.get_label_entries = get_entries

    def set_time_zone_source(self, get_time_zone: Callable[[], str]) -> None:
        self._admission.get_time_zone = get_time_zone

    def throttle_copies(self, is_busy: Callable[[], bool]) -> None:
        """While `is_busy()`, only the alarm tables are pulled at full speed, except in a pass."""
        self._anti_entropy.is_busy = is_busy

    def call_when_loaded(self, callback: Callback) -> None:
        if self.is_loaded:
            callback()
        else:
            self._load_callbacks.append(callback)

    def read_journals(self, sensor: int, includes_archive: bool = False) -> list[Journal]:
        return Record(self.records.get_row(sensor)).list_journals(includes_archive)

    def export_cursors(self) -> dict[int, messages.QueueCursor]:
        return self._uploads.export_cursors()

    def adopt_cursors(self, cursors: dict[int, messages.QueueCursor]) -> None:
        self._uploads.adopt_cursors(cursors)

    def list_unreplayed_gateways(self) -> list[int]:
        """Until a restore, a gateway that no cloud node has read holds no report that the cloud has lost."""
        gateways = self._state.topology.list_enrolled_gateways()
        if not self._state.log.incarnation_counter:
            gateways = list(filter(self._uploads.has_cursor, gateways))
        return self.replays.select_unfinished_gateways(gateways)

    def list_reported_districts(self) -> NDArray[np.bool_]:
        """Return for each district whether a missing contact means that nobody hears the sensor.

        That is so once its first enrolled gateway has sent all that it had, or has failed to for a day.
        A node without a current peer needs an open session with it, since it may be the one that is cut off.
        """
        self._check_pause()
        is_overdue = self._host.duration_clock.get_time_s() - self._reading_start_s > UNREPORTED_TIMEOUT_S
        first_gateways = self._state.compute_cached("first_gateways", ["topology"], self._list_first_gateways)
        if not self.is_current:
            return self._uploads.select_drained_gateways(first_gateways)
        return np.asarray(self._uploads.is_complete[first_gateways] | is_overdue)

    def _list_first_gateways(self) -> NDArray[np.intp]:
        """Return each district's first enrolled gateway, or -1."""
        records = self._state.topology.gateways
        first_gateways = [
            next((index for index in district.get_gateways() if records[index].is_enrolled), -1)
            for district in self._state.topology.districts
        ]
        return np.array(first_gateways, np.intp)

    def start(self) -> None:
        """The alarm tables are small, and the alarms must not wait for the others' loading."""
        for name, table in self.tables.items():
            while name in self._anti_entropy.alarm_tables and not table.is_loaded:
                table.load_digests(self._state.next_fleet.sensor_count)
        self._load_tables()
        self._run_tick()

    def handle_connect(self, peer: str) -> None:
        role, index = parse_node_name(peer)
        self.clock.handle_connect(peer)
        if role == "cloud":
            self._host.send(peer, self._tokens.create_message())
            self._anti_entropy.handle_connect(peer)
            self.catch_up.handle_connect(peer)
        else:
            self._gateways[peer] = None
            self._send_token(peer)
            if self._is_reading_uploads:
                self._uploads.request_reports(index)
            self.pages.handle_connect(index)

    def handle_disconnect(self, peer: str) -> None:
        role, index = parse_node_name(peer)
        self.clock.handle_disconnect(peer)
        if role == "cloud":
            self.catch_up.handle_disconnect(peer)
            self._anti_entropy.handle_disconnect(peer)
        else:
            self._gateways.pop(peer, None)
            self._uploads.handle_disconnect(index)
            self.pages.handle_disconnect(index)

    def handle_message(self, peer: str, message: ReportMessage) -> None:
        index = parse_node_name(peer)[1]
        match message:
            case messages.ReportUpload():
                self._uploads.handle_upload(index, message)
            case messages.LabelPagesReceipt():
                self.pages.handle_receipt(index)
            case messages.ClockRequest():
                time_s = messages.limit_time_s(self._host.schedule_clock.get_time_s())
                self._host.send(peer, messages.ClockReply(message.sent_s, time_s))
            case messages.ClockReply():
                self.clock.handle_reply(peer, message)
                self._send_token()
            case messages.ClockProofRequest():
                self._host.send(peer, self._build_clock_proof(message))
            case messages.TokenKey():
                if self._tokens.add_peer_keys(index, message, self.clock.get_time_s()):
                    self._host.send(peer, self._tokens.create_message())
            case _ if isinstance(message, messages.CatchUpMessage):
                self.catch_up.handle_message(peer, message)
                self._update_copy_state()
            case _:
                self._anti_entropy.handle_message(peer, message)
                self._update_copy_state()

    def handle_log_change(self) -> None:
        self._delete_unlisted_sensors()
        self._update_copy_state()
        self.pages.handle_log_change()

    def repair_row(self, table: str, key: int) -> None:
        """Ignore a `table` of another package."""
        if table in self.tables:
            self.tables[table].delete_row(key)
        elif table in (CURSOR_TABLE, SKIPPED_TABLE):
            self._uploads.reset_cursor(key)
        elif table == COPY_TABLE:
            self.catch_up.write_row()
        elif table == SEGMENT_TABLE:
            self.records.pending.repair_row(key)
        elif table == TOKEN_KEY_TABLE:
            self._tokens.write_row(key)

    def _build_clock_proof(self, request: messages.ClockProofRequest) -> messages.ClockProof:
        self._clock_id = self._clock_id or self._host.get_random_bytes(CLOCK_ID_SIZE_BYTES)
        reading = ClockReading(self._clock_id, int(self._host.duration_clock.get_time_s()) % 2**32)
        key = self._keyring.find_key(request.sensor, request.key_generation)
        data = b"" if key is None else encode_clock_proof(reading, key, request.nonce)
        return messages.ClockProof(request.sensor, request.nonce, data)

    def _load_tables(self) -> None:
        for table in self.tables.values():
            if not table.is_loaded:
                table.load_digests(self._state.next_fleet.sensor_count)
        if not self.is_loaded:
            self._host.clock.call_later(0, self._load_tables)
            return
        self.catch_up.mark_loaded()
        self.handle_log_change()
        while self._load_callbacks:
            self._load_callbacks.pop(0)()

    def _run_tick(self) -> None:
        self._host.background.call_later(TICK_INTERVAL_S, self._run_tick)
        self._check_pause()
        self.clock.check_own_clock()
        self.clock.request_due_readings()
        self._send_token()
        self._anti_entropy.update_exchanges()
        self._uploads.retry_unknown_keys()
        self.records.pending.run_maintenance(TICK_INTERVAL_S)
        self.catch_up.handle_tick()
        self._update_copy_state()

    def _update_copy_state(self) -> None:
        self.catch_up.update_state()
        previous, self._read_incarnation = self._read_incarnation, self._state.log.incarnation_counter
        if self._is_reading_uploads:
            if previous != self._read_incarnation:  # An old disk may lack contacts that came without reports.
                self._start_reading()
            return
        now_s = self._host.duration_clock.get_time_s()
        if not self._state.log.is_caught_up:
            self._upload_deadline_s = now_s + MAX_UPLOAD_DELAY_S
        if self.catch_up.is_complete or now_s >= self._upload_deadline_s:
            self._start_reading()

    def _check_pause(self) -> None:
        """If all cloud nodes were paused, only the gateways know of the contacts since then."""
        previous_s, self._tick_s = self._tick_s, self._host.clock.get_time_s()
        if self._is_reading_uploads and self._tick_s > previous_s + MAX_PAUSE_S:
            self._start_reading()

    def _start_reading(self) -> None:
        self._is_reading_uploads, self._reading_start_s = True, self._host.duration_clock.get_time_s()
        self._uploads.is_complete[:] = False
        for gateway in self._gateways:
            self._uploads.request_reports(parse_node_name(gateway)[1])

    def _send_token(self, new_gateway: str | None = None) -> None:
        """Send a new token to all gateways, or the current one to `new_gateway`."""
        if (message := self._create_token()) is None:
            return
        if new_gateway is not None:
            self._host.send(new_gateway, message)
        if message.token != self._sent_token:
            if not self._gateways_without_token:
                self._host.background.call_later(0, self._send_next_tokens)
            self._sent_token = message.token
            self._gateways_without_token |= {name: None for name in self._gateways if name != new_gateway}

    def _send_next_tokens(self) -> None:
        """Each step reads the time again, since gateways date their contacts by it."""
        if (message := self._create_token()) is None:
            self._sent_token, self._gateways_without_token = b"", {}
            return
        gateways = list(islice(self._gateways_without_token, TOKENS_PER_STEP))
        self._host.broadcast(gateways, message)
        for gateway in gateways:
            del self._gateways_without_token[gateway]
        if self._gateways_without_token:
            self._host.background.call_later(0, self._send_next_tokens)

    def _create_token(self) -> messages.TimeToken | None:
        if not self.clock.is_confirmed:
            return None
        time_s = self.clock.get_time_s()
        return messages.TimeToken(self._tokens.create_token(time_s), time_s)

    def _request_deleted_record(self, sensor: int) -> None:
        """The gateways may have the only other copies of the latest reports."""
        if self._deletion_count != self.records.deletion_count:
            self._deletion_count = self.records.deletion_count
            self._uploads.reset_cursors(set(list_sensor_gateways(self._state, sensor)))

    def _announce_conflict(self, sensor: int, journal_id: bytes) -> None:
        """A gateway sees only its own queue. Its next receipt then makes the sensor start a new journal."""
        gateways = list(map(get_gateway_name, list_sensor_gateways(self._state, sensor)))
        self._host.broadcast(gateways, messages.JournalConflict(sensor, journal_id))

    def _delete_unlisted_sensors(self) -> None:
        """After a restore, the indexes that the backup lacks will belong to other sensors."""
        log = self._state.log
        if log.is_caught_up and self.is_loaded and self._checked_incarnation != log.incarnation_counter:
            self._checked_incarnation = log.incarnation_counter
            sensors = self.records.pending.list_sensors()
            for sensor in sensors[sensors >= self._state.next_fleet.sensor_count].tolist():
                self.records.pending.discard_reports(sensor)
                self.records.delete_row(sensor)
            for table in self.tables.values():
                keys = table.list_keys()
                for key in keys[keys >= table.get_key_count(self._state.next_fleet.sensor_count)].tolist():
                    table.delete_row(key)
