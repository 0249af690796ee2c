"""Restores of a backup that precedes the first release."""

from maskvote.cloud.commands.restore import build_restore_command
from maskvote.cloud.state import commands
from tests.cloud.test_stages import StagedCluster


def create_cluster_with_early_backup():
    cluster = StagedCluster(has_release=False)
    cluster.run_command(commands.Pause())
    backup, number = cluster.take_backup(), cluster.state.version.number
    cluster.run_command(commands.Resume())
    cluster.deploy_first_release()
    return cluster, backup, number


def test_restore_ends_the_discarded_stage_and_takes_its_release_from_the_sample():
    cluster, backup, number = create_cluster_with_early_backup()
    staged_number = cluster.stage_release()
    cluster.wait_for_sample()
    cluster.run_command(commands.Pause())
    cluster.run_command(build_restore_command(number, backup))
    assert cluster.state.releases.staged is None and cluster.state.release.number > staged_number
    assert cluster.state.release.publication == cluster.first.publication
    cluster.wait_for_sensors(cluster.state.release.number)
    assert cluster.get_details(staged_number).release.status != "staged"


def test_restore_keeps_the_bytes_of_unchanged_trusted_clips():
    cluster, backup, number = create_cluster_with_early_backup()
    expected = cluster.state.log.get_part("trusted")
    cluster.run_command(build_restore_command(number, backup))
    assert cluster.state.log.get_part("trusted") == expected


def test_rollback_accepts_a_release_that_the_restore_has_adopted():
    cluster, backup, _ = create_cluster_with_early_backup()
    cluster.restore_after_disk_loss(backup)
    cluster.wait_for(lambda: cluster.state.release)
    assert cluster.state.release == cluster.first
    cluster.run_command(commands.RollBack(cluster.first.number))
    assert cluster.state.release.number > cluster.first.number
    assert cluster.state.release.publication == cluster.first.publication
