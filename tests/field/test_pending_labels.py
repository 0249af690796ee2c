"""Labels count as pending until their sensor has confirmed them, whatever it confirmed earlier."""

import pytest

from maskvote.cloud.field import queries
from maskvote.cloud.state import commands
from maskvote.protocol.field_messages import LabelValue
from tests.field.alarm_harness import AlarmCluster, get_time_s
from tests.field.test_delivery import FieldCluster
from tests.field.test_label_progress import deliver_label
from tests.reports.report_harness import restart_machines

UNKNOWN, NO_LEAK, LEAK = LabelValue


@pytest.mark.parametrize("is_leader_restarted", [False, True])
def test_labels_that_are_changed_back_after_a_fetch_are_pending(is_leader_restarted):
    field = FieldCluster()
    deliver_label(field, LEAK)
    # The sensor is off from its fetch of the mistaken labels on, so that it never confirms them.
    journal = field.sensors[0].node.journal
    field.import_labels((0, 0, 7, int(NO_LEAK)))
    field.cluster.wait_until(
        lambda: None if NO_LEAK in field.get_labels(0) else "no page", 60, interval_s=0.001
    )
    field.sensors[0].pause()
    field.import_labels((0, 0, 7, int(LEAK)))
    restart_machines(*[field.cluster.find_leader()] * is_leader_restarted)
    field.cluster.scheduler.run_for(15)
    progress = queries.count_labels(field.take_snapshot()).fleet
    assert (progress.label_count, progress.delivered_count, progress.pending_sensor_count) == (1, 0, 1)
    assert field.cluster.gateways[0].node.intake.reports.find_label_page(0, journal.label_cursor, 0)
    field.sensors[0].resume()
    field.wait_until(lambda: not queries.count_labels(field.take_snapshot()).fleet.pending_sensor_count)
    assert field.get_labels(0) == [LEAK] * 8


def test_the_labels_of_a_sensor_whose_enrollment_awaits_the_next_version_are_shown():
    cluster = AlarmCluster()
    cluster.run_command(commands.EnrollSensors(["new"], ["district-1"]))
    ranges = commands.LabelRanges([get_time_s(-2)], [get_time_s(-1)], [int(LEAK)])
    cluster.run_command(commands.ImportLabels(["new"], ranges))
    assert cluster.state.fleet.sensor_count == 3 and cluster.count_labels() == (1, 0, 1)
    rows = queries.count_labels(cluster.take_snapshot()).districts
    assert [row.label_count for row in rows] == [0, 1, 0]
    assert cluster.leader.field.deriver.labels.read_rows(3)["value"].tolist() == [LEAK]


def test_the_labels_of_a_sensor_count_from_its_reinstatement_on():
    cluster, counts = AlarmCluster(), []
    cluster.import_labels((0, -2, -1, LEAK))
    for command_type, is_immediate in ((commands.RevokeSensors, True), (commands.ReinstateSensors, False)):
        cluster.run_command(command_type([cluster.sensors[0].name]), is_immediate)
        counts.append(cluster.count_labels()[0])
    assert counts == [0, 1]
