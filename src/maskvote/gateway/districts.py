"""The rosters, keys and invitations of the districts that a gateway serves."""

import itertools

import numpy as np

from maskvote.gateway.invitations import RoundInvitations, compute_wake_phases
from maskvote.protocol.backhaul_messages import DistrictAssignment
from maskvote.protocol.keys import PAIR_KEY_SIZE_BYTES, get_gateway_name
from maskvote.training.cohort import Cohort, CohortPlan


class ServedDistrict:
    """A sensor's position is its row in the roster. `invitations` exists after the first `set_cohort`."""

    invitations: RoundInvitations

    def __init__(self, assignment: DistrictAssignment, gateway_index: int) -> None:
        self.index = assignment.index
        self.roster = np.frombuffer(assignment.sensor_indexes, "<u4").astype(np.int64)
        self.positions = {
            sensor_index: position for position, sensor_index in enumerate(self.roster.tolist())
        }
        self.strata = np.frombuffer(assignment.strata.ljust(len(self.roster), b"\0"), np.uint8)
        self.key_generations = np.frombuffer(
            assignment.key_generations.ljust(2 * len(self.roster), b"\0"), "<u2"
        )
        self.primary, self.is_primary = (
            assignment.district.primary,
            assignment.district.primary == gateway_index,
        )
        self._round_number = 0
        self._wake_phases: dict[CohortPlan, list[float]] = {}
        self.review_invitations: RoundInvitations | None = None  # of the first review round, until it opens
        self.partner_record = assignment.partner
        partners = [index for index in assignment.district.get_gateways() if index != gateway_index]
        self.partner = get_gateway_name(partners[0]) if partners else None
        self.pair_keys = {
            sensor_index: assignment.pair_keys[start : start + PAIR_KEY_SIZE_BYTES]
            for sensor_index, start in zip(self.positions, itertools.count(0, PAIR_KEY_SIZE_BYTES))
        }

    def set_cohort(self, round_number: int, cohort: Cohort) -> None:
        """A round's cohort never changes, so a repeated update keeps the abstentions."""
        if round_number != self._round_number:
            self._round_number, self.invitations = (
                round_number,
                RoundInvitations(cohort, self.roster, self.strata),
            )

    def set_review_plan(self, plan: CohortPlan | None) -> None:
        if plan is None or self.review_invitations is None or self.review_invitations.cohort.plan != plan:
            self.review_invitations = (
                None if plan is None else RoundInvitations(Cohort(plan), self.roster, self.strata)
            )

    def get_wake_phase(self, position: int, invitations: RoundInvitations | None = None) -> float:
        """`invitations` default to those of the open round."""
        current_plan, plan = self.invitations.cohort.plan, (invitations or self.invitations).cohort.plan
        if (phases := self._wake_phases.get(plan)) is None:
            self._wake_phases = {
                key: value for key, value in self._wake_phases.items() if key == current_plan
            }
            phases = self._wake_phases[plan] = compute_wake_phases(plan, self.roster, self.strata)
        return phases[position]
