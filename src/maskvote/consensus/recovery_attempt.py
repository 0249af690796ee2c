"""One request for a recovery, from its validation to its result. It may take several ballots."""

from collections.abc import Callable, Mapping
from dataclasses import replace

from maskvote.consensus.backup import VerifiedBackup
from maskvote.consensus.proposer import Proposer, ProposerContext
from maskvote.consensus.recovery import Recovery, RecoveryProposer, require_disconnected, validate_override
from maskvote.consensus.restore import LogIntactError, RestoreProposer
from maskvote.consensus.snapshot import LOST_HASH
from maskvote.consensus.witness_set import TOPOLOGY_PART
from maskvote.errors import InputError, StalledError
from maskvote.protocol.incarnations import IncarnationRequiredError
from maskvote.protocol.log_messages import Ballot, Status

RecoveryCallback = Callable[[int | Exception], None]
BallotStarter = Callable[[Callable[[ProposerContext, Ballot], Proposer]], None]


class RecoveryAttempt:
    def __init__(self, context: ProposerContext, recovery: Recovery, on_done: RecoveryCallback) -> None:
        self._context, self._storage = context, context.storage
        self.recovery, self._on_done = recovery, on_done
        self._last_proposer: RecoveryProposer | None = None
        self._topology_hash = self._compared_hash = b""
        self._proposed_index = 0
        self.is_finished = False

    def expire(self, reason: str) -> None:
        self._report_result(StalledError(reason))

    def advance(
        self,
        proposer: RecoveryProposer | None,
        own: Status,
        live: Mapping[int, Status],
        leader: Status | None,
        start_ballot: BallotStarter,
    ) -> bool:
        """Take the next step, and return True if there was one. `leader` is the peer that runs a ballot."""
        if self.is_finished:
            return False
        if self._last_proposer is not None and (entry := self._last_proposer.entry) is not None:
            self._proposed_index = entry.index
            if self._storage.snapshot.hashes.get(entry.index) == entry.hash:
                self._report_result(entry.index)
                return True
        try:
            if self.recovery.backup is not None:
                self._require_same_history(self.recovery.backup, [own, *live.values()])
            is_topology_new = self._topology_hash != self._storage.committed.part_hashes[TOPOLOGY_PART]
            if self._last_proposer is not None and is_topology_new and self.recovery.backup is None:
                raise InputError("an earlier command has just changed the nodes; see `maskvote nodes list`")
            has_lost_promise = isinstance(proposer, RestoreProposer) and proposer.has_refused_promiser
            if proposer is not None and not (is_topology_new or has_lost_promise):
                return proposer.advance(live)
            return self._start_ballot(own, live, leader, start_ballot)
        except InputError as error:
            if isinstance(error, LogIntactError) and self.recovery.is_override:
                self.recovery = replace(self.recovery, backup=None)
                self._last_proposer, self._topology_hash = None, b""
            elif self._is_outcome_unknown() and not isinstance(error, IncarnationRequiredError):
                self.expire(f"the command was proposed and may still commit, although now {error}")
            else:
                self._report_result(error)
        return True

    def _require_same_history(self, backup: VerifiedBackup, statuses: list[Status]) -> None:
        """Only the operator can choose between two branches, by emptying the disks that hold one."""
        if backup.entries[0].hash != self._storage.links[0].hash:
            raise InputError("the backup does not start with this cluster's genesis entry")
        if any(status.forked_peers for status in statuses):
            raise InputError("the log has forked between the cloud nodes; `maskvote status` says what to do")
        if self._compared_hash != self._storage.committed.hash:
            self._compared_hash = self._storage.committed.hash
            for index, entry_hash in backup.snapshot.hashes.items():
                if entry_hash != LOST_HASH and self._storage.contradicts_entry(index, entry_hash):
                    raise InputError(
                        f"the cloud nodes hold another entry {index} than the backup. To discard their "
                        "log, start all nodes that have followed it with empty state directories"
                    )

    def _is_outcome_unknown(self) -> bool:
        """A later ballot can commit a proposed entry, so the command cannot be refused until its slot is
        decided."""
        commit_index, accepted = self._storage.committed.index, self._storage.accepted
        return self._proposed_index > commit_index or (
            accepted is not None
            and accepted.index > commit_index
            and self.recovery.is_own_record(accepted.record)
        )

    def _start_ballot(
        self, own: Status, live: Mapping[int, Status], leader: Status | None, start_ballot: BallotStarter
    ) -> bool:
        """Refuse before the ballot where possible, so that a working leader is not deposed."""
        is_behind = any(status.commit_index > own.commit_index for status in live.values())
        if not live:
            self.expire("1 of 3 cloud nodes answered; 2 are required")
        if not live or is_behind or (leader is not None and leader.is_recovering):
            return False
        statuses, backup = [own, *live.values()], self.recovery.backup
        is_serving = any(status.is_serving for status in statuses)
        if backup is None:
            validate_override(self.recovery, self._context.witnesses.members, statuses)
        elif is_serving and not self._storage.snapshot.has_lost_entries(backup.snapshot):
            raise LogIntactError(own.commit_index)
        else:
            require_disconnected(self.recovery, statuses)
        self._topology_hash = self._storage.committed.part_hashes[TOPOLOGY_PART]
        start_ballot(self._create_proposer)
        return True

    def _create_proposer(self, context: ProposerContext, ballot: Ballot) -> RecoveryProposer:
        proposer_type = RecoveryProposer if self.recovery.backup is None else RestoreProposer
        self._last_proposer = proposer_type(context, ballot, self.recovery)
        return self._last_proposer

    def _report_result(self, result: int | Exception) -> None:
        if not self.is_finished:
            self.is_finished = True
            self._context.host.call_after_sync(lambda: self._on_done(result))
