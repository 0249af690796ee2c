"""Checks whether a slow measurement of a gateway's line still holds (journal/bugs/stale-line-measurement.md).

The probes start small, and grow to the size of a whole update only while each returns quickly. A line that is
really slow thus carries one small probe per interval. Only the watchdog uses the result.

A leader notices silent gateways after 6 times the time in which 60% confirm an update. A latency spike can
inflate that time, so while it is over 0.2 s and the leader awaits no gateway, the leader sends 1 kB to each
gateway above that limit. The gateway answers after one sync of its store.

- If the receipt takes at most 0.4 s, and at most half of the line's time, the leader sends 4 times as much,
  up to the size of a whole update. That last probe's time applies until an update takes over 0.2 s again.
- If the receipt takes longer, the leader starts again after 1 s, and doubles that interval up to 15 s. A 20
  kbit/s line spends 2.7% of its downlink on this.
"""

import math
from itertools import islice

import msgspec

from maskvote.cloud.gateways.gateway_session import MAX_UNPROBED_DURATION_S, GatewaySession
from maskvote.cloud.gateways.publisher import Publisher
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.backhaul_messages import LineProbe
from maskvote.runtime.host import Host

# At 20 kbit/s, the first probe exceeds MAX_PROBE_DURATION_S.
FIRST_PROBE_SIZE_BYTES, PROBE_SIZE_FACTOR, MAX_PROBE_DURATION_S = 1024, 4, 0.4
MIN_PROBE_INTERVAL_S, MAX_PROBE_INTERVAL_S = 1.0, 15.0
PROBE_BATCH_SIZE = 16


class LineProber:
    def __init__(self, host: Host, state: ClusterState, publisher: Publisher) -> None:
        self._host, self._state, self._publisher = host, state, publisher

    def measure_quorum_duration_s(self) -> float:
        """Return the time that a quorum needs for an update, or infinity if too few lines are measured."""
        durations_s = sorted(session.line_duration_s for session in self._publisher.sessions.values())
        quorum_size = self._state.quorum_size
        return durations_s[quorum_size - 1] if len(durations_s) >= quorum_size else math.inf

    def send_probes(self) -> None:
        """Call while the leader awaits no gateway, so that a probe does not queue behind a request."""
        if self.measure_quorum_duration_s() <= MAX_UNPROBED_DURATION_S:
            return
        now_s = self._host.clock.get_time_s()
        due_sessions = (
            session
            for session in self._publisher.sessions.values()
            if MAX_UNPROBED_DURATION_S < session.line_duration_s < math.inf
            and session.update_sent_s is None
            and session.probe_sent_s is None
            and session.probe_due_s <= now_s
        )
        for session in islice(due_sessions, PROBE_BATCH_SIZE):
            self._send_probe(session, FIRST_PROBE_SIZE_BYTES)

    def handle_receipt(self, gateway: int) -> None:
        session, now_s = self._publisher.sessions[gateway], self._host.clock.get_time_s()
        if session.probe_sent_s is None:
            return
        duration_s, session.probe_sent_s = now_s - session.probe_sent_s, None
        if duration_s > min(MAX_PROBE_DURATION_S, session.line_duration_s / 2):
            interval_s = max(2 * session.probe_interval_s, MIN_PROBE_INTERVAL_S)
            session.probe_interval_s = min(interval_s, MAX_PROBE_INTERVAL_S)
            session.probe_due_s = now_s + session.probe_interval_s
        elif session.probe_size_bytes < (size_bytes := self._compute_update_size_bytes(session)):
            self._send_probe(session, min(PROBE_SIZE_FACTOR * session.probe_size_bytes, size_bytes))
        else:
            session.probe_duration_s, session.probe_interval_s = duration_s, 0.0

    def _compute_update_size_bytes(self, session: GatewaySession) -> int:
        """Return the size of the last update with whole levels, and without an assignment or a release."""
        update = session.last_update
        assert update is not None
        level_size_bytes = 0 if update.base_number is None else len(self._state.version.publication.levels)
        encoded = msgspec.msgpack.encode(
            msgspec.structs.replace(
                update, assignment=None, assignment_patch=None, release=None, staged_release=None
            )
        )
        return len(encoded) + level_size_bytes

    def _send_probe(self, session: GatewaySession, size_bytes: int) -> None:
        session.probe_sent_s, session.probe_size_bytes = self._host.clock.get_time_s(), size_bytes
        self._host.send(session.name, LineProbe(bytes(size_bytes)))
