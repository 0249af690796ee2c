"""Tokens and arrivals bound a stamp's true time, whatever one clock says."""

import pytest

from maskvote.protocol.reports import HeldToken, Stamp
from tests.reports.report_harness import ReportCluster, create_report, restart_machines

YEAR_S = 365 * 86400


def check_bounds(cluster, token, fetched_s):
    cluster.submit_report(create_report(0, token=HeldToken(token, Stamp(1, 0))))
    sent_s = cluster.now_s
    cluster.wait_for_numbers([0])
    for index, cloud in enumerate(cluster.clouds):
        if cloud.is_running:
            (journal,) = cluster.read_journals(index)
            assert fetched_s - 62 <= journal.tokens[0].time_s <= fetched_s
            assert sent_s <= journal.arrivals[0].time_s <= cluster.now_s + 61


@pytest.mark.parametrize("error_s", [0, -YEAR_S, YEAR_S, 600])
@pytest.mark.parametrize("wrong_index", [0, 2])
def test_every_node_dates_a_token_after_a_restart_with_one_wrong_cloud_clock(wrong_index, error_s):
    cluster = ReportCluster()
    cluster.clouds[wrong_index].set_clock_offset(error_s)
    cluster.scheduler.run_for(65)
    token, fetched_s = cluster.fetch_token(), cluster.now_s
    restart_machines(*cluster.clouds)
    check_bounds(cluster, token, fetched_s)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("error_s", [-YEAR_S, YEAR_S])
@pytest.mark.parametrize("role", ["clouds", "gateways"])
def test_a_lone_cloud_node_outvotes_one_wrong_clock(role, error_s, is_restarted):
    cluster = ReportCluster()
    token, fetched_s = cluster.clouds[1].node.reports._tokens.create_token(int(cluster.now_s)), cluster.now_s
    for cloud in cluster.clouds[1:]:
        cloud.kill()
    getattr(cluster, role)[0].set_clock_offset(error_s)
    restart_machines(*cluster.clouds[:is_restarted])
    check_bounds(cluster, token, fetched_s)


def test_a_token_names_only_a_past_minute():
    cluster = ReportCluster()
    tokens, now_s = cluster.clouds[0].node.reports._tokens, int(cluster.now_s) // 60 * 60
    for age_s in (0, 3600, 30 * 86400):
        assert (
            tokens.get_key_set().find_token_time_s(tokens.create_token(now_s - age_s), now_s) == now_s - age_s
        )
    old = int.from_bytes(tokens.create_token(now_s - 86400))
    forged = [(old + minutes).to_bytes(4) for minutes in range(1, 60)]
    assert not any(
        tokens.get_key_set().find_token_time_s(token, now_s)
        for token in [*forged, tokens.create_token(now_s + 600)]
    )


def test_the_time_follows_a_step_of_all_cloud_clocks_at_once():
    cluster = ReportCluster()
    for cloud in cluster.clouds:
        cloud.set_clock_offset(86400)
    cluster.submit_report(create_report(0))
    cluster.wait_for_numbers([0])
    cluster.scheduler.run_for(3)
    assert cluster.read_journals(0)[0].arrivals[0].time_s == pytest.approx(cluster.now_s + 86400, abs=61)
