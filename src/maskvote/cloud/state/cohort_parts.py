"""The cohort as parts of the log. The plan changes with the registry, and the progress with each round."""

import hashlib
from typing import NamedTuple

import msgspec

from maskvote.model.phases import Phase, list_remaining_phases
from maskvote.model.public_random import derive_key
from maskvote.protocol.cohorts import create_planner, get_phase_key, get_schedule
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology
from maskvote.protocol.versions import Version
from maskvote.training.cohort import Cohort, CohortPlan, CohortProgress, continue_cohort, limit_plan
from maskvote.training.plan import Planner

PLAN_PART, PROGRESS_PART = COHORT_PARTS = "cohort_plan", "cohort_progress"


class PlannedPhase(msgspec.Struct, frozen=True):
    phase: Phase
    plan: CohortPlan


class StoredPlan(msgspec.Struct, frozen=True):
    """`phases` has the open round's phase, and then the later ones. Gateways wake sensors for all of them."""

    phases: tuple[PlannedPhase, ...]
    inputs_digest: bytes

    @property
    def plan(self) -> CohortPlan:
        return self.phases[0].plan


class CohortInputs(NamedTuple):
    """What a round's cohort is planned from. `step` is that of the round's version."""

    parameters: ClusterParameters
    fleet: Fleet
    topology: Topology
    step: int

    @property
    def remaining_phases(self) -> tuple[Phase, ...]:
        return list_remaining_phases(self.parameters.settings.phases, self.step)

    def create_planner(self) -> Planner:
        return create_planner(
            self.parameters.settings, self.parameters.radio, self.fleet, self.topology.districts
        )

    def compute_digest(self) -> bytes:
        schedule, phase = get_schedule(self.parameters, self.fleet), self.remaining_phases[0]
        inputs = schedule, self.parameters.radio, self.fleet.epoch, self.topology.districts, phase
        return hashlib.sha256(msgspec.msgpack.encode(inputs)).digest()


class CohortParts(NamedTuple):
    stored: StoredPlan
    progress: CohortProgress

    @property
    def cohort(self) -> Cohort:
        return Cohort(self.stored.plan, self.progress)

    def get_parts(self) -> dict[str, object]:
        return {PLAN_PART: self.stored, PROGRESS_PART: self.progress}

    def find_announced_cohort(self, phase: Phase, step: int) -> Cohort | None:
        """Return the cohort by which gateways have given wakes for `phase`, which remains at `step`."""
        first, *later = self.stored.phases
        is_open = phase.start_step <= step
        for planned in later:
            if planned.phase.kind == phase.kind and (not is_open or planned.phase.start_step == step):
                return Cohort(planned.plan)
        return self.cohort if is_open and first.phase.kind == phase.kind else None


def plan_cohort_parts(inputs: CohortInputs, key_index: int) -> CohortParts:
    """Plan a new schedule. `key_index` selects the order of its invitations."""
    planner, schedule = inputs.create_planner(), get_schedule(inputs.parameters, inputs.fleet)
    key, phases = derive_key(inputs.parameters.cohort_seed, key_index), []
    for phase in inputs.remaining_phases:
        key = get_phase_key(key, phase.kind)
        phases.append(PlannedPhase(phase, planner.build_cohort(schedule, key, phase).plan))
    return CohortParts(StoredPlan(tuple(phases), inputs.compute_digest()), CohortProgress())


def update_cohort_parts(
    current: CohortParts, inputs: CohortInputs, version: Version, is_replanned: bool = False
) -> CohortParts:
    """Return the parts for the round of `version`, whose progress `current` already has.

    Unless `is_replanned`, no sleeping sensor's cell is invited sooner than the gateways have announced.
    """
    if not is_replanned and inputs.compute_digest() == current.stored.inputs_digest:
        return current
    keeps_wakes = version.is_training and not (is_replanned or version.invites_everyone)
    planner, schedule = inputs.create_planner(), get_schedule(inputs.parameters, inputs.fleet)
    phases: list[PlannedPhase] = []
    for phase in inputs.remaining_phases:
        key = get_phase_key(phases[-1].plan.key, phase.kind) if phases else 0
        plan = planner.build_cohort(schedule, key, phase).plan
        announced = current.find_announced_cohort(phase, inputs.step)
        if keeps_wakes and announced is not None:
            plan = limit_plan(plan, announced.plan, planner.get_cell_sizes(phase.kind))
        if not phases:
            cohort = continue_cohort(announced or current.cohort, plan)
            plan, progress = cohort.plan, cohort.progress
        phases.append(PlannedPhase(phase, plan))
    return CohortParts(StoredPlan(tuple(phases), inputs.compute_digest()), progress)
