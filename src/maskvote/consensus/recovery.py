"""The recovery ballot, for an override of lost nodes. restore.py extends it.

It commits one entry under its own quorum rule and serves nothing else. It exists only in the memory of one
node, until its timeout, so a refused or interrupted recovery leaves the ordinary quorums in force
(journal/recovery-ballot.md).
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from maskvote.consensus.backup import VerifiedBackup
from maskvote.consensus.proposer import NO_LOG_REASON, Proposer, ProposerContext
from maskvote.consensus.reader import LogReader, PartChanges
from maskvote.consensus.snapshot import Snapshot
from maskvote.consensus.witness_set import decode_members, encode_members
from maskvote.errors import InputError
from maskvote.protocol.incarnations import Incarnation
from maskvote.protocol.keys import CLOUD_NODE_COUNT, KeySet, get_cloud_name, is_key_set_valid, parse_node_name
from maskvote.protocol.log_messages import Ballot, Entry, SignedHeader, Status
from maskvote.protocol.registry import get_quorum_size

EntryContent = tuple[bytes, PartChanges]


@dataclass(frozen=True)
class Recovery:
    """An override has `lost_gateways`, and a restore has `backup`. With both, the backup is used if needed.

    An override may also name a `lost_cloud`, which then counts like a node that answers with an empty disk.

    `build_entry(reader, key_set, has_full_quorum)` gets the state that the entry follows and the newest keys,
    and may raise InputError. `key_set` is the newest that the operator knows.
    `is_own_record` recognizes an entry that an earlier request for the same command proposed.
    A restore ends with IncarnationRequiredError, before its proposal, unless `incarnation` permits it.
    The caller adds to `refused_gateways` while the request runs. Only the wait reason depends on them.
    """

    build_entry: Callable[[LogReader, KeySet, bool], EntryContent]
    lost_gateways: frozenset[str] = frozenset()
    backup: VerifiedBackup | None = None
    key_set: KeySet | None = None
    is_own_record: Callable[[bytes], bool] = lambda record: False
    lost_cloud: int | None = None
    incarnation: Incarnation | None = None
    refused_gateways: Collection[str] = ()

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
            f"gateways {list_gateway_indexes(connected)} are connected; an override is only for lost gateways"
        )


def validate_override(recovery: Recovery, members: frozenset[str], statuses: Collection[Status]) -> None:
    """Raise InputError if the sessions of any cloud node show that the override is needless or futile."""
    lost = recovery.lost_gateways
    survivors, connected_count = members - lost, max(status.witness_count for status in statuses)
    if unknown := lost - members:
        raise InputError(f"{min(unknown, key=parse_node_name)} is not enrolled")
    if not survivors:
        raise InputError(
            f"lost gateways {list_gateway_indexes(lost)}: at least one enrolled gateway must remain"
        )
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
            f"without gateways {list_gateway_indexes(lost)}, {quorum_size} of {len(survivors)} are required, "
            f"but only {connected_count} are connected"
        )


def list_gateway_indexes(names: Collection[str]) -> list[int]:
    return sorted(parse_node_name(name)[1] for name in names)


class RecoveryProposer(Proposer):
    """`advance` raises InputError to refuse the recovery. `entry` is set once it is proposed."""

    _ALL_CLOUDS_CAUSE = "an override that leaves under half of the gateways with their disks"

    def __init__(self, context: ProposerContext, ballot: Ballot, recovery: Recovery) -> None:
        self._context, self._recovery, self._key_set = context, recovery, context.witnesses.key_set
        self._lost, self._lost_cloud = recovery.lost_gateways, recovery.lost_cloud
        self.entry: Entry | None = None
        if recovery.backup is not None:
            self._learn_key_set(recovery.backup.read_topology().key_set)
            self._learn_key_set(recovery.key_set or self._key_set)
        self._required_sets: tuple[frozenset[str], ...] = (context.witnesses.members,)
        super().__init__(context, ballot)

    def _get_key_set(self) -> KeySet:
        return self._key_set

    def _learn_key_set(self, key_set: KeySet) -> None:
        if key_set.generation > self._key_set.generation and is_key_set_valid(self._context.anchor, key_set):
            self._key_set = key_set

    def _is_reply_decisive(self, answered: set[str], admitted: set[str]) -> bool:
        return True

    def _record_header(self, signed: SignedHeader) -> bool:
        self._learn_key_set(signed.key_set)
        return super()._record_header(signed)

    def _count_clouds(self, peers: Collection[Status]) -> int:
        return CLOUD_NODE_COUNT if peers and self._lost_cloud is not None else 1 + len(peers)

    def _is_quorum(self, cloud_count: int, answered: set[str], admitted: set[str]) -> bool:
        return cloud_count >= 2 and all(
            has_quorum(answered, members - self._lost)
            and (cloud_count == CLOUD_NODE_COUNT or has_half(admitted, members))
            for members in self._required_sets
        )

    def _can_admit(self) -> bool:
        return self._lost_cloud is not None and self._is_witnessing()

    def _is_slot_decided(self, copy_count: int) -> bool:
        """Without the lost cloud node, the next ballot needs a quorum of admitted witnesses."""
        if self._lost_cloud is None:
            return super()._is_slot_decided(copy_count)
        admitted = self._admitted_acceptors
        return copy_count >= 2 and self._is_quorum(CLOUD_NODE_COUNT, admitted, admitted)

    def _finish_phase_1(self, acceptors: Mapping[int, Status]) -> bool:
        """The result is not kept: with three cloud nodes in the quorum, each decision needs all their
        states."""
        return self._check_promises(acceptors) is not None

    def _get_slot_witnesses(self) -> tuple[bytes, ...]:
        return tuple(map(encode_members, self._required_sets))

    def _become_ready(self) -> bool:
        if not self._storage.is_started:
            raise InputError(NO_LOG_REASON)
        self.propose(*self._build_content(self._storage.snapshot, self._storage.committed.index + 1, False))
        self.entry = self._storage.accepted
        return True

    def _build_content(self, base: Snapshot, index: int, has_full_quorum: bool) -> EntryContent:
        reader = self._context.reader.copy_with_snapshot(base, index)
        record, parts = self._recovery.build_entry(reader, self._key_set, has_full_quorum)
        return record, reader.complete_changes(record, parts)

    def _describe_shortfall(self, survivors: frozenset[str]) -> str | None:
        answer_count, quorum_size = len(survivors & self._acceptors), get_quorum_size(len(survivors))
        if answer_count >= quorum_size:
            return None
        return f"{answer_count} of {len(survivors)} gateways answered; {quorum_size} are required"

    def get_wait_reason(self, timeout_ticks: int) -> str | None:
        for members in self._required_sets:
            if reason := self._describe_shortfall(members - self._lost):
                return reason
        if self._is_quorum(self._cloud_count, self._acceptors, self._admitted_acceptors):
            return super().get_wait_reason(timeout_ticks)
        return (
            f"{self._cloud_count} of 3 cloud nodes answered; {self._ALL_CLOUDS_CAUSE} requires all three "
            "cloud nodes"
        )
