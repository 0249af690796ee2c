"""Keeps the next schedule's cohort in the log while the fleet is idle, and so shortens the wait for it."""

from typing import NamedTuple

from msgspec.structs import replace

from maskvote.aggregation.rounds import LearningState, restart_schedule
from maskvote.cloud.state.cohort_parts import CohortInputs
from maskvote.cloud.state.review_state import ReviewState, fit_round_counts
from maskvote.protocol.cohorts import get_schedule
from maskvote.protocol.next_cohort import NextCohort, estimate_added_share, plan_next_cohort
from maskvote.training.cohort import Indexes
from maskvote.training.plan import Planner

NEXT_COHORT_PART = "next_cohort"  # It is absent until a cohort is small enough, and unused during training.
# Once recent changes have added more than this share of the candidates, a schedule waits for all sensors.
MAX_ADDED_SHARE = 0.05


class EarlyStart(NamedTuple):
    """`cohort` is for the gateways from the next version on, or None.

    The sleeps that they have given to its candidates up to that version are at most `wait_s`, apart from
    those that OpenRound.wait_s already covers. It is None if they may be as long as any sensor's.
    """

    cohort: NextCohort | None
    wait_s: float | None


def plan_early_start(
    previous: NextCohort | None,
    previous_cells: Indexes,
    inputs: CohortInputs,
    learning: LearningState,
    planner: Planner,
    version_number: int,
    elapsed_s: float,
) -> EarlyStart:
    """Plan for a version that is idle, or starts a schedule. `previous` has been in use for `elapsed_s`."""
    parameters = inputs.parameters
    if learning.is_finished:
        settings = replace(parameters.settings, review_round_count=0)
        start = restart_schedule(settings, learning, learning.publication)
        parameters = fit_round_counts(parameters, inputs.fleet, start, ReviewState()).parameters
    number = version_number if previous is None else previous.version_number
    cohort, wait_s = plan_next_cohort(planner, get_schedule(parameters, inputs.fleet), number), None
    if previous is not None:
        expired_share = MAX_ADDED_SHARE * max(0.0, elapsed_s) / previous.plans[0].max_sleep_s
        share = max(0.0, previous.missed_share - expired_share)
        share += estimate_added_share(previous, previous_cells, cohort, inputs.fleet.get_cells())
        # Tomorrow's candidates may already have a wake up to `previous.max_sleep_s` after midnight.
        share += learning.is_finished * max(0.0, 1 - cohort.max_sleep_s / previous.max_sleep_s)
        if share <= MAX_ADDED_SHARE:
            cohort, wait_s = replace(cohort, missed_share=share), previous.max_sleep_s
    return EarlyStart(cohort if cohort.poll_count > 1 else None, wait_s)
