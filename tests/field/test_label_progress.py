"""Labels that a restore has discarded, or an import has withdrawn or corrected."""

from dataclasses import replace

import numpy as np
import pytest

from maskvote.cloud.field import label_ranges, queries
from maskvote.consensus.backup import decode_snapshot
from maskvote.field.labels import compact_labels, resolve_labels
from maskvote.gateway import field_service
from maskvote.protocol.field_backhaul import FieldRequest
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from maskvote.protocol.sensor_messages import FetchRequest, Section
from tests.cloud.test_restored_releases import restore_after_disk_loss
from tests.field.test_delivery import FieldCluster


def deliver_label(field, value):
    """Import `value` for all nights of sensor 0, and wait until the cloud has its confirmation."""
    field.import_labels((0, 0, 7, int(value)))
    entry_index = field.take_snapshot().labels["entry"].max()
    field.wait_until(lambda: field.take_snapshot().statuses["label_cursor"][0] == entry_index)


def restore_earlier_label(monkeypatch, has_label=True):
    """Return a cluster whose log has NO_LEAK or nothing for sensor 0, which is powered off and holds LEAK."""
    field = FieldCluster()
    if has_label:
        deliver_label(field, LabelValue.NO_LEAK)
    backup = decode_snapshot(b"".join(field.cluster.find_leader().node.log.export_snapshot()))
    deliver_label(field, LabelValue.LEAK)
    field.sensors[0].kill()
    with monkeypatch.context() as patch:
        patch.setattr(field.sensors[0], "boot", lambda: None)
        restore_after_disk_loss(field.cluster, backup)
    field.cluster.scheduler.run_for(20)
    return field


def test_first_fetch_after_a_restore_resets_discarded_labels(monkeypatch):
    field = restore_earlier_label(monkeypatch)
    field.sensors[0].boot()
    cursor = field.sensors[0].node.field.label_cursor
    request = FetchRequest(0, label_cursor=cursor, needs_label_certificate=True)
    assert Section.LABELS in field.cluster.gateways[0].node.intake.field.handle_fetch(0, request)


def test_cursor_of_discarded_labels_confirms_no_delivery(monkeypatch):
    progress = queries.count_labels(restore_earlier_label(monkeypatch).take_snapshot()).fleet
    assert (progress.label_count, progress.delivered_count) == (1, 0)


@pytest.mark.parametrize(("value", "expected_count"), [(LabelValue.UNKNOWN, 0), (LabelValue.NO_LEAK, 1)])
def test_label_progress_omits_overridden_rows_after_their_delivery(value, expected_count):
    field = FieldCluster()
    deliver_label(field, LabelValue.LEAK)
    deliver_label(field, value)
    progress = queries.count_labels(field.take_snapshot()).fleet
    assert (progress.label_count, progress.delivered_count) == (expected_count, expected_count)


@pytest.mark.parametrize("has_label", [False, True])
@pytest.mark.parametrize("is_gateway_wiped", [False, True])
def test_both_gateways_reset_discarded_labels_at_the_first_fetch(monkeypatch, has_label, is_gateway_wiped):
    monkeypatch.setattr(field_service, "MAX_CERTIFICATE_BATCH_SIZE", 1)
    field = restore_earlier_label(monkeypatch, has_label)
    cursor = int(field.take_snapshot().statuses["label_cursor"][0])
    for gateway in field.cluster.gateways[:2]:
        if is_gateway_wiped:
            gateway.restore_disk({})
            gateway.boot()
            field.cluster.scheduler.run_for(20)
        request = FetchRequest(0, label_cursor=cursor, needs_label_certificate=True)
        assert Section.LABELS in gateway.node.intake.field.handle_fetch(0, request)
    field.sensors[0].boot()
    field.wait_until(lambda: field.get_labels(0) == [int(has_label)] * 8)
    field.wait_until(lambda: not queries.count_labels(field.take_snapshot()).fleet.pending_sensor_count)
    assert not field.list_events("labels_rejected")


def test_gateways_of_a_restored_log_stop_requesting_certificates(monkeypatch):
    cluster, sent = restore_earlier_label(monkeypatch, has_label=False).cluster, []
    on_send = cluster.backhaul.on_send
    cluster.backhaul.on_send = lambda sender, message: sent.append(message) or on_send(sender, message)
    cluster.scheduler.run_for(20)
    assert sent and not any(isinstance(message, FieldRequest) for message in sent)


@pytest.mark.parametrize("has_label", [False, True])
@pytest.mark.parametrize("has_leader", [False, True])
def test_lagging_gateway_resets_no_labels_imported_after_a_restore(monkeypatch, has_label, has_leader):
    field = restore_earlier_label(monkeypatch, has_label)
    service = field.cluster.gateways[1].node.intake.field
    monkeypatch.setattr(service, "handle_update", lambda *_: None)
    field.sensors[0].boot()
    deliver_label(field, LabelValue.LEAK)
    for needs_certificate in (True, False, True):
        if not has_leader:
            service.set_leader(None)
        cursor = field.sensors[0].node.field.label_cursor
        request = FetchRequest(0, label_cursor=cursor, needs_label_certificate=needs_certificate)
        assert Section.LABELS not in service.handle_fetch(0, request)
        field.cluster.scheduler.run_for(5)


@pytest.mark.parametrize("has_label", [False, True])
@pytest.mark.parametrize("has_later_import", [False, True])
def test_evaluation_omits_a_sensor_with_discarded_labels(monkeypatch, has_label, has_later_import):
    field = restore_earlier_label(monkeypatch, has_label)
    if has_later_import:
        field.import_labels((0, 7, 7, int(LabelValue.LEAK)))
    snapshot = field.take_snapshot()
    snapshot.statuses["status_release"] = snapshot.release_number
    snapshot.statuses["evaluation"][:2] = [(0, 0, 0, 8), (3, 0, 0, 0)]
    assert queries.evaluate_release(snapshot).fleet.clip_count == 3
    progress = queries.count_labels(snapshot).fleet
    assert (progress.delivered_count, progress.pending_sensor_count) == (0, 1)


def test_cursor_of_compacted_rows_is_not_discarded():
    field = FieldCluster()
    deliver_label(field, LabelValue.LEAK)
    field.sensors[0].kill()
    for value in (LabelValue.UNKNOWN, LabelValue.NO_LEAK):
        field.import_labels((0, 0, 7, int(value)))
    snapshot = field.take_snapshot()
    snapshot = replace(snapshot, labels=compact_labels(snapshot.labels))
    assert snapshot.statuses["label_cursor"][0] not in snapshot.labels["entry"]
    assert not snapshot.has_discarded_labels.any()
    assert queries.count_labels(snapshot).fleet.delivered_count == 0


def test_label_progress_shows_an_undelivered_withdrawal():
    def get_counts():
        progress = queries.count_labels(field.take_snapshot()).fleet
        return progress.label_count, progress.delivered_count, progress.pending_sensor_count

    field = FieldCluster()
    deliver_label(field, LabelValue.LEAK)
    field.sensors[0].kill()
    field.import_labels((0, 3, 3, int(LabelValue.UNKNOWN)))
    assert get_counts() == (2, 2, 1)
    field.import_labels((0, 3, 3, int(LabelValue.LEAK)))
    assert get_counts() == (1, 0, 1)
    field.import_labels((0, 0, 7, int(LabelValue.UNKNOWN)))
    assert get_counts() == (0, 0, 1)
    field.sensors[0].boot()
    field.wait_until(lambda: get_counts() == (0, 0, 0))


def test_label_progress_resolves_an_unchanged_table_once(monkeypatch):
    field = FieldCluster()
    deliver_label(field, LabelValue.LEAK)
    expected = queries.count_labels(field.take_snapshot())
    field.cluster.scheduler.run_for(20)
    with monkeypatch.context() as patch:
        patch.delattr(label_ranges, "compute_label_ranges")
        assert queries.count_labels(snapshot := field.take_snapshot()) == expected
    assert queries.count_labels(replace(snapshot, labels=snapshot.labels[:0])).fleet.label_count == 0


def test_counted_ranges_are_the_listed_ones_with_their_latest_overlapping_entry(monkeypatch):
    monkeypatch.setattr(label_ranges, "BLOCK_ROW_COUNT", 7)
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
