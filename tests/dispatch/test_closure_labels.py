"""Undoing a closure leaves the labels that would exist without it. The alarms' labels start at hour -60."""

import random

import numpy as np
import pytest

from maskvote.cloud.dispatch.actions import ActionKind, get_actions
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.field.labels import get_label_values
from maskvote.protocol.field_messages import LabelValue
from tests.dispatch.dispatch_harness import DispatchCluster, format_day
from tests.field.alarm_harness import get_time_s

LEAK, NO_LEAK, UNKNOWN = LabelValue.LEAK, LabelValue.NO_LEAK, LabelValue.UNKNOWN


@pytest.fixture
def cluster():
    cluster = DispatchCluster((0, 100))
    cluster.report_nights(0, "QFFF")
    return cluster


def reopen_alarms(cluster, *ids):
    cluster.run_action(commands.ReopenAlarms, *ids)


def fail_repair(cluster, first_day, letters="F"):
    cluster.add_night(first_day, letters)
    cluster.add_night(first_day + 1, letters)


@pytest.mark.parametrize("value", [LEAK, NO_LEAK])
@pytest.mark.parametrize("is_imported_first", [True, False])
@pytest.mark.parametrize("is_reopened", [True, False])
def test_undoing_a_closure_keeps_imported_labels(cluster, value, is_imported_first, is_reopened):
    steps = [lambda: cluster.import_labels((0, -9, -2, value)), lambda: cluster.close_alarms("0-1")]
    for run_step in steps if is_imported_first else reversed(steps):
        run_step()
    reopen_alarms(cluster, "0-1") if is_reopened else cluster.close_alarms("0-1", outcome="unknown")
    assert cluster.list_ranges() == [(value.name.lower(), -216, -24)]
    assert cluster.state.next_fleet.get_strata()[0] == value


def test_a_failed_repair_restores_the_import_under_its_no_leak_label(cluster):
    cluster.import_labels((0, 0, 0, LEAK))
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    fail_repair(cluster, 1)
    assert cluster.list_ranges() == [("leak", -60, 24)]


def test_reopening_undoes_a_closure_whose_repair_has_failed(cluster):
    cluster.report_nights(1, "LLL")
    cluster.close_alarms("0-g1", repaired=format_day(0, 7))
    fail_repair(cluster, 1, "FQ")
    assert cluster.list_cells("status") == ["0-1 reopened"]
    with pytest.raises(InputError, match="`maskvote alarms reopen` undoes that closure"):
        cluster.close_alarms("0-1", repaired=format_day(0, 6))
    reopen_alarms(cluster, "0-g1")
    assert (cluster.list_ranges(0), cluster.list_ranges(1)) == ([], [])
    assert not get_actions(cluster.state).latest_rows["is_urgent"].any()
    cluster.close_alarms("0-1", outcome="no_leak")
    assert cluster.list_ranges() == [("no_leak", -60, 56)]


def test_each_reopening_undoes_one_visit(cluster):
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    fail_repair(cluster, 1)
    cluster.close_alarms("0-1", outcome="unknown")
    cluster.close_alarms("0-1", outcome="no_leak")
    assert cluster.list_ranges() == [("leak", -60, 7), ("no_leak", 7, 56)]
    for expected, is_urgent in (([("leak", -60, 7)], True), ([], False)):
        reopen_alarms(cluster, "0-1")
        assert (cluster.list_ranges(), get_actions(cluster.state).rows["is_urgent"][-1]) == (
            expected,
            is_urgent,
        )
    with pytest.raises(InputError, match="is not closed"):
        reopen_alarms(cluster, "0-1")


def test_reopening_undoes_a_closure_that_has_escalated(cluster):
    cluster.report_nights(1, "???")
    cluster.close_alarms("1-1", outcome="no_leak")
    for day in (1, 2, 3):
        cluster.add_night(day, "FL")
    assert cluster.list_cells("state", "status", sensor=1) == ["1-1 leak open"]
    reopen_alarms(cluster, "1-1")
    assert cluster.list_ranges(1) == []


class LabelModel:
    """Replays all writes that were not undone. A write is (closure, sensor, range, is_fill)."""

    def __init__(self):
        self.writes, self.closures, self.is_closed, self.action_count = [], {}, {}, 0

    def remove_writes(self, closure, value=None):
        self.writes = [w for w in self.writes if w[0] != closure or value not in (None, w[2][2])]

    def read_actions(self, table):
        for index in range(self.action_count, len(table.rows)):
            action = table.read_action(index)
            key, labels, closures = (
                action.key,
                action.details.labels,
                self.closures.setdefault(action.key, []),
            )
            if action.kind is ActionKind.REOPENED or (
                action.kind is ActionKind.CLOSED and self.is_closed.get(key)
            ):
                self.remove_writes(closures.pop()[0])
            if action.kind is ActionKind.CLOSED:
                closures.append((index, len(labels)))
                self.writes += [(index, key >> 33, label, False) for label in labels]
            elif action.kind is ActionKind.REPAIR_FAILED:
                self.remove_writes(closures[-1][0], NO_LEAK)
            elif action.kind is ActionKind.REPAIR_CONFIRMED:
                self.writes += [
                    (closures[-1][0], key >> 33, label, True) for label in labels[closures[-1][1] :]
                ]
            self.is_closed[key] = action.kind in (ActionKind.CLOSED, ActionKind.REPAIR_CONFIRMED)
        self.action_count = len(table.rows)

    def compute_values(self, sensor, times_s):
        values = np.zeros(len(times_s), np.uint8)
        for _, index, (start_s, end_s, value), is_fill in self.writes:
            is_selected = (index == sensor) & (start_s <= times_s) & (times_s < end_s)
            values[is_selected & ((values == 0) | (not is_fill))] = value
        return values


def run_random_step(cluster, model, generator, day):
    sensor, kind = generator.randrange(2), generator.choice(("import", "close", "close", "reopen"))
    ids = [f"{sensor}-{number}" for number in generator.sample((1, 2), generator.choice((1, 1, 2)))]
    if kind == "import":
        first_day = generator.randint(-9, day)
        last_day, value = min(day, first_day + generator.randrange(4)), generator.choice(list(LabelValue))
        cluster.import_labels((sensor, first_day, last_day, value))
        model.writes.append(
            (None, sensor, (get_time_s(first_day, 0), get_time_s(last_day, 24), value), False)
        )
        return
    outcome = generator.choice(("leak", "leak", "no_leak", "unknown"))
    repaired = generator.choice((None, "now", format_day(generator.randint(-7, day), 6)))
    try:
        if kind == "close":
            cluster.close_alarms(*ids, outcome=outcome, repaired=repaired if outcome == "leak" else None)
        else:
            reopen_alarms(cluster, *ids)
    except InputError as error:
        assert any(text in str(error) for text in ("is not closed", "is not later", "no alarm or group"))


@pytest.mark.parametrize("seed", range(8))
def test_the_labels_equal_a_replay_of_the_imports_and_the_remaining_closures(seed):
    cluster, model, generator = DispatchCluster((0, 1000)), LabelModel(), random.Random(seed)
    cluster.report_nights(0, "LLLQQLLL")
    cluster.report_nights(1, "QFFF")
    times_s = np.arange(get_time_s(-10, 0), get_time_s(8, 0), 1800)
    for day, letters in enumerate(("", "LQ", "LQ", "QL", "QL", "QL")):
        if day:
            cluster.add_night(day, letters)
        for _ in range(8):
            cluster.scheduler.run_for(3)  # A verdict commits within a sweep.
            model.read_actions(get_actions(cluster.state))
            run_random_step(cluster, model, generator, day)
            model.read_actions(get_actions(cluster.state))
            labels = cluster.take_snapshot().labels
            for sensor in range(2):
                values = get_label_values(labels, np.full(len(times_s), sensor), times_s)
                assert values.tolist() == model.compute_values(sensor, times_s).tolist()
    assert model.action_count >= 10
