"""Builds the entries that publish a version: the genesis, and each one that ends the open round."""

import dataclasses
import math
from collections.abc import Sequence

from msgspec.structs import replace

from maskvote.aggregation.rounds import LearningState, initialize_state, update_teacher
from maskvote.cloud.state.cluster_state import Change, ClusterState, Control, OpenRound, encode_parts
from maskvote.cloud.state.cohort_parts import CohortInputs, plan_cohort_parts
from maskvote.cloud.state.enrollments import ENROLLMENTS_PART
from maskvote.cloud.state.migration import CLUSTER_VERSION_PART, FORMATS_PART, PART_FORMATS
from maskvote.cloud.state.release_state import ReleaseJob, Releases
from maskvote.cloud.state.review_state import (
    REVIEW_PART,
    ReviewState,
    adopt_round_counts,
    fit_round_counts,
    is_schedule_start,
)
from maskvote.cloud.state.sensor_names import SENSOR_NAMES_PART
from maskvote.cloud.state.waits import NextVersion, WakeEvidence, plan_first_round, plan_open_round
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.protocol.cluster_versions import CLUSTER_VERSION
from maskvote.protocol.cohorts import add_sleep_limit
from maskvote.protocol.entries import EntryRecord, encode_record
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology
from maskvote.protocol.versions import Version
from maskvote.release.computation import is_release_due
from maskvote.training.optimizer import is_schedule_finished

# A round that closes within this share of the period after its deadline keeps the next deadline on the grid
# of periods, by which sleeping sensors were told when to wake.
MAX_GRID_LAG_PERIODS = 0.15


def _build_version(
    planned: NextVersion, learning: LearningState, open_round: OpenRound, start_s: float
) -> Version:
    parameters = planned.inputs.parameters
    deadline_s = round(start_s + open_round.get_duration_s(parameters.round_period_s), 3)
    version = Version(
        planned.number,
        planned.inputs.fleet.epoch,
        max(0, math.ceil(deadline_s)),
        learning.publication,
        planned.is_training,
        model_id=parameters.signed_model_id,
    )
    return add_sleep_limit(version, parameters, planned.planner, open_round.wait_s)


def _is_release_due(state: ClusterState, learning: LearningState) -> bool:
    """A release is due after a schedule's last round, and at intervals unless that round is near."""
    interval = state.control.get_release_interval(state.parameters.round_period_s)
    is_due = is_release_due(state.parameters.settings, learning.optimizer, interval)
    return learning.is_finished or (is_due and not state.release_jobs)


def _fit_rounds(
    state: ClusterState, change: Change, learning: LearningState, parameters: ClusterParameters
) -> tuple[LearningState, ClusterParameters, ReviewState]:
    """Choose the phases again if anything that they depend on has changed."""
    review, fleet = (
        change.get_part(REVIEW_PART, state.review),
        change.get_part("next_fleet", state.next_fleet),
    )
    if learning.is_finished:
        return learning, parameters, state.review
    has_new_labels = fleet.strata != state.fleet.strata
    is_replaced = change.round is None and learning != state.learning
    if is_replaced and is_schedule_start(learning):
        review = ReviewState()
    if is_replaced or has_new_labels or (parameters, review) != (state.parameters, state.review):
        parameters, review = fit_round_counts(parameters, fleet, learning, review, has_new_labels)
        previous = learning if change.round is None else state.learning
        learning = adopt_round_counts(parameters.settings, previous, learning)
    return learning, parameters, review


def build_version_change(
    state: ClusterState,
    now_s: float,
    change: Change | None = None,
    has_release: bool = False,
    evidence: WakeEvidence | None = None,
) -> Change:
    """Return `change` with the parts that end the open round and publish a version.

    The version adopts the parts `learning`, `review`, `next_fleet`, `next_parameters` and `topology` of
    `change`, which default to the state's. If `change` has a round, `learning` is the result of its votes.
    With `has_release`, another mask's release takes this version's number, so a plan that would end the
    schedule stays pending.
    """
    change = change or Change()
    learning, fleet = (
        change.get_part("learning", state.learning),
        change.get_part("next_fleet", state.next_fleet),
    )
    parameters, topology = (
        change.get_part("next_parameters", state.next_parameters),
        change.get_part("topology", state.topology),
    )
    parts, closes_round = dict(change.parts), change.round is not None
    number = state.log.next_index if state.log.needs_new_version else state.version.number + 1
    is_due = state.version.is_training and is_schedule_finished(parameters.settings, learning.optimizer)
    if is_pending := has_release and is_due and not learning.is_finished:
        parameters = state.parameters
    is_shortened = False
    if parameters != state.parameters and state.version.is_training:
        learning, is_shortened = replace(learning, is_finished=is_due), is_due
    learning, fitted, review = _fit_rounds(state, change, learning, parameters)
    if fitted != parameters and not is_pending:
        parts["next_parameters"] = fitted
    review = review.adopt_teacher(learning, number, fitted)
    adopted = {
        "parameters": (fitted, state.parameters),
        "fleet": (fleet, state.fleet),
        REVIEW_PART: (review, state.review),
    }
    parts.pop(REVIEW_PART, None)
    parts |= {name: part for name, (part, current) in adopted.items() if part != current}
    inputs = CohortInputs(fitted, fleet, topology, learning.publication.step)
    planner_parts = ["parameters", "fleet", "topology"]
    if parts.keys().isdisjoint(planner_parts):
        planner = state.compute_cached("planner", planner_parts, inputs.create_planner)
    else:
        planner = inputs.create_planner()
    planned = NextVersion(number, inputs, planner, not learning.is_finished, closes_round)
    open_round = plan_open_round(state, planned, now_s, evidence or WakeEvidence())
    grid_s = now_s - math.remainder(now_s - state.version.deadline_s, state.parameters.round_period_s)
    is_on_grid = closes_round and abs(now_s - grid_s) <= MAX_GRID_LAG_PERIODS * fitted.round_period_s
    version = _build_version(planned, learning, open_round, grid_s if is_on_grid else now_s)
    if is_shortened or (closes_round and _is_release_due(state, learning)):
        # The gate may withhold this version, so a rollback before it must still be released.
        rollbacks = [job for job in state.release_jobs if job.is_forced]
        job = ReleaseJob(number, learning.publication, learning.optimizer)
        parts.setdefault("release_jobs", [*rollbacks, job])
    parts |= {"learning": learning, "version": version, "open_round": open_round}
    return dataclasses.replace(change, parts=parts)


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
    inputs = CohortInputs(parameters, fleet, topology, 0)
    planned = NextVersion(0, inputs, inputs.create_planner(), not learning.is_finished, closes_round=False)
    open_round = plan_first_round(planned.planner, parameters.round_period_s)
    version = _build_version(planned, learning, open_round, now_s)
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
        **plan_cohort_parts(inputs, 0).get_parts(),
        "control": Control(),
        "releases": Releases(),
        "release_jobs": [],
    }
    if (review := ReviewState().adopt_teacher(learning, 0, parameters)).teacher is not None:
        parts[REVIEW_PART] = review
    return encode_record(EntryRecord(now_s, 0, version)), encode_parts(parts), version
