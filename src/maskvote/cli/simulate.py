"""`maskvote simulate`."""

import atexit
import gc
import time
from pathlib import Path
from typing import Annotated

import typer

VIOLATION_EXIT_STATUS = 1
COLLECTION_THRESHOLD = 20_000

OutputDirectory = Annotated[
    Path | None,
    typer.Option(
        "--output-directory",
        "-o",
        metavar="DIR",
        help="Where the results go. Default: a new directory under runs/.",
    ),
]
Seed = Annotated[int | None, typer.Option(metavar="N", help="Overrides the scenario's seed.")]


def run_simulate_command(
    scenario: Annotated[
        Path | None, typer.Argument(metavar="[SCENARIO.toml]", help="Default: the built-in scenario.")
    ] = None,
    recordings: Annotated[
        Path | None,
        typer.Option(metavar="MANIFEST.csv", help="Train on these clips instead of synthetic ones."),
    ] = None,
    seed: Seed = None,
    output_directory: OutputDirectory = None,
) -> None:
    """Train on a local cluster of 3 cloud nodes, one gateway per district, and the sensors."""
    started_s = time.monotonic()
    # Garbage collections during the imports and at exit would take 0.4 s. The nodes keep the default.
    gc.set_threshold(COLLECTION_THRESHOLD)
    atexit.register(gc.freeze)
    from maskvote.simulation.run import run_scenario

    result = run_scenario(
        scenario,
        recordings_file=recordings,
        seed=seed,
        output_directory=output_directory,
        started_s=started_s,
        has_month=True,
    )
    if result.summary["violations"]:
        raise typer.Exit(VIOLATION_EXIT_STATUS)
