"""Finds the open round's deadline without relying on any wall clock (journal/round-quorum.md).

The version carries a deadline in Unix time, which is wrong if the clock of its leader or of this node has
stepped. The gateways count down on monotonic clocks, and theirs is the deadline that sensors were given.
"""

import math
from collections.abc import Sequence
from statistics import median_high, median_low
from typing import NamedTuple

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.backhaul_messages import RoundSchedule
from maskvote.runtime.host import Host

# The version's deadline stands if it is within ROUNDING_S, plus one of these shares of the period, of the
# gateways' deadline or, in a round that they do not know yet, of a whole round from now.
ROUNDING_S, ANNOUNCED_TOLERANCE, UNANNOUNCED_TOLERANCE = 1.0, 0.02, 0.2


class Deadline(NamedTuple):
    """`time_s` is on this node's `duration_clock`."""

    round_number: int
    attempt: int
    time_s: float


def read_deadline(host: Host, schedule: RoundSchedule | None) -> Deadline | None:
    if schedule is None:
        return None
    return Deadline(
        schedule.round_number, schedule.attempt, host.duration_clock.get_time_s() + schedule.remaining_s
    )


def get_published_deadline(host: Host, state: ClusterState) -> Deadline:
    offset_s = host.duration_clock.get_time_s() - host.schedule_clock.get_time_s()
    return Deadline(state.version.number + 1, 0, state.version.deadline_s + offset_s)


def find_announced_deadline(
    host: Host, state: ClusterState, gateway_deadlines: Sequence[Deadline | None]
) -> Deadline | None:
    """Return the median of the gateways' deadlines, if most of them know the open round."""
    round_number, period_s = state.version.number + 1, state.parameters.round_period_s
    latest_s = (
        host.duration_clock.get_time_s() + state.open_round.get_duration_s(period_s) + period_s + ROUNDING_S
    )
    known = [
        deadline
        for deadline in gateway_deadlines
        if deadline and deadline.round_number == round_number and -math.inf < deadline.time_s <= latest_s
    ]
    if 2 * len(known) <= len(gateway_deadlines):
        return None
    attempt = max(0, median_low(deadline.attempt for deadline in known))
    return Deadline(round_number, attempt, median_high(deadline.time_s for deadline in known))


def correct_deadline(
    host: Host, state: ClusterState, gateway_deadlines: Sequence[Deadline | None]
) -> Deadline | None:
    """Return the gateways' deadline, or else a whole round from now; None if the version's agrees with it."""
    published, period_s = get_published_deadline(host, state), state.parameters.round_period_s
    deadline, tolerance = find_announced_deadline(host, state, gateway_deadlines), ANNOUNCED_TOLERANCE
    if deadline is None:
        # After a schedule, `wait_s` is for the next one, and the deadline places the rollout's slots.
        duration_s = state.open_round.get_duration_s(period_s) if state.version.is_training else period_s
        time_s = host.duration_clock.get_time_s() + duration_s
        deadline, tolerance = published._replace(time_s=time_s), UNANNOUNCED_TOLERANCE
    is_close = abs(deadline.time_s - published.time_s) <= tolerance * period_s + ROUNDING_S
    return None if is_close and deadline.attempt == 0 else deadline
