"""Labels that miss a sensor's next wake. The README lists them as a known issue."""

import pytest

from maskvote.protocol.field_messages import LabelValue
from tests.field.alarm_harness import AlarmCluster
from tests.reports.report_harness import restart_machines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/labels-late-after-restart.md")
def test_a_restarted_gateway_has_the_labels_when_it_starts_to_serve(monkeypatch):
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLL")
    cluster.import_labels((0, -2, 0, LabelValue.LEAK))
    monkeypatch.setattr("maskvote.cloud.field.update_scheduler.STEP_DELAY_S", 1.0)  # as in a large fleet
    restart_machines(*cluster.servers)
    cluster.wait_until(
        lambda: None if cluster.gateways[0].node.is_serving else "it does not serve", 60, 0.001
    )
    assert cluster.get_label_section(0)
