"""The open round as sensors see it: its version and deadline, who is invited, and the votes' admission."""

from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.gateway.broadcast_windows import BroadcastWindows
from maskvote.gateway.challenge_priorities import ChallengePriorities
from maskvote.gateway.district_set import DistrictSet
from maskvote.gateway.duty_cycle import DutyCycleLimiter
from maskvote.gateway.held_version import HeldVersion
from maskvote.gateway.outcomes import OutcomeLedger
from maskvote.gateway.radio_meter import RadioMeter
from maskvote.gateway.replication import StatusCallback
from maskvote.gateway.report_relay import ReportRelay
from maskvote.gateway.rollout import AdmissionControl
from maskvote.gateway.signal_news import SignalNews
from maskvote.gateway.vote_log import VoteLog
from maskvote.protocol.backhaul_messages import RoundSchedule, RoundUpdate
from maskvote.protocol.config import GatewayConfig
from maskvote.protocol.keys import Identity, parse_node_name
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.releases import CertifiedRelease
from maskvote.protocol.sensor_messages import (
    MAX_UNLOGGED_VOTE_COUNT,
    FetchReply,
    FetchRequest,
    Participation,
    Vote,
)
from maskvote.protocol.versions import CertifiedVersion
from maskvote.protocol.votes import Outcome, VoteStatus, is_payload_size_valid
from maskvote.runtime.host import Host
from maskvote.training.plan_radio import RadioSettings
from maskvote.training.plan_signal import SignalPlan, compute_access_s, plan_signal


class VoteIntake:
    """GatewayNode updates it and SensorService queries it, once `is_serving` is set."""

    parameters: ClusterParameters
    certified: CertifiedVersion
    vote_size_bytes: int

    def __init__(
        self,
        host: Host,
        config: GatewayConfig,
        identity: Identity,
        held: HeldVersion,
        node_key: Ed25519PrivateKey,
    ) -> None:
        self.host, self.generation, self._held = host, identity.generation, held
        self.is_serving, self.review = False, held.review
        self.release_bases = held.release_bases
        self.attempt = 0
        self.schedule: RoundSchedule | None = None
        self._revoked_declarations: dict[int, set[int]] = {}  # the rounds, by sensor
        self.leader: str | None = None
        self.vote_log = VoteLog(host, held.key.round_number)
        self.outcomes = OutcomeLedger(host)
        gateway_index = parse_node_name(identity.name)[1]
        self.districts = DistrictSet(host, gateway_index, self.vote_log, config.replication_timeout_s)
        self.reports = ReportRelay(host, self._get_key_generation)
        self.radio_meter = RadioMeter(config.radio_bits_per_second, host.duration_clock.get_time_s)
        self._default_radio = RadioSettings(config.radio_bits_per_second)
        self.duty_cycle = DutyCycleLimiter(host.duration_clock.get_time_s)
        if held.assignment is not None:
            self.duty_cycle.set_radio(held.assignment.parameters.radio or self._default_radio)
        self.admission = AdmissionControl(self.duty_cycle)
        self.challenges = ChallengePriorities(host)
        self.broadcast_windows = BroadcastWindows(host, config, gateway_index)
        self.signal_news = SignalNews(
            host, self.broadcast_windows, node_key, held.anchor.cluster_id, self.reports.contacts
        )
        self._deadline_s = self._leader_change_s = host.duration_clock.get_time_s()

    # Updates from the cloud

    def apply_update(self, update: RoundUpdate) -> None:
        """`update` is the held one, and `districts` already has its assignment."""
        assert self._held.assignment is not None
        self.parameters, self.certified = self._held.assignment.parameters, update.certified
        self.vote_size_bytes = self.parameters.settings.vote_size_bytes
        self.duty_cycle.set_radio(self.parameters.radio or self._default_radio)
        for district in self.districts:
            district.set_cohort(self._held.key.round_number, update.cohorts[district.index])
            district.set_review_plan(update.review_plans.get(district.index))
        self._revoked_declarations = {
            index: rounds for index, rounds in self._revoked_declarations.items() if self.is_revoked(index)
        }
        release_number = 0 if self.release is None else self.release.release.number
        now_s = self.host.duration_clock.get_time_s()
        self.admission.observe_release(release_number, now_s, now_s if self.leader else self._leader_change_s)
        self.outcomes.record_counted_votes(update.counted_votes)
        self.apply_schedule(update.schedule)
        sensor_count = sum(len(district.roster) for district in self.districts if district.is_primary)
        access_s = compute_access_s(self.parameters.radio or self._default_radio, sensor_count)
        self.signal_news.observe_update(
            self._plan_signal(), access_s, release_number, update.replanned_number
        )
        self._delete_last_votes()

    def _plan_signal(self) -> SignalPlan | None:
        """Return None also if the sensors poll at least as often as they would check."""
        plan = plan_signal(self.parameters.radio)
        poll_interval_s = max(
            (item.invitations.cohort.plan.poll_interval_s for item in self.districts), default=0
        )
        is_useful = plan is not None and plan.check_interval_s < poll_interval_s
        return plan if is_useful and self.broadcast_windows.get_address(self.duty_cycle.radio) else None

    def apply_schedule(self, schedule: RoundSchedule) -> None:
        if schedule.round_number == self._held.key.round_number:
            self.attempt, self.schedule = schedule.attempt, schedule
            self._deadline_s = self.host.duration_clock.get_time_s() + schedule.remaining_s

    def open_round(self) -> None:
        self.outcomes.record_late_votes(self.vote_log.round_number, self.vote_log.payloads)
        self.vote_log.open_round(self._held.key.round_number)
        self._delete_last_votes()
        for replicator in self.districts.replicators.values():
            replicator.handle_new_round()
        self.update_radio_use()

    def _delete_last_votes(self) -> None:
        """After a schedule, no first vote deletes the last round's votes.

        The deletion shares the sync of the update that ends the wait for the release, so it does not delay
        the version. A restarted gateway gets that update again.
        """
        if not self.certified.version.is_training and not self.is_release_pending:
            self.vote_log.delete_ended_rounds()

    def update_radio_use(self) -> None:
        channel_count = self.parameters.radio.channel_count if self.parameters.radio else 1
        self.radio_meter.update_use(self.parameters.round_period_s, channel_count)
        listener_count, poller_count = self.signal_news.count_sensors()
        self.radio_meter.use = replace(
            self.radio_meter.use,
            duty_cycle=self.duty_cycle.measure_duty_cycle(),
            listener_count=listener_count,
            poller_count=poller_count,
        )

    def set_leader(self, leader: str | None) -> None:
        if leader != self.leader:
            self.leader, self._leader_change_s = leader, self.host.duration_clock.get_time_s()
        self.outcomes.set_leader(leader)
        self.reports.set_leader(leader)

    # Requests from sensors

    @property
    def is_stale(self) -> bool:
        """Whether the partner may hold a later version, or in a long round a rollback."""
        if self.leader is not None:
            return False
        absence_s = self.host.duration_clock.get_time_s() - self._leader_change_s
        return self.get_remaining_s() <= 0 or absence_s >= self.parameters.round_period_s

    @property
    def is_release_pending(self) -> bool:
        return self.schedule is not None and self.schedule.is_release_pending

    @property
    def release(self) -> CertifiedRelease | None:
        return self._held.release

    def find_staged_release(self, sensor_index: int, held_release: int) -> CertifiedRelease | None:
        """Return the staged release if the sensor is in its sample and lacks it.

        The sensor must hold the deployed release, or it would report no scores to compare with.
        """
        stage, staged, deployed = self._held.stage, self._held.staged_release, self.release
        if stage is None or staged is None or deployed is None:
            return None
        if not deployed.release.number <= held_release < stage.release_number == staged.release.number:
            return None
        district = self.districts.sensor_districts[sensor_index]
        is_sampled = stage.select_sensors(sensor_index, district.strata[district.positions[sensor_index]])
        return staged if is_sampled.item() else None

    def get_levels(self, version_number: int) -> bytes | None:
        return self._held.get_levels(version_number)

    def get_encoded_delta(self, base_number: int) -> bytes | None:
        """Return the current levels as the leader encoded them against a recent version."""
        return self._held.deltas.get(base_number)

    def get_max_sleep_s(self) -> float:
        """Return the time within which every sleep ends that this gateway has given."""
        return self._held.get_max_sleep_s()

    def get_remaining_s(self) -> float:
        return self._deadline_s - self.host.duration_clock.get_time_s()

    def count_later_rounds(self) -> int:
        """Return how many rounds follow the open one, or -1 after the schedule."""
        version, round_count = self.certified.version, self.parameters.settings.round_count
        return max(0, round_count - version.publication.step - 1) if version.is_training else -1

    def get_pair_key(self, sensor_index: int) -> bytes | None:
        """A revoked sensor has one too, but only for `log_revoked_votes`."""
        return self.districts.pair_keys.get(sensor_index)

    def _get_key_generation(self, sensor_index: int) -> int:
        district = self.districts.sensor_districts[sensor_index]
        return int(district.key_generations[district.positions[sensor_index]])

    def can_partner_be_ahead(self, sensor_index: int) -> bool:
        """Whether the sensor's other gateway may hold a rollback that withdraws `release`."""
        district = self.districts.sensor_districts[sensor_index]
        return self.districts.replicators[district.index].can_partner_be_ahead

    def is_revoked(self, sensor_index: int) -> bool:
        return sensor_index not in self.districts.sensor_districts

    def log_revoked_votes(self, sensor_index: int, request: FetchRequest) -> FetchReply | None:
        """Give an outcome to the votes that a revoked sensor declares, since both gateways may have lost
        them.

        Return a reply only if it settles `unlogged_round`, after which the sensor declares its next one.
        """
        outcome = self._resolve_revoked_vote(sensor_index, request.acknowledged_round)
        unlogged_outcome = self._resolve_revoked_vote(sensor_index, request.unlogged_round)
        if unlogged_outcome is Outcome.PENDING:
            return None
        period_s = self.parameters.round_period_s
        return FetchReply(outcome, Participation.NOT_INVITED, period_s, 0.0, period_s, 1, unlogged_outcome)

    def _resolve_revoked_vote(self, sensor_index: int, round_number: int) -> Outcome:
        """Only as many rounds as a sensor can have pending count, so that it cannot fill the log."""
        rounds = self._revoked_declarations.setdefault(sensor_index, set())
        is_allowed = round_number in rounds or len(rounds) <= MAX_UNLOGGED_VOTE_COUNT
        if not is_allowed or not 1 <= round_number < self.vote_log.round_number:
            return Outcome.PENDING
        rounds.add(round_number)
        return self.outcomes.resolve_outcome(sensor_index, round_number)

    def is_invited(self, sensor_index: int) -> bool:
        district = self.districts.sensor_districts[sensor_index]
        position, is_training = district.positions[sensor_index], self.certified.version.is_training
        return is_training and district.invitations.mark_invited(self.attempt).item(position)

    def record_abstention(self, sensor_index: int) -> None:
        if self.vote_log.add_abstentions([sensor_index]):
            district = self.districts.sensor_districts[sensor_index]
            self.districts.replicators[district.index].replicate_abstention(sensor_index)

    def get_vote_status(self, sensor_index: int) -> VoteStatus | None:
        if sensor_index not in self.vote_log.payloads:
            return None
        district = self.districts.sensor_districts.get(sensor_index)
        if district is None:
            return None
        return self.districts.replicators[district.index].get_status(sensor_index)

    def resolve_outcome(self, sensor_index: int, last_acknowledged_round: int) -> Outcome:
        district = self.districts.sensor_districts.get(sensor_index)
        if district is None or last_acknowledged_round < 1:
            return Outcome.UNKNOWN
        if last_acknowledged_round >= self.vote_log.round_number:
            return Outcome.PENDING
        return self.outcomes.resolve_outcome(sensor_index, last_acknowledged_round)

    def resolve_uncounted_vote(self, sensor_index: int, round_number: int) -> Outcome:
        if round_number >= self.vote_log.round_number:
            return Outcome.PENDING
        return self.outcomes.resolve_uncounted_vote(sensor_index, round_number)

    def submit_vote(self, sensor_index: int, vote: Vote, on_status: StatusCallback) -> None:
        """Call `on_status` once; an acknowledgment comes only after the vote is durable."""
        district, key = self.districts.sensor_districts.get(sensor_index), self._held.key
        is_new = sensor_index not in self.vote_log.payloads
        if not self.is_serving or district is None:
            status = VoteStatus.UNAVAILABLE
        elif (
            vote.round_number != key.round_number
            or vote.epoch != key.epoch
            or not key.base_hash.startswith(vote.base_hash_prefix)
            or not self.certified.version.is_training
        ):
            status = VoteStatus.WRONG_ROUND
        elif not is_payload_size_valid(len(vote.payload), self.vote_size_bytes):
            status = VoteStatus.MALFORMED
        elif is_new and not self.is_invited(sensor_index):
            status = VoteStatus.NOT_INVITED
        elif self.vote_log.add_vote(sensor_index, vote.payload, is_copy=False):
            self.districts.replicators[district.index].replicate_vote(sensor_index, is_new, on_status)
            return
        else:
            status = VoteStatus.CONFLICT
        self.host.counters[f"rejected_vote_{status.name.lower()}"] += 1
        self.host.call_after_sync(partial(on_status, status))

    def record_radio_use(self, sensor_index: int, size_bytes: int, listening_bytes: int = 0) -> None:
        """Count an authenticated sensor's datagrams, headers included."""
        self.radio_meter.add_bytes(sensor_index, size_bytes, listening_bytes)
        self.admission.add_bytes(sensor_index, size_bytes)
