"""A change of one sensor costs the backhaul and the disks its own size, whatever happened before it."""

import dataclasses
from collections import Counter, defaultdict

import msgspec
import numpy as np
import pytest

from maskvote.cloud.state import commands
from maskvote.cloud.state.pair_keys import get_missing_keys
from maskvote.cloud.state.report_keys import list_missing_report_keys
from maskvote.cloud.state.revocation_list import get_secret_ids
from maskvote.consensus.patched_parts import MIN_PATCHED_SIZE_BYTES
from maskvote.protocol.backhaul_messages import RoundUpdate
from maskvote.protocol.keys import derive_pair_key, derive_sensor_secret
from maskvote.simulation.deterministic.authority import upload_missing_keys
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import FLEET_SECRET, create_deployment
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import wait_until

SENSOR_COUNT, GATEWAY_COUNT = 12_000, 3
# The smallest table that grows with the fleet has 84 kB, and a gateway's assignment 176 kB.
MAX_CLOUD_SIZE_BYTES, MAX_GATEWAY_SIZE_BYTES = 25_000, 10_000
LABEL_RANGES = commands.LabelRanges([1_700_000_000], [1_700_086_400], [2])


class LargeCluster(Cluster):
    """No sensor runs. `received_bytes` and `written_bytes` are by node; `updates` are the RoundUpdates."""

    def __init__(self):
        districts = tuple(np.random.default_rng(0).integers(GATEWAY_COUNT, size=SENSOR_COUNT).tolist())
        deployment = create_deployment(GATEWAY_COUNT, districts, 600.0)
        SimulatedCluster.__init__(self, dataclasses.replace(deployment, sensor_districts=()), seed=1)
        self._command_count, self.updates = 0, defaultdict(list)
        self.received_bytes, self.written_bytes = Counter(), Counter()
        for cloud in self.clouds:
            self._meter_disk(cloud)
        self.boot_machines()
        self.scheduler.run_for(5)

    def _create_cloud(self, name, host):
        send = host.transport.send

        def meter_message(peers, message):
            for peer in peers:
                self.received_bytes[peer] += len(msgspec.msgpack.encode(message))
                self.updates[peer] += [message] * isinstance(message, RoundUpdate)
            send(peers, message)

        host.transport.send = meter_message
        node = super()._create_cloud(name, host)
        node.log.min_patched_size_bytes = MIN_PATCHED_SIZE_BYTES
        return node

    def _meter_disk(self, cloud):
        observe_put = cloud.disk.on_synced_put

        def meter_put(table, key, old, new):
            self.written_bytes[cloud.name] += len(new)
            observe_put(table, key, old, new)

        cloud.disk.on_synced_put = meter_put

    def apply_command(self, command):
        """Also upload the keys, as the operator's command does, and let the nodes settle."""
        self.run_command(command, is_immediate=True)
        upload_missing_keys(self.find_leader())
        self.scheduler.run_for(1)

    def reset_meters(self):
        for meter in (self.received_bytes, self.written_bytes, self.updates):
            meter.clear()

    def assert_small_cost(self, factor=1):
        for cloud in self.clouds:
            assert (
                max(self.received_bytes[cloud.name], self.written_bytes[cloud.name])
                < factor * MAX_CLOUD_SIZE_BYTES
            )
        assert (
            max(self.received_bytes[gateway.name] for gateway in self.gateways)
            < factor * MAX_GATEWAY_SIZE_BYTES
        )

    def assert_current_gateways(self, sensors):
        """Each gateway serves exactly its districts' active sensors, and has the keys of `sensors`."""
        state, fleet = self.state, self.state.fleet
        assert (
            fleet == state.next_fleet and not get_missing_keys(state) and not list_missing_report_keys(state)
        )
        for index, gateway in enumerate(self.gateways):
            served = gateway.node.intake.districts
            expected = np.flatnonzero(
                np.isin(fleet.get_active_districts(), [index, (index - 1) % GATEWAY_COUNT])
            )
            assert sorted(served.sensor_districts) == expected.tolist()
            for district in served:
                assert np.array_equal(district.strata, fleet.get_strata()[district.roster])
            for sensor in served.sensor_districts.keys() & sensors:
                generation, name = (
                    fleet.get_key_generations().item(sensor),
                    get_secret_ids(state).get(sensor, ""),
                )
                secret = derive_sensor_secret(FLEET_SECRET, sensor, generation, name)
                assert served.pair_keys[sensor] == derive_pair_key(secret, index, 0)


def list_changes(number):
    name = f"sensor-{1000 + number}"
    return [
        commands.EnrollSensors([f"new-{number}"], ["district-1"]),
        commands.RevokeSensors([name, f"sensor-{9000 + number}"]),
        commands.ReinstateSensors([name]),
        commands.ImportLabels([name], LABEL_RANGES),
        commands.RotateSensorKeys([name]),
        commands.MoveSensors([name], "district-2"),
    ]


def check_changes(cluster, number):
    for command in list_changes(number):
        cluster.reset_meters()
        cluster.apply_command(command)
        cluster.assert_small_cost()
        cluster.assert_current_gateways({1000 + number, cluster.state.fleet.sensor_count - 1})


def replace_leader(cluster):
    (leader := cluster.find_leader()).kill()
    wait_until(cluster, cluster.find_leader, "a new leader")
    leader.boot()


def wipe_follower(cluster):
    follower = next(cloud for cloud in cluster.clouds if cloud is not cluster.find_leader())
    follower.restore_disk({})
    follower.boot()


def compact_log(cluster):
    cluster.leader.log.retained_entry_count = 1
    for command in (commands.Pause(), commands.Resume()) * 6:
        cluster.run_command(command)
    assert len(cluster.leader.log.list_indexes()) <= cluster.leader.log.commit_index


def restore_backup(cluster):
    cluster.restore_after_disk_loss(cluster.take_backup())


@pytest.mark.parametrize("disrupt", [replace_leader, wipe_follower, compact_log, restore_backup])
def test_changes_stay_small_and_are_kept(disrupt):
    cluster = LargeCluster()
    check_changes(cluster, 0)
    names = ("next_fleet", "sensor_names", "pair_keys", "report_keys1", "labels1_0")
    expected = list(map(cluster.leader.log.get_part, names))
    disrupt(cluster)
    cluster.scheduler.run_for(8)
    for cloud in cluster.clouds:
        assert list(map(cloud.node.log.get_part, names)) == expected
    check_changes(cluster, 1)


def test_nodes_that_missed_changes_get_only_those_from_a_new_leader():
    cluster = LargeCluster()
    follower = next(cloud for cloud in cluster.clouds if cloud is not cluster.find_leader())
    for machine in (follower, cluster.gateways[1]):
        machine.kill()
    for command in list_changes(0):
        cluster.apply_command(command)
    cluster.reset_meters()
    follower.boot()
    cluster.scheduler.run_for(3)
    assert max(cluster.received_bytes[follower.name], cluster.written_bytes[follower.name]) < 60_000
    (leader := cluster.find_leader()).kill()
    next(cloud for cloud in cluster.clouds if cloud not in (leader, follower)).node.log.request_leadership()
    cluster.gateways[1].boot()
    cluster.scheduler.run_for(8)
    assert cluster.received_bytes["gateway-1"] < MAX_GATEWAY_SIZE_BYTES
    cluster.assert_current_gateways({1000, SENSOR_COUNT})


def test_keys_go_only_to_the_gateways_that_need_them():
    cluster = LargeCluster()
    cluster.run_command(list_changes(0)[0], is_immediate=True)
    cluster.scheduler.run_for(2)
    cluster.reset_meters()
    upload_missing_keys(cluster.find_leader())
    cluster.scheduler.run_for(2)
    assert {name for name, updates in cluster.updates.items() if updates} == {"gateway-1", "gateway-2"}


def test_gateway_whose_assignment_does_not_fit_a_patch_gets_the_whole_one():
    cluster = LargeCluster()
    held = cluster.gateways[1].node._held
    held.assignment = msgspec.structs.replace(held.assignment, districts=held.assignment.districts[::-1])
    cluster.apply_command(list_changes(0)[0])
    cluster.scheduler.run_for(5)
    assert cluster.gateways[1].node.host.counters["rejected_assignment_patch"] > 0
    cluster.assert_current_gateways({SENSOR_COUNT})
    check_changes(cluster, 1)


def test_compaction_does_not_repeat_the_hashes_of_earlier_commands():
    cluster = Cluster(round_count=0)
    for cloud in cluster.clouds:
        cloud.node.log.retained_entry_count = 1
    for command in (commands.Pause(), commands.Resume()) * 100:
        parts = set(cluster.log.parts)
        cluster.run_command(command)
    # 200 commands have 7 kB of hashes, and 4 kB of IDs.
    assert sum(len(cluster.log.parts[key]) for key in cluster.log.parts.keys() - parts) < 3000
    assert "manifest+1" in cluster.log.last.part_hashes
    indexes = cluster.leader.log.list_indexes()
    for disrupt in (wipe_follower, restore_backup):
        disrupt(cluster)
        cluster.scheduler.run_for(8)
        for cloud in cluster.clouds:
            log = cloud.node.log
            assert all(log.get_record(index) for index in indexes) and not log.list_damaged_entries()
