"""Failure detection among the cloud nodes, and who starts a ballot. Safety depends on neither.

Cloud nodes exchange their state five times per `election_timeout_s` (0.75 s); of two nodes' values, the
longer applies. An idle log sends nothing to gateways, except probes of slow lines.

- A closed session counts as a failure at once. Thus a killed leader is replaced without a timeout.
- Any bytes count as contact, and a node that serves gateways sends some every 0.1 s. Thus a large entry on a
  slow link, or a burst of messages, causes no election.
- A node's timeout is at least twice the second longest of its last 32 syncs, and twice its fourth longest
  stall in the last minute, up to 2.25 s. The eighth longest of either can raise it to 12 s. Thus slow disks
  and overloaded processors cause no repeated elections.
- A node that holds the entry that a leader waits for, or reaches the node that it needs, takes over. Thus one
  failed link between cloud nodes stops nothing.
- A node campaigns only if it reaches 60% of the gateways and a peer without a leader; the lower index goes
  first. Thus a returning node disrupts nothing.
- An ordinary ballot has no timeout, and the failure timeout doubles with each ballot that commits nothing.
  Thus a slow or overloaded cluster settles.
- A leader that waits for a quorum and hears too few gateways for 0.3 s, or 6 times the duration of its last
  update or probe, has all nodes ping them. Thus silent link failures cost under 3 s.
- A follower takes over when an administrator's command cannot reach the leader's API. Thus commands work
  through any one node.
- A leader resigns if it has no peer, or another node reaches more gateways: after 6 s for 2 of 5, or 15
  minutes for 1 of 400. Thus the best-connected node leads.
"""

import heapq
from collections import deque

from maskvote.protocol.log_messages import Ballot, Status

TICKS_PER_TIMEOUT = 5
MAX_BACKOFF_EXPONENT = 4
# A node gives way to one with more witness sessions after this many ticks, divided by the share of the
# witnesses that it lacks: by default 5.6 s for 2 of 5, and 15 minutes for 1 of 400.
MAX_DEFICIT_TICKS = 3 * TICKS_PER_TIMEOUT
# A node sends nothing while its event loop is blocked, so its peers wait this multiple of its usual stalls.
STALL_TIMEOUT_FACTOR = 2.0
SYNC_SAMPLE_COUNT, SYNC_RANK = 32, 2  # Samples count writes, since entries may be hours apart.
TICK_SAMPLE_COUNT, TICK_RANK = 80 * TICKS_PER_TIMEOUT, 4  # by default one minute
# One incident can cause a few stalls. Up to this multiple of the timeout, a failover still takes under 3 s,
# so a longer timeout requires PERSISTENT_RANK stalls.
MAX_TRANSIENT_TIMEOUT_FACTOR, PERSISTENT_RANK = 3, 8


class StallEstimator:
    """`duration_s` is the `rank`-th longest of the last samples, since pauses can cause the longer ones.

    `persistent_duration_s` is the PERSISTENT_RANK-th longest.
    """

    def __init__(self, sample_count: int, rank: int) -> None:
        self._durations_s, self._rank = deque([0.0] * sample_count, sample_count), rank
        self.duration_s = self.persistent_duration_s = 0.0

    def add_sample(self, duration_s: float) -> None:
        self._durations_s.append(duration_s)
        longest_s = heapq.nlargest(PERSISTENT_RANK, self._durations_s)
        self.duration_s, self.persistent_duration_s = longest_s[self._rank - 1], longest_s[-1]


class Election:
    """Time is counted in ticks, so a node whose own event loop stalls does not suspect its peers.

    `live` holds the last status of each peer that this node hears and that hears this node.
    """

    def __init__(self, node_index: int, tick_interval_s: float) -> None:
        self._node_index, self._tick_interval_s = node_index, tick_interval_s
        self._silent_ticks: dict[int, int] = {}
        self._timeout_factors: dict[int, float] = {}  # A peer with a longer timeout sends fewer statuses.
        self.syncs = StallEstimator(SYNC_SAMPLE_COUNT, SYNC_RANK)
        self.tick_delays = StallEstimator(TICK_SAMPLE_COUNT, TICK_RANK)
        self._ballots_since_commit = 0
        self._has_seen_ballot = False
        self._leaderless_ticks = 0
        self._isolated_ticks = 0
        self._deficit_ticks = 0.0
        self._blocked_ticks = 0
        self.live: dict[int, Status] = {}

    @property
    def timeout_ticks(self) -> int:
        """Doubles with each further ballot that commits nothing, so that an overloaded cluster settles."""
        return TICKS_PER_TIMEOUT << min(max(self._ballots_since_commit - 1, 0), MAX_BACKOFF_EXPONENT)

    @property
    def peer_timeout_ticks(self) -> int:
        """The longest failure timeout of a live peer."""
        return int(max(map(self._get_timeout_ticks, self.live), default=self.timeout_ticks))

    def _get_timeout_ticks(self, peer: int) -> float:
        """The back-off does not multiply a peer's longer timeout, which already allows for its stalls."""
        return max(self.timeout_ticks, TICKS_PER_TIMEOUT * self._timeout_factors[peer])

    @property
    def status_interval_s(self) -> float:
        """The `tick_interval_s` of this node's status. Its peers multiply it by TICKS_PER_TIMEOUT."""
        stall_s = max(self.syncs.duration_s, self.tick_delays.duration_s)
        persistent_s = max(self.syncs.persistent_duration_s, self.tick_delays.persistent_duration_s)
        base_timeout_s = self._tick_interval_s * TICKS_PER_TIMEOUT
        timeout_s = max(
            min(STALL_TIMEOUT_FACTOR * stall_s, MAX_TRANSIENT_TIMEOUT_FACTOR * base_timeout_s),
            min(STALL_TIMEOUT_FACTOR * persistent_s, 2**MAX_BACKOFF_EXPONENT * base_timeout_s),
        )
        return max(self._tick_interval_s, timeout_s / TICKS_PER_TIMEOUT)

    @property
    def is_outranked(self) -> bool:
        """Another node that can campaign has had sessions to more witnesses for long enough."""
        return self._deficit_ticks > MAX_DEFICIT_TICKS

    def get_peer_witness_count(self) -> int:
        return max((status.witness_count for status in self.live.values() if status.can_campaign), default=0)

    def list_heard_peers(self) -> tuple[int, ...]:
        return tuple(sorted(self._silent_ticks))

    def record_status(self, peer: int, status: Status) -> None:
        self._silent_ticks[peer] = 0
        self._timeout_factors[peer] = max(1.0, status.tick_interval_s / self._tick_interval_s)
        if self._node_index in status.heard_peers:
            self.live[peer] = status
        else:
            self.live.pop(peer, None)

    def record_contact(self, peer: int) -> None:
        if peer in self._silent_ticks:
            self._silent_ticks[peer] = 0

    def remove_peer(self, peer: int) -> None:
        self._silent_ticks.pop(peer, None)
        self.live.pop(peer, None)

    def record_ballot(self) -> None:
        self._ballots_since_commit += 1
        self._leaderless_ticks = self._isolated_ticks = self._blocked_ticks = 0

    def reset_deficit(self) -> None:
        """Let this node lead for as long as one that has just lost its sessions."""
        self._deficit_ticks = 0.0

    def record_commit(self) -> None:
        self._ballots_since_commit = 0

    def handle_tick(self, own: Status, is_witness_quorum_connected: bool, member_count: int) -> None:
        for peer in list(self._silent_ticks):
            self._silent_ticks[peer] += 1
            if self._silent_ticks[peer] > self._get_timeout_ticks(peer):
                self.remove_peer(peer)
        self._has_seen_ballot |= own.proposer is not None
        is_leaderless = own.proposer is None and own.can_campaign and self._has_leaderless_peer()
        self._leaderless_ticks = self._leaderless_ticks + 1 if is_leaderless else 0
        self._blocked_ticks = self._blocked_ticks + 1 if self._can_unblock_log(own) else 0
        # The better node may be reachable only through the third one.
        indirect_counts = [status.peer_witness_count for status in self.live.values()]
        best_count = max([self.get_peer_witness_count(), *indirect_counts])
        is_isolated = not is_witness_quorum_connected and best_count > 0
        self._isolated_ticks = self._isolated_ticks + 1 if is_isolated else 0
        deficit = (best_count - own.witness_count) / member_count
        self._deficit_ticks = self._deficit_ticks + deficit if deficit > 0 else 0.0

    def find_proposer(self, promised: Ballot) -> Status | None:
        """Return the status of the live peer that runs ballot `promised`."""
        status = self.live.get(promised.node)
        is_running = status is not None and status.proposer == promised.node and status.promised == promised
        return status if is_running else None

    def should_campaign(self) -> bool:
        """For a node without a leader: a peer must have none either, so a returning node disrupts nothing."""
        if not self._has_leaderless_peer():
            return False
        if any(
            peer < self._node_index and status.can_campaign and status.proposer is None
            for peer, status in self.live.items()
        ):
            return self._leaderless_ticks > 2 * self.timeout_ticks
        return self._has_seen_ballot or self._leaderless_ticks >= self._node_index * TICKS_PER_TIMEOUT

    def should_replace_proposer(self) -> bool:
        """The proposer has waited for an entry or a cloud node that it cannot reach, and this node can."""
        return self._blocked_ticks > self.timeout_ticks

    def should_resign(self) -> bool:
        """For a proposer: it has no peer, or another node has reached the witnesses better."""
        return not self.live or self._isolated_ticks > self.timeout_ticks or self.is_outranked

    def _can_unblock_log(self, own: Status) -> bool:
        if len(self.live) > 1 and any(status.needs_third_node for status in self.live.values()):
            return True
        missing_hashes = {status.missing_hash for status in self.live.values()}
        return own.proposer != self._node_index and any(
            status.accepted is not None and status.accepted.entry_hash in missing_hashes
            for status in (own, *self.live.values())
        )

    def _has_leaderless_peer(self) -> bool:
        return any(status.proposer is None for status in self.live.values())
