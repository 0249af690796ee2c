"""Releases and versions after a restore from disk loss, and after compaction."""

from functools import partial

import pytest
from msgspec.structs import replace

from maskvote.cloud.api.status import build_status
from maskvote.cloud.commands.restore import build_restore_command
from maskvote.cloud.restore import release_adoption
from maskvote.cloud.rounds import releaser
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.consensus.backup import decode_snapshot
from maskvote.gateway.node import GatewayNode
from maskvote.protocol.backhaul_messages import ReleaseRequest
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_release_adoption import replace_cloud_keys
from tests.cloud.test_releases import ScriptedGate, end_training, finish_schedule, wait_for_rollout
from tests.simulation.deterministic.scenarios import wait_until


def restore_after_disk_loss(cluster, backup, delay_s=0):
    for cloud in cluster.clouds:
        cloud.restore_disk({})
    cluster.boot_machines()
    if delay_s:
        cluster.scheduler.run_for(delay_s)
    operator = OperatorClient(cluster)
    operator.submit_command(commands.RecordRecovery(0), backup=backup)
    wait_until(cluster, lambda: not operator.pending, "the restore")


def test_restored_candidate_is_approved_above_a_lost_release(monkeypatch):
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    cluster.run_command(commands.Configure(requires_approval=True))
    number = finish_schedule(cluster)
    expected = cluster.state.releases.unapproved.release.publication
    backup = decode_snapshot(b"".join(cluster.leader.log.export_snapshot()))
    cluster.run_command(commands.RollBack(1))
    wait_for_rollout(cluster, number + 1)
    restore_after_disk_loss(cluster, backup)
    cluster.run_command(commands.ApproveRelease(number))
    wait_for_rollout(cluster, cluster.state.version.number)
    assert cluster.state.release.publication == expected


@pytest.mark.parametrize("gate_note", ["", "it is worse"], ids=["passed", "withheld"])
def test_release_that_was_being_computed_in_the_backup_still_meets_the_gate(monkeypatch, gate_note):
    monkeypatch.setattr(releaser, "compute_release", gate := ScriptedGate())
    cluster = Cluster()
    finish_schedule(cluster)
    deployed = cluster.state.releases.deployed
    cluster.run_command(commands.Retrain())
    number = end_training(cluster)
    job, backup = cluster.state.release_job, decode_snapshot(b"".join(cluster.leader.log.export_snapshot()))
    wait_for_rollout(cluster, number)
    gate.note, gate.inputs = gate_note, []
    restore_after_disk_loss(cluster, backup)
    wait_until(cluster, lambda: gate.inputs and not cluster.state.release_jobs, "the gate's verdict")
    assert (gate.inputs[-1].optimizer, cluster.state.releases.note.partition(": ")[2]) == (
        job.optimizer,
        gate_note,
    )
    assert cluster.state.releases.deployed.source == (deployed.source if gate_note else job.publication)
    assert not gate_note or cluster.state.releases.gate_state == deployed.gate_state
    wait_for_rollout(cluster, cluster.state.version.number)


def test_version_can_be_released_after_its_entry_is_compacted():
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    number = cluster.state.version.number - 1
    cluster.leader.log.retained_entry_count = 2
    for _ in range(10):
        cluster.leader.submit_change(lambda _: Change(), lambda _: None)
    wait_until(cluster, lambda: cluster.state.find_version_record(number) is None, "the compaction")
    cluster.run_command(commands.RollBack(number))
    wait_for_rollout(cluster, number + 2)


def create_cluster_with_lost_releases(monkeypatch):
    """Return the cluster and a backup from before its two releases. Gateway 0 holds the first of them."""
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    backup = decode_snapshot(b"".join(cluster.leader.log.export_snapshot()))
    wait_for_rollout(cluster, number := finish_schedule(cluster))
    cluster.gateways[0].kill()
    cluster.run_command(commands.RollBack(1))
    cluster.scheduler.run_for(5)
    assert cluster.state.release.number == number + 1
    return cluster, backup


def test_restore_without_a_release_adopts_the_latest_one_of_the_fleet(monkeypatch):
    cluster, backup = create_cluster_with_lost_releases(monkeypatch)
    expected = cluster.state.release
    restore_after_disk_loss(cluster, backup)
    wait_until(cluster, lambda: cluster.state.release == expected, "the adoption")
    assert build_status(cluster.leader).progress.released_version == expected.number
    wait_for_rollout(cluster, expected.number)
    cluster.run_command(build_restore_command(cluster.state.version.number, cluster.take_backup()))
    assert cluster.state.release.publication == expected.publication


def test_release_with_a_forged_mask_is_not_adopted(monkeypatch):
    cluster, backup = create_cluster_with_lost_releases(monkeypatch)
    expected_number = cluster.state.release.number - 1
    for gateway in cluster.gateways[1:]:
        held = gateway.node._held
        held.release = replace(held.release, release=replace(held.release.release, novelty=b"forged"))
    restore_after_disk_loss(cluster, backup)
    cluster.scheduler.run_for(5)
    assert cluster.leader.host.counters["rejected_release_offer"] > 0
    assert cluster.state.release.number == expected_number


@pytest.mark.parametrize(
    ("replaced_count", "holder_count", "is_adopted"), [(1, 1, True), (3, 2, True), (3, 1, False)]
)
def test_release_certified_before_a_cloud_replacement_is_adopted_on_evidence(
    monkeypatch, replaced_count, holder_count, is_adopted
):
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    backup = cluster.take_backup()
    wait_for_rollout(cluster, finish_schedule(cluster))
    certified = cluster.gateways[0].node._held.release
    replace_cloud_keys(cluster, replaced_count)
    for index, gateway in enumerate(cluster.gateways):
        gateway.node._held.release = certified if index < holder_count else None
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(5)
    assert cluster.state.release == (certified.release if is_adopted else None)
    if is_adopted:
        wait_for_rollout(cluster, certified.release.number)


def delay_release_offers(monkeypatch, gateways, delay_s):
    def handle_message(node, peer, message):
        delay = partial(node.host.clock.call_later, delay_s)
        handle = partial(GatewayNode.handle_message, node, peer, message)
        delay(handle) if isinstance(message, ReleaseRequest) else handle()

    for gateway in gateways:
        monkeypatch.setattr(gateway.node, "handle_message", partial(handle_message, gateway.node))


@pytest.mark.parametrize("is_rollback_saved", [False, True])
def test_gateway_with_an_old_disk_takes_no_older_release(monkeypatch, is_rollback_saved):
    """The older one is at gateway 0, and with `is_rollback_saved` in the backup. The checker asserts P2."""
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    backup = cluster.take_backup()
    wait_for_rollout(cluster, number := finish_schedule(cluster))
    cluster.gateways[0].kill()
    cluster.run_command(commands.RollBack(1))
    backup = cluster.take_backup() if is_rollback_saved else backup
    cluster.scheduler.run_for(5)
    cluster.gateways[1].restore_disk({})
    delay_release_offers(monkeypatch, cluster.gateways[2:], 3)
    monkeypatch.setattr(releaser.Releaser, "_start_job", lambda _: None)
    cluster.restore_after_disk_loss(backup)
    wait_until(cluster, lambda: cluster.gateways[1].node._held.release, "a release")
    assert cluster.gateways[1].node._held.release.release.number == number + 1


def test_gateway_that_withholds_a_later_release_only_delays_the_adoption(monkeypatch):
    cluster, backup = create_cluster_with_lost_releases(monkeypatch)
    expected_number = cluster.state.release.number - 1
    monkeypatch.setattr(release_adoption, "OFFER_TIMEOUT_S", 4)
    delay_release_offers(monkeypatch, cluster.gateways[1:], 1000)
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(3)
    assert cluster.state.release is None
    cluster.scheduler.run_for(3)
    assert cluster.state.release.number == expected_number
