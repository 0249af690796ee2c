"""The learning state that each log entry commits, and the operator's changes to it."""

import msgspec

from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings
from maskvote.training.optimizer import (
    OptimizerState,
    OptimizerSummary,
    create_publication,
    get_mean_risk,
    initialize_optimizer,
    restart_optimizer,
    retract_publication,
    select_voted_levels,
)


class LearningState(msgspec.Struct, frozen=True):
    """`rule_state` is the opaque state of the AggregationRule."""

    optimizer: OptimizerState
    publication: Publication
    is_finished: bool
    rule_state: bytes = b""


class RoundDiagnostics(msgspec.Struct, frozen=True):
    """What the operator sees of one round. Accuracies are balanced, in percent, on the held-out trusted
    clips, or None without them.

    `district_trust` uint8[district_count] is 255 times the share of each district's weight that both tiers
    kept (255 for a district without votes).
    The tallies of the `failed_audit_districts` contradicted the votes that their gateways had revealed.
    """

    trusted_accuracy: float | None
    district_trust: bytes
    distrusted_vote_count: int = 0
    failed_audit_districts: tuple[int, ...] = ()
    vote_count: int = 0  # that the rule aggregated


def update_teacher(settings: TrainingSettings, state: LearningState) -> LearningState:
    """Derive the teacher from the publication once the review rounds are due, or drop one before that."""
    first_step, optimizer, teacher = settings.round_count - settings.review_round_count, state.optimizer, None
    if settings.review_round_count and optimizer.step >= first_step:
        teacher = optimizer.teacher
        if teacher is None and not state.is_finished:
            teacher = retract_publication(settings, optimizer, state.publication)
    elif optimizer.teacher is not None and optimizer.teacher.step < optimizer.step:
        # Labelled rounds follow review rounds, which must neither dilute their risk nor be retracted.
        optimizer = msgspec.structs.replace(
            optimizer,
            risk_sum=0.0,
            start_step=optimizer.step,
            start_levels=select_voted_levels(settings, optimizer.levels),
            start_threshold=state.publication.threshold,
        )
    return msgspec.structs.replace(state, optimizer=msgspec.structs.replace(optimizer, teacher=teacher))


def initialize_state(settings: TrainingSettings, trusted: LabelledClips) -> LearningState:
    """Return the state of version 0."""
    optimizer = initialize_optimizer(settings, trusted)
    publication = create_publication(settings, optimizer, trusted)
    optimizer = msgspec.structs.replace(optimizer, start_threshold=publication.threshold)
    return update_teacher(settings, LearningState(optimizer, publication, False))


def restart_schedule(settings: TrainingSettings, state: LearningState, start: Publication) -> LearningState:
    """Begin a new schedule from the mask `start`."""
    optimizer = restart_optimizer(settings, state.optimizer, start.levels)
    optimizer = msgspec.structs.replace(optimizer, start_threshold=start.threshold)
    publication = Publication(start.levels, optimizer.step, start.threshold)
    return update_teacher(settings, LearningState(optimizer, publication, False, state.rule_state))


def roll_back_state(
    settings: TrainingSettings, state: LearningState, publication: Publication, summary: OptimizerSummary
) -> LearningState:
    """Publish exactly `publication`, with the `summary` of its version. A schedule goes on from its step.

    If that step is among the review rounds, `publication` gives their new teacher.
    """
    optimizer = msgspec.structs.replace(
        restart_optimizer(settings, state.optimizer, publication.levels),
        step=publication.step,
        risk_sum=get_mean_risk(state.optimizer) * publication.step,
        threshold_offset=summary.threshold_offset,
        start_threshold=publication.threshold,
    )
    if summary.unreviewed_risk:  # The version must not become the target of its own retraction.
        optimizer = msgspec.structs.replace(
            optimizer,
            risk_sum=summary.unreviewed_risk * max(1, publication.step),
            start_levels=summary.start_levels,
            start_threshold=summary.start_threshold,
        )
    state = msgspec.structs.replace(state, optimizer=optimizer, publication=publication)
    return update_teacher(settings, state)
