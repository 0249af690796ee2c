"""A training round in the cloud: the rule's steps, between the optimizer's preparation and its update."""

import hashlib
from collections.abc import Callable, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.mean import MeanRule
from maskvote.aggregation.robust import RobustRule
from maskvote.aggregation.round_state import (
    LearningState,
    RoundDiagnostics,
    initialize_state,
    restart_schedule,
    roll_back_state,
    update_teacher,
)
from maskvote.aggregation.rule import (
    MERGED_STRATUM,
    AggregationRule,
    FirstPass,
    RoundContext,
    RoundPlan,
    Voters,
)
from maskvote.aggregation.threshold_median import combine_statistics, move_threshold_offset
from maskvote.model.clips import LabelledClips, subsample_clips
from maskvote.model.settings import Rule, TrainingSettings
from maskvote.release.gate import measure_accuracy
from maskvote.training.cohort import STRATUM_COUNT, Cohort, Indexes
from maskvote.training.optimizer import (
    apply_posterior,
    create_publication,
    is_schedule_finished,
    prepare_step,
)

__all__ = [
    "LearningState",
    "RoundDiagnostics",
    "complete_round",
    "get_rule",
    "initialize_state",
    "prepare_round",
    "restart_schedule",
    "roll_back_state",
    "update_teacher",
]

# A round scores this many trusted clips on its commit path. Releases use all, and so does the rule, in turns.
MAX_ROUND_CLIP_COUNT = 400

RULES: dict[Rule, Callable[[TrainingSettings, RuleConfig], AggregationRule]] = {
    "robust": RobustRule,
    "mean": MeanRule,
}


def get_rule(settings: TrainingSettings) -> AggregationRule:
    return RULES[settings.rule](settings, RuleConfig())


def prepare_round(
    settings: TrainingSettings,
    state: LearningState,
    trusted: LabelledClips,
    round_number: int,
    cohort: Cohort,
    sensor_cells: Indexes,
) -> RoundPlan:
    """Compute everything that does not depend on the votes of `round_number`."""
    prepare_step(settings, state.optimizer, subsample_clips(trusted, MAX_ROUND_CLIP_COUNT))
    # The unrounded positions and the cohort's key never reach a sensor.
    digest = hashlib.sha256(msgspec.msgpack.encode((state.optimizer, cohort.plan.key))).digest()
    secret = int.from_bytes(digest[:8])
    if is_review := state.optimizer.teacher is not None:
        sensor_cells = sensor_cells // STRATUM_COUNT * STRATUM_COUNT + MERGED_STRATUM
    context = RoundContext(
        round_number, state.rule_state, state.publication, trusted, cohort, sensor_cells, secret, is_review
    )
    return get_rule(settings).prepare_round(context)


def complete_round(
    settings: TrainingSettings,
    state: LearningState,
    first_pass: FirstPass,
    tallies: Mapping[int, bytes],
    voters: Voters,
    statistics: Mapping[int, NDArray[np.float16]] | None = None,
) -> tuple[LearningState, RoundDiagnostics]:
    """Combine the validated `tallies` and take one optimizer step. Without any weight, the mask stays.

    `statistics` has, by district, the voters' numbers for the threshold.
    """
    result, trusted = (
        get_rule(settings).combine_tallies(first_pass, tallies, voters),
        subsample_clips(first_pass.plan.context.trusted, MAX_ROUND_CLIP_COUNT),
    )
    posterior, vote_count = result.pseudo_counts.compute_posterior_mean(), sum(map(len, voters.values()))
    optimizer = apply_posterior(settings, state.optimizer, posterior, trusted, vote_count)
    if optimizer.teacher is None:
        optimizer = msgspec.structs.replace(optimizer, risk_sum=optimizer.risk_sum + result.majority_risk)
    context = first_pass.plan.context
    median = combine_statistics(
        RuleConfig(), context.cohort.plan, context.sensor_cells, voters, statistics or {}
    )
    if median is not None:
        offset = move_threshold_offset(optimizer.threshold_offset, median, result.majority_risk, len(trusted))
        optimizer = msgspec.structs.replace(optimizer, threshold_offset=offset)
    publication = create_publication(settings, optimizer, trusted)
    diagnostics = RoundDiagnostics(
        measure_accuracy(settings, publication, trusted),
        np.rint(255 * result.district_trust).astype(np.uint8).tobytes(),
        distrusted_vote_count=result.distrusted_vote_count,
        failed_audit_districts=result.failed_audit_districts,
        vote_count=vote_count,
    )
    next_state = msgspec.structs.replace(
        state,
        optimizer=optimizer,
        publication=publication,
        is_finished=is_schedule_finished(settings, optimizer),
        rule_state=result.rule_state,
    )
    return update_teacher(settings, next_state), diagnostics
