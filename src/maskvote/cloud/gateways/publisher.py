"""Tracks the connected gateways and, on the leader, brings each one up to the committed state."""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice

from msgspec.structs import replace

from maskvote.aggregation.rounds import prepare_round
from maskvote.aggregation.rule import RoundPlan
from maskvote.cloud.gateways.certifier import Certifier
from maskvote.cloud.gateways.commit_window import CommitWindow
from maskvote.cloud.gateways.counted_votes import get_counted_votes, split_counted_sensors
from maskvote.cloud.gateways.fan_out import FanOut, is_backlog_shrinking
from maskvote.cloud.gateways.gateway_session import Backhaul, GatewaySession, ReleaseView, measure_backhaul
from maskvote.cloud.gateways.round_deadline import Deadline, read_deadline
from maskvote.cloud.state.assignment_cache import (
    count_affordable_gateways,
    get_encoded_assignment,
)
from maskvote.cloud.state.assignments import get_district_gateways, list_gateway_districts
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.invitations import (
    get_district_cohorts,
    get_district_review_plans,
    get_invited_sensors,
)
from maskvote.cloud.state.pair_keys import PAIR_KEYS_PART
from maskvote.cloud.state.version_change import build_version_change
from maskvote.protocol.backhaul_messages import (
    GatewayState,
    RadioUse,
    Resignation,
    RoundPreparation,
    RoundSchedule,
    RoundUpdate,
    SharedClipGroups,
    SummaryRequest,
    TallyRequest,
    get_release_key,
)
from maskvote.protocol.level_diffs import encode_level_diff, replace_levels, replace_teacher_levels
from maskvote.protocol.model_codec import encode_version_levels
from maskvote.protocol.review_messages import CertifiedTeacher, RoundKind
from maskvote.protocol.stages import Stage
from maskvote.release.threshold import is_statistic_requested
from maskvote.runtime.allocator import reserve_memory
from maskvote.runtime.host import Host, Timer
from maskvote.training.vote import get_layout

UPDATE_PARTS = (PAIR_KEYS_PART, "version", "topology", "parameters")  # The keys must come first.
PLAN_PARTS = ("version", "learning", "trusted", "parameters")
# The preparation waits until the version has reached the gateways, which is the latency that counts.
PREPARATION_DELAY_S = 0.2
UPDATES_PER_STEP = 512  # They take about 40 ms, after which the first confirmations are read.
# The steps double from this size, so that followers and gateways work while later updates are built.
MIN_UPDATES_PER_STEP = 40
FOLLOWER_ENCODING_DELAY_S = 0.5  # It first relays the version to the gateways.
MEASUREMENT_BATCH_SIZE, MEASUREMENT_INTERVAL_S = 8, 0.01
# A gateway's deadline is late by its update's transfer time, so a slower update is followed by the schedule.
MAX_DEADLINE_ERROR_S = 5.0
# At a 40% miss rate, 99.9% of fetches are from one of this many versions.
SHARED_DELTA_COUNT = 8
# A gateway with fewer invited sensors would not use most of those deltas.
MIN_SHARED_DELTA_INVITED_COUNT = 64
TEMPORARY_BYTES_PER_DISTRICT = 75_000


def get_round_plan(state: ClusterState) -> RoundPlan:
    def build_plan() -> RoundPlan:
        return prepare_round(
            state.parameters.settings,
            state.learning,
            state.trusted,
            state.version.number + 1,
            state.cohort,
            state.sensor_cells,
        )

    return state.compute_cached("round_plan", PLAN_PARTS, build_plan)


def get_round_kind(state: ClusterState) -> RoundKind:
    needs_statistic = is_statistic_requested(state.parameters.settings, state.version.publication.step)
    return RoundKind(state.teacher_number, needs_statistic)


def get_recent_levels(state: ClusterState) -> dict[int, bytes]:
    """Return the levels of the committed version and of its recent predecessors, by version number."""

    def read_levels() -> dict[int, bytes]:
        levels, latest = {}, state.version.number
        for number in range(max(0, latest - SHARED_DELTA_COUNT), latest + 1):
            if (record := state.find_version_record(number)) is not None and record.version is not None:
                levels[number] = record.version.publication.levels
        return levels

    return state.compute_cached("recent_levels", ["version"], read_levels)


def get_sensor_deltas(state: ClusterState) -> dict[int, bytes]:
    """Encode the version against its predecessors, which every gateway would otherwise do for itself."""

    def encode_deltas() -> dict[int, bytes]:
        settings, version = state.parameters.settings, state.version
        return {
            number: encode_version_levels(settings, version.publication.levels, levels)
            for number, levels in get_recent_levels(state).items()
            if number < version.number
        }

    return state.compute_cached("sensor_deltas", ["version"], encode_deltas)


def get_level_diff(state: ClusterState, base_number: int) -> bytes | None:
    """Return the version's levels as a diff from its own or its predecessor's, or None for another base."""
    diffs: dict[int, bytes] = state.compute_cached("level_diffs", ["version"], dict)
    if base_number not in diffs and 0 <= base_number <= state.version.number <= base_number + 1:
        record = state.find_version_record(base_number)
        if record is not None and record.version is not None:
            diffs[base_number] = encode_level_diff(
                state.version.publication.levels, record.version.publication.levels
            )
    return diffs.get(base_number)


def _fill_planner_caches(state: ClusterState) -> None:
    """Build a next version and discard it."""
    with suppress(Exception):  # The collection reports any error that it meets too.
        build_version_change(state, state.version.deadline_s)


def precompute_round(state: ClusterState) -> bool:
    """Cache everything that closing the open round needs and its votes do not change; False on failure."""
    try:
        get_round_plan(state)
    except Exception:  # The collection meets the same error, and reports it.
        return False
    state.compute_cached("planned_version", ["version"], partial(_fill_planner_caches, state))
    get_invited_sensors(state, 0)
    get_district_gateways(state)
    get_layout(state.parameters.settings, state.version.number + 1)
    size_bytes = TEMPORARY_BYTES_PER_DISTRICT * len(state.topology.districts)
    state.compute_cached("reserved_memory", ["version"], partial(reserve_memory, size_bytes))
    return True


class Publisher:
    def __init__(
        self,
        host: Host,
        name: str,
        state: ClusterState,
        certifier: Certifier,
        fan_out: FanOut,
        get_schedule: Callable[[], RoundSchedule],
        on_available: Callable[[int], None],
    ) -> None:
        self._host, self._state, self._certifier = host, state, certifier
        self._get_schedule, self._on_available = get_schedule, on_available
        self._name, self._fan_out = name, fan_out
        self.sessions: dict[int, GatewaySession] = {}
        self.commit_window = CommitWindow(host)
        self._published: tuple[bytes, ...] | None = None
        self._measured_version: int | None = None
        self._has_measurement_batch = False
        self._published_release: ReleaseView | None = None
        self._preparation_timer: Timer | None = None
        self._encoding_timer: Timer | None = None
        self._unencoded_gateways: list[int] = []
        self._confirmed_gateways: list[int] = []

    def is_published(self) -> bool:
        return self._published is not None

    def has_pending_updates(self) -> bool:
        """Whether an update is unconfirmed, or another batch of line measurements is scheduled."""
        return self._has_measurement_batch or any(
            session.update_sent_s is not None for session in self.sessions.values()
        )

    def is_release_pending(self) -> bool:
        is_unsigned = self._state.release is not None and self._certifier.certified_release is None
        is_unsigned |= self._state.releases.staged is not None and self._get_stage() is None
        return is_unsigned or self._state.release_job is not None

    def _get_stage(self) -> Stage | None:
        """Return None until the staged release is certified."""
        staged = self._state.releases.staged
        return None if staged is None or self._certifier.certified_staged is None else staged.stage

    def is_available(self, gateway: int) -> bool:
        """Whether a request sent now would find the gateway serving and on the open round."""
        session = self.sessions.get(gateway)
        return (
            session is not None
            and session.state is not None
            and session.state.is_serving
            and self._published is not None
            and session.sent_update == self._published
        )

    def is_responsive(self, gateway: int) -> bool:
        """Whether the gateway has confirmed the latest version, which a paused or cut-off one has not."""
        state = self.sessions[gateway].state
        return state is not None and state.version_number == self._state.version.number

    def get_radio_use(self) -> dict[int, RadioUse]:
        return {index: session.state.radio_use for index, session in self.sessions.items() if session.state}

    def list_deadlines(self) -> list[Deadline | None]:
        return [session.deadline for session in self.sessions.values() if session.state is not None]

    def measure_backhaul(self) -> Backhaul:
        return measure_backhaul(self.sessions.values(), self._state.quorum_size)

    def is_redundant(self) -> bool:
        """Whether to send messages twice, because one of many distant links always loses a packet."""
        return self._fan_out.is_fleet_large(len(self.sessions)) and self.measure_backhaul().is_latency_bound

    def prepare_succession(self) -> None:
        """On a follower, fill the caches that a new leader needs first."""
        if precompute_round(self._state):
            get_district_cohorts(self._state)

    def handle_schedule(self, gateway: int, schedule: RoundSchedule) -> None:
        self.sessions[gateway].deadline = read_deadline(self._host, schedule)

    def handle_state(self, gateway: int, state: GatewayState) -> None:
        session, was_available = self.sessions[gateway], self.is_available(gateway)
        was_responsive = self.is_responsive(gateway)
        if session.state is None:
            self._unencoded_gateways.append(gateway)
            self._schedule_encoding()
        session.state, session.deadline = state, read_deadline(self._host, state.schedule)
        has_confirmed = not was_responsive and self.is_responsive(gateway)
        if has_confirmed:
            self.commit_window.remove_gateway(gateway)
        if session.update_sent_s is not None and self.is_responsive(gateway) and state.nonce is None:
            session.confirm_update(duration_s := self._host.clock.get_time_s() - session.update_sent_s)
            self._fan_out.confirm_update(session.name)
            if duration_s > MAX_DEADLINE_ERROR_S:
                self._fan_out.send_directly(session.name, self._get_schedule())
        if session.sent_update is None or session.assignment_digest is None:
            session.assignment_digest = state.assignment_digest
        # A deposed leader's update can arrive after this node's, and an idle cluster sends no further one.
        needs_repeat = state.leader != self._name and state.nonce is None and self.is_responsive(gateway)
        if needs_repeat:
            session.sent_release = None
        if needs_repeat or not was_available:
            self._update_gateways([gateway])
        elif has_confirmed and not list_gateway_districts(self._state, gateway):
            self._on_available(gateway)  # Its confirmation is its report, which a delayed round may lack.

    def publish_state(self) -> None:
        """Call after each commit, certificate or change of leadership."""
        if not self._state.log.is_leader:
            self._forget_sent_state()
            self._unencoded_gateways = list(self.sessions)
            self._schedule_encoding()
            return
        is_publishable = self._certifier.certified is not None
        published = self._state.get_part_hashes(UPDATE_PARTS) if is_publishable else None
        release = (
            get_release_key(self._certifier.certified_release),
            self.is_release_pending(),
            self._get_stage(),
        )
        is_release_new = release != self._published_release and (release[0] is not None or not release[1])
        if published != self._published or is_release_new:
            self._published, self._published_release = published, release
            if self._preparation_timer is not None:  # It would fire during this version's fan-out.
                self._preparation_timer.cancel()
                self._preparation_timer = None
            self.commit_window.await_gateways(self.sessions)
            self._update_gateways(list(self.sessions))
        if self._certifier.certified is None:  # This fills a cache while a follower signs the version.
            self._host.call_after_sync(
                partial(split_counted_sensors, self._state, self._state.version.number)
            )

    def prepare_round(self) -> None:
        """Do all of the open round's work that does not depend on its votes."""
        state = self._state
        if self._published is None or not state.version.is_training or not precompute_round(state):
            return
        for gateway, session in self.sessions.items():
            if session.sent_update == self._published:
                self._send_preparation(gateway, has_deltas=True)
                self._send_shared_clips(session)
        if self._measured_version != state.version.number:
            self._measured_version = state.version.number
            self._measure_lines(iter(list(self.sessions)))

    def send_request(self, gateway: int, request: SummaryRequest | TallyRequest) -> None:
        """A request that the gateway holds until the deadline is not relayed, since a relay times out."""
        session, delay_s = (
            self.sessions[gateway],
            request.delay_s if isinstance(request, TallyRequest) else 0.0,
        )
        session.request_due_s = self._host.clock.get_time_s() + delay_s
        if session.sent_preparation == session.sent_update and delay_s <= 0:
            self._fan_out.send_request(session.name, request)
        else:
            self._send_preparation(gateway, has_deltas=False)
            self._fan_out.send_directly(session.name, request)

    def send_schedule(self) -> None:
        schedule = self._get_schedule()
        for session in self.sessions.values():
            if session.sent_update is not None:
                self._fan_out.send_directly(session.name, schedule)

    def _send_preparation(self, gateway: int, has_deltas: bool) -> None:
        session, state = self.sessions[gateway], self._state
        if session.sent_preparation != session.sent_update:
            session.sent_preparation = session.sent_update
            invited_counts = get_invited_sensors(state, 0).district_counts
            invited_count = sum(map(invited_counts.item, list_gateway_districts(state, gateway)))
            # A gateway encodes the deltas in less time than a slow line needs to carry them.
            has_deltas &= invited_count >= MIN_SHARED_DELTA_INVITED_COUNT and not session.is_slow()
            deltas = get_sensor_deltas(state) if has_deltas else {}
            preparation = RoundPreparation(state.round_key, get_round_plan(state).message, deltas)
            self._fan_out.send_directly(session.name, preparation)

    def _send_shared_clips(self, session: GatewaySession) -> None:
        """They take a slow line many seconds, so they follow a version and precede the first review round."""
        state = self._state
        key = state.shared_clips_number, state.topology.key_set.generation
        is_held = session.state is None or key in (
            session.state.review_keys.shared_clips,
            session.sent_shared_clips,
        )
        if state.shared_clips_number and state.parameters.settings.review_round_count and not is_held:
            session.sent_shared_clips = key
            self._fan_out.send_directly(session.name, SharedClipGroups(self._certifier.get_shared_clips()))

    def _get_shortened_teacher(self) -> CertifiedTeacher | None:
        """Return the teacher as a level diff from the version. Every sensor is enrolled with teacher 0."""
        state, certified = self._state, self._certifier.certified_teacher
        if certified is None or not certified.teacher.number:
            return None
        levels = certified.teacher.publication.levels, state.version.publication.levels
        diff = state.compute_cached("teacher_diff", ["version"], partial(encode_level_diff, *levels))
        return replace_teacher_levels(certified, diff)

    def _measure_lines(self, gateways: Iterator[int]) -> None:
        """Repeat the update with its whole levels where a line's rate is in doubt.

        The batches are small, so that the times do not include a wait for this node's CPU.
        """
        state, sessions, self._has_measurement_batch = self._state, self.sessions, False
        is_current = self._published is not None and self._measured_version == state.version.number
        if not is_current or self._get_schedule().remaining_s < state.parameters.round_period_s / 2:
            return
        due = (
            gateway for gateway in gateways if gateway in sessions and sessions[gateway].needs_measurement()
        )
        batch = list(islice(due, MEASUREMENT_BATCH_SIZE))
        self._update_gateways(
            [gateway for gateway in batch if sessions[gateway].update_sent_s is None], is_measurement=True
        )
        if len(batch) == MEASUREMENT_BATCH_SIZE:
            self._has_measurement_batch = True
            self._host.clock.call_later(MEASUREMENT_INTERVAL_S, partial(self._measure_lines, gateways))

    def _forget_sent_state(self) -> None:
        self._published = None
        self.commit_window.close_window()
        for session in self.sessions.values():
            if session.sent_update is not None:
                self._host.send(session.name, Resignation())
            session.sent_update = session.sent_preparation = session.update_sent_s = None
            session.is_confirming = session.is_confirmed = False
            session.assignment_digest = session.state.assignment_digest if session.state else None

    def _update_gateways(
        self, gateways: list[int], is_measurement: bool = False, is_redundant: bool | None = None
    ) -> None:
        """Update the first of `gateways` now, and the others in later iterations of the event loop."""
        state, certified = self._state, self._certifier.certified
        # A confirmation can arrive between a commit and the `publish_state` that follows it.
        if certified is None or self._published != state.get_part_hashes(UPDATE_PARTS):
            return
        if is_redundant is None:
            is_redundant = len(gateways) > 1 and not is_measurement and self.is_redundant()
        shared = RoundUpdate(
            state.log.commit_index,
            None,
            certified,
            {},
            b"",
            None,
            {},
            None,
            self._get_schedule(),
            kind=get_round_kind(state),
            stage=self._get_stage(),
            replanned_number=state.open_round.replanned_number,
        )
        selected, others = self._select_step(gateways)
        if others:
            self._host.clock.call_later(
                0, partial(self._update_gateways, others, is_measurement, is_redundant)
            )
        for gateway in selected:
            session = self.sessions[gateway]
            if session.state is None:
                continue
            if session.state.nonce is not None and not session.is_confirmed:
                if not session.is_confirming:
                    session.is_confirming = True
                    state.log.confirm_leadership(partial(self._handle_confirmation, gateway, session))
                continue
            self._skip_other_gateways_keys(gateway, session)
            sent = session.sent_update, session.sent_release
            if is_measurement or sent != (self._published, self._published_release):
                is_whole = is_measurement or session.state.nonce is not None
                update = shared if is_whole else self._shorten_update(shared, session.state.version_number)
                self._send_update(gateway, session.state, update, is_redundant)
            if not is_measurement and self.is_available(gateway):
                self._on_available(gateway)

    def _select_step(self, gateways: list[int]) -> tuple[list[int], list[int]]:
        """Return the connected gateways that one step can serve, and those that remain."""
        sessions = self.sessions
        size = min(UPDATES_PER_STEP, max(MIN_UPDATES_PER_STEP, len(sessions) - len(gateways)))
        connected = [gateway for gateway in gateways[:size] if gateway in sessions]
        nodes = [(gateway, sessions[gateway].generation) for gateway in connected]
        count = count_affordable_gateways(self._state, nodes)
        return connected[:count], connected[count:] + gateways[size:]

    def _skip_other_gateways_keys(self, gateway: int, session: GatewaySession) -> None:
        """Count the published state as sent, if it differs only in keys that are not in the assignment."""
        sent, published = session.sent_update, self._published
        if sent is None or published is None or sent[0] == published[0] or sent[1:] != published[1:]:
            return
        if (
            get_encoded_assignment(self._state, gateway, session.generation).digest
            == session.assignment_digest
        ):
            session.sent_update = published
            if session.sent_preparation == sent:
                session.sent_preparation = published

    def _schedule_encoding(self) -> None:
        """A follower encodes the assignments too, so that it can send patches as soon as it leads."""
        if self._encoding_timer is None:
            self._encoding_timer = self._host.background.call_later(
                FOLLOWER_ENCODING_DELAY_S, self._encode_assignments
            )

    def _encode_assignments(self) -> None:
        state, self._encoding_timer = self._state, None
        if state.log.is_caught_up and not state.log.is_leader:
            selected, self._unencoded_gateways = self._select_step(self._unencoded_gateways)
            for gateway in selected:
                get_encoded_assignment(state, gateway, self.sessions[gateway].generation)
            if self._unencoded_gateways:
                self._encoding_timer = self._host.background.call_later(0, self._encode_assignments)
        else:
            self._unencoded_gateways = []

    def _shorten_update(self, update: RoundUpdate, base_number: int) -> RoundUpdate:
        if (diff := get_level_diff(self._state, base_number)) is None:
            return update
        return replace(update, certified=replace_levels(update.certified, diff), base_number=base_number)

    def _send_update(self, gateway: int, held: GatewayState, shared: RoundUpdate, is_redundant: bool) -> None:
        """Send `shared` with the gateway's own fields."""
        session, state = self.sessions[gateway], self._state
        encoded = get_encoded_assignment(state, gateway, session.generation)
        digest, districts = encoded.digest, list_gateway_districts(state, gateway)
        is_reassigned = digest != session.assignment_digest
        patch = encoded.patches.get(session.assignment_digest or b"") if is_reassigned else None
        release, staged, nonce = (
            self._certifier.certified_release,
            self._certifier.certified_staged,
            held.nonce,
        )
        known_round = held.version_number if nonce is None else 0
        cohorts, review_plans = get_district_cohorts(state), get_district_review_plans(state)
        teacher_key = shared.kind.teacher_number, shared.certified.key_set.generation
        update = replace(
            shared,
            nonce=nonce,
            cohorts={index: cohorts[index] for index in districts},
            assignment_digest=digest,
            assignment=encoded.decode_assignment() if is_reassigned and patch is None else None,
            assignment_patch=patch,
            counted_votes=get_counted_votes(state, gateway, known_round),
            release=None if held.release_key == get_release_key(release) else release,
            staged_release=None if held.staged_key == get_release_key(staged) else staged,
            teacher=None if held.review_keys.teacher == teacher_key else self._get_shortened_teacher(),
            review_plans={index: review_plans[index] for index in districts if index < len(review_plans)},
        )
        # Only a new version for a gateway with no other update in transit may take another path.
        is_independent = nonce is None and not is_reassigned and session.update_sent_s is None
        if is_independent and not self.is_responsive(gateway):
            self._fan_out.send_request(session.name, update, is_redundant)
        else:
            self._fan_out.send_directly(session.name, update)
        session.sent_update, session.assignment_digest = self._published, digest
        session.sent_release = self._published_release
        session.update_sent_s, session.last_update = self._host.clock.get_time_s(), update
        if self._preparation_timer is None:
            self._preparation_timer = self._host.clock.call_later(
                PREPARATION_DELAY_S, self._handle_preparation_timer
            )

    def _handle_confirmation(self, gateway: int, session: GatewaySession) -> None:
        if self.sessions.get(gateway) is session and session.is_confirming:
            session.is_confirmed = True
            if not self._confirmed_gateways:  # One leadership check can confirm thousands.
                self._host.clock.call_later(0, self._update_confirmed_gateways)
            self._confirmed_gateways.append(gateway)

    def _update_confirmed_gateways(self) -> None:
        gateways, self._confirmed_gateways = self._confirmed_gateways, []
        self._update_gateways(gateways, is_redundant=False)

    def _handle_preparation_timer(self, previous_unconfirmed_count: float = math.inf) -> None:
        """After the deadline, only the gateways that get a request need the preparation."""
        self._preparation_timer = None
        if self._published is None or self._get_schedule().remaining_s <= 0:
            return
        unconfirmed_count = len(self.sessions) - sum(map(self.is_responsive, self.sessions))
        if is_backlog_shrinking(previous_unconfirmed_count, unconfirmed_count):
            check_again = partial(self._handle_preparation_timer, unconfirmed_count)
            self._preparation_timer = self._host.clock.call_later(PREPARATION_DELAY_S, check_again)
        else:
            self.commit_window.close_window()  # It does not wait for stragglers.
            self.prepare_round()
