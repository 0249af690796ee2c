"""What a gateway of 0.3.0 had stored reaches the cloud."""

import struct

import msgspec
import pytest

from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART, ReportKeyTable, get_report_key_table
from tests.field.alarm_harness import AlarmCluster, get_time_s


@pytest.mark.parametrize("cluster_kind", ["upgraded", "new", "reporting"])
def test_a_pending_alarm_and_a_last_status_count_only_until_an_upgraded_sensor_reports(cluster_kind):
    cluster, time_s = AlarmCluster(), get_time_s(0, 7)
    table = ReportKeyTable(get_report_key_table(cluster.state).keys, cluster_kind != "new")
    cluster.leader.submit_change(lambda _: Change({REPORT_KEYS_PART: table}), lambda _: None)
    if cluster_kind == "reporting":
        cluster.run_fetch(0)
    (gateway := cluster.gateways[0]).kill()
    status = struct.pack("<6I2H8x16s", 2, time_s, 0, 0, time_s, 0, time_s // 86400 - 1, 0, b"\x98\x98")
    gateway.disk.put("sensor_statuses", 2, status)
    gateway.disk.put("pending_alarms", 0, msgspec.msgpack.encode([[[1, 1], 150, get_time_s(-3)]]))
    gateway.disk.sync()
    gateway.boot()
    gateway.cut_power()
    gateway.boot()
    cluster.scheduler.run_for(5)
    assert cluster.take_snapshot().contacts["contact_s"][2] == time_s
    assert not gateway.disk.scan("pending_alarms") + gateway.disk.scan("sensor_statuses")
    cluster.report_nights(2, "L")
    expected = {"upgraded": ["sensor-0", "sensor-2"], "new": [], "reporting": ["sensor-2"]}[cluster_kind]
    assert sorted(row.sensor_id for row in cluster.list_alarms().alarms) == expected
