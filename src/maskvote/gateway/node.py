"""The gateway's state machine: it catches up, follows the leader's versions and routes the backhaul.

A gateway cannot tell whether its disk is current. After a start it takes reports at once, but serves versions
and votes only once a fresh quorum has answered its random nonce, and it has merged the votes of each
reachable partner. It witnesses the log meanwhile, or after a wipe once the leader has admitted it.
"""

from collections.abc import Iterable
from functools import partial
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.consensus.witness import WITNESS_TABLE, Witness
from maskvote.gateway import storage
from maskvote.gateway.broadcast_windows import WINDOW_TABLE
from maskvote.gateway.download_progress import ProgressNotifier
from maskvote.gateway.held_version import HeldVersion
from maskvote.gateway.pair_keys import decrypt_assignment, list_replaced_sensors, patch_assignment
from maskvote.gateway.peer_duty_cycles import PeerDutyCycles
from maskvote.gateway.report_relay import RELAY_TABLES
from maskvote.gateway.reporter import Reporter, Request
from maskvote.gateway.revocations import REVOCATION_TABLE, RevocationStore
from maskvote.gateway.signal_news import SIGNAL_TABLE
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol import backhaul_messages as messages
from maskvote.protocol.attestations import CloudKeyAttestations
from maskvote.protocol.config import GatewayConfig
from maskvote.protocol.keys import CLOUD_NODE_COUNT, Identity, TrustAnchor, get_cloud_name, parse_node_name
from maskvote.protocol.log_messages import Header, WitnessAccept
from maskvote.protocol.registry import CloudDirectory
from maskvote.protocol.report_backhaul import GatewayReportRequest
from maskvote.protocol.revocation_messages import RevocationsPatch, RevocationsRequest, SignedRevocations
from maskvote.runtime.duty_cycle_announcer import DutyCycleAnnouncer
from maskvote.runtime.host import Host
from maskvote.runtime.scrubbing import start_scrubbing

CLOUD_NAMES = tuple(get_cloud_name(index) for index in range(CLOUD_NODE_COUNT))
NONCE_SIZE_BYTES = 16
RADIO_REPORT_INTERVAL_S = 300.0
PARTNER_REPORT_DELAY_S = 60.0  # A partner that restarts is redialed sooner.
MIN_CHECKPOINT_LEAD_S = 1.0  # A preparation closer to the deadline precedes a request.
# A countdown cannot be read later than its age, and a gateway's own deadline may be this late too.
MAX_COUNTDOWN_AGE_S = 5.0


class GatewayNode:
    def __init__(
        self,
        host: Host,
        config: GatewayConfig,
        identity: Identity,
        anchor: TrustAnchor,
        node_key: Ed25519PrivateKey,
    ) -> None:
        self._node_key, self._cloud_directory = node_key, CloudDirectory(config.cloud_addresses)
        self.host, self._config, self._anchor = host, config, anchor
        self.index, self._generation = parse_node_name(identity.name)[1], identity.generation
        self._needs_whole_assignment = False  # after a patch that did not fit
        storage.prepare_store(host, anchor)
        self._witness = Witness(host, anchor)
        self._held = HeldVersion(host, anchor)
        self._revocations = RevocationStore(host, anchor, self._witness.highest_header)
        self.intake = VoteIntake(host, config, identity, self._held, node_key)
        self._districts, self._vote_log = self.intake.districts, self.intake.vote_log
        self._nonce: bytes | None = host.get_random_bytes(NONCE_SIZE_BYTES)
        self._has_partner_timeout_passed = self._has_merge_timeout_passed = False
        self._peers: dict[str, Identity] = {}
        self._unreachable_partners: frozenset[str] = frozenset()
        self._attestations = CloudKeyAttestations()
        self._uninformed_clouds: tuple[str, ...] = ()
        self._state_times_s: dict[str, float] = {}  # by cloud node, when it was last sent the state
        self._progress = ProgressNotifier(host)
        host.on_partial_read = self._progress.handle_partial_read
        self._duty_cycles = PeerDutyCycles(host, self.intake.duty_cycle)
        self._duty_cycle_announcer = DutyCycleAnnouncer(host, self._peers)
        self._reporter = Reporter(self._held, self.intake)

    @property
    def is_serving(self) -> bool:
        return self.intake.is_serving

    def start(self) -> None:
        self._apply_assignment()
        start_scrubbing(self.host, self._repair_row)
        self.host.clock.call_later(RADIO_REPORT_INTERVAL_S, self._report_radio_use)

    def is_authorized(self, identity: Identity) -> bool:
        if identity.name in CLOUD_NAMES:
            assignment, index = self._held.assignment, CLOUD_NAMES.index(identity.name)
            return (
                assignment is None
                or assignment.clouds[index].accepts_identity(identity)
                or self._attestations.is_attested(identity, assignment.clouds)
            )
        records = [
            district.partner_record for district in self._districts.list_shared_districts(identity.name)
        ]
        return any(record and record.accepts_identity(identity) for record in records)

    def handle_connect(self, identity: Identity) -> None:
        self._peers[identity.name] = identity
        if identity.name in CLOUD_NAMES:
            self._revocations.send_receipt((identity.name,))
            self._send_state((identity.name,))
            self._send_cloud_records((identity.name,))
            self.intake.reports.handle_session_change(identity.name)
        self._duty_cycle_announcer.handle_connect(identity.name)
        self._duty_cycles.record_limit(identity.name, messages.DutyCycleLimit(1.0))
        self._update_duty_cycle()
        self._districts.start_exchanges(identity.name, is_new_session=True)
        if identity.name in self._unreachable_partners:
            self._report_partners()

    def handle_disconnect(self, peer: str) -> None:
        self._peers.pop(peer, None)
        self._forget_leader(peer)
        self.intake.reports.handle_session_change(peer)
        self._districts.stop_exchanges(peer)
        self._update_duty_cycle()
        self._check_catch_up()
        if peer not in CLOUD_NAMES:
            self.host.clock.call_later(PARTNER_REPORT_DELAY_S, partial(self._report_partners, {peer}))

    def handle_message(self, peer: str, message: Any) -> None:
        if isinstance(message, messages.DutyCycleLimit):
            self._duty_cycles.record_limit(peer, message)
            self._update_duty_cycle()
            return
        if peer not in CLOUD_NAMES:
            self._handle_partner_message(peer, message)
            return
        self._progress.handle_message(peer)
        match message:
            case messages.RoundUpdate():
                self._handle_update(peer, message)
            case messages.CloudAddresses():
                self._attestations.set_records(peer, message.clouds)
                self._cloud_directory.update_addresses(message.clouds)
                self._set_dial_targets()
            case messages.RoundSchedule():
                self.intake.apply_schedule(message)
                self._send_state(tuple(name for name in CLOUD_NAMES if name != peer))
            case messages.LineProbe():
                self._witness.repair_row()  # The receipt then waits for a sync, as that of an update does.
                self.host.send(peer, messages.LineProbeReceipt())
            case messages.Resignation():
                self._forget_leader(peer)
            case messages.ReleaseRequest():
                if self._held.release is not None:
                    self.host.send(peer, messages.ReleaseOffer(self._held.release, self._held.staged_number))
            case SignedRevocations():
                self._revocations.store_list(message, CLOUD_NAMES)
            case RevocationsPatch():
                self._revocations.apply_patch(peer, message, CLOUD_NAMES)
            case RevocationsRequest():
                self._revocations.send_list(peer)
            case messages.RoundPreparation():
                self._reporter.handle_preparation(message)
                self._finish_update()
                if self.intake.get_remaining_s() > MIN_CHECKPOINT_LEAD_S:
                    self.host.call_after_sync(self.host.store.prepare_syncs)
            case messages.SharedClipGroups():
                if self._nonce is None and self._held.review.apply_clip_groups(message.groups):
                    self._send_state(CLOUD_NAMES)
            case messages.SummaryRequest() | messages.TallyRequest():
                self._handle_request(peer, message)
            case messages.UncountedVotesReceipt():
                self.intake.outcomes.handle_receipt(message.votes)
            case messages.RelayedRequest():
                self._handle_relayed_request(peer, message.leader, message.request)
            case _ if isinstance(message, GatewayReportRequest):
                self.intake.reports.handle_message(peer, message)
            case _:
                if peer in self._uninformed_clouds:  # It may be about to lead, and then needs the deadline.
                    self._finish_update()
                elif isinstance(message, WitnessAccept) and peer != self.intake.leader:
                    self._send_schedule(peer, message.signed.header)
                self._witness.handle_message(peer, message)

    def get_gauges(self) -> dict[str, float]:
        return {
            "is_serving": self.is_serving,
            "version": self._held.key.round_number - 1,
            "open_votes": len(self._vote_log.payloads),
            "connected_clouds": sum(name in self._peers for name in CLOUD_NAMES),
            "connected_partners": sum(name not in CLOUD_NAMES for name in self._peers),
            "channel_occupancy": self.intake.radio_meter.use.channel_occupancy,
            "duty_cycle": self.intake.duty_cycle.measure_duty_cycle(),
            "duty_cycle_limit": self.intake.duty_cycle.radio.gateway_duty_cycle,
        }

    def _forget_leader(self, peer: str) -> None:
        """If the update of `peer` came after its successor's, the successor must repeat its own."""
        if peer == self.intake.leader:
            self.intake.set_leader(None)
            self._finish_update()
            self._update_duty_cycle()

    def _update_duty_cycle(self) -> None:
        self._duty_cycles.update_ceiling(self.intake.leader is not None, self._peers)
        self._duty_cycle_announcer.set_duty_cycle(self.intake.duty_cycle.configured_duty_cycle)

    def _handle_partner_message(
        self, peer: str, message: messages.ReplicationMessage | messages.StandbyRadioUse
    ) -> None:
        district = self._districts.get_district(message.district)
        identity, record = self._peers.get(peer), district and district.partner_record
        # A revoked partner's session may still deliver messages while it closes.
        is_revoked = identity and record and not record.accepts_identity(identity)
        if district is None or district.partner != peer or is_revoked:
            self.host.counters["rejected_foreign_district"] += 1
            return
        if isinstance(message, messages.StandbyRadioUse):
            self.intake.radio_meter.add_standby_use(message)
            return
        self._districts.replicators[district.index].handle_message(peer, message)
        self._check_catch_up()

    def _handle_relayed_request(self, peer: str, leader: str, request: messages.RelayableRequest) -> None:
        if isinstance(request, WitnessAccept):
            self._witness.handle_message(peer, request, leader)
        elif not isinstance(request, messages.RoundUpdate):
            self._handle_request(peer, request)
        # A relayed update may be out of order. The leader repeats one that is ignored.
        elif (
            leader in CLOUD_NAMES
            and leader in self._peers
            and request.certified.version.number >= self._held.key.round_number
            and request.assignment_digest == self._held.assignment_digest
        ):
            self._handle_update(leader, request)

    def _handle_request(self, peer: str, request: Request) -> None:
        if isinstance(request, messages.TallyRequest) and request.delay_s > 0:
            # A retransmission delays either estimate of the deadline, so the earlier one is the better.
            is_same_attempt = (request.key, request.attempt) == (self._held.key, self.intake.attempt)
            delay_s = (
                min(request.delay_s, self.intake.get_remaining_s()) if is_same_attempt else request.delay_s
            )
            self._reporter.prepare_tally(request)
            answer_request = partial(self._handle_request, peer, replace(request, delay_s=0.0))
            self.host.duration_clock.call_later(max(0.0, delay_s), answer_request)
            return
        pass_number = 1 if isinstance(request, messages.SummaryRequest) else 2
        self.host.record_event(
            "report_requested",
            round_number=request.key.round_number,
            attempt=request.attempt,
            pass_number=pass_number,
        )
        report = self._reporter.build_report(request)
        is_broadcast = isinstance(request, messages.TallyRequest) and request.is_broadcast
        others = [name for name in CLOUD_NAMES if is_broadcast and name != peer]
        self.host.broadcast([peer, *others], report)
        self._districts.suspend_backlogs(report)

    def _handle_update(self, peer: str, received: messages.RoundUpdate) -> None:
        if (update := self._held.expand_update(received)) is None:
            self.host.transport.disconnect(peer)  # The next session starts with this gateway's true version.
            return
        # This disk may be old, so only an answer to this boot's nonce shows that a version is current.
        is_unconfirmed = self._nonce is not None and update.nonce != self._nonce
        reason = "unconfirmed_version" if is_unconfirmed else self._held.find_rejection_reason(update)
        if reason is not None:
            self.host.counters[f"rejected_{reason}"] += 1
            return
        if update.assignment_patch is not None and update.assignment_digest != self._held.assignment_digest:
            patched = patch_assignment(self._held.assignment, update, self._node_key, self._generation)
            update, self._needs_whole_assignment = replace(update, assignment=patched), patched is None
            self.host.counters["rejected_assignment_patch"] += patched is None
        if update.assignment is None and update.assignment_digest != self._held.assignment_digest:
            self.host.transport.disconnect(peer)  # The next session starts with this gateway's true digest.
            return
        if not self._held.review.apply_update(update):
            self.host.counters["rejected_invalid_teacher"] += 1
            self.host.transport.disconnect(peer)  # The next session starts with this gateway's true teacher.
            return
        previous_round, previous_digest = self._vote_log.round_number, self._held.assignment_digest
        if update.assignment is not None:
            self._needs_whole_assignment = False
            assignment = decrypt_assignment(
                update.assignment, self._node_key, self._held.assignment, self.host.get_random_bytes
            )
            update = replace(update, assignment=assignment)
            if replaced := list_replaced_sensors(self._held.assignment, assignment):
                self.intake.reports.contacts.retain_sensors(
                    self._districts.sensor_districts.keys() - replaced
                )
        self._held.store_update(update)
        if update.assignment_digest != previous_digest:
            self._apply_assignment()
        self.intake.apply_update(update)
        is_new_round = self._held.key.round_number != previous_round
        if is_new_round:
            self.intake.open_round()
        if is_new_round or self._nonce is not None:
            version_number, version_hash = update.certified.version.number, self._held.key.base_hash
            self.host.record_event("version_held", version_number=version_number, version_hash=version_hash)
        if update.release is not None:
            self.host.record_event("release_held", release_number=update.release.release.number)
        if self._nonce is not None:
            self._nonce = None
            self.host.clock.call_later(self._config.partner_timeout_s, self._handle_partner_timeout)
            merge_timeout_s = max(self._config.link_timeout_s, self.intake.parameters.round_period_s)
            self.host.clock.call_later(merge_timeout_s, self._handle_merge_timeout)
        self.intake.set_leader(peer)
        self._update_duty_cycle()
        self._send_state((peer,))
        self._uninformed_clouds = tuple(name for name in CLOUD_NAMES if name != peer)
        if not self.is_serving or not update.certified.version.is_training:
            self._finish_update()
        self._check_catch_up()

    def _finish_update(self) -> None:
        """Send what can wait for the round's preparation, when every gateway has the version."""
        for replicator in self._districts.replicators.values():
            replicator.start_deferred_exchange()
        if self._uninformed_clouds:
            self._send_state(self._uninformed_clouds)
            self._uninformed_clouds = ()

    def _apply_assignment(self) -> None:
        """Rebuild the districts, and keep sessions to exactly the assigned cloud nodes and partners."""
        if (assignment := self._held.assignment) is not None:
            self._cloud_directory.update_addresses(assignment.clouds)
            self._send_cloud_records(CLOUD_NAMES)
            self._districts.apply_assignment(assignment)
            self.intake.radio_meter.set_sensors(self._districts.sensor_districts)
            self.intake.reports.contacts.retain_sensors(self._districts.sensor_districts)
            self.intake.signal_news.retain_sensors(self._districts.sensor_districts.keys())
        self._set_dial_targets()
        for name, identity in self._peers.items():
            if self.is_authorized(identity):
                self._districts.start_exchanges(name)
            else:
                self.host.transport.disconnect(name)
        self._unreachable_partners &= (absent := self._list_absent_partners())
        if absent:
            self.host.clock.call_later(PARTNER_REPORT_DELAY_S, partial(self._report_partners, absent))

    def _list_absent_partners(self) -> set[str]:
        return {district.partner for district in self._districts if district.partner} - self._peers.keys()

    def _report_partners(self, earlier_absent: Iterable[str] = ()) -> None:
        """A partner counts as unreachable if it is absent now, and was so PARTNER_REPORT_DELAY_S ago."""
        partners = self._unreachable_partners.union(earlier_absent) & self._list_absent_partners()
        if partners != self._unreachable_partners:
            self._unreachable_partners = partners
            self._send_state(CLOUD_NAMES)

    def _send_cloud_records(self, clouds: tuple[str, ...]) -> None:
        assignment = self._held.assignment
        if assignment is not None and any(record.generation for record in assignment.clouds):
            self.host.broadcast(clouds, messages.CloudAddresses(assignment.clouds))

    def _repair_row(self, table: str, key: int) -> None:
        """Memory has a copy of every row but old levels, which only shorten deltas."""
        self.host.store.delete(table, key, key + 1)
        match table:
            case storage.CLUSTER_TABLE:
                storage.save_row(self.host, table, self._anchor.cluster_id)
            case storage.ROUND_TABLE | storage.ASSIGNMENT_TABLE | storage.RELEASE_TABLE:
                self._held.write_row(table)
            case storage.VOTE_TABLE:
                self._vote_log.rewrite_votes()
            case _ if table == WINDOW_TABLE:
                self.intake.broadcast_windows.write_row()
            case _ if table == SIGNAL_TABLE:
                self.intake.signal_news.write_row()
            case storage.PEER_DUTY_CYCLE_TABLE:
                self._duty_cycles.write_row()
            case storage.SESSION_TABLE:
                self.intake.challenges.write_row(key)
            case storage.ABSTENTION_TABLE:
                self._vote_log.rewrite_abstentions()
            case storage.RECENT_TABLE | storage.PENDING_TABLE:
                self.intake.outcomes.rewrite_rows()
            case _ if table in RELAY_TABLES:
                self.intake.reports.repair_row(table, key)
            case _ if table == REVOCATION_TABLE:
                self._revocations.write_row()
            case _ if table == WITNESS_TABLE:
                self._witness.repair_row()

    def _set_dial_targets(self) -> None:
        cloud_targets = dict(zip(CLOUD_NAMES, self._cloud_directory.addresses, strict=True))
        self.host.transport.set_dial_targets(cloud_targets | self._districts.list_dial_targets())

    def _handle_partner_timeout(self) -> None:
        self._has_partner_timeout_passed = True
        self._check_catch_up()

    def _handle_merge_timeout(self) -> None:
        """A connected partner that withholds its votes counts as unreachable from now on."""
        self._has_merge_timeout_passed = True
        self._check_catch_up()

    def _check_catch_up(self) -> None:
        """Serve once the cloud has confirmed the version and each reachable partner has been merged."""
        if self.is_serving or self._nonce is not None:
            return
        if self._has_merge_timeout_passed or self._districts.are_partners_merged(
            ignores_disconnected=self._has_partner_timeout_passed
        ):
            self.intake.is_serving = True
            self.host.record_event("serving", version_number=self.intake.certified.version.number)
            self._send_state(CLOUD_NAMES)

    def _report_radio_use(self) -> None:
        self.host.clock.call_later(RADIO_REPORT_INTERVAL_S, self._report_radio_use)
        if self.is_serving:
            for district in self._districts:
                peer, meter = district.partner, self.intake.radio_meter
                if peer and peer in self._peers and (message := meter.take_standby_use(district.index)):
                    self.host.send(peer, message)
            previous_use = self.intake.radio_meter.use
            self.intake.update_radio_use()
            if (use := self.intake.radio_meter.use) != previous_use:
                self.host.broadcast(CLOUD_NAMES, messages.RadioReport(use))

    def _build_schedule(self) -> messages.RoundSchedule | None:
        schedule = self.intake.schedule
        return None if schedule is None else replace(schedule, remaining_s=self.intake.get_remaining_s())

    def _send_schedule(self, cloud: str, header: Header) -> None:
        """A candidate that has read the last countdown late would otherwise delay the round by that time.

        One that has lost the log cannot continue this round.
        """
        if header.is_restore or header.index == 0 < self._held.key.round_number - 1:
            return
        age_s = self.host.duration_clock.get_time_s() - self._state_times_s.get(cloud, 0.0)
        if age_s > MAX_COUNTDOWN_AGE_S and (schedule := self._build_schedule()) is not None:
            self.host.send(cloud, schedule)

    def _send_state(self, clouds: tuple[str, ...]) -> None:
        partners = sorted(parse_node_name(name)[1] for name in self._unreachable_partners)
        state = messages.GatewayState(
            self._held.key.round_number - 1,
            b"" if self._needs_whole_assignment else self._held.assignment_digest,
            self._nonce,
            self.is_serving,
            self.intake.radio_meter.use,
            messages.get_release_key(self._held.release),
            self._build_schedule(),
            self.intake.leader,
            review_keys=self._held.review.keys,
            staged_key=messages.get_release_key(self._held.staged_release),
            max_sleep_s=self._held.get_max_sleep_s(),
            unreachable_partners=tuple(partners[: messages.MAX_REPORTED_PARTNERS]),
        )
        self._state_times_s |= dict.fromkeys(clouds, self.host.duration_clock.get_time_s())
        self.host.broadcast(clouds, state)
