"""A restore deploys the backup's release, also if an earlier release of maskvote deployed or saved it.

MASKVOTE_RESTORE_SEEDS=START:STOP runs other random commands.
"""
# ruff: noqa: F811

import os
import random
import shutil
import tarfile
from contextlib import suppress

import msgspec
import pytest

from maskvote.api import load_model
from maskvote.cloud.api.backup import BACKUP_FORMAT
from maskvote.cloud.commands.restore import build_restore_command
from maskvote.cloud.state import commands
from maskvote.cloud.state.release_state import ReleaseJob, Releases
from maskvote.consensus.backup import decode_snapshot
from maskvote.errors import InputError
from maskvote.model.clips import decode_clips, encode_clips
from maskvote.protocol.entries import decode_record
from maskvote.provisioning import local_cluster
from maskvote.release.gate import split_trusted_clips
from tests.cli.test_cloud_replacement import lose_cloud_disks
from tests.cli.test_disk_loss import lose_all_disks
from tests.provisioning.running_cluster import wait_until
from tests.upgrade.create_backups import ARCHIVE_FILE, FIXTURE_FILE
from tests.upgrade.create_fixture import SENSOR_COLUMNS
from tests.upgrade.test_cluster import ACTIVE_SENSOR_COUNT, cluster  # noqa: F401

SEEDS = range(*map(int, os.environ.get("MASKVOTE_RESTORE_SEEDS", "0:1").split(":")))


def list_registered_sensors(cluster):
    """Omit the health columns, which no earlier release has, and which change with each contact."""
    return [{name: row[name] for name in SENSOR_COLUMNS} for row in cluster.run_json("sensors", "list")]


def read_last_release(backup_file):
    entries = decode_snapshot(BACKUP_FORMAT.load_body(backup_file).log).entries
    return next(filter(None, (decode_record(entry.record).release for entry in reversed(entries))))


def test_restore_undoes_a_rollback(cluster, fixture_directory):
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.run("pause")
    cluster.run("sensors", "revoke", "S0", "--now")
    cluster.run("backup", fixture_directory / "upgraded.backup")
    cluster.run("rollback", 0)
    for name in ("upgraded", "cluster"):
        backup_file, model_file = (fixture_directory / f"{name}.{suffix}" for suffix in ("backup", "model"))
        cluster.run("restore", backup_file)
        cluster.run("download", model_file)
        assert load_model(model_file).publication == read_last_release(backup_file).publication


def test_backup_of_an_earlier_release_revives_no_key_after_disk_loss(cluster, fixture_directory):
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.run("pause")
    cluster.run("sensors", "revoke", "S0")
    cluster.run("operators", "revoke", "viewer")
    last_number = cluster.run_json("rollback", 0)["version"]
    expected = list_registered_sensors(cluster), cluster.run_json("operators", "list")
    lose_cloud_disks(cluster)
    arguments = ("restore", fixture_directory / "cluster.backup", "--after-disk-loss")
    assert wait_until(lambda: cluster.run_json(*arguments), "a restore")["version"] > last_number
    assert (list_registered_sensors(cluster), cluster.run_json("operators", "list")) == expected
    cluster.run("download", fixture_directory / "restored.model")
    release = read_last_release(fixture_directory / "cluster.backup")
    assert load_model(fixture_directory / "restored.model").publication == release.publication


def test_backup_of_an_earlier_release_returns_after_the_loss_of_all_disks(cluster, fixture_directory):
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.wait_for_nodes()
    lose_all_disks(cluster)
    cluster.run("restore", fixture_directory / "cluster.backup", "--after-disk-loss")
    assert list_registered_sensors(cluster) == cluster.expected["sensors"]
    cluster.assert_field_data_is_kept()
    expected = [row["command_id"] for row in cluster.expected["audit"]]
    assert [row["command_id"] for row in cluster.run_json("audit")][:-1] == expected
    cluster.start_sensors()
    cluster.finalize_upgrade()
    cluster.wait_for_round(counted_votes=ACTIVE_SENSOR_COUNT)


def test_backup_of_an_earlier_release_gets_its_sensor_keys_through_replaced_cloud_nodes(
    cluster, fixture_directory
):
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.finalize_upgrade()
    lose_cloud_disks(cluster)
    arguments = ("restore", fixture_directory / "cluster.backup", "--after-disk-loss")
    wait_until(lambda: cluster.client.get_status().reason.startswith("the witnesses name"), "the gateways")
    cluster.run(*arguments)
    cluster.wait_for_status(lambda status: status.is_caught_up and "lack sensor keys" not in status.reason)


def test_gateway_that_was_down_during_the_restore_gets_its_sensor_keys(cluster, fixture_directory):
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.finalize_upgrade()
    cluster.kill_nodes("gateway-0")
    lose_cloud_disks(cluster)
    wait_until(lambda: cluster.client.get_status().reason.startswith("the witnesses name"), "the gateways")
    cluster.run("restore", fixture_directory / "cluster.backup", "--after-disk-loss")
    cluster.start_node("gateway-0")
    cluster.wait_for_nodes()
    sensor = cluster.run_json("sensors", "list")[0]["sensor_id"]
    cluster.run("sensors", "bundle", sensor, "-o", fixture_directory / "new-bundles")
    cluster.wait_for_status(lambda status: status.is_caught_up and "lack sensor keys" not in status.reason)


def read_roles(backup_file):
    """Return the identities of (the shared clips, the secret clips)."""
    roles = split_trusted_clips(decode_clips(BACKUP_FORMAT.load_body(backup_file).trusted))
    return tuple({hash(row.tobytes()) for row in clips.features} for clips in roles)


def run_random_command(cluster, generator, trusted, bundle):
    sensor = generator.choice(["S0", "S1", "S2"])
    rows = sorted(generator.sample(range(len(trusted)), len(trusted) // 2))
    options = [
        ("rollback", generator.choice(cluster.list_versions())["version"]),
        ("retrain",),
        ("configure", generator.choice(["--require-approval", "--no-require-approval"])),
        ("sensors", generator.choice(["revoke", "reinstate"]), sensor),
        ("sensors", "rotate", sensor, "-o", bundle),
        ("operators", "revoke", "viewer"),
        ("operators", "issue", generator.choice(["viewer", "former"]), "-o", bundle),
        commands.Retrain(encode_clips(trusted.select_rows(rows)), True),
        commands.Retrain(encode_clips(split_trusted_clips(trusted)[1]), True),
    ]
    command = generator.choice(options)
    with suppress(InputError):
        cluster.run(*command) if isinstance(command, tuple) else cluster.client.run_command(command)


def restore_after_random_commands(cluster, backup_file, seed, is_disk_lost):
    """Check the version, the credentials and the trusted clips."""
    fixture_directory, generator = backup_file.parent, random.Random(2 * seed + is_disk_lost)
    backup, (shared, secret), exposed = BACKUP_FORMAT.load_body(backup_file), read_roles(backup_file), set()
    for step in range(10):
        run_random_command(
            cluster, generator, decode_clips(backup.trusted), fixture_directory / f"bundle-{step}"
        )
        cluster.run("backup", fixture_directory / f"{step}.backup")
        exposed |= read_roles(fixture_directory / f"{step}.backup")[0]
    expected = list_registered_sensors(cluster), cluster.run_json("operators", "list")
    masks = {row["version"]: row["mask_sha256"] for row in cluster.list_versions()}

    if is_disk_lost:
        lose_cloud_disks(cluster)
    arguments = ("restore", backup_file, *["--after-disk-loss"] * is_disk_lost)
    number = wait_until(lambda: cluster.run_json(*arguments), "a restore")["version"]
    row = cluster.list_versions()[-1]
    assert number > max(masks) and (row["version"], row["mask_sha256"]) == (number, masks[backup.version])
    assert (list_registered_sensors(cluster), cluster.run_json("operators", "list")) == expected
    with pytest.raises(InputError, match="revoked"):
        cluster.run("rounds", credentials=cluster.directory / "operators/former")
    cluster.run("backup", fixture_directory / "restored.backup")
    assert read_roles(fixture_directory / "restored.backup") == (
        shared | (secret & exposed),
        secret - exposed,
    )


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["running", "disk_loss"])
@pytest.mark.parametrize("seed", SEEDS)
def test_backup_of_an_earlier_release_returns_after_random_commands(
    cluster, fixture_directory, seed, is_disk_lost
):
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.run("pause")
    backup_file = fixture_directory / "cluster.backup"
    restore_after_random_commands(cluster, backup_file, seed, is_disk_lost)
    assert cluster.client.get_status().progress.unapproved_version is None
    cluster.run("download", fixture_directory / "restored.model")
    assert (
        load_model(fixture_directory / "restored.model").publication
        == read_last_release(backup_file).publication
    )


def read_releases(backup_file):
    command = build_restore_command(0, decode_snapshot(BACKUP_FORMAT.load_body(backup_file).log))
    decode = msgspec.msgpack.decode
    return decode(command.releases, type=Releases), decode(command.release_jobs, type=list[ReleaseJob])


@pytest.mark.parametrize("fixture_directory", [FIXTURE_FILE], ids=["release-0.2.0"], indirect=True)
@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["running", "disk_loss"])
@pytest.mark.parametrize("kind", ["computing", "unapproved"])
@pytest.mark.parametrize("seed", SEEDS)
def test_pending_release_of_an_earlier_release_returns_after_random_commands(
    cluster, fixture_directory, seed, kind, is_disk_lost
):
    """0.1.0 has no such state. These backups continue the fixture, so a first restore installs them."""
    backup_file = fixture_directory / f"{kind}.backup"
    with tarfile.open(ARCHIVE_FILE) as archive:
        backup_file.write_bytes(archive.extractfile(backup_file.name).read())
    saved, jobs = read_releases(backup_file)
    assert (len(jobs), saved.unapproved is None) == ((1, True) if kind == "computing" else (0, False))
    for state_directory in cluster.directory.glob("nodes/cloud-*/state"):  # Its next entry would be a fork.
        shutil.rmtree(state_directory)
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.run("restore", backup_file, "--after-disk-loss")
    cluster.run("pause")
    cluster.run("rollback", 0)  # It cancels the job, for which `retrain` would wait.
    restore_after_random_commands(cluster, backup_file, seed, is_disk_lost)
    restored, remaining_jobs = read_releases(fixture_directory / "restored.backup")
    if remaining_jobs or not jobs:
        assert remaining_jobs == jobs and restored.unapproved == saved.unapproved
        assert restored.deployed.release.publication == saved.deployed.release.publication
    elif restored.unapproved or not restored.note:  # It is computed already, and the gate has passed it.
        assert (restored.unapproved or restored.deployed).source == jobs[0].publication
