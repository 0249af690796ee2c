"""Simulates a scenario, and prints where its time goes (journal/where-the-time-goes.md).

    python -m benchmarks.time_table scenarios/metro.toml --seed 4001 OUTPUT_DIRECTORY [--schedules 2]

The directory gets time-table.md and time-table.json, the output of `simulate` in run/, and rows in trace/.
Progress goes to stderr. The exit status is 1 after a violation or a stall.
"""

import argparse
import json
import math
import shutil
import sys
from contextlib import redirect_stdout
from pathlib import Path

import numpy as np

from benchmarks.time_table.analysis import analyze_run
from benchmarks.time_table.markdown import format_figures
from benchmarks.time_table.traced_run import RUN_DIRECTORY_NAME, TRACE_DIRECTORY_NAME, TracedRun
from benchmarks.time_table.tracing import FLEET_FILE_NAME, Tracer
from maskvote.errors import StalledError
from maskvote.simulation.run import run_scenario


def convert_to_json(value: object) -> object:
    """JSON has no infinity, so that becomes null."""
    if isinstance(value, np.ndarray | np.generic):
        value = value.tolist()
    if isinstance(value, dict):
        return {key: convert_to_json(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [convert_to_json(item) for item in value]
    return None if isinstance(value, float) and not math.isfinite(value) else value


def trace_run(arguments: argparse.Namespace) -> None:
    trace_directory = arguments.output_directory.absolute() / TRACE_DIRECTORY_NAME
    shutil.rmtree(trace_directory, ignore_errors=True)
    trace_directory.mkdir(parents=True)
    tracer = Tracer(trace_directory)
    tracer.install_wrappers()
    try:
        with redirect_stdout(sys.stderr):
            run_scenario(
                arguments.scenario_file,
                seed=arguments.seed,
                output_directory=arguments.output_directory / RUN_DIRECTORY_NAME,
                is_load_test=arguments.load_test,
                schedule_count=arguments.schedules,
            )
    except StalledError:
        if not (trace_directory / FLEET_FILE_NAME).exists():  # Otherwise the results so far are written.
            raise
    tracer.save_wall_times()


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int)
    parser.add_argument(
        "--schedules", type=int, choices=(1, 2), default=1, help="the second follows `retrain`"
    )
    parser.add_argument("--load-test", action="store_true", help="run `load-test` in place of `simulate`")
    parser.add_argument("--report-only", action="store_true", help="analyze the directory's earlier run")
    arguments = parser.parse_args()
    if not arguments.report_only:
        trace_run(arguments)
    figures = convert_to_json(analyze_run(TracedRun(arguments.output_directory)))
    (arguments.output_directory / "time-table.json").write_text(json.dumps(figures, indent=1) + "\n")
    (arguments.output_directory / "time-table.md").write_text(text := format_figures(figures))
    print(text, end="")
    sys.exit(bool(figures["summary"]["violations"] or figures["summary"]["stall_reason"]))


if __name__ == "__main__":
    run_benchmark()
