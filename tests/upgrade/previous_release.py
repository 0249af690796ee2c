"""Runs the programs of the previous release, whose source is in the repository's history."""

import os
import subprocess
import sys
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest

COMMIT = "deb645fc"  # 0.5.0
SENSOR_LAUNCHER = """
import sys
from pathlib import Path
from maskvote.provisioning.local_cluster import run_sensors
run_sensors([Path(name) for name in sys.argv[2:]], Path(sys.argv[1]))
"""


@dataclass(frozen=True)
class PreviousRelease:
    source_directory: Path

    def _build_environment(self):
        return os.environ | {"PYTHONPATH": str(self.source_directory), "OPENBLAS_NUM_THREADS": "1"}

    def _create_job(self, *arguments):
        command = [sys.executable, "-P", *map(str, arguments)]
        return partial(os.execve, sys.executable, command, self._build_environment())

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "maskvote", *map(str, arguments)]
        return subprocess.check_output(command, env=self._build_environment(), text=True)

    def create_node_job(self, bundle_directory):
        return self._create_job("-m", "maskvote", bundle_directory.name.split("-")[0], bundle_directory)

    def create_sensor_job(self, bundle_files, recordings_directory):
        """A sensor's first scan imports its clips, and they may raise alarms."""
        return self._create_job("-c", SENSOR_LAUNCHER, recordings_directory, *bundle_files)


def extract_previous_release(directory):
    command = ["git", "-C", str(Path(__file__).parents[2]), "archive", COMMIT, "src"]
    archive = subprocess.run(command, capture_output=True)
    if archive.returncode:
        pytest.skip(f"the repository's history lacks commit {COMMIT}")
    subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
    return PreviousRelease(directory / "src")
