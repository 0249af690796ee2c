"""The open round's invited sensors, and the cohort of the round that an entry opens."""

from typing import TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.cohort_parts import (
    COHORT_PARTS,
    PLAN_PART,
    PROGRESS_PART,
    CohortInputs,
    CohortParts,
    StoredPlan,
    plan_cohort_parts,
    update_cohort_parts,
)
from maskvote.cloud.state.early_start import NEXT_COHORT_PART
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.cohorts import create_planner
from maskvote.protocol.next_cohort import NextCohort
from maskvote.training.cohort import (
    STRATUM_COUNT,
    Cohort,
    CohortPlan,
    advance_cohort,
    count_extension_rounds,
    split_cohort,
)

_INVITATION_PARTS = (*COHORT_PARTS, "fleet", "topology")

PartT = TypeVar("PartT")


class InvitedSensors:
    """`indexes` is ascending, `is_invited` is bool[N], and `district_counts` is int[D].

    Sensors whose gateways are all revoked cannot answer, so they do not count toward the required turnout.
    """

    def __init__(self, state: ClusterState, indexes: NDArray[np.int64]) -> None:
        enrolled = set(state.topology.list_enrolled_gateways())
        is_served = [not enrolled.isdisjoint(entry.get_gateways()) for entry in state.topology.districts]
        indexes = indexes[np.array(is_served, np.bool_)[state.sensor_cells[indexes] // STRATUM_COUNT]]
        self.indexes, self.is_invited = indexes, np.zeros(state.fleet.sensor_count, np.bool_)
        self.is_invited[indexes] = True
        districts = state.sensor_cells[indexes] // STRATUM_COUNT
        self.district_counts = np.bincount(districts, minlength=len(state.topology.districts))


def get_invited_sensors(state: ClusterState, attempt: int) -> InvitedSensors:
    cache: dict[int, InvitedSensors] = state.compute_cached("invited_sensors", _INVITATION_PARTS, dict)
    if (extension := count_extension_rounds(attempt, state.cohort.plan.extension_step)) not in cache:
        index = state.get_cohort_index(state.cohort.plan.key)
        cache[extension] = InvitedSensors(state, index.list_invited(state.cohort, attempt))
    return cache[extension]


def get_district_cohorts(state: ClusterState) -> list[Cohort]:
    """A district that is newer than the plan has no sensor yet, so any part serves for it."""

    def split_districts() -> list[Cohort]:
        parts = split_cohort(state.cohort, state.sensor_cells)
        return parts + parts[:1] * (len(state.topology.districts) - len(parts))

    return state.compute_cached("district_cohorts", _INVITATION_PARTS, split_districts)


def get_district_review_plans(state: ClusterState) -> list[CohortPlan]:
    """Return each district's part of the plan of the later review rounds. The list is empty without any."""

    def split_districts() -> list[CohortPlan]:
        plan = state.read_part(PLAN_PART, StoredPlan).review_plan
        return [] if plan is None else [part.plan for part in split_cohort(Cohort(plan), state.sensor_cells)]

    return state.compute_cached("district_review_plans", [PLAN_PART], split_districts)


def get_district_next_cohorts(state: ClusterState) -> list[NextCohort]:
    """Return each district's part of `state.next_cohort`. The list is empty without one."""
    if (cohort := state.next_cohort) is None:
        return []

    def split_districts() -> list[NextCohort]:
        parts = zip(*(split_cohort(Cohort(plan), state.sensor_cells) for plan in cohort.plans), strict=True)
        return [msgspec.structs.replace(cohort, plans=(first.plan, second.plan)) for first, second in parts]

    return state.compute_cached("district_next_cohorts", [NEXT_COHORT_PART], split_districts)


def build_cohort_parts(state: ClusterState, change: Change) -> dict[str, object]:
    """Return the cohort's parts after `change`. They change only together with the version."""

    def get_next_part(name: str, current: PartT) -> PartT:
        part = change.parts.get(name, current)
        part = msgspec.msgpack.decode(part, type=type(current)) if isinstance(part, bytes) else part
        assert isinstance(part, type(current))
        return part

    if "version" not in change.parts:
        return {}
    stored = get_next_part(PLAN_PART, state.read_part(PLAN_PART, StoredPlan))
    cohort = Cohort(stored.plan, get_next_part(PROGRESS_PART, state.cohort.progress))
    version = get_next_part("version", state.version)
    if change.round is not None:
        cohort = advance_cohort(cohort, state.sensor_cells, decode_bitmap(change.round.counted))
    inputs = CohortInputs(
        get_next_part("parameters", state.parameters),
        get_next_part("fleet", state.fleet),
        get_next_part("topology", state.topology),
        version.publication.step,
    )
    # Only a schedule that starts on an idle fleet gets a new order, since sleeping sensors follow the old
    # one.
    if version.is_training and not state.version.is_training:
        key_index = get_next_part("open_round", state.open_round).key_index or version.number
        return plan_cohort_parts(inputs, key_index).get_parts()
    updated = update_cohort_parts(CohortParts(stored, cohort.progress), inputs)
    return {PROGRESS_PART: cohort.progress} if updated.stored is stored else updated.get_parts()


def has_outdated_poll_interval(state: ClusterState) -> bool:
    """Return whether a new plan would extend the poll interval. That of 0.3.0 has no room for a failover."""

    def compare_intervals() -> bool:
        stored, parameters, fleet = state.read_part(PLAN_PART, StoredPlan), state.parameters, state.fleet
        inputs = CohortInputs(parameters, fleet, state.topology, state.version.publication.step)
        if inputs.compute_digest() == stored.inputs_digest:  # A new version would keep this plan.
            return False
        planner = create_planner(parameters.settings, parameters.radio, fleet, state.topology.districts)
        return stored.plan.poll_interval_s < planner.rollout.compute_poll_interval_s(
            parameters.round_period_s
        )

    part_names = [PLAN_PART, "parameters", "fleet", "topology", "version"]
    return state.compute_cached("has_outdated_poll_interval", part_names, compare_intervals)
