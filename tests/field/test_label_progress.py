"""Labels that a restore has discarded, or an import has withdrawn or corrected."""

import pytest

from maskvote.cloud.field import queries
from maskvote.consensus.backup import decode_snapshot
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.sensor_messages import FetchRequest, Section
from tests.cloud.test_restored_releases import restore_after_disk_loss
from tests.field.test_delivery import FieldCluster


def deliver_label(field, value):
    """Import `value` for all nights of sensor 0, and wait until the cloud has its confirmation."""
    field.import_labels((0, 0, 7, int(value)))
    entry_index = field.take_snapshot().labels["entry"].max()
    field.wait_until(lambda: field.take_snapshot().statuses["label_cursor"][0] == entry_index)


def restore_earlier_label(monkeypatch):
    """Return a cluster whose log has NO_LEAK for sensor 0, which is powered off and holds LEAK."""
    field = FieldCluster()
    deliver_label(field, LabelValue.NO_LEAK)
    backup = decode_snapshot(b"".join(field.cluster.find_leader().node.log.export_snapshot()))
    deliver_label(field, LabelValue.LEAK)
    field.sensors[0].kill()
    with monkeypatch.context() as patch:
        patch.setattr(field.sensors[0], "boot", lambda: None)
        restore_after_disk_loss(field.cluster, backup)
    field.cluster.scheduler.run_for(20)
    return field


@pytest.mark.xfail(strict=True, reason="journal/bug-discarded-labels-outlast-restore.md")
def test_first_fetch_after_a_restore_resets_discarded_labels(monkeypatch):
    field = restore_earlier_label(monkeypatch)
    field.sensors[0].boot()
    cursor = field.sensors[0].node.field.label_cursor
    request = FetchRequest(0, label_cursor=cursor, needs_label_certificate=True)
    assert Section.LABELS in field.cluster.gateways[0].node.intake.field.handle_fetch(0, request)


@pytest.mark.xfail(strict=True, reason="journal/bug-discarded-labels-outlast-restore.md")
def test_cursor_of_discarded_labels_confirms_no_delivery(monkeypatch):
    progress = queries.count_labels(restore_earlier_label(monkeypatch).take_snapshot()).fleet
    assert (progress.label_count, progress.delivered_count) == (1, 0)


@pytest.mark.xfail(strict=True, reason="journal/bug-label-status-counts-stored-rows.md")
@pytest.mark.parametrize(("value", "expected_count"), [(LabelValue.UNKNOWN, 0), (LabelValue.NO_LEAK, 1)])
def test_label_progress_omits_overridden_rows_after_their_delivery(value, expected_count):
    field = FieldCluster()
    deliver_label(field, LabelValue.LEAK)
    deliver_label(field, value)
    progress = queries.count_labels(field.take_snapshot()).fleet
    assert (progress.label_count, progress.delivered_count) == (expected_count, expected_count)
