"""Production cloud nodes and gateways on the deterministic network, with votes that the test controls."""

from collections import defaultdict
from functools import partial

from maskvote.cloud.commands.apply import build_command_change
from maskvote.cloud.state import commands
from maskvote.cloud.state.commands import CommandRequest, RecordRecovery, RevokeGateways
from maskvote.consensus.backup import decode_snapshot
from maskvote.protocol.incarnations import IncarnationRequiredError
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import ANCHOR, create_deployment
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until


class Cluster(SimulatedCluster):
    """Sensor i is in district i % gateway_count. `events` has the fields of each event, by kind."""

    def __init__(self, gateway_count=3, sensor_count=3, round_period_s=2.0, round_count=2, **options):
        districts = tuple(index % gateway_count for index in range(sensor_count))
        super().__init__(create_deployment(gateway_count, districts, round_period_s), seed=1, **options)
        self.events, self._command_count = defaultdict(list), 0
        self.event_sinks.append(lambda _, kind, fields: self.events[kind].append(fields))
        self.boot_machines()
        commit_rounds(self, round_count)

    @property
    def leader(self):
        wait_until(self, self.find_leader, "a leader")
        return self.find_leader().node

    @property
    def state(self):
        return self.leader.state

    def run_command(self, command, is_immediate=False, operator=FIRST_OPERATOR, precedes_contacts=False):
        """Return the entry's index, or raise the leader's refusal."""
        self._command_count += 1
        leader, results = self.leader, []
        request = CommandRequest(f"test-command-{self._command_count}", command, "", is_immediate)
        now_s = leader.host.schedule_clock.get_time_s()
        build = partial(build_command_change, anchor=ANCHOR, operator=operator, request=request, now_s=now_s)
        leader.submit_change(
            partial(build, evidence=leader.get_wake_evidence(precedes_contacts)),
            results.append,
        )
        return self._wait_for_result(results)

    def restore_after_disk_loss(self, backup, operator=FIRST_OPERATOR, lost_gateways=()):
        """Wipe the cloud disks, and restore with an override of `lost_gateways`, which stay down."""
        for cloud in self.clouds:
            cloud.restore_disk({})
        for index, machine in enumerate([*self.gateways, *self.clouds]):
            if machine.node is None and (machine in self.clouds or index not in lost_gateways):
                machine.boot()
        self.scheduler.run_for(2)
        return self.run_recovery(backup, operator, lost_gateways)

    def run_recovery(self, backup, operator=FIRST_OPERATOR, lost_gateways=()):
        self._command_count += 1
        command = RevokeGateways(lost_gateways, True) if lost_gateways else RecordRecovery(0)
        request = CommandRequest(f"test-command-{self._command_count}", command)
        return self._wait_for_result(self.start_recovery(request, backup, operator))

    def start_recovery(
        self, request, backup, operator=FIRST_OPERATOR, cloud_index=0, timeout_s=20, **options
    ):
        """Return a list that receives the result. The authority signs each incarnation that is required."""
        submit = partial(
            self.clouds[cloud_index].node.recoverer.submit_request, operator, request, backup, **options
        )

        def handle_result(result):
            if isinstance(result, IncarnationRequiredError):
                submit(timeout_s, handle_result, self.authority.issue_incarnation(result.required))
            else:
                results.append(result)

        results = []
        submit(timeout_s, handle_result)
        return results

    def _wait_for_result(self, results):
        self.wait_until(lambda: None if results else "no answer to the command", 60, interval_s=0.005)
        if isinstance(results[0], Exception):
            raise results[0]
        return results[0]

    def take_backup(self):
        return decode_snapshot(b"".join(self.leader.log.export_snapshot()))

    def list_rounds(self):
        return [record.round for record in self.log.records.values() if record.round]

    def stop_sensors(self, indexes):
        for index in indexes:
            self.sensors[index].kill()


def create_cluster_with_missing_idle_gateways():
    """Of 7 gateways, 3 report votes, 2 hold none, and the 2 without a district are down."""
    cluster = Cluster(5, 5)
    for name in ("gateway-5", "gateway-6"):
        cluster.add_gateway().boot()
        cluster.run_command(commands.EnrollNode(name, 0, f"{name}:1", f"{name}:2", None))
    cluster.scheduler.run_for(2)
    for gateway in cluster.gateways[5:]:
        gateway.kill()
    cluster.stop_sensors([3, 4])
    cluster.run_command(commands.RollBack(1))
    return cluster
