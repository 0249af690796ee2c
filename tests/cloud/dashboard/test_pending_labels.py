"""The dashboard's label figures (journal/bug-dashboard-omits-pending-withdrawals.md)."""

from msgspec.structs import replace

from maskvote.cloud.api.dashboard.page import render_dashboard
from maskvote.cloud.field import queries
from maskvote.protocol.field_messages import LabelValue
from tests.cloud.dashboard.large_fleet import create_overview
from tests.field.test_delivery import FieldCluster
from tests.field.test_label_progress import deliver_label


def render_label_section(field):
    overview, progress = create_overview(), queries.count_labels(field.take_snapshot())
    page = render_dashboard(replace(overview, field=replace(overview.field, labels=progress)))
    return page.split('<section id="labels">')[1].partition("</section>")[0]


def test_dashboard_shows_an_undelivered_withdrawal():
    field = FieldCluster()
    deliver_label(field, LabelValue.LEAK)
    field.sensors[0].kill()
    field.import_labels((0, 0, 7, int(LabelValue.UNKNOWN)))
    pending_section = render_label_section(field)
    field.sensors[0].boot()
    field.wait_until(lambda: not queries.count_labels(field.take_snapshot()).fleet.pending_sensor_count)
    assert render_label_section(field) != pending_section
