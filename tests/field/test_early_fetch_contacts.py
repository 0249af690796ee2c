"""The contact of an early fetch, which may be a replay, in the cloud's merge."""

from functools import reduce
from itertools import permutations

import numpy as np

from maskvote.cloud.reports.contacts import CONTACT_TABLE, SENSORS_PER_KEY
from maskvote.protocol.report_backhaul import CONTACT_ROW, EARLY_FETCH_CURSOR
from tests.field.alarm_harness import AlarmCluster
from tests.reports.report_harness import ReportCluster


def read_contact(cloud):
    return cloud.node.reports.contacts.get_rows()[0].tolist()


def test_replay_through_a_lagging_cloud_node_delays_no_silent_alarm():
    cluster = AlarmCluster()
    *peers, lagging = cluster.clouds
    lagging.restore_disk(lagging.disk.take_snapshot() | {CONTACT_TABLE: {}})  # It stays down.
    cluster.get_relay(0).contacts.record_fetch(0, 0, 0)
    cluster.scheduler.run_for(30)
    expected = read_contact(peers[0])
    assert expected[1] > 0
    cluster.set_time(1, hour=20)
    cluster.gateways[0].restore_disk({})
    cluster.gateways[0].boot()
    cluster.scheduler.run_for(20)
    cluster.get_relay(0).contacts.record_fetch(0, 0, EARLY_FETCH_CURSOR)
    cluster.scheduler.run_for(5)
    for peer in peers:
        peer.kill()
    lagging.boot()
    cluster.scheduler.run_for(30)
    assert read_contact(lagging)[1] > expected[1] + 86400
    for peer in peers:
        peer.boot()
    cluster.scheduler.run_for(60)
    assert [read_contact(cloud) for cloud in cluster.clouds] == [expected] * 3
    cluster.set_time(2, hour=16)
    cluster.wait_for(lambda: cluster.get_alarm(0))
    assert cluster.get_alarm(0).state == "silent"


def test_an_early_fetch_leaves_no_labels_pending():
    cluster = AlarmCluster()
    for machine in cluster.servers:  # It removes the ordinary contacts of the cluster's start.
        machine.restore_disk(machine.disk.take_snapshot() | {CONTACT_TABLE: {}})
    for machine in cluster.servers:
        machine.boot()
    cluster.scheduler.run_for(30)
    cluster.get_relay(0).contacts.record_fetch(0, 0, EARLY_FETCH_CURSOR)
    cluster.scheduler.run_for(30)
    assert cluster.take_snapshot().contacts["label_cursor"][0] == EARLY_FETCH_CURSOR
    assert cluster.count_labels() == (0, 0, 0) and cluster.get_label_section(0) is None


def test_the_merge_in_any_order_equals_a_naive_reference():
    cluster, rng = ReportCluster(), np.random.default_rng(1)
    merge_chunks, now_s = cluster.leader.reports.contacts._merge_chunks, int(cluster.now_s)

    def select_winner(rows):
        dated = [row for row in rows if row[1]]
        rows = [row for row in dated if row[1] <= now_s] or dated or rows
        ordinary = [row for row in rows if row[3] != EARLY_FETCH_CURSOR]
        return max(ordinary) if ordinary else max(rows, key=lambda row: (-row[1], row[2]))

    for _ in range(20):
        chunks = np.zeros((3, SENSORS_PER_KEY), CONTACT_ROW)
        chunks["contact_s"] = now_s + rng.choice([-9, -5, 0, 1000, 2000], chunks.shape)
        chunks["release"] = rng.integers(0, 2, chunks.shape)
        chunks["label_cursor"] = rng.choice([0, 7, 2**32 - 1, *[EARLY_FETCH_CURSOR] * 3], chunks.shape)
        chunks[rng.random(chunks.shape) < 0.2] = 0
        expected = np.array([select_winner(rows) for rows in chunks.T.tolist()], CONTACT_ROW).tobytes()
        for values in permutations(chunk.tobytes() for chunk in chunks):
            assert reduce(merge_chunks, values) == merge_chunks(expected, values[0]) == expected
