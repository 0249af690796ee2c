"""One district's part of the open round's cohort."""

import math
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from maskvote.training.cohort import (
    STRATUM_COUNT,
    Cohort,
    CohortPlan,
    Indexes,
    Invitations,
    compute_invitations,
    compute_phases,
)

_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


def compute_wake_phases(plan: CohortPlan, roster: Indexes, strata: NDArray[np.uint8]) -> list[float]:
    """Return each sensor's position in a round's wake window, in [0, 1).

    A round invites neighbors on the ring, and multiples of the golden ratio spread any run of consecutive
    ranks evenly. Each stratum has a part of the window that matches its share of the invitations.
    """
    order, cells = np.lexsort((compute_phases(plan.key, roster), strata)), plan.get_cells()
    widths = np.bincount(strata, minlength=STRATUM_COUNT) * (cells["rate"].astype(float) * cells["length"])
    widths /= max(1.0, widths.sum())
    phases = np.argsort(order) * _GOLDEN_RATIO % 1
    wake_phases: list[float] = ((np.cumsum(widths) - widths)[strata] + widths[strata] * phases).tolist()
    return wake_phases


class RoundInvitations:
    """A sensor is named by its position in the roster. Nothing is computed before the round's first
    request."""

    def __init__(self, cohort: Cohort, roster: Indexes, strata: NDArray[np.uint8]) -> None:
        self.cohort, self._roster, self._strata = cohort, roster, strata
        self._invited: tuple[int, NDArray[np.bool_]] | None = None
        self._sleep_periods: dict[bool, tuple[int, Indexes]] = {}

    @cached_property
    def _invitations(self) -> Invitations:
        return compute_invitations(self.cohort, self._roster, self._strata.astype(np.int64))

    def mark_invited(self, attempt: int) -> NDArray[np.bool_]:
        if self._invited is None or self._invited[0] != attempt:
            self._invited = attempt, self._invitations.mark_invited(attempt)
        return self._invited[1]

    def mark_invited_within(self, attempt: int, period_count: int) -> NDArray[np.bool_]:
        """Return bool[n]: whether the open round or one of the next `period_count` may invite a sensor."""
        return self.mark_invited(attempt) | (
            self._invitations.count_sleep_periods(attempt, False) < period_count
        )

    def count_sleep_periods(self, position: int, attempt: int, is_voting: bool) -> int:
        cached = self._sleep_periods.get(is_voting)
        if cached is None or cached[0] != attempt:
            cached = self._sleep_periods[is_voting] = (
                attempt,
                self._invitations.count_sleep_periods(attempt, is_voting),
            )
        return cached[1].item(position)
