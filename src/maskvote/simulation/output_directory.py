"""The layout of a run's output directory."""

import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import astuple, dataclass
from pathlib import Path

from maskvote.atomic_files import write_file
from maskvote.errors import InputError
from maskvote.simulation.history.files import HISTORY_DIRECTORY_NAME

DEFAULT_PARENT_DIRECTORY = Path("runs")
SCENARIO_HEADER = "# The scenario of the maskvote run in this directory, with all defaults.\n"


@dataclass(frozen=True)
class RunDirectory:
    """The paths, in the order in which a later run deletes them."""

    summary_file: Path
    cluster: Path
    history: Path
    logs: Path
    scores_file: Path
    model_file: Path
    report_file: Path
    scenario_file: Path


@contextmanager
def open_run_directory(path: Path | None, command_name: str) -> Iterator[RunDirectory]:
    """Lock `path` (None: a new directory under runs/), and remove what an earlier run left there."""
    try:
        if path is None:
            DEFAULT_PARENT_DIRECTORY.mkdir(exist_ok=True)
            prefix = time.strftime(f"{command_name}-%Y%m%d-%H%M%S-")
            path = Path(tempfile.mkdtemp(prefix=prefix, dir=DEFAULT_PARENT_DIRECTORY))
        path.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(path, os.O_RDONLY)
    except OSError as error:
        raise InputError(
            f"--output-directory = '{path or DEFAULT_PARENT_DIRECTORY}': {error.strerror}"
        ) from error
    try:
        yield _prepare_directory(path, descriptor)
    finally:
        os.close(descriptor)


def _prepare_directory(path: Path, descriptor: int) -> RunDirectory:
    names = (
        "summary.json",
        "cluster",
        HISTORY_DIRECTORY_NAME,
        "logs",
        "test-scores.csv",
        "model.maskvote",
        "report.html",
    )
    directory = RunDirectory(*(path.absolute() / name for name in (*names, "resolved-scenario.toml")))
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        marker = directory.scenario_file
        is_earlier_run = marker.is_file() and marker.read_bytes().startswith(SCENARIO_HEADER.encode())
        for output in filter(Path.exists, astuple(directory)):
            if not is_earlier_run:
                raise InputError(
                    f"--output-directory = '{path}': it contains {output.name}, but no earlier run"
                )
            if output.is_dir():
                shutil.rmtree(output)
            elif output != marker:  # It marks the directory as a run's, also if this one is interrupted.
                output.unlink()
        if not is_earlier_run:
            write_file(marker, SCENARIO_HEADER)
        directory.logs.mkdir()
    except BlockingIOError as error:
        raise InputError(f"--output-directory = '{path}': another run is using it") from error
    except OSError as error:
        raise InputError(f"--output-directory = '{path}': {error}") from error
    return directory
