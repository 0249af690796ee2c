"""P11 and P9: reads and backups at any cloud node, compared with the checker's log."""

from collections import Counter
from functools import partial

from maskvote.cloud.node import CloudNode
from maskvote.cloud.state.version_archive import find_archived_version
from maskvote.consensus.backup import decode_snapshot
from maskvote.consensus.storage import DamagedEntryError
from maskvote.errors import InputError
from maskvote.simulation.deterministic.backups import BackupTaker, SimulatedBackup
from maskvote.simulation.deterministic.checker import ViolationError, require
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.machine import Machine

READ_TIMEOUT_S = 2.0


class Reader:
    """Each read that passes its barrier also takes a backup of the log, and starts one with the reports."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster, self._log = cluster, cluster.log
        self.taker = BackupTaker(cluster)
        self.backups = self.taker.backups
        self.counts: Counter[str] = Counter()

    def start_read(self, cloud: Machine[CloudNode]) -> None:
        if (node := cloud.node) is not None:
            on_done = partial(self._finish_read, node, self._log.last.index)
            request = partial(node.log.request_read_barrier, READ_TIMEOUT_S, on_done)
            self._cluster.scheduler.call_later(0, request, cloud.process)

    def _finish_read(self, node: CloudNode, expected_index: int, is_current: bool) -> None:
        self.counts["reads" if is_current else "reads_failed"] += 1
        if not is_current:
            return
        require(
            node.log.commit_index >= expected_index,
            lambda: (
                f"P11: cloud-{node.index} read entry {node.log.commit_index} after entry {expected_index}"
            ),
        )
        self.check_records(node)
        try:
            log = decode_snapshot(b"".join(node.log.export_snapshot()))
            self.backups.append(SimulatedBackup(log))
            self.taker.start_backup(node)
        except DamagedEntryError:
            self.counts["backups_refused"] += 1
        except InputError as error:
            raise ViolationError(f"P9: cloud-{node.index} wrote a bad backup: {error}") from error

    def check_records(self, node: CloudNode) -> None:
        """The node must retain exactly the committed records that compaction may not drop, and the versions
        of the others."""
        log, indexes = node.log, node.log.list_indexes()
        if log.commit_index not in self._log.entries:  # The event of this commit follows the next sync.
            return
        chain = self._log.list_chain(log.commit_index)
        for index in indexes:
            if index not in chain or log.get_intact_record(index) not in (
                None,
                self._log.entries[index].record,
            ):
                raise ViolationError(f"P9: cloud-{node.index} served another record for entry {index}")
        permanent = [
            index for index in chain if self._log.records[index].command or self._log.records[index].release
        ]
        missing = {0, *permanent, *chain[-log.retained_entry_count :]}.difference(indexes)
        require(not missing, lambda: f"P1: cloud-{node.index} dropped the entries {sorted(missing)}")
        parts = log.get_part_view().parts
        for index in sorted(set(chain).difference(indexes)):
            version = self._log.records[index].version
            if version is not None and find_archived_version(parts, version.number) != version:
                raise ViolationError(f"P1: cloud-{node.index} has lost version {version.number}")
