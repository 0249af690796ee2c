"""The log's record that a restore is committed, and that two cloud nodes do not have its reports yet."""

import msgspec

from maskvote.cloud.state.cluster_state import ClusterState

PENDING_REPORTS_PART = "pending_reports"


class PendingReports(msgspec.Struct, frozen=True):
    """`pages_hash` identifies the backup's pages. Only the first `sensor_count` sensors' rows apply.

    `head_hash` is that of the backup's last entry, since two backups may differ in their logs alone.
    """

    pages_hash: bytes = b""
    sensor_count: int = 0
    head_hash: bytes = b""


def get_pending_reports(state: ClusterState) -> PendingReports | None:
    if not state.log.has_part(PENDING_REPORTS_PART):
        return None
    pending = state.read_part(PENDING_REPORTS_PART, PendingReports)
    return pending if pending.pages_hash else None
