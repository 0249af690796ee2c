"""The recovery ballot, for an override of lost gateways and for a restore after the loss of the log.

It commits one entry under its own quorum rule and serves nothing else. It exists only in the memory of one
node, until its timeout, so a refused or interrupted recovery leaves the ordinary quorums in force
(journal/recovery-ballot.md).
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

import msgspec

from maskvote.consensus.backup import VerifiedBackup
from maskvote.consensus.chain import create_entry
from maskvote.consensus.proposer import Proposer, ProposerContext
from maskvote.consensus.reader import PartChanges
from maskvote.consensus.snapshot import MANIFEST_PART, Manifest, Snapshot
from maskvote.consensus.witness_set import (
    TOPOLOGY_PART,
    decode_members,
    encode_members,
    find_replaced_key,
    read_membership,
)
from maskvote.errors import InputError
from maskvote.protocol.keys import CLOUD_NODE_COUNT, KeySet, get_cloud_name, is_key_set_valid, parse_node_name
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
)
from maskvote.protocol.registry import get_quorum_size

# A gateway that the genesis does not list is admitted only during a restore, and needs this long to redial.
REDIAL_TICK_COUNT = 10
# About 4 MiB of full-size rounds, after which the event loop runs again.
STORED_ENTRIES_PER_STEP = 128
# Wiped gateways and an override's survivors may all lack the last entries, whose number no clock bounds. This
# many take 12 days at the shortest round period, and 32-bit version numbers allow 4,000 such restores.
UNWITNESSED_ENTRY_COUNT = 2**20
# The other cloud nodes still accept the old key, so an override is refused while the old process runs.
REFUSED_KEY_ADVICE = (
    "are refused, because `maskvote nodes replace` may have enrolled later keys for them. Stop their old "
    "processes. Then start their new bundles and repeat this command, or name them in `maskvote nodes "
    "override-quorum`. Finally repeat any `nodes replace` that gave no result, since it may be undone"
)

EntryContent = tuple[bytes, PartChanges]
# Gets the snapshot that the entry follows, its index, and the arguments of Recovery.build_entry.
ContentBuilder = Callable[[Snapshot, int, KeySet, bool], EntryContent]


@dataclass(frozen=True)
class Recovery:
    """An override has `lost_gateways`, and a restore has `backup`. With both, the backup is used if needed.

    An override may also name a `lost_cloud`, which then counts like a node that answers with an empty disk.

    `build_entry(key_set, is_restore)` gets the newest keys, and may raise InputError. While it runs, the
    log's readers show the state that the entry follows. `key_set` is the newest that the operator knows.
    `is_own_record` recognizes an entry that an earlier request for the same command proposed.
    A restore's entry has at least `min_index`, and a gap of UNWITNESSED_ENTRY_COUNT starts no lower than
    `min_gap_index`. `is_gap_required` forces one.
    `has_refused_key(name)` says whether this request has refused a key of that gateway. Only the wait reason
    depends on it.
    """

    build_entry: Callable[[KeySet, bool], EntryContent]
    lost_gateways: frozenset[str] = frozenset()
    backup: VerifiedBackup | None = None
    key_set: KeySet | None = None
    is_own_record: Callable[[bytes], bool] = lambda record: False
    lost_cloud: int | None = None
    min_gap_index: int = 0
    min_index: int = 0
    is_gap_required: bool = False
    has_refused_key: Callable[[str], bool] = lambda name: False

    @property
    def is_override(self) -> bool:
        return bool(self.lost_gateways) or self.lost_cloud is not None


def has_quorum(answered: Collection[str], members: frozenset[str]) -> bool:
    return len(members.intersection(answered)) >= get_quorum_size(len(members))


def has_half(answered: Collection[str], members: frozenset[str]) -> bool:
    """Any two such sets intersect, since the lowest index breaks a tie, and each intersects any quorum."""
    surplus = 2 * len(members.intersection(answered)) - len(members)
    return surplus > 0 or (surplus == 0 and min(members, key=parse_node_name) in answered)


def require_disconnected(recovery: Recovery, statuses: Collection[Status]) -> None:
    lost, cloud = recovery.lost_gateways, recovery.lost_cloud
    if cloud is not None and any(cloud in status.heard_peers for status in statuses):
        raise InputError(f"{get_cloud_name(cloud)} is connected; an override is only for lost nodes")
    if connected := {
        name for status in statuses for name in decode_members(status.connected_witnesses) & lost
    }:
        raise InputError(
            f"gateways {_list_indexes(connected)} are connected; an override is only for lost gateways"
        )


def validate_override(recovery: Recovery, members: frozenset[str], statuses: Collection[Status]) -> None:
    """Raise InputError if the sessions of any cloud node show that the override is needless or futile."""
    lost = recovery.lost_gateways
    survivors, connected_count = members - lost, max(status.witness_count for status in statuses)
    if unknown := lost - members:
        raise InputError(f"{min(unknown, key=parse_node_name)} is not enrolled")
    if not survivors:
        raise InputError(f"lost gateways {_list_indexes(lost)}: at least one enrolled gateway must remain")
    require_disconnected(recovery, statuses)
    if recovery.lost_cloud is not None:
        if any(status.is_serving and status.wait_reason is None for status in statuses):
            raise InputError(
                f"the log commits without {get_cloud_name(recovery.lost_cloud)}; use `maskvote nodes replace`"
            )
    elif connected_count >= get_quorum_size(len(members)):
        raise InputError(
            f"{connected_count} of {len(members)} gateways are connected, which is a quorum; "
            "use `maskvote nodes revoke`"
        )
    if connected_count < (quorum_size := get_quorum_size(len(survivors))):
        raise InputError(
            f"without gateways {_list_indexes(lost)}, {quorum_size} of {len(survivors)} are required, "
            f"but only {connected_count} are connected"
        )


def _list_indexes(names: Collection[str]) -> list[int]:
    return sorted(parse_node_name(name)[1] for name in names)


class RecoveryProposer(Proposer):
    """`advance` raises InputError to refuse the recovery. `entry` is set once it is proposed."""

    def __init__(
        self,
        context: ProposerContext,
        ballot: Ballot,
        recovery: Recovery,
        build_content: ContentBuilder,
    ) -> None:
        self._lost, self._backup, self._build_content = recovery.lost_gateways, recovery.backup, build_content
        self._context = context
        self._key_set = context.witnesses.key_set
        self._stored_entry_count, self._lost_cloud = 0, recovery.lost_cloud
        self.entry: Entry | None = None
        self._backup_header: Header | None = None
        self._backup_key_generation = 0
        self._has_forked_witness = self.has_refused_promiser = False
        self._phase_1_witnesses: frozenset[str] = frozenset()  # Set when the restore entry is proposed.
        self._min_gap_index, self._is_gap_required = recovery.min_gap_index, recovery.is_gap_required
        self._min_index, self._has_refused_key = recovery.min_index, recovery.has_refused_key
        self._witness_key_sets: dict[str, KeySet] = {}
        self._highest_headers: dict[tuple[KeySet, int], Header] = {}  # by key set and signer
        if self._backup is not None:
            head, manifest = self._backup.snapshot.head, self._backup.snapshot.manifest
            members, key_set = read_membership(head, self._backup.parts)
            self._backup_header = Header(
                head.index,
                NULL_BALLOT,
                head.hash,
                manifest.incarnation,
                (),
                encode_members(members),
                manifest.lineage,
            )
            self._backup_key_generation = key_set.generation
            self._learn_key_set(key_set)
            self._learn_key_set(recovery.key_set or key_set)
        self._required_sets: tuple[frozenset[str], ...] = (context.witnesses.members,)
        super().__init__(context, ballot)
        if self._named is not None and self._is_forked(self._named):
            self._named = None

    def _get_key_set(self) -> KeySet:
        return self._key_set

    def _learn_key_set(self, key_set: KeySet) -> None:
        if key_set.generation > self._key_set.generation and is_key_set_valid(self._context.anchor, key_set):
            self._key_set = key_set

    def is_witness(self, name: str) -> bool:
        """A restore asks every gateway, because the lost entries may have enrolled any of them."""
        return self._backup is not None or super().is_witness(name)

    def handle_witness_reply(self, name: str, reply: WitnessAccepted | WitnessConfirmed) -> bool:
        """Cloud nodes that took the cluster for new may have admitted a wiped witness to another log."""
        if (
            self._backup is not None
            and isinstance(reply, WitnessAccepted)
            and (reply.index == 0 if reply.later is None else self._is_forked(reply.later.header))
        ):
            reply = msgspec.structs.replace(reply, is_blank=True)
        if isinstance(reply, WitnessAccepted) and reply.later is not None:
            self._witness_key_sets[name] = reply.later.key_set
        return super().handle_witness_reply(name, reply)

    def discard_replies(self, name: str) -> None:
        self.has_refused_promiser |= name in self._phase_1_witnesses
        self._witness_key_sets.pop(name, None)
        super().discard_replies(name)

    @property
    def replaced_key(self) -> tuple[int, int] | None:
        return None if self._named is None else self._named.replaced_key

    def _is_forked(self, header: Header) -> bool:
        """Whether `header` belongs to another log than the backup. It says nothing about the lost entries."""
        saved = self._backup_header
        return saved is not None and min(saved.index, header.index) > 0 and header.lineage != saved.lineage

    def _has_lost_backup(self) -> bool:
        return self._backup is not None and self._storage.snapshot.has_lost_entries(self._backup.snapshot)

    def _is_backup_ahead(self) -> bool:
        """Once the witnesses show that entries are lost, a later incarnation also outranks an old disk."""
        is_later = (
            self._backup is not None and self._backup.snapshot.position > self._storage.snapshot.position
        )
        return is_later or self._has_lost_backup()

    def _are_witnesses_wiped(self) -> bool:
        """They may have been admitted to a fork, or none of them has seen the backup's last entry."""
        if self._backup is None or not self._is_backup_ahead():
            return False
        saved = self._backup.snapshot
        is_seen = self._named is not None and self._named.position >= saved.position
        return not is_seen or self._storage.snapshot.may_be_fork(saved)

    def _has_disk_quorum(self, admitted: set[str], members: frozenset[str]) -> bool:
        return has_quorum(admitted, members) and not self._are_witnesses_wiped()

    def _is_reply_decisive(self, answered: set[str], admitted: set[str]) -> bool:
        return True

    def _record_header(self, signed: SignedHeader) -> bool:
        self._learn_key_set(signed.key_set)
        if self._backup_header is None:
            return super()._record_header(signed)
        if self._is_forked(signed.header):
            is_valid = is_header_valid(self._context.anchor, signed)
            self._has_forked_witness |= (
                is_valid and signed.key_set.generation >= self._witnesses.key_set.generation
            )
            return is_valid
        # Every entry after the backup has its keys or newer ones, so a replaced key signed such a header.
        if signed.key_set.generation < self._backup_key_generation:
            return signed.header.position <= self._backup_header.position
        header, held = signed.header, self._highest_headers.get((signed.key_set, signed.header.ballot.node))
        if header.position <= self._storage.snapshot.position or (
            held and header.get_rank() <= held.get_rank()
        ):
            return True
        is_current = signed.key_set.generation >= self._witnesses.key_set.generation
        if not (is_current and is_header_valid(self._context.anchor, signed)):
            return False
        self._highest_headers[signed.key_set, header.ballot.node] = header
        self._named = max(self._list_credible_headers(), key=Header.get_rank)
        return True

    def _list_credible_headers(self) -> list[Header]:
        """A key that a lost entry replaced signed nothing above the headers that have its successor."""
        newest = max((key_set for key_set, _ in self._highest_headers), key=lambda entry: entry.generation)
        return [
            header
            for (key_set, signer), header in self._highest_headers.items()
            if key_set.public_keys[signer] in newest.public_keys
        ]

    def _list_doubtful_headers(self, last: Header) -> list[Header]:
        """Those above `last` are not credible, but true if a gateway has lied about the keys of `last`.

        The restore does not let them choose its index.
        """
        return [header for header in self._highest_headers.values() if header.get_rank() > last.get_rank()]

    def _list_possible_headers(self, last: Header) -> list[Header]:
        """Return the doubtful headers, except those of a key that a quorum of `last`'s witnesses refuse."""
        headers, members = [], decode_members(self._list_witness_sets(last)[-1])
        for (key_set, signer), header in self._highest_headers.items():
            refusers = [
                name
                for name, held in self._witness_key_sets.items()
                if held.generation > key_set.generation
                and key_set.public_keys[signer] not in held.public_keys
            ]
            if header.get_rank() > last.get_rank() and not has_quorum(refusers, members):
                headers.append(header)
        return headers

    def _count_clouds(self, peers: Collection[Status]) -> int:
        return CLOUD_NODE_COUNT if peers and self._lost_cloud is not None else 1 + len(peers)

    def _is_quorum(self, cloud_count: int, answered: set[str], admitted: set[str]) -> bool:
        has_all_clouds = cloud_count == CLOUD_NODE_COUNT
        return (has_all_clouds or (cloud_count == 2 and self._backup is None)) and all(
            has_quorum(answered, members - self._lost)
            and not self._awaits_disks(members - self._lost, answered, admitted)
            and (has_all_clouds or has_half(admitted, members))
            for members in self._required_sets
        )

    def _awaits_disks(self, survivors: frozenset[str], answered: set[str], admitted: set[str]) -> bool:
        """A restore relies on blank witnesses only once no other gateway could know more."""
        return self._backup is not None and not (
            survivors <= answered or self._has_disk_quorum(admitted, survivors)
        )

    def _can_admit(self) -> bool:
        return self._lost_cloud is not None and self._is_witnessing()

    def _is_slot_decided(self, copy_count: int) -> bool:
        """Without the lost cloud node, the next ballot needs a quorum of admitted witnesses."""
        if self._lost_cloud is None:
            return super()._is_slot_decided(copy_count)
        admitted = self._admitted_acceptors
        return copy_count >= 2 and self._is_quorum(CLOUD_NODE_COUNT, admitted, admitted)

    @property
    def has_full_quorum(self) -> bool:
        """The witnesses that have answered with their disks intersect every quorum of the lost log."""
        return all(
            self._has_disk_quorum(self._admitted_acceptors, members) for members in self._required_sets
        )

    def _finish_phase_1(self, acceptors: Mapping[int, Status]) -> bool:
        """The result is not kept: with three cloud nodes in the quorum, each decision needs all their
        states."""
        if self._backup_header is not None:
            headers = (last := self._get_last_header(), *self._list_possible_headers(last))
            bitmaps = dict.fromkeys(
                bitmap for header in headers for bitmap in self._list_witness_sets(header)
            )
            self._required_sets = tuple(map(decode_members, bitmaps))
        is_listening = self._backup is not None and self.age_ticks < REDIAL_TICK_COUNT
        return not is_listening and self._check_promises(acceptors) is not None

    def _get_last_header(self) -> Header:
        """Return the header of the latest entry that the backup, this node or any gateway knows."""
        headers = (self._backup_header, self._build_header(self._storage.committed), self._named)
        return max((item for item in headers if item and not self._is_forked(item)), key=Header.get_rank)

    def _list_witness_sets(self, header: Header) -> tuple[bytes, ...]:
        """A quorum of one of these sets has a higher header than `header`, if a later entry was committed."""
        assert self._backup_header is not None
        # A header that release 0.1 signed names no witnesses.
        return tuple(
            dict.fromkeys((*header.witnesses, header.next_witnesses or self._backup_header.next_witnesses))
        )

    def _get_slot_witnesses(self) -> tuple[bytes, ...]:
        return tuple(map(encode_members, self._required_sets))

    def _become_ready(self) -> bool:
        committed = self._storage.snapshot
        if self._has_lost_backup() or self._has_forked_witness:
            return self._handle_missing_entry(self._get_last_header())
        self._require_override(committed.head.index)
        self.propose(*self._build_content(committed, committed.head.index + 1, self._key_set, False))
        self.entry = self._storage.accepted
        return True

    def _recover_slot(self, entry: Entry) -> bool:
        saved = self._backup_header
        if self._has_forked_witness or (
            saved is not None
            and saved.index > 0
            and entry.hash != saved.entry_hash
            and self._has_lost_backup()
        ):
            return self._handle_missing_entry(self._build_header(entry))
        self._require_override(entry.index)
        return super()._recover_slot(entry)

    def _require_override(self, held_index: int) -> None:
        if self._backup is not None:
            raise LogIntactError(held_index, self._backup.snapshot.head.index == 0)

    def _handle_missing_entry(self, header: Header) -> bool:
        if self._backup is None:
            return super()._handle_missing_entry(header)
        base = self._storage.snapshot
        if self._is_backup_ahead():
            if not self._store_backup(self._backup):
                return False
            base = self._backup.snapshot
        index = max(max(header.index, base.head.index, self._storage.committed.index) + 1, self._min_index)
        if (
            not self.has_full_quorum
            or self._is_gap_required
            or self._has_forked_witness  # Sensors may hold the fork's versions.
            or self._list_doubtful_headers(self._get_last_header())
        ):
            index = max(index, self._min_gap_index) + UNWITNESSED_ENTRY_COUNT
        record, parts = self._build_content(base, index, self._key_set, True)
        replaced_key = (
            find_replaced_key(
                self._storage.parts[base.head.part_hashes[TOPOLOGY_PART]], parts.get(TOPOLOGY_PART)
            )
            or base.manifest.replaced_key
        )
        lineage = base.manifest.lineage if base.head.index else header.lineage
        hashes = base.hashes
        if base is self._backup.snapshot:  # A fork's entry would match an UNKNOWN_HASH.
            saved_hashes = {entry.index: entry.hash for entry in self._backup.entries}
            hashes = {key: digest or saved_hashes.get(key, digest) for key, digest in hashes.items()}
        manifest = Manifest(
            self.ballot, index, base.manifest.examined_index, hashes, lineage, index, replaced_key
        )
        changes = {**parts, MANIFEST_PART: msgspec.msgpack.encode(manifest)}
        self.entry, new_parts = create_entry(base.head, index, record, changes)
        self._storage.add_parts(new_parts)
        self._phase_1_witnesses = frozenset(self._acceptors)
        self._send_accept(self.entry, {}, is_restore=True)
        return True

    def _advance_slot(self, entry: Entry, acceptors: Mapping[int, Status]) -> bool:
        """The backup's entries replace a fork's with the commit. The peers repair theirs from this node."""
        is_committed, storage = super()._advance_slot(entry, acceptors), self._storage
        if is_committed and self._backup is not None and storage.damaged_indexes:
            storage.add_entries(
                [item for item in self._backup.entries if item.index in storage.damaged_indexes]
            )
        return is_committed

    def _store_backup(self, backup: VerifiedBackup) -> bool:
        """Return True once all is stored. No reader sees these rows unless the restore entry commits."""
        start, self._stored_entry_count = (
            self._stored_entry_count,
            self._stored_entry_count + STORED_ENTRIES_PER_STEP,
        )
        entries, storage = backup.entries[start : self._stored_entry_count], self._storage
        storage.add_entries(
            [entry for entry in entries if not storage.contradicts_entry(entry.index, entry.hash)]
        )
        if self._stored_entry_count < len(backup.entries):
            self._host.call_after_sync(self._context.advance_log)
            return False
        self._storage.add_parts(backup.parts)
        return True

    def _describe_refused_keys(self, survivors: frozenset[str]) -> str:
        """Return a suffix for the wait reason. A gateway that has a session runs with an accepted key."""
        absent = survivors - self._acceptors - self._witnesses.sessions.keys()
        refused = list(filter(self._has_refused_key, absent))
        return f". Gateways {_list_indexes(refused)} {REFUSED_KEY_ADVICE}" if refused else ""

    def get_wait_reason(self, timeout_ticks: int) -> str | None:
        for members in self._required_sets:
            survivors = members - self._lost
            if not has_quorum(self._acceptors, survivors):
                answer_count, quorum_size = len(survivors & self._acceptors), get_quorum_size(len(survivors))
                return (
                    f"{answer_count} of {len(survivors)} gateways answered; {quorum_size} are required"
                    + self._describe_refused_keys(survivors)
                )
            if self._awaits_disks(survivors, self._acceptors, self._admitted_acceptors):
                admitted_count = (
                    0 if self._are_witnesses_wiped() else len(survivors & self._admitted_acceptors)
                )
                return (
                    f"{admitted_count} of {len(survivors)} gateways answered and have their disks; "
                    f"gateways {_list_indexes(survivors - self._acceptors)} may know later entries"
                    + self._describe_refused_keys(survivors)
                )
        if self._is_quorum(self._cloud_count, self._acceptors, self._admitted_acceptors):
            return super().get_wait_reason(timeout_ticks)
        cause = (
            "an override that leaves under half of the gateways with their disks"
            if self._backup is None
            else "a node that is only down may hold rounds that the backup lacks, so a restore"
        )
        return f"{self._cloud_count} of 3 cloud nodes answered; {cause} requires all three cloud nodes"


class LogIntactError(InputError):
    def __init__(self, index: int, is_backup_genesis: bool) -> None:
        super().__init__(
            f"a cloud node holds entry {index}, and every log continues this backup, which has only the "
            "genesis. Unless all disks were lost, no restore is needed. If they were, sensors may hold later "
            "versions and not vote: take a new backup, start the cloud nodes with empty state directories, "
            "and restore that backup with --after-disk-loss, which skips those version numbers. If the lost "
            "log had itself been restored, stop all nodes after that backup, and also empty the gateways' "
            "state directories while the cloud nodes are stopped"
            if is_backup_genesis
            else f"a cloud node holds entry {index}, so the log has lost nothing; no restore is needed"
        )
