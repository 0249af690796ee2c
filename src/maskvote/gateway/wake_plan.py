"""Whether a sensor that fetches is to vote, and when it wakes again."""

import math
from typing import NamedTuple

from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol.sensor_messages import MAX_IDLE_SLEEP_PERIODS, FetchRequest, Participation
from maskvote.protocol.votes import VoteStatus

# In round periods. Wake times start after the commit is expected, and leave time for retries and failover.
WAKE_WINDOW_START, WAKE_WINDOW_LENGTH = 0.1, 0.6
MIN_OVERDUE_SLEEP = 0.125

_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2
_PARTICIPATIONS = {VoteStatus.RECEIVED: Participation.RECEIVED, VoteStatus.SAVED: Participation.SAVED}


class WakePlan(NamedTuple):
    """`retry_periods` applies if the next wake fails. A newer release is sent if `can_send_release`."""

    participation: Participation
    sleep_s: float
    retry_periods: int = 1
    can_send_release: bool = True


def plan_wake(intake: VoteIntake, sensor_index: int, request: FetchRequest) -> WakePlan:
    parameters, is_training = intake.parameters, intake.certified.version.is_training
    has_cohort = is_training and parameters.cohort_size is not None
    status = intake.get_vote_status(sensor_index)
    if status is not None:
        participation = _PARTICIPATIONS[status]
    elif not is_training or request.is_abstaining or (has_cohort and not intake.is_invited(sensor_index)):
        participation = Participation.NOT_INVITED
    else:
        participation = Participation.VOTE_NEEDED
    remaining = intake.get_remaining_s() / parameters.round_period_s
    skipped_count = intake.count_skipped_rounds(sensor_index) if has_cohort else 0
    is_release_pending = intake.schedule is not None and intake.schedule.is_release_pending
    sleep = compute_sleep_periods(sensor_index, is_training or is_release_pending, remaining, skipped_count)
    return WakePlan(participation, sleep * parameters.round_period_s)


def compute_sleep_periods(
    sensor_index: int, is_training: bool, remaining: float, skipped_count: int
) -> float:
    """Return the time to the next wake. It and `remaining`, the time to the deadline, are in periods."""
    phase = sensor_index * _GOLDEN_RATIO % 1  # Spreads any run of consecutive indexes evenly.
    if not is_training:
        return MAX_IDLE_SLEEP_PERIODS * (1 + phase) / 2
    if remaining > 0:
        return remaining + skipped_count + WAKE_WINDOW_START + WAKE_WINDOW_LENGTH * phase
    # The commit is overdue or training is paused. Sleeping as long as it is overdue doubles the interval.
    return skipped_count + min(1.0, max(-remaining, MIN_OVERDUE_SLEEP * (1 + phase)))
