"""The figures of each training schedule of a run. Only benchmarks run more than one, or a rollback."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from maskvote.protocol.releases import Release
from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.history.checker import Verdict
from maskvote.simulation.run_plan import RunPlan

ROLLOUT_SHARE = 0.99


@dataclass(frozen=True)
class RunSteps:
    """What a run does, in this order. `retrain` on an idle fleet starts each schedule but the first."""

    schedule_count: int = 1
    has_rollback: bool = False
    has_month: bool = False


@dataclass
class ScheduleRun:
    """It lasts from the first datagram, or from `retrain`, until the end of its rollout.

    `start_number` is the version that its first round votes on. `release` is the one deployed at its end, and
    `finish_times_s` has the time at which each sensor was found to hold that.
    """

    start_number: int
    start_s: float
    rollout_start_s: float | None = None
    end_s: float = math.inf
    release: Release | None = None
    is_rollback: bool = False
    finish_times_s: list[float] = field(default_factory=list)

    def get_duration_s(self, sensor_count: int, share: float = ROLLOUT_SHARE) -> float | None:
        """Return the simulated time until `share` of all sensors had the release, if they got it."""
        rank, times_s = math.ceil(share * sensor_count) - 1, self.finish_times_s
        return sorted(times_s)[rank] - self.start_s if rank < len(times_s) else None


def find_last_training(schedules: Sequence[ScheduleRun]) -> int:
    """Return the index of the last schedule that is no rollback."""
    return max(index for index, schedule in enumerate(schedules) if not schedule.is_rollback)


def _average_radio_s(plan: RunPlan, verdict: Verdict, start_s: float, end_s: float) -> float:
    is_honest, total_s = ~plan.availability.adversary.is_attacker, 0.0
    datagrams, listening = verdict.history.tables["datagrams"], verdict.history.tables["listening"]
    for rows, seconds in ((datagrams, verdict.airtime.by_datagram), (listening, listening["duration_s"])):
        is_counted = (rows["time_s"] >= start_s) & (rows["time_s"] < end_s) & is_honest[rows["sensor"]]
        total_s += float(seconds.sum(dtype=np.float64, where=is_counted))
    return round(total_s / max(1, int(is_honest.sum())), 9)  # The order of the rows varies between runs.


def summarize_schedule(
    plan: RunPlan, verdict: Verdict, schedule: ScheduleRun, is_last: bool
) -> dict[str, Any]:
    """The last schedule includes the exchanges that are still on the air when the run ends."""
    duration_s = schedule.get_duration_s(len(plan.sensor_names))
    start_s, end_s = schedule.start_s if schedule.start_number else -math.inf, schedule.end_s
    return {
        "start_version": schedule.start_number,
        "start_s": schedule.start_s - START_TIME_S,
        "end_s": None if is_last else schedule.end_s - START_TIME_S,
        "release_number": schedule.release.number if schedule.release else None,
        "duration_to_release_s": schedule.rollout_start_s and schedule.rollout_start_s - schedule.start_s,
        "duration_to_50_percent_s": schedule.get_duration_s(len(plan.sensor_names), 0.5),
        "training_duration_s": duration_s,
        "radio_seconds_mean": _average_radio_s(plan, verdict, start_s, math.inf if is_last else end_s),
        "radio_seconds_mean_at_99_percent": None
        if duration_s is None
        else _average_radio_s(plan, verdict, start_s, schedule.start_s + duration_s),
    }
