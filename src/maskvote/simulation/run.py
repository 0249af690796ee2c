"""The entry point of `simulate` and `load-test`: reads a scenario, plans its run, and starts the cluster."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from threadpoolctl import threadpool_limits

from maskvote.errors import InputError, StalledError
from maskvote.runtime.allocator import retain_freed_memory
from maskvote.runtime.process_pool import start_call
from maskvote.simulation.progress import ProgressDisplay
from maskvote.simulation.recorded_fleet import read_recorded_fleet
from maskvote.simulation.run_plan import RunPlan, plan_load_test, plan_training_run
from maskvote.simulation.scenario_file import read_scenario, resolve_recordings, resolve_scenario


@dataclass(frozen=True)
class RunResult:
    """`summary` is the content of summary.json."""

    output_directory: Path
    summary: dict[str, Any]


def run_scenario(
    scenario_file: Path | None = None,
    *,
    recordings_file: Path | None = None,
    seed: int | None = None,
    output_directory: Path | None = None,
    is_load_test: bool = False,
    is_quiet: bool = False,
    started_s: float | None = None,
    schedule_count: int = 1,
    has_rollback: bool = False,
    has_month: bool = False,
) -> RunResult:
    """Run `scenario_file` (None: the built-in scenario). Broken promises are in the summary's `violations`.

    `started_s` is the time.monotonic() from which `wall_seconds` counts. Raise InputError for bad input.
    Raise StalledError, after writing the results so far, if progress stops.
    The last three arguments are those of RunSteps.
    """
    started_s, display = started_s or time.monotonic(), ProgressDisplay(is_quiet)
    scenario, source = read_scenario(scenario_file, seed), str(scenario_file or "built-in scenario")
    scenario = resolve_recordings(scenario, scenario_file, recordings_file)
    if (manifest := scenario.signals.recordings) is not None and is_load_test:
        raise InputError(
            f"{source}: signals.recordings = {manifest!r}: load-test reads no clips; use simulate"
        )
    recordings = None if manifest is None else read_recorded_fleet(Path(manifest), scenario.seed)
    scenario = resolve_scenario(scenario, recordings.district_sizes if recordings else None, source)
    sizes = scenario.get_district_sizes()
    retain_freed_memory()
    display.print_message(f"Preparing the clips of {sum(sizes):,} sensors in {len(sizes):,} districts")
    with threadpool_limits(1), ExitStack() as resources:
        if is_load_test:
            get_plan: Callable[[], RunPlan] = partial(plan_load_test, scenario, source)
        else:
            get_plan = resources.enter_context(
                start_call(partial(plan_training_run, scenario, source, recordings))
            )
        # This import takes half a second, during which the clips are being prepared.
        from maskvote.simulation.execution import run_plan_on_cluster
        from maskvote.simulation.schedules import RunSteps

        directory, summary = run_plan_on_cluster(
            scenario,
            get_plan,
            output_directory,
            display,
            is_load_test=is_load_test,
            source=source if scenario_file or manifest is None else manifest,
            started_s=started_s,
            steps=RunSteps(schedule_count, has_rollback, has_month),
        )
    display.print_summary(summary)
    display.print_message(f"{'Results':<18}{directory}")
    if summary["stall_reason"] is not None and not summary["violations"]:
        raise StalledError(summary["stall_reason"])
    return RunResult(directory, summary)
