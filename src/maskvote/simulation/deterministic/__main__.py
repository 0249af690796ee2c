"""Command line of the deterministic simulation: python -m maskvote.simulation.deterministic."""

import os
import time
from collections import Counter
from typing import Annotated

import typer

from maskvote.simulation.deterministic.schedule import run_schedule
from maskvote.simulation.deterministic.sweep import sweep_seeds


def run_simulation(
    seed: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    count: Annotated[int, typer.Option(min=1, help="Schedules to run. One schedule prints its trace.")] = 1,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    review: Annotated[bool, typer.Option("--review", help="Start review rounds during the faults.")] = False,
    duty_cycle: Annotated[
        bool, typer.Option("--duty-cycle", help="Limit the gateways, and flood them.")
    ] = False,
    broadcast: Annotated[bool, typer.Option("--broadcast", help="Broadcast each round's release.")] = False,
    stages: Annotated[bool, typer.Option("--stages", help="Release each round in stages.")] = False,
    dispatch: Annotated[bool, typer.Option("--dispatch", help="Handle alarms during the faults.")] = False,
    upgrades: Annotated[bool, typer.Option("--upgrades", help="Install and remove a next release.")] = False,
) -> None:
    """Run seeded fault schedules; exit with status 1 if any breaks a promise or does not converge."""
    modes = review, duty_cycle, broadcast, stages, dispatch, upgrades
    if count == 1:
        print(dict(run_schedule(seed, print, None, *modes)))
        return
    start_s, failure_count = time.monotonic(), 0
    totals: Counter[str] = Counter()
    for result in sweep_seeds(range(seed, seed + count), processes or os.cpu_count() or 1, *modes):
        totals += result.counts
        if result.failure is not None:
            failure_count += 1
            print(f"--seed {result.seed}: {result.failure}", flush=True)
    print(", ".join(f"{name} {total}" for name, total in sorted(totals.items())))
    print(f"{failure_count} of {count} schedules failed, in {time.monotonic() - start_s:.0f} s")
    raise typer.Exit(1 if failure_count else 0)


if __name__ == "__main__":
    application = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
    application.command()(run_simulation)
    application()
