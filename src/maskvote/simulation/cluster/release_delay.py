"""Charges the computation of a schedule's release in simulated time.

The cloud computes in wall-clock time, which no result may depend on. So a leader holds its result back until
the controller has run the sensors for `estimate_computation_s`.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from maskvote.cloud.node import CloudNode
from maskvote.model.settings import TrainingSettings
from maskvote.release.computation import compute_release
from maskvote.runtime.host import ResultT, Timer
from maskvote.simulation.cluster.shared_state import get_shared_state

# The whole computation took 34 s for 3,000 steps at the default width. benchmarks/time_table shows both the
# charged and the measured time.
DISTILLATION_STEP_S = 34 / 3000
POLL_INTERVAL_S = 0.01


def estimate_computation_s(settings: TrainingSettings) -> float:
    return DISTILLATION_STEP_S * settings.distillation_step_count


@dataclass
class _HeldJob:
    timer: Timer = field(init=False)  # of the computation, and then of the next poll

    def cancel(self) -> None:
        self.timer.cancel()


class ReleaseHoldingWorker:
    """Takes the place of the node's Worker. A release in the middle of a schedule delays nothing."""

    def __init__(self, node: CloudNode) -> None:
        self._node, self._worker = node, node.host.worker

    def submit_job(
        self,
        function: Callable[..., ResultT],
        arguments: tuple[Any, ...],
        on_result: Callable[[ResultT], object],
        on_error: Callable[[Exception], object],
    ) -> Timer:
        if function is not compute_release or self._node.state.version.is_training:
            return self._worker.submit_job(function, arguments, on_result, on_error)
        job = _HeldJob()

        def deliver_result(result: ResultT) -> None:
            if get_shared_state().holds_release[0]:
                job.timer = self._node.host.clock.call_later(POLL_INTERVAL_S, lambda: deliver_result(result))
            else:
                on_result(result)

        job.timer = self._worker.submit_job(function, arguments, deliver_result, on_error)
        return job
