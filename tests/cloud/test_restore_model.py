"""Random commands, a backup, more commands and a restore, compared with what the backup held."""

import zlib

import pytest
from msgspec.structs import replace

from maskvote.cloud import commands, releaser
from maskvote.cloud.commands_restore import build_restore_command
from maskvote.model.clips import encode_clips
from maskvote.model.mask import Publication
from maskvote.release.computation import ReleaseResult
from maskvote.release.gate import ReleaseState, split_trusted_clips
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import finish_schedule, wait_for_rollout
from tests.cloud.test_trusted_clips import create_clips, list_identities
from tests.simulation.deterministic.scenarios import wait_until

RELEASE_DURATION_S = 1.5


def compute_release(inputs):
    """The threshold identifies the version, whose levels a few rounds may not change. The gate passes it."""
    threshold = zlib.crc32(inputs.optimizer.positions) % 2048
    publication = Publication(inputs.optimizer.levels, inputs.optimizer.step, float(threshold))
    return ReleaseResult(publication, b"", 90.0, 90.0, "", ReleaseState(publication))


@pytest.fixture(autouse=True)
def replace_computation(monkeypatch):
    monkeypatch.setattr(releaser, "compute_release", compute_release)


def restore_backup(cluster, backup):
    cluster.run_command(build_restore_command(0, backup))


def list_roles(cluster):
    """Return the identities of (the shared clips, the secret clips)."""
    return tuple(map(list_identities, split_trusted_clips(cluster.state.trusted)))


def test_release_that_was_approved_after_the_backup_waits_again():
    cluster = Cluster()
    finish_schedule(cluster)
    deployed = cluster.state.releases.deployed
    for command in (commands.Configure(requires_approval=True), commands.Retrain()):
        cluster.run_command(command)
    number = finish_schedule(cluster)
    backup, unapproved = cluster.take_backup(), cluster.state.releases.unapproved
    cluster.run_command(commands.ApproveRelease(number))
    restore_backup(cluster, backup)
    assert cluster.state.releases.deployed == deployed.replace_number(number + 1)
    assert cluster.state.releases.unapproved == unapproved
    cluster.run_command(commands.ApproveRelease(number))
    wait_for_rollout(cluster, number + 2)


def test_backup_whose_release_the_running_log_lacks_deploys_it():
    cluster = Cluster()
    finish_schedule(cluster)
    older = cluster.take_backup()
    cluster.run_command(commands.Retrain())
    finish_schedule(cluster)
    newer, expected = cluster.take_backup(), cluster.state.release.publication
    cluster.restore_after_disk_loss(older)
    assert cluster.state.release.publication != expected
    restore_backup(cluster, newer)
    assert cluster.state.release.publication == expected


def test_undoing_a_replacement_of_the_trusted_clips_keeps_their_roles():
    cluster = Cluster()
    backup, original, expected = cluster.take_backup(), cluster.state.trusted, list_roles(cluster)
    for undo in (build_restore_command(0, backup), commands.Retrain(encode_clips(original), True)):
        cluster.run_command(commands.Retrain(encode_clips(create_clips(cluster, 40)), True))
        cluster.run_command(undo)
        assert list_roles(cluster) == expected


def test_backup_with_one_clip_under_both_labels_restores():
    cluster = Cluster()
    clips = create_clips(cluster, 40)
    clips.features[1] = clips.features[0]
    cluster.run_command(replace(build_restore_command(0, cluster.take_backup()), trusted=encode_clips(clips)))
    assert cluster.state.trusted.labels.tolist() == clips.labels.tolist()


def test_withdrawn_release_is_not_served_while_a_restored_rollback_is_computed(monkeypatch):
    cluster = Cluster()
    wait_for_rollout(cluster, withdrawn_number := finish_schedule(cluster))
    cluster.gateways[0].kill()
    cluster.run_command(commands.RollBack(1))
    backup = cluster.take_backup()
    wait_until(cluster, lambda: not cluster.state.release_jobs, "the release")
    cluster.scheduler.run_for(2)
    expected = cluster.state.release
    monkeypatch.setattr(releaser.Releaser, "_start_job", lambda _: None)
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(3)
    assert cluster.state.release == expected and expected.number > withdrawn_number
    for gateway in cluster.gateways:
        held = gateway.node._held
        assert (held.round.certified.version, held.release.release) == (cluster.state.version, expected)
