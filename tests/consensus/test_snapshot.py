"""Compaction, and the repair of damaged rows."""

import pytest

from maskvote.consensus.backup import decode_snapshot
from maskvote.consensus.storage import ENTRY_TABLE, LOG_TABLES, PART_TABLE, DamagedEntryError
from maskvote.runtime.store import find_damaged_rows
from tests.consensus.log_harness import SCRUB_INTERVAL_S, LogCluster

RECORDS = [b"first", b"second", b"third"]


def start_cluster(**options):
    cluster = LogCluster(**options)
    for record in RECORDS:
        cluster.commit(record)
    cluster.wait_for_agreement()
    cluster.run_for(1)
    return cluster


def flip_bit(cloud, table, key):
    """The store's checksum does not show this damage, as for a row that was damaged before it had one."""
    row = bytearray(cloud.disk.durable[table][key])
    row[len(row) // 2] ^= 1
    cloud.disk.durable[table][key] = bytes(row)


def test_compaction_bounds_every_disk_and_keeps_the_permanent_entries():
    cluster = start_cluster(retained_count=4)
    cluster.clouds[2].kill()
    for index in range(4, 41):
        cluster.commit(b"permanent %d" % index if index % 10 == 0 else b"round %d" % index)
    cluster.clouds[2].boot()
    cluster.wait_for_agreement()
    cluster.clouds[1].restore_disk({})
    cluster.clouds[1].boot()
    assert cluster.wait_for_agreement()[:2] == [b"permanent 10", b"permanent 20"]
    cluster.run_for(1)
    for cloud in cluster.clouds:
        assert (
            sorted(cloud.disk.durable[ENTRY_TABLE])
            == cloud.node.list_indexes()
            == [0, 10, 20, 30, *range(36, 41)]
        )


def test_entries_of_a_restored_backup_are_compacted_too():
    cluster = start_cluster(retained_count=4)
    cluster.commit(b"permanent")
    backup = cluster.create_backup()
    cluster.wipe_clouds()
    assert cluster.run_recovery(cluster.clouds[0], b"restore", backup=backup) == 2**24
    for index in range(6, 16):
        cluster.commit(b"round %d" % index)
    assert cluster.find_leader().node.list_indexes() == [0, 4, *range(2**24 + 6, 2**24 + 11)]


def test_entry_is_verified_when_it_is_read_and_then_repaired():
    cluster = start_cluster()
    cloud = cluster.clouds[0]
    flip_bit(cloud, ENTRY_TABLE, 2)
    with pytest.raises(DamagedEntryError, match="entry 2"):
        list(cloud.node.export_snapshot())
    with pytest.raises(DamagedEntryError, match="entry 2"):
        cloud.node.get_record(2)
    assert cloud.node.list_damaged_entries() == {0: (2,)}
    cluster.run_for(0.5)
    assert (cloud.node.get_record(2), cloud.node.list_damaged_entries()) == (b"second", {})


@pytest.mark.parametrize("mode", ["running", "stopped", "stopped_without_checksum"])
@pytest.mark.parametrize("table", LOG_TABLES)
def test_each_damaged_row_is_repaired_without_a_read(table, mode):
    for key in start_cluster().clouds[0].disk.durable[table]:
        cluster = start_cluster()
        cloud, peer = cluster.clouds[:2]
        if mode != "running":
            cloud.kill()
        flip_bit(cloud, table, key) if mode == "stopped_without_checksum" else cloud.disk.damage_row(
            table, key
        )
        cloud.boot()
        cluster.run_for(SCRUB_INTERVAL_S + 1)
        assert find_damaged_rows(cloud.disk) == [] and cloud.node.list_damaged_entries() == {}
        assert all(cloud.disk.durable[name] == peer.disk.durable[name] for name in (ENTRY_TABLE, PART_TABLE))
        assert cluster.wait_for_agreement() == RECORDS


def test_three_damaged_disks_repair_each_other():
    cluster = start_cluster()
    for index, cloud in enumerate(cluster.clouds):
        cloud.kill()
        cloud.disk.damage_row(PART_TABLE, sorted(cloud.disk.durable[PART_TABLE])[index])
        cloud.disk.damage_row(ENTRY_TABLE, 1 + index)
    for cloud in cluster.clouds:
        cloud.boot()
    assert cluster.wait_for_agreement() == RECORDS


def test_entry_that_is_damaged_everywhere_is_reported_and_stops_nothing():
    cluster = start_cluster(retained_count=4)
    for cloud in cluster.clouds:
        cloud.disk.damage_row(ENTRY_TABLE, 2)
    cluster.clouds[2].restore_disk({})
    cluster.clouds[2].boot()
    cluster.run_for(SCRUB_INTERVAL_S + 1)
    assert [entry.index for entry in decode_snapshot(cluster.create_backup()).entries] == [0, 1, 3]
    for index in range(4, 11):
        cluster.commit(b"round %d" % index)
    cluster.run_for(1)
    assert [entry.index for entry in decode_snapshot(cluster.create_backup()).entries] == [0, *range(6, 11)]
    for cloud in cluster.clouds:
        assert (cloud.node.commit_index, cloud.node.list_damaged_entries()) == (
            10,
            dict.fromkeys(range(3), (2,)),
        )
