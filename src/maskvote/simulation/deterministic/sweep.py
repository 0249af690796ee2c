"""Runs many schedules on several cores."""

import multiprocessing
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from threadpoolctl import threadpool_limits

from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.schedule import run_schedule

SEEDS_PER_TASK = 10


@dataclass(frozen=True)
class ScheduleResult:
    """`failure` is a violation, or an exception that would have stopped a node."""

    seed: int
    counts: Counter[str]
    failure: str | None


def check_seed(seed: int) -> ScheduleResult:
    try:
        return ScheduleResult(seed, run_schedule(seed), None)
    except (ViolationError, Exception) as error:
        return ScheduleResult(seed, Counter(), f"{type(error).__name__}: {error}")


def _limit_threads() -> None:
    threadpool_limits(1)


def sweep_seeds(seeds: Sequence[int], process_count: int) -> Iterator[ScheduleResult]:
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, _limit_threads) as executor:
        yield from executor.map(check_seed, seeds, chunksize=SEEDS_PER_TASK)
