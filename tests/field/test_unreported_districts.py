from dataclasses import replace

import numpy as np

from maskvote.cloud.dispatch.alarm_list import build_field_overview
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from tests.cloud.dashboard.large_fleet import DISTRICT_SIZE, create_snapshot
from tests.field.alarm_harness import AlarmCluster


def test_figures_of_a_district_without_a_report_are_unknown():
    snapshot, labels = create_snapshot(), np.zeros(1, LABEL_ROW)
    snapshot.contacts[:DISTRICT_SIZE], snapshot.reported_districts[0] = 0, False
    labels["entry"], labels["end_s"], labels["value"] = 1, 100, LabelValue.LEAK
    overview = build_field_overview(DispatchSnapshot(replace(snapshot, labels=labels)), 1)
    assert [row.release_share for row in overview.evaluation.districts[:2]] == [None, 76]
    assert [row.unknown_count for row in (overview.labels.fleet, *overview.labels.districts[:2])] == [1, 1, 0]


def test_a_standby_does_not_report_for_its_primary():
    cluster = AlarmCluster()
    cluster.gateways[0].cut_power()
    for cloud in cluster.clouds:
        cloud.cut_power()
        cloud.boot()
    cluster.wait_for(lambda: cluster.take_snapshot().reported_districts[1:].all())
    snapshot = cluster.take_snapshot()
    assert snapshot.unreported_districts == snapshot.district_names[:1]
