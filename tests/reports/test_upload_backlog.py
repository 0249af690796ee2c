"""A new report of a leak, behind a backlog such as that after the loss of all cloud disks."""

import pytest

from maskvote.protocol.keys import get_gateway_name
from tests.reports.report_harness import ReportCluster, create_report

ONE_WAY_DELAY_S, TIMEOUT_S = 0.15, 15


@pytest.mark.parametrize(
    "backlog_count",
    [
        0,
        pytest.param(300, marks=pytest.mark.xfail(strict=True, reason="uploads are in the order of arrival")),
    ],
)
def test_leak_overtakes_a_backlog(backlog_count):
    cluster = ReportCluster()
    cluster.backhaul.extra_delays_s[get_gateway_name(0)] = ONE_WAY_DELAY_S
    for number in range(backlog_count):
        cluster.submit_report(create_report(number), sensor=2)
    cluster.submit_report(create_report(0, batch_count=3, score_bin=255))
    cluster.scheduler.run_for(TIMEOUT_S)
    assert cluster.list_numbers(0) == [0, 1, 2]
