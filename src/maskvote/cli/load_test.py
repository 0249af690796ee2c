"""`maskvote load-test`."""

import time
from pathlib import Path
from typing import Annotated

import typer

from maskvote.cli.simulate import VIOLATION_EXIT_STATUS, OutputDirectory, Seed


def run_load_test_command(
    scenario: Annotated[Path, typer.Argument(metavar="SCENARIO.toml")],
    seed: Seed = None,
    output_directory: OutputDirectory = None,
) -> None:
    """Run a scenario's cluster with protocol-level clients and synthetic votes."""
    started_s = time.monotonic()
    from maskvote.simulation.run import run_scenario

    result = run_scenario(
        scenario,
        seed=seed,
        output_directory=output_directory,
        started_s=started_s,
        is_load_test=True,
        has_month=True,
    )
    if result.summary["violations"]:
        raise typer.Exit(VIOLATION_EXIT_STATUS)
