"""Closures that commit while an import is prepared do not discard it, and do not change its outcome."""

import asyncio
from functools import partial

import msgspec
import numpy as np
import pytest

from maskvote.cloud.api.preparation import CommandPreparer
from maskvote.cloud.commands import import_rebase, label_import
from maskvote.cloud.commands.fleet import get_sensor_indexes
from maskvote.cloud.field.closure_labels import CLOSURE_LABEL_ROW, CLOSURE_LABELS_PART
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.rounds.proposer import NotLeaderError
from maskvote.cloud.state import commands
from maskvote.field.labels import resolve_labels
from maskvote.provisioning.cluster import FIRST_OPERATOR
from tests.dispatch.dispatch_harness import DispatchCluster, format_day
from tests.field.alarm_harness import get_time_s

SENSOR_COUNT = 4


def create_cluster():
    cluster = DispatchCluster([1000 * sensor for sensor in range(SENSOR_COUNT)])
    for sensor in range(SENSOR_COUNT):
        cluster.report_nights(sensor, "LLLLLL")
    cluster.scheduler.run_for(3)
    return cluster


def create_import(cluster, generator):
    sensors = generator.integers(SENSOR_COUNT, size=5).tolist()
    days = np.sort(generator.integers(-8, 1, (len(sensors), 2))).tolist()
    ranges = commands.LabelRanges(
        [get_time_s(first, 0) for first, _ in days],
        [get_time_s(last, 24) for _, last in days],
        generator.integers(3, size=len(sensors)).tolist(),
    )
    return commands.ImportLabels([cluster.sensors[sensor].name for sensor in sensors], ranges)


def prepare_parts(cluster, command):
    async def prepare_command():
        preparer = CommandPreparer(cluster.leader.state, cluster.leader.anchor, cluster.leader.dispatch)
        body = msgspec.json.encode(commands.CommandRequest("prepared-import", command))
        async with preparer.prepare_command(body, FIRST_OPERATOR, get_time_s(0, 8)) as (_, prepared):
            return prepared.build_parts

    return asyncio.run(prepare_command())


def test_a_closure_during_the_preparation_does_not_discard_an_import(monkeypatch):
    cluster = create_cluster()
    ranges = commands.LabelRanges([get_time_s(-3, 0)] * 2, [get_time_s(-1, 0)] * 2, [1, 1])
    command = commands.ImportLabels([sensor.name for sensor in cluster.sensors[:2]], ranges)
    build_parts, state = prepare_parts(cluster, command), cluster.leader.state
    cluster.close_alarms("0-1")
    parts, expected = build_parts(state), label_import.import_labels(state, command)
    assert parts == expected and CLOSURE_LABELS_PART in parts
    monkeypatch.setattr(import_rebase, "MAX_REBASED_ROW_COUNT", 1)
    with pytest.raises(NotLeaderError, match="closures at sensors with many labels"):
        build_parts(state)


def describe_outcome(state, resolved):
    """Return the labels in force, the strata, and each sensor's closure rows after `resolved`."""
    held = LABELS.read_rows(state) if resolved.kept is None else resolved.kept
    table = [] if resolved.closure_labels is None else resolved.closure_labels.tolist()
    assert held[["entry", "sensor"]].tolist() == sorted(held[["entry", "sensor"]].tolist())
    return (
        resolve_labels(np.concatenate([held, resolved.changes])).tolist(),
        sorted(resolved.changes.tolist()),
        resolved.strata[resolved.is_named].tolist(),
        sorted(table, key=lambda row: row[1]),
    )


@pytest.mark.parametrize("seed", range(2))
def test_a_rebased_import_equals_one_that_is_resolved_after_the_closures(monkeypatch, seed):
    monkeypatch.setattr(label_import, "COMPACTION_INTERVAL_ROWS", 1)
    cluster, generator = create_cluster(), np.random.default_rng(seed)
    state, closed, compaction_count = cluster.leader.state, set(), 0
    for _ in range(8):
        cluster.run_command(create_import(cluster, generator))
        preparations = []
        for _ in range(10):
            rows = label_import.build_label_rows(create_import(cluster, generator), get_sensor_indexes(state))
            resolve = partial(label_import.resolve_import, rows=rows, names=state.sensor_names)
            preparations.append((resolve, import_rebase.prepare_import(state, rows, resolve)))
        for sensor in generator.choice(SENSOR_COUNT, 2, replace=False).tolist():
            kind = generator.integers(4 if sensor in closed else 3)
            if kind == 3:
                cluster.run_action(commands.ReopenAlarms, f"{sensor}-1")
                closed.remove(sensor)
            else:
                repaired = format_day(0, 6) if kind == 2 else None
                cluster.close_alarms(f"{sensor}-1", outcome="leak" if kind else "no_leak", repaired=repaired)
                closed.add(sensor)
            for resolve, prepared in preparations:
                rebased = import_rebase.rebase_import(state, prepared)
                assert describe_outcome(state, rebased) == describe_outcome(state, resolve(state))
                compaction_count += rebased.kept is not None
    assert compaction_count


def test_replaced_or_reordered_closure_rows_count_as_changes_and_moved_ones_do_not():
    previous = np.zeros(7, CLOSURE_LABEL_ROW)
    previous["sensor"], previous["entry"] = [0, 1, 2, 2, 3, 3, 4], range(7)
    current = previous[[1, 3, 2, 4, 5, 0]]
    current["value"][0] = 1
    assert import_rebase._find_changed_sensors(previous, current).tolist() == [1, 2, 4]
