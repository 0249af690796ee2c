"""A gateway has a sensor's labels after changes of the roster and of the nodes, and sends them only once."""

import pytest

from maskvote.cloud.state import commands
from maskvote.protocol.field_messages import LabelValue
from tests.field.alarm_harness import AlarmCluster
from tests.reports.report_harness import restart_machines


def test_gateway_serves_its_labels_throughout_a_change_of_its_roster():
    cluster, replies = AlarmCluster(3, 4), []
    cluster.report_nights(0, "LLL")
    cluster.import_labels((0, -2, 0, LabelValue.LEAK))

    def record_reply():
        replies.append(cluster.get_label_section(0))

    for index in range(1000):
        cluster.gateways[0].host.clock.call_later(index / 200, record_reply)
    cluster.run_command(commands.RevokeSensors([cluster.sensors[3].name]))
    cluster.scheduler.run_for(5)
    assert len(replies) == 1000 and all(replies)


@pytest.mark.parametrize("restarted", ["gateways", "clouds", "servers"])
def test_undelivered_labels_outlast_a_restart_and_delivered_ones_are_not_repeated(restarted):
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLL", last_day=-2)
    cluster.import_labels((0, -3, -1, LabelValue.LEAK))
    restart_machines(*getattr(cluster, restarted))
    cluster.scheduler.run_for(20)
    assert cluster.fetch_labels(0) == [0, 2, 2]
    cluster.report_nights(0, "L", last_day=-1)
    assert cluster.fetch_labels(0) == [0, 2, 2, 2]
    restart_machines(*getattr(cluster, restarted))
    cluster.scheduler.run_for(20)
    cluster.report_nights(0, "L")
    assert not cluster.get_label_section(0)
