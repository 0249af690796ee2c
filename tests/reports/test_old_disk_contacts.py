"""A gateway sends its contacts again to a cloud node whose disk is older than its answers."""

import numpy as np
import pytest

from maskvote.cloud.reports.contacts import SENSORS_PER_KEY
from maskvote.cloud.state import commands
from maskvote.protocol.report_backhaul import CONTACT_ROW, EARLY_FETCH_CURSOR
from tests.reports.report_harness import ReportCluster, create_report


@pytest.mark.parametrize("is_restored", [False, True])
def test_contacts_return_after_all_cloud_nodes_start_from_old_disks(is_restored):
    cluster = ReportCluster()
    cluster.submit_report(create_report(0))
    cluster.wait_for_numbers([0])
    cluster.scheduler.run_for(3)
    snapshots = [cloud.disk.take_snapshot() for cloud in cluster.clouds]
    cluster.get_relay(0).contacts.record_fetch(0, 7, 0)
    cluster.get_relay(0).contacts.record_fetch(2, 7, 0)
    backup = cluster.take_backup()
    if is_restored:  # The cursors stay as they are.
        cluster.run_command(commands.Pause())
    else:
        cluster.submit_report(create_report(1))
    cluster.scheduler.run_for(3)
    expected = cluster.leader.reports.contacts.get_rows().tolist()
    for cloud, snapshot in zip(cluster.clouds, snapshots, strict=True):
        cloud.restore_disk(snapshot)
    for cloud in cluster.clouds:
        cloud.boot()
    if is_restored:
        cluster.scheduler.run_for(2)
        cluster.run_recovery(backup)
    cluster.scheduler.run_for(10)
    assert cluster.leader.reports.contacts.get_rows().tolist() == expected


def test_an_early_fetch_counts_only_as_a_sensors_first_contact():
    """A gateway whose disk lacks the contact serves a replay of it."""
    cluster = ReportCluster()
    cluster.get_relay(0).contacts.record_fetch(0, 7, 0)
    cluster.scheduler.run_for(100)
    expected = cluster.leader.reports.contacts.get_rows()[0].tolist()
    cluster.get_relay(0).contacts.record_fetch(0, 0, EARLY_FETCH_CURSOR)
    cluster.scheduler.run_for(10)
    assert expected[2] == 7
    assert all(cloud.node.reports.contacts.get_rows()[0].tolist() == expected for cloud in cluster.clouds)
    contacts, now_s = cluster.leader.reports.contacts, int(cluster.now_s)
    contacts.add_contacts(np.array([(5, now_s, 0, EARLY_FETCH_CURSOR)], CONTACT_ROW))
    assert contacts.take_rows(np.array([5])).tolist() == [(5, now_s, 0, EARLY_FETCH_CURSOR)]


def test_an_early_fetch_replaces_a_contact_in_the_future():
    cluster = ReportCluster()
    contacts, now_s = cluster.leader.reports.contacts, int(cluster.now_s)
    rows = np.zeros(SENSORS_PER_KEY, CONTACT_ROW)
    rows[5] = 5, now_s + 86400, 0, 0  # A wrong clock has dated it.
    contacts.table.merge_row(0, rows.tobytes())
    assert contacts.take_rows(np.array([5]))["contact_s"] == now_s + 86400
    contacts.add_contacts(np.array([(5, now_s, 0, EARLY_FETCH_CURSOR)], CONTACT_ROW))
    assert contacts.take_rows(np.array([5])).tolist() == [(5, now_s, 0, EARLY_FETCH_CURSOR)]
