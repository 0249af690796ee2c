"""The column LABEL of a sensor that has had several alarms."""

import pytest

from maskvote.cloud.dispatch.actions import Status
from tests.dispatch.dispatch_harness import DispatchCluster


@pytest.mark.parametrize("outcomes", [("no_leak", "leak"), ("leak", "no_leak"), ("unknown", "leak")])
def test_an_ended_alarm_does_not_show_the_label_of_a_later_one(outcomes):
    cluster = DispatchCluster([0])
    for day, letter in enumerate("LLLQQLLL", 1):
        cluster.add_night(day, letter)
        if day in (3, 8):
            cluster.close_alarms(f"0-{1 + (day == 8)}", outcome=outcomes[day == 8])
    expected = [
        f"0-{number} {None if value == 'unknown' else value}" for number, value in enumerate(outcomes, 1)
    ]
    assert sorted(cluster.list_cells("label", statuses=(Status.CLOSED,))) == expected
