"""A time that only one cloud node has read dates nothing for good."""

import pytest

from maskvote.cloud.commands.retraining import get_schedule_start
from maskvote.cloud.state import commands
from maskvote.field.night_calendar import DAY_S
from tests.reports.report_harness import ReportCluster, create_report, restart_machines
from tests.simulation.deterministic.scenarios import cut_links

PAUSE_S = 130


def check_arrivals(cluster, sent_s):
    cluster.scheduler.run_for(15)
    for cloud in range(3):
        (journal,) = cluster.read_journals(cloud)
        assert sent_s <= journal.arrivals[0].time_s <= cluster.now_s + 61
        assert journal.batches[0].received_s == journal.arrivals[0].time_s


@pytest.mark.parametrize("error_s", [-10 * DAY_S, 10 * DAY_S])
@pytest.mark.parametrize("reaches_peers", [True, False], ids=["read_by_the_peers", "read_again"])
def test_the_first_cloud_node_to_start_dates_no_report_by_the_gateways_clocks(error_s, reaches_peers):
    cluster = ReportCluster()
    for cloud in cluster.clouds:
        cloud.kill()
    for gateway in cluster.gateways:
        gateway.set_clock_offset(error_s)
    cut_links(cluster, cluster.gateways[0], [] if reaches_peers else cluster.clouds[1:])
    cluster.submit_report(create_report(0))
    sent_s = cluster.now_s
    cluster.clouds[0].boot()
    cluster.wait_for_numbers([0])
    restart_machines(*cluster.clouds[1:])
    check_arrivals(cluster, sent_s)


def test_a_suspended_cloud_node_backdates_no_report():
    """Both of its clocks lose the pause, so they agree with each other and with the earlier readings."""
    cluster = ReportCluster()
    suspended = cluster.clouds[2]
    cut_links(cluster, suspended, cluster.clouds[:2])
    suspended.pause()
    cluster.scheduler.run_for(PAUSE_S)
    suspended.set_clock_offset(-PAUSE_S)
    suspended.host.clock.offset_s -= PAUSE_S
    suspended.resume()
    cluster.submit_report(create_report(0))
    sent_s = cluster.now_s
    cluster.wait_for_numbers([0])
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    check_arrivals(cluster, sent_s)


def test_wrong_gateway_clocks_delay_no_report_while_cloud_clocks_agree():
    cluster = ReportCluster()
    for gateway in cluster.gateways:
        gateway.set_clock_offset(-DAY_S)
    cluster.submit_report(create_report(0))
    cluster.wait_for_numbers([0], timeout_s=1)
    cluster.scheduler.run_for(1)
    assert all(cloud.node.reports._uploads.export_cursors()[0].sequence == 1 for cloud in cluster.clouds)


@pytest.mark.parametrize("error_s", [-10 * DAY_S, 10 * DAY_S])
def test_entries_and_a_retrain_have_the_clusters_time_and_not_the_leaders(error_s):
    cluster = ReportCluster()
    cluster.find_leader().set_clock_offset(error_s)
    cluster.scheduler.run_for(2)
    index = cluster.run_command(commands.Retrain())
    assert cluster.state.get_record(index).time_s == pytest.approx(cluster.now_s, abs=5)
    assert get_schedule_start(cluster.state).time_s == pytest.approx(cluster.now_s, abs=5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cloud-clocks-step-together.md")
def test_a_step_of_all_cloud_clocks_dates_nothing_for_good_if_the_gateways_keep_their_time():
    cluster = ReportCluster()
    cluster.scheduler.run_for(15)
    for cloud in cluster.clouds:
        cloud.set_clock_offset(-3600)
    cluster.scheduler.run_for(65)
    cluster.submit_report(create_report(0))
    sent_s = cluster.now_s
    cluster.wait_for_numbers([0])
    for cloud in cluster.clouds:
        cloud.set_clock_offset(0)
    check_arrivals(cluster, sent_s)
