"""The operations that a cloud node's application calls on the quorum log."""

from collections.abc import Iterator
from functools import partial

from maskvote.consensus.backup import VerifiedBackup, encode_snapshot
from maskvote.consensus.peer_reads import list_read_quorums
from maskvote.consensus.proposer import Proposer
from maskvote.consensus.read_barrier import BarrierCallback
from maskvote.consensus.reader import PartChanges
from maskvote.consensus.recovery import Recovery
from maskvote.consensus.recovery_attempt import RecoveryAttempt, RecoveryCallback
from maskvote.consensus.replica import Replica
from maskvote.consensus.restore import RestoreProposer
from maskvote.errors import InputError, StalledError
from maskvote.protocol.incarnations import FIRST_INCARNATION, Incarnation, verify_incarnation
from maskvote.protocol.log_messages import Ballot
from maskvote.runtime.host import Callback


class QuorumLog(Replica):
    """Proposals, linearizable reads, backups and recoveries. Replica handles the messages and timers."""

    _awaited_index, _lag_s = 0, 0.0

    def _handle_tick(self) -> None:
        if self.commit_index >= self._awaited_index:
            self._awaited_index, self._lag_s = max(self.get_peer_commit_indexes().values(), default=0), 0.0
        else:
            self._lag_s += self._tick_interval_s
        super()._handle_tick()

    def get_lag_s(self) -> float:
        """Return for how long this node has lacked an entry that a peer has committed."""
        return self._lag_s if self.commit_index < self._awaited_index else 0.0

    @property
    def boot_id(self) -> bytes:
        return self._boot_id

    @property
    def is_started(self) -> bool:
        """Otherwise this node waits for a peer's log, a bootstrap or a restore."""
        return self._storage.is_started

    @property
    def is_restoring(self) -> bool:
        """This node runs a restore, which must hear every gateway that the root key has certified."""
        return self._attempt is not None and self._attempt.recovery.backup is not None

    @property
    def replaced_key(self) -> tuple[int, int] | None:
        """That of the highest header which this node's recovery ballot has received."""
        return self._proposer.replaced_key if isinstance(self._proposer, RestoreProposer) else None

    def has_lost_entries(self, backup: VerifiedBackup) -> bool:
        return self._storage.snapshot.has_lost_entries(backup.snapshot)

    def has_entry(self, entry_hash: bytes) -> bool:
        return entry_hash in self._storage.snapshot.hashes.values()

    @property
    def promised_ballot(self) -> Ballot:
        return self._storage.promised

    @property
    def is_candidate(self) -> bool:
        """This node runs an ordinary ballot whose phase 1 is not complete."""
        return self._proposer is not None and not self.is_leader and self._attempt is None

    @property
    def is_confirming(self) -> bool:
        """A leadership check waits for its answers."""
        return self._proposer is not None and self._proposer.is_confirming

    def is_peer_live(self, peer: str) -> bool:
        return self._peers[peer] in self._election.live

    def get_peer_commit_indexes(self) -> dict[int, int]:
        return {peer: status.commit_index for peer, status in self._election.live.items()}

    def list_damaged_entries(self) -> dict[int, tuple[int, ...]]:
        """Return, by cloud node, the first indexes of the entries that await repair there."""
        statuses = sorted({**self._election.live, self._node_index: self._build_status()}.items())
        return {node: status.damaged_indexes for node, status in statuses if status.damaged_indexes}

    def list_forked_pairs(self) -> list[tuple[int, int]]:
        """Return the pairs of cloud nodes that have committed different entries at one index."""
        peers = {node: status.forked_peers for node, status in self._election.live.items()}
        peers[self._node_index] = self._list_forked_peers()
        return sorted({(min(node, peer), max(node, peer)) for node in peers for peer in peers[node]})

    @property
    def are_all_peers_live(self) -> bool:
        return len(self._election.live) == len(self._peers)

    def is_entry_lost(self, index: int) -> bool:
        """Return whether a damaged entry is damaged on every live peer too."""
        return self._repairer.is_lost(index)

    def repair_row(self, table: str, key: int) -> None:
        """Handle a damaged row of LOG_TABLES."""
        self._storage.repair_row(table, key)

    @property
    def has_read_quorum(self) -> bool:
        """A read barrier can pass, either among the cloud nodes or with a leadership check."""
        if self.leader_index is not None and self.get_wait_reason() is None:
            return True
        return bool(list_read_quorums(self._node_index, self._sent_status, self._election.live))

    def request_read_barrier(self, timeout_s: float, on_done: BarrierCallback) -> None:
        """Call `on_done(True)` once this node has every entry that was committed before this call.

        It works on any node and across elections. After `timeout_s` without a quorum it calls
        `on_done(False)`.
        """
        self._reads.add_read(timeout_s, on_done)
        self._host.call_after_sync(self._advance)

    def propose(self, record: bytes, parts: PartChanges) -> int:
        """Return the entry's index. It is committed if `commit_index` reaches it while `is_leader` holds."""
        if self._proposer is None or not self.can_propose:
            raise RuntimeError("propose requires can_propose")
        index = self._proposer.propose(record, self.complete_changes(record, parts))
        self._host.call_after_sync(self._advance)
        return index

    def request_leadership(self) -> None:
        """Start a ballot although a peer leads, if this node could campaign and no recovery is running."""
        is_recovering = self._attempt is not None or any(
            status.is_recovering for status in self._election.live.values()
        )
        self._election.reset_deficit()
        if self._proposer is None and not is_recovering and self._can_campaign():
            self._start_ballot(Proposer)
            self._advance()

    def check_reachability(self) -> None:
        """Make every cloud node ping the witnesses. This one resigns if only a peer reaches a quorum."""
        self._ping_count += 1
        self._ping_witnesses()
        self._advance()

    def discard_witness_replies(self, gateway: str) -> None:
        """Call when a key that has had a session is refused, after the end of that session."""
        if self._proposer is not None:
            self._proposer.discard_replies(gateway)

    def set_witness_timeout(self, timeout_s: float) -> None:
        """An entry that awaits only its witnesses has no wait reason during the first `timeout_s`."""
        self._witnesses.timeout_ticks = timeout_s / self._tick_interval_s

    def confirm_leadership(self, callback: Callback) -> None:
        """Run `callback` once a quorum, asked after this call, confirms the ballot; never after it ends."""
        if self._proposer is not None:
            self._proposer.request_confirmation(callback)
            if not self._is_advancing:
                self._host.call_after_sync(self._advance)

    def export_snapshot(self) -> Iterator[bytes]:
        """Return the pieces of a backup of the committed state. Commits may go on while they are read."""
        return encode_snapshot(self._storage, self._repairer.is_lost)

    def bootstrap(self, incarnation: Incarnation | None) -> bool:
        """Let the log start from the genesis. Return False if it has started already.

        Raise IncarnationRequiredError unless `incarnation` names this process.
        """
        peers = self._election.live.values()
        if self._storage.is_started or any(status.commit_index for status in peers):
            return False
        if (header := self._witnesses.named_header) is not None:
            raise InputError(
                f"the gateways have witnessed entry {header.index}, so this cluster is not new; start the "
                "cloud node that has the log, or run `maskvote restore FILE --after-disk-loss`"
            )
        if incarnation is not None and self.boot_id in incarnation.boot_ids:
            boot_ids = incarnation.boot_ids
        elif self.are_all_peers_live:
            boot_ids = tuple(sorted([self.boot_id, *(status.boot_id for status in peers)]))
        else:
            raise StalledError(f"{1 + len(peers)} of 3 cloud nodes answered; a bootstrap requires all three")
        required = Incarnation(FIRST_INCARNATION, self.genesis_hash, boot_ids)
        if (number := verify_incarnation(self._anchor, incarnation, required).number) != FIRST_INCARNATION:
            raise InputError(f"a bootstrap needs incarnation {FIRST_INCARNATION}, not {number}")
        self._storage.mark_bootstrapped()
        self._host.flush()
        self._advance()
        return True

    def start_recovery(self, recovery: Recovery, timeout_s: float, on_done: RecoveryCallback) -> None:
        """Run a recovery ballot. `on_done` gets the entry's index, an InputError, or a StalledError."""
        if self._attempt is not None:
            self._attempt.expire("another recovery command took over")
            self._advance()
        self._attempt = attempt = RecoveryAttempt(self._context, recovery, on_done)
        self._host.clock.call_later(timeout_s, partial(self._expire_attempt, attempt))
        self._advance()

    def _expire_attempt(self, attempt: RecoveryAttempt) -> None:
        attempt.expire(self.get_wait_reason() or "the recovery ballot did not finish")
        self._advance()
