"""No change or read costs the size of the fleet or of its history. Each limit is scaled down."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from maskvote.cloud.api import event_reads, queries
from maskvote.cloud.commands import label_import
from maskvote.cloud.commands.apply import RepeatedCommandError, build_command_change, get_operations
from maskvote.cloud.field import update_scheduler
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.state import command_index, commands, part_chunks
from maskvote.cloud.state.operators import ROOT_OPERATOR
from maskvote.cloud.state.waits import was_round_resumed
from maskvote.consensus import reader
from maskvote.protocol.entries import (
    CommandRecord,
    EntryRecord,
    decode_record,
    encode_record,
    is_routine_record,
)
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.votes import Outcome, UncountedVote
from tests.dispatch.dispatch_harness import DispatchCluster
from tests.field.alarm_harness import AlarmCluster


def test_a_silent_fleet_does_not_delay_a_leak(monkeypatch):
    cluster = AlarmCluster(3, 40)
    monkeypatch.setattr(update_scheduler, "UPDATES_PER_STEP", 1)
    monkeypatch.setattr(update_scheduler, "STEP_DELAY_S", 2.0)  # Each sensor stands for 200.
    cluster.set_time(4)
    cluster.wait_for(lambda: cluster.list_alarms().silent_count == 40)
    cluster.report_nights(39, "LLL", 4)
    cluster.scheduler.run_for(7)
    assert cluster.list_alarms().leak_count == 1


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


def test_an_unrelated_commit_does_not_sort_all_events_again():
    cluster = DispatchCluster()
    cluster.report_nights(0, "LLL")
    events = event_reads.EventReader(cluster.leader, SimpleNamespace(require_synchronization=lambda: None))
    stream = asyncio.run(events._get_stream())
    cluster.run_command(commands.Configure(requires_approval=True))
    assert asyncio.run(events._get_stream()) is stream


def test_the_history_of_actions_never_fills_an_entry(monkeypatch):
    cluster = DispatchCluster()
    cluster.report_nights(0, "LLL")
    monkeypatch.setattr(reader, "MAX_ENTRY_SIZE_BYTES", 20_000)
    for index in range(60):
        cluster.run_action(commands.AssignAlarms, "0-1", assignee="North", comment=f"{index:500}")


def test_the_total_limit_on_label_ranges_refuses_no_closure(monkeypatch):
    cluster = DispatchCluster()
    cluster.import_labels(*((1, day, day, LabelValue.LEAK) for day in range(-100, -80, 2)))
    cluster.report_nights(0, "LLL")
    monkeypatch.setattr(label_import, "MAX_LABEL_COUNT", 10)
    cluster.close_alarms("0-1")
    assert 0 in LABELS.read_rows(cluster.state)["sensor"]


def test_archived_commands_apply_once_and_stay_in_the_audit_trail(monkeypatch):
    cluster, indexes = DispatchCluster(), {}
    monkeypatch.setattr(command_index, "MAX_RECENT_COMMAND_COUNT", 3)
    monkeypatch.setattr(part_chunks, "SEALED_SIZE_DIVISOR", reader.MAX_ENTRY_SIZE_BYTES // 30)
    for number in range(14):
        cluster.run_command(commands.Configure(requires_approval=bool(number % 2)))
        indexes |= get_operations(cluster.state).command_indexes
    state = cluster.state
    assert len(get_operations(state).command_indexes) <= 3 and len(indexes) >= 14
    assert [(row.command_id, row.entry_index) for row in asyncio.run(queries.list_commands(state, 99))] == [
        *indexes.items()
    ]
    for command_id, index in indexes.items():
        request = commands.CommandRequest(command_id, commands.Configure(requires_approval=True))
        with pytest.raises(RepeatedCommandError, match=f"in entry {index}$"):
            build_command_change(state, cluster.leader.anchor, ROOT_OPERATOR, request, 0)
    assert command_index.find_command_index(state, next(iter(indexes))[:-1]) is None


@pytest.mark.parametrize("is_restarted", [False, True])
def test_no_scan_of_the_log_reads_a_routine_command(is_restarted, monkeypatch):
    cluster, actions = DispatchCluster(), []
    cluster.report_nights(0, "LLL")
    for index in range(8):
        cluster.run_action(commands.AssignAlarms, "0-1", assignee=f"crew {index}")
    if is_restarted:
        cluster.clouds[0].kill()
        cluster.clouds[0].boot()
    state = cluster.clouds[0].node.state
    get_intact_record = state.log.get_intact_record

    def record_read(index):
        command = decode_record(data := get_intact_record(index)).command
        actions.append(command and command.action)
        return data

    def scan_log():
        votes = asyncio.run(queries.trace_votes(state, state.sensor_names[0], 99))
        return votes, asyncio.run(queries.list_versions(state, 99)), was_round_resumed(state)

    monkeypatch.setattr(state.log, "get_intact_record", record_read)
    views = scan_log()
    assert actions and "assign_alarms" not in actions
    state.log._storage.routine_indexes.clear()
    assert scan_log() == views and "assign_alarms" in actions


def test_a_routine_command_with_an_uncounted_vote_is_not_skipped():
    record = EntryRecord(1.0, 2, command=CommandRecord("1", "admin", "close_alarms", {}))
    assert is_routine_record(encode_record(record))
    assert not is_routine_record(
        encode_record(replace(record, uncounted=(UncountedVote(1, 0, Outcome.LATE),)))
    )
