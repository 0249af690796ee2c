"""The dashboard's label figures (journal/bugs/dashboard-omits-pending-withdrawals.md)."""

from msgspec.structs import replace

from maskvote.cloud.api.dashboard.page import render_dashboard
from maskvote.cloud.dispatch.alarm_list import build_field_overview
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.protocol.field_messages import LabelValue
from tests.cloud.dashboard.large_fleet import create_overview
from tests.field.alarm_harness import AlarmCluster


def render_page(cluster):
    overview, field = create_overview(), build_field_overview(DispatchSnapshot(cluster.take_snapshot()), 9)
    field = replace(overview.field, alarms=field.alarms, labels=field.labels)
    return render_dashboard(replace(overview, field=field))


def test_dashboard_shows_an_undelivered_withdrawal():
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLL")
    cluster.deliver_labels(0, LabelValue.LEAK)
    cluster.import_labels((0, -9, 0, LabelValue.UNKNOWN))
    assert "yet to confirm" in render_page(cluster)
    cluster.fetch_labels(0)
    assert "yet to confirm" not in render_page(cluster)


def test_dashboard_asks_to_inspect_only_the_alarms_without_a_label():
    cluster = AlarmCluster()
    for sensor in (0, 1):
        cluster.report_nights(sensor, "LLL")
    assert "Inspect them, and close" in render_page(cluster)
    cluster.import_labels((0, -2, 0, LabelValue.LEAK))
    assert "Inspect the 1 without a label" in render_page(cluster)
    cluster.import_labels((1, -2, 0, LabelValue.NO_LEAK))
    assert "import the results" not in render_page(cluster)
