"""What the leader has learned about a stall, stored on every cloud node, so that its successor knows it too.

The log cannot hold it, because a delayed round may lack the witnesses that a commit needs. Each node keeps
the report with the highest rank, and passes it on.
"""

from typing import Any

import msgspec

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.consensus.storage import read_row
from maskvote.protocol.backhaul_messages import RoundDelay, StallReport
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import keep_row, migrate_table

STALL_TABLE = "stall_report"

_CLOUD_NAMES = tuple(map(get_cloud_name, range(CLOUD_NODE_COUNT)))


class StallRegister:
    """A damaged row counts as absent, until a peer sends its copy."""

    def __init__(self, host: Host, state: ClusterState) -> None:
        self._host, self._state = host, state
        # Format 2 makes maskvote 0.4.0 refuse the directory, whose newer tables it would ignore.
        migrate_table(host.store, STALL_TABLE, [keep_row])
        self._report: StallReport = read_row(host.store, STALL_TABLE, 0, StallReport) or StallReport()

    def get_delay(self) -> RoundDelay | None:
        """Return the last delay of the open round."""
        delay = self._report.delay
        return delay if delay is not None and delay.round_number == self._state.version.number + 1 else None

    def get_release_failure(self, input_hashes: tuple[bytes, ...]) -> str | None:
        """Return the error of the last attempt to compute a release from parts with these hashes."""
        return self._report.release_failure if self._report.release_input_hashes == input_hashes else None

    def record_delay(self, attempt: int, reason: str) -> None:
        self._update_report(delay=RoundDelay(self._state.version.number + 1, attempt, reason))

    def record_release_failure(self, input_hashes: tuple[bytes, ...], failure: str) -> None:
        self._update_report(release_input_hashes=input_hashes, release_failure=failure)

    def handle_connect(self, peer: str) -> None:
        """Call before the log does, so that the peer has the report before it can lead with this node."""
        if self._report.sequence:
            self._host.send(peer, self._report)

    def handle_report(self, report: StallReport) -> None:
        if (report.ballot, report.sequence) > (self._report.ballot, self._report.sequence):
            self._report = report
            self.write_row()
            self._host.broadcast(_CLOUD_NAMES, report)

    def write_row(self) -> None:
        self._host.store.put(STALL_TABLE, 0, msgspec.msgpack.encode(self._report))

    def _update_report(self, **fields: Any) -> None:
        if (report := msgspec.structs.replace(self._report, **fields)) != self._report:
            ballot = max(report.ballot, self._state.log.promised_ballot)
            self.handle_report(msgspec.structs.replace(report, ballot=ballot, sequence=report.sequence + 1))
