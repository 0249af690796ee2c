"""Tracks the connected gateways and, on the leader, brings each one up to the committed state."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from maskvote.aggregation.rounds import prepare_round
from maskvote.aggregation.rule import RoundPlan
from maskvote.cloud.assignments import (
    build_assignment,
    get_assignment_digest,
    get_district_gateways,
    list_gateway_districts,
)
from maskvote.cloud.certifier import Certifier
from maskvote.cloud.counted_votes import get_counted_votes, split_counted_sensors
from maskvote.cloud.fan_out import FanOut
from maskvote.cloud.invitations import get_district_cohorts, get_invited_sensors
from maskvote.cloud.pair_keys import PAIR_KEYS_PART
from maskvote.cloud.state import ClusterState
from maskvote.protocol.backhaul_messages import (
    GatewayState,
    Resignation,
    RoundPreparation,
    RoundSchedule,
    RoundUpdate,
    SummaryRequest,
    TallyRequest,
    get_release_key,
)
from maskvote.protocol.model_codec import encode_version_levels
from maskvote.protocol.versions import Version
from maskvote.runtime.allocator import reserve_memory
from maskvote.runtime.host import Host, Timer
from maskvote.training.vote import get_layout

UPDATE_PARTS = (PAIR_KEYS_PART, "version", "topology", "parameters")
PLAN_PARTS = ("version", "learning", "trusted", "parameters")
# The preparation waits until the version has reached the gateways, which is the latency that counts.
PREPARATION_DELAY_S = 0.2
# At a 40% miss rate, 99.9% of fetches are from one of this many versions.
SHARED_DELTA_COUNT = 8
TEMPORARY_BYTES_PER_SENSOR = 150

# The certified release's number and key generation, and whether another release is pending.
ReleaseView = tuple[tuple[int, int] | None, bool]


@dataclass
class GatewaySession:
    """`sent_update` and `sent_preparation` are the part hashes of what was sent in this session.

    `update_sent_s` is set until the gateway confirms an update; `update_duration_s` is how long that took.
    """

    name: str
    generation: int
    state: GatewayState | None = None
    assignment_digest: bytes | None = None
    is_confirming: bool = False
    is_confirmed: bool = False
    sent_update: tuple[bytes, ...] | None = None
    sent_preparation: tuple[bytes, ...] | None = None
    update_sent_s: float | None = None
    update_duration_s: float = math.inf
    last_update: RoundUpdate | None = None
    sent_release: ReleaseView | None = None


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


def get_recent_levels(state: ClusterState) -> dict[int, bytes]:
    """Return the levels of the committed version and of its recent predecessors, by version number."""

    def read_levels() -> dict[int, bytes]:
        levels, latest = {}, state.version.number
        for number in range(max(0, latest - SHARED_DELTA_COUNT), latest + 1):
            if (record := state.find_version_record(number)) is not None and record.version is not None:
                levels[number] = record.version.publication.levels
        return levels

    return state.compute_cached("recent_levels", ["version"], read_levels)


def encode_deltas(state: ClusterState, version: Version) -> dict[int, bytes]:
    """Encode `version` against its predecessors, which every gateway would otherwise do for itself."""
    return {
        number: encode_version_levels(state.parameters.settings, version.publication.levels, levels)
        for number, levels in get_recent_levels(state).items()
        if version.number - SHARED_DELTA_COUNT <= number < version.number
    }


def precompute_round(state: ClusterState) -> None:
    """Fill the caches of everything that closing the open round needs and its votes do not change."""
    get_round_plan(state)
    get_invited_sensors(state, 0)
    get_recent_levels(state)
    get_district_gateways(state)
    get_layout(state.parameters.settings, state.version.number + 1)
    reserve_memory(TEMPORARY_BYTES_PER_SENSOR * state.fleet.sensor_count)


class Publisher:
    def __init__(
        self,
        host: Host,
        state: ClusterState,
        certifier: Certifier,
        fan_out: FanOut,
        get_schedule: Callable[[], RoundSchedule],
        on_available: Callable[[int], None],
    ) -> None:
        self._host, self._state, self._certifier = host, state, certifier
        self._get_schedule, self._on_available = get_schedule, on_available
        self._fan_out = fan_out
        self.sessions: dict[int, GatewaySession] = {}
        self._published: tuple[bytes, ...] | None = None
        self._published_release: ReleaseView | None = None
        self._preparation_timer: Timer | None = None
        self._deltas: tuple[Version, dict[int, bytes]] | None = None

    def is_published(self) -> bool:
        return self._published is not None

    def is_release_pending(self) -> bool:
        is_unsigned = self._state.release is not None and self._certifier.certified_release is None
        return is_unsigned or self._state.release_job is not None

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

    def handle_state(self, gateway: int, state: GatewayState) -> None:
        session, was_available = self.sessions[gateway], self.is_available(gateway)
        session.state = state
        if session.update_sent_s is not None and self.is_responsive(gateway) and state.nonce is None:
            session.update_duration_s = self._host.clock.get_time_s() - session.update_sent_s
            session.update_sent_s = None
            self._fan_out.confirm_update(session.name)
        if session.sent_update is None or session.assignment_digest is None:
            session.assignment_digest = state.assignment_digest
        if not was_available:
            self._update_gateways([gateway])

    def publish_state(self) -> None:
        """Call after each commit, certificate or change of leadership."""
        if not self._state.log.is_leader:
            self._forget_sent_state()
            return
        is_publishable = self._certifier.certified is not None and not self._state.log.needs_new_version
        published = self._state.get_part_hashes(UPDATE_PARTS) if is_publishable else None
        release = get_release_key(self._certifier.certified_release), self.is_release_pending()
        is_release_new = release != self._published_release and (release[0] is not None or not release[1])
        if published != self._published or is_release_new:
            self._published, self._published_release = published, release
            if self._preparation_timer is not None:  # It would fire during this version's fan-out.
                self._preparation_timer.cancel()
                self._preparation_timer = None
            self._update_gateways(list(self.sessions))
        if self._certifier.certified is None:  # This fills a cache while a follower signs the version.
            self._host.call_after_sync(
                partial(split_counted_sensors, self._state, self._state.version.number)
            )

    def prepare_round(self) -> None:
        """Do all of the open round's work that does not depend on its votes."""
        state = self._state
        if self._published is None or not state.version.is_training:
            return
        precompute_round(state)
        for gateway, session in self.sessions.items():
            if session.sent_update == self._published:
                self._send_preparation(gateway)

    def get_deltas(self, version: Version) -> dict[int, bytes]:
        """`version` is the committed version, or a proposal for the next."""
        if self._deltas is None or self._deltas[0] != version:
            self._deltas = version, encode_deltas(self._state, version)
        return self._deltas[1]

    def send_request(self, gateway: int, request: SummaryRequest | TallyRequest) -> None:
        session = self.sessions[gateway]
        if session.sent_preparation == session.sent_update:
            self._fan_out.send_request(session.name, request)
        else:
            self._send_preparation(gateway)
            self._fan_out.send_directly(session.name, request)

    def send_schedule(self) -> None:
        schedule = self._get_schedule()
        for session in self.sessions.values():
            if session.sent_update is not None:
                self._fan_out.send_directly(session.name, schedule)

    def _send_preparation(self, gateway: int) -> None:
        session, state = self.sessions[gateway], self._state
        if session.sent_preparation != session.sent_update:
            session.sent_preparation = session.sent_update
            preparation = RoundPreparation(state.round_key, get_round_plan(state).message)
            self._fan_out.send_directly(session.name, preparation)

    def _forget_sent_state(self) -> None:
        self._published = None
        for session in self.sessions.values():
            if session.sent_update is not None:
                self._host.send(session.name, Resignation())
            session.sent_update = session.sent_preparation = session.update_sent_s = None
            session.is_confirming = session.is_confirmed = False
            session.assignment_digest = session.state.assignment_digest if session.state else None

    def _update_gateways(self, gateways: list[int]) -> None:
        state, certified = self._state, self._certifier.certified
        # A confirmation can arrive between a commit and the `publish_state` that follows it.
        if certified is None or self._published != state.get_part_hashes(UPDATE_PARTS):
            return
        deltas, schedule = self.get_deltas(state.version), self._get_schedule()
        shared = RoundUpdate(state.log.commit_index, None, certified, {}, b"", None, {}, deltas, schedule)
        for gateway in gateways:
            session = self.sessions[gateway]
            if session.state is None:
                continue
            if session.state.nonce is not None and not session.is_confirmed:
                if not session.is_confirming:
                    session.is_confirming = True
                    state.log.confirm_leadership(partial(self._handle_confirmation, gateway, session))
                continue
            if (session.sent_update, session.sent_release) != (self._published, self._published_release):
                self._send_update(gateway, session.state, shared)
            if self.is_available(gateway):
                self._on_available(gateway)

    def _send_update(self, gateway: int, held: GatewayState, shared: RoundUpdate) -> None:
        """Send `shared` with the gateway's own fields."""
        session, state = self.sessions[gateway], self._state
        digest, assignment = get_assignment_digest(state, gateway, session.generation), None
        districts = list_gateway_districts(state, gateway)
        if digest != session.assignment_digest:
            assignment = build_assignment(state, gateway, session.generation)
        release, nonce = self._certifier.certified_release, held.nonce
        known_round = held.version_number if nonce is None else 0
        cohorts = get_district_cohorts(state)
        update = replace(
            shared,
            nonce=nonce,
            cohorts={index: cohorts[index] for index in districts},
            assignment_digest=digest,
            assignment=assignment,
            counted_votes=get_counted_votes(state, gateway, known_round),
            release=None if held.release_key == get_release_key(release) else release,
        )
        # Only a new version for a gateway with no other update in transit may take another path.
        is_independent = nonce is None and assignment is None and session.update_sent_s is None
        if is_independent and not self.is_responsive(gateway):
            self._fan_out.send_request(session.name, update)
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
            self._update_gateways([gateway])

    def _handle_preparation_timer(self) -> None:
        self._preparation_timer = None
        self.prepare_round()
