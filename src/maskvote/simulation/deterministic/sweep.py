"""Runs many schedules on several cores."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from threadpoolctl import threadpool_limits

from maskvote.runtime.process_pool import open_pool
from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.schedule import run_schedule

SEEDS_PER_TASK = 10


@dataclass(frozen=True)
class ScheduleResult:
    """`failure` is a violation, or an exception that would have stopped a node."""

    seed: int
    counts: Counter[str]
    failure: str | None


def check_seed(
    seed: int, has_review: bool = False, has_duty_cycle: bool = False, has_broadcasts: bool = False
) -> ScheduleResult:
    try:
        return ScheduleResult(
            seed,
            run_schedule(
                seed, has_review=has_review, has_duty_cycle=has_duty_cycle, has_broadcasts=has_broadcasts
            ),
            None,
        )
    except (ViolationError, Exception) as error:
        return ScheduleResult(seed, Counter(), f"{type(error).__name__}: {error}")


def _check_seed_in_worker(
    has_review: bool, has_duty_cycle: bool, has_broadcasts: bool, seed: int
) -> ScheduleResult:
    with threadpool_limits(1):
        return check_seed(seed, has_review, has_duty_cycle, has_broadcasts)


def sweep_seeds(
    seeds: Sequence[int],
    process_count: int,
    has_review: bool = False,
    has_duty_cycle: bool = False,
    has_broadcasts: bool = False,
) -> Iterator[ScheduleResult]:
    with open_pool(process_count, "spawn") as pool:
        yield from pool.map(
            partial(_check_seed_in_worker, has_review, has_duty_cycle, has_broadcasts),
            seeds,
            chunksize=SEEDS_PER_TASK,
        )
