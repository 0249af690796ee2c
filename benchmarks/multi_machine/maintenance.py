"""An operator's rarer tasks, through the command line. New bundles go to the deployment directory."""

import json
import random
import subprocess
import sys
import uuid
from functools import partial
from itertools import count, cycle

from benchmarks.multi_machine.deployment import (
    count_gateways,
    get_sensor_bundle_directory,
    get_sensor_name,
    list_bundles,
)
from maskvote.cloud.state.commands import CommandResult
from maskvote.errors import InputError, StalledError
from maskvote.protocol.config import split_address

TIMEOUT_S = 10
MOVED_SENSOR_COUNT, ENROLLED_SENSOR_COUNT = 20, 2


class Maintenance:
    """`repeat_request` is that of the OperatorClient, which records each request and answer."""

    def __init__(self, directory, deployment, scratch_directory, repeat_request):
        self._directory, self._deployment = directory, deployment
        self._scratch_directory, self._repeat_request = scratch_directory, repeat_request
        self._backup_file = scratch_directory / "backup"
        self._districts = [district.get_gateways() for district in deployment.topology.districts]
        self._change_indexes = count()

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

    def change_topology(self, stopped, gap_s):
        for task in cycle([self._move_sensors, self._add_gateway, self._reassign_district]):
            if stopped.wait(gap_s):
                return
            task()

    def enroll_sensors(self, stopped, gap_s):
        indexes = count(len(self._deployment.sensor_districts))
        while not stopped.wait(gap_s):
            names = [get_sensor_name(next(indexes)) for _ in range(ENROLLED_SENSOR_COUNT)]
            districts = [f"district-{random.randrange(len(self._districts))}" for _ in names]
            rows = "".join(f"{name},{district}\n" for name, district in zip(names, districts, strict=True))
            fleet_file = self._scratch_directory / "enrolled.csv"
            fleet_file.write_text(f"sensor_id,district_id\n{rows}")
            options = "-o", self._scratch_directory / names[0], *random.choice([(), (), (), ("--now",)])
            command = {"action": "enroll_sensors", "sensors": names, "districts": districts}
            self._commit_command(command, "sensors", "enroll", fleet_file, *options)

    def _move_sensors(self):
        sensors = random.sample(range(len(self._deployment.sensor_districts)), MOVED_SENSOR_COUNT)
        names, district = (
            list(map(get_sensor_name, sensors)),
            f"district-{random.randrange(len(self._districts))}",
        )
        command = {"action": "move_sensors", "sensors": names, "district": district}
        options = (
            "--to",
            district,
            "-o",
            self._scratch_directory / "sensors",
            *random.choice([(), ("--now",)]),
        )
        if self._commit_command(command, "sensors", "move", *names, *options):
            self._publish_sensor_bundles()

    def _add_gateway(self):
        """The supervisor starts the gateway once its bundle appears."""
        index = count_gateways(self._directory)
        name, (host, port) = f"gateway-{index}", split_address(self._deployment.topology.gateways[0].address)
        address, client_address = (f"{host}:{port + 2 * index + offset}" for offset in (0, 1))
        options = f"--address={address}", f"--bind-address={address}"
        options += f"--client-address={client_address}", f"--client-bind-address={client_address}"
        bundle = self._scratch_directory / name
        if self._commit_command(
            {"action": "enroll_node", "node": name}, "nodes", "add", *options, "-o", bundle
        ):
            bundle.rename(self._directory / "nodes" / name)

    def _reassign_district(self):
        """Give a district the last gateway, in place of one of its own."""
        added = count_gateways(self._directory) - 1
        index = random.choice(
            [index for index, gateways in enumerate(self._districts) if added not in gateways]
        )
        name, gateways = f"district-{index}", random.sample([added, random.choice(self._districts[index])], 2)
        district = {"name": name, "primary": gateways[0], "standby": gateways[1]}
        arguments = "districts", "assign", name, "--primary", gateways[0], "--standby", gateways[1]
        if self._commit_command({"action": "assign_district", "district": district}, *arguments):
            self._districts[index] = gateways
            arguments = "sensors", "bundle", "--district", name, "-o", self._scratch_directory / "sensors"
            while (process := self._run_process(*arguments)).returncode == 3:
                pass
            if process.returncode == 0:
                self._publish_sensor_bundles()
            elif "has no active sensor" not in process.stderr:
                raise InputError(process.stderr)

    def _publish_sensor_bundles(self):
        target = get_sensor_bundle_directory(self._directory, next(self._change_indexes))
        (self._scratch_directory / "sensors").rename(target)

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

        return self._repeat_request(command_id, command, send, lambda _: False)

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
