"""Runs scenarios on real clusters for tests."""

import json
import subprocess
import sys
from pathlib import Path

import tomli_w

from maskvote.simulation.run import run_scenario
from maskvote.simulation.scenario_file import read_scenario, resolve_scenario

FAULT_SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios" / "faults"
# The default width takes seconds to pretrain. At this one, the gate would withhold many one-bit releases.
NARROW_MODEL = {"width": 6, "mask_bits_per_weight": 3}
COMMAND = (sys.executable, "-m", "maskvote")


def load_scenario(path, seed=None):
    """Validate `path` (None: the built-in scenario) as `simulate` does without recordings."""
    return resolve_scenario(read_scenario(path, seed), source=str(path))


def create_fault(round_number, phase, target, action, **keys):
    return {"round": round_number, "phase": phase, "target": target, "action": action, **keys}


def write_scenario(directory, **keys):
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / "scenario.toml"
    path.write_text(tomli_w.dumps({"model": NARROW_MODEL} | keys))
    return path


def run_scenario_file(path, directory, is_load_test=True):
    """Return the summary of a run that kept every promise. A load test needs the fewest clips."""
    summary = run_scenario(
        path, output_directory=directory / "run", is_load_test=is_load_test, is_quiet=True
    ).summary
    assert summary["violations"] == []
    assert summary["votes_unaccounted"] == summary["votes_pending"] == 0
    assert summary["uncompared_rounds"] == []
    return summary


def run_scenario_keys(directory, is_load_test=True, **keys):
    return run_scenario_file(write_scenario(directory, **keys), directory, is_load_test)


def run_command(*arguments):
    return subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=300)


def read_summary(output_directory):
    return json.loads((output_directory / "summary.json").read_text())


def list_version_hashes(summary):
    return [row["version_sha256"] for row in summary["rounds"]]
