"""A cloud node's replica of the quorum log: acceptor, learner and, while elected, proposer."""

from collections.abc import Callable
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.consensus.acceptor import Acceptor
from maskvote.consensus.chain import is_entry_intact
from maskvote.consensus.election import TICKS_PER_TIMEOUT, Election
from maskvote.consensus.genesis import read_genesis
from maskvote.consensus.part_view import PartUpgrade, keep_parts
from maskvote.consensus.peer_reads import SlotProposers, find_read_indexes, list_read_echoes
from maskvote.consensus.proposer import HeaderSender, Proposer, ProposerContext
from maskvote.consensus.read_barrier import ReadBarrier
from maskvote.consensus.reader import LogReader, RecordArchiver
from maskvote.consensus.recovery import RecoveryProposer
from maskvote.consensus.recovery_attempt import RecoveryAttempt
from maskvote.consensus.repair import Repairer
from maskvote.consensus.storage import LogStorage
from maskvote.consensus.transfer import Fetcher, build_fetch_reply
from maskvote.consensus.wait_reason import find_wait_reason
from maskvote.consensus.witness_set import WitnessSet, read_membership
from maskvote.protocol import log_messages as messages
from maskvote.protocol.keys import CLOUD_NODE_COUNT, TrustAnchor, get_cloud_name
from maskvote.protocol.log_messages import Ballot, CloudLogMessage, Status, WitnessReply
from maskvote.runtime.host import Callback, Host


class Replica(LogReader):
    """The committed state is readable from construction, but may be stale until `is_caught_up`.

    `on_change` follows a change of `commit_index`, `leader_index`, `is_leader`, `is_caught_up` or
    `can_propose`. `send_header` may take another path to the witnesses than `host.broadcast`.
    """

    def __init__(
        self,
        host: Host,
        node_index: int,
        anchor: TrustAnchor,
        signing_key: Ed25519PrivateKey,
        genesis: bytes,
        election_timeout_s: float,
        on_change: Callback,
        send_header: HeaderSender | None = None,
        upgrade_parts: PartUpgrade = keep_parts,
        is_permanent: Callable[[bytes], bool] = lambda record: True,
        archive_records: RecordArchiver = lambda parts, records: {},
        is_routine: Callable[[bytes], bool] = lambda record: False,
    ) -> None:
        self._host = host
        self._node_index = node_index
        self._anchor = anchor
        self._public_key = signing_key.public_key().public_bytes_raw()
        self._tick_interval_s = election_timeout_s / TICKS_PER_TIMEOUT
        self._on_change = on_change
        self._boot_id = host.get_random_bytes(messages.BOOT_ID_SIZE_BYTES)
        self._peers = {
            get_cloud_name(index): index for index in range(CLOUD_NODE_COUNT) if index != node_index
        }
        storage = LogStorage(host, *read_genesis(anchor, genesis), is_routine)
        super().__init__(storage, upgrade_parts, is_permanent, archive_records)
        self._witnesses = WitnessSet(*read_membership(self._storage.committed, self._storage.parts))
        self._election = Election(node_index, self._tick_interval_s)
        self._fetcher = Fetcher(host, self._storage, self._election.live)
        resources = (tuple(self._peers), self._storage, self._witnesses, self._fetcher)
        self._context = ProposerContext(
            host,
            anchor,
            signing_key,
            *resources,
            send_header or host.broadcast,
            self._advance,
            lambda: self.is_caught_up,
            self._is_new,
            self,
        )
        self._proposer: Proposer | None = None
        self._acceptor = Acceptor(self._storage, self._fetcher)
        self._reads = ReadBarrier(host)
        self._repairer = Repairer(self._storage, self._fetcher, self._election.live)
        self._attempt: RecoveryAttempt | None = None
        self._ping_count = 0
        self._sync_start_s: float | None = None
        self._tick_due_s = 0.0
        self._applied = self._storage.committed
        self._is_advancing = False
        self.is_caught_up = False
        self._slot_proposers = SlotProposers()
        self._sent_status = self._build_status()
        self._notified_view = self._get_view()

    @property
    def is_leader(self) -> bool:
        """Phase 1 is complete, and every earlier entry is committed and held."""
        return self._proposer is not None and self._proposer.is_ready

    @property
    def leader_index(self) -> int | None:
        """The live node that runs the promised ballot. It may still be in phase 1."""
        promised = self._storage.promised
        is_live = self._proposer is not None or self._election.find_proposer(promised) is not None
        return promised.node if is_live else None

    @property
    def can_propose(self) -> bool:
        proposer = self._proposer
        return (
            proposer is not None
            and proposer.is_ready
            and proposer.in_flight is None
            and proposer.members is self._witnesses.members
            and self._is_key_enrolled()
        )

    def get_wait_reason(self) -> str | None:
        """Return why nothing can commit, or None."""
        if self.leader_index in self._list_forked_peers():
            return f"the log has forked: this node's entries contradict those of cloud-{self.leader_index}"
        return find_wait_reason(self._election, self._storage.promised, self._witnesses, self._proposer)

    def _list_forked_peers(self) -> tuple[int, ...]:
        """Only disk faults beyond the log's tolerance cause a fork. The longer log shows it."""
        statuses = sorted(self._election.live.items())
        return tuple(
            peer
            for peer, status in statuses
            if self._storage.contradicts_entry(status.commit_index, status.commit_hash)
        )

    def start(self) -> None:
        if (accepted := self._storage.accepted) is not None:  # A crash may have preceded its first event.
            self._host.record_event("entry_accepted", index=accepted.index, hash=accepted.hash)
        self._schedule_tick()

    def handle_connect(self, peer: str) -> None:
        if peer in self._peers:
            self._forget_peer(self._peers[peer])
            self._host.send(peer, self._sent_status)
            if self._proposer is not None:
                self._proposer.handle_peer_connect(peer)
            return
        self._witnesses.add_session(peer)
        if self._proposer is not None and self._proposer.is_witness(peer):
            self._proposer.handle_witness_connect(peer)
        if self._witnesses.count_reachable() == self._witnesses.quorum_size:
            self._advance()

    def handle_disconnect(self, peer: str) -> None:
        if peer in self._peers:
            self._forget_peer(self._peers[peer])
            self._advance()
        else:
            self._witnesses.remove_session(peer)

    def suspect_peer(self, peer: str) -> None:
        """Treat a cloud node as failed until its next status, without waiting for the election timeout."""
        self._election.remove_peer(self._peers[peer])
        self._advance()

    def reset_backoff(self) -> None:
        """Return to the configured election timeout, as after a commit."""
        self._election.record_commit()

    def _forget_peer(self, peer: int) -> None:
        self._election.remove_peer(peer)
        self._fetcher.forget_peer(peer)
        if self._proposer is not None:
            self._proposer.read_sequences.clear()

    def handle_message(self, peer: str, message: CloudLogMessage | WitnessReply) -> None:
        if isinstance(message, messages.WitnessAccepted | messages.WitnessConfirmed):
            if self._proposer is None or not self._proposer.handle_witness_reply(peer, message):
                return
        elif isinstance(message, messages.WitnessPing):
            if not self._witnesses.record_ping_reply(peer):
                return
        elif isinstance(message, messages.WitnessRefused):
            if message.promised.header.ballot <= self._storage.promised:
                return
            if not messages.is_header_valid(self._anchor, message.promised):
                self._host.counters["rejected_witness_ballot"] += 1
                return
            self._observe_ballot(message.promised.header.ballot)
        elif peer not in self._peers:
            self._host.counters["rejected_log_sender"] += 1
            return
        elif isinstance(message, Status) and self._election.live.get(self._peers[peer]) == message:
            self._election.record_contact(self._peers[peer])
            return
        else:
            self._handle_cloud_message(peer, self._peers[peer], message)
        self._advance()

    def _handle_cloud_message(self, name: str, peer: int, message: CloudLogMessage) -> None:
        self._election.record_contact(peer)
        match message:
            case Status():
                if message.ping_count > self._election.live.get(peer, message).ping_count:
                    self._ping_witnesses()
                self._election.record_status(peer, message)
                if message.is_bootstrapped:
                    self._storage.mark_bootstrapped()
                self._observe_ballot(message.promised)
                self._acceptor.learn_commit(message.commit_hash)
            case messages.Accept():
                self._handle_accept(peer, message)
            case messages.ReadIndex():
                if message.boot_id == self._boot_id:
                    self._reads.set_read_index(message.sequence, message.commit_index)
            case messages.FetchEntries() | messages.FetchPart():
                self._host.send(name, build_fetch_reply(self._storage, message))
            case messages.Entries() | messages.PartChunk():
                self._fetcher.handle_reply(peer, message)

    def _ping_witnesses(self) -> None:
        self._host.broadcast(self._witnesses.start_pings(), messages.WitnessPing())

    def _observe_ballot(self, ballot: Ballot) -> None:
        if ballot > self._storage.promised:
            self._storage.promise(ballot)
            self._election.record_ballot()
            self._proposer = None

    def _handle_accept(self, peer: int, message: messages.Accept) -> None:
        if message.ballot.node != peer or not is_entry_intact(message.entry):
            self._host.counters["rejected_log_entry"] += 1
            return
        self._observe_ballot(message.ballot)
        self._acceptor.handle_accept(message)

    def _schedule_tick(self) -> None:
        self._tick_due_s = self._host.clock.get_time_s() + self._tick_interval_s
        self._host.clock.call_later(self._tick_interval_s, self._handle_tick)

    def _handle_tick(self) -> None:
        self._election.tick_delays.add_sample(self._host.clock.get_time_s() - self._tick_due_s)
        self._schedule_tick()
        for peer in self._host.partial_read_peers & self._peers.keys():  # Its status queues behind a message.
            self._host.partial_read_peers.remove(peer)
            self._election.record_contact(self._peers[peer])
        self._election.handle_tick(
            self._sent_status, self._witnesses.is_quorum_reachable(), len(self._witnesses.members)
        )
        self._fetcher.handle_tick()
        if self._proposer is not None:
            self._proposer.handle_tick()
        # Deleting megabytes takes time, so it happens here and not on the commit path.
        self._acceptor.delete_unused_parts()
        previous = self._sent_status
        self._advance()
        if self._repairer.list_damaged_indexes():
            self._repairer.handle_tick()
            self._advance()
        if self._sent_status is previous:
            self._host.broadcast(self._context.peer_names, previous)

    def _advance(self) -> None:
        """Take every step that the state allows, then tell the peers. `on_change` may call the log."""
        if self._is_advancing:
            return
        self._is_advancing = True
        try:
            while True:
                self._apply_commit()
                live = self._election.live
                has_stepped = self._acceptor.advance(live, self.leader_index) or self._step_proposer()
                self._apply_commit()
                if not (self._notify_change() or has_stepped):
                    break
        finally:
            self._is_advancing = False
        self._publish_status()

    def _publish_status(self) -> None:
        status = self._build_status()
        if status != self._sent_status:
            if (status.promised, status.accepted) != (self._sent_status.promised, self._sent_status.accepted):
                self._host.call_before_sync(self._start_sync_timer)
            self._sent_status = status
            self._host.broadcast(self._context.peer_names, status)

    def _start_sync_timer(self) -> None:
        if self._sync_start_s is None:
            self._sync_start_s = self._host.clock.get_time_s()
            self._host.call_after_sync(partial(self._record_sync_duration, self._sync_start_s))

    def _record_sync_duration(self, start_s: float) -> None:
        self._sync_start_s = None
        self._election.syncs.add_sample(self._host.clock.get_time_s() - start_s)

    def _apply_commit(self) -> None:
        if self._applied is not self._storage.committed:
            self._applied = self._storage.committed
            self._witnesses.set_membership(*read_membership(self._applied, self._storage.parts))
            self._election.record_commit()
            if self._proposer is not None and self._proposer.is_overtaken():
                self._proposer = None

    def _notify_change(self) -> bool:
        if self._reads.is_caught_up and self._reads.get_open_sequence():  # The boot needs witnesses.
            for sequence, index in find_read_indexes(
                self._node_index, self._build_status(), self._election.live
            ):
                self._reads.set_read_index(sequence, index)
        self._reads.release_reads(self.commit_index)
        self.is_caught_up |= self._reads.is_caught_up or self.is_leader
        view = self._get_view()
        if view == self._notified_view:
            return False
        self._notified_view = view
        # The peers learn of a commit before any message that the application sends about it.
        self._publish_status()
        self._on_change()
        return True

    def _get_view(self) -> tuple[object, ...]:
        return (self.commit_index, self.leader_index, self.is_leader, self.is_caught_up, self.can_propose)

    def _step_proposer(self) -> bool:
        proposer, election = self._proposer, self._election
        if self._attempt is not None:
            return self._step_recovery(self._attempt)
        if proposer is None:
            is_due = self.leader_index is None and election.should_campaign()
            if not (is_due or election.should_replace_proposer()) or not self._can_campaign():
                return False
            self._start_ballot(Proposer)
            return True
        if election.should_resign() or proposer.is_disproved() or not self._is_key_enrolled():
            self._proposer = None
            return True
        if proposer.must_restart:
            self._start_ballot(Proposer)
            return True
        reads = [(peer, status.boot_id, status.read_sequence) for peer, status in election.live.items()]
        for node, boot_id, sequence in (
            *reads,
            (self._node_index, self._boot_id, self._reads.get_open_sequence()),
        ):
            if sequence > proposer.read_sequences.get(boot_id, 0):
                proposer.read_sequences[boot_id] = sequence
                proposer.request_confirmation(partial(self._send_read_index, node, boot_id, sequence))
        return proposer.advance(election.live)

    def _step_recovery(self, attempt: RecoveryAttempt) -> bool:
        proposer = self._proposer if isinstance(self._proposer, RecoveryProposer) else None
        leader = self._election.find_proposer(self._storage.promised)
        has_stepped = attempt.advance(
            proposer, self._build_status(), self._election.live, leader, self._start_ballot
        )
        if attempt.is_finished:
            self._attempt = None
            if isinstance(self._proposer, RecoveryProposer):
                self._proposer = None
                if self._can_campaign():  # The peers still follow this node, so no second one campaigns.
                    self._start_ballot(Proposer)
        return has_stepped or attempt.is_finished

    def _start_ballot(self, create_proposer: Callable[[ProposerContext, Ballot], Proposer]) -> None:
        ballot = Ballot(self._storage.promised.counter + 1, self._node_index, self._boot_id)
        self._observe_ballot(ballot)
        self._proposer = create_proposer(self._context, ballot)
        self._host.record_event("ballot_started", counter=ballot.counter)

    def _send_read_index(self, node: int, boot_id: bytes, sequence: int) -> None:
        if node == self._node_index:
            self._reads.set_read_index(sequence, self.commit_index)
        else:
            self._host.send(get_cloud_name(node), messages.ReadIndex(boot_id, sequence, self.commit_index))

    def _is_new(self) -> bool:
        """The first leadership check admits the witnesses, so a node that has passed one needs them."""
        return self._storage.is_new and not self._reads.is_caught_up

    def _is_key_enrolled(self) -> bool:
        return self._witnesses.key_set.public_keys[self._node_index] == self._public_key

    def _can_campaign(self) -> bool:
        live = self._election.live
        return (
            bool(live)
            and self._witnesses.is_quorum_reachable()
            and self._is_key_enrolled()
            and not self._election.is_outranked
            and all(status.commit_index <= self.commit_index for status in live.values())
        )

    def _build_status(self) -> Status:
        storage, own = self._storage, self._proposer
        proposer = own or self._election.find_proposer(storage.promised)
        return Status(
            boot_id=self._boot_id,
            promised=storage.promised,
            accepted=storage.accepted_header,
            commit_index=storage.committed.index,
            commit_hash=storage.committed.hash,
            confirm_sequence=0 if proposer is None else proposer.confirm_sequence,
            heard_peers=self._election.list_heard_peers(),
            proposer=None if proposer is None else storage.promised.node,
            is_serving=self.is_leader,
            # A blocked proposer must not outrank the node that can replace it.
            can_campaign=self._can_campaign() and not (own and (own.missing_hash or own.needs_third_node)),
            read_sequence=self._reads.get_open_sequence(),
            is_recovering=isinstance(self._proposer, RecoveryProposer),
            wait_reason=None if self._proposer is None else self.get_wait_reason(),
            ping_count=self._ping_count,
            connected_witnesses=self._witnesses.get_connected_bitmap(),
            peer_witness_count=self._election.get_peer_witness_count(),
            damaged_indexes=tuple(self._repairer.list_damaged_indexes()[: messages.MAX_REPORTED_INDEX_COUNT]),
            missing_hash=None if proposer is None else proposer.missing_hash,
            needs_third_node=own is not None and own.needs_third_node,
            tick_interval_s=self._election.status_interval_s,
            is_caught_up=self.is_caught_up,
            is_new=self._is_new(),
            is_bootstrapped=storage.is_bootstrapped,
            forked_peers=self._list_forked_peers(),
            read_echoes=list_read_echoes(self._election.live),
            slot_proposers=self._slot_proposers.record_header(
                storage.committed.index, storage.accepted_header
            ),
            key_generation=self._witnesses.key_set.generation if self._is_key_enrolled() else None,
        )
