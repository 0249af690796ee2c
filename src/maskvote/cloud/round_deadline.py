"""Finds the open round's deadline without relying on any wall clock (journal/round-quorum.md).

The version carries a deadline in Unix time, which is wrong if the clock of its leader or of this node has
stepped. The gateways count down on monotonic clocks, and theirs is the deadline that sensors were given.
"""

from collections.abc import Iterable
from statistics import median_low
from typing import NamedTuple

from maskvote.cloud.state import ClusterState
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


def correct_deadline(
    host: Host, state: ClusterState, gateway_deadlines: Iterable[Deadline | None]
) -> Deadline | None:
    """Return the deadline of most gateways, or else a whole round from now; None if the version's agrees."""
    published, deadlines = get_published_deadline(host, state), list(gateway_deadlines)
    period_s, now_s = state.parameters.round_period_s, host.duration_clock.get_time_s()
    attempt, time_s, tolerance = 0, now_s + state.open_round.get_duration_s(period_s), UNANNOUNCED_TOLERANCE
    known = [
        deadline
        for deadline in deadlines
        if deadline
        and deadline.round_number == published.round_number
        and deadline.time_s <= time_s + period_s
    ]
    if 2 * len(known) > len(deadlines):
        attempt, tolerance = median_low(deadline.attempt for deadline in known), ANNOUNCED_TOLERANCE
        time_s = sorted(deadline.time_s for deadline in known)[len(known) // 2]
    if attempt <= 0 and abs(time_s - published.time_s) <= tolerance * period_s + ROUNDING_S:
        return None
    return Deadline(published.round_number, max(0, attempt), time_s)
