"""The learning state that each log entry commits, and the operator's changes to it."""

import msgspec

from maskvote.aggregation.history import resize_history
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings
from maskvote.release.gate import ReleaseState, evaluate_release
from maskvote.training.optimizer import (
    OptimizerState,
    create_publication,
    initialize_optimizer,
    restart_optimizer,
)


class LearningState(msgspec.Struct, frozen=True):
    """The histories are arrays of HISTORY_DTYPE; the fields after them are the last round's."""

    optimizer: OptimizerState
    publication: Publication
    is_released: bool
    is_finished: bool
    release: ReleaseState
    sensor_history: bytes
    district_history: bytes
    voter_count: int = 0
    coverage: float = 1.0  # the share of the enrolled sensors that are in districts with a report
    lowest_error: float | None = None  # of evaluate_step, since the filter became strict
    drift: bytes = b""  # float16[W], or empty
    triggers: bytes = b""  # the sounds from which the trigger search continues; see hardening.decode_sounds


class RoundDiagnostics(msgspec.Struct, frozen=True):
    """What the operator sees of one round. Accuracies are balanced, in percent, on the held-out trusted
    clips.

    `district_trust` uint8[district_count] is 255 times the share of each district's weight that both tiers
    kept (255 for a district without votes). `release_note` says why the version is not released, or is empty.
    The tallies of the `failed_audit_districts` contradicted the votes that their gateways had revealed.
    """

    trusted_accuracy: float
    district_trust: bytes
    kept_weight_share: float = 1.0
    distrusted_vote_count: int = 0
    release_note: str = ""
    failed_audit_districts: tuple[int, ...] = ()


def initialize_state(
    settings: TrainingSettings, trusted: LabelledClips, sensor_count: int, district_count: int
) -> LearningState:
    """Return the state of version 0, which is not released."""
    optimizer = initialize_optimizer(settings, trusted)
    publication = create_publication(settings, optimizer, trusted)
    state = LearningState(optimizer, publication, False, False, ReleaseState(), b"", b"")
    return resize_state(state, sensor_count, district_count)


def resize_state(state: LearningState, sensor_count: int, district_count: int) -> LearningState:
    """Add history rows for new sensors and districts; existing rows are never removed."""
    return msgspec.structs.replace(
        state,
        sensor_history=resize_history(state.sensor_history, sensor_count),
        district_history=resize_history(state.district_history, district_count),
    )


def restart_schedule(
    settings: TrainingSettings, state: LearningState, trusted: LabelledClips, start: Publication
) -> LearningState:
    """Begin a new schedule from the deployed mask `start`, which later versions must match to be released."""
    optimizer = restart_optimizer(settings, state.optimizer, start.levels)
    publication = Publication(start.levels, optimizer.step, start.threshold)
    decision = evaluate_release(settings, ReleaseState(), publication, trusted)
    return msgspec.structs.replace(
        state,
        optimizer=optimizer,
        publication=publication,
        is_released=decision.is_released,
        is_finished=False,
        lowest_error=None,
        release=decision.state,
    )


def roll_back_state(
    settings: TrainingSettings, state: LearningState, publication: Publication, trusted: LabelledClips
) -> LearningState:
    """Publish and release exactly `publication`; an unfinished schedule goes on from its step."""
    restarted = restart_schedule(settings, state, trusted, publication)
    return msgspec.structs.replace(
        restarted,
        optimizer=msgspec.structs.replace(restarted.optimizer, step=publication.step),
        publication=publication,
        is_released=True,
        is_finished=state.is_finished,
    )
