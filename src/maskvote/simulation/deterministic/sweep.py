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


def check_seed(seed: int, *modes: bool, **named_modes: bool) -> ScheduleResult:
    """The modes are the arguments of `run_schedule` from `has_review` on."""
    try:
        return ScheduleResult(seed, run_schedule(seed, None, None, *modes, **named_modes), None)
    except (ViolationError, Exception) as error:
        return ScheduleResult(seed, Counter(), f"{type(error).__name__}: {error}")


def _check_seed_in_worker(modes: tuple[bool, ...], seed: int) -> ScheduleResult:
    with threadpool_limits(1):
        return check_seed(seed, *modes)


def sweep_seeds(seeds: Sequence[int], process_count: int, *modes: bool) -> Iterator[ScheduleResult]:
    with open_pool(process_count, "spawn") as pool:
        yield from pool.map(partial(_check_seed_in_worker, modes), seeds, chunksize=SEEDS_PER_TASK)
