"""Decides which batches and time tokens each request carries (journal/sensor-reports.md)."""

from itertools import islice, takewhile

import msgspec
from msgspec.structs import replace

from maskvote.protocol import reports
from maskvote.protocol.reports import (
    THRESHOLD_BIN,
    URGENT_BATCH_COUNT,
    Batch,
    BatchSource,
    HeldToken,
    Report,
    Stamp,
    is_suspect,
)
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection, Section, encode_fetch_request
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.journal import DAY_MINUTES, FIRST_STAMP, HOUR_MINUTES, Entry, Journal
from maskvote.sensor.state import REPORT_TABLE, SensorStore

# A new journal defers nothing, so that an installer sees results at once.
COMMISSIONING_MINUTES, COMMISSIONING_BATCH_COUNT = 6 * HOUR_MINUTES, 128
# Batches that the other gateway has wait this long, so that two nights share one header and MAC.
COPY_INTERVAL_MINUTES = 40 * HOUR_MINUTES
MAX_TOKEN_DELAY_MINUTES = 26 * HOUR_MINUTES  # until a token is repeated without a batch
# The cloud waits for a short night's other clips until a report from after that night, which this one is.
SUSPECT_TOKEN_DELAY_MINUTES = DAY_MINUTES  # the same, if recent batches could start or end an alarm
TOKEN_INTERVAL_MINUTES, MAX_TOKEN_INTERVAL_MINUTES = 3 * DAY_MINUTES, 7 * DAY_MINUTES
# Batches are urgent if the last three are suspect, or three within this time.
URGENT_WINDOW_MINUTES = 60 * HOUR_MINUTES
# A lying gateway can claim a gap or a conflict in every receipt.
MAX_GAP_BATCH_COUNT, GAP_INTERVAL_MINUTES, CONFLICT_INTERVAL_MINUTES = 128, DAY_MINUTES, 30 * DAY_MINUTES


class _Cursor(msgspec.Struct, array_like=True, gc=False):
    """One gateway has acknowledged the batches before `next_number`, and has sent `token` last.

    An urgent batch is sent at once if its number is at least `attempted_number`.
    """

    next_number: int = 0
    attempted_number: int = 0
    copy_due_minutes: int = 0
    gap_due_minutes: int = 0
    token: HeldToken | None = None
    is_token_pending: bool = False


class _ReportRow(msgspec.Struct, array_like=True, gc=False):
    journal_id: bytes
    cursors: dict[int, _Cursor]
    conflict_due_minutes: int = 0


class Reporter:
    """The owner sets `has_recorder` if clips may appear, whose dates will need an earlier token."""

    __slots__ = ("_journal", "_row", "_secret", "_store", "has_recorder")

    def __init__(self, store: SensorStore, config: SensorConfig, journal: Journal) -> None:
        self._store, self._journal, self._secret, self.has_recorder = store, journal, config.secret, False
        row = store.load_row(REPORT_TABLE, _ReportRow)
        if row is None or row.journal_id != journal.journal_id:
            row = _ReportRow(journal.journal_id, {})
        first_number = min((cursor.next_number for cursor in row.cursors.values()), default=0)
        row.cursors = {
            item.index: row.cursors.get(item.index, _Cursor(first_number)) for item in config.gateways
        }
        self._row = row

    @property
    def report_key(self) -> bytes:
        return reports.derive_report_key(bytes.fromhex(self._secret))

    @property
    def is_commissioning(self) -> bool:
        is_new = self._journal.get_stamp().minutes < FIRST_STAMP.minutes + COMMISSIONING_MINUTES
        return is_new and self._journal.next_number < COMMISSIONING_BATCH_COUNT

    def count_suspect_batches(self) -> int:
        """Count those that may be in one run of nights with the latest batch."""
        relevant = (item for item in reversed(self._journal.entries) if item.batch.raises_alarms)
        entries = list(islice(relevant, reports.MAX_REPORT_BATCH_COUNT))
        return sum(
            is_suspect(entry.batch)
            for age, entry in enumerate(entries)
            if age < URGENT_BATCH_COUNT
            or entries[0].added_minutes - entry.added_minutes <= URGENT_WINDOW_MINUTES
        )

    def list_urgent_gateways(self) -> list[int]:
        """Return the gateways that lack a batch which could start an alarm, and have not been tried since."""
        cursors, end = self._row.cursors.items(), self._journal.next_number
        indexes = [
            index for index, cursor in cursors if max(cursor.next_number, cursor.attempted_number) < end
        ]
        return indexes if indexes and self.count_suspect_batches() >= URGENT_BATCH_COUNT else []

    def skip_gateway(self, gateway_index: int) -> None:
        """Leave the current batches to that gateway's next regular contact."""
        if gateway_index in self.list_urgent_gateways():
            self._row.cursors[gateway_index].attempted_number = self._journal.next_number
            self.save_rows()

    def resend_batches(self, first_number: int) -> None:
        for cursor in self._row.cursors.values():
            cursor.next_number = min(cursor.next_number, first_number)
            cursor.attempted_number = cursor.copy_due_minutes = 0
        self.save_rows()

    def has_new_batches(self) -> bool:
        """Whether no gateway has acknowledged the latest batch."""
        return all(cursor.next_number < self._journal.next_number for cursor in self._row.cursors.values())

    def is_report_due(self, gateway_index: int) -> bool:
        cursor, journal = self._row.cursors[gateway_index], self._journal
        if cursor.next_number < journal.next_number:
            entries = self._list_entries(cursor.next_number)
            if self.has_new_batches() or any(is_suspect(entry.batch) for entry in entries):
                return True
            due_minutes = cursor.copy_due_minutes
        elif cursor.token and cursor.is_token_pending:
            delay_minutes = (
                SUSPECT_TOKEN_DELAY_MINUTES if self.count_suspect_batches() else MAX_TOKEN_DELAY_MINUTES
            )
            due_minutes = cursor.token.stamp.minutes + delay_minutes
        else:
            return False
        return journal.get_stamp().minutes >= due_minutes or self.is_commissioning

    def has_backlog(self, gateway_index: int) -> bool:
        """Whether batches are due. A token alone is not worth an exchange of its own."""
        has_batches = self._row.cursors[gateway_index].next_number < self._journal.next_number
        return has_batches and self.is_report_due(gateway_index)

    def extend_request(
        self, gateway_index: int, request: FetchRequest, max_size_bytes: int
    ) -> tuple[FetchRequest, Report | None]:
        """Add a token request and as much of the due report as fits. Also return that report."""
        cursor, now = self._row.cursors[gateway_index], self._journal.get_stamp()
        asking = request
        if self._needs_token(cursor, now):
            asking = replace(request, sections=request.sections | {RequestSection.TOKEN_REQUEST: b""})
        if not self.is_report_due(gateway_index):
            can_ask = asking is not request and not cursor.is_token_pending
            return asking if can_ask and len(
                encode_fetch_request(asking)
            ) <= max_size_bytes else request, None
        report, key = self._build_report(cursor, now), self.report_key
        counts = range(len(report.batches) or 1, 0, -1)
        candidates = [(asking, replace(report, batches=report.batches[:count])) for count in counts]
        if request.is_query and report.token:
            candidates.append((request, replace(report, batches=())))
        elif request.is_query:  # The batch's own stamp has the shortest offset, and its counts are optional.
            single, batch = candidates[-1][1], replace(report.batches[0], revision=0)
            shortest = replace(single, stamp=now if batch.is_imported else batch.end, batches=(batch,))
            candidates += [(request, single), (request, shortest)]
            if batch.source != BatchSource.STAMPS:  # With its file times, it may fit no new journal either.
                uniform = replace(batch, positive_count=batch.clip_count * (batch.score_bin > THRESHOLD_BIN))
                candidates.append((request, replace(shortest, batches=(uniform,))))
        for base, candidate in candidates:
            data = reports.encode_report(candidate, key, request.held_release)
            extended = replace(base, sections=base.sections | {RequestSection.REPORT: data})
            if len(encode_fetch_request(extended)) <= max_size_bytes:
                self._journal.save_counter()
                return extended, candidate
        return request, None

    def apply_reply(self, gateway_index: int, report: Report | None, sections: dict[Section, bytes]) -> bool:
        """Return whether `sections` acknowledge the request's `report`. A bad receipt raises ValueError."""
        cursor, now = self._row.cursors[gateway_index], self._journal.get_stamp()
        token, is_acknowledged = sections.get(Section.TOKEN, b""), False
        if report is not None and Section.RECEIPT in sections:
            receipt, is_acknowledged = reports.decode_receipt(sections[Section.RECEIPT]), True
            if receipt.is_conflict and now.minutes >= self._row.conflict_due_minutes:
                self.replace_journal(f"gateway {gateway_index} has later reports; the disk was restored")
                return True
            self._apply_receipt(cursor, report, receipt)
            self._store.record_event(
                "report_acknowledged",
                gateway_index=gateway_index,
                journal_id=report.journal_id.hex(),
                first_number=report.first_number,
                batch_count=len(report.batches),
                is_saved=receipt.is_saved,
            )
        if len(token) == reports.TOKEN_SIZE_BYTES and not cursor.is_token_pending:
            cursor.token, cursor.is_token_pending = HeldToken(token, now), True
            self._journal.save_counter()
        if token or is_acknowledged:
            self.save_rows()
        return is_acknowledged

    def replace_journal(self, reason: str) -> None:
        self._journal.reset_journal()
        cursors = {index: _Cursor() for index in self._row.cursors}
        self._row = _ReportRow(
            self._journal.journal_id, cursors, FIRST_STAMP.minutes + CONFLICT_INTERVAL_MINUTES
        )
        self.save_rows()
        self._store.record_event("journal_replaced", reason=reason)

    def save_rows(self) -> None:
        self._store.save_row(REPORT_TABLE, self._row)

    def _apply_receipt(self, cursor: _Cursor, report: Report, receipt: reports.Receipt) -> None:
        journal, now_minutes = self._journal, self._journal.get_stamp().minutes
        cursor.is_token_pending &= report.token is None
        entries = self._list_entries(cursor.next_number)
        if receipt.gap and now_minutes >= cursor.gap_due_minutes:
            first_number = max(0, report.first_number - min(receipt.gap, MAX_GAP_BATCH_COUNT))
            cursor.next_number, cursor.copy_due_minutes = min(cursor.next_number, first_number), 0
            cursor.gap_due_minutes = now_minutes + GAP_INTERVAL_MINUTES
        elif (  # The batches may have been rescored while the report was in flight.
            report.batches
            and report.first_number == journal.next_number - len(entries)
            and all(
                _is_entry_sent(entry, batch, report.release)
                for entry, batch in zip(entries, report.batches, strict=False)
            )
        ):
            cursor.next_number = report.first_number + len(report.batches)
            is_complete = cursor.next_number == journal.next_number
            cursor.copy_due_minutes = (now_minutes + COPY_INTERVAL_MINUTES) * is_complete

    def _build_report(self, cursor: _Cursor, now: Stamp) -> Report:
        journal, entries = self._journal, self._list_entries(cursor.next_number)
        release = next((entry.release for entry in entries[:1] or journal.entries[-1:]), 0)
        selected = takewhile(
            lambda entry: entry.release == release, entries[: reports.MAX_REPORT_BATCH_COUNT]
        )
        batches, token = (
            tuple(entry.batch for entry in selected),
            cursor.token if cursor.is_token_pending else None,
        )
        return Report(journal.journal_id, now, release, journal.next_number - len(entries), batches, token)

    def _needs_token(self, cursor: _Cursor, now: Stamp) -> bool:
        """A token bounds the stamps of its own boot closely, and those of later boots only from below.

        After suspect batches, its repetition also tells the cloud that their night has no further clips.
        """
        if not self.has_recorder or cursor.token is None:
            return self.has_recorder
        age_minutes = now.minutes - cursor.token.stamp.minutes
        is_outdated = cursor.token.stamp.boot != now.boot or age_minutes >= TOKEN_INTERVAL_MINUTES
        if cursor.next_number < self._journal.next_number and self.count_suspect_batches():
            return True
        return age_minutes >= MAX_TOKEN_INTERVAL_MINUTES or (is_outdated and self.has_new_batches())

    def _list_entries(self, first_number: int) -> list[Entry]:
        return self._journal.entries[max(0, first_number - self._journal.first_number) :]


def _is_entry_sent(entry: Entry, sent: Batch, release: int) -> bool:
    """`revision` and `positive_count` are not compared, since the shortest report changes them."""
    held = replace(entry.batch, revision=sent.revision, positive_count=sent.positive_count)
    return (entry.release, held) == (release, sent)
