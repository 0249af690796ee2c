"""Random commands, a backup, more commands and a restore, compared with what the backup held.

MASKVOTE_RESTORE_SEEDS=START:STOP runs other seeds.
"""

import asyncio
import os
import random
import zlib
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.api.queries import list_versions
from maskvote.cloud.commands.apply import get_operations
from maskvote.cloud.commands.restore import build_restore_command
from maskvote.cloud.rounds import releaser
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.operators import Operator
from maskvote.consensus.patched_parts import PatchedParts
from maskvote.errors import InputError
from maskvote.model.clips import encode_clips, list_training_rows
from maskvote.model.mask import Publication
from maskvote.release.computation import ReleaseResult
from maskvote.release.gate import ReleaseState, split_trusted_clips
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import finish_schedule, wait_for_rollout
from tests.cloud.test_restored_revocations import enroll_gateway, wait_for_receipts
from tests.cloud.test_trusted_clips import create_clips, list_identities
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until

RELEASE_DURATION_S, STEP_COUNT, POOL_SIZE = 1.5, 8, 60


def compute_release(inputs):
    """The threshold identifies the version, whose levels a few rounds may not change. The gate passes it."""
    threshold = zlib.crc32(inputs.optimizer.positions) % 2048
    publication = Publication(inputs.optimizer.levels, inputs.optimizer.step, float(threshold))
    return ReleaseResult(publication, b"", 90.0, "", ReleaseState(publication))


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


def run_restore(cluster, backup, is_disk_lost):
    return cluster.restore_after_disk_loss(backup) if is_disk_lost else restore_backup(cluster, backup)


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["running", "disk_loss"])
def test_pending_plan_that_ends_the_restored_schedule_gets_its_release(is_disk_lost):
    cluster = Cluster()
    for command in (commands.Pause(), commands.Configure(rounds=cluster.state.learning.publication.step)):
        cluster.run_command(command)
    run_restore(cluster, cluster.take_backup(), is_disk_lost)
    cluster.run_command(commands.Resume())
    wait_until(cluster, lambda: cluster.state.release, "the release")
    assert not cluster.state.version.is_training
    assert cluster.state.releases.deployed.source == cluster.state.version.publication


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["running", "disk_loss"])
def test_restored_release_keeps_the_mask_that_it_came_from(is_disk_lost):
    cluster = Cluster()
    cluster.run_command(commands.RollBack(1))
    number, source = cluster.state.version.number, cluster.state.version.publication
    while cluster.state.version.publication.levels == source.levels:
        commit_rounds(cluster, 1)
    cluster.run_command(commands.Pause())
    run_restore(cluster, cluster.take_backup(), is_disk_lost)
    restored = cluster.state.version
    wait_until(cluster, lambda: not cluster.state.release_jobs, "the release")
    for command in (commands.RollBack(restored.number), commands.Retrain()):
        cluster.run_command(command)
    assert cluster.state.version.publication.levels == source.levels
    rows = {row.version: row for row in asyncio.run(list_versions(cluster.state, 1000))}
    assert rows[restored.number].release_source_sha256 == rows[number].mask_sha256
    assert not rows[number].release_source_sha256


def test_running_log_refuses_a_backup_of_a_later_version():
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    with pytest.raises(InputError, match="add --after-disk-loss"):
        cluster.run_command(build_restore_command(cluster.state.version.number + 1, cluster.take_backup()))


class RandomOperator:
    """`exposed` has every clip that was ever shared, and `credentials` every operator that was enrolled."""

    def __init__(self, seed):
        self.random, self.cluster = random.Random(seed), Cluster(sensor_count=6)
        for cloud in self.cluster.clouds:
            cloud.node.host.worker.delay_s = RELEASE_DURATION_S
        self.pool, self.exposed = create_clips(self.cluster, POOL_SIZE, seed), list_roles(self.cluster)[0]
        self.credentials = []

    def run_steps(self):
        steps = [self.change_training] * 4 + [self.change_clips] * 2 + [self.change_credentials] * 2
        for step in self.random.choices(steps, k=STEP_COUNT):
            self.cluster.scheduler.run_for(self.random.choice([0, 0, 1, 8]))
            with suppress(InputError):
                step()
            self.exposed |= list_roles(self.cluster)[0]
        wait_for_receipts(self.cluster)

    def change_training(self):
        state = self.cluster.state
        unapproved = state.releases.unapproved
        options = [
            commands.RollBack(self.random.randint(0, state.version.number)),
            commands.Retrain(),
            commands.Configure(rounds=3, requires_approval=self.random.random() < 0.6),
            commands.ApproveRelease(unapproved.release.number)
            if unapproved
            else commands.Configure(rounds=3),
        ]
        self.cluster.run_command(self.random.choice(options))

    def change_clips(self):
        start = self.random.randrange(POOL_SIZE - 12)
        clips = encode_clips(self.pool.select_rows(slice(start, self.random.randint(start + 12, POOL_SIZE))))
        self.cluster.run_command(self.random.choice([commands.Retrain, commands.AddTrusted])(clips, True))

    def change_credentials(self):
        cluster, name = self.cluster, self.random.choice("ab")
        generation = sum(credential.name == name for credential in self.credentials)
        sensors = [f"sensor-{self.random.randrange(3, 6)}"]
        match self.random.randrange(4):
            case 0:
                cluster.run_command(commands.EnrollOperator(name, "administrator", generation))
                self.credentials.append(Operator(name, "administrator", generation))
            case 1:
                cluster.run_command(commands.RevokeOperator(name))
            case 2 if cluster.state.topology.gateways[2].generation < 2:
                enroll_gateway(cluster, 2, cluster.state.topology.gateways[2].generation + 1)
            case _:
                types = [commands.RevokeSensors, commands.ReinstateSensors, commands.RotateSensorKeys]
                cluster.run_command(self.random.choice(types)(sensors))

    def list_keys(self):
        """Return the accepted operators, and the records of the sensors and gateways."""
        state = self.cluster.state
        operators = set(filter(get_operations(state).is_authorized, self.credentials))
        return operators, (
            state.next_fleet.revoked,
            state.next_fleet.key_generations,
            state.topology.gateways,
        )


def describe_releases(state):
    """Return the deployed mask, the one that awaits approval, and the release jobs."""
    deployed, unapproved = (
        candidate and candidate.release.publication
        for candidate in (state.releases.deployed, state.releases.unapproved)
    )
    return deployed, unapproved, [(job.optimizer, job.is_forced) for job in state.release_jobs]


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["running", "disk_loss"])
@pytest.mark.parametrize(
    "seed", range(*map(int, os.environ.get("MASKVOTE_RESTORE_SEEDS", "0:12").split(":")))
)
def test_restore_brings_back_the_backup_and_no_revoked_key(seed, is_disk_lost):
    operator = RandomOperator(seed)
    cluster = operator.cluster
    operator.run_steps()
    backup, (deployed, unapproved, jobs) = cluster.take_backup(), describe_releases(cluster.state)
    learning, (shared, secret) = cluster.state.learning, list_roles(cluster)
    operator.run_steps()
    operators, records = operator.list_keys()
    last_number, later = cluster.state.version.number, describe_releases(cluster.state)

    if is_disk_lost:
        index = cluster.restore_after_disk_loss(backup)
    else:
        index = cluster.run_command(build_restore_command(0, backup))
    state, version = read_state(cluster, index), cluster.log.records[index].version
    assert version.number > last_number and version.publication == learning.publication
    restored = describe_releases(state)
    assert restored[1] == unapproved
    if jobs and jobs[0][1]:  # The rollback replaces whatever is deployed, which must not be renumbered.
        assert restored[2] == jobs and cluster.log.records[index].release is None
    elif deployed is not None or is_disk_lost:
        assert (restored[0], restored[2]) == (deployed, jobs)
    else:  # No restore can take a release from the sensors.
        assert restored[0] == later[0] and [job for job in restored[2] if not job[1]] == jobs
    is_shared = np.isin(np.arange(len(state.trusted)), list_training_rows(state.trusted))
    roles = [list_identities(state.trusted.select_rows(rows)) for rows in (is_shared, ~is_shared)]
    assert roles == [shared | (secret & operator.exposed), secret - operator.exposed]
    assert operator.list_keys()[0] <= operators and operator.list_keys()[1] == records

    wait_until(cluster, lambda: not cluster.state.release_jobs, "the release jobs")
    if jobs and jobs[0][1] and len(jobs) == 1:
        assert cluster.state.release.publication.levels == jobs[0][0].levels
    operator.exposed |= roles[0]
    cluster.run_command(commands.AddTrusted(encode_clips(create_clips(cluster, 4, 1000)), True))
    with suppress(InputError):  # All of them may be trusted already.
        cluster.run_command(commands.AddTrusted(encode_clips(operator.pool), True))
    assert not list_roles(cluster)[1] & operator.exposed


def read_state(cluster, index):
    """Return the state after entry `index`, from the checker's copy of the log."""
    parts = PatchedParts(cluster.log.entries[index].part_hashes, cluster.log.parts)
    return ClusterState(
        SimpleNamespace(commit_index=index, get_part_hash=parts.hashes.get, get_part=parts.get)
    )


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["running", "disk_loss"])
def test_secret_clip_of_the_backup_that_was_shared_since_stays_shared(is_disk_lost):
    cluster = Cluster()
    backup, (shared, secret) = cluster.take_backup(), list_roles(cluster)
    for clips in (create_clips(cluster, 40), split_trusted_clips(cluster.state.trusted)[1]):
        cluster.run_command(commands.Retrain(encode_clips(clips), True))
    exposed = list_roles(cluster)[0]
    assert exposed and exposed < secret
    wait_for_receipts(cluster)
    run_restore(cluster, backup, is_disk_lost)
    assert list_roles(cluster) == (shared | exposed, secret - exposed)
