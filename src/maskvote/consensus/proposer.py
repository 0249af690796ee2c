"""One ballot: phase 1, recovery of the unfinished slot, phase 2 and leadership checks."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.consensus.chain import create_entry
from maskvote.consensus.storage import LogStorage
from maskvote.consensus.transfer import MIN_CHUNK_SIZE_BYTES, Fetcher
from maskvote.consensus.witness_set import WitnessSet, encode_members, read_membership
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

# Of all parts in one Accept. The peers fetch the others in chunks, which survive the end of a session.
MAX_INLINE_PART_SIZE_BYTES = 2 * 2**20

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


class Proposer:
    """A ballot has one witness set. It has no timeout: a request is repeated whenever a session opens.

    A quorum that needs a blank witness also needs all three cloud nodes, except before the first commit. The
    leader admits such a witness after a leadership check (journal/bug-wiped-witness-forks-log.md).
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
        self._is_prepared = self._is_confirmation_paced = False
        self._named: Header | None = None
        self._missing: Header | None = None
        self._waiting_callbacks: list[Callback] = []
        self._confirming_callbacks: list[Callback] = []
        self._confirmers: set[str] = set()
        self._admitted_confirmers: set[str] = set()
        self._admission_tokens: dict[str, object] = {}  # by blank witness, of its session's leadership check
        self._peer_count = self._third_node_ticks = 0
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
        return bool(self._confirming_callbacks)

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
        return Header(
            entry.index, self.ballot, entry.hash, storage.get_incarnation(entry), witnesses, next_witnesses
        )

    def _request_witnesses(self, entry: Entry) -> None:
        header = self._build_header(entry)
        signature = self._context.signing_key.sign(
            get_header_content(self._context.anchor.cluster_id, header)
        )
        self._request = WitnessAccept(SignedHeader(header, self._get_key_set(), signature))
        self._acceptors: set[str] = set()
        self._admitted_acceptors: set[str] = set()
        self._waiting_ticks = 0
        self._context.send_header(
            tuple(filter(self.is_witness, self._witnesses.sessions)), self._get_request()
        )

    def _get_request(self) -> WitnessAccept:
        """Every witness of a new cluster is blank, so the header of the first proposal admits them."""
        is_first = self._storage.committed.index == 0 < self._request.signed.header.index
        return replace(self._request, is_admission=True) if is_first else self._request

    def handle_peer_connect(self, name: str) -> None:
        if self.in_flight is not None:
            parts = select_inline_parts(self.in_flight.parts, is_repeated=True)
            self._host.send(name, replace(self.in_flight, parts=parts))

    def handle_witness_connect(self, name: str) -> None:
        """Repeat the open requests. The answer also shows whether the witness has lost its disk."""
        self._admission_tokens.pop(name, None)
        self._host.send(name, self._get_request())
        if self._confirming_callbacks:
            self._host.send(name, WitnessConfirm(self.ballot, self.confirm_sequence))

    def handle_witness_reply(self, name: str, reply: WitnessAccepted | WitnessConfirmed) -> bool:
        """Return True if the reply may let the ballot advance."""
        if reply.ballot != self.ballot or not self.is_witness(name):
            return False
        is_admitted, quorum_size = not reply.is_blank, self._witnesses.quorum_size
        if isinstance(reply, WitnessConfirmed):
            if reply.sequence == self.confirm_sequence:
                self._confirmers.add(name)
                if is_admitted:
                    self._admitted_confirmers.add(name)
            return reply.is_blank or quorum_size in (len(self._confirmers), len(self._admitted_confirmers))
        if reply.index != self._request.signed.header.index:
            return False
        if reply.later is not None and not self._is_prepared and not self._record_header(reply.later):
            self._host.counters["rejected_witness_header"] += 1
            return False
        self._acceptors.add(name)
        if is_admitted:
            self._admitted_acceptors.add(name)
            self._admission_tokens.pop(name, None)
            if name in self._confirmers and name not in self._admitted_confirmers:
                self._admitted_confirmers.add(name)
                return True
        elif self.is_ready:
            self._request_admission(name)
        return reply.is_blank or self._is_reply_decisive()

    def _is_reply_decisive(self) -> bool:
        return self._witnesses.quorum_size in (len(self._acceptors), len(self._admitted_acceptors))

    def _request_admission(self, name: str) -> None:
        if name not in self._admission_tokens and self._storage.committed.index > 0:
            token = self._admission_tokens[name] = object()
            self.request_confirmation(partial(self._admit_witness, name, token))

    def _admit_witness(self, name: str, token: object) -> None:
        """The check began after the witness lost its disk, so this ballot and its header are the latest."""
        if self._admission_tokens.get(name) is token:
            if self._request.signed.header.index < self._storage.committed.index:  # Phase 1 copied entries.
                self._request_witnesses(self._storage.committed)
            self._host.send(name, replace(self._request, is_admission=True))

    def _record_header(self, signed: SignedHeader) -> bool:
        """Keep the highest header. Only a new maximum costs a signature check."""
        header = signed.header
        if header.position <= self._storage.snapshot.position or (
            self._named is not None and header.get_rank() <= self._named.get_rank()
        ):
            return True
        # The proposer of a later slot knew this node's key set, so an older one means a rotated-out key.
        is_current = signed.key_set.generation >= self._witnesses.key_set.generation
        if not (is_current and is_header_valid(self._context.anchor, signed)):
            return False
        self._named = header
        return True

    def handle_tick(self) -> None:
        self._waiting_ticks += 1
        self.age_ticks += 1
        is_accepting = not self.is_ready or self.in_flight is not None
        is_blocked = self._peer_count == 1 and (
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

    def advance(self, live: Mapping[int, Status]) -> bool:
        """Take the next step that the replies allow. Return True if one was taken."""
        acceptors = {peer: status for peer, status in live.items() if status.promised == self.ballot}
        self._peer_count = len(acceptors)
        if self.in_flight is not None:
            has_advanced = self._advance_slot(self.in_flight.entry, acceptors)
        else:
            has_advanced = not self.is_ready and self._advance_phase_1(acceptors)
        return has_advanced or self._advance_confirmation(acceptors)

    def _has_quorum(self, cloud_count: int) -> bool:
        """`cloud_count` nodes, this one included, and the witnesses in `_acceptors` have answered."""
        return self._is_quorum(cloud_count, self._acceptors, self._admitted_acceptors)

    def _is_quorum(self, cloud_count: int, answered: set[str], admitted: set[str]) -> bool:
        required_count = CLOUD_NODE_COUNT if self._needs_all_clouds(answered, admitted) else 2
        return cloud_count >= required_count and len(answered) >= self._witnesses.quorum_size

    def _needs_all_clouds(self, answered: set[str], admitted: set[str]) -> bool:
        is_new_cluster = self._storage.committed.index == 0
        return len(admitted) < self._witnesses.quorum_size <= len(answered) and not is_new_cluster

    def _finish_phase_1(self, acceptors: Mapping[int, Status]) -> bool:
        """A result that rests on blank witnesses is not kept, since each decision then needs every peer."""
        self._is_prepared |= bool(acceptors) and len(self._admitted_acceptors) >= self._witnesses.quorum_size
        return self._is_prepared or self._has_quorum(1 + len(acceptors))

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
        if highest is None or highest.position <= storage.snapshot.position:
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
        self._recover_slot(entry)
        return True

    def _recover_slot(self, entry: Entry) -> None:
        self._start_slot(entry, self._storage.parts)

    def _handle_missing_entry(self, header: Header) -> bool:
        self._missing = header
        return False

    def _become_ready(self) -> bool:
        self.is_ready = True
        self._base = self._storage.committed
        for name in sorted(self._acceptors - self._admitted_acceptors):
            self._request_admission(name)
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
            if self._request.signed.header.index != entry.index:
                if self._count_copies(acceptors) >= 2:
                    self._request_witnesses(entry)
                return False
            if not self._has_quorum(self._count_copies(acceptors)):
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
        if self._confirming_callbacks:
            echo_count = sum(
                status.confirm_sequence == self.confirm_sequence for status in acceptors.values()
            )
            if not self._is_quorum(1 + echo_count, self._confirmers, self._admitted_confirmers):
                return False
            callbacks, self._confirming_callbacks = self._confirming_callbacks, []
            for callback in callbacks:
                callback()
            return True
        if not self._waiting_callbacks or not self.is_ready:
            return False
        if self._is_confirmation_paced:
            return False
        if len(self.members) > PACED_WITNESS_COUNT:
            self._is_confirmation_paced = True
            interval_s = CONFIRMATION_INTERVAL_PER_WITNESS_S * len(self.members)
            self._host.clock.call_later(interval_s, self._end_confirmation_interval)
        self._confirming_callbacks, self._waiting_callbacks = self._waiting_callbacks, []
        self.confirm_sequence += 1
        self._confirmers, self._admitted_confirmers = set(), set()
        self._host.broadcast(
            tuple(self._witnesses.connected), WitnessConfirm(self.ballot, self.confirm_sequence)
        )
        return False

    def _end_confirmation_interval(self) -> None:
        self._is_confirmation_paced = False
        self._context.advance_log()

    def get_wait_reason(self, timeout_ticks: int) -> str | None:
        if self.needs_third_node:
            return (
                f"fewer than {self._witnesses.quorum_size} of the gateways that answer have kept their "
                "disks, so all three cloud nodes are required"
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
        if self.in_flight is not None and self._request.signed.header.index != self.in_flight.entry.index:
            return f"no second cloud node has stored entry {self.in_flight.entry.index}"
        if len(self._acceptors) < self._witnesses.quorum_size:
            return self._witnesses.describe_shortfall(len(self._acceptors))
        return "the new leader is recovering the last entries from another cloud node"
