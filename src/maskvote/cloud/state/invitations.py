"""The open round's invited sensors, and the cohort of the round that an entry opens."""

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
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.training.cohort import (
    STRATUM_COUNT,
    Cohort,
    CohortPlan,
    advance_cohort,
    count_extension_rounds,
    split_cohort,
)

_INVITATION_PARTS = (*COHORT_PARTS, "fleet", "topology")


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
        cache[extension] = InvitedSensors(state, state.cohort_index.list_invited(state.cohort, attempt))
    return cache[extension]


def get_district_cohorts(state: ClusterState) -> list[Cohort]:
    """A district that is newer than the plan has no sensor yet, so any part serves for it."""

    def split_districts() -> list[Cohort]:
        parts = split_cohort(state.cohort, state.sensor_cells)
        return parts + parts[:1] * (len(state.topology.districts) - len(parts))

    return state.compute_cached("district_cohorts", _INVITATION_PARTS, split_districts)


def get_district_review_plans(state: ClusterState) -> list[CohortPlan]:
    """Return each district's part of the next phase's plan. The list is empty in the last phase."""

    def split_districts() -> list[CohortPlan]:
        later = state.cohort_parts.stored.phases[1:]
        return (
            [part.plan for part in split_cohort(Cohort(later[0].plan), state.sensor_cells)] if later else []
        )

    return state.compute_cached("district_review_plans", [PLAN_PART], split_districts)


def build_cohort_parts(state: ClusterState, change: Change) -> dict[str, object]:
    """Return the cohort's parts after `change`. They change only together with the version."""
    if "version" not in change.parts:
        return {}
    stored, cohort = state.cohort_parts.stored, state.cohort
    version = change.get_part("version", state.version)
    if change.round is not None:
        cohort = advance_cohort(cohort, state.sensor_cells, decode_bitmap(change.round.counted))
    inputs = CohortInputs(
        change.get_part("parameters", state.parameters),
        change.get_part("fleet", state.fleet),
        change.get_part("topology", state.topology),
        version.publication.step,
    )
    if version.is_training and not state.version.is_training:
        return plan_cohort_parts(inputs, version.number).get_parts()
    is_replanned = change.get_part("open_round", state.open_round).replanned_number == version.number
    updated = update_cohort_parts(CohortParts(stored, cohort.progress), inputs, version, is_replanned)
    return {PROGRESS_PART: cohort.progress} if updated.stored is stored else updated.get_parts()


def has_outdated_poll_interval(state: ClusterState) -> bool:
    """Return whether a new plan would extend the poll interval. That of 0.3.0 has no room for a failover."""

    def compare_intervals() -> bool:
        stored, parameters, fleet = state.read_part(PLAN_PART, StoredPlan), state.parameters, state.fleet
        inputs = CohortInputs(parameters, fleet, state.topology, state.version.publication.step)
        if inputs.compute_digest() == stored.inputs_digest:  # A new version would keep this plan.
            return False
        interval_s = inputs.create_planner().rollout.compute_poll_interval_s(parameters.round_period_s)
        return stored.plan.poll_interval_s < interval_s

    part_names = [PLAN_PART, "parameters", "fleet", "topology", "version"]
    return state.compute_cached("has_outdated_poll_interval", part_names, compare_intervals)
