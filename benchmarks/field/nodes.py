"""Production cloud and gateway processes whose schedule follows a clock that this process advances."""

import asyncio
import contextlib
import io
import json
import mmap
import shutil
import time
from functools import partial
from pathlib import Path

import typer

from maskvote.cli.main import create_app
from maskvote.cloud.api.client import ApiClient
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster, is_cluster_new
from maskvote.runtime.shell import ShellHooks
from maskvote.simulation.cluster.logical_clock import LogicalClock

POLL_INTERVAL_S = 0.02
TIMEOUT_S = 120


class Nodes:
    def __init__(self, directory: Path) -> None:
        self._directory, self._processes = directory, {}
        self._jobs, self._command = (
            local_cluster.list_node_jobs(directory),
            typer.main.get_command(create_app()),
        )
        self.names, self.time_s = list(self._jobs), memoryview(mmap.mmap(-1, 8)).cast("d")
        self.time_s[0] = time.time()
        self.client = ApiClient(directory / "operators/admin/operator.toml", TIMEOUT_S)

    def start_stopped_nodes(self) -> None:
        for name in self.names:
            if name not in self._processes:
                job = partial(self._run_node, name)
                self._processes[name] = local_cluster.start_process(name, job, self._directory / "run")
        if is_cluster_new(self._directory):
            bootstrap_cluster(self._directory)

    def kill_node(self, name: str, is_disk_lost: bool = False) -> None:
        self._processes.pop(name).kill()
        if is_disk_lost:
            shutil.rmtree(self._directory / "nodes" / name / "state")

    def kill_all_nodes(self) -> None:
        for name in list(self._processes):
            self.kill_node(name)

    def run_command(self, *arguments: object) -> object:
        """Run an operator's command, and return its JSON."""
        options = ("--json", "-c", self._directory, "--timeout-s", TIMEOUT_S)
        with contextlib.redirect_stdout(io.StringIO()) as output, contextlib.redirect_stderr(io.StringIO()):
            self._command.main([*map(str, (*arguments, *options))], standalone_mode=False)
        return json.loads(output.getvalue())

    def _run_node(self, name: str) -> None:
        clock = LogicalClock(lambda: self.time_s[0], lambda _: None)

        def poll_clock(_: object = None) -> None:
            clock.run_due_timers()
            asyncio.get_running_loop().call_later(POLL_INTERVAL_S, poll_clock)

        self._jobs[name](ShellHooks(schedule_clock=clock, on_start=poll_clock))
