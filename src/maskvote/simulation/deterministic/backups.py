"""U1 and U2: a backup has the acknowledged reports, and its restore returns them to every cloud node."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial, reduce
from typing import Any, NamedTuple

from maskvote.cloud.node import CloudNode
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.backup_pages import decode_page, export_pages, extend_pages_hash
from maskvote.cloud.reports.pending_reports import get_pending_reports
from maskvote.cloud.reports.records import Record
from maskvote.consensus.backup import VerifiedBackup, decode_snapshot
from maskvote.consensus.storage import DamagedEntryError
from maskvote.errors import StalledError
from maskvote.simulation.deterministic.checker import require
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import CLOUD_NAMES
from maskvote.simulation.deterministic.disk import DamagedValue
from maskvote.simulation.deterministic.machine import Machine

BARRIER_TIMEOUT_S, POLL_INTERVAL_S = 5.0, 0.02


class BatchId(NamedTuple):
    sensor: int
    journal_id: bytes
    number: int


@dataclass(frozen=True)
class SimulatedBackup:
    """Without `pages`, it is a backup of format 2."""

    log: VerifiedBackup
    pages: tuple[bytes, ...] = ()

    @property
    def pages_hash(self) -> bytes:
        return reduce(extend_pages_hash, self.pages, b"")

    def list_batches(self) -> set[BatchId]:
        pages = (page for page in map(decode_page, self.pages) if page.table == RECORD_TABLE)
        return {batch for page in pages for batch in _list_batches(page.rows)}


class BackupTaker:
    """It does what the API does after its read barrier. `backups` has the results."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster, self.backups = cluster, list[SimulatedBackup]()
        self.counts: Counter[str] = Counter()
        self._disk_faults: list[tuple[str, str]] = []  # the cloud node and the event's kind
        self._restored: SimulatedBackup | None = None  # the last one whose pages the log has awaited
        self._restored_fault_count = 0  # of the disk faults before that
        cluster.event_sinks.append(self._observe_event)

    def start_backup(self, node: CloudNode) -> None:
        """Any node and one of its peers include a holder of each batch that two nodes have."""
        holder_counts = Counter(
            batch for cloud in self._cluster.clouds for batch in _list_stored_batches(cloud)
        )
        expected = {batch for batch, count in holder_counts.items() if count >= 2}
        barrier, fault_count = node.reports.catch_up.start_barrier(), len(self._disk_faults)
        deadline_s = node.host.clock.get_time_s() + BARRIER_TIMEOUT_S

        def poll_barrier() -> None:
            if node.reports.catch_up.is_barrier_passed(barrier):
                self._write_backup(node, expected if fault_count == len(self._disk_faults) else set())
            elif node.host.clock.get_time_s() < deadline_s:
                node.host.clock.call_later(POLL_INTERVAL_S, poll_barrier)
            else:
                self.counts["backups_refused"] += 1

        poll_barrier()

    def resend_pages(self) -> str | None:
        """As `maskvote restore` does, send the pages again if no node has them. Return what awaits them."""
        for cloud in self._cluster.clouds:
            if (node := cloud.node) is not None and get_pending_reports(node.state) is not None:
                assert self._restored is not None
                stage_pages = partial(node.report_restorer.stage_pages, b"", self._restored.pages)
                self._cluster.scheduler.call_later(0, stage_pages, cloud.process)
                return f"{cloud.name} awaits the reports of the restored backup"
        return None

    def find_blocker(self) -> str | None:
        if (blocker := self.resend_pages()) is not None:
            return blocker
        faults = self._disk_faults[self._restored_fault_count :]
        if self._restored is None or len(faults) > 1 or any(kind == "disk_damaged" for _, kind in faults):
            return None
        for cloud in self._cluster.clouds:
            if missing := self._restored.list_batches() - _list_stored_batches(cloud):
                return f"U2: {cloud.name} lacks the batches {sorted(missing)} of the restored backup"
        self.counts["restores_checked"] = 1
        return None

    def _write_backup(self, node: CloudNode, expected: set[BatchId]) -> None:
        try:
            log = decode_snapshot(b"".join(node.log.export_snapshot()))
            backup = SimulatedBackup(log, tuple(export_pages(node.reports)[1]))
        except (DamagedEntryError, StalledError):
            self.counts["backups_refused"] += 1
            return
        missing = expected - backup.list_batches()
        require(
            not missing, lambda: f"U1: a backup of cloud-{node.index} lacks the batches {sorted(missing)}"
        )
        self.backups.append(backup)
        self.counts.update(backups=1, backup_batches_checked=len(expected))

    def _observe_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        if name not in CLOUD_NAMES:
            return
        if kind in ("disk_restored", "disk_damaged"):
            self._disk_faults.append((name, kind))
        elif kind == "entry_committed" and (node := self._cluster.clouds[CLOUD_NAMES.index(name)].node):
            pending = get_pending_reports(node.state)
            if pending and (self._restored is None or self._restored.pages_hash != pending.pages_hash):
                self._restored = next(item for item in self.backups if item.pages_hash == pending.pages_hash)
                self._restored_fault_count = len(self._disk_faults)


def _list_stored_batches(cloud: Machine[CloudNode]) -> set[BatchId]:
    rows = cloud.disk.durable.get(RECORD_TABLE, {})
    return _list_batches({key: row for key, row in rows.items() if not isinstance(row, DamagedValue)})


def _list_batches(records: Mapping[int, bytes]) -> set[BatchId]:
    return {
        BatchId(sensor, journal.journal_id, stored.number)
        for sensor, row in records.items()
        for journal in Record(row).list_journals()
        for stored in journal.batches
    }
