"""A backup has the deferred reports, or fails."""

import pytest

from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.backup_pages import decode_page, export_pages
from maskvote.cloud.reports.record_store import DEFERRED_TABLE
from maskvote.cloud.reports.records import Record
from maskvote.errors import StalledError
from tests.reports import test_shares

cluster = test_shares.cluster


def count_exported_batches(cluster):
    reports = cluster.clouds[0].node.reports
    number = reports.catch_up.start_barrier()
    cluster.wait_until(lambda: None if reports.catch_up.is_barrier_passed(number) else "it pulls", 5, 0.001)
    (row,) = (
        page.rows[0] for page in map(decode_page, export_pages(reports)[1]) if page.table == RECORD_TABLE
    )
    (journal,) = Record(row).list_journals()
    return len(journal.batches)


def test_a_backup_fails_if_it_meets_a_damaged_deferred_row(cluster):
    test_shares.defer_report(cluster)
    assert count_exported_batches(cluster) == test_shares.LARGE_BATCH_COUNT + 1
    cluster.clouds[0].damage_row(DEFERRED_TABLE, 0)
    with pytest.raises(StalledError, match="1 rows were damaged"):
        count_exported_batches(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_a_backup_has_reports_that_only_peers_have_deferred(cluster):
    test_shares.defer_report(cluster)
    for gateway in cluster.gateways:
        gateway.kill()
    cluster.clouds[0].node.reports.records._delete_deferred_reports(0)  # as if this node had been down
    assert count_exported_batches(cluster) == test_shares.LARGE_BATCH_COUNT + 1
