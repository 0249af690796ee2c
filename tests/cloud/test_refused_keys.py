"""The old machine of a replaced gateway answers a ballot before the cloud node learns of the replacement."""

import pytest

from maskvote.cloud.state import commands
from maskvote.consensus.restore import REFUSED_KEY_ADVICE
from maskvote.errors import StalledError
from maskvote.protocol.log_messages import Accept, WitnessAccept, WitnessConfirm
from maskvote.simulation.deterministic.deployment import create_node_record
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import heal_and_check_agreement, wait_until

RECORD = create_node_record("gateway-0")
REPLACEMENT = commands.EnrollNode("gateway-0", 1, RECORD.address, RECORD.client_address)


def create_cluster(seed):
    cluster = Cluster(5, 5, round_period_s=20.0, round_count=1)
    cluster.random.seed(seed)
    cluster.backhaul.link_timeout_s = 10.0
    return cluster


def boot_gateway(gateway, generation, disk):
    gateway.restore_disk(disk)
    gateway.generation = generation
    gateway.boot()


def revoke_through_new_machine(cluster):
    """Only the new gateway 0 and gateways 1 and 2 witness the revocation. Stop all nodes afterwards."""
    for gateway in cluster.gateways[3:]:
        gateway.kill()
    boot_gateway(cluster.gateways[0], 1, {})
    cluster.scheduler.run_for(3)
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    wait_until(cluster, lambda: cluster.leader.revocations.is_list_stored(), "the gateways' receipts")
    for machine in cluster.servers:
        machine.kill()


@pytest.mark.parametrize("seed", range(2))
def test_candidate_that_recovers_a_replacement_repeats_phase_1(seed):
    """Two old cloud disks hold the replacement as an unfinished entry, and lack the revocation after it."""

    def save_cloud_disks(sender, message):
        on_send(sender, message)
        if isinstance(message, WitnessAccept) and not disks:
            disks.extend(cloud.disk.take_snapshot() for cloud in cluster.clouds[:2])

    cluster, disks = create_cluster(seed), []
    cluster.clouds[2].kill()
    on_send, cluster.backhaul.on_send = cluster.backhaul.on_send, save_cloud_disks
    index = cluster.run_command(REPLACEMENT)
    cluster.backhaul.on_send = on_send
    old_disk = cluster.gateways[0].disk.take_snapshot()
    cluster.clouds[2].boot()
    revoke_through_new_machine(cluster)
    new_disk = cluster.gateways[0].disk.take_snapshot()
    for cloud, disk in zip(cluster.clouds, disks, strict=False):
        cloud.restore_disk(disk)
    boot_gateway(cluster.gateways[0], 0, old_disk)
    for machine in (*cluster.clouds[:2], *cluster.gateways[3:]):
        machine.boot()
    wait_until(cluster, lambda: cluster.clouds[0].node.log.commit_index == index, "the replacement")
    cluster.gateways[1].boot()
    assert not cluster.scheduler.run_for(5, cluster.find_leader)
    boot_gateway(cluster.gateways[0], 1, new_disk)
    heal_and_check_agreement(cluster)
    assert cluster.state.next_fleet.get_revoked()[0]


@pytest.mark.parametrize("is_old_machine_connected", [True, False])
@pytest.mark.parametrize("trigger_type", [WitnessAccept, WitnessConfirm, Accept])
@pytest.mark.parametrize("seed", range(2))
def test_key_that_is_refused_during_a_restore_counts_in_no_phase(
    seed, trigger_type, is_old_machine_connected
):
    """Gateway 4's replies are held from the first `trigger_type`. Gateway 1 then brings the replacement."""

    def hold_replies(sender, message):
        on_send(sender, message)
        if isinstance(message, trigger_type) and not cluster.backhaul.blocked:
            cluster.backhaul.block_links([("gateway-4", "cloud-0")])

    cluster = create_cluster(seed)
    backup, old_disk = cluster.take_backup(), cluster.gateways[0].disk.take_snapshot()
    for gateway in cluster.gateways[3:]:
        gateway.kill()
    cluster.run_command(REPLACEMENT)
    revoke_through_new_machine(cluster)
    last_index = cluster.log.last.index
    for cloud in cluster.clouds:
        cloud.restore_disk({})
    boot_gateway(cluster.gateways[0], 0, old_disk)
    for machine in (*cluster.clouds, *cluster.gateways[3:]):
        machine.boot()
    cluster.scheduler.run_for(3)
    on_send, cluster.backhaul.on_send = cluster.backhaul.on_send, hold_replies
    request = commands.CommandRequest("restore", commands.RecordRecovery(0))
    results = cluster.start_recovery(request, backup)
    cluster.scheduler.run_for(4.5)
    assert cluster.backhaul.blocked and not results
    cluster.backhaul.on_send = on_send
    if not is_old_machine_connected:
        cluster.gateways[0].kill()
    cluster.gateways[1].boot()
    assert not cluster.scheduler.run_for(4, lambda: results)
    if trigger_type is not WitnessConfirm:  # Otherwise gateway 4 has answered the ballot.
        assert cluster.clouds[0].node.log.get_wait_reason() == (
            f"2 of 5 gateways answered; 3 are required. Gateways [0] {REFUSED_KEY_ADVICE}"
        )
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    wait_until(cluster, lambda: results, "the restore's result")
    assert results[0] > last_index and cluster.state.next_fleet.get_revoked()[0]
    assert results[0] == 2**24


def test_restore_reports_a_refused_key_only_for_a_gateway_that_presents_it():
    """Only the new gateway 0 still has the revocation, so its old machine must not end the wait."""
    cluster = create_cluster(0)
    backup, old_disk = cluster.take_backup(), cluster.gateways[0].disk.take_snapshot()
    cluster.run_command(REPLACEMENT)
    cluster.scheduler.run_for(1)
    revoke_through_new_machine(cluster)
    new_disk = cluster.gateways[0].disk.take_snapshot()
    for gateway in cluster.gateways[1:3]:
        gateway.restore_disk({})
    boot_gateway(cluster.gateways[0], 0, old_disk)
    with pytest.raises(StalledError, match=r"may know later entries\. Gateways \[0\] are refused"):
        cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(3)  # The old process reconnects between the requests.
    cluster.gateways[0].kill()
    cluster.scheduler.run_for(30)
    with pytest.raises(StalledError, match=r"gateways \[0\] may know later entries$"):
        cluster.run_recovery(backup)
    boot_gateway(cluster.gateways[0], 1, new_disk)
    cluster.run_recovery(backup)
    wait_until(cluster, cluster.find_leader, "a leader")
    assert cluster.state.next_fleet.get_revoked()[0]
