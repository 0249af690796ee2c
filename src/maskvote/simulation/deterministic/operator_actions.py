"""The operator's random commands, and the installation of the bundles that they call for."""

import math
import re
from functools import partial
from typing import Any

from maskvote.cloud.state import commands
from maskvote.protocol.keys import KeySet, get_gateway_name
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import (
    CLOUD_NAMES,
    create_key_set,
    create_node_record,
    get_sensor_name,
)
from maskvote.simulation.deterministic.machine import Machine
from maskvote.simulation.deterministic.operator_client import OperatorClient

EXTRA_SENSOR_COUNT = 2
MAX_ACTION_COUNT = 4
# With this many per gateway, the installed sensors are fewer than a third.
ABSENT_SENSORS_PER_GATEWAY = 4
REFUSED_GATEWAYS_PATTERN = re.compile(r"Gateways \[([\d, ]+)\] are refused.* start their new bundles")


def _install_bundle(machine: Machine[Any], generation: int) -> None:
    if machine.generation != generation:
        machine.generation = generation
        machine.kill()
        machine.boot()


class OperatorActions:
    """`gateway_change` is 1 if the schedule adds a gateway, and -1 if it revokes one."""

    def __init__(self, cluster: SimulatedCluster, gateway_change: int) -> None:
        self._cluster, self._random, self._gateway_change = cluster, cluster.random, gateway_change
        self._gateway_count = cluster.deployment.gateway_count
        # One size per schedule: a larger cohort first waits for the longest sleep, beyond
        # CONVERGENCE_TIMEOUT_S.
        self._cohort_size = self._random.randint(1, self._gateway_count)
        self.operator = OperatorClient(cluster)
        self.revoked_sensors: set[int] = set()
        self._absent_names: list[str] = []
        self._end_s = 0.0
        cluster.checker.on_commit = self._schedule_installation

    def schedule_actions(self, duration_s: float) -> None:
        actions = [
            self._roll_back,
            self._retrain_model,
            self._configure_training,
            self._configure_training,
            self._pause_rounds,
            self._change_fleet,
            self._change_standby,
            self._rotate_node,
            self._repeat_command,
            self._pause_across_deadline,
            self._enroll_absent_sensors,
        ]
        self._end_s = self._cluster.scheduler.now_s + duration_s
        selected = self._random.choices(actions, k=self._random.randint(0, MAX_ACTION_COUNT))
        for action in selected + [self._change_gateways] * abs(self._gateway_change):
            self._cluster.scheduler.call_later(self._random.uniform(0, duration_s), action)

    def _submit_command(self, command: commands.Command) -> None:
        """A quarter of the commands are abandoned after their first request."""
        max_attempt_count = 1 if self._random.random() < 0.25 else math.inf
        self.operator.submit_command(
            command, self._random.random() < 0.5, max_attempt_count=max_attempt_count
        )

    def assign_unserved_districts(self) -> None:
        """Give each district that lost both gateways a remaining one, as the status advises."""
        topology = self._cluster.log.topology
        enrolled = topology.list_enrolled_gateways()
        idle = [
            index
            for index in enrolled
            if all(index not in entry.get_gateways() for entry in topology.districts)
        ]
        for district in topology.districts:
            if not set(enrolled).intersection(district.get_gateways()):
                primary = idle.pop() if idle else self._random.choice(enrolled)
                self.operator.submit_command(
                    commands.AssignDistrict(commands.DistrictAssignment(district.name, primary, None))
                )

    def revoke_absent_sensors(self) -> None:
        """Revoke them with the next version, as the status advises. A restore may call for it again."""
        if self._absent_names:
            self.operator.submit_command(commands.RevokeSensors(self._absent_names))

    def restart_refused_gateways(self) -> None:
        """Start the latest bundle of each gateway that a restore refuses, as its wait reason advises."""
        reasons = "\n".join(filter(None, self._cluster.list_wait_reasons()))
        for indexes in REFUSED_GATEWAYS_PATTERN.findall(reasons):
            for machine in (self._cluster.gateways[int(index)] for index in indexes.split(",")):
                generation = max(
                    command.generation
                    for command in (pending.request.command for pending in self.operator.history)
                    if isinstance(command, commands.EnrollNode) and command.node == machine.name
                )
                _install_bundle(machine, generation)

    def _enroll_absent_sensors(self) -> None:
        if not self._absent_names:
            count = ABSENT_SENSORS_PER_GATEWAY * self._gateway_count
            self._absent_names = [f"absent-{index}" for index in range(count)]
            command = commands.EnrollSensors(self._absent_names, ["district-0"] * count)
            self.operator.submit_command(command, is_immediate=True)
            self._cluster.scheduler.call_later(self._random.uniform(0, 2), self.revoke_absent_sensors)

    def _pause_across_deadline(self) -> None:
        """Pause after an early pass. A sensor then votes after the deadline, and the leader restarts."""
        cluster, sensor = self._cluster, self._cluster.sensors[self._gateway_count + 1]
        round_number, call_later = cluster.log.version_number + 2, cluster.scheduler.call_later

        def restart_leader() -> None:
            if (leader := cluster.find_leader()) is not None:
                leader.kill()
                leader.boot()

        def handle_event(_: str, kind: str, fields: dict[str, Any]) -> None:
            is_due = kind == "early_pass_ended" and fields["round_number"] == round_number
            if is_due and cluster.scheduler.now_s < self._end_s:
                call_later(0, partial(self.operator.submit_command, commands.Pause()))
                call_later(0.5, sensor.boot)
                call_later(1.5, restart_leader)
                call_later(1.9, partial(self.operator.submit_command, commands.Resume()))

        sensor.kill()
        cluster.event_sinks.append(handle_event)

    def _repeat_command(self) -> None:
        if self.operator.history:
            self.operator.repeat_command(self._random.choice(self.operator.history))

    def _configure_training(self) -> None:
        """Make releases frequent, and invite only some of the sensors."""
        interval, cohort_size = self._random.randint(1, 3), self._random.choice([None, self._cohort_size])
        self._submit_command(commands.Configure(release_interval_rounds=interval, cohort_size=cohort_size))

    def _retrain_model(self) -> None:
        self._submit_command(commands.Retrain())

    def _roll_back(self) -> None:
        self._submit_command(commands.RollBack(self._random.randint(0, self._cluster.log.version_number)))

    def _pause_rounds(self) -> None:
        self._submit_command(commands.Pause())
        self._cluster.scheduler.call_later(
            self._random.uniform(0, 2), partial(self._submit_command, commands.Resume())
        )

    def _change_fleet(self) -> None:
        index = self._gateway_count + self._random.randrange(EXTRA_SENSOR_COUNT)
        names, district = [get_sensor_name(index)], f"district-{self._random.randrange(self._gateway_count)}"
        options: list[commands.Command] = [
            commands.RevokeSensors(names),
            commands.RotateSensorKeys(names),
            commands.MoveSensors(names, district),
            commands.EnrollSensors([f"added-{self._random.randrange(3)}"], [district]),
        ]
        command = self._random.choice(options)
        if isinstance(command, commands.RevokeSensors):
            self.revoked_sensors.add(index)
        self._submit_command(command)

    def _change_standby(self) -> None:
        primary, standby = self._random.sample(range(self._gateway_count), 2)
        name = f"district-{primary}"
        if self._random.random() < 0.3:  # The former primary is then only a standby.
            primary, standby = standby, primary
        self._submit_command(commands.AssignDistrict(commands.DistrictAssignment(name, primary, standby)))

    def _rotate_node(self) -> None:
        topology = self._cluster.log.topology
        generations = [record.generation for record in topology.clouds]
        if self._random.random() < 0.5:
            index = self._random.randrange(len(CLOUD_NAMES))
            generations[index] += 1
            self._enroll_node(CLOUD_NAMES[index], generations[index], create_key_set(tuple(generations)))
        elif self._gateway_change >= 0:
            index = self._random.randrange(self._gateway_count)
            self._enroll_node(get_gateway_name(index), topology.gateways[index].generation + 1)

    def _enroll_node(self, name: str, generation: int, key_set: KeySet | None = None) -> None:
        record = create_node_record(name)
        self._submit_command(
            commands.EnrollNode(name, generation, record.address, record.client_address, key_set)
        )

    def _change_gateways(self) -> None:
        count = self._gateway_count
        if self._gateway_change < 0:
            self._submit_command(commands.RevokeGateways((self._random.randrange(count),)))
            return
        self._cluster.add_gateway().boot()
        self._enroll_node(get_gateway_name(count), 0)
        self._submit_command(commands.AssignDistrict(commands.DistrictAssignment("district-0", count, 0)))

    def _schedule_installation(self) -> None:
        self._cluster.scheduler.call_later(self._random.uniform(0.1, 1.0), self._install_bundles)

    def _install_bundles(self) -> None:
        """Restart the devices whose keys or gateways a committed command has changed."""
        topology = self._cluster.log.topology
        for machine, record in zip(self._cluster.servers, topology.clouds + topology.gateways, strict=False):
            _install_bundle(machine, record.generation)
        self._cluster.reconfigure_sensors()
