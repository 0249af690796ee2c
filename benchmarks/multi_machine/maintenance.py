"""An operator's rarer tasks, through the command line. New bundles go to the deployment directory."""

import json
import random
import subprocess
import sys
import uuid
from functools import partial
from itertools import cycle

from benchmarks.multi_machine.deployment import list_bundles
from maskvote.cloud.commands import CommandResult
from maskvote.errors import InputError, StalledError

TIMEOUT_S = 10


class Maintenance:
    """`repeat_request` is that of the OperatorClient, which records each request and answer."""

    def __init__(self, directory, deployment, scratch_directory, repeat_request):
        self._directory, self._deployment = directory, deployment
        self._scratch_directory, self._repeat_request = scratch_directory, repeat_request
        self._backup_file = scratch_directory / "backup"

    def run_tasks(self, stopped, gap_s):
        tasks = [
            partial(self._replace_node, "gateway", len(self._deployment.topology.gateways)),
            partial(self._replace_node, "cloud", len(self._deployment.topology.clouds)),
            partial(self._commit_command, {"action": "retrain"}, "retrain"),
            self._restore_backup,
            self._restore_plan,
        ]
        for task in cycle(random.sample(tasks, len(tasks))):
            if not self._backup_file.exists():
                self._run_process("backup", self._backup_file)
            if stopped.wait(gap_s):
                return
            task()

    def _run_process(self, *arguments):
        options = "-c", self._directory, "--timeout-s", TIMEOUT_S, "--json"
        command = [sys.executable, "-m", "maskvote", *map(str, (*arguments, *options))]
        return subprocess.run(command, capture_output=True, text=True)

    def _commit_command(self, command, *arguments):
        command_id = uuid.uuid4().hex

        def send():
            process = self._run_process(*arguments, "--command-id", command_id)
            if process.returncode:
                raise (StalledError if process.returncode == 3 else InputError)(process.stderr)
            result = json.loads(process.stdout)
            return CommandResult(command_id, result["entry_index"], result["version"])

        return self._repeat_request(command_id, command, send)

    def _replace_node(self, role, node_count):
        """The supervisor restarts the node once its next bundle appears."""
        name = f"{role}-{random.randrange(node_count)}"
        bundle = self._scratch_directory / name
        if self._commit_command({"action": "enroll_node"}, "nodes", "replace", name, "-o", bundle):
            bundle.rename(self._directory / "nodes" / f"{name}.{len(list_bundles(self._directory, name))}")

    def _restore_backup(self):
        if self._backup_file.exists():
            self._commit_command({"action": "restore"}, "restore", self._backup_file)
            self._backup_file.unlink()

    def _restore_plan(self):
        """The other commands have lengthened the period and shrunk the cohort."""
        plan = {
            "round_period_s": self._deployment.round_period_s,
            "cohort_size": self._deployment.cohort_size,
        }
        options = (f"--{name.replace('_', '-')}={value}" for name, value in plan.items())
        self._commit_command({"action": "configure", **plan}, "configure", *options)
