"""The recovery ballot that continues a lost log from a backup, as a new incarnation.

Phase 1 shows that no cloud node has the last entry, and reaches the gateways that hold the latest
revocations. The certificate alone chooses the index (journal/incarnations.md).

A restore needs all three cloud nodes, and 60% of each witness set that the highest header names. Every
gateway is asked, unless the backup, a revocation list or that header has a later key for it. Blank ones count
only once all have answered, or are overridden. All are blank if no node has seen the backup's last entry.

The entry has the backup's state, or an old disk's if that is newer, with the newest cloud keys and
revocations. A restore also enrolls the later keys of the running cloud nodes. A header that a replaced cloud
key signed never raises the incarnation, and its witnesses are required only until a quorum, or a header of
a current key, shows the replacement.

The authority stores its last certificate in `incarnation.json` before it hands it out, and never signs a
number twice. The cloud nodes also demand a number above the backup's, and a first index over 2**23 above
every index in the backup, on their disks and at the gateways that answer. If all of those lack the last
restore, the age outranks its entries. At least 127 restores fit in 32 bits. They ask for the certificate only
once they could propose, so a restore that lacks nodes uses no number. Nor does one whose entry fails to
commit, unless a cloud node restarts before the next attempt.
"""

from collections.abc import Mapping
from functools import partial

import msgspec

from maskvote.consensus.chain import create_entry
from maskvote.consensus.patched_parts import select_layers
from maskvote.consensus.proposer import ProposerContext
from maskvote.consensus.recovery import Recovery, RecoveryProposer, has_quorum, list_gateway_indexes
from maskvote.consensus.snapshot import MANIFEST_PART, Manifest
from maskvote.consensus.witness_set import (
    TOPOLOGY_PART,
    decode_members,
    encode_members,
    find_replaced_key,
    read_membership,
)
from maskvote.errors import InputError
from maskvote.protocol.incarnations import INCARNATION_ENTRY_COUNT, Incarnation, verify_incarnation
from maskvote.protocol.keys import CLOUD_NODE_COUNT, KeySet
from maskvote.protocol.log_messages import (
    NULL_BALLOT,
    Ballot,
    Entry,
    Header,
    SignedHeader,
    Status,
    WitnessAccepted,
    WitnessConfirmed,
    is_header_valid,
    is_signed_with_generation,
)

# A gateway that an old disk does not list is admitted only during a restore, and needs this long to redial.
REDIAL_TICK_COUNT = 10
# The lost log may have gone on after the last known entry.
MIN_INDEX_GAP = INCARNATION_ENTRY_COUNT // 2 + 1
# About 4 MiB of full-size rounds, after which the event loop runs again.
STORED_ENTRIES_PER_STEP = 128
# The other cloud nodes still accept the old key, so an override is refused while the old process runs.
REFUSED_KEY_ADVICE = (
    "are refused, because `maskvote nodes replace` may have enrolled later keys for them. Stop their old "
    "processes. Then start their new bundles and repeat this command, or name them in `maskvote nodes "
    "override-quorum`. Finally repeat any `nodes replace` that gave no result, since it may be undone"
)


class LogIntactError(InputError):
    def __init__(self, index: int) -> None:
        super().__init__(
            f"a cloud node holds entry {index}, so the log has lost nothing; no restore is needed. To "
            "discard that log, start the cloud nodes with empty state directories"
        )


def _is_key_replaced(key_set: KeySet, signer: int, later: KeySet) -> bool:
    return later.generation > key_set.generation and key_set.public_keys[signer] not in later.public_keys


class RestoreProposer(RecoveryProposer):
    """`has_refused_promiser`: the entry was proposed with the promise of a key that is refused since."""

    _ALL_CLOUDS_CAUSE = "a node that is only down may hold rounds that the backup lacks, so a restore"

    def __init__(self, context: ProposerContext, ballot: Ballot, recovery: Recovery) -> None:
        assert recovery.backup is not None
        self._backup, head = recovery.backup, recovery.backup.snapshot.head
        members, key_set = read_membership(head, self._backup.parts)
        self._backup_header = Header(
            head.index, NULL_BALLOT, head.hash, next_witnesses=encode_members(members)
        )
        self._backup_key_generation, self._stored_entry_count = key_set.generation, 0
        self.has_refused_promiser = False
        self._phase_1_witnesses: frozenset[str] = frozenset()  # Set when the entry is proposed.
        self._boot_ids: tuple[bytes, ...] = ()
        self._witness_key_sets: dict[str, KeySet] = {}
        self._highest_headers: dict[tuple[KeySet, int], Header] = {}  # by key set and signer
        self._committed_sets: set[tuple[KeySet, int]] = set()  # each with a signer that had committed it
        super().__init__(context, ballot, recovery)

    @property
    def replaced_key(self) -> tuple[int, int] | None:
        return None if self._named is None else self._named.replaced_key

    def is_witness(self, name: str) -> bool:
        """A restore asks every gateway, because the lost entries may have enrolled any of them."""
        return True

    def handle_witness_reply(self, name: str, reply: WitnessAccepted | WitnessConfirmed) -> bool:
        if isinstance(reply, WitnessAccepted) and reply.later is not None:
            self._witness_key_sets[name] = reply.later.key_set
        return super().handle_witness_reply(name, reply)

    def discard_replies(self, name: str) -> None:
        self.has_refused_promiser |= name in self._phase_1_witnesses
        self._witness_key_sets.pop(name, None)
        super().discard_replies(name)

    def _record_header(self, signed: SignedHeader) -> bool:
        self._learn_key_set(signed.key_set)
        header, key = signed.header, (signed.key_set, signed.header.ballot.node)
        # Every entry after the backup has its keys or newer ones, so a replaced key signed such a header.
        if signed.key_set.generation < self._backup_key_generation:
            return header.index <= self._backup_header.index
        held = self._highest_headers.get(key)
        if header.index <= self._storage.committed.index or (held and header.get_rank() <= held.get_rank()):
            return True
        is_current = signed.key_set.generation >= self._witnesses.key_set.generation
        if not (is_current and is_header_valid(self._context.anchor, signed)):
            return False
        self._highest_headers[key] = header
        if is_signed_with_generation(self._context.anchor, signed, signed.key_set.generation):
            self._committed_sets.add(key)
        self._named = max(self._list_current_key_headers(), key=Header.get_rank)
        return True

    def _list_current_key_headers(self) -> list[Header]:
        """A key that a lost entry replaced signed nothing above the headers that have its successor."""
        return [header for key, header in self._highest_headers.items() if self._is_key_current(*key)]

    def _is_key_current(self, key_set: KeySet, signer: int) -> bool:
        newest = max((held for held, _ in self._highest_headers), key=lambda entry: entry.generation)
        return key_set.public_keys[signer] in newest.public_keys

    def _list_replaced_key_headers(self, last: Header) -> list[Header]:
        """Those above `last` may be true, since a gateway can attach a newer key set to an old header.

        They are forged if a quorum shows the key's replacement, or a current key has signed that it was
        committed: the replaced key has no true header above that signer's.
        """
        headers, members = [], decode_members(self._list_witness_sets(last)[-1])
        committed_sets = [
            key_set for key_set, signer in self._committed_sets if self._is_key_current(key_set, signer)
        ]
        for (key_set, signer), header in self._highest_headers.items():
            is_replaced_by = partial(_is_key_replaced, key_set, signer)
            if header.get_rank() <= last.get_rank() or any(map(is_replaced_by, committed_sets)):
                continue
            refusers = [name for name, held in self._witness_key_sets.items() if is_replaced_by(held)]
            if not has_quorum(refusers, members):
                headers.append(header)
        return headers

    def _get_last_header(self) -> Header:
        """Return the header of the latest entry that the backup, this node or any gateway knows."""
        headers = (self._backup_header, self._build_header(self._storage.committed), self._named)
        return max(filter(None, headers), key=Header.get_rank)

    def _list_witness_sets(self, header: Header) -> tuple[bytes, ...]:
        """A quorum of one of these sets has a higher header than `header`, if a later entry was committed."""
        # A header that release 0.1 signed names no witnesses.
        return tuple(
            dict.fromkeys((*header.witnesses, header.next_witnesses or self._backup_header.next_witnesses))
        )

    def _select_disk_holders(self, admitted: set[str]) -> set[str]:
        """If the backup is ahead of every node, all their disks may be old."""
        named_index = 0 if self._named is None else self._named.index
        is_seen = max(named_index, self._storage.committed.index) >= self._backup_header.index
        return admitted if is_seen else set()

    def _awaits_disks(self, survivors: frozenset[str], answered: set[str], admitted: set[str]) -> bool:
        """A restore relies on blank witnesses only once no other gateway could know more."""
        return not (survivors <= answered or has_quorum(self._select_disk_holders(admitted), survivors))

    def _is_quorum(self, cloud_count: int, answered: set[str], admitted: set[str]) -> bool:
        return cloud_count == CLOUD_NODE_COUNT and not any(
            self._awaits_disks(members - self._lost, answered, admitted) for members in self._required_sets
        )

    def _finish_phase_1(self, acceptors: Mapping[int, Status]) -> bool:
        headers = (last := self._get_last_header(), *self._list_replaced_key_headers(last))
        bitmaps = dict.fromkeys(bitmap for header in headers for bitmap in self._list_witness_sets(header))
        self._required_sets = tuple(map(decode_members, bitmaps))
        self._boot_ids = tuple(sorted([self.ballot.boot_id, *(peer.boot_id for peer in acceptors.values())]))
        return self.age_ticks >= REDIAL_TICK_COUNT and super()._finish_phase_1(acceptors)

    def _become_ready(self) -> bool:
        if not self._storage.snapshot.has_lost_entries(self._backup.snapshot):
            raise LogIntactError(self._storage.committed.index)
        return self._handle_missing_entry(self._get_last_header())

    def _recover_slot(self, entry: Entry) -> bool:
        if entry.index > self._backup_header.index or entry.hash == self._backup_header.entry_hash:
            raise LogIntactError(entry.index)
        return self._handle_missing_entry(self._backup_header)

    def _is_abandoned_restore(self, header: Header) -> bool:
        """Return whether `header` was never committed and never will be, so that its index is unused.

        Only its own ballot can commit a restore. That process has promised this ballot, has forgotten
        nothing, and has no later commit than this node, or phase 1 would not have ended.
        """
        is_uncommitted = header.is_restore and header.index > self._storage.committed.index
        return is_uncommitted and header.ballot.boot_id in self._boot_ids

    def _handle_missing_entry(self, header: Header) -> bool:
        """Propose the incarnation's first entry. It follows the backup, or an old disk that is newer."""
        saved, storage = self._backup.snapshot, self._storage
        base = saved if storage.snapshot.has_lost_entries(saved) else storage.snapshot
        gap = 0 if self._is_abandoned_restore(header) else MIN_INDEX_GAP
        previous, min_index = base.manifest, max(header.index + gap, base.head.index + MIN_INDEX_GAP)
        required = Incarnation(previous.incarnation_number + 1, saved.head.hash, self._boot_ids, min_index)
        signed = verify_incarnation(self._context.anchor, self._recovery.incarnation, required)
        if base is saved and not self._store_backup():
            return False
        index, holders = signed.first_index, self._select_disk_holders(self._admitted_acceptors)
        has_full_quorum = all(has_quorum(holders, members) for members in self._required_sets)
        record, parts = self._build_content(base, index, has_full_quorum)
        topology = storage.parts[base.head.part_hashes[TOPOLOGY_PART]]
        replaced_key = find_replaced_key(topology, parts.get(TOPOLOGY_PART)) or previous.replaced_key
        manifest = Manifest(
            self.ballot, index, previous.examined_index, base.hashes, index, replaced_key, signed.number
        )
        layers = select_layers({**base.head.part_hashes, **dict.fromkeys(parts, b"")}, MANIFEST_PART)
        changes = {**parts, **dict.fromkeys(layers), MANIFEST_PART: msgspec.msgpack.encode(manifest)}
        self.entry, new_parts = create_entry(base.head, index, record, changes)
        storage.add_parts(new_parts)
        self._phase_1_witnesses = frozenset(self._acceptors)
        self._send_accept(self.entry, {}, is_restore=True)
        return True

    def _store_backup(self) -> bool:
        """Return True once all is stored. No reader sees these rows unless the restore entry commits."""
        start = self._stored_entry_count
        self._stored_entry_count += STORED_ENTRIES_PER_STEP
        self._storage.add_entries(self._backup.entries[start : self._stored_entry_count])
        if self._stored_entry_count < len(self._backup.entries):
            self._host.call_after_sync(self._context.advance_log)
            return False
        self._storage.add_parts(self._backup.parts)
        return True

    def _describe_shortfall(self, survivors: frozenset[str]) -> str | None:
        if not self._awaits_disks(survivors, self._acceptors, self._admitted_acceptors):
            return None
        holders, absent = self._select_disk_holders(self._admitted_acceptors), survivors - self._acceptors
        reason = super()._describe_shortfall(survivors) or (
            f"{len(survivors & holders)} of {len(survivors)} gateways answered and have their disks; "
            f"gateways {list_gateway_indexes(absent)} may know later entries"
        )
        # A gateway that has a session runs with an accepted key.
        if refused := absent.difference(self._witnesses.sessions) & set(self._recovery.refused_gateways):
            reason += f". Gateways {list_gateway_indexes(refused)} {REFUSED_KEY_ADVICE}"
        return reason
