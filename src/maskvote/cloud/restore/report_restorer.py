"""Restores a backup's reports: staged before the restore's ballot, and merged only after its commit.

The restore's entry names the pages' hash. Every node's copy is incomplete from then on, until it has merged
those pages or copied from a node that has. The leader clears the hash once two nodes are complete, and only
then has the restore succeeded (journal/restoring-reports.md).
"""

from collections.abc import Iterator, Sequence

import msgspec

from maskvote.cloud.reports.backup_pages import decode_cursors, decode_page
from maskvote.cloud.reports.pending_reports import PENDING_REPORTS_PART, PendingReports, get_pending_reports
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.reports.uploads import CURSOR_TABLE
from maskvote.cloud.restore.staged_pages import HEADER_TABLE, PAGE_TABLE, StagedPages
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.rounds.releaser import StaleResultError
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.protocol.report_backhaul import CopyState
from maskvote.runtime.host import Host, Timer

# Unused pages stay this long, for a repeated command or an override of lost nodes.
PAGE_RETENTION_S = 3600.0
IDLE_DELAY_S, WAITING_DELAY_S, STEP_DELAY_S = 60.0, 0.05, 0.001
# A step takes about 20 ms. Inserting a row costs 1, and merging it with a held row decodes both.
STEP_COST, MERGE_COST = 256, 20


class RestoreProgress(msgspec.Struct, frozen=True):
    """One cloud node's part in restoring a backup's reports.

    `restore_index` is the entry of the last restore that it knows. `pending_hash` identifies that restore's
    pages until two cloud nodes have their rows, and is then empty. `staged_hash` identifies the
    `staged_page_count` pages that this node has validated and stored, of which `unmerged_page_count` remain.
    With `is_complete` it has all rows; otherwise `required_bucket_count` falls while it copies them.
    `head_hash` is that of the last entry of the backup with `pending_hash`.
    """

    restore_index: int
    pending_hash: bytes
    staged_hash: bytes
    staged_page_count: int
    unmerged_page_count: int
    is_complete: bool
    required_bucket_count: int
    head_hash: bytes


class ReportRestorer:
    def __init__(self, host: Host, state: ClusterState, proposer: Proposer, reports: ReportService) -> None:
        self._host, self._state, self._proposer, self._reports = host, state, proposer, reports
        self._pages, self._catch_up = StagedPages(host), reports.catch_up
        self._merge_steps: Iterator[int] | None = None  # of the next page
        self._expiry_s = host.clock.get_time_s() + PAGE_RETENTION_S
        self._timer: Timer | None = None
        self._has_pending_reports = self._is_proposing = False

    @property
    def is_merging(self) -> bool:
        """Whether the staged pages are those of the committed restore. No upload may then replace them."""
        pending = get_pending_reports(self._state)
        return pending is not None and pending.pages_hash == self._pages.pages_hash

    def get_progress(self) -> RestoreProgress:
        pending = get_pending_reports(self._state) or PendingReports()
        return RestoreProgress(
            self._state.log.incarnation_counter,
            pending.pages_hash,
            self._pages.pages_hash,
            self._pages.page_count,
            self._pages.unmerged_count,
            self._catch_up.is_complete,
            self._catch_up.count_required_buckets(),
            pending.head_hash,
        )

    def accepts_pages(self, previous_hash: bytes) -> bool:
        """Whether the pages after those with `previous_hash` can be staged. An empty hash starts again."""
        return not self.is_merging and previous_hash in (b"", self._pages.pages_hash)

    def stage_pages(self, previous_hash: bytes, pages: Sequence[bytes]) -> None:
        """`pages` must be valid. They are ignored unless `accepts_pages`."""
        self._expiry_s = self._host.clock.get_time_s() + PAGE_RETENTION_S
        if pages and self.accepts_pages(previous_hash):
            if not previous_hash:
                self._discard_pages()
            self._pages.append_pages(pages)
            self._schedule_step(0)

    def start(self) -> None:
        self._reports.call_when_loaded(lambda: self._schedule_step(0))

    def handle_log_change(self) -> None:
        if self._has_pending_reports != (has_pending_reports := get_pending_reports(self._state) is not None):
            self._has_pending_reports = has_pending_reports
            if not has_pending_reports and self._pages.page_count:
                self._discard_pages()
            self._schedule_step(0)

    def repair_row(self, table: str, key: int) -> None:
        """Ignore a `table` of another package."""
        if table == HEADER_TABLE:
            self._pages.write_header()
        elif table == PAGE_TABLE:
            self._discard_pages()
            self._schedule_step(0)

    def _discard_pages(self) -> None:
        self._merge_steps = None
        self._pages.discard_pages()

    def _schedule_step(self, delay_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._host.clock.call_later(delay_s, self._run_step)

    def _run_step(self) -> None:
        pending, has_more_work = get_pending_reports(self._state), False
        if pending is not None and self.is_merging:
            has_more_work = self._reports.is_loaded and self._merge_rows(pending)
        elif self._pages.page_count and self._host.clock.get_time_s() >= self._expiry_s:
            self._discard_pages()
        if pending is not None:
            self._clear_pending_hash()
        if self._pages.delete_unused_pages() or has_more_work:
            self._schedule_step(STEP_DELAY_S)
        else:
            self._schedule_step(IDLE_DELAY_S if pending is None else WAITING_DELAY_S)

    def _merge_rows(self, pending: PendingReports) -> bool:
        """Return True if more rows remain. A restart repeats only the page that it has interrupted."""
        cost = 0
        while self._pages.unmerged_count:
            if self._merge_steps is None:
                if (page := self._pages.read_next_page()) is None:
                    return False
                self._merge_steps = self._merge_page(page, pending.sensor_count)
            for row_cost in self._merge_steps:
                if (cost := cost + row_cost) >= STEP_COST:
                    return True
            self._merge_steps, cost = None, cost + 1
            self._pages.mark_page_merged()
        self._catch_up.mark_complete()
        return False

    def _merge_page(self, data: bytes, sensor_count: int) -> Iterator[int]:
        """Yield each row's cost. A page may have sensors that the backup's log lacks."""
        page = decode_page(data)
        if page.table == CURSOR_TABLE:
            self._reports.adopt_cursors(decode_cursors(page))
            return
        table = self._reports.tables[page.table]
        for key, row in page.rows.items():
            is_decoded = key < table.get_key_count(sensor_count) and table.import_row(key, row)
            yield MERGE_COST if is_decoded else 1

    def _clear_pending_hash(self) -> None:
        """A node announces its state after a sync, and this one syncs before it proposes."""
        peer_states = self._catch_up.get_peer_states().values()
        complete_count = self._catch_up.is_complete + sum(item >= CopyState.COMPLETE for item in peer_states)
        if complete_count < 2 or self._is_proposing or not self._state.log.is_leader:
            return
        incarnation = self._state.log.incarnation_counter

        def build_change(state: ClusterState) -> Change:
            if state.log.incarnation_counter != incarnation or get_pending_reports(state) is None:
                raise StaleResultError
            return Change({PENDING_REPORTS_PART: PendingReports()})

        def finish_proposal(_: int | Exception) -> None:
            self._is_proposing = False

        self._is_proposing = True
        self._proposer.submit_change(build_change, finish_proposal)
