"""The time tokens and arrival proofs of a cloud node whose key is replaced."""

import pytest
from msgspec.structs import replace

from maskvote.cloud.reports.tokens import REPLACED_KEYS_ROW, TOKEN_KEY_TABLE
from maskvote.cloud.state import commands
from maskvote.protocol.report_backhaul import ForwardedReport
from maskvote.protocol.reports import HeldToken, Stamp
from maskvote.simulation.deterministic import deployment
from tests.reports.report_harness import ReportCluster, create_report, restart_machines
from tests.reports.test_restored_reports import RestoredCluster
from tests.reports.test_time import check_bounds


def get_token_keys(cloud):
    return cloud.node.reports._tokens


def replace_cloud_nodes(cluster, count):
    for index, cloud in enumerate(cluster.clouds[:count]):
        record = deployment.create_node_record(cloud.name)
        key_set = deployment.create_key_set(tuple(int(other <= index) for other in range(3)))
        cluster.run_command(
            commands.EnrollNode(cloud.name, 1, record.address, record.client_address, key_set)
        )
        cloud.restore_disk({})
        cloud.generation = 1
        cloud.boot()
        cluster.scheduler.run_for(10)


@pytest.mark.parametrize(("issuer_index", "replaced_count"), [(0, 1), (0, 3), (1, 3), (2, 3)])
def test_every_node_dates_a_token_after_its_issuer_is_replaced(issuer_index, replaced_count):
    cluster = ReportCluster()
    fetched_s = cluster.now_s
    token = get_token_keys(cluster.clouds[issuer_index]).create_token(int(fetched_s))
    replace_cloud_nodes(cluster, replaced_count)
    restart_machines(*cluster.clouds)
    for cloud in cluster.clouds:
        assert (
            get_token_keys(cloud).get_key_set().find_token_time_s(token, int(cluster.now_s))
            == fetched_s // 60 * 60
        )
    if replaced_count < 3:  # These commands seal no report key for the new nodes, as `nodes replace` does.
        check_bounds(cluster, token, fetched_s)


def test_a_replaced_key_dates_no_later_token_and_proves_no_arrival():
    cluster = ReportCluster()
    stolen_keys, arrival_s = get_token_keys(cluster.clouds[0]), int(cluster.now_s)
    report = ForwardedReport(0, 0, 0, b"report", arrival_s=arrival_s)
    proven = replace(report, arrival_proof=stolen_keys.get_key_set().create_arrival_proof(report, arrival_s))
    assert get_token_keys(cluster.clouds[1]).get_key_set().is_arrival_proven(proven)
    replace_cloud_nodes(cluster, 1)
    later_s = int(cluster.now_s) + 180
    for keys in (get_token_keys(cloud).get_key_set() for cloud in cluster.clouds):
        assert keys.find_token_time_s(stolen_keys.create_token(later_s), later_s) is None
        assert not keys.is_arrival_proven(proven)


def test_a_damaged_row_of_replaced_keys_is_written_again():
    cluster = ReportCluster()
    replace_cloud_nodes(cluster, 1)
    cloud = cluster.clouds[1]
    expected = cloud.host.store.get(TOKEN_KEY_TABLE, REPLACED_KEYS_ROW)
    cloud.host.store.delete(TOKEN_KEY_TABLE, REPLACED_KEYS_ROW, REPLACED_KEYS_ROW + 1)
    cloud.node.reports.repair_row(TOKEN_KEY_TABLE, REPLACED_KEYS_ROW)
    assert expected and cloud.host.store.get(TOKEN_KEY_TABLE, REPLACED_KEYS_ROW) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/replaced-node-loses-tokens.md")
def test_a_replay_keeps_the_token_of_a_cloud_node_that_was_replaced_after_the_backup():
    cluster = RestoredCluster()
    token = get_token_keys(cluster.clouds[0]).create_token(int(cluster.now_s))
    cluster.submit_report(create_report(1, token=HeldToken(token, Stamp(1, 1))))
    cluster.wait_for_numbers([0, 1])
    replace_cloud_nodes(cluster, 1)
    expected = cluster.read_journals(0)[0].tokens
    cluster.lose_cloud_disks()
    cluster.stage_pages()
    cluster.commit_restore()
    cluster.wait_for_numbers([0, 1])
    assert cluster.read_journals(0)[0].tokens == expected
