"""The cloud's optimizer: from a round's tally to the next published levels.

Each step damps the momentum's directions of high curvature, and orthogonalizes it per layer, so that all
directions of a layer advance at the same rate.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.evaluation import compute_ranking_error, select_threshold
from maskvote.model.mask import Publication, clip_shares, get_kept_shares, round_to_levels
from maskvote.model.network import compute_scores
from maskvote.model.settings import DEFAULT_ROUND_COUNT, TrainingSettings
from maskvote.training.convergence import EARLIEST_CONVERGED_STEP, PlateauState, has_converged, record_error
from maskvote.training.local_training import rotate_layers
from maskvote.training.preconditioning import damp_high_curvature, get_curvature_factors, orthogonalize_layers
from maskvote.training.pretraining import pretrain_mask

Floats = NDArray[np.float32]

MOMENTUM = 0.3
WEIGHT_DECAY = 0.05
FINAL_RATE_SHARE = 0.06
RESTART_RATE_SHARE = 0.45
MIN_LENGTH_FACTOR = 0.4
COOLDOWN_STEP_COUNT = 20  # after convergence, the rate decays over this many steps
# With fewer votes the tally is noisier, and the rate shrinks with this power of their count.
FULL_RATE_VOTE_COUNT, VOTE_COUNT_EXPONENT = 200, 0.4


class OptimizerState(msgspec.Struct, frozen=True):
    step: int
    levels: bytes  # uint8[W]
    positions: bytes  # float16[W]: the unrounded kept shares
    momentum: bytes  # float16[W], in the coordinates of a vote
    rate_share: float = 1.0  # of settings.learning_rate
    plateau: PlateauState = msgspec.field(default_factory=PlateauState)
    converged_step: int | None = None


def initialize_optimizer(
    settings: TrainingSettings, trusted: LabelledClips, start: Publication | None = None
) -> OptimizerState:
    """Return the state at step 0: pretrained on `trusted`, or with exactly the levels of `start`."""
    positions = pretrain_mask(settings, trusted) if start is None else get_kept_shares(start)
    return OptimizerState(
        step=0,
        levels=round_to_levels(positions),
        positions=positions.astype("<f2").tobytes(),
        momentum=bytes(2 * settings.weight_count),
        rate_share=1.0 if start is None else RESTART_RATE_SHARE,
    )


def _get_end_step(settings: TrainingSettings, state: OptimizerState) -> int:
    if state.converged_step is None:
        return settings.round_count
    return min(settings.round_count, state.converged_step + COOLDOWN_STEP_COUNT)


def get_learning_rate(settings: TrainingSettings, state: OptimizerState) -> float:
    """Return the rate of the next step: a linear decay, from a lower peak in a longer schedule."""
    length_factor = max(MIN_LENGTH_FACTOR, min(1.0, DEFAULT_ROUND_COUNT / settings.round_count) ** 0.35)
    remaining_share = max(0.0, 1 - state.step / settings.round_count)
    if state.converged_step is not None:
        remaining_share *= max(0.0, 1 - (state.step - state.converged_step) / COOLDOWN_STEP_COUNT)
    share = FINAL_RATE_SHARE + (1 - FINAL_RATE_SHARE) * remaining_share
    return float(settings.learning_rate * state.rate_share * length_factor * share)


def _score_levels(settings: TrainingSettings, levels: bytes, clips: LabelledClips) -> Floats:
    return compute_scores(settings, get_kept_shares(Publication(levels, 0, 0.0)), clips.features)


def _track_convergence(
    settings: TrainingSettings, state: OptimizerState, trusted: LabelledClips
) -> OptimizerState:
    can_stop_early = settings.round_count > EARLIEST_CONVERGED_STEP + COOLDOWN_STEP_COUNT
    if not (settings.stops_on_convergence and can_stop_early) or state.converged_step is not None:
        return state
    error = compute_ranking_error(_score_levels(settings, state.levels, trusted), trusted.labels)
    plateau = record_error(state.plateau, error)
    converged_step = state.step if has_converged(plateau) else None
    return msgspec.structs.replace(state, plateau=plateau, converged_step=converged_step)


def get_momentum(state: OptimizerState) -> Floats:
    """Return float32[W]: a decaying sum of the last tallies."""
    return np.frombuffer(state.momentum, "<f2").astype(np.float32)


def prepare_step(settings: TrainingSettings, state: OptimizerState, trusted: LabelledClips) -> None:
    """Cache the part of the next apply_tally that does not depend on the votes. Calling this is optional."""
    get_curvature_factors(settings, state.levels, state.step, trusted.features)


def apply_tally(
    settings: TrainingSettings,
    state: OptimizerState,
    tally: NDArray[np.floating],
    step_scale: float = 1.0,
    trusted: LabelledClips | None = None,
    vote_count: int | None = None,
    correction: Floats | None = None,
) -> OptimizerState:
    """Advance one step. `tally` float[W] estimates the mean expected vote of `vote_count` sensors.

    With `step_scale` 0 or an all-zero tally, only the step changes. Without `trusted`, the step ignores
    curvature and the schedule does not stop on convergence. `correction` float32[W] is added to the kept
    shares, whatever the learning rate.
    """
    if step_scale == 0 or not tally.any():
        return msgspec.structs.replace(state, step=state.step + 1)
    momentum = MOMENTUM * get_momentum(state) + (step_scale * tally).astype(np.float32)
    rate = step_scale * get_learning_rate(settings, state)
    if vote_count is not None:
        rate *= min(1.0, vote_count / FULL_RATE_VOTE_COUNT) ** VOTE_COUNT_EXPONENT
    positions = np.frombuffer(state.positions, "<f2").astype(np.float32)
    direction = momentum
    if trusted is not None:
        factors = get_curvature_factors(settings, state.levels, state.step, trusted.features)
        direction = damp_high_curvature(settings, factors, direction)
    direction = orthogonalize_layers(settings, rotate_layers(settings, direction))
    positions *= 1 - rate * WEIGHT_DECAY
    if correction is not None:
        positions += correction
    positions = clip_shares(positions + rate * direction)
    state = msgspec.structs.replace(
        state,
        step=state.step + 1,
        levels=round_to_levels(positions),
        positions=positions.astype("<f2").tobytes(),
        momentum=momentum.astype("<f2").tobytes(),
    )
    return state if trusted is None else _track_convergence(settings, state, trusted)


def get_levels(state: OptimizerState) -> bytes:
    return state.levels


def create_publication(
    settings: TrainingSettings, state: OptimizerState, trusted: LabelledClips
) -> Publication:
    """Return the publication of `state`, with its threshold selected on `trusted`."""
    threshold = select_threshold(_score_levels(settings, state.levels, trusted), trusted.labels)
    return Publication(state.levels, state.step, threshold)


def is_schedule_finished(settings: TrainingSettings, state: OptimizerState) -> bool:
    return state.step >= _get_end_step(settings, state)
