"""The public Python API (docs/reference/python-api.md). Every other module of the package is internal."""

import json
import subprocess
import sys
import tempfile
import warnings
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import tomli_w
from numpy.typing import ArrayLike

from maskvote.errors import EXIT_STATUSES, InputError, StalledError, StorageError
from maskvote.export import files as export_files
from maskvote.model.assessment import Assessment, assess_clips, get_cause_name
from maskvote.model.model_file import Model, load_model
from maskvote.recordings import audio, manifests, prediction

__all__ = [
    "InputError",
    "Model",
    "Prediction",
    "ScenarioResult",
    "StalledError",
    "StorageError",
    "export_model",
    "load_model",
    "predict_files",
    "predict_manifest",
    "predict_waveform",
    "run_scenario",
]

_ERRORS_BY_EXIT_STATUS = {status: error_type for error_type, status in EXIT_STATUSES.items()}
_RETAINED_LINE_COUNT = 30


@dataclass(frozen=True)
class Prediction:
    """`is_leak` is true if `score`, a logit, exceeds the model's threshold.

    If the clip is `uncertain`, `cause` names the reason, and `is_leak` is unreliable.
    """

    score: float
    is_leak: bool
    path: Path | None = None
    uncertain: bool = False
    cause: str | None = None


@dataclass(frozen=True)
class ScenarioResult:
    output_directory: Path
    summary: dict[str, Any]  # the content of summary.json
    model: Model


def _list_predictions(model: Model, result: Assessment, paths: Sequence[Path | None]) -> list[Prediction]:
    for warning in prediction.describe_uncertain_clips(model, result, paths):
        warnings.warn(warning, stacklevel=3)
    rows = zip(result.scores.tolist(), result.is_leak.tolist(), paths, result.causes.tolist(), strict=True)
    return [
        Prediction(score, is_leak, path, causes != 0, get_cause_name(causes))
        for score, is_leak, path, causes in rows
    ]


def _convert_sample_rate(value: object) -> int | float:
    """Accept NumPy's scalars and arrays of one number, as `numpy.load` and `scipy.io.loadmat` return."""
    array = np.asarray(value)
    if array.size != 1 or array.dtype.kind not in "iuf":
        raise InputError(f"sample_rate_hz is {value!r}, expected one number")
    rate_hz: int | float = array.item()
    return rate_hz


def predict_waveform(model: Model, samples: ArrayLike, sample_rate_hz: int) -> Prediction:
    """Score float[sample_count] or float[sample_count, channel_count] with full scale 1."""
    analysis = audio.analyze_samples(
        np.asarray(samples), _convert_sample_rate(sample_rate_hz), model.settings.scaling.feature_version
    )
    return _list_predictions(model, assess_clips(model, analysis), [None])[0]


def predict_files(model: Model, paths: Iterable[Path | str]) -> list[Prediction]:
    """Score WAV or FLAC files, in the given order."""
    if isinstance(paths, str | Path):
        raise InputError(f"paths is the single path {str(paths)!r}, expected a list of paths")
    clip_paths = [Path(path) for path in paths]
    return _list_predictions(model, prediction.assess_files(model, clip_paths), clip_paths)


def predict_manifest(model: Model, manifest_path: Path | str) -> list[Prediction]:
    """Score the clips of a manifest, as `maskvote predict` does."""
    manifest = manifests.read_manifest(Path(manifest_path), allow_empty=True)
    return _list_predictions(model, prediction.assess_manifest(model, manifest), manifest.paths)


def export_model(
    model: Model, output_directory: Path | str, formats: Iterable[str] = export_files.FORMATS
) -> list[Path]:
    """Write the files of `maskvote export` and return their paths."""
    names = [formats] if isinstance(formats, str) else list(formats)
    return export_files.export_model(model, Path(output_directory), names)


def _run_command(arguments: list[str], show_progress: bool) -> tuple[int, str]:
    """Return the exit status of `maskvote` and the end of its output."""
    lines: deque[str] = deque(maxlen=_RETAINED_LINE_COUNT)
    # -P keeps the working directory, which may hold a user's maskvote.py, off the module search path.
    command = [sys.executable, "-P", "-u", "-m", "maskvote", *arguments]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace"
    ) as process:
        try:
            for line in process.stdout or ():
                lines.append(line)
                if show_progress:
                    print(line, end="", flush=True)
        except BaseException:
            process.terminate()
            raise
    return process.returncode, "".join(lines).strip()


def _get_modification_time(path: Path) -> int | None:
    return path.stat().st_mtime_ns if path.is_file() else None


def run_scenario(
    scenario: Path | str | Mapping[str, Any] | None,
    output_directory: Path | str,
    *,
    recordings: Path | str | None = None,
    seed: int | None = None,
    show_progress: bool = False,
) -> ScenarioResult:
    """Run `maskvote simulate` on a scenario file, a mapping with its keys, or None for the built-in one.

    The cluster forks its nodes, which is unsafe in a caller with threads, so it runs in a new interpreter.
    A broken promise does not raise: it is listed in summary["violations"].
    """
    directory = Path(output_directory)
    summary_path = directory / "summary.json"
    previous_time = _get_modification_time(summary_path)
    options = {"output-directory": directory, "recordings": recordings, "seed": seed}
    arguments = ["simulate", *(f"--{name}={value}" for name, value in options.items() if value is not None)]
    with tempfile.TemporaryDirectory() as temporary_directory:
        if isinstance(scenario, Mapping):
            signals = scenario.get("signals")
            if isinstance(signals, Mapping) and isinstance(manifest := signals.get("recordings"), str | Path):
                scenario = {**scenario, "signals": {**signals, "recordings": str(Path(manifest).absolute())}}
            try:
                text = tomli_w.dumps(scenario)
            except TypeError as error:
                raise InputError(f"scenario {scenario!r}: {error}") from error
            scenario = Path(temporary_directory, "scenario.toml")
            scenario.write_text(text, encoding="utf-8")
        if scenario is not None:
            arguments += ["--", str(scenario)]
        exit_status, output = _run_command(arguments, show_progress)
    if exit_status in _ERRORS_BY_EXIT_STATUS:
        raise _ERRORS_BY_EXIT_STATUS[exit_status](("\n" + output).rpartition("\nmaskvote: ")[2].strip())
    if exit_status not in (0, 1) or _get_modification_time(summary_path) in (None, previous_time):
        raise RuntimeError(f"maskvote simulate ended with exit status {exit_status}:\n{output}")
    summary = json.loads(summary_path.read_bytes())
    return ScenarioResult(directory, summary, load_model(directory / "model.maskvote"))
