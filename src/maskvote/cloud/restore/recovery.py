"""Commits the two commands that need a recovery ballot: an override, and a restore after disk loss."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from statistics import median_low
from typing import cast

import msgspec

from maskvote.cloud.commands.apply import (
    PreparedCommand,
    build_command_change,
    build_command_parts,
    build_command_record,
)
from maskvote.cloud.commands.nodes import adopt_cloud_registry
from maskvote.cloud.commands.restore import build_recovered_releases
from maskvote.cloud.reports.catch_up import CatchUp
from maskvote.cloud.reports.pending_reports import PENDING_REPORTS_PART, PendingReports, get_pending_reports
from maskvote.cloud.restore.revocation_adoption import adopt_revocations, amend_state, select_revocations
from maskvote.cloud.rounds.proposer import DoneCallback
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.command_index import find_command_index
from maskvote.cloud.state.operators import CloudRegistry, Operator
from maskvote.cloud.state.records import encode_change
from maskvote.cloud.state.version_change import build_version_change
from maskvote.cloud.state.waits import WakeEvidence
from maskvote.consensus.backup import VerifiedBackup
from maskvote.consensus.log import QuorumLog
from maskvote.consensus.reader import LogReader
from maskvote.consensus.recovery import EntryContent, Recovery
from maskvote.errors import InputError, StalledError
from maskvote.protocol.backhaul_messages import GatewayState, RestoreNotice
from maskvote.protocol.config import CloudConfig
from maskvote.protocol.entries import decode_record
from maskvote.protocol.incarnations import Incarnation, IncarnationRequiredError
from maskvote.protocol.keys import (
    Identity,
    KeySet,
    TrustAnchor,
    get_cloud_name,
    get_gateway_name,
    parse_node_name,
)
from maskvote.protocol.registry import NodeRecord, Topology
from maskvote.protocol.revocation_messages import RevocationsRequest, SignedRevocations
from maskvote.protocol.versions import Version
from maskvote.runtime.host import Callback, Host, Timer

# A restore leaves its backup in memory for this long, for its certificate or for an override of lost nodes.
BACKUP_RETENTION_S = 3600.0
POLL_INTERVAL_S = 0.02
RESTORED_VERSION_ARGUMENT, REVOCATION_INDEX_ARGUMENT = "restored_version", "revocation_index"
PARTIAL_QUORUM_ARGUMENT = "is_quorum_partial"


def _has_command_id(command_id: str, record: bytes) -> bool:
    command = decode_record(record).command
    return command is not None and command.command_id == command_id


class Recoverer:
    """`peers` has the identities of this node and its sessions. `check_sessions` ends unauthorized ones."""

    def __init__(
        self,
        host: Host,
        config: CloudConfig,
        anchor: TrustAnchor,
        state: ClusterState,
        peers: Mapping[str, Identity],
        check_sessions: Callback,
        genesis_gateways: Sequence[NodeRecord],
        catch_up: CatchUp,
    ) -> None:
        self._catch_up = catch_up
        self._select_revocations = partial(select_revocations, genesis_gateways=genesis_gateways)
        self._host, self._config, self._anchor, self._state = host, config, anchor, state
        self._log, self._peers, self._check_sessions = state.log, peers, check_sessions
        self._unused_backup: VerifiedBackup | None = None
        # An override continues the restore of that backup, with these two.
        self._last_restore, self.unused_pages_hash = commands.RecordRecovery(0), b""
        self._retention_timer: Timer | None = None
        self._revocations: dict[int, SignedRevocations] = {}  # by gateway
        self._replaced_key: tuple[int, int] | None = None
        self._saved_gateways: Sequence[NodeRecord] = ()
        self._listed_gateways: Sequence[NodeRecord] = ()
        self._refused_gateways: set[str] = set()  # during the latest request
        self.request_peers: set[str] = set()  # with a session since the latest request started
        self.gateway_states: dict[int, GatewayState] = {}  # by connected gateway

    def submit_request(
        self,
        operator: Operator,
        request: commands.CommandRequest,
        backup: VerifiedBackup | None,
        timeout_s: float,
        on_done: DoneCallback,
        incarnation: Incarnation | None = None,
        pages_hash: bytes = b"",
        on_start: Callback | None = None,
    ) -> None:
        """Commit a RevokeGateways, or a RecordRecovery with its `backup` and the hash of that one's pages.

        `on_done` gets the index of the entry with the request's ID, an InputError or a StalledError. For a
        restore without a sufficient `incarnation`, it gets an IncarnationRequiredError.
        `on_start` runs unless the request is repeated, or what this node knows already refuses it.
        """
        deadline_s, is_refused = self._host.clock.get_time_s() + timeout_s, False
        command = request.command
        restore = command if isinstance(command, commands.RecordRecovery) else self._last_restore

        def finish_request(result: int | Exception) -> None:
            if (index := self.find_entry_index(request.command_id)) is not None:
                self._retain_backup(None)
                self._await_second_node(index, deadline_s, on_done)
            else:
                if backup is not None and isinstance(result, StalledError | IncarnationRequiredError):
                    self._retain_backup(backup)
                    self._last_restore, self.unused_pages_hash = restore, pages_hash
                on_done(result)
            self._check_sessions()

        def finish_ballot(result: int | Exception) -> None:
            nonlocal is_refused
            is_refused = isinstance(result, InputError)
            if result == self._log.incarnation_counter and get_pending_reports(self._state) is None:
                self._catch_up.mark_complete()  # The restored backup has no reports.
            finish_request(result)

        def announce_start() -> None:
            if is_refused:
                return
            if backup is not None:
                peers = [get_cloud_name(index) for index in self._log.get_peer_commit_indexes()]
                self._host.broadcast(peers, RestoreNotice(backup.snapshot.head.hash))
            if on_start is not None:
                on_start()

        if (index := self.find_entry_index(request.command_id)) is not None:
            finish_request(index)
            return
        lost = command.gateways if isinstance(command, commands.RevokeGateways) else ()
        if restored := backup or self.find_unused_backup():
            self._revocations, self._listed_gateways, self._replaced_key = {}, (), None
            self._refused_gateways, self.request_peers = set(), set(self._peers)
            self._saved_gateways = restored.read_topology().gateways
            gateways = [name for name in self._peers if name.startswith("gateway-")]
            self._host.broadcast(gateways, RevocationsRequest())
        clouds = restore.clouds
        pending = PendingReports(
            self.unused_pages_hash if backup is None else pages_hash,
            head_hash=restored.snapshot.head.hash if restored else b"",
        )
        recovery = Recovery(
            partial(self._build_entry, operator, request, clouds, pending),
            frozenset(map(get_gateway_name, lost)),
            restored,
            restore.key_set or (clouds.key_set if clouds else None),
            partial(_has_command_id, request.command_id),
            command.cloud if isinstance(command, commands.OverrideCloudNode) else None,
            incarnation,
            self._refused_gateways,
        )
        self._log.start_recovery(recovery, timeout_s, finish_ballot)
        self._host.call_after_sync(announce_start)  # An immediate result is queued before it.
        if self._log.is_restoring:
            self._check_sessions()

    def authorize_gateway(self, identity: Identity) -> bool:
        """Return whether the running restore accepts this key, and record a refusal for its wait reason."""
        if is_replaced := self.is_replaced(identity):
            self._refused_gateways.add(identity.name)
        return not is_replaced

    def is_replaced(self, identity: Identity) -> bool:
        """Whether the restore knows a later key of this gateway. The old one has missed every entry since."""
        index = parse_node_name(identity.name)[1]
        named = self._replaced_key
        return (named is not None and named[0] == index and identity.generation < named[1]) or any(
            index < len(records) and identity.generation < records[index].generation
            for records in (self._saved_gateways, self._listed_gateways)
        )

    def update_replaced_key(self) -> None:
        """The witnesses of a replacement may have only its header, since its list follows the commit."""
        if self._log.is_restoring and (key := self._log.replaced_key) != self._replaced_key:
            self._replaced_key = key
            self._check_sessions()

    def handle_notice(self, notice: RestoreNotice) -> None:
        if self._unused_backup is not None and self._unused_backup.snapshot.head.hash != notice.head_hash:
            self._retain_backup(None)

    def find_unused_backup(self) -> VerifiedBackup | None:
        backup = self._unused_backup
        return (
            backup if backup and (not self._log.is_caught_up or self._log.has_lost_entries(backup)) else None
        )

    def handle_connect(self, gateway: str) -> None:
        """A session keeps its order, so each gateway's list arrives before its answer to the ballot."""
        if self._log.is_restoring:
            self._host.send(gateway, RevocationsRequest())

    def handle_revocations(self, gateway: int, offered: SignedRevocations) -> None:
        held, offers = self._revocations.get(gateway, offered), self._revocations.values()
        # The holder of a replaced key may connect during a restore, and must not displace the true list.
        if not (self._log.is_restoring and offered.is_valid(self._anchor)) or held.rank > offered.rank:
            return
        is_new, self._revocations[gateway] = offered not in offers, offered
        if is_new:
            key_set = max(offers, key=lambda offer: offer.rank).key_set
            self._listed_gateways = self._select_revocations(key_set, offers, len(self._peers))[1].gateways
            self._check_sessions()

    def find_entry_index(self, command_id: str) -> int | None:
        return find_command_index(self._state, command_id)

    def record_gateway_state(self, gateway: int, message: GatewayState) -> None:
        self.gateway_states[gateway] = message

    def _get_wake_evidence(self, state: ClusterState) -> WakeEvidence:
        """A gateway with an empty disk reports 0. A minority of lying gateways cannot decide the median."""
        sleeps_s = [report.max_sleep_s for report in self.gateway_states.values() if report.max_sleep_s]
        return WakeEvidence(
            lost_sleep_s=median_low(sleeps_s) if sleeps_s else state.cohort.plan.max_sleep_s,
            get_radio_use=lambda: {index: report.radio_use for index, report in self.gateway_states.items()},
        )

    def _await_second_node(self, index: int, deadline_s: float, on_done: DoneCallback) -> None:
        """No ordinary ballot could recover the entry, so a second node must know that it is committed."""
        if max(self._log.get_peer_commit_indexes().values(), default=0) >= index:
            self._host.call_after_sync(partial(on_done, index))
        elif self._host.clock.get_time_s() >= deadline_s:
            on_done(StalledError(f"entry {index} is committed, but no second cloud node has confirmed it"))
        else:
            self._host.clock.call_later(
                POLL_INTERVAL_S, partial(self._await_second_node, index, deadline_s, on_done)
            )

    def _retain_backup(self, backup: VerifiedBackup | None) -> None:
        self._unused_backup = backup
        if self._retention_timer is not None:
            self._retention_timer.cancel()
        if backup is not None:
            self._retention_timer = self._host.clock.call_later(
                BACKUP_RETENTION_S, partial(self._retain_backup, None)
            )

    def _build_entry(
        self,
        operator: Operator,
        request: commands.CommandRequest,
        clouds: CloudRegistry | None,
        pending: PendingReports,
        reader: LogReader,
        key_set: KeySet,
        has_full_quorum: bool,
    ) -> EntryContent:
        state, now_s = ClusterState(cast(QuorumLog, reader)), self._host.schedule_clock.get_time_s()
        if not reader.needs_new_version:
            change = build_command_change(state, self._anchor, operator, request, now_s)
            return encode_change(state, change, now_s)
        command = request.command
        pending = msgspec.structs.replace(pending, sensor_count=state.next_fleet.sensor_count)
        lost = command.gateways if isinstance(command, commands.RevokeGateways) else ()
        gateway_count = len(self._revocations.keys() | self.gateway_states.keys())
        list_index, listed = self._select_revocations(key_set, self._revocations.values(), gateway_count)
        is_partial = bool(lost) or not has_full_quorum or listed.may_lack_entry(reader.commit_index)
        adopted = adopt_revocations(state, list_index, listed, operator, self._peers, lost, is_partial)
        state = amend_state(state, adopted)
        if lost:  # The backup lacks those that were added after it, and the list may have revoked others.
            enrolled = tuple(index for index in state.topology.list_enrolled_gateways() if index in lost)
            command = commands.RevokeGateways(enrolled)
        record = build_command_record(operator, request)
        arguments = {RESTORED_VERSION_ARGUMENT: state.version.number, REVOCATION_INDEX_ARGUMENT: list_index}
        arguments |= {PARTIAL_QUORUM_ARGUMENT: True} if is_partial else {}
        record = msgspec.structs.replace(record, arguments=record.arguments | arguments)
        prepared = PreparedCommand(record, partial(build_command_parts, anchor=self._anchor, command=command))
        change = build_command_change(state, self._anchor, operator, request, now_s, True, prepared)
        evidence = self._get_wake_evidence(state)
        version_parts = build_version_change(state, now_s, has_release=True, evidence=evidence).parts
        topology, version = change.parts["topology"], version_parts["version"]
        assert isinstance(topology, Topology) and isinstance(version, Version)
        topology = adopt_cloud_registry(topology, self._anchor, clouds)
        topology = self._adopt_key_set(topology, key_set)
        self._require_current_keys(topology)
        parts = {
            **adopted,
            **change.parts,
            **version_parts,
            **build_recovered_releases(state, version.number),
        }
        parts["topology"] = topology
        if pending.pages_hash or reader.has_part(PENDING_REPORTS_PART):
            parts[PENDING_REPORTS_PART] = pending
        return encode_change(state, replace(change, parts=parts), now_s)

    def _require_current_keys(self, topology: Topology) -> None:
        """Refuse to enroll a cloud key whose successor is running. Only the root key signs a key set."""
        # _adopt_key_set copies a running node's generation, also if that is later than the key set.
        is_key_set_stale = sum(record.generation for record in topology.clouds) > topology.key_set.generation
        for index, record in enumerate(topology.clouds):
            peer = self._peers.get(get_cloud_name(index))
            if peer is not None and (
                peer.is_enrolled_after(record.generation)
                or (is_key_set_stale and peer.public_key != topology.key_set.public_keys[index])
            ):
                raise InputError(
                    f"{peer.name} runs with key generation {peer.generation}, but the restore would enroll "
                    "a replaced key of that node again. Repeat `maskvote restore` with a "
                    "credential that has been used since the replacement, or with --authority DIR and that "
                    "node's address in `api_addresses` of operator.toml"
                )

    def _adopt_key_set(self, topology: Topology, key_set: KeySet) -> Topology:
        """Enroll the cloud keys that are newer than both the backup and the operator's record."""
        if key_set.generation <= topology.key_set.generation:
            return topology
        records = list(topology.clouds)
        peers = [self._peers.get(get_cloud_name(index)) for index in range(len(records))]
        # An overridden node comes last: the key set's generation is the sum of the nodes'.
        for index in sorted(range(len(records)), key=lambda index: peers[index] is None):
            record, peer = records[index], peers[index]
            if key_set.public_keys[index] != topology.key_set.public_keys[index]:
                unassigned_count = key_set.generation - sum(other.generation for other in records)
                generation = record.generation + unassigned_count if peer is None else peer.generation
                records[index] = msgspec.structs.replace(
                    record,
                    generation=max(generation, record.generation + 1),
                    address=record.address if peer is None else self._config.cloud_addresses[index],
                    public_key=key_set.public_keys[index],
                )
        return msgspec.structs.replace(topology, clouds=tuple(records), key_set=key_set)
