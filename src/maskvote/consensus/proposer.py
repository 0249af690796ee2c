"""One ballot: phase 1, recovery of the unfinished slot, phase 2 and leadership checks."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.consensus.chain import create_entry
from maskvote.consensus.reader import LogReader
from maskvote.consensus.storage import LogStorage
from maskvote.consensus.transfer import MIN_CHUNK_SIZE_BYTES, Fetcher
from maskvote.consensus.witness_set import TOPOLOGY_PART, WitnessSet, encode_members, read_membership
from maskvote.protocol.keys import CLOUD_NODE_COUNT, KeySet, TrustAnchor
from maskvote.protocol.log_messages import (
    Accept,
    Ballot,
    Entry,
    Header,
    SignedHeader,
    Status,
    WitnessAccept,
    WitnessAccepted,
    WitnessConfirm,
    WitnessConfirmed,
    get_header_content,
    is_header_valid,
)
from maskvote.runtime.host import Callback, Host

# Each leadership check asks every witness. When a large fleet boots, the checks are spaced so that each
# serves many gateways; their total cost would otherwise grow with the square of the fleet.
PACED_WITNESS_COUNT, CONFIRMATION_INTERVAL_PER_WITNESS_S = 32, 0.00025

# If a member of the first quorum fails, the check that ends phase 1 is repeated with all that have promised.
RECHECK_TICK_COUNT = 2

# Of all parts in one Accept. The peers fetch the others in chunks, which survive the end of a session.
MAX_INLINE_PART_SIZE_BYTES = 2 * 2**20

NO_LOG_REASON = (
    "the cloud nodes hold no log; run `maskvote bootstrap` for a new cluster, or `maskvote restore FILE "
    "--after-disk-loss`"
)

HeaderSender = Callable[[Sequence[str], WitnessAccept], None]


def select_inline_parts(parts: Mapping[bytes, bytes], is_repeated: bool) -> dict[bytes, bytes]:
    """Return the smallest parts, up to the limit. An earlier copy of a repeated Accept may have failed on its
    size."""
    remaining_bytes, inline = MIN_CHUNK_SIZE_BYTES if is_repeated else MAX_INLINE_PART_SIZE_BYTES, {}
    for digest, data in sorted(parts.items(), key=lambda item: len(item[1])):
        if (remaining_bytes := remaining_bytes - len(data)) >= 0:
            inline[digest] = data
    return inline


@dataclass(frozen=True)
class ProposerContext:
    """The parts of a node that outlive its ballots."""

    host: Host
    anchor: TrustAnchor
    signing_key: Ed25519PrivateKey
    peer_names: tuple[str, ...]
    storage: LogStorage
    witnesses: WitnessSet
    fetcher: Fetcher
    send_header: HeaderSender
    advance_log: Callback
    is_caught_up: Callable[[], bool]
    is_new: Callable[[], bool]
    reader: LogReader


class Proposer:
    """A ballot has one witness set. It has no timeout: a request is repeated whenever a session opens.

    A quorum that needs a blank witness also needs all three cloud nodes. The
    leader admits such a witness after a leadership check (journal/bugs/wiped-witness-forks-log.md). For that
    check and for phase 1, two nodes suffice if both have caught up since their boot, because neither can then
    have an old disk (journal/bugs/blank-witnesses-stop-log.md), or if both are new.
    """

    def __init__(self, context: ProposerContext, ballot: Ballot) -> None:
        self._context = context
        self._host, self._storage, self._witnesses = context.host, context.storage, context.witnesses
        self.ballot = ballot
        self.members = self._witnesses.members
        self.is_ready = False
        self.in_flight: Accept | None = None
        self.confirm_sequence = self.age_ticks = 0
        self.read_sequences: dict[bytes, int] = {}  # The latest read of each boot ID that has a check.
        self._base = self._storage.committed
        self._topology_hash = self._base.part_hashes[TOPOLOGY_PART]
        self._is_prepared = self._is_confirmation_paced = False
        self._named = self._witnesses.get_lost_header(self._storage.committed)
        self._missing: Header | None = None
        self._waiting_callbacks: list[Callback] = []
        self._confirming_callbacks: list[Callback] = []
        self._confirmers: set[str] = set()
        self._admitted_confirmers: set[str] = set()
        self._waiting_admissions: set[str] = set()
        self._confirming_admissions: set[str] = set()
        # Those that had promised when the check that ends phase 1 began: witnesses, and boot IDs of peers.
        self._promisers: set[str | bytes] = set()
        self._recheck_tick = 0
        self._cloud_count = self._third_node_ticks = 0
        self._holders: set[int] = set()
        self._new_entry_hash = b""
        self._request_witnesses(self._storage.committed)

    @property
    def missing_hash(self) -> bytes | None:
        """The entry that phase 1 waits for, unless only a restore can commit it."""
        return None if self._missing is None or self._missing.is_restore else self._missing.entry_hash

    @property
    def needs_third_node(self) -> bool:
        return self._third_node_ticks > 1

    @property
    def is_confirming(self) -> bool:
        return bool(self._confirming_callbacks or self._confirming_admissions)

    @property
    def must_restart(self) -> bool:
        """The witnesses have changed, or phase 1 may have counted a key that a later entry replaced.

        A ballot that was ready before a replacement has proposed it, so the new key has no earlier ballot.
        """
        return self.members is not self._witnesses.members or (
            not self.is_ready and self._topology_hash != self._storage.committed.part_hashes[TOPOLOGY_PART]
        )

    def is_witness(self, name: str) -> bool:
        return name in self.members

    def _get_key_set(self) -> KeySet:
        return read_membership(self._storage.committed, self._storage.parts)[1]

    def _get_slot_witnesses(self) -> tuple[bytes, ...]:
        return (encode_members(self.members),)

    def _build_header(self, entry: Entry) -> Header:
        storage = self._storage
        witnesses = () if entry is storage.committed else self._get_slot_witnesses()
        next_witnesses = encode_members(read_membership(entry, storage.parts)[0])
        manifest = storage.get_manifest(entry)
        return Header(
            entry.index,
            self.ballot,
            entry.hash,
            manifest.restore_ballot,
            witnesses,
            next_witnesses,
            replaced_key=manifest.replaced_key,
        )

    def _request_witnesses(self, entry: Entry) -> None:
        header = self._build_header(entry)
        generation = read_membership(self._storage.committed, self._storage.parts)[1].generation
        signature = self._context.signing_key.sign(
            get_header_content(self._context.anchor.cluster_id, header, generation)
        )
        self._request = WitnessAccept(SignedHeader(header, self._get_key_set(), signature))
        self._acceptors: set[str] = set()
        self._admitted_acceptors: set[str] = set()
        self._waiting_ticks = 0
        self._context.send_header(self._list_connected_witnesses(), self._request)

    def _list_connected_witnesses(self) -> tuple[str, ...]:
        return tuple(filter(self.is_witness, self._witnesses.sessions))

    def handle_peer_connect(self, name: str) -> None:
        if self.in_flight is not None:
            parts = select_inline_parts(self.in_flight.parts, is_repeated=True)
            self._host.send(name, replace(self.in_flight, parts=parts))

    def handle_witness_connect(self, name: str) -> None:
        """Repeat the open requests. The answer also shows whether the witness has lost its disk."""
        self._cancel_admission(name)
        self._promisers.discard(name)
        if not self.is_ready:
            self._acceptors.discard(name)
            self._admitted_acceptors.discard(name)
        self._host.send(name, self._request)
        if self.is_confirming:
            self._host.send(name, WitnessConfirm(self.ballot, self.confirm_sequence))

    def discard_replies(self, name: str) -> None:
        """A key of gateway `name` is refused. A session that remains has another key, and is asked again."""
        self._cancel_admission(name)
        self._promisers.discard(name)
        for names in (self._acceptors, self._admitted_acceptors, self._confirmers, self._admitted_confirmers):
            names.discard(name)
        if name in self._witnesses.sessions and self.is_witness(name):
            self.handle_witness_connect(name)

    def handle_witness_reply(self, name: str, reply: WitnessAccepted | WitnessConfirmed) -> bool:
        """Return True if the reply may let the ballot advance."""
        if reply.ballot != self.ballot or not self.is_witness(name):
            return False
        if is_admitted := not reply.is_blank:
            self._cancel_admission(name)
        if isinstance(reply, WitnessConfirmed):
            if reply.sequence == self.confirm_sequence:
                self._confirmers.add(name)
                if is_admitted:
                    self._admitted_confirmers.add(name)
            return reply.is_blank or self._is_reply_decisive(self._confirmers, self._admitted_confirmers)
        if reply.index != self._request.signed.header.index:
            return False
        is_listening = not self._is_prepared or self._storage.committed.index == 0
        if reply.later is not None and is_listening and not self._record_header(reply.later):
            self._host.counters["rejected_witness_header"] += 1
            return False
        self._acceptors.add(name)
        if is_admitted:
            self._admitted_acceptors.add(name)
            if name in self._confirmers and name not in self._admitted_confirmers:
                self._admitted_confirmers.add(name)
                return True
        elif name not in self._confirming_admissions:
            self._waiting_admissions.add(name)
        return reply.is_blank or self._is_reply_decisive(self._acceptors, self._admitted_acceptors)

    def _is_reply_decisive(self, answered: set[str], admitted: set[str]) -> bool:
        return self._witnesses.quorum_size in (len(answered), len(admitted))

    def _cancel_admission(self, name: str) -> None:
        self._waiting_admissions.discard(name)
        self._confirming_admissions.discard(name)

    def _is_witnessing(self) -> bool:
        return self.in_flight is not None and self._request.signed.header.index == self.in_flight.entry.index

    def _can_admit(self) -> bool:
        """Before the ballot is ready, only the header of the entry that it recovers is the latest."""
        return self.is_ready or self._is_witnessing()

    def _admit_witnesses(self, names: Collection[str]) -> None:
        """The check began after they lost their disks, so this ballot and its header are the latest."""
        if names:
            if self._request.signed.header.index < self._storage.committed.index:  # Phase 1 copied entries.
                self._request_witnesses(self._storage.committed)
            self._host.broadcast(sorted(names), replace(self._request, is_admission=True))

    def _record_header(self, signed: SignedHeader) -> bool:
        """Keep the highest header. Only a new maximum costs a signature check."""
        header = signed.header
        if header.index <= self._storage.committed.index or (
            self._named is not None and header.get_rank() <= self._named.get_rank()
        ):
            return True
        # The proposer of a later slot knew this node's key set, so an older one means a rotated-out key.
        is_current = signed.key_set.generation >= self._witnesses.key_set.generation
        if not (is_current and is_header_valid(self._context.anchor, signed)):
            return False
        self._named = self._witnesses.named_header = header
        return True

    def handle_tick(self) -> None:
        self._waiting_ticks += 1
        self.age_ticks += 1
        is_accepting = not self.is_ready or self.in_flight is not None
        is_blocked = self._cloud_count == 2 and (
            (is_accepting and self._needs_all_clouds(self._acceptors, self._admitted_acceptors))
            or (self.is_confirming and self._needs_all_clouds(self._confirmers, self._admitted_confirmers))
        )
        self._third_node_ticks = self._third_node_ticks + 1 if is_blocked else 0

    def is_overtaken(self) -> bool:
        """Return True if the node learned of a commit that this ballot's own proposals do not explain."""
        committed = self._storage.committed
        if self.in_flight is None:
            return self.is_ready and committed is not self._base
        return committed is not self._base and committed.hash != self.in_flight.entry.hash

    def is_disproved(self) -> bool:
        """Return True if the ballot took the cluster for new, and a late witness has named an entry."""
        return (
            self.is_ready
            and self.in_flight is None
            and self._witnesses.get_lost_header(self._storage.committed) is not None
        )

    def advance(self, live: Mapping[int, Status]) -> bool:
        """Take the next step that the replies allow. Return True if one was taken."""
        acceptors = {peer: status for peer, status in live.items() if status.promised == self.ballot}
        self._cloud_count = self._count_clouds(acceptors.values())
        if self.in_flight is not None:
            # A peer that has lost its copy must not catch up while that copy still counts.
            header = self._storage.accepted_header
            self._holders -= {peer for peer, status in live.items() if status.accepted != header}
            has_advanced = self._advance_slot(self.in_flight.entry, acceptors)
        else:
            has_advanced = not self.is_ready and self._advance_phase_1(acceptors)
        return has_advanced or self._advance_confirmation(acceptors)

    def _count_clouds(self, peers: Collection[Status]) -> int:
        """Two nodes that have caught up since their boot know all that the third could add.

        So do two that have booted with empty disks, and have not seen the cluster run.
        """
        is_current = self._context.is_caught_up() and any(status.is_caught_up for status in peers)
        is_complete = is_current or (self._context.is_new() and any(status.is_new for status in peers))
        return CLOUD_NODE_COUNT if is_complete else 1 + len(peers)

    def _is_slot_decided(self, copy_count: int) -> bool:
        return self._is_quorum(copy_count, self._acceptors, self._admitted_acceptors)

    def _is_quorum(self, cloud_count: int, answered: set[str], admitted: set[str]) -> bool:
        """`cloud_count` nodes, this one included, and the witnesses in `answered` have answered."""
        required_count = CLOUD_NODE_COUNT if self._needs_all_clouds(answered, admitted) else 2
        return cloud_count >= required_count and len(answered) >= self._witnesses.quorum_size

    def _needs_all_clouds(self, answered: set[str], admitted: set[str]) -> bool:
        return len(admitted) < self._witnesses.quorum_size <= len(answered)

    def _check_promises(self, acceptors: Mapping[int, Status]) -> set[str] | None:
        """Return the admitted witnesses of a quorum that has held the promise at one instant, or None.

        One round does not show that: a lower ballot may admit a witness that has promised and lost its disk
        since. So the quorum answers again, from the same sessions and boots.
        """
        peers = [status for status in self._list_echoes(acceptors) if status.boot_id in self._promisers]
        answered = self._confirmers & self._promisers
        if self._is_quorum(self._count_clouds(peers), answered, answered & self._admitted_confirmers):
            return answered & self._admitted_confirmers
        promisers: set[str | bytes] = {*self._acceptors, *(status.boot_id for status in acceptors.values())}
        if (
            self.age_ticks >= self._recheck_tick
            and not promisers <= self._promisers
            and self._is_quorum(self._cloud_count, self._acceptors, self._admitted_acceptors)
        ):
            self._promisers, self._recheck_tick = promisers, self.age_ticks + RECHECK_TICK_COUNT
            self._start_confirmation(sorted(self._acceptors))
        return None

    def _list_echoes(self, acceptors: Mapping[int, Status]) -> list[Status]:
        return [status for status in acceptors.values() if status.confirm_sequence == self.confirm_sequence]

    def _finish_phase_1(self, acceptors: Mapping[int, Status]) -> bool:
        """A result that rests on blank witnesses is not kept, since each decision then needs these peers."""
        if self._is_prepared:
            return True
        admitted = self._check_promises(acceptors)
        self._is_prepared = admitted is not None and len(admitted) >= self._witnesses.quorum_size
        return admitted is not None

    def _advance_phase_1(self, acceptors: Mapping[int, Status]) -> bool:
        """Finish phase 1: propose the highest entry that the quorum names, or else become ready."""
        storage = self._storage
        self._missing = None
        if not self._finish_phase_1(acceptors) or not acceptors:
            return False
        if any(status.commit_index > storage.committed.index for status in acceptors.values()):
            return False
        headers = (self._named, storage.accepted_header, *(status.accepted for status in acceptors.values()))
        highest = max(filter(None, headers), key=Header.get_rank, default=None)
        if highest is None or highest.index <= storage.committed.index:
            return self._become_ready()
        if highest.is_restore:  # Only its own ballot knows the quorums that such an entry needs.
            return self._handle_missing_entry(highest)
        entry = storage.accepted
        if entry is None or entry.hash != highest.entry_hash:
            holders = [
                peer
                for peer, status in acceptors.items()
                if status.accepted is not None and status.accepted.entry_hash == highest.entry_hash
            ]
            if not holders:
                return self._handle_missing_entry(highest)
            entry = self._context.fetcher.fetch_accepted(holders[0], highest.entry_hash)
        if entry is None or entry.parent_hash != storage.committed.hash:
            return False
        return self._recover_slot(entry)

    def _recover_slot(self, entry: Entry) -> bool:
        self._start_slot(entry, self._storage.parts)
        return True

    def _handle_missing_entry(self, header: Header) -> bool:
        self._missing = header
        return False

    def _become_ready(self) -> bool:
        """Without a bootstrap, only a quorum of admitted witnesses shows that nothing follows the genesis."""
        if not (self._storage.is_started or self._is_prepared):
            return False
        self._storage.mark_bootstrapped()
        self.is_ready = True
        self._base = self._storage.committed
        return True

    def propose(self, record: bytes, parts: Mapping[str, bytes | None]) -> int:
        committed = self._storage.committed
        entry, new_parts = create_entry(committed, committed.index + 1, record, parts)
        self._new_entry_hash = entry.hash
        self._start_slot(entry, new_parts)
        return entry.index

    def _start_slot(self, entry: Entry, parts: Mapping[bytes, bytes]) -> None:
        unchanged = set(self._storage.committed.part_hashes.values())
        changed = {digest: parts[digest] for digest in entry.part_hashes.values() if digest not in unchanged}
        self._send_accept(entry, changed)

    def _send_accept(self, entry: Entry, changed: dict[bytes, bytes], is_restore: bool = False) -> None:
        self._base = self._storage.committed
        self._holders.clear()
        inline = select_inline_parts(changed, is_repeated=entry.hash != self._new_entry_hash)
        self.in_flight = Accept(self.ballot, entry, inline, is_restore)
        self._waiting_ticks = 0
        # An Accept promises nothing, so it bypasses the sync and the peers write while this node does.
        self._host.transport.send(self._context.peer_names, self.in_flight)
        self._storage.add_parts(changed)
        self._storage.accept(self.ballot, entry)

    def _advance_slot(self, entry: Entry, acceptors: Mapping[int, Status]) -> bool:
        if self._storage.committed.hash != entry.hash:
            if not self._is_witnessing():
                if self._count_copies(acceptors) >= 2:
                    self._request_witnesses(entry)
                return False
            if not self._is_slot_decided(self._count_copies(acceptors)):
                return False
            self._storage.commit(entry)
            if self._get_key_set() != self._request.signed.key_set:  # A restore asks the witnesses for it.
                self._request_witnesses(entry)
        self._base = self._storage.committed
        self.in_flight = None
        return True

    def _count_copies(self, acceptors: Mapping[int, Status]) -> int:
        """Return how many cloud nodes have synced the entry in flight. A node that has since failed
        counts."""
        header = self._storage.accepted_header
        self._holders.update(peer for peer, status in acceptors.items() if status.accepted == header)
        return 1 + len(self._holders)

    def request_confirmation(self, callback: Callback) -> None:
        self._waiting_callbacks.append(callback)

    def _advance_confirmation(self, acceptors: Mapping[int, Status]) -> bool:
        if self.is_confirming:
            echoes = self._list_echoes(acceptors)
            if not self._is_quorum(self._count_clouds(echoes), self._confirmers, self._admitted_confirmers):
                return False
            names, self._confirming_admissions = self._confirming_admissions, set()
            self._admit_witnesses(names)
            callbacks, self._confirming_callbacks = self._confirming_callbacks, []
            for callback in callbacks:
                callback()
            return True
        has_callbacks = self.is_ready and bool(self._waiting_callbacks)
        has_admissions = bool(self._waiting_admissions) and self._can_admit()
        if self._is_confirmation_paced or not (has_callbacks or has_admissions):
            return False
        if len(self.members) > PACED_WITNESS_COUNT:
            self._is_confirmation_paced = True
            interval_s = CONFIRMATION_INTERVAL_PER_WITNESS_S * len(self.members)
            self._host.clock.call_later(interval_s, self._end_confirmation_interval)
        if has_callbacks:
            self._confirming_callbacks, self._waiting_callbacks = self._waiting_callbacks, []
        if has_admissions:
            self._confirming_admissions, self._waiting_admissions = self._waiting_admissions, set()
        self._start_confirmation(self._list_connected_witnesses())
        return False

    def _start_confirmation(self, names: Sequence[str]) -> None:
        self.confirm_sequence += 1
        self._confirmers, self._admitted_confirmers = set(), set()
        self._host.broadcast(names, WitnessConfirm(self.ballot, self.confirm_sequence))

    def _end_confirmation_interval(self) -> None:
        self._is_confirmation_paced = False
        self._context.advance_log()

    def get_wait_reason(self, timeout_ticks: int) -> str | None:
        has_entry = self._named or self._missing or self.in_flight
        if not (self._storage.is_started or self._is_prepared or has_entry):
            return NO_LOG_REASON
        if self.needs_third_node:
            return (
                f"fewer than {self._witnesses.quorum_size} of the gateways that answer have kept their "
                "disks, and a cloud node has restarted, so all three cloud nodes are required"
            )
        if self._missing is not None and self._missing.is_restore:
            return (
                f"a restore proposed entry {self._missing.index}, which no reachable cloud node has"
                " committed; start the cloud node that has it, or repeat the restore"
            )
        if self._missing is not None:
            return (
                f"the witnesses name entry {self._missing.index}, which no reachable cloud node holds"
                f" (their last is entry {self._storage.committed.index});"
                " start the cloud node that has it, or restore a backup"
            )
        if self.is_ready and (self.in_flight is None or self._waiting_ticks <= timeout_ticks):
            return None
        if self.in_flight is not None and not self._holders:
            return f"no second cloud node has stored entry {self.in_flight.entry.index}"
        if len(self._acceptors) < self._witnesses.quorum_size:
            is_overdue = not self.is_ready or self._waiting_ticks > self._witnesses.timeout_ticks
            return self._witnesses.describe_shortfall(len(self._acceptors)) if is_overdue else None
        return "the new leader is recovering the last entries from another cloud node"
