"""Work whose cost grows with the fleet or its history (README.md#known-issues). Each limit is scaled down."""

import asyncio
from types import SimpleNamespace

import pytest

from maskvote.cloud.api import event_reads
from maskvote.cloud.commands import label_import
from maskvote.cloud.field import update_scheduler
from maskvote.cloud.state import commands
from maskvote.consensus import reader
from maskvote.errors import InputError
from maskvote.protocol.field_messages import LabelValue
from tests.dispatch.dispatch_harness import DispatchCluster
from tests.field.alarm_harness import AlarmCluster

known_issue = pytest.mark.xfail(
    strict=True, raises=(AssertionError, InputError), reason="README.md#known-issues"
)


def test_a_silent_fleet_does_not_delay_a_leak(monkeypatch):
    cluster = AlarmCluster(3, 40)
    monkeypatch.setattr(update_scheduler, "UPDATES_PER_STEP", 1)
    monkeypatch.setattr(update_scheduler, "STEP_DELAY_S", 2.0)  # Each sensor stands for 200.
    cluster.set_time(4)
    cluster.wait_for(lambda: cluster.list_alarms().silent_count == 40)
    cluster.report_nights(39, "LLL", 4)
    cluster.scheduler.run_for(7)
    assert cluster.list_alarms().leak_count == 1


@known_issue
def test_a_closure_resolves_only_its_own_sensors_labels(monkeypatch):
    cluster, resolve_labels, row_counts = DispatchCluster(), label_import.resolve_labels, []
    cluster.import_labels(*((1, day, day, LabelValue.LEAK) for day in range(-200, -80, 2)))
    cluster.report_nights(0, "LLL")
    monkeypatch.setattr(label_import, "MAX_LABEL_COUNT", 100)
    monkeypatch.setattr(
        label_import, "resolve_labels", lambda rows: row_counts.append(len(rows)) or resolve_labels(rows)
    )
    cluster.close_alarms("0-1")
    assert max(row_counts) < 10


@known_issue
def test_an_unrelated_commit_does_not_sort_all_events_again():
    cluster = DispatchCluster()
    cluster.report_nights(0, "LLL")
    events = event_reads.EventReader(cluster.leader, SimpleNamespace(require_synchronization=lambda: None))
    stream = asyncio.run(events._get_stream())
    cluster.run_command(commands.Configure(requires_approval=True))
    assert asyncio.run(events._get_stream()) is stream


@known_issue
def test_the_history_of_actions_never_fills_an_entry(monkeypatch):
    cluster = DispatchCluster()
    cluster.report_nights(0, "LLL")
    monkeypatch.setattr(reader, "MAX_ENTRY_SIZE_BYTES", 20_000)
    for index in range(60):
        cluster.run_action(commands.AssignAlarms, "0-1", assignee="North", comment=f"{index:500}")
