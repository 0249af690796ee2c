"""The cohort as parts of the log. The plan changes with the registry, and the progress with each round."""

import hashlib
from typing import NamedTuple

import msgspec

from maskvote.protocol.cohorts import create_planner, get_review_key, get_schedule, plan_cohort
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology
from maskvote.training.cohort import Cohort, CohortPlan, CohortProgress, continue_cohort

PLAN_PART, PROGRESS_PART = COHORT_PARTS = "cohort_plan", "cohort_progress"


class StoredPlan(msgspec.Struct, frozen=True):
    """`review_plan` replaces `plan` at `review_step`. Gateways already wake sensors for it."""

    plan: CohortPlan
    inputs_digest: bytes
    review_plan: CohortPlan | None = None
    review_step: int = 0


class CohortInputs(NamedTuple):
    """What a round's cohort is planned from. `step` is that of the round's version."""

    parameters: ClusterParameters
    fleet: Fleet
    topology: Topology
    step: int

    @property
    def review_step(self) -> int:
        return self.parameters.settings.round_count - self.parameters.settings.review_round_count

    @property
    def is_review(self) -> bool:
        return self.parameters.settings.review_round_count > 0 and self.step >= self.review_step

    @property
    def precedes_review(self) -> bool:
        return self.parameters.settings.review_round_count > 0 and self.step < self.review_step

    def compute_digest(self) -> bytes:
        schedule = get_schedule(self.parameters, self.fleet)
        inputs = schedule, self.parameters.radio, self.fleet.epoch, self.topology.districts, self.is_review
        return hashlib.sha256(msgspec.msgpack.encode(inputs)).digest()


class CohortParts(NamedTuple):
    stored: StoredPlan
    progress: CohortProgress

    @property
    def cohort(self) -> Cohort:
        return Cohort(self.stored.plan, self.progress)

    def get_parts(self) -> dict[str, object]:
        return {PLAN_PART: self.stored, PROGRESS_PART: self.progress}


def plan_cohort_parts(inputs: CohortInputs, key_index: int, previous: Cohort | None = None) -> CohortParts:
    """Plan a new schedule, or the rest of the one that `previous` belongs to."""
    parameters, fleet, districts = inputs.parameters, inputs.fleet, inputs.topology.districts
    cohort = plan_cohort(parameters, fleet, districts, key_index, inputs.is_review)
    if previous is not None:
        cohort = continue_cohort(previous, cohort.plan)
    review_plan = None
    if inputs.precedes_review:
        planner = create_planner(parameters.settings, parameters.radio, fleet, districts)
        review_plan = planner.build_cohort(
            get_schedule(parameters, fleet), get_review_key(cohort.plan.key), True
        ).plan
    return CohortParts(
        StoredPlan(cohort.plan, inputs.compute_digest(), review_plan, inputs.review_step), cohort.progress
    )


def find_announced_cohort(stored: StoredPlan, inputs: CohortInputs) -> Cohort | None:
    """Return the cohort of `review_plan`, if the review starts at the step for which it was announced."""
    is_due = inputs.is_review and inputs.step == stored.review_step
    return Cohort(stored.review_plan) if stored.review_plan is not None and is_due else None


def update_cohort_parts(current: CohortParts, inputs: CohortInputs) -> CohortParts:
    """Return the parts for a later round of the schedule. `current` already has that round's progress."""
    if inputs.compute_digest() == current.stored.inputs_digest:
        return current
    return plan_cohort_parts(inputs, 0, find_announced_cohort(current.stored, inputs) or current.cohort)
