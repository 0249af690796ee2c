"""The independent checker's probe sees each batch that a cloud node has synced, merged or not."""

from types import SimpleNamespace

from benchmarks.multi_machine.node_probes import CloudProbe
from benchmarks.multi_machine.report_checks import list_batches
from maskvote.cloud.field import update_scheduler
from tests.field.test_update_scheduler import create_cluster, report_at_once


def attach_probe(node):
    """Return a list that gets the probe's events."""
    events = []
    log = SimpleNamespace(append_event=lambda kind, **fields: events.append({"kind": kind, **fields}))
    CloudProbe(log).attach_node(node)
    return events


def select_batches(events, kind):
    return list_batches(row for event in events if event["kind"] == kind for row in event["rows"])


def test_probe_records_the_deferred_reports_at_their_sync_and_at_a_start(monkeypatch):
    cluster = create_cluster(600.0)  # No worker returns its merge during the test.
    monkeypatch.setattr(update_scheduler, "MAX_INLINE_SENSOR_COUNT", -1)
    events = attach_probe(cluster.leader)
    report_at_once(cluster, {0: "QQ"})
    cluster.scheduler.run_for(3)
    held, synced = (select_batches(events, kind) for kind in ("batches_loaded", "batches_synced"))
    assert cluster.leader.reports.records.has_due_reports(0) and len(synced - held) == 2
    assert select_batches(attach_probe(cluster.leader), "batches_loaded") == held | synced
