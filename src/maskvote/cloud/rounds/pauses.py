"""When the last pause ended. A round is not overdue for the time in which it was paused."""

import math

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.entries import decode_record
from maskvote.runtime.host import Host


def _was_round_resumed(state: ClusterState) -> bool:
    for data in filter(None, map(state.log.get_intact_record, state.log.iterate_significant_indexes())):
        record = decode_record(data)
        if record.version_number != state.version.number:
            break
        if record.command is not None and record.command.action == "resume":
            return True
    return False


class PauseTracker:
    """`end_s` is on the `duration_clock`.

    A node that has booted since `resume` counts from its catch-up, because the leader's clock may be wrong.
    """

    def __init__(self, host: Host, state: ClusterState) -> None:
        self._host, self._state = host, state
        self._may_be_paused, self.end_s = True, -math.inf

    def handle_log_change(self) -> None:
        may_be_paused = self._state.control.is_paused or not self._state.log.is_caught_up
        if self._may_be_paused and not may_be_paused and _was_round_resumed(self._state):
            self.end_s = self._host.duration_clock.get_time_s()
        self._may_be_paused = may_be_paused
