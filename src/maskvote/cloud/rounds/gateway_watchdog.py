"""Notices that the gateways do not answer the leader or a candidate, long before their sessions time out.

The watchdog only starts a reachability check. The leader resigns if a peer passes that check and it does not
(journal/quorum-log.md).
"""

import math

from maskvote.cloud.gateways.line_prober import LineProber
from maskvote.cloud.gateways.publisher import Publisher
from maskvote.cloud.rounds.coordinator import Coordinator
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.consensus.election import TICKS_PER_TIMEOUT
from maskvote.protocol.backhaul_messages import GatewayState, SummaryReport, TallyReport
from maskvote.protocol.log_messages import WitnessAccepted, WitnessConfirmed, WitnessPing
from maskvote.runtime.host import Host

MIN_SILENT_TICK_COUNT = 2
# Below the share of the gateways that the leader serves itself, since the followers may relay to all others.
MAX_UNCONFIRMED_SHARE = 0.1
# A ping queues behind the round's messages. The leader's own are a few times as large as a RoundUpdate, so
# the silence must last this multiple of the time that the last update took. A report's first record ends it.
UPDATE_DURATION_FACTOR = 6.0


class GatewayWatchdog:
    def __init__(
        self,
        host: Host,
        election_timeout_s: float,
        state: ClusterState,
        publisher: Publisher,
        coordinator: Coordinator,
    ) -> None:
        self._host, self._state, self._publisher, self._coordinator = host, state, publisher, coordinator
        self._tick_interval_s = election_timeout_s / TICKS_PER_TIMEOUT
        self.prober = LineProber(host, state, publisher)
        self._silent_tick_count = 0
        self._heard_gateways: set[str] = set()  # during this silence
        self._has_checked = False

    def start(self) -> None:
        self._host.clock.call_later(self._tick_interval_s, self._handle_tick)

    def record_message(self, gateway: str, message: object) -> None:
        """Only an answer on the leader's own sessions ends a silence, so do not pass a relayed one."""
        if isinstance(message, (SummaryReport, TallyReport, WitnessAccepted, WitnessConfirmed, GatewayState)):
            self._heard_gateways.add(gateway)

    def _handle_tick(self) -> None:
        self.start()
        if self._state.log.is_leader and not self._state.log.can_propose:
            timeout_s = self._get_min_silence_s()
            self._state.log.set_witness_timeout(timeout_s if math.isfinite(timeout_s) else 0.0)
        senders = {peer for peer in self._host.partial_read_peers if peer.startswith("gateway-")}
        self._host.partial_read_peers -= senders
        self._heard_gateways |= senders
        for gateway in sorted(senders):  # A ping, or its reply, queues behind the message in transit.
            self._state.log.handle_message(gateway, WitnessPing())
        # While the silent gateways could form a quorum, they can also answer a ping at once.
        silent_count = len(self._publisher.sessions) - len(self._heard_gateways)
        is_awaiting = self._is_awaiting_gateways()
        if self._state.log.is_leader and not is_awaiting:
            self.prober.send_probes()
        if not is_awaiting or (self._heard_gateways and silent_count < self._state.quorum_size):
            self._silent_tick_count, self._has_checked = 0, False
            self._heard_gateways.clear()
            return
        self._silent_tick_count += 1
        silence_s = (self._silent_tick_count - 1) * self._tick_interval_s
        if (
            self._silent_tick_count > MIN_SILENT_TICK_COUNT
            and not self._has_checked
            and silence_s >= self._get_min_silence_s()
        ):
            self._has_checked = True
            self._state.log.check_reachability()

    def _get_min_silence_s(self) -> float:
        """A candidate has sent no update, and only small messages, so it waits for one election timeout."""
        if not self._state.log.is_leader:
            return TICKS_PER_TIMEOUT * self._tick_interval_s
        return UPDATE_DURATION_FACTOR * self.prober.measure_quorum_duration_s()

    def _is_awaiting_gateways(self) -> bool:
        log, collection = self._state.log, self._coordinator.collection
        if not log.is_leader:
            return log.is_candidate
        if (
            log.is_confirming
            or not log.can_propose
            or (collection is not None and collection.is_awaiting_reports())
        ):
            return True
        sessions = self._publisher.sessions.values()
        unconfirmed_count = sum(session.update_sent_s is not None for session in sessions)
        return unconfirmed_count > MAX_UNCONFIRMED_SHARE * len(sessions)
