"""When a round has enough reports and votes to close (P4), and the reason that the operator sees if not."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from maskvote.protocol.registry import QUORUM_PERCENT, get_quorum_size

# Tampered sensors never sleep. If they are 10% of the invited, this keeps them below a third of any round,
# while a fleet that misses 40% of its deadlines still reaches it with 40% of the districts down.
MIN_TURNOUT = 1 / 3
# While a schedule has waited for less than the longest sleep. If the sensors still sleep after all, this
# keeps the tampered ones below a fifth of a round until the others have woken.
MIN_EARLY_TURNOUT = 1 / 2
MAX_LISTED_GATEWAYS = 10


def get_required_turnout(invited_count: int, precedes_wakes: bool = False) -> int:
    return math.ceil(invited_count * (MIN_EARLY_TURNOUT if precedes_wakes else MIN_TURNOUT))


def get_required_report_count(gateway_count: int, idle_count: int, responsive_idle_count: int) -> int:
    """A round needs 60% of all gateways, and 60% of the `gateway_count` that have a district."""
    return max(
        get_quorum_size(gateway_count), get_quorum_size(gateway_count + idle_count) - responsive_idle_count
    )


@dataclass(frozen=True)
class Turnout:
    """The result of one pass. An abstention is an invited sensor that woke with too few clips to vote.

    `gateway_count` excludes the idle gateways. Those have no district, and report only their version.
    `precedes_wakes`: some sensors may still have a wake from before the schedule.
    """

    gateway_count: int
    reporting_count: int
    invited_count: int
    vote_count: int
    abstention_count: int
    idle_count: int = 0
    responsive_idle_count: int = 0
    precedes_wakes: bool = False

    def has_gateway_quorum(self) -> bool:
        return self.reporting_count >= self.get_required_report_count()

    def get_required_report_count(self) -> int:
        return get_required_report_count(self.gateway_count, self.idle_count, self.responsive_idle_count)

    def is_sufficient(self) -> bool:
        answer_count = self.vote_count + self.abstention_count
        return (
            self.has_gateway_quorum()
            and self.vote_count > 0
            and answer_count >= get_required_turnout(self.invited_count, self.precedes_wakes)
        )

    def describe_shortfall(
        self, round_number: int, unavailable: Sequence[int], awaited: Sequence[int]
    ) -> str:
        answer_count, required_count = (
            self.vote_count + self.abstention_count,
            get_required_turnout(self.invited_count, self.precedes_wakes),
        )
        absence = _list_gateways("not connected or not caught up", unavailable) + _list_gateways(
            "not answering", awaited
        )
        if self.reporting_count < get_quorum_size(self.gateway_count):
            return (
                f"{self.reporting_count} of {self.gateway_count} gateways reported votes for round "
                f"{round_number}; {get_quorum_size(self.gateway_count)} are required ({QUORUM_PERCENT}%)"
            ) + (absence or "; the other gateways hold no votes")
        if not self.has_gateway_quorum():
            enrolled_count = self.gateway_count + self.idle_count
            return (
                f"{self.reporting_count + self.responsive_idle_count} of {enrolled_count} gateways reported "
                f"for round {round_number}, including {self.responsive_idle_count} of the {self.idle_count} "
                f"without a district; {get_quorum_size(enrolled_count)} are required ({QUORUM_PERCENT}%)"
            ) + absence
        if answer_count < required_count:
            return (
                f"{answer_count} of {self.invited_count} invited sensors answered in round {round_number}; "
                f"{required_count} are required{absence}"
            )
        if not self.invited_count:
            return f"round {round_number} invites no sensor that has a gateway{absence}"
        return (
            f"no sensor voted in round {round_number}; {self.abstention_count} of the {self.invited_count} "
            f"invited have too few clips for it{absence}"
        )


def _list_gateways(label: str, gateways: Sequence[int]) -> str:
    listed, remainder = (
        ", ".join(map(str, gateways[:MAX_LISTED_GATEWAYS])),
        len(gateways) - MAX_LISTED_GATEWAYS,
    )
    return f"; {label}: gateways {listed}" + f" and {remainder} more" * (remainder > 0) if gateways else ""
