"""The replicated state of the cluster, as named parts of the quorum log, and changes to it."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, NamedTuple, TypeVar, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.rounds import LearningState, initialize_state, update_teacher
from maskvote.cloud.state.cohort_parts import (
    PLAN_PART,
    PROGRESS_PART,
    CohortInputs,
    StoredPlan,
    find_announced_cohort,
    plan_cohort_parts,
)
from maskvote.cloud.state.district_sensors import DistrictSensors, FleetSplitter
from maskvote.cloud.state.early_start import NEXT_COHORT_PART, EarlyStart, plan_early_start
from maskvote.cloud.state.enrollments import ENROLLMENTS_PART
from maskvote.cloud.state.migration import CLUSTER_VERSION_PART, FORMATS_PART, PART_FORMATS, encode_part
from maskvote.cloud.state.release_state import ReleaseJob, Releases
from maskvote.cloud.state.review_state import (
    REVIEW_PART,
    SHARED_CLIPS_PART,
    ReviewState,
    adopt_round_counts,
    fit_round_counts,
    is_schedule_start,
)
from maskvote.cloud.state.sensor_names import SENSOR_NAMES_PART, NameTable
from maskvote.cloud.state.version_lookup import CompactedVersionError, read_version_entry
from maskvote.consensus.log import QuorumLog
from maskvote.consensus.storage import DamagedEntryError
from maskvote.model.clips import LabelledClips, decode_clips, encode_clips
from maskvote.protocol.backhaul_messages import RoundKey
from maskvote.protocol.cluster_versions import CLUSTER_VERSION, FIRST_ROLLING_VERSION
from maskvote.protocol.cohorts import (
    BACKOFF_FACTOR,
    add_sleep_limit,
    choose_label_wait_s,
    create_planner,
    get_schedule,
)
from maskvote.protocol.entries import (
    CommandRecord,
    EntryRecord,
    GateRecord,
    RoundRecord,
    decode_record,
    encode_record,
)
from maskvote.protocol.next_cohort import NextCohort
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology, get_quorum_size
from maskvote.protocol.releases import Release
from maskvote.protocol.stages import StageVerdict
from maskvote.protocol.versions import Version, compute_version_hash
from maskvote.release.computation import RELEASE_INTERVAL, is_release_due
from maskvote.training.cohort import (
    MAX_SLEEP_FACTOR,
    Cohort,
    CohortIndex,
    CohortProgress,
    estimate_missed_share,
)
from maskvote.training.optimizer import is_schedule_finished
from maskvote.training.plan import Planner

T = TypeVar("T")
# A release costs every sensor a download, so by default a schedule has at most one a day.
MIN_RELEASE_INTERVAL_S = 86400.0
# A round that closes within this share of the period after its deadline keeps the next deadline on the grid
# of periods, by which sleeping sensors were told when to wake.
MAX_GRID_LAG_PERIODS = 0.15
# A round waits once changes of the plan give more than this share of the invitations to sleeping sensors.
MAX_MISSED_SHARE = 0.2
# Fewer active sensors do not wait for that: one attacker already exceeds the tolerated 10% of them.
MIN_WAITING_FLEET_SIZE = 10


class Control(msgspec.Struct, frozen=True):
    """`is_paused` is set by `maskvote pause`; see ClusterState.is_paused."""

    is_paused: bool = False
    requires_approval: bool = False
    release_interval_rounds: int | None = None

    def get_release_interval(self, round_period_s: float) -> int:
        default_interval = max(RELEASE_INTERVAL, math.ceil(MIN_RELEASE_INTERVAL_S / round_period_s))
        return self.release_interval_rounds or default_interval


class OpenRound(msgspec.Struct, frozen=True):
    """`is_waking`: the round lasts until sleeping sensors have woken, as the first of a new schedule does.

    `wait_s` is the time by which that, or the fleet's first contact, extends the round. After a schedule,
    it is the longest sleep that any sensor of the next cohort was given.

    `missed_share` sums `estimate_missed_share` over the recent changes of the plan for which no round has
    waited. It is not stored while it is 0.

    `keeps_deadline` marks a wait that only `missed_share` or a long first contact has caused. If a command
    ends the round, the next one inherits the remainder of that wait. `is_first_contact` marks the latter.

    A schedule that waits only for the NextCohort takes its order from `key_index`, which its first version
    has. For `unwoken_s` after the round's first deadline, other sensors may still have a wake from before it.

    `earlier_sleep_s` is the time from the version's start within which the sleeps of earlier plans end. It is
    stored only while it exceeds the current plan's longest sleep.
    """

    is_waking: bool = False
    wait_s: float = 0.0
    missed_share: float | msgspec.UnsetType = msgspec.UNSET
    keeps_deadline: bool | msgspec.UnsetType = msgspec.UNSET
    key_index: int | msgspec.UnsetType = msgspec.UNSET
    unwoken_s: float | msgspec.UnsetType = msgspec.UNSET
    is_first_contact: bool | msgspec.UnsetType = msgspec.UNSET
    earlier_sleep_s: float | msgspec.UnsetType = msgspec.UNSET

    def get_duration_s(self, period_s: float) -> float:
        return period_s + self.wait_s


@dataclass(frozen=True)
class Change:
    """The content of one entry. A part is bytes, or a value that is stored as MessagePack."""

    parts: Mapping[str, object] = field(default_factory=dict)
    round: RoundRecord | None = None
    command: CommandRecord | None = None
    gate: GateRecord | None = None
    stage_verdict: StageVerdict | None = None


class ClusterState:
    """Read-only views of the committed parts, decoded once per change."""

    def __init__(self, log: QuorumLog) -> None:
        self.log = log
        self._cache: dict[str, tuple[tuple[bytes, ...], Any]] = {}
        self._checked_indexes: dict[str, int] = {}
        self._splitter = FleetSplitter()
        self._results: dict[tuple[object, int], tuple[object, object]] = {}

    @property
    def parameters(self) -> ClusterParameters:
        return self.read_part("parameters", ClusterParameters)

    @property
    def next_parameters(self) -> ClusterParameters:
        """The parameters after all committed commands; the next version adopts them."""
        return self.read_part("next_parameters", ClusterParameters)

    @property
    def quorum_size(self) -> int:
        return self.compute_cached(
            "quorum_size", ["topology"], lambda: get_quorum_size(len(self.topology.list_enrolled_gateways()))
        )

    @property
    def trusted(self) -> LabelledClips:
        return self.compute_cached("trusted", ["trusted"], lambda: decode_clips(self.log.get_part("trusted")))

    @property
    def topology(self) -> Topology:
        return self.read_part("topology", Topology)

    @property
    def fleet(self) -> Fleet:
        """The sensors of the open round."""
        return self.read_part("fleet", Fleet)

    @property
    def next_fleet(self) -> Fleet:
        """The sensors after all committed commands; the next version adopts them."""
        return self.read_part("next_fleet", Fleet)

    @property
    def sensor_names(self) -> list[str]:
        return self.name_table.names

    @property
    def name_table(self) -> NameTable:
        def decode_table() -> NameTable:
            return NameTable(self.log.get_part(SENSOR_NAMES_PART), self.get_outdated_value("name_table"))

        return self.compute_cached("name_table", [SENSOR_NAMES_PART], decode_table)

    @property
    def version(self) -> Version:
        return self.read_part("version", Version)

    @property
    def learning(self) -> LearningState:
        return self.read_part("learning", LearningState)

    @property
    def review(self) -> ReviewState:
        return self.read_part(REVIEW_PART, ReviewState) if self.log.has_part(REVIEW_PART) else ReviewState()

    @property
    def shared_clips_number(self) -> int:
        """0 while the sensors' enrollment has the current shared clips."""
        return self.read_part(SHARED_CLIPS_PART, int) if self.log.has_part(SHARED_CLIPS_PART) else 0

    @property
    def open_round(self) -> OpenRound:
        return self.read_part("open_round", OpenRound)

    @property
    def control(self) -> Control:
        return self.read_part("control", Control)

    @property
    def cluster_version(self) -> int:
        return self.read_part(CLUSTER_VERSION_PART, int)

    @property
    def awaits_upgrade(self) -> bool:
        """Gateways of release 0.5.0 may be connected, and cannot take part in this release's rounds."""
        return self.cluster_version < FIRST_ROLLING_VERSION

    @property
    def is_paused(self) -> bool:
        """While paused, the open round keeps its votes and is not closed."""
        return self.control.is_paused or self.awaits_upgrade

    @property
    def releases(self) -> Releases:
        return self.read_part("releases", Releases)

    @property
    def release(self) -> Release | None:
        """What the sensors detect leaks with."""
        return None if self.releases.deployed is None else self.releases.deployed.release

    @property
    def release_jobs(self) -> list[ReleaseJob]:
        return self.read_part("release_jobs", list[ReleaseJob])

    @property
    def release_job(self) -> ReleaseJob | None:
        """The job that the leader computes now. Only a rollback's does not wait for a stage's verdict."""
        job = next(iter(self.release_jobs), None)
        return job if job is not None and (job.is_forced or self.releases.staged is None) else None

    @property
    def sensor_districts(self) -> NDArray[np.int64]:
        """Each sensor's district in the open round, or -1 if it is revoked."""
        return self.compute_cached("sensor_districts", ["fleet"], lambda: self.fleet.get_active_districts())

    @property
    def sensor_cells(self) -> NDArray[np.int64]:
        return self.compute_cached("sensor_cells", ["fleet"], lambda: self.fleet.get_cells())

    @property
    def cohort(self) -> Cohort:
        return Cohort(
            self.read_part(PLAN_PART, StoredPlan).plan, self.read_part(PROGRESS_PART, CohortProgress)
        )

    @property
    def next_cohort(self) -> NextCohort | None:
        """The sensors that poll more often, or None during a schedule."""
        if self.version.is_training or not self.log.has_part(NEXT_COHORT_PART):
            return None
        return self.read_part(NEXT_COHORT_PART, cast(type[NextCohort | None], NextCohort | None))

    @property
    def round_key(self) -> RoundKey:
        def build_key() -> RoundKey:
            return RoundKey(self.version.number + 1, compute_version_hash(self.version), self.version.epoch)

        return self.compute_cached("round_key", ["version"], build_key)

    @property
    def rosters(self) -> list[NDArray[np.int64]]:
        """The open round's sensor indexes, by district."""
        return self.compute_cached(
            "rosters",
            ["fleet", "topology"],
            lambda: [sensors.roster for sensors in self.split_fleet("fleet")],
        )

    def get_cohort_index(self, key: int) -> CohortIndex:
        """`key` is that of the open round's plan, or of the announced review plan."""
        name = "cohort_index" if key == self.cohort.plan.key else "review_index"

        def update_index() -> CohortIndex:
            return CohortIndex(key, self.sensor_cells, self.get_outdated_value(name))

        return self.compute_cached(name, [PLAN_PART, "fleet"], update_index)

    def get_outdated_value(self, name: str) -> Any:
        """Return what `compute_cached` is about to replace, or None."""
        return self._cache[name][1] if name in self._cache else None

    def split_fleet(self, part_name: Literal["fleet", "next_fleet"]) -> list[DistrictSensors]:
        def split_part() -> list[DistrictSensors]:
            fleet = self.read_part(part_name, Fleet)
            return self._splitter.split_fleet(fleet, len(self.topology.districts))

        return self.compute_cached(f"{part_name}_by_district", [part_name, "topology"], split_part)

    def copy_with_log(self, log: QuorumLog) -> "ClusterState":
        """Return a view of `log` that starts with this one's cached values, and adds none to it."""
        state = ClusterState(log)
        state._cache, state._splitter, state._results = dict(self._cache), self._splitter, self._results
        return state

    def read_part(self, name: str, part_type: type[T]) -> T:
        return self.compute_cached(
            name, [name], lambda: msgspec.msgpack.decode(self.log.get_part(name), type=part_type)
        )

    def get_part_hashes(self, part_names: Sequence[str]) -> tuple[bytes, ...]:
        return tuple(map(self.log.get_part_hash, part_names))

    def compute_cached(self, name: str, part_names: Sequence[str], compute: Callable[[], T]) -> T:
        """Return `compute()`, which is called again only after one of `part_names` has changed."""
        if self._checked_indexes.get(name) != (index := self.log.commit_index):
            hashes, cached = self.get_part_hashes(part_names), self._cache.get(name)
            if cached is None or cached[0] != hashes:
                self._cache[name] = hashes, compute()
            self._checked_indexes[name] = index
        return cast(T, self._cache[name][1])

    def compute_memoized(self, compute: Callable[..., T], key: int, *arguments: object) -> T:
        """Return the pure `compute(key, *arguments)`, and keep the last result for each `key`."""
        last = self._results.get((compute, key))
        result = last[1] if last is not None and last[0] == arguments else compute(key, *arguments)
        self._results[compute, key] = arguments, result  # Equal arguments may belong to a replaced part.
        return cast(T, result)

    def get_record(self, index: int) -> EntryRecord | None:
        record = self.log.get_record(index)
        return None if record is None else decode_record(record)

    def find_version_record(self, version_number: int) -> EntryRecord | None:
        """Return the entry that created a version, or None if this node cannot read it now."""
        try:
            data = read_version_entry(self.log, version_number)
        except (CompactedVersionError, DamagedEntryError):
            return None
        return None if data is None else decode_record(data)

    def find_retained_version(self, version_number: int) -> Version | None:
        record = self.find_version_record(version_number)
        return None if record is None else record.version


def encode_parts(parts: Mapping[str, object]) -> dict[str, bytes]:
    return {name: encode_part(part) for name, part in parts.items()}


def _build_version(
    number: int, learning: LearningState, fleet: Fleet, deadline_s: float, model_id: bytes
) -> Version:
    return Version(
        number,
        fleet.epoch,
        max(0, math.ceil(deadline_s)),
        learning.publication,
        not learning.is_finished,
        model_id=model_id,
    )


def _is_release_due(state: ClusterState, learning: LearningState) -> bool:
    """A release is due after a schedule's last round, and at intervals unless that round is near."""
    interval = state.control.get_release_interval(state.parameters.round_period_s)
    is_due = is_release_due(state.parameters.settings, learning.optimizer, interval)
    return learning.is_finished or (is_due and not state.release_jobs)


def _compute_earlier_sleep_s(state: ClusterState, now_s: float) -> float:
    """Return the remainder of OpenRound.earlier_sleep_s at `now_s`."""
    open_round, period_s = state.open_round, state.parameters.round_period_s
    duration_s = open_round.get_duration_s(period_s) if state.version.is_training else period_s
    elapsed_s = max(0.0, now_s - state.version.deadline_s + duration_s)
    return max(0.0, (open_round.earlier_sleep_s or 0.0) - elapsed_s)


def compute_longest_sleep_s(state: ClusterState, start_s: float) -> float:
    """Return the time within which every sensor wakes, from `start_s` on the schedule clock."""
    return max(state.cohort.plan.max_sleep_s, _compute_earlier_sleep_s(state, start_s))


def _estimate_added_missed_share(
    state: ClusterState,
    learning: LearningState,
    inputs: CohortInputs,
    planner: Planner,
    closes_round: bool,
    max_sleep_s: float,
) -> float:
    """Return `estimate_missed_share` for the plan that the next version adopts, or 0 if the plan stays."""
    stored, parameters = state.read_part(PLAN_PART, StoredPlan), inputs.parameters
    if learning.is_finished or not state.version.is_training or planner.sensor_count < MIN_WAITING_FLEET_SIZE:
        return 0.0
    sleep_round_count = math.ceil(max_sleep_s / parameters.round_period_s)
    period_ratio = state.parameters.round_period_s / parameters.round_period_s
    is_review_near = inputs.precedes_review and inputs.review_step - inputs.step < sleep_round_count
    announced = find_announced_cohort(stored, inputs)
    announced_count = stored.review_step - state.version.publication.step - closes_round
    if (is_review_near or announced) and (
        stored.review_plan is None or inputs.review_step - inputs.step < announced_count
    ):
        return 1.0  # The review starts sooner than the sensors were told.
    if inputs.compute_digest() == stored.inputs_digest:
        return 0.0

    def compare_plans(previous: Cohort, is_review: bool, closes_round: bool) -> float:
        plan = planner.build_cohort(get_schedule(parameters, inputs.fleet), previous.plan.key, is_review).plan
        start_step = max(inputs.step, inputs.review_step * is_review)
        end_step = parameters.settings.round_count if is_review else inputs.review_step
        round_count = min(max(1, end_step - start_step), sleep_round_count)
        return estimate_missed_share(
            previous,
            state.sensor_cells,
            plan,
            inputs.fleet.get_cells(),
            round_count,
            closes_round,
            period_ratio,
            state.get_cohort_index(previous.plan.key),
        )

    if announced is not None:
        return compare_plans(announced, True, False)
    share = compare_plans(state.cohort, inputs.is_review, closes_round)
    if is_review_near and stored.review_plan is not None:
        share = max(share, compare_plans(Cohort(stored.review_plan), True, False))
    return share


def _find_resume_record(state: ClusterState) -> EntryRecord | None:
    """Return the entry of the open round's last `resume`."""
    for data in filter(None, map(state.log.get_intact_record, state.log.iterate_significant_indexes())):
        record = decode_record(data)
        if record.version_number != state.version.number:
            break
        if record.command is not None and record.command.action == "resume":
            return record
    return None


def was_round_resumed(state: ClusterState) -> bool:
    return _find_resume_record(state) is not None


def _compute_pause_sleep_s(state: ClusterState, now_s: float, cluster_time_s: float) -> float:
    """Return the longest sleep that the open round's pause has given to a sensor of a later round.

    A leader's own clock may have stepped, so the entries' times, which two clocks agree on, limit the pause.
    """
    period_s, pause_s = state.parameters.round_period_s, now_s - state.version.deadline_s
    if BACKOFF_FACTOR * pause_s < period_s or not state.version.is_training:
        return 0.0
    end_s = cluster_time_s
    if not state.is_paused:
        if (resume := _find_resume_record(state)) is None:
            return 0.0
        end_s = resume.time_s
    if (start := state.find_version_record(state.version.number)) is not None:
        pause_s = min(pause_s, end_s - start.time_s)
    return period_s * max(0, math.floor(BACKOFF_FACTOR * pause_s / period_s))


class LostPlan(NamedTuple):
    """In a restore, what the sensors' wakes were planned from.

    The fleet was `round_count` rounds ahead of the backup. With `is_idle`, it had no open round.
    With `has_other_cohort`, either the fleet or the backup was in the review, but not both.
    The fleet's open round has `remaining_s` left.
    """

    max_sleep_s: float = 0.0
    round_count: int = 0
    is_idle: bool = False
    has_other_cohort: bool = False
    remaining_s: float = 0.0


_NO_LOST_PLAN = LostPlan()


def _plan_open_round(
    state: ClusterState,
    learning: LearningState,
    parameters: ClusterParameters,
    closes_round: bool,
    added_missed_share: float,
    candidate_wait_s: float | None,
    max_sleep_s: float,
    now_s: float,
    cluster_time_s: float,
    lost_plan: LostPlan,
) -> OpenRound:
    """Attackers never sleep, so a round waits for sensors that were told to wake later than it needs them.

    `candidate_wait_s` is EarlyStart.wait_s. Every sensor wakes within `max_sleep_s` from now.
    """
    previous, current = state.open_round, state.parameters
    is_idle = not state.version.is_training
    wait_s = previous.wait_s if is_idle or (previous.is_waking and not closes_round) else 0.0
    if is_idle and state.version.max_sleep_s:  # A version of 0.1.0 does not date the sleeps that it covers.
        # The sleeps of an earlier plan began before this version's deadline, so they expire.
        wait_s -= max(0.0, now_s - state.version.deadline_s)
    share_wait_s = 0.0
    if previous.keeps_deadline:
        remaining_s = state.version.deadline_s - now_s - current.round_period_s
        wait_s, share_wait_s = 0.0, min(wait_s, max(0.0, remaining_s))
    sensor_count = state.fleet.sensor_count
    old_size, new_size = (
        min(entry.cohort_size or sensor_count, sensor_count) for entry in (current, parameters)
    )
    is_faster = parameters.round_period_s < current.round_period_s or new_size > old_size
    # A sensor without a further invitation in the schedule sleeps until the rollout.
    old_round_count = current.settings.round_count - state.version.publication.step - lost_plan.round_count
    is_longer = parameters.settings.round_count - learning.publication.step > old_round_count - closes_round
    has_cohort = old_size < sensor_count
    sleep_round_count = max_sleep_s / current.round_period_s if has_cohort else 1
    is_replanned = has_cohort and (is_faster or lost_plan.has_other_cohort)
    misses_invitations = is_replanned or (is_longer and old_round_count <= sleep_round_count)
    # Earlier changes expire within the longest sleep, by when every sensor has a wake from the new plan.
    expired_share = closes_round * MAX_MISSED_SHARE / sleep_round_count
    missed_share = has_cohort * (
        max(0.0, (previous.missed_share or 0.0) - expired_share) + added_missed_share
    )
    if candidate_wait_s is not None:
        wait_s = max(wait_s, candidate_wait_s)
    elif is_idle or lost_plan.is_idle or learning.is_finished or misses_invitations:
        wait_s = max(wait_s, max_sleep_s)
    elif is_faster:
        wait_s = max(
            wait_s,
            current.round_period_s + (not closes_round) * previous.get_duration_s(current.round_period_s),
        )
    if has_cohort:
        wait_s = max(wait_s, min(_compute_pause_sleep_s(state, now_s, cluster_time_s), max_sleep_s))
    if lost_plan.remaining_s > current.round_period_s:
        wait_s = max(wait_s, min(lost_plan.remaining_s, max_sleep_s))
    if missed_share > MAX_MISSED_SHARE:
        share_wait_s = max_sleep_s
    keeps_deadline, wait_s = wait_s == 0 and share_wait_s > 0, max(wait_s, share_wait_s)
    if wait_s >= max_sleep_s:
        missed_share = 0.0
    key_index, unwoken_s = None, 0.0
    if previous.unwoken_s and not learning.is_finished:
        elapsed_s = closes_round * (current.round_period_s + max(0.0, now_s - state.version.deadline_s))
        unwoken_s = max(0.0, previous.unwoken_s - elapsed_s)
    elif state.next_cohort and not learning.is_finished and wait_s < max_sleep_s:
        key_index, unwoken_s = state.next_cohort.get_key_index(cluster_time_s), max_sleep_s - wait_s
    return OpenRound(
        wait_s > 0,
        wait_s,
        missed_share or msgspec.UNSET,
        keeps_deadline or msgspec.UNSET,
        key_index or msgspec.UNSET,
        unwoken_s or msgspec.UNSET,
    )


def _plan_first_round(planner: Planner, period_s: float) -> OpenRound:
    """Return the round that lasts while the sensors are switched on."""
    wait_s, label_wait_s = math.floor(planner.first_contact_s), choose_label_wait_s(planner, period_s)
    if not label_wait_s:
        return OpenRound(wait_s=wait_s)
    return OpenRound(True, wait_s + label_wait_s, keeps_deadline=True, is_first_contact=True)


def _fit_rounds(
    state: ClusterState,
    learning: LearningState,
    parameters: ClusterParameters,
    fleet: Fleet,
    closes_round: bool,
    local_label_share: float | None,
) -> tuple[LearningState, ClusterParameters, ReviewState]:
    """Choose the round counts again if anything that they depend on has changed."""
    review, has_new_labels = state.review, fleet.strata != state.fleet.strata
    if learning.is_finished:
        return learning, parameters, review
    is_replaced = not closes_round and learning != state.learning
    if is_replaced and is_schedule_start(learning):
        review = ReviewState()
    if local_label_share is not None:
        review = msgspec.structs.replace(review, local_label_share=local_label_share)
    if is_replaced or has_new_labels or (parameters, review) != (state.parameters, state.review):
        parameters, review = fit_round_counts(parameters, fleet, learning, review, has_new_labels)
        learning = adopt_round_counts(
            parameters.settings, state.learning if closes_round else learning, learning
        )
    return learning, parameters, review


def build_version_change(
    state: ClusterState,
    learning: LearningState,
    now_s: float,
    fleet: Fleet | None = None,
    closes_round: bool = False,
    parameters: ClusterParameters | None = None,
    topology: Topology | None = None,
    has_release: bool = False,
    local_label_share: float | None = None,
    precedes_contacts: bool = False,
    cluster_time_s: float | None = None,
    lost_plan: LostPlan = _NO_LOST_PLAN,
) -> Change:
    """Return the change that ends the open round and publishes `learning`.

    `fleet` and `parameters` default to the state's next ones, and `topology` to its current one.
    With `closes_round`, `learning` is the result of the open round's votes. With `has_release`, another
    mask's release takes this version's number, so a plan that would end the schedule stays pending.
    `local_label_share` is that of ReviewState, if the round has measured it. With `precedes_contacts`, hardly
    any sensor has a wake yet, so the first contacts start again, and no round waits for sleeping sensors.
    `cluster_time_s` selects the day's NextCohort, and defaults to `now_s`, which is this node's own time.
    """
    parts: dict[str, object] = {} if fleet is None else {"next_fleet": fleet}
    fleet = state.next_fleet if fleet is None else fleet
    number = state.log.next_index if state.log.needs_new_version else state.version.number + 1
    if parameters is not None:
        parts["next_parameters"] = parameters
    parameters, is_shortened = parameters or state.next_parameters, False
    is_training = state.version.is_training and not learning.is_finished
    if (
        is_pending := has_release
        and is_training
        and is_schedule_finished(parameters.settings, learning.optimizer)
    ):
        parameters = state.parameters
    if parameters != state.parameters and state.version.is_training:
        is_shortened = is_schedule_finished(parameters.settings, learning.optimizer)
        learning = msgspec.structs.replace(learning, is_finished=is_shortened)
    learning, fitted, review = _fit_rounds(
        state, learning, parameters, fleet, closes_round, local_label_share
    )
    if fitted != parameters and not is_pending:
        parts["next_parameters"] = fitted
    if (parameters := fitted) != state.parameters:
        parts["parameters"] = parameters
    if (review := review.adopt_teacher(learning, number, parameters.signed_model_id)) != state.review:
        parts[REVIEW_PART] = review
    parts["learning"] = learning
    if fleet != state.fleet:
        parts["fleet"] = fleet
    build_planner = partial(
        create_planner, parameters.settings, parameters.radio, fleet, (topology or state.topology).districts
    )
    if topology or "fleet" in parts or "parameters" in parts:
        planner = build_planner()
    else:
        planner = state.compute_cached("planner", ["parameters", "fleet", "topology"], build_planner)
    inputs = CohortInputs(parameters, fleet, topology or state.topology, learning.publication.step)
    earlier_sleep_s = max(_compute_earlier_sleep_s(state, now_s), lost_plan.max_sleep_s)
    max_sleep_s = max(state.cohort.plan.max_sleep_s, earlier_sleep_s)
    missed_share = _estimate_added_missed_share(state, learning, inputs, planner, closes_round, max_sleep_s)
    early_start = EarlyStart(None, None)
    if learning.is_finished or state.next_cohort:
        # After a restore, the gateways may have followed a later cohort than the log's.
        announced = None if state.log.needs_new_version else state.next_cohort
        elapsed_s = now_s - state.version.deadline_s
        early_start = plan_early_start(
            announced, state.sensor_cells, inputs, learning, planner, number, elapsed_s
        )
    if learning.is_finished and (early_start.cohort or state.log.has_part(NEXT_COHORT_PART)):
        parts[NEXT_COHORT_PART] = early_start.cohort
    open_round, period_s = (
        _plan_open_round(
            state,
            learning,
            parameters,
            closes_round,
            missed_share,
            early_start.wait_s,
            max_sleep_s,
            now_s,
            cluster_time_s or now_s,
            lost_plan,
        ),
        parameters.round_period_s,
    )
    if precedes_contacts and not learning.is_finished:
        # The leader may not know of all contacts, so the rounds need the turnout of an early start.
        open_round = _plan_first_round(planner, period_s)
        unwoken_s = max(0.0, max_sleep_s - open_round.wait_s)
        open_round = msgspec.structs.replace(open_round, unwoken_s=unwoken_s or msgspec.UNSET)
    else:
        if not (state.version.is_training and state.version.invites_everyone):  # Sensors were given polls.
            earlier_sleep_s = max_sleep_s
        if earlier_sleep_s > planner.rollout.compute_poll_interval_s(period_s) * MAX_SLEEP_FACTOR:
            open_round = msgspec.structs.replace(open_round, earlier_sleep_s=earlier_sleep_s)
    grid_s = now_s - math.remainder(now_s - state.version.deadline_s, state.parameters.round_period_s)
    start_s = grid_s if closes_round and abs(now_s - grid_s) <= MAX_GRID_LAG_PERIODS * period_s else now_s
    deadline_s = round(
        start_s + (period_s if learning.is_finished else open_round.get_duration_s(period_s)), 3
    )
    version = _build_version(number, learning, fleet, deadline_s, parameters.signed_model_id)
    version = add_sleep_limit(version, parameters, planner, open_round.wait_s)
    if is_shortened or (closes_round and _is_release_due(state, learning)):
        # The gate may withhold this version, so a rollback before it must still be released.
        rollbacks = [job for job in state.release_jobs if job.is_forced]
        parts["release_jobs"] = [*rollbacks, ReleaseJob(number, learning.publication, learning.optimizer)]
    return Change(parts | {"version": version, "open_round": open_round})


def build_genesis_content(
    parameters: ClusterParameters,
    trusted: LabelledClips,
    topology: Topology,
    fleet: Fleet,
    sensor_names: Sequence[str],
    now_s: float,
    initial_state: LearningState | None = None,
) -> tuple[bytes, dict[str, bytes], Version]:
    """Return the record and the parts of entry 0, and version 0."""
    learning = update_teacher(
        parameters.settings, initial_state or initialize_state(parameters.settings, trusted)
    )
    planner = create_planner(parameters.settings, parameters.radio, fleet, topology.districts)
    open_round = _plan_first_round(planner, parameters.round_period_s)
    deadline_s = now_s + open_round.get_duration_s(parameters.round_period_s)
    version = _build_version(0, learning, fleet, deadline_s, parameters.signed_model_id)
    version = add_sleep_limit(version, parameters, planner, open_round.wait_s)
    parts = {
        FORMATS_PART: PART_FORMATS,
        CLUSTER_VERSION_PART: CLUSTER_VERSION,
        "parameters": parameters,
        "next_parameters": parameters,
        "retired_shared_clips": b"",
        "trusted": encode_clips(trusted),
        "topology": topology,
        "fleet": fleet,
        "next_fleet": fleet,
        SENSOR_NAMES_PART: list(sensor_names),
        ENROLLMENTS_PART: [],
        "version": version,
        "learning": learning,
        "open_round": open_round,
        **plan_cohort_parts(CohortInputs(parameters, fleet, topology, 0), 0).get_parts(),
        "control": Control(),
        "releases": Releases(),
        "release_jobs": [],
    }
    if learning.optimizer.teacher is not None:
        parts[REVIEW_PART] = ReviewState().adopt_teacher(learning, 0, version.model_id)
    return encode_record(EntryRecord(now_s, 0, version)), encode_parts(parts), version
