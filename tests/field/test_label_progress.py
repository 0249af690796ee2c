"""Labels that a restore has discarded, or an import has withdrawn or corrected."""

import random
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from maskvote.cloud.commands import label_import
from maskvote.cloud.field import batch_labels, label_ranges, queries
from maskvote.cloud.field.sensor_nights import DatedJournal, date_journal
from maskvote.cloud.reports.records import Record, StoredBatch, merge_records
from maskvote.consensus.backup import decode_snapshot
from maskvote.field.dating import BatchDate, ClipTimes
from maskvote.field.labels import get_label_values, resolve_labels
from maskvote.field.night_calendar import load_calendar
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from maskvote.protocol.label_pages import decode_label_page
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp
from tests.cloud.test_restored_releases import restore_after_disk_loss
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.field.test_delivery import FieldCluster
from tests.sensor.radio_harness import ANCHOR, RadioNetwork, create_key_set, encode_signed_page

UNKNOWN, NO_LEAK, LEAK = LabelValue


def create_labelled_cluster(value=LEAK):
    cluster = AlarmCluster()
    cluster.report_nights(0, "L" * 8)
    if value:
        cluster.deliver_labels(0, value)
    return cluster


@pytest.mark.parametrize("value", [UNKNOWN, NO_LEAK])
@pytest.mark.parametrize("gateway", [0, 1])
def test_a_restore_keeps_the_alarm_and_withdraws_the_labels_that_it_discards(monkeypatch, value, gateway):
    cluster = create_labelled_cluster(value)
    backup = decode_snapshot(b"".join(cluster.find_leader().node.log.export_snapshot()))
    cluster.deliver_labels(0, LEAK)
    for sensor in cluster.sensors:
        monkeypatch.setattr(sensor, "boot", lambda: None)
    restore_after_disk_loss(cluster, backup)
    cluster.scheduler.run_for(20)
    expected = [f"1r{cluster.find_leader().node.log.incarnation_counter:x} leak"]
    assert (cluster.list_history(), cluster.count_labels()) == (expected, (value, 0, 1))
    assert cluster.take_snapshot().summaries["evaluation"][0].tolist() == [0, 0, 8 * value, 0]
    cluster.gateways[1].restore_disk({})
    cluster.gateways[1].boot()
    cluster.scheduler.run_for(20)
    assert cluster.fetch_labels(0, gateway) == [value] * 8
    assert cluster.count_labels() == (value, value, 0)


def deliver_label(field, value):
    field.import_labels((0, 0, 7, int(value)))
    field.wait_until(lambda: field.get_labels(0) == [value] * 8)
    field.wait_until(lambda: not queries.count_labels(field.take_snapshot()).fleet.pending_sensor_count)


def restore_earlier_label(monkeypatch, value):
    """Return a cluster whose log has `value` for production sensor 0, which is off and holds LEAK."""
    field = FieldCluster()
    if value:
        deliver_label(field, value)
    backup = decode_snapshot(b"".join(field.cluster.find_leader().node.log.export_snapshot()))
    deliver_label(field, LEAK)
    field.sensors[0].kill()
    with monkeypatch.context() as patch:
        patch.setattr(field.sensors[0], "boot", lambda: None)
        restore_after_disk_loss(field.cluster, backup)
    field.cluster.scheduler.run_for(20)
    return field


@pytest.mark.parametrize("value", [UNKNOWN, NO_LEAK])
@pytest.mark.parametrize("is_gateway_wiped", [False, True])
def test_a_sensor_accepts_the_first_page_after_a_restore(monkeypatch, value, is_gateway_wiped):
    field = restore_earlier_label(monkeypatch, value)
    cursor = int(field.take_snapshot().contacts["label_cursor"][0])
    for gateway in field.cluster.gateways[:2]:
        if is_gateway_wiped:
            gateway.restore_disk({})
            gateway.boot()
            field.cluster.scheduler.run_for(20)
        assert gateway.node.intake.reports.find_label_page(0, cursor, 0)
    field.sensors[0].boot()
    assert field.get_labels(0) == [LEAK] * 8
    field.wait_until(lambda: field.get_labels(0) == [value] * 8)
    field.wait_until(lambda: not queries.count_labels(field.take_snapshot()).fleet.pending_sensor_count)
    assert not field.list_events("labels_rejected")


@pytest.mark.parametrize("value", [UNKNOWN, NO_LEAK])
def test_a_lagging_gateway_resets_no_label_that_was_imported_after_a_restore(monkeypatch, value):
    field = restore_earlier_label(monkeypatch, value)
    cursor = int(field.take_snapshot().contacts["label_cursor"][0])
    stale_page = field.cluster.gateways[1].node.intake.reports.find_label_page(0, cursor, 0)
    field.sensors[0].boot()
    field.wait_until(lambda: field.get_labels(0) == [value] * 8)
    deliver_label(field, LEAK)
    served_pages = []
    for gateway in field.cluster.gateways[:2]:
        gateway.node.intake.reports.find_label_page = lambda *_: served_pages.append(stale_page) or stale_page
    field.wait_until(lambda: len(served_pages) >= 3)
    assert stale_page and field.get_labels(0) == [LEAK] * 8


@pytest.mark.parametrize(("value", "expected_count"), [(UNKNOWN, 0), (NO_LEAK, 1)])
def test_label_progress_omits_overridden_rows_after_their_delivery(value, expected_count):
    cluster = create_labelled_cluster()
    cluster.deliver_labels(0, value)
    assert cluster.count_labels() == (expected_count, expected_count, 0)


def test_a_sensor_that_was_off_during_a_compaction_gets_the_labels_in_force(monkeypatch):
    monkeypatch.setattr(label_import, "COMPACTION_INTERVAL_ROWS", 8)
    cluster = create_labelled_cluster()
    for count in range(12):
        cluster.import_labels((0, -9, 0, UNKNOWN), (0, -2, 0, 2 - count % 2), (1, -count, 0, 1 + count % 2))
    assert len(cluster.take_snapshot().labels) < 16 and cluster.count_labels() == (2, 1, 1)
    assert cluster.fetch_labels(0) == [UNKNOWN] * 5 + [NO_LEAK] * 3
    assert cluster.count_labels() == (2, 2, 0)


def test_label_progress_shows_an_undelivered_withdrawal():
    cluster, counts = create_labelled_cluster(), []
    for row in ((-4, -4, UNKNOWN), (-4, -4, LEAK), (-4, -4, NO_LEAK), (-9, 0, UNKNOWN)):
        cluster.import_labels((0, *row))
        counts.append(cluster.count_labels())
    assert counts == [(2, 2, 1), (1, 1, 0), (3, 2, 1), (0, 0, 1)]
    assert not any(cluster.fetch_labels(0)) and cluster.count_labels() == (0, 0, 0)


def test_label_progress_resolves_an_unchanged_table_once(monkeypatch):
    cluster = create_labelled_cluster()
    expected = queries.count_labels(cluster.take_snapshot())
    cluster.scheduler.run_for(20)
    with monkeypatch.context() as patch:
        patch.delattr(label_ranges, "compute_label_ranges")
        assert queries.count_labels(snapshot := cluster.take_snapshot()) == expected
    assert queries.count_labels(replace(snapshot, labels=snapshot.labels[:0])).fleet.label_count == 0


@pytest.mark.parametrize("seed", range(30))
def test_pages_give_a_clip_the_label_of_every_second_in_its_range(monkeypatch, seed):
    monkeypatch.setattr(batch_labels, "MAX_PAGE_RUN_COUNT", 3)
    rng, journal = random.Random(seed), RadioNetwork(1).boot_sensor().journal
    for _ in range(40):
        journal.add_batch(create_batch("Q", 0), 0)
    clip_times = {}
    for number in sorted(rng.sample(range(40), 30)):
        earliest_s, span_s = rng.randrange(1, 70), rng.choice([0, 9])
        clip_times[number] = ClipTimes(earliest_s, earliest_s + span_s + rng.randrange(5), span_s)
    batches = [
        (StoredBatch(number, 0, 0, None), BatchDate(1, 0, times)) for number, times in clip_times.items()
    ]
    for log_index in (1, 2):  # The second import replaces the first.
        starts_s = rng.choices(range(60), k=rng.randrange(12))
        rows = np.array(
            [(1, 0, start_s, start_s + rng.randint(1, 30), rng.randrange(3)) for start_s in starts_s],
            LABEL_ROW,
        )
        pages = batch_labels.build_label_pages(DatedJournal(b"jid", batches, 0, {}), rows)
        for page in pages:
            signed = decode_label_page(
                encode_signed_page(structs.replace(page, log_index=log_index), journal)
            )
            results = [
                journal.apply_label_page(signed, ANCHOR.cluster_id, create_key_set(0)) for _ in range(2)
            ]
            assert results == [page is not pages[-1], False]  # A replayed page causes no further fetch.
        assert len({page.cursor for page in pages} - {0}) == len(pages)
        for number in range(40):
            earliest_s, latest_s, span_s = clip_times.get(number, (999, 999, 0))
            for offset_s in range(span_s + 1):
                times_s = np.arange(earliest_s, latest_s - span_s + 1) + offset_s
                values = set(get_label_values(rows, np.zeros_like(times_s), times_s).tolist())
                assert journal.get_label(number, offset_s) == (values.pop() if len(values) == 1 else 0)


def test_the_expiry_of_batches_and_their_weekly_tokens_changes_no_label_and_no_cursor():
    rows = np.array(
        [(1, 0, get_time_s(day, 0), get_time_s(day, 24), 1 + day % 2) for day in range(60)], LABEL_ROW
    )
    data, results = b"", set()
    for day in range(200):
        stamp, time_s, record = Stamp(1 + day // 7, 1440 * day), get_time_s(day), Record(data)
        batch, token = Batch(BatchSource.STAMPS, stamp, stamp, 1), HeldToken(b"", stamp)
        record.add_report(Report(b"jid", stamp, 0, day, (batch,), token), time_s, None if day % 7 else time_s)
        previous, data = data, record.encode()
        assert merge_records(previous, data) == data
        if day > 60:
            journal = date_journal(Record(data).list_journals(True)[0], load_calendar(), time_s)
            (page,) = batch_labels.build_label_pages(journal, rows)
            results.add((page.cursor, page.boundaries[:-1]))
    ((_, boundaries),) = results
    assert boundaries == (*((day, 0, 1 + day % 2) for day in range(60)), (60, 0, 0))


def test_counted_ranges_are_the_listed_ones_with_their_latest_overlapping_entry(monkeypatch):
    monkeypatch.setattr("maskvote.field.labels.BLOCK_ROW_COUNT", 7)
    generator = np.random.default_rng(0)
    for row_count in [*range(60)] * 3:
        rows = np.zeros(row_count, LABEL_ROW)
        rows["entry"], rows["start_s"] = 1 + np.arange(row_count), generator.integers(20, size=row_count)
        rows["end_s"] = rows["start_s"] + generator.integers(1, 9, row_count)
        rows["sensor"], rows["value"] = (generator.integers(limit, size=row_count) for limit in (6, 3))
        expected = []
        for _, sensor, start_s, end_s, _ in resolve_labels(rows).tolist():
            overlaps = (rows["sensor"] == sensor) & (rows["start_s"] < end_s) & (rows["end_s"] > start_s)
            expected.append((sensor, rows["entry"][overlaps].max()))
        assert label_ranges.compute_label_ranges(rows).tolist() == expected
