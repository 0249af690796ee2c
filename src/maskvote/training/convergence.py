"""Detects that a long schedule has stopped improving on the trusted clips."""

import msgspec

SMOOTHING = 0.8
MIN_IMPROVEMENT = 0.02  # relative
# The first rounds forget the pretraining on the trusted clips, so their error there is misleadingly low.
WARMUP_STEP_COUNT = 20
MIN_PLATEAU_STEP_COUNT = 30
EARLIEST_CONVERGED_STEP = WARMUP_STEP_COUNT + MIN_PLATEAU_STEP_COUNT


class PlateauState(msgspec.Struct, frozen=True):
    """Only steps that moved the mask count, so rounds without usable votes cannot look like a plateau."""

    step_count: int = 0
    smoothed_error: float = 0.0
    best_error: float = 0.0
    best_step: int = 0


def record_error(state: PlateauState, error: float) -> PlateauState:
    step = state.step_count + 1
    smoothed_error = SMOOTHING * state.smoothed_error + (1 - SMOOTHING) * error
    if step <= WARMUP_STEP_COUNT or smoothed_error < (1 - MIN_IMPROVEMENT) * state.best_error:
        return PlateauState(step, smoothed_error, smoothed_error, step)
    return PlateauState(step, smoothed_error, state.best_error, state.best_step)


def has_converged(state: PlateauState) -> bool:
    """Progress slows as training goes on, so the required plateau grows with the steps before it."""
    return state.step_count - state.best_step >= max(MIN_PLATEAU_STEP_COUNT, state.best_step // 2)
