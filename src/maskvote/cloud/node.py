"""The cloud node's state machine: it joins the quorum log, the coordinator and the gateways' sessions."""

import bisect
import logging
import math
from collections import ChainMap, Counter
from functools import partial
from typing import Any

import msgspec

from maskvote.cloud.commands.open_labels import OpenLabelMigration
from maskvote.cloud.commands.retraining import Retrainer
from maskvote.cloud.commands.upgrade import require_upgraded_nodes
from maskvote.cloud.dispatch.service import DispatchService
from maskvote.cloud.field.service import FieldCoordinator
from maskvote.cloud.gateways.certifier import Certifier
from maskvote.cloud.gateways.counted_votes import find_latest_round
from maskvote.cloud.gateways.fan_out import FanOut
from maskvote.cloud.gateways.gateway_session import GatewaySession
from maskvote.cloud.gateways.publisher import PREPARATION_DELAY_S, Publisher, precompute_round
from maskvote.cloud.gateways.relay import Relay
from maskvote.cloud.gateways.revocations import RevocationPublisher
from maskvote.cloud.gateways.round_deadline import find_announced_deadline
from maskvote.cloud.reports.service import ReportMessage, ReportService
from maskvote.cloud.restore.recovery import Recoverer
from maskvote.cloud.restore.release_adoption import ReleaseAdopter
from maskvote.cloud.restore.report_restorer import ReportRestorer
from maskvote.cloud.rounds.coordinator import Coordinator, Phase
from maskvote.cloud.rounds.gateway_watchdog import GatewayWatchdog
from maskvote.cloud.rounds.heartbeats import HeartbeatMonitor
from maskvote.cloud.rounds.pauses import PauseTracker
from maskvote.cloud.rounds.proposer import ChangeBuilder, DoneCallback, NotLeaderError, Proposer
from maskvote.cloud.rounds.releaser import Releaser
from maskvote.cloud.rounds.stalls import STALL_TABLE, StallRegister
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import Command, FinalizeUpgrade
from maskvote.cloud.state.migration import upgrade_parts
from maskvote.cloud.state.pair_keys import get_sealed_keys, list_gateways_without_keys
from maskvote.cloud.state.revocation_codec import read_genesis_gateways
from maskvote.cloud.state.version_archive import archive_versions
from maskvote.cloud.state.waits import WakeEvidence
from maskvote.consensus.log import QuorumLog
from maskvote.consensus.storage import LOG_TABLES
from maskvote.errors import StorageError
from maskvote.model.specification import compute_specification_hash
from maskvote.protocol import backhaul_messages as messages
from maskvote.protocol.attestations import CloudKeyAttestations
from maskvote.protocol.config import CloudConfig
from maskvote.protocol.entries import decode_record, is_routine_record
from maskvote.protocol.keys import CLOUD_NODE_COUNT, Identity, get_cloud_name, parse_node_name
from maskvote.protocol.log_messages import Accept, WitnessAccepted
from maskvote.protocol.registry import CloudDirectory, NodeRecord
from maskvote.protocol.report_backhaul import CatchUpMessage, ReplicationMessage
from maskvote.protocol.revocation_messages import RevocationsReceipt, SignedRevocations
from maskvote.runtime.credentials import Credentials
from maskvote.runtime.duty_cycle_announcer import DutyCycleAnnouncer
from maskvote.runtime.host import Host
from maskvote.runtime.scrubbing import start_scrubbing

__all__ = ["CloudNode", "NotLeaderError", "RoundStatus"]

logger = logging.getLogger(__name__)

# A follower first relays the new version to the gateways. After a round, it prepares when the leader does.
FAILOVER_PREPARATION_DELAY_S = 1.0

# They copy the reports between cloud nodes. They depend on each other's order, but not on the log's messages.
CopyMessage = ReplicationMessage | CatchUpMessage


class RoundStatus(msgspec.Struct, frozen=True):
    """One node's view. Only the leader knows the phases other than the first two."""

    round_number: int
    attempt: int
    deadline_s: float
    phase: Phase
    wait_reason: str | None
    is_delayed: bool
    ready_gateways: list[int]
    connected_gateways: list[int]
    connected_clouds: list[int]
    radio_use: dict[int, messages.RadioUse]
    gateway_versions: dict[int, int]
    unreachable_partners: dict[int, tuple[int, ...]]  # by gateway


class CloudNode:
    def __init__(
        self,
        host: Host,
        config: CloudConfig,
        credentials: Credentials,
        genesis: bytes,
    ) -> None:
        self.holds_fleet_secret, self._cloud_directory = False, CloudDirectory(config.cloud_addresses)
        self.host, self.index, self._config = host, credentials.index, config
        self.anchor, self.genesis, signing_key = credentials.anchor, genesis, credentials.signing_key
        self.log = QuorumLog(
            host,
            self.index,
            self.anchor,
            signing_key,
            genesis,
            config.election_timeout_s,
            self._handle_log_change,
            lambda gateways, request: self._fan_out.broadcast_request(gateways, request),
            upgrade_parts,
            self._must_keep_record,
            archive_versions,
            is_routine_record,
        )
        self._peers: dict[str, Identity] = {}
        self._gateway_identities: dict[Identity, None] = {}  # of all sessions since the boot, until refused
        self._closed_session_counts: Counter[str] = Counter()  # by peer
        self._attestations = CloudKeyAttestations()
        self._relay = Relay(host, self._peers)
        self._fan_out: FanOut = FanOut(host, config, self.index, self._can_relay, self._get_update_duration_s)
        self.state = ClusterState(self.log)
        compute_specification_hash(self.state.parameters.settings)  # It refuses constants that differ.
        host.versions.activate_version(self.state.cluster_version)
        self._duty_cycle_announcer = DutyCycleAnnouncer(host, self._peers)
        self._announce_duty_cycle()
        self._stalls = StallRegister(host, self.state)
        self._pauses = PauseTracker(host, self.state)
        self._certifier = Certifier(host, self.state, self.index, self.anchor.cluster_id, signing_key)
        self._publisher: Publisher = Publisher(
            host,
            credentials.identity.name,
            self.state,
            self._certifier,
            self._fan_out,
            lambda: self._coordinator.get_schedule(),
            lambda gateway: self._coordinator.handle_available(gateway),
        )
        self._coordinator: Coordinator = Coordinator(
            host, config, self.state, self._publisher, self._stalls, lambda: self._proposer.advance_log()
        )
        self.reports = ReportService(host, self.state, credentials)
        self._proposer: Proposer = Proposer(
            host, self.state, self._coordinator, self._publisher, self.reports.clock.get_precise_time_s
        )
        self.field = FieldCoordinator(host, self.state, self._proposer, credentials, self.reports)
        self.reports.prioritize_labelled_sensors(self.field.deriver.labels.get_latest_entries)
        self.dispatch = DispatchService(host, self.state, self._proposer, self.reports, self.field)
        self._heartbeats = HeartbeatMonitor(host.clock, self.log.suspect_peer)
        self._open_labels = OpenLabelMigration(host, self.state, self._proposer, self.reports.clock)
        self.retrainer = Retrainer(
            host, self.state, self._proposer, self.reports.clock, self.field, self.get_wake_evidence
        )
        self.releaser = Releaser(host, self.state, self._proposer, self._stalls)
        self._adopter = ReleaseAdopter(
            host, self.anchor, self.state, self._proposer, self._publisher.sessions
        )
        self._watchdog = GatewayWatchdog(
            host, config.election_timeout_s, self.state, self._publisher, self._coordinator
        )
        genesis_gateways = read_genesis_gateways(genesis)
        self.revocations = RevocationPublisher(
            host, credentials, self.state, self._publisher.sessions, genesis_gateways
        )
        self.identities = identities = ChainMap(
            self._peers, {credentials.identity.name: credentials.identity}
        )
        self.recoverer = Recoverer(
            host,
            config,
            self.anchor,
            self.state,
            identities,
            self._apply_topology,
            genesis_gateways,
            self.reports.catch_up,
        )
        self.report_restorer = ReportRestorer(host, self.state, self._proposer, self.reports)
        self._applied_topology = b"", False  # the part's hash, and `log.is_started`
        self._announced_index = self.log.commit_index
        self._was_leader = self._has_log_changed = False

    @property
    def pause_end_s(self) -> float:
        return self._pauses.end_s

    def start(self) -> None:
        self.log.start()
        self._watchdog.start()
        self.reports.start()
        self.report_restorer.start()
        self.field.calibrator.run_check()
        self.field.stages.run_check()
        self._open_labels.run_check()
        self.retrainer.run_check()
        start_scrubbing(self.host, self._repair_row)
        self._handle_log_change()
        self._apply_log_change()

    def stop(self) -> None:
        """Call before a requested exit, so that the gateways need not repeat any contact."""
        self.reports.contacts.buffer.write_all_rows()
        self.host.flush()

    def _repair_row(self, table: str, key: int) -> None:
        if table in LOG_TABLES:
            self.log.repair_row(table, key)
        elif table == STALL_TABLE:
            self._stalls.write_row()
        else:
            self.reports.repair_row(table, key)
            self.field.repair_row(table, key)
            self.report_restorer.repair_row(table, key)

    def _must_keep_record(self, data: bytes) -> bool:
        """The latest round stays too, since `districts list` shows its figures throughout a pause."""
        record = decode_record(data)
        return record.is_permanent() or (
            record.round is not None and record.version_number == find_latest_round(self.state)
        )

    def is_authorized(self, identity: Identity) -> bool:
        if self.log.is_restoring and identity.name.startswith("gateway-"):
            return self.recoverer.authorize_gateway(identity)
        # The lost log may have enrolled any gateway, and a refused one would redial too late for a restore.
        if not (self.log.is_started or identity.is_provisional) and identity.name.startswith("gateway-"):
            return True
        topology = self.state.topology
        if identity.name.startswith("gateway-"):
            return topology.is_authorized(identity)
        return identity.name != get_cloud_name(self.index) and (
            topology.is_authorized(identity)
            or self._attestations.is_attested(identity, topology.clouds, topology.list_enrolled_gateways())
        )

    def get_peer_identity(self, peer: str) -> Identity | None:
        return self._peers.get(peer)

    def handle_connect(self, identity: Identity) -> None:
        self._peers[identity.name] = identity
        self._send_cloud_addresses([identity.name])
        role, index = parse_node_name(identity.name)
        if role == "gateway":
            self._gateway_identities[identity] = None
            self._duty_cycle_announcer.handle_connect(identity.name)
            self.field.calibrator.connected_gateways.add(index)
            self._publisher.sessions[index] = GatewaySession(identity.name, identity.generation)
            self.recoverer.request_peers.add(identity.name)
            self.recoverer.handle_connect(identity.name)
        else:
            self._certifier.handle_connect(identity.name)
            self._stalls.handle_connect(identity.name)
            self._heartbeats.forget_peer(identity.name)
        self.log.handle_connect(identity.name)
        self.reports.handle_connect(identity.name)
        self._apply_log_change()

    def handle_disconnect(self, peer: str) -> None:
        self._peers.pop(peer, None)
        self._closed_session_counts[peer] += 1
        self._fan_out.handle_disconnect(peer)
        self._relay.handle_disconnect(peer)
        self.reports.handle_disconnect(peer)
        self.log.handle_disconnect(peer)
        self._apply_log_change()
        role, index = parse_node_name(peer)
        if role == "gateway" and self._publisher.sessions.pop(index, None) is not None:
            self._publisher.commit_window.remove_gateway(index)
            self._coordinator.handle_disconnect(index)
            self.field.calibrator.connected_gateways.discard(index)
            self.recoverer.gateway_states.pop(index, None)
            self.revocations.handle_disconnect(index)

    def handle_message(self, peer: str, message: Any, is_relayed: bool = False) -> None:
        if peer not in self._peers:
            return
        role, index = parse_node_name(peer)
        if role == "gateway":
            is_kept = isinstance(message, messages.TallyReport) and self._coordinator.keep_tally(
                index, message
            )
            if (self._is_reply_for_peer(message) and self._relay.forward_reply(peer, message)) or is_kept:
                return
            if not is_relayed:
                self._watchdog.record_message(peer, message)
        match message:
            case messages.SummaryReport() | messages.TallyReport():
                self._coordinator.handle_report(index, message)
            case messages.CloudAddresses():
                self._attestations.set_records(peer, message.clouds)
                if role == "cloud":
                    self._cloud_directory.update_addresses(message.clouds)
                    self._set_dial_targets()
            case messages.EarlySummaries():
                self._coordinator.handle_summaries(message)
                self._publisher.prepare_succession()
            case messages.RestoreNotice():
                self.recoverer.handle_notice(message)
            case messages.StallReport():
                self._stalls.handle_report(message)
            case messages.Heartbeat():
                self._heartbeats.handle_heartbeat(peer, message)
            case messages.CommitNotice():
                self._publisher.commit_window.handle_notice(message)
            case messages.RoundSchedule():
                self._publisher.handle_schedule(index, message)
            case messages.GatewayState():
                self.recoverer.record_gateway_state(index, message)
                self._publisher.handle_state(index, message)
                self.revocations.update_gateway(index)
                self._adopter.request_releases([self._publisher.sessions[index]])
            case RevocationsReceipt():
                self.revocations.handle_receipt(index, message)
            case SignedRevocations():
                self.recoverer.handle_revocations(index, message)
            case messages.ReleaseOffer():
                self._adopter.handle_offer(index, message.release, message.staged_number)
            case messages.DownloadProgress():
                self.host.record_partial_read(peer)
            case messages.LineProbeReceipt():
                self._watchdog.prober.handle_receipt(index)
            case messages.RadioReport():
                if (session := self._publisher.sessions[index]).state is not None:
                    session.state = msgspec.structs.replace(session.state, radio_use=message.radio_use)
            case messages.UncountedVotes():
                self._proposer.add_uncounted_votes(peer, message.votes)
            case messages.VersionSignature():
                self._certifier.add_signature(index, message)
                self._publisher.publish_state()
            case Accept():
                self.log.handle_message(peer, message)
                self._certifier.sign_proposal(peer, message.entry)
            case messages.RelayRequests():
                self._relay.forward_requests(peer, message)
            case messages.RelayReplies():
                for gateway, reply in self._fan_out.accept_replies(peer, message, self._peers):
                    self._handle_relayed_reply(gateway, reply)
            case _ if isinstance(message, CopyMessage):
                deliver = partial(
                    self._deliver_copy_message, peer, self._closed_session_counts[peer], message
                )
                self.host.background.call_in_order(deliver)
            case _ if isinstance(message, ReportMessage):
                self.reports.handle_message(peer, message)
            case _:
                commit_index = self.log.commit_index
                self.log.handle_message(peer, message)
                self.recoverer.update_replaced_key()
                if role == "gateway" and self.log.commit_index != commit_index:
                    self.host.flush()  # The peers sign while the other witnesses' replies are read.
        self._apply_log_change()

    def submit_change(self, build: ChangeBuilder, on_done: DoneCallback) -> None:
        """Commit `build(state)` when the log is free. `on_done` gets its index, or the error."""
        self._apply_log_change()
        self._proposer.submit_change(build, on_done)

    def get_wake_evidence(self, precedes_contacts: bool = False) -> WakeEvidence:
        time_s = self.reports.clock.get_time_s()
        return WakeEvidence(time_s, precedes_contacts, get_radio_use=self._publisher.get_radio_use)

    def check_command(self, command: Command) -> None:
        """Raise InputError if the leader's sessions forbid `command`. Call it in the change's builder."""
        if isinstance(command, FinalizeUpgrade) and command.cluster_version > self.state.cluster_version:
            require_upgraded_nodes(self.host.versions, self._peers, command.cluster_version)

    def learn_cloud_addresses(self, records: tuple[NodeRecord, ...]) -> None:
        """After the loss of all disks, only the backup or the operator knows where a node has moved."""
        self._cloud_directory.update_addresses(records)
        self._set_dial_targets()
        self.host.broadcast(list(self._peers), messages.CloudAddresses(records))

    def prepare_round(self) -> None:
        """Prepare the open round now, for a simulator whose clock reaches the deadline before the timer."""
        self._publisher.prepare_round()

    def has_pending_updates(self) -> bool:
        return self._publisher.has_pending_updates()

    def is_delayed_without_votes(self) -> bool:
        return self._coordinator.is_delayed_without_votes()

    def list_keyless_gateways(self) -> list[int]:
        """Return the gateways that lack sensor keys, also because their own key is newer than a restored
        log."""
        if not self.log.is_caught_up:
            return []
        sessions = self._publisher.sessions.items()
        unknown = [
            index
            for index, session in sessions
            if not get_sealed_keys(self.state, index, session.generation).sealed_secret
        ]
        return sorted({*unknown, *list_gateways_without_keys(self.state)})

    def get_status(self) -> RoundStatus:
        coordinator, version, sessions = self._coordinator, self.state.version, self._publisher.sessions
        wait_reason = self.log.get_wait_reason()
        phase: Phase = "no_leader" if self.log.leader_index in (None, self.index) else "follower"
        if self.log.is_leader:
            phase = coordinator.get_phase()
            if phase == "delayed":
                wait_reason = coordinator.delay_reason
            elif wait_reason is None and self._certifier.certified is None:
                wait_reason = f"version {version.number} lacks the signature of a second cloud node"
        elif wait_reason is None and (delay := self._stalls.get_delay()) and not self.state.is_paused:
            wait_reason = delay.reason
        states = {index: session.state for index, session in sorted(sessions.items()) if session.state}
        announced = find_announced_deadline(self.host, self.state, self._publisher.list_deadlines())
        return RoundStatus(
            version.number + 1,
            coordinator.attempt if self.log.is_leader else announced.attempt if announced else 0,
            self.host.schedule_clock.get_time_s() + coordinator.estimate_remaining_s(),
            phase,
            wait_reason,
            phase == "delayed",
            [index for index, state in states.items() if state.is_serving],
            sorted(sessions),
            [index for index in range(CLOUD_NODE_COUNT) if get_cloud_name(index) in self._peers],
            {index: state.radio_use for index, state in states.items()},
            {index: state.version_number for index, state in states.items()},
            {index: state.unreachable_partners for index, state in states.items()},
        )

    def _deliver_copy_message(self, peer: str, closed_session_count: int, message: CopyMessage) -> None:
        """A session that has ended meanwhile loses its deferred messages, which are a suffix of them."""
        if closed_session_count == self._closed_session_counts[peer]:
            self.reports.handle_message(peer, message)

    def _prepare_failover(self) -> None:
        """In a large fleet a follower prepares the round too, which shortens a failover."""
        is_large = len(self._publisher.sessions) >= self._config.relay_min_gateway_count
        if is_large and self.log.is_caught_up and self.state.version.is_training:
            precompute_round(self.state)

    def _can_relay(self, follower: str) -> bool:
        return (
            len(self._publisher.sessions) >= self._config.relay_min_gateway_count
            and self.log.is_leader
            and self.log.is_peer_live(follower)
        )

    def _get_update_duration_s(self, gateway: str) -> float:
        session = self._publisher.sessions.get(parse_node_name(gateway)[1])
        return math.inf if session is None else session.update_duration_s

    def _is_reply_for_peer(self, message: object) -> bool:
        if isinstance(message, WitnessAccepted):
            return message.ballot.node != self.index
        return isinstance(message, (messages.SummaryReport, messages.TallyReport)) and not self.log.is_leader

    def _handle_relayed_reply(self, gateway: str, reply: messages.RelayableReply) -> None:
        try:
            self.handle_message(gateway, reply, is_relayed=True)
        except StorageError:
            raise
        except Exception:  # As on its own session: a gateway may lie, and must not be able to stop this node.
            logger.exception("cannot handle %s from %s", type(reply).__name__, gateway)
            self.host.counters["rejected_failed_message"] += 1
            self.host.transport.disconnect(gateway)

    def _handle_log_change(self) -> None:
        """Stop leading at once, but do the rest outside the log's call stack, after the current event."""
        if not self.log.is_leader and self._was_leader:
            self._was_leader = False
            self._fan_out.drop_requests()
            self._coordinator.reset_round()
            self._publisher.publish_state()
        self._proposer.settle_proposal()
        if not self._has_log_changed:
            self._has_log_changed = True
            self.host.clock.call_later(0, self._apply_log_change)

    def _apply_log_change(self) -> None:
        if not self._has_log_changed:
            return
        self._has_log_changed = False
        is_new_version = self.host.versions.activate_version(self.state.cluster_version)
        indexes = self.log.list_indexes()
        for index in indexes[bisect.bisect(indexes, self._announced_index) :]:
            if (record := self.log.get_intact_record(index)) is not None:
                self._announce_entry(index, record)
        if self._announced_index < self.log.commit_index and not self.log.is_leader:
            background = self.host.background
            delay_s = PREPARATION_DELAY_S if background.is_suspended else FAILOVER_PREPARATION_DELAY_S
            background.call_later(delay_s, self._prepare_failover)
        self._announced_index = self.log.commit_index
        if self.log.is_leader and not self._was_leader:
            self.host.record_event("leader_ready", index=self.index)
        self._was_leader = self.log.is_leader
        self._pauses.handle_log_change()
        if is_new_version or self._applied_topology != (
            self.log.get_part_hash("topology"),
            self.log.is_started,
        ):
            self._apply_topology()
        self._announce_duty_cycle()
        self._certifier.sign_version()
        self._coordinator.reset_round()
        self.revocations.publish_list()  # On a slow line the command would wait behind the new rosters.
        self._publisher.publish_state()
        self.releaser.update_job()
        self._adopter.request_releases(self._publisher.sessions.values())
        self.reports.handle_log_change()
        self.report_restorer.handle_log_change()
        self.field.monitor.handle_log_change()
        self.dispatch.verdicts.handle_log_change()
        self._proposer.advance_log()

    def _announce_entry(self, index: int, record: bytes) -> None:
        """Every node logs each command, since its leader may fail before it learns of the commit."""
        self.host.record_event("entry_committed", index=index, record=record)
        entry = decode_record(record)
        if entry.release is not None:
            self.host.record_event("release_committed", release_number=entry.release.number)
        elif entry.staged_release is not None:
            self.host.record_event("release_staged", release_number=entry.staged_release.number)
        elif entry.gate is not None:
            self.host.record_event(
                "release_withheld", version_number=entry.gate.version_number, reason=entry.gate.note
            )
        if (verdict := entry.stage_verdict) is not None and verdict.decision is not None:
            self.host.record_event(
                "stage_ended",
                release_number=verdict.release_number,
                decision=verdict.decision,
                reason=verdict.reason,
            )
        if (command := entry.command) is not None:
            self.host.record_event(
                "command_committed",
                index=index,
                operator=command.operator,
                action=command.action,
                command_id=command.command_id,
                arguments=command.arguments,
            )

    def _set_dial_targets(self) -> None:
        addresses, higher_indexes = self._cloud_directory.addresses, range(self.index + 1, CLOUD_NODE_COUNT)
        self.host.transport.set_dial_targets(
            {get_cloud_name(index): addresses[index] for index in higher_indexes}
        )

    def _announce_duty_cycle(self) -> None:
        radio = self.state.parameters.radio
        duty_cycle = radio.gateway_duty_cycle if radio else 1.0
        # A node that follows no leader may have missed a limit, so it does not announce that none exists.
        is_current = duty_cycle < 1 or self.log.leader_index not in (None, self.index)
        self._duty_cycle_announcer.set_duty_cycle(duty_cycle, self.log.is_caught_up and is_current)

    def _send_cloud_addresses(self, peers: list[str]) -> None:
        if any(record.generation for record in self.state.topology.clouds):
            self.host.broadcast(peers, messages.CloudAddresses(self.state.topology.clouds))

    def _apply_topology(self) -> None:
        """Dial the cloud nodes with higher indexes, and disconnect revoked, replaced and old nodes."""
        self._applied_topology = self.log.get_part_hash("topology"), self.log.is_started
        self._cloud_directory.update_addresses(self.state.topology.clouds)
        self._set_dial_targets()
        self._send_cloud_addresses(list(self._peers))
        for name, identity in list(self._peers.items()):
            if not self.is_authorized(identity) or self.host.versions.is_outdated(name):
                self.host.transport.disconnect(name)
                self.handle_disconnect(name)
        for identity in list(self._gateway_identities):  # A reply outlives its session.
            # Record no refusal for a gateway whose last session closed before this request.
            is_stale = self.log.is_restoring and identity.name not in self.recoverer.request_peers
            if self.recoverer.is_replaced(identity) if is_stale else not self.is_authorized(identity):
                del self._gateway_identities[identity]
                self.log.discard_witness_replies(identity.name)
