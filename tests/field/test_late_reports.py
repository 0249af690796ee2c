"""Reports that reach the cloud late. Each case has a control in which they arrive in time."""

import pytest

from maskvote.protocol.keys import get_gateway_name
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.reports.report_harness import create_report

ONE_WAY_DELAY_S, TIMEOUT_S, BACKLOG_COUNT = 0.15, 15, 300
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.mark.parametrize("first_numbers", [(0,), pytest.param((2, 0), marks=known_issue)])
def test_late_nights_add_their_alarm_to_the_history(first_numbers):
    """Two of the first leak's three nights arrive after its end, and after the start of the second."""
    cluster = AlarmCluster()
    nights = enumerate("LLLQQQLLL", -8)
    cluster.scripts[0].batches += [create_batch(letter, get_time_s(day)) for day, letter in nights]
    for first_number in first_numbers:
        cluster.run_fetch(0, first_number)
    cluster.scheduler.run_for(TIMEOUT_S)
    assert [event.split()[1] for event in cluster.list_history()] == ["leak", "clear", "leak"]


@pytest.mark.parametrize("backlog_count", [0, BACKLOG_COUNT])
def test_labels_overtake_a_backlog(backlog_count):
    """A batch gets its label only once the cloud has it."""
    cluster = AlarmCluster()
    cluster.import_labels((0, -9, 0, 1))
    cluster.backhaul.extra_delays_s[get_gateway_name(0)] = ONE_WAY_DELAY_S
    for number in range(backlog_count):
        cluster.submit_report(create_report(number), sensor=2)
    cluster.report_nights(0, "Q")
    cluster.scheduler.run_for(TIMEOUT_S)
    assert cluster.get_label_section(0) is not None
