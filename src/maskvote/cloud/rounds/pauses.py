"""When the last pause ended. A round is not overdue for the time in which it was paused."""

import math

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.waits import was_round_resumed
from maskvote.runtime.host import Host


class PauseTracker:
    """`end_s` is on the `duration_clock`.

    A node that has booted since `resume` counts from its catch-up, because the leader's clock may be wrong.
    """

    def __init__(self, host: Host, state: ClusterState) -> None:
        self._host, self._state = host, state
        self._may_be_paused, self.end_s = True, -math.inf

    def handle_log_change(self) -> None:
        may_be_paused = self._state.is_paused or not self._state.log.is_caught_up
        if self._may_be_paused and not may_be_paused and was_round_resumed(self._state):
            self.end_s = self._host.duration_clock.get_time_s()
        self._may_be_paused = may_be_paused
