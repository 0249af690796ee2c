"""The gateway's queue: what it refuses, what it keeps across a restart, and what a report costs."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from maskvote.gateway import report_queue
from maskvote.gateway.report_queue import REPORT_TABLE
from maskvote.protocol.report_backhaul import MAX_REPORT_SIZE_BYTES, ForwardedReport
from tests.reports.report_harness import ReportCluster, create_report, restart_machines


def rewrite_row(gateway, sequence, change_fields):
    fields = msgspec.msgpack.decode(gateway.disk.get(REPORT_TABLE, sequence))
    gateway.disk.put(REPORT_TABLE, sequence, msgspec.msgpack.encode(change_fields(fields)))
    gateway.disk.sync()


def test_a_restarted_gateway_knows_which_reports_the_cloud_has(monkeypatch):
    monkeypatch.setattr(report_queue, "MAX_SENSOR_REPORT_COUNT", 4)
    cluster = ReportCluster()
    for number in range(4):
        cluster.submit_report(create_report(number))
    cluster.scheduler.run_for(3)
    for cloud in cluster.clouds[1:]:
        cloud.kill()
    restart_machines(cluster.gateways[0])
    receipts = [cluster.submit_report(create_report(number)) for number in range(4, 9)]
    assert [receipt is not None for receipt in receipts] == [True] * 4 + [False]
    cluster.wait_for_numbers(range(8))


def test_an_oversized_report_is_refused_before_it_is_stored():
    cluster = ReportCluster()
    forwarded = ForwardedReport(0, 0, 0, bytes(MAX_REPORT_SIZE_BYTES + 1))
    with pytest.raises(ValueError, match="4097 bytes"):
        cluster.get_relay(0).queue.add_report(forwarded, create_report(0), 0)
    assert not cluster.gateways[0].disk.scan(REPORT_TABLE)


@pytest.mark.parametrize("stored", [[[0, 0, 0, bytes(MAX_REPORT_SIZE_BYTES + 1)], 0], "no row"])
def test_an_undecodable_row_counts_as_damaged_and_delays_no_other_report(stored):
    cluster = ReportCluster()
    cluster.submit_report(create_report(0))
    cluster.submit_report(create_report(0), sensor=2)
    rewrite_row(cluster.gateways[0], 0, lambda _: stored)
    restart_machines(cluster.gateways[0])
    cluster.wait_for_numbers([0], sensor=2)
    assert cluster.gateways[0].host.counters["damaged_rows"] == 1
    assert cluster.submit_report(create_report(1)).gap == 1


def test_a_report_reads_no_more_rows_than_it_has_batches(monkeypatch):
    cluster, sequences = ReportCluster(), []
    for release in range(100):
        cluster.submit_report(create_report(0, 64, release=release))
    decode_row = report_queue._decode_row
    monkeypatch.setattr(
        report_queue, "_decode_row", lambda value: (sequences.append(0), decode_row(value))[1]
    )
    assert not cluster.submit_report(create_report(5)).is_conflict
    assert len(sequences) == 3  # the new row, the first with its batch, and the latest


@pytest.mark.parametrize("seed", range(5))
def test_a_changed_batch_conflicts_with_any_queued_one_also_in_a_row_without_checksums(seed):
    cluster, rng, numbers = ReportCluster(), random.Random(seed), set()
    for sequence in range(12):
        report = create_report(rng.randrange(60), rng.randrange(1, 5), release=sequence)
        assert not cluster.submit_report(report).is_conflict
        numbers.update(range(report.first_number, report.first_number + len(report.batches)))
        if rng.random() < 0.5:
            rewrite_row(cluster.gateways[0], sequence, lambda fields: fields[:-1])
    restart_machines(cluster.gateways[0])
    for number in rng.sample(range(64), 64):
        report = create_report(number)
        changed = replace(report, batches=(replace(report.batches[0], clip_count=9),))
        assert cluster.submit_report(changed).is_conflict == (number in numbers)


def test_a_lone_cloud_node_gets_the_reports_beyond_the_quota_of_a_sensor_within_its_share(monkeypatch):
    monkeypatch.setattr(report_queue, "MAX_SENSOR_REPORT_COUNT", 4)
    cluster, number = ReportCluster(), 0
    for cloud in cluster.clouds[1:]:
        cloud.kill()
    while cluster.submit_report(create_report(number)) is not None:
        number += 1
        assert number < 100
        cluster.scheduler.run_for(1)
    assert cluster.get_relay(0).queue.shares.is_exceeded(0)
    cluster.wait_for_numbers(range(number), timeout_s=30)
    assert len(cluster.gateways[0].disk.scan(REPORT_TABLE)) == number  # No second cloud node has them.
