"""A backup that lacks an irreparable entry replaces a fork."""

import pytest

from maskvote.cloud.state import commands
from maskvote.consensus.storage import ENTRY_TABLE
from maskvote.errors import InputError
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import wait_until


def commit_and_damage_entry(cluster, entry_index):
    for _ in range(5):
        cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(1)
    for cloud in cluster.clouds:
        cloud.kill()
        cloud.damage_row(ENTRY_TABLE, entry_index)
        cloud.boot()
    wait_until(cluster, cluster.find_leader, "a leader")
    cluster.scheduler.run_for(2)


@pytest.mark.parametrize("damaged_indexes", [(), (3,), (3, 4), (3, 4, 5)])
@pytest.mark.parametrize("forked_count", [1, 2, 5])
def test_restored_log_has_no_entry_of_the_fork(damaged_indexes, forked_count):
    """Every disk returns to entry 2. The restore is refused if the backup shows the fork."""
    cluster = Cluster(round_period_s=600.0, round_count=0)
    for _ in range(2):
        cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(1)
    disks = [machine.disk.take_snapshot() for machine in cluster.servers]
    for _ in range(5):
        cluster.run_command(commands.Pause())
    for entry_index in damaged_indexes:
        commit_and_damage_entry(cluster, entry_index)
    backup = cluster.take_backup()
    cluster.backhaul.on_send = cluster.checker.observe_event = lambda *_: None  # It would report the fork.
    for machine, disk in zip(cluster.servers, disks, strict=True):
        machine.restore_disk(disk)
    cluster.boot_machines()
    indexes = [cluster.run_command(commands.Pause()) for _ in range(forked_count)]
    cluster.scheduler.run_for(1)
    fork_records = set(map(cluster.leader.log.get_intact_record, indexes))
    if set(indexes) <= set(damaged_indexes[:-1]):
        cluster.run_recovery(backup)
    else:
        with pytest.raises(InputError, match="hold another entry"):
            cluster.run_recovery(backup)
        cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(5)
    for cloud in cluster.clouds:
        assert fork_records.isdisjoint(map(cloud.node.log.get_intact_record, indexes))
