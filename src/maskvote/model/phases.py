"""A schedule is a list of phases, and a phase is consecutive rounds of one kind."""

from collections.abc import Sequence
from enum import StrEnum

import msgspec


class PhaseKind(StrEnum):
    """Sensors vote on their labelled clips, or on all clips with labels that a model assigns."""

    LABELLED = "labelled"
    REVIEW = "review"

    @property
    def needs_labels(self) -> bool:
        return self is PhaseKind.LABELLED


class Phase(msgspec.Struct, frozen=True):
    """The rounds that vote on the versions with `start_step <= step < end_step`; there is at least one."""

    kind: PhaseKind
    start_step: int
    end_step: int

    @property
    def round_count(self) -> int:
        return self.end_step - self.start_step


Phases = tuple[Phase, ...]


def build_phases(round_count: int, review_round_count: int = 0) -> Phases:
    """Return the schedule whose last `review_round_count` of `round_count` rounds are review rounds."""
    review_step = max(0, round_count - review_round_count)
    phases = Phase(PhaseKind.LABELLED, 0, review_step), Phase(PhaseKind.REVIEW, review_step, round_count)
    return tuple(phase for phase in phases if phase.round_count)


def list_remaining_phases(phases: Phases, step: int) -> Phases:
    """Return the phase of `step` and all later ones. After the schedule's end, that is the last phase."""
    return tuple(phase for phase in phases if step < phase.end_step) or phases[-1:]


def list_round_kinds(phases: Sequence[Phase], step: int, max_count: int) -> list[PhaseKind]:
    """Return the kinds of up to `max_count` rounds, from the one that votes on `step`."""
    return [
        phase.kind
        for phase in phases
        for _ in range(max(step, phase.start_step), min(step + max_count, phase.end_step))
    ]
