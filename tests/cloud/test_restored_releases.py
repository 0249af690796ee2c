"""Releases and versions after a restore from disk loss, and after compaction."""

import pytest

from maskvote.cloud import commands, releaser
from maskvote.cloud.release_state import ReleaseJob
from maskvote.cloud.state import Change
from maskvote.consensus.backup import decode_snapshot
from maskvote.errors import InputError
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import ScriptedGate, finish_schedule, wait_for_rollout
from tests.simulation.deterministic.scenarios import wait_until


def restore_after_disk_loss(cluster, backup):
    for cloud in cluster.clouds:
        cloud.restore_disk({})
    cluster.boot_machines()
    operator = OperatorClient(cluster)
    operator.submit_command(commands.RecordRecovery(0), backup=backup)
    wait_until(cluster, lambda: not operator.pending, "the restore")


def test_restored_candidate_cannot_be_approved_below_a_lost_release(monkeypatch):
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    cluster.run_command(commands.Configure(requires_approval=True))
    number = finish_schedule(cluster)
    backup = decode_snapshot(b"".join(cluster.leader.log.export_snapshot()))
    cluster.run_command(commands.RollBack(1))
    wait_for_rollout(cluster, number + 1)
    restore_after_disk_loss(cluster, backup)
    with pytest.raises(InputError, match="does not wait for approval"):
        cluster.run_command(commands.ApproveRelease(number))
    assert f"`maskvote rollback {number}`" in cluster.state.releases.note
    cluster.run_command(commands.RollBack(number))
    wait_for_rollout(cluster, cluster.state.version.number)


def test_restore_names_a_version_whose_release_was_being_computed(monkeypatch):
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    finish_schedule(cluster)
    monkeypatch.setattr(releaser, "PREPARATION_DELAY_S", 1e6)
    state = cluster.state
    job = ReleaseJob(1, state.version.publication, state.learning.optimizer)
    cluster.leader.submit_change(lambda _: Change({"release_jobs": [job]}), lambda _: None)
    wait_until(cluster, lambda: cluster.state.release_job, "the job")
    restore_after_disk_loss(cluster, decode_snapshot(b"".join(cluster.leader.log.export_snapshot())))
    assert "`maskvote rollback 1`" in cluster.state.releases.note
    wait_for_rollout(cluster, cluster.state.version.number)


def test_paused_version_can_be_released_after_its_entry_is_compacted():
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    number = cluster.state.version.number
    cluster.leader.log.retained_entry_count = 2
    for _ in range(10):
        cluster.leader.submit_change(lambda _: Change(), lambda _: None)
    wait_until(cluster, lambda: cluster.state.find_version_record(number) is None, "the compaction")
    cluster.run_command(commands.RollBack(number))
    wait_for_rollout(cluster, number + 1)
