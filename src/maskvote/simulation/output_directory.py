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

from maskvote.atomic_files import PRIVATE_DIRECTORY_MODE
from maskvote.errors import InputError
from maskvote.simulation.history.files import HISTORY_DIRECTORY_NAME

DEFAULT_PARENT_DIRECTORY = Path("runs")
MARKER_FILE_NAME = ".maskvote-run"  # in each subdirectory that a run creates, and that a later one may delete
SCENARIO_HEADER = "# The scenario of the maskvote run in this directory, with all defaults.\n"


@dataclass(frozen=True)
class RunDirectory:
    """The paths, in the order in which a later run deletes them."""

    summary_file: Path
    scores_file: Path
    model_file: Path
    report_file: Path
    cluster: Path
    history: Path
    logs: Path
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
        "test-scores.csv",
        "model.maskvote",
        "report.html",
        "cluster",
        HISTORY_DIRECTORY_NAME,
        "logs",
    )
    directory = RunDirectory(*(path.absolute() / name for name in (*names, "resolved-scenario.toml")))
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        _delete_earlier_run(path, directory)
        for subdirectory in (directory.logs, directory.history, directory.cluster):
            subdirectory.mkdir(PRIVATE_DIRECTORY_MODE if subdirectory == directory.cluster else 0o777)
            (subdirectory / MARKER_FILE_NAME).touch()
    except BlockingIOError as error:
        raise InputError(f"--output-directory = '{path}': another run is using it") from error
    except OSError as error:
        raise InputError(f"--output-directory = '{path}': {error}") from error
    return directory


def _is_run_subdirectory(path: Path) -> bool:
    return not path.is_symlink() and (path / MARKER_FILE_NAME).is_file()


def _delete_earlier_run(path: Path, directory: RunDirectory) -> None:
    """Raise InputError, and delete nothing, unless a run has created each existing output."""
    outputs: list[Path] = list(filter(os.path.lexists, astuple(directory)))
    subdirectories = (directory.cluster, directory.history, directory.logs)
    has_earlier_run = any(map(_is_run_subdirectory, subdirectories))
    for output in outputs:
        if output in subdirectories:
            is_replaceable = _is_run_subdirectory(output)
        elif output == directory.scenario_file:  # Users copy this file, so it says nothing about the others.
            is_replaceable = output.read_bytes().startswith(SCENARIO_HEADER.encode())
        else:
            is_replaceable = has_earlier_run
        if not is_replaceable:
            raise InputError(
                f"--output-directory = '{path}': it contains {output.name}, but no earlier run has marked "
                "that as its own; choose another directory, or delete it yourself"
            )
    for output in outputs:
        if output in subdirectories:
            for entry in sorted(output.iterdir(), key=lambda entry: entry.name == MARKER_FILE_NAME):
                (shutil.rmtree if entry.is_dir() and not entry.is_symlink() else os.unlink)(entry)
            output.rmdir()
        elif output != directory.scenario_file:  # It may be this run's input, and is replaced atomically.
            output.unlink()
