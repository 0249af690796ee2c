"""The cohort as parts of the log. The plan changes with the registry, and the progress with each round."""

import hashlib

import msgspec

from maskvote.protocol.cohorts import get_schedule, plan_cohort
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology
from maskvote.training.cohort import Cohort, CohortPlan, continue_cohort

PLAN_PART, PROGRESS_PART = COHORT_PARTS = "cohort_plan", "cohort_progress"


class StoredPlan(msgspec.Struct, frozen=True):
    plan: CohortPlan
    inputs_digest: bytes


def compute_inputs_digest(parameters: ClusterParameters, fleet: Fleet, topology: Topology) -> bytes:
    inputs = get_schedule(parameters, fleet), parameters.radio, fleet.epoch, topology.districts
    return hashlib.sha256(msgspec.msgpack.encode(inputs)).digest()


def plan_cohort_parts(
    parameters: ClusterParameters,
    fleet: Fleet,
    topology: Topology,
    version_number: int,
    previous: Cohort | None = None,
) -> dict[str, object]:
    """Plan a new schedule, or the rest of the one that `previous` belongs to."""
    cohort = plan_cohort(parameters, fleet, topology.districts, version_number)
    if previous is not None:
        cohort = continue_cohort(previous, cohort.plan)
    stored = StoredPlan(cohort.plan, compute_inputs_digest(parameters, fleet, topology))
    return {PLAN_PART: stored, PROGRESS_PART: cohort.progress}
